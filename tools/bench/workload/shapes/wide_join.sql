SELECT
    parcel.route_id,
    event.event_type,
    parcel.service_level,
    count(*) AS scan_count,
    min(parcel.tracking_number) AS first_tracking_number,
    max(parcel.created_at) AS last_created_at,
    max(event.scanned_at) AS last_scanned_at,
    max(parcel.customer_id) AS max_customer_id,
    sum(parcel.weight_grams) AS weight_grams,
    sum(parcel.price) AS revenue,
    sum(event.dwell_seconds) AS dwell_seconds
FROM scan_events AS event
JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id
WHERE event.depot_id <> {depot_id}
GROUP BY 1, 2, 3
