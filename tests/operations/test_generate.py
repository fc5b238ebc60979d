"""`plimsoll generate`."""

import pytest

from harness.process import run_plimsoll


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*.parquet")}


def test_row_counts_and_key_distribution(freight_reference):
    def fetch_row(sql):
        return freight_reference.execute(sql).fetchone()

    assert fetch_row("SELECT count(*), count(DISTINCT parcel_id) FROM parcels") == (900_000, 900_000)
    assert fetch_row(
        "SELECT count(*) FROM parcels JOIN customers USING (customer_id) JOIN routes USING (route_id)"
    ) == (900_000,)
    event_count, *fractions = fetch_row("""
        SELECT count(*),
               avg((e.parcel_id IS NULL)::INT),
               avg((e.parcel_id IS NOT NULL AND p.parcel_id IS NULL)::INT),
               count_if(e.parcel_id = (SELECT mode(parcel_id) FROM scan_events)) / count(*),
               avg((depot_id <= 6)::INT),
               avg((event_type = 'exception')::INT)
        FROM scan_events e LEFT JOIN parcels p ON e.parcel_id = p.parcel_id
    """)
    assert event_count == 6_000_000
    assert fractions == pytest.approx([0.005, 0.005, 0.05, 0.01 ** (1 / 3), 0.02], rel=0.03)


def test_shards_together_equal_one_run(freight, tmp_path):
    run_plimsoll("generate", tmp_path, "--scale=0.001", "--shard-count=2", "--shard-index=1")
    assert 0 < len(read_files(tmp_path)) < len(read_files(freight))
    run_plimsoll("generate", tmp_path, "--scale=0.001", "--shard-count=2", "--shard-index=0")
    assert read_files(tmp_path) == read_files(freight)


def test_seed_changes_every_file(tmp_path):
    for seed in (1, 2):
        run_plimsoll("generate", tmp_path / str(seed), "--scale=0.00001", "--seed", seed)
    first, second = read_files(tmp_path / "1"), read_files(tmp_path / "2")
    assert len(first) == 4
    assert all(first[path] != second[path] for path in first)


def test_existing_files_are_not_overwritten(tmp_path):
    run_plimsoll("generate", tmp_path, "--scale=0.00001")
    original = read_files(tmp_path)
    result = run_plimsoll("generate", tmp_path, "--scale=0.00002", check=False)
    assert result.returncode == 1
    assert "part-00000.parquet already exists" in result.stderr
    assert read_files(tmp_path) == original


@pytest.mark.parametrize("option", ["--scale=0", "--scale=NaN", "--scale=1000", "--shard-index=1"])
def test_out_of_range_option_is_named(tmp_path, option):
    result = run_plimsoll("generate", tmp_path, option, check=False)
    assert result.returncode == 1
    assert option.replace("=", " ") in result.stderr
    assert not list(tmp_path.iterdir())
