SELECT scan_count, count(*) AS group_count, sum(dwell_seconds) AS dwell_seconds
FROM (
    SELECT count(*) AS scan_count, max(dwell_seconds) AS dwell_seconds
    FROM scan_events
    GROUP BY tracking_number, scanned_at, depot_id, event_type
) AS scan_totals
GROUP BY scan_count
