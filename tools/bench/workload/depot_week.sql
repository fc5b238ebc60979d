SELECT depot_id, event_type, count(*) AS scan_count, count(DISTINCT parcel_id) AS parcel_count
FROM scan_events
WHERE scanned_at >= TIMESTAMP '{date} 00:00:00'
    AND scanned_at < TIMESTAMP '{date} 00:00:00' + INTERVAL '7' DAY
GROUP BY 1, 2
