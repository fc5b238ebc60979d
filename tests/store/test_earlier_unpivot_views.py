"""A view of 0.5.0, in which UNPIVOT labels and some calls had other values, keeps its rows or fails."""

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from harness.store_documents import decode_document, encode_document

COLUMN_LISTS = {"by_column": "weight", "by_alias": "volume AS Size", "unchanged": 'volume, "Weight"'}


def remove_bindings(directory):
    """A view of 0.5.0 has no bindings."""
    (directory / "store/checkpoint").unlink(missing_ok=True)
    [path] = [path for path in (directory / "store/catalog").iterdir() if b"bindings" in path.read_bytes()]
    transaction = decode_document(path.read_bytes())
    for change in transaction["changes"]:
        del change["relation"]["definition"]["bindings"]
    path.write_bytes(encode_document("catalog", transaction, 2))


def test_view_whose_label_would_change_fails_until_it_is_redefined(tmp_path):
    config = ClusterConfig(worker_count=1)
    definitions = "; ".join(
        f"CREATE OR REPLACE VIEW {name} AS SELECT label FROM parcels UNPIVOT (x FOR label IN ({columns}))"
        for name, columns in COLUMN_LISTS.items()
    )
    with Cluster(config, tmp_path) as cluster:
        cluster.execute('CREATE TABLE parcels AS SELECT 22 AS "Weight", 3 AS volume')
        cluster.execute(definitions)
    remove_bindings(tmp_path)
    with Cluster(config, tmp_path) as cluster:
        for column in ["id", "depot"]:
            assert sorted(cluster.fetch_rows("TABLE unchanged")) == [("Weight",), ("volume",)]
            for name in ["by_column", "by_alias"]:
                with raises_sqlstate("0A000", "redefine"):
                    cluster.execute(f"TABLE {name}")
            cluster.execute(f"ALTER TABLE parcels ADD COLUMN {column} integer")
        cluster.execute(definitions)
        assert cluster.fetch_rows("TABLE by_column UNION TABLE by_alias ORDER BY 1") == [
            ("Size",),
            ("Weight",),
        ]


def test_calls_in_a_view_keep_their_values_until_it_is_redefined(tmp_path):
    config = ClusterConfig(worker_count=1)
    definition = """CREATE OR REPLACE VIEW v AS
        SELECT listagg(label), max(date_add(date '2026-03-01', '3'))::text FROM parcels"""
    with Cluster(config, tmp_path) as cluster:
        cluster.execute("CREATE TABLE parcels AS SELECT 'a' AS label FROM generate_series(1, 2)")
        cluster.execute(definition)
    remove_bindings(tmp_path)
    with Cluster(config, tmp_path) as cluster:
        for column in ["id", "depot"]:
            assert cluster.fetch_rows("SELECT listagg, max FROM v") == [("aa", "2026-03-01 00:00:03")]
            cluster.execute(f"ALTER TABLE parcels ADD COLUMN {column} integer")
        cluster.execute(definition)
        assert cluster.fetch_rows("TABLE v") == [("a,a", "2026-03-04")]
