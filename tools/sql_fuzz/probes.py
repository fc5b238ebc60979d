"""Scalar probes: each function and operator, crossed with the edge values of its argument types."""

import itertools
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass


def list_values(values: str) -> list[str]:
    return [*(f"'{value}'" for value in values.split(";")), "NULL"]


FIELDS = "microseconds;milliseconds;second;minute;hour;day;week;month;quarter;year;decade;century;millennium"
TIMESTAMPS = (
    "2024-02-29 23:59:59.999999;2026-03-08 02:30;2026-11-01 01:30;2026-01-31 12:00:00.5;2021-01-03;"
    "1969-12-31 23:59:59.25;0001-01-01;0044-03-15 10:00 BC;12000-12-31 01:02:03"
)
DOCUMENTS = 'null;true;1.50;-2e2;"a";[];{};["a", {"a":1}];{"b":null,"a":1, "a":[1.5,"ab"]};{"a":[1.50]}'
# A domain's name in a template stands for its SQL type and its values.
DOMAINS: dict[str, tuple[str, list[str]]] = {
    "bool": ("boolean", list_values("t;f")),
    "int2": ("smallint", list_values("0;-1;7;32767;-32768")),
    "int4": ("integer", list_values("0;1;-1;2;-7;33;16777217;2147483647;-2147483648")),
    "int8": ("bigint", list_values("0;-1;3;64;9007199254740993;9223372036854775807;-9223372036854775808")),
    "count": ("integer", list_values("0;1;-1;2;3;-3;9")),
    "numeric": ("numeric(16,3)", list_values("0;0.1;-0.5;2.5;-3;1;-0.001;999.995;1234567890123.456")),
    "real": ("real", list_values("0;-0;0.1;-2.5;16777216;3e38;1e-40;NaN;Infinity")),
    "float": ("float8", list_values("0;-0;0.1;1;-1;2.5;-3.5;1e15;1e308;5e-324;NaN;Infinity;-Infinity")),
    "text": ("text", list_values(";a;a ; aBc ab;ß İǅ é;日本😀;a%_\\b;it''s 1a_b;a\nb;ab")),
    "input": (
        "text",
        list_values(
            "; 12 ;+1;-0;1.5;1e2;.5;5.;0x10;1_000;1e;t;YES;of;"
            "o;nan;inf;-infinity;1e400;1e-400;32768;2026-02-30;"
            "2026-3-1;26-03-01;1/2/03;2026-03-01T24:00;2026-03-01 23:59:60;2026-03-01 10:00 +5:30;2026.060;"
            "2026-03-01 10:00 EST;2026-03-01 10:00:00.1234567;"
            "12:00 AM;24:00;1:2;101112;1 mon -1 day;1.5 years;"
            "1.5 mons;-1 2:03;-1-2;1 day ago;P1.5D;PT1M;1 week 1.5 days;"
            "1:2.5;100:00;@ 1 min;1 day 1 day;\\x4;"
            "\\x41 42;\\101\\\\;March 1 26;1 Mar 2026 BC;0000-01-01;1 2;10:61;2026-03-01 10;13:00 PM"
        ),
    ),
    "bytea": ("bytea", list_values(";a;\\x00ff;\\xc3a9;ab")),
    "date": ("date", list_values("2024-02-29;2026-03-08;2021-01-03;2026-01-31;1969-12-31;0001-12-31 BC")),
    "time": ("time", list_values("00:00;12:30:45.678;23:59:59.999999;24:00")),
    "stamp": ("timestamp", list_values(TIMESTAMPS)),
    "instant": ("timestamptz", list_values(f"{TIMESTAMPS};2026-11-01 05:30Z;2026-03-07 02:30")),
    "interval": (
        "interval",
        list_values(
            "0;1 day;24 hours;1 mon;-1 year -2 mons;1 mon -1 day 1 us;-36:30:01.5;45 days;1234 years"
        ),
    ),
    "field": ("text", list_values(f"{FIELDS};epoch;dow;isodow;doy;isoyear;julian;timezone;timezone_minute")),
    "zone": (
        "text",
        list_values("UTC;America/New_York;Asia/Kathmandu;EST;UTC+3;+05:30;Australia/Lord_Howe;CET"),
    ),
    "like": ("text", list_values(";%;_;a%;%b;a_;%\\%%;%\\;A%;__😀;%ß%;%É;(a|b)*;a{1,2};[a-c]+%;%i%;a?")),
    "subject": ("text", list_values(";ab;abcd;aaa bb12;xÉé ٣_y;a\nb;abab;a.b{1}")),
    "regex": (
        "text",
        list_values(
            r";a|ab;(a|ab)(c|bcd)?;a*;a*?;a+?b*;(.*?)(\d+);(a*)(a*);(a*)*;(a|b)*;^.;.$;\w+;\W;\d;\s;\y.;\m\w;"
            r"[[:alpha:]]+;[[:upper:]];[^a];(?i)é;a{2};a{,2};a?(ab)?;(a)|(b);(?:(a)|b)+;[\w.]+;a**;a++;\x61b;"
            r"(?n)^b;***=a.b;[[:punct:]];.*?b;(a*)+;b{1;a{1,2}?;"
            r"[a-];\.;(a+)(b*?);[[:<:]]b;a(?i)B;\141;(?s)a.b"
        ),
    ),
    "json": ("json", list_values(DOCUMENTS)),
    "jsonb": ("jsonb", list_values(DOCUMENTS)),
    "path": ("text[]", list_values("{};{a};{0};{a,-1};{1,a};{a,NULL}")),
    "flags": ("text", list_values(";g;i;n;gi;x;w;p")),
    "layout": (
        "text",
        list_values(
            "YYYY-MM-DD HH24:MI:SS.US;Y,YYY YYY YY Y BC;IYYY IW ID IY;CC Q WW W DDD D J;Month MON Day dy;"
            "FMMonth FMDD FMHH12 FMYYYY;DDth DDTH MMth;HH HH12 am P.M.;"
            'SSSS MS FF1 FF4;TZ tz OF TZH:TZM;"Y"\\"x;'
        ),
    ),
    "digits": (
        "text",
        list_values(
            "999;0999.99;FM999.990;FM9.99;S999;999S;999MI;MI999;"
            "999PR;9,999,999.9;FM9G999D00;L99;.99;99.;FM0;;"
            "FM999MI;FMS990.0;9999999999999999999.999"
        ),
    ),
    "written": (
        "text",
        list_values("2024-02-29;24-2-3;20240229;2026 13 01;5 Mar 26;2026-03-08 02:30:05.12;12;"),
    ),
    "reading": (
        "text",
        list_values("YYYY-MM-DD;YY-MM-DD;YYYYMMDD;DD Mon YY;YYYY-MM-DD HH24:MI:SS.MS;HH12;DDD;Y;J"),
    ),
}
GROUPS = {
    "number": ["int2", "int4", "int8", "numeric", "real", "float"],
    "integer": ["int2", "int4", "int8"],
    "moment": ["date", "stamp", "instant"],
    "temporal": ["date", "time", "stamp", "instant", "interval"],
}
GROUPS["any"] = ["bool", "text", "bytea", *GROUPS["number"], *GROUPS["temporal"]]
TYPES = (
    "boolean smallint integer bigint numeric numeric(5,2) real float8 text varchar(2) char(2) bytea date time"
)


def expand_template(template: str, names: str) -> list[str]:
    return [template.replace("?", name) for name in names.split()]


TEMPLATES = [
    *expand_template("{number} ? {number}", "+ - * / % ^ = <"),
    *expand_template("{temporal} ? {temporal}", "+ - = <"),
    *expand_template("{integer} ? {integer}", "& | # << >>"),
    *expand_template("{text} ? {text}", "= < || ^@"),
    *expand_template("{text} ? {like}", "LIKE ILIKE"),
    *expand_template("{subject} ? {regex}", "~ ~*"),
    *expand_template("{interval} ? {number}", "* /"),
    *expand_template("{date} ? {integer}", "+ -"),
    *expand_template("? {number}", "- @ ~ |/ ||/"),
    *expand_template("CAST({any} AS ?)", f"{TYPES} timestamp timestamptz timestamp(0) interval"),
    *expand_template("CAST({input} AS ?)", f"{TYPES} timestamp timestamptz interval"),
    *expand_template(
        "?({number})", "round trunc floor ceil abs sign sqrt cbrt exp ln log degrees radians to_hex"
    ),
    *expand_template("?({float})", "sin cos tan cot asin acos atan sinh cosh tanh to_timestamp"),
    *expand_template("?({number}, {count})", "round trunc"),
    *expand_template("?({number}, {number})", "div gcd lcm log atan2 coalesce nullif greatest"),
    *expand_template("?({moment}, {moment})", "age coalesce nullif least"),
    *expand_template(
        "?({text})", "length octet_length bit_length ascii upper lower initcap reverse md5 btrim"
    ),
    *expand_template("?({bytea})", "length octet_length bit_length md5 sha256"),
    *expand_template("?({any})", "quote_literal concat isfinite date"),
    *expand_template("?({text}, {text})", "strpos starts_with btrim ltrim rtrim"),
    *expand_template("?({text}, {count})", "left right substr repeat lpad rpad"),
    *expand_template("?({text}, {int4})", "left right substr"),
    *expand_template("?({text}, {count}, {text})", "lpad rpad"),
    *expand_template("?({text}, {text}, {text})", "replace translate concat_ws"),
    *expand_template("?({subject}, {regex})", "substring regexp_count regexp_instr regexp_substr"),
    *expand_template("?({subject}, {regex}, {count})", "regexp_count regexp_instr regexp_substr"),
    *expand_template("?({field}, {temporal})", "date_part date_trunc"),
    *expand_template("extract(? FROM {temporal})", "epoch second milliseconds julian year week"),
    *expand_template("?({interval})", "justify_hours justify_days justify_interval -"),
    *expand_template("?({written}, {reading})", "to_date to_timestamp"),
    *expand_template("encode({bytea}, '?')", "hex base64"),
    *expand_template("decode({input}, '?')", "hex base64"),
    *expand_template("(regexp_match({subject}, {regex}))[?]", "1 2"),
    *expand_template(
        "{number} ?", "=ANY(ARRAY[0.1,2.5]) <>ALL(ARRAY[0.1,16777217]) <ANY(ARRAY[0.1,0]) IN(0.1)"
    ),
    *expand_template("{number} ?", "IN(0.1,16777217) =ANY('{{0.1,1}}') IN('0.1','1') ='0.1' =0.1 *0.1 +1 /3"),
    *(
        f"{{{document}}} {operator}{suffix} {{{selector}}}"
        for document in ["json", "jsonb"]
        for operator, selector in [("->", "text"), ("->", "count"), ("#>", "path")]
        for suffix in ["", ">"]
    ),
    *expand_template("{jsonb} ? {jsonb}", "= < @> <@ ||"),
    *expand_template("{jsonb} ? {text}", "? -"),
    *expand_template("{jsonb} ? {path}", "?| ?& - #-"),
    *expand_template("?({jsonb})", "jsonb_typeof jsonb_array_length jsonb_strip_nulls"),
    *expand_template("?({any})", "to_json to_jsonb json_build_array"),
    *expand_template("CAST({jsonb} AS ?)", "json text boolean integer numeric float8"),
    *expand_template("CAST({input} AS ?)", "json jsonb"),
    *expand_template("?({subject}, {regex})", "regexp_match regexp_split_to_array"),
    "jsonb_set({jsonb}, {path}, {jsonb}, {bool})",
    "json_build_object({any}, {text})",
    "{number} IN ({real}, {number})",
    "{number} = ANY (ARRAY[{real}, {number}])",
    "{number} BETWEEN SYMMETRIC {real} AND {numeric}",
    "CASE {number} WHEN {number} THEN 1 END",
    "{any} || {text}",
    "{text} SIMILAR TO {like}",
    "{text} LIKE {like} ESCAPE 'a'",
    "{moment} AT TIME ZONE {zone}",
    "({date}, {date}) OVERLAPS ({date}, {interval})",
    "({bool}, {bool}) <= ({bool}, {bool})",
    "chr({int4})",
    "format('%s|%L', {any}, {text})",
    "substr({text}, {int4}, {int4})",
    "substr({bytea}, {count}, {count})",
    "overlay({text} PLACING {text} FROM {count} FOR {count})",
    "split_part({text}, {text}, {count})",
    "regexp_replace({subject}, {regex}, '<\\1|\\2|\\&>', {flags})",
    "convert_from({bytea}, 'UTF8')",
    "width_bucket({float}, {float}, {float}, {count})",
    "width_bucket({numeric}, {numeric}, {numeric}, {count})",
    "date_trunc({field}, {instant}, {zone})",
    "date_bin({interval}, {moment}, {moment})",
    "make_date({count}, {count}, {count})",
    "make_time({count}, {count}, {float})",
    "make_timestamp({count}, 2, 28, {count}, 0, {float})",
    "make_timestamptz(2026, 3, 8, {count}, 30, 0, {zone})",
    "make_interval({count}, {int4}, 0, {count}, {count}, 0, {float})",
    "to_char({temporal}, {layout})",
    "to_char({number}, {digits})",
]
PLACEHOLDER = re.compile(r"(?<!\{)\{(\w+)\}")


@dataclass(frozen=True)
class Probe:
    """An expression with one domain for each argument, and the indexes of the values to call it with."""

    template: str
    domains: tuple[str, ...]
    combinations: list[tuple[int, ...]]

    def format_expression(self, arguments: list[str]) -> str:
        return PLACEHOLDER.sub("{}", self.template).format(*arguments)

    def list_constants(self, combination: tuple[int, ...]) -> list[str]:
        pairs = zip((DOMAINS[domain] for domain in self.domains), combination, strict=True)
        return [f"{values[index]}::{name}" for (name, values), index in pairs]

    def format_constant(self, combination: tuple[int, ...]) -> str:
        return self.format_expression(self.list_constants(combination))

    def format_with_literal(self, combination: tuple[int, ...]) -> str:
        """Write one argument as a literal with no cast: a bare number, or quoted for the context to type."""
        arguments = self.list_constants(combination)
        position = sum(combination) % len(arguments)
        literal = arguments[position].rpartition("::")[0]
        is_bare = sum(combination) // len(arguments) % 2 and re.fullmatch(r"'-?[\d.e]+'", literal)
        arguments[position] = f"({literal[1:-1]})" if is_bare else literal
        return self.format_expression(arguments)


def generate_probes(seed: int, max_combination_count: int) -> Iterator[Probe]:
    generator = random.Random(seed)
    for template in TEMPLATES:
        choices = [GROUPS.get(name, [name]) for name in PLACEHOLDER.findall(template)]
        signatures = list(itertools.product(*choices))
        for domains in signatures:
            combinations = list(itertools.product(*(range(len(DOMAINS[name][1])) for name in domains)))
            count = min(len(combinations), max_combination_count // len(signatures))
            yield Probe(template, domains, generator.sample(combinations, count))
