//! The rows of a segment that pass a filter, in the form that is cheapest to copy.

use std::ops::Range;

use plimsoll_page::vectorize;

use super::mask::Mask;

/// Copying ranges beats copying rows if at most one row in this many interrupts a range.
const MIN_MEAN_RANGE_LENGTH: usize = 32;
/// Reading one bit-packed value costs about as much as unpacking this many.
const MIN_SPARSE_ROW_DISTANCE: usize = 32;

#[derive(Clone)]
pub enum Selection {
    Ranges(Vec<Range<usize>>),
    Indexes(Vec<u32>),
}

fn is_dense(mask: &Mask) -> bool {
    (mask.get_length() - mask.count_set()) * MIN_MEAN_RANGE_LENGTH <= mask.get_length()
}

/// Returns whether to read `selected_count` of `row_count` dictionary indexes one by one instead of unpacking all.
pub fn is_sparse(selected_count: usize, row_count: usize) -> bool {
    selected_count * MIN_SPARSE_ROW_DISTANCE <= row_count
}

impl Selection {
    pub fn select_all(row_count: usize) -> Self {
        Self::Ranges(std::iter::once(0..row_count).collect())
    }

    pub fn from_mask(mask: &Mask) -> Self {
        if !is_dense(mask) {
            return Self::Indexes(mask.list_indexes(true));
        }
        let mut start = 0;
        let ends = mask.list_indexes(false).into_iter().map(|end| end as usize).chain([mask.get_length()]);
        Self::Ranges(ends.map(|end| std::mem::replace(&mut start, end + 1)..end).collect())
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Ranges(ranges) => ranges.iter().map(Range::len).sum(),
            Self::Indexes(indexes) => indexes.len(),
        }
    }

    /// Appends `convert(item)` for each selected item.
    #[inline(always)]
    pub fn gather<I, T>(&self, items: &[I], output: &mut Vec<T>, convert: impl Fn(&I) -> T + Copy) {
        match self {
            Self::Ranges(ranges) => {
                for range in ranges {
                    output.extend(items[range.clone()].iter().map(convert));
                }
            }
            Self::Indexes(indexes) => {
                output.extend(indexes.iter().map(|&index| convert(&items[index as usize])))
            }
        }
    }

    #[inline(always)]
    pub fn visit_ranges(&self, mut visit: impl FnMut(Range<usize>)) {
        match self {
            Self::Ranges(ranges) => ranges.iter().cloned().for_each(visit),
            Self::Indexes(indexes) => {
                indexes.iter().for_each(|&index| visit(index as usize..index as usize + 1))
            }
        }
    }

    /// Returns the selected bits of `mask`.
    pub fn select_bits(&self, mask: &Mask) -> Mask {
        match self {
            Self::Ranges(ranges) => {
                let mut selected = Mask::with_capacity(mask.get_length());
                ranges.iter().for_each(|range| selected.push_bits(mask.get_bytes(), range.clone()));
                selected
            }
            Self::Indexes(indexes) => Mask::test_values(indexes, |index| mask.get_bit(index as usize)),
        }
    }

    /// Translates rows to positions among the values of the set rows of `validity`, leaving out NULL rows.
    pub fn locate_values(&self, validity: &Mask) -> Self {
        vectorize! {
            let rank = validity.build_rank();
            match self {
                Self::Ranges(ranges) => Self::Ranges(ranges.iter().map(|range| rank(range.start)..rank(range.end)).collect()),
                Self::Indexes(rows) => {
                    let valid_rows = rows.iter().map(|&row| row as usize).filter(|&row| validity.get_bit(row));
                    Self::Indexes(valid_rows.map(|row| rank(row) as u32).collect())
                }
            }
        }
    }

    /// Like [`Self::locate_values`], but a NULL row gets a neighbouring value, so that one copy puts every value
    /// at its row. At least one row is not NULL.
    pub fn locate_values_with_placeholders(&self, validity: &Mask) -> Self {
        vectorize! {
            let rank = validity.build_rank();
            let last = rank(validity.get_length()) - 1;
            let Self::Ranges(ranges) = self else {
                let mut positions = Vec::with_capacity(self.get_count());
                self.visit_ranges(#[inline(always)] |row| positions.push(rank(row.start).min(last) as u32));
                return Self::Indexes(positions);
            };
            if !is_dense(validity) {
                let mut positions = vec![0; self.get_count()];
                let mut unwritten = &mut positions[..];
                for range in ranges {
                    let targets = unwritten.split_off_mut(..range.len()).expect("the ranges sum to the count");
                    for (position, row) in targets.iter_mut().zip(range.clone()) {
                        *position = rank(row).min(last) as u32;
                    }
                }
                return Self::Indexes(positions);
            }
            let null_rows = validity.list_indexes(false);
            let mut positions = Vec::with_capacity(ranges.len() + null_rows.len() + 1);
            let mut null_count = 0;
            for &Range { mut start, end } in ranges {
                while let Some(row) = null_rows.get(null_count).map(|&row| row as usize).filter(|&row| row < end) {
                    if row >= start {
                        let (first, placeholder) = (start - null_count, row - null_count);
                        if placeholder <= last {
                            positions.push(first..placeholder + 1);
                        } else {
                            positions.extend([first..placeholder, 0..1]);
                        }
                        start = row + 1;
                    }
                    null_count += 1;
                }
                positions.push(start - null_count..end - null_count);
            }
            Self::Ranges(positions)
        }
    }
}
