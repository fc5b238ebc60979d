"""Sums of `numeric`s with extreme terms, and with many groups. PostgreSQL is the reference."""

import pytest

from harness.cluster import Cluster, ClusterConfig

TABLES = [
    """sales AS SELECT n AS id, (n * 7919 % 40000 / 100.0)::numeric(12,2) AS price,
        (n % 97 + 0.125)::numeric(8,3) AS weight,
        (CASE WHEN n % 3 = 0 THEN n * 1.25 END)::numeric(12,2) AS tip
        FROM generate_series(1, 200) AS n""",
    f"""extremes AS SELECT id, x::numeric(38,0) FROM (VALUES (1, {"9" * 38}), (2, {"9" * 38}),
        (3, -{"9" * 38}), (4, 9223372036854775808), (5, -9223372036854775809), (6, -1)) AS v (id, x)""",
    """specials AS SELECT id, x::numeric FROM (VALUES (1, '1.500'), (2, 'Infinity'), (3, '-Infinity'),
        (4, '2'), (5, '3.0'), (6, 'NaN'), (7, NULL), (8, '1e-60'), (9, '1e60'), (10, '-1e60'), (11, '4'))
        AS v (id, x)""",
]
AGGREGATES = ["sum", "avg", "min", "max", "var_pop", "stddev"]
TERMS = [
    ("sales", "CASE WHEN id > 150 THEN price ELSE 0 END"),
    ("sales", "CASE WHEN id % 2 = 0 THEN tip WHEN id % 5 = 0 THEN weight ELSE -id END"),
    ("sales", "coalesce(tip, 0)"),
    ("sales", "price * weight * price * tip"),
    ("sales", "(1000000000000000000 + id) * sqrt(weight)"),
    ("extremes", "x"),
    ("extremes", "x * x"),
    ("extremes", "x * -0.25"),
    ("specials", "x"),
]


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for endpoint in (connection, postgres):
            for table in TABLES:
                endpoint.execute(f"CREATE TABLE {table}")
        yield connection


@pytest.mark.parametrize(("table", "term"), TERMS)
@pytest.mark.parametrize(
    ("window", "clause"),
    [
        ("", ""),
        ("", "GROUP BY id / 3 ORDER BY id / 3"),
        ("OVER (ORDER BY id ROWS 1 PRECEDING)", "ORDER BY id"),
    ],
)
def test_text_matches_postgres(connection, postgres, table, term, window, clause):
    outputs = ", ".join(f"({name}({term}) {window})::text" for name in AGGREGATES)
    sql = f"SELECT {outputs} FROM {table} {clause}"
    assert connection.execute(sql).fetchall() == postgres.execute(sql).fetchall()


@pytest.mark.parametrize(("table", "term"), TERMS[:4])
def test_term_of_static_scales_has_fixed_size_states(connection, table, term):
    plan = str(connection.execute(f"EXPLAIN SELECT sum({term}), avg({term}) FROM {table}").fetchall())
    assert "set_scale" in plan or "join_word_sums" in plan


def test_query_can_have_many_sums_of_quotients(connection, postgres):
    sql = f"SELECT {', '.join(f'sum(price / weight * {factor})' for factor in range(1000))} FROM sales"
    assert connection.execute(sql).fetchall() == postgres.execute(sql).fetchall()


def test_wide_sums_spill_under_the_cap(data, tmp_path):
    """The 600,000 sums of about 300 digits exceed the memory of the worker."""
    sql = """SELECT count(*), sum(total) FROM (
        SELECT sum(value::numeric + 1e-300) AS total FROM numbers, generate_series(0, 3) AS copy
        GROUP BY round(value::numeric, copy), copy % 2) AS totals"""
    with Cluster(ClusterConfig(data=data, worker_count=1), tmp_path) as cluster:
        [(group_count, total)] = cluster.fetch_rows(sql)
        assert (group_count, f"{total:f}") == (600_000, f"{4 * sum(range(300_000))}.{1_200_000:0300}")
        assert cluster.fetch_value("SELECT max(spilled_bytes) FROM system.queries") > 0
        cluster.check_memory_cap()
