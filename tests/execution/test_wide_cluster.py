"""A cluster with more workers than a small result needs parts."""

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_same_rows

WORKER_COUNT = 64


def test_only_an_unordered_result_is_saved_by_fewer_workers(freight, freight_reference, tmp_path):
    sql = "SELECT route_id, service_level, count(*) FROM parcels GROUP BY 1, 2"
    config = ClusterConfig(data=freight, worker_count=WORKER_COUNT, thread_count=1)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("SET force_distribution = hash")
        for order, expected_width in [("", 32), (" ORDER BY 1, 2", WORKER_COUNT)]:
            plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}{order}"))
            assert f"on {expected_width} workers: save the result" in plan
            expected_rows = freight_reference.execute(sql + order).fetchall()
            assert_same_rows(connection.execute(sql + order).fetchall(), expected_rows, ordered=bool(order))
