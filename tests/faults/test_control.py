"""Real processes through crashes, pauses, cuts, drains, bursts and cancellations.

The simulation in crates/coordinator/tests covers the order of events. These tests cover sockets and signals.
"""

import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from threading import Event

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import replace_with_file
from harness.process import read_cpu_seconds, wait_until
from harness.proxy import Proxy, add_proxied_worker, add_worker_with_s3_proxy
from harness.reference import assert_same_rows
from harness.session import raises_sqlstate, run_in_background, watch_query_ids
from harness.workload import ENDLESS_SQL, draw_query

JOIN_SQL = draw_query("top_customers", random.Random(0)).sql
SPILLING = ("--refusal-probability=0.2",)
CLIENT_COUNT = 6
# Its rows take about 30 MB, which is more than the sockets buffer.
LARGE_SQL = "SELECT parcel_id, repeat(tracking_number, 4) FROM parcels WHERE parcel_id % 2 = 0"


@pytest.fixture
def config(freight):
    return ClusterConfig(data=freight, worker_count=3, thread_count=1, worker_arguments=SPILLING)


@pytest.fixture(scope="module")
def expected_rows(freight_reference):
    return freight_reference.execute(JOIN_SQL).fetchall()


def list_queries(endpoint, columns, sql=JOIN_SQL, condition="true"):
    with endpoint.connect() as connection:
        statement = f"SELECT {columns} FROM system.queries WHERE sql = %s AND {condition}"
        return connection.execute(statement, [sql.rstrip(";")]).fetchall()


def count_finished(endpoint):
    return len(list_queries(endpoint, "1", condition="state = 'finished'"))


def wait_until_running(endpoint, sql, attempt_count=1):
    condition = f"state = 'running' AND attempt_count = {attempt_count}"
    return wait_until(lambda: list_queries(endpoint, "query_id", sql, condition), "the query runs")[0][0]


def get_worker_states(endpoint):
    return dict(endpoint.fetch_rows("SELECT pid, state FROM system.workers"))


@contextmanager
def run_load(endpoint, expected_rows):
    """Keep queries running throughout the block, and require the exact answer from each."""
    stopping = Event()

    def run_client():
        while not stopping.is_set():
            assert_same_rows(endpoint.fetch_rows(JOIN_SQL), expected_rows, ordered=True)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client) for _ in range(CLIENT_COUNT)]
        try:
            wait_until(lambda: count_finished(endpoint) or any(it.done() for it in clients), "a query ends")
            yield
        finally:
            stopping.set()
    for client in clients:
        client.result()


@contextmanager
def run_endless_query(endpoint):
    """Yield the query's connection, its id and its future."""
    with endpoint.connect() as connection, ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, ENDLESS_SQL)
        try:
            yield connection, wait_until_running(endpoint, ENDLESS_SQL), future
        finally:
            if not future.done():
                connection.cancel_safe()


def wait_until_retried(endpoint, expected_reason):
    condition = "state = 'finished' AND attempt_count > 1"
    reasons = wait_until(lambda: list_queries(endpoint, "retry_reason", condition=condition), "a retry ends")
    assert any(expected_reason in reason for (reason,) in reasons), reasons


def test_killed_worker_is_invisible_to_clients_and_rejoins(config, expected_rows, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        worker = cluster.workers[1]
        with run_load(cluster, expected_rows):
            worker.kill()
            wait_until_retried(cluster, "")
            assert get_worker_states(cluster)[worker.pid] == "lost"
            worker.start()
            cluster.wait_for_workers([worker])
            sql = f"SELECT reserved_bytes FROM system.workers WHERE pid = {worker.pid}"
            wait_until(lambda: cluster.fetch_value(sql), "the restarted worker runs a query")
        cluster.check_memory_cap()
        cluster.wait_until_released()


def test_paused_worker_loses_its_lease_and_rejoins(config, expected_rows, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        worker = cluster.workers[1]
        with run_load(cluster, expected_rows):
            worker.pause()
            wait_until_retried(cluster, "")
            wait_until(lambda: get_worker_states(cluster)[worker.pid] == "lost", "the lease expires")
            worker.resume()
            cluster.wait_for_workers([worker])
        cluster.check_memory_cap()
        cluster.wait_until_released()


@pytest.mark.parametrize("to_target", [True, False])
def test_one_way_cut_from_the_coordinator(config, expected_rows, tmp_path, to_target):
    with Cluster(config, tmp_path) as cluster, Proxy(cluster.coordinators[0].control_port) as proxy:
        worker = cluster.add_worker(coordinator_ports=[proxy.port])
        cluster.wait_for_workers([worker])
        with run_load(cluster, expected_rows):
            proxy.cut(to_target=to_target, from_target=not to_target)
            wait_until_retried(cluster, "")
            proxy.heal()
            cluster.wait_for_workers([worker])
        cluster.wait_until_released()


def test_cut_between_two_workers(config, expected_rows, tmp_path):
    with Cluster(replace(config, worker_count=0), tmp_path) as cluster:
        (_, first_proxy), (_, second_proxy) = add_proxied_worker(cluster), add_proxied_worker(cluster)
        with first_proxy, second_proxy:
            with run_load(cluster, expected_rows):
                first_proxy.cut()
                second_proxy.cut()
                wait_until_retried(cluster, "")
            assert set(get_worker_states(cluster).values()) == {"active"}
            cluster.wait_until_released()


def test_failed_spill_disk_moves_queries_to_other_workers(config, expected_rows, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        with run_load(cluster, expected_rows):
            replace_with_file(tmp_path / "spill" / "worker-1")
            wait_until_retried(cluster, "worker-1")
        cluster.wait_until_released()


def test_sigterm_drains_without_a_retry(config, expected_rows, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        with run_load(cluster, expected_rows):
            assert cluster.workers[0].stop() == 0
        assert set(list_queries(cluster, "attempt_count")) == {(1,)}


def test_restarts_of_an_idle_worker_are_not_a_crash_loop(tmp_path):
    with Cluster(ClusterConfig(), tmp_path) as cluster:
        worker = cluster.workers[0]
        for _ in range(8):
            assert worker.stop() == 0
            worker.start()
            cluster.wait_for_workers([worker])
            assert cluster.fetch_value("SELECT min(weight) FROM system.workers WHERE state = 'active'") == 1


def test_drain_ends_at_its_timeout(config, tmp_path):
    config = replace(config, worker_arguments=["--drain-timeout=2"])
    with Cluster(config, tmp_path) as cluster, run_endless_query(cluster):
        worker = cluster.workers[0]
        worker.popen.send_signal(signal.SIGTERM)
        wait_until(lambda: get_worker_states(cluster)[worker.pid] == "draining", "the worker is draining")
        assert worker.popen.wait(30) == 0
        wait_until_running(cluster, ENDLESS_SQL, attempt_count=2)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_lost_coordinator_costs_only_its_own_queries(config, expected_rows, tmp_path, fault):
    with Cluster(config, tmp_path, coordinator_count=2) as cluster, ThreadPoolExecutor(1) as executor:
        survivor, victim = cluster.coordinators
        future = executor.submit(victim.fetch_rows, ENDLESS_SQL)
        try:
            wait_until_running(victim, ENDLESS_SQL)
            # Heartbeats from before the query would satisfy `wait_until_released` at once.
            sql = "SELECT bool_and(reserved_bytes > 0) FROM system.workers"
            wait_until(lambda: survivor.fetch_value(sql), "every worker has reported the reservation")
            with run_load(survivor, expected_rows):
                assert list_queries(victim, "state", ENDLESS_SQL) == [("running",)]
                getattr(victim, fault)()
            survivor.wait_until_released()
            assert set(list_queries(survivor, "attempt_count")) == {(1,)}
            if fault == "pause":
                victim.resume()
                wait_until_running(victim, ENDLESS_SQL, attempt_count=2)
        finally:
            victim.kill()
        assert isinstance(future.exception(), psycopg.OperationalError)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_coordinator_lost_during_publication_saves_nothing(config, tmp_path, fault):
    config = replace(config, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        survivor, victim = cluster.coordinators
        # A file in place of the directory makes the coordinator repeat its conditional create.
        (obstacle := tmp_path / "store" / "manifests").rmdir()
        obstacle.touch()
        with victim.connect() as connection, run_in_background(connection, LARGE_SQL) as (query_id, future):
            wait_until(lambda: list_queries(victim, "1", LARGE_SQL, "progress = 1"), "the parts are written")
            getattr(victim, fault)()
            try:
                obstacle.unlink()
                wait_until(lambda: not any((tmp_path / "store" / "results").iterdir()), "they are collected")
            finally:
                victim.resume()
            assert future.exception(60).sqlstate == {"kill": None, "pause": "40001"}[fault]
        with raises_sqlstate("42704"):
            survivor.execute(f"SELECT * FROM query_result('{query_id}')")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_coordinator_lost_during_delivery_keeps_the_result(config, freight_reference, tmp_path, fault):
    expected = freight_reference.execute(LARGE_SQL).fetchall()
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        survivor, victim = cluster.coordinators
        with victim.connect() as connection:
            query_ids, stream = watch_query_ids(connection), connection.cursor().stream(LARGE_SQL)
            first_row = next(stream)
            getattr(victim, fault)()
            saved_rows = survivor.fetch_rows(f"SELECT * FROM query_result('{query_ids.get_nowait()}')")
            assert_same_rows(saved_rows, expected)
            if fault == "pause":
                victim.resume()
                assert [first_row, *stream] == saved_rows
            else:
                with pytest.raises(psycopg.OperationalError):
                    list(stream)


def test_31_queries_write_results_to_s3_at_once(freight, freight_reference, minio, tmp_path):
    store, environment = minio.get_url(tmp_path.name), minio.client_environment
    config = ClusterConfig(data=freight, worker_count=0, store=store, environment=environment)
    # Each result has a part of 8 MiB, which takes a multipart upload, and a smaller one.
    sql = "SELECT repeat(md5(tracking_number), 40) FROM parcels WHERE parcel_id % 100 = 0"
    expected = sorted(freight_reference.execute(sql).fetchall())
    with (
        ThreadPoolExecutor(31) as executor,
        Cluster(config, tmp_path) as cluster,
        add_worker_with_s3_proxy(cluster, minio.port) as proxy,
    ):
        # The cut keeps the first queries from finishing before the last have started.
        proxy.cut()
        checks = [executor.submit(lambda: sorted(cluster.fetch_rows(sql)) == expected) for _ in range(31)]
        wait_until(
            lambda: len(list_queries(cluster, "1", sql, "attempt_count > 0")) == 31, "all have started"
        )
        proxy.heal()
        assert all(check.result() for check in checks)
        cluster.check_memory_cap()
        cluster.wait_until_released()


def test_query_without_workers_fails_clearly(config, tmp_path):
    with (
        Cluster(replace(config, worker_count=0), tmp_path) as cluster,
        pytest.raises(psycopg.errors.InsufficientResources, match="no worker has been available"),
    ):
        cluster.fetch_rows(JOIN_SQL)


def test_worker_refuses_a_coordinator_with_another_store(config, tmp_path):
    config = replace(config, worker_count=0)
    with Cluster(config, tmp_path / "first") as first, Cluster(config, tmp_path / "second") as second:
        worker = first.add_worker(
            coordinator_ports=[it.coordinators[0].control_port for it in (first, second)]
        )
        wait_until(lambda: "this worker already uses" in worker.read_log(), "the worker logs the mismatch")
        wait_until(lambda: first.list_worker_pids() or second.list_worker_pids(), "the worker registers")
        assert first.list_worker_pids() + second.list_worker_pids() == [worker.pid]


def test_worker_refuses_another_protocol_version(config, tmp_path):
    with (
        Cluster(replace(config, worker_count=0), tmp_path) as cluster,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        worker = cluster.add_worker(coordinator_ports=[listener.getsockname()[1]])
        with listener.accept()[0] as connection:
            connection.sendall(b"PLIMSOLL\xff\x00")
            wait_until(lambda: "protocol version 255" in worker.read_log(), "the worker logs the version")


@pytest.mark.parametrize("method", ["cancel request", "query id", "disconnect"])
def test_cancellation_releases_everything(config, tmp_path, method):
    with Cluster(config, tmp_path) as cluster:
        with run_endless_query(cluster) as (connection, query_id, future):
            if method == "cancel request":
                connection.cancel_safe()
            elif method == "query id":
                cluster.execute(f"CANCEL QUERY '{query_id}'")
            else:
                with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
                    duplicate.shutdown(socket.SHUT_RDWR)
            expected_type = (
                psycopg.OperationalError if method == "disconnect" else psycopg.errors.QueryCanceled
            )
            assert isinstance(future.exception(30), expected_type)
        wait_until(lambda: list_queries(cluster, "state", ENDLESS_SQL) == [("cancelled",)], "it is cancelled")
        cluster.wait_until_released()

        def are_workers_idle():
            cpu_seconds = sum(read_cpu_seconds(worker.pid) for worker in cluster.workers)
            time.sleep(0.5)
            return sum(read_cpu_seconds(worker.pid) for worker in cluster.workers) - cpu_seconds < 0.05

        wait_until(are_workers_idle, "the workers use no CPU", 30)


def test_runaway_query_does_not_starve_later_queries(config, expected_rows, tmp_path):
    with Cluster(config, tmp_path) as cluster, run_endless_query(cluster):
        assert_same_rows(cluster.fetch_rows(JOIN_SQL), expected_rows, ordered=True)
        assert list_queries(cluster, "state", ENDLESS_SQL) == [("running",)]


def test_query_past_its_spill_quota_fails_alone(config, expected_rows, tmp_path):
    config = replace(config, worker_arguments=[*SPILLING, "--query-spill-quota=64MB"])
    sql = "SELECT count(DISTINCT concat(repeat(md5(parcel_id::text), 20), scanned_at::text)) FROM scan_events"
    with Cluster(config, tmp_path) as cluster:
        with run_load(cluster, expected_rows), pytest.raises(psycopg.Error, match="spill quota") as failure:
            cluster.fetch_rows(sql)
        assert failure.value.sqlstate == "53400"
        assert set(list_queries(cluster, "attempt_count") + list_queries(cluster, "attempt_count", sql)) == {
            (1,)
        }
        cluster.wait_until_released()


def test_300_queries_at_once_finish_or_are_refused(config, expected_rows, tmp_path):
    config = replace(config, worker_arguments=(), coordinator_arguments=["--max-queued-queries=200"])
    with Cluster(config, tmp_path) as cluster, ThreadPoolExecutor(300) as executor:

        def run_query(user_name):
            with cluster.connect(user_name) as connection:
                return connection.execute(JOIN_SQL).fetchall()

        def count_descriptors():
            return sum(len(list(Path(f"/proc/{worker.pid}/fd").iterdir())) for worker in cluster.workers)

        run_query("analyst")
        descriptor_count = count_descriptors()
        # The pause keeps the first queries from finishing before the last are submitted.
        cluster.workers[0].pause()
        futures = [executor.submit(run_query, f"analyst_{index % 5}") for index in range(300)]
        wait_until(lambda: any(future.done() for future in futures), "a query is refused")
        cluster.workers[0].resume()
        for future in futures:
            if isinstance(error := future.exception(), psycopg.errors.InsufficientResources):
                assert "max-queued-queries = 200" in str(error)
            else:
                assert_same_rows(future.result(), expected_rows, ordered=True)
        assert 200 < sum(future.exception() is None for future in futures) < 300
        cluster.check_memory_cap()
        cluster.wait_until_released()
        # Each pair of workers may have opened its connection since.
        assert count_descriptors() <= descriptor_count + 6
