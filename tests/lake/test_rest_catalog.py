"""The namespaces of `--iceberg-catalog` are read-only schemas."""

import itertools
import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, unquote_plus, urlsplit

import pyarrow as pa
import pytest
from pyarrow import flight
from pyiceberg.exceptions import NoSuchNamespaceError, NoSuchTableError
from pyiceberg.types import IntegerType

from harness.cluster import Cluster, ClusterConfig
from harness.lake import commit_delete_file
from harness.process import wait_until
from harness.session import raises_sqlstate
from harness.wire import build_flight_descriptor


class CatalogHandler(BaseHTTPRequestHandler):
    """Serves `server.catalog` to the clients that have `server.token`."""

    def send_json(self, status, content):
        status, content = self.server.edit_response(urlsplit(self.path).path, status, content)
        body = json.dumps(content).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        if self.server.retry_after is not None:
            self.send_header("Retry-After", self.server.retry_after)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
        if self.headers["Content-Type"] != "application/x-www-form-urlencoded":
            return self.send_json(415, {})
        if form["client_secret"] != [self.server.secret]:
            return self.send_json(401, {})
        self.send_json(200, {"access_token": self.server.token, "token_type": "bearer"})

    def do_GET(self):
        if self.headers["Authorization"] != f"Bearer {self.server.token}":
            return self.send_json(401, {})
        try:
            self.send_json(200, self.build_response(self.server.catalog, urlsplit(self.path)))
        except (NoSuchNamespaceError, NoSuchTableError):
            self.send_json(404, {})

    def build_response(self, catalog, url):
        match self.server.decode_path(url.path).replace("\x1f", ".").split("/")[2:]:
            case ["config"]:
                return {"defaults": {}, "overrides": {"prefix": parse_qs(url.query)["warehouse"][0]}}
            case ["main", "namespaces"]:
                return {"namespaces": catalog.list_namespaces()}
            case ["main", "namespaces", namespace, "tables"]:
                return {
                    "identifiers": [
                        {"namespace": name[:-1], "name": name[-1]} for name in catalog.list_tables(namespace)
                    ]
                }
            case ["main", "namespaces", namespace, "tables", name]:
                table = catalog.load_table(f"{namespace}.{name}")
                return {
                    "metadata-location": table.metadata_location,
                    "metadata": json.loads(table.metadata.model_dump_json()),
                }


@pytest.fixture
def server(catalog):
    with ThreadingHTTPServer(("127.0.0.1", 0), CatalogHandler) as server:
        server.catalog, server.token, server.secret = catalog, "first", "hunter2"
        server.edit_response = lambda path, status, content: (status, content)
        server.decode_path, server.retry_after = unquote, None
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def orders(catalog):
    rows = pa.table({"id": [1, 2], "city": ["Bern", "Chur"]})
    table = catalog.create_table("sales.orders", rows.schema)
    table.append(rows)
    return table


@pytest.fixture
def cluster(server, orders, tmp_path):
    (tmp_path / "properties").write_text(
        "# OAuth\ncredential = plimsoll:hunter2\n\nwarehouse=main\nheader.Content-Type=application/json\n"
    )
    arguments = [
        f"--iceberg-catalog=http://service:hunter2@127.0.0.1:{server.server_port}",
        f"--iceberg-properties-file={tmp_path}/properties",
        f"--external-location={tmp_path}/warehouse",
    ]
    with Cluster(
        ClusterConfig(worker_count=1, coordinator_arguments=arguments), tmp_path / "state"
    ) as cluster:
        yield cluster


def test_tables_follow_the_catalog(cluster, catalog, orders):
    cluster.execute("CREATE VIEW total AS SELECT sum(id) FROM sales.orders")
    assert cluster.fetch_value("SELECT * FROM total") == 3
    first_id = orders.current_snapshot().snapshot_id
    orders.append(pa.table({"id": [4]}))
    commit_delete_file(orders, pa.table({"id": [1]}))
    assert cluster.fetch_value("SELECT * FROM total") == 6
    assert cluster.fetch_value(f"SELECT sum(id) FROM sales.orders VERSION AS OF {first_id}") == 3
    catalog.create_namespace("sales.europe")
    catalog.rename_table("sales.orders", "sales.europe.orders")
    assert cluster.fetch_value('SELECT sum(id) FROM "sales.europe".orders') == 6
    for name in ["sales.orders", "absent.orders", 'sales."../../../config"']:
        with raises_sqlstate("42P01"):
            cluster.fetch_rows(f"SELECT * FROM {name}")


def test_clients_can_browse_and_search_the_schemas(cluster, connection):
    connection.execute("SET search_path = public, sales")
    assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(3,)]
    assert ("sales",) in cluster.fetch_rows("SELECT nspname FROM pg_namespace")
    sql = "SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = 'sales'"
    assert cluster.fetch_rows(f"{sql} ORDER BY 1") == [("city", "text"), ("id", "bigint")]
    assert (
        cluster.fetch_value("SELECT count(*) FROM pg_attribute WHERE attrelid = 'sales.orders'::regclass")
        == 2
    )
    with raises_sqlstate("0A000", "sales.orders"):
        connection.execute("CREATE VIEW unqualified AS SELECT * FROM orders")
    connection.execute("CREATE TABLE orders AS SELECT 9 AS id")
    assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(9,)]
    connection.execute("SET search_path = sales, public")
    assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(3,)]
    with raises_sqlstate("42501", "read-only"):
        connection.execute("DROP TABLE orders")


@pytest.mark.parametrize("refusal_status", [400, 403])
def test_unknown_namespace_in_the_search_path_may_be_refused(server, connection, refusal_status):
    server.edit_response = lambda path, status, content: (
        refusal_status if status == 404 else status,
        content,
    )
    connection.execute('CREATE TABLE fees AS SELECT 1 AS id; SET search_path = "$user", public')
    assert connection.execute("TABLE fees").fetchall() == [(1,)]


def test_schemas_are_read_only(cluster):
    for sql in [
        "DROP TABLE sales.orders",
        "INSERT INTO sales.orders VALUES (1)",
        "CREATE TABLE sales.t AS SELECT 1",
    ]:
        with raises_sqlstate("42501", "read-only"):
            cluster.execute(sql)
    with raises_sqlstate("42P06"):
        cluster.execute("CREATE SCHEMA sales")


def test_privileges_cover_a_table_and_its_files(cluster, orders):
    cluster.execute("CREATE ROLE team IN ROLE pg_writer; CREATE USER ada IN ROLE team")
    metadata_path = Path(orders.metadata_location.removeprefix("file://"))
    metadata_path.with_name("version-hint.text").write_text(metadata_path.name)
    statements = ["TABLE sales.orders", f"CREATE EXTERNAL TABLE files LOCATION '{orders.location()}'"]
    with cluster.connect("ada") as ada:
        cluster.execute("REVOKE ALL ON sales.orders FROM PUBLIC")
        for sql in statements:
            with raises_sqlstate("42501", "table orders"):
                ada.execute(sql)
        cluster.execute("GRANT SELECT ON ALL TABLES IN SCHEMA sales TO team")
        ada.execute(";".join(statements))


def test_table_must_be_in_a_permitted_location(cluster, catalog, tmp_path):
    catalog.create_table(
        "sales.outside", pa.schema({"id": pa.int64()}), location=f"file://{tmp_path}/outside"
    )
    with raises_sqlstate("42501", "--external-location"):
        cluster.fetch_rows("SELECT * FROM sales.outside")


def test_expired_token_is_renewed_and_a_refusal_spares_other_tables(cluster, server):
    cluster.execute("CREATE TABLE managed AS SELECT 1 AS id")
    server.token = "second"
    assert cluster.fetch_value("SELECT count(*) FROM sales.orders") == 2
    server.token, server.secret = "third", "changed"
    with raises_sqlstate("58030", "Iceberg catalog"):
        cluster.fetch_rows("SELECT * FROM sales.orders")
    assert ("managed",) in cluster.fetch_rows("SELECT table_name FROM information_schema.tables")
    assert "hunter2" not in cluster.coordinators[0].log_path.read_text()


def fail_requests(server, failure_status, path_suffix=""):
    """With the status 200, this ends the failure."""

    def edit_response(path, status, content):
        is_failed = failure_status != 200 and path.endswith(path_suffix)
        return (failure_status, "no route") if is_failed else (status, content)

    server.edit_response = edit_response


def restart_coordinator(cluster):
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_until_whole()


def create_orders(catalog, namespace):
    catalog.create_namespace(namespace)
    rows = pa.table({"id": [7]})
    catalog.create_table(f"{namespace}.orders", rows.schema).append(rows)


def test_every_statement_finds_a_namespace_that_was_never_listed(cluster, connection, catalog):
    connection.execute("CREATE TABLE orders AS SELECT 100 AS id, 'confirmed' AS note")
    statements = [
        "DROP TABLE orders",
        "TRUNCATE orders",
        "INSERT INTO orders VALUES (5)",
        "ALTER TABLE orders DROP COLUMN note",
        "COMMENT ON TABLE orders IS 'other'",
        "CREATE OR REPLACE TABLE orders AS SELECT 1",
        "CREATE TABLE other (id integer)",
    ]
    for index, sql in enumerate(statements):
        for namespace in [f"region_{index}", f"sales.region_{index}"]:
            create_orders(catalog, namespace)
            connection.execute(f'SET search_path = absent, "{namespace}", public')
            with raises_sqlstate("42501", "read-only"):
                connection.execute(sql)
    assert cluster.fetch_rows("SELECT * FROM orders") == [(100, "confirmed")]


def test_nested_namespace_in_search_path(connection, catalog):
    create_orders(catalog, "sales.europe")
    connection.execute('SET search_path = "sales.absent", "sales.europe", sales')
    assert connection.execute("SELECT id, current_schema() FROM orders").fetchall() == [(7, "sales.europe")]


def test_like_copies_the_columns_of_an_iceberg_table(connection):
    connection.execute("CREATE TABLE orders AS SELECT 1 AS other; SET search_path = sales, public")
    for index, source in enumerate(["orders", "sales.orders"]):
        connection.execute(f"CREATE TABLE public.copy_{index} (LIKE {source})")
        assert [column.name for column in connection.execute(f"TABLE copy_{index}").description] == [
            "id",
            "city",
        ]


def test_no_failed_request_changes_what_a_name_means(cluster, connection, server):
    connection.execute("CREATE TABLE orders AS SELECT 100 AS id; SET search_path = sales, public")
    assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(3,)]
    for status in [404, 400, 503]:
        for path_suffix in ["", "/tables", "/orders"]:
            fail_requests(server, status, path_suffix)
            with raises_sqlstate("58030", str(status)):
                connection.execute("SELECT sum(id) FROM orders")
            with raises_sqlstate("42501" if path_suffix == "/orders" else "58030"):
                connection.execute("DROP TABLE orders")
    fail_requests(server, 503)
    connection.execute("SET search_path = public, sales")
    assert connection.execute("TABLE orders").fetchall() == [(100,)]


def test_schema_cannot_hide_a_namespace(cluster, catalog, server):
    create_orders(catalog, "sales.europe")
    fail_requests(server, 503)
    with raises_sqlstate("58030"):
        cluster.execute("CREATE SCHEMA sales")
    fail_requests(server, 200)
    with raises_sqlstate("42P06"):
        cluster.execute('CREATE SCHEMA "sales.europe"')
    cluster.execute('CREATE SCHEMA "sales.asia"')


@pytest.mark.parametrize("path_suffix", ["/tokens", "/config", "/orders"])
def test_errors_have_no_secret(cluster, server, path_suffix):
    secrets = {"config": {"s3.secret-access-key": "hunter2"}, "access_token": ["hunter2"]}
    secrets |= {"defaults": "hunter2", "metadata": "hunter2"}
    for failure_status in [200, 500]:
        server.token += "_renewed"
        server.edit_response = lambda path, status, content, failure_status=failure_status: (
            (failure_status, secrets) if path.endswith(path_suffix) and status == 200 else (status, content)
        )
        with raises_sqlstate("58030", "Iceberg catalog"):
            cluster.fetch_rows("SELECT * FROM sales.orders")
        assert "hunter2" not in str(cluster.fetch_rows("SELECT * FROM system.relations"))
    assert "hunter2" not in str(cluster.fetch_rows("SELECT * FROM system.queries"))
    assert "hunter2" not in cluster.coordinators[0].log_path.read_text()


def test_unreadable_table_fails_only_its_own_queries(cluster, catalog, server):
    for name in ["denied", "depots"]:
        catalog.create_table(f"sales.{name}", pa.schema({"position": pa.string()}))

    def edit_response(path, status, content):
        if path.endswith("/depots"):
            content["metadata"]["schemas"][0]["fields"][0]["type"] = "geometry"
        return (403, {}) if path.endswith("/denied") else (status, content)

    server.edit_response = edit_response
    sql = "SELECT DISTINCT table_name FROM information_schema.columns WHERE table_schema = 'sales'"
    assert cluster.fetch_rows(sql) == [("orders",)]
    for name, sqlstate in [("denied", "42501"), ("depots", "0A000")]:
        with raises_sqlstate(sqlstate):
            cluster.fetch_rows(f"SELECT * FROM sales.{name}")


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_default_value_and_dropped_partition_column(cluster, catalog, format_version):
    rows = pa.table({"id": [1], "city": ["Bern"]})
    table = catalog.create_table("sales.legacy", rows.schema, properties={"format-version": format_version})
    table.append(rows)
    table.update_spec().add_identity("city").commit()
    table.update_spec().remove_field("city").commit()
    table.update_schema().delete_column("city").add_column(
        "quantity", IntegerType(), default_value=7
    ).commit()
    assert cluster.fetch_rows("SELECT * FROM sales.legacy") == [(1, 7)]


def test_empty_page_token_ends_a_listing(cluster, server):
    server.edit_response = lambda path, status, content: (status, content | {"next-page-token": ""})
    assert ("orders",) in cluster.fetch_rows("SELECT table_name FROM information_schema.tables")


def test_view_does_not_read_a_schema_that_takes_the_name_of_its_namespace(cluster, catalog):
    cluster.execute("CREATE VIEW total AS SELECT sum(id) FROM sales.orders")
    catalog.drop_table("sales.orders")
    catalog.drop_namespace("sales")
    cluster.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 999 AS id")
    with raises_sqlstate("42P01", "hides"):
        cluster.execute("TABLE total")


@pytest.mark.parametrize("failure_status", [404, 503])
def test_outage_skips_no_name_that_may_be_a_namespace(cluster, connection, catalog, server, failure_status):
    connection.execute("CREATE TABLE orders AS SELECT 100 AS id; CREATE SCHEMA before_outage")
    fail_requests(server, failure_status)
    create_orders(catalog, "later")
    for name in ["later", '"sales.nested"']:
        for statement in ["TABLE orders", "DROP TABLE orders"]:
            with raises_sqlstate("58030"):
                connection.execute(f"SET search_path = {name}, public; {statement}")
    assert cluster.fetch_rows("TABLE public.orders") == [(100,)]
    connection.execute("SET search_path = public, later")
    assert connection.execute("TABLE orders").fetchall() == [(100,)]
    for statement in ["TABLE absent", "SELECT current_schemas(false)"]:
        with raises_sqlstate("58030"):
            connection.execute(statement)
    restart_coordinator(cluster)
    with raises_sqlstate("58030"):
        cluster.execute("SET search_path = sales, public; TABLE orders")


@pytest.mark.parametrize("absence_status", [403, 404])
def test_catalog_may_deny_listing_its_namespaces(cluster, server, absence_status):
    def edit_response(path, status, content):
        return (
            (403, {})
            if path.endswith("/namespaces")
            else (absence_status if status == 404 else status, content)
        )

    server.edit_response = edit_response
    restart_coordinator(cluster)
    with cluster.connect() as connection:
        connection.execute("CREATE SCHEMA finance; CREATE TABLE finance.orders AS SELECT 100 AS id")
        with raises_sqlstate("42P06"):
            connection.execute("CREATE SCHEMA sales")
        for search_path, expected in [("absent, finance", 100), ("absent, sales, finance", 3)]:
            connection.execute(f"SET search_path = {search_path}")
            # The name may be that of a namespace whose grant is missing.
            with raises_sqlstate("42501") if absence_status == 403 else nullcontext():
                assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(expected,)]


def test_auth_type_none_requests_no_token(cluster, server, tmp_path):
    with (tmp_path / "properties").open("a") as file:
        file.write("rest.auth.type=none\nheader.Authorization=Bearer first\n")
    server.secret = "changed"
    restart_coordinator(cluster)
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3


def test_flight_sql_reports_omitted_tables(cluster, server):
    server.edit_response = lambda path, status, content: (403, {})
    with flight.connect(f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}") as client:
        info = client.get_flight_info(build_flight_descriptor("TABLE information_schema.tables"))
        assert b"--iceberg-catalog are omitted" in info.endpoints[0].app_metadata
        assert client.get_flight_info(build_flight_descriptor("SELECT 1")).endpoints[0].app_metadata == b""


def test_denied_namespace_hides_only_its_own_tables(cluster, connection, server, catalog):
    catalog.create_namespace("payroll")
    catalog.create_table("payroll.salaries", pa.schema([("id", pa.int64())]))
    server.edit_response = lambda path, *response: (403, {}) if "payroll" in path else response
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    sql = "SELECT table_name FROM information_schema.tables WHERE table_schema IN ('sales', 'payroll')"
    assert connection.execute(sql).fetchall() == [("orders",)]
    assert any("denied" in warning for warning in warnings)


@pytest.mark.parametrize("fault", ["slow", "tables_fail"])
def test_new_namespace_is_not_skipped_while_the_catalog_answers(connection, catalog, server, fault):
    def edit_response(path, status, content):
        if fault == "slow":
            time.sleep(3.5)
        return (503, {}) if fault == "tables_fail" and path.endswith("/tables") else (status, content)

    connection.execute("CREATE TABLE orders AS SELECT 100 AS id; CREATE SCHEMA listed")
    create_orders(catalog, "later")
    server.edit_response = edit_response
    with raises_sqlstate("42501" if fault == "slow" else "58030"):
        connection.execute("SET search_path = later, public; DROP TABLE orders")


def test_outage_skips_no_namespace_that_the_listing_omits(connection, server):
    def omit_namespaces(path, status, content):
        return status, {"namespaces": []} if path.endswith("/namespaces") else content

    server.edit_response = omit_namespaces
    connection.execute("CREATE TABLE orders AS SELECT 100 AS id; CREATE SCHEMA listed_before")
    connection.execute("SET search_path = sales, public")
    assert connection.execute("SELECT sum(id) FROM orders").fetchall() == [(3,)]
    connection.execute("CREATE SCHEMA listed_after")
    fail_requests(server, 503)
    with raises_sqlstate("58030"):
        connection.execute("TABLE orders")


def test_first_format_version_without_its_optional_members(cluster, catalog, server):
    def remove_optional_members(path, status, content):
        if metadata := content.get("metadata"):
            metadata["schema"], metadata["partition-spec"] = metadata["schemas"][0], []
            for name in [
                "schemas",
                "current-schema-id",
                "partition-specs",
                "table-uuid",
                "last-partition-id",
            ]:
                del metadata[name]
            del metadata["snapshots"][0]["summary"]
        return status, content

    rows = pa.table({"id": [1, 2]})
    catalog.create_table("sales.early", rows.schema, properties={"format-version": "1"}).append(rows)
    assert cluster.fetch_value("SELECT sum(id) FROM sales.early") == 3
    server.edit_response = remove_optional_members
    assert cluster.fetch_value("SELECT sum(id) FROM sales.early") == 3


def test_connections_to_a_failed_server_are_not_reused(cluster, server, monkeypatch):
    client_count, old_threads = 3, set()
    barrier = threading.Barrier(client_count, timeout=60)

    def hold_connection(path, status, content):
        old_threads.add(threading.current_thread())
        if path.endswith("/orders"):
            barrier.wait()
        return status, content

    # Each connection is kept alive, and has a thread.
    monkeypatch.setattr(CatalogHandler, "protocol_version", "HTTP/1.1")
    cluster.execute("TABLE sales.orders")
    server.edit_response = hold_connection
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(cluster.execute, ["TABLE sales.orders"] * client_count))
    server.edit_response = lambda path, *response: (
        (503, {}) if threading.current_thread() in old_threads else response
    )
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3


def test_slow_listing_of_namespaces_is_reported_and_completed(connection, server):
    has_returned = threading.Event()

    def delay_listing(path, *response):
        if path.endswith("/namespaces"):
            has_returned.wait(60)
            # Later statements wait 3 s for their own listing.
            time.sleep(3.5)
        return response

    def has_namespace():
        return connection.execute("SELECT 1 FROM pg_namespace WHERE nspname = 'sales'").fetchall()

    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    server.edit_response = delay_listing
    assert not has_namespace()
    has_returned.set()
    assert any("may be omitted" in warning for warning in warnings)
    wait_until(has_namespace, "the slow listing has ended", 60)


@pytest.mark.parametrize("name", ["margin%20", "item#1", "valid?", "a+b c;d", "größe:[$|^]"])
def test_name_may_have_a_reserved_character_of_urls(cluster, catalog, orders, name):
    catalog.create_namespace(name)
    catalog.register_table((name, name), orders.metadata_location)
    assert cluster.fetch_value(f'SELECT sum(id) FROM "{name}"."{name}"') == 3


@pytest.mark.parametrize(("name", "decoded_name"), [("q1+q2", "q1 q2"), ("q1;q2", "q1")])
def test_java_server_returns_no_other_table(cluster, catalog, server, name, decoded_name):
    # A servlet container removes path parameters, and Iceberg's `RESTUtil` then decodes the path as a form.
    server.decode_path = lambda path: unquote_plus(re.sub(";[^/]*", "", path))
    identifiers = list(itertools.product([name, decoded_name], repeat=2))
    for index, identifier in enumerate(identifiers):
        catalog.create_namespace_if_not_exists(identifier[0])
        rows = pa.table({"id": [index]})
        catalog.create_table(identifier, rows.schema, f"{catalog.properties['warehouse']}/{index}").append(
            rows
        )
    ids = [cluster.fetch_value(f'SELECT id FROM "{schema}"."{table}"') for schema, table in identifiers]
    assert ids == [0, 1, 2, 3]


def test_nested_namespace_whose_listing_is_denied_is_not_absent(cluster, catalog, server):
    def edit_response(path, status, content):
        if path.endswith("/namespaces"):
            return 200, {"namespaces": [["sales"], ["sales", "eu"]]}
        return (403, {}) if path.endswith("eu/tables") else (status, content)

    server.edit_response = edit_response
    with raises_sqlstate("58030"):
        cluster.execute('CREATE SCHEMA "sales.eu"')


@pytest.mark.parametrize("is_view", [False, True])
def test_later_namespace_of_search_path_is_known_to_its_first_statement(connection, catalog, is_view):
    connection.execute("CREATE VIEW last_schema AS SELECT (current_schemas(false))[2]::text")
    create_orders(catalog, "later")
    connection.execute("SET search_path = public, later")
    sql = "TABLE last_schema" if is_view else "SELECT 'later'::regnamespace::text"
    assert connection.execute(sql).fetchall() == [("later",)]


def extend_responses(server, members_by_suffix):
    server.edit_response = lambda path, status, content: (
        status,
        content | members_by_suffix.get(path.rsplit("/", 1)[1], {}),
    )


def test_table_with_read_restrictions_is_refused(cluster, server):
    row_filter = {"type": "eq", "term": "city", "value": "Bern"}
    mask = {"field-id": 2, "action": "replace-with-null"}
    for restrictions in [{"required-row-filter": row_filter}, {"required-column-projections": [mask]}]:
        extend_responses(server, {"orders": {"read-restrictions": restrictions}})
        with raises_sqlstate("0A000", "read-restrictions"):
            cluster.fetch_rows("TABLE sales.orders")
    extend_responses(server, {"orders": {"read-restrictions": {"required-column-projections": []}}})
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3


@pytest.mark.parametrize(("suffix", "member"), [("orders", "config"), ("config", "defaults")])
def test_table_whose_scans_the_catalog_must_plan_is_refused(cluster, server, suffix, member):
    members_by_suffix = {suffix: {member: {"scan-planning-mode": "server"}}}
    extend_responses(server, members_by_suffix)
    restart_coordinator(cluster)
    with raises_sqlstate("0A000", "scan-planning-mode"):
        cluster.fetch_rows("TABLE sales.orders")
    members_by_suffix["orders"] = {"config": {"scan-planning-mode": "client"}}
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3


@pytest.mark.parametrize(("throttling_status", "retry_after"), [(429, "1"), (429, None), (503, "1")])
def test_throttled_request_is_repeated_after_a_delay(cluster, server, throttling_status, retry_after):
    request_times = []

    def throttle_requests(path, *response):
        if not path.endswith("/orders"):
            return response
        request_times.append(time.monotonic())
        return (throttling_status, {}) if len(request_times) <= 2 else response

    server.edit_response, server.retry_after = throttle_requests, retry_after
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3
    assert request_times[1] - request_times[0] >= float(retry_after or 0.1)


@pytest.mark.parametrize("rejection_status", [401, 419])
def test_credential_replaces_an_expired_token(cluster, server, tmp_path, rejection_status):
    with (tmp_path / "properties").open("a") as file:
        file.write("token=first\n")
    server.secret = "changed"
    restart_coordinator(cluster)
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3
    server.edit_response = lambda path, status, content: (
        rejection_status if status == 401 else status,
        content,
    )
    server.token, server.secret = "second", "hunter2"
    assert cluster.fetch_value("SELECT sum(id) FROM sales.orders") == 3


def test_level_of_a_namespace_may_have_a_dot(cluster, catalog, server, monkeypatch):
    namespaces = [["sales.v2"], ["sales"], ["sales", "eu.north"], ["sales.us"], ["sales", "us"]]
    build_response = CatalogHandler.build_response

    def build_mapped_response(handler, catalog, url):
        """Serve each of `namespaces` from the namespace that is named after its index."""
        match unquote(url.path).split("/")[3:]:
            case ["namespaces"]:
                parent = parse_qs(url.query).get("parent", [""])[0]
                return {"namespaces": [each for each in namespaces if "\x1f".join(each[:-1]) == parent]}
            case ["namespaces", name, *rest] if (levels := name.split("\x1f")) in namespaces:
                path = "/".join([f"/v1/main/namespaces/n{namespaces.index(levels)}", *rest])
                url = url._replace(path=path)
        return build_response(handler, catalog, url)

    monkeypatch.setattr(CatalogHandler, "build_response", build_mapped_response)
    for index in range(len(namespaces)):
        catalog.create_namespace(f"n{index}")
        rows = pa.table({"id": [index]})
        catalog.create_table(f"n{index}.orders", rows.schema).append(rows)
    names = ["sales.v2", "sales.eu.north", "sales.us"]
    assert [cluster.fetch_value(f'TABLE "{name}".orders') for name in names] == [0, 2, 4]
    assert ("sales.v2",) in cluster.fetch_rows("SELECT table_schema FROM information_schema.tables")
