"""The queries of the scale benchmarks, and how each is computed from pieces of the data.

A piece holds the events and parcels of some values of `parcel_id`. Every query joins or groups by that column
first, so its answer is a merge of the pieces' partial results.
"""

import itertools
import random
from dataclasses import dataclass

from bench.loads import Client, Mix, generate_client_queries
from harness.variants import Variant
from harness.workload import QUERY_NAMES, VARIANT, Query, draw_query

JOINED_TABLES = "scan_events AS event JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id"
FULL_SORT = Query(
    "full_sort",
    f"""SELECT tracking_number, scanned_at, depot_id, event_type, price
        FROM {JOINED_TABLES} WHERE dwell_seconds % 1000 > 998 ORDER BY 1, 2, 3, 4""",
)
# The number of grouping columns, and the function that merges each aggregate.
GROUPINGS = {
    "route_day": (2, "sum sum sum max"),
    "parcel_rollup": (1, "sum sum"),
    "undelivered": (2, "sum min"),
    "depot_week": (2, "sum sum"),
    "depot_day": (1, "sum max"),
}


@dataclass(frozen=True)
class PiecewiseQuery:
    query: Query
    partial_sql: str
    merge_sql: str
    """Reads the table `partials`, which holds the results of `partial_sql` on all pieces."""


def build_grouped_query(name: str, sql: str, key_count: int, merge_functions: str) -> PiecewiseQuery:
    """`sql` has `key_count` grouping columns, and then one aggregate for each of `merge_functions`."""
    keys = [f"#{index + 1}" for index in range(key_count)]
    aggregates = [
        f"{function}(#{index})" for index, function in enumerate(merge_functions.split(), key_count + 1)
    ]
    return PiecewiseQuery(
        Query(name, sql), sql, f"SELECT {', '.join(keys + aggregates)} FROM partials GROUP BY ALL"
    )


def build_top_customers(query: Query) -> PiecewiseQuery:
    predicate = query.sql.partition("WHERE")[2].partition("GROUP BY")[0]
    return PiecewiseQuery(
        query,
        f"""SELECT customer_id, route_id, count(*) AS row_count, sum(price) AS price
            FROM {JOINED_TABLES} WHERE {predicate} GROUP BY 1, 2""",
        """SELECT name, region, sum(row_count), sum(price)
           FROM partials JOIN customers USING (customer_id) JOIN routes USING (route_id)
           GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100""",
    )


def build_drawn_query(name: str, query: Query) -> PiecewiseQuery:
    """Return `query`, one of the six or a variant, under the unique `name`."""
    if query.name == "top_customers":
        return build_top_customers(Query(name, query.sql))
    if isinstance(variant := query.parameters.get(VARIANT), Variant):
        functions = " ".join(aggregate.partition("(")[0] for aggregate in variant.aggregates)
        return build_grouped_query(name, query.sql, len(variant.keys), functions.replace("count", "sum"))
    return build_grouped_query(name, query.sql, *GROUPINGS[query.name])


def has_parameters(name: str) -> bool:
    return name in (*QUERY_NAMES, VARIANT)


def format_client_prefix(client: Client) -> str:
    """Return the start of the names of the queries of `client`."""
    return f"{client[0]}.{client[1]}."


def list_client_queries(mix: Mix, queries_per_client: int, seed: str) -> list[PiecewiseQuery]:
    return [
        build_drawn_query(f"{format_client_prefix(client)}{index}", query)
        for client in mix.list_clients()
        if has_parameters(client[0])
        for index, query in enumerate(
            itertools.islice(generate_client_queries(seed, client), queries_per_client)
        )
    ]


def list_queries(hot_key: int) -> list[PiecewiseQuery]:
    """A name that ends in `_even` is its query without skew. `hot_key` has 5% of the events."""

    def exclude_hot_key(sql: str, column: str) -> str:
        return sql.replace("WHERE", f"WHERE {column} <> {hot_key} AND")

    def build_outer_join(null_percent: int) -> str:
        return f"""SELECT route_id, count(*), sum(dwell_seconds % coalesce(weight_grams, 7))
            FROM (SELECT CASE WHEN dwell_seconds % 100 >= {null_percent} THEN parcel_id END AS parcel_id,
                         dwell_seconds
                  FROM scan_events WHERE parcel_id <> {hot_key}) AS event
            LEFT JOIN parcels AS parcel ON event.parcel_id = parcel.parcel_id GROUP BY 1"""

    drawn_queries = {name: draw_query(name, random.Random(name)) for name in QUERY_NAMES}
    route_day, rollup = drawn_queries["route_day"].sql, drawn_queries["parcel_rollup"].sql
    wide_columns = "max(tracking_number), min(service_level), max(created_at), sum(customer_id)"
    # Its aggregate needs both sides, so no part of it can precede the join.
    mixed_join = f"""SELECT route_id, count(*), sum(dwell_seconds % weight_grams)
        FROM {JOINED_TABLES} WHERE depot_id <> 300 GROUP BY 1"""
    grouped_queries = [
        ("route_day_even", exclude_hot_key(route_day, "event.parcel_id"), *GROUPINGS["route_day"]),
        (
            "route_day_wide",
            route_day.replace("FROM", f", {wide_columns} FROM"),
            2,
            "sum sum sum max max min max sum",
        ),
        ("parcel_rollup_even", exclude_hot_key(rollup, "parcel_id"), *GROUPINGS["parcel_rollup"]),
        ("mixed_join", mixed_join, 1, "sum sum"),
        ("mixed_join_even", exclude_hot_key(mixed_join, "event.parcel_id"), 1, "sum sum"),
        ("outer_join", build_outer_join(15), 1, "sum sum"),
        ("outer_join_even", build_outer_join(0), 1, "sum sum"),
    ]
    return [
        *(build_grouped_query(*arguments) for arguments in grouped_queries),
        *(build_drawn_query(name, query) for name, query in drawn_queries.items()),
        PiecewiseQuery(FULL_SORT, FULL_SORT.sql, "FROM partials ORDER BY 1, 2, 3, 4"),
    ]
