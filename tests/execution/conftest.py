"""Keeps the partition cache out of the tests that need every query to shuffle its own rows.

The symbolic links `test_NAME_with_cache.py` run a module again with the default cache.
"""

import pytest

# With the cache, what these modules measure would depend on the queries that ran before on the same cluster.
UNCACHED_MODULES = {
    "exchange",
    "hot_keys",
    "join_cache",
    "ordering",
    "runtime_filters",
    "shared_joins",
    "sharing",
    "spilling",
    "unequal_weights",
    "unequal_workers",
    "wide_cluster",
    "worker_limits",
    "workload",
}


@pytest.fixture(scope="module", autouse=True)
def disable_partition_cache(request):
    """A test of those modules can still pass `--partition-cache-size` to its workers."""
    with pytest.MonkeyPatch.context() as patch:
        if request.path.stem.removeprefix("test_") in UNCACHED_MODULES:
            patch.setenv("PLIMSOLL_PARTITION_CACHE_SIZE", "0")
        yield
