"""The queries that wait for one read of a table's log fail with it, and not one after another."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from harness.cluster import Cluster, ClusterConfig
from harness.lake import DeltaLog
from harness.proxy import HoldingProxy
from harness.session import raises_sqlstate

QUERY_COUNT = 5
ROWS = pa.table({"id": [1, 2, 3]})


def write_manifest_list(directory, catalog):
    writer = catalog.create_table("sales.orders", ROWS.schema, location=f"file://{directory}")
    writer.append(ROWS)
    (directory / "metadata/version-hint.text").write_text(Path(writer.metadata_location).name)
    return ".avro"


def write_checkpoint(directory, _):
    write_deltalake(directory, ROWS)
    DeltaTable(directory).create_checkpoint()
    return ".checkpoint.parquet"


def write_deletion_vector(directory, _):
    log = DeltaLog(directory)
    log.commit_schema({"id": "long"})
    log.commit_actions(action := log.write_file("0.parquet", ROWS))
    log.delete_rows(action, [1])
    return ".bin"


@pytest.mark.parametrize("write_table", [write_manifest_list, write_checkpoint, write_deletion_vector])
def test_queries_share_the_failure_of_a_hung_read(minio, catalog, tmp_path, write_table):
    suffix = write_table(tmp_path / "data/orders", catalog)
    data = minio.upload_directory(tmp_path / "data", write_table.__name__.replace("_", "-"))
    with HoldingProxy(minio.port, f"{suffix} HTTP".encode()) as proxy:
        environment = minio.client_environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        with Cluster(
            ClusterConfig(data, environment=environment, worker_count=1), tmp_path / "state"
        ) as cluster:
            # This reads the table's version, but not its files.
            proxy.heal()
            cluster.execute("DESCRIBE orders")
            proxy.cut(from_target=False)

            def measure_failure(_):
                start_time = time.monotonic()
                with raises_sqlstate("58030"):
                    cluster.fetch_rows("SELECT sum(id) FROM orders")
                return time.monotonic() - start_time

            with ThreadPoolExecutor(QUERY_COUNT) as executor:
                assert max(executor.map(measure_failure, range(QUERY_COUNT))) < 60
