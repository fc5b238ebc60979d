"""`CREATE TABLE AS` stays within its reservations, and confirms only what can be read back."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product

import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from memory_fuzz.runner import AUDIT_ARGUMENT


def join_terms(template, count):
    return ", ".join(template.format(index) for index in range(count))


LONG_VALUE = "repeat(md5(value::text), {})"
# The columns, the row count, and an aggregate that reads them back.
SHAPES = {
    "long_value_in_each_column": (
        join_terms(f"CASE WHEN value = {{0}} THEN {LONG_VALUE.format(100_000)} END AS c{{0}}", 24),
        24,
        "sum(length(c0)), sum(length(c23))",
    ),
    "largest_rows": (f"{LONG_VALUE.format(250_000)} AS c0", 6, "sum(length(c0)), max(md5(c0))"),
    "values_of_each_size": (f"{LONG_VALUE.format('100 * value::int')} AS c0", 200, "max(md5(c0))"),
    "many_integers": (join_terms("value + {0} AS c{0}", 1600), 6000, "sum(c0), sum(c1599)"),
    # The heap rounds each array of a batch up to nearly twice its size.
    "arrays_of_half_a_page": (join_terms("value + {0} AS c{0}", 230), 40_000, "sum(c0), sum(c229)"),
    "many_strings": (join_terms("(value + {0})::text AS c{0}", 300), 10_000, "max(c0), max(c299)"),
    "wide_decimals": ("value::numeric(38, 2) AS c0, -value::numeric(20) AS c1", 300_000, "sum(c0), min(c1)"),
    "large_dictionaries": (
        "value::int AS c0, (value % 30000)::text AS c1, value::numeric(38, 2) AS c2, value % 2 = 0 AS c3",
        300_000,
        "sum(c0), max(c1), sum(c2), count(*) FILTER (WHERE c3)",
    ),
}


@pytest.mark.parametrize(("shape", "refusal_probability"), [*product(SHAPES, [0, 0.5]), ("wide_decimals", 1)])
def test_table_is_written_within_its_reservations(data, tmp_path, shape, refusal_probability):
    columns, row_count, aggregates = SHAPES[shape]
    sql = f"SELECT {columns} FROM numbers WHERE value < {row_count}"
    arguments = [AUDIT_ARGUMENT, f"--refusal-probability={refusal_probability}"]
    with Cluster(ClusterConfig(data=data, worker_count=1, worker_arguments=arguments), tmp_path) as cluster:
        cluster.execute(f"CREATE TABLE created AS {sql}")
        expected = cluster.fetch_rows(f"SELECT count(*), {aggregates} FROM ({sql}) t")
        assert cluster.fetch_rows(f"SELECT count(*), {aggregates} FROM created") == expected


def test_files_end_before_their_footers_reach_the_limit(data, tmp_path):
    """Each row group adds all the names to the footer, and the constant values add almost nothing."""
    columns = join_terms("0::bigint AS " + "x" * 58 + "{:04}", 1600)
    config = ClusterConfig(data=data, worker_count=1, thread_count=1, memory_cap_bytes=10**9)
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(f"CREATE TABLE created AS SELECT value, {columns} FROM numbers WHERE value < 60000")
        assert cluster.fetch_value("SELECT count(DISTINCT value) FROM created") == 60_000
    footer_sizes = [
        pq.read_metadata(path).serialized_size for path in tmp_path.glob("store/tables/*/*.parquet")
    ]
    assert len(footer_sizes) > 1
    assert max(footer_sizes) < 32 << 20


@pytest.mark.parametrize(
    ("columns", "sqlstate"),
    [("string_agg(md5(value::text), ',') a, string_agg(md5((-value)::text), ',') b", "54000"), ("", "0A000")],
)
def test_unreadable_table_does_not_replace_another(data, tmp_path, columns, sqlstate):
    with Cluster(ClusterConfig(data=data, worker_count=1, memory_cap_bytes=10**9), tmp_path) as cluster:
        cluster.execute("CREATE TABLE created AS SELECT 1 AS one")
        with raises_sqlstate(sqlstate):
            cluster.execute(
                f"CREATE OR REPLACE TABLE created AS SELECT {columns} FROM numbers WHERE value < 200000"
            )
        assert cluster.fetch_rows("TABLE created") == [(1,)]


@pytest.mark.parametrize(
    "value",
    [
        "'-32768'::smallint",
        "'NaN'::real",
        "'-Infinity'::float8",
        "-0.5::numeric(1, 1)",
        "repeat('9', 38)::numeric(38, 0)",
        "'\\x00ff'::bytea",
        "'a'::varchar(3)",
        "''",
        "NULL::date",
        "date '0001-01-01'",
        "time '23:59:59.999999'",
        "timestamp '9999-12-31 23:59:59.999999'",
        "timestamptz '1500-03-01 12:00+02'",
    ],
)
def test_value_is_read_back_unchanged(cluster, value):
    cluster.execute(f"CREATE OR REPLACE TABLE typed AS SELECT {value} AS v")
    with cluster.connect() as connection:
        actual, expected = (connection.execute(sql).pgresult for sql in ["TABLE typed", f"SELECT {value}"])
        assert (actual.get_value(0, 0), actual.ftype(0)) == (expected.get_value(0, 0), expected.ftype(0))


def test_concurrent_exports_of_wide_rows_wait_for_their_memory(cluster):
    columns = join_terms("(value % 7)::smallint AS c{}", 1500)
    sql = f"COPY (SELECT {columns} FROM numbers WHERE value < 75000) TO 'wide/{{}}.parquet'"
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(cluster.execute, map(sql.format, range(3))))
    cluster.execute(f"CREATE EXTERNAL TABLE wide LOCATION '{cluster.state_directory}/store/exports/wide'")
    assert cluster.fetch_value("SELECT count(c1499) FROM wide") == 3 * 75_000
