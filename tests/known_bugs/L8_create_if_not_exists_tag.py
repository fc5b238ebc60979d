"""`CREATE TABLE IF NOT EXISTS ... AS` reports `SELECT 1000` although it lost a race and its rows were discarded.

If the table exists at the start, the tag is `CREATE TABLE AS`, with no row count, as in PostgreSQL.
Exit status: 1 if the tag counts rows that the table lacks, 0 otherwise, 2 if the set-up failed.
`--control` creates the other table first.
"""

import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.session import run_in_background

CREATE_SQL = "CREATE TABLE IF NOT EXISTS daily AS SELECT * FROM generate_series(1, 1000) AS g(id)"


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        data = Path(name, "data")
        (data / "other").mkdir(parents=True)
        pq.write_table(pa.table({"id": [0]}), data / "other/a.parquet")
        with (
            Cluster(ClusterConfig(data=data), Path(name, "state")) as cluster,
            cluster.connect() as connection,
        ):
            if is_control := "--control" in sys.argv:
                cluster.execute("CREATE EXTERNAL TABLE daily LOCATION 'other'")
            # The short pause stands for a query that takes a while.
            for worker in cluster.workers:
                worker.pause()
            with run_in_background(connection, CREATE_SQL) as (_, future):
                time.sleep(0.5)
                if not is_control:
                    cluster.execute("CREATE EXTERNAL TABLE daily LOCATION 'other'")
                for worker in cluster.workers:
                    worker.resume()
                error = future.exception(timeout=60)
                tag = f"error {error.sqlstate}" if error else future.result().statusmessage
            row_count = cluster.fetch_value("SELECT count(*) FROM daily")
    print(f"expected CREATE TABLE AS, an error, or SELECT {row_count} (the table's row count), got {tag}")
    return 1 if tag.startswith("SELECT") and tag != f"SELECT {row_count}" else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
