"""`plimsoll sql` ignores Ctrl-C in a script of short statements: it runs all the rest, and exits with status 0.

Exit status: 1 if a script ran to its end after SIGINT, 0 if each stopped, 2 if the set-up failed.
`--control` sends the signal while a long query runs.
"""

import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig
from harness.process import get_binary_path

VIEW_COUNT = 300
RUN_COUNT = 3
TABLE_SQL = """
CREATE TABLE numbers AS SELECT (high * 1000 + low)::bigint AS value
FROM generate_series(0, 299) AS h(high), generate_series(0, 999) AS l(low)"""
LONG_QUERY = "SELECT count(*) FROM numbers a, numbers b WHERE (a.value * b.value) % 1000003 = 17;"


def main() -> int:
    is_control, ignored_count = "--control" in sys.argv, 0
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        cluster.execute(TABLE_SQL)
        for _ in range(RUN_COUNT):
            cluster.execute(
                "".join(f"CREATE OR REPLACE VIEW v{index} AS SELECT 1;" for index in range(VIEW_COUNT))
            )
            statements = [f"DROP VIEW v{index};" for index in range(VIEW_COUNT)]
            statements[5:5] = [LONG_QUERY] if is_control else []
            command = [get_binary_path("plimsoll"), "sql", f"--port={cluster.port}", "".join(statements)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
                for _ in range(5):
                    process.stderr.readline()
                time.sleep(0.5 if is_control else 0.005)
                process.send_signal(signal.SIGINT)
                process.communicate(timeout=60)
            remaining_count = cluster.fetch_value("SELECT count(*) FROM system.relations WHERE kind = 'view'")
            is_stopped = process.returncode != 0 and remaining_count > 0
            ignored_count += not is_stopped
            print(
                f"{'ok' if is_stopped else 'IGNORED'}: expected a status other than 0 and most of {VIEW_COUNT} views "
                f"left, got status {process.returncode} and {remaining_count} views"
            )
    return 1 if ignored_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
