"""The README's known issues with storage that have no script."""

import shutil
from contextlib import suppress

import psycopg
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import REPOSITORY_ROOT
from harness.proxy import Proxy


@pytest.mark.xfail(raises=psycopg.errors.IoError, strict=True, reason="a known issue")
def test_export_through_a_very_slow_buffering_proxy(minio, tmp_path):
    with Proxy(minio.port) as proxy:
        proxy.request_rate = 10_000
        config = ClusterConfig(
            worker_count=1,
            coordinator_arguments=[f"--export-location={minio.get_url('very_slow_exports')}"],
            environment={**minio.client_environment, "AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"},
        )
        with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
            sql = "COPY (SELECT md5(n::text) FROM generate_series(1, 12000) n) TO 'digests.csv'"
            assert connection.execute(sql).rowcount == 12_000


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_damage_to_a_table_before_it_has_checksums_is_noticed(tmp_path):
    released_store = REPOSITORY_ROOT / "tests/store/released_store_73f8706"
    shutil.copytree(released_store, tmp_path / "store", ignore=shutil.ignore_patterns("manifests", "results"))
    path = max(tmp_path.glob("store/tables/*/*.parquet"), key=lambda path: path.stat().st_size)
    path.write_bytes(path.read_bytes()[:100] + b"\x7f" + path.read_bytes()[101:])
    with Cluster(ClusterConfig(worker_count=1), tmp_path) as cluster, suppress(psycopg.errors.DataCorrupted):
        assert cluster.fetch_value("SELECT sum(n) FROM series") == 5050
