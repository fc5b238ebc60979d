"""A plan over the partition cache runs in steps, and a fault costs it only the faulty worker's share."""

import io
import json
import re
import threading
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.mock_bucket import MockBucket, RequestHandler
from harness.process import wait_until
from harness.session import watch_query_ids

WORKER_COUNT, FACT_COUNT, KEY_COUNT, HOT_KEY = 4, 600_000, 100_000, 7
FORCE = "-cpartition_cache=force"
JOIN_SQL = "SELECT {key}, count(*), sum(amount) FROM facts JOIN keys USING (id) GROUP BY 1"
GATED_SQL = f"{JOIN_SQL} UNION ALL SELECT -1, count(*), sum(value) FROM gate"
"""Its merge step cannot end while the bucket withholds the table `gate`."""

RNG = np.random.default_rng(1)
FACT_IDS = np.where(RNG.random(FACT_COUNT) < 0.3, HOT_KEY, RNG.integers(0, KEY_COUNT, FACT_COUNT))
AMOUNTS = RNG.integers(0, 1000, FACT_COUNT)
GROUP_COUNTS = {"grade": 5, "route": 20_000}


class GatedHandler(RequestHandler):
    def do_GET(self):
        if self.command == "GET" and self.path.endswith("/gate.parquet"):
            self.server.gate.wait()
        super().do_GET()


def encode_table(**columns):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output, row_group_size=50_000)
    return output.getvalue()


def compute_expected_rows(key):
    groups = FACT_IDS % GROUP_COUNTS[key]
    counts, sums = np.bincount(groups), np.bincount(groups, AMOUNTS)
    return Counter([(-1, 2, 3), *((group, counts[group], sums[group]) for group in np.flatnonzero(counts))])


@contextmanager
def start_warm_cluster(directory, *worker_arguments):
    ids = np.arange(KEY_COUNT)
    with MockBucket() as bucket:
        bucket.RequestHandlerClass, bucket.gate = GatedHandler, threading.Event()
        bucket.handle_error = lambda *_: None
        bucket.gate.set()
        bucket.objects = {
            "data/facts.parquet": encode_table(id=FACT_IDS, amount=AMOUNTS),
            "data/keys.parquet": encode_table(
                id=ids, **{key: ids % count for key, count in GROUP_COUNTS.items()}
            ),
            "data/gate.parquet": encode_table(value=[1, 2]),
        }
        config = ClusterConfig(
            "s3://bucket/data",
            WORKER_COUNT,
            thread_count=1,
            worker_arguments=["--reported-speed=1", "--spill-quota=400MB", *worker_arguments],
            environment=bucket.client_environment,
        )
        with Cluster(config, directory) as cluster, ExitStack() as cleanup:
            cleanup.callback(bucket.gate.set)
            sql = "SELECT count(*) FROM system.workers WHERE bucket_count > 0"
            wait_until(lambda: cluster.fetch_value(sql) == WORKER_COUNT, "all workers have buckets")
            with cluster.connect(options=FORCE) as connection:
                connection.execute(GATED_SQL.format(key="grade + route"))
            sql = "SELECT count(*) FROM system.partition_cache WHERE replica_count >= 2"
            wait_until(lambda: cluster.fetch_value(sql) == 2, "both tables have two replicas")
            yield cluster, bucket.gate


def fetch_plan(cluster, query_id):
    with urllib.request.urlopen(
        f"http://127.0.0.1:{cluster.coordinators[0].http_port}/api/queries/{query_id}"
    ) as response:
        return json.load(response)["plan"]


def is_merge_blocked(cluster, query_id):
    """Return whether a stage that reads a task's output has finished on all workers."""
    sql = f"SELECT timeline FROM system.queries WHERE query_id = '{query_id}'"
    span = json.loads(cluster.fetch_value(sql))["spans"][-1]
    finished = [stage for stage in span.get("stages", []) if stage["last_worker"]]
    return any(stage["worker_count"] == WORKER_COUNT and stage["stage"] > 2 for stage in finished)


@contextmanager
def block_merges(cluster, gate, keys, options=FORCE):
    """Yield the id and the future of a query for each of `keys`, once its tasks have committed."""
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(len(keys)))
        connections = [stack.enter_context(cluster.connect(options=options)) for _ in keys]
        stack.callback(gate.set)
        gate.clear()
        queues = [watch_query_ids(connection) for connection in connections]
        futures = [
            executor.submit(connection.execute, GATED_SQL.format(key=key))
            for connection, key in zip(connections, keys, strict=True)
        ]
        query_ids = [queue.get(timeout=30) for queue in queues]
        wait_until(lambda: all(is_merge_blocked(cluster, id_) for id_ in query_ids), "the tasks commit")
        yield list(zip(query_ids, futures, strict=True))


def count_stored_rows(plan):
    """Return the rows that the last attempt has read from the cache."""
    return sum(map(int, re.findall(r"stored rows: (\d+)", plan)))


def test_only_plans_that_can_claim_ranges_have_steps(tmp_path):
    with start_warm_cluster(tmp_path) as (cluster, _), cluster.connect(options=FORCE) as connection:

        def list_steps(sql):
            text = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {sql}"))
            assert "Read cached" in text
            return re.findall(r"\((\w+) step\)", text)

        assert list_steps(JOIN_SQL.format(key="route")) == ["merge", "merge", "task", "input", "input"]
        plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {JOIN_SQL.format(key='route')}"))
        # Only the hot branch needs the input step, which waits for all workers.
        assert plan.index("For each range of buckets") < plan.index("Read cached hot keys of facts")
        assert list_steps("SELECT amount, route FROM facts JOIN keys USING (id) LIMIT 5") == []


def test_an_output_that_would_exceed_the_spill_quota_streams(tmp_path):
    """Each worker's output has about 48 MB."""
    columns = ", ".join(f"amount * {index} + route AS value_{index}" for index in range(2, 42))
    sql = f"SELECT {columns} FROM facts JOIN keys USING (id)"
    with (
        start_warm_cluster(tmp_path, "--query-spill-quota=40MB") as (cluster, _),
        cluster.connect(options=FORCE) as connection,
    ):
        for statement, has_tasks in [(sql, False), (JOIN_SQL.format(key="route"), True)]:
            plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN {statement}"))
            assert "Read cached" in plan
            assert ("(task step)" in plan) == has_tasks


@pytest.mark.parametrize(
    ("fault", "keys", "worker_arguments"),
    [
        ("kill", ["route"], []),
        ("pause", ["route"], ["--refusal-probability=0.5"]),
        ("kill", ["route", "grade"], ["--refusal-probability=0.5"]),
    ],
)
def test_a_faulty_worker_costs_only_its_share(tmp_path, fault, keys, worker_arguments):
    with start_warm_cluster(tmp_path, *worker_arguments) as (cluster, gate):
        options = f"{FORCE} -cforce_group_size={len(keys)}"
        with block_merges(cluster, gate, keys, options) as queries:
            getattr(cluster.workers[1], fault)()
            sql = "SELECT count(*) FROM system.queries WHERE attempt_count > 1"
            wait_until(lambda: cluster.fetch_value(sql) == len(keys), "the queries resume")
            gate.set()
            for key, (query_id, future) in zip(keys, queries, strict=True):
                assert Counter(future.result().fetchall()) == compute_expected_rows(key)
                plan = fetch_plan(cluster, query_id)
                assert f"on {WORKER_COUNT} workers" not in plan
                assert "(task step)" in plan
                assert count_stored_rows(plan) < FACT_COUNT
        if fault == "pause":
            cluster.workers[1].resume()
        cluster.wait_until_released()


def test_a_cancelled_query_releases_its_retained_outputs(tmp_path):
    with start_warm_cluster(tmp_path, "--refusal-probability=0.5") as (cluster, gate):
        with block_merges(cluster, gate, ["route"]) as [(query_id, future)]:
            cluster.workers[1].kill()
            sql = f"SELECT attempt_count FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda: cluster.fetch_value(sql) > 1, "the query resumes")
            cluster.execute(f"CANCEL QUERY '{query_id}'")
            assert future.exception().sqlstate == "57014"
        cluster.wait_until_released()
