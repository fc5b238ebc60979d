"""Runs queries on a deployment that is already running, and checks every answer and each worker's peak RSS.

    python -m bench.deployment answers.json --connect 'host=a user=admin' --queries route_day --peak 300

`answers.json` comes from `bench.pieces`. Clients are spread over the coordinators that `--connect` names.
"""

import argparse
import json
import math
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import psycopg

from bench.client import ClientPool
from bench.engines import Sample
from bench.loads import PEAK_CLIENT_COUNTS
from bench.report import compute_percentile, print_table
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
        "--peak", type=float, metavar="SECONDS", help="then run 31 clients; 0 is one query each"
    )
    parser.add_argument(
        "--clients", type=json.loads, default=PEAK_CLIENT_COUNTS, help='another mix, such as {"full_sort": 2}'
    )
    parser.add_argument("--timeout", type=float, default=900, metavar="SECONDS")
    return parser.parse_args()


class Deployment:
    def __init__(
        self, pools: list[ClientPool], answers: dict[str, dict[str, str]], timeout_seconds: float
    ) -> None:
        self.pools, self.answers, self.timeout_seconds = pools, answers, timeout_seconds
        self.samples: list[Sample] = []

    def fetch_rows(self, sql: str, *parameters: object, coordinator_index: int = 0) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.pools[coordinator_index].conninfo, autocommit=True) as connection:
            return connection.execute(sql, parameters).fetchall()

    def run_query(self, name: str, client_index: int) -> Sample:
        query, pool = Query(name, self.answers[name]["sql"]), self.pools[client_index % len(self.pools)]
        start_time = time.monotonic()
        try:
            finish_time, digest = pool.execute(query.sql, query.is_ordered, self.timeout_seconds)
            sample = Sample(query, finish_time - start_time, digest=digest)
        except RuntimeError as error:
            sample = Sample(query, math.inf, error=str(error))
            print(f"{name} failed after {time.monotonic() - start_time:.0f} s: {error}", flush=True)
        self.samples.append(sample)
        return sample

    def is_exact(self, sample: Sample) -> bool:
        return (
            sample.digest is not None and sample.digest.result() == self.answers[sample.query.name]["digest"]
        )

    def run_alone(self, name: str) -> None:
        start_time, sample = time.time(), self.run_query(name, 0)
        [(saved_ms, cpu_ms, spilled_bytes, attempt_count)] = self.fetch_rows(LAST_QUERY_SQL, sample.query.sql)
        verdict = "exact" if self.is_exact(sample) else "NOT EXACT"
        print(
            f"{start_time:.1f} {name}: {verdict}, {sample.seconds:.2f} s, "
            f"saved after {saved_ms / 1e3:.2f} s, {cpu_ms / 1e3:.0f} task CPU s, "
            f"{spilled_bytes / 1e9:.1f} GB spilled, {attempt_count} attempts",
            flush=True,
        )

    def run_peak(self, duration_seconds: float, counts: dict[str, int]) -> None:
        """Each client submits its next query as soon as the last one ends, until `duration_seconds` pass."""
        names = [name for name, count in counts.items() for _ in range(count)]
        random.Random(0).shuffle(names)
        start_time, first_index = time.time(), len(self.samples)

        def run_client(index: int) -> None:
            self.run_query(names[index], index)
            while time.time() < start_time + duration_seconds:
                self.run_query(names[index], index)

        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(run_client, range(len(names))))
        print(f"{start_time:.1f} peak: {time.time() - start_time:.1f} s until the last query ended")
        rows = []
        for name in sorted(set(names)):
            samples = [sample for sample in self.samples[first_index:] if sample.query.name == name]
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
