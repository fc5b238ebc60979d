"""The type of a sampled column without values must not change the values of an unsampled file."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.cluster import Cluster, ClusterConfig


@deterministic_issue
@pytest.mark.parametrize(
    ("null_type", "value", "expected"),
    [(pa.int32(), 5.0, 2.5), (pa.float64(), 5, 2), (pa.float64(), 2**53 + 1, 2**52)],
    ids=["integer_division", "float_division", "large_integer"],
)
def test_null_sample_changes_no_quotient(tmp_path, null_type, value, expected):
    for name, file_count in [("small", 5), ("large", 260)]:
        (directory := tmp_path / "data" / name).mkdir(parents=True)
        for index in range(file_count):
            values = pa.array([value]) if index == 2 else pa.array([None], null_type)
            pq.write_table(pa.table({"x": values}), directory / f"{index:03}.parquet")
    config = ClusterConfig(data=tmp_path / "data", worker_count=1)
    with Cluster(config, tmp_path / "state") as cluster, cluster.connect() as connection:
        assert fetch_rows_or_sqlstate(connection, "SELECT max(x / 2) FROM small") == [(expected,)]
        check_equal(fetch_rows_or_sqlstate(connection, "SELECT max(x / 2) FROM large"), [(expected,)])
