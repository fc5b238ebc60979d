"""Which queries run, and which fail, after workers crash, pause or drain."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, is_stopped, run_in_background

ROUTE_SQL = """SELECT route_id, max(md5(tracking_number || dwell_seconds::text))
    FROM scan_events JOIN parcels USING (parcel_id) GROUP BY 1 ORDER BY 1"""


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    data = tmp_path_factory.mktemp("tables")
    (data / "numbers").mkdir()
    duckdb.execute(f"COPY (SELECT id FROM range(3000) t(id)) TO '{data}/depots.parquet'")
    for index in range(16):
        duckdb.execute(f"""COPY (SELECT * FROM range({index}, 600000, 16) t(value))
            TO '{data}/numbers/{index}.parquet'""")
    return data


def start_query(cluster, stack, sql, user_name):
    """Return the query's id and its future."""
    connection = stack.enter_context(cluster.connect(user_name, options="-csharing=off"))
    return stack.enter_context(run_in_background(connection, sql))


def fetch_attempt_count(cluster, query_id):
    return cluster.fetch_value(f"SELECT attempt_count FROM system.queries WHERE query_id = '{query_id}'")


def wait_for_attempt(cluster, query_id, future, attempt_count):
    """Wait until the query has started `attempt_count` times, or `future` is done."""
    wait_until(
        lambda: future.done() or fetch_attempt_count(cluster, query_id) >= attempt_count,
        f"attempt {attempt_count} starts",
        60,
    )


def test_retry_preempts_a_query_if_the_remaining_worker_is_full(data, tmp_path):
    # The size of the expression gives the query a large minimum reservation. Its plan has one partition.
    branches = " ".join(f"WHEN id + {index} = -1 THEN {index}" for index in range(3000))
    sql = f"""SELECT sum(CASE {branches} ELSE 1 END), max(md5(repeat(md5(id::text), 240000))),
        max(regexp_count(repeat('a', 2000000 + id::int), 'a|a.*b')) FROM depots"""
    config = ClusterConfig(data=data, worker_count=2, thread_count=1)
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        queries = [start_query(cluster, stack, sql, f"user_{index}") for index in range(20)]
        waiting_sql = """SELECT count(*) FILTER (WHERE wait_reason LIKE '%memory on%') > 0
            AND count(*) FILTER (WHERE wait_reason = 'planning') = 0 FROM system.queries"""
        wait_until(lambda: cluster.fetch_value(waiting_sql), "the workers are full")
        cluster.workers[0].kill()
        lost_sql = "SELECT query_id FROM system.queries WHERE retry_reason LIKE '%was lost%'"
        for (query_id,) in wait_until(lambda: cluster.fetch_rows(lost_sql), "the crash is noticed"):
            wait_until(lambda query_id=query_id: fetch_attempt_count(cluster, query_id) > 1, "a retry", 60)
        assert [future.exception() for _, future in queries if future.done()] == []


def restart_exited_workers(cluster):
    for worker in cluster.workers:
        if not worker.is_running():
            assert worker.popen.returncode == -signal.SIGABRT
            worker.start()


@pytest.mark.parametrize("worker_count", [1, 4])
def test_query_that_aborts_workers_fails_and_its_neighbours_do_not(data, tmp_path, worker_count):
    config = ClusterConfig(data, worker_count, 1, worker_arguments=["--abort-user=bob"])
    with Cluster(config, tmp_path, coordinator_count=2) as cluster, ExitStack() as stack:
        neighbours = [start_query(it, stack, ENDLESS_QUERY, "ann") for it in cluster.coordinators]
        for coordinator, (query_id, future) in zip(cluster.coordinators, neighbours, strict=True):
            wait_for_attempt(coordinator, query_id, future, 1)
        for _ in range(6):
            with cluster.connect("bob") as connection, ThreadPoolExecutor(1) as executor:
                future = executor.submit(connection.execute, "SELECT max(value % 7) FROM numbers")
                wait_until(
                    lambda it=future: restart_exited_workers(cluster) or it.done(), "the query fails", 120
                )
            assert "aborted in a task of a query; the query has failed 3 times" in str(future.exception())
        sql = "SELECT state = 'running' FROM system.queries WHERE user_name = 'ann'"
        for coordinator in cluster.coordinators:
            wait_until(
                lambda it=coordinator: restart_exited_workers(cluster) or it.fetch_value(sql), "a restart"
            )
        assert [future.exception() for _, future in neighbours if future.done()] == []


@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGSEGV])
def test_fatal_signal_ends_an_idle_worker(tmp_path, signal_number):
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        [worker] = cluster.workers
        worker.popen.send_signal(signal_number)
        assert worker.popen.wait(60) == -signal_number


def test_further_fatal_signals_do_not_end_a_worker_before_its_report_is_confirmed(tmp_path):
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        [coordinator], [worker] = cluster.coordinators, cluster.workers
        coordinator.pause()
        wait_until(lambda: is_stopped(coordinator.pid), "the coordinator is paused")
        start_time = time.monotonic()
        wait_until(
            lambda: worker.popen.send_signal(signal.SIGABRT) or not worker.is_running(), "the worker aborts"
        )
        # The handler waits 2 s for the confirmation, and load can only prolong that.
        assert time.monotonic() - start_time > 1
        assert worker.popen.returncode == -signal.SIGABRT


def test_killed_workers_fail_no_query_and_delay_no_other(data, tmp_path):
    with Cluster(ClusterConfig(data, 1, 1), tmp_path) as cluster, ExitStack() as stack:
        [worker] = cluster.workers
        query_id, future = start_query(cluster, stack, ENDLESS_QUERY, "ann")
        for attempt_count in range(1, 9):
            wait_for_attempt(cluster, query_id, future, attempt_count)
            worker.kill()
            worker.start()
        wait_for_attempt(cluster, query_id, future, 9)
        cpu_sql = f"SELECT cpu_ms FROM system.queries WHERE query_id = '{query_id}'"
        with cluster.connect("bob", options="-cstatement_timeout=5s") as other:
            previous_cpu_ms = cluster.fetch_value(cpu_sql)
            assert other.execute("SELECT max(value % 7) FROM numbers").fetchall() == [(6,)]
        assert cluster.fetch_value(cpu_sql) - previous_cpu_ms < 5000
        assert not future.done(), future.exception()


def test_query_survives_a_long_outage_of_the_only_worker(data, tmp_path):
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster, ExitStack() as stack:
        [worker] = cluster.workers
        query_id, future = start_query(cluster, stack, ENDLESS_QUERY, "ann")
        wait_for_attempt(cluster, query_id, future, 1)
        worker.kill()
        wait([future], timeout=35)
        worker.start()
        wait_for_attempt(cluster, query_id, future, 2)
        assert not future.done(), future.exception()


@pytest.mark.parametrize(("method", "max_count"), [("kill", 4), ("terminate", 18)])
def test_query_finishes_although_a_worker_is_replaced_after_each_third_of_it(
    generate_freight, tmp_path, method, max_count
):
    cores = [min(os.sched_getaffinity(0))]
    config = ClusterConfig(generate_freight(0.002), 4, 1, cores=cores, worker_arguments=["--drain-timeout=1"])
    with Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        expected_rows = cluster.fetch_rows(ROUTE_SQL)
        step_cpu_ms = cluster.fetch_value("SELECT max(cpu_ms) FROM system.queries") / 3
        query_id, future = start_query(cluster, stack, ROUTE_SQL, "ann")
        for index in range(max_count):
            cpu_ms = (index + 1) * step_cpu_ms
            sql = f"SELECT cpu_ms > {cpu_ms} FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda sql=sql: future.done() or cluster.fetch_value(sql), "the query computes", 120)
            if future.done():
                break
            cluster.wait_for_workers([cluster.add_worker()])
            getattr(cluster.workers[index].popen, method)()
        assert method == "kill" or future.done()
        assert future.result(120).fetchall() == expected_rows
        assert fetch_attempt_count(cluster, query_id) > 1


def test_short_pause_does_not_restart_a_long_shuffle(data, tmp_path):
    (directory := tmp_path / "data/copies").mkdir(parents=True)
    for index in range(5000):
        (directory / f"{index}.parquet").hardlink_to(data / "numbers/0.parquet")
    sql = "SELECT count(DISTINCT md5(repeat(random()::text, 200) || value)) FROM copies"
    with Cluster(ClusterConfig(directory.parent, 3, 1), tmp_path) as cluster, ExitStack() as stack:
        query_id, future = start_query(cluster, stack, sql, "ann")
        wait_for_attempt(cluster, query_id, future, 1)
        time.sleep(10)
        cluster.workers[0].pause()
        time.sleep(3.5)
        cluster.workers[0].resume()
        assert not wait([future], timeout=3).done
        assert fetch_attempt_count(cluster, query_id) == 1


def test_damaged_file_of_one_member_excludes_no_worker(tmp_path):
    for day in range(4):
        (directory := tmp_path / f"data/events/day={day}").mkdir(parents=True)
        duckdb.execute(f"""COPY (SELECT md5(id::text) AS label FROM range(60000) t(id))
            TO '{directory}/0.parquet'""")
    with (tmp_path / "data/events/day=0/0.parquet").open("r+b") as file:
        file.write(b"PAR1" + b"\xff" * 100)
    sql = "SELECT max(md5(repeat(label, {}))) FROM events WHERE day BETWEEN {} AND {}"
    with Cluster(ClusterConfig(tmp_path / "data", 2, 1), tmp_path) as cluster, ExitStack() as stack:
        first, second = (
            stack.enter_context(cluster.connect(name, options="-cforce_group_size=2"))
            for name in ["ann", "bob"]
        )
        _, failing = stack.enter_context(run_in_background(first, sql.format(1, 0, 1)))
        _, endless = stack.enter_context(run_in_background(second, sql.format(3000, 1, 3)))
        assert failing.exception(120).sqlstate == "XX001"
        assert not endless.done()
        assert cluster.fetch_value("SELECT count(*) FROM system.workers WHERE weight > 0") == 2
