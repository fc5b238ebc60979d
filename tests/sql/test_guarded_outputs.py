"""Expressions that fail on rows which a guard, a join or a condition excludes, as in PostgreSQL."""

import pytest

from harness.postgres import run_statement

TABLES = """CREATE TABLE items (id, divisor, big) AS VALUES (1, 1, 5), (2, 0, 2000000000), (3, 2, 7);
    CREATE TABLE scans (id, weight) AS VALUES (1, 10), (1, 11), (3, 30), (5, 50)"""


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for server in (connection, postgres):
            server.execute(TABLES)
        yield connection


def assert_rows_of_postgres(connection, postgres, sql):
    (_, expected), actual = run_statement(postgres, sql), run_statement(connection, sql)
    assert actual == (f"SELECT {len(expected)}", expected)


@pytest.mark.parametrize(
    "reader",
    [
        "SELECT sum(CASE WHEN divisor > 0 THEN x END) FROM outputs",
        "SELECT max(x) FILTER (WHERE divisor > 0), min(x) FILTER (WHERE id = 3) FROM outputs",
        """SELECT CASE WHEN divisor > 0 THEN (SELECT count(*) FROM scans WHERE weight > x) END,
            divisor = 0 OR EXISTS (SELECT FROM scans WHERE id = x) FROM outputs ORDER BY id""",
        "SELECT coalesce(nullif(divisor, 1), y) FROM (SELECT *, x + 1 AS y FROM outputs) q ORDER BY id",
    ],
)
@pytest.mark.parametrize(
    "subquery",
    [
        "(SELECT m FROM generate_series(1, 4) m WHERE m / divisor > 1 ORDER BY m LIMIT 1)",
        "(SELECT weight / divisor FROM scans ORDER BY weight DESC LIMIT 1 OFFSET 1)",
        "(SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY weight / divisor) AS n FROM scans) w)",
        "(SELECT m / divisor FROM unnest(ARRAY[8, 2, 4]) m LIMIT 1)",
        "cardinality(ARRAY(SELECT weight / divisor FROM scans))",
        "(10 / divisor IN (SELECT weight FROM scans))::int",
    ],
)
def test_guard_protects_a_limited_subquery_that_a_view_outputs(connection, postgres, subquery, reader):
    sql = f"WITH outputs AS NOT MATERIALIZED (SELECT *, {subquery} AS x FROM items) {reader}"
    assert_rows_of_postgres(connection, postgres, sql)


@pytest.mark.parametrize(
    "template",
    [
        "sum(CASE WHEN divisor = {} THEN x END)",
        "count(x) FILTER (WHERE divisor = {})",
        "max((SELECT x + 1)) FILTER (WHERE divisor = {})",
        "max(x) FILTER (WHERE divisor = {}) OVER ()",
        "CASE WHEN id = 0 THEN 0 WHEN divisor = {} THEN CASE WHEN x > 20 THEN x END END",
    ],
)
def test_guarded_references_share_one_copy_of_a_subquery(connection, postgres, template):
    outputs = ", ".join(map(template.format, range(1, 41)))
    sql = f"""SELECT {outputs}
        FROM (SELECT *, (SELECT max(weight / divisor) FROM scans) AS x FROM items) q ORDER BY 1, 2"""
    assert_rows_of_postgres(connection, postgres, sql)
    assert sum("Scan scans" in line for (line,) in connection.execute(f"EXPLAIN {sql}")) == 1


def test_guard_of_a_shared_copy_does_not_read_the_original(connection, postgres):
    sql = """SELECT sum(y) FILTER (WHERE divisor = 1 AND y > 0), sum(y) FILTER (WHERE divisor = 2 AND y > 0)
        FROM (SELECT *, (SELECT max(weight / divisor) FROM scans) * 100 AS y FROM items) q"""
    assert_rows_of_postgres(connection, postgres, sql)


def test_copy_of_a_limited_subquery_reads_no_other_columns(connection):
    sql = """SELECT sum(CASE WHEN divisor > 0 THEN x END)
        FROM (SELECT *, (SELECT weight / divisor FROM scans ORDER BY weight LIMIT 1) AS x FROM items) q"""
    [scan] = [line for (line,) in connection.execute(f"EXPLAIN {sql}") if "Scan scans" in line]
    assert "[weight]" in scan


@pytest.mark.parametrize(
    "reader",
    [
        "SELECT scaled FROM outputs WHERE id = 1 OR x > 1 ORDER BY 1",
        """SELECT scaled FROM (SELECT scaled, CASE WHEN id > 1 THEN x ELSE 2 END AS y FROM outputs) q
            WHERE y > 1 ORDER BY 1""",
    ],
)
def test_condition_on_a_guarded_subquery_protects_the_other_outputs(connection, postgres, reader):
    sql = f"""WITH outputs AS (SELECT *, big * 10 AS scaled,
        (SELECT max(weight / i.id) FROM scans s WHERE s.id = i.id) AS x FROM items i) {reader}"""
    assert_rows_of_postgres(connection, postgres, sql)


def test_copies_of_a_limited_subquery_choose_the_same_row(empty_cluster):
    sql = """SELECT count(*) FROM (SELECT n, x, CASE WHEN n > 1 THEN x END AS copy FROM (
        SELECT n, (SELECT m / n
            FROM (SELECT DISTINCT m * 7919 % 100003 AS m FROM generate_series(1, 20000) m) d
            ORDER BY m % 2 LIMIT 1) AS x FROM generate_series(1, 9) n) q) r WHERE n > 1 AND x = copy"""
    assert empty_cluster.fetch_value(sql) == 8


@pytest.mark.parametrize(
    "reader",
    [
        "SELECT x FROM outputs JOIN scans USING (id) ORDER BY 1",
        "SELECT x + weight FROM scans s, outputs o WHERE s.id = o.id ORDER BY 1",
        "SELECT x FROM scans LEFT JOIN outputs USING (id) ORDER BY 1",
        "SELECT x FROM outputs WHERE id IN (SELECT id FROM scans) ORDER BY 1",
        "SELECT x FROM outputs WHERE divisor >= (SELECT min(id) FROM scans) ORDER BY 1",
        "SELECT x FROM (SELECT * FROM outputs) o JOIN scans USING (id) ORDER BY 1",
        "SELECT weight FROM outputs o JOIN scans s ON s.id = o.id AND x < weight + 50 ORDER BY 1",
    ],
)
@pytest.mark.parametrize("arithmetic", ["big * 10", "abs(-big - big)", "length((big + big)::text)"])
def test_no_overflow_in_a_row_that_the_join_drops(connection, postgres, arithmetic, reader):
    sql = f"WITH outputs AS (SELECT *, {arithmetic} AS x FROM items) {reader}"
    assert_rows_of_postgres(connection, postgres, sql)


def test_guard_prevents_an_overflow_at_every_reference(connection, postgres):
    sums = ", ".join(f"sum(x) FILTER (WHERE big < {bound})" for bound in range(100))
    assert_rows_of_postgres(
        connection, postgres, f"SELECT {sums} FROM (SELECT *, big * 10 AS x FROM items) q"
    )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(1 / f) FROM (SELECT divisor::float FROM items) q (f) GROUP BY f HAVING f <> 0 ORDER BY 1",
        "SELECT sum(DISTINCT 1 / f) FROM (VALUES (0), (0.0), (2.5)) v (f) GROUP BY f HAVING abs(f) > 0",
        """SELECT sum(1 / extract(epoch FROM i)) FROM (VALUES (interval '0'), ('1 day'), ('24 hours')) v (i)
            GROUP BY i HAVING i > '0'""",
        """SELECT total FROM (SELECT f, sum(1 / f) OVER (PARTITION BY f) AS total
            FROM (SELECT divisor::float8 FROM items) q (f)) w WHERE f IN (1, 2) ORDER BY 1""",
        """SELECT count(*) FROM items JOIN scans USING (id) GROUP BY 3 % divisor
            HAVING grouping(3 % divisor) <= 3 % divisor ORDER BY 1""",
    ],
)
def test_condition_on_a_key_moves_below_its_grouping_as_in_postgres(connection, postgres, sql):
    assert_rows_of_postgres(connection, postgres, sql)


@pytest.mark.parametrize("values", ["('-0'::float8), (0)", "(1.0), (1.00)"])
def test_condition_that_tells_equal_keys_apart_sees_whole_groups(empty_cluster, values):
    groups = f"SELECT f::text, count(*) FROM (VALUES {values}) v (f) GROUP BY f"
    [(text, _)] = empty_cluster.fetch_rows(groups)
    assert empty_cluster.fetch_rows(f"{groups} HAVING f::text = '{text}'") == [(text, 2)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT f FROM {} GROUP BY f HAVING min(f) * 2e100 > 0",
        "SELECT f, min(f), count(DISTINCT id) FROM {} GROUP BY f HAVING min(f) * 2e100 > 0",
        "SELECT m FROM (SELECT min(f) AS m FROM {} GROUP BY f) q WHERE m * 2e100 > 0",
        "SELECT min(f), sum(1 / (f - 2)) FROM {} GROUP BY f HAVING f - 2 <> 0",
    ],
)
def test_having_min_of_a_float_key_fails_on_no_dropped_row(connection, postgres, sql):
    join = "(VALUES (1, 2::float8), (2, 1e300)) readings (id, f) JOIN (VALUES (1), (7)) v (id) USING (id)"
    assert_rows_of_postgres(connection, postgres, sql.format(join))


def test_string_function_of_a_view_stays_below_a_join(connection):
    connection.execute("CREATE TABLE labels (id, label) AS VALUES (1, 'a'), (3, 'bc')")
    sql = """EXPLAIN SELECT x FROM (SELECT id, length(upper(label)) * id AS x FROM labels) q
        JOIN scans USING (id)"""
    above, below = "".join(line for (line,) in connection.execute(sql)).split("Join", 1)
    assert "upper" in below and "upper" not in above


def test_grouping_call_permits_aggregation_before_a_join(connection, empty_cluster):
    sql = "EXPLAIN SELECT id, grouping(id), sum(weight) FROM scans JOIN items USING (id) GROUP BY id"
    with empty_cluster.connect(options="-cforce_distribution=broadcast") as session:
        plan = "".join(line for (line,) in session.execute(sql))
    assert "Aggregate" in plan[plan.index("Join") :]


def test_arithmetic_of_a_view_stays_below_the_join_of_a_grouping(connection):
    sql = "EXPLAIN SELECT sum(x) FROM (SELECT *, big * 10 AS x FROM items) q JOIN scans USING (id)"
    plan = "".join(line for (line,) in connection.execute(sql))
    assert "big * 10" in plan[plan.index("Join") :]


def test_join_key_that_reads_a_guarded_subquery_stays_a_key(connection):
    sql = """EXPLAIN SELECT count(*)
        FROM (SELECT *, (SELECT max(weight / i.id) FROM scans) AS x FROM items i) q
        JOIN (VALUES (1), (50)) r (route) ON route = coalesce(nullif(divisor, 0), x)"""
    operators = [line.split()[0] for (line,) in connection.execute(sql) if "Coalesce" in line]
    assert operators[0] == "Join"


def test_guard_protects_the_single_row_of_a_lateral_left_join(connection):
    sql = """SELECT sum(CASE WHEN divisor > 0 THEN x END)
        FROM items LEFT JOIN LATERAL (SELECT 10 / divisor AS x) q ON true"""
    assert connection.execute(sql).fetchall() == [(15,)]
