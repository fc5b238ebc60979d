"""While a directory store hangs, each affected statement must fail within 60 s (F1, R5), and obey its timeout (K5).

Needs root. The store is a file system of its own, which is frozen for 70 s while a COPY writes its file. Then
further statements start. `--control` freezes it for 3 s.
"""

import os
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_command, run_plimsoll
from harness.session import fetch_with_id


def run_statement(cluster: Cluster, sql: str, timeout_seconds: int) -> tuple[float, str]:
    """Return the monotonic time of the statement's end, and its tag or error."""
    with cluster.connect(options=f"-cstatement_timeout={timeout_seconds}s") as connection:
        try:
            outcome = connection.execute(sql).statusmessage
        except psycopg.Error as error:
            outcome = f"{error.sqlstate} {str(error)[:80]}"
        return time.monotonic(), outcome


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0003")
    disk = directory / "disk"
    disk.mkdir()
    run_command("truncate", "--size=1G", directory / "disk.image")
    run_command("mkfs.ext4", "-q", directory / "disk.image")
    run_command("mount", "-o", "loop", directory / "disk.image", disk)
    try:
        with (
            Cluster(ClusterConfig(data=directory / "data", store=disk / "store"), directory) as cluster,
            ThreadPoolExecutor(8) as executor,
        ):
            with cluster.connect() as connection:
                query_id, _ = fetch_with_id(connection, "SELECT parcel_id, price FROM parcels LIMIT 20000")
            futures = {}

            def submit_statement(sql: str, timeout_seconds: int = 0) -> None:
                futures[sql, timeout_seconds] = executor.submit(run_statement, cluster, sql, timeout_seconds)

            submit_statement("COPY scan_events TO 'events.csv'")
            submit_statement("COPY scan_events TO 'events_with_timeout.csv'", 10)
            deadline = time.monotonic() + 9
            while len(list(disk.glob("store/exports/.plimsoll-*"))) < 2:
                assert time.monotonic() < deadline, "the two exports did not write at the same time"
                time.sleep(0.002)
            run_command("fsfreeze", "--freeze", disk)
            start_time = time.monotonic()
            try:
                submit_statement("SELECT route_id, count(*) FROM parcels GROUP BY 1")
                submit_statement(f"SELECT sum(price) FROM query_result('{query_id}')")
                submit_statement(f"SELECT max(price) FROM query_result('{query_id}')", 10)
                wait(futures.values(), 3 if "--control" in sys.argv else 70)
            finally:
                run_command("fsfreeze", "--unfreeze", disk)
            failure_count = 0
            for (sql, timeout_seconds), future in futures.items():
                (end_time, outcome), limit_seconds = (
                    future.result(),
                    timeout_seconds + 2 if timeout_seconds else 60,
                )
                failure_count += end_time - start_time > limit_seconds
                print(
                    f"{sql} (statement_timeout={timeout_seconds} s)\n  expected: an end within {limit_seconds} s\n  got after {end_time - start_time:.1f} s: {outcome}"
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
