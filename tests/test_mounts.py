"""A detached, hung or full file system loses nothing, and stops only the queries that need it."""

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import require_mount_namespace, restart_in_namespace, run_in_namespace
from harness.process import run_command


def write_table(directory, values=(1, 2, 3)):
    directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"value": values}), directory / "0.parquet")


def test_worker_that_starts_on_a_full_spill_disk_fails_no_query(tmp_path):
    require_mount_namespace("/dev/loop-control")
    row_count = 6_000_000
    write_table(tmp_path / "data/numbers", pa.array(range(row_count)))
    sql = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(value::text), 3) FROM numbers) AS digests"
    image, spill_directory = tmp_path / "disk.image", tmp_path / "spill/worker-0"
    run_command("truncate", "--size=6G", image)
    run_command("mkfs.ext4", "-q", "-m0", "-O^has_journal", image)
    script = f"""mount -o loop,noinit_itable {image} {spill_directory}
        free_kb=$(df --output=avail {spill_directory} | tail -1)
        fallocate --length $((free_kb - 20000))K {spill_directory}/filler"""
    with Cluster(ClusterConfig(data=tmp_path / "data", thread_count=1), tmp_path) as cluster:
        worker, *others = cluster.workers
        restart_in_namespace(cluster, worker, script)
        assert cluster.fetch_value(sql) == row_count
        [(reason,)] = cluster.fetch_rows("SELECT retry_reason FROM system.queries WHERE spilled_bytes > 0")
        assert "spill" in reason
        run_in_namespace(worker, "rm", spill_directory / "filler")
        cluster.coordinators[0].kill()
        for other in others:
            other.kill()
        cluster.workers[1:] = []
        cluster.coordinators[0].start()
        cluster.wait_until_whole()
        assert cluster.fetch_value(sql) == row_count
    image.unlink()
