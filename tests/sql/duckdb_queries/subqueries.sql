SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.j);
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.j <> a.j);
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM empty) OR EXISTS (SELECT 1 FROM c WHERE c.j = a.j);
SELECT id FROM c WHERE EXISTS (SELECT count(*) FROM empty WHERE empty.k = c.k);
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM b WHERE b.n = c.n GROUP BY b.k HAVING count(*) > 2);
SELECT id FROM a WHERE j IN (SELECT k FROM b);
SELECT id FROM a WHERE j NOT IN (SELECT k FROM b);
SELECT id FROM a WHERE j NOT IN (SELECT k FROM b WHERE k IS NOT NULL);
SELECT id FROM a WHERE j NOT IN (SELECT k FROM empty);
SELECT id FROM a WHERE j NOT IN (SELECT j FROM c WHERE c.n = a.n);
SELECT id, j IN (SELECT k FROM b), j NOT IN (SELECT id FROM c), j IN (SELECT j FROM empty) FROM a;
SELECT id, d IN (SELECT j FROM b WHERE b.n > a.n) FROM a;
SELECT id, j > ALL (SELECT n FROM b WHERE n > 0), j < ANY (SELECT n FROM b), j <> ALL (SELECT id FROM c) FROM a;
SELECT id, j >= ALL (SELECT j FROM c WHERE c.n = a.n), j = ALL (SELECT k FROM empty) FROM a;
SELECT id FROM a WHERE (k, n) IN (SELECT k, n FROM b);
SELECT id FROM a WHERE (k, n) NOT IN (SELECT k, n FROM c WHERE k IS NOT NULL AND n IS NOT NULL) AND k + n >= 0;
-- Scalar subqueries
SELECT id, (SELECT max(j) FROM b), (SELECT j FROM empty), (SELECT j FROM b WHERE id = 3) FROM c;
SELECT id, (SELECT count(*) FROM b WHERE b.j = a.j) FROM a;
SELECT id FROM a WHERE (SELECT count(*) FROM b WHERE b.j = a.j) = 0;
SELECT id, (SELECT coalesce(sum(n), -1) + count(DISTINCT k) + a.id FROM b WHERE b.j = a.k) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.j = a.j HAVING count(*) < 2) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.j = a.j GROUP BY b.j) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.j < a.j OR a.j IS NULL) FROM a;
SELECT id, (SELECT s FROM b WHERE b.id = a.j) FROM a;
SELECT id, (SELECT id FROM b WHERE b.n = a.n ORDER BY t DESC NULLS LAST, id LIMIT 1) FROM a;
SELECT id, (SELECT a.j + 1) FROM a;
SELECT id, CASE WHEN id < 0 THEN (SELECT id FROM b WHERE id > 100) END FROM c;
SELECT id, (SELECT count(*) FROM (SELECT j FROM b WHERE b.n = c.n UNION SELECT k FROM a WHERE a.j = c.j) u) FROM c;
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.n = a.n AND b.j > (SELECT min(j) FROM c WHERE c.k = a.k));
SELECT n, sum((SELECT count(*) FROM b WHERE b.j = a.j)) FROM a GROUP BY n;
SELECT n, (SELECT count(*) FROM b WHERE b.n = a.n) FROM a GROUP BY n HAVING count(*) > (SELECT count(*) FROM c);
SELECT id FROM c ORDER BY (SELECT count(*) FROM a WHERE a.n = c.n), id;
SELECT a.id, b.id FROM a JOIN b ON a.n = b.n AND b.id = (SELECT max(id) FROM b x WHERE x.j = a.j);
SELECT a.id, b.id FROM a LEFT JOIN b ON a.n = b.n AND b.j IN (SELECT j FROM c);
-- CTEs
WITH w AS (SELECT n, count(*) AS total FROM a GROUP BY n) SELECT * FROM w x JOIN w y ON x.total < y.total;
WITH w AS (SELECT n, k, count(*) AS total FROM a GROUP BY n, k)
SELECT x.k, y.total FROM w x JOIN w y ON x.k = y.k WHERE x.n = 1 AND y.n = 2;
WITH w AS MATERIALIZED (SELECT id, random() AS r FROM a) SELECT count(*) FROM w x JOIN w y ON x.id = y.id AND x.r = y.r;
WITH w AS MATERIALIZED (SELECT id FROM a LIMIT 7) SELECT count(*) FROM w x JOIN w y USING (id);
WITH w AS (SELECT id FROM c) SELECT * FROM (WITH w AS (SELECT id + 1 AS id FROM w) SELECT id FROM w) x JOIN w USING (id);
WITH w (x, y) AS (VALUES (1, 'one'), (2, NULL), ((SELECT max(id) FROM c), 'last')) SELECT * FROM w;
-- Subqueries that differ only inside
SELECT j IN (SELECT id FROM c), k IN (SELECT id FROM c), count(*) FROM a GROUP BY 1, 2;
SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 FROM c WHERE c.j = a.j)), count(*) FILTER (WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.j)),
       sum((SELECT max(j) FROM b)), sum((SELECT max(j) FROM c)), bool_or(j > ALL (SELECT id FROM c)) FROM a;
SELECT x.n FROM c, LATERAL (SELECT c.n AS n FROM b WHERE b.id = c.id) x;
-- Outer columns whose type a set operation has widened, and that only a nested subquery reads
SELECT x FROM (SELECT n AS x FROM c UNION SELECT d FROM c) u WHERE EXISTS (SELECT 1 FROM a WHERE a.j = u.x);
SELECT c.id, x.total FROM c, LATERAL (SELECT (SELECT count(*) FROM a WHERE a.n = c.n) AS total) x;
