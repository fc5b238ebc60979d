"""Random variants of the main job: joins of `scan_events` and `parcels`, each with one exact answer.

The date range, the filters, the join type, the two grouping keys and the aggregates are drawn independently.
"""

import random
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import TypeVar

T = TypeVar("T")

DEPOT_COUNT = 600
ROUTE_COUNT = 4_000
DATA_START, DATA_DAY_COUNT = datetime(2026, 1, 1), 180

RANGE_DAY_COUNT_WEIGHTS = {1: 10, 7: 30, 30: 30, 90: 10, DATA_DAY_COUNT: 20}
LATEST_RANGE_PROBABILITY = 0.7
EVENT_PREDICATE_COUNT_WEIGHTS = {0: 1, 1: 2, 2: 1}
PARCEL_PREDICATE_COUNT_WEIGHTS = {0: 2, 1: 1}
JOIN_TYPE_WEIGHTS = {"JOIN": 85, "LEFT JOIN": 15}
FIRST_KEY_WEIGHTS = {
    "parcel.route_id": 50,
    "route.region": 20,
    "parcel.service_level": 10,
    "customer.segment": 10,
    "event.depot_id": 10,
}
SECOND_KEY_WEIGHTS = {
    "CAST(event.scanned_at AS DATE)": 50,
    "CAST(date_trunc('week', event.scanned_at) AS DATE)": 20,
    "event.event_type": 20,
    "CAST(extract(hour FROM event.scanned_at) AS INTEGER)": 10,
}
DIMENSION_JOINS_BY_KEY = {
    "route.region": "JOIN routes AS route ON parcel.route_id = route.route_id",
    "customer.segment": "JOIN customers AS customer ON parcel.customer_id = customer.customer_id",
}
PARCEL_AGGREGATES = (
    "count(*) FILTER (WHERE event.scanned_at > parcel.created_at + INTERVAL '3' DAY)",
    "max(parcel.price)",
    "min(parcel.created_at)",
    "sum(CASE WHEN event.dwell_seconds > 14400 THEN parcel.price ELSE 0 END)",
    "sum(parcel.price)",
    "sum(parcel.weight_grams)",
)
EVENT_AGGREGATES = (
    "count(*) FILTER (WHERE event.event_type = 'exception')",
    "max(event.dwell_seconds)",
    "max(event.scanned_at)",
    "sum(event.dwell_seconds)",
)


@dataclass(frozen=True)
class Variant:
    keys: tuple[str, str]
    aggregates: list[str]
    join_type: str
    predicates: list[str]

    def format_sql(self) -> str:
        columns = (f"{value} AS column_{index}" for index, value in enumerate([*self.keys, *self.aggregates]))
        clauses = [
            f"SELECT {', '.join(columns)}",
            "FROM scan_events AS event",
            f"{self.join_type} parcels AS parcel ON event.parcel_id = parcel.parcel_id",
            DIMENSION_JOINS_BY_KEY.get(self.keys[0]),
            f"WHERE {' AND '.join(self.predicates)}" if self.predicates else None,
            "GROUP BY 1, 2",
        ]
        return "\n".join(filter(None, clauses))


def draw_weighted(weights: Mapping[T, int], rng: random.Random) -> T:
    return rng.sample(list(weights), 1, counts=weights.values())[0]


def draw_range_predicates(rng: random.Random) -> list[str]:
    day_count = draw_weighted(RANGE_DAY_COUNT_WEIGHTS, rng)
    if not (max_offset_days := DATA_DAY_COUNT - day_count):
        return []
    is_latest = rng.random() < LATEST_RANGE_PROBABILITY
    start = DATA_START + timedelta(days=max_offset_days if is_latest else rng.randint(0, max_offset_days))
    return [
        f"event.scanned_at >= TIMESTAMP '{start}'",
        f"event.scanned_at < TIMESTAMP '{start + timedelta(days=day_count)}'",
    ]


def draw_event_predicates(rng: random.Random) -> list[str]:
    depot_ids = range(1, DEPOT_COUNT + 1)
    candidates = [
        f"event.depot_id <> {rng.choice(depot_ids)}",
        f"event.depot_id IN {tuple(sorted(rng.sample(depot_ids, 40)))}",
        f"event.dwell_seconds > {rng.randint(600, 10_000)}",
        f"event.event_type = '{rng.choice(('delivered', 'exception', 'picked_up'))}'",
        "event.event_type IN ('sorted', 'departed', 'arrived')",
    ]
    return rng.sample(candidates, draw_weighted(EVENT_PREDICATE_COUNT_WEIGHTS, rng))


def draw_parcel_predicates(rng: random.Random) -> list[str]:
    max_route_id = rng.randint(501, ROUTE_COUNT)
    candidates = [
        f"parcel.route_id BETWEEN {max_route_id - 500} AND {max_route_id}",
        "parcel.service_level IN ('express', 'overnight')",
        f"parcel.weight_grams > {rng.randint(1_000, 25_000)}",
    ]
    return rng.sample(candidates, draw_weighted(PARCEL_PREDICATE_COUNT_WEIGHTS, rng))


def draw_variant(rng: random.Random) -> Variant:
    parcel_aggregates = rng.sample(PARCEL_AGGREGATES, rng.randint(1, 2))
    event_aggregates = rng.sample(EVENT_AGGREGATES, rng.randint(0, 2))
    return Variant(
        keys=(draw_weighted(FIRST_KEY_WEIGHTS, rng), draw_weighted(SECOND_KEY_WEIGHTS, rng)),
        aggregates=["count(*)", *parcel_aggregates, *event_aggregates],
        join_type=draw_weighted(JOIN_TYPE_WEIGHTS, rng),
        predicates=[*draw_range_predicates(rng), *draw_event_predicates(rng), *draw_parcel_predicates(rng)],
    )
