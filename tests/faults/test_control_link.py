"""A damaged or slow control connection, and workers that return or differ in size."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import duckdb
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import Proxy, forward_bytes, start_thread
from harness.session import run_in_background

ROW_COUNT = 300_000


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    data = tmp_path_factory.mktemp("tables")
    columns = "id, id % 1000 code, if(id % 2 = 0, 'delivered', 'loaded') status"
    rows = f"SELECT {columns} FROM range({ROW_COUNT}) t(id)"
    duckdb.execute(f"COPY ({rows}) TO '{data}/events.parquet' (ROW_GROUP_SIZE 50000)")
    return ClusterConfig(data=data, worker_count=0, thread_count=1)


class CorruptingProxy(Proxy):
    """Flips one bit of the first `pattern` that the target sends."""

    pattern = b"delivered"

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, client, target, self.passes_to_target)
            while data := bytearray(target.recv(1 << 18)):
                if self.pattern and self.pattern in data:
                    data[data.index(self.pattern)] ^= 1
                    self.pattern = None
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)


def fetch_statistics(cluster, columns):
    [row] = cluster.fetch_rows(f"SELECT {columns} FROM system.queries WHERE user_name = 'ann'")
    return row


def test_flipped_bit_in_a_plan_causes_a_retry(config, tmp_path):
    with Cluster(config, tmp_path) as cluster, CorruptingProxy(cluster.coordinators[0].control_port) as proxy:
        cluster.wait_for_workers([cluster.add_worker(coordinator_ports=[proxy.port])])
        sql = "SELECT count(*) FILTER (WHERE status = 'delivered') FROM events"
        assert cluster.fetch_value(sql) == ROW_COUNT // 2
        assert proxy.pattern is None


def test_plan_that_takes_longer_than_the_lease_to_arrive_is_no_fault(config, tmp_path):
    ids = ", ".join(str(index * 1_000_000_007) for index in range(60_000))
    config = replace(config, memory_cap_bytes=1_000_000_000)
    with Cluster(config, tmp_path) as cluster, Proxy(cluster.coordinators[0].control_port) as proxy:
        proxy.reply_rate = 40_000
        cluster.wait_for_workers([cluster.add_worker(coordinator_ports=[proxy.port])])
        with cluster.connect("ann", options="-cstatement_timeout=60s") as connection:
            sql = f"SELECT count(*) FROM events WHERE id * 1000000007 IN ({ids})"
            assert connection.execute(sql).fetchall() == [(60_000,)]
        assert fetch_statistics(cluster, "attempt_count, elapsed_ms > 11000") == (1, True)


def test_worker_with_a_slow_control_link_is_left_out(config, tmp_path):
    ids = ", ".join(str(index * 1_000_000_007) for index in range(60_000))
    join_sql = "SELECT count(*) FROM events a JOIN events b USING (id) WHERE md5(repeat(a.status, 20)) <> ''"
    config = replace(config, worker_count=2, memory_cap_bytes=1_000_000_000)
    with Cluster(config, tmp_path) as cluster, Proxy(cluster.coordinators[0].control_port) as proxy:
        proxy.reply_rate = 10_000
        cluster.wait_for_workers([cluster.add_worker(coordinator_ports=[proxy.port])])
        with cluster.connect("ann", options="-cstatement_timeout=45s") as connection:
            sql = f"{join_sql} AND a.id * 1000000007 IN ({ids})"
            assert connection.execute(sql).fetchall() == [(60_000,)]
            assert fetch_statistics(cluster, "attempt_count > 1") == (True,)
            assert connection.execute(join_sql).fetchall() == [(ROW_COUNT,)]
        sql = f"SELECT weight FROM system.workers WHERE pid = {cluster.workers[-1].pid}"
        assert cluster.fetch_value(sql) == 0


def test_explain_waits_for_a_worker_to_resume(config, tmp_path):
    with Cluster(replace(config, worker_count=1), tmp_path) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.workers[0].pause()
        wait_until(
            lambda: cluster.fetch_value("SELECT weight FROM system.workers") == 0, "it is unresponsive"
        )
        future = executor.submit(cluster.fetch_rows, "EXPLAIN SELECT count(*) FROM events WHERE code = 1")
        with suppress(TimeoutError):
            future.result(1)
        cluster.workers[0].resume()
        assert "events" in str(future.result())


def test_restart_on_a_smaller_worker_is_planned_again(config, tmp_path):
    joins = " ".join(f"JOIN events e{n} ON e{n}.id = e.id + {n} AND e{n}.code < {990 + n}" for n in range(40))
    sql = f"SELECT count(*) FROM events e {joins} WHERE md5(repeat(e.id::text, 100000)) <> ''"
    with (
        Cluster(replace(config, worker_count=2, memory_cap_bytes=2_000_000_000), tmp_path) as cluster,
        cluster.connect("ann") as connection,
        run_in_background(connection, sql) as (_, future),
    ):
        wait_until(lambda: fetch_statistics(cluster, "attempt_count") == (1,), "the query runs")
        cluster.config = replace(config, memory_cap_bytes=140_000_000)
        cluster.wait_for_workers([cluster.add_worker()])
        cluster.workers[0].kill()
        wait_until(lambda: future.done() or fetch_statistics(cluster, "attempt_count") > (1,), "it restarts")
        assert not future.done(), future.exception()
