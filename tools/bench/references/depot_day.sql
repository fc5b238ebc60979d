CREATE OR REPLACE TABLE subtotals AS
SELECT depot_id, CAST(scanned_at AS DATE) AS scan_date, event_type,
    count(*) AS scan_count, max(dwell_seconds) AS max_dwell_seconds
FROM scan_events
WHERE depot_id IN ({depot_ids})
GROUP BY ALL
ORDER BY depot_id;

SELECT event_type, scan_count, max_dwell_seconds
FROM subtotals
WHERE depot_id = {depot_id} AND scan_date = DATE '{date}'
