"""A worker that returns without the shared file system must be refused or left out (O7, F2). Needs root.

One of four workers is restarted in a mount namespace in which the store's directory is empty, as it is after a
reboot on which the NFS mount failed. `--data` hides the tables instead. `--control` restarts it unchanged.
"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll

SQL = """SELECT parcel.route_id, CAST(event.scanned_at AS DATE) AS scan_date, count(*) AS scan_count
FROM scan_events AS event JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id GROUP BY 1, 2"""


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0005")
    (directory / "empty").mkdir()
    with Cluster(ClusterConfig(data=directory / "data", worker_count=4), directory) as cluster:
        expected, worker = f"SELECT {len(cluster.fetch_rows(SQL))}", cluster.workers[0]
        worker.kill()
        if "--control" not in sys.argv:
            hidden_directory = directory / ("data" if "--data" in sys.argv else "store")
            script = 'mount --bind "$0" "$1" && shift && exec "$@"'
            worker.command[:0] = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                script,
                str(directory / "empty"),
                str(hidden_directory),
            ]
        worker.start()
        time.sleep(3)
        failure_count = 0
        for sql in (SQL, f"CREATE TABLE totals AS {SQL}", SQL):
            try:
                with cluster.connect() as connection:
                    outcome = connection.execute(sql).statusmessage
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {error}"
            failure_count += outcome != expected
            print(f"expected: {expected}\ngot: {outcome}")
        return int(failure_count > 0)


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
