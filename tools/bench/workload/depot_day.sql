SELECT event_type, count(*) AS scan_count, max(dwell_seconds) AS max_dwell_seconds
FROM scan_events
WHERE depot_id = {depot_id}
    AND scanned_at >= TIMESTAMP '{date} 00:00:00'
    AND scanned_at < TIMESTAMP '{date} 00:00:00' + INTERVAL '1' DAY
GROUP BY 1
