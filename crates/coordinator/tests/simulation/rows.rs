//! The rows of the model, and what its operators do to them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::scan::Split;

#[derive(Clone, Copy)]
pub struct Row {
    pub value: u64,
    /// A hash exchange routes the row by it.
    pub bucket: Bucket,
}

/// The count and the wrapping sum of a result's values, so a lost or doubled row changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rows {
    pub count: u64,
    pub sum: u64,
}

impl Rows {
    pub fn summarize_rows(rows: &[Row]) -> Self {
        rows.iter().map(|row| Self { count: 1, sum: row.value }).fold(Self::default(), Self::add)
    }

    pub fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

fn hash_value(value: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

pub fn read_split(split: &Split) -> Vec<Row> {
    split.row_groups[0].rows.clone().map(|index| Row { value: hash_value(index), bucket: 0 }).collect()
}

/// Models a projection: each row gets one of `key_count` buckets, by its value.
pub fn compute_keys(rows: &mut [Row], key_count: u64) {
    for row in rows {
        row.bucket = (hash_value(row.value) % key_count * (BUCKET_COUNT as u64 / key_count)) as Bucket;
    }
}

/// Models a join: each probe row gains 1, and the values of the build rows that it meets.
pub fn join_rows(build: &[Row], probe: &mut [Row], has_keys: bool) {
    let (mut sums, get_key) = (BTreeMap::<_, u64>::new(), |row: &Row| has_keys.then_some(row.bucket));
    for row in build {
        sums.entry(get_key(row)).and_modify(|sum| *sum = sum.wrapping_add(row.value)).or_insert(row.value);
    }
    for row in probe {
        row.value = row.value.wrapping_add(1).wrapping_add(sums.get(&get_key(row)).copied().unwrap_or(0));
    }
}
