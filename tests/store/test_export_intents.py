"""Exports that run at once, and those whose coordinator is lost."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.proxy import Proxy, forward_bytes, start_thread
from harness.session import Store, raises_sqlstate, run_in_background


class CommitProxy(Proxy):
    """Holds the request that completes the first multipart upload, until `passes_to_target` is set."""

    def __init__(self, target_port):
        self.has_commit = threading.Event()
        super().__init__(target_port)
        self.cut(from_target=False)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"POST ") and b"uploadId=" in data and not self.has_commit.is_set():
                    self.has_commit.set()
                    self.passes_to_target.wait()
                target.sendall(data)


def test_export_does_not_hide_one_that_is_committing(minio, tmp_path):
    with CommitProxy(minio.port) as proxy, ThreadPoolExecutor() as executor:
        config = ClusterConfig(
            worker_count=1,
            coordinator_arguments=[f"--export-location={minio.get_url('racing_exports')}"],
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
        )
        with Cluster(config, tmp_path, 2) as cluster:
            first, second = cluster.coordinators
            export = executor.submit(first.execute, "COPY (SELECT 1) TO 'monthly/january.csv'")
            assert proxy.has_commit.wait(30)
            second.execute("COPY (SELECT 2) TO 'month' (FORMAT csv)")
            with raises_sqlstate("58P02"):
                second.execute("COPY (SELECT 3) TO 'monthly' (FORMAT csv)")
            proxy.heal()
            export.result()
            wait_until(lambda: not list(tmp_path.glob("store/export_intents/*")), "the intents are deleted")


class IntentProxy(Proxy):
    """Holds the first write of an intent until `passes_to_target` is set, even if its client has gone."""

    def __init__(self, target_port):
        self.has_write, self.has_answer = threading.Event(), threading.Event()
        super().__init__(target_port)
        self.cut(from_target=False)

    def serve_connection(self, client):
        with client, suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            start_thread(forward_bytes, target, client, self.passes_from_target)
            while data := client.recv(1 << 16):
                if data.startswith(b"PUT ") and b"/export_intents/" in data and not self.has_write.is_set():
                    while not data.endswith(b"}"):
                        data += client.recv(1 << 16)
                    self.has_write.set()
                    self.passes_to_target.wait()
                    with socket.create_connection(("127.0.0.1", self.target_port)) as other:
                        other.sendall(data)
                        answer = other.recv(1 << 16)
                    self.has_answer.set()
                    client.sendall(answer)
                else:
                    target.sendall(data)


def test_export_that_is_cancelled_while_it_writes_its_intent_blocks_no_name(minio, tmp_path):
    with IntentProxy(minio.port) as proxy:
        environment = {**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        store = Store.create(tmp_path, minio)
        config = ClusterConfig(worker_count=1, store=store.url, environment=environment)
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            with run_in_background(connection, "COPY (SELECT 1) TO 'monthly/january.csv'") as (_, future):
                assert proxy.has_write.wait(30)
                connection.cancel_safe()
                assert future.exception(30).sqlstate == "57014"
            # A deletion that does not wait for the write has now overtaken it.
            cluster.execute("COPY (SELECT 2) TO 'other.csv'")
            proxy.heal()
            assert proxy.has_answer.wait(30)
            cluster.execute("COPY (SELECT 3) TO 'monthly' (FORMAT csv)")


def test_staging_file_of_a_killed_export_is_deleted(data, tmp_path):
    store = Store.create(tmp_path / "store", None)
    arguments = ["--orphan-timeout=3s", "--result-retention=2s"]
    sql = "COPY (SELECT md5(value || '-' || n) FROM numbers, generate_series(1, 10) n) TO 'long.csv'"
    with Cluster(ClusterConfig(data, 1, coordinator_arguments=arguments), tmp_path) as cluster:
        with closing(cluster.connect()) as connection, run_in_background(connection, sql) as (_, future):
            staging_pattern = "store/exports/.plimsoll-*"
            while not future.done() and not any(map(measure_file, tmp_path.glob(staging_pattern))):
                pass
            cluster.coordinators[0].kill()
            future.exception()
        assert store.list_keys("exports")
        cluster.add_coordinator()
        wait_until(lambda: not list(tmp_path.glob(staging_pattern)), "the staging file is deleted", 40)


def measure_file(path):
    with suppress(FileNotFoundError):
        return path.stat().st_size
