"""Lost catalog versions, backups, contended commits, and the history of a lost coordinator."""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from threading import Event

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import REPOSITORY_ROOT, wait_until
from harness.proxy import Proxy, forward_bytes, start_thread
from harness.session import ENDLESS_QUERY, Store, raises_sqlstate, run_in_background, watch_query_ids


def list_documented_names():
    """Return the names in the first sentence of the section on backups."""
    text = (REPOSITORY_ROOT / "docs/store.md").read_text()
    return re.findall(r"`(\w+)/?`", text.partition("## Backup and restore")[2].partition(". ")[0])


def copy_objects(source, destination, names):
    for name in names:
        for key in source.list_keys(""):
            if key.partition("/")[0] == name and "#" not in key:
                destination.write_object(key, source.read_object(key))


def list_versions(store):
    return store.list_keys("catalog")


def list_views(endpoint):
    return [name for (name,) in endpoint.fetch_rows("SELECT name FROM system.relations WHERE kind = 'view'")]


def start_on_store(store, directory, **options):
    return Cluster(ClusterConfig(store=store.url, environment=store.environment, **options), directory)


def check_start_is_refused(store, directory, lost_key):
    config = ClusterConfig(store=store.url, environment=store.environment)
    coordinator = Coordinator(config, directory, 9)
    try:
        wait_until(lambda: not coordinator.is_running(), "the coordinator exits")
        assert f"has lost the committed transaction {lost_key}" in coordinator.read_log()
    finally:
        coordinator.close()


def count_rows(endpoint, name):
    with suppress(psycopg.errors.DataCorrupted):
        return endpoint.fetch_value(f"SELECT count(*) FROM {name}")


@pytest.mark.parametrize("lost_count", [1, 2, 3])
def test_number_of_a_lost_version_is_not_reused(start_cluster, store, lost_count):
    with start_cluster(coordinator_count=2, worker_count=1) as cluster:
        first, second = cluster.coordinators
        second.pause()
        first.execute("CREATE TABLE totals AS SELECT n FROM generate_series(1, 1000) n")
        for name in ["a", "b"]:
            first.execute(f"CREATE VIEW {name} AS TABLE totals")
        lost_objects = {key: store.read_object(key) for key in list_versions(store)[1:][:lost_count]}
        for key in lost_objects:
            store.filesystem.delete_file(key)
        second.resume()
        with raises_sqlstate("XX001", "has lost the committed transaction"):
            second.execute("CREATE VIEW c AS SELECT 1")
        for key, content in lost_objects.items():
            store.write_object(key, content)
        wait_until(lambda: count_rows(first, "b") == count_rows(second, "b") == 1000, "the table is back")


def test_loss_of_the_newest_version_is_noticed_after_a_restart(start_cluster, store, tmp_path):
    with start_cluster(worker_count=0) as cluster:
        wait_until(lambda: "probe" in store.list_keys(""), "the first collection has started")
        for name in ["a", "b"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
    lost_key = list_versions(store)[-1]
    for key in {lost_key, "checkpoint"}.intersection(store.list_keys("")):
        store.filesystem.delete_file(key)
    check_start_is_refused(store, tmp_path, lost_key)
    store.filesystem.delete_file("catalog_head")
    with start_cluster(worker_count=0) as cluster:
        assert list_views(cluster) == ["a"]


def test_backup_under_load_restores_on_the_other_kind_of_store(start_cluster, store, minio, tmp_path_factory):
    backup = Store.create(tmp_path_factory.mktemp("backup"), None if "://" in store.url else minio)
    names = list_documented_names()
    with start_cluster(worker_count=1) as cluster:
        cluster.execute(f"""CREATE USER ada PASSWORD 'ada-password' PRIORITY low;
            CREATE TABLE saved AS TABLE numbers;
            COPY saved TO 'monthly/january.parquet';
            CREATE EXTERNAL TABLE monthly (value bigint) LOCATION '{store.url}/exports/monthly';
            CREATE VIEW both_tables AS SELECT * FROM saved UNION ALL SELECT * FROM monthly""")
        copy_objects(store, backup, names[: names.index("catalog")])
        for name in ["listed", "missed", "listed_after_the_gap"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
        copy_objects(store, backup, names[names.index("catalog") :])
    backup.filesystem.delete_file(list_versions(backup)[-2])
    store.filesystem.delete_dir("exports")
    # The second start reads the checkpoint that the first one wrote.
    for _ in range(2):
        with start_on_store(backup, tmp_path_factory.mktemp("restored"), worker_count=1) as restored:
            assert restored.fetch_value("SELECT count(*) FROM both_tables") == 600_000
            assert restored.fetch_rows("TABLE system.users") == [("ada", "reader", "low")]
            for name in ["new_a", "new_b"]:
                restored.execute(f"CREATE OR REPLACE VIEW {name} AS SELECT 1")
            assert sorted(list_views(restored)) == ["both_tables", "listed", "new_a", "new_b"]
            wait_until(lambda: "checkpoint" in backup.list_keys(""), "a checkpoint exists")


def test_backup_that_lacks_an_earlier_version_is_refused(start_cluster, store, create_store, tmp_path):
    with start_cluster(worker_count=0) as cluster:
        for name in ["a", "b", "c"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
    copy_objects(store, backup := create_store(), set(list_documented_names()) - {"checkpoint"})
    backup.filesystem.delete_file(lost_key := list_versions(backup)[1])
    check_start_is_refused(backup, tmp_path, lost_key)


@pytest.mark.parametrize("new_views", [[], ["forked"]])
def test_backup_over_that_of_another_lineage_restores_only_its_own(store, create_store, tmp_path, new_views):
    fork, backup = create_store(), create_store()
    names = [name for name in list_documented_names() if name != "checkpoint"]
    with start_on_store(store, tmp_path, worker_count=0) as cluster:
        cluster.execute("CREATE VIEW common AS SELECT 1")
        copy_objects(store, fork, names)
        for name in ["abandoned_a", "abandoned_b", "abandoned_c"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
    copy_objects(store, backup, names)
    with start_on_store(fork, tmp_path, worker_count=0) as cluster:
        for name in new_views:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
    copy_objects(fork, backup, names)
    with start_on_store(backup, tmp_path, worker_count=0) as cluster:
        assert sorted(list_views(cluster)) == ["common", *new_views]


class DiscardProxy(Proxy):
    """Holds each write of a key that contains `key_part`, until `passes_to_target` is set."""

    def __init__(self, target_port, key_part=b".discarded-"):
        self.key_part, self.has_request = key_part, Event()
        super().__init__(target_port)
        self.cut(from_target=False)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"PUT ") and self.key_part in data:
                    self.has_request.set()
                    self.passes_to_target.wait()
                target.sendall(data)


def test_late_start_on_a_backup_discards_no_new_version(minio, tmp_path):
    store, backup = (Store.create(tmp_path / name, minio) for name in ["late_source", "late_backup"])
    with start_on_store(store, tmp_path, worker_count=0) as cluster:
        cluster.execute("CREATE VIEW common AS SELECT 1")
        copy_objects(store, backup, ["format", "catalog_head"])
        for name in ["missed", "discarded"]:
            cluster.execute(f"CREATE VIEW {name} AS SELECT 1")
    copy_objects(store, backup, ["catalog"])
    backup.filesystem.delete_file(list_versions(backup)[1])
    with DiscardProxy(minio.port) as proxy:
        environment = {**backup.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=backup.url, environment=environment, worker_count=0)
        with closing(Coordinator(config, tmp_path, 9)) as late:
            assert proxy.has_request.wait(30)
            with start_on_store(backup, tmp_path, worker_count=0) as cluster:
                cluster.execute("CREATE VIEW confirmed AS SELECT 1")
                proxy.heal()
                wait_until(lambda: not late.is_running() or "ready" in late.read_log(), "its start ends")
                assert late.is_running(), late.read_log()
    with start_on_store(backup, tmp_path, worker_count=0) as cluster:
        assert sorted(list_views(cluster)) == ["common", "confirmed"]


def test_backup_starts_its_own_lineage_although_its_first_start_was_killed(minio, tmp_path):
    store, backup = (Store.create(tmp_path / name, minio) for name in ["killed_source", "killed_backup"])
    with start_on_store(store, tmp_path, worker_count=0) as cluster:
        cluster.execute("CREATE VIEW common AS SELECT 1")
    copy_objects(store, backup, list_documented_names())
    with DiscardProxy(minio.port, b"/catalog/") as proxy:
        environment = {**backup.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=backup.url, environment=environment, worker_count=0)
        with closing(Coordinator(config, tmp_path, 9)) as killed:
            assert proxy.has_request.wait(30)
            killed.kill()
        with start_on_store(backup, tmp_path, worker_count=0):
            assert len(list_versions(backup)) == 2


def test_table_that_is_collected_during_its_verification_is_a_serialization_failure(minio, tmp_path):
    store = Store.create(tmp_path, minio)
    with (
        DiscardProxy(minio.port, b"/manifests/") as proxy,
        start_on_store(
            store, tmp_path, worker_count=0, coordinator_arguments=["--orphan-timeout=3s"]
        ) as cluster,
    ):
        environment = {**store.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        paused = cluster.add_coordinator(environment=environment)
        cluster.wait_for_workers([cluster.add_worker()])
        with (
            paused.connect() as connection,
            run_in_background(connection, "CREATE TABLE one AS SELECT 1") as run,
        ):
            assert proxy.has_request.wait(30)
            paused.pause()
            proxy.heal()
            wait_until(lambda: not store.list_keys("tables"), "the table is collected")
            paused.resume()
            assert run[1].exception(60).sqlstate == "40001"


@pytest.mark.parametrize("prefix", ["", "CREATE TABLE digests AS "], ids=["result", "table"])
def test_query_that_is_collected_while_it_writes_is_a_serialization_failure(data, tmp_path, prefix):
    sql = f"""{prefix}SELECT md5(repeat(a.value || '-' || b.value, 20))
        FROM numbers a, numbers b WHERE b.value < 20"""
    store = Store.create(tmp_path / "store", None)
    config = ClusterConfig(data, 1, 1, coordinator_arguments=["--orphan-timeout=3s"])
    with (
        Cluster(config, tmp_path, 2) as cluster,
        cluster.connect() as connection,
        run_in_background(connection, sql) as (query_id, future),
    ):

        def list_parts():
            return store.list_keys("tables" if prefix else "results")

        wait_until(lambda: store.is_claimed(query_id) and list_parts(), "a part is written")
        for process in (cluster.workers[0], cluster.coordinators[0]):
            process.pause()
        wait_until(lambda: not list_parts(), "the query is collected")
        for process in (cluster.workers[0], cluster.coordinators[0]):
            process.resume()
        assert future.exception(90).sqlstate == "40001"


class OutageProxy(Proxy):
    """From the first read of a part on, fails each request for `outage_seconds`.

    It drops the request if `is_silent`, and otherwise closes its connection.
    """

    end_time = None

    def __init__(self, target_port, outage_seconds, is_silent):
        self.outage_seconds, self.is_silent = outage_seconds, is_silent
        super().__init__(target_port)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if self.end_time is None and re.match(rb"GET \S+\.v1\.", data):
                    self.end_time = time.monotonic() + self.outage_seconds
                if time.monotonic() < (self.end_time or 0):
                    while self.is_silent and client.recv(1 << 16):
                        pass
                    client.shutdown(socket.SHUT_RDWR)
                    return
                target.sendall(data)


@pytest.mark.parametrize("prefix", ["", "CREATE TABLE digests AS "], ids=["result", "table"])
@pytest.mark.parametrize(("outage_seconds", "is_silent"), [(15, False), (22, True)], ids=["closed", "silent"])
def test_verification_outlasts_an_outage(minio, tmp_path, prefix, outage_seconds, is_silent):
    with OutageProxy(minio.port, outage_seconds, is_silent) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(worker_count=1, store=minio.get_url(tmp_path.name), environment=environment)
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            sql = f"{prefix}SELECT md5(n::text) FROM generate_series(1, 50000) n"
            assert connection.execute(sql).rowcount == 50_000
            assert proxy.end_time


def test_distant_coordinator_commits_beside_a_busy_one(minio, tmp_path):
    has_ended, indexes = Event(), count()
    store = Store.create(tmp_path, minio)

    def create_views():
        deadline = time.monotonic() + 60
        with cluster.connect() as connection:
            while not has_ended.is_set():
                assert time.monotonic() < deadline, "the distant coordinator starves"
                connection.execute(f"CREATE OR REPLACE VIEW busy AS SELECT {next(indexes)}")

    with (
        Proxy(minio.port, 0.05) as proxy,
        start_on_store(store, tmp_path, worker_count=0) as cluster,
        ThreadPoolExecutor(2) as executor,
    ):
        endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        distant = cluster.add_coordinator(environment={**store.environment, **endpoint})
        loads = [executor.submit(create_views) for _ in range(2)]
        try:
            wait_until(lambda: list_views(cluster), "the load has started")
            for index in range(2):
                distant.execute(f"CREATE VIEW report_{index} AS SELECT 1")
        finally:
            has_ended.set()
        for load in loads:
            load.result()


def test_claims_are_renewed_while_the_history_fails(data, tmp_path):
    store = Store.create(tmp_path / "store", None)
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path, 2) as cluster, cluster.connect() as connection:
        store.filesystem.delete_dir("history")
        store.write_object("history", b"a file in place of the directory")
        connection.execute("BEGIN; CREATE TABLE created AS TABLE numbers")
        store.wait_for_collection(cluster.coordinators[1])
        connection.execute("COMMIT")
        assert count_rows(cluster, "created") == 300_000


@pytest.mark.parametrize(
    ("sql", "is_confirmed"),
    [
        ("CREATE TABLE created AS SELECT count(*) FROM numbers", True),
        ("COPY (SELECT count(*) FROM numbers) TO 'count.csv'", True),
        ("COPY (SELECT md5(value || '-' || n) FROM numbers, generate_series(1, 10) n) TO 'long.csv'", False),
    ],
)
def test_history_of_a_killed_coordinator_has_the_real_outcome(data, tmp_path, sql, is_confirmed):
    store = Store.create(tmp_path / "store", None)
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        cluster.workers[0].pause()
        with run_in_background(connection, sql) as (query_id, future):
            wait_until(lambda: store.is_claimed(query_id), "the query is listed as live")
            cluster.workers[0].resume()
            if is_confirmed:
                future.result()
            else:
                wait_until(lambda: store.list_keys("exports"), "the export starts")
            cluster.coordinators[0].kill()
            future.exception()
        survivor = cluster.add_coordinator()
        state_sql = f"SELECT state FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(
            lambda: not store.is_claimed(query_id) and survivor.fetch_rows(state_sql), "it is recorded"
        )
        has_effect = is_confirmed or "exports/long.csv" in store.list_keys("exports")
        assert survivor.fetch_value(state_sql) == ("finished" if has_effect else "failed")


@pytest.mark.parametrize("prefix", ["", "CREATE TABLE created AS "])
def test_queued_query_outlasts_a_pause_of_its_coordinator(data, tmp_path, prefix):
    store = Store.create(tmp_path / "store", None)
    arguments = ["--orphan-timeout=3s", "--max-running-queries-per-user=1"]
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=arguments)
    with Cluster(config, tmp_path, 2) as cluster, cluster.connect() as first, cluster.connect() as second:
        paused, other = cluster.coordinators
        with run_in_background(first, ENDLESS_QUERY) as (running_id, _):
            wait_until(lambda: store.is_claimed('"attempt_count":1'), "the first query runs")
            with run_in_background(second, prefix + "SELECT max(value) FROM numbers") as (query_id, future):
                state_sql = f"SELECT state FROM system.queries WHERE query_id = '{query_id}'"
                wait_until(lambda: paused.fetch_rows(state_sql) == [("queued",)], "the second is queued")
                wait_until(lambda: store.is_claimed(query_id), "it is listed as live")
                paused.pause()
                wait_until(lambda: other.fetch_rows(state_sql) == [("failed",)], "it is reported as lost")
                store.wait_for_collection(other)
                paused.require_running()
                paused.resume()
                wait_until(lambda: not other.fetch_rows(state_sql), "the report is withdrawn")
                paused.execute(f"CANCEL QUERY '{running_id}'")
                assert future.result().statusmessage == "SELECT 1"
                wait_until(lambda: other.fetch_rows(state_sql) == [("finished",)], "its record is replaced")


def test_query_result_tells_whether_a_table_was_committed(cluster):
    with cluster.connect() as connection:
        query_ids = watch_query_ids(connection)
        for ending, sqlstate in [("ROLLBACK", "42704"), ("COMMIT", "22023")]:
            connection.execute(f"BEGIN; CREATE TABLE in_doubt AS SELECT 1 AS one; {ending}")
            with raises_sqlstate(sqlstate):
                cluster.execute(f"SELECT * FROM query_result('{query_ids.get_nowait()}')")


def test_running_coordinator_does_not_fork_a_catalog_that_is_being_restored(data, tmp_path):
    source, store = (Store.create(tmp_path / name, None) for name in ["source", "store"])
    with start_on_store(source, tmp_path, worker_count=1) as cluster:
        cluster.execute("CREATE TABLE saved AS SELECT 1 AS one")
    config = ClusterConfig(worker_count=1, coordinator_arguments=["--orphan-timeout=3s"])
    with Cluster(config, tmp_path) as cluster:
        pending_key = list_versions(source)[0]
        store.write_object(f"{pending_key}#1", source.read_object(pending_key))
        store.filesystem.move(f"{pending_key}#1", pending_key)
        # Unclaimed parts go after one orphan timeout, which is when the pending table would end.
        for query_id in ["1" * 32, "2" * 32]:
            store.write_object(f"results/{query_id}.1/part", b"")
            wait_until(lambda: not store.list_keys("results"), "an orphan timeout has passed")
        assert list_versions(store) == [pending_key]
        copy_objects(source, store, ["tables", "catalog"])
        assert wait_until(lambda: count_rows(cluster, "saved"), "the table is restored") == 1


def test_late_write_of_an_idle_coordinators_activity_is_removed(data, tmp_path):
    store = Store.create(tmp_path / "store", None)
    config = ClusterConfig(data=data, worker_count=1, coordinator_arguments=["--orphan-timeout=10s"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        with run_in_background(connection, ENDLESS_QUERY) as (query_id, _):
            wait_until(lambda: store.is_claimed(query_id), "the query is listed as live")
            key = store.list_keys("activity")[0].partition("#")[0]
            content = store.read_object(key)
        wait_until(lambda: not store.is_claimed(query_id), "the coordinator is idle")
        store.write_object(key, content)
        wait_until(lambda: not store.is_claimed(query_id), "the late write is removed")
        cluster.coordinators[0].stop()
        restarted = cluster.add_coordinator()
        assert restarted.fetch_rows("SELECT state FROM system.queries") == [("cancelled",)]


class CuttingProxy(Proxy):
    """Closes the connection before the end of the next response that contains `pattern`."""

    pattern = None

    def cut_response(self, content):
        return content[:-20]

    def end_connection(self, client):
        client.shutdown(socket.SHUT_RDWR)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:

            def forward_requests():
                with suppress(OSError):
                    while content := client.recv(1 << 16):
                        target.sendall(content)

            start_thread(forward_requests)
            while content := target.recv(1 << 16):
                if self.pattern and self.pattern in content:
                    self.pattern = None
                    client.sendall(self.cut_response(content))
                    break
                client.sendall(content)
            self.end_connection(client)


class OverwritingProxy(CuttingProxy):
    """The object of the cut response appears to have been overwritten when the rest is requested."""

    def cut_response(self, content):
        return re.sub(rb'(?i)(etag: ")', rb"\g<1>0", content[:-20])


def test_cut_read_of_an_object_that_is_then_overwritten_starts_again(minio, tmp_path):
    with OverwritingProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url(tmp_path.name), environment=environment, worker_count=0)
        with Cluster(config, tmp_path) as cluster:
            cluster.execute("CREATE VIEW earlier AS SELECT 1")
            # A read of the collector may take a cut, so there are several.
            for index in range(5):
                proxy.pattern = b"plimsoll head"
                cluster.execute(f"CREATE VIEW view_{index} AS SELECT 1")
                assert proxy.pattern is None


class StallingProxy(OverwritingProxy):
    """Keeps the connection of the cut response open until the client closes it."""

    def end_connection(self, client):
        client.recv(1, socket.MSG_PEEK)


def test_stalled_read_of_an_object_that_is_then_overwritten_starts_again(minio, tmp_path):
    with StallingProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url(tmp_path.name), environment=environment, worker_count=0)
        with Cluster(config, tmp_path) as cluster:
            cluster.execute("CREATE VIEW earlier AS SELECT 1")
            # A read of the collector may take a stall.
            for index in range(2):
                proxy.pattern = b"plimsoll head"
                cluster.execute(f"CREATE VIEW view_{index} AS SELECT 1")
                assert proxy.pattern is None


def test_response_that_is_cut_short_is_retried(minio, tmp_path):
    with CuttingProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(store=minio.get_url(tmp_path.name), environment=environment, worker_count=1)
        with Cluster(config, tmp_path) as cluster:
            proxy.pattern = b"<Code>NoSuchKey"
            with raises_sqlstate("42704"):
                cluster.execute(f"SELECT * FROM query_result('{'0' * 32}')")
            assert proxy.pattern is None
            proxy.pattern = b"<InitiateMultipartUploadResult"
            cluster.execute("COPY (SELECT 1) TO 'one.csv'")
            assert proxy.pattern is None
