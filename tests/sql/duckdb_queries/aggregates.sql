SELECT count(*), count(k), sum(k), sum(j), sum(d), sum(f), min(s), max(t), min(flag::int) FROM a;
SELECT count(*), count(k), sum(k), avg(d), avg(f), min(s), bool_and(flag) FROM empty;
SELECT count(*) FROM a WHERE false;
SELECT n, count(*) FROM empty GROUP BY n;
SELECT n, avg(k), avg(d), avg(f), bool_and(flag), bool_or(flag) FROM a GROUP BY n;
SELECT sum(9223372036854775807 - id), sum(2147483647 + 0 * k) FROM a;
SELECT n, k, n + k FROM a GROUP BY n, k, n HAVING sum(j) > 3;
SELECT n, var_samp(j), var_pop(d), stddev(f), stddev_pop(k), variance(f), stddev_samp(d) FROM a GROUP BY n;
SELECT id, var_samp(j), var_pop(j) FROM c GROUP BY id;
SELECT n, avg(t - TIMESTAMP '2026-01-01') FROM a WHERE id IN (1, 2, 3, 4) GROUP BY n;
SELECT n, count(*) FILTER (WHERE flag), sum(j) FILTER (WHERE k > 0) FROM a GROUP BY n;
-- DISTINCT
SELECT DISTINCT n, flag FROM a;
SELECT n, count(DISTINCT k), count(*), sum(j), avg(f) FROM a GROUP BY n;
SELECT count(DISTINCT k), sum(DISTINCT j), avg(DISTINCT d), count(DISTINCT s), count(*), max(DISTINCT t) FROM a;
SELECT count(DISTINCT k), count(DISTINCT j), count(*) FROM empty;
SELECT k, count(DISTINCT k), count(DISTINCT j) FILTER (WHERE flag), var_pop(DISTINCT j) FROM a GROUP BY k;
SELECT DISTINCT ON (n) n, id, s FROM a ORDER BY n DESC, t, id;
-- Grouping sets
SELECT n, flag, count(*), avg(j), grouping(n), grouping(flag, n) FROM a GROUP BY ROLLUP (n, flag);
SELECT n, flag, count(DISTINCT k), count(DISTINCT j), sum(n) FROM a GROUP BY CUBE (n, flag);
SELECT n, k, count(*) FROM a GROUP BY GROUPING SETS ((n), (k), (n, k), ());
SELECT flag, n, k, count(*) FROM a GROUP BY flag, ROLLUP (n), CUBE (k);
SELECT n, count(*), count(DISTINCT k), sum(j) FROM empty GROUP BY ROLLUP (n);
SELECT * FROM (SELECT n, count(*) FROM a GROUP BY ROLLUP (n)) r WHERE n IS NULL;
SELECT count(*) FROM empty GROUP BY ();
-- Ordered aggregates
SELECT n, median(j), percentile_cont(0.25) WITHIN GROUP (ORDER BY f DESC), count(*) FROM a GROUP BY n;
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY s), percentile_disc(1) WITHIN GROUP (ORDER BY t) FROM a;
SELECT median(f), string_agg(s, ',' ORDER BY id) FROM empty;
SELECT mode() WITHIN GROUP (ORDER BY k) FROM a;
SELECT n, string_agg(s, ', ' ORDER BY id DESC), string_agg(DISTINCT s, '' ORDER BY s), count(DISTINCT k), count(DISTINCT j) FROM a GROUP BY n;
SELECT n, median(j) FILTER (WHERE flag), count(*) FROM a GROUP BY ROLLUP (n);
-- Equal intervals
SELECT count(DISTINCT x) FROM (VALUES (INTERVAL '1 day'), (INTERVAL '24 hours'), (INTERVAL '25 hours')) v (x);
WITH v (x) AS (VALUES (INTERVAL '1 day'), (INTERVAL '24 hours')) SELECT count(*) FROM v l JOIN v r ON l.x = r.x;
