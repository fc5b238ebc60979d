SELECT id, x FROM t, unnest(numbers) x ORDER BY 1, 2
SELECT id, u.* FROM t CROSS JOIN LATERAL unnest(tags) WITH ORDINALITY AS u (tag, position) ORDER BY id, position
SELECT id, u.* FROM t LEFT JOIN unnest(items) WITH ORDINALITY u ON true ORDER BY id, ordinality
SELECT id, x FROM t LEFT JOIN LATERAL unnest(numbers) x ON x > n ORDER BY 1, 2
SELECT id, x FROM t JOIN unnest(numbers) x ON x > n WHERE id > 5 ORDER BY 1, 2
SELECT id, u.* FROM t, unnest(numbers, tags, items) WITH ORDINALITY u ORDER BY id, ordinality
SELECT id, i::text, (i).sku FROM t, unnest(items) i WHERE i.quantity > 0 ORDER BY 1, 2
SELECT i.sku, sum(i.quantity) FROM t, unnest(items) i GROUP BY i.sku ORDER BY 1
SELECT x, y, count(*) FROM t, unnest(numbers) x, unnest(others || x) y GROUP BY 1, 2 ORDER BY 1, 2
SELECT id, y FROM t LEFT JOIN LATERAL (SELECT coalesce(x, 7) AS y FROM unnest(numbers) x) s ON true ORDER BY 1, 2
SELECT id, y FROM t, LATERAL (SELECT 6 / x AS y FROM unnest(numbers) x WHERE x <> 0) s ORDER BY 1, 2
SELECT a.id, b.word FROM t a, unnest(a.numbers) x JOIN t b ON b.id = x ORDER BY 1, 2
SELECT id, unnest(tags) FROM t ORDER BY id
SELECT id, unnest(numbers) + 1, unnest(tags), (unnest(items)).sku FROM t ORDER BY id DESC LIMIT 50
SELECT DISTINCT unnest(tags) FROM t ORDER BY 1
SELECT unnest(tags) AS tag, count(*) FROM t GROUP BY tag ORDER BY 1
SELECT n, unnest(array_agg(id ORDER BY id)), count(*) FROM t GROUP BY n ORDER BY 1, 2
SELECT unnest(numbers), row_number() OVER (ORDER BY id) FROM t ORDER BY 2, 1
SELECT unnest(ARRAY[3, 1, 2]), unnest(ARRAY['a'])
SELECT * FROM unnest(ARRAY[[3, 1], [2, NULL]]) WITH ORDINALITY
SELECT * FROM unnest(NULL::int[])
SELECT * FROM string_to_table('b,,a', ',', '') WITH ORDINALITY
SELECT n, array_agg(word ORDER BY id DESC), array_agg(DISTINCT word), array_agg(DISTINCT word ORDER BY word DESC) FROM t GROUP BY n ORDER BY n
SELECT array_agg(6 / n ORDER BY id) FILTER (WHERE n <> 0), array_agg(n) FILTER (WHERE false), array_agg(item ORDER BY id)::text FROM t
SELECT n, array_agg(id / 3.0 ORDER BY id), (array_agg(id ORDER BY id))[2], (array_agg(id ORDER BY id))[2:n] FROM t GROUP BY ROLLUP (n) ORDER BY 1, 2
SELECT cardinality(array_agg(DISTINCT CASE WHEN id > 9 THEN n * 1.0 ELSE n * 1.00 END)) FROM t
SELECT numbers, count(*), min(tags), max(others), count(DISTINCT tags) FROM t GROUP BY numbers ORDER BY numbers DESC
SELECT (item).sku, count(*) FROM t GROUP BY item ORDER BY item, 2
SELECT count(*) FROM t GROUP BY floats ORDER BY floats
SELECT id FROM t ORDER BY items, floats DESC, tags NULLS FIRST, id
SELECT a.id, b.id, b.tags, (b.item).sku FROM t a LEFT JOIN t b ON a.floats = b.floats AND a.id < b.id ORDER BY 1, 2
SELECT count(*) FROM t a JOIN t b USING (item)
SELECT id FROM t WHERE numbers IN (SELECT others FROM t) ORDER BY 1
SELECT numbers FROM t UNION SELECT ARRAY[n::bigint] FROM t EXCEPT SELECT others FROM t ORDER BY 1
SELECT lag(tags) OVER (ORDER BY id), rank() OVER (PARTITION BY numbers[:1] ORDER BY tags), max(numbers) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t ORDER BY id
SELECT * FROM (VALUES (ARRAY[1.5]), (ARRAY[2.25, 3]), (NULL), ('{4.0}')) v ORDER BY 1
SELECT percentile_disc(0.4) WITHIN GROUP (ORDER BY numbers), mode() WITHIN GROUP (ORDER BY tags), count(DISTINCT (numbers, floats)) FROM t
SELECT rank() OVER (ORDER BY numbers), sum(n) OVER (ORDER BY floats), lead(tags, 1, '{z}') OVER (ORDER BY id) FROM t ORDER BY id
SELECT DISTINCT ON (floats) floats, id FROM t ORDER BY floats, id
SELECT id, items[1].sku, items[2].quantity FROM t WHERE items[1].quantity > 0 AND (item).sku > '' ORDER BY numbers, id LIMIT 20
SELECT a.id, i.sku, (b.item).quantity FROM t a FULL JOIN t b ON a.id = b.n LEFT JOIN unnest(b.items) i ON true ORDER BY 1, 2, 3
WITH c AS MATERIALIZED (SELECT items FROM t UNION ALL SELECT items[2:] FROM t) SELECT i.sku, count(*), (SELECT count(*) FROM c) FROM c, unnest(items) i GROUP BY 1 ORDER BY 1
SELECT id FROM t WHERE (floats, n) IN (('{-0}', 1), ('{}', 2), ('{2.5}', 3), ('{-0}', 0), ('{0}', 2), ('{-0,0}', 3)) ORDER BY 1
SELECT id, (SELECT max(x + b.n) FROM t b, unnest(a.numbers || b.others) x WHERE b.id < 3) FROM t a ORDER BY 1
SELECT count(*) FROM t, unnest(ARRAY[1, 2]) x, unnest(numbers) y
SELECT id, x FROM t, unnest(ARRAY[6 / n]) x WHERE n <> 0 ORDER BY 1
SELECT x, n, count(*) FROM t, unnest(numbers) x GROUP BY CUBE (x, n) ORDER BY 1, 2, 3
SELECT numbers[1], tags || word, count(*) FROM t GROUP BY ROLLUP (numbers[1], tags || word) ORDER BY 1, 2, 3
SELECT id, ARRAY(SELECT b.id FROM t b WHERE b.n = a.id ORDER BY b.id DESC LIMIT 3) FROM t a WHERE id = ANY(ARRAY(SELECT n + 2 FROM t)) ORDER BY 1
SELECT id FROM t WHERE id = ANY((SELECT numbers FROM t WHERE id = 10)::int[]) ORDER BY 1
SELECT * FROM unnest(ARRAY[2, 1]) a FULL JOIN unnest(ARRAY[3, 2]) b ON a = b ORDER BY 1
SELECT (unnest(items)).* FROM t WHERE id < 9 ORDER BY id
SELECT word, percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY id), percentile_disc('{1,0.1}'::float8[]) WITHIN GROUP (ORDER BY n) FILTER (WHERE id < 9) FROM t GROUP BY 1 ORDER BY 1
SELECT id, x FROM t, unnest(floats) WITH ORDINALITY u (x, position) ORDER BY id, position
SELECT a.id, (b.item).sku, b.tags, b.items[1].quantity FROM t a JOIN t b ON a.id = (b.item).quantity ORDER BY a.id, b.id
SELECT n, count(*) FROM (SELECT n, array_agg(id) a, array_agg(-id) b FROM t GROUP BY n) g, unnest(a, b) u (x, y) WHERE x = -y GROUP BY 1 ORDER BY 1
SELECT u.* FROM (SELECT array_agg(n) a, string_agg(id::text, ',') b, json_agg(word) c FROM t) g, unnest(a, string_to_array(b, ','), ARRAY(SELECT json_array_elements_text(c))) u (x, y, z) ORDER BY y
SELECT u.* FROM (SELECT array_agg(id ORDER BY n) FILTER (WHERE id > 9) a, array_agg(word ORDER BY n) FILTER (WHERE id > 9) b FROM t) g, unnest(a, b) u (x, y) ORDER BY x
SELECT (array_agg(id ORDER BY n))[1] + (array_agg(-id ORDER BY n))[1], (array_agg(id) FILTER (WHERE n = 1))[2] + (array_agg(-id) FILTER (WHERE n = 1))[2] FROM t
SELECT id, array_agg(x), string_agg(x, ','), json_agg(x) FROM t, unnest(tags) x GROUP BY 1 ORDER BY 1
SELECT id, array_agg(x) FROM t LEFT JOIN unnest(numbers) x ON x <> n GROUP BY 1 ORDER BY 1
SELECT id, array_agg(x) FROM (SELECT id, unnest(numbers) x FROM t) u GROUP BY 1 ORDER BY 1
SELECT t.id, array_agg(u.id) FROM t, LATERAL (SELECT id FROM t u WHERE u.n = t.n ORDER BY id DESC LIMIT 3) u WHERE t.id = 1 GROUP BY 1
SELECT x, row_number() OVER (PARTITION BY id) FROM (SELECT * FROM t ORDER BY id) s, unnest(numbers) x ORDER BY id, 2
SELECT array_agg(x), json_agg(x), ARRAY(VALUES (3), ((SELECT 1)), (2)) FROM (VALUES (3), (1), (2)) v (x)
SELECT array_agg(-x), ARRAY(SELECT generate_series(5, 1, -1)), ARRAY(SELECT generate_series(0.5, -2, -0.75)) FROM generate_series(1, 5) x
SELECT id, u.* FROM t LEFT JOIN LATERAL (SELECT k, unnest(numbers) x FROM (SELECT coalesce(n, 7) k) s) u ON true ORDER BY id, x
SELECT id, u.* FROM t LEFT JOIN LATERAL (SELECT a, unnest(a) x FROM (SELECT numbers a) s) u ON true ORDER BY id, x
SELECT count(*) FROM (SELECT n, unnest(numbers) FROM t ORDER BY n FETCH FIRST ROW WITH TIES) u
SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY ROW(id, NULL::int))::text FROM t
SELECT DISTINCT ON (id) id, x FROM (SELECT * FROM t ORDER BY id) s, unnest(numbers) x ORDER BY id
SELECT ARRAY[0.1::real] UNION ALL SELECT ARRAY[1] ORDER BY 1
SELECT (array_agg(ARRAY[id, n] ORDER BY id))[2], (array_agg(ARRAY[id, n] ORDER BY id))[2][1], (array_agg(id ORDER BY id))[2][1] FROM t
SELECT ARRAY(SELECT 3 UNION ALL SELECT 1), ARRAY(SELECT 9 UNION ALL VALUES (5), (2) UNION ALL (SELECT 8 UNION ALL SELECT 0) UNION ALL SELECT 4)
SELECT ARRAY((SELECT id FROM t ORDER BY n DESC, id LIMIT 9) UNION ALL SELECT generate_series(3, 1, -1) UNION ALL (SELECT id FROM t ORDER BY n, id / 7.0 DESC))
SELECT id, ARRAY(SELECT id UNION ALL SELECT unnest(numbers) UNION ALL SELECT 7 UNION ALL SELECT unnest(others)) FROM t ORDER BY id
SELECT string_agg(x, ','), array_agg(x) FROM (SELECT 'z' UNION ALL SELECT 'a' UNION ALL SELECT 'm') u (x) WHERE x > 'a'
WITH u (x) AS (SELECT 5 UNION ALL SELECT 2) SELECT ARRAY(SELECT x FROM u UNION ALL SELECT 9 UNION ALL SELECT -x FROM u), ARRAY(SELECT x FROM u UNION ALL SELECT 0)
