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
    let old_sums = nulls.map(|nulls| (sums.to_vec(), nulls));
    vectorize! {
        let (sums, get_term) = (&mut *sums, get_term);
        sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum = (Wrapping(*sum) + Wrapping(get_term(value))).0)
    };
    if let Some((old_sums, nulls)) = old_sums {
        let validity = BitChunks::new(nulls.validity(), nulls.offset() + first_row, values.len());
        replace_null_terms(sums, &old_sums, validity, null_term);
    }
}

/// It is separate so that its code does not multiply by the types of values.
#[inline(never)]
fn replace_null_terms<Term: Copy>(sums: &mut [Term], old_sums: &[Term], validity: BitChunks, null_term: Term)
where
    Wrapping<Term>: Add<Output = Wrapping<Term>>,
{
    vectorize! {
        let (old_sums, null_term) = (old_sums, null_term);
        for ((sums, old_sums), bits) in sums.chunks_mut(64).zip(old_sums.chunks(64)).zip(validity.iter_padded()) {
            for (index, (sum, &old_sum)) in sums.iter_mut().zip(old_sums).enumerate() {
                *sum = select_unpredictable(bits >> (index % 64) & 1 != 0, *sum, (Wrapping(old_sum) + Wrapping(null_term)).0);
            }
        }
    }
}
