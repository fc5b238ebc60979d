"""A hung mount must stop only the queries that use it (CHANGELOG, "Faults and limits"). docs/cluster.md contradicts that
for workers: one whose table storage is silent "gets no queries until the disk answers".

Trigger: the file server of one table stops answering while one query scans it on every worker. That query is cancelled. For
as long as the mount hangs, all queries on healthy tables then fail with 53000, on the whole cluster.
Cause: the abandoned access stays in the AccessTracker, so TableStorage::is_stalled (crates/scan/src/table_storage.rs) is true
for the whole worker, whichever path hangs. Member::is_healthy (crates/coordinator/src/scheduler/membership.rs) then leaves
out all workers, without the limit of one half that other faults have.

--control   the mount hangs, but no query has used it
It needs root and /dev/fuse.
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, restart_in_namespace


def run_case(directory):
    for name in ["archive", "healthy"]:
        (directory / "tables" / name).mkdir(parents=True)
        for index in range(16):
            duckdb.sql(
                f"COPY (SELECT hash(range) % 1000 AS n FROM range(300000)) TO '{directory}/tables/{name}/{index}.parquet'"
            )
    with (
        Cluster(ClusterConfig(data=directory / "tables", thread_count=1), directory) as cluster,
        ExitStack() as stack,
    ):
        for worker in cluster.workers:
            restart_in_namespace(cluster, worker)
            stack.enter_context(hang_directory(worker, directory / "tables/archive"))
        if "--control" not in sys.argv:
            with (
                suppress(psycopg.errors.QueryCanceled),
                cluster.connect(options="-cstatement_timeout=2000") as connection,
            ):
                connection.execute("SELECT n, count(*) FROM archive GROUP BY n")
        time.sleep(17)
        try:
            outcome = cluster.fetch_value("SELECT count(*) FROM healthy WHERE n >= 0")
        except psycopg.Error as error:
            outcome = f"{error.sqlstate} {error}"
        print(f"expected: 4800000\ngot: {outcome}")
        return int(outcome != 4_800_000)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
