"""One session that runs DDL back to back on one coordinator blocks the commits of another coordinator without limit.

The blocked coordinator reaches MinIO with 20 ms more latency than the other.
The blocked statement ignores statement_timeout and cancellation.

    --control   leaves the other session idle
"""

import itertools
import sys
import tempfile
import threading
import time
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.proxy import Proxy

LATENCY_SECONDS = 0.02
LOAD_SECONDS = 40
MAX_STATEMENT_SECONDS = 15
STATEMENT_COUNT = 8


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Minio(Path(name) / "minio") as minio:
        proxy = Proxy(minio.port, LATENCY_SECONDS)
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(
            store=minio.get_url("store"), environment=minio.client_environment, worker_count=0
        )
        with (
            Cluster(config, Path(name) / "state") as cluster,
            cluster.add_coordinator(environment=environment).connect() as connection,
        ):
            has_ended, indexes = threading.Event(), itertools.count()
            load_deadline = time.monotonic() + (0 if "--control" in sys.argv else LOAD_SECONDS)

            def create_views() -> None:
                with cluster.connect() as load_connection:
                    while time.monotonic() < load_deadline and not has_ended.is_set():
                        load_connection.execute(f"CREATE VIEW migrated_{next(indexes)} AS SELECT 1 AS n")

            thread = threading.Thread(target=create_views)
            thread.start()
            time.sleep(1)
            connection.execute("SET statement_timeout = '5s'")
            print(
                f"expected: each statement ends within {MAX_STATEMENT_SECONDS} s (timeout 5 s, cancelled after 8 s)"
            )
            for index in range(STATEMENT_COUNT):
                timer, start_time = threading.Timer(8, connection.cancel), time.monotonic()
                timer.start()
                try:
                    outcome = connection.execute(f"CREATE VIEW report_{index} AS SELECT 2 AS n").statusmessage
                except psycopg.Error as error:
                    outcome = error.sqlstate
                timer.cancel()
                seconds = time.monotonic() - start_time
                print(f"got: {outcome} after {seconds:.1f} s; the load has ended: {not thread.is_alive()}")
                if seconds > MAX_STATEMENT_SECONDS:
                    break
            has_ended.set()
            thread.join()
            print(f"the other session committed {next(indexes)} statements")
            return int(seconds > MAX_STATEMENT_SECONDS)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
