"""Range joins whose cells do not separate the rows."""

from known_issues import check_equal, fetch_rows_or_sqlstate, intermittent_issue


@intermittent_issue
def test_text_ranges_with_equal_bounds_are_not_joined_with_all_rows(empty_cluster):
    codes_sql = "SELECT (a * 1000 + b)::text FROM generate_series(100, 299) a, generate_series(0, 999) b"
    with empty_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE codes (code) AS {codes_sql}")
        connection.execute("CREATE TABLE ranges AS SELECT code AS low, code AS high FROM codes")
        connection.execute("SET statement_timeout = '3s'")
        sql = "SELECT count(*) FROM codes JOIN ranges ON code BETWEEN low AND high"
        check_equal(fetch_rows_or_sqlstate(connection, sql), [(200_000,)])
