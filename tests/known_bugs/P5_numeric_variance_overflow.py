"""The variance of a `numeric` column fails with 22003 if the square of one value needs more than 38 digits.

The result is `double precision`, and is small. With `--control` the values are 100 times smaller.
Exit status: 1 while the bug shows, 0 if all answers are right, 2 if the set-up failed.
"""

import math
import statistics
import sys
import tempfile
import traceback
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig

CASES = {
    "amount": (pa.decimal128(38, 9), 12_000_000_000),
    "total": (pa.decimal128(20, 4), 2 * 10**15),
    "token": (pa.uint64(), 18 * 10**18),
}


def main() -> int:
    divisor, failure_count = 100 if "--control" in sys.argv else 1, 0
    values = {
        name: [base // divisor + 1000 * index for index in range(100)] for name, (_, base) in CASES.items()
    }
    columns = {
        name: pa.array(
            map(Decimal, values[name]) if pa.types.is_decimal(data_type) else values[name], data_type
        )
        for name, (data_type, _) in CASES.items()
    }
    with tempfile.TemporaryDirectory() as directory_name:
        data_directory = Path(directory_name) / "data"
        data_directory.mkdir()
        pq.write_table(pa.table(columns), data_directory / "invoices.parquet")
        with Cluster(ClusterConfig(data=data_directory), Path(directory_name) / "state") as cluster:
            for name in CASES:
                sql = f"SELECT stddev({name}) FROM invoices"
                expected = math.sqrt(statistics.variance(map(Fraction, values[name])))
                try:
                    actual = cluster.fetch_value(sql)
                    is_right = math.isclose(actual, expected, rel_tol=1e-12)
                except psycopg.DataError as error:
                    actual, is_right = f"{error.sqlstate} {error}", False
                failure_count += not is_right
                print(f"{'ok' if is_right else 'WRONG'}: {sql}\n  expected {expected}\n  got      {actual}")
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        status = main()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
