"""Logs, symbolic links and exports under `--data` give no role the rows of a restricted table."""

import json
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

TOTAL = [(21006,)]


@pytest.fixture
def config(config, tmp_path):
    for name in ["exports", "external", "unlisted"]:
        (tmp_path / name).mkdir()
    arguments = [
        f"--export-location={tmp_path}/exports",
        f"--export-location={config.data}",
        f"--external-location={tmp_path}/external",
    ]
    return replace(config, coordinator_arguments=arguments)


@pytest.fixture(autouse=True)
def create_users(sessions):
    sessions.create_users(hannah="ROLE writer", walter="ROLE writer")


def restrict_salaries(sessions):
    sessions["admin"].execute("REVOKE ALL ON salaries FROM PUBLIC; GRANT SELECT ON salaries TO hannah")


def export_delta_log(connection, table_directory, data_path):
    """Define a Delta table whose only file is `data_path`, through `COPY TO`."""
    field = {"name": "amount", "type": "long", "nullable": True, "metadata": {}}
    metadata = {
        "id": "0",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": [field]}),
    }
    file = {"path": f"file://{data_path}", "size": data_path.stat().st_size, "modificationTime": 0}
    actions = [
        {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
        {"metaData": metadata | {"partitionColumns": [], "configuration": {}}},
        {"add": file | {"partitionValues": {}, "dataChange": True}},
    ]
    rows = ", ".join(f"('{json.dumps(action)}')" for action in actions)
    log_path = f"{table_directory}/_delta_log/{0:020}.json"
    connection.execute(f"COPY (VALUES {rows}) TO '{log_path}' (FORMAT csv, QUOTE '`', DELIMITER '|')")


@pytest.mark.parametrize("owner", ["walter", "hannah", "admin"])
def test_exported_log_does_not_get_the_rights_of_an_external_tables_owner(sessions, config, tmp_path, owner):
    export_delta_log(sessions["walter"], "clone", config.data / "Salaries/part.parquet")
    sessions[owner].execute(f"CREATE EXTERNAL TABLE clone LOCATION '{tmp_path}/exports/clone'")
    assert sessions.fetch_rows("walter", "SELECT sum(amount) FROM clone") == TOTAL
    restrict_salaries(sessions)
    sessions.check_denied("walter", "TABLE clone", "SELECT count(*) FROM clone")


def test_exported_log_under_data_names_no_restricted_file(sessions, config):
    export_delta_log(sessions["walter"], config.data / "clone", config.data / "Salaries/part.parquet")
    assert sessions.fetch_rows("walter", "SELECT sum(amount) FROM clone") == TOTAL
    restrict_salaries(sessions)
    sessions.check_denied("walter", "TABLE clone")
    sessions["admin"].execute("REVOKE ALL ON clone FROM PUBLIC; GRANT SELECT ON clone TO walter")
    sessions.check_denied("walter", "TABLE clone")


def test_restricted_rows_are_exported_only_into_a_restricted_table_of_data(sessions, config, tmp_path):
    restrict_salaries(sessions)
    sessions["hannah"].execute(
        f"COPY offices TO 'reports/a.parquet'; COPY offices TO '{config.data}/b.parquet'"
    )
    (config.data / "reports").symlink_to(tmp_path / "exports/reports")
    for location in [config.data / "pay.parquet", config.data / "pay/part.parquet", "reports/pay.parquet"]:
        sessions.check_denied("hannah", f"COPY salaries TO '{location}'")
    sql = f"COPY salaries TO '{config.data}/Salaries/second.parquet'"
    sessions.check_denied("hannah", sql)
    sessions["admin"].execute(sql)
    assert sessions.fetch_rows("hannah", "SELECT count(*) FROM salaries") == [(6,)]


@pytest.mark.parametrize("target", ["Salaries", "Salaries/part.parquet"])
def test_link_below_a_table_reaches_no_restricted_file(sessions, config, tmp_path, target):
    for directory in [config.data / "linked", tmp_path / "external/linked"]:
        directory.mkdir()
        (directory / (config.data / target).name).symlink_to(config.data / target)
    sql = f"CREATE TEMP EXTERNAL TABLE files LOCATION '{tmp_path}/external/linked'"
    sessions["walter"].execute(sql)
    assert sessions.fetch_rows("walter", "SELECT sum(amount) FROM linked JOIN files USING (amount)") == TOTAL
    restrict_salaries(sessions)
    sessions.check_denied("walter", "TABLE files", "TABLE linked")
    sessions["hannah"].execute(sql)
    assert sessions.fetch_rows("hannah", "SELECT sum(amount) FROM files") == TOTAL
    sessions["admin"].execute("REVOKE ALL ON linked FROM PUBLIC; GRANT SELECT ON linked TO hannah")
    assert sessions.fetch_rows("hannah", "SELECT sum(amount) FROM linked") == TOTAL


def test_link_to_an_unrestricted_file_needs_no_grant(sessions, tmp_path):
    pq.write_table(pa.table({"n": [1]}), tmp_path / "unlisted/part.parquet")
    (tmp_path / "external/part.parquet").symlink_to(tmp_path / "unlisted/part.parquet")
    restrict_salaries(sessions)
    sessions.create_users(nora="ROLE none")
    sessions["admin"].execute(f"GRANT READ ON LOCATION '{tmp_path}/external' TO nora")
    sessions["admin"].execute("GRANT CREATE ON SCHEMA public TO nora")
    sessions["nora"].execute(f"CREATE EXTERNAL TABLE files LOCATION '{tmp_path}/external'")
    assert sessions.fetch_rows("nora", "TABLE files") == [(1,)]
