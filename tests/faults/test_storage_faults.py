"""One worker's fault in its access to storage reaches no client, and a slow or hung storage is told apart."""

import math
import os
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mounts import (
    hang_directory,
    replace_with_file,
    require_mount_namespace,
    restart_in_namespace,
    run_in_namespace,
)
from harness.process import wait_until
from harness.proxy import Proxy, add_worker_with_s3_proxy, forward_bytes, start_thread
from harness.reference import connect_duckdb
from harness.session import raises_sqlstate, run_in_background

# Every worker scans, and writes a part.
WIDE_SQL = "SELECT parcel_id, count(*) FROM scan_events GROUP BY 1"
WEIGHTS_SQL = "SELECT pid, weight > 0 FROM system.workers WHERE state = 'active'"


@pytest.fixture(scope="module")
def data(generate_freight):
    return generate_freight(0.0005)


@pytest.fixture
def s3_config(data, minio, tmp_path):
    return ClusterConfig(data=data, store=minio.get_url(tmp_path.name), environment=minio.client_environment)


def check_fault_is_hidden(cluster, data, reason, sql=WIDE_SQL):
    """Run `sql` until it meets the fault. It must then give the row count of DuckDB."""
    retry_sql = "SELECT attempt_count, retry_reason FROM system.queries WHERE attempt_count > 1"
    expected_row_count = len(connect_duckdb(data).execute(WIDE_SQL).fetchall())
    with cluster.connect() as connection:

        def run_statement():
            connection.execute("DROP TABLE IF EXISTS totals")
            assert connection.execute(sql).rowcount == expected_row_count
            return cluster.fetch_rows(retry_sql)

        [(attempt_count, retry_reason)] = wait_until(run_statement, "a query meets the fault", 60)
    assert (attempt_count, reason in retry_reason) == (2, True), retry_reason


def list_staged_files(cluster, workers):
    """Return descriptors that pin the files that `workers` have open in their spill directories."""
    descriptors = []
    for path in (path for worker in workers for path in Path(f"/proc/{worker.pid}/fd").iterdir()):
        with suppress(OSError):
            descriptors.append(os.open(path, os.O_PATH))
            if not os.readlink(f"/proc/self/fd/{descriptors[-1]}").startswith(
                f"{cluster.state_directory}/spill/"
            ):
                os.close(descriptors.pop())
    return descriptors


def count_staged_files(cluster):
    return len([os.close(descriptor) for descriptor in list_staged_files(cluster, cluster.workers)])


@pytest.mark.parametrize("sql", [WIDE_SQL, f"CREATE TABLE totals AS {WIDE_SQL}"], ids=["result", "table"])
def test_failing_staging_disk_restarts_without_its_worker(s3_config, data, tmp_path, sql):
    with Cluster(s3_config, tmp_path) as cluster:
        replace_with_file(tmp_path / "spill/worker-0")
        check_fault_is_hidden(cluster, data, "cannot stage", sql)


@pytest.mark.parametrize("use", ["spilling", "staging"])
def test_removed_spill_directory_is_created_again(s3_config, data, tmp_path, use):
    config = replace(s3_config, worker_count=1, worker_arguments=["--spill-quota=1GB"])
    if use == "spilling":
        config = ClusterConfig(data, 1, worker_arguments=["--spill-quota=1GB", "--refusal-probability=1"])
    expected_row_count = len(connect_duckdb(data).execute(WIDE_SQL).fetchall())
    with Cluster(config, tmp_path) as cluster:
        # A disk that is mounted late hides the directory likewise.
        shutil.rmtree(tmp_path / "spill")
        assert len(cluster.fetch_rows(WIDE_SQL)) == expected_row_count
        assert cluster.fetch_value("SELECT attempt_count FROM system.queries") == 1
        assert (tmp_path / "spill/worker-0").is_dir()


def test_damaged_staged_part_is_not_published(s3_config, tmp_path):
    with Cluster(s3_config, tmp_path) as cluster, cluster.connect() as connection:

        def damage_part():
            is_damaged = False
            for descriptor in list_staged_files(cluster, cluster.workers[:1]):
                # A part is uploaded only when it has 8 MiB, or the query ends.
                if 4096 < os.fstat(descriptor).st_size < 4 << 20:
                    with open(f"/proc/self/fd/{descriptor}", "r+b", buffering=0) as file:
                        is_damaged = os.pwrite(file.fileno(), b"damage", 4000)
                os.close(descriptor)
            return is_damaged

        def run_with_damage():
            with run_in_background(connection, "SELECT md5(parcel_id::text) FROM scan_events") as (_, future):
                while not future.done() and not damage_part():
                    pass
                assert future.result(60).rowcount == 3_000_000
            return cluster.fetch_rows(
                "SELECT 1 FROM system.queries WHERE retry_reason LIKE '%checksum mismatch'"
            )

        wait_until(run_with_damage, "a staged part is damaged", 60)


def test_worker_that_cannot_reach_the_store_is_left_out(s3_config, minio, tmp_path):
    with Cluster(s3_config, tmp_path) as cluster, socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{refusing.getsockname()[1]}"
        cluster.wait_for_workers([cluster.add_worker(environment={"AWS_ENDPOINT": endpoint})])
        # Their uploads queue on that worker, and must not each wait for their own timeout.
        with ExitStack() as stack:
            futures = []
            for index in range(10):
                connection = stack.enter_context(cluster.connect(f"user{index}", options="-csharing=off"))
                sql = f"EXPLAIN ANALYZE {WIDE_SQL} HAVING parcel_id % 10 = {index}"
                futures.append(stack.enter_context(run_in_background(connection, sql))[1])
            retry_sql = "SELECT 1 FROM system.queries WHERE retry_reason IS NOT NULL"
            wait_until(lambda: cluster.fetch_rows(retry_sql), "a query is retried", 60)
            assert [future.exception(60) for future in futures] == [None] * 10


@pytest.mark.parametrize("location", ["data", "store"])
def test_worker_with_stale_credentials_is_left_out(data, minio, tmp_path, location):
    url = minio.upload_directory(data, "data") if location == "data" else minio.get_url(tmp_path.name)
    config = ClusterConfig(**{"data": data, location: url}, environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        cluster.wait_for_workers([cluster.add_worker(environment={"AWS_SECRET_ACCESS_KEY": "stale"})])
        check_fault_is_hidden(cluster, data, "403")


def test_worker_without_credentials_is_left_out(data, minio, tmp_path):
    config = ClusterConfig(data=minio.upload_directory(data, "data"), environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster:
        worker = cluster.workers[0]
        worker.kill()
        worker.command[:0] = ["env", "--unset=AWS_ACCESS_KEY_ID", "--unset=AWS_SECRET_ACCESS_KEY"]
        worker.start()
        cluster.wait_for_workers([worker])
        check_fault_is_hidden(cluster, data, "no S3 credentials")


@pytest.mark.parametrize("sql", [WIDE_SQL, f"CREATE TABLE totals AS {WIDE_SQL}"], ids=["result", "table"])
def test_worker_that_reaches_a_copy_of_the_store_is_left_out(data, tmp_path, sql):
    require_mount_namespace()
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster:
        (tmp_path / "copy").mkdir()
        shutil.copy2(tmp_path / "store/format", tmp_path / "copy")
        restart_in_namespace(cluster, cluster.workers[0], f"mount --bind {tmp_path}/copy {tmp_path}/store")
        check_fault_is_hidden(cluster, data, "the same store", sql)


class ReplacingProxy(Proxy):
    """Answers `remaining_count` reads of Parquet files as if the file had been replaced."""

    remaining_count = 1

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"GET ") and b".parquet HTTP/" in data and self.remaining_count:
                    self.remaining_count -= 1
                    client.sendall(b"HTTP/1.1 412 Precondition Failed\r\nContent-Length: 0\r\n\r\n")
                else:
                    target.sendall(data)


def test_replaced_file_fails_no_query_of_column_metadata(minio, tmp_path):
    (tmp_path / "data/numbers").mkdir(parents=True)
    pq.write_table(pa.table({"value": [1]}), tmp_path / "data/numbers/0.parquet")
    with ReplacingProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        data_url = minio.upload_directory(tmp_path / "data", tmp_path.name)
        with Cluster(ClusterConfig(data_url, 0, environment=environment), tmp_path) as cluster:
            sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 'numbers'"
            assert (cluster.fetch_rows(sql), proxy.remaining_count) == ([("value",)], 0)


@pytest.mark.parametrize("denied_index", [0, 1])
def test_replaced_file_is_reported_although_one_worker_is_denied(data, minio, tmp_path, denied_index):
    config = ClusterConfig(minio.upload_directory(data, "data"), 0, environment=minio.client_environment)
    with ReplacingProxy(minio.port) as proxy, Cluster(config, tmp_path) as cluster:
        proxy.remaining_count = math.inf
        environments = [{"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}]
        environments.insert(denied_index, {"AWS_SECRET_ACCESS_KEY": "incorrect"})
        for environment in environments:
            cluster.wait_for_workers([cluster.add_worker(environment=environment)])
        for _ in range(2):
            with raises_sqlstate("40001", "was replaced"):
                cluster.execute(WIDE_SQL)


@pytest.mark.parametrize(("location", "reason"), [("data", "was removed"), ("store", "is it mounted")])
def test_worker_without_a_mount_is_left_out(data, tmp_path, location, reason):
    require_mount_namespace()
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster:
        worker, directory = cluster.workers[0], data if location == "data" else tmp_path / "store"
        worker.kill()
        script = 'mount -t tmpfs empty "$0" && exec "$@"'
        worker.command[:0] = ["unshare", "--mount", "sh", "-c", script, str(directory)]
        worker.start()
        cluster.wait_for_workers([worker])
        check_fault_is_hidden(cluster, data, reason)


def test_two_workers_without_the_tables_fail_no_query(data, tmp_path):
    require_mount_namespace()
    with Cluster(ClusterConfig(data, 4, 1), tmp_path) as cluster:
        for worker in cluster.workers[:2]:
            worker.kill()
            script = 'mount -t tmpfs empty "$0" && exec "$@"'
            worker.command[:0] = ["unshare", "--mount", "sh", "-c", script, str(data)]
            worker.start()
        cluster.wait_for_workers(cluster.workers)
        with cluster.connect(options="-cpartition_cache=off") as connection:
            assert connection.execute(WIDE_SQL).rowcount == len(
                connect_duckdb(data).execute(WIDE_SQL).fetchall()
            )


def test_fault_of_the_storage_itself_leaves_no_worker_out(tmp_path):
    path = tmp_path / "data/numbers.parquet"
    path.parent.mkdir()
    pq.write_table(pa.table({"value": range(100_000)}), path, write_page_checksum=True)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", 4000)
    with Cluster(ClusterConfig(data=path.parent, worker_count=4), tmp_path) as cluster:
        with raises_sqlstate("XX001", "numbers.parquet"):
            cluster.fetch_rows("SELECT sum(value) FROM numbers")
        assert dict(cluster.fetch_rows(WEIGHTS_SQL)) == {worker.pid: True for worker in cluster.workers}
        assert cluster.fetch_value("SELECT max(attempt_count) FROM system.queries") == 2


def test_cancellation_ends_waits_for_a_hung_bucket(data, minio, tmp_path):
    store, environment = minio.get_url(tmp_path.name), minio.client_environment
    config = ClusterConfig(data, 0, 8, 500_000_000, store=store, environment=environment)
    with Cluster(config, tmp_path) as cluster, add_worker_with_s3_proxy(cluster, minio.port) as proxy:
        proxy.cut()
        with ExitStack() as stack:
            for index in range(6):
                connection = stack.enter_context(cluster.connect(f"user{index}", options="-csharing=off"))
                sql = f"SELECT parcel_id + {index} FROM parcels"
                stack.enter_context(run_in_background(connection, sql))
            wait_until(lambda: count_staged_files(cluster) >= 4, "uploads wait for each other")
        wait_until(lambda: count_staged_files(cluster) == 0, "the staged parts are released", 30)
        cluster.wait_until_released()


def test_cancellation_ends_a_scan_that_waits_for_a_slow_bucket(data, minio, tmp_path):
    config = ClusterConfig(minio.upload_directory(data, "data"), 0, environment=minio.client_environment)
    with Cluster(config, tmp_path) as cluster, add_worker_with_s3_proxy(cluster, minio.port) as proxy:
        proxy.reply_rate = 1000
        with cluster.connect() as connection, run_in_background(connection, WIDE_SQL):
            wait_until(lambda: proxy.connection_count, "the worker requests a block")
            wait_until(
                lambda: cluster.fetch_value("SELECT reserved_bytes FROM system.workers"), "it reports memory"
            )
        cluster.wait_until_released()


def test_slow_link_fails_no_transfer(minio, tmp_path):
    """Each statement has a request that takes over 20 s. They run at once, since they only wait."""
    pq.write_table(pa.table({"value": range(400_000)}), tmp_path / "numbers.parquet")
    wide = pa.table({f"c{index}": range(2000) for index in range(100)})
    (tmp_path / "wide").mkdir()
    pq.write_table(wide, tmp_path / "wide/wide.parquet", row_group_size=10)
    wide_url = minio.upload_directory(tmp_path / "wide", "wide")
    (tmp_path / "data").mkdir()
    (tmp_path / "numbers.parquet").rename(tmp_path / "data/numbers.parquet")

    def count_rows(name, sql, rate_name, rate):
        with Proxy(minio.port) as proxy:
            setattr(proxy, rate_name, rate)
            config = ClusterConfig(
                data=wide_url if name == "footer" else tmp_path / "data",
                store=minio.get_url(f"slow_{name}") if name in ("read", "write") else None,
                worker_count=1,
                coordinator_arguments=[f"--export-location={minio.get_url('slow_exports')}"],
                environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
            )
            with Cluster(config, tmp_path / name) as cluster, cluster.connect() as connection:
                row_count = connection.execute(sql).rowcount
                return row_count, cluster.fetch_value("SELECT max(attempt_count) FROM system.queries")

    digests_sql = "SELECT md5(value::text) a, md5(value || 'x') b FROM numbers"
    cases = [
        ("read", "SELECT value FROM numbers", "reply_rate", 130_000),
        ("write", "SELECT value FROM numbers", "request_rate", 130_000),
        ("export", f"COPY ({digests_sql} LIMIT 200000) TO 'digests.parquet'", "request_rate", 200_000),
        ("footer", "SELECT c1 FROM wide WHERE c1 < 10", "reply_rate", 65_000),
    ]
    with ThreadPoolExecutor(len(cases)) as executor:
        outcomes = list(executor.map(count_rows, *zip(*cases, strict=True)))
    assert outcomes == [(400_000, 1), (400_000, 1), (200_000, 1), (10, 1)]


def test_hung_mount_fails_only_its_own_tables(tmp_path):
    require_mount_namespace("/dev/fuse")
    for name in ("hung", "healthy"):
        (tmp_path / name / "numbers").mkdir(parents=True)
        pq.write_table(pa.table({"value": [7]}), tmp_path / name / "numbers/0.parquet")
    config = ClusterConfig(
        worker_count=0, coordinator_arguments=[f"--external-location={tmp_path}/hung,{tmp_path}/healthy"]
    )
    with Cluster(config, tmp_path) as cluster:
        [coordinator] = cluster.coordinators
        restart_in_namespace(cluster, coordinator)
        cluster.add_worker()
        cluster.wait_until_whole()
        (link := tmp_path / "healthy/current").symlink_to("../hung")
        for name, path in [("hung", "hung"), ("healthy", "healthy"), ("linked", "healthy/current")]:
            cluster.execute(f"CREATE EXTERNAL TABLE {name} LOCATION '{tmp_path}/{path}/numbers'")

        def submit_query(_index):
            with cluster.connect(options="-cstatement_timeout=200") as connection, raises_sqlstate("57014"):
                connection.execute("SELECT value FROM hung")

        with hang_directory(coordinator, tmp_path / "hung"):
            with ThreadPoolExecutor(20) as executor:
                list(executor.map(submit_query, range(600)))
            assert len(os.listdir(f"/proc/{coordinator.pid}/task")) < 300
            assert cluster.fetch_rows("SELECT value FROM healthy") == [(7,)]
            # Two abandoned accesses block a path, for as long as it resolves in the same way.
            for _ in range(2):
                with (
                    cluster.connect(options="-cstatement_timeout=3s") as connection,
                    raises_sqlstate("57014"),
                ):
                    connection.execute("SELECT value FROM linked")
            link.unlink()
            link.symlink_to(tmp_path / "healthy")
            assert cluster.fetch_rows("SELECT value FROM linked") == [(7,)]
            # The abandoned accesses still hang after the mount has been detached.
            run_in_namespace(coordinator, "umount", "--lazy", "--no-canonicalize", tmp_path / "hung")
            assert cluster.fetch_rows("SELECT value FROM hung") == [(7,)]


class PrefixProxy(Proxy):
    """Never answers a read of an object whose key starts with `lake/hung`."""

    hung_read_count = 0

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"GET /plimsoll/lake/hung"):
                    self.hung_read_count += 1
                else:
                    target.sendall(data)


def test_hung_prefix_delays_no_other_table(minio, tmp_path):
    for key in ["healthy/0", *(f"hung/{index}" for index in range(20))]:
        pq.write_table(pa.table({"id": [7]}), f"plimsoll/lake/{key}.parquet", filesystem=minio.filesystem)
    with PrefixProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(data=minio.get_url("lake"), environment=environment)
        with ThreadPoolExecutor() as executor, Cluster(config, tmp_path) as cluster:
            with raises_sqlstate("58030"):
                cluster.execute("SELECT sum(id) FROM hung")
            read_count = proxy.hung_read_count
            executor.submit(cluster.execute, "SELECT sum(id) FROM hung")
            wait_until(lambda: proxy.hung_read_count >= read_count + 2, "further reads hang")
            with cluster.connect(options="-cstatement_timeout=10s") as connection:
                assert connection.execute("SELECT sum(id) FROM healthy").fetchall() == [(7,)]


def test_hung_footer_reads_delay_no_other_table(minio, tmp_path):
    names = [f"hung_{index}" for index in range(32)]
    for key in ["healthy_0/0", *(f"{name}/{index}" for name in names for index in range(12))]:
        pq.write_table(pa.table({"id": [7]}), f"plimsoll/lake/{key}.parquet", filesystem=minio.filesystem)
    with PrefixProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig(data=minio.get_url("lake"), environment=environment)
        with ThreadPoolExecutor(len(names)) as executor, Cluster(config, tmp_path) as cluster:
            for name in names:
                executor.submit(cluster.execute, f"SELECT sum(id) FROM {name}")
            wait_until(lambda: proxy.hung_read_count >= 256, "every shared permit is taken")
            with cluster.connect(options="-cstatement_timeout=10s") as connection:
                assert connection.execute("SELECT sum(id) FROM healthy_0").fetchall() == [(7,)]
