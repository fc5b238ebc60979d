"""Values and result types that are compared with PostgreSQL's, as text."""

# ruff: noqa: RUF001

import pytest

INTERVALS = """(VALUES (1, INTERVAL '1 month'), (2, '1 month'), (2, '1 year 2 days'), (2, NULL),
    (3, '36 hours'), (3, '50 hours 0.000001 seconds'), (3, '-1 month 3 days'), (4, NULL),
    (5, '9000 years 0.000001 seconds')) AS v (key, x)"""


def fetch_result(connection, sql, parameters=None):
    """Return the type of each column, and the text of each value."""
    result = connection.execute(sql, parameters).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.ftype(column) for column in columns], rows


@pytest.fixture
def assert_same_result(empty_cluster, postgres):
    """A function that compares a query's results, after it has run `setup_sql` on both servers."""
    with empty_cluster.connect() as connection:

        def compare(sql, setup_sql="SET TIME ZONE 'America/Sao_Paulo'", parameters=None):
            connection.execute(setup_sql)
            with postgres.transaction(force_rollback=True):
                postgres.execute(setup_sql)
                assert fetch_result(connection, sql, parameters) == fetch_result(postgres, sql, parameters)

        yield compare


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM generate_series(DATE '2021-02-01', DATE '2021-02-03', INTERVAL '1 day')",
        "SELECT generate_series(DATE '2018-11-03', DATE '2018-11-05', '12 hours')",
        "SELECT * FROM generate_series(DATE '2018-11-03', TIMESTAMP '2018-11-05', '1 day')",
        "SELECT * FROM generate_series(DATE '2018-11-03', NULL::date, '1 day')",
        "SELECT sum(n) / 4, max(n) FROM generate_series(1, 2 + 3) AS n",
        "SELECT * FROM generate_series(-2, '4', 3) AS a, generate_series(1::smallint, 2) AS b ORDER BY 1, 2",
        "SELECT * FROM generate_series(1, 1::bigint) AS a, generate_series(2147483648, 2147483647, -2) AS b",
        "SELECT * FROM generate_series(1, NULL)",
    ],
)
def test_series(assert_same_result, sql):
    assert_same_result(sql)


@pytest.mark.parametrize("fraction", [0, 0.1, 0.5, 0.75, 1])
@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_interval_percentile(assert_same_result, fraction, direction):
    percentile = f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY x {direction})"
    assert_same_result(
        f"""SELECT key, {percentile}, {percentile} FILTER (WHERE x < '1 year') FROM {INTERVALS}
        GROUP BY key ORDER BY key"""
    )


@pytest.mark.parametrize(
    "pattern",
    [
        *["s", "k", "i", "ſ", "σ", "ς", "ǅ", r"\u0053", "[^s]", "[r-t]", "[^a-z]", "[j-]", "[a-c-]", "[α-ω]"],
        *["[[:upper:]]", "[^[:lower:]]", r"[\W]", "(?x) [S k] | µ", "(?c)s", r"[\u0080-\U0010ffff]"],
    ],
)
def test_pattern_that_ignores_case(assert_same_result, pattern):
    text = "sSſkK\N{KELVIN SIGN}iIıİσςΣǄǅǆµμΜßẞjJcC-1 中"
    assert_same_result("SELECT regexp_replace(%s, %s, '_', 'gi')", parameters=[text, pattern])


def test_every_letter_matches_the_cases_that_postgres_does(assert_same_result):
    # Later letters depend on the release of Unicode.
    letters = [chr(code) for code in range(0x2C00)]
    rows = ", ".join(
        f"('{letter}')" for letter in letters if letter.swapcase() != letter and letter not in "ƛɤ"
    )
    assert_same_result(
        f"""WITH letters (letter) AS (VALUES {rows})
        SELECT letter, length(regexp_replace(alphabet, letter, '', 'gi')),
            regexp_instr(alphabet, letter, 1, 1, 0, 'i')
        FROM letters, (SELECT string_agg(letter, '' ORDER BY letter) FROM letters) AS a (alphabet)
        ORDER BY 1"""
    )
