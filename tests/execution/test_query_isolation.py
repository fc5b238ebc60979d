"""Large queries finish, or are refused at once, and neither stall nor fail the others."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig, SupervisedCluster
from harness.process import find_free_port, get_binary_path
from harness.reference import assert_matches_duckdb, connect_duckdb
from harness.session import raises_sqlstate

TABLES = {
    "numbers": "SELECT i id, (hash(i) % 5000)::bigint k FROM range(50000) t(i)",
    "words": "SELECT i id, i % 4 g, md5(i::text) s FROM range(260000) t(i)",
    "one_long_value": """
        SELECT i id, i % 100 g, CASE WHEN i = 25000 THEN repeat('x', 4000000) ELSE md5(i::text) END s
        FROM range(50000) t(i)""",
    "growing_values": "SELECT i id, i % 2 g, repeat(md5(i::text), i * i) s FROM range(150) t(i)",
    "documents": "SELECT i id, repeat(md5(i::text), if(i = 7, 90000, 1)) s FROM range(99) t(i)",
}


def format_joins(count, table="numbers"):
    return " ".join(f"LEFT JOIN {table} t{index} ON t{index}.id = t.k + {index}" for index in range(count))


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    data = tmp_path_factory.mktemp("tables")
    for name, sql in TABLES.items():
        duckdb.execute(f"COPY ({sql}) TO '{data / name}.parquet'")
    return ClusterConfig(data=data, worker_count=1)


@pytest.fixture(scope="module")
def reference(config):
    return connect_duckdb(config.data)


@pytest.fixture(scope="module")
def cluster(config, tmp_path_factory):
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.workers[0].require_running()
        cluster.check_memory_cap()
        cluster.wait_until_released()


def test_long_pipelines_run_at_once(cluster):
    sql = f"SELECT count(*), sum(t69.id - t0.id) FROM numbers t {format_joins(70)}"
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(cluster.fetch_rows, [sql] * 3)) == [[(50000, 69 * 50000)]] * 3


def test_pipeline_of_joins_with_long_build_rows(cluster, reference):
    lengths = " + ".join(f"length(t{index}.s || t.id)" for index in range(10))
    sql = f"SELECT sum({lengths}) FROM numbers t {format_joins(10, 'documents')} WHERE t.id < 5000"
    assert_matches_duckdb(cluster, reference, sql)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT t69.id - t0.id d FROM (SELECT k FROM numbers LIMIT 12345) t {}",
        "SELECT t69.id - t0.id d FROM numbers t {} LIMIT 12345",
    ],
)
def test_limit_in_a_long_pipeline_keeps_its_rows(cluster, template):
    sql = f"SELECT count(*), min(d), max(d) FROM ({template.format(format_joins(70))}) t"
    assert cluster.fetch_rows(sql) == [(12345, 69, 69)]


def test_long_pipeline_keeps_the_order_of_a_sort(cluster):
    sql = "SELECT id, s FROM words ORDER BY id"
    for index in range(20):
        sql = f"SELECT * FROM ({sql} OFFSET 1) t WHERE s <> '{index}'"
    assert [row[0] for row in cluster.fetch_rows(sql)] == list(range(20, 260000))


def test_page_that_can_never_fit_is_refused_without_a_wait(tmp_path):
    def write_page(name, byte_count):
        row_count = byte_count // 8
        schema = pa.schema([pa.field("v", pa.int64(), nullable=False)])
        pq.write_table(
            pa.table([pa.repeat(1, row_count)], schema=schema),
            data / f"{name}.parquet",
            compression="gzip",
            compression_level=1,
            use_dictionary=False,
            data_page_size=1 << 30,
            max_rows_per_page=row_count,
            row_group_size=row_count,
        )

    data = tmp_path / "data"
    data.mkdir()
    config = ClusterConfig(data=data, worker_count=1, thread_count=1, memory_cap_bytes=120_000_000)
    with Cluster(config, tmp_path) as cluster:
        # Each refusal tells by how much its page is too large. The second corrects for the compressed size.
        largest_bytes = 80_000_000
        for name in ["first", "second"]:
            write_page(name, largest_bytes + 1_000_000)
            with pytest.raises(psycopg.errors.OutOfMemory) as raised:
                cluster.fetch_rows(f"SELECT sum(v) FROM {name}")
            needed_bytes, max_bytes = map(
                int, re.search(r"needs (\d+) .* has (\d+)", str(raised.value)).groups()
            )
            largest_bytes += 1_000_000 - (needed_bytes - max_bytes)
        write_page("largest", largest_bytes - 40_000)
        assert cluster.fetch_value("SELECT sum(v) FROM largest") == (largest_bytes - 40_000) // 8
        write_page("larger", largest_bytes + 40_000)
        with raises_sqlstate("53200", "but the worker has"):
            cluster.fetch_rows("SELECT sum(v) FROM larger")


@pytest.mark.parametrize(
    ("table", "calls"),
    [
        ("one_long_value", ["lag(s)", "lead(s)", "lag(s, 2)", "lead(s, 2)"]),
        ("one_long_value", [f"lag(s, {offset}, 'none')" for offset in range(1, 21)]),
        ("growing_values", ["max(s)", "lag(s, 9, s)", "first_value(s)", "lead(s)", "sum(id)"]),
    ],
)
def test_window_over_long_values(cluster, reference, table, calls):
    digests = ", ".join(f"md5(({call} OVER (PARTITION BY g ORDER BY id))::text)" for call in calls)
    assert_matches_duckdb(cluster, reference, f"SELECT id, md5(concat({digests})) FROM {table}")


@pytest.mark.parametrize(
    ("length", "orders"), [(15, ["s"] * 7), (1, ["s"] * 12), (4, ["s", "id", "id DESC"] * 8)]
)
def test_several_long_concatenations(cluster, reference, length, orders):
    calls = [
        f"md5(string_agg(s, '{chr(65 + index)}' ORDER BY {order}))" for index, order in enumerate(orders)
    ]
    rows = f"SELECT id, g, left(s, {length}) s FROM words"
    assert_matches_duckdb(cluster, reference, f"SELECT g, {', '.join(calls)} FROM ({rows}) t GROUP BY g")


@pytest.mark.parametrize("options", [[], ["--query-spill-quota=0", "--input-cache-size=1GB"]])
def test_worker_refuses_to_spill_to_memory(options):
    with TemporaryDirectory(dir="/dev/shm") as directory:
        arguments = [f"--coordinator=127.0.0.1:{find_free_port()}", "--memory-cap=200MB", "--threads=1"]
        command = [get_binary_path("plimsoll-worker"), *arguments, f"--spill-dir={directory}/spill", *options]
        result = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False)
    assert result.returncode != 0
    assert "is on tmpfs" in result.stderr


def test_cluster_with_its_state_in_memory_spills_to_a_disk(config):
    with (
        TemporaryDirectory(dir="/dev/shm") as directory,
        SupervisedCluster(config, Path(directory)) as cluster,
    ):
        assert cluster.fetch_value("SELECT max(k - k) FROM numbers") == 0
        [pid] = cluster.list_worker_pids()
        assert "/var/tmp" in Path(f"/proc/{pid}/cmdline").read_text().split("\0")
