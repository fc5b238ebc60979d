"""Neither SQL nor a configured directory reaches the store's own objects."""

import shutil
from contextlib import closing

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig, Coordinator
from harness.process import wait_until
from harness.session import raises_sqlstate

NEXT_VERSION = f"catalog/{1:020}"


def test_location_that_contains_the_store_does_not_expose_it(store, tmp_path):
    config = ClusterConfig(
        worker_count=1,
        store=f"{store.url}/state/plimsoll",
        environment=store.environment,
        coordinator_arguments=[f"--export-location={store.url}"],
    )
    with Cluster(config, tmp_path) as cluster:
        for key in [
            NEXT_VERSION,
            "catalog",
            "checkpoint",
            "activity/x",
            "tables/x/y.parquet",
            "new/x",
            "exports",
        ]:
            for location in [f"state/plimsoll/{key}", f"{config.store}/{key}"]:
                with raises_sqlstate("42501", "--store"):
                    cluster.execute(f"COPY (SELECT 1) TO '{location}' (FORMAT csv)")
        for alias in ["plimsoll/exports/..", "x/../plimsoll", "./plimsoll", "/plimsoll/", "plim\tsoll"]:
            with pytest.raises((psycopg.errors.InsufficientPrivilege, psycopg.errors.InvalidParameterValue)):
                cluster.execute(f"COPY (SELECT 1) TO 'state/{alias}/{NEXT_VERSION}' (FORMAT csv)")
        cluster.execute("CREATE TABLE private AS SELECT 1 AS n")
        for location in ["state", "state/plimsoll", "state/plimsoll/tables", store.url]:
            with raises_sqlstate("42501", "--store"):
                cluster.execute(f"CREATE EXTERNAL TABLE exposed LOCATION '{location}'")
        for location in ["state/plimsoll/exports/a.parquet", "state/plimsoll-2/catalog/a.parquet"]:
            cluster.execute(f"COPY private TO '{location}'")
            cluster.execute(f"CREATE OR REPLACE EXTERNAL TABLE exported LOCATION '{location}'")
            assert cluster.fetch_value("TABLE exported") == 1


def test_symbolic_links_do_not_lead_into_the_store(data, tmp_path):
    output, store = tmp_path / "output", tmp_path / "store"
    for directory in [output / "large_disk", store / "exports"]:
        directory.mkdir(parents=True)
    shutil.copy(data / "shipments.parquet", output)
    links = {
        tmp_path / "store_link": store,
        store / "tables": output / "large_disk",
        store / "exports/parent": "..",
        output / "alias": "../store",
        output / "dangling": "../store/catalog",
    }
    for link, target in links.items():
        link.symlink_to(target)
    arguments = [f"--export-location={output},{store}/exports"]
    config = ClusterConfig(output, 1, store=tmp_path / "store_link", coordinator_arguments=arguments)
    with Cluster(config, tmp_path) as cluster:
        for location in [f"alias/{NEXT_VERSION}", "dangling/x", "large_disk/x", f"{store}/exports/parent/x"]:
            with raises_sqlstate("42501"):
                cluster.execute(f"COPY (SELECT 1) TO '{location}' (FORMAT csv)")
        cluster.execute("CREATE TABLE private AS TABLE shipments")
        for name in ["alias", "large_disk"]:
            with raises_sqlstate("42501", "--store"):
                cluster.execute(f"TABLE {name}")
        assert cluster.fetch_value("SELECT count(*) FROM private") == 2


@pytest.mark.parametrize(
    "argument",
    [
        "--data={store}",
        "--data={store}/tables",
        "--external-location={store}/results/",
        "--export-location={store}",
        "--export-location={store}/catalog",
        "--export-location={store}/exports-2",
    ],
)
def test_coordinator_refuses_a_location_in_the_store(store, tmp_path, argument):
    argument = argument.format(store=store.url)
    config = ClusterConfig(store=store.url, environment=store.environment, coordinator_arguments=[argument])
    with closing(Coordinator(config, tmp_path, 0)) as coordinator:
        assert coordinator.popen.wait(15) != 0
        assert f"{argument.replace('=', ' ')} is a part of --store" in coordinator.read_log()


def test_worker_refuses_a_spill_directory_that_the_store_uses(tmp_path):
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        (tmp_path / "spill").symlink_to("store/results")
        worker = cluster.add_worker()
        wait_until(lambda: "is a part of --store" in worker.read_log(), "the worker names the overlap", 10)
        assert cluster.list_worker_pids() == []


def test_store_may_share_its_directory_with_data_and_spill_files(data, tmp_path):
    shutil.copytree(data, tmp_path / "data")
    with Cluster(ClusterConfig(tmp_path / "data", 1, store=tmp_path), tmp_path) as cluster:
        assert cluster.fetch_value("SELECT sum(id) FROM shipments") == 3


@pytest.mark.parametrize("pattern", ["tables", "tables/*", "tables/*/*.parquet"])
def test_link_below_a_table_does_not_lead_into_the_store(tmp_path, pattern):
    (directory := tmp_path / "data/linked/nested").mkdir(parents=True)
    with Cluster(ClusterConfig(tmp_path / "data", 1), tmp_path) as cluster:
        cluster.execute("CREATE TABLE private AS SELECT 1 AS n; COPY (SELECT 2 AS n) TO 'public.parquet'")
        (directory / "public.parquet").symlink_to(tmp_path / "store/exports/public.parquet")
        (directory / ".hidden").symlink_to(tmp_path / "store")
        assert cluster.fetch_rows("TABLE linked") == [(2,)]
        (directory / "private.parquet").symlink_to(next((tmp_path / "store").glob(pattern)))
        with raises_sqlstate("42501", "--store"):
            cluster.execute("TABLE linked")


def test_table_over_exports_follows_a_store_that_has_two_names(tmp_path):
    (tmp_path / "exports").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "exports")
    store_directory = tmp_path / "exports/store"
    with Cluster(ClusterConfig(worker_count=1, store=tmp_path / "link/store"), tmp_path / "first") as cluster:
        cluster.execute("COPY (SELECT 1 AS id) TO 'items/a.parquet'")
        cluster.execute(f"CREATE EXTERNAL TABLE items LOCATION '{store_directory}/exports/items'")
    shutil.copytree(store_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("probe"))
    with Cluster(ClusterConfig(worker_count=1, store=tmp_path / "backup"), tmp_path / "second") as cluster:
        assert cluster.fetch_rows("TABLE items") == [(1,)]
