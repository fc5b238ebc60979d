"""Known issues of access control. Each test asserts the correct behaviour, and is expected to fail."""

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.roles import PASSWORD, RoleSessions


@pytest.mark.xfail(raises=psycopg.errors.DivisionByZero, strict=True, reason="a known issue")
def test_condition_is_not_evaluated_on_rows_that_a_view_excludes(tmp_path):
    config = ClusterConfig(worker_count=1, admin_password=PASSWORD)
    with Cluster(config, tmp_path) as cluster, RoleSessions(cluster.connect) as sessions:
        sessions.create_users(rita="")
        cluster.execute("""
            CREATE TABLE pay AS SELECT 1 AS id, 7001 AS amount;
            CREATE TABLE excluded AS SELECT 1 AS id;
            REVOKE ALL ON pay FROM PUBLIC;
            CREATE VIEW visible AS SELECT amount FROM pay WHERE id NOT IN (TABLE excluded);
            GRANT SELECT ON visible TO rita""")
        assert sessions.fetch_rows("rita", "SELECT * FROM visible WHERE 1 / (amount - 7001) = 1") == []
