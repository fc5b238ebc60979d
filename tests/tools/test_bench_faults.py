"""Each lasting fault takes effect on real workers, and is repaired."""

import time

import psycopg
import pytest

from faults.lasting import Fault, FaultDriver
from harness.cgroup import can_create_cgroups
from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds, read_stat_fields, wait_until
from harness.workload import ENDLESS_SQL


@pytest.fixture
def cluster(tmp_path):
    with Cluster(ClusterConfig(), tmp_path) as cluster:
        yield cluster
        cluster.wait_for_workers(cluster.workers)
        assert not any(map(is_stopped, cluster.workers))


def is_stopped(worker):
    return read_stat_fields(worker.pid)[0] == "T"


def apply_fault(cluster, name, value):
    return FaultDriver(Fault(name, value, delay_seconds=0), cluster, network=None).apply_fault()


@pytest.mark.parametrize(("name", "value"), [("pause", 0), ("cpu-stop", 0.1), ("pause-every", 0.5)])
def test_worker_is_stopped(cluster, name, value):
    with apply_fault(cluster, name, value):
        wait_until(lambda: is_stopped(cluster.workers[-1]), "the last worker is stopped")


@pytest.mark.parametrize(("name", "value"), [("rolling-restart", 0), ("kill-every", 0.5)])
def test_every_worker_is_replaced(cluster, name, value):
    initial_pids = {worker.pid for worker in cluster.workers}
    with apply_fault(cluster, name, value) as events:
        wait_until(lambda: len(events) >= len(initial_pids), "each worker has had a fault")
    assert initial_pids.isdisjoint(worker.pid for worker in cluster.workers)


@pytest.mark.skipif(not can_create_cgroups(), reason="a CPU quota needs cgroups")
def test_cpu_quota_limits_a_busy_worker(freight, tmp_path):
    with Cluster(ClusterConfig(data=freight, worker_count=1, use_cgroups=True), tmp_path) as cluster:
        pid = cluster.workers[0].pid
        with apply_fault(cluster, "cpu-quota", 0.1), cluster.connect() as connection:
            connection.execute("SET statement_timeout = 2000")
            start_time, initial_cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(ENDLESS_SQL)
            assert 0 < read_cpu_seconds(pid) - initial_cpu_seconds < 0.3 * (time.monotonic() - start_time)
