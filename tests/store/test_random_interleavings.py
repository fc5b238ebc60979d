"""Seeded interleavings of DDL, views and transactions in two sessions, each on its own coordinator.

A *program* is a generator that yields statements and receives their cursors. An error rolls it back.
"""

import itertools
import random
from collections import Counter

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig

STATEMENT_COUNT = 300
TABLE_NAMES = ["t", "u"]
COLUMN_NAMES = ["a", "b", "c"]
# Conflicts, and missing, duplicate or ambiguous objects.
EXPECTED_SQLSTATES = {"40001", "2BP01", "42P01", "42P07", "42P10", "42701", "42702", "42703"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = ClusterConfig(worker_count=1)
    with Cluster(config, tmp_path_factory.mktemp("state"), coordinator_count=2) as cluster:
        yield cluster


@pytest.fixture
def sessions(cluster):
    cluster.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s")
    options = {"options": "-c search_path=s", "prepare_threshold": None}
    first, second = (coordinator.connect(**options) for coordinator in cluster.coordinators)
    with first, second:
        yield [first, second]


def interleave_programs(generator, sessions, create_program):
    """Run a series of programs in each session, and roll back those that have not ended."""
    programs, statements = [None, None], [None, None]
    for _ in range(STATEMENT_COUNT):
        index = generator.randrange(2)
        while statements[index] is None:
            programs[index] = create_program()
            statements[index] = next(programs[index], None)
        print(f"{index}: {statements[index]}")
        try:
            statements[index] = programs[index].send(sessions[index].execute(statements[index]))
        except StopIteration:
            statements[index] = None
        except psycopg.Error as error:
            if error.sqlstate not in EXPECTED_SQLSTATES:
                raise
            print(f"{index}: {error.sqlstate}")
            sessions[index].execute("ROLLBACK")
            statements[index] = None
    for session in sessions:
        session.execute("ROLLBACK")


class ViewWorkload:
    """Each table has one row. Its `origin` survives replacements, and each column starts as `origin.name`."""

    def __init__(self, generator):
        self.generator = generator
        self.numbers = itertools.count()
        # By a view's name, its value at first and after a replacement of its table.
        self.accepted_values = {}
        self.checked_view_count = 0

    def format_columns(self, origin_sql):
        names = self.generator.sample(COLUMN_NAMES, self.generator.randint(2, 3))
        return ", ".join(
            [*(f"{origin_sql} || '.{name}' AS {name}" for name in names), f"{origin_sql} AS origin"]
        )

    def change_table(self):
        table, other_table = self.generator.sample(TABLE_NAMES, 2)
        column, other_column = self.generator.sample(COLUMN_NAMES, 2)
        number = next(self.numbers)
        creation = f"CREATE TABLE {table} AS SELECT {self.format_columns(repr(f'table {number}'))}"
        yield self.generator.choice(
            [
                f"CREATE OR REPLACE TABLE {table} AS SELECT {self.format_columns('origin')} FROM {table}",
                f"CREATE OR REPLACE TABLE {table} AS SELECT {self.format_columns('origin')} FROM {table}",
                f"ALTER TABLE {table} RENAME TO old_{number}; {creation}",
                f"DROP TABLE {table} CASCADE; {creation}",
                f"ALTER TABLE {table} RENAME TO spare; ALTER TABLE {other_table} RENAME TO {table}; "
                f"ALTER TABLE spare RENAME TO {other_table}",
                f"ALTER TABLE {table} DROP IF EXISTS {column}, ADD {column} text DEFAULT 'added {number}'",
                f"ALTER TABLE {table} RENAME {column} TO spare; "
                f"ALTER TABLE {table} RENAME {other_column} TO {column}; "
                f"ALTER TABLE {table} RENAME spare TO {other_column}",
                f"COMMENT ON TABLE {table} IS 'comment {number}'",
            ]
        )

    def create_view(self):
        table, other_table = self.generator.sample(TABLE_NAMES, 2)
        column, name = self.generator.choice(COLUMN_NAMES), f"v{next(self.numbers)}"
        query, position = self.generator.choice(
            [
                (f"SELECT {column} FROM {table}", None),
                (f"SELECT (SELECT {column} FROM {table}) FROM {other_table}", None),
                (f"WITH w (first, second) AS (TABLE {table}) SELECT second FROM w", 1),
            ]
        )
        kind = self.generator.choice(["VIEW", "TEMPORARY VIEW"])
        # No statement of the other session runs within one message.
        cursor = yield f"TABLE {table}; SELECT {column} FROM {table}; CREATE {kind} {name} AS {query}"
        [row] = cursor.fetchall()
        values = dict(zip((field.name for field in cursor.description), row, strict=True))
        column = column if position is None else list(values)[position]
        replaced_value = values["origin"] if column == "origin" else f"{values['origin']}.{column}"
        self.accepted_values[name] = [[(values[column],)], [(replaced_value,)]]

    def read_view(self):
        if self.accepted_values:
            name = self.generator.choice(list(self.accepted_values)[-4:])
            assert (yield f"TABLE {name}").fetchall() in self.accepted_values[name]
            self.checked_view_count += 1

    def read_table(self):
        assert (yield f"SELECT count(*) FROM {self.generator.choice(TABLE_NAMES)}").fetchall() == [(1,)]

    def run_program(self):
        actions = [self.change_table, self.create_view, self.read_view, self.read_table]
        is_block = self.generator.random() < 0.4
        if is_block:
            yield "BEGIN"
        for action in self.generator.choices(actions, [3, 2, 5, 2], k=3 if is_block else 1):
            yield from action()
        if is_block:
            yield "COMMIT"


@pytest.mark.parametrize("seed", range(3))
def test_views_and_queries_read_what_they_were_bound_to(sessions, seed):
    workload = ViewWorkload(random.Random(seed))
    for table in TABLE_NAMES:
        sessions[0].execute(f"CREATE TABLE {table} AS SELECT {workload.format_columns(repr(table))}")
    interleave_programs(workload.generator, sessions, workload.run_program)
    assert workload.checked_view_count >= 15


class RowWorkload:
    """Rows enter `inbox`, and only move. A row's `price` is its id, until that column is reset."""

    def __init__(self, generator, changes_rows):
        self.generator, self.changes_rows = generator, changes_rows
        self.numbers = itertools.count()
        self.confirmed_ids = []

    def insert_rows(self):
        ids = [next(self.numbers) for _ in range(3)]
        yield "BEGIN"
        for row_id in ids[:-1]:
            yield f"INSERT INTO inbox (id, price) VALUES ({row_id}, {row_id})"
        # No reset can follow the last statement before the check.
        cursor = yield (
            f"INSERT INTO inbox (id, price) VALUES ({ids[-1]}, {ids[-1]}); COMMIT; "
            f"SELECT price FROM inbox WHERE id = {ids[-1]}"
        )
        self.confirmed_ids += ids
        while cursor.nextset():
            pass
        assert cursor.fetchall() == [(ids[-1],)]

    def archive_rows(self):
        yield "BEGIN"
        yield "INSERT INTO archive SELECT id FROM inbox"
        yield self.generator.choice(["TRUNCATE inbox", "CREATE OR REPLACE TABLE inbox (id int, price int)"])
        yield "COMMIT"

    def replace_table(self):
        row_id = next(self.numbers)
        query = f"SELECT id, price FROM inbox UNION ALL SELECT {row_id}, {row_id}"
        yield self.generator.choice(
            [
                f"CREATE OR REPLACE TABLE inbox AS {query}",
                f"CREATE TABLE spare AS {query}; DROP TABLE inbox; ALTER TABLE spare RENAME TO inbox",
            ]
        )
        self.confirmed_ids.append(row_id)

    def move_rows(self):
        condition = f"id % 3 = {self.generator.randrange(3)}"
        yield f"BEGIN ISOLATION LEVEL {self.generator.choice(['READ COMMITTED', 'REPEATABLE READ'])}"
        for (row_id,) in sorted((yield f"DELETE FROM inbox WHERE {condition} RETURNING id")):
            yield f"INSERT INTO archive VALUES ({row_id})"
        yield "COMMIT"

    def rewrite_rows(self):
        table = self.generator.choice(["inbox", "archive"])
        yield "BEGIN"
        yield self.generator.choice(
            [
                f"UPDATE {table} SET id = id WHERE id % 2 = 0",
                f"MERGE INTO {table} t USING {table} s ON s.id = t.id WHEN MATCHED THEN UPDATE SET id = s.id",
            ]
        )
        yield "COMMIT"

    def reset_column(self):
        yield "ALTER TABLE inbox DROP price, ADD price int"

    def run_program(self):
        programs = [self.insert_rows, self.archive_rows, self.replace_table, self.reset_column]
        return self.generator.choice(programs + [self.move_rows, self.rewrite_rows] * 2 * self.changes_rows)()


@pytest.mark.parametrize("changes_rows", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_each_confirmed_row_is_stored_once(sessions, seed, changes_rows):
    workload = RowWorkload(random.Random(seed), changes_rows)
    sessions[0].execute("CREATE TABLE inbox (id int, price int); CREATE TABLE archive (id int)")
    interleave_programs(workload.generator, sessions, workload.run_program)
    rows = sessions[0].execute("SELECT id FROM inbox UNION ALL TABLE archive").fetchall()
    assert Counter(row_id for (row_id,) in rows) == Counter(workload.confirmed_ids)
