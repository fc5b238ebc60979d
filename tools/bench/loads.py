"""The load generators, and the measurement of one run of a load on one engine."""

import random
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from bench.engines import Engine, Sample
from harness.workload import Query, draw_query

PEAK_CLIENT_COUNTS = {
    "route_day": 13,
    "parcel_rollup": 3,
    "undelivered": 3,
    "top_customers": 3,
    "depot_week": 3,
    "depot_day": 6,
}
# Arrivals in 120: 80% light, 15% medium and 5% heavy.
WORKDAY_CLASSES = {
    "heavy": {"route_day": 2, "parcel_rollup": 2, "undelivered": 2},
    "medium": {"top_customers": 9, "depot_week": 9},
    "light": {"depot_day": 96},
}
WORKDAY_WEIGHTS = {name: weight for weights in WORKDAY_CLASSES.values() for name, weight in weights.items()}

Load = Callable[[Engine], list[Sample]]


@dataclass(frozen=True)
class Run:
    engine_name: str
    samples: list[Sample]
    wall_seconds: float
    cpu_seconds: float
    written_bytes: int
    peak_rss_bytes: int


def measure_load(engine: Engine, load: Load) -> Run:
    before, start_time = engine.read_usage(), time.monotonic()
    samples = load(engine)
    wall_seconds, after = time.monotonic() - start_time, engine.read_usage()
    engine.record_spilled_bytes(samples)
    for sample in samples:
        if sample.digest:
            sample.digest.result()
    return Run(
        engine.name,
        samples,
        wall_seconds,
        after.cpu_seconds - before.cpu_seconds,
        after.written_bytes - before.written_bytes,
        after.peak_rss_bytes,
    )


def create_single_query_load(query: Query) -> Load:
    return lambda engine: [engine.run_query(query, time.monotonic())]


def create_closed_load(client_counts: Mapping[str, int], duration_seconds: float, seed: str) -> Load:
    """Each client submits its next query as soon as the last one ends, until `duration_seconds` pass."""
    clients = [(name, index) for name, count in client_counts.items() for index in range(count)]
    random.Random(seed).shuffle(clients)

    def run_load(engine: Engine) -> list[Sample]:
        deadline = time.monotonic() + duration_seconds

        def run_client(client: tuple[str, int]) -> list[Sample]:
            rng, samples = random.Random(f"{seed} {client}"), []
            while time.monotonic() < deadline:
                samples.append(engine.run_query(draw_query(client[0], rng), time.monotonic()))
            return samples

        with ThreadPoolExecutor(len(clients)) as executor:
            return [sample for samples in executor.map(run_client, clients) for sample in samples]

    return run_load


def create_open_load(arrivals: list[tuple[float, Query]]) -> Load:
    """Submit each query at its offset in seconds, and time it from then, whatever is still running."""

    def run_load(engine: Engine) -> list[Sample]:
        start_time, futures = time.monotonic(), []
        with ThreadPoolExecutor(max(1, len(arrivals))) as executor:
            for offset_seconds, query in arrivals:
                time.sleep(max(0, start_time + offset_seconds - time.monotonic()))
                futures.append(executor.submit(engine.run_query, query, start_time + offset_seconds))
        return [future.result() for future in futures]

    return run_load


def create_saturating_load(query_names: Collection[str], seed: str) -> Load:
    """Submit the workday mix all at once, in its exact proportions, to measure an engine's throughput."""
    rng = random.Random(seed)
    names = [name for name in query_names for _ in range(WORKDAY_WEIGHTS[name])]
    rng.shuffle(names)
    return create_open_load([(0, draw_query(name, rng)) for name in names])


def create_poisson_load(query_names: list[str], rate: float, duration_seconds: float, seed: str) -> Load:
    rng, arrivals, offset_seconds = random.Random(seed), [], 0.0
    weights = [WORKDAY_WEIGHTS[name] for name in query_names]
    while (offset_seconds := offset_seconds + rng.expovariate(rate)) < duration_seconds:
        arrivals.append((offset_seconds, draw_query(rng.choices(query_names, weights)[0], rng)))
    return create_open_load(arrivals)
