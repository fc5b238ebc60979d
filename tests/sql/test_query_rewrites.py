"""The constructs that the planner expresses by others keep their meaning."""

import duckdb
import pytest

from harness.postgres import fetch_text_or_sqlstate
from harness.session import raises_sqlstate

DEFINITIONS = [
    "CREATE TABLE stops (parcel_id integer, day integer, depot text, carrier text, weight integer)",
    """INSERT INTO stops VALUES (1, 1, 'BER', 'ups', 4), (1, 1, 'HAM', 'dhl', 0), (1, 1, 'MUC', 'gls', 2),
        (1, 1, 'AAH', 'tnt', NULL), (2, 2, '', 'dhl', 5), (NULL, 2, NULL, 'ups', 1)""",
    "CREATE TABLE tariffs (first_day integer, price integer, divisor integer, tier text)",
    "INSERT INTO tariffs VALUES (2, 120, 4, '2')",
]
PAIRED_LISTS = """SELECT d, c FROM (
        SELECT DISTINCT string_agg(depot, ',') OVER w AS depots, string_agg(carrier, ',') OVER w AS carriers
        FROM stops WHERE day = 1 WINDOW w AS ({})
    ) AS lists, unnest(string_to_array(depots, ','), string_to_array(carriers, ',')) AS pairs (d, c)"""
WHOLE_PARTITION = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
PRODUCTS = "(SELECT day, day * 2000000000 AS x FROM stops) AS q"
SUMS = "(SELECT day, day + coalesce(weight, 0) AS x FROM stops) AS q"
POSTGRES_QUERIES = [
    "SELECT generate_series(1, 3), unnest(ARRAY['a', 'b'])",
    "SELECT generate_series(1, 3), generate_series(1, 2), count(*)",
    "SELECT s.* FROM stops, LATERAL (SELECT unnest(ARRAY[depot, carrier]), generate_series(1, day)) AS s",
    "SELECT depot FROM stops WHERE (day, weight) BETWEEN (1, 1) AND (2, 1)",
    "SELECT depot FROM stops WHERE (day, weight) NOT BETWEEN (1, 1) AND (2, 1)",
    "SELECT depot FROM stops WHERE ((day, weight)) NOT IN (((1, 4)), (2, 1))",
    "SELECT depot, ((day, weight)) IN (SELECT day, weight FROM stops) FROM stops",
    "SELECT count(*) FROM stops a JOIN stops b ON (ROW(a.day, a.weight)) = ((b.day, b.weight))",
    "SELECT ROW(NULL::integer, ROW(NULL::integer)) IS NULL, ROW('{}'::json, ROW(1, NULL::text)) IS NOT NULL",
    "SELECT unnest(ARRAY[a, a]::text[]), ARRAY[a]::numeric[]::text FROM (SELECT ARRAY[1, 2] AS a) AS s",
    "SELECT ARRAY[1.5] UNION ALL SELECT '{0.04}' UNION ALL SELECT * FROM (VALUES (ARRAY[1.5]), ('{2.25}')) v",
    "SELECT lag(ARRAY[1.5], 1, '{0.04}') OVER (), 1.5 = ANY ('{{1.54}}'), 1.5 = ANY (E'{1.54}')",
    PAIRED_LISTS.format("PARTITION BY parcel_id"),
    PAIRED_LISTS.format(f"ORDER BY day {WHOLE_PARTITION}"),
    f"""SELECT split_part(string_agg(depot, ',') OVER w, ',', (row_number() OVER w)::int) = depot
        FROM (SELECT * FROM stops WHERE day = 1) s WINDOW w AS (ORDER BY day {WHOLE_PARTITION})""",
    """SELECT count(*) FROM (
            SELECT array_agg(depot ORDER BY day) FILTER (WHERE weight >= 0) AS depots,
                (array_agg(carrier ORDER BY day) FILTER (WHERE weight >= 0))[1] AS first_carrier,
                (array_agg(weight ORDER BY day) FILTER (WHERE weight >= 0))[1] AS first_weight
            FROM stops
        ) AS lists JOIN stops ON (depot, carrier, weight) = (depots[1], first_carrier, first_weight)""",
    "SELECT DISTINCT ON (day, depot) depot FROM stops ORDER BY day FETCH FIRST 1 ROW WITH TIES",
    "SELECT DISTINCT ON (day) day FROM stops ORDER BY day, weight FETCH FIRST 1 ROW WITH TIES",
    *(
        f"""SELECT depot FROM stops s WHERE EXISTS (SELECT FROM tariffs WHERE first_day = s.day
            {operator} SELECT FROM tariffs WHERE divisor < s.weight)"""
        for operator in ["UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
    ),
    "SELECT count(*) FROM (SELECT FROM stops WHERE false UNION SELECT FROM stops WHERE day = 7) s",
    "SELECT count(*) FROM (SELECT FROM stops UNION SELECT FROM stops) s",
    """SELECT attrelid::regclass, atttypid::regtype, atttypid::bigint FROM pg_attribute
        WHERE attrelid = 'tariffs'::regclass AND attnum > 0 GROUP BY ROLLUP (attrelid, atttypid)""",
    "SELECT relkind = 'r ', relkind IN ('rr', 'v') FROM pg_class WHERE relname = 'stops'",
    "SELECT '-1'::oid, 4294967295::oid, (-2147483648)::oid",
    "SELECT to_timestamp('2026-01-05 10:00 30', 'YYYY-MM-DD HH24:MI TZM') AT TIME ZONE 'UTC'",
    *(
        f"SELECT to_timestamp('{text}', '{template}') AT TIME ZONE 'UTC'"
        for text in ["2000-10", "2000 -10", "2000  -10", "2000 +10"]
        for template in ["YYYYTZH", "YYYY TZH", "YYYY  TZH", "YYYY-TZH"]
    ),
    """SELECT (moment + minutes * interval '1 minute') AT TIME ZONE 'MSK' AT TIME ZONE 'UTC'
        FROM unnest(ARRAY[timestamp '2011-03-27', '2014-10-26']) moment,
            generate_series(0, 240, 30) minutes""",
    "SELECT (regexp_match('ab', '(a)(b)'))[weight - 1] FROM stops",
    "SELECT count(*), bool_and('t'), bool_or(NULL), every('f') FROM stops JOIN tariffs ON 't'",
    "(SELECT '01' LIMIT 1) UNION SELECT 1",
    "SELECT cube, rollup FROM (SELECT day AS cube, weight AS rollup FROM stops) s GROUP BY cube, rollup",
    "SELECT view.price FROM tariffs view, tariffs set, tariffs sort, tariffs partition",
    f"SELECT sum(CASE WHEN day = 1 THEN x END), sum(x) FILTER (WHERE day = 1) FROM {PRODUCTS}",
    f"SELECT coalesce(nullif(day, 1), x) FROM (SELECT * FROM {PRODUCTS}) AS r",
    f"SELECT array_agg(x) FILTER (WHERE day = 1) FROM {PRODUCTS}",
    f"SELECT CASE WHEN count(*) > 0 THEN x END FROM {SUMS} GROUP BY x",
    f"SELECT CASE WHEN x > 0 THEN x END FROM (SELECT DISTINCT x FROM {SUMS}) AS r",
    f"SELECT CASE WHEN s.day > 0 THEN x END FROM stops s LEFT JOIN {SUMS} ON s.weight = q.day",
    f"SELECT CASE WHEN day > 0 THEN (SELECT max(CASE WHEN day > 1 THEN x END) FROM stops) END FROM {SUMS}",
    "SELECT sum(CASE WHEN weight > 0 THEN x END) FROM stops, LATERAL (VALUES (10 / weight)) AS v (x)",
    "SELECT '2026-01-05 10:00 -1:30'::timestamp, 'Jan-05-2026'::date, '10:00-01'::time",
]
DUCKDB_QUERIES = [
    *(
        f"""SELECT depot, rate FROM stops ASOF LEFT JOIN (SELECT first_day, {rate} AS rate FROM tariffs) t
            ON day >= first_day"""
        for rate in ["CASE WHEN divisor > 0 THEN price % divisor ELSE 7 END", "coalesce(tier::integer, 1)"]
    ),
    "SELECT 'road' AS kind, coalesce(kind, 'all kinds'), sum(weight) FROM stops GROUP BY ROLLUP (kind)",
    "SELECT parcel_id, last_value(nullif(depot, '') IGNORE NULLS) OVER (ORDER BY day, weight) FROM stops",
    "SELECT depot, lag(1 + if(weight > 1, weight, NULL) IGNORE NULLS) OVER (ORDER BY day, weight) FROM stops",
    "SELECT day, first_value(max(depot) IGNORE NULLS) OVER (ORDER BY day) FROM stops GROUP BY day",
    "SELECT try(CAST('abc' AS integer)), try(1 + '7'::integer), try(date '2026-02-30' IS NULL)",
    "SELECT try(coalesce('x'::numeric, 1)), try_cast('n/a' AS numeric), try_cast('NaN' AS numeric(10,2))",
    r"""SELECT regexp_extract('a word, words', '\bword\b.'), regexp_extract('parcel 12345', '.*?(\d+)', 1),
        regexp_extract('kg', 'k|kg'), regexp_extract('xab b', '.\Bb'), regexp_extract('ab', '\x61b')""",
    """SELECT regexp_extract('a' || chr(10) || 'b', pattern)
        FROM (VALUES ('.*'), ('(?s).*'), ('[^x]*'), ('(?m)^b'), ('(?i)A')) AS patterns (pattern)""",
]


@pytest.fixture(scope="module")
def connection(cluster, postgres):
    with cluster.connect() as connection:
        for sql in DEFINITIONS:
            connection.execute(sql)
            postgres.execute(sql)
        yield connection


@pytest.mark.parametrize("sql", POSTGRES_QUERIES)
def test_rows_equal_those_of_postgres(connection, postgres, sql):
    expected, actual = (fetch_text_or_sqlstate(server, sql) for server in (postgres, connection))
    assert isinstance(expected, list)
    assert sorted(actual, key=repr) == sorted(expected, key=repr)


@pytest.mark.parametrize("sql", DUCKDB_QUERIES)
def test_rows_equal_those_of_duckdb(connection, sql):
    with duckdb.connect(config={"memory_limit": "200MB"}) as reference:
        reference.execute(";".join(DEFINITIONS))
        assert sorted(connection.execute(sql), key=repr) == sorted(
            reference.execute(sql).fetchall(), key=repr
        )


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            """SELECT day AS origin, day AS destination, grouping(destination) FROM stops WHERE day = 1
                GROUP BY GROUPING SETS (origin, destination) HAVING destination IS NULL""",
            [(1, None, 1)],
        ),
        (
            "SELECT 1 AS n, day, count(*) FROM stops GROUP BY CUBE (n, day) HAVING n IS NULL AND day > 1",
            [(None, 2, 2)],
        ),
        (
            """SELECT 'a' AS tag, (tag, 1) IN (SELECT 'a', 1), '2020-01-01' AS since, current_date > since
                GROUP BY ROLLUP (1) ORDER BY 1""",
            [("a", True, "2020-01-01", True), (None, None, "2020-01-01", True)],
        ),
        (
            """SELECT share * price FROM (SELECT day, weight, 8 / weight AS share FROM stops) s
                ASOF JOIN tariffs ON day <= first_day WHERE weight > 2 ORDER BY 1""",
            [(120,), (240,)],
        ),
        (
            """SELECT sum(CASE WHEN weight > 2 THEN share END)
                FROM (SELECT *, 8 / weight AS share FROM stops) s
                ASOF LEFT JOIN tariffs a ON day >= a.first_day ASOF JOIN tariffs b ON day <= b.first_day""",
            [(3,)],
        ),
        (
            """SELECT * FROM (SELECT day, carrier, date '2026-01-01' + weight AS sent FROM stops) s
                PIVOT (max(datediff(day, date '2026-01-01', sent)) FOR carrier IN ('ups')) ORDER BY 1""",
            [(1, 4), (2, 1)],
        ),
        (
            """SELECT * FROM (SELECT day AS f1, carrier, ROW(weight) AS size, weight AS bonus FROM stops) s
                PIVOT (sum(size.f1 + (SELECT bonus)) FOR carrier IN ('ups')) ORDER BY 1""",
            [(1, 8), (2, 2)],
        ),
        (
            "SELECT * FROM (SELECT 5 AS f1, ROW(7) AS size) s UNPIVOT (amount FOR label IN (size.f1))",
            [(5, "f1", 7)],
        ),
        (
            """SELECT party, (address).f1 FROM (SELECT ROW('Kiel', NULL::text) AS sender, NULL AS recipient) s
                UNPIVOT (address FOR party IN (sender, recipient))""",
            [("sender", "Kiel")],
        ),
        (
            """SELECT try_cast('stops' AS regclass), try_cast(name AS regclass), try_cast('int4' AS regtype)
                FROM (VALUES ('missing'), ('tariffs')) AS names (name) ORDER BY names.name""",
            [("stops", None, "integer"), ("stops", "tariffs", "integer")],
        ),
        (
            "SELECT try_cast('today' AS date) = current_date, try('today'::date) = current_date",
            [(True, True)],
        ),
        (
            """SELECT try_cast(x AS numeric(10,2)), try_cast(x AS date), try_cast(x AS timestamptz),
                try_cast(x::float8::numeric AS integer) FROM (VALUES ('NaN'), ('infinity')) AS texts (x)""",
            [(None,) * 4] * 2,
        ),
    ],
)
def test_rows_are_as_documented(connection, sql, expected):
    assert connection.execute(sql).fetchall() == expected


@pytest.mark.parametrize("cast", ["'-2024-01-01'::date", "'-1:30'::time", "'2024-01 -01'::timestamp"])
def test_sign_in_a_date_or_time_is_refused(connection, cast):
    with raises_sqlstate("22007"):
        connection.execute(f"SELECT {cast}")


def test_try_cast_in_a_view_keeps_the_zone_of_its_literal(cluster):
    with cluster.connect() as author, cluster.connect() as reader:
        author.execute("SET TIME ZONE 'Europe/Berlin'")
        author.execute("CREATE VIEW deadline AS SELECT try_cast('2026-06-01 10:00' AS timestamptz) AS due_at")
        reader.execute("SET TIME ZONE 'America/New_York'")
        assert reader.execute("SELECT due_at = '2026-06-01 08:00+00' FROM deadline").fetchall() == [(True,)]


def test_try_evaluates_random_once_for_each_row(connection):
    sql = "SELECT count(try(value / floor(random() * 2)::integer)) FROM numbers WHERE value < 20000"
    # The tolerance is 10 standard deviations. Evaluating a failed row again gave about 12,800.
    assert abs(connection.execute(sql).fetchone()[0] - 10_000) < 710


@pytest.mark.parametrize("partition", ["", "PARTITION BY value % 3"])
def test_functions_with_ignore_nulls_share_the_order_of_ties(cluster, partition):
    sql = f"""SELECT count(*) FROM (
            SELECT lag(value) OVER w AS a, lag(value) IGNORE NULLS OVER w AS b,
                -lag(-value) IGNORE NULLS OVER w AS c
            FROM numbers WINDOW w AS ({partition} ORDER BY value * 7919 % 13)
        ) AS previous WHERE (a, a) IS DISTINCT FROM (b, c)"""
    with cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        assert connection.execute(sql).fetchall() == [(0,)]


@pytest.mark.parametrize("output", ["(ARRAY[[day]])[1]", "(array_agg(ARRAY[day]))[1]"])
def test_view_refuses_too_few_subscripts(connection, output):
    with raises_sqlstate("0A000", "element_at"):
        connection.execute(f"CREATE VIEW inner_arrays AS SELECT {output} FROM stops")
