"""Each condition on which a fuzzer must fail is provoked, and the fuzzer reports it."""

from collections import Counter
from dataclasses import replace

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import wait_until
from harness.reference import connect_duckdb
from harness.refusals import check_refusal_count
from harness.session import run_in_background
from harness.workload import ENDLESS_SQL
from memory_fuzz import runner as memory_runner
from memory_fuzz.plans import Plan, Relation
from memory_fuzz.statements import Case, Mode, StatementRunner
from sharing_fuzz import comparison as sharing_comparison
from sharing_fuzz.queries import Behavior, Member
from sql_fuzz import comparison as sql_comparison
from sql_fuzz import scopes
from sql_fuzz.queries import Query

LONG_ROW_SQL = "SELECT max(repeat(md5(name), 250000)) FROM customers"
"""Its first row needs more scratch than a worker with the smallest cap has."""


@pytest.fixture(scope="module")
def small_cluster(freight, tmp_path_factory):
    config = ClusterConfig(freight, 1, 1, memory_runner.find_minimum_cap_bytes(1))
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


def build_plan(sql):
    return Plan("", "", Relation("unused", 1, []), sql, False, [])


def fetch_error(cluster, sql):
    with pytest.raises(psycopg.Error) as raised:
        cluster.execute(sql)
    return raised.value


def list_cluster_failures(cluster, reference):
    """Return what `sql_fuzz`, `sql_fuzz.scopes` and `sharing_fuzz` each report about `cluster`."""
    runner = sharing_comparison.GroupRunner(cluster, cluster.config.data, reference)
    runner.check_cluster()
    return [
        "\n".join(failures)
        for failures in (
            sql_comparison.compare_queries(cluster, reference, [], 1).differences,
            scopes.list_run_failures(cluster, Counter()),
            runner.report.differences,
        )
    ]


def test_an_abort_and_a_retry_are_reported(freight, freight_reference, tmp_path):
    with Cluster(ClusterConfig(freight), tmp_path) as cluster:
        assert list_cluster_failures(cluster, freight_reference) == [""] * 3
        with cluster.connect() as connection, run_in_background(connection, ENDLESS_SQL) as (query_id, _):
            sql = f"SELECT attempt_count FROM system.queries WHERE query_id = '{query_id}'"
            wait_until(lambda: cluster.fetch_value(sql) > 0, "the query runs")
            cluster.workers[0].kill()
            wait_until(lambda: cluster.fetch_value(sql) > 1, "the query is retried")
        for failures in list_cluster_failures(cluster, freight_reference):
            assert "worker-0 aborted" in failures and "retrying a query" in failures


def test_a_failure_for_memory_is_no_refusal_and_no_expected_error(small_cluster, freight_reference):
    error = fetch_error(small_cluster, LONG_ROW_SQL)
    assert error.sqlstate == "53200"
    assert scopes.classify_results(psycopg.errors.DivisionByZero(), error) is scopes.Outcome.DIFFERENT
    query = Query(LONG_ROW_SQL, False, "off", "off", set())
    assert sql_comparison.compare_query(small_cluster, query, None)[0] is sql_comparison.Outcome.DIFFERENT
    runner = sharing_comparison.GroupRunner(small_cluster, small_cluster.config.data, freight_reference)
    runner.compute_expected(Member(LONG_ROW_SQL, "scan", Behavior.DIVISION, "UTC", True), "")
    assert "failed alone with 53200" in runner.report.differences[0]


def test_an_error_in_a_shared_pass_is_reported(small_cluster, freight_reference):
    with (
        small_cluster.connect(options="-cforce_group_size=2") as first,
        small_cluster.connect(options="-cforce_group_size=2") as second,
    ):

        def has_failed_in_pass():
            with run_in_background(first, "SELECT count(name) FROM customers"), pytest.raises(psycopg.Error):
                second.execute(LONG_ROW_SQL)
            return "a shared pass" in list_cluster_failures(small_cluster, freight_reference)[-1]

        wait_until(has_failed_in_pass, "sharing_fuzz reports the error of the pass")


def test_memory_fuzz_accepts_only_the_refusal_of_a_plan_that_never_fits(small_cluster, freight_reference):
    runner = StatementRunner(small_cluster, freight_reference)
    case = Case(0, Mode.QUERY, [build_plan(LONG_ROW_SQL)])
    outcomes = memory_runner.classify_case(runner, case)
    assert memory_runner.summarize_case(runner, case, outcomes).outcome is memory_runner.Outcome.REFUSED

    fitting_case = replace(case, plans=[build_plan("SELECT count(*) FROM customers")])
    result = memory_runner.summarize_case(runner, fitting_case, outcomes)
    assert result.outcome is memory_runner.Outcome.FAILED and "alone: it succeeds" in result.message


@pytest.mark.parametrize(
    "error",
    [
        psycopg.errors.InternalError_("unreserved memory"),
        psycopg.errors.OutOfMemory("a page needs 9 bytes to process, which were not free within 30s"),
        psycopg.errors.OutOfMemory("groups with equal hashes exceed the available memory"),
        psycopg.errors.InsufficientResources("no worker has been available"),
        psycopg.errors.DiskFull("queries together exceed the worker's spill quota"),
        psycopg.errors.ProgramLimitExceeded("a row exceeds the row size limit"),
        psycopg.errors.QueryCanceled("canceling statement due to statement timeout"),
    ],
    ids=str,
)
def test_an_error_while_running_is_a_failure(error):
    assert memory_runner.classify_result(None, build_plan(""), error)[0] is memory_runner.Outcome.FAILED
    assert scopes.classify_results(psycopg.errors.DivisionByZero(), error) is scopes.Outcome.DIFFERENT


def test_a_rise_in_refusals_is_reported(small_cluster, freight, monkeypatch):
    assert check_refusal_count("were refused", 150, 5000, 0.03) == []
    assert check_refusal_count("were refused", 200, 5000, 0.03) != []
    for outcome, share in scopes.EXPECTED_SHARES.items():
        counts = Counter({scopes.Outcome.EQUAL: 100_000, outcome: int(200_000 * share)})
        assert outcome.value in scopes.list_run_failures(small_cluster, counts)[-1]

    reference = connect_duckdb(freight)
    report = sharing_comparison.Report(100, Counter([sharing_comparison.REFUSAL_LABEL]))
    sharing_comparison.GroupRunner(small_cluster, freight, reference, report).check_cluster()
    assert "not admitted" in report.differences[-1]

    query = Query("SELECT 'aa' ~ '(a)\\1'", False, "off", "off", set())
    monkeypatch.setattr(sql_comparison, "choose_query", lambda *_: (query, [(True,)]))
    assert "0A000" in sql_comparison.compare_queries(small_cluster, reference, [0], 1).differences[0]
