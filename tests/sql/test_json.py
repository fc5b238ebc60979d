"""`json`, `jsonb` and the set-returning functions, compared with PostgreSQL on seeded documents."""

import random
from collections import Counter

import adbc_driver_flightsql.dbapi as flight_sql
import psycopg
import pytest
from psycopg.types.json import Json, Jsonb

SCALARS = ["null", "true", "false", "0", "-0", "1", "1.0", "1.50", "-2e2", "1E-3", "1" + "0" * 30 + ".5"]
STRINGS = ['"a"', '"b"', '""', '"ab"', '"0"', r'"\u0061"', r'"é\n\"\/"', r'"\ud83d\ude00"', f'"{"x" * 300}"']

EXPRESSIONS = [
    *(
        template.replace("JSON", name)
        for name in ["json", "jsonb"]
        for template in [
            "a::JSON, JSON_typeof(a::JSON), JSON_strip_nulls(a::JSON), a::JSON::text",
            "a::JSON -> 'a', a::JSON ->> 'a', a::JSON -> 1, a::JSON ->> -1, a::JSON -> 'b' ->> (id % 3 - 1)",
            "a::JSON #> '{a,0}', a::JSON #>> '{-1}', a::JSON #>> '{}', a::JSON #> '{a,NULL}'",
            "a::JSON -> 'a' -> 'b', a::JSON -> 0 -> -1 -> 0, a::JSON #> '{a}' ->> 'a', a::JSON -> 1 #>> '{}'",
            "JSON_extract_path(a::JSON, 'a', 'b'), JSON_extract_path_text(a::JSON, '0')",
            "JSON_build_object('k', a, id, a::JSON, true, NULL), JSON_build_object(), JSON_build_array()",
            "JSON_build_array(id / 7.0, b, ARRAY[id], timestamp '2026-01-01'), to_JSON(a), to_JSON(id > 3)",
            "JSON_array_length(a::JSON) FROM t WHERE a ~ '^ *\\['",
            "e.* FROM t, JSON_array_elements(a::JSON) WITH ORDINALITY AS e WHERE a ~ '^ *\\['",
            "JSON_array_elements_text(a::JSON) FROM t WHERE a ~ '^ *\\['",
            "key, value FROM t, JSON_each(a::JSON) WHERE a ~ '^ *{'",
            "e.*, JSON_object_keys(a::JSON) FROM t, JSON_each_text(a::JSON) AS e WHERE a ~ '^ *{'",
        ]
    ),
    "b -> 'a', b ->> 0, b ? 'a', a::jsonb ? '', b ?| ARRAY['a', '0'], b ?& '{a,b}', b::json",
    "a::jsonb || b, b || '[1]', ARRAY[b], coalesce(b, '{}'), b IN ('1', '[]')",
    "a::jsonb -> 'a' ? 'b', a::jsonb -> 0 @> (b -> 1), b -> 'a' -> 0, a::jsonb @> '{\"a\": []}'",
    "dense_rank() OVER (ORDER BY b)",
    "b - 'a', b - ARRAY['a', 'b'], b #- '{0,-1}', jsonb_set(b, '{0,5}', '1') FROM t WHERE b >= '[null]'",
    "jsonb_set(b, '{-9}', a::jsonb), jsonb_set(b, '{0}', '2', false) FROM t WHERE b >= '[null]'",
    "b - 1, b - -1 FROM t WHERE jsonb_typeof(b) = 'array'",
    "b::numeric, b::float8, b::integer FROM t WHERE b BETWEEN '-1000' AND '1000'",
    "b::boolean FROM t WHERE jsonb_typeof(b) = 'boolean'",
    "n FROM t, generate_series(id, id % 7, -40) AS n",
    "generate_series(id / 100.0, 2, 0.75), generate_series(1, id::bigint % 3)",
    "(SELECT count(*) FROM generate_series(date '2026-01-31', date '2026-01-01' + id, '1 month') AS d)",
    "regexp_match(a, '(\\d)(\\.5)?'), regexp_split_to_array(a, '\\s*,?'), regexp_matches(a, '[a-e]+', 'g')",
    "regexp_split_to_table(a, ',')",
]
QUERIES = [
    *(f"SELECT id, {sql}" + ("" if " FROM t" in sql else " FROM t") for sql in EXPRESSIONS),
    "SELECT t.id, u.id, t.a::jsonb @> u.b FROM t JOIN t AS u ON u.b <@ t.b",
    "SELECT generate_series(1, 3), row_number() OVER ()",
    "SELECT t.id, u.id FROM t JOIN t AS u ON t.a::jsonb = u.b",
    "SELECT min(id), count(*), count(DISTINCT a::jsonb) FROM t GROUP BY b",
    """SELECT json_agg(b ORDER BY id), jsonb_agg(DISTINCT id / 40), json_agg(ARRAY[id] ORDER BY id DESC),
        json_object_agg(id, a ORDER BY id), jsonb_object_agg(id / 90, b ORDER BY id),
        json_agg(id) FILTER (WHERE id = 0) FROM t GROUP BY id % 20""",
    "SELECT count(*), max(m) FROM generate_series(timestamp '2026-01-01', '2026-06-01', '1 minute') AS m",
    "SELECT * FROM generate_series((SELECT min(id) FROM t), (SELECT max(id) FROM t))",
]
ERRORS = [
    *(
        f"SELECT ('{text}' || left(a, 0))::{use} FROM t"
        for text in [
            "",
            '{"a": 1} 2',
            '{"a": 1, "b": [1,]}',
            "NaN",
            "01",
            "1.",
            "-",
            "1e+",
            "[1}",
            '{"a" 1}',
            "{1:1}",
            "tru",
            '"a',
            r'"\x"',
            '"\t"',
            '"0123456789\t0123456789"',
        ]
        for use in [
            "json",
            "jsonb",
            "json ->> ''",
            "jsonb #> '{}'",
            "jsonb @> '1'",
            """jsonb @> '{"a": 1}'""",
            "jsonb -> 'a' -> 0",
        ]
    ),
    r"""SELECT '"\u0000"'::jsonb""",
    "SELECT b::integer FROM t WHERE b < '-1000'",
    "SELECT jsonb_array_length(b) FROM t",
    "SELECT json_build_object('a')",
    "SELECT a::json = a::json FROM t",
    "SELECT id::jsonb FROM t",
    "SELECT generate_series(1, id, 0) FROM t",
]


def generate_document(generator, depth):
    kind, space = generator.choice("sao" if depth else "s"), generator.choice(["", " "])
    if kind == "s":
        return space + generator.choice(SCALARS + STRINGS)
    entries = [generate_document(generator, depth - 1) for _ in range(generator.randrange(5))]
    if kind == "a":
        return f"[{','.join(entries)}]{space}"
    return space + "{" + ",".join(f"{generator.choice(STRINGS)}{space}:{entry}" for entry in entries) + "}"


def fetch_texts(connection, sql, binary=False):
    result = connection.execute(sql, binary=binary).pgresult
    columns = range(result.nfields)
    rows = (tuple(result.get_value(row, column) for column in columns) for row in range(result.ntuples))
    return [result.ftype(column) for column in columns], Counter(rows)


@pytest.fixture(scope="module", autouse=True)
def create_table(cluster, postgres):
    generator = random.Random(1)
    rows = [
        (index, generate_document(generator, 3), generate_document(generator, 2)) for index in range(1, 300)
    ]
    with cluster.connect() as connection:
        for endpoint in (connection, postgres):
            endpoint.execute("CREATE TABLE t (id integer, a text, b jsonb)")
            with endpoint.cursor().copy("COPY t FROM STDIN") as copy:
                for row in [(0, None, None), *rows]:
                    copy.write_row(row)


@pytest.mark.parametrize("sql", QUERIES)
def test_query(connection, postgres, sql):
    assert fetch_texts(connection, sql) == fetch_texts(postgres, sql)


@pytest.mark.parametrize("sql", ERRORS)
def test_error(connection, postgres, sql):
    with pytest.raises(psycopg.Error) as expected:
        postgres.execute(sql)
    with pytest.raises(expected.type):
        connection.execute(sql)


def test_binary_format_and_parameters(connection, postgres):
    sql = "SELECT a::json, b, ARRAY[b] FROM t"
    assert fetch_texts(connection, sql, binary=True) == fetch_texts(postgres, sql, binary=True)
    document = {"a": [1, None]}
    connection.execute("CREATE TABLE documents (a json, b jsonb)")
    connection.execute(
        "INSERT INTO documents VALUES (%t, %t), (%b, %b)", [Json(document), Jsonb(document)] * 2
    )
    assert (
        connection.execute("SELECT a, b ->> %s FROM documents", ["a"]).fetchall()
        == [(document, "[1, null]")] * 2
    )


def test_flight_sql_sends_text(cluster):
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(
            """SELECT v::json, v::jsonb FROM (VALUES ('{"weight":1e1}'), (NULL)) AS t (v) ORDER BY 2"""
        )
        assert cursor.fetchall() == [('{"weight":1e1}', '{"weight": 10}'), (None, None)]


def test_text_needs_no_cast(connection):
    sql = """SELECT v -> 'a' ->> 0, json_extract_scalar(v, '$.a[1]["b c"]'), json_extract_scalar(v, '$.a'),
            json_extract_string(v, '$.a[1]'), v @> '{"a": [7]}', try_cast(v || '}' AS jsonb)
        FROM (VALUES ('{"a": [7, {"b c": "d"}]}')) AS t (v)"""
    assert connection.execute(sql).fetchone() == ("7", "d", None, '{"b c": "d"}', True, None)


def test_limits(connection):
    for document, sqlstate in [
        ("repeat('[', 99999 + id)", "54001"),
        ("'[' || repeat('1,', 999999 + id) || '1]'", "54000"),
    ]:
        with pytest.raises(psycopg.Error, match="limit") as raised:
            connection.execute(f"SELECT ({document})::jsonb FROM t")
        assert raised.value.sqlstate == sqlstate


def test_documents_larger_than_the_cap_are_sorted(connection):
    sql = """SELECT count(*), max(previous::text) FROM (
            SELECT b, lag(b -> 0) OVER (ORDER BY b) AS previous
            FROM (SELECT jsonb_build_array(value, repeat('x', 500)) AS b FROM numbers) AS t) AS u
        WHERE previous::integer + 1 = (b ->> 0)::integer"""
    assert connection.execute(sql).fetchone() == (299_999, "99999")
