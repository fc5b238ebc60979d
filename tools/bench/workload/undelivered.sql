SELECT
    parcel.route_id,
    parcel.service_level,
    count(*) AS parcel_count,
    min(parcel.tracking_number) AS first_tracking_number
FROM parcels AS parcel
WHERE NOT EXISTS (
    SELECT 1
    FROM scan_events AS event
    WHERE event.parcel_id = parcel.parcel_id
        AND event.event_type = 'delivered'
        AND event.depot_id <> {depot_id}
)
GROUP BY 1, 2
