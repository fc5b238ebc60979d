"""The splits that a coordinator lists ahead of its workers stay within `--memory-budget`."""

import numpy as np

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.process import read_peak_rss_bytes

BUDGET_BYTES = 640 << 20
FILE_COUNT, FILE_ROW_COUNT, SCAN_COUNT = 150, 4_000_000, 12


def test_scans_with_deletion_vectors(tmp_path):
    log = DeltaLog(tmp_path / "tables/events")
    log.commit_schema({"route": "long"})
    routes = np.arange(FILE_ROW_COUNT) // 1000 % 500
    action = log.write_file("0.parquet", {"route": routes}, 500_000)
    is_deleted = np.random.default_rng(1).random(FILE_ROW_COUNT) < 0.07
    vector = log.delete_rows(action, np.flatnonzero(is_deleted).tolist())["add"]["deletionVector"]
    names = [f"{index}.parquet" for index in range(1, FILE_COUNT)]
    for name in names:
        (log.directory / name).hardlink_to(log.directory / "0.parquet")
    log.commit_actions(*(log.describe_file(name, deletionVector=vector) for name in names))
    counts = ", ".join(
        f"(SELECT count(*) FROM events WHERE route = {key}) t{key}" for key in range(SCAN_COUNT)
    )
    arguments = [f"--memory-budget={BUDGET_BYTES}"]
    config = ClusterConfig(tmp_path / "tables", 1, coordinator_arguments=arguments)
    with Cluster(config, tmp_path / "state") as cluster:
        [row] = cluster.fetch_rows(f"SELECT * FROM {counts}")
        assert list(row) == (FILE_COUNT * np.bincount(routes[~is_deleted])[:SCAN_COUNT]).tolist()
        assert read_peak_rss_bytes(cluster.coordinators[0].pid) < BUDGET_BYTES // 2
