"""Runs a plan as a query, as the source of a table or an export, or in a shared pass."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from random import Random

import duckdb
import psycopg

from harness.cluster import Cluster, Row
from harness.reference import use_postgres_dialect
from memory_fuzz.plans import MAX_ROW_BYTES, Plan, PlanGenerator

STATEMENT_TIMEOUT_MS = 120_000


class Mode(Enum):
    QUERY = "query"
    TABLE = "CREATE TABLE AS"
    PARQUET = "COPY to Parquet"
    CSV = "COPY to CSV"
    SHARED = "shared pass"


MODE_WEIGHTS = {Mode.QUERY: 8, Mode.TABLE: 4, Mode.PARQUET: 2, Mode.CSV: 1, Mode.SHARED: 5}
FIRST_CACHED_SEED = 1_000_000


@dataclass(frozen=True)
class Case:
    seed: int
    mode: Mode
    plans: list[Plan]
    """The seed's plan. In a shared pass, the others are prefixes of it."""


def generate_case(seed: int, budget_bytes: int) -> Case:
    random = Random(f"case {seed}")
    [mode] = random.choices(list(MODE_WEIGHTS), list(MODE_WEIGHTS.values()))
    plan = PlanGenerator(seed, budget_bytes).generate_plan()
    prefixes = [
        PlanGenerator(seed, budget_bytes).generate_plan(random.randint(0, len(plan.step_names)))
        for _ in range(random.randint(1, 3) if mode is Mode.SHARED else 0)
    ]
    return Case(seed, mode, [plan, *prefixes])


@dataclass(frozen=True)
class StatementRunner:
    cluster: Cluster
    reference: duckdb.DuckDBPyConnection

    def run_case(self, case: Case) -> list[list[Row] | psycopg.Error]:
        """Submit the plans of `case` together, and return the rows or the error of each."""
        options = f"-cforce_group_size={len(case.plans)}" if case.mode is Mode.SHARED else ""
        if case.seed >= FIRST_CACHED_SEED:
            options += " -cpartition_cache=force"
        with ThreadPoolExecutor(len(case.plans)) as executor:
            return list(executor.map(lambda plan: self.run_plan(case, plan, options), case.plans))

    def run_plan(self, case: Case, plan: Plan, options: str) -> list[Row] | psycopg.Error:
        """Return the rows of `plan.final_query`, which reads the table or export if `case` writes one."""
        options += f" -cstatement_timeout={STATEMENT_TIMEOUT_MS}"
        options += f" -cforce_runtime_filters={'always' if len(plan.sql) % 2 else 'off'}"
        try:
            with self.cluster.connect(options=options) as connection:
                if case.mode is Mode.TABLE:
                    return self.read_through_table(connection, plan, f"table_{case.seed}")
                if case.mode in (Mode.PARQUET, Mode.CSV):
                    return self.read_through_export(connection, plan, f"{case.seed}.{case.mode.name.lower()}")
                return connection.execute(plan.sql).fetchall()
        except psycopg.Error as error:
            return error

    @staticmethod
    def read_through_table(connection: psycopg.Connection[Row], plan: Plan, table_name: str) -> list[Row]:
        # A second run must read the same files, since their layout decides the scratch of the scan.
        name = plan.relation.name
        connection.execute(
            f"CREATE TABLE IF NOT EXISTS {table_name} AS {plan.with_clause} SELECT * FROM {name}"
        )
        return connection.execute(
            f"WITH {name} AS (SELECT * FROM {table_name}) {plan.final_query}"
        ).fetchall()

    def read_through_export(
        self, connection: psycopg.Connection[Row], plan: Plan, file_name: str
    ) -> list[Row]:
        name, path = plan.relation.name, self.cluster.state_directory / "store/exports" / file_name
        connection.execute(f"COPY ({plan.with_clause} SELECT * FROM {name}) TO '{file_name}'")
        source = f"read_parquet('{path}')"
        if path.suffix == ".csv":
            types = {"id": "bigint"} | {
                column.sql: "text" if column.is_text else "bigint" for column in plan.relation.columns
            }
            source = f"""read_csv('{path}', columns = {types}, auto_detect = false, header = false,
                allow_quoted_nulls = false, max_line_size = {2 * MAX_ROW_BYTES})"""
        try:
            return self.fetch_reference_rows(f"WITH {name} AS (FROM {source}) {plan.final_query}")
        finally:
            path.unlink()

    def fetch_reference_rows(self, sql: str) -> list[Row]:
        with self.reference.cursor() as cursor:
            return use_postgres_dialect(cursor).execute(sql).fetchall()
