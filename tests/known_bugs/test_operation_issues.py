"""Known issues of options, and of what releases before 0.4.0 left in a store."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import (
    check_equal,
    deterministic_issue,
    fetch_rows_or_sqlstate,
)

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT
from harness.store_documents import encode_document

RELEASED_STORE = REPOSITORY_ROOT / "tests/store/released_store_73f8706"
VIEW = {"kind": "view", "sql": "SELECT 1", "column_names": [], "dependencies": []}


def write_format_1_log(store, definitions):
    """Each of `definitions` is a name and its definition, or None to drop it."""
    (store / "catalog").mkdir(parents=True, exist_ok=True)
    shutil.copy(RELEASED_STORE / "format", store)
    for version, (name, definition) in enumerate(definitions, 1):
        relation = definition and {"owner": "", "definition": definition}
        changes = [{"change": "set_relation", "name": name, "relation": relation}]
        content = encode_document("catalog", {"nonce": version, "changes": changes})
        (store / f"catalog/{version:020}").write_bytes(content)


def fetch_from_store(state_directory, sql):
    config = ClusterConfig(worker_count=1)
    with Cluster(config, state_directory) as cluster, cluster.connect() as connection:
        return fetch_rows_or_sqlstate(connection, sql)


@deterministic_issue
def test_old_backup_over_a_longer_catalog_is_restored(tmp_path):
    write_format_1_log(tmp_path / "store", [("kept", VIEW), ("abandoned", VIEW), ("kept", None)])
    write_format_1_log(tmp_path / "store", [("kept", VIEW), ("later", VIEW)])
    names = fetch_from_store(tmp_path, "SELECT name FROM system.relations ORDER BY 1")
    check_equal(names, [("kept",), ("later",)])


@deterministic_issue
def test_old_backup_relocates_a_table_over_its_exports(tmp_path):
    definition = {"kind": "external", "location": f"file://{tmp_path}/old/exports/a.parquet", "columns": []}
    write_format_1_log(tmp_path / "store", [("exported", definition)])
    (tmp_path / "store/exports").mkdir()
    pq.write_table(pa.table({"one": [1]}), tmp_path / "store/exports/a.parquet")
    check_equal(fetch_from_store(tmp_path, "TABLE exported"), [(1,)])


@deterministic_issue
def test_damage_before_checksums_is_noticed(tmp_path):
    shutil.copytree(RELEASED_STORE, tmp_path / "store", ignore=shutil.ignore_patterns("manifests", "results"))
    path = max(tmp_path.glob("store/tables/*/*.parquet"), key=lambda path: path.stat().st_size)
    path.write_bytes(path.read_bytes()[:100] + b"\x7f" + path.read_bytes()[101:])
    if (outcome := fetch_from_store(tmp_path, "SELECT sum(n) FROM series")) != "XX001":
        check_equal(outcome, [(5050,)])
