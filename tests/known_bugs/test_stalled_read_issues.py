"""Workers that receive only small replies from S3, as behind a link that drops full-sized packets."""

import socket
from contextlib import ExitStack, suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.proxy import Proxy, forward_bytes, start_thread

WORKER_COUNT, FAULTY_WORKER_COUNT = 8, 2
FILE_COUNT, FILE_ROW_COUNT = 32, 100_000


class BlackHoleProxy(Proxy):
    """Discards the first chunk of over `max_reply_bytes` from the target, and all later ones of its connection."""

    max_reply_bytes = 1 << 20

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, client, target, self.passes_to_target)
            is_dropping = False
            while data := target.recv(1 << 16):
                is_dropping |= len(data) > self.max_reply_bytes
                if not is_dropping:
                    client.sendall(data)


@intermittent_issue
def test_workers_with_stalled_reads_fail_no_query(minio, tmp_path):
    (directory := tmp_path / "data/scans").mkdir(parents=True)
    for index in range(FILE_COUNT):
        ids = np.random.default_rng(index).integers(1 << 62, size=FILE_ROW_COUNT)
        pq.write_table(pa.table({"id": ids}), directory / f"{index}.parquet")
    data_url = minio.upload_directory(directory.parent, tmp_path.name)
    config = ClusterConfig(
        data_url,
        WORKER_COUNT - FAULTY_WORKER_COUNT,
        1,
        worker_arguments=["--partition-cache-size=0"],
        environment=minio.client_environment,
    )
    sql, expected = "SELECT count(DISTINCT md5(id::text)) FROM scans", [(FILE_COUNT * FILE_ROW_COUNT,)]
    with Cluster(config, tmp_path / "state") as cluster, ExitStack() as stack:
        proxy = stack.enter_context(BlackHoleProxy(minio.port))
        for _ in range(FAULTY_WORKER_COUNT):
            cluster.add_worker(environment={"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"})
        cluster.wait_for_workers(cluster.workers)
        assert cluster.fetch_rows(sql) == expected
        proxy.max_reply_bytes = 1400
        with cluster.connect() as connection:
            check_equal(fetch_rows_or_sqlstate(connection, sql), expected)
