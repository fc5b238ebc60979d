"""The parts of a failed query must be deleted (R16), also if they are what has filled the store. Needs root.

The store is a file system of 100 MB, and one statement writes more than that. It fails, as it must. Within 50 s
its parts must be gone, and a small query must work again. `--table` uses CREATE TABLE AS instead of SELECT.
`--control` fails the same statement by a quota, before the store is full.
"""

import os
import shutil
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, run_plimsoll

LARGE_SQL = "CREATE TABLE copied AS " * ("--table" in sys.argv) + "SELECT * FROM scan_events"
SMALL_SQL = "SELECT count(*) FROM routes WHERE distance_km >= 0"


def run_statement(cluster: Cluster, sql: str) -> str:
    try:
        with cluster.connect() as connection:
            return connection.execute(sql).statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.002")
    disk = directory / "disk"
    disk.mkdir()
    run_command("truncate", "--size=100M", directory / "disk.image")
    run_command("mkfs.ext4", "-q", "-m0", "-b4096", directory / "disk.image")
    run_command("mount", "-o", "loop", directory / "disk.image", disk)
    arguments = ["--result-quota=10MB", "--table-quota=10MB"] * ("--control" in sys.argv)
    try:
        config = ClusterConfig(
            data=directory / "data", store=disk / "store", worker_count=4, coordinator_arguments=arguments
        )
        with Cluster(config, directory, coordinator_count=2) as cluster:
            assert run_statement(cluster, SMALL_SQL) == "SELECT 1"
            print(f"{LARGE_SQL}: {run_statement(cluster, LARGE_SQL)}")
            deadline = time.monotonic() + 50
            while (
                part_names := [*disk.glob("store/results/*"), *disk.glob("store/tables/*")]
            ) and time.monotonic() < deadline:
                time.sleep(1)
            print(
                f"expected: no part directories\ngot: {len(part_names)}, and {shutil.disk_usage(disk).free} free bytes"
            )
            outcome = run_statement(cluster, SMALL_SQL)
            print(f"{SMALL_SQL}\nexpected: SELECT 1\ngot: {outcome}")
            return int(bool(part_names) or outcome != "SELECT 1")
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
