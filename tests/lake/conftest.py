"""Each test has one table of `--data`, in a directory and on S3."""

import itertools
import os
import sys
import warnings
from pathlib import Path

import pytest
from pyiceberg.catalog.sql import SqlCatalog

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog, LakeTable
from harness.session import Store

TABLE_NUMBERS = itertools.count()


@pytest.fixture(scope="module", params=["directory", "s3"])
def data(request, tmp_path_factory):
    minio = request.getfixturevalue("minio") if request.param == "s3" else None
    return Store.create(tmp_path_factory.mktemp("data"), minio)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    # pyiceberg writes no version hint.
    environment = {**data.environment, "PLIMSOLL_ALLOW_ICEBERG_VERSION_GUESS": "true"}
    config = ClusterConfig(data=data.url, environment=environment)
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.fixture
def table(data, cluster, tmp_path):
    parent = tmp_path if data.url.startswith("s3://") else Path(data.url)
    return LakeTable(parent / f"table_{next(TABLE_NUMBERS)}", data, cluster)


@pytest.fixture
def log(table):
    return DeltaLog(table.directory)


@pytest.fixture
def catalog(tmp_path):
    with SqlCatalog(
        "test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}/warehouse"
    ) as catalog:
        catalog.create_namespace("sales")
        yield catalog


@pytest.fixture
def create_iceberg(catalog, table):
    """A function that creates `table` with pyiceberg, from `rows` and the names of partition columns."""

    def create(rows, *partition_columns):
        writer = catalog.create_table("sales.t", rows.schema, location=f"file://{table.directory}")
        for name in partition_columns:
            writer.update_spec().add_identity(name).commit()
        writer.append(rows)
        return writer

    return create


@pytest.fixture(scope="module")
def sail():
    """A Spark Connect session of Sail, which writes deletion vectors and equality deletes."""
    with (
        pytest.MonkeyPatch.context() as patch,
        warnings.catch_warnings(action="ignore", category=FutureWarning),
    ):
        from pysail.spark import SparkConnectServer
        from pyspark.sql import SparkSession

        patch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
        # Under pytest, the client searches for a Spark installation, which it does not use.
        patch.setenv("SPARK_HOME", os.devnull)
        patch.setenv("RUST_LOG", "error")
        server = SparkConnectServer(ip="127.0.0.1")
        server.start()
        session = SparkSession.builder.remote(f"sc://127.0.0.1:{server.listening_address[1]}").create()
    yield session
    session.stop()
    server.stop()
