"""SIGTERM fails accepted queries that end well within --shutdown-timeout, for clients that need another round trip.

- Flight SQL: GetFlightInfo succeeds, but the DoGet of its ticket finds the port closed.
- psycopg without autocommit (its default): the session is closed between CREATE TABLE AS and COMMIT.
- pandas.read_sql with SQLAlchemy: the session is closed before its ROLLBACK, and read_sql raises.

Exit status: 1 if a client fails, 0 if none does, 2 if the set-up failed. `--control` sends no signal.
"""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import psycopg
import sqlalchemy
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.wire import build_flight_descriptor

QUERY = "SELECT count(*) AS n FROM numbers a, numbers b WHERE mod(a.value * b.value, 1000003) = 17"
EXPECTED_COUNT = 134


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name), 2) as cluster:
        cluster.execute("CREATE TABLE numbers AS SELECT value FROM generate_series(1, 12000) AS g(value)")
        stopping, remaining = cluster.coordinators

        def query_with_autocommit() -> int:
            return stopping.fetch_value(QUERY)

        def query_with_flight() -> int:
            client = flight.connect(f"grpc://127.0.0.1:{stopping.flight_port}")
            [endpoint] = client.get_flight_info(build_flight_descriptor(QUERY)).endpoints
            return client.do_get(endpoint.ticket).read_all()["n"][0].as_py()

        def query_with_pandas() -> int:
            engine = sqlalchemy.create_engine(
                f"postgresql+psycopg://analyst@127.0.0.1:{stopping.port}/plimsoll"
            )
            return int(pd.read_sql(QUERY, engine)["n"][0])

        def create_table_in_transaction() -> int:
            with psycopg.connect(stopping.get_conninfo()) as connection:
                connection.execute(f"CREATE TABLE counted AS {QUERY}")
            return remaining.fetch_value("SELECT n FROM counted")

        clients = [query_with_autocommit, query_with_flight, query_with_pandas, create_table_in_transaction]
        live_sql = "SELECT count(*) FROM system.queries WHERE state IN ('queued', 'running')"
        with ThreadPoolExecutor(len(clients)) as executor:
            # The pause is shorter than the time after which a worker counts as lost. It only keeps the queries live.
            for worker in cluster.workers:
                worker.pause()
            futures = [executor.submit(client) for client in clients]
            try:
                wait_until(
                    lambda: stopping.fetch_value(live_sql) == len(clients), "all queries are accepted", 8
                )
            finally:
                for worker in cluster.workers:
                    worker.resume()
            if "--control" not in sys.argv:
                stopping.stop()
        failure_count = 0
        for client, future in zip(clients, futures, strict=False):
            actual = repr(future.exception())[:160] if future.exception() else future.result()
            failure_count += actual != EXPECTED_COUNT
            verdict = "ok" if actual == EXPECTED_COUNT else "FAILED"
            print(f"{verdict}: {client.__name__}: expected {EXPECTED_COUNT}, got {actual}")
    return 1 if failure_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
