"""Known issues of a store that loses objects or is full, or that an earlier release still serves."""

import os
from dataclasses import replace

import psycopg
import pytest
from known_issues import check_within, deterministic_issue

from harness.cluster import Cluster, ClusterConfig


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
@deterministic_issue
def test_old_coordinator_refuses_a_dropped_user(tmp_path):
    config = ClusterConfig(worker_count=0, admin_password="admin-password")
    old_config = replace(
        config, binary_directory=os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"], creates_store=False
    )
    with Cluster(old_config, tmp_path) as cluster:
        cluster.execute("CREATE USER alex PASSWORD 'alex-password'")
        cluster.add_coordinator(binary_directory=None).execute("DROP USER alex")

        def is_login_refused():
            try:
                cluster.connect("alex", password="alex-password").close()
            except psycopg.OperationalError:
                return True

        check_within(is_login_refused, "the old coordinator refuses the login", 10)
