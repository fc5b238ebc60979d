"""The procedures in docs/operations.md: logs, backup and restore, and rolling upgrades."""

import json
import os
import random
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT, Process, get_binary_path, wait_until
from harness.reference import assert_same_rows
from harness.session import fetch_with_id, watch_query_ids
from harness.workload import draw_query


def test_json_log_has_one_record_for_each_query(freight, tmp_path):
    with Cluster(
        ClusterConfig(data=freight, environment={"PLIMSOLL_LOG_FORMAT": "json"}), tmp_path
    ) as cluster:
        with cluster.connect("ada") as connection:
            query_ids = watch_query_ids(connection)
            connection.execute("SELECT sum(price) FROM parcels")
            with pytest.raises(psycopg.errors.DivisionByZero):
                connection.execute("SELECT 1 / (route_id - 1) FROM routes")
        read_log = cluster.coordinators[0].read_log
        wait_until(lambda: '"sqlstate":"22012"' in read_log(), "the last line is written")
        records = map(json.loads, read_log().splitlines())
        outcomes = [
            (record["query_id"], record["state"], record.get("sqlstate"))
            for record in records
            if record.get("user_name") == "ada"
        ]
        assert outcomes == [
            (query_ids.get_nowait(), "finished", None),
            (query_ids.get_nowait(), "failed", "22012"),
        ]
        assert "registered" in [
            json.loads(line)["message"] for line in cluster.workers[0].read_log().splitlines()
        ]


@pytest.mark.parametrize(
    ("command", "role"), [(["plimsoll", "coordinator"], "coordinator"), (["plimsoll-worker"], "worker")]
)
def test_example_configuration_is_valid_up_to_its_secret_files(tmp_path, command, role):
    config = tmp_path / "plimsoll.toml"
    example = (REPOSITORY_ROOT / "deploy" / f"{role}.toml").read_text()
    for original in ("/etc/plimsoll", "/var/lib/plimsoll", "s3://freight"):
        example = example.replace(original, str(tmp_path))
    config.write_text(example)
    overrides = (
        ["--listen=127.0.0.1", "--port=0"]
        if role == "coordinator"
        else ["--listen=127.0.0.1", "--coordinator=127.0.0.1:0", "--exchange-port=0"]
    )
    process = Process(
        [str(get_binary_path(command[0])), *command[1:], f"--config={config}", *overrides], tmp_path / "log"
    )
    assert process.popen.wait(60) == 1
    assert any(f"{tmp_path}/{name}" in process.read_log() for name in ("certificate.pem", "cluster-secret"))


def test_store_is_restored_from_a_copy_at_another_location(freight, freight_reference, tmp_path):
    sql = "SELECT route_id, sum(price) AS revenue FROM parcels GROUP BY 1"
    config = ClusterConfig(data=freight, admin_password="correct-horse")
    with Cluster(config, tmp_path / "original") as cluster, cluster.connect() as connection:
        connection.execute("CREATE USER ada PASSWORD 'battery-staple'")
        connection.execute(f"CREATE TABLE revenues AS {sql}")
        connection.execute("CREATE VIEW revenue_view AS SELECT * FROM revenues")
        query_id, _ = fetch_with_id(connection, sql)
        assert cluster.coordinators[0].stop() == 0
        shutil.copytree(tmp_path / "original/store", tmp_path / "restored/store")
    shutil.rmtree(tmp_path / "original")

    expected = freight_reference.execute(sql).fetchall()
    with Cluster(config, tmp_path / "restored") as cluster:
        assert_same_rows(cluster.fetch_rows(f"SELECT * FROM query_result('{query_id}')"), expected)
        assert cluster.fetch_value(f"SELECT sql FROM system.queries WHERE query_id = '{query_id}'") == sql
        with cluster.connect("ada", password="battery-staple") as connection:
            assert_same_rows(connection.execute("SELECT * FROM revenue_view").fetchall(), expected)


def test_rolling_upgrade_under_load_fails_no_query(freight, freight_reference, tmp_path, monkeypatch):
    """Upgrades from the build in HARNESS_PREVIOUS_BINARY_DIRECTORY, whatever its protocol version.

    Without one, it restarts this build.
    """
    queries = [
        draw_query(name, random.Random(name)) for name in ("parcel_rollup", "undelivered", "depot_week")
    ]
    expected_rows = {query: freight_reference.execute(query.sql).fetchall() for query in queries}
    new_directory = get_binary_path("plimsoll").parent
    monkeypatch.setenv(
        "HARNESS_BINARY_DIRECTORY", os.environ.get("HARNESS_PREVIOUS_BINARY_DIRECTORY", str(new_directory))
    )
    completed, is_done = [], threading.Event()

    def run_client(query):
        while not is_done.is_set():
            query_ids = Queue()
            try:
                with random.choice(cluster.coordinators).connect() as connection:
                    query_ids = watch_query_ids(connection)
                    assert_same_rows(connection.execute(query.sql).fetchall(), expected_rows[query])
                    completed.append(query)
            except psycopg.OperationalError:
                # A client reconnects only if its coordinator closed before it accepted the query.
                if not query_ids.empty():
                    raise

    def wait_for_completions():
        target_count = len(completed) + len(queries)
        wait_until(
            lambda: len(completed) >= target_count or any(client.done() for client in clients),
            "queries complete",
        )

    def upgrade_process(process):
        assert process.stop() == 0
        log_length = len(process.read_log())
        process.command[0] = str(new_directory / Path(process.command[0]).name)
        process.start()
        pattern = "registered" if process in cluster.coordinators else "registered|has protocol version"
        wait_until(lambda: re.search(pattern, process.read_log()[log_length:]), "the process has a peer")

    config = ClusterConfig(data=freight, worker_count=4)
    with ThreadPoolExecutor() as executor, Cluster(config, tmp_path, coordinator_count=2) as cluster:
        clients = [executor.submit(run_client, query) for query in queries]
        try:
            for process in (*cluster.workers[:2], *cluster.coordinators, *cluster.workers[2:]):
                wait_for_completions()
                upgrade_process(process)
            cluster.wait_for_workers(cluster.workers)
            wait_for_completions()
        finally:
            is_done.set()
        for client in clients:
            client.result()
