"""Times a MERGE of 3% of the events, against a `route_day` that has no partition cache."""

import argparse
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds
from harness.workload import read_template

# A sixth of the source's rows are new. The others are spread over all files of the table.
SOURCE_SQL = """CREATE OR REPLACE TABLE corrections AS
    SELECT CASE WHEN (parcel_id + depot_id) % 200 = {first} THEN -1 - parcel_id ELSE parcel_id END,
        scanned_at, depot_id, min(event_type) AS event_type, max(dwell_seconds) + 1 AS dwell_seconds
    FROM scan_events WHERE (parcel_id + depot_id) % 200 BETWEEN {first} AND {first} + 5 GROUP BY 1, 2, 3"""
CONDITION = "c.parcel_id = e.parcel_id AND c.scanned_at = e.scanned_at AND c.depot_id = e.depot_id"
MERGE_SQL = f"""MERGE INTO events e USING corrections c ON {CONDITION}
    WHEN MATCHED THEN UPDATE SET dwell_seconds = c.dwell_seconds
    WHEN NOT MATCHED THEN INSERT VALUES (parcel_id, scanned_at, depot_id, event_type, dwell_seconds)"""
TOTALS_SQL = "SELECT count(*), sum(dwell_seconds) FROM events"
EXPECTED_TOTALS_SQL = f"""SELECT count(*), sum(coalesce(c.dwell_seconds, e.dwell_seconds))
    FROM events e FULL JOIN corrections c ON {CONDITION}"""


def measure_statement(cluster: Cluster, sql: str) -> str:
    def sum_cpu_seconds() -> float:
        return sum(read_cpu_seconds(process.pid) for process in cluster.processes)

    with cluster.connect(options="-c partition_cache=off") as connection:
        start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds()
        tag = connection.execute(sql).statusmessage
        seconds, cpu_seconds = time.monotonic() - start_time, sum_cpu_seconds() - start_cpu_seconds
    return f"{tag}: {seconds:.2f} s, {cpu_seconds:.2f} s of CPU"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="the freight data set")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    config = ClusterConfig(data=arguments.data, worker_count=8, thread_count=1)
    with tempfile.TemporaryDirectory() as directory, Cluster(config, Path(directory)) as cluster:
        print(measure_statement(cluster, "CREATE TABLE events AS TABLE scan_events"))
        columns = cluster.fetch_value("""SELECT string_agg(column_name, ', ' ORDER BY ordinal_position)
            FROM information_schema.columns WHERE table_name = 'events'""")
        for index in range(arguments.rounds):
            cluster.execute(SOURCE_SQL.format(first=6 * index))
            expected_totals = cluster.fetch_rows(EXPECTED_TOTALS_SQL)
            print(measure_statement(cluster, read_template("route_day").format(depot_id=7)))
            print(measure_statement(cluster, MERGE_SQL.format(columns=columns)), flush=True)
            if cluster.fetch_rows(TOTALS_SQL) != expected_totals:
                raise SystemExit("the table has wrong totals after the MERGE")
        cluster.check_memory_cap()


if __name__ == "__main__":
    main()
