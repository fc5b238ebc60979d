"""One worker that cannot reach S3 must be left out, and cause no client error (F2, B5).

Four workers use MinIO as the store. One reaches it through a TCP proxy, which is stopped after start-up, so that
its connections are refused. With `--drop` (needs root), nftables drops its packets instead. `--table-in-s3` also
puts the tables in MinIO. `--control` leaves the proxy running.
"""

import os
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import run_command, run_plimsoll
from harness.proxy import add_worker_with_s3_proxy

SQL = """SELECT parcel.route_id, CAST(event.scanned_at AS DATE) AS scan_date, count(*) AS scan_count
FROM scan_events AS event JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id GROUP BY 1, 2"""


def run_case(directory: Path) -> int:
    run_plimsoll("generate", directory / "data", "--scale=0.0005")
    with Minio(directory / "minio") as minio:
        data = (
            minio.upload_directory(directory / "data", "data")
            if "--table-in-s3" in sys.argv
            else directory / "data"
        )
        config = ClusterConfig(
            data=data, worker_count=3, store=minio.get_url("store"), environment=minio.client_environment
        )
        with Cluster(config, directory) as cluster:
            proxy = add_worker_with_s3_proxy(cluster, minio.port)
            expected = f"SELECT {len(cluster.fetch_rows(SQL))}"
            time.sleep(6)  # Idle connections to S3 are closed after 5 s.
            if "--control" in sys.argv:
                pass
            elif "--drop" in sys.argv:
                run_command(
                    "nft",
                    "-f",
                    "-",
                    stdin=f"table ip cut {{ chain input {{ type filter hook input priority 0; tcp dport {proxy.port} drop; }}; }}",
                )
            else:
                proxy.listener.shutdown(socket.SHUT_RDWR)
            start_time = time.monotonic()
            try:
                with cluster.connect() as connection:
                    outcome = connection.execute(SQL).statusmessage
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {error}"
            print(
                f"{SQL}\n  expected: {expected}\n  got after {time.monotonic() - start_time:.1f} s: {outcome}"
            )
            return int(outcome != expected)


if __name__ == "__main__":
    try:
        if "--drop" in sys.argv:
            if "--in-namespace" not in sys.argv:
                os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
            run_command("ip", "link", "set", "lo", "up")
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
