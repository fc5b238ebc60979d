"""`numeric` computations, digit for digit against PostgreSQL."""

import random
from collections import Counter

import pytest

TABLE = """CREATE TABLE contracts AS SELECT n AS id, (n * 7919 % 400000 / 100.0 + 0.01)::numeric(12,2) AS fee,
    n % 9 - 2 AS years, (n * 37 % 1000 / 1000.0)::numeric(4,3) AS rate, lpad((n * n)::text, 7, '0') AS code,
    CASE n % 3 WHEN 0 THEN '1.50' WHEN 1 THEN '-2e3' END AS label, n * 0.37::float8 AS weight,
    4000000000000000000 + n AS token, (12000000000.5 + n * n)::numeric(38,9) AS revenue
    FROM generate_series(1, 400) AS n"""
EXPRESSIONS = [
    "code::numeric",
    "label::numeric * 2 + code::numeric",
    "weight::numeric",
    "weight::real::numeric || ' kg'",
    "greatest(rate, 0.5, label::numeric)",
    "nullif(label::numeric, 1.5)",
    "round(fee / 30 / 8 * 120, 2)",
    "round(fee / 3 / 2 * 3, 2)",
    "round(100 * (weight + 0.1 - 0.1 - weight)::numeric / 2, 2)",
    "round(token / 1.7, 2)",
    "floor(token::numeric / (rate + 0.001))",
    "(token / (rate + 0.001))::numeric(30,1)",
    "round((weight * 1e19)::numeric)",
    "(fee * power(0.5, years))::numeric(12,2)",
    "floor(fee * power(10.0, years))",
    "round(sqrt((id + 0.5) * (id + 0.5)))",
    "|/ fee",
    "(3e38 % (id + 1))::int",
    "1e40 + id - 1e40",
    "('0e' || id * 10)::numeric",
    "coalesce(nullif(fee, 79.2), 0)",
    "CASE years WHEN 1 THEN fee WHEN 2 THEN fee / 7 WHEN 3 THEN '1.5' WHEN 4 THEN NULL ELSE 1 END",
    "fee / 30 / 8",
    "fee * 1000 / 30 / 8",
    "fee * id / 7 / 8",
    "round(fee * power(0.5, years), 2)::float8",
    "fee ^ 2",
    "power(1 + rate, id / 12.0)::float8",
    "power(-1.0001, id * 101)::float8",
    "power(rate, 0.5)::float8",
    "sqrt(fee)",
    "ln(fee)",
    "round(ln(1 + rate / 1000), 19)",
    "log(fee)",
    "round(log(3, power(3.0, years)), 9)::float8",
    "round(fee, years)",
]
QUERIES = [
    "SELECT count(*) FROM contracts a JOIN contracts b ON a.id::text = b.code::numeric::text",
    "SELECT round(daily / 8 * 120, 2) FROM (SELECT fee / 30 AS daily FROM contracts) AS d",
    """SELECT sum(code::numeric), min(label::numeric), max(label::numeric), avg(fee), avg(code::numeric),
        sum(DISTINCT fee / 4), sum(fee / 30) FILTER (WHERE id > 9), sum(fee) FILTER (WHERE id > 9) / 30 / 8
        FROM contracts GROUP BY ROLLUP (years)""",
    """WITH c AS (SELECT id, code::numeric AS number FROM contracts)
        SELECT a.number::text, b.number::text FROM c a LEFT JOIN c b ON a.id = b.id + 9""",
    "SELECT number, count(*) FROM (SELECT label::numeric AS number FROM contracts) AS c GROUP BY number",
    "SELECT DISTINCT label::numeric FROM contracts",
    "SELECT x FROM (VALUES (2.5), (1.25), (3), (NULL), ('4.0'), (10 / 3.0)) AS v (x)",
    "SELECT x FROM contracts, LATERAL (VALUES (fee), (rate), (1), (code::numeric)) AS v (x)",
    "SELECT fee FROM contracts UNION ALL SELECT rate FROM contracts",
    "SELECT x::text FROM (SELECT code::numeric FROM contracts UNION SELECT 5 UNION SELECT NULL) AS u (x)",
    "SELECT code::numeric FROM contracts UNION SELECT 0.5 UNION SELECT NULL",
    "SELECT id FROM contracts EXCEPT SELECT fee FROM contracts",
    "SELECT (SELECT label::numeric FROM contracts b WHERE b.id = a.id + 1) FROM contracts a",
    "SELECT sum(fee) / 3 / 8 FROM contracts GROUP BY years",
    "SELECT avg(fee) OVER (PARTITION BY years) / 7 FROM contracts",
    "SELECT (SELECT avg(fee) FROM contracts b WHERE b.years = a.years) / 7 FROM contracts a",
    "SELECT CASE WHEN years > 0 THEN (SELECT fee / years) / 7 END FROM contracts",
    "SELECT power(10.0, 30)::float8, (2.0 ^ 100)::float8",
    # Powers from 10^-121 to 10^49.
    "SELECT id FROM contracts WHERE power(0.5, id / 1.0001) > 0.1 OR power(1.1, id * 3) > 1000",
    "SELECT id FROM contracts ORDER BY power(0.5, id / 1.0001) LIMIT 3",
    """SELECT sum(w)::numeric(20,8), max(w)::numeric(20,8)
        FROM (SELECT power(0.5, id / 1.0001) AS w FROM contracts) AS c""",
    """SELECT '$' || fee::numeric(12,2), padded::text FROM (SELECT coalesce(nullif(fee, 79.2), 0) AS fee,
        coalesce(nullif(fee, 79.2), 0.00) AS padded FROM contracts) AS c""",
    # Deviations from a mean nearly cancel.
    """SELECT years, round(avg(deviation), 4), abs(avg(deviation)) < 1e-9 FROM (SELECT years,
        rate + 1 - avg(rate + 1) OVER (PARTITION BY years) AS deviation FROM contracts) d GROUP BY 1""",
    """SELECT round(sum(share * share), 10) FROM
        (SELECT id::numeric * id * id * id / 7e12 AS share FROM contracts) AS s""",
    "SELECT sum(fee * power(0.5, id / 3.0))::numeric(20,6) FROM contracts",
    "SELECT fee::numeric(38,20) / 7 FROM contracts",
    "SELECT round(id::numeric(38,18) * fee / 7, 18) FROM contracts",
    """SELECT years, avg(x) = sum(x) / count(x) FROM (SELECT years, fee / 7 AS x FROM contracts) AS q
        GROUP BY years""",
    # The quotient of 0 has scale 20, and so has the sum.
    "SELECT avg(x), sum(x) / 7 FROM (SELECT CASE id WHEN 1 THEN 0 ELSE fee END / 7 AS x FROM contracts) AS q",
    "SELECT rate / 7 * 50000 / 12 FROM contracts WHERE rate > 0.01",
    "SELECT (fee / 7)::numeric(38,20) / 3, fee / 7 / 3 FROM contracts WHERE fee > 100",
    """SELECT number::text, number || '', (-number * 1.5)::text
        FROM (SELECT code::numeric AS number FROM contracts) AS c""",
    "SELECT sum(code::numeric)::text, max(weight::numeric)::text FROM contracts",
    """SELECT count(*) FROM contracts JOIN (SELECT code::numeric AS number FROM contracts) AS parsed
        ON code::numeric::text = number::text""",
    # The floats have digits beyond the 20th decimal.
    """SELECT id, (weight / 3e22)::numeric > 0, (0.5 - weight / 3e15)::numeric = 0.5, (weight / 7e9)::numeric
        BETWEEN 0.000000001 AND 0.00000001, (-weight / 3e22)::numeric IN (0, 1),
        (weight / 7e9)::numeric < weight FROM contracts""",
    "SELECT least(power(fee, 0.5), 'Infinity')::int FROM contracts",
    "SELECT round(rate::numeric(18,16) * rate::numeric(18,16) * 100000000 + 1000, 2) FROM contracts",
    "SELECT sum(rate / 3e15 * (fee / 7e15)) FROM contracts",
    "SELECT -(fee / 3e25) * 2 FROM contracts",
    "SELECT rate / 3e25 FROM contracts UNION ALL SELECT 1e-25",
    "SELECT token / (rate + 0.001) FROM contracts",
    "SELECT (weight * 1e19)::numeric FROM contracts",
    "SELECT rate / 3000000 FROM contracts",
    "SELECT power(10.0, id % 30) FROM contracts",
    "SELECT exp(rate) FROM contracts",
    "SELECT fee / 3e15 / 7e9 * 1e20 FROM contracts",
    "SELECT sum(fee / 30) FILTER (WHERE id > 9) / 8 FROM contracts GROUP BY ROLLUP (years)",
    "SELECT round((fee / 7 + 1) * 7 / 2, 2) FROM contracts",
    "SELECT a / b / 0.3 FROM (VALUES (22.0, 20), (7.7, 7)) AS v (a, b)",
    "SELECT round(fee / 30 / 8 * 120, 2) FROM (VALUES (0.01), (3000.01)) AS v (fee)",
    "SELECT power(1.05, years) FROM contracts",
    "SELECT (fee / 7)::text FROM contracts",
    "SELECT coalesce(nullif(fee, 79.2), 0)::text FROM contracts",
    "SELECT number::text FROM (SELECT label::numeric AS number FROM contracts) AS c",
    "SELECT x::text FROM (VALUES (2.5), (1.25)) AS v (x)",
    "SELECT x::text FROM (SELECT fee FROM contracts UNION ALL SELECT rate FROM contracts) AS u (x)",
    "SELECT x::text FROM stored_values",
    "SELECT id FROM contracts JOIN (SELECT id::numeric(9,2) FROM contracts) AS c USING (id)",
    "SELECT fee FROM contracts JOIN (SELECT fee / 1 AS fee FROM contracts) AS c USING (fee)",
    "SELECT id FROM contracts ORDER BY id LIMIT 10 / 4.0 OFFSET 1.5",
]
VARIANCE_ARGUMENTS = ["revenue", "-revenue::numeric(38,20)", "token", "token * 1e19", "fee / 7 + 1000000000"]


@pytest.fixture(scope="module")
def connection(empty_cluster, postgres):
    with empty_cluster.connect() as connection:
        for endpoint in (connection, postgres):
            endpoint.execute(TABLE)
            endpoint.execute("CREATE TABLE stored_values AS SELECT * FROM (VALUES (2.5), (1.25)) AS v (x)")
        yield connection


def fetch_text_rows(connection, sql):
    result = connection.execute(sql).pgresult
    columns = range(result.nfields)
    return Counter(
        tuple(result.get_value(row, column) for column in columns) for row in range(result.ntuples)
    )


def assert_matches_postgres(connection, postgres, sql):
    assert fetch_text_rows(connection, sql) == fetch_text_rows(postgres, sql), sql


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_expression(connection, postgres, expression):
    assert_matches_postgres(connection, postgres, f"SELECT id, {expression} FROM contracts")


@pytest.mark.parametrize("sql", QUERIES)
def test_query(connection, postgres, sql):
    assert_matches_postgres(connection, postgres, sql)


@pytest.mark.parametrize("type_name", ["numeric", "float8", "real"])
def test_to_char_of_non_finite_values(connection, postgres, type_name):
    sql = f"""SELECT x, template, to_char(x::{type_name}, template)
        FROM unnest(ARRAY['NaN', 'Infinity', '-Infinity']) AS x,
            unnest(ARRAY['999', '9.99', '990.0%', '9999%', 'FM999,990.00', '000000000',
                'S999999999D9', '999999999MI', '999999999PR', 'FM9.99']) AS template"""
    assert_matches_postgres(connection, postgres, sql)


@pytest.mark.parametrize("type_name", ["numeric", "float8", "real"])
def test_to_char_suffix_after_missing_fraction_digits(connection, postgres, type_name):
    sql = f"""SELECT x, template, to_char(x::{type_name}, template)
        FROM unnest(ARRAY['NaN', '-Infinity', '12', '-12.5', '12345.5', '-123456', '1e7', '1e17']) AS x,
            unnest(ARRAY['990%', '990.%', '990.0%', 'FM990.00%', 'FM990.99%', 'FM999999990.99%',
                '999999990.00%', '990.99999999%', '990.0S', '990.0PR', '999999990.00S',
                '999999990.00MI', '999999990.00PR']) AS template"""
    assert_matches_postgres(connection, postgres, sql)


@pytest.mark.parametrize(
    "term",
    [
        "q::numeric(38,25)",
        "coalesce(p, 0) * q",
        "(coalesce(p, 0) - CASE WHEN q > 3 THEN 0.125 WHEN q > 1 THEN 1 END) * coalesce(p, 1.0) + q",
        "CASE WHEN coalesce(p, 0) * 2 > 5.001 THEN p ELSE 0 END",
        "p ^ 2",
        "power(p * p * p, 3)",
    ],
)
def test_aggregates_keep_the_scales_of_their_terms(connection, postgres, term):
    sql = f"""SELECT sum({term}), avg({term}), max({term})::float8, variance({term})
        FROM (SELECT nullif(n % 5, 2) AS q, (nullif(n % 3, 0) * (n - 9) / 7.0)::numeric(10,2) AS p, n
            FROM generate_series(1, 40) AS n) AS t
        GROUP BY ROLLUP (n % 15)"""
    assert_matches_postgres(connection, postgres, sql)


def test_cast_to_real_rounds_once(connection, postgres):
    sql = """SELECT x::numeric::real, x::numeric(38,16)::real, x::numeric::bigint::real
        FROM (VALUES ('1.0000001788139343'), ('-16777217.0000000001'), ('1152921573326323713'), ('0.1'))
            AS v (x)"""
    assert_matches_postgres(connection, postgres, sql)


USING_KEYS = ["2", "x + 1", "2.0", "2::numeric(6,3)", "2::numeric(9,4)", "2 / x"]


@pytest.mark.parametrize("left_key", USING_KEYS)
def test_scale_of_using_column(connection, postgres, left_key):
    for right_key in USING_KEYS:
        sql = f"""SELECT k::text FROM (SELECT {left_key} AS k FROM (VALUES (1.00)) AS v (x)) AS a
            JOIN (SELECT {right_key} AS k FROM (VALUES (1.00)) AS v (x)) AS b USING (k)"""
        assert_matches_postgres(connection, postgres, sql)


def test_scale_of_using_column_merged_repeatedly(connection, postgres):
    keys = [
        *USING_KEYS,
        "2::numeric(6,3)",
        "2::numeric(7,3)",
        "2::numeric(5,0)",
        "coalesce(x::numeric(6,3) + 1, 2::numeric(6,3))",
        "greatest(x::numeric(6,3), 2::numeric(6,3))",
        "nullif(2::numeric(9,4), 1)",
        "CASE WHEN x > 0 THEN 2::numeric(6,3) END",
        "CASE x WHEN 1 THEN 2::numeric(6,3) ELSE x::numeric(6,3) END",
        "(SELECT 2::numeric(9,4))",
    ]
    generator = random.Random(1)

    def build_join(names):
        if len(names) == 1:
            return f"(SELECT {generator.choice(keys)} AS k FROM (VALUES (1.00)) AS v (x)) AS {names}"
        index = generator.randrange(1, len(names))
        join_type = generator.choice(["INNER", "INNER", "INNER", "LEFT", "RIGHT", "FULL"])
        return f"({build_join(names[:index])} {join_type} JOIN {build_join(names[index:])} USING (k))"

    for _ in range(300):
        sql = f"SELECT k::text FROM {build_join('abcd'[: generator.randint(2, 4)])}"
        assert_matches_postgres(connection, postgres, sql)


def test_join_guards_width_bucket_from_nan(connection, postgres):
    for endpoint in (connection, postgres):
        endpoint.execute("CREATE TABLE ratios (id, ratio) AS VALUES (0, 'NaN'::numeric), (1, 0.5)")
    sql = "SELECT id FROM ratios JOIN contracts USING (id) WHERE width_bucket(ratio, 1, 9, 3) > years"
    assert_matches_postgres(connection, postgres, sql)
    sql = "SELECT (SELECT width_bucket(ratio, 1, 9, 3) FROM ratios WHERE id = c.id) FROM contracts AS c"
    assert_matches_postgres(connection, postgres, sql)


def draw_expression(rng, depth):
    if depth == 0:
        return rng.choice(["fee", "rate", "years::numeric", "code::numeric", "3", "0.07", "12345.678"])
    left, right = (draw_expression(rng, rng.randrange(depth)) for _ in range(2))
    forms = [
        *(f"({left}::numeric {operator} {right})" for operator in "+-*"),
        *(f"({left}::numeric {operator} (abs({right}) + 0.003))" for operator in "//%"),
        f"{rng.choice(['round', 'trunc'])}({left} / 7.0, {rng.randint(-1, 6)})",
        f"{rng.choice(['floor', 'ceil', 'sign', '-'])}({left}::numeric)",
        f"{rng.choice(['sqrt', 'ln', 'log'])}(abs({left}) + 0.001)",
        f"power(abs({left}) + 0.5, {rng.choice(['-2', '0.3', 'rate'])})",
    ]
    return rng.choice(forms)


def test_random_expressions(connection, postgres):
    rng = random.Random(0)
    for _ in range(300):
        sql = f"SELECT id, {draw_expression(rng, 4)} FROM contracts WHERE id % 20 = 1"
        assert_matches_postgres(connection, postgres, sql)


def draw_ratio(rng):
    """Return the steps of an expression, each of which reads the previous one as `{x}`."""
    factors = ["1", "120", "1.08", "id", "(rate + 1)", "id::numeric(38,18)"]
    divisors = ["3", "7", "12", "30", "1.08", "0.3", "(years + 3)", "(rate + 0.5)"]
    quotient_steps = [
        "{x}",
        "abs(-{x})",
        "coalesce({x}, 0)",
        "CASE WHEN years > 0 THEN {x} END",
        "max({x}) OVER (PARTITION BY years)",
        "lag({x}, 1, 0) OVER (ORDER BY id)",
    ]
    return [
        f"({{x}} * {rng.choice(factors)} + {rng.choice(['0', 'fee', '0.005'])})",
        f"({{x}} / {rng.choice(divisors)})",
        rng.choice(quotient_steps),
        f"({{x}} / {rng.choice(divisors)})",
        rng.choice(["{x}", "round({x} * 120, 2)"]),
    ]


def test_random_ratios_are_exact_inline_and_through_columns(connection, postgres):
    rng = random.Random(0)
    for _ in range(100):
        inline, source = "fee", "(SELECT *, fee AS x FROM contracts)"
        for step in draw_ratio(rng):
            inline = step.format(x=inline)
            source = f"(SELECT id, fee, rate, years, {step.format(x='x')} AS x FROM {source} AS c)"
        assert_matches_postgres(connection, postgres, f"SELECT id, {inline} FROM contracts")
        assert_matches_postgres(connection, postgres, f"SELECT id, x FROM {source} AS c")


@pytest.mark.parametrize("argument", VARIANCE_ARGUMENTS)
def test_variance_is_exact(connection, postgres, argument):
    for sql in (
        f"SELECT var_samp({argument}), stddev_pop({argument}) FROM contracts GROUP BY years",
        f"SELECT var_pop({argument}) OVER (PARTITION BY years) FROM contracts",
    ):
        assert_matches_postgres(connection, postgres, sql)
