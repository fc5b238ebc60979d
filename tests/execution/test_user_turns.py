"""One user's burst of underestimated queries delays only that user's like queries."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background

BURST_SIZE = 60
# It is classed as short, and takes about 0.2 CPU seconds.
UNDERESTIMATED_SQL = "SELECT count(*) FROM items WHERE md5(repeat(label_{}, 1000)) <> '{}'"


@pytest.mark.parametrize(
    ("user_name", "sql", "column_count"),
    [
        ("bob", UNDERESTIMATED_SQL.format(0, "other"), 1),
        ("ann", "SELECT count(*) FROM items WHERE id % 1 = 0", 1),
        ("bob", UNDERESTIMATED_SQL.format(0, "other"), BURST_SIZE),
    ],
    ids=["other_user", "other_columns", "burst_on_different_columns"],
)
def test_query_overtakes_a_burst_of_underestimated_queries(tmp_path, user_name, sql, column_count):
    (data := tmp_path / "data").mkdir()
    labels = ", ".join(f"md5(id::text) AS label_{index}" for index in range(column_count))
    duckdb.execute(f"COPY (SELECT id, {labels} FROM range(3000) t(id)) TO '{data}/items.parquet'")
    with ThreadPoolExecutor(BURST_SIZE) as executor, Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster:

        def run_query(user_name, sql):
            with cluster.connect(user_name) as connection:
                assert connection.execute(sql).fetchall() == [(3000,)]

        burst = [
            executor.submit(run_query, "ann", UNDERESTIMATED_SQL.format(index % column_count, index))
            for index in range(BURST_SIZE)
        ]
        count_sql = "SELECT count(*) FROM system.queries WHERE wait_reason IS DISTINCT FROM 'planning'"
        wait_until(lambda: cluster.fetch_value(count_sql) == BURST_SIZE, "the burst is planned")
        run_query(user_name, sql)
        # Workers order the burst's queries that had started before it, and the few that start with it.
        overtaking_sql = """SELECT count(*) FROM system.queries burst,
            (SELECT * FROM system.queries ORDER BY submitted_at DESC LIMIT 1) other
            WHERE burst.state = 'finished' AND burst.submitted_at + burst.elapsed_ms * INTERVAL '1 ms'
                BETWEEN other.submitted_at AND other.submitted_at + other.elapsed_ms * INTERVAL '1 ms'"""
        assert cluster.fetch_value(overtaking_sql) <= 15
        assert not all(future.done() for future in burst)


def test_burst_of_long_queries_leaves_another_user_half_of_the_cpu(tmp_path):
    sources = ", ".join(f"generate_series(1, 1000) {name}" for name in "abcd")
    endless_sql = f"SELECT count(*) FROM {sources} WHERE (a * b + c * d) % 1000003 = 17"
    cpu_sql = "SELECT user_name, sum(cpu_ms)::bigint FROM system.queries GROUP BY 1"
    with Cluster(ClusterConfig(None, 1, 1), tmp_path) as cluster, ExitStack() as stack:

        def submit_query(user_name):
            connection = stack.enter_context(cluster.connect(user_name, options="-csharing=off"))
            stack.enter_context(run_in_background(connection, endless_sql))

        def fetch_cpu_ms(user_name):
            return dict(cluster.fetch_rows(cpu_sql)).get(user_name, 0)

        def fetch_cpu_difference_ms():
            cpu_ms = dict(cluster.fetch_rows(cpu_sql))
            return cpu_ms["ann"] - cpu_ms["bob"]

        for _ in range(3):
            submit_query("ann")
        wait_until(lambda: fetch_cpu_ms("ann") > 2000, "the burst has used its credit")
        submit_query("bob")
        wait_until(lambda: fetch_cpu_ms("bob") > 100, "the other query runs", 20)
        start_cpu_ms = fetch_cpu_difference_ms()
        wait_until(lambda: fetch_cpu_ms("bob") > 4000, "the other query continues")
        assert abs(fetch_cpu_difference_ms() - start_cpu_ms) < 1500
