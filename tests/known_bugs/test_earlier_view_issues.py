"""Views of 0.5.0, which have no record of the columns that they read."""

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.cluster import Cluster, ClusterConfig
from harness.store_documents import remove_bindings

pytestmark = deterministic_issue


def test_earlier_view_keeps_its_meaning_beside_an_evolved_source(tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"price": [500], "weight": [5]}), data / "archive.parquet")
    with Cluster(ClusterConfig(data, 1), tmp_path) as cluster, cluster.connect() as connection:
        cluster.execute("CREATE TABLE recent AS SELECT 100::bigint AS price, 1::bigint AS weight")
        cluster.execute("CREATE VIEW parcels AS SELECT * FROM archive UNION ALL SELECT * FROM recent")
        remove_bindings(tmp_path / "store")
        assert cluster.fetch_value("SELECT sum(price) FROM parcels") == 600
        pq.write_table(pa.table({"price": [500], "weight": [5], "depot": [7]}), data / "archive.parquet")
        sql = "CREATE OR REPLACE TABLE recent AS SELECT 7::bigint AS depot, * FROM recent"
        fetch_rows_or_sqlstate(connection, sql)
        outcome = fetch_rows_or_sqlstate(connection, "SELECT sum(price) FROM parcels")
        if not isinstance(outcome, str):
            check_equal(outcome, [(600,)])


def test_earlier_view_follows_its_moved_table(tmp_path):
    lake = tmp_path / "lake"
    (lake / "first").mkdir(parents=True)
    pq.write_table(pa.table({"price": [500], "weight": [5]}), lake / "first/0.parquet")
    config = ClusterConfig(worker_count=1, coordinator_arguments=[f"--external-location={lake}"])
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        cluster.execute(f"CREATE EXTERNAL TABLE fees LOCATION '{lake}/first'")
        cluster.execute("CREATE VIEW report AS SELECT sum(price) FROM fees")
        remove_bindings(tmp_path / "store")
        assert cluster.fetch_value("TABLE report") == 500
        (lake / "first").rename(lake / "second")
        connection.execute(f"CREATE OR REPLACE EXTERNAL TABLE fees LOCATION '{lake}/second'")
        check_equal(fetch_rows_or_sqlstate(connection, "TABLE report"), [(500,)])
