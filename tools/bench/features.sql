-- filter
SELECT count(*) FROM scan_events WHERE dwell_seconds BETWEEN 100 AND 5000 AND event_type IN ('delivered', 'exception') AND depot_id <> 7
-- case
SELECT sum(CASE WHEN dwell_seconds < 60 THEN 1 WHEN dwell_seconds < 600 THEN depot_id ELSE dwell_seconds % 60 END) FROM scan_events
-- max_by
SELECT depot_id, max_by(parcel_id % 7, parcel_id) FROM scan_events GROUP BY 1
-- time_bucket
SELECT time_bucket(INTERVAL '6 hours', scanned_at), count(*) FROM scan_events GROUP BY 1
-- decimal_arithmetic
SELECT sum(price * 1.19 + weight_grams * 0.001) FROM parcels
-- decimal_division
SELECT count(*) FROM parcels WHERE price / (weight_grams + 1) > 0.012345
-- float_functions
SELECT round(CAST(sum(sqrt(dwell_seconds) + ln(dwell_seconds + 1)) AS numeric(20, 2)), -3) FROM scan_events
-- casts_to_text
SELECT max(CAST(parcel_id AS text)), max(CAST(price AS text)) FROM parcels
-- date_fields
SELECT date_trunc('month', scanned_at), extract(dow FROM scanned_at), extract(hour FROM scanned_at), count(*) FROM scan_events GROUP BY 1, 2, 3
-- interval_arithmetic
SELECT max(scanned_at + INTERVAL '1 month'), count(*) FILTER (WHERE scanned_at - TIMESTAMP '2026-03-01' > INTERVAL '3 days') FROM scan_events
-- time_zone
SELECT CAST(scanned_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin' AS date), count(*) FROM scan_events GROUP BY 1
-- like
SELECT count(*) FILTER (WHERE tracking_number LIKE '%12%34%'), count(*) FILTER (WHERE tracking_number ILIKE 'k%7_7') FROM parcels
-- string_functions
SELECT min(lower(substr(tracking_number, 3, 8)) || '-' || service_level), sum(length(replace(tracking_number, '0', ''))) FROM parcels
-- regular_expressions
SELECT count(*) FILTER (WHERE regexp_replace(tracking_number, '[0-4]+$', '') LIKE '%5') FROM parcels
-- many_table_join
SELECT r.region, count(*) FROM routes r, customers c, scan_events e, parcels p WHERE e.parcel_id = p.parcel_id AND p.route_id = r.route_id AND p.customer_id = c.customer_id AND c.name LIKE '%7' GROUP BY 1
-- full_join
SELECT count(e.parcel_id), count(p.parcel_id) FROM scan_events e FULL JOIN parcels p ON e.parcel_id = p.parcel_id
-- text_key_join
SELECT count(*) FROM parcels a JOIN parcels b ON a.tracking_number = b.tracking_number AND a.weight_grams <= b.weight_grams
-- range_join
SELECT r.route_id, count(*) FROM parcels p JOIN routes r ON p.weight_grams >= r.route_id * 100 AND p.weight_grams < r.route_id * 100 + 100 WHERE r.route_id <= 300 GROUP BY 1
-- large_range_join
SELECT count(*) FROM parcels p JOIN scan_events e ON e.scanned_at BETWEEN p.created_at AND p.created_at + INTERVAL '2 seconds' WHERE p.route_id = 100 AND e.depot_id = 1
-- overlap_join
SELECT count(*) FROM parcels a JOIN parcels b ON a.created_at <= b.created_at + INTERVAL '2 seconds' AND b.created_at <= a.created_at + INTERVAL '3 seconds' WHERE a.route_id = 1 AND b.route_id = 2
-- cross_join
SELECT max(p.weight_grams + r.route_id) FROM parcels p, routes r WHERE r.route_id <= 20
-- exists
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT 1 FROM scan_events e WHERE e.parcel_id = p.parcel_id AND e.dwell_seconds > p.weight_grams)
-- inequality_exists
SELECT count(*) FROM parcels p WHERE EXISTS (SELECT 1 FROM parcels o WHERE o.route_id = 1 AND o.weight_grams > p.weight_grams + 31000)
-- not_in
SELECT count(*) FROM parcels WHERE parcel_id NOT IN (SELECT parcel_id FROM scan_events WHERE depot_id < 20 AND parcel_id IS NOT NULL)
-- scalar_subquery
SELECT count(*) FROM parcels p WHERE weight_grams > (SELECT 2 * avg(weight_grams) FROM parcels o WHERE o.customer_id = p.customer_id)
-- shared_cte
WITH totals AS (SELECT parcel_id, count(*) AS scan_count FROM scan_events GROUP BY 1) SELECT count(*) FROM totals WHERE scan_count > (SELECT avg(scan_count) FROM totals)
-- union
SELECT count(*) FROM (SELECT parcel_id FROM scan_events UNION SELECT parcel_id FROM parcels) t
-- except_all
SELECT count(*) FROM (SELECT parcel_id FROM scan_events EXCEPT ALL SELECT parcel_id FROM parcels) t
-- distinct_on
SELECT count(*), sum(dwell_seconds) FROM (SELECT DISTINCT ON (parcel_id) dwell_seconds FROM scan_events ORDER BY parcel_id, scanned_at, dwell_seconds) t
-- distinct_aggregates
SELECT event_type, count(DISTINCT parcel_id), count(DISTINCT depot_id), count(*) FROM scan_events GROUP BY 1
-- cube
SELECT depot_id, event_type, count(*), sum(dwell_seconds) FROM scan_events GROUP BY CUBE (depot_id, event_type)
-- percentile
SELECT depot_id, percentile_disc(0.9) WITHIN GROUP (ORDER BY dwell_seconds) FROM scan_events GROUP BY 1
-- median
SELECT median(CAST(parcel_id AS double precision)) FROM scan_events
-- percentile_small_groups
SELECT sum(middle) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY weight_grams) AS middle FROM parcels GROUP BY customer_id) t
-- mode
SELECT event_type, mode() WITHIN GROUP (ORDER BY depot_id) FROM scan_events GROUP BY 1
-- correlation
SELECT round(CAST(corr(price, weight_grams) AS numeric(20, 12)), 8) FROM parcels
-- distinct_rows
SELECT count(DISTINCT (customer_id, route_id)) FROM parcels
-- variance
SELECT event_type, round(CAST(stddev(CAST(dwell_seconds AS double precision)) AS numeric(20, 6)), 1) FROM scan_events GROUP BY 1
-- string_agg
SELECT max(length(levels)) FROM (SELECT string_agg(service_level, ',' ORDER BY parcel_id) AS levels FROM parcels GROUP BY parcel_id % 100000) t
-- top_n
SELECT scanned_at, parcel_id FROM scan_events ORDER BY scanned_at DESC, parcel_id LIMIT 100
-- sort_with_offset
SELECT weight_grams, parcel_id FROM parcels ORDER BY weight_grams, parcel_id LIMIT 10 OFFSET 500000
-- large_offset
SELECT scanned_at, parcel_id FROM scan_events ORDER BY scanned_at, parcel_id LIMIT 10 OFFSET 5000000
-- row_number
SELECT count(*), max(scanned_at) FROM (SELECT scanned_at, row_number() OVER (PARTITION BY parcel_id ORDER BY scanned_at DESC) AS recency FROM scan_events) t WHERE recency = 1
-- lag
SELECT count(*) FROM (SELECT scanned_at, lag(scanned_at) OVER (PARTITION BY parcel_id ORDER BY scanned_at) AS previous FROM scan_events) t WHERE scanned_at > previous + INTERVAL '1 day'
-- moving_frame
SELECT sum(heaviest) FROM (SELECT max(weight_grams) OVER (PARTITION BY route_id ORDER BY parcel_id ROWS 100 PRECEDING) AS heaviest FROM parcels) t
-- unpartitioned_window
SELECT max(total), sum(weight_rank) FROM (SELECT sum(price) OVER (ORDER BY weight_grams) AS total, rank() OVER (ORDER BY weight_grams) AS weight_rank FROM parcels) t
-- unpartitioned_lag
SELECT max(parcel_id - previous) FROM (SELECT parcel_id, lag(parcel_id) OVER (ORDER BY parcel_id) AS previous FROM parcels) t
-- unpartitioned_text_rank
SELECT sum(number_rank % 7) FROM (SELECT rank() OVER (ORDER BY tracking_number) AS number_rank FROM parcels) t
-- unpartitioned_range_frame
SELECT max(total) FROM (SELECT sum(price) OVER (ORDER BY weight_grams RANGE BETWEEN 5 PRECEDING AND CURRENT ROW) AS total FROM parcels) t
-- unpartitioned_rank_and_lag
SELECT max(parcel_id - previous), sum(id_rank % 7) FROM (SELECT parcel_id, lag(parcel_id) OVER w AS previous, rank() OVER w AS id_rank FROM parcels WINDOW w AS (ORDER BY parcel_id)) t
-- partition_total
SELECT count(*) FROM (SELECT dwell_seconds, sum(dwell_seconds) OVER (PARTITION BY depot_id) AS total FROM scan_events) t WHERE dwell_seconds * 10000::bigint > total
-- constant_cte_range
WITH p AS (SELECT date '2026-06-23' a, date '2026-06-30' b) SELECT event_type, CAST(avg(dwell_seconds) AS numeric(20, 6)) FROM scan_events, p WHERE scanned_at >= a AND scanned_at < b GROUP BY 1
-- subquery_range
SELECT depot_id, count(*) FROM scan_events WHERE scanned_at >= (SELECT max(scanned_at) FROM scan_events) - interval '7 days' GROUP BY 1
-- latest_partition
SELECT event_type, count(*) FROM daily_events WHERE day = (SELECT max(day) FROM daily_events) GROUP BY 1
-- calendar_join
SELECT event_type, CAST(avg(dwell_seconds) AS numeric(20, 6)) FROM daily_events JOIN calendar USING (day) WHERE week = 25 GROUP BY 1
-- truncated_date_filter
SELECT depot_id, count(*) FROM scan_events WHERE date_trunc('day', scanned_at) = '2026-06-15' GROUP BY 1
-- average_of_quotients
SELECT service_level, CAST(avg(price / (weight_grams / 1000.0)) AS numeric(20, 4)) FROM parcels GROUP BY 1
-- division_by_constant
SELECT event_type, CAST(avg(dwell_seconds / 3600.0) AS numeric(20, 4)) FROM scan_events GROUP BY 1
-- partition_top_n
SELECT * FROM (SELECT depot_id, dwell_seconds, row_number() OVER (PARTITION BY depot_id ORDER BY dwell_seconds DESC NULLS LAST) n FROM scan_events) t WHERE n <= 3
-- join_key_range
SELECT event_type, count(*) FROM scan_events JOIN (SELECT parcel_id, max(scanned_at) scanned_at FROM scan_events WHERE scanned_at >= '2026-06-23' GROUP BY 1) t USING (parcel_id, scanned_at) GROUP BY 1
-- to_char
SELECT count(depot_id) FROM scan_events WHERE to_char(scanned_at, 'YYYY-MM-DD') = '2026-06-15';
SELECT count(depot_id) FROM scan_events WHERE strftime(scanned_at, '%Y-%m-%d') = '2026-06-15'
-- to_char_grouping
SELECT to_char(created_at, 'YYYY-MM-DD HH24'), count(*) FROM parcels GROUP BY 1;
SELECT strftime(created_at, '%Y-%m-%d %H'), count(*) FROM parcels GROUP BY 1
-- distinct_text
SELECT DISTINCT event_type FROM scan_events
-- partition_average
SELECT count(*) FROM (SELECT dwell_seconds d, avg(dwell_seconds) OVER (PARTITION BY depot_id) a FROM scan_events WHERE scanned_at >= '2026-06-01') t WHERE d > 3 * a
-- capture_group
SELECT substring(payload FROM '"reason":"([^"]*)"'), count(*) FROM payloads GROUP BY 1;
SELECT payload->>'reason', count(*) FROM payloads GROUP BY 1
-- wide_sort
SELECT * FROM wide_rows ORDER BY s OFFSET 49999
-- wide_window
SELECT sum(n), {max(c#) : 200} FROM (SELECT *, row_number() OVER (PARTITION BY c0 ORDER BY s) AS n FROM wide_rows) t
-- many_deviations
SELECT CAST(max(greatest({a# : 10})) AS numeric(20, 4)) FROM (SELECT {stddev(d + #) a# : 10} FROM medium_numbers GROUP BY k) t
-- many_distinct_counts
SELECT {count(DISTINCT k + #) : 10} FROM medium_numbers
-- row_in_list
SELECT count(*) FROM large_numbers WHERE (k, g) IN ({(#, #) : 500})
-- pattern_join
SELECT count(*) FROM small_numbers JOIN (VALUES {('^[a-f]+#\d\d') : 5}) v(r) ON regexp_like(s, r);
SELECT count(*) FROM small_numbers JOIN (VALUES {('^[a-f]+#\d\d') : 5}) v(r) ON regexp_matches(s, r)
