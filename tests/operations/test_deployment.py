"""The container image, the Helm chart and the alert rules. No Kubernetes or container runtime takes part."""

import configparser
import json
import os
import re
import subprocess
import sys
import urllib.request
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import psycopg
import pytest
import trustme
import yaml

from harness.cluster import Cluster, ClusterConfig
from harness.minio import Minio
from harness.process import REPOSITORY_ROOT, Process, find_free_port, run_command, wait_until
from harness.programs import require_program

DEPLOY_DIRECTORY = REPOSITORY_ROOT / "deploy"
STORE_URL = "s3://plimsoll/store"
PASSWORD = "correct-horse"


def render_chart(*values):
    values = ["image=plimsoll:latest", f"store={STORE_URL}", *values]
    command = [require_program("helm"), "template", "sql", DEPLOY_DIRECTORY / "helm/plimsoll"]
    return subprocess.check_output([*command, "--set", ",".join(values)], text=True)


def test_chart_matches_the_schemas_of_kubernetes(tmp_path):
    path = tmp_path / "manifests.yaml"
    path.write_text(render_chart("data=s3://freight/tables", "worker.volume.storageClassName=local"))
    command = ["kubernetes-validate", "--strict", path]
    subprocess.run(command, check=True)
    path.write_text(path.read_text().replace("readinessProbe", "readyProbe"))
    assert subprocess.run(command).returncode != 0


def start_container(pod, directory, environment):
    """Run the pod's container as the image's user, on its read-only root, with its volumes."""
    [container], root = pod["containers"], directory / "bundle/rootfs"
    mounts = {each["mountPath"]: directory / each["name"] for each in container["volumeMounts"]}
    for volume in pod["volumes"]:
        if "emptyDir" in volume:
            (directory / volume["name"]).mkdir(exist_ok=True)
            (directory / volume["name"]).chmod(0o777)
    script = f"set -e; unset TMPDIR; mount --bind -o ro {root} {root}; "
    for path, source in {**mounts, "/proc": "/proc", "/dev": "/dev"}.items():
        Path(f"{root}{path}").mkdir(parents=True, exist_ok=True)
        script += f"mount --rbind {source} {root}{path}; "
    script += f'exec chroot --userspec=65532:65532 {root} "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, "-", *container["command"], *container["args"]]
    image_variables = json.loads((directory / "bundle/config.json").read_text())["process"]["env"]
    state_variable = [each.split("=", 1) for each in image_variables if each.startswith("STATE_DIRECTORY=")]
    environment = {**environment, **dict(state_variable)}
    return closing(Process(command, directory / f"{container['name']}.log", environment=environment))


def run_chart(directory):
    """It runs in a network namespace, since the chart listens on fixed ports of every address."""
    run_command("ip", "link", "set", "lo", "up")
    manifests = yaml.safe_load_all(render_chart("coordinator.replicas=1", "worker.memoryCapMiB=256"))
    pods = [each["spec"]["template"]["spec"] for each in manifests if each["kind"] == "StatefulSet"]
    for name in ("secrets", "tls", "state", "coordinator-state"):
        (directory / name).mkdir()
    for name in ("state", "coordinator-state"):
        (directory / name).chmod(0o777)
    (directory / "secrets/cluster-secret").write_text("0" * 64)
    (directory / "secrets/admin-password").write_text(PASSWORD)
    certificate = trustme.CA().issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(directory / "tls/tls.crt")
    certificate.private_key_pem.write_to_path(directory / "tls/tls.key")
    (directory / "bundle/rootfs/etc/hosts").write_text("127.0.0.1 sql-coordinator-0.sql-coordinator\n")
    with ExitStack() as stack:
        environment = stack.enter_context(Minio(directory)).client_environment
        coordinator, worker = (
            stack.enter_context(start_container(pod, directory, environment)) for pod in pods
        )
        coordinator.wait_for_port(5433)
        worker.wait_for_port(8434)
        conninfo = f"host=127.0.0.1 port=5433 user=admin password={PASSWORD} sslmode=require"
        connection = stack.enter_context(psycopg.connect(conninfo, autocommit=True))
        wait_until(lambda: connection.execute("TABLE system.workers").rowcount, "the worker has registered")
        connection.execute("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 99) AS n")
        connection.execute("INSERT INTO numbers VALUES (100)")
        connection.execute("COPY numbers TO 'numbers.csv'")
        assert connection.execute("SELECT sum(n) FROM numbers").fetchall() == [(5050,)]
        assert urllib.request.urlopen("http://127.0.0.1:8434/readyz").status == 200
        assert any((directory / "coordinator-state").glob(".stores/*")), "the newest version is recorded"


@pytest.mark.skipif(os.geteuid() != 0, reason="the containers need namespaces")
def test_image_answers_a_query_with_the_arguments_of_the_chart(tmp_path):
    for program in ("helm", "minio", "umoci"):
        require_program(program)
    run_command(REPOSITORY_ROOT / "scripts/build-image", tmp_path / "image")
    run_command("umoci", "unpack", "--image", f"{tmp_path}/image:latest", tmp_path / "bundle")
    environment = json.loads((tmp_path / "bundle/config.json").read_text())["process"]["env"]
    assert "STATE_DIRECTORY=/var/lib/plimsoll" in environment
    command = ["unshare", "--net", sys.executable, __file__, tmp_path]
    subprocess.run(command, env={**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tools")}, check=True)


def test_alert_rules_use_existing_metrics_and_notice_a_lost_worker(tmp_path):
    rule_path, port = DEPLOY_DIRECTORY / "alerts.yaml", find_free_port()

    def fetch_data(path):
        with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}") as reply:
            return json.load(reply)["data"]

    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        targets = [{"targets": [f"127.0.0.1:{cluster.coordinators[0].http_port}"]}]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(rule_path)],
            "scrape_configs": [{"job_name": "plimsoll", "static_configs": targets}],
        }
        (tmp_path / "config.yaml").write_text(yaml.dump(config))
        command = [require_program("prometheus"), f"--config.file={tmp_path}/config.yaml"]
        command += [f"--storage.tsdb.path={tmp_path}/series", f"--web.listen-address=127.0.0.1:{port}"]
        with closing(Process(command, tmp_path / "prometheus.log")):
            names = set(re.findall(r"plimsoll_\w+", rule_path.read_text()))
            wait_until(lambda: names <= set(fetch_data("label/__name__/values") or []), "each metric exists")
            cluster.workers[0].kill()
            wait_until(lambda: "PlimsollNoWorkers" in str(fetch_data("alerts")), "the alert is pending")


@pytest.mark.parametrize("name", ["coordinator", "worker"])
def test_systemd_never_stops_restarting_a_unit(name):
    (unit := configparser.ConfigParser()).read(DEPLOY_DIRECTORY / f"plimsoll-{name}.service")
    assert (unit["Service"]["Restart"], unit["Unit"]["StartLimitIntervalSec"]) == ("always", "0")


if __name__ == "__main__":
    run_chart(Path(sys.argv[1]))
