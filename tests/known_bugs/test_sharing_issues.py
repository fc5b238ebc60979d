"""Known issues of shared passes. Each test is expected to fail."""

from contextlib import ExitStack

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a known issue")
def test_shared_join_skips_a_hot_key_that_members_exclude_on_opposite_sides(tmp_path):
    (data := tmp_path / "data").mkdir()
    for name in "ab":
        duckdb.execute(f"""COPY (SELECT id % 2 * id AS key, id % 2 AS flag FROM range(600000) t(id))
            TO '{data}/{name}.parquet'""")
    statements = [f"SELECT count(*) FROM a JOIN b USING (key) WHERE {name}.flag = 1" for name in "ab"]
    cpu_sql = "SELECT sum(cpu_ms) FROM system.queries"
    with Cluster(ClusterConfig(data, 2), tmp_path) as cluster, ExitStack() as stack:
        assert [cluster.fetch_value(sql) for sql in statements] == [300_000] * 2
        max_cpu_ms = 10 * cluster.fetch_value(cpu_sql) + 3000
        futures = []
        for sql in statements:
            connection = stack.enter_context(cluster.connect(options="-cforce_group_size=2"))
            futures.append(stack.enter_context(run_in_background(connection, sql))[1])

        def has_pass_ended():
            if cluster.fetch_value(cpu_sql) > max_cpu_ms:
                pytest.fail(f"the queries have used over {max_cpu_ms} ms of CPU time")
            return all(future.done() for future in futures)

        wait_until(has_pass_ended, "the shared pass ends", 200)
        assert [future.exception() for future in futures] == [None] * 2
