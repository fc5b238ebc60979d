SELECT a.id, b.id FROM a JOIN b ON a.k = b.j;
SELECT a.id, b.id FROM a JOIN b ON a.k = b.d AND a.s = b.s;
SELECT a.id, b.id FROM a JOIN b ON a.f = b.n;
SELECT a.id, b.id FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.j < b.j;
SELECT a.id, b.id FROM a JOIN b ON CAST(a.t AS date) = b.t;
SELECT a.id, b.id FROM a JOIN b ON a.j BETWEEN b.k AND b.j;
SELECT a.id, c.id FROM a CROSS JOIN c;
SELECT count(*) FROM a, b, c;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.j > 2 AND b.j > 2;
SELECT a.id, b.id FROM a RIGHT JOIN b ON a.k = b.j OR a.n = b.j;
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND a.j < b.j;
SELECT a.id, c.id FROM a FULL JOIN c ON a.j < c.k;
SELECT a.id, c.id FROM a FULL JOIN c ON false;
SELECT a.id, c.id FROM a LEFT JOIN c ON false;
SELECT c.id, empty.id FROM c FULL JOIN empty ON c.k = empty.k;
SELECT a.id FROM a LEFT JOIN b ON a.j = b.k WHERE b.k IS NULL;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.j = b.k WHERE coalesce(b.n, 0) = 0;
SELECT a.id, x.one FROM a LEFT JOIN (SELECT j, 1 AS one FROM c) x ON a.j = x.j;
SELECT a.id, b.id, c.id FROM a LEFT JOIN (b JOIN c ON b.n = c.n) ON a.j = b.j;
SELECT a.id, b.id, c.id FROM a FULL JOIN b ON a.j = b.j JOIN c ON b.n = c.n;
SELECT b.k, count(*) FROM a LEFT JOIN b ON a.j = b.k GROUP BY b.k;
SELECT a.id, b.id FROM a JOIN b ON a.j = b.j AND a.j = b.wide WHERE b.j = 0;
SELECT a.id, b.id FROM a, b WHERE (a.j = b.j AND a.n = 1 AND b.n = 2) OR (a.j = b.j AND a.n = 2 AND b.n = 1);
SELECT count(*) FROM a t1, a t2, a t3, a t4, a t5, a t6, a t7, a t8, a t9, a t10, a t11, b
WHERE t1.id = t7.id AND t7.id = t3.j AND t3.id = t2.id AND t2.n = t4.id AND t5.id = t4.id AND t6.id = t5.n
  AND t8.id = t1.k AND t9.id = t8.id AND t10.id = t9.id AND t11.id = b.id AND b.id = t10.id;
-- USING and NATURAL
SELECT k, a.id, b.id FROM a FULL JOIN b USING (k);
SELECT j, c.j, a.j FROM c RIGHT JOIN a USING (j) WHERE j > 0 OR c.j IS NULL;
SELECT j, count(*) FROM c FULL JOIN b USING (j) FULL JOIN a USING (j) GROUP BY j ORDER BY j;
SELECT j, count(*) FROM c FULL JOIN b USING (j) GROUP BY j ORDER BY j + 1;
SELECT * FROM (SELECT j, id AS x FROM c) z LEFT JOIN (SELECT j, id AS y FROM b) b USING (j);
SELECT * FROM (SELECT j, n, id AS x FROM c) l NATURAL FULL JOIN (SELECT j, n, id AS y FROM b) r;
WITH w AS (SELECT j, n FROM c) SELECT w.*, b.id FROM w JOIN b USING (j);
-- LATERAL
SELECT c.id, x.id FROM c, LATERAL (SELECT id FROM a WHERE a.n = c.n ORDER BY id DESC LIMIT 2) x;
SELECT c.id, x.total FROM c CROSS JOIN LATERAL (SELECT count(*) AS total FROM a WHERE a.j > c.j) x;
SELECT c.id, x.n, x.id FROM c LEFT JOIN LATERAL (SELECT c.n, id FROM b WHERE b.j = c.j) x ON true;
SELECT id, value FROM c, unnest(ARRAY[j, k, 5]) AS elements(value);
