"""A log that cannot be written changes nothing else."""

import os

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until


def test_cluster_works_after_its_logs_are_closed(tmp_path):
    paths = [tmp_path / f"{name}.log" for name in ["coordinator-0", "worker-0", "worker-1"]]
    readers = []
    for path in paths:
        os.mkfifo(path)
        readers.append(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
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
