"""Known issues of `INSERT ... VALUES` and `COPY FROM`."""

from known_issues import check_at_most, intermittent_issue

from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds


@intermittent_issue
def test_array_conversion_is_cancellable(tmp_path):
    array = "{" + ",".join(["1e1999"] * 300_000) + "}"
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE amounts (list numeric[])")
        connection.execute("SET statement_timeout = '500ms'")
        start_seconds = read_cpu_seconds(cluster.coordinators[0].pid)
        connection.pgconn.exec_params(b"INSERT INTO amounts VALUES ($1)", [array.encode()])
        check_at_most(read_cpu_seconds(cluster.coordinators[0].pid) - start_seconds, 3)
