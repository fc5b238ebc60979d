"""A recurring fault must exclude its worker four times as long each time (F11): 8 s, 32 s, 128 s. Needs root.

One of 40 workers is cut off from the other workers for 90 s, but not from the coordinator. One client runs a join
in a loop. Three exclusions cover that time, and each may take two retries to find the worker.
`--control` has 2 workers, so that the same pair reports each time.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, run_command, run_plimsoll

GROUP_ID, MAX_RETRY_COUNT = 60_000, 6
SQL = "SELECT count(*), max(tracking_number) FROM scan_events JOIN parcels USING (parcel_id)"


def run_case(directory: Path) -> int:
    run_command("ip", "link", "set", "lo", "up")
    run_plimsoll("generate", directory / "data", "--scale=0.004")
    config = ClusterConfig(
        data=directory / "data", worker_count=1 if "--control" in sys.argv else 39, thread_count=1
    )
    with Cluster(config, directory) as cluster:
        exchange_port = find_free_port()
        worker = cluster.add_worker(f"--exchange-port={exchange_port}")
        worker.kill()
        worker.command[:0] = ["setpriv", f"--regid={GROUP_ID}", "--clear-groups"]
        worker.start()
        cluster.wait_for_workers([worker])
        rules = f"tcp dport {exchange_port} drop; meta skgid {GROUP_ID} tcp dport != {cluster.coordinators[0].control_port} drop;"
        run_command(
            "nft",
            "-f",
            "-",
            stdin=f"table ip cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}",
        )
        start_time, retry_times = time.monotonic(), []
        while time.monotonic() < start_time + 90:
            cluster.fetch_rows(SQL)
            retry_count = cluster.fetch_value("SELECT sum(attempt_count - 1) FROM system.queries")
            retry_times += [round(time.monotonic() - start_time)] * (int(retry_count) - len(retry_times))
            time.sleep(0.5)
        print(
            f"expected: at most {MAX_RETRY_COUNT} retries\ngot: {len(retry_times)}, at seconds {retry_times}"
        )
        return int(len(retry_times) > MAX_RETRY_COUNT)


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
