"""`plimsoll init`, and the stores on which a coordinator starts, waits or refuses to start."""

import socket
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator, SupervisedCluster
from harness.process import run_plimsoll, wait_until
from harness.proxy import Proxy


@pytest.fixture(autouse=True)
def set_state_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path))


def check_refusal(process, message):
    with closing(process):
        assert process.popen.wait(10) == 1
        assert message in process.read_log()


@pytest.mark.parametrize("subdirectory", ["", "store"])
def test_start_before_the_mount_creates_no_store(tmp_path, subdirectory):
    (mount_point := tmp_path / "mount").mkdir()
    config = ClusterConfig(store=mount_point / subdirectory, creates_store=False)
    check_refusal(Coordinator(config, tmp_path, 0), f"plimsoll init --store {config.store}")
    check_refusal(SupervisedCluster(config, tmp_path / "state"), "plimsoll init")
    assert not list(mount_point.iterdir())
    # A write that raced with an unmount can leave this.
    (config.store / "activity").mkdir(parents=True)
    (config.store / "activity/1").touch()
    check_refusal(Coordinator(config, tmp_path, 1), "plimsoll init")
    assert not (config.store / "format").exists()


def test_init_creates_a_store_and_keeps_an_existing_one(store, tmp_path):
    config = ClusterConfig(
        store=store.url, environment=store.environment, creates_store=False, worker_count=0
    )
    for view_count, message in enumerate(["Created a store", "There is already a store"], 1):
        assert message in run_plimsoll("init", "--store", store.url, environment=store.environment).stdout
        with Cluster(config, tmp_path) as cluster:
            cluster.execute(f"CREATE VIEW view_{view_count} AS SELECT 1")
            assert cluster.fetch_value("SELECT count(*) FROM system.relations") == view_count


def test_store_in_memory_needs_an_option(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        assert "is on tmpfs" in run_plimsoll("init", "--store", directory, check=False).stderr
        assert not list(Path(directory).iterdir())
        run_plimsoll("init", "--store", directory, "--allow-memory-store")
        check_refusal(Coordinator(ClusterConfig(store=directory), tmp_path, 0), "--allow-memory-store")


def test_wrong_location_or_credentials_fail_the_start_at_once(minio, tmp_path):
    (tmp_path / "file").touch()
    for store, overrides in [
        (tmp_path / "file", {}),
        ("s3://missing-bucket/store", {}),
        (minio.get_url("store"), {"AWS_SECRET_ACCESS_KEY": "wrong"}),
    ]:
        config = ClusterConfig(store=store, environment={**minio.client_environment, **overrides})
        check_refusal(Coordinator(config, tmp_path, 0), str(store))


class RefusingProxy(Proxy):
    is_refusing = True

    def serve_connection(self, client):
        if self.is_refusing:
            with client:
                client.shutdown(socket.SHUT_RDWR)
        else:
            super().serve_connection(client)


def test_start_outlasts_an_outage_of_the_store_and_can_be_stopped(minio, tmp_path):
    with RefusingProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url(tmp_path.name), environment=environment)
        with (
            closing(Coordinator(config, tmp_path, 0)) as kept,
            closing(Coordinator(config, tmp_path, 1)) as stopped,
        ):
            wait_until(lambda: "cannot access format" in kept.read_log(), "the client's retries have ended")
            assert stopped.stop() == 0
            proxy.is_refusing = False
            kept.execute("CREATE VIEW one AS SELECT 1")
