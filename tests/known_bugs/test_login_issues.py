"""What a client without a password can learn."""

import re
import socket
import struct

from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.wire import build_message


def fetch_salt(port, user_name):
    startup = build_message(b"", struct.pack("!I", 3 << 16) + b"user\0" + user_name + b"\0\0")
    first_message = b"n,,n=,r=nonce"
    response = build_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first_message)) + first_message)
    with socket.create_connection(("127.0.0.1", port), 60) as client, client.makefile("rb") as stream:
        for request in [startup, response]:
            client.sendall(request)
            reply = stream.read(struct.unpack("!I", stream.read(5)[1:])[0] - 4)
    return re.search(rb",s=([^,]+)", reply)[1]


@deterministic_issue
def test_salts_of_two_coordinators_reveal_no_user(tmp_path):
    with Cluster(ClusterConfig(worker_count=0, admin_password="admin-password"), tmp_path, 2) as cluster:
        cluster.execute("CREATE USER ada PASSWORD 'ada-password'")
        salt_counts = [
            len({fetch_salt(coordinator.port, name) for coordinator in cluster.coordinators})
            for name in [b"ada", b"unknown"]
        ]
    check_equal(salt_counts, [1, 1])
