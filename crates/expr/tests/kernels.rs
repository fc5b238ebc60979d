//! Compares the vectorized kernels with computations on single rows of plain values.

use std::cmp::Ordering;

use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::TimeUnit;
use num_bigint::BigInt;
use num_traits::Signed;
use plimsoll_expr::{Binder, CompiledExpr, Numeric, build_array, get_scalar};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar, get_static_scale};
use rand::prelude::*;

/// Evaluates `expr` on a batch that starts at an offset in its arrays.
fn evaluate_rows(expr: &Expr, types: &[DataType], rows: &[Vec<Scalar>]) -> Result<Vec<Scalar>> {
    let build_column = |(index, data_type)| {
        let values = [&rows[0]; 3].into_iter().chain(rows).map(|row| Scalar::clone(&row[index]));
        build_array(&Vec::from_iter(values), data_type).unwrap().slice(3, rows.len())
    };
    let batch = Batch::new(types.iter().enumerate().map(build_column).collect(), rows.len());
    let array = CompiledExpr::compile(expr, types)?.evaluate(&batch)?;
    array.to_data().validate_full().unwrap();
    Ok((0..rows.len()).map(|row| get_scalar(&array, row)).collect())
}

fn bind_call(types: &[DataType], name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    Binder::new(types, "UTC").bind_call(name, arguments.into_iter().collect()).unwrap()
}

/// Often draws a value next to a power of 2 or 10.
fn draw_integer(random: &mut StdRng, bit_count: u32) -> i128 {
    let limit = 1i128 << random.random_range(0..=bit_count);
    let magnitude = match random.random_range(0..5) {
        0 => limit - random.random_range(0..2),
        1 => 10i128.pow(limit.ilog10()) - random.random_range(0..2),
        2 => {
            let unit = 10i128.pow(random.random_range(0..=limit.ilog10()));
            random.random_range(0..limit) / unit * unit
        }
        _ => random.random_range(0..limit),
    };
    if random.random() { -magnitude } else { magnitude.min((1 << bit_count) - 1) }
}

fn draw_value(random: &mut StdRng, data_type: &DataType, spacing: i128, null_probability: f64) -> Scalar {
    let number = random.random_range(-30..30) * spacing;
    match data_type {
        _ if random.random_bool(null_probability) => Scalar::Null,
        Utf8View => {
            Scalar::Text(format!("{}{number}", ["", "a long common prefix "][usize::from(number % 3 == 1)]))
        }
        Float64 => Scalar::Float((number as f64).to_bits()),
        Boolean => Scalar::Boolean(number > -29 * spacing),
        Int16 => Scalar::Integer((number as i16).into()),
        Int32 => Scalar::Integer((number as i32).into()),
        Int64 => Scalar::Integer((number as i64).into()),
        _ => Scalar::Integer(number),
    }
}

fn draw_type(random: &mut StdRng) -> (DataType, i128) {
    let data_type =
        [Int16, Int32, Int64, Decimal128(38, 2), Float64, Utf8View, Boolean].choose(random).unwrap().clone();
    (data_type, *[1, 3, 1001, (1 << 59) + 1, 1 << 64].choose(random).unwrap())
}

/// Returns `dividend * 10^exponent / divisor`, rounded half away from zero.
fn divide_rounded(dividend: BigInt, divisor: i128, exponent: i32) -> BigInt {
    let get_power = |exponent: i32| BigInt::from(10).pow(exponent.max(0) as u32);
    let (dividend, divisor) = (dividend * get_power(exponent), divisor * get_power(-exponent));
    (dividend.abs() * 2 + divisor.abs()) / (divisor.abs() * 2) * dividend.signum() * divisor.signum()
}

fn find_leading_group(unscaled: i128, scale: i32) -> (i32, u32) {
    let digits = (BigInt::from(unscaled).abs() * BigInt::from(10).pow(40 - scale as u32)).to_string();
    let group_count = digits.len().div_ceil(4);
    let weight = if unscaled == 0 { 0 } else { group_count as i32 - 11 };
    (weight, digits[..digits.len() + 4 - 4 * group_count].parse().unwrap())
}

#[test]
fn decimal_operations_equal_those_on_big_integers() {
    let (random, mut value_count) = (&mut StdRng::seed_from_u64(0), 0);
    for _ in 0..300_000 {
        let [left_scale, right_scale] =
            [(); 2].map(|()| *[0, 0, 1, 2, 2, 3, 6, 19, 20, 30].choose(random).unwrap());
        let [left, right] = [(); 2].map(|()| {
            let bit_count = *[45, 66, 126].choose(random).unwrap();
            draw_integer(random, bit_count)
        });
        let types = [(left, left_scale), (right, right_scale)].map(|(unscaled, scale): (i128, i32)| {
            Decimal128(unscaled.unsigned_abs().to_string().len().max(scale as usize) as u8, scale as i8)
        });
        let operator = *["+", "-", "*", "/", "/", "/", "cast"].choose(random).unwrap();
        let expr = match operator {
            "cast" => {
                Expr::build_call(Function::Cast, vec![Expr::Column(0)], Decimal128(38, right_scale as i8))
            }
            _ => bind_call(&types, operator, [0, 1].map(Expr::Column)),
        };
        let scale = match operator {
            "*" => left_scale + right_scale,
            "cast" => right_scale,
            "/" => {
                let groups = [find_leading_group(left, left_scale), find_leading_group(right, right_scale)];
                let weight = groups[0].0 - groups[1].0 - i32::from(groups[0].1 <= groups[1].1);
                (16 - 4 * weight).max(left_scale).max(right_scale)
            }
            _ => left_scale.max(right_scale),
        };
        let rescale = |value: BigInt, from_scale: i32| divide_rounded(value, 1, scale - from_scale);
        let expected = match operator {
            "+" => Some(rescale(left.into(), left_scale) + rescale(right.into(), right_scale)),
            "-" => Some(rescale(left.into(), left_scale) - rescale(right.into(), right_scale)),
            "*" => Some(BigInt::from(left) * right),
            "cast" => {
                Some(rescale(left.into(), left_scale)).filter(|value| value.abs() < BigInt::from(10).pow(38))
            }
            _ => (right != 0).then(|| divide_rounded(left.into(), right, scale - left_scale + right_scale)),
        };
        let actual =
            match evaluate_rows(&expr, &types, &[[left, right].map(Scalar::Integer).into()]).as_deref() {
                Ok([Scalar::Integer(unscaled)]) => {
                    Some(BigInt::from(*unscaled)).zip(get_static_scale(&expr.get_type(&types)))
                }
                Ok([Scalar::Binary(bytes)]) => Numeric::decode(bytes).to_big(),
                _ => None,
            };
        value_count += i32::from(actual.is_some());
        assert_eq!(
            actual,
            expected.map(|unscaled| (unscaled, scale)),
            "{left} {operator} {right} of {types:?}"
        );
    }
    assert!(value_count > 200_000, "only {value_count} operations gave a value");
}

#[test]
fn integer_division_truncates_exactly() {
    let random = &mut StdRng::seed_from_u64(0);
    for (data_type, bit_count) in [(Int16, 15), (Int32, 31), (Int64, 50), (Int64, 63)] {
        let types = [data_type.clone(), data_type];
        let draw_pair = |_| {
            let (left, right) = (draw_integer(random, bit_count), draw_integer(random, bit_count));
            (!matches!(right, -1 | 0)).then(|| match random.random() {
                true => [left, right],
                false => [left / right * right - left.signum(), right],
            })
        };
        let pairs = Vec::from_iter((0..20_000).filter_map(draw_pair));
        let mut rows = Vec::from_iter(pairs.iter().map(|pair| pair.map(Scalar::Integer).to_vec()));
        rows.push(vec![Scalar::Integer(1), Scalar::Null]);
        for operator in ["/", "%"] {
            let expr = bind_call(&types, operator, [0, 1].map(Expr::Column));
            let compute = |[left, right]: &[i128; 2]| {
                Scalar::Integer(if operator == "/" { left / right } else { left % right })
            };
            let expected = Vec::from_iter(pairs.iter().map(compute).chain([Scalar::Null]));
            assert!(evaluate_rows(&expr, &types, &rows).unwrap() == expected, "{operator} of {types:?}");
            let zero_divisor = [vec![Scalar::Integer(1), Scalar::Integer(0)]];
            assert!(evaluate_rows(&expr, &types, &[&rows[..], &zero_divisor].concat()).is_err());
        }
    }
}

#[test]
fn lists_of_values_and_rows_follow_three_valued_logic() {
    for seed in 0..600 {
        let random = &mut StdRng::seed_from_u64(seed);
        let fields = Vec::from_iter((0..1 + seed % 3).map(|_| draw_type(random)));
        let types = Vec::from_iter(fields.iter().map(|field| field.0.clone()));
        let (element_count, is_negated) = (*[2, 15, 16, 40, 300].choose(random).unwrap(), seed % 2 == 0);
        let mut draw_rows = |count, null_probability| {
            let draw_row = |_| {
                fields.iter().map(|field| draw_value(random, &field.0, field.1, null_probability)).collect()
            };
            (0..count).map(draw_row).collect::<Vec<Vec<_>>>()
        };
        let list = draw_rows(element_count, if seed % 7 == 0 { 0.05 } else { 0.0 });
        let rows = [draw_rows(300, 0.1), list[..2].to_vec()].concat();
        let build_literal =
            |element: &Vec<Scalar>, index: usize| Expr::Literal(element[index].clone(), types[index].clone());
        let [outer, inner, comparison] = if is_negated { ["and", "or", "<>"] } else { ["or", "and", "="] };
        let compare_row = |element| {
            let compare =
                |index| bind_call(&types, comparison, [Expr::Column(index), build_literal(element, index)]);
            bind_call(&types, inner, (0..types.len()).map(compare))
        };
        let expr = if types.len() > 1 {
            bind_call(&types, outer, list.iter().map(compare_row))
        } else {
            let literals = list.iter().map(|element| build_literal(element, 0));
            let expr = bind_call(&types, "in", [Expr::Column(0)].into_iter().chain(literals));
            if is_negated { bind_call(&types, "not", [expr]) } else { expr }
        };
        let compute_row = |row: &Vec<Scalar>| {
            let may_match = |element: &Vec<Scalar>| {
                row.iter()
                    .zip(element)
                    .all(|(left, right)| left == right || [left, right].contains(&&Scalar::Null))
            };
            match list.contains(row) && !row.contains(&Scalar::Null) {
                false if list.iter().any(may_match) => Scalar::Null,
                is_member => Scalar::Boolean(is_member != is_negated),
            }
        };
        assert!(
            evaluate_rows(&expr, &types, &rows).unwrap() == Vec::from_iter(rows.iter().map(compute_row)),
            "seed {seed}"
        );
    }
}

#[test]
fn case_selects_constants_columns_and_guarded_values() {
    for seed in 0..2000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (data_type, spacing) = draw_type(random);
        let types = [Int32, data_type.clone(), data_type.clone()];
        let row_count = random.random_range(1..200);
        let draw_row = |_| {
            let selector = Scalar::Integer(random.random_range(0..3));
            vec![
                selector,
                draw_value(random, &data_type, spacing, 0.2),
                draw_value(random, &data_type, spacing, 0.0),
            ]
        };
        let rows = Vec::from_iter((0..row_count).map(draw_row));
        let branches = [(); 3].map(|()| match random.random_range(0..4) {
            index @ (1 | 2) => Expr::Column(index),
            _ => Expr::Literal(draw_value(random, &data_type, spacing, 0.5), data_type.clone()),
        });
        let [zero, two] = [0, 2].map(|value| Expr::Literal(Scalar::Integer(value), Int32));
        let is_zero = bind_call(&types, "=", [Expr::Column(0), zero.clone()]);
        // Both conditions fail if the selector is 0.
        let is_one = match seed % 2 {
            0 => bind_call(&types, "=", [bind_call(&types, "/", [two.clone(), Expr::Column(0)]), two]),
            _ => {
                let min = Expr::Literal(Scalar::Integer(i32::MIN.into()), Int32);
                let negated = bind_call(&types, "-", [zero, bind_call(&types, "+", [min, Expr::Column(0)])]);
                bind_call(&types, "=", [negated, Expr::Literal(Scalar::Integer(i32::MAX.into()), Int32)])
            }
        };
        let [first, second, third] = branches.clone();
        let expr = bind_call(&types, "case", [is_zero, first, is_one, second, third]);
        let compute_row = |row: &Vec<Scalar>| match &branches
            [(0..3).position(|index| row[0] == Scalar::Integer(index)).unwrap()]
        {
            Expr::Literal(value, _) => value.clone(),
            branch => row[1 + usize::from(branch == &Expr::Column(2))].clone(),
        };
        assert_eq!(
            evaluate_rows(&expr, &types, &rows).unwrap(),
            Vec::from_iter(rows.iter().map(compute_row)),
            "seed {seed}"
        );
    }
}

#[test]
fn each_row_gets_the_group_of_its_own_pattern() {
    let types = [Utf8View, Utf8View];
    let cases = [
        ("k=([^;]*);", Some("é1")),
        ("(é.)", Some("é1")),
        ("=.(.)", Some("1")),
        ("k?=(é)1?", Some("é")),
        ("(x)?k", None),
        ("x(.)", None),
    ];
    let build_text = |text: Option<&str>| text.map_or(Scalar::Null, |text| Scalar::Text(text.into()));
    let build_row = |index: usize| {
        let ((pattern, group), text) =
            (cases[index % cases.len()], (!index.is_multiple_of(7)).then_some("a k=é1; b"));
        (vec![build_text(text), build_text(Some(pattern))], build_text(text.and(group)))
    };
    let (rows, expected): (Vec<_>, Vec<_>) = (0..100).map(build_row).unzip();
    assert_eq!(
        evaluate_rows(&bind_call(&types, "substring", [0, 1].map(Expr::Column)), &types, &rows).unwrap(),
        expected
    );
}

#[test]
fn repeated_strings_get_their_own_results() {
    let (types, random) = ([Utf8View], &mut StdRng::seed_from_u64(0));
    let expr = bind_call(&types, "upper", [Expr::Column(0)]);
    for distinct_count in [2, 50, 2000, 1_000_000] {
        let draw_row = |_| match random.random_range(0..distinct_count) {
            0 => (vec![Scalar::Null], Scalar::Null),
            1 => (vec![Scalar::Text(String::new())], Scalar::Text(String::new())),
            number => (vec![Scalar::Text(format!("key{number}"))], Scalar::Text(format!("KEY{number}"))),
        };
        let (rows, expected): (Vec<_>, Vec<_>) = (0..5000).map(draw_row).unzip();
        assert!(evaluate_rows(&expr, &types, &rows).unwrap() == expected, "{distinct_count} strings");
    }
}

#[test]
fn strings_and_booleans_compare_in_their_order() {
    let texts = ["", "a", "a\0", "abcd", "abcde", "abcdefghijklm", "abcdefghijkln", "b", "é"];
    let texts = texts.map(|text| Scalar::Text(text.into()));
    for (data_type, values) in [(Utf8View, &texts[..]), (Boolean, &[false, true].map(Scalar::Boolean))] {
        let types = [data_type.clone(), data_type.clone()];
        for (index, value) in values.iter().enumerate() {
            let rows = Vec::from_iter(values.iter().map(|other| vec![other.clone(), value.clone()]));
            for right in [Expr::Column(1), Expr::Literal(value.clone(), data_type.clone())] {
                for (operator, ordering) in
                    [("<", Ordering::Less), ("=", Ordering::Equal), (">", Ordering::Greater)]
                {
                    let expr = bind_call(&types, operator, [Expr::Column(0), right.clone()]);
                    let expected = (0..values.len()).map(|row| Scalar::Boolean(row.cmp(&index) == ordering));
                    assert_eq!(
                        evaluate_rows(&expr, &types, &rows).unwrap(),
                        Vec::from_iter(expected),
                        "{expr:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn timestamps_of_a_batch_are_formatted_like_single_ones() {
    let random = &mut StdRng::seed_from_u64(0);
    for template in ["Dy DDD IW", "DD HH24", "AM", "HH12", "MI", "SS", "SSSS", "MS", "TZ OF", ""] {
        for (zone, time_zone) in [(None, "UTC"), (Some("UTC"), "UTC"), (Some("UTC"), "Africa/Monrovia")] {
            let types = [Timestamp(TimeUnit::Microsecond, zone.map(Into::into))];
            let arguments = vec![Expr::Column(0), Expr::Literal(Scalar::Text(template.into()), Utf8View)];
            let expr = Binder::new(&types, time_zone).bind_call("to_char", arguments).unwrap();
            let draw_row = |index| {
                vec![if index % 9 == 0 { Scalar::Null } else { Scalar::Integer(draw_integer(random, 38)) }]
            };
            let rows = Vec::from_iter((0..1000).map(draw_row));
            let expected = rows.chunks(1).flat_map(|row| evaluate_rows(&expr, &types, row).unwrap());
            assert!(evaluate_rows(&expr, &types, &rows).unwrap() == Vec::from_iter(expected), "{expr:?}");
        }
    }
}
