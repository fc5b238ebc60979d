//! Prints the time to hash, partition, encode and decode a row, and its encoded size, for several shapes and fan-outs.
//!
//! The first argument selects the shapes whose names start with it, and the second a partition count.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, Int8Array, Int32Array, Int64Array, StringViewArray, UInt32Array};
use arrow::compute::take;
use plimsoll_page::{
    Batch, MAX_BATCH_ROWS, Partitioning, decode_batches, encode_partitions, get_destination, hash_rows, mix,
};

const REPEAT_COUNT: usize = 200;
const BATCH_COUNT: usize = 4;

/// Returns the columns after the key, given a random word for each row.
type Shape = fn(&[u64]) -> Vec<ArrayRef>;

const SHAPES: [(&str, Shape); 11] = [
    ("only", |_| vec![]),
    ("2 integers", |words| create_integers(words, 2)),
    ("12 integers", |words| create_integers(words, 12)),
    ("4 nullable integers", |words| {
        let create_column = |column: u64| -> ArrayRef {
            let words = words.iter().map(|word| mix(word ^ column));
            Arc::new(Int32Array::from_iter(words.map(|word| (word % 5 > 0).then_some((word % 1000) as i32))))
        };
        (0..4).map(create_column).collect()
    }),
    ("timestamp, mask", |words| {
        let times = words.iter().map(|word| (1_700_000_000 + word % 86_400) as i64 * 1_000_000);
        let masks = words.iter().map(|word| 0x1FF_FFFF & !1i32.unbounded_shl((word % 600) as u32));
        vec![Arc::new(Int64Array::from_iter_values(times)), Arc::new(Int32Array::from_iter_values(masks))]
    }),
    ("one-byte code", |words| {
        vec![Arc::new(Int8Array::from_iter_values(words.iter().map(|word| (word % 6) as i8)))]
    }),
    ("6 short labels", |words| create_labels(words, 6, "label ")),
    ("25 long labels", |words| create_labels(words, 25, "a label that is not inline ")),
    ("20 digits", |words| {
        vec![Arc::new(StringViewArray::from_iter_values(words.iter().map(u64::to_string)))]
    }),
    ("text of 4-28 bytes", |words| create_texts(words, 4, 28)),
    ("text of 20-120 bytes", |words| create_texts(words, 20, 120)),
];

fn create_integers(words: &[u64], column_count: u64) -> Vec<ArrayRef> {
    let create_column = |column: u64| -> ArrayRef {
        let values = words.iter().map(|word| (mix(word ^ column) >> (47 + column * 7 % 16)) as i32);
        Arc::new(Int32Array::from_iter_values(values))
    };
    (0..column_count).map(create_column).collect()
}

/// The rows share the labels' bytes, as those of a Parquet dictionary do.
fn create_labels(words: &[u64], label_count: u64, prefix: &str) -> Vec<ArrayRef> {
    let labels = StringViewArray::from_iter_values((0..label_count).map(|index| format!("{prefix}{index}")));
    let indexes = UInt32Array::from_iter_values(words.iter().map(|word| (word % label_count) as u32));
    vec![take(&labels, &indexes, None).expect("the indexes are in range")]
}

fn create_texts(words: &[u64], min_length: u64, max_length: u64) -> Vec<ArrayRef> {
    let create_text = |word: &u64| -> String {
        let length = min_length + word % (max_length - min_length + 1);
        (0..length).map(|index| char::from(b'a' + (mix(word ^ index) % 26) as u8)).collect()
    };
    vec![Arc::new(StringViewArray::from_iter_values(words.iter().map(create_text)))]
}

fn create_batch(index: usize, shape: Shape) -> Batch {
    let words = Vec::from_iter((0..MAX_BATCH_ROWS).map(|row| mix((index * MAX_BATCH_ROWS + row) as u64)));
    let keys = words.iter().map(|&word| (word % 199 > 0).then(|| (mix(word) >> 1) as i64));
    Batch::new(
        [vec![Arc::new(Int64Array::from_iter(keys)) as ArrayRef], shape(&words)].concat(),
        MAX_BATCH_ROWS,
    )
}

fn partition_rows(batch: &Batch, count: usize) -> Partitioning {
    let hashes = hash_rows(&batch.columns[..1], batch.row_count);
    Partitioning::from_hashes(&hashes, count, move |hash| get_destination(hash, count as u32))
}

/// Returns the nanoseconds a row of the fastest repeat.
fn measure_time<Outputs: Iterator>(run: impl Fn() -> Outputs) -> f64 {
    let durations = (0..REPEAT_COUNT).map(|_| {
        let start = Instant::now();
        run().for_each(|output| drop(black_box(output)));
        start.elapsed()
    });
    durations.min().expect("there are repeats").as_nanos() as f64 / (BATCH_COUNT * MAX_BATCH_ROWS) as f64
}

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let parse_count = |count: String| vec![count.parse().expect("the second argument is a partition count")];
    let counts = std::env::args().nth(2).map_or(vec![3, 8, 64, 400, 1000], parse_count);
    println!("| Nullable key and | Partitions | Hash and partition, ns | Encode, ns | Decode, ns | Bytes |");
    println!("|---|---|---|---|---|---|");
    for (name, shape) in SHAPES.into_iter().filter(|(name, _)| name.starts_with(&filter)) {
        let batches = Vec::from_iter((0..BATCH_COUNT).map(|index| create_batch(index, shape)));
        let types = Vec::from_iter(batches[0].columns.iter().map(|column| column.data_type().clone()));
        for &count in &counts {
            let partition = || batches.iter().map(|batch| partition_rows(batch, count));
            let inputs = Vec::from_iter(batches.iter().zip(partition()));
            let encode = || inputs.iter().map(|(batch, partitioning)| encode_partitions(batch, partitioning));
            // A destination receives its pages from one batch after another.
            let (outputs, mut bytes) = (Vec::from_iter(encode()), Vec::new());
            for index in 0..count {
                outputs.iter().for_each(|pages| bytes.extend_from_slice(pages.get_partition(index).bytes));
            }
            println!(
                "| {name} | {count} | {:.2} | {:.2} | {:.2} | {:.2} |",
                measure_time(partition),
                measure_time(encode),
                measure_time(|| decode_batches(&types, &bytes)),
                bytes.len() as f64 / (BATCH_COUNT * MAX_BATCH_ROWS) as f64,
            );
        }
    }
}
