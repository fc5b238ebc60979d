//! The kernel that packs one column into the keys or the operands of a block of rows.

use std::hint::select_unpredictable;
use std::num::Wrapping;
use std::ops::Add;

use arrow::buffer::NullBuffer;
use arrow::util::bit_chunk_iterator::BitChunks;
use plimsoll_page::vectorize;

/// Adds `get_term` of a row's value, or else `null_term`, to each of `sums`. Their rows start at `first_row`.
pub fn add_terms<Value: Copy, Term: Copy>(
    sums: &mut [Term],
    (values, nulls): (&[Value], Option<&NullBuffer>),
    first_row: usize,
    null_term: Term,
    get_term: impl Fn(Value) -> Term + Copy,
) where
    Wrapping<Term>: Add<Output = Wrapping<Term>>,
{
    let values = &values[first_row..][..sums.len()];
    vectorize! {
        let (sums, values, null_term, get_term) = (sums, values, null_term, get_term);
        let add = |sum: &mut Term, term: Term| *sum = (Wrapping(*sum) + Wrapping(term)).0;
        let Some(nulls) = nulls else {
            return sums.iter_mut().zip(values).for_each(|(sum, &value)| add(sum, get_term(value)));
        };
        let validity = BitChunks::new(nulls.validity(), nulls.offset() + first_row, values.len());
        for ((sums, values), bits) in sums.chunks_mut(64).zip(values.chunks(64)).zip(validity.iter_padded()) {
            for (index, (sum, &value)) in sums.iter_mut().zip(values).enumerate() {
                add(sum, select_unpredictable(bits >> (index % 64) & 1 != 0, get_term(value), null_term));
            }
        }
    }
}
