"""Runs all-to-all queries on many worker processes of one machine, and checks answers and memory.

python -m bench.scale DATA_DIRECTORY --workers 400 --tls

Packets and bytes are those of the whole loopback interface, so run it in a network namespace of its own:

unshare --net sh -c 'ip link set lo up && python -m bench.scale DATA_DIRECTORY --routing direct,relay'
"""

import argparse
import os
import random
import re
import secrets
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import psycopg

from bench.client import ClientPool
from bench.verification import load_expected_digests
from harness.cluster import Cluster, ClusterConfig
from harness.process import read_cpu_seconds
from harness.workload import QUERY_NAMES, Query, draw_query

QUERY_TIMEOUT_SECONDS = 900
MAX_WARNING_COUNT = 10
QUERIES = {name: draw_query(name, random.Random(name)) for name in QUERY_NAMES}
QUERIES["sorted_join"] = Query(
    "sorted_join",
    """SELECT p.tracking_number, e.scanned_at, e.depot_id, e.event_type, p.price
       FROM scan_events e JOIN parcels p ON e.parcel_id = p.parcel_id
       WHERE e.dwell_seconds % 100 > 98 ORDER BY 1, 2, 3, 4""",
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, help="a directory written by `plimsoll generate`")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--cap-bytes", type=int, default=200_000_000, help="of each worker")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--all-workers", action="store_true", help="run every stage on every worker")
    parser.add_argument("--routing", default="off", help="values of force_routing, used in turn")
    parser.add_argument("--explain", action="store_true", help="finally print EXPLAIN ANALYZE of a query")
    parser.add_argument("--minimum-credit", action="store_true", help="confine exchanges to their minimum")
    parser.add_argument("--concurrent", type=int, default=0, help="finally run this many queries at once")
    parser.add_argument("--queries", default="route_day,route_day,sorted_join,depot_day", help="run in turn")
    parser.add_argument("--state-dir", type=Path, default="target", help="for spill files and logs")
    return parser.parse_args()


def read_loopback_counters() -> tuple[int, int]:
    """Return the bytes and packets that the loopback interface has carried, pure ACKs included."""
    [(byte_count, packet_count)] = re.findall(r"\blo: *(\d+) +(\d+)", Path("/proc/net/dev").read_text())
    return int(byte_count), int(packet_count)


def explain_query(pool: ClientPool, command: str, query: Query) -> str:
    with psycopg.connect(pool.conninfo, autocommit=True) as connection:
        return "\n".join(line for (line,) in connection.execute(f"{command} {query.sql}"))


def run_queries(
    cluster: Cluster, pools: list[ClientPool], queries: list[Query], digests: dict[str, str]
) -> None:
    """Run `queries` at once, spread over the coordinators, and print one line of figures."""

    def measure_cpu_seconds() -> list[float]:
        return [read_cpu_seconds(worker.pid) for worker in cluster.workers]

    def execute(index: int) -> tuple[float, Future[str]]:
        query = queries[index]
        return pools[index % len(pools)].execute(query.sql, query.is_ordered, QUERY_TIMEOUT_SECONDS)

    start_bytes, start_packet_count = read_loopback_counters()
    start_cpu_seconds, start = measure_cpu_seconds(), time.monotonic()
    with ThreadPoolExecutor(len(queries)) as executor:
        results = list(executor.map(execute, range(len(queries))))
    seconds = max(finish_time for finish_time, _ in results) - start
    cpu_seconds = [end - start for start, end in zip(start_cpu_seconds, measure_cpu_seconds(), strict=True)]
    end_bytes, end_packet_count = read_loopback_counters()
    for query, (_, digest) in zip(queries, results, strict=True):
        if digest.result() != digests[query.sql]:
            raise AssertionError(f"{query.name} gave {digest.result()}, expected {digests[query.sql]}")
    cluster.check_memory_cap()
    sql = "SELECT count(*) FROM system.queries WHERE attempt_count > 1"
    retried_count = sum(coordinator.fetch_value(sql) for coordinator in cluster.coordinators)
    stages = re.findall(r"Stage \d+ on (\d+)(.*)", explain_query(pools[0], "EXPLAIN", queries[0]))
    widths = [width + "r" * ("relay's group" in output) for width, output in stages]
    name = queries[0].name + (f" and {len(queries) - 1} others" if len(queries) > 1 else "")
    print(
        f"{name}: exact, {seconds:.2f} s, "
        f"{sum(cpu_seconds):.1f} worker CPU s (at most {max(cpu_seconds):.2f}), "
        f"{(end_packet_count - start_packet_count) / len(cluster.workers):.0f} packets and "
        f"{(end_bytes - start_bytes) / len(cluster.workers) / 1e6:.1f} MB a worker, "
        f"stage widths {' '.join(widths[::-1])}; "
        f"so far {retried_count} retried, peak RSS {max(cluster.read_peak_rss_bytes()) / 1e6:.0f} MB",
        flush=True,
    )


def print_warnings(cluster: Cluster) -> None:
    for process in (
        *cluster.coordinators,
        *(worker for worker in cluster.workers if not worker.is_running()),
    ):
        warnings = [line for line in process.read_log().splitlines() if " INFO " not in line]
        for line in warnings[:MAX_WARNING_COUNT]:
            print(f"{process.log_path.stem}: {line}")


def main() -> None:
    options, cores = parse_options(), os.sched_getaffinity(0)
    rounds = [[QUERIES[name]] for name in options.queries.split(",") if name]
    if options.concurrent:
        mix = list(reversed(QUERIES.values()))
        rounds.append([mix[index % len(mix)] for index in range(options.concurrent)])
    digests = load_expected_digests(set().union(*rounds), options.data)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.state_dir)))
        (directory / "secret").write_text(secrets.token_hex(32))
        link_arguments = [f"--cluster-secret-file={directory}/secret"] * options.tls
        config = ClusterConfig(
            data=options.data,
            worker_count=options.workers,
            thread_count=options.threads,
            memory_cap_bytes=options.cap_bytes,
            coordinator_arguments=link_arguments,
            worker_arguments=link_arguments + ["--minimum-credit"] * options.minimum_credit,
        )
        cluster = stack.enter_context(Cluster(config, directory, options.coordinators))
        stack.callback(print_warnings, cluster)
        distribution = "hash" if options.all_workers else "off"
        for routing in options.routing.split(","):
            settings = f" options='-cforce_distribution={distribution} -cforce_routing={routing}'"
            pools = [
                stack.enter_context(closing(ClientPool(coordinator.get_conninfo() + settings, cores, 1)))
                for coordinator in cluster.coordinators
            ]
            print(f"force_routing = {routing}; r marks a stage of relays")
            for queries in rounds:
                run_queries(cluster, pools, queries, digests)
            if options.explain:
                print(explain_query(pools[0], "EXPLAIN ANALYZE", rounds[0][0]))
        cluster.wait_until_released()


if __name__ == "__main__":
    main()
