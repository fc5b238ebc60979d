//! The encoding of `Numeric`, and its 128-bit paths against big integers.

use num_bigint::BigInt;
use plimsoll_expr::Numeric;
use plimsoll_page::NUMERIC_SCALE_BYTES;
use plimsoll_protocol::ErrorKind;
use rand::prelude::*;

/// Draws digit counts and scales around the limits of the inline and 128-bit forms.
fn generate_values(value_count: usize) -> Vec<Numeric> {
    let mut random = StdRng::seed_from_u64(31);
    let mut values = vec![Numeric::NAN, Numeric::INFINITY, Numeric::NEGATIVE_INFINITY];
    while values.len() < value_count {
        let lengths = [0, 1, 2, 3, 9, 18, 19, 20, 21, 37, 38, 39, 56, 57, 300];
        let [digit_count, zero_count, scale] = [(); 3].map(|()| *lengths.choose(&mut random).unwrap());
        let alphabet = ["0123456789", "9", "01"].choose(&mut random).unwrap();
        let digits = String::from_iter((0..digit_count).flat_map(|_| alphabet.chars().choose(&mut random)));
        let sign = if random.random() { "-" } else { "" };
        let value = Numeric::parse(&format!("{sign}0{digits}e-{scale}")).unwrap();
        values.extend([value.round(scale + zero_count), value]);
    }
    values
}

fn encode_value(value: &Numeric) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.encode(&mut bytes).unwrap();
    bytes
}

#[test]
fn encoding_and_text_keep_digits_and_scale() {
    for value in generate_values(20_000) {
        let (bytes, text) = (encode_value(&value), value.to_string());
        assert_eq!(Numeric::decode(&bytes).to_string(), text);
        assert_eq!(encode_value(&Numeric::parse(&text).unwrap()), bytes, "{text}");
    }
}

#[test]
fn bytes_sort_by_value_and_then_by_scale() {
    let values = Vec::from_iter(generate_values(600).into_iter().map(|value| (encode_value(&value), value)));
    for (left_bytes, left) in &values {
        for (right_bytes, right) in &values {
            let [left_key, right_key] =
                [left_bytes, right_bytes].map(|bytes| &bytes[..bytes.len() - NUMERIC_SCALE_BYTES]);
            assert_eq!(left_key.cmp(right_key), left.cmp(right), "{left} and {right}");
            let expected = left.cmp(right).then(left.get_scale().cmp(&right.get_scale()));
            assert_eq!(left_bytes.cmp(right_bytes), expected, "{left} and {right}");
        }
    }
}

#[test]
fn arithmetic_equals_that_of_big_integers() {
    let mut values = generate_values(20_000).split_off(3);
    values.shuffle(&mut StdRng::seed_from_u64(32));
    let shift = |value: &BigInt, exponent: i32| value * BigInt::from(10).pow(exponent as u32);
    for [left, right] in values.as_chunks().0 {
        let ((left_unscaled, left_scale), (right_unscaled, right_scale)) =
            (left.to_big().unwrap(), right.to_big().unwrap());
        let scale = left_scale.max(right_scale);
        let (dividend, divisor) =
            (shift(&left_unscaled, scale - left_scale), shift(&right_unscaled, scale - right_scale));
        assert_eq!(left.add(right).to_big(), Some((&dividend + &divisor, scale)));
        assert_eq!(
            left.multiply(right).to_big(),
            Some((left_unscaled * right_unscaled, left_scale + right_scale))
        );
        if right.is_zero() {
            assert_eq!(left.divide(right).unwrap_err().kind, ErrorKind::DivisionByZero);
            continue;
        }
        assert_eq!(left.compute_remainder(right).unwrap().to_big(), Some((&dividend % &divisor, scale)));
        let (quotient, quotient_scale) = left.divide(right).unwrap().to_big().unwrap();
        let error = shift(&dividend, quotient_scale) - quotient * &divisor;
        assert!(error.magnitude() * 2u8 <= *divisor.magnitude(), "{left} / {right}");
    }
}

#[test]
fn float_conversions_equal_those_through_text() {
    for value in generate_values(20_000).split_off(1) {
        assert_eq!(value.to_float(), value.to_string().parse::<f64>().unwrap(), "{value}");
    }
    let mut random = StdRng::seed_from_u64(33);
    let parse_digits = |text: String| Numeric::parse(&text).unwrap().remove_trailing_zeros().to_string();
    for _ in 0..100_000 {
        // Short mantissas give ties.
        let mantissa = (random.random::<i64>() >> random.random_range(10..64)) as f64;
        let value = mantissa * [2f64, 10.0].choose(&mut random).unwrap().powi(random.random_range(-30..20));
        assert_eq!(Numeric::from_float(value).to_string(), parse_digits(format!("{value:.14e}")));
        assert_eq!(
            Numeric::from_float(value as f32).to_string(),
            parse_digits(format!("{:.5e}", value as f32))
        );
    }
}

#[test]
fn limit_is_2000_digits_on_each_side_of_the_point() {
    let largest = Numeric::parse(&format!("{0}.{0}", "9".repeat(2000))).unwrap();
    assert_eq!(encode_value(&largest).len(), Numeric::MAX_ENCODED_BYTES);
    let smallest = Numeric::parse("1e-2000").unwrap();
    for value in [largest.negate(), smallest.negate(), smallest.clone(), largest.clone()] {
        assert_eq!(Numeric::decode(&encode_value(&value)).to_string(), value.to_string());
    }
    for value in [largest.add(&smallest), smallest.multiply(&Numeric::from_decimal(10, 1))] {
        assert_eq!(value.to_scalar().unwrap_err().kind, ErrorKind::NumericOverflow);
    }
}
