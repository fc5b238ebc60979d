"""A view of 0.5.0, which had the labels of UNPIVOT in lower case, keeps its rows or fails."""

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate
from harness.store_documents import decode_document, encode_document

COLUMN_LISTS = {"by_column": "weight", "by_alias": "volume AS Size", "unchanged": 'volume, "Weight"'}


def test_view_whose_label_would_change_fails_until_it_is_redefined(tmp_path):
    config = ClusterConfig(worker_count=1)
    definitions = "; ".join(
        f"CREATE OR REPLACE VIEW {name} AS SELECT label FROM parcels UNPIVOT (x FOR label IN ({columns}))"
        for name, columns in COLUMN_LISTS.items()
    )
    with Cluster(config, tmp_path) as cluster:
        cluster.execute('CREATE TABLE parcels AS SELECT 22 AS "Weight", 3 AS volume')
        cluster.execute(definitions)
    # A view of 0.5.0 has no bindings.
    (tmp_path / "store/checkpoint").unlink(missing_ok=True)
    [path] = [path for path in (tmp_path / "store/catalog").iterdir() if b"bindings" in path.read_bytes()]
    transaction = decode_document(path.read_bytes())
    for change in transaction["changes"]:
        del change["relation"]["definition"]["bindings"]
    path.write_bytes(encode_document("catalog", transaction, 2))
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
