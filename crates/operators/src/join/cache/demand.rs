//! Estimates which segments the recent probe rows match, from the keys whose hashes are in a sample.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Usage, get_allocation_bytes};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;

use super::barrier::wait_for_other_lanes;
use super::segments::{Segment, Segments};
use crate::Context;
use crate::hot_keys::select_hashes;
use crate::join::HashJoin;
use crate::partitioner::PartitionedPages;
use crate::pipeline::Output;

/// The sample has one to two times this many build rows, or all of them.
const SAMPLE_ROW_COUNT: u64 = 32_768;
/// The build input is sampled as if its estimate were this many times too high.
const OVERSAMPLING_FACTOR: u64 = 4;
/// The sampled probe keys between two estimates, and the weight that older keys keep meanwhile.
const INTERVAL_KEY_COUNT: f64 = 128.0;
const DECAY_PER_INTERVAL: f64 = 0.7;
/// The keys between two estimates of the trial, which must be precise rather than recent.
const TRIAL_INTERVAL_KEY_COUNT: f64 = 1024.0;
/// A segment is worth loading if its rows are matched at this fraction of the mean rate.
const MIN_RELATIVE_RATE: f64 = 0.5;
/// A cached segment's rate counts this many times, so that noise does not replace it.
const HYSTERESIS_FACTOR: f64 = 2.0;

/// Returns the bits that are 0 in the sampled hashes of `row_count` build rows. They select no tag or partition.
fn get_sample_mask(row_count: u64) -> u64 {
    ((1 << (row_count / SAMPLE_ROW_COUNT).max(1).ilog2().min(32)) - 1) << u16::BITS
}

fn list_sampled_rows(hashes: &[u64], mask: u64) -> Vec<u32> {
    select_hashes(hashes, move |hash| hash & mask == 0).set_indices_u32().collect()
}

/// Collects the hashes and positions of the sampled build rows.
pub struct BuildSampler {
    pub position_column: usize,
    mask: u64,
    pages: Arc<PartitionedPages>,
}

impl BuildSampler {
    pub fn new(context: &Arc<Context>, position_column: usize, estimated_row_count: u64) -> Self {
        let mask = get_sample_mask(estimated_row_count / OVERSAMPLING_FACTOR);
        Self { position_column, mask, pages: PartitionedPages::new(context, 1) }
    }

    pub fn add_batch(&self, batch: &Batch, hashes: &[u64]) -> Result<()> {
        let rows = list_sampled_rows(hashes, self.mask);
        let mut sample = batch.select_columns(&[self.position_column]).take_rows(&rows)?;
        sample.columns.push(Arc::new(Int64Array::from_iter_values(
            rows.iter().map(|&row| hashes[row as usize] as i64),
        )));
        self.pages.append_batch(0, &sample)
    }
}

#[derive(Clone, Copy, Default)]
struct SegmentDemand {
    row_count: f64,
    /// The decayed count of the sampled probe keys that match the segment.
    hit_count: f64,
}

#[derive(Clone)]
pub struct Demand {
    segments: Vec<SegmentDemand>,
    build_row_count: f64,
    /// The decayed count of all sampled probe keys.
    key_count: f64,
    /// The rows of all batches that were sampled.
    pub probe_row_count: u64,
}

#[derive(Default)]
pub struct Selection {
    pub segments: Vec<Segment>,
    pub row_count: usize,
    /// The share of the probe rows that match `segments`.
    pub hit_share: f64,
}

impl Demand {
    /// Selects the segments that are worth caching, best first, up to `max_row_count` rows.
    pub fn select_segments(&self, max_row_count: usize, cached_segments: &[Segment]) -> Selection {
        let rate_segment = |(demand, segment): (&SegmentDemand, Segment)| {
            let rate = demand.hit_count / self.key_count * self.build_row_count / demand.row_count.max(1.0);
            (
                if cached_segments.contains(&segment) { HYSTERESIS_FACTOR * rate } else { rate },
                segment,
                *demand,
            )
        };
        let candidates = self.segments.iter().zip(0..=Segment::MAX).map(rate_segment);
        let mut candidates: Vec<_> = candidates.filter(|&(rate, ..)| rate >= MIN_RELATIVE_RATE).collect();
        let mut selection = Selection::default();
        while let Some(best) = (0..candidates.len()).max_by_key(|&index| candidates[index].0.to_bits()) {
            let (_, segment, demand) = candidates.swap_remove(best);
            if selection.row_count + demand.row_count as usize > max_row_count {
                break;
            }
            selection.segments.push(segment);
            selection.row_count += demand.row_count as usize;
            selection.hit_share += demand.hit_count / self.key_count;
        }
        selection
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// A part of the hash that the mask leaves random. It is 0 in an empty entry.
    fingerprint: u16,
    segment: Segment,
    /// Whether several build rows have the hash, so that no segment has them.
    is_duplicate: bool,
}

impl Entry {
    fn get_segment(&self) -> Option<usize> {
        (self.fingerprint != 0 && !self.is_duplicate).then_some(self.segment.into())
    }
}

struct Sample {
    /// An open-addressing table, at most half full.
    entries: Vec<Entry>,
    demand: Demand,
    /// The sampled probe keys since the last estimate.
    new_key_count: f64,
    _reservation: Reservation,
}

impl Sample {
    /// If its memory is refused, the sample is empty, and so no segment is in demand.
    fn load(join: &HashJoin, segments: &Segments, mask: u64) -> Result<Self> {
        let sampler = join.sampler.as_ref().expect("segments need positions");
        let build_row_count = join.build_pages.get_statistics().row_count;
        let mut room =
            sampler.pages.get_size(0).0.min((build_row_count >> mask.count_ones()) * 9 / 8) as usize;
        let mut reservation = join.context.memory.create_reservation(Usage::Stream);
        if !reservation.try_grow_revoking(get_allocation_bytes(size_of::<Entry>() * (2 * room + 1))) {
            room = 0;
        }
        let demands = vec![SegmentDemand::default(); segments.count];
        let mut sample = Self {
            entries: vec![Entry::default(); 2 * room + 1],
            demand: Demand {
                segments: demands,
                build_row_count: build_row_count as f64,
                key_count: 0.0,
                probe_row_count: 0,
            },
            new_key_count: 0.0,
            _reservation: reservation,
        };
        sampler.pages.drain_batches(0, &[DataType::Int32, DataType::Int64], |batch| {
            let hashes =
                batch.columns[1].as_primitive::<Int64Type>().values().iter().map(|&hash| hash as u64);
            let rows = hashes.zip(segments.assign_segments(&batch.columns[0]));
            for (hash, segment) in rows.filter(|(hash, _)| hash & mask == 0).take(room) {
                let entry = sample.find_entry(hash);
                *entry = Entry {
                    fingerprint: hash as u16,
                    segment: segment as Segment,
                    is_duplicate: entry.fingerprint != 0,
                };
                room -= 1;
            }
            Ok(())
        })?;
        for segment in sample.entries.iter().filter_map(Entry::get_segment) {
            sample.demand.segments[segment].row_count += (1u64 << mask.count_ones()) as f64;
        }
        Ok(sample)
    }

    /// Returns the entry of `hash`, or else an empty one. A rare false match only blurs the estimate.
    fn find_entry(&mut self, hash: u64) -> &mut Entry {
        let mut index = ((u128::from(hash) * self.entries.len() as u128) >> 64) as usize;
        while ![0, hash as u16].contains(&self.entries[index].fingerprint) {
            index = (index + 1) % self.entries.len();
        }
        &mut self.entries[index]
    }
}

pub struct DemandTracker {
    mask: u64,
    /// The first lane loads it, and may wait for the disk meanwhile.
    sample: Mutex<Option<Sample>>,
}

impl DemandTracker {
    pub fn new(join: &HashJoin) -> Self {
        let sampler = join.sampler.as_ref().expect("segments need positions");
        let mask = sampler.mask | get_sample_mask(join.build_pages.get_statistics().row_count);
        Self { mask, sample: Mutex::default() }
    }

    /// Counts the keys of a probe batch. Returns a new estimate, if one is due or the trial has ended.
    pub fn add_hashes(
        &self,
        hashes: &[u64],
        join: &HashJoin,
        segments: &Segments,
        trial_row_count: Option<u64>,
        output: &mut dyn Output,
    ) -> Result<Option<Demand>> {
        // A key counts once in a batch, or a hot one would outweigh the sample whenever it is in it.
        let mut keys: Vec<_> =
            list_sampled_rows(hashes, self.mask).iter().map(|&row| hashes[row as usize]).collect();
        keys.sort_unstable();
        keys.dedup();
        let mut sample = wait_for_other_lanes(output, |timeout| self.sample.try_lock_for(timeout))?;
        let sample = match &mut *sample {
            Some(sample) => sample,
            missing => missing.insert(Sample::load(join, segments, self.mask)?),
        };
        for &hash in &keys {
            sample
                .find_entry(hash)
                .get_segment()
                .inspect(|&segment| sample.demand.segments[segment].hit_count += 1.0);
        }
        sample.demand.key_count += keys.len() as f64;
        sample.new_key_count += keys.len() as f64;
        sample.demand.probe_row_count += hashes.len() as u64;
        let is_due = match trial_row_count {
            Some(row_count) => {
                sample.new_key_count >= TRIAL_INTERVAL_KEY_COUNT || sample.demand.probe_row_count >= row_count
            }
            None => sample.new_key_count >= INTERVAL_KEY_COUNT,
        };
        if !is_due {
            return Ok(None);
        }
        let demand = sample.demand.clone();
        let decay = DECAY_PER_INTERVAL.powf(std::mem::take(&mut sample.new_key_count) / INTERVAL_KEY_COUNT);
        sample.demand.key_count *= decay;
        sample.demand.segments.iter_mut().for_each(|segment| segment.hit_count *= decay);
        Ok(Some(demand))
    }
}
