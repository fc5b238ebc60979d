-- Set operations
SELECT k FROM a UNION ALL SELECT j FROM b UNION ALL SELECT d FROM c UNION ALL SELECT NULL;
SELECT k, s FROM a UNION SELECT j, s FROM b;
SELECT count(*) FROM a UNION ALL SELECT id FROM b;
SELECT k, n FROM a INTERSECT SELECT j, n FROM b;
SELECT k FROM a INTERSECT ALL SELECT k FROM b;
SELECT k, n FROM a EXCEPT SELECT k, n FROM b;
SELECT k FROM a EXCEPT ALL SELECT j FROM b;
SELECT DISTINCT k FROM a EXCEPT ALL SELECT k FROM c;
SELECT k, k FROM a EXCEPT SELECT n, k FROM c;
SELECT k FROM a UNION SELECT j FROM b ORDER BY k DESC LIMIT 4;
-- ORDER BY and LIMIT
SELECT id, s FROM a ORDER BY s DESC, t NULLS FIRST, id;
SELECT s FROM a ORDER BY j + k, id LIMIT 7 OFFSET 5;
SELECT id FROM a ORDER BY id OFFSET 55;
SELECT id FROM a ORDER BY id LIMIT 0;
SELECT id FROM a ORDER BY id LIMIT ALL;
SELECT id FROM a ORDER BY id OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY;
SELECT count(*) FROM (SELECT * FROM a LIMIT 13 OFFSET 50) s;
SELECT * FROM (SELECT id, n FROM a ORDER BY id DESC LIMIT 20) s WHERE n = 1 ORDER BY id DESC;
SELECT * FROM (SELECT id FROM a ORDER BY id DESC) s LIMIT 3;
-- Names
SELECT id, id, c.id, 1, 1, j AS id FROM c;
SELECT count(*), count(*), sum(k), sum(k::bigint) FROM a;
SELECT *, id, j + 1 AS j FROM c;
SELECT * FROM c JOIN b ON b.id = c.id;
SELECT n, sum(j) AS j FROM a GROUP BY n ORDER BY sum(j) DESC, n;
SELECT -id AS id FROM c ORDER BY id + 0;
SELECT -id AS id FROM c ORDER BY id;
SELECT j AS id FROM c ORDER BY c.id;
SELECT t::date, count(*) FROM a GROUP BY 1 ORDER BY min(t);
SELECT j + k AS total FROM a ORDER BY -total, id;
SELECT x FROM (SELECT id AS x FROM c);
TABLE c;
SELECT id, g FROM c JOIN generate_series(2, 4) AS s (g) ON g = id;
-- Precedence
SELECT id, flag IS DISTINCT FROM true AND n = 1, n = 1 AND NOT flag IS NOT DISTINCT FROM false AND j > 2 OR k = 0 FROM a;
-- Positions and column aliases
SELECT DISTINCT t::date FROM a ORDER BY t::date;
SELECT DISTINCT -n AS n FROM a ORDER BY -n;
SELECT DISTINCT ON (1) n, id FROM a ORDER BY 1, 2;
SELECT count(*) FROM (SELECT DISTINCT ON (1) n, id FROM a) s;
SELECT n, flag, count(*) FROM a GROUP BY ROLLUP (1, 2);
SELECT n, flag, k, count(*) FROM a GROUP BY ROLLUP ((n, flag), k);
SELECT n, flag, count(*) FROM a GROUP BY (n, flag);
SELECT p, q, j FROM c AS x (p, q);
-- Dates of timestamps
SELECT id, t::date = '2026-01-02', t::date <= '2026-01-02', DATE '2026-01-02' < t::date, t::date >= '2026-01-02' FROM a;
SELECT id FROM a WHERE NOT t::date = DATE '2026-01-01';
