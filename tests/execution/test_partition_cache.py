"""Recurring keys are shuffled once, and the partition cache never changes an answer."""

import os
import random
import re
import shutil
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig, build_faketime_environment
from harness.process import wait_until
from harness.programs import require_program
from harness.reference import assert_same_rows, connect_duckdb
from harness.session import fetch_with_id
from harness.workload import QUERY_NAMES, VARIANT, draw_query

FILE_COUNT, FILE_ROW_COUNT, KEY_COUNT = 100, 2000, 50_000
JOIN_SQL = "SELECT grade, count(*), sum(amount) FROM facts JOIN keys USING (id) GROUP BY grade"
FORCE = "-cpartition_cache=force -cforce_distribution=hash"


class Usage(NamedTuple):
    shuffled_bytes: int
    partition_cache_read_bytes: int
    attempt_count: int
    shared_with_count: int


def write_facts(directory, index, seed=0):
    """A fifth of the rows have the key 7, and a tenth NULL."""
    rng = np.random.default_rng([index, seed])
    draws = rng.random(FILE_ROW_COUNT)
    ids = np.where(draws < 0.2, 7, rng.integers(0, KEY_COUNT + 1000, FILE_ROW_COUNT))
    columns = {name: rng.integers(0, 1000, FILE_ROW_COUNT) for name in ("amount", "weight")}
    path = directory / f"facts/day={index // 10}/{index}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    table = pa.table(
        {"id": pa.array(ids, mask=draws > 0.9), "day": [index // 10] * FILE_ROW_COUNT, **columns}
    )
    pq.write_table(table, path.with_name(".staged"), row_group_size=1500)
    path.with_name(".staged").replace(path)


@pytest.fixture
def tables(tmp_path):
    directory = tmp_path / "data"
    for index in range(FILE_COUNT):
        write_facts(directory, index)
    ids = np.arange(KEY_COUNT)
    pq.write_table(pa.table({"id": ids, "grade": ids % 5}), directory / "keys.parquet")
    return directory


def start_cluster(data, state_directory, *worker_arguments, coordinator_count=1):
    arguments = ["--reported-speed=1", *worker_arguments]
    config = ClusterConfig(data, worker_count=4, thread_count=1, worker_arguments=arguments)
    return Cluster(config, state_directory, coordinator_count)


@pytest.fixture
def cluster(tables, tmp_path):
    with start_cluster(tables, tmp_path / "state", coordinator_count=2) as cluster:
        wait_for_buckets(cluster, 4)
        yield cluster
        cluster.check_memory_cap()


def wait_for_buckets(cluster, worker_count):
    sql = "SELECT count(*), sum(bucket_count) FROM system.workers WHERE bucket_count > 0"
    for coordinator in cluster.coordinators:
        wait_until(
            lambda endpoint=coordinator: endpoint.fetch_rows(sql) == [(worker_count, 16_384)],
            f"{worker_count} workers share all buckets",
        )


def check_query(cluster, sql=JOIN_SQL, options=FORCE, coordinator_index=0):
    """Compare the result of `sql` with DuckDB's."""
    with cluster.coordinators[coordinator_index].connect(options=options) as connection:
        query_id, rows = fetch_with_id(connection, sql)
        usage_sql = f"SELECT {', '.join(Usage._fields)} FROM system.queries WHERE query_id = '{query_id}'"
        usage = Usage(*connection.execute(usage_sql).fetchone())
    assert_same_rows(rows, connect_duckdb(cluster.config.data).execute(sql).fetchall())
    return usage


def count_fills(cluster, state="finished"):
    def read_count(coordinator):
        with urllib.request.urlopen(f"http://127.0.0.1:{coordinator.http_port}/metrics") as response:
            return int(re.search(rf'cache_fills_total{{state="{state}"}} (\d+)', response.read().decode())[1])

    return sum(map(read_count, cluster.coordinators))


def wait_for_complete_segments(endpoint, segment_count):
    sql = "SELECT count(*) FROM system.partition_cache WHERE complete_column_count > 0"
    wait_until(lambda: endpoint.fetch_value(sql) == segment_count, f"{segment_count} segments are complete")


def wait_for_second_replicas(cluster, segment_count=2):
    sql = "SELECT count(*) FROM system.partition_cache WHERE replica_count >= 2"
    wait_until(
        lambda: cluster.fetch_value(sql) == segment_count, f"{segment_count} segments have two replicas"
    )


def kill_worker(cluster, worker):
    worker.kill()
    wait_until(lambda: worker.pid not in cluster.list_worker_pids(), "the worker is lost")


def check_warm_query(cluster, fill_count=2):
    usage = check_query(cluster)
    assert usage.partition_cache_read_bytes > 0
    assert count_fills(cluster) == fill_count
    return usage


def list_piece_files(cluster, worker_index, table_name):
    """A file's manifest has the table's name, after its length."""
    paths = []
    for path in (cluster.state_directory / f"cache/worker-{worker_index}").rglob("pieces-*"):
        with suppress(FileNotFoundError):
            if bytes([len(table_name)]) + table_name.encode() in path.read_bytes():
                paths.append(path)
    return paths


def test_a_warm_query_shuffles_only_its_groups(cluster):
    uncached = check_query(cluster, options="-cpartition_cache=off -cforce_distribution=hash")
    assert (uncached.partition_cache_read_bytes, count_fills(cluster)) == (0, 0)
    filling, warm = check_query(cluster), check_query(cluster)
    assert filling.shuffled_bytes > uncached.shuffled_bytes / 2 > 5 * warm.shuffled_bytes
    assert warm.partition_cache_read_bytes > 0
    assert (filling.attempt_count, warm.attempt_count, count_fills(cluster)) == (1, 1, 2)
    assert cluster.fetch_rows(
        """SELECT table_name, key_names, file_count, row_count, hot_key_count, complete_column_count
        FROM system.partition_cache ORDER BY 1"""
    ) == [("facts", "id", FILE_COUNT, FILE_COUNT * FILE_ROW_COUNT, 2, 2), ("keys", "id", 1, KEY_COUNT, 0, 2)]
    sql = """SELECT sum(disk_bytes) = (SELECT sum(partition_cache_bytes) FROM system.workers)
        FROM system.partition_cache"""
    wait_until(lambda: cluster.fetch_value(sql), "the workers report their caches")


@pytest.mark.parametrize(("order", "null_placement"), [("ascending", "at_start"), ("descending", "at_end")])
def test_hot_keys_are_found_in_files_that_are_sorted_by_the_key(cluster, tables, order, null_placement):
    shutil.rmtree(tables / "facts")
    (tables / "facts").mkdir()
    rng, row_count = np.random.default_rng(1), 100_000
    for index in range(4):
        draws = rng.random(row_count)
        ids = np.where(draws < 0.2, KEY_COUNT // 2, rng.integers(0, KEY_COUNT, row_count))
        table = pa.table({"id": pa.array(ids, mask=draws > 0.8), "amount": ids % 10})
        table = table.sort_by([("id", order, null_placement)])
        pq.write_table(table, tables / f"facts/{index}.parquet")
    check_query(cluster)
    sql = "SELECT hot_key_count FROM system.partition_cache WHERE table_name = 'facts'"
    assert cluster.fetch_value(sql) == 2


def test_only_changed_files_and_new_columns_are_shuffled(cluster, tables):
    full_bytes, warm_bytes = (check_query(cluster).shuffled_bytes for _ in range(2))
    for change_table, fill_count in [
        (lambda: write_facts(tables, FILE_COUNT), 3),
        (lambda: write_facts(tables, 13, seed=1), 4),
        ((tables / "facts/day=7/71.parquet").unlink, 4),
    ]:
        change_table()
        assert check_query(cluster).shuffled_bytes - warm_bytes < 0.02 * full_bytes
        assert count_fills(cluster) == fill_count
    assert check_query(cluster, JOIN_SQL.replace("amount", "weight")).partition_cache_read_bytes > 0
    fill_count = count_fills(cluster)
    check_query(cluster)
    assert count_fills(cluster) == fill_count


def test_overlapping_ranges_and_columns_give_exact_answers(cluster):
    rng = random.Random(1)
    for _ in range(12):
        first_day, column = rng.randrange(10), rng.choice(["amount", "weight", "amount * weight"])
        sql = f"""SELECT grade, count(*), sum({column}) FROM facts LEFT JOIN keys USING (id)
            WHERE day BETWEEN {first_day} AND {first_day + rng.randrange(6)} GROUP BY grade"""
        usage = check_query(cluster, sql, coordinator_index=rng.randrange(2))
        assert usage.partition_cache_read_bytes > 0
        assert usage.attempt_count == 1


def test_small_segments_are_merged(cluster, tables):
    for index in range(9):
        write_facts(tables, FILE_COUNT + index)
        check_query(cluster)
    sql = "SELECT 1 FROM system.partition_cache WHERE file_count = 8 AND complete_column_count = 2"
    wait_until(lambda: cluster.fetch_rows(sql), "eight appended files form one segment")
    assert check_query(cluster).attempt_count == 1


def test_a_segment_that_has_lost_most_files_is_replaced(cluster, tables):
    check_query(cluster)
    for day in range(7):
        shutil.rmtree(tables / f"facts/day={day}")
    check_query(cluster)
    wait_for_complete_segments(cluster, 3)
    check_query(cluster)
    with cluster.connect(options=FORCE) as connection:
        plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {JOIN_SQL}"))
    stored_row_count = sum(map(int, re.findall(r"stored rows: (\d+)", plan)))
    assert stored_row_count == 30 * FILE_ROW_COUNT + KEY_COUNT


def test_one_fill_adds_a_column_to_several_segments_and_both_replicas_get_it(cluster, tables):
    check_query(cluster)
    # The segments of 2,000 rows have the same hot keys as the first.
    for index in range(2):
        write_facts(tables, FILE_COUNT + index)
        check_query(cluster)
    fill_count, sql = count_fills(cluster), JOIN_SQL.replace("sum(amount)", "sum(amount * weight)")
    assert check_query(cluster, sql).partition_cache_read_bytes > 0
    assert count_fills(cluster) == fill_count + 1
    wait_for_second_replicas(cluster, 4)
    kill_worker(cluster, cluster.workers[0])
    assert check_query(cluster, sql).partition_cache_read_bytes > 0
    assert count_fills(cluster) == fill_count + 1


def test_restarts_and_other_coordinators_need_no_fill(cluster):
    check_query(cluster)
    for process in [*cluster.workers, *cluster.coordinators]:
        process.kill()
        process.start()
        cluster.wait_until_whole()
    for index, coordinator in enumerate(cluster.coordinators):
        wait_for_complete_segments(coordinator, 2)
        assert check_query(cluster, coordinator_index=index).partition_cache_read_bytes > 0
    assert count_fills(cluster) == 0


def test_lost_and_added_workers_need_no_fill_even_of_a_segment_that_has_lost_a_file(cluster, tables):
    check_query(cluster)
    (tables / "facts/day=7/71.parquet").unlink()
    for worker in cluster.workers[:4]:
        wait_for_second_replicas(cluster)
        kill_worker(cluster, worker)
        check_warm_query(cluster)
        cluster.wait_for_workers([cluster.add_worker()])
        check_warm_query(cluster)


def test_a_shrinking_cluster_restores_its_second_replicas(tables, tmp_path):
    config = ClusterConfig(tables, 4, 1, coordinator_arguments=["--node-absence-timeout=1s"])
    with Cluster(config, tmp_path / "state") as cluster:
        check_query(cluster)
        for worker in cluster.workers[:3]:
            wait_for_second_replicas(cluster)
            kill_worker(cluster, worker)
            check_warm_query(cluster)


def test_a_slow_worker_keeps_its_buckets_and_causes_no_fill(cluster):
    check_query(cluster)
    worker = cluster.workers[0]
    for speed, weight in [(0.2, 3 / 16), (0.01, 0)]:
        assert worker.stop() == 0
        worker.command = [re.sub("(--reported-speed=).*", rf"\g<1>{speed}", word) for word in worker.command]
        worker.start()
        cluster.wait_for_workers([worker])
        sql = f"SELECT weight = {weight} AND bucket_count = 4096 FROM system.workers WHERE pid = {worker.pid}"
        wait_until(lambda sql=sql: cluster.fetch_value(sql), f"the worker has the weight {weight}")
        check_warm_query(cluster)


def test_a_rolling_restart_and_a_paused_worker_need_no_fill(cluster):
    check_query(cluster)
    for worker in cluster.workers:
        wait_for_second_replicas(cluster)
        assert worker.stop() == 0
        check_warm_query(cluster)
        worker.start()
        cluster.wait_until_whole()
    wait_for_second_replicas(cluster)
    cluster.workers[0].pause()
    check_warm_query(cluster)


def test_workers_that_drain_together_hand_their_pieces_over(cluster):
    check_query(cluster)
    with ThreadPoolExecutor(3) as executor:
        stops = [executor.submit(worker.stop) for worker in cluster.workers[:3]]
        check_warm_query(cluster)
    assert [stop.result() for stop in stops] == [0] * 3
    check_warm_query(cluster)


def test_only_the_buckets_that_have_lost_both_replicas_are_filled_again(cluster):
    for _ in range(4):
        cluster.add_worker()
    wait_for_buckets(cluster, 8)
    full_bytes = check_query(cluster).shuffled_bytes
    wait_for_second_replicas(cluster)
    for worker in cluster.workers[:2]:
        kill_worker(cluster, worker)
    assert check_query(cluster).shuffled_bytes < 0.35 * full_bytes
    assert check_query(cluster).shuffled_bytes < 0.05 * full_bytes


@pytest.mark.parametrize("size", ["0", "4KiB"])
def test_one_worker_without_a_usable_cache_leaves_the_buckets_to_the_others(cluster, size):
    cluster.wait_for_workers([cluster.add_worker(f"--partition-cache-size={size}")])
    check_warm_query(cluster)
    wait_for_second_replicas(cluster)
    check_warm_query(cluster)


def damage_facts(cluster, damage):
    for path in list_piece_files(cluster, 0, "facts"):
        if damage == "delete":
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("damage", ["overwrite", "delete"])
def test_a_damaged_piece_is_read_from_its_other_replica(tables, tmp_path, damage):
    with Cluster(ClusterConfig(tables, worker_count=1), tmp_path / "state") as cluster:
        wait_for_buckets(cluster, 1)
        check_query(cluster)
        cluster.wait_for_workers([cluster.add_worker()])
        wait_for_second_replicas(cluster)
        damage_facts(cluster, damage)
        wait_until(lambda: check_warm_query(cluster).attempt_count == 2, "a query reads the damaged piece")
        wait_for_second_replicas(cluster)
        assert check_warm_query(cluster).attempt_count == 1


@pytest.mark.parametrize("damage", ["overwrite", "delete"])
def test_a_damaged_piece_without_a_second_replica_is_filled_again(tables, tmp_path, damage):
    with Cluster(ClusterConfig(tables, worker_count=1), tmp_path / "state") as cluster:
        cluster.wait_for_workers([cluster.add_worker("--partition-cache-size=0")])
        check_query(cluster)
        damage_facts(cluster, damage)
        assert [check_warm_query(cluster, fill_count=3).attempt_count for _ in range(2)] == [2, 1]


def test_a_shared_pass_reads_the_cache(cluster):
    statements = [JOIN_SQL.replace("amount", column) for column in ("amount + weight", "amount", "weight")]
    full_bytes = check_query(cluster, statements[0]).shuffled_bytes
    with ThreadPoolExecutor(3) as executor:
        for usage in executor.map(
            lambda sql: check_query(cluster, sql, f"{FORCE} -cforce_group_size=3"), statements
        ):
            assert usage.partition_cache_read_bytes > 0
            assert usage.shuffled_bytes < 0.1 * full_bytes
    assert count_fills(cluster) == 2


@pytest.mark.parametrize("size", ["0", "40KiB"])
def test_a_query_does_without_a_cache_that_is_too_small(tables, tmp_path, size):
    with start_cluster(tables, tmp_path / "state", f"--partition-cache-size={size}") as cluster:
        assert check_query(cluster).shuffled_bytes > FILE_COUNT * FILE_ROW_COUNT


def test_a_cached_plan_that_exceeds_the_spill_quota_is_retried_without_the_cache(tmp_path):
    """The sample misses the key 7, whose groups take 260 MB. An exchange gives each worker 40 MB."""
    ids = np.concatenate([np.random.default_rng(1).permutation(100_000), np.full(400_000, 7)])
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": ids, "amount": np.arange(len(ids))}), data / "facts.parquet")
    sql = """SELECT count(*), max(note) FROM
        (SELECT max(repeat(md5(amount::text), 20)) AS note FROM facts GROUP BY id, amount) notes"""
    arguments = ["--reported-speed=1", "--query-spill-quota=60MB"]
    config = ClusterConfig(
        data, worker_count=8, thread_count=1, memory_cap_bytes=120_000_000, worker_arguments=arguments
    )
    with Cluster(config, tmp_path / "state") as cluster:
        wait_for_buckets(cluster, 8)
        assert check_query(cluster, sql).attempt_count == 2


def test_rows_that_the_filter_skips_do_not_fail_the_query(cluster, tables):
    shutil.rmtree(tables / "facts")
    path = tables / "facts.parquet"
    pq.write_table(pa.table({"id": range(2000), "amount": range(2000)}), path, row_group_size=1000)
    chunk = pq.read_metadata(path).row_group(1).column(1)
    with path.open("r+b") as file:
        file.seek(chunk.dictionary_page_offset)
        file.write(b"\xff" * chunk.total_compressed_size)
    check_query(cluster, JOIN_SQL.replace("GROUP", "WHERE amount < 1000 GROUP"))
    assert count_fills(cluster, "failed") == 1


def test_a_table_with_deleted_rows_is_read_from_the_cache(cluster):
    source_sql = "SELECT id, day, amount FROM facts"
    cluster.execute(f"CREATE TABLE copied AS {source_sql}")
    reference = connect_duckdb(cluster.config.data)
    reference.execute(f"CREATE TABLE copied AS {source_sql}")
    sql = JOIN_SQL.replace("facts", "copied")

    def measure_shuffled_bytes(options):
        with cluster.connect(options=options) as connection:
            query_id, rows = fetch_with_id(connection, sql)
            assert_same_rows(rows, reference.execute(sql).fetchall())
            usage_sql = f"SELECT shuffled_bytes FROM system.queries WHERE query_id = '{query_id}'"
            return connection.execute(usage_sql).fetchone()[0]

    uncached_bytes = measure_shuffled_bytes("-cpartition_cache=off -cforce_distribution=hash")
    measure_shuffled_bytes(FORCE)
    for change in ["DELETE FROM copied WHERE amount < 30", "UPDATE copied SET id = 9 WHERE amount > 980"]:
        cluster.execute(change)
        reference.execute(change)
        wait_until(lambda: measure_shuffled_bytes(FORCE) < uncached_bytes / 4, "the join reads the cache")


def test_the_pieces_of_a_dropped_table_are_deleted(cluster):
    cluster.execute("CREATE TABLE copied AS SELECT * FROM facts")
    with cluster.connect(options=FORCE) as connection:
        connection.execute(JOIN_SQL.replace("facts", "copied"))
    wait_for_second_replicas(cluster)
    assert list_piece_files(cluster, 0, "copied")
    cluster.execute("DROP TABLE copied")
    wait_until(lambda: not list_piece_files(cluster, 0, "copied"), "the table's pieces are deleted")
    wait_for_complete_segments(cluster, 1)


@pytest.mark.parametrize(("day_count", "is_kept"), [(6, True), (8, False)])
def test_pieces_in_use_and_their_copies_expire_a_week_after_their_fill(cluster, day_count, is_kept):
    require_program("faketime")
    check_query(cluster)
    wait_for_second_replicas(cluster)
    for worker in cluster.workers:
        worker.kill()
    worker, offset_seconds = cluster.workers[0], day_count * 86_400
    for path in list_piece_files(cluster, 0, "facts"):
        os.utime(path, (time.time() + offset_seconds,) * 2)
    worker.environment = {**worker.environment, **build_faketime_environment(offset_seconds)}
    worker.start()
    cluster.wait_for_workers([worker])
    wait_until(lambda: bool(list_piece_files(cluster, 0, "facts")) == is_kept, "expired pieces are deleted")


def test_the_policy_caches_only_what_recurs(freight, tmp_path):
    rng, options = random.Random(1), "-cpartition_cache=on -cforce_distribution=hash"
    with start_cluster(freight, tmp_path) as cluster:
        wait_for_buckets(cluster, 4)
        for name in ["depot_day"] * 4 + ["route_day"]:
            assert check_query(cluster, draw_query(name, rng).sql, options).partition_cache_read_bytes == 0
        assert count_fills(cluster) == 0
        usages = [check_query(cluster, draw_query("route_day", rng).sql, options) for _ in range(4)]
        assert usages[-1].partition_cache_read_bytes > 0
        assert usages[-1].shuffled_bytes < max(usage.shuffled_bytes for usage in usages) / 2
        cluster.check_memory_cap()


def test_a_varied_burst_is_exact_on_an_empty_and_a_warm_cache(freight, tmp_path):
    rng = random.Random(2)
    with start_cluster(freight, tmp_path, coordinator_count=2) as cluster, ThreadPoolExecutor(16) as executor:
        for _ in range(2):
            statements = [draw_query(name, rng).sql for name in [*QUERY_NAMES, *[VARIANT] * 10]]
            futures = [
                executor.submit(check_query, cluster, sql, "", index % 2)
                for index, sql in enumerate(statements)
            ]
            usages = [future.result() for future in futures]
        assert any(usage.partition_cache_read_bytes for usage in usages)
        assert count_fills(cluster, "failed") == 0
        cluster.check_memory_cap()
        cluster.wait_until_released()


def test_a_join_with_a_narrow_range_of_keys_does_not_read_the_whole_cache(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": pa.arange(0, 10_000_000)}), data / "facts.parquet", row_group_size=100_000)
    pq.write_table(pa.table({"id": range(1000)}), data / "keys.parquet")
    sql = "SELECT max(n) FROM (SELECT id, count(*) AS n FROM facts GROUP BY id) counts"
    read_bytes = []
    with Cluster(ClusterConfig(data, 4, 1), tmp_path / "state") as cluster:
        for mode, statement in [("force", sql), ("on", f"{sql} JOIN keys USING (id)")]:
            with cluster.connect(options=f"-cpartition_cache={mode}") as connection:
                query_id, _ = fetch_with_id(connection, statement)
            usage_sql = f"SELECT partition_cache_read_bytes FROM system.queries WHERE query_id = '{query_id}'"
            read_bytes.append(cluster.fetch_value(usage_sql))
    assert read_bytes[1] < read_bytes[0] / 2
