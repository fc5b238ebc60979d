"""Flight SQL's bearer tokens, on two coordinators with one store and cluster secret."""

import base64
import hashlib
import hmac
import time

import pytest
from pyarrow import flight

from harness.cluster import Cluster, ClusterConfig
from harness.wire import build_flight_descriptor

PASSWORD = "first-password"
CLUSTER_SECRET = b"0123456789abcdef" * 2


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "secret").write_bytes(CLUSTER_SECRET)
    arguments = [f"--cluster-secret-file={tmp_path}/secret"]
    config = ClusterConfig(worker_count=0, admin_password=PASSWORD, coordinator_arguments=arguments)
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        yield cluster


def log_in(coordinator, user_name):
    with flight.connect(f"grpc://127.0.0.1:{coordinator.flight_port}") as client:
        return client.authenticate_basic_token(user_name, PASSWORD)[1]


def fetch_user_name(coordinator, header, middleware=()):
    options = flight.FlightCallOptions(headers=[(b"authorization", header)])
    with flight.connect(f"grpc://127.0.0.1:{coordinator.flight_port}", middleware=middleware) as client:
        info = client.get_flight_info(build_flight_descriptor("SELECT current_user"), options)
        return client.do_get(info.endpoints[0].ticket, options).read_all()[0][0].as_py()


def check_refusal(coordinator, header, reason="invalid"):
    with pytest.raises(flight.FlightUnauthenticatedError, match=f"28000.*{reason}"):
        fetch_user_name(coordinator, header)


def restart_coordinator(coordinator):
    coordinator.stop()
    coordinator.start()
    coordinator.wait_for_port(coordinator.flight_port)


@pytest.mark.parametrize("user_name", ["admin", "ada"])
def test_token_is_valid_on_another_coordinator_and_after_a_restart(cluster, user_name):
    first, second = cluster.coordinators
    first.execute(f"CREATE USER ada PASSWORD '{PASSWORD}'")
    header = log_in(first, user_name)
    assert fetch_user_name(second, header) == user_name
    restart_coordinator(first)
    assert fetch_user_name(first, header) == user_name


def test_token_ends_with_its_user_password_or_cluster_secret(cluster, tmp_path):
    first, second = cluster.coordinators
    creation = f"CREATE USER ada PASSWORD '{PASSWORD}'"
    for changes in [
        ["DROP USER ada"],
        ["DROP USER ada", creation],
        ["ALTER USER ada PASSWORD 'another one'"],
    ]:
        first.execute("DROP USER IF EXISTS ada")
        first.execute(creation)
        header = log_in(first, "ada")
        assert fetch_user_name(second, header) == "ada"
        for change in changes:
            second.execute(change)
        check_refusal(second, header)
    for file_name in ["secret", "admin-password"]:
        header = log_in(first, "admin")
        (tmp_path / file_name).write_text("another value " * 3)
        restart_coordinator(first)
        check_refusal(first, header)


def test_token_cannot_be_altered(cluster):
    [coordinator, _] = cluster.coordinators
    coordinator.execute(f"CREATE USER ada PASSWORD '{PASSWORD}'")
    expiry, user_name, signature = log_in(coordinator, "ada").split(b".")
    check_refusal(coordinator, b".".join([expiry + b"0", user_name, signature]))
    check_refusal(coordinator, b".".join([expiry, encode_base64(b"admin"), signature]))
    check_refusal(coordinator, b".".join([expiry, user_name, b""]))


def encode_base64(content):
    return base64.urlsafe_b64encode(content).rstrip(b"=")


def build_admin_header(issued_at_seconds):
    """Return the header that a coordinator issues when its clock reads `issued_at_seconds`."""
    claims = b"%d.%s." % (issued_at_seconds + 24 * 3600, encode_base64(b"admin"))
    password_hash = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), b"admin", 4096)
    key = hmac.digest(CLUSTER_SECRET, b"plimsoll token key", "sha256")
    return b"Bearer " + claims + encode_base64(hmac.digest(key, claims + password_hash, "sha256"))


class HeaderRecorder(flight.ClientMiddlewareFactory):
    def __init__(self):
        self.headers = {}

    def start_call(self, _info):
        recorded = self.headers

        class Middleware(flight.ClientMiddleware):
            def received_headers(self, headers):
                recorded.update(headers)

        return Middleware()


def test_token_tolerates_clock_skew_and_expires_unless_it_is_renewed(cluster):
    [coordinator, _], now_seconds = cluster.coordinators, int(time.time())
    for offset_hours in [2, -2, -23]:
        header, recorder = build_admin_header(now_seconds + offset_hours * 3600), HeaderRecorder()
        assert fetch_user_name(coordinator, header, [recorder]) == "admin"
        renewed_headers = map(build_admin_header, range(now_seconds, int(time.time()) + 1))
        assert recorder.headers["authorization"][0].encode() in renewed_headers
    check_refusal(coordinator, build_admin_header(now_seconds - 25 * 3600), "expired")
