"""Cuts between workers are noticed in time, and fail no query while enough workers reach each other."""

import ctypes
import random
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, run_command, wait_until
from harness.proxy import Proxy, add_proxied_worker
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


def test_cut_of_a_rack_fails_no_query(network_namespace, tmp_path):
    (data := tmp_path / "data").mkdir()
    ids = np.random.default_rng(1).integers(1 << 62, size=9_600_000)
    pq.write_table(pa.table({"id": ids}), data / "scans.parquet", row_group_size=100_000)
    sql = "SELECT count(*) FROM (SELECT DISTINCT id FROM scans) AS q"
    ports = [find_free_port() for _ in range(48)]
    # The packet rules recognize a rack's workers by their group id.
    racks = {60_001: ports[:12], 60_002: ports[12:]}
    with Cluster(ClusterConfig(data, 0, 1), tmp_path) as cluster:
        for group_id, rack_ports in racks.items():
            for port in rack_ports:
                worker = cluster.add_worker(f"--exchange-port={port}", "--partition-cache-size=0")
                worker.kill()
                worker.command[:0] = ["setpriv", f"--regid={group_id}", "--keep-groups"]
                worker.start()
        cluster.wait_for_workers(cluster.workers)
        with cluster.connect() as connection:
            connection.execute(sql)
            rules = "add table ip racks; add chain ip racks output { type filter hook output priority 0; }\n"
            for group_id, rack_ports in racks.items():
                others = ",".join(str(port) for port in ports if port not in rack_ports)
                rules += (
                    f"add rule ip racks output meta skgid {group_id} tcp dport {{ {others} }} ct mark set 1\n"
                )
            run_command("nft", "-f", "-", stdin=f"{rules}add rule ip racks output ct mark 1 drop")
            assert connection.execute(sql).fetchall() == [(len(ids),)]
