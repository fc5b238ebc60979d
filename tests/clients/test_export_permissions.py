"""A writer's export changes no table that the writer does not own."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import hang_directory, require_mount_namespace, restart_in_namespace, run_in_namespace
from harness.session import raises_sqlstate

TABLE_NAMES = ["fees", "aliased", "rates", "linked"]
LINK_TARGETS = {
    "data/archived/year=2025": "exports/archive",
    "data/archived/year=2024/month=1/0.parquet": "exports/expected.parquet",
    "data/archived/year=2023": "elsewhere",
    "elsewhere/month=1": "exports/chained",
    "elsewhere/cycle": "data/archived",
    "data/archived/_delta_log": "exports/log",
    "data/archived/.skipped": "exports/own",
    "data/archived/state": "",
    "exports/target/.ignored/loop": "exports/target",
    "exports/finance/fees/year=2026/late": "exports/late",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("state")
    for name in ["exports/finance/fees/year=2026", "exports/target", "exports/shared", "data/rates"]:
        (root / name).mkdir(parents=True)
        pq.write_table(pa.table({"amount": [30]}), root / name / "0.parquet")
    (root / "exports/late").mkdir()
    (root / "exports/alias").symlink_to("target")
    (root / "exports/shortcut").symlink_to("finance")
    (root / "data/linked").symlink_to("../exports/shared")
    for link, target in LINK_TARGETS.items():
        (root / link).parent.mkdir(parents=True, exist_ok=True)
        (root / link).symlink_to(root / target)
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
        "exports/archive/2.parquet",
        "exports/expected.parquet",
        "exports/chained/day=1/0.parquet",
        "exports/log/00000000000000000000.json",
        "exports/late/1.parquet",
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


@pytest.mark.parametrize("location", ["exports", "data", "exports/finance/.."])
def test_writer_creates_no_table_over_an_export_location(cluster, writer, location):
    with raises_sqlstate("42501", "all writers share"):
        writer.execute(f"CREATE EXTERNAL TABLE everything LOCATION '{cluster.state_directory}/{location}'")
    writer.execute(f"COPY (SELECT 2 AS amount) TO 'after_{location.count('/')}_{len(location)}.parquet'")


def test_writers_earlier_table_over_an_export_location_is_protected(tmp_path):
    with Cluster(ClusterConfig(worker_count=1, admin_password="admin-password"), tmp_path) as cluster:
        cluster.execute("""COPY (SELECT 1 AS amount) TO 'first.parquet';
            CREATE USER ann PASSWORD 'long-password' ROLE administrator;
            CREATE USER bob PASSWORD 'long-password' ROLE writer""")
        with cluster.connect("ann", password="long-password") as connection:
            connection.execute(f"CREATE EXTERNAL TABLE everything LOCATION '{tmp_path}/store/exports'")
        cluster.execute("ALTER USER ann ROLE writer")
        with (
            cluster.connect("bob", password="long-password") as connection,
            raises_sqlstate("42501", "would change table"),
        ):
            connection.execute("COPY (SELECT 2 AS amount) TO 'second.parquet'")


def test_hung_link_lifts_no_protection_of_the_other_links(tmp_path):
    require_mount_namespace("/dev/fuse")
    for name in ["mount/0", "data/fees", "store/exports/archive"]:
        (tmp_path / name).mkdir(parents=True)
    for year in range(200):
        (tmp_path / f"data/fees/year={year}").symlink_to(tmp_path / f"mount/{year}/rows")
    # These three targets have one parent: the mount point, a link to it, and one into the exports.
    (tmp_path / "to_mount").symlink_to("mount/0")
    (tmp_path / "to_exports").symlink_to("store/exports/archive")
    for year, name in enumerate(["mount", "to_mount", "to_exports"], 2023):
        (tmp_path / f"data/fees/year={year}").symlink_to(tmp_path / name)
    with Cluster(ClusterConfig(tmp_path / "data", 1, admin_password="admin-password"), tmp_path) as cluster:
        restart_in_namespace(cluster, coordinator := cluster.coordinators[0])
        cluster.execute("CREATE USER loader PASSWORD 'loader-password' ROLE writer")
        with (
            hang_directory(coordinator, tmp_path / "mount"),
            cluster.connect("loader", password="loader-password") as writer,
        ):
            writer.execute("COPY (SELECT 1 AS amount) TO 'own.parquet'")
            with raises_sqlstate("42501", "would change table"):
                writer.execute("COPY (SELECT 1 AS amount) TO 'archive/1.parquet'")


def test_missing_mount_of_data_stops_no_export(tmp_path):
    require_mount_namespace()
    (tmp_path / "data").mkdir()
    with Cluster(ClusterConfig(tmp_path / "data", 1, admin_password="admin-password"), tmp_path) as cluster:
        restart_in_namespace(
            cluster, coordinator := cluster.coordinators[0], f"mount -t tmpfs tmpfs {tmp_path}/data"
        )
        cluster.execute("CREATE USER loader PASSWORD 'loader-password' ROLE writer")
        with cluster.connect("loader", password="loader-password") as writer:
            writer.execute("COPY (SELECT 1 AS amount) TO 'before.parquet'")
            run_in_namespace(coordinator, "umount", tmp_path / "data")
            writer.execute("COPY (SELECT 1 AS amount) TO 'after.parquet'")


def test_failed_mount_stops_no_export(tmp_path):
    require_mount_namespace("/dev/fuse")
    for name in ["data/fees", "mount/archive"]:
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "data/fees/year=2020").symlink_to(tmp_path / "mount/archive")
    (tmp_path / "data/fees/year=2021").symlink_to("x" * 300)
    with Cluster(ClusterConfig(tmp_path / "data", 1, admin_password="admin-password"), tmp_path) as cluster:
        restart_in_namespace(cluster, coordinator := cluster.coordinators[0])
        cluster.execute("CREATE USER loader PASSWORD 'loader-password' ROLE writer")
        # The mount's server exits, so each access fails at once.
        with hang_directory(coordinator, tmp_path / "mount"):
            pass
        with cluster.connect("loader", password="loader-password") as writer:
            writer.execute("COPY (SELECT 1 AS amount) TO 'own.parquet'")


def test_link_among_many_directories_is_found(tmp_path):
    for index in range(1000):
        (tmp_path / f"data/fees/day={index // 300}/depot={index}").mkdir(parents=True)
    for index in [0, 500, 999]:
        (tmp_path / f"data/fees/day={index // 300}/depot={index}/late").symlink_to(
            tmp_path / f"store/exports/{index}"
        )
    with Cluster(ClusterConfig(tmp_path / "data", 1, admin_password="admin-password"), tmp_path) as cluster:
        cluster.execute("CREATE USER loader PASSWORD 'loader-password' ROLE writer")
        with cluster.connect("loader", password="loader-password") as writer:
            for index in [0, 500, 999]:
                with raises_sqlstate("42501", "would change table"):
                    writer.execute(f"COPY (SELECT 1 AS amount) TO '{index}/0.parquet'")
