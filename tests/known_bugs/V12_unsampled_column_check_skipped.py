"""A name that only unsampled files have binds to the outer query, and a run-time filter then skips the check for it.

`events` has 90 daily partitions, of which inference samples 8. Days 80 to 85 have a further column, `status`, which
`parcels` has too. The query must count by `events.status`, or fail with the documented error.

Exit status: 1 if a count is wrong, 0 if all pass, 2 if the set-up failed.
`--control` sets `force_runtime_filters = never`.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import duckdb
import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster, ClusterConfig

QUERIES = [
    "SELECT count(*) FROM parcels WHERE parcel_id IN (SELECT parcel_id FROM events WHERE status = 'damaged')",
    "SELECT count(*) FROM parcels p WHERE EXISTS (SELECT 1 FROM events e WHERE e.parcel_id = p.parcel_id AND status = 'damaged')",
]


def run_cases(directory):
    data = directory / "data"
    for day in range(1, 91):
        columns = {"parcel_id": list(range(day * 10, day * 10 + 10))}
        if 80 <= day <= 85:
            columns["status"] = ["damaged", "intact"] * 5
        (data / f"events/day={1000 + day}").mkdir(parents=True)
        pyarrow.parquet.write_table(pyarrow.table(columns), data / f"events/day={1000 + day}/part.parquet")
    parcels = pyarrow.table({"parcel_id": list(range(1000)), "status": ["delivered", "returned"] * 500})
    pyarrow.parquet.write_table(parcels, data / "parcels.parquet")
    reference = duckdb.connect(config={"threads": 1})
    reference.execute(
        f"CREATE VIEW events AS FROM read_parquet('{data}/events/*/*.parquet', union_by_name = true)"
    )
    reference.execute(f"CREATE VIEW parcels AS FROM '{data}/parcels.parquet'")
    results = []
    with Cluster(ClusterConfig(data=data), directory / "state") as cluster:
        connection = cluster.connect()
        if "--control" in sys.argv:
            connection.execute("SET force_runtime_filters = never")
        for sql in QUERIES:
            expected = reference.execute(sql).fetchall()
            try:
                actual = connection.execute(sql).fetchall()
            except psycopg.Error as error:
                actual = f"error {error.sqlstate}"
            results.append(actual in (expected, "error 42804"))
            print(
                f"{'pass' if results[-1] else 'FAIL'} {sql}\n  expected {expected} or error 42804, got {actual}"
            )
    return all(results)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as path:
            status = 0 if run_cases(Path(path)) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
