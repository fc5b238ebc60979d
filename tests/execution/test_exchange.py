"""Situations in which other engines' exchanges have run out of memory, deadlocked, leaked or lost rows."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_matches_duckdb, connect_duckdb

ROW_COUNT = 4_000_000
WIDE_ROW_COUNT = 800_000
# Keys of 720 bytes make four workers spill.
WIDE_IDS = f"""
    (SELECT id, concat(repeat('x', 712), 10000000 + id) AS text FROM facts WHERE id < {WIDE_ROW_COUNT})"""
WIDE_JOIN = f"SELECT a.id, b.id AS matched_id FROM {WIDE_IDS} a JOIN {WIDE_IDS} b ON a.text = b.text"
TWO_SHUFFLES = f"""
    SELECT copy_count, count(*), sum(id)
    FROM (SELECT id, count(matched_id) AS copy_count FROM ({WIDE_JOIN}) AS pairs GROUP BY id) AS ids
    GROUP BY copy_count"""
EACH_ID_ONCE = [(1, WIDE_ROW_COUNT, sum(range(WIDE_ROW_COUNT)))]


def write_table(directory, columns):
    """Write 80 files, so that every worker scans some."""
    duckdb.execute(f"""
        COPY (SELECT {columns} FROM range({ROW_COUNT}) AS ids(id))
        TO '{directory}' (FORMAT parquet, ROW_GROUP_SIZE 50000, ROW_GROUPS_PER_FILE 1)""")


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    """Four workers. `id` and `permuted_id` are unique, and the first million values of `key` are 0."""
    data = tmp_path_factory.mktemp("tables")
    columns = f"id, id * 1000003 % {ROW_COUNT} AS permuted_id, greatest(id - 999999, 0) AS key"
    write_table(data / "facts", columns)
    return ClusterConfig(data=data, worker_count=4)


@pytest.fixture(scope="module")
def reference(config):
    return connect_duckdb(config.data)


@pytest.fixture(scope="module")
def constrained_cluster(config, tmp_path_factory):
    config = replace(config, worker_arguments=["--minimum-credit"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.fixture(params=["direct", "relay"])
def routing(request, monkeypatch):
    """Applies to every connection that the test opens."""
    monkeypatch.setenv("PGOPTIONS", f"-cforce_routing={request.param}")
    return request.param


def list_spill_descriptors(cluster, worker):
    spill_directory = (cluster.state_directory / "spill").resolve()
    descriptors = []
    for path in Path(f"/proc/{worker.pid}/fd").iterdir():
        # The worker may close a descriptor after it was listed.
        with contextlib.suppress(FileNotFoundError):
            if path.readlink().is_relative_to(spill_directory):
                descriptors.append(path)
    return descriptors


def wait_until_spilling(cluster):
    """Wait until the running query has moved rows to every worker."""
    wait_until(
        lambda: all(list_spill_descriptors(cluster, worker) for worker in cluster.workers), "all spill"
    )


def get_attempt_count(cluster, sql):
    return dict(cluster.fetch_rows("SELECT sql, attempt_count FROM system.queries"))[sql.strip()]


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT key FROM facts WHERE id < 1500000 ORDER BY key", id="equal-leading-keys"),
        pytest.param(
            "SELECT count(*), sum(a.id - b.key) FROM facts a JOIN facts b ON a.permuted_id = b.id",
            id="self-join",
        ),
        pytest.param(
            """WITH totals AS (SELECT key, sum(permuted_id) AS total FROM facts GROUP BY key)
               SELECT count(*), sum(a.total - b.key) FROM totals a JOIN totals b ON a.total = b.key""",
            id="cte-on-both-sides",
        ),
        pytest.param(
            """SELECT count(*), sum(a.id), sum(b.id) FROM facts a LEFT JOIN facts b ON a.key = b.permuted_id
               AND a.id IN (SELECT permuted_id FROM facts WHERE key = 0)""",
            id="subquery-in-skewed-join-condition",
        ),
    ],
)
def test_query_finishes_with_minimum_credit(constrained_cluster, reference, sql, routing):
    assert_matches_duckdb(constrained_cluster, reference, sql, ordered="ORDER BY" in sql)
    assert get_attempt_count(constrained_cluster, sql) == 1
    constrained_cluster.wait_until_released()


def test_routing_setting_decides_on_relays(constrained_cluster, routing):
    plan = str(constrained_cluster.fetch_rows(f"EXPLAIN {TWO_SHUFFLES}"))
    assert ("to one relay in each group" in plan) == (routing == "relay")


def test_limit_over_a_spilled_join_releases_every_descriptor(constrained_cluster, routing):
    cluster = constrained_cluster
    sql = f"{WIDE_JOIN} LIMIT 1"
    [(row_id, matched_id)] = cluster.fetch_rows(sql)
    assert row_id == matched_id
    assert dict(cluster.fetch_rows("SELECT sql, spilled_bytes FROM system.queries"))[sql] > 0
    cluster.wait_until_released()
    wait_until(
        lambda: not any(list_spill_descriptors(cluster, worker) for worker in cluster.workers), "closed", 30
    )


@pytest.mark.parametrize(("pause_seconds", "expected_attempt_count"), [(1.5, 1), (4, 2)])
def test_stalled_receiver_pushes_no_worker_past_its_cap(
    config, tmp_path, routing, pause_seconds, expected_attempt_count
):
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor() as executor:
        # A query waits for a paused worker as long as it had run, so a late pause would cause no retry.
        for remaining_count in reversed(range(5)):
            sql, start_time = (
                TWO_SHUFFLES.replace("SELECT", f"SELECT /* {remaining_count} */", 1),
                time.monotonic(),
            )
            rows = executor.submit(cluster.fetch_rows, sql)
            wait_until_spilling(cluster)
            if expected_attempt_count == 1 or time.monotonic() - start_time < 2.4 or remaining_count == 0:
                break
            assert rows.result() == EACH_ID_ONCE
            cluster.wait_until_released()
        cluster.workers[0].pause()
        time.sleep(1.5)
        assert not rows.done()
        time.sleep(pause_seconds - 1.5)
        cluster.workers[0].resume()
        assert rows.result() == EACH_ID_ONCE
        assert get_attempt_count(cluster, sql) == expected_attempt_count
        cluster.check_memory_cap()


def test_highly_compressed_rows_from_many_senders_stay_under_one_receivers_cap(tmp_path):
    # Each value takes 1 bit on the wire and 8 bytes decoded, 1 GB in all. OFFSET gathers every row.
    columns = ", ".join(f"id >> {bit % 8} & 1 AS bit_{bit}" for bit in range(32))
    (data := tmp_path / "tables").mkdir()
    write_table(data / "bits", columns)
    sql = f"SELECT * FROM bits ORDER BY {', '.join(map(str, range(1, 9)))} OFFSET {ROW_COUNT - 1}"
    with Cluster(ClusterConfig(data=data, worker_count=16, thread_count=1), tmp_path) as cluster:
        assert cluster.fetch_rows(sql) == [(1,) * 32]
        assert get_attempt_count(cluster, sql) == 1
        cluster.check_memory_cap()


def test_retry_after_a_half_read_producer_dies_neither_loses_nor_doubles_rows(config, tmp_path, routing):
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor() as executor:
        rows = executor.submit(cluster.fetch_rows, TWO_SHUFFLES)
        wait_until_spilling(cluster)
        cluster.workers[1].kill()
        assert rows.result() == EACH_ID_ONCE
        assert get_attempt_count(cluster, TWO_SHUFFLES) == 2


def test_workers_release_a_sort_whose_cancellation_never_reaches_them(config, tmp_path):
    sql = f"SELECT id FROM facts ORDER BY repeat('x', CAST(2000 + id / {ROW_COUNT} AS INTEGER))"
    with Cluster(config, tmp_path, coordinator_count=2) as cluster, ThreadPoolExecutor() as executor:
        driver = cluster.coordinators[1]
        with driver.connect() as connection:
            rows = executor.submit(connection.execute, sql)
            wait_until_spilling(cluster)
            driver.pause()
            cancellation = executor.submit(connection.cancel_safe, timeout=120)
            try:
                cluster.wait_until_released()
            finally:
                driver.resume()
            cancellation.result()
            with pytest.raises(psycopg.errors.QueryCanceled):
                rows.result()
