"""The timeline of a query, in `system.queries`, the history and `EXPLAIN ANALYZE`."""

import json
import re
from itertools import groupby, pairwise

import adbc_driver_flightsql.dbapi as flight_sql
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.session import ENDLESS_QUERY, fetch_with_id, raises_sqlstate, run_in_background, watch_query_ids

SHUFFLE_QUERY = "SELECT count(*) FROM (SELECT DISTINCT value FROM numbers) AS t"


def fetch_timeline(cluster, query_id):
    timeline = json.loads(
        cluster.fetch_value(f"SELECT timeline FROM system.queries WHERE query_id = '{query_id}'")
    )
    times = [time for span in timeline["spans"] for time in (span["start_us"], span["end_us"])]
    assert times == sorted(times)
    return timeline


def list_spans(timeline, kind):
    return [span for span in timeline["spans"] if span["kind"] == kind]


def list_kinds(timeline):
    return [kind for kind, _ in groupby(span["kind"] for span in timeline["spans"])]


def wait_for_attempt(cluster, query_id, attempt_count):
    def has_split():
        attempts = list_spans(fetch_timeline(cluster, query_id), "attempt")
        return len(attempts) >= attempt_count and any(
            stage["first_split_us"] for stage in attempts[-1]["stages"]
        )

    wait_until(has_split, f"attempt {attempt_count} has a split")


def restart_coordinator(cluster):
    coordinator = cluster.coordinators[0]
    assert coordinator.stop() == 0
    coordinator.start()
    coordinator.wait_for_port(coordinator.port)


def test_spans_and_stages_of_a_finished_query(cluster, connection):
    connection.execute("SET force_distribution = hash")
    query_id, rows = fetch_with_id(connection, SHUFFLE_QUERY)
    assert rows == [(300_000,)]
    timeline = fetch_timeline(cluster, query_id)
    assert list_kinds(timeline)[:6] == ["planning", "listing", "planning", "listing", "planning", "queueing"]
    assert list_kinds(timeline)[-4:] == ["attempt", "publication", "verification", "delivery"]
    assert not timeline["is_open"]
    spans = timeline["spans"][:-1]
    assert all(left["end_us"] == right["start_us"] for left, right in pairwise(spans))
    elapsed_ms = cluster.fetch_value(f"SELECT elapsed_ms FROM system.queries WHERE query_id = '{query_id}'")
    assert (spans[0]["start_us"], spans[-1]["end_us"] // 1000) == (0, elapsed_ms)

    attempt = list_spans(timeline, "attempt")[-1]
    for stage in attempt["stages"]:
        names = ["start", "first_split", "first_finish", "median_finish", "last_finish"]
        times = [
            attempt["start_us"],
            *filter(None, (stage[f"{name}_us"] for name in names)),
            attempt["end_us"],
        ]
        assert times == sorted(times)
        assert len(times) == (7 if stage["stage"] == 0 else 6)
        assert (stage["last_worker"],) in cluster.fetch_rows("SELECT address FROM system.workers")
    scan, *_, root = attempt["stages"]
    # Half of the rows go to the other worker, with between 1 and 9 bytes each once packed.
    assert 150_000 < scan["sent_bytes"] < 150_000 * 9
    assert 0 < scan["sent_frame_count"] < 1000
    assert (scan["finished_count"], root["sent_bytes"], root["sent_frame_count"]) == (2, 0, 0)


def test_explain_analyze_prints_the_timeline(connection):
    connection.execute("SET force_distribution = hash")
    text = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {SHUFFLE_QUERY}"))
    stage = (
        r"stage 0: first split \S+ first finish \S+ median finish \S+ last worker 127\S+ sent .*?, frames \d"
    )
    fragments = ["Timeline", "planning", "listing", "queueing: waiting", "attempt", stage, "publication"]
    assert re.search(".*".join(fragments), text, re.DOTALL), text


@pytest.mark.parametrize(
    ("sql", "expected_kind"),
    [("CREATE TABLE copied AS TABLE numbers", "publication"), ("COPY numbers TO 'numbers.csv'", "delivery")],
)
def test_writing_statement_ends_with_its_write(cluster, connection, sql, expected_kind):
    query_ids = watch_query_ids(connection)
    connection.execute(sql)
    kinds = list_kinds(fetch_timeline(cluster, query_ids.get_nowait()))
    assert kinds[-4:] == ["attempt", "publication", "verification", expected_kind]


def test_flight_sql_delivery_is_recorded_once(cluster):
    sql = "SELECT value AS through_flight FROM numbers"
    url = f"grpc://127.0.0.1:{cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.execute(sql)
        assert cursor.fetch_arrow_table().num_rows == 300_000
    query_id = cluster.fetch_value(f"SELECT query_id FROM system.queries WHERE sql = '{sql}'")
    wait_until(lambda: not fetch_timeline(cluster, query_id)["is_open"], "the delivery has ended")
    timeline = fetch_timeline(cluster, query_id)
    assert list_kinds(timeline)[-3:] == ["publication", "verification", "delivery"]
    cluster.execute(f"SELECT * FROM query_result('{query_id}')")
    assert fetch_timeline(cluster, query_id) == timeline


def test_stage_count_is_bounded(cluster, connection):
    connection.execute("SET force_distribution = hash")
    sql = " UNION ALL ".join(
        f"SELECT max(value % {index + 1}) FROM numbers WHERE value > {index}" for index in range(40)
    )
    stage_count = sum(line.startswith("Stage") for (line,) in connection.execute(f"EXPLAIN {sql}"))
    query_id, rows = fetch_with_id(connection, sql)
    assert sorted(rows) == [(index,) for index in range(40)]
    timeline = fetch_timeline(cluster, query_id)
    assert len(list_spans(timeline, "attempt")[-1]["stages"]) == 32
    assert timeline["omitted_stage_count"] == stage_count - 32


def test_history_has_waits_retries_cancellations_and_failures(data, tmp_path):
    config = ClusterConfig(data=data, coordinator_arguments=["--max-running-queries-per-user=1"])
    with Cluster(config, tmp_path) as cluster:
        with cluster.connect(options="-c force_distribution=broadcast") as first, cluster.connect() as second:
            with run_in_background(first, ENDLESS_QUERY) as (retried_id, _):
                wait_for_attempt(cluster, retried_id, 1)
                with run_in_background(second, ENDLESS_QUERY) as (queued_id, _):
                    wait_until(
                        lambda: list_spans(fetch_timeline(cluster, queued_id), "queueing"), "it is queued"
                    )
                    earlier, later = (fetch_timeline(cluster, queued_id) for _ in range(2))
                    assert later["is_open"]
                    assert later["spans"][-1]["end_us"] > earlier["spans"][-1]["end_us"]
                cluster.workers[0].kill()
                wait_for_attempt(cluster, retried_id, 2)
            query_ids = watch_query_ids(first)
            with raises_sqlstate("22012"):
                first.execute("SELECT sum(1 / (value - 7)) FROM numbers")
            with raises_sqlstate("42P01"):
                first.execute("SELECT * FROM missing")
        ended_ids = [retried_id, queued_id, query_ids.get_nowait(), query_ids.get_nowait()]
        timelines = [fetch_timeline(cluster, query_id) for query_id in ended_ids]
        restart_coordinator(cluster)
        assert [fetch_timeline(cluster, query_id) for query_id in ended_ids] == timelines

    retried, queued, failed, unplanned = timelines
    assert not any(timeline["is_open"] for timeline in timelines)
    first_attempt, second_attempt = list_spans(retried, "attempt")
    assert "reason" not in first_attempt
    assert "worker" in second_attempt["reason"]
    for attempt in (first_attempt, second_attempt, failed["spans"][-1]):
        assert any(stage["first_split_us"] for stage in attempt["stages"])
        assert attempt["stages"][-1]["last_finish_us"] is None
    assert queued["spans"][-1]["reason"] == "the user has reached max-running-queries-per-user = 1"
    assert list_kinds(unplanned) == ["planning", "listing"]


def test_delivery_that_outlasts_a_thousand_queries_reaches_the_history(data, tmp_path):
    with Cluster(ClusterConfig(data=data), tmp_path) as cluster:
        with cluster.connect() as connection:
            query_ids = watch_query_ids(connection)
            connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT value FROM numbers")
            query_id = query_ids.get_nowait()
            connection.execute("FETCH 10 FROM held")
            partial = fetch_timeline(cluster, query_id)
            assert (partial["is_open"], partial["spans"][-1]["kind"]) == (True, "delivery")
            for _ in range(1000):
                connection.execute("EXPLAIN SELECT 1")
            assert len(connection.execute("TABLE system.queries").fetchall()) == 1000
            last_id = list(query_ids.queue)[-1]

            def is_saved():
                paths = (tmp_path / "store" / "history").glob("*/*")
                return any(
                    last_id in path.read_text() for path in paths if re.fullmatch(r"[\w-]+", path.name)
                )

            wait_until(is_saved, "the history has every query")
            connection.execute("FETCH ALL FROM held")
        restart_coordinator(cluster)
        final = fetch_timeline(cluster, query_id)
    assert not final["is_open"]
    assert final["spans"][:-1] == partial["spans"][:-1]
    assert final["spans"][-1]["end_us"] > partial["spans"][-1]["end_us"]
