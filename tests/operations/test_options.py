"""Options come from the command line, then from variables, then from a TOML file."""

import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, ClusterConfig
from harness.process import run_plimsoll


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
