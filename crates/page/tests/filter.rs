use arrow::array::{Array, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter, take};
use arrow::datatypes::DataType::*;
use plimsoll_page::{Batch, list_run_indexes, repeat_rows};
use rand::prelude::*;

#[test]
fn filtered_rows_equal_those_of_arrow() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..2000 {
        let (offset, row_count) = (random.random_range(0..70), random.random_range(0..400));
        let [valid_probability, kept_probability] =
            [(); 2].map(|()| *[0.0, 0.03, 0.5, 0.97, 1.0].choose(&mut random).unwrap());
        let integers: Int64Array = (0..offset + row_count)
            .map(|_| {
                random
                    .random_bool(valid_probability)
                    .then(|| random.random::<i64>() >> random.random_range(0..64))
            })
            .collect();
        let mask: BooleanArray =
            (0..row_count + 3).map(|_| Some(random.random_bool(kept_probability))).collect();
        let mask = mask.slice(3, row_count);
        let columns = [Boolean, Int16, Int32, Int64, Decimal128(38, 10), Utf8View]
            .map(|data_type| cast(&integers, &data_type).unwrap().slice(offset, row_count));
        let actual = Batch::new(columns.to_vec(), row_count).filter_rows(&mask).unwrap();
        for (actual, column) in actual.columns.iter().zip(&columns) {
            actual.to_data().validate_full().unwrap();
            assert_eq!(actual, &filter(column, &mask).unwrap());
        }
    }
}

#[test]
fn repeated_rows_equal_those_taken_by_run_index() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let [valid_probability, start_probability] =
            [(); 2].map(|()| *[0.0, 0.03, 0.5, 0.97, 1.0].choose(&mut random).unwrap());
        let row_count = random.random_range(0..400);
        let run_starts = BooleanBuffer::collect_bool(row_count + 3, |row| {
            row == 3 || random.random_bool(start_probability)
        })
        .slice(3, row_count);
        let indexes = UInt32Array::from_iter_values(
            (1..=row_count).map(|end| run_starts.slice(0, end).count_set_bits() as u32 - 1),
        );
        assert_eq!(list_run_indexes(&run_starts), indexes);
        let draw_value = |_| {
            random
                .random_bool(valid_probability)
                .then(|| random.random::<i64>() >> random.random_range(0..64))
        };
        let integers = Int64Array::from_iter((0..run_starts.count_set_bits()).map(draw_value));
        for data_type in [Boolean, Int16, Int32, Int64, Decimal128(38, 10), Utf8View] {
            let values = cast(&integers, &data_type).unwrap();
            let actual = repeat_rows(&values, &run_starts);
            actual.to_data().validate_full().unwrap();
            assert_eq!(&actual, &take(&values, &indexes, None).unwrap());
        }
    }
}
