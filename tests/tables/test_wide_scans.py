"""Row groups whose dictionaries together exceed a worker's memory."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig

ROW_COUNTS = {150: 120_000, 1500: 12_000}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    """Row `r` of column `c{i}` is `r + i`."""
    directory = tmp_path_factory.mktemp("data")
    for column_count, row_count in ROW_COUNTS.items():
        values = pa.array(np.arange(row_count + column_count))
        table = pa.table({f"c{index}": values.slice(index, row_count) for index in range(column_count)})
        pq.write_table(table, directory / f"wide{column_count}.parquet", compression="zstd")
    return directory


@pytest.fixture(scope="module", params=["directory", "s3"])
def cluster(request, data, tmp_path_factory):
    location, environment = data, {}
    if request.param == "s3":
        minio = request.getfixturevalue("minio")
        location, environment = minio.upload_directory(data, "wide"), minio.client_environment
    config = ClusterConfig(data=location, environment=environment, worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.mark.parametrize("column_count", ROW_COUNTS)
def test_all_columns_are_readable(cluster, column_count):
    table, row_count = f"wide{column_count}", ROW_COUNTS[column_count]
    assert cluster.fetch_rows(f"SELECT * FROM {table} LIMIT 1") == [tuple(range(column_count))]

    rows = cluster.fetch_rows(f"SELECT * FROM {table} WHERE c0 % 997 = 5 AND c149 > 200 ORDER BY c0")
    assert rows == [tuple(range(row, row + column_count)) for row in range(1002, row_count, 997)]

    greatest = f"greatest({', '.join(f'c{index}' for index in range(column_count))})"
    total = cluster.fetch_value(f"SELECT sum({greatest}) FROM {table} WHERE {greatest} % 2 = 1")
    assert total == sum(range(column_count - 1, row_count + column_count - 1, 2))
