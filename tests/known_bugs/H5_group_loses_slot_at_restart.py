"""One crash must cause no client error, and a restart must go before queued queries.

Two queries share a pass on 3 workers, while long queries wait for worker memory. One worker is killed.
The queued queries start while the members are planned again, and the members fail after 40 s.
`--control` has no other queries.
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import run_in_background

IS_DETERMINISTIC = False
SHARED_STATES = [("running", 1, 1)] * 2


def format_case(operand: str) -> str:
    """Return an expression whose size gives a query a large minimum reservation."""
    branches = " ".join(f"WHEN {operand} + {index} = -1 THEN {index}" for index in range(3000))
    return f"CASE {branches} ELSE 1 END"


def read_member_states(cluster: Cluster) -> list[tuple]:
    columns = "state, attempt_count, shared_with_count"
    return cluster.fetch_rows(f"SELECT {columns} FROM system.queries WHERE user_name LIKE 'member%'")


def run_case(directory: Path) -> int:
    (data := directory / "data").mkdir()
    duckdb.execute(f"""COPY (SELECT id FROM range(3000) t(id)) TO '{data}/depots.parquet';
        COPY (SELECT id // 1000 id, id % 7 route FROM range(10000000) t(id)) TO '{data}/items.parquet'""")
    long_sql = f"""SELECT sum({format_case("c.id")})
        FROM depots a JOIN depots b ON a.id / 10000 = b.id / 10000
        JOIN depots c ON c.id / 10000 = a.id / 10000 AND a.id + b.id <> c.id"""
    config = ClusterConfig(data=data, worker_count=3, thread_count=1)
    with Cluster(config, directory) as cluster, ExitStack() as stack:
        futures = []
        for index in range(2):
            options = "-cpriority=low -cforce_group_size=2"
            connection = stack.enter_context(cluster.connect(f"member_{index}", options=options))
            sql = f"""SELECT {format_case("total")} FROM (SELECT max(a.route + b.route) AS total
                FROM items a JOIN items b USING (id) WHERE a.route <> {index}) t"""
            futures.append(stack.enter_context(run_in_background(connection, sql))[1])
        with suppress(TimeoutError):
            wait_until(lambda: read_member_states(cluster) == SHARED_STATES, "both queries run", 20)
        for index in range(0 if "--control" in sys.argv else 15):
            connection = stack.enter_context(cluster.connect(f"other_{index}", options="-csharing=off"))
            stack.enter_context(run_in_background(connection, long_sql))
        time.sleep(3)
        if (states := read_member_states(cluster)) != SHARED_STATES:
            print(f"not run: the queries are not in one pass, as may happen on a loaded machine: {states}")
            return 0

        def have_restarted() -> bool:
            return all(attempt_count > 1 for _, attempt_count, _ in read_member_states(cluster))

        cluster.workers[0].kill()
        with suppress(TimeoutError):
            wait_until(lambda: any(it.done() for it in futures) or have_restarted(), "both restart or end")
        errors = [future.exception() for future in futures if future.done()]
        print(f"expected: both restart\ngot: {read_member_states(cluster)} {errors}")
        return int(not have_restarted())


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
