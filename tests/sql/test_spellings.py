"""Valid spellings that the parser library misreads. The expected values are PostgreSQL's."""

import pytest

from harness.session import raises_sqlstate


@pytest.mark.parametrize(
    ("sql", "expected_value"),
    [
        ("SELECT 'a'||/*c*/'b'", "ab"),
        ("SELECT 4|/*c*/1", 5),
        ("SELECT 'é|/*'||/* |/* ; */ */'*/'||$$|/*$$ -- |/*", "é|/**/|/*"),
        ("SELECT ||/8.0 + 19", 3.0),
        ("SELECT 'a'||--c;\n'b'", "ab"),
        ("SELECT 'a'||--it's\n'b'", "ab"),
        (r"SELECT E'\303\251'", "é"),
        (r"SELECT E'\\\xE2\x82\254\\303\101'", r"\€\303A"),
        (r"SELECT '\303\251' || $$\303$$ || U&'\2603' /* \377 */", "\\303\\251\\303\u2603"),
        (
            "SELECT trim(LEADING '0120', '0') || trim(TRAILING '0120', '0') || trim(BOTH '0120', '0')",
            "12001212",
        ),
        (
            "SELECT trim(LEADING '0' FROM '0120') || trim(FROM ' 3 ') || trim(TRAILING FROM '040', '0')",
            "120304",
        ),
        ("WITH one AS (SELECT 1), other AS (TABLE one) TABLE other UNION TABLE one", 1),
        ("WITH one AS (SELECT 1) SELECT (TABLE one) FROM (TABLE one) AS other WHERE 1 IN (TABLE one)", 1),
        ("SELECT count(*) table FROM generate_series(1, 3)", 3),
        ("SELECT ((SELECT 1) LIMIT 1)", 1),
        ("SELECT ((SELECT n FROM generate_series(1, 3) n) ORDER BY 1 DESC LIMIT 1) + 1", 4),
        ("SELECT max((n + 1) ORDER BY n DESC) FROM generate_series(1, 3) n", 4),
        ("SELECT n FROM generate_series(1, 3) AS n ORDER BY n FETCH FIRST 1 ROW ONLY OFFSET 1", 2),
        ("SELECT n FROM generate_series(1, 3) AS n ORDER BY n FETCH NEXT ROW ONLY OFFSET 2 ROWS", 3),
        ("SELECT n FROM generate_series(1, 3) AS n ORDER BY n FETCH NEXT (3 - 2) ROWS ONLY OFFSET 1", 2),
    ],
)
def test_statement_is_accepted(freight_cluster, sql, expected_value):
    assert freight_cluster.fetch_rows(sql) == [(expected_value,)]


def test_escapes_must_form_characters(freight_cluster):
    with raises_sqlstate("22021"):
        freight_cluster.execute(r"SELECT E'\303x'")
