"""The web page, in headless Chromium."""

import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
import pytest
from playwright.sync_api import expect, sync_playwright

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.programs import require_program
from harness.session import ENDLESS_QUERY, Store, fetch_with_id, raises_sqlstate, run_in_background
from harness.wire import RawSession, build_message
from harness.workload import ENDLESS_SQL

MARKUP = "<img/src=x/onerror=alert(1)>"
expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    """A page that must raise no script error."""
    executable_path = require_program("chromium")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path, args=["--disable-quic"]).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert not errors


def get_url(cluster):
    return f"http://127.0.0.1:{cluster.coordinators[0].http_port}/"


def test_queued_and_running_queries_can_be_cancelled(page, freight, tmp_path):
    config = ClusterConfig(data=freight, coordinator_arguments=["--max-running-queries-per-user=1"])
    with ThreadPoolExecutor() as executor, Cluster(config, tmp_path) as cluster:
        page.goto(get_url(cluster))
        page.on("dialog", lambda dialog: dialog.accept())
        rows = page.locator("#live-queries tr")
        running = executor.submit(cluster.execute, ENDLESS_SQL)
        expect(rows.filter(has=page.locator("progress"))).to_have_count(1)
        queued = executor.submit(cluster.execute, ENDLESS_SQL)
        expect(page.locator("#summary")).to_have_text("2 active workers, 1 running, 1 queued")

        rows.filter(has_text="max-running-queries-per-user").get_by_role("button", name="Cancel").click()
        assert isinstance(queued.exception(), psycopg.errors.QueryCanceled)
        expect(page.locator("#summary")).to_have_text("2 active workers, 1 running, 0 queued")
        rows.get_by_role("button", name="Cancel").click()
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
        expect(page.locator("#ended-queries .state-cancelled")).to_have_count(2)


@pytest.mark.parametrize("device", ["mouse", "keyboard"])
def test_cancel_button_stays_with_its_query(page, freight_cluster, device):
    messages = []
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.accept()))
    with ExitStack() as stack:
        connections = [stack.enter_context(freight_cluster.connect(name)) for name in ("ann", "bob", "cy")]
        futures = [stack.enter_context(run_in_background(client, ENDLESS_SQL))[1] for client in connections]
        page.goto(get_url(freight_cluster))
        buttons = page.get_by_role("button", name="Cancel")
        expect(buttons).to_have_count(3)
        buttons.nth(1).hover() if device == "mouse" else buttons.nth(1).focus()
        connections[0].cancel_safe()
        expect(buttons).to_have_count(2)
        if device == "mouse":
            page.mouse.down()
            page.mouse.up()
        else:
            page.keyboard.press("Enter")
        expect(buttons).to_have_count(1)
        assert [message.splitlines()[0] for message in messages] == ["Cancel this query of bob?"]
        assert isinstance(futures[1].exception(30), psycopg.errors.QueryCanceled)
        assert not futures[2].done()


def test_cancel_button_does_not_move_when_many_queries_above_it_end(page, tmp_path):
    messages = []
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.dismiss()))
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster, ExitStack() as stack:
        sql = "SELECT count(*) FROM " + ", ".join(f"generate_series(1, 1000) {name}" for name in "abc")
        connections = [stack.enter_context(cluster.connect(f"user_{index}")) for index in range(20)]
        query_ids = [stack.enter_context(run_in_background(client, sql))[0] for client in connections]
        page.set_viewport_size({"width": 1280, "height": 1400})
        page.goto(get_url(cluster))
        buttons = page.get_by_role("button", name="Cancel")
        expect(buttons).to_have_count(20)
        box = buttons.nth(18).bounding_box()
        page.mouse.move(box["x"] + box["width"] / 2, box["y"] + box["height"] - 2)
        for connection in connections[:18]:
            connection.cancel_safe()
        expect(buttons).to_have_count(2)
        assert buttons.first.bounding_box()["y"] == pytest.approx(box["y"], abs=0.1)
        page.mouse.down()
        page.mouse.up()
        [message] = messages
        assert query_ids[18] in message


def test_lost_worker_is_listed_first_and_found_in_any_letter_case(page, freight_cluster):
    def add_workers(route):
        document = route.fetch().json()
        workers = [document["workers"][0] | {"address": f"worker-{index}"} for index in range(12)]
        workers[11] |= {"state": "lost", "rss_bytes": 0}
        route.fulfill(json=document | {"workers": workers})

    page.route("**/api/workers", add_workers)
    page.goto(get_url(freight_cluster))
    expect(page.locator("#workers td").first).to_have_text("worker-11")
    page.get_by_label("Filter workers").fill("Lost")
    expect(page.locator("#workers tr")).to_have_count(2)
    page.unroute_all(behavior="wait")


def test_history_and_plan_survive_a_restart_and_stay_text(page, freight, tmp_path):
    sql = f"SELECT count(*) FROM parcels JOIN routes USING (route_id) WHERE region <> '{MARKUP}'"
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    with Cluster(ClusterConfig(data=freight), tmp_path) as cluster:
        with cluster.connect(user=MARKUP) as connection:
            connection.execute(sql)
        coordinator = cluster.coordinators[0]
        assert coordinator.stop() == 0
        coordinator.start()
        coordinator.wait_for_port(coordinator.http_port)

        page.goto(get_url(cluster))
        row = page.locator("#ended-queries tr", has_text=sql)
        expect(row.locator("td").nth(1)).to_have_text(MARKUP)
        row.get_by_role("link").click()
        expect(page.locator("#details-sql")).to_have_text(sql)
        expect(page.locator("#details-plan")).to_contain_text(re.compile(r"Join.*rows\D+900,?000", re.DOTALL))
        expect(page.locator("#timeline .bar-delivery")).to_have_count(1)
        expect(page.locator("img")).to_have_count(0)
        assert all(url.startswith(get_url(cluster)) for url in requested_urls)


def test_timeline_is_live_and_its_reasons_stay_text(page, freight_cluster):
    def add_reason(route):
        document = route.fetch().json()
        document["timeline"]["spans"][-1]["reason"] = MARKUP
        route.fulfill(json=document)

    with freight_cluster.connect() as connection, run_in_background(connection, ENDLESS_SQL) as (query_id, _):
        page.goto(f"{get_url(freight_cluster)}#{query_id}")
        expect(page.locator("#workers td").nth(2)).to_have_text(re.compile(r"^[01]\.\d\d$"))
        # One worker may claim every split of the endless stage, so that stage's count varies.
        stage_counts = re.compile(r"2 of 2 finished.*[01] of 2 finished.*0 of 1 finished")
        expect(page.locator("#timeline")).to_contain_text(stage_counts)
        expect(page.locator("#timeline-caption")).to_contain_text("has not ended")
        bar = page.locator("#timeline .bar-attempt").last
        expect(bar).not_to_have_attribute("title", bar.get_attribute("title"))
    expect(page.locator("#timeline-caption")).not_to_contain_text("has not ended")
    expect(page.locator("#timeline")).to_contain_text(stage_counts)
    box, track = bar.bounding_box(), bar.locator("..").bounding_box()
    assert 0.66 < (box["x"] + box["width"] - track["x"]) / track["width"] < 1.01

    page.route(f"**/api/queries/{query_id}", add_reason)
    expect(page.locator("#timeline")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)
    page.unroute_all(behavior="wait")


def test_one_full_worker_stands_out_among_a_thousand(page, freight_cluster):
    def add_workers(route):
        document = route.fetch().json()
        sample_count, worker = document["sample_count"], document["workers"][0]
        assert len(worker["rss_percents"]) == sample_count
        workers = [
            worker | {"address": f"worker-{index}", "rss_percents": [10] * sample_count}
            for index in range(1_000)
        ]
        workers[777] |= {"rss_bytes": worker["memory_cap_bytes"], "rss_percents": [100] * sample_count}
        route.fulfill(json=document | {"workers": workers})

    page.route("**/api/workers", add_workers)
    page.goto(get_url(freight_cluster))
    expect(page.locator("#workers td").first).to_have_text("worker-777")
    expect(page.locator("#workers-caption")).to_contain_text("10 of 1000 workers")
    dark_pixel_count = page.locator("#heatmap").evaluate("""canvas => {
        const { data } = canvas.getContext("2d").getImageData(canvas.width / 2, 0, 1, canvas.height);
        return data.filter((red, index) => index % 4 === 0 && red < 60 && data[index + 3] === 255).length;
    }""")
    assert 1 <= dark_pixel_count <= 4
    page.get_by_label("Filter workers").fill("worker-999")
    expect(page.locator("#workers tr")).to_have_count(2)
    page.unroute_all(behavior="wait")


def test_unresponsive_coordinator_is_reported_in_view(page, freight_cluster):
    with freight_cluster.connect() as connection:
        query_id, _ = fetch_with_id(connection, "SELECT max(route_id) FROM routes")
    page.set_viewport_size({"width": 1280, "height": 300})
    page.goto(f"{get_url(freight_cluster)}#{query_id}")
    expect(page.locator("#details")).to_be_visible()
    # A request that no handler answers stays pending.
    page.route("**/api/**", lambda route: None)
    expect(page.locator("#details-refresh-error")).to_contain_text("no response within")
    expect(page.locator("#details-refresh-error")).to_be_in_viewport()
    page.get_by_role("button", name="Close").click()
    page.locator("#ended-queries tr").last.scroll_into_view_if_needed()
    expect(page.locator("#error")).to_be_in_viewport()
    page.unroute_all(behavior="ignoreErrors")


def test_history_is_ordered_by_end_and_a_missing_plan_is_explained(page, freight, tmp_path):
    with Cluster(ClusterConfig(data=freight, worker_count=0), tmp_path) as cluster:
        with cluster.connect() as connection, run_in_background(connection, ENDLESS_SQL) as (query_id, _):
            for _ in range(101):
                with raises_sqlstate("42P01"):
                    cluster.execute("TABLE missing")
            page.goto(f"{get_url(cluster)}#{query_id}")
            expect(page.locator("#details-plan")).to_have_text("This statement has no plan yet.")
        expect(page.locator("#details-plan")).to_have_text("No plan was recorded for this statement.")
        expect(page.locator("#ended-queries a").first).to_have_text(query_id[:8])


def test_unknown_query_is_not_found(page, freight_cluster):
    page.goto(f"{get_url(freight_cluster)}#{'0' * 32}")
    expect(page.locator("#details-error")).to_contain_text("Not found")
    expect(page.locator("#error")).to_be_empty()


def test_workers_fit_the_window_and_the_median_line_has_gaps(page, freight_cluster):
    def add_gap(route):
        document = route.fetch().json()
        percents = [40] * 10 + [None] * (document["sample_count"] - 20) + [40] * 10
        worker = document["workers"][0] | {"rss_percents": percents, "address": "192.168.100.100:54321"}
        route.fulfill(json=document | {"workers": [worker]})

    page.set_viewport_size({"width": 1280, "height": 720})
    page.route("**/api/workers", add_gap)
    page.goto(get_url(freight_cluster))
    expect(page.locator("#workers tr")).to_have_count(2)
    assert page.locator("section").first.evaluate("section => section.scrollWidth <= section.clientWidth")
    count_line_pixels = """(canvas, x) => {
        const { data } = canvas.getContext("2d").getImageData(x, 20, 1, canvas.height - 20);
        return data.filter((blue, index) => index % 4 === 2 && blue - data[index - 2] > 100).length;
    }"""
    assert page.locator("#range-chart").evaluate(count_line_pixels, 58) > 0
    assert page.locator("#range-chart").evaluate(count_line_pixels, 300) == 0
    page.unroute_all(behavior="wait")


def run_failing_queries(cluster, count, user=None):
    with cluster.connect(user) as connection:
        for index in range(count):
            with raises_sqlstate("42P01"):
                connection.execute(f"TABLE missing_{index}")


def test_slow_delivery_is_shown_and_ends_last(page, freight_cluster):
    with closing(RawSession(freight_cluster.port)) as session:
        session.socket.sendall(build_message(b"Q", b"COPY parcels TO STDOUT\0"))
        page.goto(get_url(freight_cluster))
        elapsed_cell = page.locator("#live-queries tr", has_text="sending rows").locator("td").nth(5)
        expect(elapsed_cell).not_to_have_text(elapsed_cell.inner_text())
        run_failing_queries(freight_cluster, 101)
        assert session.exchange_messages(b"") == []
    expect(page.locator("#ended-queries td.sql").first).to_have_text("COPY parcels TO STDOUT")


def test_history_has_pages_and_a_search_and_short_ids_open(page, tmp_path):
    with Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster:
        run_failing_queries(cluster, 1, "u" * 60)
        run_failing_queries(cluster, 104)
        page.set_viewport_size({"width": 1280, "height": 720})
        page.goto(get_url(cluster))
        expect(page.locator("#history-caption")).to_have_text("1 to 100 of 105")
        page.get_by_role("button", name="Older").click()
        expect(page.locator("#history-caption")).to_have_text("101 to 105 of 105")
        page.get_by_label("Search the history").fill("UUU failed")
        expect(page.locator("#history-caption")).to_have_text("1 to 1 of 1")
        assert page.locator("#ended-queries td.sql").bounding_box()["width"] > 300
        page.goto(f"{get_url(cluster)}#{page.locator('#ended-queries a').inner_text()}")
        expect(page.locator("#details-sql")).to_have_text("TABLE missing_0")


def test_history_row_stays_under_the_pointer(page, tmp_path):
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster:
        run_failing_queries(cluster, 1)
        page.set_viewport_size({"width": 1280, "height": 1200})
        page.goto(get_url(cluster))
        page.locator("#ended-queries a").hover()
        short_id = page.locator("#ended-queries a").inner_text()
        run_failing_queries(cluster, 3)
        cluster.add_worker()
        expect(page.locator("#summary")).to_contain_text("2 active workers")
        expect(page.locator("#history-status")).to_contain_text("paused")
        page.mouse.down()
        page.mouse.up()
        expect(page.locator("#details-title")).to_contain_text(short_id)


def test_partition_cache_shows_what_it_holds_and_served(page, freight, tmp_path):
    with Cluster(ClusterConfig(freight), tmp_path) as cluster:
        page.goto(get_url(cluster))
        expect(page.locator("#partition-cache")).to_contain_text("Empty")
        with cluster.connect(options="-cpartition_cache=force") as connection:
            sql = "SELECT sum(dwell_seconds * price) FROM scan_events JOIN parcels USING (parcel_id)"
            query_id, _ = fetch_with_id(connection, sql)
        row_count = cluster.fetch_value("SELECT count(*) FROM parcels")
        cells = page.locator("#partition-cache tr", has_text="parcels").locator("td")
        expect(cells).to_contain_text(["parcels", "parcel_id", f"{row_count:,}"])
        page.get_by_role("link", name=query_id[:8]).click()
        expect(page.locator("#details-summary")).to_contain_text(
            re.compile(r"read [1-9].* from the partition")
        )


@pytest.fixture
def cluster(data, tmp_path, page):
    """It runs one query at a time. `page` shows it, with one failed query."""
    config = ClusterConfig(
        data, 1, 1, coordinator_arguments=["--max-running-queries-per-user=1", "--orphan-timeout=3s"]
    )
    with Cluster(config, tmp_path) as cluster:
        with raises_sqlstate("42P01"):
            cluster.execute("/* nightly */ TABLE missing -- report")
        page.goto(get_url(cluster))
        expect(page.locator("#ended-queries a")).to_have_count(1)
        yield cluster


@pytest.fixture
def start_query(cluster):
    """A function that starts a query, which runs or waits until the test ends. It returns the query's id."""
    with ExitStack() as stack:

        def start():
            connection = stack.enter_context(cluster.connect())
            return stack.enter_context(run_in_background(connection, ENDLESS_QUERY))[0]

        yield start


@pytest.mark.parametrize("device", ["mouse", "keyboard"])
def test_new_live_rows_are_visible_while_the_history_is_in_use(page, start_query, device):
    link = page.locator("#ended-queries a")
    link.hover() if device == "mouse" else link.focus()
    top = link.bounding_box()["y"]
    # The second request follows a complete refresh.
    for _ in range(2):
        with page.expect_request("**/api/partition-cache"):
            pass
    for _ in range(5):
        start_query()
    expect(page.locator("#live-queries a")).to_have_count(5)
    section = page.locator("section", has=page.locator("#live-queries"))
    assert section.evaluate("section => section.scrollHeight - section.clientHeight") == 0
    assert device == "keyboard" or link.bounding_box()["y"] == pytest.approx(top, abs=2)


def test_pinned_row_shows_its_outcome(cluster, page, start_query):
    query_id = start_query()
    page.get_by_label("Search the history").fill("missing")
    page.locator("#live-queries a").focus()
    cluster.execute(f"CANCEL QUERY '{query_id}'")
    expect(page.locator("#live-queries .state-cancelled")).to_have_count(1)
    expect(page.locator("#live-queries").locator("button, progress")).to_have_count(0)


def test_cancel_button_fits_a_narrow_window(page, start_query):
    page.set_viewport_size({"width": 1024, "height": 800})
    start_query()
    start_query()
    expect(page.locator("#live-queries")).to_contain_text("max-running-queries-per-user")
    section = page.locator("section", has=page.locator("#live-queries"))
    assert section.evaluate("section => section.scrollWidth - section.clientWidth") == 0


def test_history_link_keeps_its_focus(cluster, page):
    page.locator("#ended-queries a").focus()
    short_id = page.locator("#ended-queries a").inner_text()
    cluster.execute("SELECT max(value % 7) FROM numbers")
    expect(page.locator("#ended-queries a")).to_have_count(2)
    assert page.locator("#ended-queries a:focus").all_inner_texts() == [short_id]


def test_query_id_prefix_may_be_upper_case_and_must_be_unique(cluster, page):
    run_failing_queries(cluster, 16)
    query_ids = [query_id for (query_id,) in cluster.fetch_rows("SELECT query_id FROM system.queries")]
    for prefix in (query_ids[0][:31], query_ids[0]):
        assert page.request.get(f"{get_url(cluster)}api/queries/{prefix.upper()}").ok
    [(digit, count)] = Counter(query_id[0] for query_id in query_ids).most_common(1)
    page.goto(f"{get_url(cluster)}#{digit}")
    expect(page.locator("#details-error")).to_have_text(f"{count} query ids start with {digit}.")


def test_history_search_finds_a_sqlstate_and_comments(cluster, page):
    for word in ["42P01", "nightly", "report"]:
        assert page.request.get(f"{get_url(cluster)}api/queries?search={word}").json()["ended_count"] == 1


def test_cached_table_has_its_new_name_and_is_incomplete_without_both_replicas(cluster, page):
    for _ in range(2):
        cluster.add_worker()
        cluster.wait_until_whole()
    with cluster.connect(options="-cpartition_cache=force -cforce_distribution=hash") as connection:
        connection.execute("CREATE TABLE facts AS SELECT value AS id FROM numbers")
        connection.execute("SELECT count(*) FROM facts a JOIN facts b USING (id)")
        connection.execute("ALTER TABLE facts RENAME TO renamed")
    sql = "SELECT DISTINCT table_name FROM system.partition_cache"
    assert wait_until(lambda: cluster.fetch_rows(sql), "the table is cached") == [("renamed",)]
    row = page.locator("#partition-cache tr", has_text="renamed")
    expect(row.locator("td").nth(3)).to_have_text("300,000")
    # They are paused first, so that the last worker copies nothing between two kills.
    for worker in cluster.workers[:-1]:
        worker.pause()
    for worker in cluster.workers[:-1]:
        worker.kill()
    expect(row).to_contain_text("incomplete")


def test_query_of_a_killed_coordinator_has_no_final_figures(cluster, page, start_query):
    query_id, [coordinator] = start_query(), cluster.coordinators
    store = Store.create(cluster.state_directory / "store", None)
    wait_until(lambda: store.is_claimed(query_id), "the query is listed as live")
    coordinator.kill()
    coordinator.start()
    cluster.wait_until_whole()
    expect(page.locator("#ended-queries tr", has_text=query_id[:8])).to_contain_text("≥")
    assert page.request.get(f"{get_url(cluster)}api/queries/{query_id}").json()["total_ms"] is None
    sql = f"SELECT state, elapsed_ms, cpu_ms FROM system.queries WHERE query_id = '{query_id}'"
    assert cluster.fetch_rows(sql) == [("failed", None, None)]
