"""Results and exports whose size must affect neither the coordinator's memory nor the time of one request."""

import shutil

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow.csv as csv

from harness.cluster import Cluster, ClusterConfig
from harness.minio import BUCKET
from harness.process import read_peak_rss_bytes
from harness.proxy import Proxy


def test_coordinator_streams_a_result_larger_than_its_memory(data, tmp_path):
    row_count, row_bytes = 300_000, 4_000
    sql = f"SELECT lpad(value::text, {row_bytes}) AS line FROM numbers"
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster, cluster.connect() as connection:
        [coordinator] = cluster.coordinators
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT") as lines:
            assert sum(map(len, lines)) == row_count * (row_bytes + 1)
        url = f"grpc://127.0.0.1:{coordinator.flight_port}"
        with flight_sql.connect(url, autocommit=True) as flight, flight.cursor() as cursor:
            assert sum(batch.num_rows for batch in cursor.execute(sql).fetch_record_batch()) == row_count
        assert read_peak_rss_bytes(coordinator.pid) < row_count * row_bytes / 2
    # pytest keeps its temporary directories.
    shutil.rmtree(tmp_path / "store")


def test_copy_to_a_slow_bucket(data, minio, tmp_path):
    """At 256 KiB in each delay, one 8 MiB part takes longer than any other request may."""
    with Proxy(minio.port, delay_seconds=0.4) as proxy:
        config = ClusterConfig(
            data=data,
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
            coordinator_arguments=[f"--export-location={minio.get_url('slow')}"],
        )
        with Cluster(config, tmp_path) as cluster:
            cluster.execute(
                "COPY (SELECT value, md5(value::text) FROM numbers ORDER BY 1) TO 'all.csv' (HEADER)"
            )
    with minio.filesystem.open_input_stream(f"{BUCKET}/slow/all.csv") as stream:
        assert csv.read_csv(stream)["value"].to_pylist() == list(range(300_000))
