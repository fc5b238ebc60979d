"""The functions and clauses of Trino, Snowflake and DuckDB, compared with DuckDB."""

from collections import Counter

import duckdb
import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig

TABLES = {
    "events": """SELECT n::int AS id, nullif(n * n % 7, 4)::int AS k, nullif(n * 37 % 5, 0) * n AS x,
            CASE WHEN n % 7 < 3 THEN 'tag ' || n * 31 % 101 END AS tag,
            (n * 131 % 4000 / 100)::decimal(10,2) AS price, (n * 7919 % 3001) / 8 AS weight,
            ['12', ' 7 ', 'n/a', '', '99999999999', '2026-02-30', '2026-02-03', 'true', NULL][n % 9 + 1]
                AS raw,
            CASE WHEN n % 53 <> 0 THEN timestamp '2023-11-05' + to_minutes(n * n * 7919 % 900001)
                END AS moment
        FROM range(3000) AS r (n)""",
    "rates": """SELECT nullif(n % 4, 3)::int AS k, nullif(n * 15 + 100, 130) AS valid_from,
            'rate ' || n AS name
        FROM range(150) AS r (n)""",
}
UNITS = ["millisecond", "second", "minute", "hour", "day", "week", "month", "quarter", "year"]
FIELDS = ["year", "quarter", "month", "week", "day", "dayofmonth", "dayofweek", "dayofyear", "hour", "minute"]
MOMENT = "timestamp '2024-08-31 10:30:15'"

# An entry is the SQL of both engines, or Plimsoll's and then DuckDB's.
EXPRESSIONS = [
    "if(k > 1, price, 0), ifnull(tag, 'none'), contains(tag, '1'), ends_with(tag, '1')",
    (
        "iff(k > 1, 1, 2), nvl(k, 9), nvl2(k, 1, 2), if(k = 1, 5)",
        "if(k > 1, 1, 2), ifnull(k, 9), if(k IS NULL, 2, 1), if(k = 1, 5, NULL)",
    ),
    "try_cast(raw AS integer), try_cast(raw AS bigint), try_cast(raw AS date), try_cast(raw AS boolean)",
    "try_cast(raw AS decimal(5,2)), try_cast(x * 10 AS smallint), try_cast(weight AS decimal(4,3))",
    "try_cast('x' AS integer), try_cast('5' AS integer), try_cast(NULL AS date), try_cast(raw AS varchar)",
    ("try(id / (k - 1))", "try(id // (k - 1))"),
    ", ".join(f"{field}(moment)" for field in [*FIELDS, "second", "last_day", "epoch"]),
    (
        "day_of_week(moment), day_of_year(moment), to_unixtime(moment)",
        "isodow(moment), dayofyear(moment), epoch(moment)",
    ),
    *((f"date_diff('{unit}', moment, {MOMENT})", f"date_sub('{unit}', moment, {MOMENT})") for unit in UNITS),
    *(
        (f"datediff({unit}, moment, {MOMENT})", f"datediff('{unit}', moment, {MOMENT})")
        for unit in UNITS
        if unit != "week"
    ),
    *((f"date_add('{unit}', k - 2, moment)", f"moment + (k - 2) * interval '1 {unit}'") for unit in UNITS),
    "date_diff('day', moment::date, date '2024-03-01'), date_add(moment, interval '1 month')",
    "hour(moment::date), minute(moment::date), second(moment::date), date_add(moment::date, k)",
    ("date_add(moment::date, '3'), date_add(moment, '3')", "moment::date + 3, date_add(moment, '3')"),
    ("date_add(moment::date, '3 hours')", "moment::date + interval '3 hours'"),
    ("dateadd(month, k, moment::date)", "(moment::date + to_months(k))::date"),
    *(
        f"time_bucket(interval '{width}', moment)"
        for width in ["15 minutes", "7 hours", "2 weeks", "5 months"]
    ),
    "time_bucket(interval '1 week', moment::date)",
    r"""strftime(moment, '%Y%m%d%H%M%S%y%y %a %A %b %B %j %I%p %G-W%V-%u %-d/%-m %f %g "DD %% %c')""",
    (
        "date_format(moment, '%Y-%c-%e %k:%i:%s %W %M %x%v')",
        "strftime(moment, '%Y-%-m-%-d %-H:%M:%S %A %B %G%V')",
    ),
    r"regexp_extract(tag, '\d'), regexp_extract(tag, '(\w+) (\d+)', 2)",
    "price * 2 AS gross, gross - price AS tax, tax + id AS id, id + 1",
    "median(weight) OVER (PARTITION BY k), median(x) FILTER (WHERE id > 9) OVER ()",
    """string_agg(tag, ',') OVER (PARTITION BY id % 200 ORDER BY id DESC
        ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)""",
    "* EXCLUDE (tag, x) REPLACE (id + 1 AS k) RENAME (price AS cost)",
    "events.* EXCLUDE tag",
    "split(raw, '-')::text = '' OR array_length(split(raw, '-')) = 1",
    *(
        f"{call} IGNORE NULLS) OVER ({window} ORDER BY id {frame})"
        for window in ["", "PARTITION BY k"]
        for call, frame in [
            ("lag(tag", ""),
            ("lag(x, 3, -1", ""),
            ("lead(tag, 2", "DESC"),
            ("last_value(moment", ""),
            ("first_value(tag", "ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING"),
            ("nth_value(x, 3", "RANGE BETWEEN 9 PRECEDING AND 2 FOLLOWING"),
        ]
    ),
]
AGGREGATES = [
    "arg_max(tag, x), arg_min(moment, x) FILTER (WHERE id > 70)",
    ("max_by(tag, x), min_by(price, -id / 7.0)", "arg_max_null(tag, x), arg_min_null(price, -id)"),
    "count_if(x > 900), count_if(x > 900) FILTER (WHERE id < 2000)",
    "listagg(tag ORDER BY id)",
    ("listagg(tag) WITHIN GROUP (ORDER BY id)", "listagg(tag, '' ORDER BY id)"),
    ("listagg(tag, ';') WITHIN GROUP (ORDER BY id DESC)", "listagg(tag, ';' ORDER BY id DESC)"),
    (
        "arbitrary(k), approx_percentile(x, 0.95), approx_quantile(moment, 0.5)",
        "min(k), quantile_disc(x, 0.95), quantile_disc(moment, 0.5)",
    ),
]
QUERIES = [
    *(
        f"SELECT id, r.* FROM events e ASOF {kind} JOIN rates r ON {keys} e.x {operator} r.valid_from"
        for operator in ["<", "<=", ">", ">="]
        for kind, keys in [("", "r.k = e.k AND"), ("LEFT", "e.k IS NOT DISTINCT FROM r.k AND"), ("LEFT", "")]
    ),
    """SELECT a.name, b.name, count(*) FROM events e ASOF JOIN rates a ON a.valid_from <= e.weight
        ASOF LEFT JOIN (SELECT * FROM rates WHERE k = 1) b ON e.id + 1 < b.valid_from
        WHERE a.k = 2 GROUP BY ALL""",
    """SELECT id, (SELECT count(*) FROM events e ASOF JOIN rates r ON e.x >= r.valid_from WHERE r.k = o.id)
        FROM events o WHERE id < 5""",
    "SELECT * EXCLUDE (r.k, tag) FROM events e JOIN rates r ON id = valid_from",
    "SELECT * FROM (SELECT k, raw, price FROM events) PIVOT (sum(price) FOR raw IN ('12', 'n/a' AS na, 'z'))",
    "SELECT * FROM (SELECT k, x FROM events) PIVOT (max(x) AS top, count(*) AS n FOR k IN (0, 1)) AS p",
    "SELECT * FROM (SELECT id, k, x FROM events) UNPIVOT (v FOR name IN (k, x))",
    "SELECT u.* FROM (SELECT id, tag, raw FROM events) UNPIVOT INCLUDE NULLS (v FOR name IN (tag, raw)) u",
    "SELECT id, k FROM events UNION ALL BY NAME SELECT name, k FROM rates",
    "SELECT k, 1 AS one FROM events UNION BY NAME SELECT 1 AS one, k FROM rates",
    "SELECT count(e.id) FROM events e TABLESAMPLE BERNOULLI (100 PERCENT)",
    "SELECT count(events.id) FROM events TABLESAMPLE SYSTEM (0 PERCENT)",
]


def fill_template(template, entries):
    pairs = [(entry, entry) if isinstance(entry, str) else entry for entry in entries]
    return [pytest.param(*map(template.format, pair), id=pair[0][:80]) for pair in pairs]


@pytest.fixture(scope="module")
def reference():
    with duckdb.connect() as reference:
        for name, sql in TABLES.items():
            reference.execute(f"CREATE TABLE {name} AS {sql}")
        yield reference


@pytest.fixture(scope="module")
def cluster(reference, tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for name in TABLES:
        reference.execute(f"COPY {name} TO '{directory}/{name}.parquet'")
    with Cluster(ClusterConfig(data=directory), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.mark.parametrize(
    ("sql", "reference_sql"),
    fill_template("SELECT id AS row_id, {} FROM events", EXPRESSIONS)
    + fill_template("SELECT k, {} FROM events GROUP BY ROLLUP (k)", AGGREGATES)
    + fill_template("{}", QUERIES),
)
def test_rows_equal_those_of_duckdb(connection, reference, sql, reference_sql):
    expected = Counter(reference.execute(reference_sql).fetchall())
    for distribution in ["off", "hash"]:
        connection.execute(f"SET force_distribution = {distribution}")
        cursor = connection.execute(sql)
        assert Counter(cursor.fetchall()) == expected
    if "PIVOT" in sql or "EXCLUDE" in sql or "BY NAME" in sql:
        assert [column.name for column in cursor.description] == [
            column[0] for column in reference.description
        ]


def test_order_by_all(connection, reference):
    sql = "SELECT k, tag, id FROM events ORDER BY ALL DESC NULLS LAST"
    assert connection.execute(sql).fetchall() == reference.execute(sql).fetchall()


@pytest.mark.parametrize("offset", [0, 3, 200])
@pytest.mark.parametrize("count", ["", "0", "10", "11", "1000"])
def test_fetch_with_ties(connection, postgres, offset, count):
    sql = f"""SELECT n / 10 * 2 FROM generate_series(0, 99) AS n ORDER BY n / 10 DESC
        OFFSET {offset} FETCH FIRST {count} ROWS WITH TIES"""
    assert connection.execute(sql).fetchall() == postgres.execute(sql).fetchall()


@pytest.mark.parametrize(
    "value", ["a.k", "a.tag", "a.moment", "a.id * 1000 + valid_from", "name || id", "price / 7"]
)
def test_approx_distinct_is_close_and_independent_of_the_plan(connection, value):
    sql = f"SELECT approx_distinct({value}), count(DISTINCT {value}) FROM events a, rates"
    estimate, expected = connection.execute(sql).fetchone()
    assert estimate == pytest.approx(expected, rel=0.04)
    connection.execute("SET force_distribution = hash")
    assert connection.execute(sql).fetchone() == (estimate, expected)


def test_approx_distinct_counts_equal_values_once(connection):
    sql = """SELECT approx_distinct(f), approx_distinct(n), approx_distinct(i),
            approx_distinct(f) FILTER (WHERE false)
        FROM (VALUES (0::float8, 1.0, interval '1 day'), ('-0', 1.00, '24 hours')) AS v (f, n, i)"""
    assert connection.execute(sql).fetchone() == (1, 1, 1, 0)


def test_sample_is_drawn_before_a_join(connection):
    sql = "SELECT count(DISTINCT id), count(*) FROM events TABLESAMPLE BERNOULLI (50), rates"
    sample_size, row_count = connection.execute(sql).fetchone()
    # The bounds are 18 standard deviations from the mean.
    assert 1000 < sample_size < 2000
    assert row_count == 150 * sample_size


@pytest.mark.parametrize("command", ["DESCRIBE", "DESC TABLE", "SHOW COLUMNS FROM"])
def test_describe(connection, command):
    expected = [("k", "integer"), ("valid_from", "bigint"), ("name", "text")]
    assert connection.execute(f"{command} public.Rates").fetchall() == expected


@pytest.mark.parametrize(
    ("sql", "sqlstate", "message"),
    [
        ("SELECT nvl(1)", "42883", "nvl"),
        ("SELECT year(moment) OVER () FROM events", "42809", "year"),
        ("SELECT try_cast(1 / (k - 1) AS smallint) FROM events", "22012", "division"),
        ("SELECT strftime(moment, '%Q') FROM events", "0A000", "%Q"),
        ("SELECT date_add('hour', 1, date '2026-01-01')", "22023", "hour"),
        ("SELECT time_bucket(interval '0 days', moment) FROM events", "22023", "width"),
        ("SELECT median(x) OVER (ORDER BY id) FROM events", "0A000", "whole partition"),
        ("SELECT * EXCLUDE (missing) FROM events", "42703", "missing"),
        ("SELECT * FROM events TABLESAMPLE BERNOULLI (101)", "22023", "101"),
        ("SELECT * FROM events TABLESAMPLE BERNOULLI (1) REPEATABLE (1)", "0A000", "REPEATABLE"),
        ("SELECT * FROM events ASOF JOIN rates USING (k)", "0A000", "ASOF"),
        ("SELECT * FROM events e ASOF JOIN rates r ON e.k = r.k", "42601", "inequality"),
        ("SELECT * FROM events e ASOF JOIN rates r ON e.k = r.k OR x > valid_from", "0A000", "ASOF"),
        ("SELECT * FROM events FETCH FIRST ROW WITH TIES", "42601", "ORDER BY"),
        ("DESCRIBE missing", "42P01", "missing"),
    ],
)
def test_error(connection, sql, sqlstate, message):
    with pytest.raises(psycopg.Error, match=message) as raised:
        connection.execute(sql)
    assert raised.value.sqlstate == sqlstate


def test_struct_with_a_null_field_is_not_a_null_argument(connection):
    sql = """SELECT max_by(id, pair), min_by(id, pair), arg_max(pair, id)::text, arg_min(pair, pair)::text,
            max(nvl2(pair, 1, 2)), max(try_cast(pair AS text))
        FROM (SELECT id, ROW(id, NULL::int) AS pair FROM events WHERE id < 3) AS t"""
    assert connection.execute(sql).fetchone() == (2, 0, "(2,)", "(0,)", 1, "(2,)")


def test_volatile_argument_is_evaluated_once(connection):
    # A correct result differs with a probability of 30 / 2^100.
    sql = """SELECT arg_max(if(random() < 0.5, 1), id), min_by(1, if(random() < 0.5, id)),
            min(cardinality(split(if(random() < 0.5, '', 'a'), ',')))
        FROM events GROUP BY id % 30"""
    assert connection.execute(sql).fetchall() == [(1, 1, 1)] * 30


def test_try_cast_receives_a_parameter_as_text(connection):
    sql = "SELECT id + %(step)s, id - %(step)s, try_cast(%(raw)s AS integer) FROM events WHERE id = 0"
    assert connection.execute(sql, {"step": "1", "raw": "x"}).fetchall() == [(1, -1, None)]


def test_split_by_a_null_delimiter_is_null(connection):
    sql = "SELECT split('ab', NULL), split('', NULL), split('', ','), split('a,', ',')"
    assert connection.execute(sql).fetchone() == (None, None, [""], ["a", ""])


def test_field_function_is_the_grouping_key_of_its_definition(connection):
    sql = "SELECT {} FROM events GROUP BY extract(hour FROM moment) ORDER BY 1"
    expected = connection.execute(sql.format("extract(hour FROM moment)")).fetchall()
    assert connection.execute(sql.format("hour(moment)")).fetchall() == expected


def test_date_add_is_the_grouping_key_of_its_sum(connection):
    sql = "SELECT {} FROM (SELECT moment, k * interval '1 day' AS span FROM events) e GROUP BY {} ORDER BY 1"
    rows = connection.execute(sql.format("date_add(moment, span)", "moment + span")).fetchall()
    assert rows == connection.execute(sql.format("moment + span", "date_add(moment, span)")).fetchall()


@pytest.mark.parametrize("call", ["hour({})", "date_part('hour', {})", "extract(hour FROM {})"])
def test_untyped_value_keeps_its_time_of_day(connection, call):
    assert connection.execute(f"SELECT {call.format('%s')}", ["2026-01-01 05:06:07"]).fetchone() == (5,)
    connection.pgconn.prepare(b"", f"SELECT {call.format('$1')}".encode())
    assert connection.pgconn.describe_prepared(b"").param_type(0) == psycopg.postgres.types["timestamptz"].oid
