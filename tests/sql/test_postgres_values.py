"""Values and result types that are compared with PostgreSQL's, as text."""

# ruff: noqa: RUF001

from datetime import date

import pyarrow.parquet as pq
import pytest

from harness.session import fetch_with_id, raises_sqlstate

INTERVALS = """(VALUES (1, INTERVAL '1 month'), (2, '1 month'), (2, '1 year 2 days'), (2, NULL),
    (3, '36 hours'), (3, '50 hours 0.000001 seconds'), (3, '-1 month 3 days'), (4, NULL),
    (5, '9000 years 0.000001 seconds')) AS v (key, x)"""
MIXED_ROW = """(VALUES (date '2024-03-01', timestamp '2020-01-01', timestamptz '2020-01-09', 2,
    9007199254740993, 0.1::real)) AS v (day, at, instant, small, large, weight)"""


def fetch_result(connection, sql, parameters=None):
    """Return the type of each column, and the text of each value."""
    result = connection.execute(sql, parameters).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.ftype(column) for column in columns], rows


@pytest.fixture
def assert_same_result(empty_cluster, postgres):
    """A function that compares a query's results, after it has run `setup_sql` on both servers."""
    with empty_cluster.connect() as connection:

        def compare(sql, setup_sql="SET TIME ZONE 'America/Sao_Paulo'", parameters=None):
            connection.execute(setup_sql)
            with postgres.transaction(force_rollback=True):
                postgres.execute(setup_sql)
                assert fetch_result(connection, sql, parameters) == fetch_result(postgres, sql, parameters)

        yield compare


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM generate_series(DATE '2021-02-01', DATE '2021-02-03', INTERVAL '1 day')",
        "SELECT generate_series(DATE '2018-11-03', DATE '2018-11-05', '12 hours')",
        "SELECT * FROM generate_series(DATE '2018-11-03', TIMESTAMP '2018-11-05', '1 day')",
        "SELECT * FROM generate_series(DATE '2018-11-03', NULL::date, '1 day')",
        "SELECT sum(n) / 4, max(n) FROM generate_series(1, 2 + 3) AS n",
        "SELECT * FROM generate_series(-2, '4', 3) AS a, generate_series(1::smallint, 2) AS b ORDER BY 1, 2",
        "SELECT * FROM generate_series(1, 1::bigint) AS a, generate_series(2147483648, 2147483647, -2) AS b",
        "SELECT * FROM generate_series(1, NULL)",
        "SELECT * FROM generate_series(0.0, 1, 0.1)",
        "SELECT * FROM generate_series(0.50, '-1', -0.25)",
        "SELECT * FROM generate_series(0.5, 0.9)",
        "SELECT * FROM generate_series(0.5, NULL)",
    ],
)
def test_series(assert_same_result, sql):
    assert_same_result(sql)


@pytest.mark.parametrize("fraction", [0, 0.1, 0.5, 0.75, 1])
@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_interval_percentile(assert_same_result, fraction, direction):
    percentile = f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY x {direction})"
    assert_same_result(
        f"""SELECT key, {percentile}, {percentile} FILTER (WHERE x < '1 year') FROM {INTERVALS}
        GROUP BY key ORDER BY key"""
    )


@pytest.mark.parametrize(
    "pattern",
    [
        *["s", "k", "i", "ſ", "σ", "ς", "ǅ", r"\u0053", "[^s]", "[r-t]", "[^a-z]", "[j-]", "[a-c-]", "[α-ω]"],
        *["[[:upper:]]", "[^[:lower:]]", r"[\W]", "(?x) [S k] | µ", "(?c)s", r"[\u0080-\U0010ffff]"],
    ],
)
def test_pattern_that_ignores_case(assert_same_result, pattern):
    text = "sSſkK\N{KELVIN SIGN}iIıİσςΣǄǅǆµμΜßẞjJcC-1 中"
    assert_same_result("SELECT regexp_replace(%s, %s, '_', 'gi')", parameters=[text, pattern])


def test_every_letter_matches_the_cases_that_postgres_does(assert_same_result):
    # Later letters depend on the release of Unicode.
    letters = [chr(code) for code in range(0x2C00)]
    rows = ", ".join(
        f"('{letter}')" for letter in letters if letter.swapcase() != letter and letter not in "ƛɤ"
    )
    assert_same_result(
        f"""WITH letters (letter) AS (VALUES {rows})
        SELECT letter, length(regexp_replace(alphabet, letter, '', 'gi')),
            regexp_instr(alphabet, letter, 1, 1, 0, 'i')
        FROM letters, (SELECT string_agg(letter, '' ORDER BY letter) FROM letters) AS a (alphabet)
        ORDER BY 1"""
    )


@pytest.mark.parametrize(
    "condition",
    [
        "day IN ('2024-03-01 10:00', at)",
        "day NOT IN ('2024-03-01 10:00', '2024-03-02', at)",
        "day IN ('2024-03-01 10:00', (SELECT timestamp '2021-01-01'), at)",
        "day IN ('2024-03-01 10:00', (SELECT at))",
        "day IN ('2024-03-01 10:00', NULL, at)",
        "(SELECT d IN ('2024-03-01 10:00', at, d + 1) FROM (SELECT day) AS i (d))",
        "at IN ('2020-01-01 00:00+05', instant)",
        "'2024-03-01 10:00' IN (at, day)",
        "'01' IN ('1', small)",
        "'01' IN ('1', 5, small)",
        "small IN ('2.0', 2.5, large)",
        "large IN (9007199254740992, weight)",
        "large NOT IN (large - 1, weight, NULL)",
        "weight IN (0.1, small)",
        "weight IN (0.1, 0.2, small)",
        "weight IN (0.1, (SELECT 0.2))",
        "weight IN (0.1, small::numeric / 20)",
        "at - day IN ('-36528 hours', instant - at)",
        "random() + 5 IN (small, weight, (SELECT small / 2::float8))",
    ],
)
def test_in_list(assert_same_result, condition):
    assert_same_result(f"SELECT {condition}, count(*) FROM {MIXED_ROW} GROUP BY 1")


def test_parameter_that_is_compared_with_a_list_keeps_its_time(empty_cluster):
    with empty_cluster.connect() as connection:
        connection.pgconn.prepare(b"", f"SELECT $1 IN (day, at) FROM {MIXED_ROW}".encode())
        description = connection.pgconn.describe_prepared(b"")
        assert description.param_type(0) == connection.adapters.types["timestamp"].oid


@pytest.mark.parametrize("function", ["var_samp", "var_pop", "stddev_samp", "stddev_pop"])
@pytest.mark.parametrize("argument", ["n", "n::bigint", "n * 0.01", "(n * 0.01)::numeric(38,9)"])
def test_variance_of_exact_numbers_is_rounded_as_a_numeric(assert_same_result, function, argument):
    pairs = "(SELECT key, 100 + key * side AS n FROM generate_series(1, 200) key, generate_series(0, 1) side)"
    for value, clause in [
        (f"{function}({argument})", "GROUP BY key"),
        (f"{function}({argument}) OVER (PARTITION BY key)", ""),
    ]:
        outputs = "round({0})::float8, round({0}, 2)::float8, round({0} * 100)::float8, {0}::int"
        outputs += ", to_char({0}, '99990.99'), to_char(-{0}, 'FMS9999')"
        assert_same_result(f"SELECT key, {outputs.format(f'({value})')} FROM {pairs} p {clause} ORDER BY 1")
        source = f"(SELECT key, {value} AS x FROM {pairs} p {clause}) AS s"
        assert_same_result(f"SELECT key, {outputs.format('x')} FROM {source} ORDER BY 1")


def test_quotient_by_a_deviation_is_rounded_as_a_numeric(assert_same_result):
    assert_same_result(
        """SELECT floor(3.3 / stddev_pop(x))::int, floor(3.3 / stddev_pop(x)::float8)::int
        FROM (VALUES (0.0), (2.2)) AS v (x)"""
    )


def test_variance_of_floats_is_rounded_as_a_float(assert_same_result):
    assert_same_result(
        """SELECT round(x) FROM (SELECT var_samp(n) FROM generate_series(1, 2) AS n
            UNION ALL SELECT var_samp(n::float8) FROM generate_series(1, 5) AS n
            UNION ALL SELECT 'NaN') AS s (x) ORDER BY 1"""
    )


@pytest.mark.parametrize(
    "condition",
    [
        "current_date = 'today' AND 'Yesterday' < current_date AND current_date + 1 = ' tomorrow '",
        "now() = 'now' AND localtimestamp = 'now' AND localtime = 'now' AND current_date = 'now'",
        "now() BETWEEN 'today' AND 'tomorrow' AND current_date IN ('yesterday', 'today')",
        "current_date + time '10:30' = 'today 10:30' AND timestamptz '10:30 today' = 'today 10:30'",
        "CASE current_date WHEN 'today' THEN 'today' END",
        "coalesce(NULL::date, 'today') - current_date",
        "current_date IN (SELECT date '2020-01-01' UNION SELECT 'today')",
        "(SELECT max(day) - current_date FROM (VALUES (date '2020-01-01'), ('tomorrow')) AS v (day))",
        "(SELECT count(*) FROM generate_series(current_date - 3, 'today', '1 day'))",
    ],
)
def test_relative_time_needs_no_cast(assert_same_result, condition):
    assert_same_result(f"SELECT {condition}", "SET TIME ZONE 'Pacific/Kiritimati'")


@pytest.mark.parametrize(
    ("style", "texts"),
    [
        (
            "'ISO, YMD'",
            ["01/02/03", "99-1-8 10:00+03", "99-Jan-08", "8 Jan 1999", "20260301", "231221", "2026-03-01"],
        ),
        ("ISO, European", ["01/02/03", "13.02.2024 10:00", "08-Jan-99", "Jan 8, 1999", "2026-03-01"]),
        ("dmy; SET DateStyle = iso", ["31/12/2024", "991221 10:00"]),
        ("dmy; SET DateStyle = 'US'", ["12/31/2024"]),
    ],
)
def test_date_style_sets_the_field_order(assert_same_result, style, texts):
    setup_sql = f"SET TIME ZONE 'Europe/Berlin'; SET DateStyle = {style}"
    assert_same_result("SHOW DateStyle", setup_sql)
    for text in texts:
        assert_same_result(
            f"""SELECT '{text}'::date, timestamp '{text}', x::date, x::timestamp, x::timestamptz, x,
                x::date IN ('{text}', '2020-01-01'), x::timestamptz BETWEEN '{text}' AND '{text}', day
            FROM (SELECT '{text}' || repeat(' ', n) FROM generate_series(0, 0) AS n) AS v (x),
                generate_series('{text}'::date, '{text}', '1 day') AS day""",
            setup_sql,
        )


@pytest.mark.parametrize(
    "source",
    [
        "days WHERE day = '03/01/2024'",
        "days WHERE day = ANY ('{03/01/2024}')",
        "days WHERE day IN ('03/01/2024', day + 1) AND day BETWEEN '03/01/2024' AND '03/01/2024'",
        "days WHERE '03/01/2024' IN (SELECT day) AND day IN (SELECT '03/01/2024'::date)",
        "days WHERE '03/01/2024' IN (SELECT day)",
        "days JOIN (SELECT 1) AS other ON day = '03/01/2024'",
        "days ORDER BY day <> '03/01/2024' LIMIT 1",
        "(SELECT '03/01/2024' UNION SELECT NULL::date) AS days (day) WHERE day IS NOT NULL",
        "generate_series(date '03/01/2024', date '03/01/2024', '1 day') AS day",
    ],
)
def test_view_never_reads_a_date_in_another_order(empty_cluster, source):
    days = "days (day) AS (VALUES (date '2024-03-01'), ('2024-01-03'))"
    sql = f"CREATE OR REPLACE VIEW holidays AS WITH {days} SELECT day::date FROM {source}"
    with empty_cluster.connect() as connection:
        connection.execute(f"{sql}; SET DateStyle = 'ISO, DMY'")
        rows = connection.execute("SELECT day, day = '01/03/2024' FROM holidays").fetchall()
        assert rows == [(date(2024, 3, 1), True)]
        with raises_sqlstate("0A000"):
            connection.execute(sql)


def test_text_in_a_view_follows_the_date_style_of_its_reader(assert_same_result):
    setup_sql = """CREATE VIEW versions AS SELECT x, x::date AS day, now() > '12/31/2020' AS is_recent
            FROM (VALUES ('1.2.3')) AS v (x) WHERE x = '1.2.3';
        SET DateStyle = 'ISO, DMY';
        CREATE VIEW nested AS SELECT *, date '2024-01-02', '10-11-12' AS code FROM versions"""
    assert_same_result("TABLE nested", setup_sql)


@pytest.mark.parametrize("zone", ["'America/New_York'", "'UTC'", "'CET'", "5.5", "-3"])
def test_literal_in_a_view_has_the_time_zone_of_its_creator(assert_same_result, zone):
    outputs = """timestamptz '2026-07-01 01:00' AS typed, at >= '2026-07-01' AS is_later,
        at IN ('2026-07-01', '2020-01-01') AS is_listed, at IN (SELECT timestamptz '2026-07-01') AS is_found,
        (SELECT max(x) FROM (SELECT at UNION ALL SELECT '2026-08-01') AS u (x)) AS unified,
        (SELECT max(x) FROM generate_series(timestamptz '2026-01-01', '2026-06-03', '1 day') x) AS generated,
        lag(at, 1, '2026-01-01') OVER () AS lagged, timestamptz '2026-01-01 00:00+02' AS explicit,
        at::date AS day, date_trunc('day', at) AS truncated, date '2026-01-01'::timestamptz AS converted,
        '2026-01-01'::text::timestamptz AS parsed
        FROM (VALUES (timestamptz '2026-07-01 00:00Z')) AS v (at)"""
    setup_sql = f"""SET TIME ZONE 'Asia/Tokyo';
        CREATE OR REPLACE VIEW inner_times AS SELECT timestamptz '2026-01-01' AS nested;
        SET TIME ZONE {zone};
        CREATE OR REPLACE VIEW times AS SELECT nested, (TABLE inner_times) AS scalar, {outputs}, inner_times;
        SET TIME ZONE 'Asia/Tokyo'"""
    assert_same_result("SELECT *, timestamptz '2026-01-01' FROM times", setup_sql)


def test_today_in_a_view_has_the_time_zone_of_its_reader(empty_cluster):
    empty_cluster.execute("CREATE VIEW midnight AS SELECT timestamptz 'today' AS at")
    with empty_cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert connection.execute("SELECT at = current_date FROM midnight").fetchall() == [(True,)]


@pytest.mark.parametrize(
    ("cast", "column"),
    [("s::text", "s"), ("n::int", "n"), ("d::date", "d"), ("s::varchar", "s"), ("n::int8", "n")],
)
def test_column_and_its_redundant_cast_are_one_grouping_key(assert_same_result, cast, column):
    assert_same_result(
        f"""SELECT {column}, grouping({column}) FROM (VALUES ('x'::text, 1, date '2026-01-01')) t (s, n, d)
        GROUP BY ROLLUP ({cast}, {column}) ORDER BY 2"""
    )


def test_window_sorts_by_a_constant_grouping_key(empty_cluster):
    """PostgreSQL 15 has the same peers, but omits the sort, and so ranks NULL first."""
    sql = "SELECT 1, rank() OVER (ORDER BY 1) FROM (VALUES (5)) t (a) GROUP BY ROLLUP (1, a) ORDER BY 2"
    assert empty_cluster.fetch_rows(sql) == [(1, 1), (1, 1), (None, 3)]


def test_view_with_an_invalid_date_is_refused(empty_cluster):
    with raises_sqlstate("22008"):
        empty_cluster.execute("CREATE VIEW refused AS SELECT 1 WHERE current_date > '13/02/2024'")


@pytest.mark.parametrize("is_prepared", [False, True])
def test_clock_is_fixed_for_a_transaction(empty_cluster, is_prepared):
    sql = """SELECT now(), transaction_timestamp(), current_timestamp, localtimestamp::timestamptz,
        'now'::timestamptz, series, viewed, statement_timestamp(), clock_timestamp()
        FROM generate_series(now(), now(), '1 day') AS series, clock"""
    with empty_cluster.connect() as connection:

        def fetch_times():
            *transaction_times, statement_time, clock_time = connection.execute(
                sql, prepare=is_prepared
            ).fetchone()
            assert len(set(transaction_times)) == 1
            assert transaction_times[0] <= statement_time <= clock_time
            return transaction_times[0], statement_time

        connection.execute("CREATE OR REPLACE VIEW clock AS SELECT now() AS viewed")
        before = fetch_times()
        with connection.transaction():
            first = fetch_times()
            connection.execute("SAVEPOINT start; ROLLBACK TO start; BEGIN")
            second = fetch_times()
        after = fetch_times()
        assert before[0] == before[1] < first[0] == second[0] < first[1] < second[1] < after[0] == after[1]
        cursor = connection.execute("SELECT now(); SELECT now(); COMMIT; SELECT now()")
        times = [result.fetchone() for result in cursor.results() if result.description]
        assert times[0] == times[1] < times[2]


@pytest.mark.parametrize(
    "template",
    ["{} years", "{} months", "-{} weeks", "{} days", "{} hours", "{}", "P{}M", "P-{}W", "P{}D", "PT{}H"],
)
def test_fraction_in_an_interval(assert_same_result, template):
    number = "n / 1000 || '.' || to_char(n % 1000, 'FM000')"
    assert_same_result(
        f"""SELECT replace('{template}', '{{}}', {number})::interval
        FROM generate_series(0, 40000, 25) AS n ORDER BY n"""
    )


@pytest.mark.parametrize(
    "value",
    [
        "(3240000 + n * 0.25)::real",
        "(n * 77773.0)::real",
        "(-1.013::float8 ^ n)::real",
        "1e15::float8 + n * 0.25",
        "n * 7777777777777777::float8",
        "('1e' || n % 600 - 300)::float8",
        "2::float8 ^ (n % 2000 - 1000)",
    ],
)
def test_float_in_exponent_form(assert_same_result, value):
    assert_same_result(f"SELECT {value}, ({value})::text FROM generate_series(0, 4000) AS n ORDER BY n")


def test_column_of_nulls_is_stored_as_text(empty_cluster, assert_same_result):
    sql = "SELECT n, NULL AS remark, 'a' AS label FROM generate_series(1, 3) AS n ORDER BY n DESC"
    assert_same_result("SELECT * FROM remarks ORDER BY n", f"CREATE TABLE remarks AS {sql}")
    with empty_cluster.connect() as connection:
        query_id, expected_rows = fetch_with_id(
            connection, sql.replace("generate_series(1, 3) AS n", "remarks")
        )
        for name, source in [("query", sql), ("saved", f"SELECT * FROM query_result('{query_id}')")]:
            connection.execute(f"COPY ({source}) TO '{name}.parquet'")
            table = pq.read_table(empty_cluster.state_directory / f"store/exports/{name}.parquet")
            assert [tuple(row.values()) for row in table.to_pylist()] == expected_rows
            assert table.schema.field("remark").type == "string"


def test_unquoted_array_element_has_escapes(assert_same_result):
    # node-postgres writes an array of buffers like the first.
    assert_same_result(
        r"""SELECT '\x01'::bytea = ANY(%s), x, x = ANY(%s)
        FROM (VALUES ('a,b'), ('c '), ('c'), ('NULL'), ('d e')) AS v (x)""",
        parameters=[r"{\\x02,\\x01}", r"{a\,b, c\  ,\NULL, d e }"],
    )
