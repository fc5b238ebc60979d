"""Aggregates without keys, which reduce each batch to one row."""

import random
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig

ROW_COUNT = 30_000


def test_totals_are_exact_at_the_limits_of_each_type(tmp_path):
    rng, columns = random.Random(0), {}
    types = [
        (pa.int16(), 15),
        (pa.int32(), 31),
        (pa.int64(), 63),
        (pa.decimal128(25), 63),
        (pa.decimal128(25), 64),
    ]
    for data_type, bit_count in types:
        values = [-(2**bit_count), 2**bit_count - 1, -1, 7]
        for candidates in (values, values[:1], [*values, None], [values[1], None], [None]):
            convert = Decimal if pa.types.is_decimal(data_type) else int
            drawn = rng.choices([value and convert(value) for value in candidates], k=ROW_COUNT)
            columns[f"c{len(columns)}"] = pa.array(drawn, data_type)
    (tmp_path / "data").mkdir()
    pq.write_table(pa.table(columns), tmp_path / "data/t.parquet", row_group_size=9901)
    config = ClusterConfig(tmp_path / "data", worker_arguments=["--refusal-probability=0.3"])
    with Cluster(config, tmp_path / "state") as cluster:
        for name, column in columns.items():
            present = [int(value) for value in column.drop_null().to_pylist()]
            expected = (sum(present), min(present), max(present)) if present else (None,) * 3
            sql = f"SELECT count(*), count({name}), sum({name}), min({name}), max({name}) FROM t"
            assert cluster.fetch_rows(sql) == [(ROW_COUNT, len(present), *expected)], name
