"""One worker that is cut off from the other workers must cause no client error (F2, F3). Needs root.

One of 16 workers cannot reach the other workers, but still reaches the coordinator. One query scans for about 9 s and
then sends its partial aggregates to one worker. `--control` leaves the cut out.
`--short-query` keeps the cut, but scans for about 1 s, so that two reports are less than 8 s apart.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, run_command

GROUP_ID, WORKER_COUNT, ROW_COUNT = 60_000, 16, 4_000_000
SCAN_SECONDS = 1 if "--short-query" in sys.argv else 8


def build_query(repeat_count: int) -> str:
    return f"SELECT count(*), count(*) FILTER (WHERE md5(repeat(name, {repeat_count})) < 'g') FROM events"


def run_case(directory: Path) -> int:
    run_command("ip", "link", "set", "lo", "up")
    (directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT 'K' || i AS name FROM range({ROW_COUNT}) r(i)) TO '{directory}/data/events.parquet' (ROW_GROUP_SIZE 30000)"
    )
    cores = sorted(os.sched_getaffinity(0))[:4]
    config = ClusterConfig(
        data=directory / "data", worker_count=WORKER_COUNT - 3, thread_count=1, cores=cores
    )
    with Cluster(config, directory) as cluster:
        exchange_port = find_free_port()
        worker = cluster.add_worker(f"--exchange-port={exchange_port}")
        worker.kill()
        worker.command[:0] = ["setpriv", f"--regid={GROUP_ID}", "--clear-groups"]
        worker.start()
        cluster.wait_for_workers([worker])
        cluster.wait_for_workers([cluster.add_worker(), cluster.add_worker()])
        start_time = time.monotonic()
        cluster.fetch_rows(build_query(200))
        sql = build_query(round(200 * SCAN_SECONDS / (time.monotonic() - start_time)))
        if "--control" not in sys.argv:
            control_port = cluster.coordinators[0].control_port
            rules = f"tcp dport {exchange_port} drop; meta skgid {GROUP_ID} tcp dport != {control_port} drop;"
            run_command(
                "nft",
                "-f",
                "-",
                stdin=f"table ip cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}",
            )
        start_time = time.monotonic()
        try:
            with cluster.connect(options="-cstatement_timeout=100s") as connection:
                outcome = connection.execute(sql).fetchall()
        except psycopg.Error as error:
            outcome = f"{error.sqlstate}: {error}"
        elapsed_seconds = time.monotonic() - start_time
        attempt_count = cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")
        for line in cluster.coordinators[0].read_log().splitlines():
            if "retrying a query" in line:
                print(line[11:19], line[line.index("attempt_count") :])
        expected = [(ROW_COUNT, ROW_COUNT)]
        print(f"cut worker: 127.0.0.1:{exchange_port}")
        print("excluded:", cluster.fetch_rows("SELECT address FROM system.workers WHERE weight = 0"))
        print(f"expected: {expected}, in at most 3 attempts")
        print(f"got: {outcome}, in {attempt_count} attempts and {elapsed_seconds:.0f} s")
        return int(outcome != expected or attempt_count > 3)


if __name__ == "__main__":
    try:
        if "--in-namespace" not in sys.argv:
            os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
