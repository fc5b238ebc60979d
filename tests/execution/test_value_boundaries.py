"""Seeded columns that start in a narrow range and later cross a power of two, compared with DuckDB.

Operators and pages choose a layout from the values of early batches. Each column here outgrows that layout,
as an aggregate's argument, a group key, a join key, a sort key and a payload.
"""

import random
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows, connect_duckdb

ROW_COUNT = 60_000
NARROW_ROW_COUNT = 40_000
BOUNDARY_BITS = [7, 8, 15, 16, 24, 31, 32, 53, 60, 62, 63, 64, 96, 126]
# Each type with its least and greatest integer, and the conversion of an integer to a value.
TYPES = {
    "int8": (pa.int8(), -(2**7), 2**7 - 1, int),
    "int16": (pa.int16(), -(2**15), 2**15 - 1, int),
    "int32": (pa.int32(), -(2**31), 2**31 - 1, int),
    "int64": (pa.int64(), -(2**63), 2**63 - 1, int),
    "uint32": (pa.uint32(), 0, 2**32 - 1, int),
    "uint64": (pa.uint64(), 0, 2**64 - 1, int),
    "decimal18": (pa.decimal128(18, 2), 1 - 10**18, 10**18 - 1, lambda value: Decimal(f"{value}e-2")),
    "decimal38": (pa.decimal128(38, 10), 1 - 10**38, 10**38 - 1, lambda value: Decimal(f"{value}e-10")),
    "float32": (pa.float32(), -(2**25), 2**25, float),
    "float64": (pa.float64(), -(2**65), 2**65, float),
    "date": (pa.date32(), -(2**17), 2**17, int),
    "time": (pa.time64("us"), 0, 2**33, int),
    "timestamp": (pa.timestamp("us"), -(2**54), 2**54, int),
    "interval": (pa.timestamp("us"), -(2**54), 2**54, int),
    "text": (pa.string(), 0, 2**127, str),
    "bytes": (pa.binary(), 0, 2**127, lambda value: value.to_bytes(value.bit_length() // 8 + 1)),
}
QUERIES = [
    # Each aggregate has its own query, since one that rejects a batch replaces the layout of all.
    "SELECT max(v) FROM {table}",
    "SELECT id % 3, min(v) FROM {table} GROUP BY 1",
    "SELECT v, count(*), sum(id) FROM {table} GROUP BY v HAVING min(id) % 97 = 0 OR count(v) = 0",
    """SELECT count(*), sum(a.id % 1000 * b.id), min(a.v), max(b.v) FROM {table} a
        JOIN (SELECT v, max(id) AS id FROM {table} GROUP BY v) b ON a.v = b.v""",
    "SELECT count(*), sum(id) FROM {table} WHERE v IN (SELECT v FROM {table} WHERE id % 50 = 0)",
    """SELECT a.id, a.v, b.v FROM {table} a JOIN {table} b ON a.id = b.id + 20000
        WHERE (a.id + b.id) % 499 = 0""",
    """SELECT * FROM (SELECT id, v, row_number() OVER (ORDER BY v DESC, id) AS position,
        max(v) OVER (ORDER BY id ROWS 2 PRECEDING) FROM {table}) s WHERE position % 499 = 1""",
    "SELECT id, v FROM {table} ORDER BY v, id LIMIT 20",
]
SUM_QUERY = "SELECT id % 3, sum(v) FROM {table} GROUP BY 1"


def draw_column(rng, type_name, boundary, starts_near_boundary):
    """Return integers that stay short of `boundary` in the first rows, and then pass it or reach a limit."""
    data_type, least, greatest, convert = TYPES[type_name]
    sign = 1 if boundary > 0 else -1
    span = min(abs(boundary) // 4, 2 ** rng.choice([3, 9, 20, 40]))
    start = boundary - 2 * sign * span if starts_near_boundary else 0
    narrow = [start + sign * rng.randrange(span) for _ in range(2000)]
    wide = [boundary + offset for offset in [-1, 0, 1, *(rng.randint(-span, span) for _ in range(1996))]]
    values = [convert(min(max(value, least), greatest)) for value in narrow + wide]
    indexes = rng.choices(range(2000), k=NARROW_ROW_COUNT)
    indexes += rng.choices(range(len(values)), k=ROW_COUNT - NARROW_ROW_COUNT)
    # NULLs change a layout too, so they either are there from the start or come after the boundary.
    for row in range(rng.choice([0, ROW_COUNT - 1000]), ROW_COUNT, 101):
        indexes[row] = len(values)
    return pa.array([*values, None], data_type).take(indexes)


@pytest.mark.parametrize("type_name", TYPES)
def test_column_that_crosses_a_boundary(type_name, tmp_path):
    rng = random.Random(type_name)
    _, least, greatest, _ = TYPES[type_name]
    boundaries = [sign * 2**bits for bits in BOUNDARY_BITS for sign in (1, -1)]
    cases = [
        (boundary, starts_near_boundary)
        for boundary in boundaries
        if least <= boundary <= greatest + 1
        for starts_near_boundary in ([True, False] if abs(boundary) >= 2**63 else [rng.random() < 0.5])
    ]
    data = tmp_path / "data"
    data.mkdir()
    for index, case in enumerate(cases):
        columns = {"id": range(ROW_COUNT), "v": draw_column(rng, type_name, *case)}
        pq.write_table(pa.table(columns), data / f"t{index}.parquet", use_dictionary=index % 2 == 0)
    reference = connect_duckdb(data)
    reference.execute("SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'")
    value = "TIMESTAMP '1970-01-01' - v" if type_name == "interval" else "v"
    with Cluster(ClusterConfig(data=data), tmp_path / "state") as cluster, cluster.connect() as connection:
        for index, (boundary, _) in enumerate(cases):
            # DuckDB rounds each step of a sum of floats.
            has_exact_sum = abs(boundary) < 2 ** (33 if "float" in type_name else 100)
            is_summed = has_exact_sum and type_name.rstrip("0123456789") in (
                "int",
                "uint",
                "decimal",
                "float",
            )
            for sql in QUERIES + [SUM_QUERY] * is_summed:
                sql = sql.format(table=f"(SELECT id, {value} AS v FROM t{index})")
                expected = reference.execute(sql).fetchall()
                # Tables this small have a partial aggregation and exchanges only if those are forced.
                for distribution in ("off", "hash"):
                    connection.execute(f"SET force_distribution = {distribution}")
                    assert_same_rows(connection.execute(sql).fetchall(), expected)


def test_time_at_the_limit_of_its_width_does_not_wrap(tmp_path):
    """The next lower values mean `-infinity`."""
    data = tmp_path / "data"
    data.mkdir()
    moments, days = pa.array([2 - 2**63], pa.timestamp("us")), pa.array([2 - 2**31], pa.date32())
    pq.write_table(pa.table({"moment": moments, "day": days}), data / "extremes.parquet")
    expressions = [f"date_trunc('{unit}', moment)" for unit in ("second", "hour", "month", "century")]
    expressions += ["moment - INTERVAL '1 day'", "moment - INTERVAL '1 month'", "day - 3", "day::timestamp"]
    with Cluster(ClusterConfig(data=data), tmp_path / "state") as cluster:
        for expression in expressions:
            with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
                cluster.execute(f"SELECT {expression} > '2000-01-01' FROM extremes")
