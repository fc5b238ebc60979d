"""Text that is accepted as a date, a time or an interval has the value that PostgreSQL gives it."""

import random

import pytest

from harness.postgres import fetch_text_or_sqlstate

DATES = [
    "{number}{separator}{number}{separator}{number}",
    "{number}{separator}{month}{separator}{number}",
    "{month}{separator}{number}{separator}{number}",
    "{number}{separator}{number}{separator}{month}",
    "{month} {number}, {number}",
    "Sun {month} {number} {number}",
    "2026-03-01",
    "20260301",
    "260301",
]
NUMBERS = ["1", "3", "03", "003", "12", "13", "26", "31", "69", "70", "99", "060", "366", "2026", "0012"]
TIMES = ["", "", " 10:30", "T10:30:15", " 1:02:03.0000005", " 12:00 am ", " 103015", " 24:00", " 10:30.5"]
ZONES = ["", "", " -01:30", "-01", " +2", "+0530", " -0130", " -1", " Z", " UTC", " Europe/Paris", " BC"]
AMOUNTS = ["1", "-2", "1.5", "-0.5", "2.5", ".5", "3.5", "0.0000005", "0.0000015", "0.0000025", "0.0035"]
UNITS = ["us", "ms", "seconds", "min", "hours", "days", "weeks", "months", "years", "decades"]
OTHER_INTERVAL_FIELDS = ["1-2", "-1-2", "1-13", "1:02", "-1:02:03.0000015", "1:02.5", "3 4:05", "0:00:61"]


def draw_datetime(rng):
    separator, month = rng.choice("-/. "), rng.choice(["Mar", "december"])
    template = rng.choice(DATES).format(number="{}", separator=separator, month=month)
    text = template.format(*rng.choices(NUMBERS, k=3)) + rng.choice(TIMES) + rng.choice(ZONES)
    return f"'{text}'::{rng.choice(['date', 'timestamp', 'timestamptz', 'timestamptz'])}"


def draw_interval(rng):
    fields = [f"{rng.choice(AMOUNTS)} {unit}" for unit in rng.sample(UNITS, rng.randint(0, 3))]
    fields += rng.sample([*OTHER_INTERVAL_FIELDS, *AMOUNTS], rng.random() < 0.4)
    iso_text = f"P{rng.choice(AMOUNTS)}{rng.choice('YMWD')}T{rng.choice(AMOUNTS)}{rng.choice('HMS')}"
    text = rng.choices([" ".join(fields), " ".join([*fields, "ago"]), iso_text], [4, 1, 1])[0]
    return f"'{text}'::interval"


@pytest.fixture(params=["MDY", "DMY", "YMD"])
def evaluate_on_both(request, empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        connections = [connection, postgres]
        for each in connections:
            each.execute(f"SET DateStyle = 'ISO, {request.param}'; SET TIME ZONE 'UTC'")
        yield lambda value: [fetch_text_or_sqlstate(each, f"SELECT {value}") for each in connections]


@pytest.mark.parametrize(
    "value",
    [
        "'1 Mar 2026 -01:30'::timestamptz",
        "'Mar 1, 2026 +02'::timestamptz",
        "'Sun Mar 1 10:30:00 -0130 2026'::timestamptz",
        "'0.0000015 seconds'::interval",
        "'1.5 us'::interval",
        "'1:02.5'::interval",
    ],
)
def test_value_equals_postgres(evaluate_on_both, value):
    actual, expected = evaluate_on_both(value)
    assert actual == expected


def test_day_of_year_and_offset_are_not_read_as_month_and_day(empty_cluster):
    with empty_cluster.connect() as connection:
        assert fetch_text_or_sqlstate(connection, "SELECT '2026.005 -05'::timestamptz") == "22007"


@pytest.mark.parametrize("draw_value", [draw_datetime, draw_interval])
def test_no_random_text_has_another_value_than_in_postgres(evaluate_on_both, draw_value):
    rng = random.Random(1)
    outcomes = {value: evaluate_on_both(value) for value in (draw_value(rng) for _ in range(2000))}
    accepted = {
        value: pair for value, pair in outcomes.items() if all(isinstance(each, list) for each in pair)
    }
    assert len(accepted) > 500
    differences = [f"{value}: {pair}" for value, pair in accepted.items() if pair[0] != pair[1]]
    assert not differences, "\n".join(differences)
