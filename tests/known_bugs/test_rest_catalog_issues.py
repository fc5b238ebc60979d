"""Known issues of the requests to an Iceberg REST catalog."""

import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import start_thread

pytestmark = deterministic_issue

RESPONSES = {
    "/v1/oauth/tokens": {"access_token": "token", "token_type": "bearer"},
    "/v1/config": {"defaults": {}, "overrides": {}},
    "/v1/namespaces": {"namespaces": []},
}


class CatalogHandler(BaseHTTPRequestHandler):
    """An empty catalog that answers 403 for an unknown namespace."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.content_types.update(self.headers.get_all("Content-Type"))
        self.do_GET()

    def do_GET(self):
        content = RESPONSES.get(self.path.partition("?")[0])
        body = json.dumps(content or {"error": {"message": "", "type": "Error", "code": 403}}).encode()
        self.send_response_only(200 if content else 403)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def catalog():
    with ThreadingHTTPServer(("127.0.0.1", 0), CatalogHandler) as server:
        server.content_types = set()
        start_thread(server.serve_forever)
        yield server
        server.shutdown()


@pytest.fixture
def cluster(catalog, tmp_path):
    (path := tmp_path / "properties").write_text(
        "credential=id:secret\nheader.Content-Type=application/json\n"
    )
    arguments = [
        f"--iceberg-catalog=http://127.0.0.1:{catalog.server_port}",
        f"--iceberg-properties-file={path}",
    ]
    with Cluster(ClusterConfig(worker_count=1, coordinator_arguments=arguments), tmp_path) as cluster:
        yield cluster


def test_denied_namespace_in_the_search_path_is_skipped(connection):
    connection.execute('CREATE TABLE parcels AS SELECT 1 AS id; SET search_path = "$user", public')
    check_equal(fetch_rows_or_sqlstate(connection, "TABLE parcels"), [(1,)])


def test_token_request_is_a_form(catalog, cluster):
    cluster.fetch_rows("TABLE information_schema.tables")
    assert catalog.content_types
    check_equal(catalog.content_types, {"application/x-www-form-urlencoded"})
