"""Stores that earlier releases wrote, or are still using.

`released_store/` is what the binaries of commit 7eb0671 left after running `released_store.sql`. For
`released_store_73f8706/`, those of that commit also set rita's priority, restarted, and set walter's.
For `released_store_edab888/`, those of that commit restarted and ran `released_store_edab888.sql`, as walter
from its second statement on. The JSON file of that name has their answers: columns, and then rows as text.
For `released_store_3760657/`, those of that commit migrated edab888's store, and ran their script as walter.
For `released_store_c4c2470c/`, those of that commit did the same with 3760657's store, and merged files.
The `reserve/` of those two, which is random filler, is omitted.
"""

import json
import os
import socket
import time
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from threading import Event

import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import wait_until
from harness.proxy import Proxy, forward_bytes, start_thread
from harness.session import ENDLESS_QUERY, Store, fetch_with_id, raises_sqlstate, run_in_background
from harness.store_documents import decode_document, encode_document

DIRECTORY = Path(__file__).parent


@pytest.mark.parametrize(
    ("name", "priorities"),
    [
        ("released_store", ["normal", "normal"]),
        ("released_store_73f8706", ["low", "high"]),
        ("released_store_edab888", ["low", "normal"]),
        ("released_store_3760657", ["low", "normal"]),
        ("released_store_c4c2470c", ["low", "normal"]),
    ],
)
def test_released_store_opens_whole(start_cluster, store, name, priorities):
    for path in filter(Path.is_file, (DIRECTORY / name).rglob("*")):
        store.write_object(str(path.relative_to(DIRECTORY / name)), path.read_bytes())
    script = (DIRECTORY / "released_store.sql").read_text().split(";\n")[:-1]
    # The second start reads the checkpoint that the first one wrote.
    for is_first_start in [True, False]:
        with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
            history = cluster.fetch_rows(
                "SELECT sql, sqlstate, query_id FROM system.queries ORDER BY submitted_at"
            )
            expected = [(sql, "42P01" if "missing" in sql else None) for sql in script if " USER " not in sql]
            assert [row[:2] for row in history[: len(expected)]] == expected
            small_id, large_id = (
                query_id for sql, _, query_id in history[: len(expected)] if sql.endswith("ORDER BY 1")
            )
            assert cluster.fetch_rows(f"SELECT * FROM query_result('{small_id}')") == [(5050, "Zürich")]
            assert cluster.fetch_rows(f"SELECT * FROM query_result('{large_id}')") == [
                (n,) for n in range(4200)
            ]
            sql = "SELECT name, kind, location FROM system.relations WHERE owner = 'admin' ORDER BY name"
            assert cluster.fetch_rows(sql) == [
                ("cities", "table", None),
                ("exported", "external table", "s3://plimsoll/lake/cities.parquet"),
                ("series", "table", None),
                ("summary", "view", None),
            ]
            assert cluster.fetch_rows("TABLE system.users") == [
                ("rita", "reader", priorities[0]),
                ("walter", "writer", priorities[1]),
            ]
            with cluster.connect("rita", password="rita-password") as reader:
                assert reader.execute("SELECT total, city FROM summary").fetchall() == [(5050, "Zürich")]
            with raises_sqlstate("2BP01"):
                cluster.execute("DROP TABLE series")
            if is_first_start:
                store.wait_for_collection(cluster)
            table_count = cluster.fetch_value("SELECT count(*) FROM system.relations WHERE kind = 'table'")
            # There, two tables have a second directory from an INSERT, and a truncated one has none.
            assert len(store.list_table_directories()) == table_count + name.endswith(("3760657", "c4c2470c"))
            if (DIRECTORY / f"{name}.json").exists():
                check_released_answers(cluster, name)
            assert b"summary" in store.read_object("checkpoint")


def check_released_answers(cluster, name="released_store_edab888"):
    with cluster.connect("walter", password="walter-password") as connection:
        for sql, (columns, *rows) in json.loads((DIRECTORY / f"{name}.json").read_text()).items():
            cursor = connection.execute(sql)
            assert [f"{column.name} {column.type_code}" for column in cursor.description] == columns, sql
            values = [
                cursor.pgresult.get_value(row, column)
                for row in range(cursor.rowcount)
                for column in range(len(columns))
            ]
            assert values == [text and text.encode() for row in rows for text in row], sql
        connection.execute("BEGIN; DROP TABLE fees CASCADE; ROLLBACK")
        with raises_sqlstate("42501"):
            connection.execute("DROP VIEW summary")


def test_catalog_has_only_the_fields_of_c4c2470c_until_a_row_is_deleted(start_cluster, store):
    """That release refuses any other field, and so could not open the store after a rollback."""

    def list_fields(value):
        if isinstance(value, list):
            return {field for item in value for field in list_fields(item)}
        return set(value) | list_fields(list(value.values())) if isinstance(value, dict) else set()

    def list_catalog_fields(contents):
        return list_fields([decode_document(content)["changes"] for content in contents])

    def read_versions():
        return [store.read_object(key) for key in store.list_keys("catalog") if "#" not in key]

    released_paths = sorted((DIRECTORY / "released_store_c4c2470c/catalog").iterdir())[LAST_VERSION + 1 :]
    released_fields = list_catalog_fields(path.read_bytes() for path in released_paths)
    with start_cluster(worker_count=1) as cluster:
        cluster.execute("CREATE TABLE t AS SELECT 1 AS n")
        cluster.execute("INSERT INTO t SELECT * FROM t LIMIT 1; " * 8)
        merge_sql = "SELECT 1 FROM system.queries WHERE sql LIKE '-- merge%' AND state = 'finished'"
        wait_until(lambda: cluster.fetch_rows(merge_sql), "the files are merged")
        cluster.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE n > 1; COMMIT")
        assert list_catalog_fields(read_versions()) <= released_fields
        cluster.execute("DELETE FROM t")
        assert "vectors" in list_catalog_fields(read_versions()) - released_fields


class WriteLimitProxy(Proxy):
    """Forwards `write_count` writes, and holds the others until `passes_to_target` is set."""

    drops_held_writes = True

    def __init__(self, target_port, write_count):
        self.remaining_counts, self.has_held_write = count(write_count, -1), Event()
        super().__init__(target_port)
        self.cut(from_target=False)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"PUT ") and next(self.remaining_counts) <= 0:
                    self.held_key = data.split()[1].decode().split("/", 3)[3]
                    self.has_held_write.set()
                    if self.passes_to_target.wait() and self.drops_held_writes:
                        return
                target.sendall(data)

    def start_coordinator(self, store, state_directory):
        environment = {**store.environment, "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}"}
        return closing(
            Coordinator(ClusterConfig(store=store.url, environment=environment), state_directory, 9)
        )


LAST_VERSION = len(list((DIRECTORY / "released_store_edab888/catalog").iterdir()))
SEAL_KEY, CONTENT_KEY = (f"catalog/{LAST_VERSION + offset:020}" for offset in (1, 2))
# The last of these writes is the first after the migration.
WRITTEN_KEYS = [
    "format",
    "probe",
    SEAL_KEY,
    "catalog_head",
    "format",
    "probe",
    CONTENT_KEY,
    "catalog_head",
    "probe",
]


def start_on_store(store, directory, **options):
    config = ClusterConfig(store=store.url, environment=store.environment, worker_count=1, **options)
    return Cluster(config, directory)


@pytest.mark.parametrize("write_count", range(len(WRITTEN_KEYS)))
def test_migration_survives_a_crash_before_each_write(minio, tmp_path, write_count):
    bucket, directory = Store.create(tmp_path, minio), Store.create(tmp_path / "store", None)
    copy_released_store("released_store_edab888", bucket, None)
    with (
        WriteLimitProxy(minio.port, write_count) as proxy,
        proxy.start_coordinator(bucket, tmp_path) as killed,
    ):
        assert proxy.has_held_write.wait(30)
        killed.kill()
        assert proxy.held_key == WRITTEN_KEYS[write_count]
    for key in bucket.list_keys(""):
        directory.write_object(key, bucket.read_object(key))
    # In a directory, the interrupted write leaves a staging file.
    directory.write_object(f"{proxy.held_key}#1", b"plimsoll")
    for store in (bucket, directory):
        with start_on_store(store, tmp_path, admin_password="admin-password") as cluster:
            check_released_answers(cluster)
        assert max(key for key in store.list_keys("catalog") if "#" not in key) == CONTENT_KEY


@pytest.mark.parametrize("write_count", [2, 4, 6])
def test_paused_migration_undoes_nothing_of_one_that_overtakes_it(minio, tmp_path, write_count):
    copy_released_store("released_store_edab888", store := Store.create(tmp_path, minio), None)
    with WriteLimitProxy(minio.port, write_count) as proxy, proxy.start_coordinator(store, tmp_path) as late:
        assert proxy.has_held_write.wait(30)
        with start_on_store(store, tmp_path) as cluster:
            cluster.execute("CREATE OR REPLACE VIEW summary AS SELECT 'new'")
        proxy.drops_held_writes = False
        proxy.heal()
        assert (
            late.fetch_value("SELECT definition FROM system.relations WHERE name = 'summary'")
            == "SELECT 'new'"
        )


def test_migration_includes_a_commit_that_takes_the_version_of_its_seal(minio, tmp_path):
    copy_released_store("released_store_edab888", store := Store.create(tmp_path, minio), None)
    with (
        WriteLimitProxy(minio.port, WRITTEN_KEYS.index(SEAL_KEY)) as proxy,
        proxy.start_coordinator(store, tmp_path) as new,
    ):
        assert proxy.has_held_write.wait(30)
        change = {"change": "set_user", "name": "rita", "user": None}
        store.write_object(SEAL_KEY, encode_document("catalog", {"nonce": 1, "changes": [change]}))
        proxy.drops_held_writes = False
        proxy.heal()
        assert new.fetch_value("SELECT user_name FROM system.users") == "walter"


@pytest.mark.parametrize("lost_version", [2, LAST_VERSION - 1, LAST_VERSION])
def test_store_that_has_lost_a_version_after_its_checkpoint_is_not_migrated(store, tmp_path, lost_version):
    copy_released_store("released_store_edab888", store, None)
    store.filesystem.delete_file(lost_key := f"catalog/{lost_version:020}")
    if lost_version < decode_document(store.read_object("checkpoint"))["version"]:
        with start_on_store(store, tmp_path, admin_password="admin-password") as cluster:
            check_released_answers(cluster)
        return
    original = {key: store.read_object(key) for key in store.list_keys("")}
    config = ClusterConfig(store=store.url, environment=store.environment)
    with closing(Coordinator(config, tmp_path, 0)) as coordinator:
        assert coordinator.popen.wait(30) == 1
        assert f"has lost the committed transaction {lost_key}" in coordinator.read_log()
    assert {key: store.read_object(key) for key in store.list_keys("")} == original


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
def test_saved_result_of_format_1_keeps_the_scale_of_each_value(start_cluster):
    sql = "SELECT t::numeric AS n, t::int / 8.0 AS q, interval '1 day' FROM texts"
    old_directory = os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"]
    with start_cluster(worker_count=1, binary_directory=old_directory) as old:
        old.execute("CREATE TABLE texts (t) AS VALUES ('5'), ('70')")
        old.execute(sql)
        history_sql = "SELECT query_id FROM system.queries WHERE sql LIKE 'SELECT t::%'"
        wait_until(lambda: old.fetch_rows(history_sql), "the history has the query", 30)
        query_id = old.fetch_value(history_sql)
    with start_cluster(worker_count=1) as new, new.connect() as session:
        sql = f"SELECT n::text, q::text, n FROM query_result('{query_id}') ORDER BY 3"
        expected = [("5", "0.62500000000000000000", 5), ("70", "8.7500000000000000", 70)]
        for is_prepared in [False, True]:
            assert session.execute(sql, prepare=is_prepared).fetchall() == expected


@pytest.mark.skipif("HARNESS_FORMAT_1_BINARY_DIRECTORY" not in os.environ, reason="needs a build of edab888")
def test_running_coordinator_of_format_1_damages_nothing(start_cluster, store):
    # Its collector would soon delete every result, and every table that its catalog lacks.
    old_directory = os.environ["HARNESS_FORMAT_1_BINARY_DIRECTORY"]
    with (
        start_cluster("--result-retention=1s", worker_count=1, binary_directory=old_directory) as old,
        old.connect() as old_session,
    ):
        old.execute("CREATE TABLE from_old AS TABLE numbers")
        old_session.execute("BEGIN; DROP TABLE from_old; CREATE TABLE uncommitted AS SELECT 1")
        with start_cluster(worker_count=1) as new, new.connect() as session:
            session.execute("BEGIN; CREATE TABLE from_new AS TABLE from_old")
            query_id, rows = fetch_with_id(session, "TABLE from_old LIMIT 9000")
            for sql in ["COMMIT", "DROP TABLE from_old", "TABLE from_old"]:
                with raises_sqlstate("0A000", "format version 2"):
                    old_session.execute(sql)
            store.wait_for_collection(new)
            session.execute("COMMIT")
            store.wait_for_collection(new)
            assert new.fetch_value("SELECT count(*) FROM from_new JOIN from_old USING (value)") == 300_000
            assert new.fetch_rows(f"SELECT * FROM query_result('{query_id}')") == rows
            assert len(store.list_table_directories()) == 2
        old.coordinators[0].require_running()
        old.coordinators[0].stop()
        old.coordinators[0].start()
        assert old.coordinators[0].popen.wait(30) == 1


@pytest.mark.parametrize("was_upgraded", [False, True])
@pytest.mark.parametrize(
    ("sql", "names"),
    [
        ("SELECT CASE WHEN true THEN 1 END::int, 2::int", ["case", "int4"]),
        (
            "SELECT \"case\", date FROM (SELECT CASE WHEN true THEN 1 END::int, DATE '2020-01-01'::text) t",
            ["case", "date"],
        ),
        ("SELECT oid, oid::regclass FROM pg_class", ["oid", "max"]),
        ("SELECT atttypid, atttypid::regtype FROM pg_attribute", ["atttypid", "case"]),
        ("SELECT oid::regclass FROM pg_class", ["max"]),
        ("SELECT atttypid::regtype FROM pg_attribute", ["case"]),
        ("SELECT oid::regclass::text FROM pg_class; SELECT max FROM v0", ["max"]),
        ("SELECT 'series'::regclass, 1::oid", ["max", "int8"]),
        ("SELECT (SELECT n + 1)::int, 1::oid, 'a'::name FROM series", ["?column?", "oid", "name"]),
        ('SELECT CASE WHEN true THEN 1 END::int; SELECT * FROM v0; SELECT "case" FROM v1', ["case"]),
    ],
)
def test_view_that_needs_the_names_of_7eb0671_has_them(start_cluster, store, sql, names, was_upgraded):
    view_name = write_released_views(store, sql, was_upgraded)
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        assert fetch_column_names(cluster, view_name) == names


@pytest.mark.parametrize(("was_upgraded", "names"), [(False, ["case", "case"]), (True, ["int4", "text"])])
def test_view_of_7eb0671_keeps_the_names_that_it_last_had(start_cluster, store, was_upgraded, names):
    write_released_views(
        store,
        "SELECT CASE WHEN true THEN 1 END::int, 2::bigint; SELECT format_type(23, -1)::text",
        was_upgraded,
    )
    with start_cluster(worker_count=1) as cluster:
        assert fetch_column_names(cluster, "v0") == [names[0], "int8"]
        assert fetch_column_names(cluster, "v1") == [names[1]]


def test_literal_in_a_view_without_a_recorded_zone_stays_in_the_readers(start_cluster, store):
    write_released_views(store, "SELECT timestamptz '2026-01-01' AS at", was_upgraded=False)
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert connection.execute("SELECT at::text FROM v0").fetchall() == [("2026-01-01 00:00:00+09",)]


def write_released_views(store, sql, was_upgraded):
    """Store the queries in `sql` as the views `v0`, `v1` and so on, and return the last name."""
    copy_released_store("released_store", store, None)
    if was_upgraded:
        checkpoint = {"version": 0, "nonce": 0, "users": {}, "relations": {}, "pending_query_ids": []}
        store.write_object("checkpoint", encode_document("checkpoint", checkpoint | {"end_versions": {}}))
    changes = []
    for index, view_sql in enumerate(sql.split("; ")):
        definition = {
            "kind": "view",
            "sql": view_sql,
            "column_names": [],
            "dependencies": [change["name"] for change in changes[-1:]],
        }
        relation = {"owner": "admin", "definition": definition}
        changes.append({"change": "set_relation", "name": f"v{index}", "relation": relation})
    store.write_object(f"catalog/{13:020}", encode_document("catalog", {"nonce": 1, "changes": changes}))
    return changes[-1]["name"]


def test_insertion_into_a_released_table_keeps_every_digit(start_cluster, store):
    copy_released_store("released_store_edab888", store, None)
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        sql = "SELECT g::text FROM every_type ORDER BY 1"
        expected = {*cluster.fetch_rows(sql), ("0.123456789",)}
        cluster.execute("INSERT INTO every_type (g) VALUES (0.123456789)")
        assert set(cluster.fetch_rows(sql)) == expected


def test_new_view_has_standard_names_after_a_restart(start_cluster):
    with start_cluster(worker_count=0) as cluster:
        cluster.execute("CREATE VIEW v AS SELECT oid::regclass, reltype::regtype FROM pg_class")
    with start_cluster(worker_count=1) as cluster:
        assert fetch_column_names(cluster, "v") == ["oid", "reltype"]


def fetch_column_names(cluster, relation):
    with cluster.connect() as connection:
        return [column.name for column in connection.execute(f"TABLE {relation}").description]


def copy_released_store(name, store, omitted_prefix):
    """Return the key of the file of the table `series`."""
    for path in filter(Path.is_file, (DIRECTORY / name).rglob("*")):
        if path.parent.name != omitted_prefix:
            store.write_object(str(path.relative_to(DIRECTORY / name)), path.read_bytes())
    return max(store.list_keys("tables"), key=lambda key: len(store.read_object(key)))


def wait_for_checksums(store, key):
    directory, _, name = key.rpartition("/")
    wait_until(lambda: f"{directory}/_{name}.crc" in store.list_keys("tables"), "the file has checksums")


def damage_value(store, key):
    store.write_object(key, store.read_object(key)[:100] + b"\x7f" + store.read_object(key)[101:])


@pytest.mark.parametrize("name", ["released_store", "released_store_73f8706"])
def test_released_table_gains_checksums(start_cluster, store, name):
    key, sql = copy_released_store(name, store, "manifests"), "SELECT sum(n) FROM series"
    original, versions = store.read_object(key), store.list_keys("catalog")
    with start_cluster(worker_count=1) as cluster:
        wait_for_checksums(store, key)
        assert (cluster.fetch_value(sql), store.read_object(key)) == (5050, original)
        # Only the migration has committed.
        assert len(store.list_keys("catalog")) == len(versions) + 2
        damage_value(store, key)
        with raises_sqlstate("XX001", "fails its checksum"):
            cluster.execute(sql)
        store.filesystem.delete_file(key)
        with raises_sqlstate("XX001", "is missing"):
            cluster.execute(sql)
        store.write_object(key, original)
        assert cluster.fetch_value(sql) == 5050


def test_released_table_is_verified_against_its_manifest(start_cluster, store):
    key = copy_released_store("released_store", store, None)
    damage_value(store, key)
    with start_cluster(worker_count=1) as cluster:
        wait_for_checksums(store, key)
        with raises_sqlstate("XX001", "fails its checksum"):
            cluster.execute("SELECT sum(n) FROM series")


@pytest.mark.parametrize("name", ["released_store", "released_store_73f8706"])
def test_partly_copied_table_gains_no_checksums(start_cluster, store, name):
    key = copy_released_store(name, store, "manifests")
    original = store.read_object(key)
    store.write_object(key, original[:500])
    with start_cluster(worker_count=1) as cluster:
        wait_until(
            lambda: "cannot add checksums" in cluster.coordinators[0].read_log(), "the file is skipped"
        )
        store.write_object(key, original)
        assert cluster.fetch_value("SELECT sum(n) FROM series") == 5050


@pytest.mark.parametrize("is_abandoned", [True, False])
def test_earlier_releases_version_after_the_head_is_replayed_unless_it_predates_it(
    start_cluster, store, is_abandoned
):
    def write_version(version, name, **fields):
        definition = {"kind": "view", "sql": "SELECT 1", "column_names": [], "dependencies": []}
        change = {"change": "set_relation", "name": name, "relation": {"owner": "", "definition": definition}}
        content = encode_document("catalog", {"nonce": version, "changes": [change], **fields})
        store.write_object(f"catalog/{version:020}", content)

    commit_time = time.time() - 60
    write_version(2, "later")
    # A bucket's times have whole seconds.
    time.sleep(3)
    write_version(
        1, "kept", parent_nonce=0, committed_at=int(1e6 * (time.time() if is_abandoned else commit_time))
    )
    store.write_object("catalog_head", encode_document("head", {"version": 1, "nonce": 1}))
    with start_cluster(worker_count=0) as cluster:
        names = cluster.fetch_rows("SELECT name FROM system.relations WHERE kind = 'view' ORDER BY 1")
        assert names == ([("kept",)] if is_abandoned else [("kept",), ("later",)])


def test_earlier_release_keeps_the_attributes_that_it_does_not_know(start_cluster, store):
    user = {"role": "writer", "salt": [1], "salted_password": [2]}
    for version, attributes in enumerate([{"role": "reader", "priority": "low"}, {}], 1):
        change = {"change": "set_user", "name": "batch", "user": user | attributes}
        store.write_object(
            f"catalog/{version:020}", encode_document("catalog", {"nonce": version, "changes": [change]})
        )
    checkpoint = {"version": 2, "nonce": 2, "users": {"batch": user}}
    checkpoint |= {"relations": {}, "pending_query_ids": [], "end_versions": {}}
    store.write_object("checkpoint", encode_document("checkpoint", checkpoint))
    with start_cluster(worker_count=0) as cluster:
        assert cluster.fetch_rows("TABLE system.users") == [("batch", "writer", "low")]
        cluster.execute("DROP USER batch; CREATE USER batch PASSWORD 'second-password'")
        assert cluster.fetch_rows("TABLE system.users") == [("batch", "reader", "normal")]


def test_records_of_an_earlier_release_belong_to_the_user_of_their_time(start_cluster, store):
    def remove_creation_times(node):
        if isinstance(node, dict):
            return {
                name: remove_creation_times(value)
                for name, value in node.items()
                if name != "user_created_at"
            }
        return list(map(remove_creation_times, node)) if isinstance(node, list) else node

    create_sql, options = "CREATE USER alex PASSWORD 'alex-password'", {"admin_password": "admin-password"}
    with start_cluster(**options) as cluster:
        cluster.execute(create_sql)
        with cluster.connect("alex", password="alex-password") as connection:
            query_id, rows = fetch_with_id(connection, "SELECT count(*) FROM shipments")
        assert cluster.coordinators[0].stop() == 0
    # A bucket's times have whole seconds.
    time.sleep(1)
    for prefix, kind in [("manifests", "manifest"), ("history", "history")]:
        for key in store.list_keys(prefix):
            store.write_object(
                key, encode_document(kind, remove_creation_times(decode_document(store.read_object(key))))
            )
    with start_cluster(worker_count=0, **options) as cluster:
        history_sql, result_sql = (
            "SELECT query_id FROM system.queries",
            f"SELECT * FROM query_result('{query_id}')",
        )
        with cluster.connect("alex", password="alex-password") as connection:
            assert connection.execute(history_sql).fetchall() == [(query_id,)]
            assert connection.execute(result_sql).fetchall() == rows
        cluster.execute(f"DROP USER alex; {create_sql}")
        with cluster.connect("alex", password="alex-password") as connection:
            assert not connection.execute(history_sql).fetchall()
            with raises_sqlstate("42704"):
                connection.execute(result_sql)


def test_earlier_releases_table_over_an_export_follows_the_store(tmp_path):
    store = tmp_path / "original/store"
    definition = {"kind": "external", "location": f"file://{store}/exports/one.parquet", "columns": []}
    change = {
        "change": "set_relation",
        "name": "exported",
        "relation": {"owner": "", "definition": definition},
    }
    (store / "catalog").mkdir(parents=True)
    (store / f"catalog/{1:020}").write_bytes(encode_document("catalog", {"nonce": 1, "changes": [change]}))
    with Cluster(ClusterConfig(worker_count=1), store.parent) as cluster:
        cluster.execute("COPY (SELECT 1 AS one) TO 'one.parquet'; CREATE VIEW later AS TABLE exported")
    (store / "checkpoint").unlink(missing_ok=True)
    store.rename(tmp_path / "store")
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        assert cluster.fetch_rows("TABLE later") == [(1,)]


def test_previous_and_new_coordinators_share_a_store(start_cluster, store):
    """HARNESS_PREVIOUS_BINARY_DIRECTORY has an earlier build of this format, by default this one."""
    previous_directory = os.environ.get("HARNESS_PREVIOUS_BINARY_DIRECTORY")
    with (
        start_cluster(worker_count=1, binary_directory=previous_directory) as old,
        start_cluster(worker_count=1) as new,
        old.connect() as old_session,
        new.connect() as new_session,
    ):
        old.execute("CREATE TABLE from_old AS TABLE numbers")
        new_session.execute("BEGIN; CREATE TABLE from_new AS TABLE from_old; CREATE VIEW v AS TABLE from_new")
        results = [
            fetch_with_id(session, "TABLE from_old LIMIT 9000") for session in [old_session, new_session]
        ]
        store.wait_for_collection(old)
        new_session.execute("CREATE USER ada PASSWORD 'ada-password' PRIORITY high; COMMIT")
        store.wait_for_collection(new)
        for cluster in [old, new]:
            cluster.coordinators[0].stop()
            cluster.coordinators[0].start()
            cluster.coordinators[0].wait_for_port(cluster.port)
            assert cluster.fetch_value("SELECT count(*) FROM v JOIN from_old USING (value)") == 300_000
            assert cluster.fetch_rows("SELECT user_name, role FROM system.users") == [("ada", "reader")]
            states = dict(cluster.fetch_rows("SELECT query_id, state FROM system.queries"))
            assert set(states.values()) == {"finished"}
            for query_id, rows in results:
                assert query_id in states
                assert cluster.fetch_rows(f"SELECT * FROM query_result('{query_id}')") == rows


def test_previous_collector_keeps_what_a_new_coordinator_reads(start_cluster, store):
    """HARNESS_PREVIOUS_BINARY_DIRECTORY has an earlier build of this format, by default this one."""
    previous_directory = os.environ.get("HARNESS_PREVIOUS_BINARY_DIRECTORY")
    arguments = ["--result-retention=2s", "--max-running-queries-per-user=1"]
    with (
        start_cluster(*arguments, worker_count=1, binary_directory=previous_directory) as old,
        start_cluster(*arguments, worker_count=1) as new,
        new.connect() as blocker,
        new.connect() as reader,
    ):
        old.execute("CREATE TABLE dropped AS TABLE numbers")
        # The result exceeds the coordinator's cache, so its parts are read as the cursor advances.
        reader.execute("DECLARE slow CURSOR WITH HOLD FOR SELECT repeat(md5(value::text), 30) FROM numbers")
        with run_in_background(blocker, ENDLESS_QUERY) as (blocker_id, _):
            state_sql = "SELECT 1 FROM system.queries WHERE query_id = '{}' AND {}"
            wait_until(lambda: new.fetch_rows(state_sql.format(blocker_id, "cpu_ms > 0")), "the blocker runs")
            with run_in_background(reader, "SELECT sum(value) FROM dropped") as (query_id, future):
                wait_until(
                    lambda: new.fetch_rows(state_sql.format(query_id, "state = 'queued'")), "it is queued"
                )
                old.execute("DROP TABLE dropped")
                store.wait_for_collection(old)
                blocker.cancel_safe()
                assert future.result(60).fetchall() == [(sum(range(300_000)),)]
        reader.execute("MOVE 299990 IN slow")
        assert len(reader.execute("FETCH ALL IN slow").fetchall()) == 10


def test_view_of_edab888_keeps_its_column_names(store, tmp_path):
    # That build gave these names.
    names = {
        "1::oid": "int8",
        "'x'::name": "text",
        "'x'::\"char\"": "varchar",
        "(array[1,2])[1]": "case",
        "pg_get_userbyid(relowner)::text": "max",
        "oid::regclass": "oid",
        "'int'::regtype": "regtype",
        "(current_user)": "current_user",
        "to_regclass('x')::text": "to_regclass",
    }
    copy_released_store("released_store_edab888", store, None)
    transaction = decode_document(store.read_object(key := f"catalog/{LAST_VERSION:020}"))
    definition = transaction["changes"][0]["relation"]["definition"]
    definition |= {
        "sql": f"SELECT {', '.join(names)} FROM pg_class",
        "column_names": [],
        "renamed_columns": [],
    }
    store.write_object(key, encode_document("catalog", transaction))
    with start_on_store(store, tmp_path, admin_password="admin-password") as cluster:
        assert fetch_column_names(cluster, "renamed") == list(names.values())


def write_log_with_recreated_user(store):
    def set_user(user):
        return {"change": "set_user", "name": "alex", "user": user}

    def create_view(name):
        definition = {"kind": "view", "sql": "SELECT 1", "column_names": [], "dependencies": []}
        return {
            "change": "set_relation",
            "name": name,
            "relation": {"owner": "alex", "definition": definition},
        }

    user = {"role": "writer", "salt": [1], "salted_password": [2]}
    changes = [set_user(user), create_view("earlier"), set_user(None), set_user(user), create_view("later")]
    store.write_object("format", (DIRECTORY / "released_store_73f8706/format").read_bytes())
    for version, change in enumerate(changes, 1):
        content = encode_document("catalog", {"nonce": version, "changes": [change]})
        store.write_object(f"catalog/{version:020}", content)


OWNER_SQL = "SELECT name, owner FROM system.relations WHERE kind = 'view' ORDER BY 1"


def test_user_that_was_created_again_owns_nothing_of_the_dropped_one(start_cluster, store):
    write_log_with_recreated_user(store)
    with start_cluster(admin_password="admin-password", worker_count=0) as cluster:
        assert cluster.fetch_rows(OWNER_SQL) == [("earlier", "admin"), ("later", "alex")]


@pytest.mark.parametrize("is_backup", [False, True])
def test_owners_are_repaired_after_the_migration_of_3760657(start_cluster, store, is_backup):
    """`recreated_user_store_3760657/` is what that release left after it had migrated the log of
    `write_log_with_recreated_user`, and renamed `earlier`.
    """
    directory = DIRECTORY / "recreated_user_store_3760657"
    for path in filter(Path.is_file, directory.rglob("*")):
        if path.name != "probe" or not is_backup:
            store.write_object(str(path.relative_to(directory)), path.read_bytes())
    for _ in range(2):
        with start_cluster(admin_password="admin-password", worker_count=0) as cluster:
            assert cluster.fetch_rows(OWNER_SQL) == [("later", "alex"), ("renamed", "admin")]


def test_earlier_releases_external_table_opens_with_the_modifiers_that_it_ignored(data, tmp_path):
    columns = [
        ["id", "INT(11)"],
        ["weight", "float(5, 2)"],
        ["city", "varchar(20 OCTETS)"],
        ["price", "numeric(10,2)"],
    ]
    definition = {"kind": "external", "location": f"file://{data}/shipments.parquet", "columns": columns}
    change = {"change": "set_relation", "name": "typed", "relation": {"owner": "", "definition": definition}}
    (directory := tmp_path / "store/catalog").mkdir(parents=True)
    (directory / f"{1:020}").write_bytes(encode_document("catalog", {"nonce": 1, "changes": [change]}))
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster:
        sql = "SELECT id, weight, left(city, 1), price::text FROM typed WHERE id = 1"
        assert cluster.fetch_rows(sql) == [(1, 1.5, "Z", "12.50")]
        with raises_sqlstate("0A000", "modifier"):
            cluster.execute("CREATE EXTERNAL TABLE refused (weight float(5, 2)) LOCATION 'shipments.parquet'")
