"""Coordinators delegate their costly queries to the oldest one, so that all share passes and fills."""

import random
from contextlib import ExitStack, contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import assert_same_rows
from harness.session import fetch_with_id, raises_sqlstate, run_in_background
from harness.variants import draw_variant

FORCED = "-cforce_group_size=1"
"""A query with this option is delegated whatever it costs."""
ENDLESS_SQL = "SELECT max(regexp_count(repeat('a', 300000 + (value % 9)::int), 'a|a.*b')) FROM numbers"


def fetch_status(coordinator, query_id, columns):
    [row] = coordinator.fetch_rows(f"SELECT {columns} FROM system.queries WHERE query_id = '{query_id}'")
    return row


@contextmanager
def start_cluster(data, directory, /, origin_count=1, **origin_overrides):
    """Yield a cluster whose later coordinators have learnt that the first is the leader."""
    with Cluster(ClusterConfig(data, worker_count=0, thread_count=1), directory) as cluster:
        # A coordinator opens its port before it takes its start time.
        cluster.execute("SELECT 1")
        origins = [cluster.add_coordinator(**origin_overrides) for _ in range(origin_count)]
        cluster.wait_for_workers([cluster.add_worker() for _ in range(2)])
        message = f"the leader has changed leader=127.0.0.1:{cluster.coordinators[0].control_port}"
        wait_until(lambda: all(message in origin.read_log() for origin in origins), message)
        yield cluster


def wait_for_refusals(origin, count):
    """Wait until the origin has logged that it ran exactly `count` queries itself, each for another plan."""
    wait_until(lambda: origin.read_log().count("another plan or other files") >= count, "refusals are logged")
    assert origin.read_log().count("without the leader") == count


def wait_for_attempt(coordinator, query_id, attempt_count):
    expected = ("running", attempt_count)
    wait_until(lambda: fetch_status(coordinator, query_id, "state, attempt_count") == expected, str(expected))


def test_queries_of_three_coordinators_share_one_pass(freight, freight_reference, tmp_path):
    rng = random.Random(5)
    statements = [draw_variant(rng).format_sql() for _ in range(3)]
    with start_cluster(freight, tmp_path, 2) as cluster, ExitStack() as stack:
        connections = [
            stack.enter_context(
                coordinator.connect(f"user{index}", options=f"{FORCED} -cpartition_cache=off")
            )
            for index, coordinator in enumerate(cluster.coordinators)
        ]
        # A forced group is long. While this one reads its input, later ones on the same table wait.
        blocker_sql = ENDLESS_SQL.replace("value", "depot_id").replace("numbers", "scan_events")
        blocker = stack.enter_context(cluster.connect(options=f"{FORCED} -cforce_distribution=hash"))
        with run_in_background(blocker, blocker_sql) as (blocker_id, _):
            wait_until(
                lambda: fetch_status(cluster, blocker_id, "cpu_ms > 4000")[0], "it is past its restarts"
            )
            runs = [
                stack.enter_context(run_in_background(*pair))
                for pair in zip(connections, statements, strict=True)
            ]
            runs = list(zip(cluster.coordinators, runs, statements, strict=True))
            condition = "state = 'queued' AND wait_reason <> 'planning'"
            wait_until(
                lambda: all(
                    fetch_status(origin, query_id, condition)[0] for origin, (query_id, _), _ in runs
                ),
                "all queries wait for the pass",
            )
        for origin, (query_id, future), sql in runs:
            expected = freight_reference.execute(sql).fetchall()
            assert_same_rows(future.result(120).fetchall(), expected)
            assert fetch_status(origin, query_id, "attempt_count, shared_with_count, cpu_ms > 0") == (
                1,
                2,
                True,
            )
            count_sql = f"SELECT count(*) FROM system.queries WHERE query_id = '{query_id}'"
            assert sum(coordinator.fetch_value(count_sql) for coordinator in cluster.coordinators) == 1


def test_delegated_query_keeps_its_session_and_its_errors(data, tmp_path):
    with (
        start_cluster(data, tmp_path) as cluster,
        cluster.coordinators[1].connect("ann", options=FORCED) as connection,
    ):
        origin = cluster.coordinators[1]
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        with connection.transaction():
            [(start_time,)] = connection.execute("SELECT now()").fetchall()
            sql = (
                "SELECT now(), current_user, extract(hour FROM scanned_at)::int FROM shipments WHERE id = %s"
            )
            assert connection.execute(sql, [1]).fetchall() == [(start_time, "ann", 21)]
        query_id, rows = fetch_with_id(connection, "SELECT value FROM numbers ORDER BY 1")
        assert rows == [(value,) for value in range(300_000)]
        assert connection.execute(f"SELECT * FROM query_result('{query_id}')").fetchall() == rows
        with raises_sqlstate("22012"):
            connection.execute("SELECT sum(1 / value) FROM numbers")

        # The leader sees neither a transaction's changes nor the origin's own system tables.
        connection.execute("CREATE TABLE totals AS SELECT 1 AS amount")
        with connection.transaction():
            connection.execute("UPDATE totals SET amount = 2")
            assert connection.execute("SELECT sum(amount) FROM totals").fetchall() == [(2,)]
        sql = f"SELECT count(*) FROM totals, system.queries WHERE query_id = '{query_id}'"
        assert connection.execute(sql).fetchall() == [(1,)]
        wait_for_refusals(origin, 2)


def test_leader_with_other_files_does_not_run_the_query(tmp_path):
    for value in (1, 2):
        (tmp_path / str(value)).mkdir()
        pq.write_table(pa.table({"value": [value]}), tmp_path / f"{value}/numbers.parquet")
    with start_cluster(tmp_path / "1", tmp_path / "state", data=tmp_path / "2") as cluster:
        origin = cluster.coordinators[1]
        with origin.connect(options=FORCED) as connection:
            assert connection.execute("SELECT sum(value) FROM numbers").fetchall() == [(2,)]
        wait_for_refusals(origin, 1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_origin_runs_a_query_whose_leader_fails(data, tmp_path, fault):
    with start_cluster(data, tmp_path) as cluster:
        leader, origin = cluster.coordinators
        with origin.connect(options=FORCED) as connection:
            with run_in_background(connection, ENDLESS_SQL) as (query_id, _):
                wait_for_attempt(origin, query_id, 1)
                getattr(leader, fault)()
                wait_for_attempt(origin, query_id, 2)
                assert "did not finish the query" in fetch_status(origin, query_id, "retry_reason")[0]
            assert connection.execute("SELECT max(value % 7) FROM numbers").fetchall() == [(6,)]
        origin.wait_until_released()


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_leader_ends_a_query_that_is_cancelled_or_whose_origin_fails(data, tmp_path, fault):
    with start_cluster(data, tmp_path) as cluster:
        leader, origin = cluster.coordinators
        with (
            origin.connect(options=FORCED) as connection,
            run_in_background(connection, ENDLESS_SQL) as (query_id, future),
        ):
            wait_for_attempt(origin, query_id, 1)
            wait_until(
                lambda: leader.fetch_value("SELECT sum(reserved_bytes) FROM system.workers"), "it has memory"
            )
            if fault:
                getattr(origin, fault)()
                try:
                    leader.wait_until_released()
                finally:
                    origin.kill()
                assert future.exception(60)
        leader.wait_until_released()


def test_resumed_leader_does_not_release_the_retained_outputs_of_the_origin(data, tmp_path):
    # The costly expression is in the step that reads the retained partial groups.
    sql = """SELECT count(*), max(regexp_count(repeat('a', 130 + row_count::int), 'a|a.*b'))
        FROM (SELECT count(*) AS row_count FROM numbers GROUP BY value) t"""
    options = f"{FORCED} -crecovery=force -cforce_distribution=hash -cpartition_cache=off"
    with start_cluster(data, tmp_path) as cluster:
        leader, origin = cluster.coordinators
        with (
            origin.connect(options=options) as connection,
            run_in_background(connection, sql) as (query_id, future),
        ):

            def wait_for_status(condition):
                wait_until(lambda: future.done() or fetch_status(origin, query_id, condition)[0], condition)

            wait_for_status("cpu_ms > 500")
            leader.pause()
            wait_for_status("attempt_count > 1")
            [cpu_ms] = fetch_status(origin, query_id, "cpu_ms")
            wait_for_status(f"cpu_ms > {cpu_ms + 500}")
            leader.resume()
            assert future.result(120).fetchall() == [(300_000, 131)]
