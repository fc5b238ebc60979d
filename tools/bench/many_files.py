"""Times queries on a partitioned table of many small files, in a directory or on S3."""

import argparse
import io
import statistics
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster, ClusterConfig
from harness.minio import BUCKET, Minio
from harness.process import read_peak_rss_bytes
from harness.proxy import Proxy

ROWS_PER_FILE = 100


def build_file() -> bytes:
    content = io.BytesIO()
    pq.write_table(pa.table({f"value_{index}": range(ROWS_PER_FILE) for index in range(5)}), content)
    return content.getvalue()


def list_file_names(partition_count: int, files_per_partition: int) -> Iterator[str]:
    for depot, index in product(range(partition_count), range(files_per_partition)):
        yield f"data/events/depot={depot}/part-{index:05}.parquet"


def write_copies(content: bytes, paths: Iterable[Path]) -> None:
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def write_objects(minio: Minio, bucket_directory: Path, content: bytes, names: Iterable[str]) -> None:
    """MinIO keeps a small object in one file, which is far faster to copy than to upload again."""
    with minio.filesystem.open_output_stream(f"{BUCKET}/template") as stream:
        stream.write(content)
    stored_object = (bucket_directory / "template/xl.meta").read_bytes()
    write_copies(stored_object, (bucket_directory / name / "xl.meta" for name in names))


def time_query(cluster: Cluster, name: str, condition: str, file_count: int) -> None:
    start_time = time.monotonic()
    total = cluster.fetch_value(f"SELECT sum(value_0) FROM events WHERE {condition}")
    seconds = time.monotonic() - start_time
    if total != file_count * sum(range(ROWS_PER_FILE)):
        raise SystemExit(f"{name}: the sum {total} is wrong")
    peak_mb = read_peak_rss_bytes(cluster.coordinators[0].pid) / 1e6
    print(f"{name:24} {seconds:7.2f} s, coordinator's peak {peak_mb:4.0f} MB", flush=True)


def time_statement(cluster: Cluster, sql: str) -> float:
    with cluster.connect() as connection:
        start_time = time.monotonic()
        connection.execute(sql)
        return time.monotonic() - start_time


def time_plans(cluster: Cluster, plan_count: int) -> None:
    plan_sql, lookup_sql = (
        "EXPLAIN SELECT sum(value_0) FROM events",
        "SELECT sum(value_0) FROM events WHERE depot = 7",
    )
    for name, sql in [("one partition, median", lookup_sql), ("one plan, median", plan_sql)]:
        print(
            f"{name:24} {statistics.median(time_statement(cluster, sql) for _ in range(5)):7.3f} s",
            flush=True,
        )
    with ThreadPoolExecutor(plan_count) as executor:
        plans = [executor.submit(time_statement, cluster, plan_sql) for _ in range(plan_count)]
        lookup_seconds = [time_statement(cluster, lookup_sql)]
        while not all(plan.done() for plan in plans):
            lookup_seconds.append(time_statement(cluster, lookup_sql))
    print(f"{f'slowest of {plan_count} plans':24} {max(plan.result() for plan in plans):7.3f} s")
    print(f"{'one partition meanwhile':24} {max(lookup_seconds):7.3f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partitions", type=int, default=3000)
    parser.add_argument("--files-per-partition", type=int, default=100)
    parser.add_argument("--s3-latency-ms", type=float, help="use MinIO, with this delay on every request")
    parser.add_argument("--skip-full-scan", action="store_true")
    parser.add_argument("--concurrent-plans", type=int, default=31)
    parser.add_argument(
        "--link-partitions", action="store_true", help="make each local partition a symbolic link"
    )
    options = parser.parse_args()
    partition_count, files_per_partition = options.partitions, options.files_per_partition
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        names = list_file_names(partition_count, files_per_partition)
        if options.s3_latency_ms is None:
            write_copies(build_file(), (directory / name for name in names))
            if options.link_partitions:
                (directory / "data/events").rename(directory / "targets")
                (directory / "data/events").mkdir()
                for target in (directory / "targets").iterdir():
                    (directory / "data/events" / target.name).symlink_to(target)
            config = ClusterConfig(data=directory / "data", worker_count=4)
        else:
            minio = stack.enter_context(Minio(directory / "minio"))
            write_objects(minio, directory / "minio/objects" / BUCKET, build_file(), names)
            proxy = stack.enter_context(Proxy(minio.port, options.s3_latency_ms / 1000))
            environment = minio.client_environment | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
            config = ClusterConfig(data=minio.get_url("data"), worker_count=4, environment=environment)
        cluster = stack.enter_context(Cluster(config, directory / "state"))
        time_query(cluster, "one partition, cold", "depot = 7", files_per_partition)
        time_query(cluster, "one partition, warm", "depot = 7", files_per_partition)
        time_query(cluster, "another partition", "depot = 8", files_per_partition)
        time_plans(cluster, options.concurrent_plans)
        if not options.skip_full_scan:
            time_query(cluster, "all partitions", "true", partition_count * files_per_partition)
        cluster.check_memory_cap()


if __name__ == "__main__":
    main()
