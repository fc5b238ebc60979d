//! Prints the time to partition, encode and decode a row, and its encoded size, for several shapes and fan-outs.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, Int32Array, Int64Array, StringViewArray};
use plimsoll_page::{
    Batch, MAX_BATCH_ROWS, Partitioning, decode_batches, encode_partitions, get_destination, hash_rows, mix,
};

const REPEAT_COUNT: usize = 300;

fn create_batch(integer_count: u64, has_text: bool) -> Batch {
    let rows = || 0..MAX_BATCH_ROWS as u64;
    let keys = rows().map(|row| (row % 200 > 0).then(|| (mix(row) >> 1) as i64));
    let mut columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter(keys))];
    for column in 0..integer_count {
        let values = rows().map(|row| (mix(row + column) >> (47 + column * 7 % 16)) as i32);
        columns.push(Arc::new(Int32Array::from_iter_values(values)));
    }
    if has_text {
        columns.push(Arc::new(StringViewArray::from_iter_values(rows().map(|row| mix(row).to_string()))));
    }
    Batch::new(columns, MAX_BATCH_ROWS)
}

/// Returns the nanoseconds a row of the fastest repeat.
fn measure_time(run: impl Fn()) -> f64 {
    let durations = (0..REPEAT_COUNT).map(|_| {
        let start = Instant::now();
        run();
        start.elapsed()
    });
    durations.min().expect("there are repeats").as_nanos() as f64 / MAX_BATCH_ROWS as f64
}

fn main() {
    println!("| Columns | Partitions | Encode, ns | Decode, ns | Bytes |\n|---|---|---|---|---|");
    for (name, integer_count, has_text) in
        [("key, 2 integers", 2, false), ("key, 12 integers", 12, false), ("key, integer, text", 1, true)]
    {
        let batch = create_batch(integer_count, has_text);
        let types: Vec<_> = batch.columns.iter().map(|column| column.data_type().clone()).collect();
        let hashes = hash_rows(&batch.columns[..1], batch.row_count);
        for count in [8, 64, 400] {
            let encode = || {
                encode_partitions(
                    &batch,
                    &Partitioning::from_hashes(&hashes, count, |hash| get_destination(hash, count as u32)),
                )
            };
            let pages = encode();
            let bytes = pages.get_all().bytes;
            let encode_time = measure_time(|| drop(black_box(encode())));
            let decode_time =
                measure_time(|| decode_batches(&types, bytes).for_each(|batch| drop(black_box(batch))));
            let row_bytes = bytes.len() as f64 / MAX_BATCH_ROWS as f64;
            println!("| {name} | {count} | {encode_time:.1} | {decode_time:.1} | {row_bytes:.1} |");
        }
    }
}
