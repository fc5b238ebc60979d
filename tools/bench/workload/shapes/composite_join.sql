SELECT
    parcel.route_id,
    CAST(event.scanned_at AS DATE) AS scan_date,
    count(*) AS scan_count,
    sum(parcel.weight_grams) AS weight_grams,
    sum(parcel.price) AS revenue,
    max(event.dwell_seconds) AS max_dwell_seconds
FROM scan_events AS event
JOIN parcels AS parcel ON event.carrier_id = parcel.carrier_id AND event.serial_number = parcel.serial_number
WHERE event.depot_id <> {depot_id}
GROUP BY 1, 2
