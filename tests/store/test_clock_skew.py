"""A coordinator whose wall clock is wrong makes the same decisions about the store."""

import os
import time

import pytest

from harness.cluster import Cluster, ClusterConfig, build_faketime_environment
from harness.process import wait_until
from harness.programs import require_program
from harness.session import fetch_with_id


@pytest.mark.parametrize("skew_seconds", [3700, -3700, 30 * 86400, -30 * 86400])
def test_retention_and_history_follow_the_clock_of_the_store(data, tmp_path, skew_seconds):
    require_program("faketime")
    store = tmp_path / "store"
    with Cluster(ClusterConfig(data, worker_count=1), tmp_path) as cluster, cluster.connect() as connection:
        old_id, _ = fetch_with_id(connection, "SELECT min(value) FROM numbers")
        [old_segment] = wait_until(lambda: list(store.glob("history/**/*-????????")), "history is saved")
        new_id, rows = fetch_with_id(connection, "SELECT value FROM numbers LIMIT 20000")
        wait_until(lambda: len(list(store.glob("history/**/*-????????"))) == 2, "history is saved")
        old_staging, new_staging = (store / f"manifests/{digit * 32}#1" for digit in "12")
        ages = {store / "manifests" / old_id: 3660, old_staging: 86460, old_segment: 7 * 86400 + 60}
        for path, age_seconds in {**ages, new_staging: 0}.items():
            path.touch()
            os.utime(path, (time.time() - age_seconds,) * 2)

        skewed = cluster.add_coordinator(environment=build_faketime_environment(skew_seconds))
        assert skewed.fetch_value("SELECT now()").timestamp() - time.time() == pytest.approx(
            skew_seconds, abs=60
        )
        wait_until(lambda: not any(path.exists() for path in ages), "the expired objects are deleted", 20)
        assert cluster.fetch_rows(f"SELECT * FROM query_result('{new_id}')") == rows
        assert new_staging.exists()

        for name, coordinator in [("second", skewed), ("third", cluster.coordinators[0])]:
            coordinator.execute(f"CREATE VIEW {name} AS SELECT 1")
            coordinator.stop()
        segments = sorted(store.glob("history/**/*-????????"))
        for segment, fragment in zip(segments, [new_id, "VIEW second", "VIEW third"], strict=True):
            assert fragment in segment.read_text()
