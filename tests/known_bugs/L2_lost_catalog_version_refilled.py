"""A second coordinator reuses the number of a lost catalog version, and nobody notices the loss.

Coordinator 0 confirms a table and then a view. The store loses the table's catalog version, which is not the newest, and which
coordinator 1 has not read yet (it polls once a second; a pause of a fraction of a second makes that certain).
docs/store.md: a coordinator that had read it notices within a minute, fails with XX001, and collects nothing.

    --control   lets coordinator 1 read the version before it is lost
"""

import sys
import tempfile
import time
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig, Endpoint

DETECTION_TIMEOUT_SECONDS = 70


def run_statement(endpoint: Endpoint, sql: str) -> str:
    with endpoint.connect() as connection:
        try:
            cursor = connection.execute(sql)
        except psycopg.Error as error:
            return f"{error.sqlstate} {str(error)[:70]}"
        return str(cursor.fetchall() if cursor.description else cursor.statusmessage)


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name), 2) as cluster:
        store, (first, second) = Path(name) / "store", cluster.coordinators
        time.sleep(1)
        second.pause()
        first.execute("CREATE TABLE totals AS SELECT n FROM generate_series(1, 1000) n")
        version_path = max((store / "catalog").iterdir())
        first.execute("CREATE VIEW first_view AS SELECT 1 AS n")
        if "--control" in sys.argv:
            second.resume()
            time.sleep(2)
        version_path.unlink()
        second.resume()
        print(
            "coordinator 1: CREATE VIEW:", run_statement(second, "CREATE VIEW second_view AS SELECT 2 AS n")
        )
        time.sleep(DETECTION_TIMEOUT_SECONDS)
        file_count = len(list((store / "tables").rglob("*.parquet")))
        outcomes = [
            run_statement(coordinator, "SELECT count(*) FROM totals") for coordinator in (first, second)
        ]
        print(
            "expected: the files of totals stay, and each coordinator returns 1000 or reports the lost transaction"
        )
        print(f"got: {file_count} files; coordinator 0: {outcomes[0]}; coordinator 1: {outcomes[1]}")
        for index, coordinator in enumerate(cluster.coordinators):
            is_loss_logged = "has lost the committed transaction" in coordinator.read_log()
            names = run_statement(coordinator, "SELECT name FROM system.relations ORDER BY 1")
            print(f"coordinator {index}: logged the loss: {is_loss_logged}; relations: {names}")
        is_correct = all(outcome == "[(1000,)]" or outcome.startswith("XX001") for outcome in outcomes)
        return int(file_count == 0 or not is_correct)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
