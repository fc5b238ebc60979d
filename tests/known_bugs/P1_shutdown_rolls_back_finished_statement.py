"""A graceful restart discards a CREATE TABLE AS that ends well within --shutdown-timeout, if the driver opened a transaction.

psycopg, SQLAlchemy and pandas send BEGIN by default. The coordinator treats the session as idle as soon as the statement
has ended, and closes it before the driver's COMMIT arrives.

    --control   uses autocommit
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(worker_count=1), Path(name)) as cluster:
        coordinator, worker = cluster.coordinators[0], cluster.workers[0]
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 1000) n")
        # The pause only keeps the statement running for one second.
        worker.pause()
        threading.Timer(0.5, coordinator.popen.terminate).start()
        threading.Timer(1, worker.resume).start()
        start_time = time.monotonic()
        try:
            with psycopg.connect(cluster.get_conninfo(), autocommit="--control" in sys.argv) as connection:
                print(
                    "the statement:",
                    connection.execute("CREATE TABLE created AS TABLE numbers").statusmessage,
                )
        except psycopg.Error as error:
            print(f"COMMIT, after {time.monotonic() - start_time:.1f} s: {error.sqlstate} {str(error)[:90]}")
        coordinator.popen.wait()
        coordinator.start()
        cluster.wait_until_whole()
        names = [name for (name,) in cluster.fetch_rows("SELECT name FROM system.relations ORDER BY 1")]
        print(f"expected: ['created', 'numbers']\ngot: {names}")
        return int("created" not in names)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
