"""Known issues of `COPY FROM`."""

import subprocess

import pytest
from known_issues import check_equal, deterministic_issue

from harness.programs import require_program


@deterministic_issue
@pytest.mark.parametrize("encoding", ["utf-16-be", "utf-16-le"])
def test_unmarked_utf16_without_a_header_loads_whole_or_fails(empty_cluster, tmp_path, encoding):
    (path := tmp_path / "ids.csv").write_bytes("10\n20\n".encode(encoding))
    empty_cluster.execute("CREATE OR REPLACE TABLE ids (id int)")
    command = [
        require_program("psql"),
        "-X",
        empty_cluster.get_conninfo(),
        "-c",
        f"\\copy ids FROM '{path}' csv",
    ]
    result = subprocess.run(command, capture_output=True)
    check_equal(empty_cluster.fetch_rows("TABLE ids"), [] if result.returncode else [(10,), (20,)])


@deterministic_issue
def test_empty_input_of_psql_with_a_header_loads_no_rows(empty_cluster):
    empty_cluster.execute("CREATE OR REPLACE TABLE ids (id int)")
    script = "\\copy ids FROM '/dev/null' csv header"
    command = [require_program("psql"), "-X", empty_cluster.get_conninfo(), "-c", script]
    check_equal(subprocess.run(command, capture_output=True, text=True).stdout, "COPY 0\n")
