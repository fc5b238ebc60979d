"""The history must not record a committed and confirmed CREATE TABLE AS as failed (R6, O10).

The coordinator is killed right after it has sent the command tag. It may lose its last second of history, so the
statement may be absent from it. `--control` runs the plain SELECT instead, which is recorded as finished.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.session import watch_query_ids

SQL = "SELECT count(*) AS pair_count FROM numbers a, numbers b WHERE (a.value * b.value) % 1000003 = 17"


def run_case(directory: Path) -> int:
    (directory / "data").mkdir()
    pq.write_table(pa.table({"value": range(30_000)}), directory / "data/numbers.parquet")
    config = ClusterConfig(
        data=directory / "data",
        worker_count=1,
        thread_count=1,
        coordinator_arguments=["--orphan-timeout=10s"],
    )
    with Cluster(config, directory, coordinator_count=2) as cluster, cluster.connect() as connection:
        query_ids, start_time = watch_query_ids(connection), time.monotonic()
        tag = connection.execute("CREATE TABLE pairs AS " * ("--control" not in sys.argv) + SQL).statusmessage
        cluster.coordinators[0].kill()
        assert time.monotonic() > start_time + 1.2, (
            "the statement ended before its coordinator listed it as live"
        )
        time.sleep(20)
        other = cluster.coordinators[1]
        rows = other.fetch_rows(
            f"SELECT state, error FROM system.queries WHERE query_id = '{query_ids.get()}'"
        )
        print(
            f"tag: {tag}; tables: {other.fetch_rows('SHOW TABLES')}\nexpected: finished, or no row\ngot: {rows}"
        )
        return int(any(state != "finished" for state, _ in rows))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
