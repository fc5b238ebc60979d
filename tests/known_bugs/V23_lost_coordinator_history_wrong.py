"""After a coordinator is killed, the history gives the opposite of two statements' outcomes.

1. A COPY that is killed while it writes its file is recorded as finished, and the file does not exist.
2. A CREATE TABLE AS that was confirmed just before the kill is recorded as failed, and the table exists.

    --control   kills the coordinator 2 s after each statement has succeeded
"""

import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until

IS_CONTROL = "--control" in sys.argv
COPY_SQL = "COPY (SELECT a.n, md5((a.n * 10000 + b.n)::text) FROM numbers a, numbers b) TO 'export.csv'"
CREATE_SQL = "CREATE TABLE created AS SELECT count(*) FROM numbers"


def run_while_listed(cluster: Cluster, sql: str) -> threading.Thread:
    """Start `sql`, and keep the worker paused until the coordinator has listed it in its activity."""

    def run_statement() -> None:
        with suppress(psycopg.OperationalError):
            cluster.execute(sql)

    thread = threading.Thread(target=run_statement)
    cluster.workers[0].pause()
    thread.start()
    time.sleep(1.3)
    cluster.workers[0].resume()
    return thread


def restart_and_read_state(cluster: Cluster, sql: str) -> str:
    if IS_CONTROL:
        time.sleep(2)
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_until_whole()
    time.sleep(7)
    states = [row[1] for row in cluster.fetch_rows("SELECT sql, state FROM system.queries") if row[0] == sql]
    return states[-1] if states else "absent"


def main() -> int:
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with tempfile.TemporaryDirectory() as name, Cluster(config, Path(name)) as cluster:
        export_directory = Path(name) / "store/exports"
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 2000) n")
        thread = run_while_listed(cluster, COPY_SQL)
        if IS_CONTROL:
            thread.join()
        else:
            wait_until(lambda: list(export_directory.glob(".plimsoll-*")), "the export starts")
        copy_state = restart_and_read_state(cluster, COPY_SQL)
        has_file = (export_directory / "export.csv").exists()
        print(
            f"COPY: the file exists: {has_file}; expected state: {'finished' if has_file else 'failed'}; got: {copy_state}"
        )
        run_while_listed(cluster, CREATE_SQL).join()
        create_state = restart_and_read_state(cluster, CREATE_SQL)
        value = cluster.fetch_value("TABLE created")
        print(
            f"CREATE TABLE AS: confirmed, and holds {value}; expected state: finished or absent; got: {create_state}"
        )
        return int((copy_state == "finished") != has_file or create_state == "failed")


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
