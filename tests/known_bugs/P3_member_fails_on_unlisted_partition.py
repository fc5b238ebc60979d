"""A query that always succeeds alone fails when it shares a pass, on a row of a partition that it did not list (G2, G4).

Its filter `year * 100 + month <> 202601` prunes the January partition, whose codes are not numbers. Another user's query
reads all partitions. In their shared pass, the first query gets January's rows too, and casts them before it
applies its partition filter. The load runs with default settings, and then with forced groups. `--control` sets `sharing = off`.
Exit status: 1 if the bug shows, 0 if not, 2 if the set-up failed.
"""

import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

CLIENT_COUNT = 6
ROWS_PER_MONTH = 3_000_000
FILTERED_SQL = (
    "SELECT depot_id, count(*), sum(amount) FROM events "
    "WHERE code::int <> 0 AND year * 100 + month <> 202601 GROUP BY 1 ORDER BY 1"
)
ALL_MONTHS_SQL = "SELECT depot_id, count(code), sum(amount) FROM events GROUP BY 1 ORDER BY 1"


def write_table(directory: Path) -> None:
    connection = duckdb.connect(config={"threads": 2})
    for month in range(1, 9):
        path = directory / "events" / "year=2026" / f"month={month}" / "0.parquet"
        path.parent.mkdir(parents=True)
        code = "'legacy-' || i % 1000" if month == 1 else "(i % 1000)::text"
        connection.execute(
            f"COPY (SELECT i % 7 AS depot_id, {code} AS code, (hash(i) % 1000000000)::bigint AS amount "
            f"FROM range({ROWS_PER_MONTH}) t(i)) TO '{path}'"
        )


def run_client(
    cluster: Cluster, index: int, expected: dict[str, list], options: str, seconds: int
) -> Counter[str]:
    outcomes: Counter[str] = Counter()
    deadline, rng = time.monotonic() + seconds, random.Random(index)
    with cluster.connect(f"user{index}", options=options) as connection:
        while time.monotonic() < deadline:
            sql = rng.choice(list(expected))
            try:
                outcomes[
                    "equal" if connection.execute(sql).fetchall() == expected[sql] else "different rows"
                ] += 1
            except psycopg.Error as error:
                outcomes[f"{error.sqlstate} {str(error).partition(': ')[0]}"] += 1
    return outcomes


def main() -> int:
    loads = [("default settings", "", 20), ("force_group_size = 3", "-cforce_group_size=3", 4)]
    if "--control" in sys.argv:
        loads = [("sharing = off", "-csharing=off", 20)]
    print("expected: every run of a query equals its result on the idle cluster")
    has_difference = False
    with tempfile.TemporaryDirectory() as directory:
        write_table(Path(directory, "data"))
        config = ClusterConfig(data=Path(directory, "data"), worker_count=2, thread_count=1)
        with (
            Cluster(config, Path(directory, "state")) as cluster,
            ThreadPoolExecutor(CLIENT_COUNT) as executor,
        ):
            expected = {sql: cluster.fetch_rows(sql) for sql in (FILTERED_SQL, ALL_MONTHS_SQL)}
            for label, options, seconds in loads:
                futures = [
                    executor.submit(run_client, cluster, index, expected, options, seconds)
                    for index in range(CLIENT_COUNT)
                ]
                outcomes = sum((future.result() for future in futures), Counter())
                print(f"got, with {label}: {dict(outcomes)}")
                has_difference |= set(outcomes) != {"equal"}
    return int(has_difference)


if __name__ == "__main__":
    sys.exit(main())
