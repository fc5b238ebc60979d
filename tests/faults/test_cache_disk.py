"""The partition cache yields its disk to spilling, and a fault of that disk fails no query."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace, run_in_namespace
from harness.process import run_command, wait_until
from harness.session import fetch_with_id

ROW_COUNTS = {"large": 80_000, "medium": 23_000, "small": 1000}
KEY_BYTES = 1000
CAPACITY_SQL = "SELECT max(partition_cache_capacity_bytes) FROM system.workers WHERE state = 'active'"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("data"), np.random.default_rng(1)
    for name, row_count in ROW_COUNTS.items():
        table = pa.table({"id": [rng.bytes(KEY_BYTES) for _ in range(row_count)]})
        pq.write_table(table, directory / f"{name}.parquet", row_group_size=1000)
    return directory


@pytest.fixture
def cluster(data, tmp_path):
    """Only the first of its two workers has a cache."""
    require_mount_namespace("/dev/fuse", "/dev/loop-control")
    config = ClusterConfig(data, worker_count=1, thread_count=1, worker_arguments=["--reported-speed=1"])
    with Cluster(config, tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker("--partition-cache-size=0")])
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
    run_command("truncate", "--size=1G", image)
    run_command("mkfs.ext4", "-q", "-m0", "-b4096", "-O^has_journal", image)
    restart_in_namespace(cluster, cluster.workers[0], f"mount -o loop,noinit_itable {image} {directory}")


def fill_disk(worker, directory, free_kb):
    length = f"$(($(df --output=avail {directory} | tail -1) - {free_kb}))K"
    run_in_namespace(worker, "sh", "-c", f"fallocate --length {length} {directory}/filler")


def test_spilling_takes_the_space_of_the_cache(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "spill/worker-0"
    limits = ["--partition-cache-size=1GB", "--spill-quota=4GB", "--refusal-probability=1"]
    worker.command.extend([f"--cache-dir={directory}/cache", *limits])
    restart_on_small_disk(cluster, directory)
    assert reads_cache(cluster, "large")
    cluster.wait_until_released()
    # The cache of 80 MB stays within 90% of the available space. The query spills over 11 MB.
    fill_disk(worker, directory, free_kb=10_000)
    assert cluster.fetch_value("SELECT min(complete_column_count) FROM system.partition_cache") == 1
    assert run_grouping(cluster, "medium", "attempt_count", mode="off") == 1
    assert not cluster.fetch_value("SELECT min(complete_column_count) FROM system.partition_cache")


def test_a_full_cache_disk_is_unused_until_it_has_space(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "cache/worker-0"
    restart_on_small_disk(cluster, directory)
    fill_disk(worker, directory, free_kb=64)
    assert not reads_cache(cluster, "small")
    wait_until(lambda: cluster.fetch_value(CAPACITY_SQL) < 100_000, "the capacity has shrunk")
    run_in_namespace(worker, "rm", directory / "filler")
    wait_until(lambda: cluster.fetch_value(CAPACITY_SQL) > 10_000_000, "the capacity has grown")
    assert reads_cache(cluster, "small")


def test_a_read_only_cache_disk_turns_the_cache_off(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "cache/worker-0"
    restart_in_namespace(cluster, worker)
    run_in_namespace(worker, "mount", "-o", "bind,ro", directory, directory)
    assert not reads_cache(cluster, "small")
    wait_until(lambda: cluster.fetch_value(CAPACITY_SQL) == 0, "the cache is off")


def test_a_hung_cache_disk_is_unused_until_it_answers(cluster):
    worker = cluster.workers[0]
    restart_in_namespace(cluster, worker)
    assert reads_cache(cluster, "small")
    with hang_directory(worker, cluster.state_directory / "cache/worker-0"):
        run_grouping(cluster, "small", "state")
        wait_until(lambda: cluster.fetch_value(CAPACITY_SQL) == 0, "the cache is off")
        assert not reads_cache(cluster, "small")
        cluster.wait_until_released()
        assert worker.pid in cluster.list_worker_pids()
        run_in_namespace(
            worker, "umount", "--lazy", "--no-canonicalize", cluster.state_directory / "cache/worker-0"
        )
    wait_until(lambda: cluster.fetch_value(CAPACITY_SQL) > 0, "the cache is on")
    assert reads_cache(cluster, "small")


def test_second_replicas_replace_a_hung_cache_disk(cluster):
    worker, directory = cluster.workers[0], cluster.state_directory / "cache/worker-0"
    restart_in_namespace(cluster, worker)
    cluster.wait_for_workers([cluster.add_worker()])
    assert reads_cache(cluster, "small")
    copy_sql = "SELECT min(replica_count) FROM system.partition_cache"
    wait_until(lambda: cluster.fetch_value(copy_sql) == 2, "each piece has two replicas")
    with hang_directory(worker, directory):
        run_grouping(cluster, "small", "state")
        capacity_sql = f"{CAPACITY_SQL} AND pid = {worker.pid}"
        wait_until(lambda: cluster.fetch_value(capacity_sql) == 0, "the worker's cache is off")
        assert run_grouping(cluster, "small", "partition_cache_read_bytes > 10 * shuffled_bytes")
