"""With an S3 store, one worker's full spill disk must restart queries without that worker (F2, F4). Needs root.

Four workers use MinIO as the store. The spill directory of one is on its own file system, which is filled after
start-up. `--control` leaves it empty. `--directory-store` fills it with a directory store, which also passes.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_command, run_plimsoll

SQL = """SELECT parcel.route_id, CAST(event.scanned_at AS DATE) AS scan_date, count(*) AS scan_count
FROM scan_events AS event JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id GROUP BY 1, 2"""
STATEMENTS = [SQL, f"CREATE TABLE totals AS {SQL}", SQL]


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0005")
    disk = directory / "spill/worker-0"
    disk.mkdir(parents=True)
    run_command("truncate", "--size=200M", directory / "disk.image")
    run_command("mkfs.ext4", "-q", "-m0", directory / "disk.image")
    run_command("mount", "-o", "loop", directory / "disk.image", disk)
    try:
        with Minio(directory / "minio") as minio:
            store = None if "--directory-store" in sys.argv else minio.get_url("store")
            config = ClusterConfig(
                data=directory / "data", worker_count=4, store=store, environment=minio.client_environment
            )
            with Cluster(config, directory) as cluster:
                expected = f"SELECT {len(cluster.fetch_rows(SQL))}"
                if "--control" not in sys.argv:
                    with open(disk / "filler", "wb", buffering=0) as filler:
                        for block_bytes in (1 << 20, 1024):
                            try:
                                while True:
                                    filler.write(bytes(block_bytes))
                            except OSError:
                                os.fsync(filler.fileno())
                failure_count = 0
                for sql in STATEMENTS:
                    start_time = time.monotonic()
                    try:
                        with cluster.connect() as connection:
                            outcome = connection.execute(sql).statusmessage
                    except psycopg.Error as error:
                        outcome = f"{error.sqlstate} {error}"
                    failure_count += outcome != expected
                    print(
                        f"{sql}\n  expected: {expected}\n  got after {time.monotonic() - start_time:.1f} s: {outcome}"
                    )
                return int(failure_count > 0)
    finally:
        run_command("umount", "--lazy", disk)


if __name__ == "__main__":
    try:
        if "--in-namespace" not in sys.argv:
            os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
