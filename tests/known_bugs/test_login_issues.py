"""Known issues of the SCRAM exchange."""

import re
import socket
import struct

from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.wire import build_message


def fetch_first_reply(port, user_name, first_message, length):
    """Return the reply to a SASLInitialResponse that announces `length` bytes, or no bytes if the connection closes."""
    startup = build_message(b"", struct.pack("!I", 3 << 16) + b"user\0" + user_name + b"\0\0")
    response = build_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", length) + first_message)
    with socket.create_connection(("127.0.0.1", port), 60) as client, client.makefile("rb") as stream:
        for request in [startup, response]:
            client.sendall(request)
            header = stream.read(5)
            reply = header and stream.read(struct.unpack("!I", header[1:])[0] - 4)
    return reply


def fetch_salt(port, user_name):
    message = b"n,,n=,r=nonce"
    return re.search(rb",s=([^,]+)", fetch_first_reply(port, user_name, message, len(message)))[1]


@deterministic_issue
def test_salts_of_two_coordinators_reveal_no_user(tmp_path):
    with Cluster(ClusterConfig(worker_count=0, admin_password="admin-password"), tmp_path, 2) as cluster:
        cluster.execute("CREATE USER ada PASSWORD 'ada-password'")
        salt_counts = [
            len({fetch_salt(coordinator.port, name) for coordinator in cluster.coordinators})
            for name in [b"ada", b"unknown"]
        ]
    check_equal(salt_counts, [1, 1])


@deterministic_issue
def test_truncated_sasl_response_is_a_protocol_violation(tmp_path):
    with Cluster(ClusterConfig(worker_count=0, admin_password="admin-password"), tmp_path) as cluster:
        check_equal(b"C08P01" in fetch_first_reply(cluster.port, b"nobody", b"ab", 64), True)
