"""Parameters and results that are far larger as text or in Arrow stay within `--memory-budget`."""

import asyncio
import struct
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import adbc_driver_flightsql.dbapi as flight_sql
import asyncpg
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.postgres import fetch_text_or_sqlstate, run_statement
from harness.process import read_cpu_seconds, read_peak_rss_bytes, read_thread_files, wait_until
from harness.session import raises_sqlstate, run_in_background
from harness.wire import SYNC, RawSession, build_message, build_parse

BUDGET_BYTES = 640 << 20
# A binary `numeric` of 10 bytes, with the digit 1 and a scale of 2,000.
PADDED_NUMERIC = struct.pack(">5h", 1, 0, 0, 2000, 1)
NUMERIC_OID = 1700


@pytest.fixture
def tables(tmp_path):
    (directory := tmp_path / "tables").mkdir()
    return directory


@pytest.fixture
def cluster(tables, tmp_path):
    arguments = [f"--memory-budget={BUDGET_BYTES}"]
    config = ClusterConfig(tables, 1, memory_cap_bytes=500_000_000, coordinator_arguments=arguments)
    with Cluster(config, tmp_path / "state") as cluster:
        yield cluster


@pytest.fixture
def flight_cursor(cluster):
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        yield cursor


def check_peak_rss(cluster):
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES


def nest_in_rows(expression, depth):
    """Each level doubles the quotes in the text."""
    return f"{'ROW(' * depth}{expression}{')' * depth}"


def build_numeric_array(element_count):
    header = struct.pack(">5i", 1, 0, NUMERIC_OID, element_count, 1)
    return header + (len(PADDED_NUMERIC).to_bytes(4) + PADDED_NUMERIC) * element_count


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize(
    ("type_name", "build_value"),
    [
        ("text", lambda index: f'parcel "{index}"'),
        ("numeric", lambda index: Decimal(index) / 8),
        ("date", lambda index: date(2000, 1, 1) + timedelta(index)),
        ("timestamptz", lambda index: datetime(2000, 1, 1, tzinfo=UTC) + timedelta(minutes=index)),
    ],
    ids=["text", "numeric", "date", "timestamptz"],
)
def test_bulk_insert_from_two_arrays(cluster, connection, placeholder, type_name, build_value):
    ids = list(range(100_000))
    values = [build_value(index) if index % 10 else None for index in ids]
    connection.execute(f"CREATE TABLE parcels (id bigint, value {type_name})")
    source = f"unnest({placeholder}::bigint[], {placeholder}::{type_name}[])"
    connection.execute(f"INSERT INTO parcels SELECT * FROM {source}", [ids, values])
    check_peak_rss(cluster)
    assert connection.execute("TABLE parcels ORDER BY id").fetchall() == list(zip(ids, values, strict=True))


def test_long_array_parameter_is_one_value(cluster, connection):
    sql = "SELECT count(*), sum(id) FROM unnest(%s::integer[]) AS id"
    assert connection.execute(sql, [list(range(300_000))]).fetchall() == [(300_000, sum(range(300_000)))]
    check_peak_rss(cluster)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM unnest(%s::varchar(9)[])",
        "SELECT 1 = ANY(%s)",
        "SELECT 1 < ANY(%s::integer[])",
    ],
)
def test_array_whose_elements_are_planned_is_refused_within_the_budget(cluster, connection, template):
    outcome = run_statement(connection, template % f"'{{{'1,' * 500_000}1}}'")
    assert outcome in ("53200", "54001")
    check_peak_rss(cluster)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM generate_series(-5, 5) id WHERE id = ANY('{}'::bigint[])",
        "SELECT count(*) FROM generate_series(-5, 5) id WHERE id <> ALL(('{}'::int[])::numeric[])",
        "SELECT '7'::text = ANY('{}'::varchar[]), 4999.5 > ALL('{}'::numeric[])",
        "SELECT '{}'::int[]::text[], '{}'::numeric(9,2)[], '{}'::float8[], '{}'::varchar(2)[], '{}'::jsonb[]",
        "SELECT '{}'::boolean[]",
    ],
)
def test_long_array_literal_has_the_value_that_it_has_in_postgres(connection, postgres, template):
    sql = template.replace("{}", f"{{{','.join(map(str, range(5000)))}}}")
    assert run_statement(connection, sql) == run_statement(postgres, sql)


def test_long_array_literal_keeps_the_meaning_of_its_elements(connection):
    labels, dates = f'{{"a "{",label" * 4000}}}', f"{{today{',2020-01-01' * 2000}}}"
    sql = f"SELECT 'a'::char(3) = ANY('{labels}'::varchar[]), ('{dates}'::date[])[1] > date '2020-01-01'"
    assert connection.execute(sql).fetchall() == [(True, True)]


@pytest.mark.parametrize("array", ["%t", "%t::bigint[]"])
def test_long_array_parameter_is_compared(connection, array):
    sql = f"SELECT count(*) FROM generate_series(-5, 5) id WHERE id = ANY({array})"
    assert connection.execute(sql, [list(range(45_000))]).fetchall() == [(6,)]


def test_long_array_literal_is_compared_as_a_list(connection, tables):
    pq.write_table(pa.table({"id": [1]}), tables / "parcels.parquet")
    elements = ",".join(map(str, range(5000)))
    plans = [
        connection.execute(f"EXPLAIN SELECT id FROM parcels WHERE id = ANY({array}::bigint[])").fetchall()
        for array in (f"'{{{elements}}}'", f"ARRAY[{elements}]")
    ]
    assert plans[0] == plans[1]


@pytest.mark.parametrize("layout", ["dictionary", "views"])
def test_flight_list_of_one_shared_string_is_refused(cluster, flight_cursor, layout):
    text, element_count = "x" * 100_000, 5000
    if layout == "dictionary":
        elements = pa.DictionaryArray.from_arrays(pa.array([0] * element_count, pa.int8()), [text])
    else:
        elements = pa.array([text], pa.string_view())
        views = pa.py_buffer(elements.buffers()[1].to_pybytes()[:16] * element_count)
        elements = pa.Array.from_buffers(elements.type, element_count, [None, views, elements.buffers()[2]])

    def build_parameters(length):
        return pa.record_batch([pa.ListArray.from_arrays([0, length], elements[:length])], ["list"])

    with pytest.raises(flight_sql.Error, match="54000"):
        flight_cursor.execute("SELECT 'a' = ANY($1)", build_parameters(element_count))
    check_peak_rss(cluster)
    flight_cursor.execute("SELECT 'a' = ANY($1)", build_parameters(5))
    assert flight_cursor.fetchall() == [(False,)]


@pytest.mark.parametrize("text", ["1e-120", "1e120", "-7e1999", "1e-2000", f"1.{'0' * 2000}"])
def test_binary_numeric_may_have_many_zeros(connection, text):
    value = Decimal(text)
    assert connection.execute("SELECT %b, %b", [value, [value, None]]).fetchall() == [(value, [value, None])]
    connection.execute("CREATE TABLE amounts (amount numeric)")
    with connection.cursor().copy(f"COPY (SELECT '{text}'::numeric) TO STDOUT (FORMAT binary)") as copy:
        content = b"".join(copy)
    run_statement(connection, "COPY amounts FROM STDIN (FORMAT binary)", [content])
    assert connection.execute("SELECT amount::text FROM amounts").fetchall() == [(f"{value:f}",)]


@pytest.mark.parametrize(("parameter_count", "element_count"), [(1, 280_000), (35, 8000)])
def test_binary_numerics_are_refused_before_they_expand(cluster, parameter_count, element_count):
    array = build_numeric_array(element_count)
    values = parameter_count.to_bytes(2) + (len(array).to_bytes(4) + array) * parameter_count
    sql = f"SELECT {', '.join(f'${index + 1}::numeric[]' for index in range(parameter_count))}"
    request = build_parse(sql.encode()) + build_message(b"B", b"\0\0\0\1\0\1" + values + b"\0\0") + SYNC
    session = RawSession(cluster.port)
    assert session.exchange_messages(request) in (["53200"], ["54000"])
    session.close()
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES // 2


@pytest.mark.parametrize("value", [date.max, date.min, datetime.max, datetime.min], ids=str)
def test_infinity_of_asyncpg_is_refused_by_name(cluster, value):
    async def fetch_comparison():
        connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="analyst")
        try:
            now = "localtimestamp" if isinstance(value, datetime) else "current_date"
            return await connection.fetchval(f"SELECT {now} < $1", value)
        finally:
            await connection.close()

    with pytest.raises(asyncpg.PostgresError, match=r"infinite values of type \w+ are not supported"):
        asyncio.run(fetch_comparison())


@pytest.mark.parametrize("method", ["rows", "copy", "export"])
def test_deep_rows_are_delivered_as_text(cluster, connection, postgres, tables, method):
    row_count, sql = 600, f"SELECT {nest_in_rows('note', 18)} FROM events"
    pq.write_table(pa.table({"note": ['5" pipe'] * row_count}), tables / "events.parquet")
    [(text,)] = postgres.execute(f"SELECT {nest_in_rows('%s::text', 18)}::text", ['5" pipe'])
    if method == "rows":
        _, rows = run_statement(connection, sql)
        assert rows == [[text.encode()]] * row_count
    elif method == "copy":
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT") as copy:
            assert [bytes(row) == f"{text}\n".encode() for row in copy] == [True] * row_count
    else:
        assert connection.execute(f"COPY ({sql}) TO 'deep.csv.zst'").rowcount == row_count
    check_peak_rss(cluster)


@pytest.mark.parametrize("is_binary", [False, True])
def test_row_of_many_expanding_values_is_refused(cluster, connection, tables, is_binary):
    pq.write_table(pa.table({"weight": range(20_000)}), tables / "events.parquet")
    arrays = ", ".join(["map_from_arrays(keys, weights)"] * 12)
    source = "SELECT array_agg(weight) keys, array_agg(round(weight::numeric, 2000)) weights FROM events"
    with raises_sqlstate("54000", "exceeds the limit"):
        connection.execute(f"SELECT {arrays} FROM ({source}) t", binary=is_binary)
    check_peak_rss(cluster)


def test_padded_numerics_are_delivered(cluster, connection, tables):
    pq.write_table(pa.table({"weight": range(20_000)}), tables / "events.parquet")
    value = "round(weight::numeric, 2000)"
    _, rows = run_statement(connection, f"SELECT {value}, {value}, ARRAY[{value}] FROM events ORDER BY 1")
    texts = (b"%d.%b" % (weight, b"0" * 2000) for weight in range(20_000))
    assert rows == [[text, text, b"{%b}" % text] for text in texts]
    check_peak_rss(cluster)


def write_sparse_structs(tables, row_count):
    pq.write_table(pa.table({"id": np.arange(row_count)}), tables / "events.parquet")
    details = {f"f{index}": index for index in range(400)}
    pq.write_table(pa.table({"id": [1], "details": [details]}), tables / "claims.parquet")
    return details


@pytest.mark.parametrize("group_length", [1, 1000])
def test_null_structs_fit_the_messages_of_a_flight_driver(cluster, flight_cursor, tables, group_length):
    details = write_sparse_structs(tables, 100_000)
    output = "details" if group_length == 1 else "array_agg(details)"
    grouping = "" if group_length == 1 else f"GROUP BY id / {group_length}"
    flight_cursor.execute(f"SELECT {output} FROM events LEFT JOIN claims USING (id) {grouping}")
    value_count, values = 0, []
    for batch in flight_cursor.fetch_record_batch():
        column = batch[0] if group_length == 1 else batch[0].flatten()
        value_count += len(column)
        values += column.drop_null().to_pylist()
    assert (value_count, values) == (100_000, [details])
    check_peak_rss(cluster)


def test_row_that_exceeds_the_budget_in_arrow_is_refused(cluster, flight_cursor, tables):
    write_sparse_structs(tables, 300_000)
    with pytest.raises((flight_sql.Error, OSError), match="53200"):
        flight_cursor.execute("SELECT array_agg(details) FROM events LEFT JOIN claims USING (id)")
        flight_cursor.fetch_arrow_table()
    check_peak_rss(cluster)


def test_parquet_export_of_padded_numerics(cluster, connection, tables, tmp_path):
    ids = np.arange(500_000)
    pq.write_table(pa.table({"route": ids // 5000, "weight": ids % 100}), tables / "events.parquet")
    sql = "SELECT array_agg(round(weight::numeric, 1000)) AS weights FROM events GROUP BY route"
    connection.execute(f"COPY ({sql}) TO 'weights.parquet'")
    check_peak_rss(cluster)
    batches = pq.ParquetFile(tmp_path / "state/store/exports/weights.parquet").iter_batches(10)
    texts = {text for batch in batches for text in batch[0].flatten().unique().to_pylist()}
    assert texts == {f"{weight}.{'0' * 1000}" for weight in range(100)}


def is_process_idle(pid):
    return not any("State:\tR" in status for [status] in read_thread_files(pid, "status"))


def test_cancelled_parquet_export_stops_encoding(cluster, connection, tables):
    details = {f"f{index}": True for index in range(1500)}
    pq.write_table(pa.table({"details": [details]}), tables / "claims.parquet")
    source = "SELECT array_agg(details) FROM claims, generate_series(1, 2500)"
    sql = f"COPY (SELECT t.* FROM ({source}) t, generate_series(1, 8)) TO 'claims.parquet'"
    pid = cluster.coordinators[0].pid
    with run_in_background(connection, sql) as (_, future):
        wait_until(lambda: future.done() or read_cpu_seconds(pid) > 3, "the coordinator encodes", 120)
    end_seconds = read_cpu_seconds(pid)
    wait_until(lambda: is_process_idle(pid), "no thread computes")
    assert read_cpu_seconds(pid) < end_seconds + 10


@pytest.mark.parametrize("method", ["copy", "insert"])
def test_jsonb_exponents_are_reserved(cluster, connection, method):
    document, row_count = f"[{'1e1999,' * 500}1]", 400
    connection.execute("CREATE TABLE readings (document jsonb)")
    if method == "copy":
        run_statement(connection, "COPY readings FROM STDIN", [f"{document}\n".encode() * row_count])
    else:
        connection.execute(
            f"INSERT INTO readings VALUES {', '.join(['(%s)'] * row_count)}", [document] * row_count
        )
    assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES * 2 // 3
    assert cluster.fetch_rows("SELECT count(*), max(document ->> 0) FROM readings") == [
        (row_count, str(10**1999))
    ]


@pytest.mark.parametrize("method", ["insert", "transaction", "copy", "default"])
def test_conversion_of_uploaded_values_is_cancellable(cluster, connection, method):
    array, pid = "{" + ",".join(["1e1999"] * 300_000) + "}", cluster.coordinators[0].pid
    default_sql = "length(md5(repeat(random()::text, 200000)))"
    connection.execute(f"CREATE TABLE amounts (list numeric[], digest int DEFAULT {default_sql})")
    if method == "transaction":
        connection.execute("BEGIN")
    connection.execute("SET statement_timeout = '500ms'")
    start_seconds = read_cpu_seconds(pid)
    match method:
        case "copy":
            outcome = run_statement(connection, "COPY amounts FROM STDIN", [f"{array}\t1\n".encode()])
        case "default":
            outcome = run_statement(
                connection, f"INSERT INTO amounts (list) VALUES {'(NULL), ' * 4000}(NULL)"
            )
        case _:
            outcome = fetch_text_or_sqlstate(
                connection, "INSERT INTO amounts VALUES ($1, 1)", [(None, array)]
            )
    wait_until(lambda: is_process_idle(pid), "no thread computes", 120)
    assert read_cpu_seconds(pid) - start_seconds <= 3
    assert outcome == "57014"
