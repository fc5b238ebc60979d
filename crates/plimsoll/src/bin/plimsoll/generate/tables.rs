//! The freight data set's tables. A batch depends only on the scale, the seed and its row range.
//!
//! Parcels are created evenly over 180 days. Events are in arrival order, and each scans a parcel created in
//! the preceding five days, except that 5% scan one hot parcel, 0.5% have a NULL key and 0.5% match nothing.

use std::fmt::{Display, Write};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray, StringBuilder,
    TimestampMicrosecondArray,
};
use arrow::error::ArrowError;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

const ROUTE_COUNT: u64 = 4_000;
const DEPOT_COUNT: u64 = 600;
/// 2026-01-01T00:00:00.
const START_SECONDS: i64 = 1_767_225_600;
const PERIOD_SECONDS: f64 = 180.0 * 86_400.0;
const MAX_TRANSIT_SECONDS: f64 = 5.0 * 86_400.0;
const MAX_UPLOAD_DELAY_SECONDS: f64 = 3_600.0;
const MEAN_DWELL_SECONDS: f64 = 5_400.0;

/// Labels with their shares in percent.
type Labels = [(&'static str, usize)];
const SERVICE_LEVELS: &Labels = &[("standard", 60), ("economy", 20), ("express", 15), ("overnight", 5)];
const SEGMENTS: &Labels = &[("consumer", 70), ("small_business", 25), ("enterprise", 5)];
const EVENT_TYPES: &Labels = &[
    ("sorted", 30),
    ("departed", 20),
    ("arrived", 20),
    ("picked_up", 14),
    ("delivered", 14),
    ("exception", 2),
];

/// Columns with too many distinct values for dictionary encoding.
pub const HIGH_CARDINALITY_COLUMNS: [&str; 4] = ["parcel_id", "tracking_number", "customer_id", "name"];

type Columns = Vec<(&'static str, ArrayRef)>;

#[derive(Clone, Copy)]
pub enum Table {
    Parcels,
    ScanEvents,
    Customers,
    Routes,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Parcels, Self::ScanEvents, Self::Customers, Self::Routes];

    pub fn get_name(self) -> &'static str {
        ["parcels", "scan_events", "customers", "routes"][self as usize]
    }
}

#[derive(Clone, Copy)]
pub struct DataSet {
    pub scale: f64,
    pub seed: u64,
}

impl DataSet {
    pub fn get_row_count(self, table: Table) -> u64 {
        let scale_rows = |row_count: f64| (row_count * self.scale).round() as u64;
        match table {
            Table::Parcels => scale_rows(900e6),
            Table::ScanEvents => scale_rows(6e9),
            Table::Customers => scale_rows(20e6).max(100),
            Table::Routes => ROUTE_COUNT,
        }
    }

    pub fn build_batch(self, table: Table, rows: Range<u64>) -> Result<RecordBatch, ArrowError> {
        let rng = SmallRng::seed_from_u64(permute_key(self.seed) ^ (rows.start << 2 | table as u64));
        let mut sampler = Sampler { rng, rows };
        let columns = match table {
            Table::Parcels => self.build_parcels(&mut sampler)?,
            Table::ScanEvents => self.build_scan_events(&mut sampler),
            Table::Customers => vec![
                ("customer_id", sampler.build_integers(|index, _| index as i32 + 1)),
                ("name", sampler.build_strings("Customer ", |index, _| index + 1)),
                ("segment", sampler.build_labels(SEGMENTS)),
            ],
            Table::Routes => vec![
                ("route_id", sampler.build_integers(|index, _| index as i32 + 1)),
                ("region", sampler.build_strings("region-", |_, rng| rng.random_range(1..=12))),
                ("distance_km", sampler.build_integers(|_, rng| rng.random_range(5..3_000))),
            ],
        };
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, array)| (name, array, true)))
    }

    fn compute_parcel_id(self, parcel_index: u64) -> i64 {
        permute_key(permute_key(self.seed).wrapping_add(parcel_index + 1)) as i64
    }

    fn build_parcels(self, sampler: &mut Sampler) -> Result<Columns, ArrowError> {
        let seconds_per_row = PERIOD_SECONDS / self.get_row_count(Table::Parcels) as f64;
        let parcel_ids =
            Int64Array::from_iter_values(sampler.map_rows(|index, _| self.compute_parcel_id(index)));
        let cents = sampler.map_rows(|_, rng| i128::from(rng.random_range(299..25_000)));
        let prices = Decimal128Array::from_iter_values(cents).with_precision_and_scale(12, 2)?;
        Ok(vec![
            ("parcel_id", Arc::new(parcel_ids)),
            ("tracking_number", sampler.build_strings("KF", |index, _| self.compute_parcel_id(index))),
            ("customer_id", sampler.build_power_law(self.get_row_count(Table::Customers))),
            ("route_id", sampler.build_power_law(ROUTE_COUNT)),
            ("service_level", sampler.build_labels(SERVICE_LEVELS)),
            ("weight_grams", sampler.build_integers(|_, rng| rng.random_range(50..31_500))),
            ("price", Arc::new(prices)),
            ("created_at", sampler.build_timestamps(|index, _| index as f64 * seconds_per_row)),
        ])
    }

    fn build_scan_events(self, sampler: &mut Sampler) -> Columns {
        let parcel_count = self.get_row_count(Table::Parcels);
        let parcels_per_second = parcel_count as f64 / PERIOD_SECONDS;
        let seconds_per_row = PERIOD_SECONDS / self.get_row_count(Table::ScanEvents) as f64;
        let parcel_ids = sampler.map_rows(|index, rng| {
            let arrival_seconds = index as f64 * seconds_per_row;
            let age_seconds = rng.random::<f64>() * arrival_seconds.min(MAX_TRANSIT_SECONDS);
            let recent_index = ((arrival_seconds - age_seconds) * parcels_per_second) as u64;
            let parcel_index = match rng.random_range(0..1_000) {
                0..50 => Some(parcel_count / 3),
                50..55 => None,
                55..60 => Some(parcel_count + recent_index),
                _ => Some(recent_index),
            };
            parcel_index.map(|index| self.compute_parcel_id(index))
        });
        let parcel_ids = Int64Array::from_iter(parcel_ids);
        let scanned_at = sampler.build_timestamps(|index, rng| {
            (index as f64 * seconds_per_row - rng.random::<f64>() * MAX_UPLOAD_DELAY_SECONDS).max(0.0)
        });
        let dwell_seconds =
            sampler.build_integers(|_, rng| (rng.sample::<f64, _>(Exp1) * MEAN_DWELL_SECONDS) as i32);
        vec![
            ("parcel_id", Arc::new(parcel_ids)),
            ("scanned_at", scanned_at),
            ("depot_id", sampler.build_power_law(DEPOT_COUNT)),
            ("event_type", sampler.build_labels(EVENT_TYPES)),
            ("dwell_seconds", dwell_seconds),
        ]
    }
}

/// A bijection on 63-bit integers, so that keys are unique but neither dense nor ordered.
fn permute_key(value: u64) -> u64 {
    const MASK: u64 = u64::MAX >> 1;
    [0xBF58_476D_1CE4_E5B9, 0x94D0_49BB_1331_11EB].iter().fold(value, |key, &odd_multiplier| {
        let product = key.wrapping_mul(odd_multiplier) & MASK;
        product ^ (product >> 29)
    })
}

/// Builds columns from functions of the row index and a random number generator.
struct Sampler {
    rng: SmallRng,
    rows: Range<u64>,
}

impl Sampler {
    fn map_rows<T>(&mut self, sample: impl Fn(u64, &mut SmallRng) -> T) -> impl Iterator<Item = T> {
        self.rows.clone().map(move |index| sample(index, &mut self.rng))
    }

    fn build_integers(&mut self, sample: impl Fn(u64, &mut SmallRng) -> i32) -> ArrayRef {
        Arc::new(Int32Array::from_iter_values(self.map_rows(sample)))
    }

    /// Samples `1..=value_count`; the first 1% of the values get 22% of the rows.
    fn build_power_law(&mut self, value_count: u64) -> ArrayRef {
        self.build_integers(|_, rng| (rng.random::<f64>().powi(3) * value_count as f64) as i32 + 1)
    }

    fn build_timestamps(&mut self, sample_offset_seconds: impl Fn(u64, &mut SmallRng) -> f64) -> ArrayRef {
        let microseconds =
            self.map_rows(sample_offset_seconds).map(|offset| (START_SECONDS + offset as i64) * 1_000_000);
        Arc::new(TimestampMicrosecondArray::from_iter_values(microseconds))
    }

    fn build_labels(&mut self, labels: &Labels) -> ArrayRef {
        let pool: Vec<_> = labels.iter().flat_map(|&(label, percent)| vec![label; percent]).collect();
        let samples: Vec<_> = self.map_rows(|_, rng| pool[rng.random_range(0..pool.len())]).collect();
        Arc::new(StringArray::from_iter_values(samples))
    }

    fn build_strings<T: Display>(
        &mut self,
        prefix: &str,
        sample: impl Fn(u64, &mut SmallRng) -> T,
    ) -> ArrayRef {
        let mut builder = StringBuilder::new();
        for suffix in self.map_rows(sample) {
            write!(builder, "{prefix}{suffix}").expect("writing to memory cannot fail");
            builder.append_value("");
        }
        Arc::new(builder.finish())
    }
}
