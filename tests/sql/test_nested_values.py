"""Arrays and structs have PostgreSQL's types and values, in both formats."""

import asyncio
import random
from datetime import date
from decimal import Decimal
from pathlib import Path

import asyncpg
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.types.json import Json

from harness.cluster import Cluster, ClusterConfig

WORDS = ["a", "b", "", " ", "NULL", "null", 'x"y', "\\", "{a,b}", "(1)", "é\n", None]
ITEM_TYPE = pa.struct({"sku": pa.string(), "quantity": pa.int32()})
SCHEMA = pa.schema(
    {
        "id": pa.int32(),
        "n": pa.int32(),
        "word": pa.string(),
        "numbers": pa.list_(pa.int32()),
        "others": pa.list_(pa.int32()),
        "tags": pa.list_(pa.string()),
        "floats": pa.list_(pa.float64()),
        "item": ITEM_TYPE,
        "items": pa.list_(ITEM_TYPE),
    }
)

CASE_DIRECTORY = Path(__file__).parent / "nested_values"


def draw_rows(rng):
    def draw_array(draw_element):
        return None if rng.random() < 0.1 else [draw_element() for _ in range(rng.randrange(5))]

    def draw_number():
        return rng.choice([-1, 0, 1, 2, 3, None])

    def draw_item():
        return rng.choice([None, *[{"sku": rng.choice([*WORDS, None]), "quantity": draw_number()}] * 5])

    return [
        {
            "id": index,
            "n": draw_number(),
            "word": rng.choice(WORDS),
            "numbers": draw_array(draw_number),
            "others": draw_array(draw_number),
            "tags": draw_array(lambda: rng.choice(WORDS)),
            "floats": draw_array(lambda: rng.choice([0.0, 2.5, -1e-7, None])),
            "item": draw_item(),
            "items": draw_array(draw_item),
        }
        for index in range(300)
    ]


@pytest.fixture(scope="module")
def data(postgres, tmp_path_factory):
    rows, directory = draw_rows(random.Random(0)), tmp_path_factory.mktemp("data")
    pq.write_table(pa.Table.from_pylist(rows, SCHEMA), directory / "t.parquet", row_group_size=70)
    postgres.execute(
        """CREATE TYPE item AS (sku text, quantity int);
        CREATE TABLE t (id int, n int, word text, numbers int[], others int[], tags text[],
            floats float8[], item item, items item[]);
        SET TIME ZONE 'Asia/Kolkata'"""
    )
    postgres.execute("INSERT INTO t SELECT * FROM json_populate_recordset(NULL::t, %s)", [Json(rows)])
    return directory


@pytest.fixture(scope="module", params=["resident", "spilling"])
def connection(request, data, tmp_path_factory):
    is_spilling = request.param == "spilling"
    config = ClusterConfig(data, worker_arguments=[f"--refusal-probability={int(is_spilling)}"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster, cluster.connect() as connection:
        connection.execute(f"SET force_distribution = {'hash' if is_spilling else 'off'}")
        connection.execute("SET TIME ZONE 'Asia/Kolkata'")
        connection.execute(f"SET partition_cache = {'off' if is_spilling else 'force'}")
        connection.execute("SET force_runtime_filters = always")
        yield connection


def fetch_raw_result(connection, sql, parameters=None, is_binary=False):
    """Return the decoded binary rows, or the columns and then the text rows, or else the error."""
    try:
        cursor = connection.execute(sql, parameters, prepare=False, binary=is_binary)
    except psycopg.DatabaseError as error:
        return [repr(error)]
    if is_binary:
        return [repr(row) for row in cursor]
    result = cursor.pgresult
    columns = range(result.nfields)
    rows = ([result.get_value(row, column) for column in columns] for row in range(result.ntuples))
    return [[(result.fname(column), result.ftype(column)) for column in columns], *rows]


def check_queries(connection, postgres, queries):
    differences = []
    for sql, parameters in queries:
        for is_binary in (False, True):
            actual, expected = (
                fetch_raw_result(side, sql, parameters, is_binary) for side in (connection, postgres)
            )
            pairs = zip([*actual, "end"], [*expected, "end"], strict=False)
            if pair := next((pair for pair in pairs if pair[0] != pair[1]), None):
                differences.append(f"{sql}: got {pair[0]}, expected {pair[1]}")
                break
    assert not differences, "\n".join(differences)


def test_expressions_match_postgres(connection, postgres):
    expressions = (CASE_DIRECTORY / "expressions.txt").read_text().strip().replace("\n", "; ").split("; ")
    check_queries(
        connection, postgres, [(f"SELECT id, {text} FROM t ORDER BY 1", None) for text in expressions]
    )


def test_queries_match_postgres(connection, postgres):
    queries = (CASE_DIRECTORY / "queries.sql").read_text().splitlines()
    check_queries(connection, postgres, [(sql, None) for sql in queries])


def test_stored_values_match_postgres(connection, postgres):
    for side in (connection, postgres):
        side.execute(
            """DROP TABLE IF EXISTS declared, derived;
            CREATE TABLE declared (id int, tags text[] DEFAULT '{x}', prices numeric(5,1)[], days date[]);
            INSERT INTO declared VALUES (-1, '{a,"b c"}', ARRAY[1.25], NULL),
                (-2, ARRAY['z'], '{}', '{2026-03-01}');
            INSERT INTO declared SELECT id, tags, floats FROM t;
            CREATE TABLE derived AS SELECT id, ARRAY[n * 1.5] AS a, ARRAY[n / 7.0] AS b,
                ARRAY[n * interval '1 mon -1 s'] AS c FROM t;
            INSERT INTO derived VALUES (-1, ARRAY[1.2345])"""
        )
        with side.cursor().copy("COPY declared (id, prices) FROM STDIN") as copy:
            copy.write_row((-3, [2.55, None]))
        side.execute("INSERT INTO declared (id, tags, prices) VALUES (-4, %s, %s)", [WORDS, [1, 2]])
    queries = [
        "SELECT * FROM declared ORDER BY id",
        "SELECT * FROM derived ORDER BY id",
        """SELECT data_type::text, udt_name::text FROM information_schema.columns
        WHERE table_name = 'declared' ORDER BY ordinal_position""",
        """SELECT format_type(atttypid, -1) FROM pg_attribute
        WHERE attrelid = 'derived'::regclass AND attnum > 0 ORDER BY 1""",
        "SELECT array_to_string(ARRAY[1, 2], '-'), (ARRAY[1.5, 2])[2]",
    ]
    check_queries(connection, postgres, [(sql, None) for sql in queries])


def test_stored_fields_that_parquet_holds_as_text(connection, postgres):
    fields = "id / 7.0, id * interval '5 hours', to_jsonb(tags), to_json(word)"
    connection.execute(f"CREATE TABLE structs AS SELECT ROW({fields}) AS s FROM t")
    sql = "SELECT s.f1, s.f2, s.f3, s.f4 FROM {} WHERE s.f1 > 9 ORDER BY 1"
    assert fetch_raw_result(connection, sql.format("structs")) == fetch_raw_result(
        postgres, sql.format(f"(SELECT {fields} FROM t) AS s (f1, f2, f3, f4)")
    )


def test_set_returning_output_is_refused_with_distinct_on(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="DISTINCT ON"):
        connection.execute("SELECT DISTINCT ON (n) n, unnest(tags) FROM t ORDER BY n, id")


def test_asyncpg_reads_and_sends_arrays(connection, postgres):
    async def fetch_rows(info):
        client = await asyncpg.connect(
            host=info.host, port=info.port, user=info.user, password=info.password, database=info.dbname
        )
        sql = """SELECT numbers, floats, ARRAY[ROW(n, tags)], $3::date[] FROM t
            WHERE id = ANY($1) OR numbers && $2 OR $4 = ANY(floats) ORDER BY id"""
        rows = await client.fetch(sql, [1, 2], [3], [date(2026, 3, 1)], 2.5)
        await client.close()
        return [tuple(row) for row in rows]

    assert asyncio.run(fetch_rows(connection.info)) == asyncio.run(fetch_rows(postgres.info))


def test_parameters_match_postgres(connection, postgres):
    queries = [
        ("SELECT %s::int[], %b::numeric[]", [[1, None], [Decimal("1.50")]]),
        ("SELECT * FROM unnest(%s::bigint[], %s::text[])", [[3, 1], WORDS]),
        ("SELECT sum(x) FROM unnest(%b) x", [list(range(70_000))]),
        ("SELECT id FROM t WHERE tags && %s AND %s = ANY(numbers) ORDER BY 1", [["a", "\\"], 2]),
        ("SELECT id FROM t WHERE %s = ANY(tags) OR numbers = %s ORDER BY 1", ["a", []]),
        ("SELECT tags[%s], tags || %s, array_remove(tags, %s) FROM t ORDER BY id", [2, ["z"], "a"]),
        ("SELECT id FROM t WHERE tags @> %(tags)s OR tags = %(tags)s ORDER BY 1", {"tags": ["a"]}),
    ]
    check_queries(connection, postgres, queries)


@pytest.mark.parametrize("sql", (CASE_DIRECTORY / "errors.sql").read_text().splitlines())
def test_errors_match_postgres(connection, postgres, sql):
    with pytest.raises(psycopg.DatabaseError) as expected:
        postgres.execute(sql)
    with pytest.raises(expected.type):
        connection.execute(sql)


@pytest.mark.parametrize("is_binary", [False, True])
@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("m", {"a": 1, 'b"': None}),
        (
            "ARRAY[m['a'], m['b\"'], m['z'], m[NULL], element_at(m, 'a'), cardinality(m)]",
            [1, None, None, None, 1, 2],
        ),
        ("map_keys(m)", ["a", 'b"']),
        ("map_values(m)", [1, None]),
        ("(map_entries(m))[1].key", "a"),
        ("(SELECT key FROM unnest(m) WHERE value = 1)", "a"),
        ("(map(ARRAY[1], ARRAY[m]))[1::bigint]['a']", 1),
        ("ARRAY[a, NULL, '{}']", [[3, None, 1, 3], None, []]),
        ("element_at(ARRAY[a, a[3:]], 2)", [1, 3]),
        ("(ARRAY[m])[1]['a']", 1),
        ("(map(ARRAY['k'], ARRAY[ARRAY[a]]))['k'][1][3]", 1),
        ("array_sort(a)", [1, 3, 3, None]),
        ("array_distinct(a)", [3, None, 1]),
        ("array_reverse(a)", [3, 1, None, 3]),
        ("ARRAY[element_at(a, -2), element_at(a, 1), element_at(a, -9), array_length(a)]", [1, 3, None, 4]),
        ("array_contains(a, 1)", True),
    ],
)
def test_extensions(connection, expression, expected, is_binary):
    source = """SELECT map(ARRAY['a', 'b"'], ARRAY[1, NULL]) AS m, ARRAY[3, NULL, 1, 3] AS a"""
    assert connection.execute(f"SELECT {expression} FROM ({source}) s", binary=is_binary).fetchall() == [
        (expected,)
    ]


@pytest.mark.parametrize("template", ["{}", "ARRAY[{}]"])
def test_long_list_of_rows_finds_a_value_of_another_scale(connection, postgres, template):
    rows = ", ".join(f"({template.format(f'{index % 4}.0')}, {index})" for index in range(40))
    sql = f"SELECT id FROM t WHERE (x, id) IN ({rows}) ORDER BY 1"
    source = f"SELECT {template.format('n / 1.0')} AS x, id FROM t ORDER BY id LIMIT 99"
    check_queries(connection, postgres, [(f"WITH t AS ({source}) {sql}", None)])
