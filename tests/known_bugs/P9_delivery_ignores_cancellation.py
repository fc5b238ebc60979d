"""Neither Flight SQL's statement_timeout nor CANCEL QUERY stops a statement whose rows are being delivered.

Exit status: 1 if a delivery runs to its end, 0 if each is stopped, 2 if the set-up failed.
`--control` uses the PostgreSQL protocol's statement_timeout and cancel request, which do stop it.
"""

import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psycopg
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.session import watch_query_ids
from harness.wire import build_flight_descriptor

TABLE_SQL = """
CREATE TABLE parcels AS SELECT high * 1000 + low AS id, md5((high * 1000 + low)::text) AS code
FROM generate_series(0, 1999) AS h(high), generate_series(0, 999) AS l(low)"""
ROW_COUNT = 2_000_000
TIMEOUT_SECONDS = 3


def count_flight_rows(cluster: Cluster) -> int:
    client, row_count = flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"), 0
    options = flight.FlightCallOptions(
        headers=[(b"plimsoll-set-statement_timeout", b"%ds" % TIMEOUT_SECONDS)]
    )
    [endpoint] = client.get_flight_info(build_flight_descriptor("TABLE parcels"), options).endpoints
    with suppress(flight.FlightCancelledError):
        for chunk in client.do_get(endpoint.ticket, options):
            time.sleep(0 if row_count else 2 * TIMEOUT_SECONDS)
            row_count += chunk.data.num_rows
    return row_count


def count_copied_rows(cluster: Cluster, stop_method: str) -> int:
    with cluster.connect() as connection:
        query_ids, row_count = watch_query_ids(connection), 0
        if stop_method == "statement_timeout":
            connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        with (
            suppress(psycopg.errors.QueryCanceled),
            connection.cursor().copy("COPY parcels TO STDOUT") as copy,
        ):
            for _ in copy:
                row_count += 1
                if row_count == 1 and stop_method == "statement_timeout":
                    time.sleep(2 * TIMEOUT_SECONDS)
                elif row_count == 1 and stop_method == "cancel request":
                    connection.cancel_safe()
                elif row_count == 1:
                    try:
                        cluster.execute(f"CANCEL QUERY '{query_ids.get_nowait()}'")
                    except psycopg.Error as error:
                        print(f"CANCEL QUERY failed: {error}")
        return row_count


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        cluster.execute(TABLE_SQL)
        if "--control" in sys.argv:
            row_counts = {
                method: count_copied_rows(cluster, method)
                for method in ("statement_timeout", "cancel request")
            }
        else:
            row_counts = {
                "Flight SQL statement_timeout": count_flight_rows(cluster),
                "CANCEL QUERY": count_copied_rows(cluster, "CANCEL QUERY"),
            }
    for method, row_count in row_counts.items():
        verdict = "ok" if row_count < ROW_COUNT else "IGNORED"
        print(f"{verdict}: {method}: expected 57014 before row {ROW_COUNT}, got {row_count} rows")
    return 1 if ROW_COUNT in row_counts.values() else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
