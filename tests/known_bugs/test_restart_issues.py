"""Known issues of a coordinator's shutdown."""

import subprocess
from contextlib import ExitStack, closing, suppress

import psycopg
from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import require_mount_namespace
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, run_in_background


@deterministic_issue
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
