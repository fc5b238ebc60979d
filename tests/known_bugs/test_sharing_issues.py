"""Known issues of concurrent queries that share a fill of the partition cache."""

from contextlib import ExitStack

import duckdb
from known_issues import check_at_most, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds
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
