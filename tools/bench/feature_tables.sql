-- daily_events
COPY (SELECT event_type, dwell_seconds, scanned_at::date AS day FROM scan_events) TO ? (FORMAT parquet, PARTITION_BY day)
-- calendar
COPY (SELECT DISTINCT scanned_at::date AS day, week(day)::int AS week FROM scan_events ORDER BY 1) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
-- payloads
COPY (SELECT concat('{"device":"d', depot_id, '","reason":"', event_type, '"}') AS payload FROM scan_events LIMIT getvariable('event_count') // 30) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
-- wide_rows
COPY (SELECT {md5((i * (# + 1) % 1000)::text) AS c# : 200}, md5(i::text) AS s FROM range(50000) t(i)) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
-- small_numbers
COPY (SELECT md5(i::text) AS s FROM range(getvariable('event_count') // 1200) t(i)) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
-- medium_numbers
COPY (SELECT (hash(i) % (getvariable('event_count') // 1200))::bigint AS k, (hash(i + 2) % 1000000) / 7::double AS d FROM range(getvariable('event_count') // 120) t(i)) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
-- large_numbers
COPY (SELECT (hash(i) % (getvariable('event_count') // 120))::bigint AS k, (hash(i + 1) % 1000)::int AS g FROM range(getvariable('event_count') // 12) t(i)) TO ? (FORMAT parquet, PER_THREAD_OUTPUT)
