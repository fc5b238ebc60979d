"""`plimsoll sql`."""

import json
import os
import pty
import re
import signal
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import contextmanager
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, get_binary_path, run_plimsoll, wait_for_readable, wait_until
from harness.workload import ENDLESS_SQL

VALUES_SQL = """
    SELECT route_id AS id, 'a,"b"' AS quoted, '' AS empty, NULL::text AS absent, route_id = 1 AS flag,
           12345678901234567890.10::numeric(22, 2) AS amount, 'NaN'::float8 AS ratio,
           DATE '2026-01-02' AS day, TIMESTAMPTZ '2026-01-02 03:04:05.5+00' AS moment
    FROM routes WHERE route_id = 1
"""


@pytest.fixture
def run_sql(freight_cluster):
    return lambda *arguments, **options: run_plimsoll(
        "sql", "-p", freight_cluster.port, *arguments, **options
    )


def test_csv_distinguishes_null_from_the_empty_string(run_sql):
    assert run_sql("--format=csv", VALUES_SQL).stdout.splitlines() == [
        "id,quoted,empty,absent,flag,amount,ratio,day,moment",
        '1,"a,""b""","",,t,12345678901234567890.10,NaN,2026-01-02,2026-01-02 03:04:05.5+00',
    ]


def test_copy_to_stdout_names_the_alternative(run_sql):
    result = run_sql("copy (SELECT 1) TO STDOUT WITH (FORMAT csv)", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "--format csv" in result.stderr


def test_copy_from_stdin_names_the_alternative(run_sql):
    assert "use psql's \\copy" in run_sql("COPY notes FROM stdin", check=False).stderr


def test_csv_quotes_the_end_of_data_marker(run_sql):
    assert run_sql("--format=csv", r"SELECT '\.' AS note").stdout == 'note\n"\\."\n'


def test_output_follows_a_link_and_keeps_the_permissions(run_sql, tmp_path):
    (target := tmp_path / "report.csv").touch(0o600)
    (link := tmp_path / "latest.csv").symlink_to(target.name)
    run_sql("--format=csv", f"--output={link}", "SELECT 2 AS total")
    assert (link.is_symlink(), target.read_text(), target.stat().st_mode & 0o777) == (
        True,
        "total\n2\n",
        0o600,
    )


def test_output_follows_a_link_to_a_new_file(run_sql, tmp_path):
    (link := tmp_path / "latest.csv").symlink_to("today.csv")
    run_sql("--format=csv", f"--output={link}", "SELECT 2 AS total")
    assert (tmp_path / "today.csv").read_text() == "total\n2\n"


def test_output_to_an_open_descriptor_keeps_its_file(freight_cluster, tmp_path):
    (link := tmp_path / "stdout").symlink_to("/proc/self/fd/1")
    (log_path := tmp_path / "job.log").write_text("earlier\n")
    command = [get_binary_path("plimsoll"), "sql", f"--port={freight_cluster.port}", "--format=csv"]
    with log_path.open("a") as log:
        subprocess.run([*command, f"--output={link}", "SELECT 2 AS total"], stdout=log, check=True)
    assert log_path.read_text() == "earlier\ntotal\n2\n"


def test_output_is_written_into_a_named_pipe(run_sql, tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK)) as pipe:
        run_sql("--format=csv", f"--output={path}", "SELECT 2 AS total")
        assert pipe.read() == "total\n2\n"


def test_json_format_runs_statements_that_only_start_like_queries(run_sql):
    script = """CREATE TEMP TABLE notes (note text); SELECT set_config('TimeZone', 'CET', false) AS zone;
        WITH new AS (SELECT 'a') INSERT INTO notes SELECT * FROM new RETURNING note"""
    assert run_sql("--format=json", script).stdout == '{"zone":"CET"}\n{"note":"a"}\n'


@pytest.mark.parametrize("expression", [r"E'\xc3\xa9'", "'é' ||/* a; b */ ''"])
def test_script_is_split_as_the_coordinator_reads_it(run_sql, expression):
    script = f"SELECT {expression} AS a; SELECT 2 AS b"
    assert run_sql("--format=json", script).stdout == '{"a":"é"}\n{"b":2}\n'


def test_json_keeps_types_and_digits(run_sql):
    row = json.loads(run_sql("--format=json", VALUES_SQL).stdout, parse_float=Decimal)
    assert list(row.values())[:7] == [1, 'a,"b"', "", None, True, Decimal("12345678901234567890.10"), "NaN"]


def test_zero_byte_is_delivered(tmp_path):
    pq.write_table(pa.table({"code": ["KF\0 1"]}), tmp_path / "scans.parquet")
    with Cluster(ClusterConfig(data=tmp_path, worker_count=1), tmp_path / ".state") as cluster:
        output = run_plimsoll("sql", "-p", cluster.port, "--format=json", "TABLE scans").stdout
    assert json.loads(output) == {"code": "KF\0 1"}


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("DATE '0044-03-15 BC'", -735_160),
        ("TIMESTAMPTZ '0001-02-29 00:00:01+00 BC'", -62_162_121_599_000_000),
        ("TIMESTAMP '12000-01-01'", 316_516_204_800_000_000),
        ("TIME '24:00'", 86_400_000_000),
        ("NULL::date", None),
    ],
)
def test_parquet_holds_any_date_and_time(run_sql, tmp_path, value, expected):
    run_sql("--format=parquet", "--output", tmp_path / "result.parquet", f"SELECT {value}")
    column = pq.read_table(tmp_path / "result.parquet").column(0)
    assert column.cast(f"int{column.type.bit_width}").to_pylist() == [expected]


def test_parquet_keeps_types(run_sql, tmp_path):
    run_sql("--format=parquet", "--output", tmp_path / "result.parquet", VALUES_SQL)
    [row] = pq.read_table(tmp_path / "result.parquet").drop_columns("ratio").to_pylist()
    amount, moment = Decimal("12345678901234567890.10"), datetime(2026, 1, 2, 3, 4, 5, 500_000, UTC)
    assert list(row.values()) == [1, 'a,"b"', "", None, True, amount, date(2026, 1, 2), moment]


@pytest.mark.parametrize("format_name", ["json", "parquet"])
def test_repeated_column_name_is_refused(run_sql, tmp_path, format_name):
    result = run_sql("-f", format_name, "-o", tmp_path / "result", "SELECT sum(1), sum(2)", check=False)
    assert (result.returncode, "42701" in result.stderr, list(tmp_path.iterdir())) == (1, True, [])


def test_parquet_keeps_binary_values(run_sql, tmp_path):
    run_sql("-f", "parquet", "-o", tmp_path / "result.parquet", r"SELECT '\x00ff'::bytea a, NULL::bytea b")
    assert pq.read_table(tmp_path / "result.parquet").to_pylist() == [{"a": b"\x00\xff", "b": None}]


def test_parquet_holds_a_result_of_many_batches(run_sql, freight, tmp_path):
    run_sql("-f", "parquet", "-o", tmp_path / "result.parquet", "SELECT * FROM parcels ORDER BY parcel_id")
    expected = pq.read_table(freight / "parcels").sort_by("parcel_id")
    assert pq.read_table(tmp_path / "result.parquet").equals(expected)


def test_table_escapes_control_characters_and_limits_rows(run_sql):
    result = run_sql("--max-rows=1", "SELECT 'a\x1b[2J' AS text FROM routes")
    assert result.stdout.splitlines()[2:] == ["| a\\u{1b}[2J |", "(3999 more rows not shown)"]
    assert re.fullmatch(r"4000 rows in [\d.]+ s, peak memory [\d.]+ \w+, spilled 0 B\n", result.stderr)


def test_script_stops_at_its_first_error_and_leaves_no_file(run_sql, tmp_path):
    script = "SELECT ';' AS a; SELECT * FROM missing; SELECT 3 AS c;"
    result = run_sql("--format=csv", stdin=script, check=False)
    assert (result.returncode, result.stdout) == (1, "a\n;\n")
    assert "42P01" in result.stderr
    assert run_sql("--output", tmp_path / "result.txt", script, check=False).returncode == 1
    assert not list(tmp_path.iterdir())


def test_script_stops_at_ctrl_c(freight_cluster):
    command = [get_binary_path("plimsoll"), "sql", f"--port={freight_cluster.port}"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, **pipes) as process:
        # The first result exceeds the pipe's buffer, so nothing is left to cancel at the signal.
        process.stdin.write(b"SELECT repeat('x', 200000);" + b"SELECT 1;" * 10)
        process.stdin.write(b"CREATE VIEW after_interrupt AS SELECT 1")
        process.stdin.close()
        process.stdout.read(1)
        process.send_signal(signal.SIGINT)
        status = Path(f"/proc/{process.pid}/status")
        wait_until(lambda: re.search(r"ShdPnd:\s+0+\n", status.read_text()), "the signal is delivered")
        process.stdout.read()
        assert process.wait(60) == 1
    assert not freight_cluster.fetch_rows("SELECT 1 FROM system.relations WHERE name = 'after_interrupt'")


@pytest.mark.parametrize(("format_name", "expected"), [("parquet", Decimal("1.75")), ("json", 1.75)])
def test_types_are_those_of_the_rows_if_the_relation_is_replaced(
    freight_cluster, tmp_path, format_name, expected
):
    """A proxy replaces the view just before the command sends its first simple query."""
    output, view = tmp_path / "result", f"rates_{format_name}"
    first_type = "numeric(10, 0)" if format_name == "parquet" else "text"
    freight_cluster.execute(f"CREATE VIEW {view} AS SELECT 1::{first_type} AS rate")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", freight_cluster.port)) as server:
                while content := (source := wait_for_readable([self.request, server], None)[0]).recv(65_536):
                    if source is self.request and content.startswith(b"Q") and view.encode() in content:
                        freight_cluster.execute(
                            f"CREATE OR REPLACE VIEW {view} AS SELECT 1.75::numeric(10, 2) AS rate"
                        )
                    (server if source is self.request else self.request).sendall(content)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            run_plimsoll(
                "sql", "-p", proxy.server_address[1], "-f", format_name, "-o", output, f"TABLE {view}"
            )
        finally:
            proxy.shutdown()
    [row] = (
        pq.read_table(output).to_pylist() if format_name == "parquet" else [json.loads(output.read_text())]
    )
    assert row == {"rate": expected}


def test_commit_of_a_failed_transaction_is_an_error(freight_cluster, tmp_path):
    with open_shell(freight_cluster.port, tmp_path) as type_and_expect:
        type_and_expect("BEGIN; SAVEPOINT first; TABLE missing;\r", "42P01.*plimsoll> ")
        type_and_expect("ROLLBACK TO first; COMMIT; SELECT 6 * 7;\r", r"\| 42 .*plimsoll> ")
        type_and_expect("BEGIN; TABLE missing;\r", "42P01.*plimsoll> ")
        type_and_expect("COMMIT;\r", "Error.*nothing was committed.*plimsoll> ")


def test_unreachable_coordinator_is_named():
    port = find_free_port()
    assert f"127.0.0.1:{port}" in run_plimsoll("sql", "--port", port, "SELECT 1", check=False).stderr


@contextmanager
def open_shell(port, home_directory):
    """Yield a function that types keys into `plimsoll sql`, and waits until it displays a pattern."""
    terminal, child_terminal = pty.openpty()
    shell = subprocess.Popen(
        ["setsid", "--ctty", get_binary_path("plimsoll"), "sql", f"--port={port}"],
        stdin=child_terminal,
        stdout=child_terminal,
        stderr=child_terminal,
        env={**os.environ, "HOME": str(home_directory), "TERM": "xterm"},
    )

    def type_and_expect(keys, pattern):
        os.write(terminal, keys.encode())
        screen = bytearray()

        def is_displayed():
            while wait_for_readable([terminal], 0):
                screen.extend(os.read(terminal, 65_536))
            return re.search(pattern, screen.decode(errors="replace"), re.DOTALL)

        wait_until(is_displayed, f"the shell displays {pattern!r}")

    try:
        type_and_expect("", "plimsoll> ")
        yield type_and_expect
        os.write(terminal, b"\x04")
        assert shell.wait(60) == 0
    finally:
        shell.kill()
        os.close(terminal)
        os.close(child_terminal)


def test_shell_has_history_progress_and_cancellation(freight_cluster, tmp_path):
    with open_shell(freight_cluster.port, tmp_path) as type_and_expect:
        type_and_expect("SELECT count(*)\r", "-> ")
        type_and_expect("FROM routes;\r", "4000.*plimsoll> ")
        type_and_expect("\x1b[A\r", "4000.*plimsoll> ")
        type_and_expect(ENDLESS_SQL + ";\r", r"Running.*\d+%")
        type_and_expect("\x03", "57014.*plimsoll> ")
    assert ENDLESS_SQL in (tmp_path / ".plimsoll_history").read_text()


def test_shell_reconnects_after_a_restart(freight, tmp_path):
    with (
        Cluster(ClusterConfig(freight), tmp_path) as cluster,
        open_shell(cluster.port, tmp_path) as type_and_expect,
    ):
        [coordinator] = cluster.coordinators
        type_and_expect(ENDLESS_SQL + ";\r", r"Running.*\d+%")
        coordinator.kill()
        type_and_expect("", "Error.*plimsoll> ")
        type_and_expect("SELECT 1;\r", "cannot connect.*plimsoll> ")
        coordinator.start()
        coordinator.wait_for_port(cluster.port)
        type_and_expect("SELECT count(*) FROM routes;\r", "new session.*4000.*plimsoll> ")


def test_shell_does_not_continue_a_lost_transaction_or_session(tmp_path):
    with (
        Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster,
        open_shell(cluster.port, tmp_path) as type_and_expect,
    ):
        [coordinator] = cluster.coordinators

        def restart_coordinator():
            coordinator.kill()
            coordinator.start()
            coordinator.wait_for_port(cluster.port)

        type_and_expect("CREATE VIEW totals AS SELECT 1; BEGIN;\r", "rows in.*rows in.*plimsoll> ")
        restart_coordinator()
        for _ in range(2):
            type_and_expect("DROP VIEW totals;\r", "Error.*until ROLLBACK.*plimsoll> ")
        type_and_expect("COMMIT;\r", "Error.*nothing was committed.*plimsoll> ")
        type_and_expect("SET default_transaction_read_only = on;\r", "rows in.*plimsoll> ")
        restart_coordinator()
        type_and_expect("DROP VIEW totals;\r", "Error.*settings were lost.*plimsoll> ")
        type_and_expect("DROP VIEW totals;\r", "rows in.*plimsoll> ")
        type_and_expect(
            "CREATE VIEW totals AS SELECT 1; SET TimeZone = 'CET';\r", "rows in.*rows in.*plimsoll> "
        )
        restart_coordinator()
        for keys in ["BEGIN;\r", "SELECT 1 / 0; BEGIN;\r"]:
            type_and_expect(keys, "Error.*plimsoll> ")
            type_and_expect("DROP VIEW totals;\r", "Error.*until ROLLBACK.*plimsoll> ")
            type_and_expect("ROLLBACK;\r", "rows in.*plimsoll> ")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT pg_catalog.set_config('search_path', 'staging', false)",
        "CREATE TEMP VIEW totals AS SELECT 2",
        "CREATE VIEW pg_temp.totals AS SELECT 2",
        "SET search_path = staging; BEGIN",
    ],
)
def test_first_statement_after_the_loss_of_session_state_fails(tmp_path, sql):
    with (
        Cluster(ClusterConfig(worker_count=0), tmp_path) as cluster,
        open_shell(cluster.port, tmp_path) as type_and_expect,
    ):
        [coordinator] = cluster.coordinators
        cluster.execute("CREATE SCHEMA staging; CREATE VIEW totals AS SELECT 1")
        type_and_expect(f"{sql};\r", "rows? in.*plimsoll> ")
        coordinator.kill()
        coordinator.start()
        coordinator.wait_for_port(cluster.port)
        type_and_expect("ROLLBACK; DROP VIEW totals;\r", "Error.*settings were lost.*plimsoll> ")
        assert cluster.fetch_value("SELECT count(*) FROM pg_views WHERE viewname = 'totals'") == 1


def test_statement_finishes_while_its_coordinator_shuts_down(freight, tmp_path):
    config = ClusterConfig(freight, worker_count=1)
    with Cluster(config, tmp_path) as cluster, open_shell(cluster.port, tmp_path) as type_and_expect:
        [coordinator], [worker] = cluster.coordinators, cluster.workers
        worker.pause()
        type_and_expect("SELECT count(distance_km) FROM routes;\r", r"Queued.*\d+%")
        coordinator.popen.terminate()
        # The shell polls the progress several times on a connection that the coordinator has closed.
        time.sleep(1)
        worker.resume()
        type_and_expect("", "4000.*1 row in.*plimsoll> ")
