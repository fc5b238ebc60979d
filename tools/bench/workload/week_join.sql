SELECT parcel.service_level, event.event_type, count(*) AS scan_count, sum(parcel.price) AS revenue
FROM scan_events AS event
JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id
WHERE event.depot_id <> {depot_id}
    AND event.scanned_at >= TIMESTAMP '{date} 00:00:00'
    AND event.scanned_at < TIMESTAMP '{date} 00:00:00' + INTERVAL '7' DAY
    AND parcel.created_at >= TIMESTAMP '{date} 00:00:00'
    AND parcel.created_at < TIMESTAMP '{date} 00:00:00' + INTERVAL '7' DAY
GROUP BY 1, 2
