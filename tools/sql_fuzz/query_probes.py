"""Whole queries over the tables of edge values. Each has one answer, in one order."""

import itertools
import random
from collections.abc import Iterator

from sql_fuzz.probes import DOMAINS, GROUPS

AGGREGATES = "count min max sum avg bool_and stddev var_pop"
OPERATORS = "+ - * / % ^ & | # << >> || ~ !~ ~* ~~ ^@ = <> < AND OR LIKE ILIKE"
OFFSETS = {"number": ["0", "1", "2.5", "32767"], "temporal": ["'1 day'", "INTERVAL '1 mon'", "'12 hours'"]}
COMPARABLE_PAIRS = [
    *itertools.product(GROUPS["number"], repeat=2),
    *itertools.product(GROUPS["moment"], repeat=2),
    *((domain, domain) for domain in ["bool", "text", "bytea", "time", "interval"]),
]


def select_values(domain: str, condition: str = "true") -> str:
    return f"(SELECT id, value::{DOMAINS[domain][0]} AS x FROM probe_{domain} WHERE {condition})"


def generate_precedences() -> Iterator[str]:
    operands = [("7", "2", "3"), ("'ab'", "'a'", "'b'"), ("true", "'t'", "'true'"), ("'1'", "2", "3")]
    for first, second, (a, b, c) in itertools.product(OPERATORS.split(), OPERATORS.split(), operands):
        yield f"SELECT {a} {first} {b} {second} {c}"
    for prefix, operator in itertools.product(["-", "+", "~", "@", "|/", "NOT"], OPERATORS.split()):
        yield from [f"SELECT {prefix} 4 {operator} 2", f"SELECT 3 {operator} {prefix} 4 + 5 * 2"]
    suffixes = ["IS NULL", "IS NOT TRUE", "IN (true)", "BETWEEN false AND false", "::text", "= ANY ('{t}')"]
    for operator, suffix, value in itertools.product(OPERATORS.split(), suffixes, ["false", "NULL", "'t'"]):
        yield from [f"SELECT {value} {operator} false {suffix}", f"SELECT {value} {suffix} {operator} true"]


def generate_aggregates() -> Iterator[str]:
    for domain, condition in itertools.product(GROUPS["any"], ["true", "id < 4", "id = 1", "id < 0"]):
        calls = [f"{name}({modifier}x)" for name in AGGREGATES.split() for modifier in ["", "DISTINCT "]]
        calls += ["corr(x, id)", "regr_r2(x, id)", "regr_slope(id, x)", "string_agg(x, x ORDER BY id)"]
        for name in ["percentile_cont(0.3)", "percentile_disc(0.5)", "percentile_disc(0)", "mode()"]:
            calls += [f"{name} WITHIN GROUP (ORDER BY x {direction})" for direction in ["", "DESC"]]
        yield from (f"SELECT {call} FROM {select_values(domain, condition)} t" for call in calls)
    for key, having in itertools.product(
        ["", "GROUP BY ()", "GROUP BY x", "GROUP BY ROLLUP (x)"], ["true", "false", "NULL", "1 < 2", "'t'"]
    ):
        for item, condition in itertools.product(
            ["1", "count(*)", "row_number() OVER ()"], ["true", "id < 0"]
        ):
            yield f"SELECT {item} FROM {select_values('bool', condition)} t {key} HAVING {having} ORDER BY 1"


def generate_windows() -> Iterator[str]:
    for domain, order in itertools.product(GROUPS["any"], ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]):
        source = f"FROM {select_values(domain)} t ORDER BY id"
        for call in ["rank()", "dense_rank()", "cume_dist()", "percent_rank()", "count(x)"]:
            yield f"SELECT id, {call} OVER (ORDER BY x {order}) {source}"
        for call in [
            "ntile(4)",
            "lag(x, -1)",
            "lead(id, 2, -1)",
            "nth_value(x, 2)",
            "lag(x, NULL)",
            "max(x)",
        ]:
            yield f"SELECT id, {call} OVER (ORDER BY x {order}, id) {source}"
        offsets = [offset for group in OFFSETS if domain in GROUPS[group] for offset in OFFSETS[group]]
        for unit, offset in [("GROUPS", "1"), ("GROUPS", "0"), *(("RANGE", offset) for offset in offsets)]:
            bounds = [f"{offset} PRECEDING", "CURRENT ROW", f"{offset} FOLLOWING"]
            for start, end in itertools.product(["UNBOUNDED PRECEDING", *bounds], bounds):
                frame = f"ORDER BY x {order} {unit} BETWEEN {start} AND {end}"
                yield f"SELECT id, sum(1 << id) OVER ({frame}) {source}"


def generate_comparisons() -> Iterator[str]:
    for left_domain, right_domain in COMPARABLE_PAIRS:
        left = f"{select_values(left_domain)} l"
        for condition in ["true", "value IS NOT NULL", "id < 3", "id < 0"]:
            right = f"{select_values(right_domain, condition)} r"
            for operator in ["IN", "NOT IN", "< ANY", ">= ALL", "<> ANY", "= ALL"]:
                for correlation in ["", "WHERE r.id >= l.id"]:
                    subquery = f"SELECT x FROM {right} {correlation}"
                    yield f"SELECT id, x {operator} ({subquery}) FROM {left} ORDER BY id"
            yield f"SELECT id FROM {left} WHERE (x, id % 2) NOT IN (SELECT x, id % 2 FROM {right}) ORDER BY 1"
            for operator in ["UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]:
                yield f"SELECT count(*) FROM (SELECT x FROM {left} {operator} SELECT x FROM {right}) t"
            for join in ["USING (x)", "ON l.x = r.x"]:
                yield f"SELECT l.id, r.id FROM {left} FULL JOIN {right} {join} ORDER BY 1, 2"
            for join in ["l.x IS NOT DISTINCT FROM r.x", "l.x BETWEEN r.x AND r.x", "l.x IN (r.x, NULL)"]:
                yield f"SELECT l.id, r.id FROM {left} JOIN {right} ON {join} ORDER BY 1, 2"
        # A comparison with a constant prunes row groups by their statistics.
        type_name, values = DOMAINS[right_domain]
        for operator, value in itertools.product(["=", ">", "<="], values):
            yield f"SELECT id FROM {left} WHERE x {operator} {value}::{type_name} ORDER BY id"


def generate_pattern(generator: random.Random, depth: int) -> str:
    atoms = []
    for _ in range(generator.randint(1, 3)):
        atom = generator.choice(["a", "b", ".", "[ab]", "é", r"\w"])
        if depth and generator.random() < 0.5:
            branches = [generate_pattern(generator, depth - 1) for _ in range(generator.choice([1, 1, 2]))]
            atom = f"{generator.choice(['(', '(', '(?:'])}{'|'.join(branches)})"
        quantifiers = ["", "", "", "", "*", "+", "?", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,2}"]
        atoms.append(atom + generator.choice(quantifiers))
    return "".join(atoms)


def generate_matches() -> Iterator[str]:
    generator = random.Random(0)
    for index in range(9000):
        pattern = generate_pattern(generator, index % 3)
        text = "".join(generator.choices("aaabbbé-", k=generator.randint(0, 8)))
        yield rf"SELECT regexp_replace('{text}', '{pattern}', '<\&|\1|\2|\3>', 'g')"


def generate_paddings() -> Iterator[str]:
    types = ["::bpchar", "::char(2)", "::char", "::varchar", "::text", ""]
    values = [f"'{text}'{type_name}" for text in ["a", "a ", "abc"] for type_name in types]
    for left, right in itertools.product(values, repeat=2):
        for operator in ["=", "<", "||", "LIKE", "IS DISTINCT FROM"]:
            yield f"SELECT {left} {operator} {right}"
        yield from [f"SELECT {left} IN ({right}, 'b')", f"SELECT {left} BETWEEN {right} AND 'a'"]
        yield from [f"SELECT nullif({left}, {right})", f"SELECT {left} IN (SELECT {right})"]
    for name, value in itertools.product(["", "length", "octet_length", "upper", "concat", "md5"], values):
        yield f"SELECT {name}({value})"


def generate_queries() -> Iterator[str]:
    yield from itertools.chain(generate_precedences(), generate_matches(), generate_paddings())
    yield from itertools.chain(generate_aggregates(), generate_windows(), generate_comparisons())
