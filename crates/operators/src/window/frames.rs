//! The partitions, peers and frames of the rows being evaluated, as ranges of positions.

use std::ops::Range;
use std::slice::from_ref;

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int64Type;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;
use plimsoll_protocol::window::{Frame, FrameBound};

use super::spool::{Block, ColumnReader, Index, Loader};
use crate::sort::keys::{KeyColumn, compare_rows};

/// Consecutive rows, all of complete partitions.
pub(super) struct Rows {
    pub block: Block,
    pub partitions: Vec<Range<usize>>,
    pub peers: Vec<Range<usize>>,
}

impl Rows {
    /// `last_ranges` holds the partition and the peers of the previous row, which saves finding their ends again.
    pub fn new(block: Block, last_ranges: &mut [Range<usize>; 2], loader: &mut Loader) -> Result<Self> {
        let partitions = compute_ranges(&block, Index::PartitionStart, &mut last_ranges[0], loader)?;
        let peers = compute_ranges(&block, Index::PeerStart, &mut last_ranges[1], loader)?;
        Ok(Self { block, partitions, peers })
    }

    /// Yields each row's position and partition.
    pub fn iterate(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.block.positions.clone().zip(self.partitions.iter().cloned())
    }
}

fn compute_ranges(
    block: &Block,
    index: Index,
    last: &mut Range<usize>,
    loader: &mut Loader,
) -> Result<Vec<Range<usize>>> {
    let starts = block.get_indexes(index);
    let last_start = starts[starts.len() - 1];
    if !last.contains(&(last_start as usize)) {
        *last = last_start as usize..loader.find_end(index, last_start)?;
    }
    let mut ranges = vec![0..0; starts.len()];
    let mut next = last.clone();
    for (range, &start) in ranges.iter_mut().zip(starts).rev() {
        next = start as usize..if start as usize == next.start { next.end } else { next.start };
        *range = next.clone();
    }
    Ok(ranges)
}

/// Computes one function's frames. As in PostgreSQL, neither bound ever moves backwards.
#[derive(Clone, Default)]
pub(super) struct FrameFinder {
    start: usize,
    end: usize,
}

impl FrameFinder {
    /// A frame is empty if its end is not after its start.
    pub fn compute_frames(
        &mut self,
        frame: Frame,
        order_keys: &[SortKey],
        rows: &Rows,
        loader: &mut Loader,
    ) -> Result<Vec<Range<usize>>> {
        let starts = compute_bounds(frame.start, false, &mut self.start, order_keys, rows, loader)?;
        let ends = compute_bounds(frame.end, true, &mut self.end, order_keys, rows, loader)?;
        Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end).collect())
    }
}

/// Returns the first position in each frame or, with `is_end`, the first after it.
fn compute_bounds(
    bound: FrameBound,
    is_end: bool,
    position: &mut usize,
    order_keys: &[SortKey],
    rows: &Rows,
    loader: &mut Loader,
) -> Result<Vec<usize>> {
    let select_bound = |range: &Range<usize>| if is_end { range.end } else { range.start };
    match bound {
        FrameBound::Unbounded => Ok(rows.partitions.iter().map(select_bound).collect()),
        FrameBound::Groups(0) => Ok(rows.peers.iter().map(select_bound).collect()),
        FrameBound::Rows(offset) => {
            let offset = offset.saturating_add(is_end.into()) as isize;
            let shift = |(position, partition): (usize, Range<usize>)| {
                position.saturating_add_signed(offset).max(partition.start).min(partition.end)
            };
            Ok(rows.iterate().map(shift).collect())
        }
        FrameBound::Groups(offset) => {
            let (own_ranks, offset) =
                (rows.block.get_indexes(Index::DenseRank), offset.saturating_add(is_end.into()));
            let get_ranks = |array: &dyn Array| array.as_primitive::<Int64Type>().values().clone();
            let mut reader = ColumnReader::new(rows.block.get_index_column(Index::DenseRank), get_ranks);
            advance_bound(position, rows, |row, position| {
                let (ranks, other_row) = reader.read(loader, position)?;
                Ok(ranks[other_row] < own_ranks[row].saturating_add(offset))
            })
        }
        FrameBound::Value { key_column, bound_column } => {
            let normalize = |array: &dyn Array| KeyColumn::new(array, &order_keys[0]);
            let bounds = normalize(&rows.block.batch.columns[bound_column]);
            let mut reader = ColumnReader::new(key_column, normalize);
            advance_bound(position, rows, |row, position| {
                let (keys, other_row) = reader.read(loader, position)?;
                let ordering = compare_rows(from_ref(keys), other_row, from_ref(&bounds), row);
                Ok(if is_end { ordering.is_le() } else { ordering.is_lt() })
            })
        }
    }
}

/// For each row, advances `position` within the row's partition while `precedes_bound(row, position)`.
fn advance_bound(
    position: &mut usize,
    rows: &Rows,
    mut precedes_bound: impl FnMut(usize, usize) -> Result<bool>,
) -> Result<Vec<usize>> {
    let mut bounds = Vec::with_capacity(rows.partitions.len());
    for (row, partition) in rows.partitions.iter().enumerate() {
        *position = partition.start.max(*position);
        while *position < partition.end && precedes_bound(row, *position)? {
            *position += 1;
        }
        bounds.push(*position);
    }
    Ok(bounds)
}
