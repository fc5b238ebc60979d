"""A worker whose store mount hung gets no queries after `umount --lazy` and a remount, until it is restarted.

--control   the hung mount's server exits, which ends the write
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, restart_in_namespace, run_in_namespace

SQL = "CREATE OR REPLACE TABLE numbers AS SELECT n FROM generate_series(1, 1000) n"


def check_bug(root):
    with Cluster(ClusterConfig(worker_count=1), root) as cluster, ExitStack() as stack:
        [worker] = cluster.workers
        restart_in_namespace(cluster, worker)
        stack.enter_context(hang_directory(worker, root / "store"))
        with (
            cluster.connect(options="-cstatement_timeout=2s") as connection,
            suppress(psycopg.errors.QueryCanceled),
        ):
            connection.execute(SQL)
        run_in_namespace(worker, "umount", "--lazy", "--no-canonicalize", root / "store")
        if "--control" in sys.argv:
            stack.close()
        # The abandoned write is a stall after 15 s.
        time.sleep(20)
        try:
            cluster.execute(SQL)
        except psycopg.errors.InsufficientResources as error:
            print(error)
            return True
        return False


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_bug_present = check_bug(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_bug_present))
