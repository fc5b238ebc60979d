"""A search of a long text with a large pattern is simulated, and must select the same matches."""

import pytest

# It has thousands of states, and matches only the empty string in these texts.
LARGE_SUFFIX = "#{0,250}" * 5
TEXT = "repeat('-', 400000) || 'ab abcd é12,345 Straße x' || chr(10) || 'aab' || repeat('=', 400000) || 'z9'"
PATTERNS = [
    r"(\d+),(\d*)",
    r"(a|ab)(c|bcd)",
    r"(a+?)(b)",
    r"\m(\w+)ß(e)\M",
    r"(é)(\d)",
    r"^(-+)(a)",
    r"(==??)(z\d)$",
    r"(b)((?:==)+)",
    r"(q)(r)",
]
CALLS = [
    "body ~ %(pattern)s",
    "regexp_count(body, %(pattern)s)",
    "regexp_instr(body, %(pattern)s, 2, 1, 1)",
    r"md5(regexp_replace(body, %(pattern)s, '<\2|\1>', 'g'))",
]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_simulated_search_equals_ordinary_search(empty_cluster, pattern):
    sql = f"SELECT {', '.join(CALLS)} FROM (SELECT {TEXT} AS body) AS notes"
    with empty_cluster.connect() as connection:
        expected = connection.execute(sql, {"pattern": pattern}).fetchall()
        assert connection.execute(sql, {"pattern": pattern + LARGE_SUFFIX}).fetchall() == expected
