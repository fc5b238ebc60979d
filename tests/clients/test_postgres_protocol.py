"""Parameters, cursors, transactions, settings and COPY TO STDOUT, as psycopg uses them."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import psycopg
import pytest

from harness.session import raises_sqlstate

PARAMETER_VALUES = [
    True,
    -7,
    100_000,
    2**62,
    10**25,
    0.1,
    float("inf"),
    Decimal("-12345.00120"),
    Decimal("0.00000007"),
    "it's; -- \\ $1 ü",
    b"\x00\xff'",
    date(1999, 12, 31),
    time(23, 59, 59, 1),
    datetime(1969, 7, 20, 20, 17, 40, 5),
    datetime(2026, 3, 1, 12, tzinfo=UTC),
    timedelta(days=-3, seconds=5, microseconds=7),
    None,
]


@pytest.mark.parametrize("is_binary", [False, True])
@pytest.mark.parametrize("value", PARAMETER_VALUES, ids=repr)
def test_parameter_round_trip(connection, value, is_binary):
    sql = "SELECT %b" if is_binary else "SELECT %t"
    assert connection.execute(sql, [value], binary=is_binary).fetchall() == [(value,)]


def test_untyped_parameters_take_the_type_of_their_context(connection):
    sql = "SELECT id FROM shipments WHERE shipped_on = %s AND price > %s LIMIT %s"
    assert connection.execute(sql, ["2026-03-01", "12.49", 5]).fetchall() == [(1,)]


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_array_parameters(connection, placeholder):
    def fetch_ids(condition, values):
        sql = f"SELECT id FROM shipments WHERE {condition}({placeholder}) ORDER BY id"
        return [row[0] for row in connection.execute(sql, [values])]

    assert fetch_ids("id = ANY", [2, 3, None]) == [2]
    assert fetch_ids("id <> ALL", [2]) == [1]
    assert fetch_ids("id <> ALL", [2, None]) == []
    assert fetch_ids("city = ANY", ['Zürich, "HB"', "NULL"]) == [1]
    assert fetch_ids("city <> ALL", []) == [1, 2]


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize(
    ("expression", "values", "expected"),
    [
        ("0.1::real = ANY({}::real[])", [0.1, 0.2], True),
        ("0.1::real <> ALL(CAST({} AS real[]))", [0.1, 0.2], False),
        ("2 = ANY(({}::numeric(3, 1)[])::int[])", [Decimal("1.46")], True),
        ("date '2026-03-01' = ANY({}::date[])", [datetime(2026, 3, 1, 12)], True),
        ("2 = ANY({}::_int4)", [1, 2], True),
        ("2 = ANY({}::bigint[][])", [1, 2], True),
        ("count(*) FROM shipments WHERE id = ANY({}::bigint[])", list(range(100_000)), 2),
        ("'Paris' = ANY({})", ["Paris\xa0", "\u2003Paris"], False),
        ("'Paris' = ANY('{{Paris\xa0}}') OR 1 = ANY({})", [2], False),
        ("max(id) = ANY({}::int[]) FROM shipments", [], False),
        ("max(id) <> ALL({}) FROM shipments", [], True),
        ("max(id) <> ALL({}) FROM shipments", None, None),
        ("max(id) > ALL('{{}}') AND 1 = ANY({}) FROM shipments", [1], True),
    ],
)
def test_array_parameter_behaves_as_a_literal(connection, placeholder, expression, values, expected):
    assert connection.execute(f"SELECT {expression.format(placeholder)}", [values]).fetchall() == [
        (expected,)
    ]


@pytest.mark.parametrize(
    "name", ["user", "session_user", "current_user", "current_catalog", "current_date", "localtimestamp"]
)
def test_qualified_keyword_is_a_column(connection, name):
    source = f'(SELECT id AS "{name}" FROM shipments) s'
    cursor = connection.execute(
        f"SELECT s.{name}, count(*) FROM {source} WHERE s.{name} = 2 GROUP BY s.{name}"
    )
    assert (cursor.description[0].name, cursor.fetchall()) == (name, [(2, 1)])


def test_describe_infers_parameter_types(connection):
    connection.pgconn.prepare(
        b"lookup", b"SELECT city, price FROM shipments WHERE id = $1 AND shipped_on < $2"
    )
    description = connection.pgconn.describe_prepared(b"lookup")
    assert [description.param_type(index) for index in range(2)] == [23, 1082]
    assert [description.ftype(index) for index in range(2)] == [25, 1700]
    result = connection.pgconn.exec_prepared(b"lookup", [b"\0\0\0\1", b"2027-01-01"], [1, 0])
    assert result.get_value(0, 1) == b"12.50"


@pytest.mark.parametrize(
    ("clauses", "expected"),
    [
        ("$1::int, $2::text, $3::numeric, $4::timestamptz, $5", "int4 text numeric timestamptz text"),
        ("$1 + id, price * $2, scanned_at + $3, city || $4", "int4 numeric interval text"),
        ("lower($1), substr(city, $2), round(price, $3), coalesce(weight, $4)", "text int4 int4 float8"),
        ("date_trunc($1, scanned_at), CASE WHEN is_fragile THEN id ELSE $2 END", "text int4"),
        ("id BETWEEN $1 AND $2, shipped_on IN ($3, $4), city LIKE $5", "int4 int4 date date text"),
        ("id = ANY($1), shipped_on <> ALL($2), city = ANY($3::text[])", "int4[] date[] text[]"),
        ("(SELECT max(value - $1) FROM numbers WHERE value > $2 LIMIT $3)", "int8 int8 int8"),
    ],
)
def test_parameter_types_are_those_that_postgres_infers(connection, clauses, expected):
    connection.pgconn.prepare(b"", f"SELECT {clauses} FROM shipments".encode())
    description = connection.pgconn.describe_prepared(b"")
    assert description.error_message == b""
    types = psycopg.postgres.types
    assert [description.param_type(index) for index in range(description.nparams)] == [
        types.get_oid(name) for name in expected.split()
    ]


def test_prepared_statement_follows_a_replaced_view(connection):
    connection.execute("CREATE VIEW changing AS SELECT 1 AS value")
    connection.pgconn.prepare(b"read", b"SELECT * FROM changing")
    connection.pgconn.describe_prepared(b"read")
    connection.execute("CREATE OR REPLACE VIEW changing AS SELECT 'one' AS value")
    # libpq describes each portal again, so it is told of the new type.
    assert connection.pgconn.exec_prepared(b"read", []).ftype(0) == 25


def test_pipeline_discards_statements_after_an_error(connection):
    with raises_sqlstate("22012"), connection.pipeline():
        connection.execute("SELECT 1 / %s", [0])
        connection.execute("SET application_name = 'discarded'")
    assert connection.execute("SHOW application_name").fetchall() == [("",)]


def test_simple_query_with_several_statements(connection):
    cursor = connection.execute("SELECT 'a;b' ; ; /* ; ü */ SELECT\n2 -- ;")
    assert cursor.fetchall() == [("a;b",)]
    assert cursor.nextset()
    assert cursor.fetchall() == [(2,)]
    assert connection.execute(" ; ").pgresult.status == psycopg.pq.ExecStatus.EMPTY_QUERY


def test_statements_of_one_message_are_a_transaction(connection):
    def fetch_last_rows(sql):
        return connection.execute(sql).set_result(-1).fetchall()

    with raises_sqlstate("22012"):
        connection.execute("SET application_name = 'kept'; COMMIT; SET application_name = 'x'; SELECT 1 / 0")
    assert fetch_last_rows("SET LOCAL application_name = 'local'; SHOW application_name") == [("local",)]
    connection.execute("SET application_name = 'undone'; BEGIN")
    assert fetch_last_rows("ROLLBACK; SHOW application_name") == [("kept",)]
    assert fetch_last_rows("DECLARE implicit CURSOR FOR SELECT 1; FETCH implicit") == [(1,)]
    with raises_sqlstate("34000"):
        connection.execute("FETCH implicit")
    with raises_sqlstate("25P01"):
        connection.execute("SELECT 1; SAVEPOINT implicit")


@pytest.mark.parametrize(
    ("value", "reported", "offset"),
    [("2", "<+02>-02", "+02"), ("-5.5", "<-05:30>+05:30", "-05:30"), ("'GMT+3'", "<-03>+03", "-03")],
)
def test_reported_time_zone_can_be_set_again(connection, value, reported, offset):
    for sql in [f"SET TIME ZONE {value}", f"SET TIME ZONE '{reported}'"]:
        connection.execute(sql)
        assert connection.info.parameter_status("TimeZone") == reported
        result = connection.execute("SELECT timestamp '2026-03-01'::timestamptz").pgresult
        assert result.get_value(0, 0).decode() == f"2026-03-01 00:00:00{offset}"


@pytest.mark.parametrize("is_binary", [False, True])
def test_cursor_returns_each_row_once(connection, is_binary):
    with connection.transaction(), connection.cursor("rows", binary=is_binary) as cursor:
        cursor.execute("SELECT value FROM numbers WHERE value >= %s ORDER BY value", [10])
        assert cursor.fetchmany(3) == [(10,), (11,), (12,)]
        cursor.scroll(99_987)
        cursor.itersize = 33_333
        assert [value for (value,) in cursor] == list(range(100_000, 300_000))


def test_only_held_cursors_outlive_their_transaction(connection):
    with raises_sqlstate("25P01"):
        connection.execute("DECLARE early CURSOR FOR SELECT 1")
    with connection.transaction():
        connection.execute("DECLARE plain CURSOR FOR SELECT 1; DECLARE held CURSOR WITH HOLD FOR SELECT 2")
    with raises_sqlstate("34000"):
        connection.execute("FETCH plain")
    assert connection.execute("FETCH ALL FROM held").fetchall() == [(2,)]


def test_failed_transaction_refuses_statements_until_rollback(connection):
    connection.execute("BEGIN; SET statement_timeout = 60000; SAVEPOINT first; SET TIME ZONE 'asia/tokyo'")
    assert connection.info.parameter_status("TimeZone") == "Asia/Tokyo"
    with raises_sqlstate("42P01"):
        connection.execute("SELECT * FROM missing")
    with raises_sqlstate("25P02"):
        connection.execute("SELECT 1")
    connection.execute("ROLLBACK TO first; SET LOCAL application_name = 'local'; COMMIT")
    names = ["statement_timeout", "timezone", "application_name"]
    values = [connection.execute("SELECT current_setting(%s)", [name]).fetchone() for name in names]
    assert values == [("1min",), ("UTC",), ("",)]


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SET nonsense = 1", "42704"),
        ("SET statement_timeout = 'soon'", "22023"),
        ("SET TIME ZONE 'Mars/Olympus'", "22023"),
        ("SET client_encoding = 'LATIN1'", "0A000"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000"),
        ("BEGIN READ ONLY; CREATE VIEW refused AS SELECT 1", "25006"),
        ("BEGIN READ ONLY; RESET ALL; CREATE VIEW refused AS SELECT 1", "25006"),
        ("BEGIN READ ONLY; DISCARD ALL; CREATE VIEW refused AS SELECT 1", "25001"),
        ("BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE", "25001"),
        ("BEGIN READ ONLY; SELECT 1; RESET transaction_read_only", "25001"),
        ("SET DateStyle = 'SQL, YMD'", "0A000"),
        ("SET DateStyle = 'DMY, YMD'", "22023"),
        ("SELECT nosuch = ANY('{}')", "42703"),
        ("SELECT version(1)", "42883"),
        ("SELECT other.version()", "42883"),
        ("SELECT 'missing'::regclass", "42P01"),
        ("COPY numbers TO STDOUT (FORMAT csv, FORMAT text)", "42601"),
        ("EXPLAIN (COSTS maybe) SELECT 1", "22023"),
        ("CREATE USER twice PASSWORD 'a password' ROLE administrator ROLE reader", "42601"),
        ("CREATE USER hashed PASSWORD 'SCRAM-SHA-256$4096:c2FsdA==$a2V5:a2V5'", "0A000"),
        ("DECLARE c SCROLL CURSOR FOR SELECT 1", "0A000"),
        ("DECLARE c CURSOR FOR SELECT 1; FETCH c; FETCH 0 c", "0A000"),
        ("SELECT $1", "42P02"),
        ("COPY numbers FROM STDIN", "42501"),
        ("COPY numbers TO PROGRAM 'true'", "42601"),
        ("SELECT '" + "x" * (1 << 20) + "'", "54000"),
    ],
    ids=lambda value: value[:40],
)
def test_refused_statement(connection, sql, sqlstate):
    with raises_sqlstate(sqlstate):
        connection.execute(sql)


def test_default_mode_applies_when_a_transaction_begins(connection):
    connection.execute("SET default_transaction_read_only = on")
    assert connection.execute("SHOW transaction_read_only").fetchall() == [("on",)]
    with raises_sqlstate("25006"):
        connection.execute("BEGIN; SET default_transaction_read_only = off; CREATE VIEW refused AS SELECT 1")
    connection.execute("ROLLBACK")
    connection.execute("BEGIN; SET TRANSACTION READ WRITE; CREATE VIEW undone AS SELECT 1; ROLLBACK")


def test_explain_accepts_options_that_are_off(connection):
    assert connection.execute(
        "EXPLAIN (ANALYZE, COSTS off, TIMING off, SUMMARY off) TABLE shipments"
    ).fetchall()


def test_startup_parameters_of_postgres_are_accepted_except_replication(cluster, monkeypatch):
    monkeypatch.setenv("PGGEQO", "off")
    monkeypatch.setenv("PGDATESTYLE", "ISO, US")
    cluster.connect(replication="false").close()
    with pytest.raises(psycopg.OperationalError, match="replication=database is not supported"):
        cluster.connect(replication="database")


def test_reports_have_the_fields_of_postgres_15(connection):
    names = ["in_hot_standby", "is_superuser", "session_authorization"]
    assert [connection.info.parameter_status(name) for name in names] == ["off", "on", "analyst"]
    assert connection.execute("RESET timezone").statusmessage == "RESET"
    assert connection.execute("START TRANSACTION").statusmessage == "START TRANSACTION"
    with pytest.raises(psycopg.Error) as raised:
        connection.execute("SELECT 1 / 0")
    assert raised.value.diag.severity_nonlocalized == "ERROR"


def test_startup_parameters_override_options(cluster, monkeypatch):
    monkeypatch.setenv("PGDATESTYLE", "ISO, DMY")
    with cluster.connect(
        options="-c DateStyle=ISO,MDY -c application_name=a", application_name="b"
    ) as connection:
        sql = "SELECT '03/04/2024'::date::text, current_setting('application_name')"
        assert connection.execute(sql).fetchall() == [("2024-04-03", "b")]


def test_startup_options_are_the_defaults_of_the_session(cluster):
    with cluster.connect(options="-c statement_timeout=90s -c TimeZone=America/New_York") as connection:
        connection.execute("SET statement_timeout = 0; RESET ALL")
        assert connection.execute("SHOW statement_timeout").fetchall() == [("90s",)]
        result = connection.execute("SELECT scanned_at FROM shipments WHERE id = 1").pgresult
        assert result.get_value(0, 0) == b"2026-03-01 07:00:00-05"


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", '1\tZürich, "HB"\ta\\tb\\\\\t\n2\t\\N\ta\\tb\\\\\t\n'),
        ("CSV HEADER", 'id,city,odd,empty\n1,"Zürich, ""HB""",a\tb\\,""\n2,,a\tb\\,""\n'),
        ("(FORMAT csv, DELIMITER '|', NULL 'none')", '1|"Zürich, ""HB"""|a\tb\\|\n2|none|a\tb\\|\n'),
    ],
)
def test_copy_to_stdout(connection, options, expected):
    sql = (
        f"COPY (SELECT id, city, 'a\tb\\' AS odd, '' AS empty FROM shipments ORDER BY id) TO STDOUT {options}"
    )
    with connection.cursor().copy(sql) as copy:
        assert b"".join(copy).decode() == expected


def test_zero_byte_is_refused_in_the_text_format(connection):
    def execute_query(result_format):
        return connection.pgconn.exec_params(b"SELECT $1", [b"KF\0 1"], [25], [1], result_format)

    assert execute_query(0).error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22021"
    assert execute_query(1).get_value(0, 0) == b"KF\0 1"


def test_zero_byte_in_an_error_leaves_the_history_readable(connection):
    sql = b"SELECT (city || $1)::int FROM shipments"
    result = connection.pgconn.exec_params(sql, [b"\0"], [25], [1])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22P02"
    errors = connection.execute("SELECT error FROM system.queries WHERE sqlstate = '22P02'").fetchall()
    assert "\\0" in errors[-1][0]


def test_binary_copy_to_stdout(connection):
    with connection.cursor().copy("COPY shipments (id, price) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int4", "numeric"])
        assert sorted(copy.rows()) == [(1, Decimal("12.50")), (2, None)]


def test_explain_runs_the_query_only_with_analyze(connection):
    sql = "SELECT sum(1 / (value - 7)) FROM numbers"
    assert any("numbers" in line for (line,) in connection.execute(f"EXPLAIN {sql}"))
    with raises_sqlstate("22012"):
        connection.execute(f"EXPLAIN ANALYZE {sql}")
    lines = connection.execute("EXPLAIN (ANALYZE) SELECT * FROM numbers WHERE value < 1234").fetchall()
    assert any(line.startswith("Result: 1234 rows") for (line,) in lines)


@pytest.mark.parametrize(("key", "expected"), [("value", "1.0"), ("value / 1000000", "2.0")])
def test_explain_analyze_shows_the_skew_between_workers(connection, key, expected):
    connection.execute("SET force_distribution = hash")
    sql = f"EXPLAIN ANALYZE SELECT {key}, count(*) FROM numbers GROUP BY 1"
    [line] = [line for (line,) in connection.execute(sql) if line.lstrip().startswith("Aggregate")]
    assert f"skew: {expected}x rows" in line
