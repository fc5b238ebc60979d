"""A query that fills the store's file system leaves its parts there permanently.

The store is a 64 MiB tmpfs in a private mount namespace. One statement writes more than that and fails.
docs/store.md says that the parts of a failed query are deleted in the next collector pass.

    --control   sets --result-quota and --table-quota to 16 MiB, so the statement fails before the disk is full
    --table     uses CREATE TABLE AS instead of SELECT
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

COLLECTION_TIMEOUT_SECONDS = 20
MIN_FREE_BYTES = 48 << 20
LARGE_QUERY = "SELECT a.n, md5((a.n * 10000 + b.n)::text) AS digest FROM numbers a, numbers b"


def wait_for_free_space(mount_point: Path) -> int:
    deadline = time.monotonic() + COLLECTION_TIMEOUT_SECONDS
    while (
        free_bytes := shutil.disk_usage(mount_point).free
    ) < MIN_FREE_BYTES and time.monotonic() < deadline:
        time.sleep(0.5)
    return free_bytes


def run_statement(cluster: Cluster, sql: str) -> str:
    try:
        cluster.execute(sql)
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error)[:160]}"
    return "success"


def run_scenario(directory: Path, mount_point: Path) -> int:
    arguments = ["--orphan-timeout=3s", "--result-retention=4s"]
    if "--control" in sys.argv:
        arguments += ["--result-quota=16MiB", "--table-quota=16MiB"]
    config = ClusterConfig(store=mount_point / "store", coordinator_arguments=arguments)
    with Cluster(config, directory / "state") as cluster:
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 3000) n")
        time.sleep(8)  # The small manifest expires, so that its page cannot be freed later.
        outcome = run_statement(
            cluster, ("CREATE TABLE large AS " if "--table" in sys.argv else "") + LARGE_QUERY
        )
        print("the large statement:", outcome)
        if outcome == "success":
            return 2
        free_bytes = wait_for_free_space(mount_point)
        print(
            f"expected: over {MIN_FREE_BYTES} free bytes within {COLLECTION_TIMEOUT_SECONDS} s, and a small query succeeds"
        )
        print(f"got: {free_bytes} free bytes")
        outcome = run_statement(cluster, "SELECT count(*) FROM numbers")
        print("got: SELECT count(*):", outcome)
        if free_bytes >= MIN_FREE_BYTES and outcome == "success":
            return 0
        coordinator = cluster.coordinators[0]
        coordinator.kill()
        coordinator.start()
        time.sleep(3)
        print("got: after a restart the coordinator", "runs" if coordinator.is_running() else "has exited:")
        print("    ", [line for line in coordinator.read_log().splitlines() if "No space" in line][-1][:300])
        return 1


def main() -> int:
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        command = ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv]
        return subprocess.run(command, env={**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"}).returncode
    with tempfile.TemporaryDirectory() as name:
        mount_point = Path(name) / "mount"
        mount_point.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point]).returncode:
            return 2
        try:
            return run_scenario(Path(name), mount_point)
        finally:
            subprocess.run(["umount", mount_point])


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
