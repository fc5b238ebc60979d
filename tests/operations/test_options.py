"""Options come from the command line, then from variables, then from a TOML file."""

import pyarrow.parquet as pq
import pytest
import trustme

from harness.cluster import Cluster, ClusterConfig
from harness.process import find_free_port, run_plimsoll


@pytest.mark.parametrize(
    ("arguments", "environment", "expected_parcel_count"),
    [
        ([], {}, 900),
        ([], {"PLIMSOLL_SCALE": "2e-6"}, 1_800),
        (["--scale=3e-6"], {"PLIMSOLL_SCALE": "2e-6"}, 2_700),
    ],
)
def test_precedence(tmp_path, arguments, environment, expected_parcel_count):
    config = tmp_path / "plimsoll.toml"
    config.write_text("\ufeffscale = 1e-6\r\nshard_count = 1\r\nshard-index = 0\r\n")
    run_plimsoll(
        "generate", tmp_path, *arguments, environment={"PLIMSOLL_CONFIG": str(config), **environment}
    )
    assert pq.read_table(tmp_path / "parcels").num_rows == expected_parcel_count


@pytest.mark.parametrize(
    ("content", "fragment"),
    [
        ("scael = 1", '"scael" is not an option of `generate`'),
        ("scale = 'large'", "invalid value 'large' for '--scale"),
        ("scale = [1, 2]", '"scale" takes a single value'),
        ("shard_count = 1\nshard-count = 2", '"shard-count" is set twice'),
        ("seed = 1\nscale: 1", "line 2"),
    ],
)
def test_bad_file_is_refused(tmp_path, content, fragment):
    config = tmp_path / "plimsoll.toml"
    config.write_text(content)
    result = run_plimsoll("generate", tmp_path, "--config", config, check=False)
    assert result.returncode != 0
    assert fragment in result.stderr


def test_variables_of_kubernetes_services_are_ignored(tmp_path):
    config = ClusterConfig(worker_count=1, environment={"PLIMSOLL_EXCHANGE_PORT": "tcp://127.0.0.1:7434"})
    with Cluster(config, tmp_path) as cluster:
        assert cluster.fetch_value("SELECT count(*) FROM system.workers") == 1


@pytest.mark.parametrize(
    ("name", "required_name"),
    [
        ("tls-certificate", "tls-key"),
        ("tls-key", "tls-certificate"),
        ("iceberg-properties-file", "iceberg-catalog"),
    ],
)
def test_option_in_the_file_needs_its_counterpart(tmp_path, name, required_name):
    (config := tmp_path / "plimsoll.toml").write_text(f'{name} = "/dev/null"')
    result = run_plimsoll("coordinator", "--config", config, f"--store={tmp_path}/missing", check=False)
    assert f"--{name} needs --{required_name}" in result.stderr


def test_certificate_and_key_may_have_different_sources(tmp_path):
    certificate = trustme.CA().issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "certificate.pem")
    certificate.private_key_pem.write_to_path(tmp_path / "key.pem")
    (path := tmp_path / "plimsoll.toml").write_text(f'tls-key = "{tmp_path}/key.pem"')
    arguments = [f"--config={path}", f"--tls-certificate={tmp_path}/certificate.pem"]
    config = ClusterConfig(worker_count=0, coordinator_arguments=arguments)
    with Cluster(config, tmp_path) as cluster, cluster.connect() as connection:
        assert connection.pgconn.ssl_in_use


def test_parquet_format_in_the_file_needs_an_output(tmp_path):
    (config := tmp_path / "plimsoll.toml").write_text('format = "parquet"')
    result = run_plimsoll("sql", "--config", config, f"--port={find_free_port()}", "SELECT 1", check=False)
    assert "--format parquet needs --output" in result.stderr
