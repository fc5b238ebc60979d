"""Runs queries on a deployment that is already running, and checks every answer and each worker's peak RSS.

    python -m bench.deployment answers.json --connect 'host=a user=admin' --queries route_day --peak 300

`answers.json` comes from `bench.partitioned_reference`, and has separate queries for each client, which
repeats them in order. Clients are spread over the coordinators that `--connect` names.
"""

import argparse
import itertools
import json
import os
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import psycopg

from bench.client import ClientPool, ClusterClients, Sample
from bench.loads import Client, ClosedLoad, Mix
from bench.options import parse_mix
from bench.report import compute_percentile, print_table
from bench.scale_queries import format_client_prefix, has_parameters
from harness.process import wait_until
from harness.workload import Query

LAST_QUERY_SQL = """SELECT elapsed_ms, cpu_ms, spilled_bytes, attempt_count FROM system.queries
    WHERE sql = %s ORDER BY submitted_at DESC LIMIT 1"""
WORKERS_SQL = """SELECT count(*), max(peak_rss_bytes),
    count(*) FILTER (WHERE peak_rss_bytes > memory_cap_bytes) FROM system.workers"""
BUSY_WORKERS_SQL = "SELECT 1 FROM system.workers WHERE state = 'active' AND reserved_bytes + spill_bytes > 0"
RETRIES_SQL = """SELECT attempt_count, retry_reason FROM system.queries
    WHERE attempt_count > 1 AND submitted_at >= to_timestamp(%s)"""
SPILLED_SQL = "SELECT sum(spilled_bytes) FROM system.queries WHERE submitted_at >= to_timestamp(%s)"
RELEASE_TIMEOUT_SECONDS = 30


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("answers", type=Path)
    parser.add_argument("--connect", action="append", required=True, metavar="CONNINFO")
    parser.add_argument("--queries", default="", help="run these alone, in turn")
    parser.add_argument(
        "--peak", type=float, metavar="SECONDS", help="then run the clients; 0 is one query each"
    )
    parser.add_argument(
        "--clients",
        type=parse_mix,
        default="peak",
        help='peak (default), varied, or a mix such as {"full_sort": 2}',
    )
    parser.add_argument("--timeout", type=float, default=900, metavar="SECONDS")
    return parser.parse_args()


class Deployment:
    def __init__(
        self, pools: list[ClientPool], answers: dict[str, dict[str, str]], timeout_seconds: float
    ) -> None:
        self.pools, self.answers, self.clients = pools, answers, ClusterClients(pools, timeout_seconds)
        self.samples: list[Sample] = []

    def fetch_rows(self, sql: str, *parameters: object, coordinator_index: int = 0) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.pools[coordinator_index].conninfo, autocommit=True) as connection:
            return connection.execute(sql, parameters).fetchall()

    def get_query(self, name: str) -> Query:
        return Query(name, self.answers[name]["sql"])

    def list_client_queries(self, client: Client) -> list[Query]:
        if not has_parameters(client[0]):
            return [self.get_query(client[0])]
        if not (names := [name for name in self.answers if name.startswith(format_client_prefix(client))]):
            sys.exit(
                f"no answers for client {client}: run bench.partitioned_reference with the same --clients"
            )
        return list(map(self.get_query, names))

    def run_query(self, query: Query, submit_time: float, client_index: int) -> Sample:
        sample = self.clients.run_query(query, submit_time, client_index)
        if sample.error:
            print(
                f"{query.name} failed after {time.monotonic() - submit_time:.0f} s: {sample.error}",
                flush=True,
            )
        self.samples.append(sample)
        return sample

    def is_exact(self, sample: Sample) -> bool:
        return (
            sample.digest is not None and sample.digest.result() == self.answers[sample.query.name]["digest"]
        )

    def run_alone(self, name: str) -> None:
        start_time, sample = time.time(), self.run_query(self.get_query(name), time.monotonic(), 0)
        [(saved_ms, cpu_ms, spilled_bytes, attempt_count)] = self.fetch_rows(LAST_QUERY_SQL, sample.query.sql)
        verdict = "exact" if self.is_exact(sample) else "NOT EXACT"
        print(
            f"{start_time:.1f} {name}: {verdict}, {sample.seconds:.2f} s, "
            f"saved after {saved_ms / 1e3:.2f} s, {cpu_ms / 1e3:.0f} task CPU s, "
            f"{spilled_bytes / 1e9:.1f} GB spilled, {attempt_count} attempts",
            flush=True,
        )

    def run_peak(self, duration_seconds: float, mix: Mix) -> None:
        queries = {client: self.list_client_queries(client) for client in mix.list_clients()}
        load = ClosedLoad(mix, duration_seconds, "0", lambda _seed, client: itertools.cycle(queries[client]))
        start_time = time.time()
        all_samples = load.run_queries(self.run_query)
        print(f"{start_time:.1f} peak: {time.time() - start_time:.1f} s until the last query ended")
        rows = []
        for name in sorted(mix.client_counts):
            samples = [sample for sample in all_samples if sample.query.name.partition(".")[0] == name]
            seconds = [f"{compute_percentile(samples, percent):.2f}" for percent in (50, 95, 100)]
            rows.append([name, str(len(samples)), str(sum(map(self.is_exact, samples))), *seconds])
        print_table(["Query", "Runs", "Exact", "p50 s", "p95 s", "Max s"], rows)
        for index in range(len(self.pools)):
            [(spilled_bytes,)] = self.fetch_rows(SPILLED_SQL, start_time, coordinator_index=index)
            retries = self.fetch_rows(RETRIES_SQL, start_time, coordinator_index=index)
            print(f"Coordinator {index}: {spilled_bytes / 10**9:.1f} GB spilled, {len(retries)} retried")
            for (attempt_count, reason), count in Counter(retries).most_common(3):
                print(f"  {count} with {attempt_count} attempts: {reason}")

    def check_promises(self) -> bool:
        """Disconnect the clients, which cancels any query that has timed out, and check the outcome."""
        for pool in self.pools:
            pool.close()
        start_time = time.monotonic()
        wait_until(lambda: not self.fetch_rows(BUSY_WORKERS_SQL), "all is released", RELEASE_TIMEOUT_SECONDS)
        release_seconds = time.monotonic() - start_time
        [(worker_count, peak_bytes, over_cap_count)] = self.fetch_rows(WORKERS_SQL)
        exact_count = sum(map(self.is_exact, self.samples))
        print(
            f"{exact_count} of {len(self.samples)} answers exact; "
            f"{over_cap_count} of {worker_count} workers over their cap, "
            f"peak RSS {peak_bytes / 1e6:.0f} MB; all released after {release_seconds:.1f} s"
        )
        return exact_count == len(self.samples) and over_cap_count == 0


def main() -> None:
    options, cores = parse_options(), os.sched_getaffinity(0)
    with ExitStack() as stack:
        pools = [stack.enter_context(closing(ClientPool(conninfo, cores, 1))) for conninfo in options.connect]
        deployment = Deployment(pools, json.loads(options.answers.read_text()), options.timeout)
        for name in filter(None, options.queries.split(",")):
            deployment.run_alone(name)
        if options.peak is not None:
            deployment.run_peak(options.peak, options.clients)
        sys.exit(0 if deployment.check_promises() else 1)


if __name__ == "__main__":
    main()
