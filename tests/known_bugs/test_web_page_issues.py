"""Known issues of the web page, in headless Chromium, and of the history that it shows."""

import time
from contextlib import ExitStack, closing

import pytest
from known_issues import check_at_most, check_equal, check_within, deterministic_issue, intermittent_issue
from playwright.sync_api import expect, sync_playwright

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.programs import require_program
from harness.session import ENDLESS_QUERY, raises_sqlstate, run_in_background
from harness.wire import RawSession, build_message

LARGE_COPY = b"COPY (SELECT repeat(md5(value::text), 4) FROM numbers) TO STDOUT"
expect.set_options(timeout=60_000)


@pytest.fixture
def cluster(data, tmp_path):
    config = ClusterConfig(data, 1, 1, coordinator_arguments=["--max-running-queries-per-user=1"])
    with Cluster(config, tmp_path) as cluster:
        yield cluster


@pytest.fixture
def page(cluster):
    """Its history has one failed query."""
    executable_path = require_program("chromium")
    with raises_sqlstate("42P01"):
        cluster.execute("/* nightly */ TABLE missing")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=["--disable-quic"])
        page = browser.new_page(base_url=f"http://127.0.0.1:{cluster.coordinators[0].http_port}")
        page.goto("/")
        expect(page.locator("#ended-queries a")).to_have_count(1)
        yield page


@pytest.fixture
def start_query(cluster):
    """A function that starts a query, which runs or waits until the test ends. It returns the query's id."""
    with ExitStack() as stack:

        def start():
            connection = stack.enter_context(cluster.connect())
            return stack.enter_context(run_in_background(connection, ENDLESS_QUERY))[0]

        yield start


def fetch_query_value(cluster, condition, expression):
    rows = cluster.fetch_rows(f"SELECT {expression} FROM system.queries WHERE {condition}")
    return rows[0][0] if rows else None


@deterministic_issue
def test_live_rows_are_visible_after_details_are_closed(page, start_query):
    page.locator("#ended-queries a").click()
    page.get_by_role("button", name="Close").click()
    page.mouse.move(0, 0)
    # A refresh fixes the heights of the sections.
    with page.expect_response("**/api/partition-cache"):
        pass
    for _ in range(5):
        start_query()
    expect(page.locator("#live-queries a")).to_have_count(5)
    section = page.locator("section", has=page.locator("#live-queries"))
    check_equal(section.evaluate("section => section.scrollHeight - section.clientHeight"), 0)


@deterministic_issue
def test_pinned_row_shows_its_outcome(cluster, page, start_query):
    query_id = start_query()
    page.get_by_label("Search the history").fill("missing")
    page.locator("#live-queries a").focus()
    cluster.execute(f"CANCEL QUERY '{query_id}'")
    expect(page.get_by_role("button", name="Cancel")).to_have_count(0)
    check_within(lambda: not page.locator("#live-queries .state-ended").count(), "the outcome is shown", 3)


@deterministic_issue
def test_cancel_button_fits_a_narrow_window(page, start_query):
    page.set_viewport_size({"width": 1024, "height": 800})
    start_query()
    start_query()
    expect(page.locator("#live-queries")).to_contain_text("max-running-queries-per-user")
    section = page.locator("section", has=page.locator("#live-queries"))
    check_equal(section.evaluate("section => section.scrollWidth - section.clientWidth"), 0)


@deterministic_issue
def test_history_link_keeps_its_focus(cluster, page):
    page.locator("#ended-queries a").focus()
    cluster.execute("SELECT max(value % 7) FROM numbers")
    expect(page.locator("#ended-queries a")).to_have_count(2)
    check_equal(page.locator("#ended-queries a:focus").count(), 1)


@deterministic_issue
def test_query_id_prefix_may_be_upper_case(cluster, page):
    query_id = fetch_query_value(cluster, "state = 'failed'", "query_id")
    prefix = query_id[: max(8, next(index for index, digit in enumerate(query_id) if digit.isalpha()) + 1)]
    assert page.request.get(f"/api/queries/{prefix}").ok
    check_equal(page.request.get(f"/api/queries/{prefix.upper()}").status, 200)


@deterministic_issue
@pytest.mark.parametrize("word", ["42P01", "nightly"])
def test_history_search_finds_sqlstate_and_comment(page, word):
    check_equal(page.request.get(f"/api/queries?search={word}").json()["ended_count"], 1)


@deterministic_issue
def test_cached_table_has_its_new_name(cluster):
    with cluster.connect(options="-cpartition_cache=force -cforce_distribution=hash") as connection:
        connection.execute("CREATE TABLE facts AS SELECT value AS id FROM numbers")
        connection.execute("SELECT count(*) FROM facts a JOIN facts b USING (id)")
        connection.execute("ALTER TABLE facts RENAME TO renamed")
    sql = "SELECT DISTINCT table_name FROM system.partition_cache"
    check_equal(wait_until(lambda: cluster.fetch_rows(sql), "the table is cached"), [("renamed",)])


@deterministic_issue
def test_long_delivery_stays_in_the_history(cluster, connection):
    condition = "starts_with(sql, 'COPY')"
    with closing(RawSession(cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", LARGE_COPY + b"\0"))
        next(tag for tag, _ in session.read_replies() if tag == b"d")
        for _ in range(1050):
            with raises_sqlstate("42P01"):
                connection.execute("TABLE missing")
        assert session.exchange_messages(b"") == []
    check_equal(fetch_query_value(cluster, condition, "state"), "finished")


@intermittent_issue
def test_stalled_delivery_ends_at_its_statement_timeout(cluster, page):
    with closing(RawSession(cluster.port)) as session:
        assert not session.exchange_messages(build_message(b"Q", b"SET statement_timeout = '5s'\0"))
        session.socket.sendall(build_message(b"Q", LARGE_COPY + b"\0"))
        time.sleep(12)
        session.exchange_messages(b"")
    [query] = wait_until(lambda: page.request.get("/api/queries?search=COPY").json()["ended"], "it has ended")
    check_at_most(query["total_ms"], 10_000)


@intermittent_issue
def test_query_of_a_killed_coordinator_has_no_stale_figures(cluster, page, start_query):
    query_id = start_query()
    condition = f"query_id = '{query_id}'"
    wait_until(lambda: fetch_query_value(cluster, condition, "cpu_ms > 2000"), "the query has run", 120)
    [coordinator] = cluster.coordinators
    coordinator.kill()
    coordinator.start()
    cluster.wait_until_whole()
    wait_until(lambda: fetch_query_value(cluster, condition, "state = 'failed'"), "the query is listed", 120)
    if (total_ms := page.request.get(f"/api/queries/{query_id}").json()["total_ms"]) is not None:
        check_equal(total_ms >= 2000, True)
