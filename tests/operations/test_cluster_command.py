"""`plimsoll cluster` and `plimsoll demo`."""

import os
import re
import signal

import pytest

from harness.cluster import ClusterConfig, SupervisedCluster
from harness.process import is_listening, is_process_alive, run_plimsoll, wait_until


def test_clusters_run_side_by_side_with_all_workers_registered(freight, tmp_path):
    config = ClusterConfig(data=freight, worker_count=3)
    with (
        SupervisedCluster(config, tmp_path / "a") as first,
        SupervisedCluster(config, tmp_path / "b") as second,
    ):
        assert len({*second.list_worker_pids(), *first.list_worker_pids()}) == 6
        for cluster in (first, second):
            assert cluster.fetch_value("SELECT max(route_id) FROM parcels") == 4_000
    assert len(list((tmp_path / "a/spill").iterdir())) == 3
    assert (tmp_path / "a/store").is_dir()


def test_dead_worker_is_restarted(freight, tmp_path):
    with SupervisedCluster(ClusterConfig(data=freight), tmp_path) as cluster:
        killed_pid, _ = cluster.list_worker_pids()
        os.kill(killed_pid, signal.SIGKILL)
        wait_until(lambda: len(set(cluster.list_worker_pids()) - {killed_pid}) == 2, "the worker is replaced")
        assert cluster.fetch_value("SELECT max(route_id) FROM parcels") == 4_000


@pytest.mark.parametrize(
    ("signal_number", "expected_status"), [(signal.SIGTERM, 0), (signal.SIGINT, 0), (signal.SIGKILL, -9)]
)
def test_no_worker_outlives_the_cluster(tmp_path, signal_number, expected_status):
    with SupervisedCluster(ClusterConfig(), tmp_path) as cluster:
        pids = cluster.list_worker_pids()
        os.kill(pids[0], signal.SIGSTOP)
        cluster.popen.send_signal(signal_number)
        assert cluster.popen.wait(60) == expected_status
        wait_until(lambda: not any(map(is_process_alive, pids)), "all workers have exited", 5)


def test_worker_options_come_from_the_configuration_file(tmp_path):
    config = tmp_path / "cluster.toml"
    config.write_text(f'workers = 1\nport = 0\nmemory-cap = "10MB"\nstate-dir = "{tmp_path}"')
    result = run_plimsoll("cluster", "--config", config, check=False)
    assert result.returncode == 1
    assert "too small" in result.stderr
    assert "worker 0 could not start" in result.stderr


def test_demo_spills_and_cleans_up(tmp_path):
    output = run_plimsoll("demo", "--temp-dir", tmp_path).stdout
    assert re.search(r"\d+ rows in [\d.]+ s, peak memory .*, spilled [\d.]+ [MG]iB", output)
    figures = re.findall(r"peak resident memory ([\d.]+) MiB of its ([\d.]+) MiB cap", output)
    assert len(figures) == 2
    assert all(float(peak) <= float(cap) for peak, cap in figures)
    assert not list(tmp_path.iterdir())


def test_each_worker_has_its_own_health_port(tmp_path):
    # Neither the harness nor, by default, the kernel assigns ports above 61,000.
    first_port = next(
        port for port in range(62_000, 63_000, 2) if not is_listening(port) and not is_listening(port + 1)
    )
    config = ClusterConfig(coordinator_arguments=[f"--health-port={first_port}"])
    with SupervisedCluster(config, tmp_path) as cluster:
        assert len(cluster.list_worker_pids()) == 2
        assert is_listening(first_port) and is_listening(first_port + 1)
