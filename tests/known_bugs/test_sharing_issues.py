"""Known issues of concurrent queries that share a pass or a fill of the partition cache."""

import time
from contextlib import ExitStack

import duckdb
from known_issues import check_at_most, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, wait_until
from harness.session import run_in_background


def measure_cpu_seconds(cluster, statements):
    """Start all of `statements`, and return the workers' CPU time until they have ended."""
    start_seconds = sum(read_cpu_seconds(worker.pid) for worker in cluster.workers)
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in statements]
        runs = [
            stack.enter_context(run_in_background(*pair))
            for pair in zip(connections, statements, strict=True)
        ]
        for _, future in runs:
            future.result()
    return sum(read_cpu_seconds(worker.pid) for worker in cluster.workers) - start_seconds


@intermittent_issue
def test_joins_that_exclude_a_hot_key_cost_no_more_together(tmp_path):
    (data := tmp_path / "data").mkdir()
    # Key 0 has 5% of the rows, and `flag = 1` excludes it.
    duckdb.execute(
        f"""SET memory_limit = '1GB'; SET threads = 2;
        COPY (SELECT (id % 20 > 0)::int AS flag, flag * id AS key FROM range(30000000) t (id))
        TO '{data}/a.parquet'"""
    )
    (data / "b.parquet").hardlink_to(data / "a.parquet")
    statements = [f"SELECT count(*) FROM a JOIN b USING (key) WHERE {name}.flag = 1" for name in "ab"]
    with Cluster(ClusterConfig(data, 1, 1, worker_arguments=["--spill-quota=2GB"]), tmp_path) as cluster:
        sequential_seconds = sum(measure_cpu_seconds(cluster, [sql]) for sql in statements)
        check_at_most(measure_cpu_seconds(cluster, statements), 1.25 * sequential_seconds)


@intermittent_issue
def test_evicted_members_do_not_delay_their_pass(generate_freight, tmp_path):
    template = """SELECT route_id, max({}) FROM scan_events JOIN parcels USING (parcel_id)
        WHERE depot_id <> {} GROUP BY 1"""
    value = "(price + dwell_seconds + weight_grams)::text || scanned_at::text"
    ordinary_sql = template.format("price), max(dwell_seconds), sum(weight_grams), max(scanned_at", 1)
    statements = [ordinary_sql, *(template.format(f"md5(repeat({value}, 100))", key) for key in (2, 3, 4))]
    config = ClusterConfig(generate_freight(0.005), 2, 1, worker_arguments=["--spill-quota=2GB"])
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        cluster.execute(ordinary_sql)
        # Its second run fills the cache, and the members wait for that fill together.
        stack.enter_context(run_in_background(stack.enter_context(cluster.connect()), ordinary_sql))
        time.sleep(0.6)
        futures = []
        for index, sql in enumerate(statements):
            connection = stack.enter_context(cluster.connect(f"user_{index}"))
            futures.append(stack.enter_context(run_in_background(connection, sql))[1])

        def has_ordinary_query_ended():
            # Each costly member may use 2 s on each worker, which is 12 s in all.
            cpu_ms = cluster.fetch_value(
                "SELECT sum(cpu_ms) FROM system.queries WHERE user_name LIKE 'user%'"
            )
            check_at_most(cpu_ms or 0, 35_000)
            return futures[0].done()

        wait_until(has_ordinary_query_ended, "the ordinary member ends", 200)
        futures[0].result()
