"""A writer's export changes no table that the writer does not own."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace
from harness.session import raises_sqlstate

TABLE_NAMES = ["fees", "aliased", "rates", "linked"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("state")
    for name in ["exports/finance/fees/year=2026", "exports/target", "exports/shared", "data/rates"]:
        (root / name).mkdir(parents=True)
        pq.write_table(pa.table({"amount": [30]}), root / name / "0.parquet")
    (root / "exports/alias").symlink_to("target")
    (root / "exports/shortcut").symlink_to("finance")
    (root / "data/linked").symlink_to("../exports/shared")
    arguments = [f"--export-location={root}/exports,{root}/data"]
    config = ClusterConfig(root / "data", 1, admin_password="admin-password", coordinator_arguments=arguments)
    with Cluster(config, root) as cluster:
        cluster.execute(f"""CREATE USER loader PASSWORD 'loader-password' ROLE writer;
            CREATE EXTERNAL TABLE fees LOCATION '{root}/exports/finance/fees/year=2026';
            CREATE EXTERNAL TABLE aliased LOCATION '{root}/exports/alias'""")
        yield cluster


@pytest.fixture
def writer(cluster):
    with cluster.connect("loader", password="loader-password") as connection:
        yield connection


@pytest.mark.parametrize(
    "location",
    [
        "exports/finance/fees/year=2026/1.parquet",
        "exports/finance/fees/year=2026/_delta_log/00000000000000000000.json",
        "exports/finance/fees/_spark_metadata/0",
        "exports/finance/_delta_log/0",
        "exports/metadata/version-hint.text",
        "exports/shortcut/fees/year=2026/1.parquet",
        "exports/target/1.parquet",
        "exports/shared/1.parquet",
        "data/rates/1.parquet",
        "data/Rates.parquet",
    ],
)
def test_export_into_another_users_table_is_refused(cluster, writer, location):
    path = cluster.state_directory / location
    with raises_sqlstate("42501", "would change table"):
        writer.execute(f"COPY (SELECT 999::bigint AS amount) TO '{path}' (FORMAT parquet)")
    assert not path.exists()
    for name in TABLE_NAMES:
        assert cluster.fetch_value(f"SELECT sum(amount) FROM {name}") == 30


def test_export_elsewhere_or_into_an_own_table_succeeds(cluster, writer):
    root = cluster.state_directory
    for location in [
        "finance/fees/year=20261/0.parquet",
        "metadata/notes.csv",
        f"{root}/data/new.parquet",
        "own/0.parquet",
    ]:
        writer.execute(f"COPY (SELECT 1 AS amount) TO '{location}'")
    writer.execute(f"CREATE EXTERNAL TABLE own LOCATION '{root}/exports/own'")
    writer.execute("COPY (SELECT 2 AS amount) TO 'own/1.parquet'")
    cluster.execute("COPY (SELECT 4 AS amount) TO 'own/2.parquet'")
    assert cluster.fetch_value("SELECT sum(amount) FROM own") == 7


def test_hung_table_stops_no_export_and_lifts_no_protection(tmp_path):
    require_mount_namespace("/dev/fuse")
    for name in ["mount/archive", "store/exports/fees"]:
        (tmp_path / name).mkdir(parents=True)
        pq.write_table(pa.table({"amount": [30]}), tmp_path / name / "0.parquet")
    arguments = [f"--external-location={tmp_path}/mount"]
    config = ClusterConfig(worker_count=1, admin_password="admin-password", coordinator_arguments=arguments)
    with Cluster(config, tmp_path) as cluster:
        restart_in_namespace(cluster, coordinator := cluster.coordinators[0])
        cluster.execute(f"""CREATE USER loader PASSWORD 'loader-password' ROLE writer;
            CREATE EXTERNAL TABLE archive LOCATION '{tmp_path}/mount/archive';
            CREATE EXTERNAL TABLE fees LOCATION '{tmp_path}/store/exports/fees'""")
        with (
            hang_directory(coordinator, tmp_path / "mount"),
            cluster.connect("loader", password="loader-password") as writer,
        ):
            writer.execute("COPY (SELECT 1 AS amount) TO 'own.parquet'")
            with raises_sqlstate("42501", "would change table"):
                writer.execute("COPY (SELECT 1 AS amount) TO 'fees/1.parquet'")


def test_writers_table_over_an_export_location_stops_no_other_writer(tmp_path):
    with Cluster(ClusterConfig(worker_count=1, admin_password="admin-password"), tmp_path) as cluster:
        statements = {
            "ann": f"CREATE EXTERNAL TABLE everything LOCATION '{tmp_path}/store/exports'",
            "bob": "COPY (SELECT 2 AS amount) TO 'second.parquet'",
        }
        cluster.execute("COPY (SELECT 1 AS amount) TO 'first.parquet'")
        for name, sql in statements.items():
            cluster.execute(f"CREATE USER {name} PASSWORD 'long-password' ROLE writer")
            with cluster.connect(name, password="long-password") as connection:
                connection.execute(sql)
        assert (tmp_path / "store/exports/second.parquet").exists()
