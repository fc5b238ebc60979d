"""Known issues of the assignment of hash buckets to workers."""

from known_issues import check_equal, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.store_documents import decode_document

WORKER_COUNT = 100


@intermittent_issue
def test_gradual_shutdown_keeps_the_owners_of_buckets(tmp_path):
    map_path = tmp_path / "store/bucket_map"

    def wait_for_owners(node_count):
        def read_owners():
            present = [
                node for node in decode_document(map_path.read_bytes())["map"]["nodes"] if node["weight"]
            ]
            owners = {bucket: node["id"] for node in present for bucket in node["buckets"]}
            return len(present) == node_count and owners

        return wait_until(read_owners, f"the stored map has {node_count} nodes", 120)

    config = ClusterConfig(None, WORKER_COUNT, 1, worker_arguments=["--reported-speed=1"])
    with Cluster(config, tmp_path) as cluster:
        wait_until(map_path.exists, "the map is stored")
        owners = wait_for_owners(WORKER_COUNT)
        for stopped_count, worker in enumerate(cluster.workers[:-1], 1):
            worker.stop()
            # Each change of the map takes a second, so only the last 30 workers stop singly.
            if stopped_count % 5 == 0 or stopped_count > WORKER_COUNT - 30:
                wait_for_owners(WORKER_COUNT - stopped_count)
        cluster.workers[-1].stop()
        for started_count, worker in enumerate(cluster.workers, 1):
            worker.start()
            if started_count % 10 == 0:
                wait_for_owners(started_count)
        check_equal(len(owners.items() - wait_for_owners(WORKER_COUNT).items()), 0)
