"""Neither the partition cache nor a shared pass fails a query, ignores its settings or outlives it."""

import io
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.parquet_bytes import encode_parquet
from harness.process import wait_until
from harness.proxy import Proxy, SharedRateLimit
from harness.session import raises_sqlstate, run_in_background

ROW_COUNT = 20_000
ROW_GROUP_SIZE = 2_000
INDEXES = np.arange(ROW_COUNT)
JOIN = "FROM events JOIN parcels USING (parcel_id)"
FORCED_CACHE = "-cpartition_cache=force"
FORCED_PASS = "-cforce_group_size=2 -cstatement_timeout=60s"


def start_cluster(directory, *coordinator_arguments, worker_count=2, **event_columns):
    (data := directory / "data").mkdir()
    rng = np.random.default_rng(1)
    for name, columns in (("events", event_columns), ("parcels", {"route_id": INDEXES % 10})):
        table = pa.table({"parcel_id": rng.permutation(ROW_COUNT), **columns})
        pq.write_table(table, data / f"{name}.parquet", row_group_size=ROW_GROUP_SIZE)
    config = ClusterConfig(data, worker_count, 1, coordinator_arguments=coordinator_arguments)
    return Cluster(config, directory / "state")


def fetch_rows(cluster, sql, options):
    with cluster.connect(options=options) as connection:
        return connection.execute(sql).fetchall()


def fetch_concurrently(cluster, statements, options):
    with ThreadPoolExecutor(len(statements)) as executor:
        return list(executor.map(lambda sql: fetch_rows(cluster, sql, options), statements))


def fetch_latest(cluster, sql, columns):
    status_sql = (
        f"SELECT {columns} FROM system.queries WHERE sql = '{sql}' ORDER BY submitted_at DESC LIMIT 1"
    )
    return cluster.fetch_rows(status_sql)[0]


def test_members_whose_pass_fails_in_the_cache_run_again_without_it(tmp_path):
    """A worker has the memory to combine the pieces of four columns, but not of eight."""
    value_bytes = 450_000
    values = pa.array(["ok", "x" * value_bytes])
    notes = {
        f"note_{index}": values.take(np.equal(INDEXES // 8, 1000 + index).astype(int)) for index in range(8)
    }

    def build_query(indexes):
        return f"SELECT {', '.join(f'max(length(note_{index}))' for index in indexes)} {JOIN}"

    with start_cluster(tmp_path, **notes) as cluster:
        for index in range(8):
            fetch_rows(cluster, build_query([index]), FORCED_CACHE)
        statements = [build_query(range(4)), build_query(range(4, 8))]

        def run_pass():
            results = fetch_concurrently(cluster, statements, f"{FORCED_CACHE} {FORCED_PASS}")
            assert results == [[(value_bytes,) * 4]] * 2
            return "combining the pieces" in (fetch_latest(cluster, statements[0], "retry_reason")[0] or "")

        wait_until(run_pass, "a pass fails in the cache")
        assert fetch_latest(cluster, statements[0], "attempt_count") == (2,)


def test_error_in_rows_that_a_file_scan_prunes_fails_no_query(tmp_path):
    is_old = INDEXES < ROW_GROUP_SIZE
    scanned_at = np.where(is_old, np.datetime64("2025-06-01", "us"), np.datetime64("2026-06-01", "us"))
    sql = f"""SELECT count(*), max(route_id) {JOIN}
        WHERE 100 / piece_count <> 0 AND extract(year FROM scanned_at) >= {{}}"""
    with start_cluster(
        tmp_path, piece_count=np.where(is_old, INDEXES % 2, 1), scanned_at=scanned_at
    ) as cluster:
        fetch_rows(cluster, f"SELECT max(route_id), max(piece_count), max(scanned_at) {JOIN}", FORCED_CACHE)
        assert fetch_rows(cluster, sql.format(2026), FORCED_CACHE) == [(ROW_COUNT - ROW_GROUP_SIZE, 9)]
        with raises_sqlstate("22012"):
            fetch_rows(cluster, sql.format(2025), FORCED_CACHE)
        assert fetch_latest(cluster, sql.format(2025), "attempt_count") == (2,)


def test_member_that_has_the_cache_off_does_not_use_it_through_a_pass(tmp_path):
    sql = f"SELECT route_id, sum(weight) {JOIN} GROUP BY 1"
    with (
        start_cluster(tmp_path, weight=INDEXES % 1000) as cluster,
        cluster.connect(options=f"{FORCED_CACHE} {FORCED_PASS}") as leader,
    ):
        fetch_rows(cluster, sql, FORCED_CACHE)

        def run_pass():
            with run_in_background(leader, f"{sql} ORDER BY 1") as (query_id, future):
                status_sql = (
                    f"SELECT wait_reason LIKE '%to share%' FROM system.queries WHERE query_id = '{query_id}'"
                )
                wait_until(lambda: future.done() or cluster.fetch_value(status_sql), "the leader waits")
                rows = fetch_rows(cluster, sql, f"-cpartition_cache=off {FORCED_PASS}")
                assert sorted(rows) == future.result().fetchall()
            return fetch_latest(cluster, sql, "shared_with_count") == (1,)

        wait_until(run_pass, "the queries share a pass")
        assert fetch_latest(cluster, sql, "partition_cache_read_bytes") == (0,)


def test_member_whose_parts_exceed_the_result_quota_only_in_a_pass_runs_alone(tmp_path):
    """The first result has 68,000 bytes alone, and 79,904 in the pass."""
    rng, file_row_count = random.Random(1), 50_000
    (tmp_path / "data/fees").mkdir(parents=True)
    for index in range(8):
        columns = {
            "id": range(index * file_row_count, (index + 1) * file_row_count),
            "kind": [rng.randrange(100) for _ in range(file_row_count)],
            "amount": [rng.randrange(10**9) for _ in range(file_row_count)],
        }
        pq.write_table(pa.table(columns), tmp_path / f"data/fees/{index}.parquet")
    statements = ["SELECT id, amount FROM fees WHERE kind = 1", "SELECT max(id) FROM fees WHERE kind > 1"]
    config = ClusterConfig(tmp_path / "data", 4, 1, coordinator_arguments=["--result-quota=74000"])
    with Cluster(config, tmp_path / "state") as cluster:
        expected = list(map(sorted, fetch_concurrently(cluster, statements, "-csharing=off")))

        def run_pass():
            assert list(map(sorted, fetch_concurrently(cluster, statements, FORCED_PASS))) == expected
            return fetch_latest(cluster, statements[0], "attempt_count") == (2,)

        wait_until(run_pass, "the first query runs again alone")


def test_fill_that_a_pass_has_started_ends_when_its_members_are_cancelled(tmp_path):
    """Only the pass needs `note` in the second partition, which takes minutes to arrive."""
    rng, file = random.Random(1), io.BytesIO()
    notes = [rng.randbytes(400).hex() for _ in INDEXES]
    pq.write_table(
        pa.table({"parcel_id": INDEXES, "weight": INDEXES, "note": notes}), file, compression="none"
    )
    statements = [f"SELECT max(note) {JOIN} WHERE day = 0", f"SELECT max(weight) {JOIN} WHERE day = 1"]
    with MemoryBucket() as bucket, Proxy(bucket.server_port) as proxy:
        proxy.reply_limit = SharedRateLimit()
        bucket.put_object(
            "tables/events/day=0/0.parquet", encode_parquet(parcel_id=[1], weight=[1], note=["a"])
        )
        bucket.put_object("tables/events/day=1/0.parquet", file.getvalue())
        bucket.put_object("tables/parcels/0.parquet", encode_parquet(parcel_id=INDEXES))
        config = ClusterConfig("s3://bucket/tables", 0, 1, environment=bucket.client_environment)
        with (
            Cluster(config, tmp_path) as cluster,
            cluster.connect(options=f"{FORCED_CACHE} {FORCED_PASS}") as first,
            cluster.connect(options=f"{FORCED_CACHE} {FORCED_PASS}") as second,
        ):
            endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
            cluster.wait_for_workers([cluster.add_worker(environment=endpoint) for _ in range(2)])
            fetch_concurrently(cluster, statements, f"{FORCED_CACHE} -csharing=off")
            proxy.reply_limit.bytes_per_second = 50_000

            def cancel_pass():
                with (
                    run_in_background(first, statements[0]) as (_, future),
                    run_in_background(second, statements[1]),
                ):
                    wait_until(
                        lambda: fetch_latest(cluster, statements[0], "attempt_count")[0],
                        "the first query runs",
                    )
                    return fetch_latest(cluster, statements[0], "shared_with_count")[0] and not future.done()

            wait_until(cancel_pass, "a pass is cancelled")
            # The fill may start only once the pass has released its slots.
            time.sleep(2)
            cluster.wait_until_released()


def test_queries_that_wait_for_a_fill_add_their_columns(tmp_path):
    """The fourth run of the narrow join spends the credit on its fills, which an endless query holds up."""
    (data := tmp_path / "data").mkdir()
    keys = np.random.default_rng(1).permutation(6_000_000)
    columns = {"key": keys, **{name: keys % 20 for name in "wxyz"}}
    pq.write_table(pa.table(columns), data / "a.parquet", row_group_size=200_000)
    (data / "b.parquet").hardlink_to(data / "a.parquet")
    narrow_sql = "SELECT count(*) FROM a JOIN b USING (key) WHERE a.w > 0"
    wide_sql = "SELECT count(*) FROM a JOIN b USING (key) WHERE b.w + b.x + b.y + b.z > 0"
    endless_sql = "SELECT max(md5(repeat(key::text, 100000))) FROM a"
    with Cluster(ClusterConfig(data, 2, 1), tmp_path / "state") as cluster, ExitStack() as stack:
        for _ in range(3):
            cluster.execute(narrow_sql)
        futures = []
        with cluster.connect(options="-cforce_group_size=1") as other, run_in_background(other, endless_sql):
            wait_until(lambda: fetch_latest(cluster, endless_sql, "cpu_ms > 0")[0], "the endless query runs")
            for sql in (narrow_sql, wide_sql):
                connection = stack.enter_context(cluster.connect(options="-cpriority=low"))
                futures.append(stack.enter_context(run_in_background(connection, sql))[1])
                wait_until(
                    lambda sql=sql: fetch_latest(cluster, sql, "wait_reason LIKE '%to be filled'")[0],
                    "the query waits for a fill",
                )
        assert [future.result().fetchall() for future in futures] == [[(5_700_000,)]] * 2
        count_sql = "SELECT complete_column_count FROM system.partition_cache WHERE table_name = 'b'"
        assert set(cluster.fetch_rows(count_sql)) == {(5,)}


def test_evicted_members_do_not_delay_their_cached_join(generate_freight, tmp_path):
    template = """SELECT route_id, max({}) FROM scan_events JOIN parcels USING (parcel_id)
        WHERE depot_id <> {} GROUP BY 1"""
    value = "(price + dwell_seconds + weight_grams)::text || scanned_at::text"
    ordinary_sql = template.format("price), max(dwell_seconds), sum(weight_grams), max(scanned_at", 1)
    statements = [ordinary_sql, *(template.format(f"md5(repeat({value}, 100))", key) for key in (2, 3, 4))]
    config = ClusterConfig(generate_freight(0.005), 2, 1, worker_arguments=["--spill-quota=2GB"])
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        with cluster.connect(options="-cpartition_cache=force") as connection:
            expected_rows = sorted(connection.execute(ordinary_sql).fetchall())
        runs = []
        for index, sql in enumerate(statements):
            connection = stack.enter_context(cluster.connect(f"user_{index}", options="-cforce_group_size=4"))
            runs.append(stack.enter_context(run_in_background(connection, sql)))
        query_id, future = runs[0]

        def has_ordinary_query_ended():
            # Each costly member may use 2 s on each worker, which is 12 s in all.
            cpu_sql = "SELECT sum(cpu_ms) FROM system.queries WHERE user_name LIKE 'user%'"
            has_ended, cpu_ms = future.done(), cluster.fetch_value(cpu_sql)
            assert (cpu_ms or 0) <= 35_000
            return has_ended

        wait_until(has_ordinary_query_ended, "the ordinary member ends", 500)
        assert sorted(future.result().fetchall()) == expected_rows
        assert cluster.fetch_rows(
            f"""SELECT attempt_count, shared_with_count, partition_cache_read_bytes > 0
            FROM system.queries WHERE query_id = '{query_id}'"""
        ) == [(1, 3, True)]


def test_query_waits_for_no_fill_that_it_would_not_read(tmp_path):
    """The union can use the cache only with both tables, and `b` is not worth a fill at its first use."""
    (data := tmp_path / "data").mkdir()
    keys = np.random.default_rng(1).permutation(6_000_000)
    pq.write_table(pa.table({"key": keys}), data / "a.parquet", row_group_size=200_000)
    (data / "b.parquet").hardlink_to(data / "a.parquet")
    filling_sql = "SELECT count(*) FROM (SELECT key FROM a GROUP BY key) t"
    union_sql = filling_sql.replace("FROM a", "FROM (SELECT key FROM a UNION ALL SELECT key FROM b) u")
    endless_sql = "SELECT max(md5(repeat(key::text, 100000))) FROM a"
    waiting_sql = "wait_reason LIKE '%to be filled'"
    with Cluster(ClusterConfig(data, 2, 1), tmp_path / "state") as cluster, ExitStack() as stack:

        def start_query(sql, options):
            connection = stack.enter_context(cluster.connect(options=f"-cpriority=low {options}"))
            return stack.enter_context(run_in_background(connection, sql))[1]

        with cluster.connect(options="-cforce_group_size=1") as other, run_in_background(other, endless_sql):
            wait_until(lambda: fetch_latest(cluster, endless_sql, "cpu_ms > 0")[0], "the endless query runs")
            futures = [start_query(filling_sql, FORCED_CACHE)]
            wait_until(lambda: fetch_latest(cluster, filling_sql, waiting_sql)[0], "a fill is pending")
            futures.append(start_query(union_sql, ""))
            planned_sql = "wait_reason IS DISTINCT FROM 'planning'"
            wait_until(lambda: fetch_latest(cluster, union_sql, planned_sql)[0], "the union is planned")
            assert not fetch_latest(cluster, union_sql, waiting_sql)[0]
        assert [future.result().fetchall() for future in futures] == [[(len(keys),)]] * 2
