"""Saved results and history, on a directory and on S3."""

import os

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, fetch_with_id, raises_sqlstate, run_in_background

LARGE_QUERY = "SELECT value, 'row ' || value::text AS label FROM numbers ORDER BY value DESC"


def test_result_outlives_its_coordinator_and_workers(start_cluster):
    with start_cluster(coordinator_count=2) as cluster:
        first, second = cluster.coordinators
        with first.connect() as connection:
            large_id, large_rows = fetch_with_id(connection, LARGE_QUERY)
        with first.connect() as connection:
            small_id, small_rows = fetch_with_id(connection, "SELECT *, id FROM shipments ORDER BY 1")
        first.kill()
        assert large_rows == [(value, f"row {value}") for value in reversed(range(300_000))]
        sql = (
            f"SELECT count(*), max(label) FROM query_result('{large_id}') r JOIN query_result('{small_id}') s"
        )
        assert second.fetch_rows(f"{sql} ON r.value = s.id") == [(2, "row 2")]
        for worker in cluster.workers:
            worker.kill()
        assert second.fetch_rows(f"SELECT * FROM query_result('{large_id}')") == large_rows
        assert second.fetch_rows(f"select * from QUERY_RESULT('{small_id}')") == small_rows


def test_whole_result_keeps_its_order_in_every_form_and_needs_no_worker(start_cluster, store):
    with start_cluster() as cluster, cluster.connect(options="-c statement_timeout=20s") as connection:
        query_id, rows = fetch_with_id(connection, LARGE_QUERY)
        call = f"query_result('{query_id}')"
        for worker in cluster.workers:
            worker.kill()
        for sql in [f"SELECT * FROM {call} AS saved", f"(SELECT saved.* FROM {call} saved)"]:
            assert connection.execute(sql).fetchall() == rows
        connection.execute(f"COPY (SELECT * FROM {call}) TO 'sorted.csv'")
        assert store.read_object("exports/sorted.csv").decode().splitlines() == [f"{a},{b}" for a, b in rows]


@pytest.mark.parametrize("row_count", [3, 10_000])
def test_any_result_is_a_table(connection, row_count):
    columns = (
        "value AS a, -value AS a, NULL AS a_2, (value - 1) * interval '1 mon -2 days 0.000001 sec' AS span"
    )
    query_id, rows = fetch_with_id(
        connection, f"SELECT {columns} FROM numbers WHERE value < {row_count} ORDER BY 1"
    )
    cursor = connection.execute(f"SELECT * FROM query_result('{query_id}') WHERE a_2 IS NULL ORDER BY span")
    assert [column.name for column in cursor.description] == ["a", "a_2_2", "a_2", "span"]
    assert cursor.fetchall() == rows


def test_result_with_repeated_or_quoted_names_is_exported_and_read(connection):
    query_id, _ = fetch_with_id(connection, "SELECT sum(id), sum(weight) FROM shipments")
    sql = f"COPY (SELECT * FROM query_result('{query_id}')) TO 'sums.parquet'"
    assert connection.execute(sql).statusmessage == "COPY 1"
    query_id, _ = fetch_with_id(connection, 'SELECT id AS "a\\""b", NULL FROM shipments')
    assert connection.execute(f"SELECT count(*) FROM query_result('{query_id}')").fetchall() == [(2,)]


def test_history_that_exceeds_the_limit_of_a_plan_is_readable(connection):
    for index in range(40):
        connection.execute(f"SELECT {index}, '{'x' * 60_000}' = city FROM shipments")
    rows = connection.execute(
        "SELECT sql, * FROM system.queries ORDER BY submitted_at DESC LIMIT 2"
    ).fetchall()
    assert [row[0][:9] for row in rows] == ["SELECT 39", "SELECT 38"]


def test_no_row_of_a_damaged_result_is_delivered(start_cluster, store):
    with start_cluster() as cluster, cluster.connect() as connection:
        query_id, _ = fetch_with_id(connection, LARGE_QUERY)
        for key in (store.list_keys("results")[-1], f"manifests/{query_id}"):
            content = store.read_object(key)
            store.write_object(key, content[:-20] + bytes([content[-20] ^ 1]) + content[-19:])
            with raises_sqlstate("XX001", key):
                next(connection.cursor().stream(f"SELECT * FROM query_result('{query_id}')"))


def test_result_expires(start_cluster, store):
    with start_cluster("--result-retention=4s") as cluster, cluster.connect() as connection:
        query_id, _ = fetch_with_id(connection, "SELECT value FROM numbers LIMIT 20000")
        assert store.list_keys("results")
        wait_until(lambda: not store.list_keys("results"), "the parts are deleted", 30)
        with raises_sqlstate("42704", "expired"):
            connection.execute(f"SELECT * FROM query_result('{query_id}')")


def test_quota_fails_the_query_and_its_parts_are_collected(start_cluster, store):
    with start_cluster("--result-quota=20MB") as cluster, cluster.connect() as connection:
        with raises_sqlstate("53400", "--result-quota"):
            connection.execute("SELECT a.value, b.value FROM numbers a, numbers b")
        wait_until(lambda: not store.list_keys("results"), "the parts are deleted", 30)
        assert len(connection.execute("SELECT * FROM numbers").fetchall()) == 300_000


def test_history_survives_a_restart_and_reports_lost_queries(start_cluster, store):
    sql = "SELECT sql, state, sqlstate FROM system.queries ORDER BY submitted_at"
    with start_cluster() as cluster, cluster.connect() as connection:
        connection.execute("SELECT count(*) FROM numbers")
        with raises_sqlstate("42P01"):
            connection.execute("SELECT * FROM missing")
        with run_in_background(connection, ENDLESS_QUERY) as (query_id, future):
            wait_until(lambda: store.is_claimed(query_id), "the coordinator has claimed the query", 30)
            cluster.coordinators[0].kill()
            assert isinstance(future.exception(30), psycopg.OperationalError)
        store.write_object(f"results/{query_id}.1/0000-000000.v1.arrows", b"unpublished")
        cluster.coordinators[0].start()
        cluster.coordinators[0].wait_for_port(cluster.port)
        wait_until(lambda: len(cluster.fetch_rows(sql)) == 3, "the lost query is listed", 30)
        assert cluster.fetch_rows(sql) == [
            ("SELECT count(*) FROM numbers", "finished", None),
            ("SELECT * FROM missing", "failed", "42P01"),
            (ENDLESS_QUERY, "failed", "08006"),
        ]
        wait_until(lambda: not store.list_keys("results"), "the unpublished part is deleted", 30)


def test_damaged_copy_of_a_result_fails_its_reader(data, tmp_path):
    with (
        Cluster(ClusterConfig(data=data, worker_count=1), tmp_path) as cluster,
        cluster.connect() as connection,
    ):
        result_id, _ = fetch_with_id(connection, "SELECT random() AS amount FROM numbers")
        [worker] = cluster.workers
        worker.stop()
        sql = f"SELECT sum(amount) FROM query_result('{result_id}')"
        with run_in_background(connection, sql) as (reader_id, future):
            paths = wait_until(
                lambda: list((tmp_path / "store/results").glob(f"{reader_id}.*/**/*.parquet")),
                "the copy exists",
            )
            wait_sql = (
                f"SELECT wait_reason LIKE '%usable worker' FROM system.queries WHERE query_id = '{reader_id}'"
            )
            wait_until(lambda: cluster.fetch_value(wait_sql), "the query waits for a worker")
            # A media error changes neither the size nor the modification time.
            status, content = paths[0].stat(), bytearray(paths[0].read_bytes())
            content[len(content) // 2] ^= 1
            paths[0].write_bytes(content)
            os.utime(paths[0], ns=(status.st_atime_ns, status.st_mtime_ns))
            worker.start()
            with raises_sqlstate("XX001", "fails its checksum"):
                future.result(60)


@pytest.mark.parametrize("row_count", [1000, 20_000], ids=["inlined", "copied"])
def test_saved_quotient_is_rounded_as_in_its_query(connection, row_count):
    fees = f"SELECT (100 + value * 0.37)::numeric(12,2) AS fee FROM numbers WHERE value < {row_count}"
    daily_sql = f"SELECT fee / 30 AS daily FROM ({fees}) AS fees"
    query_id, _ = fetch_with_id(connection, daily_sql)
    saved, inline = (
        connection.execute(f"SELECT round(daily / 8 * 120, 2) FROM {source} AS days ORDER BY 1").fetchall()
        for source in (f"query_result('{query_id}')", f"({daily_sql})")
    )
    assert saved == inline


def test_exported_quotient_is_rounded_as_in_its_query(cluster, connection):
    fees = "SELECT (100 + value * 0.37)::numeric(12,2) AS fee FROM numbers WHERE value < 1000"
    daily_sql = f"SELECT fee / 30 AS daily FROM ({fees}) AS fees"
    declared_sql = f"SELECT daily::numeric(38,20) FROM ({daily_sql}) AS days"
    query_id, _ = fetch_with_id(connection, daily_sql)
    connection.execute(f"COPY ({daily_sql}) TO 'daily/query.parquet'")
    connection.execute(f"COPY (SELECT * FROM query_result('{query_id}')) TO 'daily/saved.parquet'")

    def fetch_totals(source):
        sql = f"SELECT DISTINCT daily, round(daily / 8 * 120, 2) FROM {source} AS days ORDER BY 1"
        return connection.execute(sql).fetchall()

    location = f"LOCATION '{cluster.state_directory}/store/exports/daily'"
    connection.execute(f"CREATE EXTERNAL TABLE daily {location}")
    connection.execute(f"CREATE EXTERNAL TABLE declared_daily (daily numeric(38,20)) {location}")
    assert fetch_totals("daily") == fetch_totals(f"({daily_sql})")
    assert fetch_totals("declared_daily") == fetch_totals(f"({declared_sql})") != fetch_totals("daily")
    connection.execute(f"COPY ({declared_sql}) TO 'daily/declared.parquet'")
    assert fetch_totals("daily") == fetch_totals(f"({declared_sql})")
