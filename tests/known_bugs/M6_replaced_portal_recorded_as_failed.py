"""A suspended unnamed portal that the next statement replaces is recorded as failed if the coordinator is then lost.

Promise: docs/store.md, the history has the outcome that the client saw (tests/session/test_delivery_history.py).
Trigger: Execute with a row limit on the unnamed portal (JDBC's setMaxRows in a transaction), then a Bind of the
unnamed portal, then Sync. The coordinator is killed after ReadyForQuery.
Cause: Bind and Query drop the old unnamed portal without Portal::close_rows (crates/server/src/postgres).

--control   sends Close for the portal first
"""

import struct
import sys
import tempfile
import traceback
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import Store
from harness.wire import RawSession, build_message

IS_DETERMINISTIC = False
SQL = "SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, 100000) n"


def build_execution(sql, row_limit):
    parse, bind = build_message(b"P", b"\0" + sql.encode() + bytes(3)), build_message(b"B", bytes(8))
    return parse + bind + build_message(b"E", b"\0" + struct.pack("!i", row_limit))


def run_case(directory):
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, directory) as cluster, closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_execution(SQL, 5) + build_message(b"H", b""))
        assert any(tag == b"s" for tag, _ in session.read_replies())
        wait_until(lambda: Store.create(directory / "store", None).is_claimed(SQL), "the query is listed")
        close = build_message(b"C", b"P\0") if "--control" in sys.argv else b""
        session.socket.sendall(close + build_execution("COMMIT", 0) + build_message(b"S", b""))
        assert any(tag == b"Z" for tag, _ in session.read_replies())
        cluster.coordinators[0].kill()
        survivor = cluster.add_coordinator()
        outcome_sql = f"SELECT state, sqlstate FROM system.queries WHERE sql = '{SQL}'"
        outcome = wait_until(lambda: survivor.fetch_rows(outcome_sql), "the query is recorded")
        print(f"expected: finished\ngot: {outcome}")
        return int(outcome != [("finished", None)])


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
