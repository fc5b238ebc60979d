"""Cuts between workers are noticed in time, and fail no query while enough workers reach each other."""

import ctypes
import math
import random
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.memory_bucket import MemoryBucket
from harness.parquet_bytes import encode_parquet
from harness.process import find_free_port, run_command, wait_until
from harness.proxy import Proxy, SharedRateLimit, add_proxied_worker
from harness.session import run_in_background

CLONE_NEWNET = 0x40000000
FILE_ROW_COUNT = 60_000
SUM_SQL = "SELECT count(*) FILTER (WHERE grams >= 0), sum(grams % 1) FROM scans"


@pytest.fixture(scope="module")
def config(minio, tmp_path_factory):
    """No workers, and the table `scans` on S3. Each of its 8 files has 8 bytes for each row."""
    (directory := tmp_path_factory.mktemp("data") / "scans").mkdir()
    rng = random.Random(1)
    for index in range(8):
        table = pa.table({"grams": [rng.getrandbits(40) for _ in range(FILE_ROW_COUNT)]})
        pq.write_table(table, directory / f"{index}.parquet", use_dictionary=False, compression="none")
    return ClusterConfig(
        minio.upload_directory(directory.parent, "data"), 0, 1, environment=minio.client_environment
    )


def test_peer_cut_is_noticed_during_a_scan(config, minio, tmp_path):
    with Proxy(minio.port) as s3_proxy, Cluster(config, tmp_path) as cluster, ExitStack() as stack:
        s3_proxy.reply_rate = FILE_ROW_COUNT * 8 // 90
        endpoint = {"AWS_ENDPOINT": f"http://127.0.0.1:{s3_proxy.port}"}
        cluster.config = replace(config, environment={**config.environment, **endpoint})
        proxies = [stack.enter_context(add_proxied_worker(cluster)[1]) for _ in range(4)]
        query_id, future = stack.enter_context(
            run_in_background(stack.enter_context(cluster.connect()), SUM_SQL)
        )
        for proxy in proxies:
            proxy.cut()
        sql = f"SELECT attempt_count > 1 FROM system.queries WHERE query_id = '{query_id}'"
        wait_until(lambda: future.done() or cluster.fetch_value(sql), "the query restarts or ends", 60)


@pytest.fixture
def network_namespace():
    """Only this thread, and the threads and processes that it starts, are in the namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("a network namespace needs root")
        try:
            run_command("ip", "link", "set", "lo", "up", "mtu", "1500")
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


def start_racks(cluster, *worker_counts):
    """Start two racks of workers, and return the nftables rules that cut them from each other."""
    # The rules recognize a rack's workers by their group id.
    racks = {
        60_001 + index: [find_free_port() for _ in range(count)] for index, count in enumerate(worker_counts)
    }
    rules = "add table ip racks; add chain ip racks output { type filter hook output priority 0; }\n"
    for group_id, ports in racks.items():
        for port in ports:
            worker = cluster.add_worker(f"--exchange-port={port}", "--partition-cache-size=0")
            worker.kill()
            worker.command[:0] = ["setpriv", f"--regid={group_id}", "--keep-groups"]
            worker.start()
        others = ",".join(str(port) for rack in racks.values() for port in rack if port not in ports)
        rules += f"add rule ip racks output meta skgid {group_id} tcp dport {{ {others} }} ct mark set 1\n"
    cluster.wait_for_workers(cluster.workers)
    return f"{rules}add rule ip racks output ct mark 1 drop"


def test_cut_of_a_rack_fails_no_query(network_namespace, tmp_path):
    (data := tmp_path / "data").mkdir()
    ids = np.random.default_rng(1).integers(1 << 62, size=9_600_000)
    pq.write_table(pa.table({"id": ids}), data / "scans.parquet", row_group_size=100_000)
    sql = "SELECT count(*) FROM (SELECT DISTINCT id FROM scans) AS q"
    with Cluster(ClusterConfig(data, 0, 1), tmp_path) as cluster:
        rules = start_racks(cluster, 12, 36)
        with cluster.connect() as connection:
            connection.execute(sql)
            run_command("nft", "-f", "-", stdin=rules)
            assert connection.execute(sql).fetchall() == [(len(ids),)]


def test_cut_of_a_rack_fails_no_long_gather(network_namespace, tmp_path):
    grams = np.random.default_rng(1).integers(1 << 40, size=FILE_ROW_COUNT // 8)
    with ExitStack() as stack:
        # The threads of pyarrow's S3 client belong to another namespace.
        bucket = stack.enter_context(MemoryBucket())
        for index in range(96):
            bucket.put_object(f"data/scans/{index}.parquet", encode_parquet(grams=grams))
        proxy = stack.enter_context(Proxy(bucket.server_port))
        proxy.reply_limit = rate_limit = SharedRateLimit()
        environment = {**bucket.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        config = ClusterConfig("s3://bucket/data", 0, 1, environment=environment)
        cluster = stack.enter_context(Cluster(config, tmp_path))
        rules = start_racks(cluster, 8, 16)
        connection = stack.enter_context(cluster.connect(options="-cforce_planned_workers=24"))
        expected_rows = connection.execute(SUM_SQL).fetchall()
        # The scan then takes 100 s, and no worker has a row to send before its end.
        rate_limit.bytes_per_second = 96 * grams.nbytes / 100
        run_command("nft", "-f", "-", stdin=rules)
        query_id, future = stack.enter_context(run_in_background(connection, SUM_SQL))
        sql = "SELECT pid FROM system.workers WHERE state = 'active' AND weight = 0"
        cut_rows = {(worker.pid,) for worker in cluster.workers[:8]}
        wait_until(
            lambda: future.done() or cut_rows <= set(cluster.fetch_rows(sql)), "the rack is excluded", 60
        )
        rate_limit.bytes_per_second = math.inf
        assert future.result(120).fetchall() == expected_rows
        assert (
            cluster.fetch_value(f"SELECT attempt_count FROM system.queries WHERE query_id = '{query_id}'")
            <= 4
        )
