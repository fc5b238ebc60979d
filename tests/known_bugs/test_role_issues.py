"""Known issues of a role's default settings."""

import psycopg
import pytest
from known_issues import BugReproduced, check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.cluster import Cluster, ClusterConfig
from harness.roles import PASSWORD, RoleSessions

pytestmark = deterministic_issue


@pytest.fixture(scope="module")
def sessions(tmp_path_factory):
    config = ClusterConfig(worker_count=0, admin_password=PASSWORD)
    with (
        Cluster(config, tmp_path_factory.mktemp("state")) as cluster,
        RoleSessions(cluster.connect) as sessions,
    ):
        yield sessions


def test_revoked_default_role_does_not_prevent_a_login(sessions):
    sessions["admin"].execute("CREATE ROLE analysts")
    sessions.create_users(ada="IN ROLE analysts")
    sessions["admin"].execute("ALTER USER ada SET role = analysts; REVOKE analysts FROM ada")
    try:
        rows = sessions.fetch_rows("ada", "SELECT current_user")
    except psycopg.OperationalError as error:
        assert "permission denied to set role" in str(error)
        raise BugReproduced(error) from error
    assert rows == [("ada",)]


def test_user_resets_all_its_own_settings(sessions):
    sessions.create_users(bob="")
    sessions["bob"].execute("ALTER USER bob SET search_path = public")
    check_equal(fetch_rows_or_sqlstate(sessions["bob"], "ALTER USER bob RESET ALL"), None)
