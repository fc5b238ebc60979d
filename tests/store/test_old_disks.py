"""A start tells an old disk of a store from a restored backup."""

import shutil
from contextlib import closing, suppress

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.minio import Minio
from harness.process import wait_until
from harness.proxy import Proxy
from harness.session import Store, fetch_after_change

BACKUP_NAMES = ["format", "catalog_head", "checkpoint", "catalog", "tables", "exports"]
LARGE_SQL = "SELECT md5(a || '-' || b) FROM generate_series(1, 2000) a, generate_series(1, 1000) b"


def wait_for_start(coordinator, start_count):
    wait_until(
        lambda: (
            coordinator.read_log().count("coordinator ready") == start_count or not coordinator.is_running()
        ),
        "the start ends",
    )


@pytest.mark.parametrize("remedy", ["right_disk", "deleted_probe"])
def test_disk_from_before_the_first_commit_is_refused(tmp_path, remedy):
    config, store = ClusterConfig(worker_count=1), tmp_path / "store"
    with Cluster(config, tmp_path):
        wait_until((store / "reserve/0").exists, "the store is in use")
    shutil.copytree(store, tmp_path / "old_disk")
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("CREATE TABLE confirmed AS SELECT 1 AS one")
        version = f'"version":{len(list(store.glob("catalog/*")))},'
        wait_until(
            lambda: any(version in path.read_text() for path in tmp_path.glob(".stores/*/record")),
            "the commit is recorded",
        )
    store.rename(tmp_path / "right_disk")
    (tmp_path / "old_disk").rename(store)
    with closing(Coordinator(config, tmp_path, 9)) as coordinator:
        wait_for_start(coordinator, 1)
        assert not coordinator.is_running()
        assert "has lost the committed transaction" in coordinator.read_log()
    if remedy == "right_disk":
        shutil.rmtree(store)
        (tmp_path / "right_disk").rename(store)
    else:
        (store / "probe").unlink()
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("CREATE TABLE IF NOT EXISTS confirmed AS SELECT 2 AS one")
        assert cluster.fetch_value("TABLE confirmed") == (1 if remedy == "right_disk" else 2)


def test_backup_starts_after_a_worker_had_an_outage(tmp_path):
    with Minio(tmp_path / "primary") as primary, Minio(tmp_path / "standby") as standby:
        store, backup = (Store.create(tmp_path / "store", minio) for minio in (primary, standby))
        with Proxy(primary.port) as endpoint:
            environment = {**store.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{endpoint.port}"}
            config = ClusterConfig(worker_count=1, store=store.url, environment=environment)
            with Cluster(config, tmp_path) as cluster:
                [coordinator] = cluster.coordinators
                cluster.execute("CREATE TABLE kept AS SELECT n FROM generate_series(1, 100) n")
                for name in BACKUP_NAMES:
                    for key in store.list_keys(""):
                        if key.partition("/")[0] == name:
                            backup.write_object(key, store.read_object(key))
                standby.kill()
                standby.environment["MINIO_ROOT_PASSWORD"] = primary.environment["MINIO_ROOT_PASSWORD"]
                standby.start()
                cluster.execute("CREATE SCHEMA later")
                with suppress(psycopg.OperationalError):
                    fetch_after_change(cluster, LARGE_SQL, primary.pause)
                coordinator.kill()
                endpoint.target_port = standby.port
                directory = tmp_path / "standby/objects/plimsoll/store"
                with suppress(TimeoutError):
                    wait_until(
                        lambda: any((directory / name).exists() for name in ["probe", "cancellations"]),
                        "the worker probes the standby",
                        15,
                    )
                coordinator.start()
                wait_for_start(coordinator, 2)
                assert coordinator.is_running()
                assert cluster.fetch_value("SELECT sum(n) FROM kept") == 5050
