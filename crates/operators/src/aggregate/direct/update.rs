//! The kernel that combines operands with their slots.

use plimsoll_page::{prefetch_for_write, vectorize};

use super::states::{SlotFormat, match_word_count};

/// A row's slot is prefetched this many rows before its update, which covers a busy machine's memory latency.
const PREFETCH_DISTANCE_ROWS: usize = 256;
/// The addresses of this many rows are loaded together. Where the processor lets no load pass a store whose address is
/// unknown, each row would otherwise wait for the load of the address before it.
const GROUP_ROWS: usize = 4;
/// The addresses that must follow that of the last row. They are only prefetched.
pub const PADDING_ROWS: usize = PREFETCH_DISTANCE_ROWS;

/// Aggregates the rows from `start` up to the first that sets a guard of its slot, and returns that row.
///
/// # Safety
/// The address of each row of `operands` must be valid for reading and writing one slot of `format`.
pub unsafe fn update_rows(
    addresses: &[*mut u64],
    operands: &[u64],
    start: usize,
    format: &SlotFormat,
) -> Option<usize> {
    if start == 0 {
        addresses[..PREFETCH_DISTANCE_ROWS].iter().for_each(|&address| prefetch_for_write(address));
    }
    let (addresses, operands) = (&addresses[start..], &operands[start * format.word_count..]);
    // SAFETY: the caller guarantees it.
    let full_index = unsafe {
        match (format.word_count, format.masks.flags[0]) {
            // One word takes scalar instructions, which are worth skipping.
            (1, 0) => update_slots::<1, GROUP_ROWS, false>(addresses, operands, format),
            (2, _) => update_slots::<2, GROUP_ROWS, true>(addresses, operands, format),
            (word_count, _) => {
                match_word_count!(word_count, WORD_COUNT => update_slots::<WORD_COUNT, 1, true>(addresses, operands, format))
            }
        }
    };
    Some(start + full_index?)
}

/// # Safety
/// As for [`update_rows`].
unsafe fn update_slots<const WORD_COUNT: usize, const ROW_COUNT: usize, const HAS_FLAGS: bool>(
    addresses: &[*mut u64],
    operands: &[u64],
    format: &SlotFormat,
) -> Option<usize> {
    let get_masks =
        |masks: &[u64]| *masks.first_chunk::<WORD_COUNT>().expect("the masks cover the widest slot");
    let masks = &format.masks;
    let masks = (
        get_masks(&masks.sums),
        get_masks(&masks.flags),
        get_masks(&masks.extremes),
        get_masks(&masks.guards),
    );
    let (operand_groups, last_operands) = operands.as_chunks::<WORD_COUNT>().0.as_chunks::<ROW_COUNT>();
    let address_groups = &addresses.as_chunks::<ROW_COUNT>().0[..operand_groups.len()];
    let later_groups =
        &addresses[PREFETCH_DISTANCE_ROWS..].as_chunks::<ROW_COUNT>().0[..operand_groups.len()];
    let full_index = vectorize! {
        let (sums, flags, extremes, guards) = masks;
        let (operand_groups, address_groups, later_groups) = (operand_groups, address_groups, later_groups);
        for group in 0..operand_groups.len().min(address_groups.len()).min(later_groups.len()) {
            let (addresses, later_addresses) = (address_groups[group], later_groups[group]);
            for index in 0..ROW_COUNT {
                prefetch_for_write(later_addresses[index]);
                // SAFETY: the caller guarantees that the address is that of a slot, and this is its only reference.
                let slot = unsafe { &mut *addresses[index].cast::<[u64; WORD_COUNT]>() };
                let (mut words, operands, mut set_guards) = (*slot, operand_groups[group][index], 0);
                for word in 0..WORD_COUNT {
                    let (old, operand) = (words[word], operands[word]);
                    let sum = old.wrapping_add(operand & sums[word]);
                    words[word] = if HAS_FLAGS {
                        let sum = sum | operand & flags[word];
                        sum.max(sum & !extremes[word] | operand & extremes[word])
                    } else {
                        sum.max((old & sums[word]).wrapping_add(operand))
                    };
                    set_guards |= words[word] & guards[word];
                }
                *slot = words;
                if set_guards != 0 {
                    return Some(group * ROW_COUNT + index);
                }
            }
        }
        None
    };
    if full_index.is_some() || last_operands.is_empty() {
        return full_index;
    }
    let start = operand_groups.len() * ROW_COUNT;
    // SAFETY: these are the last of the caller's rows.
    let full_index = unsafe {
        update_slots::<WORD_COUNT, 1, true>(&addresses[start..], last_operands.as_flattened(), format)
    };
    Some(start + full_index?)
}
