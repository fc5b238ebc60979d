"""Faults of several workers that fail a query although healthy ones remain."""

import random
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace


@intermittent_issue
def test_many_hung_mounts_fail_no_narrow_query(tmp_path):
    require_mount_namespace("/dev/fuse")
    (directory := tmp_path / "data/scans").mkdir(parents=True)
    for index in range(32):
        ids = np.random.default_rng(index).integers(1 << 62, size=10_000)
        pq.write_table(pa.table({"id": ids}), directory / f"{index}.parquet")
    sql = "SELECT count(DISTINCT id) FROM scans"
    config = ClusterConfig(directory.parent, 0, 1, worker_arguments=["--partition-cache-size=0"])
    with Cluster(config, tmp_path / "state") as cluster, ExitStack() as stack:
        for _ in range(24):
            restart_in_namespace(cluster, cluster.add_worker())
        cluster.wait_for_workers(cluster.workers)
        cluster.execute(sql)
        for worker in random.Random(1).sample(cluster.workers, 10):
            stack.enter_context(hang_directory(worker, directory.parent))
        with cluster.connect() as connection:
            check_equal(fetch_rows_or_sqlstate(connection, sql), [(320_000,)])
