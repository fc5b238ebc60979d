"""The types that only the planner distinguishes: varchar, char(n), "char" and arrays of object ids."""

from collections import Counter

import pytest

from harness.postgres import fetch_text_or_sqlstate, run_statement
from harness.session import raises_sqlstate

DEFINITIONS = [
    "CREATE TABLE a (x varchar(3), y text)",
    "CREATE TABLE b (x varchar(5), duration interval)",
    "INSERT INTO a VALUES ('a ', 'a '), ('b', 'b'), (NULL, NULL)",
    "INSERT INTO b SELECT x, interval '1 day' FROM a",
    "CREATE TABLE c (x varchar)",
    "INSERT INTO c SELECT x FROM a",
    "CREATE TABLE d AS SELECT x FROM a",
    "CREATE VIEW v AS SELECT x, x::text AS y FROM a",
]
RELATIONS = [
    "a",
    "b",
    "c",
    "d",
    "v",
    "(SELECT first_value(x) OVER (PARTITION BY x) AS x FROM a) q",
    "(SELECT lag(x, 1, 'a  ') OVER (ORDER BY x) AS x FROM c) q",
    "(SELECT first_value('a'::char) OVER () AS x) q",
    "(SELECT max('a'::char) AS x) q",
    "(SELECT mode() WITHIN GROUP (ORDER BY x) AS x FROM a) q",
    "(SELECT (ARRAY[x])[1] AS x FROM a) q",
    "(SELECT (ARRAY[y, x])[2] AS x FROM a) q",
    "(SELECT (ARRAY[x] || x)[2] AS x FROM a) q",
    "(SELECT unnest(array_agg(x)) AS x FROM a) q",
    "(SELECT (array_agg(x ORDER BY x))[1] AS x FROM a) q",
    "unnest(ARRAY['a'::char]) x",
    "(SELECT y AS x FROM v) q",
    "(SELECT 'a '::varchar(3) x) q",
    "(SELECT 'a ' x) q",
    "(SELECT 'a'::char x) q",
    "(SELECT 'a'::char x UNION SELECT 'b') q",
    "(SELECT x FROM a UNION SELECT 'c ') q",
    "(SELECT y AS x FROM a UNION ALL SELECT x FROM a) q",
    "(SELECT x FROM a INTERSECT SELECT y FROM a) q",
    "(VALUES ('a '), ('b'::varchar(3))) q (x)",
    "(SELECT x FROM a GROUP BY x) q",
    "(SELECT min(x) AS x FROM a) q",
    "(SELECT coalesce(x, 'a  ') AS x FROM a) q",
    "a JOIN b USING (x)",
    "a FULL JOIN b USING (x)",
]
CONDITIONS = [
    "x = 'a'::char(3)",
    "'a'::char(3) < x",
    "x = 'a '",
    "x::text = 'a '",
    "x::text = 'a'::char(3)",
    "x IS DISTINCT FROM 'a'::char(3)",
    "x BETWEEN 'a'::char(2) AND 'a'::char(3)",
    "x BETWEEN 'a'::char(2) AND 'a'::text",
    "x NOT BETWEEN 'a '::text AND 'a'::char(2)",
    "x BETWEEN SYMMETRIC 'a'::text AND 'a'::char(1)",
    "x IN ('a'::char(3), 'z')",
    "x IN ('a'::char(3))",
    "(x, 1) = ('a'::char, 1)",
    "x = ANY (SELECT 'a'::char)",
    "(SELECT x = 'a'::char(3))",
]
CHAR_QUERIES = """
SELECT ('a'::char, 1) = ('a ', 1), ('a'::char(3), 1) < ('a ', 1), ('a'::char, 1) IN (('a ', 1), ('b', 2))
SELECT 'a'::char = ANY ('{"a "}'), 'a'::char <> ALL ('{"a ",b}'), 'a'::char < ANY ('{"a "}')
SELECT 'a'::char = ANY (ARRAY['a ']), 'a'::char < ANY (ARRAY['a ']), 'a ' = ANY (ARRAY['a'::char])
SELECT 'a'::char = ANY (ARRAY['a '::varchar]), 'a'::char = ANY (SELECT x FROM a)
SELECT 'a'::char = ANY (SELECT y FROM a), 'a ' = ANY (SELECT 'a'::char)
SELECT CASE 'a'::char WHEN 'a ' THEN 1 END, coalesce('a'::char, 'b') = 'a ', (SELECT 'a'::char) = 'a '
SELECT is_equal FROM a, LATERAL (SELECT x = 'a'::char(3) AS is_equal) q ORDER BY 1
SELECT '1'::"char"::int, 'abc'::"char"::int, ''::"char"::int, NULL::"char"::int, '1'::"char"::text::int
SELECT c::int FROM (SELECT t::"char" AS c FROM (VALUES ('1'), ('é'), ('€'), ('😀')) s (t)) q ORDER BY 1
SELECT '1'::"char"::bigint
SELECT '1'::"char"::numeric
"""
ID_QUERIES = """
SELECT array_agg(oid::regclass ORDER BY relname DESC)::text FROM pg_class WHERE relname IN ('a', 'b')
SELECT array_agg(oid::regclass)::text FROM pg_class WHERE relname = 'missing'
SELECT ARRAY['a'::regclass, NULL]::text, ARRAY['int4'::regtype]::text[]
SELECT unnest(ARRAY['b'::regclass, 'a'::regclass])::text
SELECT (ARRAY['b'::regclass])[1]::text, (ARRAY['b'::regclass] || 'a'::regclass)::text
SELECT to_json('a'::regclass), to_jsonb(ARRAY['a'::regclass]), json_build_object('type', 'int4'::regtype)
SELECT json_agg(oid::regclass), jsonb_agg(oid::regclass) FROM pg_class WHERE relname = 'a'
SELECT json_object_agg(oid::regclass, oid::regclass) FROM pg_class WHERE relname = 'a'
SELECT array_to_string(ARRAY(SELECT oid::regclass FROM pg_class WHERE relname = 'a'), ',')
SELECT relname FROM pg_class WHERE oid = ANY (ARRAY(SELECT 'a'::regclass))
SELECT ids::text FROM (SELECT ARRAY['a'::regclass] AS ids UNION SELECT ARRAY['b'::regclass]) q ORDER BY 1
SELECT ids::text FROM (SELECT ARRAY['a'::regclass] AS ids UNION SELECT NULL) q ORDER BY 1
SELECT row_to_json(ROW('a'::regclass, 1))
"""


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for sql in DEFINITIONS:
            connection.execute(sql)
            postgres.execute(sql)
        yield connection


@pytest.mark.parametrize("relation", RELATIONS)
def test_comparison_with_char_depends_on_the_column_type(connection, postgres, relation):
    for condition in CONDITIONS:
        sql = f"SELECT x, {condition} FROM {relation} ORDER BY 1"
        assert connection.execute(sql).fetchall() == postgres.execute(sql).fetchall(), sql


@pytest.mark.parametrize("sql", CHAR_QUERIES.strip().splitlines())
def test_char_value_keeps_its_type(connection, postgres, sql):
    assert run_statement(connection, sql) == run_statement(postgres, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'a'::char UNION SELECT 'a '",
        "SELECT 'a'::char INTERSECT SELECT x FROM a",
        "SELECT DISTINCT * FROM (VALUES ('a'::char), ('a ')) q",
        "SELECT coalesce(NULL::char, 'a ') = 'a'",
        'SELECT 65::"char"',
        "SELECT ARRAY[ARRAY['a'::regclass]]",
        "INSERT INTO a (y) VALUES (ARRAY['a'::regclass])",
    ],
)
def test_value_that_would_differ_is_refused(connection, sql):
    with raises_sqlstate("0A000"):
        connection.execute(sql)


@pytest.mark.parametrize("sql", ID_QUERIES.strip().splitlines())
def test_nested_object_id_is_shown_as_a_name(connection, postgres, sql):
    assert connection.execute(sql).fetchall() == postgres.execute(sql).fetchall()


def test_client_receives_the_names_of_an_id_array(connection, postgres):
    sql = "SELECT array_agg(oid::regclass) FROM pg_class WHERE relname = 'a'"
    actual, expected = (server.execute(sql).pgresult.get_value(0, 0) for server in (connection, postgres))
    assert actual == expected == b"{a}"


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "RIGHT JOIN"])
@pytest.mark.parametrize(
    "type_names",
    [["timestamp", "timestamp(0)", "timestamp(3)"], ["text", "varchar", "varchar(10)", "varchar(11)"]],
)
def test_converted_using_column_is_another_grouping_key(connection, postgres, join, type_names):
    # PostgreSQL 15 omits sort keys that the join makes equal, so the rows are compared in any order.
    for left_type in type_names:
        for right_type in type_names:
            sql = f"""SELECT x, l.x, r.x FROM (SELECT '2026-01-05'::{left_type} AS x) l
                {join} (SELECT '2026-01-05'::{right_type} AS x) r USING (x)
                GROUP BY CUBE (x, l.x, r.x)"""
            assert Counter(connection.execute(sql)) == Counter(postgres.execute(sql)), sql


def test_using_column_and_its_varchar_input_are_separate_sort_keys(connection):
    sql = """SELECT x, l.x FROM (VALUES ('a '::varchar(2)), ('a'::varchar(2))) AS l (x)
        LEFT JOIN (SELECT 'a'::text AS x) AS r USING (x) GROUP BY GROUPING SETS (x, l.x) ORDER BY 1, 2"""
    # PostgreSQL 15 has these rows, but omits the second sort key.
    assert connection.execute(sql).fetchall() == [("a", None), ("a ", None), (None, "a"), (None, "a ")]


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        ("SELECT $1 BETWEEN date '2024-01-01' AND timestamp '2024-01-01 06:00'", ["2024-01-01 12:00"]),
        (
            "SELECT $1 BETWEEN SYMMETRIC date '2024-01-01' AND timestamp '2024-01-01 06:00'",
            ["2024-01-01 12:00"],
        ),
        ("SELECT $1 NOT BETWEEN 1 AND 2.5", ["1.5"]),
        ("SELECT CASE 5::float8 WHEN $1 THEN $1 / 2 END", ["5"]),
        ("SELECT CASE 5::float8 WHEN 1 THEN $1 / 2 WHEN $1 THEN $1 / 2 END", ["5"]),
        ("SELECT CASE $1 WHEN $2 THEN $2 || 'x' END, 1.5 * $3, CASE $3 WHEN $4 THEN $4 / 2 END", [*"aa55"]),
        (
            "SELECT timestamp '2026-03-01 12:00' = $1 AND $1 BETWEEN $2 AND $2::date + 1",
            ["2026-03-01 12:00", "2026-03-01 13:00"],
        ),
        ("SELECT date($1)", ["2026-03-05 23:00-08"]),
        ("SELECT 1 = $1, $2 = $1, $2::text", ["1", "01"]),
        ("SELECT 1.5 = $1, $2 = coalesce($1, NULL)", ["1.5", "1.50"]),
        ("SELECT sum(CASE WHEN 10 > $1 THEN $1 END)", ["09"]),
        ("SELECT 10 > $1, coalesce($1, '3') < 10, greatest(nullif($1, '0'), '3') < $2", ["9", "10"]),
        ("SELECT coalesce(nullif($1, ''), $2) || $2, nullif($2, '')::int", ["", "01"]),
        ("SELECT $1::regtype, $1", ["int4"]),
        ("SELECT $1::regclass, $1", ["public.a"]),
        ("SELECT 'a'::char(2) = $1, $1 || 'x'", ["a "]),
        ("SELECT $1::timestamp IN (SELECT $1::date)", ["2024-01-01 12:00"]),
        ("SELECT timestamp '2024-01-01 12:00' = ANY(ARRAY[date '2024-01-02', '2024-01-01 12:00'])", []),
        ("SELECT timestamp '2024-01-01' <> ALL(ARRAY[$1, date '2024-01-02'])", ["2024-01-01 12:00"]),
        ("SELECT timestamp '2024-01-01' = ANY(ARRAY[$1, date '2024-01-02']), $1", ["2024-01-01 12:00"]),
        ("SELECT 1.5 = ANY(ARRAY[1, '1.5'])", []),
        ("SELECT 1.25 = ANY(ARRAY[1.5, '1.25', NULL]), 'a' = ANY(ARRAY['a', NULL])", []),
    ],
)
def test_untyped_value_gets_the_type_of_its_first_use(connection, postgres, sql, values):
    parameters = [(None, value) for value in values]
    assert fetch_text_or_sqlstate(connection, sql, parameters) == fetch_text_or_sqlstate(
        postgres, sql, parameters
    )


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT table_name, character_maximum_length FROM information_schema.columns
            WHERE table_name IN ('a', 'c') AND column_name = 'x' ORDER BY 1""",
        """SELECT to_regtype('"INT4"'), to_regtype('"int"'), to_regtype('"int4"[]'), to_regtype('"_int4"'),
            to_regtype('"pg_catalog".INT4'), coalesce(to_regtype('"char"') = 1042, false)""",
    ],
)
def test_catalog_describes_types_as_postgres_does(connection, postgres, sql):
    assert fetch_text_or_sqlstate(connection, sql) == fetch_text_or_sqlstate(postgres, sql)
