"""Random `numeric` expressions over one table. PostgreSQL evaluates each without an error."""

import random
from decimal import Decimal

# Each column has its type, and the most digits of its values before and after the point.
COLUMNS = {
    "fee": ("numeric(12,2)", 5, 2),
    "rate": ("numeric(6,5)", 1, 5),
    "balance": ("numeric(24,6)", 18, 6),
    "reading": ("numeric(38,10)", 28, 10),
    "amount": ("numeric", 6, 8),
    "ratio": ("numeric", 30, 45),
    "years": ("smallint", 1, 0),
    "item_count": ("integer", 4, 0),
    "quantity": ("bigint", 18, 0),
}
INTEGER_COLUMNS = [name for name, (_, _, scale) in COLUMNS.items() if scale == 0]
NUMERIC_LEAVES = [
    *(name for name in COLUMNS if name not in INTEGER_COLUMNS),
    *["fee", "fee", "rate", "amount"],
    *(f"{name}::numeric" for name in INTEGER_COLUMNS),
]
LITERALS = ["0", "1", "2", "3", "7", "12", "100", "10000", "(-8)", "0.0", "1.00", "0.5", "1.05", "(-0.075)"]
LITERALS += ["9999.9999", "1e-7", "2.5e3", "1e25", "0.333333333333333333333333333333333333333333"]
# `{x}` and `{y}` are `numeric` expressions. `{operand}` can also be an integer or a literal.
FORMS = {
    "({x} + {operand})": 5,
    "({operand} - {x})": 5,
    "({x} * {operand})": 10,
    "({x} / nullif({operand}, 0))": 10,
    "({operand} / nullif({x}, 0))": 4,
    "mod({x}, nullif({operand}, 0))": 1,
    "div({x}, nullif({operand}, 0))": 1,
    "(- {x})": 1,
    "abs({x})": 1,
    "sign({x})": 1,
    "round({x})": 1,
    "round({x}, {digits})": 4,
    "round({x}, years)": 1,
    "trunc({x}, {digits})": 1,
    "floor({x})": 1,
    "ceil({x})": 1,
    "trim_scale({x})": 1,
    "sqrt(abs({x}))": 2,
    "ln(abs({x}) + 0.25)": 1,
    "log(abs({x}) + 0.5)": 1,
    "log(abs({x}) + 2, abs({y}) + 1)": 1,
    "exp(mod({x}, 40))": 1,
    "power(mod(abs({x}), 1000) + 0.5, years)": 2,
    "power(mod({x}, 100000), {exponent})": 2,
    "power(mod(abs({x}), 50) + 0.1, mod({y}, 5))": 1,
    "coalesce({x}, {operand})": 2,
    "greatest({x}, {operand})": 1,
    "least({operand}, {x})": 1,
    "CASE WHEN {x} > {operand} THEN {y} ELSE {literal} END": 2,
    "mod({x}, 1e12)::numeric(20,4)": 1,
    "({x})::text::numeric": 1,
    "round(mod({x}, 1e9), 12)::float8::numeric": 1,
}


def draw_value(rng: random.Random, max_integer_digits: int, max_scale: int) -> str:
    if rng.random() < 0.08:
        return "NULL"
    scale = rng.randint(0, max_scale)
    # Small multiples of 1/2 give equal values of different scales, and ties in rounding.
    if rng.random() < 0.25:
        return f"'{Decimal(rng.randint(-2, 6)) / 2:.{scale}f}'"
    magnitude = rng.randrange(10 ** rng.randint(0, max_integer_digits + scale))
    sign = "-" if rng.random() < 0.3 else ""
    return f"'{Decimal(f'{sign}{magnitude}e-{scale}'):f}'"


def draw_table_query(rng: random.Random, row_count: int) -> str:
    """Return a query whose rows have a unique `id`, a `category` from 0 to 3, and `COLUMNS`."""

    def draw_row(index: int) -> str:
        values = (f"{draw_value(rng, *digits)}::{type_name}" for type_name, *digits in COLUMNS.values())
        return f"({index}, {rng.randrange(4)}, {', '.join(values)})"

    rows = ", ".join(map(draw_row, range(row_count)))
    return f"SELECT * FROM (VALUES {rows}) AS v (id, category, {', '.join(COLUMNS)})"


def draw_expression(rng: random.Random, depth: int) -> str:
    if depth == 0:
        return rng.choice(NUMERIC_LEAVES)
    [form] = rng.choices(list(FORMS), list(FORMS.values()))
    operands = [rng.choice(LITERALS), rng.choice(INTEGER_COLUMNS), draw_expression(rng, rng.randrange(depth))]
    return form.format(
        x=draw_expression(rng, depth - 1),
        y=draw_expression(rng, rng.randrange(depth)),
        operand=rng.choices(operands, [2, 1, 3])[0],
        literal=rng.choice(LITERALS),
        digits=rng.choice([-2, 0, 1, 2, 2, 2, 4, 18, 45]),
        exponent=rng.randint(0, 4),
    )
