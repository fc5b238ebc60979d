"""Admitted queries that fit a worker of 200 MB fail with 53200 instead of spilling or waiting (B1, B7, B10, M2).

With --control, each case runs its queries one at a time, and the join on one thread.
Exit status: 0 if every case passes, 1 if the bug shows, 2 if the set-up failed.
"""

import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster, ClusterConfig

IS_CONTROL = "--control" in sys.argv


def build_maximum_query(repeat_count: int) -> str:
    """Each group has two rows, and each row has a long value for another aggregate."""
    maximums = ", ".join(
        f"length(max(CASE WHEN {condition} THEN repeat(label, {repeat_count}) ELSE 'a' END))"
        for condition in ("id < 20", "id >= 20")
    )
    return f"SELECT id % 20, {maximums} FROM items WHERE id < 40 GROUP BY 1 ORDER BY 1"


JOIN_QUERY = (
    "SELECT count(*) FROM items a JOIN items b ON a.id = b.id"
    " AND length(repeat(a.label || b.label, CASE WHEN a.id % 1000 = 0 THEN 100000 ELSE 1 END)) > 0"
)
BRANCHES = " ".join(f"WHEN length(label) + {index} = 0 THEN {index}" for index in range(2000))
# Its minimum is about 10 MB, and its last scan needs about 102 MB of scratch.
PAGE_QUERY = (
    "SELECT sum(length(body) + n + m) FROM pages,"
    " (SELECT count(*) n FROM items WHERE md5(repeat(label, 30)) <> '') a,"
    f" (SELECT sum(CASE {BRANCHES} ELSE 1 END) m FROM items WHERE id < 10) b"
)
# Name, worker count, thread count, and rounds of concurrent queries.
CASES = [
    (
        "max() of long values",
        1,
        2,
        [
            [build_maximum_query(count), build_maximum_query(count + 5000)]
            for count in 3 * list(range(84000, 102000, 2000))
        ],
    ),
    ("long strings in a join condition", 1, 1 if IS_CONTROL else 8, 3 * [[JOIN_QUERY]]),
    ("two queries that need large scratch, one worker", 1, 2, [[PAGE_QUERY] * 2]),
    ("two queries that need large scratch, two workers", 2, 1, 3 * [[PAGE_QUERY] * 2]),
]


def run_query(cluster: Cluster, user: str, sql: str):
    with cluster.connect(user) as connection:
        connection.execute("SET statement_timeout = 60000")
        try:
            return connection.execute(sql).fetchall()
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"


def check_case(directory: Path, reference, index: int) -> bool:
    name, worker_count, thread_count, rounds = CASES[index]
    config = ClusterConfig(data=directory / "tables", worker_count=worker_count, thread_count=thread_count)
    expected = {}
    with (
        Cluster(config, directory / f"state-{index}") as cluster,
        ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor,
    ):
        for number, queries in enumerate(rounds):
            start_time = time.monotonic()
            outcomes = list(
                executor.map(lambda item: run_query(cluster, f"user_{item[0]}", item[1]), enumerate(queries))
            )
            seconds = time.monotonic() - start_time
            for sql, outcome in zip(queries, outcomes, strict=False):
                if sql not in expected and not isinstance(outcome, str):
                    expected[sql] = reference.execute(sql).fetchall()
                if outcome != expected.get(sql):
                    print(
                        f"{name}: expected DuckDB's rows, got in round {number} after {seconds:.1f} s: {outcome!s:.300}"
                    )
                    return False
    print(f"{name}: correct in {len(rounds)} rounds")
    return True


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        tables = Path(name) / "tables"
        tables.mkdir()
        reference = duckdb.connect(config={"threads": 1, "memory_limit": "4GB"})
        reference.execute("CREATE TABLE items AS SELECT id, md5(id::text) AS label FROM range(1000000) t(id)")
        reference.execute(f"COPY items TO '{tables}/items.parquet'")
        pages = pyarrow.table({"body": [f"{index:08}" * 125 for index in range(98000)]})
        pyarrow.parquet.write_table(
            pages,
            tables / "pages.parquet",
            compression="gzip",
            use_dictionary=False,
            data_page_size=1 << 30,
            max_rows_per_page=10**6,
        )
        reference.register("pages", pages)
        return 0 if all([check_case(Path(name), reference, index) for index in range(len(CASES))]) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
