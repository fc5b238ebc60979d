"""Known issues of a coordinator's shutdown, and of its start after a restore."""

import os
import shutil
import subprocess
from contextlib import ExitStack, closing, contextmanager, suppress

import psycopg
import pytest
from known_issues import check_equal, deterministic_issue, intermittent_issue

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.mounts import require_mount_namespace
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@contextmanager
def start_coordinator(directory, store):
    """Yield a coordinator that is ready or has exited."""
    index = len(list(directory.glob("coordinator-*.log")))
    with closing(Coordinator(ClusterConfig(store=store), directory, index)) as coordinator:
        wait_until(
            lambda: "coordinator ready" in coordinator.read_log() or not coordinator.is_running(),
            "the start ends",
        )
        yield coordinator


def copy_catalog(store, backup):
    backup.mkdir()
    for key in ["format", "catalog_head", "checkpoint"]:
        with suppress(FileNotFoundError):
            shutil.copy(store / key, backup)
    shutil.copytree(store / "catalog", backup / "catalog")


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
@deterministic_issue
def test_second_upgrade_starts_after_a_rollback(tmp_path):
    store, backup = tmp_path / "store", tmp_path / "backup"
    old_directory = os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"]
    old_config = ClusterConfig(worker_count=0, binary_directory=old_directory, creates_store=False)
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE VIEW first AS SELECT 1")
    copy_catalog(store, backup)
    with start_coordinator(tmp_path, store) as coordinator:
        coordinator.execute("CREATE VIEW trial AS SELECT 1")
        wait_until(lambda: any(tmp_path.glob(".stores/*/record")), "the store is recorded")
    shutil.rmtree(store)
    shutil.copytree(backup, store)
    with Cluster(old_config, tmp_path) as cluster:
        for index in range(5):
            cluster.execute(f"CREATE VIEW later_{index} AS SELECT 1")
        wait_until((store / "probe").exists, "the earlier release has written its probe")
    with start_coordinator(tmp_path, store) as coordinator:
        check_equal(coordinator.is_running(), True)


@intermittent_issue
def test_psql_tries_another_address_during_a_shutdown(data, tmp_path):
    """The name is in an /etc/hosts that only psql sees. The resolver decides which address is first."""
    require_mount_namespace()
    addresses, hosts_path = ["127.0.0.2", "127.0.0.3"], tmp_path / "hosts"
    hosts_path.write_text("".join(f"{address} plimsoll.test\n" for address in addresses))
    config = ClusterConfig(data, worker_count=1, coordinator_arguments=["--shutdown-timeout=300s"])
    with Cluster(config, tmp_path, 2) as cluster, ExitStack() as stack:

        def run_in_namespace(command):
            script = f"mount --bind {hosts_path} /etc/hosts && {command}"
            return subprocess.run(["unshare", "--mount", "sh", "-c", script], capture_output=True, text=True)

        def connect(address):
            with suppress(psycopg.OperationalError):
                return stack.enter_context(
                    closing(psycopg.connect(host=address, port=cluster.port, user="ann"))
                )

        for coordinator, address in zip(cluster.coordinators, addresses, strict=True):
            coordinator.stop()
            command = [argument for argument in coordinator.command if not argument.startswith("--port=")]
            coordinator.command = [*command, f"--port={cluster.port}", f"--listen={address}"]
            coordinator.start()
            connection = wait_until(lambda address=address: connect(address), "it listens")
            stack.enter_context(run_in_background(connection, ENDLESS_QUERY))
        psql_command = f"psql -X -h plimsoll.test -p {cluster.port} -U ann -c 'SHOW TimeZone' plimsoll"
        assert run_in_namespace(psql_command).stderr == ""
        first_address = run_in_namespace("getent ahosts plimsoll.test").stdout.split()[0]
        cluster.coordinators[addresses.index(first_address)].popen.terminate()
        wait_until(lambda: not connect(first_address), "the shutdown begins")
        check_equal(run_in_namespace(psql_command).stderr, "")
