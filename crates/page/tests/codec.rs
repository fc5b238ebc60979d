//! Seeded round trips of the page format, and decoding of damaged pages.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryViewArray, BooleanArray, Int64Array, NullArray, StringViewArray,
    make_array,
};
use arrow::buffer::{MutableBuffer, NullBuffer};
use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use plimsoll_page::format::{HEADER_BYTES, MAX_PAGE_BYTES, PageHeader};
use plimsoll_page::{
    Batch, Dictionary, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Partitioning, Strings, decode_batches, encode_batch,
    encode_partitions,
};
use plimsoll_protocol::{ErrorKind, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn list_types() -> Vec<DataType> {
    use DataType::*;
    let integers = [Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64];
    let times = [
        Date32,
        Time64(TimeUnit::Microsecond),
        Timestamp(TimeUnit::Microsecond, None),
        Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Duration(TimeUnit::Microsecond),
        Interval(IntervalUnit::MonthDayNano),
    ];
    [&integers[..], &times, &[Null, Boolean, Float32, Float64, Decimal128(38, 2), Utf8View, BinaryView]]
        .concat()
}

/// Returns random bit patterns that span a range of `bit_width` bits, including both of its ends,
/// unless `transform_offset` changes them.
fn generate_primitives(
    random: &mut StdRng,
    data_type: &DataType,
    row_count: usize,
    bit_width: u32,
    transform_offset: impl Fn(usize, u128) -> u128,
) -> ArrayRef {
    let byte_width = data_type.primitive_width().unwrap();
    let mask = u128::MAX.unbounded_shr(128 - bit_width);
    let bases =
        [0, (mask / 2 + 1).wrapping_neg(), 1 << (8 * byte_width - 1), i64::MIN as u128, random.random()];
    let base = *bases.choose(random).unwrap();
    let mut buffer = MutableBuffer::new(0);
    for row in 0..row_count {
        let offset = [0, mask].get(row).copied().unwrap_or_else(|| random.random::<u128>() & mask);
        buffer
            .extend_from_slice(&base.wrapping_add(transform_offset(row, offset)).to_le_bytes()[..byte_width]);
    }
    make_array(
        ArrayData::builder(data_type.clone()).len(row_count).add_buffer(buffer.into()).build().unwrap(),
    )
}

fn generate_column(random: &mut StdRng, data_type: &DataType, row_count: usize) -> ArrayRef {
    let max_length = *[0, 3, 13, 100].choose(random).unwrap();
    let letters = Vec::from_iter('a'..='q');
    let alphabet =
        *[&letters[..2], &letters[..16], &letters, &['a', '\0', 'é', '€', '📦']].choose(random).unwrap();
    let distinct_count = *[1, 3, 250, u64::MAX].choose(random).unwrap();
    let generate_text = |_| {
        // Few seeds give few distinct strings.
        let random = &mut StdRng::seed_from_u64(random.random_range(0..distinct_count));
        (0..random.random_range(0..=max_length)).map(|_| alphabet.choose(random).unwrap()).collect::<String>()
    };
    let array: ArrayRef = match data_type {
        DataType::Null => return Arc::new(NullArray::new(row_count)),
        DataType::Utf8View => Arc::new(StringViewArray::from_iter_values((0..row_count).map(generate_text))),
        DataType::BinaryView => Arc::new(BinaryViewArray::from_iter_values(
            (0..row_count).map(|_| vec![random.random::<u8>(); random.random_range(0..=max_length)]),
        )),
        DataType::Boolean => {
            Arc::new((0..row_count).map(|_| Some(random.random::<bool>())).collect::<BooleanArray>())
        }
        _ => {
            let bit_width = random.random_range(0..=8 * data_type.primitive_width().unwrap() as u32);
            let divisor = *[1, 1, 7, 1 << 20, 1_000_000, (1 << 62) + 1].choose(random).unwrap();
            let cleared_bit_count = bit_width.saturating_sub(*[2, 4, 8, 128, 128].choose(random).unwrap());
            // One row may break the pattern, where no sample finds it.
            let outlier_row = random.random_range(0..2 * row_count);
            generate_primitives(random, data_type, row_count, bit_width, |row, offset| {
                match row == outlier_row {
                    true => offset,
                    false => (offset >> cleared_bit_count << cleared_bit_count) / divisor * divisor,
                }
            })
        }
    };
    // NULL rows keep their arbitrary values, as they do after a kernel.
    let null_probability = *[0.0, 0.0, 0.01, 0.5, 1.0].choose(random).unwrap();
    let nulls: NullBuffer = (0..row_count).map(|_| !random.random_bool(null_probability)).collect();
    make_array(array.into_data().into_builder().nulls(Some(nulls)).build().unwrap())
}

/// The batch is a slice, so that its buffers start at odd offsets.
fn generate_batch(random: &mut StdRng, types: &[DataType], max_row_count: usize) -> Batch {
    let (offset, row_count) = (random.random_range(0..10), random.random_range(1..=max_row_count));
    let columns = types.iter().map(|data_type| generate_column(random, data_type, offset + row_count));
    Batch::new(columns.collect(), offset + row_count).slice(offset..offset + row_count)
}

fn generate_types(random: &mut StdRng) -> Vec<DataType> {
    (0..random.random_range(0..6)).map(|_| list_types().choose(random).unwrap().clone()).collect()
}

/// Checks that `bytes` decodes to `expected`, bit for bit, in batches within the limits.
fn assert_decodes_to(bytes: &[u8], expected: &Batch, context: &str) {
    let types: Vec<_> = expected.columns.iter().map(|column| column.data_type().clone()).collect();
    let mut start = 0;
    for batch in decode_batches(&types, bytes) {
        let batch = batch.unwrap_or_else(|error| panic!("{context}: {error}"));
        assert!(batch.row_count <= MAX_BATCH_ROWS, "{context}");
        assert!(batch.row_count == 1 || batch.get_decoded_bytes() <= MAX_BATCH_BYTES, "{context}");
        for (column, expected) in batch.columns.iter().zip(&expected.columns) {
            let is_equal = column.to_data() == expected.slice(start, batch.row_count).to_data();
            assert!(is_equal, "{context}: a column of type {} differs", column.data_type());
        }
        start += batch.row_count;
    }
    assert_eq!(start, expected.row_count, "{context}");
}

#[test]
fn every_bit_width_of_every_primitive_type_round_trips() {
    let mut random = StdRng::seed_from_u64(0);
    for data_type in list_types().iter().filter(|data_type| data_type.is_primitive()) {
        for bit_width in 0..=8 * data_type.primitive_width().unwrap() as u32 {
            for row_count in [1, 2, 7, 8, 9, 63, 64, 65, 1000] {
                let batch = Batch::new(
                    vec![generate_primitives(&mut random, data_type, row_count, bit_width, |_, offset| {
                        offset
                    })],
                    row_count,
                );
                let context = format!("{row_count} values of {bit_width} bits");
                assert_decodes_to(encode_batch(&batch).get_all().bytes, &batch, &context);
            }
        }
    }
}

#[test]
fn partitions_hold_exactly_their_rows_in_order() {
    for seed in 0..800 {
        let mut random = StdRng::seed_from_u64(seed);
        let (types, max_row_count) = (
            generate_types(&mut random),
            *[3, 100, MAX_BATCH_ROWS, 3 * MAX_BATCH_ROWS].choose(&mut random).unwrap(),
        );
        let batch = generate_batch(&mut random, &types, max_row_count);
        let partition_count = *[1, 2, 8, 50, 1000].choose(&mut random).unwrap();
        // The value `partition_count` omits the row.
        let partitions: Vec<u32> =
            (0..batch.row_count).map(|_| random.random_range(0..=partition_count)).collect();
        let encoded = encode_partitions(&batch, &Partitioning::new(&partitions, partition_count as usize));
        for partition in 0..partition_count {
            let rows: Vec<u32> =
                (0..batch.row_count as u32).filter(|&row| partitions[row as usize] == partition).collect();
            let pages = encoded.get_partition(partition as usize);
            assert_eq!(pages.row_count, rows.len(), "seed {seed}");
            assert_decodes_to(pages.bytes, &batch.take_rows(&rows).unwrap(), &format!("seed {seed}"));
        }
    }
}

#[test]
fn pages_of_different_batches_can_be_concatenated() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (types, max_row_count) =
            (generate_types(&mut random), *[3, 100, 4000].choose(&mut random).unwrap());
        let batches: Vec<_> = (0..6).map(|_| generate_batch(&mut random, &types, max_row_count)).collect();
        let bytes: Vec<u8> =
            batches.iter().flat_map(|batch| encode_batch(batch).get_all().bytes.to_vec()).collect();
        assert_decodes_to(&bytes, &Batch::concatenate(&batches).unwrap(), &format!("seed {seed}"));
    }
}

#[test]
fn oversize_row_gets_a_page_of_its_own() {
    let values = [1, 2, MAX_PAGE_BYTES, 3, 16 << 20, 4].map(|length| "x".repeat(length));
    let batch = Batch::new(vec![Arc::new(StringViewArray::from_iter_values(values))], 6);
    let encoded = encode_batch(&batch);
    let mut rest = encoded.get_all().bytes;
    assert_decodes_to(rest, &batch, "oversize rows");
    for expected_row_count in [2, 1, 1, 1, 1] {
        let header = PageHeader::parse(rest).unwrap();
        assert_eq!(header.row_count, expected_row_count);
        rest = &rest[header.encoded_bytes..];
    }
    assert!(encoded.max_row_bytes > 16 << 20);
}

#[test]
fn repeated_and_numeric_strings_are_packed() {
    let labels = ["sorted", "", "delivered to a neighbour", "delivered to a neighbour!"];
    let create_number = |row: usize| format!("KF{:020}", plimsoll_page::mix(row as u64));
    let cases: [(&dyn Fn(usize) -> String, usize); 4] = [
        (&|row| labels[row % 4].into(), 1),
        (&create_number, 12),
        // Only the page with the other bytes stays unpacked.
        (&|row| if row == 5000 { "another text of 22 bytes"[..22].into() } else { create_number(row) }, 15),
        (&|row| format!("{}", row % 256), 3),
    ];
    for (create_text, max_row_bytes) in cases {
        let texts = StringViewArray::from_iter_values((0..MAX_BATCH_ROWS).map(create_text));
        let (text_bytes, batch) =
            (texts.lengths().sum::<u32>() as usize, Batch::new(vec![Arc::new(texts)], MAX_BATCH_ROWS));
        let encoded = encode_batch(&batch);
        assert_decodes_to(encoded.get_all().bytes, &batch, &create_text(0));
        assert!(encoded.get_all().bytes.len() < max_row_bytes * MAX_BATCH_ROWS, "{}", create_text(0));
        assert_eq!(encoded.string_bytes, [text_bytes]);
    }
}

type GetValue = fn(i64) -> Option<i64>;

/// Integer columns as functions of a random word, each with the bits that its codes need.
const PATTERNED_COLUMNS: [(GetValue, usize); 7] = [
    (|word| Some(1_700_000_000_000_123 + word.rem_euclid(86_400) * 1_000_000), 17),
    (|word| (word % 3 != 0).then_some(word % 500 * 100), 10),
    (|word| Some(!1i64.unbounded_shl(word.rem_euclid(900) as u32 + 40)), 5),
    (|word| [Some(i64::MIN), Some(i64::MAX), Some(5), None][word as usize % 4], 3),
    (|word| (word % 3 != 0).then_some(word.rem_euclid(254)), 8),
    (|word| (word % 3 != 0).then_some(word.rem_euclid(256)), 9),
    (
        |word| [Some(i64::MIN), Some(i64::MAX), None].get(word as usize % 64).map_or(Some(word), |&end| end),
        65,
    ),
];

fn create_patterned_batch(get_value: GetValue) -> Batch {
    let values = (0..MAX_BATCH_ROWS as u64).map(|row| get_value(plimsoll_page::mix(row) as i64));
    Batch::new(vec![Arc::new(Int64Array::from_iter(values))], MAX_BATCH_ROWS)
}

#[test]
fn divisors_dictionaries_and_nulls_take_only_the_bits_that_they_need() {
    for (get_value, expected_bits) in PATTERNED_COLUMNS {
        let batch = create_patterned_batch(get_value);
        let encoded = encode_batch(&batch);
        assert_decodes_to(encoded.get_all().bytes, &batch, &format!("{expected_bits} bits"));
        assert_eq!(8 * encoded.get_all().bytes.len() / MAX_BATCH_ROWS, expected_bits);
    }
}

#[test]
fn damaged_codings_give_an_error_or_valid_arrays() {
    let pages = PATTERNED_COLUMNS.map(|(get_value, _)| encode_batch(&create_patterned_batch(get_value)));
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bytes = pages.choose(&mut random).unwrap().get_all().bytes.to_vec();
        bytes[HEADER_BYTES + random.random_range(0..14)] ^= 1 << random.random_range(0..8);
        for result in decode_batches(&[list_types().choose(&mut random).unwrap().clone()], &bytes) {
            match result {
                Ok(batch) => batch.columns[0].to_data().validate_full().unwrap(),
                Err(error) => assert_eq!(error.kind, ErrorKind::DataCorrupted, "seed {seed}"),
            }
        }
    }
}

#[test]
fn dictionary_gives_equal_strings_one_code_wherever_they_are_stored() {
    for (prefix, entry_count) in [("", 1), ("", 255), ("a string that is not inline ", 200)] {
        let texts = (0..3000).map(|row| format!("{prefix}{}", row % entry_count));
        let strings = Strings::try_from_array(&StringViewArray::from_iter_values(texts)).unwrap();
        let dictionary = Dictionary::try_from_strings(&strings, entry_count as u8).unwrap();
        assert!(dictionary.codes.into_iter().eq((0..3000).map(|row| (row % entry_count) as u8)));
        assert!(dictionary.first_rows.into_iter().eq(0..entry_count));
        assert!(Dictionary::try_from_strings(&strings, entry_count as u8 - 1).is_none());
    }
}

fn damage_bytes(random: &mut StdRng, bytes: &mut Vec<u8>) {
    // Headers, tags and bases are at the start of a page.
    let limit = *[HEADER_BYTES + 10, bytes.len()].choose(random).unwrap();
    let index = random.random_range(0..limit.min(bytes.len()));
    match random.random_range(0..6) {
        0 => bytes.truncate(index + 1),
        1 => bytes.insert(index, random.random()),
        2 => random.fill(&mut bytes[index..]),
        3 => bytes[index] = *[0, 0x40, 0x7F, 0x80, 0xFF].choose(random).unwrap(),
        _ => bytes[index] ^= 1 << random.random_range(0..8),
    }
}

#[test]
fn damaged_pages_give_an_error_or_valid_bounded_arrays() {
    let mut error_count = 0;
    for seed in 0..30_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut types = generate_types(&mut random);
        let mut bytes =
            encode_batch(&generate_batch(&mut random, &types, if seed % 4 == 0 { 100 } else { 20 }))
                .get_all()
                .bytes
                .to_vec();
        match random.random_range(0..4) {
            0 => types = generate_types(&mut random),
            damage_count => (0..damage_count).for_each(|_| damage_bytes(&mut random, &mut bytes)),
        }
        match decode_batches(&types, &bytes).collect::<Result<Vec<_>>>() {
            Ok(batches) => {
                for batch in batches {
                    assert!(batch.get_decoded_bytes() <= MAX_PAGE_BYTES + bytes.len(), "seed {seed}");
                    batch.columns.iter().for_each(|column| column.to_data().validate_full().unwrap());
                }
            }
            Err(error) => {
                assert_eq!(error.kind, ErrorKind::DataCorrupted, "seed {seed}");
                error_count += 1;
            }
        }
    }
    assert!((10_000..29_000).contains(&error_count), "{error_count} errors: one outcome is barely tested");
}

#[test]
fn compaction_bounds_the_buffers_of_repeatedly_concatenated_inline_strings() {
    let strings = arrow::array::StringViewArray::from_iter_values(["air", "ground"]);
    let pages = encode_batch(&Batch::new(vec![Arc::new(strings)], 2));
    let decode = || plimsoll_page::decode_batch(&[DataType::Utf8View], &mut pages.get_all().bytes).unwrap();
    // A merge cursor keeps its last rows in this way when it decodes the next page.
    let cursor = (0..100)
        .fold(decode(), |cursor, _| Batch::concatenate(&[cursor.slice(1..2).compact(), decode()]).unwrap());
    let buffer_count = cursor.columns[0].to_data().buffers().len();
    assert!(buffer_count <= 3, "{buffer_count} buffers");
}
