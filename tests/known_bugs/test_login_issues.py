"""Known issues of the SCRAM exchange."""

from known_issues import check_equal, deterministic_issue

from harness.cluster import Cluster, ClusterConfig
from harness.wire import fetch_first_sasl_reply


@deterministic_issue
def test_truncated_sasl_response_is_a_protocol_violation(tmp_path):
    with Cluster(ClusterConfig(worker_count=0, admin_password="admin-password"), tmp_path) as cluster:
        check_equal(b"C08P01" in fetch_first_sasl_reply(cluster.port, b"nobody", b"ab", 64), True)
