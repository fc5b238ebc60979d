"""The partition cache gives exact answers while tables change and workers fail."""

import pytest

from cache_fuzz.history import check_history
from harness.mounts import can_create_mount_namespace


@pytest.mark.parametrize("seed", range(3))
def test_random_history_equals_duckdb(tmp_path, seed):
    report = check_history(tmp_path, seed, 40, can_create_mount_namespace())
    assert report.differences == []
    assert report.cached_count > report.answer_count / 4
