CREATE OR REPLACE TABLE subtotals AS
SELECT CASE WHEN event.depot_id IN ({depot_ids}) THEN event.depot_id END AS depot_id,
    parcel.route_id, CAST(event.scanned_at AS DATE) AS scan_date, count(*) AS scan_count,
    sum(parcel.weight_grams) AS weight_grams, sum(parcel.price) AS revenue,
    max(event.dwell_seconds) AS max_dwell_seconds
FROM scan_events AS event
JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id
WHERE event.depot_id IS NOT NULL
GROUP BY 1, 2, 3;

SELECT route_id, scan_date, sum(scan_count), sum(weight_grams), sum(revenue), max(max_dwell_seconds)
FROM subtotals
WHERE depot_id IS DISTINCT FROM {depot_id}
GROUP BY 1, 2
