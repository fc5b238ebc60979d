"""`COPY (SELECT * FROM query_result('id')) TO 'file'` writes a sorted saved result in another order.

docs/statements.md says that `SELECT * FROM query_result('...')` returns the rows in their order.

    --control   copies the same query to STDOUT
"""

import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig

ROW_COUNT = 3_000_000


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        directory, query_ids = Path(name), []
        (directory / "data").mkdir()
        pq.write_table(pa.table({"n": range(ROW_COUNT)}), directory / "data/numbers.parquet")
        with (
            Cluster(ClusterConfig(data=directory / "data"), directory) as cluster,
            cluster.connect() as connection,
        ):
            connection.add_notice_handler(lambda notice: query_ids.append(notice.message_primary.split()[-1]))
            connection.execute("SELECT n FROM numbers ORDER BY n DESC")
            query = f"SELECT * FROM query_result('{query_ids[-1]}')"
            if "--control" in sys.argv:
                with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT csv)") as copy:
                    content = b"".join(map(bytes, copy))
            else:
                connection.execute(f"COPY ({query}) TO 'ranking.csv'")
                content = (directory / "store/exports/ranking.csv").read_bytes()
    actual, expected = list(map(int, content.split())), list(reversed(range(ROW_COUNT)))
    misplaced_count = sum(left != right for left, right in zip(actual, expected, strict=False))
    print(f"expected: {ROW_COUNT} rows in descending order, starting with {expected[0]}")
    print(f"got: {len(actual)} rows, starting with {actual[0]}; {misplaced_count} are at another index")
    return int(actual != expected)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
