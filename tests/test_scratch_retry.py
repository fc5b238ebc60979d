"""An admitted query that needs much scratch spills, waits or is retried, unless it can never fit."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from memory_fuzz.runner import AUDIT_ARGUMENT

PAGE_ROW_COUNT = 98_000


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tables")
    duckdb.execute(
        f"COPY (SELECT id, md5(id::text) AS label FROM range(1000000) t(id)) TO '{directory}/items.parquet'"
    )
    for name, row_count in [("pages", PAGE_ROW_COUNT), ("huge_pages", 2 * PAGE_ROW_COUNT)]:
        pq.write_table(
            pa.table({"body": [f"{index:08}" * 125 for index in range(row_count)]}),
            directory / f"{name}.parquet",
            compression="gzip",
            use_dictionary=False,
            data_page_size=1 << 30,
            max_rows_per_page=row_count,
        )
    return directory


@pytest.mark.parametrize("row_count", [2, 12])
def test_long_states_of_one_group_merge_without_a_reservation(tables, tmp_path, row_count):
    maximums = ", ".join(
        f"length(max(CASE WHEN id / 3 % 2 = {index} THEN repeat(label, 90000 + id::int) ELSE '' END))"
        for index in range(2)
    )
    sql = f"SELECT id % 3, {maximums} FROM items WHERE id < {3 * row_count} GROUP BY 1 ORDER BY 1"
    expected = duckdb.execute(
        sql.replace("id / 3", "id // 3").replace("items", f"'{tables}/items.parquet'")
    ).fetchall()
    config = ClusterConfig(
        data=tables, worker_count=1, worker_arguments=["--refusal-probability=1", AUDIT_ARGUMENT]
    )
    with Cluster(config, tmp_path) as cluster:
        assert cluster.fetch_rows(sql) == expected


@pytest.mark.parametrize("join", ["JOIN", "FULL JOIN"])
def test_long_strings_in_a_join_condition_on_a_full_pool(tables, tmp_path, join):
    sql = f"""SELECT count(*) FROM items a {join} items b ON a.id = b.id
        AND length(repeat(a.label || b.label, CASE WHEN a.id % 1000 = 0 THEN 100000 ELSE 1 END)) > 0"""
    config = ClusterConfig(data=tables, worker_count=1, thread_count=8, worker_arguments=[AUDIT_ARGUMENT])
    with Cluster(config, tmp_path) as cluster:
        assert cluster.fetch_value(sql) == 1_000_000


def test_queries_whose_minimums_exclude_each_others_scratch_run_in_turn(tables, tmp_path):
    """Each has a minimum of about 10 MB, and its last scan needs about 102 MB of scratch."""
    branches = " ".join(f"WHEN length(label) + {index} = 0 THEN {index}" for index in range(2000))
    sql = f"""SELECT sum(length(body) + n + m) FROM pages,
        (SELECT count(*) n FROM items WHERE md5(repeat(label, 30)) <> '') a,
        (SELECT sum(CASE {branches} ELSE 1 END) m FROM items WHERE id < 10) b"""
    with (
        Cluster(ClusterConfig(data=tables, worker_count=1), tmp_path) as cluster,
        ThreadPoolExecutor(3) as executor,
    ):
        assert list(executor.map(cluster.fetch_value, [sql] * 3)) == [PAGE_ROW_COUNT * 1_001_010] * 3


def test_a_page_that_can_never_fit_is_not_retried(tables, tmp_path):
    sql = "SELECT max(length(body)) FROM huge_pages"
    with Cluster(ClusterConfig(data=tables, worker_count=1), tmp_path) as cluster:
        with raises_sqlstate("53200", "but the worker has"):
            cluster.execute(sql)
        assert cluster.fetch_value(f"SELECT attempt_count FROM system.queries WHERE sql = '{sql}'") == 1
