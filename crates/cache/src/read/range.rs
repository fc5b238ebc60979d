//! Divides one range of buckets into steps, reads ahead of them, and joins the columns of their holdings.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable};
use plimsoll_operators::pipeline::{Output, Source, Step};
use plimsoll_page::{CodedBatch, CodedColumn};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::BucketSet;

use super::cursor::{Cursor, find_blocks};
use super::snapshot_filter::list_filter_columns;
use super::{CacheReader, SegmentCover};
use crate::cache_error;
use crate::format::{MAX_STRIPE_BYTES, Section, SystemColumn};

/// The steps whose reads have started, beyond one for each lane.
const READ_AHEAD_COUNT: usize = 3;

/// The first rows that no step has.
#[derive(Clone, Copy, Default)]
struct Position {
    /// An index into [`CacheReader::covers`].
    cover: usize,
    section_number: u16,
}

/// The whole buckets of about one stripe. Only whole buckets are known to begin at the same row in all holdings.
struct PlannedStep {
    start: Position,
    end: Position,
    /// By projection.
    cursors: Vec<Cursor>,
}

#[derive(Default)]
struct Queue {
    /// Each with the reservation of its cursors, and the bytes of that and of their reads.
    steps: VecDeque<(PlannedStep, Reservation, usize)>,
    end: Position,
}

/// Emits the rows segment by segment. Within one segment, the rows of one key are consecutive.
pub struct RangeReader {
    reader: Arc<CacheReader>,
    buckets: BucketSet,
    section: Section,
    queue: Mutex<Queue>,
    queued_bytes: AtomicUsize,
}

impl RangeReader {
    pub(super) fn new(reader: Arc<CacheReader>, buckets: BucketSet, section: Section) -> Self {
        Self { reader, buckets, section, queue: Mutex::default(), queued_bytes: AtomicUsize::new(0) }
    }

    /// Starts the reads of the next steps, as far as memory is free. It may wait for the disk.
    pub fn start_reads(&self) -> Result<()> {
        let (context, queue) = (&self.reader.context, &mut *self.queue.lock());
        while queue.steps.len() < READ_AHEAD_COUNT + context.lane_count
            && context.memory.get_uncontested_bytes() > MAX_STRIPE_BYTES
            && let Some(mut step) = self.plan_step(&mut queue.end)?
        {
            let (mut reservation, mut bytes) = (context.reservation.create_sibling(), 0);
            for cursor in &mut step.cursors {
                if !reservation.try_grow(cursor.measure_unreserved_bytes())
                    || !cursor.start_read(&self.reader, Some(reservation.create_sibling()))?
                {
                    return Ok(());
                }
                bytes += cursor.measure_unreserved_bytes() + cursor.get_reserved_bytes();
            }
            self.queued_bytes.fetch_add(bytes, Relaxed);
            queue.end = step.end;
            queue.steps.push_back((step, reservation, bytes));
        }
        Ok(())
    }

    fn take_step(&self) -> Result<Option<PlannedStep>> {
        let mut queue = self.queue.lock();
        if let Some((step, _, bytes)) = queue.steps.pop_front() {
            self.queued_bytes.fetch_sub(bytes, Relaxed);
            return Ok(Some(step));
        }
        Ok(self.plan_step(&mut queue.end)?.inspect(|step| queue.end = step.end))
    }

    /// Returns the system columns that the cover's first cursor reads after its other columns.
    fn list_system_columns(&self, cover: &SegmentCover) -> &'static [SystemColumn] {
        if cover.is_pruned {
            &[]
        } else {
            list_filter_columns(&self.reader.spec.coverage.segments[cover.segment])
        }
    }

    /// Advances `position` past the covers that have no more rows.
    fn plan_step(&self, position: &mut Position) -> Result<Option<PlannedStep>> {
        while let Some(segment_cover @ SegmentCover { cover, .. }) = self.reader.covers.get(position.cover) {
            let remove_numbers =
                |set: BucketSet, numbers| set.compute_difference(&BucketSet::from_runs([numbers]));
            let sections = self.section.list_numbers(&self.buckets.compute_intersection(&cover.buckets));
            let sections = remove_numbers(sections, 0..position.section_number);
            let first_holding = &cover.projections[0].holding;
            if !sections.is_empty()
                && first_holding.header.row_count > 0
                && let index = self.reader.load_index(first_holding)?
                && let Some((stripe, _)) = find_blocks(&index, 0, &sections)
            {
                let section_number = index.stripes[stripe].get_sections().end;
                let (sections, mut cursors) =
                    (remove_numbers(sections, section_number..u16::MAX), Vec::new());
                for projection in &cover.projections {
                    let (holding, is_first) = (&projection.holding, cursors.is_empty());
                    let system_columns = if is_first { self.list_system_columns(segment_cover) } else { &[] };
                    let system_columns = system_columns
                        .iter()
                        .map(|&column| (holding.header.columns.len() + column as usize, None));
                    let columns = projection.columns.iter().map(|&(column, index)| (column, Some(index)));
                    let index = if is_first { index.clone() } else { self.reader.load_index(holding)? };
                    cursors.push(Cursor::new(
                        holding.clone(),
                        index,
                        columns.chain(system_columns).collect(),
                        sections.clone(),
                    ));
                }
                return Ok(Some(PlannedStep {
                    start: *position,
                    end: Position { section_number, ..*position },
                    cursors,
                }));
            }
            *position = Position { cover: position.cover + 1, section_number: 0 };
        }
        Ok(None)
    }

    fn run_step(&self, mut step: PlannedStep, output: &mut dyn Output) -> Result<()> {
        let cover = &self.reader.covers[step.start.cover];
        let mut batches: Vec<Option<CodedBatch>> = vec![None; step.cursors.len()];
        loop {
            for (cursor, batch) in
                step.cursors.iter_mut().zip(&mut batches).filter(|(_, batch)| batch.is_none())
            {
                *batch = cursor.read_batch(&self.reader)?;
            }
            let Some(row_count) = batches.iter().flatten().map(|batch| batch.row_count).min() else {
                return Ok(());
            };
            let (mut columns, mut system_columns) = (vec![None; self.reader.spec.columns.len()], Vec::new());
            for (batch, projection) in batches.iter_mut().zip(&cover.cover.projections) {
                let mut rows = batch.take().ok_or_else(|| self.drop_misaligned_holdings(cover))?;
                if rows.row_count > row_count {
                    (*batch, rows) = (Some(rows.slice(row_count..rows.row_count)), rows.slice(0..row_count));
                }
                system_columns.extend(rows.columns.drain(projection.columns.len()..));
                let indexes = projection.columns.iter().map(|&(_, index)| index);
                indexes.zip(rows.columns).for_each(|(index, array)| columns[index] = Some(array));
            }
            self.reader.stored_row_count.fetch_add(row_count as u64, Relaxed);
            let mut batch = CodedBatch::new(columns.into_iter().flatten().collect(), row_count);
            let read = &self.reader.spec.coverage.segments[cover.segment];
            batch = self.reader.filters[cover.segment].apply_filter(read, batch, &{ system_columns });
            if cover.is_pruned || batch.count_selected_rows() == 0 {
                output.yield_cpu()?;
            } else {
                let row_bytes = batch.columns.iter().map(CodedColumn::get_row_bytes).sum();
                let slices = Vec::from_iter(batch.split_rows(row_bytes));
                drop(batch);
                slices.into_iter().try_for_each(|batch| output.emit_coded(batch))?;
            }
        }
    }

    #[cold]
    fn drop_misaligned_holdings(&self, cover: &SegmentCover) -> plimsoll_protocol::Error {
        let error = cache_error!(Corrupted, "the pieces of one bucket differ in their row counts");
        for projection in &cover.cover.projections {
            self.reader.cache.record_read_error(&projection.holding, &error);
        }
        error
    }
}

impl Source for RangeReader {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        self.start_reads()?;
        let Some(step) = self.take_step()? else { return Ok(Step::Finished) };
        self.run_step(step, output).map(|()| Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.reader.get_max_row_bytes()
    }
}

impl Revocable for RangeReader {
    fn get_revocable_bytes(&self) -> usize {
        self.queued_bytes.load(Relaxed)
    }

    fn revoke(&self, _: usize) {
        let Some(mut queue) = self.queue.try_lock() else { return };
        while let Some((step, _, bytes)) = queue.steps.pop_back() {
            self.queued_bytes.fetch_sub(bytes, Relaxed);
            queue.end = step.start;
        }
    }
}
