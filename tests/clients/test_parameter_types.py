"""The types in ParameterDescription, compared with those of a PostgreSQL server."""

import asyncio
import itertools
import re
from decimal import Decimal

import asyncpg
import psycopg
import pytest

from harness.postgres import fetch_text_or_sqlstate, run_postgres
from harness.session import fetch_with_id
from sql_fuzz.probes import DOMAINS, GROUPS, PLACEHOLDER, TEMPLATES

TABLE_SQL = (
    "CREATE TABLE t AS SELECT 1 AS id, 1.5 AS price, 1::real AS weight, 'a' AS city, current_date AS day,"
    " localtimestamp AS local_time, now() AS instant; CREATE TABLE returned_values (weight float8)"
)
STATEMENTS = [
    "SELECT $1 BETWEEN local_time AND local_time + INTERVAL '1 day', $2 IN (day, day + 1) FROM t",
    "SELECT greatest(day, $1, local_time), CASE WHEN $2 THEN day WHEN true THEN $3 ELSE instant END FROM t",
    "SELECT id FROM t WHERE $1 AND NOT $2 OR id NOT BETWEEN $3 AND $4 OR price NOT IN ($5, $6)",
    "SELECT id + $1 FROM t WHERE price = $1",
    "SELECT 1 FROM t JOIN t u ON $1 WHERE $2 GROUP BY 1 HAVING $3 LIMIT $4 OFFSET $5",
    "SELECT 1 FROM (SELECT day AS x FROM t UNION ALL SELECT local_time FROM t) u WHERE x < $1",
    "SELECT 1 FROM (SELECT id AS x FROM t EXCEPT ALL SELECT price FROM t) u WHERE x < $1",
    "SELECT day, $1 FROM t UNION ALL SELECT $2, instant FROM t",
    "SELECT * FROM t, LATERAL (VALUES (day, $1), ($2, weight)) v, unnest(ARRAY[$3, price]) x",
    "SELECT $1 IN (SELECT day FROM t), $2 < ALL (SELECT price FROM t), ($3, 1) IN (SELECT day, id FROM t)",
    "SELECT day > ANY (ARRAY[$1, local_time]), (day, id) < ($2, $3) FROM t",
    "SELECT * FROM generate_series($1, $2, INTERVAL '1 day') a, generate_series(1, $3, $4) b",
    "SELECT * FROM generate_series(localtimestamp, $1, $2) a, generate_series($3::bigint, $4) b",
    "SELECT lag(instant, $1, $2) OVER (), ntile($3) OVER (), nth_value(id, $4) OVER () FROM t",
    "SELECT count(*) OVER (ROWS $1 PRECEDING), count(*) OVER (ORDER BY id GROUPS $2 PRECEDING) FROM t",
    "SELECT count(*) OVER (ORDER BY day RANGE $1 PRECEDING),"
    " count(*) OVER (ORDER BY price RANGE $2 PRECEDING) FROM t",
    "SELECT percentile_cont($1) WITHIN GROUP (ORDER BY id), count(*) FILTER (WHERE $2), corr(id, $3),"
    " string_agg(city, $4) FROM t",
    "SELECT city LIKE $1 ESCAPE $2, make_interval(secs => $3) FROM t FETCH FIRST ($4) ROWS ONLY",
    "WITH unused AS (SELECT day < $1 FROM t), a AS (SELECT id + $2 FROM t) SELECT price * $2 FROM t",
    "(WITH a AS (SELECT id + $1 FROM t) SELECT $2 FROM a) UNION ALL SELECT day FROM t",
    "INSERT INTO t (day) WITH a AS (SELECT id + $1 FROM t) SELECT $2 FROM a",
    "SELECT current_setting($1), percentile_cont($2::float8[]) WITHIN GROUP (ORDER BY id) FROM t",
    "INSERT INTO t (id) VALUES ($2) RETURNING price + $1, $2, day = ANY ($3)",
    "INSERT INTO t (city) SELECT $1 FROM t WHERE id = $2 RETURNING $1::int, id + $3",
    "INSERT INTO t DEFAULT VALUES RETURNING $1, weight * $2",
    "SELECT (WITH unused AS (SELECT day < $1) SELECT 1) FROM t",
    "SELECT 1 FROM t WHERE $1::int[] IS NULL OR id = ANY ($1) OR $2::date[] IS NULL OR day <> ALL ($2)",
    "SELECT 1 FROM t WHERE cardinality($1::bigint[]) = 0 OR id = ANY ($1) OR city = ANY ($2::text[])",
    "SELECT 1 FROM t WHERE id IN (SELECT unnest($1::int[])) AND id = ANY ($1::int[])",
    "SELECT 1 FROM t WHERE ARRAY[city] && $1 AND city = ANY ($1)",
    "SELECT 1 FROM t WHERE price = ANY ($1) AND cardinality($1::int[]) > 0",
    "SELECT id = ANY ($1), cardinality($1), array_length($1, 1), $2 + id FROM t",
    "INSERT INTO t (SELECT $1 LIMIT 0)",
    "INSERT INTO t SELECT $1, $2 FROM t ORDER BY day LIMIT 1",
    "(SELECT $1 LIMIT 1) UNION SELECT day FROM t",
    "SELECT $1::char(5) = 'a', $2::bpchar, ($3)::character(2), length($4), $4::char(5) = 'a'",
    "SELECT 1 FROM t WHERE weight BETWEEN $1 AND $1 + 10 OR price NOT BETWEEN $2 AND $2 * 3 / 2",
    "SELECT price BETWEEN SYMMETRIC $1 AND $1 + 10, price BETWEEN $2 AND $2 + $3 FROM t",
    "SELECT day BETWEEN $1 AND $1 + 7, local_time BETWEEN $2 AND $2 + INTERVAL '1 day' FROM t",
    "SELECT $1 BETWEEN price AND $1 + 10, id BETWEEN $2 AND $3 * 1.5 FROM t",
]
# The engine has no such function or type, or gives a quoted literal there another type than PostgreSQL does.
DIFFERENT_CALLS = re.compile(
    r"\^ NULL::numeric|numeric\(16,3\) \^|log\(.*, |(gcd|lcm)\(.*numeric|char\(2\)"
    r"|substr\(NULL::bytea|date_trunc\(\$1, NULL::time\)|= ANY \(ARRAY\[\$1, NULL"
    r"|\$1 BETWEEN SYMMETRIC NULL::real AND \$2"
)


@pytest.fixture(scope="module")
def reference(cluster):
    cluster.execute(TABLE_SQL)
    with run_postgres() as conninfo, psycopg.connect(conninfo, autocommit=True) as connection:
        connection.execute(TABLE_SQL)
        yield connection


def describe_parameters(connection, sql):
    """Return the names of the parameters' types, or None if `sql` is refused."""
    if connection.pgconn.prepare(b"", sql.encode()).error_message:
        return None
    description = connection.pgconn.describe_prepared(b"")
    if description.error_message:
        return None
    type_ids = [description.param_type(index) for index in range(description.nparams)]
    return [psycopg.postgres.types[type_id].name for type_id in type_ids]


def list_calls():
    """Yield each function and operator with each type of argument, and each subset as parameters."""
    for template in TEMPLATES:
        choices = [
            [None, *(DOMAINS[domain][0] for domain in GROUPS.get(name, [name]))]
            for name in PLACEHOLDER.findall(template)
        ]
        for types in itertools.product(*choices):
            numbers = itertools.count(1)
            arguments = [f"NULL::{name}" if name else f"${next(numbers)}" for name in types]
            if None in types:
                yield "SELECT " + PLACEHOLDER.sub("{}", template).format(*arguments)


@pytest.mark.parametrize("sql", STATEMENTS, ids=range(len(STATEMENTS)))
def test_clauses_give_the_types_of_postgres(connection, reference, sql):
    expected = describe_parameters(reference, sql)
    assert expected
    assert describe_parameters(connection, sql) == expected


def test_functions_and_operators_give_the_types_of_postgres(connection, reference):
    calls = itertools.filterfalse(DIFFERENT_CALLS.search, list_calls())
    expected = {sql: types for sql in calls if (types := describe_parameters(reference, sql))}
    assert len(expected) > 500
    actual = {sql: describe_parameters(connection, sql) for sql in expected}
    assert [
        f"{sql}: {actual[sql]}, not {types}" for sql, types in expected.items() if actual[sql] != types
    ] == []


@pytest.mark.parametrize(
    ("sql", "values", "expected"),
    [
        ("SELECT sum(n) OVER (ORDER BY n ROWS %s PRECEDING) FROM generate_series(1, 3) n", [1], [1, 3, 5]),
        ("SELECT n FROM generate_series(1, 3) n ORDER BY n FETCH FIRST (%s::int) ROWS ONLY", [1], [1]),
        ("SELECT 'a_' LIKE %s ESCAPE %s AND 'a_' SIMILAR TO %s ESCAPE %s", ["a!_", "!"] * 2, [True]),
        ("SELECT (INTERVAL %s DAY)::text", [5], ["5 days"]),
    ],
)
def test_parameter_is_bound_where_the_parser_takes_a_literal(connection, sql, values, expected):
    assert [value for (value,) in connection.execute(sql, values)] == expected


@pytest.mark.parametrize(
    ("sql", "type_name", "text"),
    [
        ("SELECT date '2026-03-01' = $1, timestamp '2026-03-01' = $1", None, "2026-03-01 10:00"),
        ("SELECT date($1), timestamp '2026-03-01 12:00' >= $1", None, "2026-03-01 13:00"),
        ("SELECT date '2026-03-01' = $1, date($1), timestamp '2026-03-01' >= $1", None, "2026-03-01 13:00"),
        ("INSERT INTO returned_values (weight) VALUES ($1) RETURNING $1 / 2", None, "5"),
        ("INSERT INTO returned_values (weight) SELECT $1 RETURNING weight, $1 / 2", None, "2.5"),
        ("INSERT INTO returned_values (weight) VALUES (1) RETURNING weight * $1, $1 / 2", None, "5"),
        ("SELECT id + $1, $1 || 'x' FROM t", None, "007"),
        ("SELECT weight * $1, 0.1::float8 = $1 FROM t", None, "0.1"),
        ("SELECT price + $1, 7 / $1 = 3.5 FROM t", None, "2"),
        ("SELECT 7 / $1, sum(price * $1) FROM t", None, "2"),
        ("SELECT sum(price * $1), 7 / $1 FROM t", None, "2"),
        ("SELECT 7 / $1, sum(price * $1) OVER () FROM t", None, "2"),
        ("SELECT sum(7 / $1), price * $1 FROM t GROUP BY ROLLUP (2) ORDER BY 2", None, "2"),
        ("SELECT count(*) FROM t WHERE 7 / $1 = 3 HAVING sum(price * $1) IS NOT NULL", None, "2"),
        ("SELECT id FROM t WHERE 7 / $1 = 3 ORDER BY price * $1", None, "2"),
        ("SELECT price * $1 FROM t WHERE 7 / $1 = 3 ORDER BY id", None, "2"),
        ("SELECT 7 / $1 FROM t GROUP BY price * $1", None, "2"),
        ("WITH a AS (SELECT 7 / $1 AS x), b AS (SELECT 1.5 * $1 AS y) SELECT x FROM b, a", None, "2"),
        ("WITH a AS (SELECT 7 / $1 AS x) SELECT 1.5 * $1, (SELECT x FROM a)", None, "2"),
        ("WITH unused AS (SELECT 1.5 * $1) SELECT 7 / $1 = 3.5 FROM t ORDER BY id LIMIT 1", None, "2"),
        ("WITH unused AS (SELECT 1.5 * $1) SELECT 7 / $1 = 3.5 UNION SELECT true", None, "2"),
        ("WITH a AS (WITH b AS (SELECT 1.5 * $1) SELECT 7 / $1) VALUES (7 / $1 = 3.5)", None, "2"),
        ("SELECT 7 / $1, (WITH a AS (SELECT 1.5 * $1 AS x) SELECT x FROM a)", None, "2"),
        ("WITH unused AS (SELECT 7 / $1 WHERE false) SELECT $1", None, "02"),
        ("SELECT $1::char(5) = 'a', length($1)", None, "a  "),
        ("SELECT length($1), $1::char(5) = 'a'", None, "a  "),
        ("SELECT CAST(($1) AS bpchar) || 'x', $1 || 'x', city = $1, $1 IS NULL FROM t", None, "a  "),
        ("SELECT $1::char(1) = 'a', length($1)", None, "abc "),
        ("SELECT $1::char(2), $1", None, "ab"),
        ("SELECT 'a' = ANY ($1)", None, "{\va\v}"),
        ("SELECT id + $1, price + $1 FROM t", None, "1.5"),
        ("SELECT id FROM t WHERE id = $1 OR $1 IS NULL", None, "1"),
        ("SELECT id = ANY ($1), 2 = ANY ($1) FROM t", None, "{1,3}"),
        ("SELECT $1 = 'a', city = $1, $1 || 'x', length($1), city IN ($1, 'z') FROM t", "bpchar", "a  "),
        ("SELECT $1, $1 = 'a  ', upper($1) FROM t", "bpchar", "a"),
        ("SELECT $1 = 'a', city = $1, $1 || 'x', length($1) FROM t", "varchar", "a  "),
        ("SELECT 'a ' = ANY ($1)", None, "{b,a\\ }"),
        ("SELECT 'b'::char(2) = ANY ($1)", None, '{"b ",c}'),
        ("SELECT 'b'::char(2) = ANY ($1), 'c'::char(2) = ANY ($1)", None, '{"b ","c "}'),
        ("SELECT 'b'::char(2) = ANY ($1), cardinality($1)", None, '{"b "}'),
        ("SELECT id FROM t WHERE $1::varchar[] IS NULL OR id::char(4) = ANY ($1)", None, '{"1  "}'),
        (
            "SELECT id FROM t WHERE $1::varchar[] IS NULL OR id::char(4) = ANY ($1::varchar[])",
            None,
            '{"1  "}',
        ),
        ("SELECT id FROM t WHERE $1::text[] IS NULL OR id::char(4) = ANY ($1)", None, '{"1  "}'),
        ("SELECT $1::varchar[] IS NULL, 'b'::char(2) = ANY (array_append($1, 'c'))", None, '{"b "}'),
        ("SELECT id FROM t WHERE $1::varchar IS NULL OR id::char(4) = $1", None, "1  "),
        ("SELECT city = ANY ($1::varchar[]), id::char(4) = ANY ($1) FROM t", None, '{"1  "}'),
        ("SELECT $1 IN (SELECT city::varchar FROM t), $1::varchar, '1'::char(4) = $1", None, "1  "),
        ("SELECT id FROM t WHERE $1::text IS NULL OR id::char(4) = $1", None, "1  "),
        ("SELECT coalesce(id::varchar, $1) = '1' AND id::char(4) = $1 FROM t", None, "1  "),
        ("SELECT CASE WHEN id = 2 THEN $1 ELSE city::varchar END, id::char(4) = $1 FROM t", None, "1  "),
        ("SELECT coalesce(city, city::varchar, $1), id::char(4) = $1 FROM t", None, "1  "),
        ("SELECT DISTINCT ON ($1::varchar = city) coalesce($1, city) = city::char(3) FROM t", None, "a "),
        ("SELECT rank() OVER (ORDER BY $1::varchar = city), $1 || '', 'a'::char(3) = $1 FROM t", None, "a "),
        ("SELECT 'b'::char(2) = ANY ($1), ($1)[1] IS NULL", None, '{"b "}'),
        ("SELECT date_part($1, timestamp '2026-01-01')", "text", "julian"),
        ("SELECT ($1)::date = current_date", "text", "today"),
        ("SELECT 'b'::char(2) <> ALL ($1)", None, '{"b ",c}'),
        ("SELECT 'b'::char(2) = ANY ($1::text[])", None, '{"b ",c}'),
        (
            """SELECT $1 = ANY ('{"a,\\"b", c}'), 'NULL' = ANY ('{"NULL"}'), 'c ' = ANY ('{c\\ }')""",
            "text",
            'a,"b',
        ),
    ],
)
def test_parameter_has_the_value_that_it_has_in_postgres(connection, reference, sql, type_name, text):
    arguments = (sql, [(type_name, text)])
    assert fetch_text_or_sqlstate(connection, *arguments) == fetch_text_or_sqlstate(reference, *arguments)


def test_char_ignores_spaces_in_a_function_of_a_varchar_array_parameter(connection):
    sql, array_type = b"SELECT 'b'::char(2) = ANY (array_append($1, 'c'))", psycopg.postgres.types["varchar"]
    assert connection.pgconn.exec_params(sql, [b'{"b "}'], [array_type.array_oid]).get_value(0, 0) == b"t"


def test_parameter_beside_a_pruned_catalog_output_is_described(connection):
    assert describe_parameters(connection, "SELECT c.relpages * $1 FROM pg_inherits, pg_class c")


def test_parameters_are_quoted_literals_if_their_types_cannot_be_inferred(connection):
    query_id, _ = fetch_with_id(connection, "TABLE shipments")
    sql = """SELECT id, jsonb_build_object('id', id) || %(patch)s FROM query_result(%(query_id)s)
        WHERE shipped_on >= %(day)s AND shipped_on <= %(day)s"""
    parameters = {"patch": '{"z": 1}', "query_id": query_id, "day": "2026-03-01"}
    assert connection.execute(sql, parameters).fetchall() == [(1, {"id": 1, "z": 1})]


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("INSERT INTO returned VALUES (1) RETURNING weight + $1", 2, 3),
        ("SELECT percentile_cont($1::float8[]) WITHIN GROUP (ORDER BY 2.0::float8)", [0.5], [2.0]),
        ("SELECT current_setting($1)", "TimeZone", "UTC"),
        ("SELECT 'a'::char(3) = ANY ($1)", ["a "], True),
    ],
)
def test_statement_runs_after_it_is_described(cluster, sql, value, expected):
    async def fetch_value():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        try:
            return await connection.fetchval(sql, value)
        finally:
            await connection.close()

    cluster.execute("CREATE TABLE IF NOT EXISTS returned (weight integer)")
    assert asyncio.run(fetch_value()) == expected


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("SELECT id FROM fees WHERE $1::int[] IS NULL OR id = ANY ($1)", [1], 1),
        ("SELECT id FROM fees WHERE $1::int[] IS NULL OR id = ANY ($1)", None, 1),
        ("SELECT id FROM fees WHERE $1::int[] IS NULL OR id = ANY ($1)", [2], None),
        ("SELECT id FROM fees WHERE $1::bigint[] IS NULL OR id = ANY ($1)", [1, 1 << 40], 1),
        ("SELECT id FROM fees WHERE $1::numeric[] IS NULL OR id = ANY ($1)", [Decimal("1.5")], None),
        ("SELECT id FROM fees WHERE ARRAY[id::text] && $1 AND id::text = ANY ($1)", ["1"], 1),
        ("SELECT id FROM fees WHERE id::char(4) = ANY ($1)", ["1  ", None], 1),
        ("SELECT id::char(4) <> ALL ($1) FROM fees", ["1  ", None], False),
        ("SELECT id::char(4) = ANY ($1) FROM fees", [None], None),
        ("INSERT INTO fees (fee) VALUES (2) RETURNING fee * $1", Decimal("1.19"), Decimal("2.38")),
        ("INSERT INTO fees (fee) VALUES ($1) RETURNING $1::numeric", Decimal("1.19"), Decimal("1.19")),
    ],
)
def test_described_statement_runs_with_its_value(cluster, sql, value, expected):
    async def fetch_value():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        try:
            return await connection.fetchval(sql, value)
        finally:
            await connection.close()

    cluster.execute(
        "CREATE OR REPLACE TABLE fees (id int, fee numeric(6,2)); INSERT INTO fees VALUES (1, 1.5)"
    )
    assert asyncio.run(fetch_value()) == expected


@pytest.mark.parametrize(
    ("cast", "text"), [("date[]", '{"2020-01-01 12:00"}'), ("timestamp[]", '{"2020-01-01 02:00+02"}')]
)
def test_from_clause_types_an_array_before_the_select_list(connection, reference, cast, text):
    source = "SELECT * FROM (VALUES (timestamptz '2020-01-01 00:00+00')) v (instant) WHERE instant = ANY ($1)"
    arguments = f"SELECT cardinality($1::{cast}) FROM ({source}) s", [(None, text)]
    assert fetch_text_or_sqlstate(connection, *arguments) == fetch_text_or_sqlstate(reference, *arguments)


def test_nested_between_is_typed_in_linear_time(empty_cluster):
    value = "1"
    for _ in range(24):
        value = f"(SELECT count(*)::int FROM (VALUES (1)) AS one WHERE {value} BETWEEN $1 AND $1 + 1)"
    with empty_cluster.connect() as connection:
        connection.execute("SET statement_timeout = '20s'")
        assert fetch_text_or_sqlstate(connection, f"SELECT {value}", [(None, "1")]) == [[b"1"]]
