"""A log has no SQL text, and one that cannot be written changes nothing else."""

import os
from contextlib import closing

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.wire import RawSession, build_message


def create_log_pipes(directory):
    paths = [directory / f"{name}.log" for name in ["coordinator-0", "worker-0", "worker-1"]]
    for path in paths:
        os.mkfifo(path)
    return paths, [os.open(path, os.O_RDONLY | os.O_NONBLOCK) for path in paths]


def fill_pipe(path):
    with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(b"\n"):
            pass


def test_cluster_works_and_stops_while_its_logs_are_blocked(tmp_path):
    paths, readers = create_log_pipes(tmp_path)
    with Cluster(ClusterConfig(), tmp_path) as cluster:
        for path in paths:
            fill_pipe(path)
            path.unlink()
            path.touch()
        # More lines than the coordinator's queue holds.
        with closing(RawSession(cluster.port)) as session:
            for _ in range(17_000):
                assert session.exchange_messages(build_message(b"Q", b"SELEC\0")) == ["42601"]
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 100) series(n)")
        assert cluster.workers[0].stop() == 0
        assert cluster.fetch_value("SELECT sum(n) FROM numbers") == 5050
        assert cluster.coordinators[0].stop() == 0
    for reader in readers:
        os.close(reader)


def test_cluster_works_after_its_logs_are_closed(tmp_path):
    paths, readers = create_log_pipes(tmp_path)
    with Cluster(ClusterConfig(), tmp_path) as cluster:
        for path, reader in zip(paths, readers, strict=True):
            os.close(reader)
            path.unlink()
            path.touch()
        cluster.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 100) series(n)")
        cluster.workers[0].kill()
        wait_until(lambda: len(cluster.list_worker_pids()) == 1, "the coordinator has noticed the crash")
        assert cluster.fetch_value("SELECT sum(n) FROM numbers") == 5050
        # The remaining worker logs its lost connection.
        cluster.coordinators[0].kill()
        cluster.coordinators[0].start()
        cluster.coordinators[0].wait_for_port(cluster.port)
        cluster.wait_for_workers(cluster.workers[1:])


@pytest.mark.parametrize("log_filter", ["debug", "trace", "info,sqlparser=debug"])
def test_no_level_logs_a_literal_or_a_parameter(tmp_path, log_filter):
    config = ClusterConfig(worker_count=1, environment={"PLIMSOLL_LOG_LEVEL": log_filter})
    with Cluster(config, tmp_path) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE accounts AS SELECT 'private-1' AS token")
            connection.execute("INSERT INTO accounts VALUES ('private-2'), (%s)", ["private-3"])
            sql = "SELECT count(*) FROM accounts WHERE token IN ('private-2', %s)"
            assert connection.execute(sql, ["private-3"]).fetchall() == [(2,)]
        assert [process.stop() for process in reversed(cluster.processes)] == [0, 0]
        log = "".join(process.read_log() for process in cluster.processes)
    assert "query_id" in log
    assert "private-" not in log
