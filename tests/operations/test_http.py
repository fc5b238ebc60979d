"""The HTTP port: health checks, metrics, identities and TLS."""

import base64
import http.client
import json
import os
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import psycopg
import pytest
import trustme
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import run_plimsoll, wait_until
from harness.proxy import Proxy
from harness.session import run_in_background
from harness.workload import ENDLESS_SQL

PASSWORD = "correct-horse"


def send_request(cluster, path, *, method="GET", headers=None, login=None, tls=None):
    """Return the status and the body."""
    address = ("127.0.0.1", cluster.coordinators[0].http_port)
    connection = (
        http.client.HTTPSConnection(*address, context=tls) if tls else http.client.HTTPConnection(*address)
    )
    authorization = {"Authorization": f"Basic {base64.b64encode(login.encode()).decode()}"} if login else {}
    connection.request(method, path, headers=authorization | (headers or {}))
    with connection.getresponse() as response:
        return response.status, response.read().decode()


def read_metrics(cluster):
    families = text_string_to_metric_families(send_request(cluster, "/metrics")[1])
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }


def test_readiness_follows_the_workers(tmp_path):
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        assert send_request(cluster, "/healthz") == (200, "ok\n")
        assert send_request(cluster, "/readyz") == (503, "no active worker\n")
        cluster.wait_for_workers([cluster.add_worker()])
        assert send_request(cluster, "/readyz") == (200, "ready\n")
        cluster.workers[0].kill()
        wait_until(lambda: send_request(cluster, "/readyz")[0] == 503, "the coordinator is not ready")


def test_health_checks_answer_while_the_start_waits_for_the_store(minio, tmp_path):
    with Proxy(minio.port) as proxy:
        proxy.cut()
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url("late-store"), environment=environment)
        with closing(Coordinator(config, tmp_path, 0)) as coordinator:
            coordinator.wait_for_port(coordinator.http_port)
            cluster = SimpleNamespace(coordinators=[coordinator])
            assert send_request(cluster, "/healthz") == (200, "ok\n")
            assert send_request(cluster, "/readyz") == (503, "waiting for storage\n")
            proxy.heal()
            wait_until(lambda: send_request(cluster, "/readyz")[1] == "no active worker\n", "it has started")
            assert send_request(cluster, "/metrics")[0] == 200


def test_metrics_count_queries_and_workers(freight_cluster):
    finished, failed = (("plimsoll_queries_ended_total", state) for state in ("finished", "failed"))
    [(address,), _] = freight_cluster.fetch_rows("SELECT address FROM system.workers")
    wait_until(lambda: read_metrics(freight_cluster)["plimsoll_queries", "running"] == 0, "no query runs")
    before = read_metrics(freight_cluster)
    with freight_cluster.connect() as connection:
        connection.execute("SELECT sum(price) FROM parcels")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("SELECT 1 / (route_id - 1) FROM routes")
    after = read_metrics(freight_cluster)
    increases = [
        after[key] - before[key] for key in (finished, failed, ("plimsoll_query_duration_seconds_count",))
    ]
    assert increases == [1, 1, 2]
    assert after["plimsoll_workers", "active"] == 2
    assert after["plimsoll_worker_threads", address] == 2
    cpu_ms = freight_cluster.fetch_value(f"SELECT cpu_ms FROM system.workers WHERE address = '{address}'")
    assert 0 < after["plimsoll_worker_cpu_seconds_total", address] <= cpu_ms / 1000
    assert (
        0
        < after["plimsoll_worker_rss_bytes", address]
        < after["plimsoll_worker_memory_cap_bytes", address]
        == 200e6
    )


def test_weight_of_a_worker_that_is_left_out_is_zero(freight, tmp_path):
    with Cluster(ClusterConfig(data=freight), tmp_path) as cluster, cluster.connect() as connection:

        def read_weights():
            metrics = read_metrics(cluster).items()
            return sorted(value for (name, *_), value in metrics if name == "plimsoll_worker_weight")

        assert read_weights() == [1, 1]
        with run_in_background(connection, ENDLESS_SQL):
            wait_until(
                lambda: cluster.fetch_value("SELECT attempt_count FROM system.queries"), "the query runs"
            )
            os.kill(cluster.workers[0].pid, signal.SIGTERM)
            wait_until(lambda: read_weights() == [0, 1], "the draining worker has the weight 0")


def test_requests_that_another_site_could_cause_are_refused(freight_cluster):
    assert send_request(freight_cluster, "/api/queries", headers={"Host": "localhost:1"})[0] == 200
    assert send_request(freight_cluster, "/api/queries", headers={"Host": "other.example"})[0] == 403
    assert send_request(freight_cluster, f"/api/queries/{'0' * 32}/cancel", method="POST")[0] == 403


@pytest.mark.parametrize(
    ("request_bytes", "expected_status"),
    [(b"\x00\xff garbage\r\n\r\n", b"400"), (b"GET / HTTP/1.1\r\nPadding: " + b"x" * 16_500, b"431")],
    ids=["malformed", "oversized"],
)
def test_bad_request_costs_only_its_connection(freight_cluster, request_bytes, expected_status):
    with socket.create_connection(("127.0.0.1", freight_cluster.coordinators[0].http_port)) as connection:
        connection.sendall(request_bytes)
        assert connection.recv(100).split()[1] == expected_status
    assert send_request(freight_cluster, "/readyz")[0] == 200


def test_users_see_and_cancel_only_their_own_queries_over_tls(freight, tmp_path):
    authority, tls = trustme.CA(), ssl.create_default_context()
    authority.configure_trust(tls)
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    server_pem = tmp_path / "server.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(server_pem)
    arguments = [f"--tls-certificate={server_pem}", f"--tls-key={server_pem}"]
    config = ClusterConfig(data=freight, admin_password=PASSWORD, coordinator_arguments=arguments)

    with ThreadPoolExecutor() as executor, Cluster(config, tmp_path) as cluster:

        def send_as(user, path, method="GET"):
            headers = {"X-Plimsoll-Request": "1"}
            return send_request(
                cluster, path, method=method, headers=headers, login=f"{user}:{PASSWORD}", tls=tls
            )

        def list_live_queries(user):
            live = json.loads(send_as(user, "/api/queries")[1])["live"]
            return [query["query_id"] for query in live if query["sql"] == ENDLESS_SQL]

        for user in ("ada", "ben"):
            cluster.execute(f"CREATE USER {user} PASSWORD '{PASSWORD}'")
        for path in ("/", "/metrics", "/api/workers", "/api/queries"):
            assert send_request(cluster, path, tls=tls)[0] == 401
            assert send_request(cluster, path, login="ada:wrong-password", tls=tls)[0] == 401
        assert send_request(cluster, "/readyz", tls=tls)[0] == 200

        options = [f"--port={cluster.port}", "--user=ada", f"--tls-ca={tmp_path / 'authority.pem'}"]
        client = executor.submit(
            run_plimsoll, "sql", *options, ENDLESS_SQL, check=False, environment={"PGPASSWORD": PASSWORD}
        )
        [query_id] = wait_until(lambda: list_live_queries("ada"), "the query is listed")
        assert (list_live_queries("admin"), list_live_queries("ben")) == ([query_id], [])
        assert send_as("ben", f"/api/queries/{query_id}")[0] == 404
        assert send_as("ben", f"/api/queries/{query_id}/cancel", "POST")[0] == 404
        assert send_as("ada", f"/api/queries/{query_id}/cancel", "POST")[0] == 200
        assert "57014" in client.result().stderr

        cluster.execute("DROP USER ada")
        assert send_as("ada", "/api/queries")[0] == 401
