"""Known issues of the statements that a coordinator finishes after SIGTERM."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import asyncpg
import psycopg
import pytest
import trustme
from known_issues import BugReproduced, check_equal, deterministic_issue, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import Proxy
from harness.session import ENDLESS_QUERY, raises_sqlstate


@pytest.fixture
def cluster(data, tmp_path):
    """It offers TLS."""
    trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
        path := tmp_path / "a.pem"
    )
    config = ClusterConfig(
        data, 1, 1, coordinator_arguments=[f"--tls-certificate={path}", f"--tls-key={path}"]
    )
    with Cluster(config, tmp_path) as cluster:
        yield cluster


def begin_shutdown(cluster):
    def is_login_refused():
        try:
            cluster.connect().close()
        except psycopg.OperationalError:
            return True

    cluster.coordinators[0].popen.terminate()
    wait_until(is_login_refused, "the shutdown begins")


def call_during_shutdown(cluster, function, proxy=None):
    """Return the exception of `function`, whose statement a pause of the worker keeps live until the shutdown."""
    sql = "SELECT count(*) FROM system.queries WHERE state IN ('queued', 'running')"
    with ThreadPoolExecutor() as executor:
        cluster.workers[0].pause()
        future = executor.submit(function)
        wait_until(lambda: cluster.fetch_value(sql), "the statement is accepted")
        if proxy:
            proxy.cut(to_target=False)
        begin_shutdown(cluster)
        cluster.workers[0].resume()
        if proxy:
            time.sleep(1)
            proxy.heal()
        return future.exception()


@deterministic_issue
def test_cancel_request_is_accepted_during_a_shutdown(cluster):
    with ThreadPoolExecutor() as executor, closing(cluster.connect()) as connection:
        future = executor.submit(connection.execute, ENDLESS_QUERY)
        wait_until(lambda: cluster.fetch_rows("SELECT 1 FROM system.queries"), "the query is accepted")
        begin_shutdown(cluster)
        try:
            connection.cancel_safe()
        except psycopg.OperationalError as error:
            cluster.coordinators[0].kill()
            future.exception()
            raise BugReproduced(error) from error
        with raises_sqlstate("57014"):
            future.result()


@intermittent_issue
def test_committed_insert_succeeds_during_a_shutdown(cluster):
    async def insert_row():
        pool = await asyncpg.create_pool(host="127.0.0.1", port=cluster.port, user="analyst", min_size=0)
        # The pool resets the connection before this returns.
        await pool.execute("INSERT INTO target SELECT max(value % 7) FROM numbers")

    cluster.execute("CREATE TABLE target (id bigint)")
    check_equal(call_during_shutdown(cluster, lambda: asyncio.run(insert_row())), None)


@intermittent_issue
def test_wide_row_arrives_over_tls_during_a_shutdown(cluster):
    sql = "SELECT repeat(max(value % 7)::text, 100000) FROM numbers"
    with (
        Proxy(cluster.port) as proxy,
        closing(
            psycopg.connect(cluster.get_conninfo(), port=proxy.port, sslmode="require", autocommit=True)
        ) as client,
    ):
        check_equal(call_during_shutdown(cluster, lambda: client.execute(sql), proxy), None)
