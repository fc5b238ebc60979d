"""False errors of writes to Delta tables."""

import pyarrow as pa
from deltalake import write_deltalake
from known_issues import check_equal, deterministic_issue, fetch_rows_or_sqlstate

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate


def start_cluster(directory, writable_name="data", **options):
    for name in ["data", writable_name]:
        (directory / name).mkdir(exist_ok=True)
    arguments = [f"--writable-location={directory / writable_name}"]
    config = ClusterConfig(directory / "data", 1, coordinator_arguments=arguments, **options)
    return Cluster(config, directory / "state")


@deterministic_issue
def test_failed_creation_in_data_can_be_repeated(tmp_path):
    creation = "CREATE TABLE t WITH (format = 'DELTA', location = 't') AS"
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        with raises_sqlstate("22012"):
            connection.execute(f"{creation} SELECT 1 / (i - 5) AS id FROM generate_series(1, 9) AS s (i)")
        check_equal(fetch_rows_or_sqlstate(connection, f"{creation} SELECT 1 AS id"), None)


@deterministic_issue
def test_untyped_field_of_a_row_gets_the_type_of_its_column(tmp_path):
    write_deltalake(tmp_path / "data/t", pa.table({"item": [{"size": 1, "weight": 2}]}))
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("INSERT INTO t VALUES (ROW(3, NULL::bigint))")
        check_equal(fetch_rows_or_sqlstate(connection, "INSERT INTO t VALUES (ROW(3, NULL))"), None)


@deterministic_issue
def test_later_table_of_another_writer_does_not_block_the_owner(tmp_path):
    with start_cluster(tmp_path, "lake", admin_password="password") as cluster:
        for user in ["ada", "bob"]:
            cluster.execute(f"CREATE USER {user} PASSWORD 'password' ROLE writer")
        with (
            cluster.connect("ada", password="password") as ada,
            cluster.connect("bob", password="password") as bob,
        ):
            ada.execute("CREATE TABLE t (id integer) WITH (format = 'DELTA', location = 'marts/t')")
            ada.execute("INSERT INTO t VALUES (1)")
            bob.execute(f"CREATE EXTERNAL TABLE alias LOCATION '{tmp_path}/lake/marts/t'")
            check_equal(fetch_rows_or_sqlstate(ada, "INSERT INTO t VALUES (2)"), None)
