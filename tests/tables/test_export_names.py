"""`COPY` writes the format that a file's name states, or refuses the name."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.session import raises_sqlstate


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    return tmp_path_factory.mktemp("exports")


@pytest.fixture(scope="module")
def cluster(data, exports, tmp_path_factory):
    config = ClusterConfig(data=data, coordinator_arguments=[f"--export-location={exports}"])
    with Cluster(config, tmp_path_factory.mktemp("state")) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("name", "options", "compression", "delimiter"),
    [
        ("a.csv.gz", "", "gzip", ","),
        ("b.CSV", "", None, ","),
        ("c.tsv.zst", "", "zstd", "\t"),
        ("g.csv.tmp", "", None, ","),
        ("h.csv.gz.2026-03-01", "", "gzip", ","),
        ("d.txt", "", None, "\t"),
        ("e.gz", "(FORMAT csv, DELIMITER ';')", "gzip", ";"),
        ("f.json", "(FORMAT text)", None, "\t"),
    ],
)
def test_file_has_the_format_of_its_name(cluster, exports, name, options, compression, delimiter):
    cluster.execute(f"COPY (SELECT value, 'x' FROM numbers ORDER BY 1) TO '{name}' {options}")
    with pa.input_stream(exports / name, compression) as stream:
        assert stream.read().splitlines() == [f"{value}{delimiter}x".encode() for value in range(300_000)]


@pytest.mark.parametrize(
    "name", ["a.json", "a.jsonl.gz", "a.xlsx", "a.csv.bz2", "a.zip", "a.parquet.gz", "a.gz"]
)
def test_name_of_another_format_is_refused(cluster, exports, name):
    with raises_sqlstate("0A000"):
        cluster.execute(f"COPY (SELECT 1 AS one) TO '{name}'")
    assert not (exports / name).exists()


@pytest.mark.parametrize("name", ["a", "a.2026.03", "a.parquet.gzip", "a.parquet.snappy", "a.parquet.tmp"])
def test_parquet_is_written_under_its_usual_names(cluster, exports, name):
    cluster.execute(f"COPY (SELECT 1 AS one) TO '{name}'")
    assert pq.ParquetFile(exports / name).read().to_pydict() == {"one": [1]}
