SELECT n[1] FROM t
SELECT (n).a FROM t
SELECT (item).missing FROM t
SELECT tags[word] FROM t
SELECT ARRAY[] FROM t
SELECT ARRAY[n, word] FROM t
SELECT numbers || word FROM t
SELECT numbers = tags FROM t
SELECT numbers + 1 FROM t
SELECT sum(numbers) FROM t
SELECT unnest(n) FROM t
SELECT n = ANY(n) FROM t
SELECT tags::int[] FROM t
SELECT word::int[] FROM t
SELECT numbers::int FROM t
SELECT trim_array(tags, 9) FROM t
SELECT length(tags) FROM t
SELECT sum(unnest(numbers)) FROM t
SELECT array_agg(DISTINCT n ORDER BY id) FROM t
SELECT tags || 'z' FROM t
SELECT ROW(1)::int FROM t
SELECT 1 FROM t WHERE unnest(numbers) = 1
SELECT unnest(numbers) FROM t GROUP BY n
