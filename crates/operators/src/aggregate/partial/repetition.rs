//! Estimates from the hashes of rows whether a hash table would remove enough of them.

/// The monitor counts the distinct hashes in this fraction of the hash space, by linear counting.
const SAMPLING_DIVISOR: u64 = 64;
const BIT_COUNT: u64 = 1 << 17;
/// The rows between two estimates.
const WINDOW_ROWS: usize = 1 << 15;
/// The share of rows with a new key below which a table starts to be used, and above which that ends.
const START_NEW_KEY_SHARE: f64 = 0.55;
const STOP_NEW_KEY_SHARE: f64 = 0.75;
/// Those shares pay only if they go on falling, because the keys are few. They are divided by this once the keys
/// have been forgotten, or have exceeded `MAX_CONVERGING_KEY_COUNT`.
const UNBOUNDED_SHARE_DIVISOR: f64 = 3.0;
const MAX_CONVERGING_KEY_COUNT: f64 = 1e6;

#[derive(Default)]
pub struct RepetitionMonitor {
    /// Empty until the first row.
    bitmap: Vec<u64>,
    /// The estimate at the start of the window.
    key_count: f64,
    /// The same, but not reset when the keys are forgotten.
    last_key_count: usize,
    window_row_count: usize,
    is_repeating: bool,
    was_flushed: bool,
}

impl RepetitionMonitor {
    pub const ALLOCATED_BYTES: usize = BIT_COUNT as usize / 8;

    /// Returns those of `hashes` that [`Self::record_rows`] needs.
    pub fn sample_hashes(hashes: &[u64]) -> Vec<u64> {
        hashes.iter().copied().filter(|hash| hash % SAMPLING_DIVISOR == 0).collect()
    }

    /// Returns whether most recent rows would have found their key in a table that is flushed at `max_key_count`.
    /// A total would instead depend on how many rows it took to see each key once.
    pub fn record_rows(&mut self, sampled_hashes: &[u64], row_count: usize, max_key_count: usize) -> bool {
        self.bitmap.resize(BIT_COUNT as usize / 64, 0);
        for bit in sampled_hashes.iter().map(|hash| hash / SAMPLING_DIVISOR % BIT_COUNT) {
            self.bitmap[bit as usize / 64] |= 1 << (bit % 64);
        }
        self.window_row_count += row_count;
        if self.window_row_count >= WINDOW_ROWS {
            let zero_count: u32 = self.bitmap.iter().map(|word| word.count_zeros()).sum();
            let load = (BIT_COUNT as f64 / f64::from(zero_count.max(1))).ln();
            let key_count = load * (SAMPLING_DIVISOR * BIT_COUNT) as f64;
            let mut max_share = if self.is_repeating { STOP_NEW_KEY_SHARE } else { START_NEW_KEY_SHARE };
            if self.was_flushed || key_count > MAX_CONVERGING_KEY_COUNT {
                max_share /= UNBOUNDED_SHARE_DIVISOR;
            }
            self.is_repeating = key_count - self.key_count < max_share * self.window_row_count as f64;
            (self.key_count, self.last_key_count, self.window_row_count) = (key_count, key_count as usize, 0);
            if key_count > max_key_count as f64 || load > 1.0 {
                self.forget_keys();
            }
        }
        self.is_repeating
    }

    /// Returns the distinct keys at the last estimate.
    pub fn get_key_count(&self) -> usize {
        self.last_key_count
    }

    /// Records that the table was flushed.
    pub fn forget_keys(&mut self) {
        self.bitmap.fill(0);
        (self.key_count, self.was_flushed) = (0.0, true);
    }
}
