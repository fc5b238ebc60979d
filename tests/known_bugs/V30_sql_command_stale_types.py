"""`plimsoll sql --format parquet` writes a value that the relation never had if it is replaced during the command.

The command takes the types from a Describe, runs the text again as a simple query, and casts its rows to those types.
The view here is 1 as numeric(10, 0), or 1.75 as numeric(10, 2); the file gets 2.

Exit status: 1 if a file has another value, 0 if none has, 2 if the set-up failed. `--control` gives both one type.
"""

import sys
import tempfile
import threading
import time
from collections import Counter
from decimal import Decimal
from pathlib import Path

import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll

DURATION_SECONDS = 20


def main() -> int:
    first_type = "numeric(10, 2)" if "--control" in sys.argv else "numeric(10, 0)"
    values = [f"1::{first_type}", "1.75::numeric(10, 2)"]
    definitions = [f"CREATE OR REPLACE VIEW rates AS SELECT {value} AS rate" for value in values]
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        cluster.execute(definitions[0])
        deadline, output, counts = time.monotonic() + DURATION_SECONDS, Path(name, "rates.parquet"), Counter()

        def replace_view() -> None:
            with cluster.connect() as connection:
                while time.monotonic() < deadline:
                    for sql in definitions:
                        connection.execute(sql)
                        time.sleep(0.02)

        thread = threading.Thread(target=replace_view)
        thread.start()
        while time.monotonic() < deadline:
            arguments = [
                "sql",
                f"--port={cluster.port}",
                "--format=parquet",
                f"--output={output}",
                "TABLE rates",
            ]
            if run_plimsoll(*arguments, check=False).returncode == 0:
                counts[pq.read_table(output)["rate"][0].as_py()] += 1
        thread.join()
    print(f"expected only 1 and 1.75, got these values and counts: {dict(counts)}")
    return 2 if not counts else 1 if set(counts) - {Decimal(1), Decimal("1.75")} else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
