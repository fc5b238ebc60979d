"""The store deletes no file of another program, and other accounts cannot read it."""

import os
import stat
import time

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll, wait_until

FOREIGN_KEYS = [
    "activity/depot.log",
    "cancellations/2026",
    "checkpoint",
    "commit_queue/1",
    "export_intents/plan.txt",
    "history/2025-01.parquet",
    "invoice#12",
    "manifests/2026-01-05/truck-17.pdf",
    "manifests/truck#17",
    "results/2025.1/summary.csv",
    "tables/2025.1/rates.parquet",
]


@pytest.mark.parametrize("key", [key for key in FOREIGN_KEYS if "#" not in key])
def test_no_store_is_created_over_a_file_with_one_of_its_names(store, tmp_path, key):
    store.write_object(key, b"foreign")
    environment = {**store.environment, "STATE_DIRECTORY": str(tmp_path)}
    process = run_plimsoll("init", f"--store={store.url}", environment=environment, check=False)
    assert process.returncode == 1
    assert "choose an empty location" in process.stderr
    assert store.list_keys("") == [key]


def test_collector_keeps_files_that_the_store_did_not_write(start_cluster, store):
    keys = set(FOREIGN_KEYS) - {"checkpoint"}
    with start_cluster("--result-retention=1s", "--history-retention=1s", worker_count=1) as cluster:
        for key in keys:
            store.write_object(key, b"foreign")
            if "://" not in store.url:
                os.utime(f"{store.url}/{key}", (time.time() - 2 * 86400,) * 2)
        store.wait_for_collection(cluster)
        assert keys - set(store.list_keys("")) == set()
        wait_until(lambda: set(store.list_keys("manifests")) < keys, "the store's own manifests have expired")


def list_public_files(path):
    mode = path.stat().st_mode
    if not path.is_dir():
        return [path] if mode & stat.S_IROTH else []
    return (
        [file for child in path.iterdir() for file in list_public_files(child)] if mode & stat.S_IXOTH else []
    )


def test_store_in_an_existing_or_restored_directory_is_private(tmp_path):
    (store := tmp_path / "store").mkdir()
    store.chmod(0o755)
    config = ClusterConfig(
        worker_count=1, admin_password="admin-password", coordinator_arguments=["--result-retention=4s"]
    )
    checkpoint = store / "checkpoint"
    for name in ["ada", "bob"]:
        with Cluster(config, tmp_path) as cluster:
            cluster.execute(f"CREATE USER {name} PASSWORD 'long-password'; CREATE TABLE {name} AS SELECT 1")
            wait_until(
                lambda name=name: checkpoint.exists() and name in checkpoint.read_text(),
                "a checkpoint has the user",
            )
            assert cluster.coordinators[0].stop() == 0
        public_names = {path.relative_to(store).parts[0] for path in list_public_files(store)}
        assert public_names <= {"format", "probe", "catalog_head", "lineage"}
        # A copy does not keep the modes.
        for path in store.rglob("*"):
            path.chmod(0o755 if path.is_dir() else 0o644)


def test_group_that_reads_the_catalog_reads_each_checkpoint(tmp_path):
    checkpoint = tmp_path / "store/checkpoint"
    config = ClusterConfig(worker_count=0, coordinator_arguments=["--result-retention=4s"])
    with Cluster(config, tmp_path) as cluster:
        for mode, expected_mode in [(0o750, 0o640), (0o700, 0o600)]:
            (tmp_path / "store/catalog").chmod(mode)
            cluster.execute(f"CREATE VIEW view_{mode} AS SELECT 1")
            wait_until(
                lambda mode=mode: checkpoint.exists() and f"view_{mode}" in checkpoint.read_text(),
                "a checkpoint",
            )
            assert checkpoint.stat().st_mode & 0o777 == expected_mode
