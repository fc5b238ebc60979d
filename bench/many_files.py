"""Times queries on a partitioned table of many small files, in a directory or on S3."""

import argparse
import io
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from harness.cluster import Cluster, ClusterConfig
from harness.minio import BUCKET, Minio
from harness.process import read_peak_rss_bytes
from harness.proxy import Proxy

ROWS_PER_FILE = 100


def write_table(filesystem: fs.FileSystem, root: str, partition_count: int, files_per_partition: int) -> None:
    content = io.BytesIO()
    pq.write_table(pa.table({f"value_{index}": range(ROWS_PER_FILE) for index in range(5)}), content)

    def write_partition(depot: int) -> None:
        directory = f"{root}/events/depot={depot}"
        if isinstance(filesystem, fs.LocalFileSystem):
            filesystem.create_dir(directory)
        for index in range(files_per_partition):
            with filesystem.open_output_stream(f"{directory}/part-{index:05}.parquet") as stream:
                stream.write(content.getvalue())

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(write_partition, range(partition_count)))


def time_query(cluster: Cluster, name: str, condition: str, file_count: int) -> None:
    start_time = time.monotonic()
    total = cluster.fetch_value(f"SELECT sum(value_0) FROM events WHERE {condition}")
    seconds = time.monotonic() - start_time
    if total != file_count * sum(range(ROWS_PER_FILE)):
        raise SystemExit(f"{name}: the sum {total} is wrong")
    peak_mb = read_peak_rss_bytes(cluster.coordinators[0].pid) / 1e6
    print(f"{name:24} {seconds:7.2f} s, coordinator's peak {peak_mb:4.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partitions", type=int, default=3000)
    parser.add_argument("--files-per-partition", type=int, default=100)
    parser.add_argument("--s3-latency-ms", type=float, help="use MinIO, with this delay on every request")
    options = parser.parse_args()
    partition_count, files_per_partition = options.partitions, options.files_per_partition
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if options.s3_latency_ms is None:
            write_table(fs.LocalFileSystem(), f"{directory}/data", partition_count, files_per_partition)
            config = ClusterConfig(data=directory / "data", worker_count=4)
        else:
            minio = stack.enter_context(Minio(directory / "minio"))
            write_table(minio.filesystem, f"{BUCKET}/data", partition_count, files_per_partition)
            proxy = stack.enter_context(Proxy(minio.port, options.s3_latency_ms / 1000))
            environment = minio.client_environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
            config = ClusterConfig(data=minio.get_url("data"), worker_count=4, environment=environment)
        cluster = stack.enter_context(Cluster(config, directory / "state"))
        time_query(cluster, "one partition, cold", "depot = 7", files_per_partition)
        time_query(cluster, "one partition, warm", "depot = 7", files_per_partition)
        time_query(cluster, "another partition", "depot = 8", files_per_partition)
        time_query(cluster, "all partitions", "true", partition_count * files_per_partition)
        cluster.check_memory_cap()


if __name__ == "__main__":
    main()
