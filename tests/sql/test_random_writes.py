"""Random statements, transactions and COPY data leave the same tables, tags and errors as in PostgreSQL."""

import random

import pytest

from harness.postgres import run_statement, run_unordered

# For each type, texts that it accepts, and then one that it refuses.
TEXTS = {
    "smallint": ["1", " -7 ", "32767", "32768"],
    "bigint": ["0", "9007199254740993", "1.5"],
    "numeric(5,2)": ["1.005", "-0.1", "1e2", "1000"],
    "numeric": ["1.50", "NaN", "1e-20", "1,5"],
    "float8": ["0.1", "-Infinity", "1e999"],
    "boolean": ["t", "no", "2"],
    "varchar(3)": ["äö", "abc  ", "", "abcd"],
    "date": ["2026-02-28", "3/4/2026", "2026-02-30"],
    "timestamptz": ["2026-01-01 10:00+02", "2026-01-01", "noon"],
    "interval": ["1 day", "-00:00:00.000001", "long"],
}
NUMBERS = ["1", "-2", "2.5", "1e1", "3::bigint", "'4'::numeric(3,1)", "1 + 1"]
DOUBTFUL_ENTRIES = ["40000", "true", "2.5"]
TABLES = ["t1", "t2"]
COLUMNS = ["a", "b", "c", "d"]


class StatementGenerator:
    """Each column name keeps one type, so that most statements are valid."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.types = dict(zip(COLUMNS, self.random.sample(list(TEXTS), len(COLUMNS)), strict=True))

    def draw_text(self, column, may_be_invalid=False):
        *valid_texts, invalid_text = TEXTS[self.types[column]]
        return (
            invalid_text if may_be_invalid and self.random.random() < 0.1 else self.random.choice(valid_texts)
        )

    def draw_entry(self, column, may_be_invalid):
        is_number = self.types[column].startswith(("smallint", "bigint", "numeric", "float", "varchar"))
        entries = [f"'{self.draw_text(column, may_be_invalid)}'", "NULL", "DEFAULT"]
        entries += [self.random.choice(NUMBERS), self.random.choice(DOUBTFUL_ENTRIES)]
        return self.random.choices(entries, [10, 1, 2, 5 * is_number, may_be_invalid])[0]

    def draw_rows(self, columns, draw_value):
        """Only the first value may be invalid, since it is unspecified which of two errors is reported."""
        return [
            ",".join(draw_value(column, (index, column) == (0, columns[0])) for column in columns)
            for index in range(self.random.choice([1, 1, 4]))
        ]

    def draw_definition(self, column):
        default = f"DEFAULT '{self.draw_text(column)}'"
        return f"{column} {self.types[column]} " + self.random.choice(
            ["", "", "NOT NULL", default, f"{default} NOT NULL"]
        )

    def draw_condition(self, alias):
        column = self.random.choice(COLUMNS[:3])
        operator = self.random.choice(["=", "<>", "<", ">=", "IS DISTINCT FROM"])
        return f"{alias}.{column} {operator} '{self.draw_text(column)}'"

    def draw_assignments(self, *aliases):
        """A column gets an entry, or its value in the relation of one of `aliases`."""
        columns = self.random.sample(COLUMNS[:3], self.random.choice([1, 2]))
        values = [
            [
                self.draw_entry(column, len(columns) == 1 and not aliases),
                *(f"{name}.{column}" for name in aliases),
            ]
            for column in columns
        ]
        return ", ".join(map("{} = {}".format, columns, map(self.random.choice, values)))

    def draw_merge(self, table, source, key):
        choose, condition = self.random.choice, self.draw_condition
        actions = ["DELETE", "DO NOTHING", *(f"UPDATE SET {self.draw_assignments('s')}" for _ in range(2))]
        values = ", ".join(choose([f"s.{column}", self.draw_entry(column, False)]) for column in COLUMNS[:3])
        clauses = [
            f"MATCHED AND {condition(choose('sx'))} THEN {choose(actions)}",
            f"NOT MATCHED AND {condition('s')} THEN {choose(['DO NOTHING', 'INSERT DEFAULT VALUES'])}",
            f"MATCHED THEN {choose(actions)}",
            f"NOT MATCHED THEN INSERT (a, b, c) VALUES ({values})",
        ]
        indexes = sorted(self.random.sample(range(len(clauses)), self.random.randint(1, len(clauses))))
        return f"MERGE INTO {table} x USING {source} ON s.{key} = x.{key} AND {condition('x')}" + "".join(
            f" WHEN {clauses[index]}" for index in indexes
        )

    def draw_row_change(self, table):
        choose, condition = self.random.choice, self.draw_condition("x")
        key, other_table, returning = choose(COLUMNS[:3]), choose(TABLES), choose(["", "RETURNING *"])
        # It is unspecified which of several matching source rows an UPDATE uses.
        source = f"""(SELECT DISTINCT ON ({key}) a, b, c FROM {other_table}
            ORDER BY {key}, a::text COLLATE "C", b::text COLLATE "C", c::text COLLATE "C") s"""
        update, join = f"UPDATE {table} x SET", f"WHERE s.{key} = x.{key}"
        return choose(
            [
                f"{update} {self.draw_assignments()} WHERE {condition} {returning}",
                f"{update} {self.draw_assignments('s', 'x')} FROM {source} {join} {returning}",
                f"DELETE FROM {table} x WHERE {condition} AND {self.draw_condition('x')} {returning}",
                f"DELETE FROM {table} x USING {other_table} s {join} AND {condition} RETURNING x.*",
                self.draw_merge(table, source, key),
                self.draw_merge(table, source, key),
            ]
        )

    def draw_statement(self):
        """Return its text, and its data if it is a COPY."""
        choose = self.random.choice
        table, column, columns = (
            choose(TABLES),
            choose(COLUMNS),
            self.random.sample(COLUMNS[:3], choose([2, 3, 3])),
        )
        names, rows = (
            ", ".join(columns),
            ", ".join(f"({row})" for row in self.draw_rows(columns, self.draw_entry)),
        )
        definitions = ", ".join(map(self.draw_definition, COLUMNS[:3]))
        change = choose(["SET NOT NULL", "DROP NOT NULL", "DROP DEFAULT"])
        weights = {
            f"CREATE {choose(['', '', 'TEMP'])} TABLE {table} ({definitions})": 4,
            f"DROP TABLE IF EXISTS {table}": 2,
            f"TRUNCATE {table}": 1,
            f"INSERT INTO {table} ({names}) VALUES {rows}": 16,
            f"INSERT INTO {table} ({names}) VALUES {rows} RETURNING *": 1,
            f"INSERT INTO {table} ({names}) SELECT {names} FROM {choose(TABLES)}": 2,
            self.draw_row_change(table): 20,
            f"COPY {table} ({names}) FROM STDIN csv": 5,
            f"ALTER TABLE {table} ADD IF NOT EXISTS {self.draw_definition('d')}": 2,
            f"ALTER TABLE {table} DROP IF EXISTS d": 1,
            f"ALTER TABLE {table} ALTER {column} {change}": 2,
            f"ALTER TABLE {table} ALTER {column} SET DEFAULT '{self.draw_text(column)}'": 1,
            f"TABLE {table}": 5,
            "BEGIN": 3,
            "COMMIT": 6,
            "ROLLBACK": 1,
            "SAVEPOINT s": 2,
            "ROLLBACK TO s": 2,
        }
        [sql] = self.random.choices(list(weights), list(weights.values()))
        lines = [f"{row}\n".encode() for row in self.draw_rows(columns, self.draw_text)]
        return sql, lines if sql.startswith("COPY") else None


@pytest.mark.parametrize("seed", range(6))
def test_random_statements_have_the_outcomes_of_postgres(empty_cluster, postgres, seed):
    generator, history, row_count = StatementGenerator(seed), [], 0
    prologue = ["ROLLBACK", "DISCARD ALL", "SET TimeZone = 'Europe/Berlin'", "DROP TABLE IF EXISTS t1, t2"]
    epilogue = ["COMMIT", *(f"TABLE {schema}{table}" for schema in ("", "public.") for table in TABLES)]
    statements = [generator.draw_statement() for _ in range(300)]
    with empty_cluster.connect() as connection:
        for statement in [*zip(prologue), *statements, *zip(epilogue)]:
            expected = run_unordered(postgres, *statement)
            history.append(f"{statement}: {expected}")
            assert run_unordered(connection, *statement) == expected, "\n".join(history[-30:])
            row_count += 0 if isinstance(expected, str) else len(expected[1])
    assert row_count > 0


@pytest.mark.parametrize(
    "options",
    [
        "FORMAT text",
        "FORMAT text, DELIMITER ',', NULL ''",
        "FORMAT csv",
        "FORMAT csv, ESCAPE '\\', NULL 'N'",
        "FORMAT csv, FORCE_NULL (a), FORCE_NOT_NULL (b)",
    ],
)
def test_random_copy_data_gives_the_rows_of_postgres(empty_cluster, postgres, options):
    generator, loaded_count = random.Random(options), 0
    delimiter = "\t" if options == "FORMAT text" else ","
    fragments = [
        "",
        "N",
        "é",
        " ",
        '"',
        '""',
        '"a,\n"',
        '"\\""',
        "\\N",
        "\\n",
        "\\\\",
        "\\x41",
        "\\101",
        "\\,",
    ]
    with empty_cluster.connect() as connection:
        for _ in range(150):
            fields = ["".join(generator.choices(fragments, k=generator.randrange(3))) for _ in range(4)]
            line_break = (
                generator.choice(["\n", "\r\n"]) if "csv" in options and '"' not in "".join(fields) else "\n"
            )
            text = (
                delimiter.join(fields[:2])
                + line_break
                + delimiter.join(fields[2:])
                + generator.choice(["", line_break])
            )
            outcomes = []
            for client in (connection, postgres):
                client.execute("ROLLBACK; BEGIN; CREATE TEMP TABLE pairs (a text, b text)")
                pieces = [bytes([byte]) for byte in text.encode()]
                outcome = run_statement(client, f"COPY pairs FROM STDIN ({options})", pieces)
                outcomes.append((outcome, run_statement(client, "TABLE pairs")))
            assert outcomes[0] == outcomes[1], text
            loaded_count += not isinstance(outcome, str)
    assert loaded_count > 30
