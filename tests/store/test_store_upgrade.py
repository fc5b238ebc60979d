"""Stores that earlier releases wrote, or are still using.

`released_store/` is what the binaries of commit 7eb0671 left after running `released_store.sql`. For
`released_store_73f8706/`, those of that commit also set rita's priority, restarted, and set walter's.
"""

import os
import time
from pathlib import Path

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, fetch_with_id, raises_sqlstate, run_in_background
from harness.store_documents import decode_document, encode_document

DIRECTORY = Path(__file__).parent


@pytest.mark.parametrize(
    ("name", "priorities"),
    [("released_store", ["normal", "normal"]), ("released_store_73f8706", ["low", "high"])],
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
            small_id, large_id = (query_id for sql, _, query_id in history if sql.endswith("ORDER BY 1"))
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
            assert len(store.list_table_directories()) == 2
            assert b"summary" in store.read_object("checkpoint")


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
        ("SELECT 'series'::regclass, format_type(23, -1)::text, 1::oid", ["max", "text", "int8"]),
        ("SELECT (SELECT n + 1)::int, 1::oid, 'a'::name FROM series", ["?column?", "oid", "name"]),
        ('SELECT CASE WHEN true THEN 1 END::int; SELECT * FROM v0; SELECT "case" FROM v1', ["case"]),
        # 73f8706 has served this view, under its own names.
        ("SELECT CASE WHEN true THEN 1 END::int, 2::bigint", ["int4", "int8"]),
    ],
)
def test_view_that_needs_the_names_of_7eb0671_has_them(start_cluster, store, sql, names):
    view_name = write_released_views(store, sql)
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        assert fetch_column_names(cluster, view_name) == names


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_literal_in_a_released_view_is_one_instant_for_all_readers(start_cluster, store):
    write_released_views(store, "SELECT timestamptz '2026-01-01' AS at")
    with start_cluster(worker_count=1) as cluster, cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert connection.execute("TABLE v0").fetchall() == cluster.fetch_rows("TABLE v0")


def write_released_views(store, sql):
    """Store the queries in `sql` as the views `v0`, `v1` and so on, and return the last name."""
    copy_released_store("released_store", store, None)
    changes = []
    for index, view_sql in enumerate(sql.split("; ")):
        definition = {"kind": "view", "sql": view_sql, "column_names": [], "dependencies": []}
        relation = {"owner": "admin", "definition": definition}
        changes.append({"change": "set_relation", "name": f"v{index}", "relation": relation})
    store.write_object(f"catalog/{13:020}", encode_document("catalog", {"nonce": 1, "changes": changes}))
    return changes[-1]["name"]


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
        # Only the first start on a backup commits a version.
        assert len(store.list_keys("catalog")) <= len(versions) + 1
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
    store, create_store, tmp_path, is_abandoned
):
    def write_version(target, version, name, relation):
        change = {"change": "set_relation", "name": name, "relation": relation}
        content = encode_document("catalog", {"nonce": version, "changes": [change]})
        target.write_object(f"catalog/{version:020}", content)

    def list_relations(target):
        config = ClusterConfig(store=target.url, environment=target.environment, worker_count=0)
        with Cluster(config, tmp_path) as cluster:
            return [name for (name,) in cluster.fetch_rows("SELECT name FROM system.relations ORDER BY 1")]

    definition = {"kind": "view", "sql": "SELECT 1", "column_names": [], "dependencies": []}
    view, backup = {"owner": "", "definition": definition}, create_store()
    write_version(store, 1, "kept", view)
    if is_abandoned:
        write_version(backup, 2, "abandoned", view)
        write_version(backup, 3, "kept", None)
        # A bucket's times have whole seconds.
        time.sleep(3)
    assert list_relations(store) == ["kept"]
    if not is_abandoned:
        write_version(backup, 3, "confirmed", view)
        time.sleep(3)
    for key in ["catalog_head", *store.list_keys("catalog")]:
        backup.write_object(key, store.read_object(key))
    assert list_relations(backup) == (["kept"] if is_abandoned else ["confirmed", "kept"])


def test_earlier_release_keeps_the_attributes_that_it_does_not_know(start_cluster, store):
    with start_cluster(worker_count=0) as cluster:
        cluster.execute("CREATE USER batch PASSWORD 'first-password' PRIORITY low")
    [change] = decode_document(store.read_object(f"catalog/{1:020}"))["changes"]
    user = {"role": "writer", "salt": [1], "salted_password": [2]}
    transaction = {"nonce": 2, "changes": [change | {"user": user}]}
    store.write_object(f"catalog/{2:020}", encode_document("catalog", transaction))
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
    """The previous build is in HARNESS_PREVIOUS_BINARY_DIRECTORY. Without one, both are this build."""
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
        # The previous release keeps only the files of the queries whose records are in an activity object.
        wait_until(lambda: store.is_claimed('"sql":"CREATE TABLE from_new'), "the open block is listed", 20)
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
    """The previous build is in HARNESS_PREVIOUS_BINARY_DIRECTORY. Without one, both are this build."""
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
