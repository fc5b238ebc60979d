"""A detached, hung or full file system loses nothing, and stops only the queries that need it."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import require_mount_namespace, restart_in_namespace, run_in_namespace
from harness.process import run_command
from harness.session import raises_sqlstate

SPILLED_ROW_COUNT = 6_000_000
SPILLING_SQL = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(value::text), 3) FROM numbers) AS digests"


def write_table(directory, values=(1, 2, 3)):
    directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"value": values}), directory / "0.parquet")


@pytest.fixture
def spilling_cluster(tmp_path):
    require_mount_namespace("/dev/loop-control")
    write_table(tmp_path / "data/numbers", pa.array(range(SPILLED_ROW_COUNT)))
    with Cluster(ClusterConfig(data=tmp_path / "data", thread_count=1), tmp_path) as cluster:
        yield cluster
    for image in tmp_path.glob("*.image"):
        image.unlink()


def restart_on_filled_disk(cluster, worker_index, free_kb):
    """Return the file that fills the worker's new spill disk."""
    image = cluster.state_directory / f"{worker_index}.image"
    spill_directory = cluster.state_directory / f"spill/worker-{worker_index}"
    run_command("truncate", "--size=6G", image)
    run_command("mkfs.ext4", "-q", "-m0", "-O^has_journal", image)
    script = f"""mount -o loop,noinit_itable {image} {spill_directory}
        free_kb=$(df --output=avail {spill_directory} | tail -1)
        fallocate --length $((free_kb - {free_kb}))K {spill_directory}/filler"""
    restart_in_namespace(cluster, cluster.workers[worker_index], script)
    return spill_directory / "filler"


@pytest.mark.parametrize(("free_kb", "arguments"), [(20_000, []), (900_000, ["--input-cache-size=1GB"])])
def test_worker_that_starts_on_a_full_spill_disk_fails_no_query(spilling_cluster, free_kb, arguments):
    cluster, (worker, other) = spilling_cluster, spilling_cluster.workers
    worker.command.extend(arguments)
    filler_path = restart_on_filled_disk(cluster, 0, free_kb)
    assert cluster.fetch_value(SPILLING_SQL) == SPILLED_ROW_COUNT
    [(reason,)] = cluster.fetch_rows("SELECT retry_reason FROM system.queries WHERE spilled_bytes > 0")
    assert "spill" in reason
    run_in_namespace(worker, "rm", filler_path)
    cluster.coordinators[0].kill()
    other.kill()
    cluster.workers.remove(other)
    cluster.coordinators[0].start()
    cluster.wait_until_whole()
    assert cluster.fetch_value(SPILLING_SQL) == SPILLED_ROW_COUNT


def test_runaway_fails_alone_on_nearly_full_disks(spilling_cluster):
    for worker_index in range(2):
        restart_on_filled_disk(spilling_cluster, worker_index, 100_000)
    with raises_sqlstate("53400"):
        spilling_cluster.execute(SPILLING_SQL)
    assert spilling_cluster.fetch_rows("SELECT attempt_count FROM system.queries") == [(1,)]
