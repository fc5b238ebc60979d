"""A scan sizes a segment by its page's mean stored value, so adjacent long strings fail with 53200.

No row exceeds 50 kB. The first file is PLAIN and Snappy, for which docs/tables.md states no limit. The second has
pages of 16 kB that expand, as DELTA_BYTE_ARRAY does for strings with a common prefix.

Exit status: 1 if a query fails, 0 if all pass, 2 if the set-up failed.
`--control` spreads the same long strings over the first file, and stores the second as PLAIN.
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

IS_CONTROL = "--control" in sys.argv


def run_cases(directory):
    data = directory / "data"
    data.mkdir()
    reference = duckdb.connect(config={"threads": 1})
    is_long = "id % 100 = 0" if IS_CONTROL else "id BETWEEN 5000 AND 5999"
    reference.execute(
        f"COPY (SELECT id, CASE WHEN {is_long} THEN repeat('c', 50000) ELSE '' END || id AS document "
        f"FROM range(100000) ids (id)) TO '{data}/adjacent_documents.parquet'"
    )
    pyarrow.parquet.write_table(
        pyarrow.table({"document": ["a" * 16000 + str(index) for index in range(10000)]}),
        data / "delta_documents.parquet",
        use_dictionary=False,
        column_encoding={"document": "PLAIN" if IS_CONTROL else "DELTA_BYTE_ARRAY"},
    )
    results = []
    with Cluster(ClusterConfig(data=data, memory_cap_bytes=200_000_000), directory / "state") as cluster:
        for table in ("adjacent_documents", "delta_documents"):
            expected = reference.execute(
                f"SELECT sum(length(document)) FROM '{data}/{table}.parquet'"
            ).fetchone()[0]
            try:
                actual = cluster.fetch_value(f"SELECT sum(length(document)) FROM {table}")
            except psycopg.Error as error:
                actual = f"error {error.sqlstate}: {error}"
            results.append(actual == expected)
            print(f"{'pass' if results[-1] else 'FAIL'} {table}: expected {expected}, got {actual}")
    return all(results)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as path:
            status = 0 if run_cases(Path(path)) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
