"""Queries that have listed different files share a pass, and each reads only its own."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_same_rows, connect_duckdb
from harness.session import watch_query_ids
from sharing_fuzz.comparison import GroupRunner

KEY_COUNT = 3000
# Before each member is submitted, a file is appended to this table.
APPENDED_TABLES = ["fact", "fact", "parent"]


def append_file(directory, name, file_index):
    keys = np.random.default_rng(file_index).integers(0, KEY_COUNT, KEY_COUNT)
    (directory / name).mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"k": keys, "v": keys % 5 + file_index}), directory / ".new")
    (directory / ".new").rename(directory / name / f"{file_index}.parquet")


@pytest.mark.parametrize(("cache_mode", "expected_source"), [("off", "Scan"), ("force", "ReadCache")])
def test_members_read_their_own_files(tmp_path, cache_mode, expected_source):
    directory, file_indexes = tmp_path / "tables", count()
    for name in APPENDED_TABLES:
        append_file(directory, name, next(file_indexes))
    sql = "SELECT p.v % 3, count(*), sum(f.v) FROM fact f JOIN parent p USING (k) GROUP BY 1"
    options = f"-cpartition_cache={cache_mode} -cforce_group_size={len(APPENDED_TABLES)}"

    def submit_member(connection, executor):
        query_ids = watch_query_ids(connection)
        future = executor.submit(lambda: connection.execute(sql).fetchall())
        query_id = query_ids.get(timeout=60)
        wait_until(lambda: runner.describe_query(query_id)["plan"], "the member has listed its files")
        return query_id, future

    def run_group():
        """Check every answer. Return whether all members arrived while the first one waited."""
        members = []
        with ExitStack() as stack, ThreadPoolExecutor(len(APPENDED_TABLES)) as executor:
            for name in APPENDED_TABLES:
                append_file(directory, name, next(file_indexes))
                expected = connect_duckdb(directory).execute(sql).fetchall()
                connection = stack.enter_context(cluster.connect(options=options))
                members.append((*submit_member(connection, executor), expected))
        for _, future, expected in members:
            assert_same_rows(future.result(), expected)
        plan = runner.describe_query(members[0][0])["plan"]
        return "Shared a pass with 2" in plan and f"{expected_source}, shared" in plan

    with Cluster(ClusterConfig(data=directory), tmp_path / "state") as cluster:
        runner = GroupRunner(cluster, directory, connect_duckdb(directory))
        wait_until(run_group, "all members have shared a pass", 120)
