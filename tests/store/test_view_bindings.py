"""After a change of what a view reads, it returns the same columns, or it or the change fails."""

import json
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.session import fetch_after_change, raises_sqlstate
from harness.store_documents import decode_document, encode_document, remove_bindings

TABLES = "CREATE TABLE t AS SELECT 1 AS id, 10 AS net; CREATE TABLE u AS SELECT 1 AS id, 12 AS gross"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("tables")


@pytest.fixture(scope="module")
def cluster(directory, tmp_path_factory):
    config = ClusterConfig(data=directory, worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
        yield cluster


@pytest.fixture
def other(cluster, connection):
    """A session on the second coordinator. Both use the schema `s`, which has the tables `t` and `u`."""
    connection.execute(f"DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s; {TABLES}")
    with cluster.coordinators[1].connect(options="-c search_path=s") as other:
        yield other


def replace_table(columns, name="t"):
    return f"CREATE OR REPLACE TABLE {name} AS SELECT {columns}"


ADDITION = "ALTER TABLE t ADD extra int DEFAULT 0"
REORDERING = replace_table("10 AS net, 1 AS id")


@pytest.mark.parametrize("kind", ["VIEW", "TEMPORARY VIEW"])
@pytest.mark.parametrize(
    ("query", "change"),
    [
        ("SELECT gross FROM u WHERE id NOT IN (SELECT id FROM t)", replace_table("1 AS t_id, 10 AS net")),
        ("SELECT (SELECT gross FROM t) FROM u", replace_table("1 AS id, 0 AS gross")),
        ("SELECT net FROM t, u", f"{replace_table('1 AS id')}; {replace_table('1 AS id, 0 AS net', 'u')}"),
        (
            "SELECT net FROM (SELECT * FROM t JOIN u USING (id)) j",
            f"{replace_table('1 AS id')}; {replace_table('1 AS id, 0 AS net', 'u')}",
        ),
        ("SELECT count(*) FROM t NATURAL JOIN u", replace_table("1 AS id, 0 AS gross")),
        ("SELECT count(*) FROM t NATURAL JOIN u", replace_table("1 AS t_id")),
        ("SELECT net % 2 AS parity FROM t GROUP BY parity, net", replace_table("10 AS net, 0 AS parity")),
        ("SELECT id FROM (SELECT *, net * 2 AS price FROM t ORDER BY 3 LIMIT 1) p", ADDITION),
        ("SELECT id FROM (SELECT DISTINCT ON (3) *, net > 6 AS is_heavy FROM t) p", ADDITION),
        ("WITH p (id, net, price) AS (SELECT *, net * 2 FROM t) SELECT price FROM p", ADDITION),
        ("SELECT * FROM (SELECT *, net * 2 FROM t) p (a, b, c)", ADDITION),
        ("SELECT * FROM (t CROSS JOIN u) j (a, b, c, d)", ADDITION),
        ("SELECT * FROM t p (a, b)", REORDERING),
        ("WITH RECURSIVE r (a, b) AS (TABLE t UNION TABLE r) SELECT a FROM r", REORDERING),
        ("WITH RECURSIVE r AS (TABLE u UNION SELECT t.* FROM t, r) SELECT max(gross) FROM r", REORDERING),
        ("SELECT id FROM (TABLE t ORDER BY ALL LIMIT 1) p", REORDERING),
        (
            "SELECT count(*) FROM t CROSS JOIN u JOIN (SELECT 10 AS net) n USING (net)",
            f"{replace_table('1 AS id')}; {replace_table('0 AS net', 'u')}",
        ),
        ("SELECT max(id) FROM (TABLE t ORDER BY 1 LIMIT 1) p ORDER BY 1", REORDERING),
        ("SELECT id, gross FROM u UNION ALL TABLE t", REORDERING),
        ("SELECT count(*) FROM u WHERE (id, gross - 2) IN (SELECT * FROM t)", REORDERING),
        ("SELECT * FROM t UNION ALL SELECT sum(id), sum(net) FROM t", REORDERING),
        ("SELECT * FROM t UNION ALL SELECT 0, 1", REORDERING),
        (
            "SELECT c FROM (SELECT * FROM t, (SELECT 5 AS extra) e) p (a, b, c)",
            replace_table("1 AS id, 10 AS net, 0 AS extra"),
        ),
        ("SELECT b FROM t p (a, b) TABLESAMPLE BERNOULLI (100)", REORDERING),
        ("SELECT id FROM (SELECT *, 1 + 1, 2 + 2 FROM t ORDER BY 4) p", ADDITION),
        ("SELECT t.* FROM t JOIN u USING (id) ORDER BY gross", replace_table("1 AS id, 0 AS gross")),
        ("SELECT DISTINCT ON (gross) t.* FROM t, u", replace_table("1 AS id, 0 AS gross")),
    ],
)
def test_view_fails_if_its_text_would_mean_other_columns(other, connection, kind, query, change):
    connection.execute(f"CREATE {kind} v AS {query}; TABLE v")
    other.execute(change)
    with raises_sqlstate("42703", "redefine"):
        connection.execute("TABLE v")


@pytest.mark.parametrize("kind", ["VIEW", "TEMPORARY VIEW"])
@pytest.mark.parametrize(
    ("query", "change", "expected"),
    [
        ("SELECT * FROM t ORDER BY 2", ADDITION, (1, 10, 0)),
        ("SELECT * FROM t JOIN u USING (id)", ADDITION, (1, 10, 0, 12)),
        ("SELECT id, net FROM t NATURAL JOIN u", REORDERING, (1, 10)),
        ("SELECT id FROM t JOIN u USING (id)", replace_table("1::smallint AS id"), (1,)),
        ("SELECT net FROM t", replace_table('11.5 AS "Net"'), (11.5,)),
        ("SELECT net + 1 AS total FROM t ORDER BY total", replace_table("10 AS net, 0 AS total"), (11,)),
        ("SELECT t.id, gross FROM t, u", replace_table("12 AS gross", "u"), (1, 12)),
        (
            "SELECT EXISTS (SELECT * FROM t, u LIMIT 1)",
            f"{replace_table('1 AS id')}; {replace_table('1 AS id, 0 AS net', 'u')}",
            (True,),
        ),
        ("SELECT net FROM t", "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 99 AS net", (10,)),
        ("SELECT net FROM t", f"{replace_table('11 AS net')}; ALTER TABLE t RENAME TO renamed", (11,)),
    ],
)
def test_view_follows_a_change_that_keeps_its_meaning(other, connection, kind, query, change, expected):
    connection.execute(f"CREATE {kind} v AS {query}")
    other.execute(change)
    assert connection.execute("TABLE v").fetchall() == [expected]


@pytest.mark.parametrize(
    ("change", "sqlstate"),
    [
        ("DROP TABLE t; CREATE TABLE t AS SELECT 99 AS net", "42P01"),
        ("ALTER TABLE t RENAME net TO old; ALTER TABLE t RENAME id TO net", "42703"),
        ("ALTER TABLE t DROP net; ALTER TABLE t ADD net int DEFAULT 0", "42703"),
        (f"{REORDERING}; ALTER TABLE t DROP net; ALTER TABLE t RENAME id TO net", "42703"),
    ],
)
def test_temporary_view_fails_if_another_session_reassigns_its_names(other, connection, change, sqlstate):
    connection.execute("CREATE TEMPORARY VIEW whole AS TABLE t; CREATE VIEW v AS SELECT net FROM whole")
    other.execute(change)
    with raises_sqlstate(sqlstate):
        connection.execute("TABLE v")


@pytest.mark.parametrize("ending", ["TABLE v", "COMMIT"])
@pytest.mark.parametrize("removal", ["ALTER TABLE t RENAME TO old", "DROP TABLE t"])
def test_new_view_does_not_move_to_another_table(other, connection, removal, ending):
    connection.execute("BEGIN; CREATE VIEW v AS SELECT net FROM t")
    other.execute(f"{removal}; CREATE TABLE t AS SELECT 99 AS net")
    with raises_sqlstate("40001"):
        connection.execute(ending)


def replace_file(path, columns):
    pq.write_table(pa.table(columns), path.with_name(".next"))
    path.with_name(".next").rename(path)


def write_item(path, item):
    replace_file(path, {"item": [item], "items": [[item]]})


@pytest.mark.parametrize(
    ("query", "pairs_fields"),
    [
        ("SELECT qty FROM {0}, unnest(items) AS u (sku, qty)", True),
        ("SELECT (item).qty FROM (SELECT item FROM {1} UNION ALL SELECT item FROM {0}) u", True),
        ("SELECT item = (7001, 2) FROM {0}", True),
        ("SELECT item = '(7001,2)' FROM {0}", True),
        ("SELECT (7001, 2) = ANY (items) FROM {0}", True),
        ("SELECT item IN ((7001, 2), (0, 0)) FROM {0}", True),
        ("SELECT item IN (SELECT item FROM {1}) FROM {0}", True),
        ("SELECT count(*) FROM {0} JOIN {1} USING (items)", True),
        ("SELECT (coalesce(a.item, b.item)).qty FROM {1} a, {0} b", True),
        ("SELECT (s).qty FROM {1} a, {0} b, LATERAL (VALUES (a.item), (b.item)) v (s)", True),
        ("SELECT (item).qty FROM {0} ORDER BY item DESC LIMIT 1", True),
        ("SELECT (max(item)).qty FROM {0}", True),
        ("SELECT max_by(1, items) FROM {0}", True),
        ("SELECT rank() OVER (ORDER BY item) FROM {0}", True),
        ("SELECT array_agg(1 ORDER BY item) FROM {0}", True),
        ("SELECT item < items[1] FROM {0}", True),
        ("SELECT item >= ALL (SELECT item FROM {0}) FROM {0}", True),
        ("SELECT item >= ALL (items) FROM {0}", True),
        ("SELECT (item).qty FROM {0} ORDER BY (item).sku", False),
        ("SELECT count(DISTINCT item) FROM {0} GROUP BY items", False),
        ("SELECT (item).qty, items[1].sku FROM {0} WHERE item IS NOT NULL", False),
        ("SELECT sum((item).qty) FROM (SELECT item FROM {0} UNION ALL SELECT item FROM {0}) u", False),
        ("SELECT sum(qty) FROM {0}, unnest(items) WHERE item = ANY (items)", False),
    ],
)
def test_view_fails_if_it_would_pair_other_fields(
    connection, directory, tmp_path_factory, query, pairs_fields
):
    names = [tmp_path_factory.mktemp("orders").name for _ in range(2)]
    for name in names:
        write_item(directory / f"{name}.parquet", {"sku": 7001, "qty": 2})
    connection.execute(f"CREATE OR REPLACE TEMPORARY VIEW report AS {query.format(*names)}")
    expected = sorted(connection.execute("TABLE report"))
    write_item(directory / f"{names[0]}.parquet", {"qty": 2, "sku": 7001})
    if pairs_fields:
        with raises_sqlstate("42703", "redefine"):
            connection.execute("TABLE report")
    else:
        assert sorted(connection.execute("TABLE report")) == expected


@pytest.mark.parametrize(
    ("query", "before", "after"),
    [
        (
            "SELECT qty FROM (SELECT (a).*, (b).* FROM {}) q",
            {"a": [{"id": 1, "qty": 2}], "b": [{"sku": 3}]},
            {"a": [{"id": 1}], "b": [{"sku": 3, "qty": 9}]},
        ),
        ("SELECT (a).qty FROM {}", {"a": [{"Qty": 2}]}, {"a": [{"Qty": 2, "qty": 9}]}),
        ("SELECT a.qty FROM {}", {"a": [{"Qty": 2}]}, {"a": [{"Qty": 2, "qty": 9}]}),
    ],
)
def test_view_fails_if_a_name_would_mean_another_field(
    connection, directory, tmp_path_factory, query, before, after
):
    path = directory / f"{tmp_path_factory.mktemp('orders').name}.parquet"
    replace_file(path, before)
    connection.execute(f"CREATE OR REPLACE TEMPORARY VIEW quantities AS {query.format(path.stem)}")
    assert connection.execute("TABLE quantities").fetchall() == [(2,)]
    replace_file(path, after)
    with raises_sqlstate("42703", "redefine"):
        connection.execute("TABLE quantities")


def test_column_of_another_letter_case_does_not_take_a_name(other):
    other.execute(replace_table('22 AS "Weight"'))
    other.execute('CREATE VIEW plain AS SELECT weight FROM t; CREATE VIEW quoted AS SELECT "Weight" FROM t')
    other.execute(replace_table("*, weight * 1000 AS weight FROM t"))
    assert other.execute("TABLE quoted").fetchall() == [(22,)]
    with raises_sqlstate("42703", "redefine"):
        other.execute("TABLE plain")


@pytest.mark.parametrize(
    ("before", "after", "keeps_meaning"),
    [(["N"], ["N", "n"], False), (["N", "n"], ["N"], False), (["N"], ["n"], True)],
)
def test_merged_column_is_not_replaced_by_one_of_another_letter_case(
    connection, directory, tmp_path_factory, before, after, keeps_meaning
):
    path = directory / f"{tmp_path_factory.mktemp('orders').name}.parquet"
    replace_file(path, {name: [1] for name in before})
    query = f"SELECT count(*) FROM {path.stem} JOIN (VALUES (1)) v (n) USING (n)"
    connection.execute(f"CREATE OR REPLACE TEMPORARY VIEW matches AS {query}")
    replace_file(path, {name: [1] for name in after})
    if keeps_meaning:
        assert connection.execute("TABLE matches").fetchall() == [(1,)]
    else:
        with raises_sqlstate("42703", "redefine"):
            connection.execute("TABLE matches")


def test_appended_field_keeps_the_order_of_a_nested_struct(connection, directory):
    write_item(directory / "latest_items.parquet", {"sku": 7001})
    connection.execute("CREATE TEMPORARY VIEW latest AS SELECT (max_by(item, 1)).sku FROM latest_items")
    write_item(directory / "latest_items.parquet", {"sku": 7001, "qty": 2})
    assert connection.execute("TABLE latest").fetchall() == [(7001,)]


def test_new_file_does_not_shift_a_position(connection, directory):
    (directory / "scans").mkdir()
    pq.write_table(pa.table({"id": [1]}), directory / "scans/a.parquet")
    connection.execute("CREATE VIEW doubled AS SELECT b FROM (SELECT *, id * 2 FROM scans) s (a, b)")
    assert connection.execute("TABLE doubled").fetchall() == [(2,)]
    pq.write_table(pa.table({"id": [2], "extra": [0]}), directory / "scans/b.parquet")
    with raises_sqlstate("42703", "redefine"):
        connection.execute("TABLE doubled")


def test_new_table_does_not_take_the_place_of_an_absent_data_table(cluster, connection, directory):
    for name in ("depots", "routes"):
        (directory / name).mkdir()
        pq.write_table(pa.table({"id": [1]}), directory / name / "a.parquet")
    connection.execute("CREATE VIEW stored AS TABLE depots; CREATE TEMPORARY VIEW private AS TABLE routes")
    for name in ("depots", "routes"):
        shutil.rmtree(directory / name)
    cluster.execute("CREATE TABLE routes AS SELECT 99 AS id")
    for sql in ("CREATE TABLE depots AS SELECT 99 AS id", "ALTER TABLE routes RENAME TO depots"):
        with raises_sqlstate("2BP01"):
            cluster.execute(sql)
    with raises_sqlstate("42P01"):
        connection.execute("TABLE private")


def test_view_of_an_earlier_release_gets_its_bindings_while_its_owner_lacks_select(start_cluster, store):
    source = Path(__file__).parent / "released_store_3760657"
    for path in filter(Path.is_file, source.rglob("*")):
        store.write_object(str(path.relative_to(source)), path.read_bytes())
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        cluster.execute("ALTER TABLE sales.sites OWNER TO admin; REVOKE ALL ON sales.sites FROM PUBLIC")
        with raises_sqlstate("42501", "walter"):
            cluster.execute("TABLE sales.latest")
        cluster.execute("""CREATE OR REPLACE TABLE sales.sites AS SELECT city, code FROM sales.sites;
            GRANT SELECT ON sales.sites TO walter""")
        with raises_sqlstate("42703", "alias number"):
            cluster.execute("TABLE sales.latest")


def test_view_of_an_earlier_release_keeps_its_meaning(start_cluster, store):
    source = Path(__file__).parent / "released_store_3760657"
    for path in filter(Path.is_file, source.rglob("*")):
        store.write_object(str(path.relative_to(source)), path.read_bytes())
    with start_cluster(admin_password="admin-password", worker_count=1) as cluster:
        replacement = "CREATE OR REPLACE TABLE sales.sites AS SELECT {} FROM sales.sites"
        cluster.execute(replacement.format("city, code"))
        with raises_sqlstate("42703", "alias number"):
            cluster.execute("TABLE sales.latest")
        assert cluster.fetch_value("SELECT city FROM sales.revenue") == "Hamburg"
        cluster.execute(replacement.format("code, city"))
        assert cluster.fetch_value("SELECT number FROM sales.latest") == "ham"


def test_table_of_an_earlier_releases_view_is_not_replaced_during_an_outage(tmp_path):
    pq.write_table(pa.table({"price": [500], "weight": [5]}), tmp_path / "archive.parquet")
    with MemoryBucket() as bucket:
        bucket.put_object("data/archive/0.parquet", (tmp_path / "archive.parquet").read_bytes())
        config = ClusterConfig("s3://bucket/data", 1, environment=bucket.client_environment)
        with Cluster(config, tmp_path) as cluster:
            cluster.execute("CREATE TABLE recent AS SELECT 100::bigint AS price, 1::bigint AS weight")
            cluster.execute("CREATE VIEW parcels AS SELECT * FROM archive UNION ALL SELECT * FROM recent")
            remove_bindings(tmp_path / "store")
            replacement = "CREATE OR REPLACE TABLE recent AS SELECT weight, price FROM recent"
            bucket.intercept_request = lambda _method, key, _query: (
                (400, "InvalidRequest") if "archive" in key else None
            )
            with raises_sqlstate("58030", 'view "parcels"'):
                cluster.execute(replacement)
            bucket.intercept_request = lambda *_: None
            assert cluster.fetch_value("SELECT sum(price) FROM parcels") == 600
            cluster.execute(replacement)
            with raises_sqlstate("42703"):
                cluster.execute("SELECT sum(price) FROM parcels")


@pytest.fixture
def lake(tmp_path):
    for name, columns in [
        ("archive", ["price", "weight"]),
        ("copy", ["price", "weight"]),
        ("reordered", ["weight", "price"]),
    ]:
        (tmp_path / "lake" / name).mkdir(parents=True)
        table = pa.table({"price": [500], "weight": [5]}).select(columns)
        pq.write_table(table, tmp_path / "lake" / name / "0.parquet")
    return tmp_path / "lake"


@pytest.fixture
def lake_cluster(lake, tmp_path):
    with Cluster(ClusterConfig(lake, 1), tmp_path) as cluster:
        cluster.execute("CREATE TABLE recent AS SELECT 100::bigint AS price, 1::bigint AS weight")
        cluster.execute(f"CREATE EXTERNAL TABLE fees LOCATION '{lake}/archive'")
        yield cluster


def create_earlier_view(cluster, tmp_path, definition, **fields):
    cluster.execute(f"CREATE VIEW {definition}")
    remove_bindings(tmp_path / "store", **fields)


@pytest.mark.parametrize(
    ("source", "fault", "sqlstate"),
    [
        ("archive", "absent", "42P01"),
        ("archive", "ambiguous", "42P07"),
        ("fees", "denied", "42501"),
        ("nested", "absent", "42P01"),
    ],
)
def test_earlier_view_keeps_its_meaning_despite_an_unavailable_source(
    lake_cluster, lake, tmp_path, source, fault, sqlstate
):
    lake_cluster.execute("CREATE VIEW nested AS TABLE archive")
    create_earlier_view(lake_cluster, tmp_path, f"parcels AS TABLE {source} UNION ALL TABLE recent")
    (lake / "archive").rename(tmp_path / "archive")
    if fault == "denied":
        (lake / "archive").symlink_to(tmp_path / "archive")
    if fault == "ambiguous":
        shutil.copytree(tmp_path / "archive", lake / "archive")
        shutil.copy(lake / "archive/0.parquet", lake / "archive.parquet")
    replacement = "CREATE OR REPLACE TABLE recent AS SELECT weight, price FROM recent"
    with raises_sqlstate(sqlstate, 'view "parcels"'):
        lake_cluster.execute(replacement)
    (lake / "archive.parquet").unlink(missing_ok=True)
    if fault == "denied":
        (lake / "archive").unlink()
    if fault != "ambiguous":
        (tmp_path / "archive").rename(lake / "archive")
    assert lake_cluster.fetch_value("SELECT sum(price) FROM parcels") == 600
    lake_cluster.execute(replacement)
    with raises_sqlstate("42703"):
        lake_cluster.execute("SELECT sum(price) FROM parcels")


def test_earlier_view_keeps_its_column_list_over_a_nested_table(lake_cluster, tmp_path):
    definition = "named (cents, grams) AS (TABLE recent) LIMIT 1"
    create_earlier_view(lake_cluster, tmp_path, definition, renamed_columns=[])
    replacement = "CREATE OR REPLACE TABLE recent AS SELECT {} FROM recent"
    lake_cluster.execute(replacement.format("weight, price"))
    with raises_sqlstate("42703", "renames"):
        lake_cluster.execute("SELECT cents FROM named")
    lake_cluster.execute(replacement.format("price, weight"))
    assert lake_cluster.fetch_rows("SELECT cents FROM named") == [(100,)]


def test_earlier_view_keeps_its_column_list_over_explicit_outputs(lake_cluster, tmp_path):
    definition = "named (cents, total) AS SELECT price, price + weight FROM recent"
    create_earlier_view(lake_cluster, tmp_path, definition, renamed_columns=[])
    lake_cluster.execute("CREATE OR REPLACE TABLE recent AS SELECT weight, price FROM recent")
    assert lake_cluster.fetch_rows("TABLE named") == [(100, 101)]


@pytest.mark.parametrize("fault", ["damaged", "lost"])
def test_earlier_view_blocks_no_repair_of_its_table(lake_cluster, lake, tmp_path, fault):
    definition = "report AS SELECT sum(price) FROM (TABLE recent UNION ALL TABLE fees) u"
    create_earlier_view(lake_cluster, tmp_path, definition)
    if fault == "damaged":
        (lake / "archive/0.parquet").write_bytes(b"PAR1" + bytes(100))
    else:
        shutil.rmtree(lake / "archive")
    with lake_cluster.connect() as connection:
        messages = []
        connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
        connection.execute(f"CREATE OR REPLACE EXTERNAL TABLE fees LOCATION '{lake}/reordered'")
        assert any("must be redefined" in message for message in messages)
    assert lake_cluster.fetch_value("SELECT price FROM fees") == 500
    with raises_sqlstate("42703", "redefine"):
        lake_cluster.execute("TABLE report")
    lake_cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE fees LOCATION '{lake}/copy'")
    lake_cluster.execute(f"CREATE OR REPLACE VIEW {definition}")
    assert lake_cluster.fetch_value("TABLE report") == 600


def test_earlier_view_fails_after_the_repair_of_a_view_that_it_reads(lake_cluster, lake, tmp_path):
    lake_cluster.execute("CREATE VIEW nested AS TABLE archive")
    create_earlier_view(lake_cluster, tmp_path, "parcels AS TABLE recent UNION ALL TABLE nested")
    shutil.rmtree(lake / "archive")
    lake_cluster.execute("CREATE OR REPLACE VIEW nested AS TABLE reordered")
    with raises_sqlstate("42703", "redefine"):
        lake_cluster.execute("SELECT sum(price) FROM parcels")


def test_earlier_view_with_a_missing_column_recovers_with_its_table(lake_cluster, tmp_path):
    sql = "SELECT height FROM recent"
    create_earlier_view(lake_cluster, tmp_path, "heights AS SELECT price FROM recent", sql=sql)
    lake_cluster.execute("CREATE OR REPLACE TABLE recent AS SELECT 7 AS height")
    assert lake_cluster.fetch_value("TABLE heights") == 7


def test_views_open_with_the_bindings_of_an_earlier_planner(tmp_path):
    """Stores hold records like those of `view_bindings.json`, so never regenerate that file."""
    records = json.loads((Path(__file__).parent / "view_bindings.json").read_text())
    config, names = ClusterConfig(worker_count=1), [f"v{index}" for index in range(len(records))]
    with Cluster(config, tmp_path) as cluster:
        cluster.execute(TABLES)
        cluster.execute("; ".join(map("CREATE VIEW {} AS {}".format, names, records)))
        expected = [sorted(cluster.fetch_rows(f"TABLE {name}"), key=repr) for name in names]
    (tmp_path / "store/checkpoint").unlink(missing_ok=True)
    [path] = [path for path in (tmp_path / "store/catalog").iterdir() if b"bindings" in path.read_bytes()]
    transaction = decode_document(path.read_bytes())
    for change, bindings in zip(transaction["changes"], records.values(), strict=True):
        change["relation"]["definition"]["bindings"] = [binding.split(" => ") for binding in bindings]
    path.write_bytes(encode_document("catalog", transaction, 2))
    with Cluster(config, tmp_path) as cluster:
        assert [sorted(cluster.fetch_rows(f"TABLE {name}"), key=repr) for name in names] == expected
        cluster.execute(REORDERING)
        with raises_sqlstate("42703", "positional key"):
            cluster.execute("TABLE v0")


@pytest.mark.parametrize(
    ("change", "view_name"),
    [("COMMENT ON VIEW parcels IS 'All'", "parcels"), ("ALTER VIEW parcels RENAME TO renamed", "renamed")],
)
def test_earlier_view_keeps_its_meaning_if_it_changes_during_a_replacement(
    lake_cluster, tmp_path, change, view_name
):
    create_earlier_view(lake_cluster, tmp_path, "parcels AS TABLE archive UNION ALL TABLE recent")
    sql = "CREATE OR REPLACE TABLE recent AS SELECT weight, price FROM recent"
    with raises_sqlstate("40001", 'view "parcels"'):
        fetch_after_change(lake_cluster, sql, lambda: lake_cluster.execute(change))
    assert lake_cluster.fetch_value(f"SELECT sum(price) FROM {view_name}") == 600
    lake_cluster.execute(sql)
    with raises_sqlstate("42703"):
        lake_cluster.execute(f"TABLE {view_name}")


def test_earlier_view_keeps_its_meaning_after_a_concurrent_rename(tmp_path):
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        cluster.execute("CREATE TABLE archive AS SELECT 500::bigint AS price, 5::bigint AS weight")
        cluster.execute("CREATE TABLE recent AS SELECT 100::bigint AS price, 1::bigint AS weight")
        cluster.execute("CREATE VIEW parcels AS TABLE archive UNION ALL TABLE recent")
        remove_bindings(tmp_path / "store")
        sql = "CREATE OR REPLACE TABLE latest AS SELECT weight, price FROM recent"
        with raises_sqlstate("40001", 'view "parcels"'):
            fetch_after_change(cluster, sql, lambda: cluster.execute("ALTER TABLE recent RENAME TO latest"))
        assert cluster.fetch_value("SELECT sum(price) FROM parcels") == 600
