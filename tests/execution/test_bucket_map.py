"""Node ids outlive processes, and a key returns to the same node in every wide query."""

import shutil
from contextlib import suppress
from dataclasses import replace

import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import fetch_with_id
from harness.store_documents import decode_document

BUCKET_COUNT = 16_384
NO_ABSENCE_TIMEOUT = "--node-absence-timeout=0s"
# Nearly all of its CPU time is used on the worker that receives the key.
ONE_KEY_SQL = """SELECT count(*) FROM (
        SELECT row_number() OVER (PARTITION BY value / 1000000 + {key}) AS n
        FROM numbers WHERE value < 5000) t
    WHERE md5(repeat(n::text, 2000)) <> ''"""


@pytest.fixture
def config(data):
    return ClusterConfig(
        data, 4, 1, worker_arguments=["--reported-speed=1"], coordinator_arguments=[NO_ABSENCE_TIMEOUT]
    )


def find_map_path(tmp_path):
    return max(tmp_path.glob("store/bucket_maps/" + "[0-9]" * 20), default=None)


def list_present_nodes(tmp_path):
    """Return the owners in the latest version of the map, or none if that is missing or damaged."""
    with suppress(FileNotFoundError):
        if (path := find_map_path(tmp_path)) and (content := path.read_bytes()).startswith(b"plimsoll"):
            return [node for node in decode_document(content)["map"]["owners"]["nodes"] if node["is_present"]]
    return []


def fetch_by_node(endpoint, column):
    return dict(endpoint.fetch_rows(f"SELECT node_id, {column} FROM system.workers WHERE state = 'active'"))


def wait_for_balance(cluster, node_count):
    def is_balanced(coordinator):
        counts = list(fetch_by_node(coordinator, "bucket_count").values())
        return len(counts) == node_count and sum(counts) == BUCKET_COUNT and max(counts) - min(counts) <= 1

    wait_until(lambda: all(map(is_balanced, cluster.coordinators)), f"{node_count} nodes share all buckets")


def find_owner(coordinator, key):
    initial_times = fetch_by_node(coordinator, "query_cpu_ms")
    with coordinator.connect(options="-cforce_distribution=hash") as connection:
        query_id, rows = fetch_with_id(connection, ONE_KEY_SQL.format(key=key))
    assert rows == [(5000,)]
    cpu_ms = coordinator.fetch_value(f"SELECT cpu_ms FROM system.queries WHERE query_id = '{query_id}'")

    def find_busiest_node():
        times = fetch_by_node(coordinator, "query_cpu_ms")
        increases = {node_id: times[node_id] - initial_times[node_id] for node_id in times}
        return sum(increases.values()) >= 0.9 * cpu_ms and max(increases, key=increases.get)

    return wait_until(find_busiest_node, "the workers report the query's CPU time")


def restart_worker(cluster, worker):
    worker.kill()
    worker.start()
    cluster.wait_for_workers([worker])


def test_a_key_keeps_its_node_across_queries_coordinators_and_restarts(config, tmp_path):
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        first, second = cluster.coordinators

        def list_owners(coordinator):
            wait_until(
                lambda: fetch_by_node(first, "query_cpu_ms") == fetch_by_node(second, "query_cpu_ms"),
                "both coordinators have the workers' CPU times",
            )
            return [find_owner(coordinator, key) for key in (1, 2, 3)]

        # Only the store can tell a new coordinator where this history has left the buckets.
        wait_for_balance(cluster, 4)
        second.kill()
        cluster.wait_for_workers([cluster.add_worker() for _ in range(3)])
        wait_until(lambda: all(fetch_by_node(first, "bucket_count").values()), "the new nodes have buckets")
        second.start()
        cluster.wait_until_whole()
        wait_for_balance(cluster, 7)
        owners = list_owners(first)
        assert list_owners(second) == owners

        for worker in cluster.workers:
            restart_worker(cluster, worker)
        wait_for_balance(cluster, 7)
        pids = fetch_by_node(first, "pid")
        owner = next(worker for worker in cluster.workers if worker.pid == pids[owners[0]])
        owner.kill()
        wait_for_balance(cluster, 6)
        for previous_node, node in zip(owners, list_owners(second), strict=True):
            assert (node != previous_node) == (previous_node == owners[0])
        restart_worker(cluster, owner)
        wait_for_balance(cluster, 7)
        wait_until(lambda: all(fetch_by_node(first, "weight").values()), "no worker is left out")
        assert list_owners(first) == owners


def test_a_new_worker_takes_the_buckets_of_a_lost_one_on_all_coordinators(config, tmp_path):
    with Cluster(replace(config, coordinator_arguments=[]), tmp_path, coordinator_count=3) as cluster:

        def wait_for_map():
            wait_for_balance(cluster, 4)
            node_ids = {int(node_id, 16) for node_id in fetch_by_node(cluster, "pid")}

            def read_buckets():
                buckets = {node["id"]: frozenset(node["buckets"]) for node in list_present_nodes(tmp_path)}
                return buckets.keys() == node_ids and set(buckets.values())

            return wait_until(read_buckets, "the stored map has the active workers")

        bucket_sets, lost = wait_for_map(), cluster.workers[0]
        lost.kill()
        for coordinator in cluster.coordinators:
            wait_until(lambda it=coordinator: len(fetch_by_node(it, "pid")) == 3, "the worker is lost")
        cluster.wait_for_workers([cluster.add_worker()])
        assert wait_for_map() == bucket_sets


def test_a_copied_disk_gets_a_new_node_id(config, tmp_path):
    with Cluster(config, tmp_path, coordinator_count=2) as cluster:
        original_pids = fetch_by_node(cluster, "pid")
        shutil.copytree(tmp_path / "cache/worker-0", tmp_path / "cache/worker-4")
        copy = cluster.add_worker()
        cluster.wait_for_workers([copy])
        with cluster.connect(options="-cforce_distribution=hash") as connection:
            sql = "SELECT count(*) FROM numbers a JOIN numbers b USING (value)"
            assert connection.execute(sql).fetchall() == [(300_000,)]
        wait_for_balance(cluster, 5)
        assert "another worker has this node id" in copy.read_log()
        pids = fetch_by_node(cluster, "pid")
        assert original_pids.items() < pids.items()
        restart_worker(cluster, copy)
        assert fetch_by_node(cluster, "pid").keys() == pids.keys()


def test_workers_that_share_the_default_directory_have_distinct_persistent_ids(config, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        for worker in cluster.workers:
            del worker.environment["PLIMSOLL_CACHE_DIR"]
            worker.command = cluster.workers[0].command
            restart_worker(cluster, worker)
        saved_ids = {path.read_text().strip() for path in tmp_path.glob("spill/worker-0/cache/*/node_id")}
        restart_worker(cluster, cluster.workers[2])
        assert len(saved_ids) == 4 and fetch_by_node(cluster, "pid").keys() == saved_ids


def test_a_damaged_node_id_and_a_damaged_map_are_replaced(config, tmp_path):
    with Cluster(config, tmp_path) as cluster:
        node_ids = fetch_by_node(cluster, "pid").keys()
        map_path = wait_until(lambda: find_map_path(tmp_path), "the map is saved")
        for path in (map_path, tmp_path / "cache/worker-0/node-0/node_id"):
            path.write_bytes(b"\xff" * 100)
        restart_worker(cluster, cluster.workers[0])
        wait_for_balance(cluster, 4)
        assert len(fetch_by_node(cluster, "pid").keys() - node_ids) == 1
        wait_until(lambda: list_present_nodes(tmp_path), "the map is saved again")


def test_an_unusable_cache_directory_is_refused(tmp_path):
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        (tmp_path / "file").touch()
        worker = cluster.add_worker(f"--cache-dir={tmp_path}/file")
        wait_until(lambda: not worker.is_running(), "the worker exits")
        assert "cannot use --cache-dir" in worker.read_log()


def test_gradual_shutdown_keeps_the_owners_of_buckets(tmp_path):
    worker_count = 100

    def wait_for_owners(node_count):
        def read_owners():
            present = list_present_nodes(tmp_path)
            owners = {bucket: node["id"] for node in present for bucket in node["buckets"]}
            return len(present) == node_count and owners

        return wait_until(read_owners, f"the stored map has {node_count} nodes", 120)

    config = ClusterConfig(
        None,
        worker_count,
        1,
        worker_arguments=["--reported-speed=1"],
        coordinator_arguments=[NO_ABSENCE_TIMEOUT],
    )
    with Cluster(config, tmp_path) as cluster:
        owners = wait_for_owners(worker_count)
        for stopped_count, worker in enumerate(cluster.workers[:-1], 1):
            worker.stop()
            # Each change of the map takes a second, so only the last 30 workers stop singly.
            if stopped_count % 5 == 0 or stopped_count > worker_count - 30:
                wait_for_owners(worker_count - stopped_count)
        cluster.workers[-1].stop()
        for started_count, worker in enumerate(cluster.workers, 1):
            worker.start()
            if started_count % 10 == 0:
                wait_for_owners(started_count)
        assert len(owners.items() - wait_for_owners(worker_count).items()) == 0
