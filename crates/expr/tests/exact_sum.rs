//! Exact sums against integer arithmetic.

use arrow::datatypes::DataType;
use num_bigint::BigInt;
use num_traits::{Float, Signed};
use plimsoll_expr::{CompactSum, ExactSum, evaluate_constant};
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::{ErrorKind, Result};
use rand::prelude::*;

fn serialize_sum(terms: &[f64]) -> Vec<u8> {
    let mut sum = ExactSum::default();
    terms.iter().for_each(|&term| sum.add(term));
    let mut bytes = Vec::new();
    sum.serialize(&mut bytes);
    assert!(bytes.len() <= ExactSum::MAX_HEAP_BYTES);
    bytes
}

fn merge_parts(terms: &[f64], part_length: usize) -> Expr {
    let mut total = ExactSum::default();
    terms.chunks(part_length).for_each(|part| total.merge_serialized(&serialize_sum(part)));
    let mut bytes = Vec::new();
    total.serialize(&mut bytes);
    Expr::Literal(Scalar::Binary(bytes), DataType::BinaryView)
}

fn call_finisher(name: &str, arguments: Vec<Expr>) -> Result<f64> {
    match evaluate_constant::<usize>(&Expr::build_call(
        Function::Named(name.into()),
        arguments,
        DataType::Float64,
    ))? {
        Scalar::Float(bits) => Ok(f64::from_bits(bits)),
        other => panic!("{name} gave {other:?}"),
    }
}

fn compute_sum(terms: &[f64]) -> Result<f64> {
    call_finisher("finish_float_sum", vec![merge_parts(terms, 2)])
}

fn build_count(terms: &[f64]) -> Expr {
    Expr::Literal(Scalar::Integer(terms.len() as i128), DataType::Int64)
}

/// Returns `value * 2^1075`.
fn convert_to_integer(value: f64) -> BigInt {
    let (mantissa, exponent, sign) = value.integer_decode();
    (BigInt::from(mantissa) * sign) << (exponent + 1075)
}

fn assert_nearest(result: f64, exact_total: &BigInt, count: usize) {
    let get_error = |candidate: f64| (convert_to_integer(candidate) * count - exact_total).abs();
    for neighbour in [result.next_up(), result.next_down()] {
        let is_even_tie = get_error(result) == get_error(neighbour) && result.to_bits().is_multiple_of(2);
        assert!(
            get_error(result) < get_error(neighbour) || is_even_tie,
            "{neighbour:e} is nearer than {result:e}"
        );
    }
}

#[test]
fn sums_and_means_are_correctly_rounded_in_any_order() {
    for seed in 0..2000 {
        let mut random = StdRng::seed_from_u64(seed);
        let spread = *[1, 30, 100, 2000].choose(&mut random).unwrap();
        let lowest = if seed % 4 == 0 { 0 } else { random.random_range(0..2030 - spread) };
        let mut terms: Vec<_> = (0..random.random_range(1..60))
            .map(|_| {
                f64::from_bits(
                    random.random::<u64>() & !(0x7ff << 52)
                        | random.random_range(lowest..=lowest + spread) << 52,
                )
            })
            .collect();
        terms.extend(terms.clone().iter().filter(|_| random.random_bool(0.5)).map(|term| -term));
        let exact_total = terms.iter().map(|&term| convert_to_integer(term)).sum();
        for part_length in [1, 7, 1000] {
            terms.shuffle(&mut random);
            let sum = merge_parts(&terms, part_length);
            assert_nearest(call_finisher("finish_float_sum", vec![sum.clone()]).unwrap(), &exact_total, 1);
            let mean = call_finisher("finish_float_avg", vec![sum, build_count(&terms)]).unwrap();
            assert_nearest(mean, &exact_total, terms.len());
        }
    }
}

#[test]
fn only_the_final_sum_can_overflow() {
    assert_eq!(compute_sum(&[f64::MAX, f64::MAX, 1e-300, -f64::MAX, -f64::MAX]), Ok(1e-300));
    assert_eq!(compute_sum(&[f64::MAX, f64::MAX]).unwrap_err().kind, ErrorKind::NumericOverflow);
}

#[test]
fn non_finite_terms_decide_the_sum() {
    assert_eq!(compute_sum(&[1.0, 2.0, f64::INFINITY]), Ok(f64::INFINITY));
    assert_eq!(compute_sum(&[f64::NEG_INFINITY, 2.0]), Ok(f64::NEG_INFINITY));
    assert!(compute_sum(&[f64::NEG_INFINITY, 2.0, f64::INFINITY]).unwrap().is_nan());
    assert!(compute_sum(&[1.0, 2.0, -f64::NAN]).unwrap().is_nan());
}

#[test]
fn ordinary_values_need_no_heap() {
    let mut sum = ExactSum::default();
    (0..1_000_000).for_each(|cents| sum.add(f64::from(cents) / 100.0));
    assert_eq!(sum.get_heap_bytes(), 0);
    sum.add(1e-200);
    assert_eq!(sum.get_heap_bytes(), ExactSum::MAX_HEAP_BYTES);
}

#[test]
fn variance_survives_a_large_offset() {
    let terms = [4.0, 7.0, 13.0, 16.0].map(|term| term + 1e15);
    let (high, low) = (terms.map(|x| x * x), terms.map(|x| x.mul_add(x, -(x * x))));
    let mut arguments = vec![build_count(&terms)];
    arguments.extend([terms, high, low].map(|terms| merge_parts(&terms, 3)));
    arguments.push(Expr::Literal(Scalar::Boolean(true), DataType::Boolean));
    assert_eq!(call_finisher("finish_variance", arguments), Ok(30.0));
}

fn draw_terms(random: &mut StdRng) -> Vec<f64> {
    let (spread, lowest) = (*[0, 8, 40, 70].choose(random).unwrap(), random.random_range(700..1300));
    let fraction_mask = *[u64::MAX, u64::MAX << 45].choose(random).unwrap();
    let count = random.random_range(2..60);
    let draw_term = |_| match random.random_range(0..10) {
        0 => 0.0,
        _ => f64::from_bits(
            random.random::<u64>() & fraction_mask & !(0x7ff << 52)
                | random.random_range(lowest..=lowest + spread) << 52,
        ),
    };
    (0..count).map(draw_term).collect()
}

#[test]
fn compact_sums_equal_wide_sums_while_they_fit() {
    let mut fitting_count = 0;
    for seed in 0..5000 {
        let terms = draw_terms(&mut StdRng::seed_from_u64(seed));
        let added = terms.iter().try_fold(CompactSum(0), |sum, &term| sum.try_add(term));
        let merged = terms
            .chunks(3)
            .try_fold(CompactSum(0), |sum, part| sum.try_merge_serialized(&serialize_sum(part)));
        for (bytes, length) in [added, merged].into_iter().flatten().map(CompactSum::serialize) {
            let mantissa = BigInt::from_signed_bytes_le(&bytes[3..length]);
            let total = mantissa << (u16::from_le_bytes([bytes[1], bytes[2]]) + 1);
            assert_eq!(total, terms.iter().map(|&term| convert_to_integer(term)).sum(), "seed {seed}");
            fitting_count += 1;
        }
    }
    assert!(fitting_count > 8000, "{fitting_count} sums fit");
}

#[test]
fn variances_are_correctly_rounded() {
    for seed in 0..2000 {
        let terms = draw_terms(&mut StdRng::seed_from_u64(seed));
        let (high, low): (Vec<_>, Vec<_>) = terms.iter().map(|&x| (x * x, x.mul_add(x, -(x * x)))).unzip();
        let mut arguments = vec![build_count(&terms)];
        arguments.extend([&terms, &high, &low].map(|terms| merge_parts(terms, 5)));
        arguments.push(Expr::Literal(Scalar::Boolean(true), DataType::Boolean));
        let integers = terms.iter().map(|&term| convert_to_integer(term));
        let numerator = integers.clone().map(|x| x.pow(2)).sum::<BigInt>() * terms.len()
            - integers.sum::<BigInt>().pow(2);
        let variance = call_finisher("finish_variance", arguments).unwrap();
        assert_nearest(variance, &(numerator >> 1075), terms.len() * (terms.len() - 1));
    }
}
