"""Pages of text without a dictionary."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.reference import assert_matches_duckdb, connect_duckdb


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """`uneven` has one page for each column, in which runs of long strings exceed a batch."""
    directory, ids = tmp_path_factory.mktemp("data"), range(20_000)
    columns = {"id": ids, "kind": [f"a kind of row, number {index % 7}" for index in ids]}
    for name, period in (("body", 5000), ("note", 5020)):
        columns[name] = [
            None if index % 11 == 0 else f"é{index}" * (9000 if index % period < 60 else 1) for index in ids
        ]
    options = {"use_dictionary": False, "write_statistics": False, "data_page_size": 1 << 30}
    pq.write_table(pa.table(columns), directory / "uneven.parquet", **options)
    # The first byte of the second length would complete the first value's character.
    truncated = pa.array([b"\xc3", b"a" * 0xA9]).view(pa.string())
    pq.write_table(pa.table({"body": truncated}), directory / "truncated.parquet", **options)
    with Cluster(ClusterConfig(directory, worker_count=1), tmp_path_factory.mktemp("state")) as cluster:
        yield cluster
        cluster.check_memory_cap()


@pytest.mark.parametrize(
    "predicate",
    [
        "true",
        "id % 3 = 1",
        "id % 5003 = 40",
        "kind LIKE '%3'",
        "length(note) <> 5 AND id % 2 = 0",
        "id IN (SELECT 7 * n FROM generate_series(1, 3000) n)",
    ],
)
def test_filtered_rows_keep_their_long_strings(cluster, predicate, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", "-cforce_runtime_filters=always")
    sql = f"SELECT id, kind, md5(body), md5(note) FROM uneven WHERE {predicate}"
    assert assert_matches_duckdb(cluster, connect_duckdb(cluster.config.data), sql)


def test_character_does_not_continue_into_the_next_length(cluster):
    with pytest.raises(psycopg.Error, match="not valid UTF-8"):
        cluster.fetch_rows("SELECT body FROM truncated")
