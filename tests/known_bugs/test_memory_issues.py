"""Known issues of the memory that workers divide among queries. Each test is expected to fail."""

from contextlib import ExitStack

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background


class BugReproduced(Exception):
    pass


def build_case(value, branch_count):
    """Return an expression that adds about 3.5 kB to a query's minimum for each branch."""
    branches = " ".join(f"WHEN {value} + {index} = -1 THEN {index}" for index in range(branch_count))
    return f"CASE {branches} ELSE 1 END"


def fetch_query_value(cluster, query_id, expression):
    return cluster.fetch_value(f"SELECT {expression} FROM system.queries WHERE query_id = '{query_id}'")


@pytest.fixture
def cluster(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": range(1_000_000)}), data / "items.parquet")
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster:
        yield cluster


@pytest.mark.xfail(raises=BugReproduced, strict=True, reason="a known issue")
def test_cancelled_member_releases_its_plan(cluster, tmp_path):
    (directory := tmp_path / "data/copies").mkdir()
    for index in range(5000):
        (directory / f"{index}.parquet").hardlink_to(tmp_path / "data/items.parquet")
    statements = [f"SELECT max({value}) FROM copies" for value in [build_case("id", 5000), "md5(id::text)"]]
    with ExitStack() as stack:
        connections = [
            stack.enter_context(cluster.connect(options="-cforce_group_size=2")) for _ in statements
        ]
        [(wide_id, _), (other_id, _)] = [
            stack.enter_context(run_in_background(*pair))
            for pair in zip(connections, statements, strict=True)
        ]
        wait_until(lambda: fetch_query_value(cluster, other_id, "shared_with_count"), "the pass starts")
        reserved_sql = "SELECT reserved_bytes FROM system.workers"
        wait_until(lambda: cluster.fetch_value(reserved_sql) > 10_000_000, "the worker reports the plan")
        connections[0].cancel_safe()
        wait_until(lambda: fetch_query_value(cluster, wide_id, "state = 'cancelled'"), "the member has ended")
        try:
            wait_until(lambda: cluster.fetch_value(reserved_sql) < 10_000_000, "the plan is released", 30)
        except TimeoutError as error:
            raise BugReproduced from error
