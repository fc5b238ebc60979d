"""Partition values of a declared or file-given type are parsed by Arrow's cast, which differs from SQL's.

Exit status: 1 if a case differs, 0 if all pass, 2 if the set-up failed.
`--control` uses directory names on which both casts agree.
"""

import datetime
import sys
import tempfile
import traceback
import zoneinfo
from pathlib import Path
from urllib.parse import quote

import polars
import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster, ClusterConfig

IS_CONTROL = "--control" in sys.argv
ZONE = "Europe/Berlin"
# Table name, declared type, directory values, control values, expected text of the values, whether an error also passes.
DIRECTORY_CASES = [
    # Spark writes a timestamp partition in the session's zone, without an offset.
    (
        "local_hour",
        "timestamptz",
        ["2024-01-01 00:00:00"],
        ["2024-01-01 00:00:00+01:00"],
        ["2024-01-01 00:00:00+01"],
        False,
    ),
    ("compact_time", "time", ["093000"], ["09:30:00"], ["09:30:00"], True),
    ("fine_rate", "numeric", ["0.12345678901234567"], ["0.1234567890123456"], None, True),
]


def fetch_values(connection, sql):
    try:
        return [value for (value,) in connection.execute(sql)]
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


def compare_values(name, expected, actual, allows_error):
    is_correct = actual == expected or (allows_error and isinstance(actual, str))
    print(
        f"{'pass' if is_correct else 'FAIL'} {name}: expected {expected}{' or an error' * allows_error}, got {actual}"
    )
    return is_correct


def run_cases(directory):
    data = directory / "data"
    data.mkdir()
    zone = zoneinfo.ZoneInfo("UTC" if IS_CONTROL else ZONE)
    midnights = [datetime.datetime(2024, 1, day, tzinfo=zone) for day in (1, 2, 2)]
    # The directories are `day=2024-01-01 00:00:00.000000+01:00`, percent-encoded.
    polars.DataFrame({"id": [1, 2, 3], "day": midnights}).write_parquet(data / "daily", partition_by="day")
    step = 1000 if IS_CONTROL else 1
    ticks = pyarrow.array(
        [1_700_000_000_123_456_000 + step * index for index in (1, 2)], pyarrow.timestamp("ns")
    )
    polars.from_arrow(pyarrow.table({"id": [1, 2], "tick": ticks})).write_parquet(
        data / "ticks", partition_by="tick"
    )
    for name, _, values, control_values, _, _ in DIRECTORY_CASES:
        for value in control_values if IS_CONTROL else values:
            partition = data / name / f"key={quote(value, safe=' ')}"
            partition.mkdir(parents=True)
            pyarrow.parquet.write_table(pyarrow.table({"id": [1]}), partition / "part.parquet")

    with Cluster(ClusterConfig(data=data, worker_count=1), directory / "state") as cluster:
        connection = cluster.connect()
        connection.execute(f"SET TIME ZONE '{ZONE}'")
        connection.execute(f"CREATE EXTERNAL TABLE days (id bigint, day date) LOCATION '{data}/daily'")
        results = [
            compare_values(
                "date with an offset",
                ["2024-01-01", "2024-01-02", "2024-01-02"],
                fetch_values(connection, "SELECT day::text FROM days ORDER BY id"),
                True,
            ),
            compare_values(
                "filter on that date",
                [2],
                fetch_values(connection, "SELECT count(*) FROM days WHERE day = '2024-01-02'"),
                True,
            ),
            compare_values(
                "nanoseconds, no declaration",
                [2],
                fetch_values(connection, "SELECT count(DISTINCT tick) FROM ticks"),
                True,
            ),
        ]
        for name, data_type, values, control_values, expected, allows_error in DIRECTORY_CASES:
            connection.execute(
                f"CREATE EXTERNAL TABLE declared_{name} PARTITIONED BY (key {data_type}) LOCATION '{data}/{name}'"
            )
            actual = fetch_values(connection, f"SELECT key::text FROM declared_{name}")
            results.append(
                compare_values(
                    name, expected or (control_values if IS_CONTROL else values), actual, allows_error
                )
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
