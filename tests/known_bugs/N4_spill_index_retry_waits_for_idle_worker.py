"""F13 (every wait is bounded): a query that is retried for a full spill index starts only on a worker with no other long query.

Trigger: two queries with many spilling joins fill a worker's spill index, and the later one is retried. The other then ends,
but an unrelated query that neither spills nor needs memory is running. Overlapping queries have the same effect.
Cause: `get_refused_scratch` (worker/src/execution/mod.rs) asks for *all* scratch, so any other minimum keeps the retry from its
slot (control/slots.rs, `awaits_scratch`), and later requests pass it. The query needs little memory.

--control   leaves out the unrelated query
"""

import sys
import tempfile
import traceback
from concurrent.futures import wait
from contextlib import ExitStack
from pathlib import Path

import duckdb

from harness.cluster import Cluster, ClusterConfig
from harness.logs import list_retries
from harness.process import wait_until
from harness.session import run_in_background

IS_DETERMINISTIC = False
JOIN_COUNT, TIMEOUT_SECONDS = 67, 40
UNRELATED_SQL = "SELECT id FROM item_copies WHERE length(md5(label)) + id < 32"


def build_join_sql(source):
    joins = "".join(
        f" LEFT JOIN (SELECT id FROM items WHERE id < 262000) t{index} ON t{index}.id = p.id + {index}"
        for index in range(JOIN_COUNT)
    )
    counts = " + ".join(f"count(t{index}.id)" for index in range(JOIN_COUNT))
    return f"SELECT {counts} FROM (SELECT id FROM {source}) p {joins}"


def run_test(directory):
    (data := directory / "data").mkdir()
    duckdb.execute(
        f"COPY (SELECT id, md5(id::text) AS label FROM range(1000000) t(id)) TO '{data}/items.parquet'"
    )
    (data / "item_copies").mkdir()
    for index in range(5000):
        (data / f"item_copies/{index}.parquet").hardlink_to(data / "items.parquet")
    config = ClusterConfig(
        data,
        1,
        1,
        140_000_000,
        worker_arguments=["--refusal-probability=1", "--spill-quota=850MB", "--query-spill-quota=850MB"],
    )
    with Cluster(config, directory) as cluster, ExitStack() as stack:

        def start_query(user_name, sql, options=""):
            connection = stack.enter_context(cluster.connect(user_name, options=options))
            return connection, stack.enter_context(run_in_background(connection, sql))[1]

        def fetch_status(user_name, columns):
            return cluster.fetch_rows(
                f"SELECT {columns} FROM system.queries WHERE user_name = '{user_name}'"
            )[0]

        first_cpu_ms = {}

        def has_stopped_spilling():
            spilled_bytes, cpu_ms = fetch_status("batch", "spilled_bytes, cpu_ms")
            return spilled_bytes and cpu_ms > first_cpu_ms.setdefault(spilled_bytes, cpu_ms) + 1000

        batch, _ = start_query(
            "batch", build_join_sql("item_copies WHERE length(md5(label)) + id < 32"), "-cpriority=low"
        )
        wait_until(has_stopped_spilling, "the first query reads its probe input", 100)
        _, future = start_query("ann", build_join_sql("items WHERE length(label) + id < 33"))
        wait_until(lambda: list_retries(cluster), "the second query is retried", 60)
        if "--control" not in sys.argv:
            start_query("unrelated", UNRELATED_SQL, "-cpriority=low")
            wait_until(lambda: fetch_status("unrelated", "attempt_count")[0], "the unrelated query starts")
        batch.cancel()
        wait([future], TIMEOUT_SECONDS)
        state, attempt_count, *reasons = fetch_status(
            "ann", "state, attempt_count, wait_reason, retry_reason"
        )
        print(
            state,
            attempt_count,
            reasons,
            cluster.fetch_rows("SELECT reserved_bytes, spill_bytes FROM system.workers"),
        )
        return int(state == "queued")


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_test(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
