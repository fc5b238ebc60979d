use arrow::array::{Array, BooleanArray, Int64Array};
use arrow::compute::{cast, filter};
use arrow::datatypes::DataType::*;
use plimsoll_page::Batch;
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
