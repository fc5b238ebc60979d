"""Rare forms of queries. Each has the outcome that it has in PostgreSQL, or is refused by name."""

import pytest

from harness.postgres import run_statement
from harness.session import raises_sqlstate

TABLES = """CREATE TABLE items (id int, divisor int, label varchar(5), tags text[]);
    INSERT INTO items VALUES (1, 1, 'a', '{a}'), (2, 0, 'b ', '{b}')"""

# An indented line continues its statement.
SCRIPTS = {
    "in_list_stops_at_first_match": """
SELECT divisor IN (0, 10 / divisor), divisor NOT IN (5, 0, 10 / divisor, NULL) FROM items ORDER BY id
SELECT id FROM items WHERE divisor IN (id - 2, 10 / divisor, 1) ORDER BY id
SELECT divisor IN (0, x) FROM (SELECT *, 10 / divisor AS x FROM items) q ORDER BY id
SELECT divisor IN (0, (SELECT max(j.id / i.divisor) FROM items j)) FROM items i ORDER BY id
SELECT divisor IN (1, 10 / divisor) FROM items
""",
    "guard_protects_a_subquery_that_a_view_outputs": """
CREATE VIEW ratios AS SELECT id, divisor, (SELECT max(m / divisor) FROM generate_series(1, 4) m) AS x,
    (SELECT count(*) FROM items j WHERE j.id / i.divisor > 1) AS y,
    EXISTS (SELECT FROM items j WHERE j.id / i.divisor > 1) AS z,
    (SELECT j.id / i.divisor FROM items j WHERE j.id = i.id) AS w FROM items i
SELECT sum(CASE WHEN divisor > 0 THEN x + y + z::int + w END) FROM ratios
SELECT coalesce(nullif(id, 1), x), divisor = 0 OR z FROM (SELECT * FROM ratios) r ORDER BY id
SELECT sum(x) FILTER (WHERE divisor > 0), count(y) FILTER (WHERE id = 1) FROM ratios
SELECT CASE WHEN r.divisor > 0 THEN y END FROM ratios r JOIN items USING (id) ORDER BY id
SELECT CASE WHEN n > 0 THEN y END FROM (VALUES (1), (3)) v (n)
    LEFT JOIN (SELECT * FROM ratios WHERE id = 1) r ON id = n ORDER BY n
SELECT sum(CASE WHEN divisor > 0 THEN total END) FROM (SELECT divisor, x + y AS total FROM ratios) r
SELECT CASE WHEN a.divisor > 0 THEN a.y END, CASE WHEN b.divisor > 0 THEN b.w END FROM ratios a, ratios b
    ORDER BY a.id, b.id
SELECT CASE WHEN id > 0 THEN x END FROM ratios
SELECT CASE WHEN divisor > 0 THEN x END FROM (SELECT * FROM ratios OFFSET 0) r
""",
    "guard_prevents_an_overflow_in_an_output": """
CREATE VIEW scaled AS SELECT i, i * 10 AS big FROM (VALUES (5), (2000000000)) AS v (i)
SELECT sum(safe) FROM (SELECT *, big + 1, CASE WHEN i < 100 THEN big END AS safe FROM scaled) x
SELECT sum(CASE WHEN i < 100 THEN (SELECT big) END) FROM scaled
SELECT sum(CASE WHEN i < 100 THEN (SELECT count(*) FROM items WHERE id < big) END) FROM scaled
SELECT count(*) FILTER (WHERE i > 100 OR EXISTS (SELECT FROM items WHERE id = big - 49)) FROM scaled
""",
    "filter_precedes_an_outer_join": """
SELECT l.id FROM items AS l LEFT JOIN items AS r ON l.id = r.id AND 10 / l.divisor > r.divisor
    WHERE l.divisor IN (SELECT id FROM items)
SELECT l.id, r.id FROM items AS l LEFT JOIN items AS r ON l.id = r.id AND 10 / l.divisor > r.divisor
    WHERE l.id > 0 AND EXISTS (SELECT FROM items e WHERE e.id = l.divisor)
SELECT l.id, r.id FROM items AS l LEFT JOIN items AS r ON 2 / l.id = r.id
    WHERE r.id NOT IN (SELECT divisor FROM items) AND l.id NOT IN (SELECT divisor + 2 FROM items)
SELECT l.id FROM (SELECT id, divisor, 10 / divisor AS x FROM items) AS l
    RIGHT JOIN items AS r ON l.id = r.id AND (x IN (SELECT id FROM items))::int < r.id
    WHERE l.divisor::boolean
""",
    "join_drops_a_row_whose_exponential_overflows": """
SELECT growth FROM (SELECT id, exp(x) AS growth FROM (VALUES (1, 1.0), (2, 1e9)) AS v (id, x)) AS g
    JOIN (VALUES (1), (3)) AS valid_ids (id) USING (id)
SELECT growth FROM (SELECT id, exp(x::float8) AS growth FROM (VALUES (1, 1), (2, 1000)) AS v (id, x)) AS g
    WHERE id IN (SELECT divisor FROM items)
""",
    "lag_of_char_with_text_default": """
SELECT lag('a'::char(1), 1, rtrim(label)) OVER (ORDER BY id) FROM items ORDER BY id
SELECT lag('c'::char(1), 1, label) OVER (ORDER BY id) = 'c  ' FROM items ORDER BY id
SELECT lead('c'::char(1), 1, label::text) OVER (ORDER BY id DESC) || '.' FROM items ORDER BY id
""",
    "char_beside_an_array": r"""
SELECT 'b'::char(2) = ANY (a), 'b'::char(2) <> ALL (a) FROM (SELECT ARRAY['a', 'b ']::varchar[] AS a) q
SELECT 'b'::char(2) = ANY ('{{a},{"b "}}'), 'b'::char(2) = ANY ('{{" b"},{NULL}}')
SELECT 'a "'::char(4) = ANY ('{{"a \"  "}}'), 'NULL'::char(4) = ANY ('{{"NULL "}}')
SELECT 'b'::char(2) = ANY (a) FROM (SELECT ARRAY['b '] AS a) q
""",
    "char_beside_a_stored_array": """
CREATE TABLE codes (list varchar[], texts text[], duration interval)
INSERT INTO codes VALUES ('{"b "}', '{"b "}', '1 day')
SELECT 'b'::char(2) = ANY (list), 'b'::char(2) = ANY (texts), list[1] = 'b'::char(2), list FROM codes
CREATE TABLE copied_codes AS SELECT list FROM codes
INSERT INTO copied_codes SELECT ARRAY['c '::text]
ALTER TABLE copied_codes ADD COLUMN other character varying ARRAY
SELECT 'c'::char(2) <> ALL (list), list || 'x'::varchar, other FROM copied_codes ORDER BY list
""",
    "unit_that_is_not_a_literal": """
SET TimeZone = 'America/St_Johns'
SELECT date_part(unit, t), date_part(unit, NULL::timestamptz) FROM (VALUES (timestamptz '2026-07-01 01:02Z'),
    ('1900-01-01Z')) v (t), unnest('{julian,TIMEZONE,timezone_hour,timezone_minute,epoch,day}'::text[]) unit
    ORDER BY t, unit
SELECT date_part(unit, timestamp '2026-01-01 01:00'), date_part(unit, date '2026-01-01')
    FROM (VALUES ('julian'), ('day'), (NULL)) v (unit) ORDER BY unit
SELECT extract(julian FROM timestamp '2026-01-01 01:00'), extract(julian FROM timestamptz '1900-01-01Z')
SET TimeZone = 'UTC'
""",
    "path_in_an_empty_document": """
SELECT jsonb_set('{}', '{NULL}', '1', false), '{}'::jsonb #- '{NULL}', '[]'::jsonb #- '{a,NULL}'
SELECT jsonb_set('[]', '{a}', '1')
""",
    "json_escapes": r"""
SELECT j::jsonb, j #>> '{}' FROM (VALUES ('"a\u00e9\ud83d\ude00\n\/\\\"\b\f\r\t\u0001"'::json)) v (j)
SELECT '{"\u0061": "\u0062"}'::json -> 'a', '["\n"]'::jsonb - E'\n', '{"a\tb": 1}'::jsonb ? E'a\t'
SELECT '{"\n": ["\t"]}'::jsonb @> '{"\n": ["\t"]}', '{"\n": ["\t"]}'::jsonb @> '{"\n": ["\tx"]}'
SELECT * FROM json_each_text('{"\u0001\n": "\\\u0002x", "": ""}')
SELECT '"\ud83dx"'::json #>> '{}'
SELECT '"\u0000"'::jsonb
""",
    "parenthesized_count_with_ties": """
SELECT n FROM (VALUES (1), (1), (2)) v (n) ORDER BY n OFFSET (0) ROWS FETCH FIRST (1) ROWS WITH TIES
SELECT n FROM (VALUES (1), (1), (2)) v (n) ORDER BY n FETCH NEXT (2 - 1) ROW WITH TIES OFFSET 1
SELECT id FROM items FETCH FIRST (1) ROWS WITH TIES
""",
    "long_series": """
CREATE TABLE numbers (n int)
INSERT INTO numbers SELECT * FROM generate_series(1, 300000)
SELECT count(DISTINCT n), min(n), max(n) FROM numbers
SELECT count(*), sum(n), min(n) FROM generate_series(3145728, 3, -3) n
SELECT count(*), max(n) FROM generate_series(-9223372036854775807, 9223372036854775807, 60000000000000) n
SELECT n FROM generate_series(300000, 1, -1) n WHERE n % 50000 = 7
SELECT n FROM generate_series(1, 300000) n OFFSET 299997
SELECT n, 10 / (n - 99999) FROM generate_series(1, 100001) n LIMIT 2
SELECT count(*), max(n) FROM generate_series(1, 102400) n
SELECT count(*) FROM generate_series(9223372036854000000, 9223372036854775807, 3) n WHERE n % 2 = 0
SELECT sum(n * number) FROM (SELECT n, row_number() OVER () AS number FROM generate_series(1, 250000) n) q
""",
    "quoted_literal_beside_an_object_id": """
SELECT 'pg_class'::regclass UNION SELECT 'pg_class'
SELECT 'int4', 'a' UNION ALL SELECT 'text'::regtype, 'b' ORDER BY 2
SELECT 'items'::regclass EXCEPT SELECT 'public.items'
SELECT 'items'::regclass UNION SELECT 'missing'
VALUES ('items'::regclass), ('public.items')
SELECT ARRAY['int4'::regtype, 'int8']::text
""",
    "object_ids": """
SELECT 'pg_toast'::regnamespace, 'pg_toast'::regnamespace::oid, 99::regnamespace
SELECT '_int4'::regtype, 'pg_catalog._text'::regtype::oid, '_int4'::regtype = 'int[]'::regtype
SELECT '_integer'::regtype
SELECT '"int4"'::regtype, 'pg_catalog."text"[]'::regtype
SELECT '"integer"'::regtype
SELECT '"char"'::regtype, '"char"[]'::regtype::oid, 'char'::regtype, 18::regtype, '18'::regtype::text
SELECT (-1)::regclass, (-2)::regtype::text, (id - 5)::regnamespace FROM items ORDER BY id
SELECT name 'a', oid '7', regtype 'int4'
SET search_path = missing
SELECT current_schemas(false), current_schemas(true), 'a' = ANY (current_schemas(false))
RESET search_path
""",
    "function_of_an_empty_catalog_relation": """
SELECT coalesce((SELECT sqrt(enumsortorder) FROM pg_enum), 1) / 2
SELECT coalesce((SELECT length(e.enumlabel) FROM pg_enum e), '007')
SELECT coalesce((SELECT inhseqno > 1 FROM pg_inherits), 'yes')
SELECT coalesce((SELECT CASE WHEN inhseqno IS NULL THEN 1.5 END FROM pg_inherits), 1) / 2
SELECT (SELECT concat('a', tgname) FROM pg_trigger)
SELECT coalesce((SELECT pg_relation_size(inhrelid) FROM pg_inherits), 2000000000) * 2
""",
    "other_column_beside_an_empty_catalog_relation": """
SELECT coalesce((SELECT c.reltuples FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid), 1) / 2
SELECT coalesce((SELECT reltuples * 2 FROM pg_inherits, pg_class), 1) / 2
SELECT coalesce((SELECT c.reltuples FROM pg_inherits), 1) / 2 FROM pg_class c WHERE relname = 'items'
SELECT coalesce((SELECT i.id * 1.5 FROM pg_enum), 1) / 2, coalesce((SELECT i.id FROM pg_enum), '007')
    FROM items i
""",
    "fraction_field_with_more_digits": """
SELECT to_timestamp('2026 01.123456', 'YYYY SS.FF3'), to_timestamp('2026 59.9996', 'YYYY SS.FF3')
SELECT to_timestamp('1990 01.15', 'YYYY SS.FF1'), to_timestamp('2026 01.15', 'YYYY SS.FF1')
SELECT to_date('2026-01-01 23:59:59.99', 'YYYY-MM-DD HH24:MI:SS.FF1')
SELECT to_timestamp('01.1234567', 'SS.FF3')
SELECT to_timestamp('2026 10.129', 'YYYY SS.FF2')
""",
    "time_compared_with_interval": """
SELECT time '01:00' < interval '2 hours', interval '1 day' = time '24:00'
SELECT t IN (interval '1 hour', interval '1 day'), t BETWEEN interval '0' AND interval '25 hours',
    t IN (SELECT interval '60 minutes'), t = interval '25 hours' FROM (VALUES (time '01:00')) v (t)
""",
    "date_that_its_zone_skips": """
SET TimeZone = 'Pacific/Apia'
SELECT day, day = '2011-12-31'::timestamptz, day < '2011-12-31'::timestamptz, day = '2012-01-01'::timestamptz
    FROM (SELECT date '2011-12-28' + n AS day FROM generate_series(1, 4) n) days ORDER BY 1
SET TimeZone = 'UTC'
""",
    "named_argument": "SELECT make_interval(days := 2), make_interval(1, hours => 2, mins := 3)",
    "values_as_subquery": """
SELECT (VALUES (id)), 1 + (VALUES (id) LIMIT 1), id = ANY (VALUES (2), (3)) FROM items ORDER BY 1
SELECT (VALUES (1), (2))
SELECT ARRAY(VALUES (1), (2)), 2 IN (VALUES (2)), ((VALUES ('a')))
""",
    "row_compared_with_subquery": """
SELECT (1, 2) = ANY (SELECT id, id + 1 FROM items), (1, NULL::int) = SOME (SELECT id, id FROM items)
SELECT id FROM items WHERE (id, divisor) <> ALL (SELECT id, id FROM items)
SELECT (1, 2) = ANY (SELECT 1, 2, 3)
""",
    "variance_of_terms_with_over_1000_decimals": """
SELECT stddev(exp(-x) * 1.50), var_pop(exp(-x) * 1.50) FROM (VALUES (1.0), (3000.0)) AS v (x)
SELECT variance(round(x, 1000) * 0.1234567) FROM (VALUES (exp(-2000.0)), (exp(-2000.0))) AS v (x)
""",
}


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for server in (connection, postgres):
            server.execute(TABLES)
        yield connection


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_outcomes_of_postgres(connection, postgres, name):
    for sql in SCRIPTS[name].strip().replace("\n    ", " ").splitlines():
        assert run_statement(connection, sql) == run_statement(postgres, sql), sql


@pytest.mark.parametrize(
    ("sql", "fragment"),
    [
        ("SELECT lag('a'::char(1), 1, label) OVER (ORDER BY id DESC) FROM items", "trailing spaces"),
        ("SELECT timestamptz '2026-01-05 12:00Z' AT TIME ZONE 'IST'", 'abbreviation "IST"'),
        ("SELECT timestamptz '2026-01-05 12:00 SAST'", 'abbreviation "SAST"'),
        ("SELECT x::date FROM (VALUES ('today')) AS v (x)", "quoted literal"),
        ("SELECT x::timestamptz FROM (VALUES ('now')) AS v (x)", "quoted literal"),
        ("INSERT INTO items (tags) VALUES ('{{a},{b}}')", "dimensions"),
        ("INSERT INTO items (tags) SELECT '{{a},{b}}'", "dimensions"),
        (r"SELECT E'\ud83d\ude00'", "surrogate pair"),
        (r"SELECT U&'\d83d\de00'", "surrogate pair"),
        ("SELECT ('{}'::jsonb)['a'][0]", "jsonb subscripts"),
        ('SELECT 65::"char"', 'a number to "char"'),
        ("SELECT make_date(year => 2026, month => 1, day := 2)", "named arguments"),
        ("SELECT id FROM items GROUP BY DISTINCT ROLLUP (id), ROLLUP (id)", "GROUP BY DISTINCT"),
        ("SELECT id FROM items GROUP BY ALL ROLLUP (id)", "GROUP BY ALL"),
        ("SELECT j.id FROM items AS l JOIN items AS r USING (id) AS j", "alias after USING"),
        ("SELECT (1, 2) < ANY (SELECT id, id FROM items)", "= ANY"),
        ("SELECT ARRAY[tags]::varchar(1)[] FROM items", "omit the length"),
        ("SELECT ARRAY[x]::numeric(50,1)[] FROM (SELECT ARRAY[1.26] AS x) q", "omit the length"),
        ("CREATE TABLE refused AS SELECT row()", "no fields"),
        ("CREATE TABLE refused AS SELECT ARRAY[row(1, row())]", "no fields"),
    ],
)
def test_absent_feature_is_refused(connection, sql, fragment):
    with raises_sqlstate("0A000", fragment):
        connection.execute(sql)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("try_cast('missing' AS regclass)", None),
        ("try_cast('missing' AS regnamespace)", None),
        ("try_cast('missing' AS regtype)", None),
        ("try_cast('items' AS regclass)", "items"),
        ("try_cast(label || ' today' AS date)", None),
        ("""'1'::"char"::int""", "49"),
    ],
)
def test_cast(connection, expression, expected):
    assert connection.execute(f"SELECT {expression}::text FROM items LIMIT 1").fetchall() == [(expected,)]


def test_unnested_array_is_in_its_row_once(connection):
    connection.execute("CREATE TABLE lists AS SELECT array_agg(repeat('x', 1250000)) a FROM items, items i")
    for relation in ["unnest(a) AS x", "unnest(a, a) AS u (x, y)"]:
        sql = f"SELECT count(*) FROM lists, {relation} WHERE x = ANY(a)"
        assert connection.execute(sql).fetchall() == [(4,)]


@pytest.mark.parametrize("query", ["SELECT s FROM pairs", "TABLE pairs", "TABLE pairs UNION TABLE pairs"])
def test_row_is_one_value_beside_a_subquery_of_structs(connection, query):
    sql = f"""WITH pairs AS (SELECT ROW(id, divisor) AS s FROM items)
        SELECT (1, 1) = ANY ({query}), (1, 2) < ALL ({query}), (2, 0) IN ({query})"""
    assert connection.execute(sql).fetchall() == [(True, False, True)]


def test_long_in_list_of_computed_elements_is_not_split(connection):
    elements = ", ".join(f"divisor + {number}" for number in range(20_000))
    assert connection.execute(f"SELECT count(*) FROM items WHERE id IN ({elements})").fetchall() == [(2,)]
