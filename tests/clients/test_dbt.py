"""The real dbt-postgres builds a project of every materialization, twice, and documents it."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness.programs import require_program

SOURCE_SQL = """
CREATE ROLE finance;
CREATE TABLE customers AS SELECT n AS customer_id, 'retail' AS segment FROM generate_series(1, 3) n;
CREATE TABLE parcels (parcel_id int, route_id int, price numeric(8,2), created_at timestamptz);
INSERT INTO parcels VALUES (1, 1, 1.50, '2026-01-01'), (2, 2, 2.25, '2026-01-02');
"""
CHANGE_SQL = """
UPDATE customers SET segment = 'wholesale' WHERE customer_id = 2;
INSERT INTO parcels VALUES (3, 1, 4, '2026-01-02'), (4, 1, 8, '2026-01-03');
"""
EXPECTED_ROWS = {
    "SELECT route_id, revenue::text FROM route_revenue ORDER BY 1": [(1, "13.50"), (2, "2.25")],
    "SELECT count(*) FROM staged_parcels": [(4,)],
    "TABLE daily_overview": [(4, 2, 3)],
    "SELECT object_name FROM system.grants WHERE grantee = 'finance' ORDER BY 1": [
        ("daily_overview",),
        ("route_revenue",),
    ],
    "SELECT sum(sla_hours) FROM service_levels": [(264,)],
    "SELECT parcel_count FROM daily_append ORDER BY day": [(1,), (1,), (1,)],
    "SELECT parcel_count FROM daily_delete_insert ORDER BY day": [(1,), (2,), (1,)],
    "SELECT parcel_count FROM daily_merge ORDER BY day": [(1,), (2,), (1,)],
    "SELECT customer_id, segment, dbt_valid_to IS NULL FROM customer_history ORDER BY 1, 2": [
        (1, "retail", True),
        (2, "retail", False),
        (2, "wholesale", True),
        (3, "retail", True),
    ],
}


def test_dbt_builds_twice_and_generates_docs(empty_cluster, tmp_path):
    program = require_program(f"{sys.prefix}/dbt/bin/dbt")
    project = shutil.copytree(Path(__file__).with_name("dbt_project"), tmp_path / "project")

    def run_dbt(*arguments):
        environment = os.environ | {"PGPORT": str(empty_cluster.port)}
        command = [program, *arguments, "--no-use-colors"]
        result = subprocess.run(command, cwd=project, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    for sql in (SOURCE_SQL, CHANGE_SQL):
        empty_cluster.execute(sql)
        assert "PASS=11 WARN=0 ERROR=0 SKIP=0" in run_dbt("build")
    with empty_cluster.connect(options="-c search_path=analytics") as connection:
        assert {sql: connection.execute(sql).fetchall() for sql in EXPECTED_ROWS} == EXPECTED_ROWS
    run_dbt("docs", "generate")
    catalog = json.loads((project / "target/catalog.json").read_text())
    assert (len(catalog["nodes"]), len(catalog["sources"]), catalog["errors"]) == (8, 2, None)
    revenue = catalog["nodes"]["model.freight.route_revenue"]
    assert revenue["metadata"]["comment"] == "Revenue of each route"
    assert revenue["columns"]["route_id"]["comment"] == "The route"
