"""A cancelled statement must release its reservations within 30 s, also during one long regular expression.

A search is linear in its text, but cannot be interrupted. Here 8 MB meet about a thousand active states.
`--control` has a text of 32 kB.
"""

import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster, ClusterConfig

IS_DETERMINISTIC = False
PATTERN = "[0-7]" + "[0-f]{250}" * 7 + "[g-z]"
RESERVED_SQL = "SELECT sum(reserved_bytes) FROM system.workers"


def run_case(directory: Path) -> int:
    (directory / "data").mkdir()
    rows = f"range({1000 if '--control' in sys.argv else 250_000}) t(id)"
    duckdb.execute(
        f"COPY (SELECT string_agg(md5(id::text), '') body FROM {rows}) TO '{directory}/data/notes.parquet'"
    )
    config = ClusterConfig(data=directory / "data", worker_count=1, memory_cap_bytes=1_000_000_000)
    with Cluster(config, directory) as cluster:
        with (
            cluster.connect(options="-cstatement_timeout=3s") as connection,
            suppress(psycopg.errors.QueryCanceled),
        ):
            connection.execute(f"SELECT count(*) FROM notes WHERE body ~ '{PATTERN}'")
        deadline = time.monotonic() + 30
        while (reserved_bytes := cluster.fetch_value(RESERVED_SQL)) and time.monotonic() < deadline:
            time.sleep(0.5)
        print(f"reserved bytes 30 s after the cancellation: expected 0, got {reserved_bytes}")
        return int(reserved_bytes > 0)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            status = run_case(Path(name))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
