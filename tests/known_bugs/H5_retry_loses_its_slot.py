"""One crash must cause no client error, and a restart must go before queued queries (docs/cluster.md).

Two queries share a pass on 3 workers, while long queries of another coordinator wait for memory on two of
them. The third worker is killed.
The group's slot goes to the queued queries while the members are planned again, and the members fail after
40 s. `--control` runs them with `sharing = off`. It can lose its slot too.
"""

import sys
import tempfile
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig, Endpoint
from harness.process import wait_until
from harness.session import run_in_background

IS_DETERMINISTIC = False


def format_case(operand: str) -> str:
    """Return an expression whose size gives a query a large minimum reservation."""
    return (
        f"CASE {' '.join(f'WHEN {operand} + {index} = -1 THEN {index}' for index in range(3000))} ELSE 1 END"
    )


def read_states(cluster: Endpoint, prefix: str) -> list[tuple]:
    columns = "state, attempt_count, shared_with_count, wait_reason"
    return cluster.fetch_rows(f"SELECT {columns} FROM system.queries WHERE user_name LIKE '{prefix}%'")


def run_case(directory: Path) -> int:
    data, is_control = directory / "data", "--control" in sys.argv
    data.mkdir()
    duckdb.execute(f"COPY (SELECT id FROM range(3000) t(id)) TO '{data}/depots.parquet'")
    duckdb.execute(
        f"COPY (SELECT id // 1000 AS id, id % 7 AS route FROM range(10000000) t(id)) TO '{data}/items.parquet'"
    )
    long_sql = f"""SELECT sum({format_case("c.id")}) FROM depots a JOIN depots b ON a.id / 10000 = b.id / 10000
        JOIN depots c ON c.id / 10000 = a.id / 10000 AND a.id + b.id <> c.id"""
    config = ClusterConfig(data=data, worker_count=2, thread_count=1)
    with Cluster(config, directory, 2) as cluster, ExitStack() as stack:
        first, second = cluster.coordinators
        worker = cluster.add_worker(coordinator_ports=[first.control_port])
        wait_until(lambda: worker.pid in first.list_worker_pids(), "the third worker is registered")
        futures = []
        for index in range(2):
            options = "-cpriority=low " + ("-csharing=off" if is_control else "-cforce_group_size=2")
            connection = stack.enter_context(cluster.connect(f"member_{index}", options=options))
            total = f"SELECT max(a.route + b.route) AS total FROM items a JOIN items b USING (id) WHERE a.route <> {index}"
            sql = f"SELECT {format_case('total')} FROM ({total}) t"
            futures.append(stack.enter_context(run_in_background(connection, sql))[1])
        expected_states = [("running", 1, int(not is_control), None)] * 2
        wait_until(lambda: read_states(cluster, "member") == expected_states, "both queries run")
        for index in range(12):
            connection = stack.enter_context(second.connect(f"other_{index}", options="-csharing=off"))
            stack.enter_context(run_in_background(connection, long_sql))
        time.sleep(3)
        assert read_states(cluster, "member") == expected_states, read_states(cluster, "member")
        print("others before the crash:", sorted(state for state, *_ in read_states(second, "other")))
        worker.kill()
        start_time = time.monotonic()
        time.sleep(4)
        print("others after the crash:", sorted(state for state, *_ in read_states(second, "other")))
        print("members:", read_states(cluster, "member"))
        wait_until(
            lambda: (
                any(future.done() for future in futures)
                or all(attempt_count > 1 for _, attempt_count, *_ in read_states(cluster, "member"))
            ),
            "both queries restart, or one ends",
        )
        errors = [future.exception() for future in futures if future.done() and future.exception()]
        print(f"expected: both restart\ngot: {read_states(cluster, 'member')} {errors}")
        print(f"after {time.monotonic() - start_time:.0f} s")
        return int(bool(errors))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
