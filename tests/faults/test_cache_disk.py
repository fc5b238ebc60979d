"""The partition cache yields its disk to spilling, and a fault of that disk fails no query."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace, run_in_namespace
from harness.process import run_command, wait_until
from harness.session import fetch_with_id

ROW_COUNTS = {"large": 8_000_000, "medium": 1_500_000, "small": 100_000}
CAPACITY_SQL = "SELECT partition_cache_capacity_bytes FROM system.workers WHERE state = 'active'"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("data"), np.random.default_rng(1)
    for name, row_count in ROW_COUNTS.items():
        pq.write_table(pa.table({"id": rng.integers(0, 1 << 63, row_count)}), directory / f"{name}.parquet")
    return directory


@pytest.fixture
def cluster(data, tmp_path):
    require_mount_namespace("/dev/fuse", "/dev/loop-control")
    config = ClusterConfig(data, thread_count=1, worker_arguments=["--reported-speed=1"])
    with Cluster(config, tmp_path) as cluster:
        yield cluster
    (tmp_path / "disk.image").unlink(missing_ok=True)


def run_grouping(cluster, table, column, mode="force"):
    """Check the answer, and return `column` of the query's statistics."""
    with cluster.connect(options=f"-cpartition_cache={mode} -cforce_distribution=hash") as connection:
        query_id, rows = fetch_with_id(
            connection, f"SELECT count(*) FROM (SELECT id FROM {table} GROUP BY id) t"
        )
    assert rows == [(ROW_COUNTS[table],)]
    return cluster.fetch_value(f"SELECT {column} FROM system.queries WHERE query_id = '{query_id}'")


def reads_cache(cluster, table):
    return run_grouping(cluster, table, "partition_cache_read_bytes > 0")


def restart_on_small_disk(cluster, directory):
    image = cluster.state_directory / "disk.image"
    run_command("truncate", "--size=128M", image)
    run_command("mkfs.ext4", "-q", "-m0", "-b4096", "-O^has_journal", image)
    restart_in_namespace(cluster, cluster.workers[0], f"mount -o loop {image} {directory}")


def fill_disk(worker, directory, free_kb):
    length = f"$(($(df --output=avail {directory} | tail -1) - {free_kb}))K"
    run_in_namespace(worker, "sh", "-c", f"fallocate --length {length} {directory}/filler")


def test_spilling_takes_the_space_of_the_cache(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "spill/worker-0"
    limits = ["--partition-cache-size=1GB", "--spill-quota=1GB", "--refusal-probability=1"]
    worker.command.extend([f"--cache-dir={directory}/cache", *limits])
    restart_on_small_disk(cluster, directory)
    assert reads_cache(cluster, "large")
    cluster.wait_until_released()
    fill_disk(worker, directory, free_kb=3000)
    assert cluster.fetch_value("SELECT min(complete_column_count) FROM system.partition_cache") == 1
    assert run_grouping(cluster, "medium", "attempt_count", mode="off") == 1
    assert not cluster.fetch_value("SELECT min(complete_column_count) FROM system.partition_cache")


def test_a_full_cache_disk_is_unused_until_it_has_space(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "cache/worker-0"
    restart_on_small_disk(cluster, directory)
    fill_disk(worker, directory, free_kb=0)
    assert not reads_cache(cluster, "small")
    wait_until(lambda: (0,) in cluster.fetch_rows(CAPACITY_SQL), "the cache is off")
    run_in_namespace(worker, "rm", directory / "filler")
    wait_until(lambda: (0,) not in cluster.fetch_rows(CAPACITY_SQL), "the cache is on")
    assert reads_cache(cluster, "small")


def test_a_read_only_cache_disk_turns_the_cache_off(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "cache/worker-0"
    restart_in_namespace(cluster, worker)
    run_in_namespace(worker, "mount", "-o", "bind,ro", directory, directory)
    assert not reads_cache(cluster, "small")
    wait_until(lambda: (0,) in cluster.fetch_rows(CAPACITY_SQL), "the cache is off")


def test_a_hung_cache_disk_is_unused_until_it_answers(cluster):
    worker = cluster.workers[0]
    restart_in_namespace(cluster, worker)
    assert reads_cache(cluster, "small")
    with hang_directory(worker, cluster.state_directory / "cache/worker-0"):
        run_grouping(cluster, "small", "state")
        wait_until(lambda: (0,) in cluster.fetch_rows(CAPACITY_SQL), "the cache is off")
        assert not reads_cache(cluster, "small")
        cluster.wait_until_released()
        assert worker.pid in cluster.list_worker_pids()
        run_in_namespace(
            worker, "umount", "--lazy", "--no-canonicalize", cluster.state_directory / "cache/worker-0"
        )
    wait_until(lambda: (0,) not in cluster.fetch_rows(CAPACITY_SQL), "the cache is on")
    assert reads_cache(cluster, "small")
