"""A damaged byte in a file of a CREATE TABLE AS table must give the original rows or an error, never other rows.

Exit status: 1 if a query returns other rows, 0 if none does, 2 if the set-up failed. `--control` changes no byte.
"""

import sys
import tempfile
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

TABLE_SQL = "CREATE TABLE charges AS SELECT (n * 2654435761) % 1000000007 AS amount FROM generate_series(1, 20000::bigint) t(n)"
QUERY_SQL = "SELECT count(*), sum(amount) FROM charges"
OFFSET_COUNT = 20


def main() -> int:
    bit_mask, wrong_count = 0 if "--control" in sys.argv else 1, 0
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        cluster.execute(TABLE_SQL)
        expected = cluster.fetch_rows(QUERY_SQL)
        path = max((Path(name) / "store" / "tables").rglob("*.parquet"), key=lambda path: path.stat().st_size)
        original = path.read_bytes()
        for index in range(1, OFFSET_COUNT + 1):
            offset, content = len(original) * index // (OFFSET_COUNT + 1), bytearray(original)
            content[offset] ^= bit_mask
            path.write_bytes(content)
            try:
                actual = cluster.fetch_rows(QUERY_SQL)
            except psycopg.Error as error:
                print(f"ok: offset {offset}: error {error.sqlstate}")
                continue
            wrong_count += actual != expected
            print(
                f"{'ok' if actual == expected else 'WRONG'}: offset {offset}: expected {expected}, got {actual}"
            )
    print(f"{wrong_count} of {OFFSET_COUNT} damaged files gave other rows")
    return 1 if wrong_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
