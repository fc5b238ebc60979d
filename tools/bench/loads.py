"""The load generators. A load's queries, pauses and arrival times depend only on its seed."""

import itertools
import random
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Protocol

from bench.client import Sample
from harness.workload import OCCASIONAL_NAMES, VARIANT, Query, draw_query

# Arrivals in 120: 80% light, 15% medium and 5% heavy. Variants run only if `--queries` names them.
WORKDAY_CLASSES = {
    "heavy": {"route_day": 2, "parcel_rollup": 2, "undelivered": 2},
    VARIANT: {VARIANT: 30},
    "medium": {"top_customers": 9, "depot_week": 9},
    "light": {"depot_day": 96},
}
WORKDAY_WEIGHTS = {name: weight for weights in WORKDAY_CLASSES.values() for name, weight in weights.items()}
# Optimistic latencies under load, which predict how many queries a closed-loop client submits.
NOMINAL_LIGHT_SECONDS, NOMINAL_HEAVY_SECONDS = 0.05, 5.0

QueryRunner = Callable[[Query, float, int], Sample]
"""Takes a query, its monotonic submission time, and the client's index, which selects the coordinator."""
Arrival = tuple[float, Query]
"""Seconds from the start of the load, and the query submitted then."""
Client = tuple[str, int]
"""A query name, and an index among the clients of that name."""


@dataclass(frozen=True)
class Mix:
    client_counts: Mapping[str, int]
    mean_pause_seconds: float = 0

    def list_clients(self) -> list[Client]:
        return [(name, index) for name, count in self.client_counts.items() for index in range(count)]


MIXES = {
    "peak": Mix(
        {
            "route_day": 13,
            "parcel_rollup": 3,
            "undelivered": 3,
            "top_customers": 3,
            "depot_week": 3,
            "depot_day": 6,
        }
    ),
    "varied": Mix(
        {
            "route_day": 5,
            VARIANT: 17,
            "parcel_rollup": 1,
            "undelivered": 1,
            "top_customers": 1,
            "depot_day": 6,
        },
        mean_pause_seconds=1,
    ),
}


class Load(Protocol):
    def run_queries(self, run_query: QueryRunner) -> list[Sample]: ...

    def list_arrivals(self) -> list[Arrival]:
        """Return the queries that a run is expected to submit, without running any."""


def generate_client_queries(seed: str, client: Client) -> Iterator[Query]:
    rng = random.Random(f"{seed} {client}")
    while True:
        yield draw_query(client[0], rng)


@dataclass(frozen=True)
class ClosedLoad:
    """Each client pauses, submits a query and waits for its result, until `duration_seconds` pass.

    A duration of 0 is a burst: each client submits one query, without a pause.
    """

    mix: Mix
    duration_seconds: float
    seed: str
    generate_queries: Callable[[str, Client], Iterator[Query]] = generate_client_queries

    def generate_steps(self, client: Client) -> Iterator[tuple[float, Query]]:
        """Yield each query of `client` with the pause before it, in seconds."""
        rng = random.Random(f"{self.seed} {client} pauses")
        for query in self.generate_queries(self.seed, client):
            yield self.mix.mean_pause_seconds * rng.expovariate(1), query

    def run_queries(self, run_query: QueryRunner) -> list[Sample]:
        clients, deadline = self.mix.list_clients(), time.monotonic() + self.duration_seconds

        def run_client(client_index: int) -> list[Sample]:
            samples = []
            for pause_seconds, query in self.generate_steps(clients[client_index]):
                if self.duration_seconds == 0:
                    return [run_query(query, time.monotonic(), client_index)]
                if time.monotonic() + pause_seconds >= deadline:
                    break
                time.sleep(pause_seconds)
                samples.append(run_query(query, time.monotonic(), client_index))
            return samples

        start_order = list(range(len(clients)))
        random.Random(self.seed).shuffle(start_order)
        with ThreadPoolExecutor(len(clients)) as executor:
            return list(itertools.chain(*executor.map(run_client, start_order)))

    def list_arrivals(self) -> list[Arrival]:
        arrivals = []
        for client in self.mix.list_clients():
            is_light, offset_seconds = client[0] in WORKDAY_CLASSES["light"], 0.0
            for pause_seconds, query in self.generate_steps(client):
                if offset_seconds > self.duration_seconds:
                    break
                arrivals.append((offset_seconds, query))
                offset_seconds += pause_seconds + (
                    NOMINAL_LIGHT_SECONDS if is_light else NOMINAL_HEAVY_SECONDS
                )
        return arrivals


@dataclass(frozen=True)
class OpenLoad:
    """Submits each query at its offset, and times it from then, whatever is still running."""

    arrivals: list[Arrival]

    def run_queries(self, run_query: QueryRunner) -> list[Sample]:
        start_time, futures = time.monotonic(), []
        with ThreadPoolExecutor(max(1, len(self.arrivals))) as executor:
            for index, (offset_seconds, query) in enumerate(self.arrivals):
                time.sleep(max(0, start_time + offset_seconds - time.monotonic()))
                futures.append(executor.submit(run_query, query, start_time + offset_seconds, index))
        return [future.result() for future in futures]

    def list_arrivals(self) -> list[Arrival]:
        return self.arrivals


@dataclass(frozen=True)
class SequentialLoad:
    queries: Sequence[Query]

    def run_queries(self, run_query: QueryRunner) -> list[Sample]:
        return [run_query(query, time.monotonic(), 0) for query in self.queries]

    def list_arrivals(self) -> list[Arrival]:
        return [(0, query) for query in self.queries]


@dataclass(frozen=True)
class ConcurrentLoads:
    loads: Sequence[Load]

    def run_queries(self, run_query: QueryRunner) -> list[Sample]:
        with ThreadPoolExecutor(len(self.loads)) as executor:
            return list(itertools.chain(*executor.map(lambda load: load.run_queries(run_query), self.loads)))

    def list_arrivals(self) -> list[Arrival]:
        return [arrival for load in self.loads for arrival in load.list_arrivals()]


def create_saturating_load(query_names: Collection[str], seed: str) -> Load:
    """Submit the workday mix all at once, in its exact proportions, to measure an engine's throughput."""
    rng = random.Random(seed)
    names = [name for name in query_names for _ in range(WORKDAY_WEIGHTS[name])]
    rng.shuffle(names)
    return OpenLoad([(0, draw_query(name, rng)) for name in names])


def generate_poisson_offsets(rate: float, duration_seconds: float, rng: random.Random) -> Iterator[float]:
    offset_seconds = 0.0
    while (offset_seconds := offset_seconds + rng.expovariate(rate)) < duration_seconds:
        yield offset_seconds


def create_poisson_load(query_names: list[str], rate: float, duration_seconds: float, seed: str) -> Load:
    rng, weights = random.Random(seed), [WORKDAY_WEIGHTS[name] for name in query_names]
    offsets = generate_poisson_offsets(rate, duration_seconds, rng)
    return OpenLoad([(offset, draw_query(rng.choices(query_names, weights)[0], rng)) for offset in offsets])


def generate_occasional_queries(parcel_ids: Sequence[int], seed: str) -> Iterator[Query]:
    rng = random.Random(f"{seed} occasional queries")
    for name in itertools.cycle(OCCASIONAL_NAMES):
        yield draw_query(name, rng, parcel_id=rng.choice(parcel_ids))


def create_occasional_load(
    parcel_ids: Sequence[int], rate: float, duration_seconds: float, seed: str
) -> Load:
    offsets = generate_poisson_offsets(rate, duration_seconds, random.Random(f"{seed} occasional arrivals"))
    return OpenLoad(list(zip(offsets, generate_occasional_queries(parcel_ids, seed), strict=False)))
