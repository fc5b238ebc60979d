//! IN lists. A long list of literals becomes a set; other elements are compared one by one.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use hashbrown::HashTable;
use plimsoll_page::{Column, Integer, Values, hash_rows, match_values, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar};

use super::Plan;
use super::bits::{pack_bits, retain_rows};
use super::comparison::{Relation, compare_operands, convert_to_keys};
use crate::element::{Word, match_width};
use crate::operand::{Kernel, Operand};
use crate::scalar::build_array;

/// The longest list for which vectorized comparisons are faster than one lookup.
const MAX_COMPARED_LITERALS: usize = 15;
/// The size of a set's bitmap, which is part of the memory that a plan reserves for each literal.
const MAX_BITS_PER_LITERAL: usize = 512;

/// Its length is a power of two, and indexes wrap around.
struct Bitmap(Vec<u32>);

impl Bitmap {
    fn new(bit_count: usize, indexes: impl Iterator<Item = u32>) -> Self {
        let mut words = vec![0; bit_count.div_ceil(32).next_power_of_two()];
        let index_mask = words.len() - 1;
        indexes.for_each(|index| words[(index / 32) as usize & index_mask] |= 1 << (index % 32));
        Self(words)
    }

    /// Returns the bit at `get_index(value)` for each value.
    #[inline(always)]
    fn look_up<T: Copy>(&self, values: &[T], get_index: impl Fn(T) -> u32) -> BooleanBuffer {
        let (words, index_mask) = (&self.0[..], self.0.len() as u32 - 1);
        vectorize!(pack_bits(
            values,
            values,
            #[inline(always)]
            move |value, _| {
                let index = get_index(value);
                // SAFETY: `words` is not empty, and `index_mask` is less than its length.
                (unsafe { words.get_unchecked(((index / 32) & index_mask) as usize) }) >> (index % 32) & 1
                    != 0
            }
        ))
    }
}

/// Rows of literals, none of which is NULL or an interval.
pub(super) struct RowSet {
    columns: Vec<Column>,
    rows: HashTable<u32>,
    /// Has a bit for each row's hash, and so rejects nearly all other rows without a branch.
    filter: Bitmap,
}

impl RowSet {
    pub fn new(arrays: &[ArrayRef]) -> Self {
        let hashes = hash_rows(arrays, arrays[0].len());
        let columns = build_key_columns(arrays);
        let mut rows = HashTable::with_capacity(hashes.len());
        for (row, &hash) in hashes.iter().enumerate() {
            let is_same = |&other: &u32| are_rows_equal(&columns, row, &columns, other as usize);
            rows.entry(hash, is_same, |&other| hashes[other as usize]).or_insert(row as u32);
        }
        let bit_count = hashes.len() * MAX_BITS_PER_LITERAL / 4;
        Self { columns, rows, filter: Bitmap::new(bit_count, hashes.iter().map(|&hash| hash as u32)) }
    }

    /// The bit of a row with a NULL is arbitrary.
    pub fn find_members(&self, arrays: &[ArrayRef]) -> BooleanBuffer {
        let hashes = hash_rows(arrays, arrays[0].len());
        let columns = build_key_columns(arrays);
        retain_rows(&self.filter.look_up(&hashes, |hash| hash as u32), |row| {
            let is_same = |&other: &u32| are_rows_equal(&columns, row, &self.columns, other as usize);
            self.rows.find(hashes[row], is_same).is_some()
        })
    }
}

fn build_key_columns(arrays: &[ArrayRef]) -> Vec<Column> {
    arrays
        .iter()
        .map(|array| Column::from_comparison_keys(array).unwrap_or_else(|| Column::from_key_array(array)))
        .collect()
}

#[inline(always)]
fn are_rows_equal(left: &[Column], left_row: usize, right: &[Column], right_row: usize) -> bool {
    #[inline(always)]
    fn has_value<T: Integer>(values: &Values, row: usize, value: T) -> bool {
        T::unwrap_values(values).is_some_and(|values| values[row] == value)
    }
    left.iter().zip(right).all(|(left, right)| {
        match_values!(&left.values,
            integers => has_value(&right.values, right_row, integers[left_row]),
            strings => matches!(&right.values,
                Values::Strings(others) if others.get_bytes(right_row) == strings.get_bytes(left_row)),
        )
    })
}

enum LiteralSet {
    /// Integers in a small range. The bit at `max_offset + 1` is not set.
    Dense {
        min: i64,
        max_offset: u64,
        members: Bitmap,
    },
    Hashed(RowSet),
}

impl LiteralSet {
    fn new(literals: &[Scalar], data_type: &DataType) -> Result<Self> {
        let keys = convert_to_keys(&Operand::from_array(build_array(literals, data_type)?))?;
        Ok(Self::try_create_dense(&keys).unwrap_or_else(|| Self::Hashed(RowSet::new(&[keys.array]))))
    }

    fn try_create_dense(keys: &Operand) -> Option<Self> {
        if !keys.get_type().is_primitive() {
            return None;
        }
        let get_word = |(word, is_whole): (i64, bool)| is_whole.then_some(word);
        let words: Vec<i64> = match_width!(keys.get_type(),
            Native => keys.get_values::<Native>().iter().map(|&key| get_word(Word::to_word(key))).collect::<Option<_>>()?
        );
        let min = *words.iter().min()?;
        let max_offset = words.iter().max()?.abs_diff(min);
        (max_offset < (words.len() * MAX_BITS_PER_LITERAL / 2) as u64).then(|| {
            let members =
                Bitmap::new(max_offset as usize + 2, words.iter().map(|word| word.abs_diff(min) as u32));
            Self::Dense { min, max_offset, members }
        })
    }

    fn find_members(&self, operand: &Operand) -> Result<BooleanBuffer> {
        let keys = convert_to_keys(operand)?;
        Ok(match *self {
            Self::Hashed(ref set) => set.find_members(&[keys.array]),
            Self::Dense { min, max_offset, ref members } => match_width!(keys.get_type(),
                Native => members.look_up(keys.get_values::<Native>(), move |key| {
                    let (word, is_whole) = Word::to_word(key);
                    (i64::select_value(is_whole, word.wrapping_sub(min), -1) as u64).min(max_offset + 1) as u32
                })
            ),
        })
    }
}

pub(super) fn plan_call<'a>(arguments: &'a [Expr], common_type: &DataType) -> Result<Plan<'a>> {
    let get_literal = |element: &'a Expr| match element {
        Expr::Literal(scalar, data_type) if scalar != &Scalar::Null && data_type == common_type => {
            Some(scalar)
        }
        _ => None,
    };
    // A vector that grew by doubling would exceed what the plan reserves for each literal.
    let mut literals = Vec::with_capacity(arguments.len());
    literals.extend(arguments[1..].iter().filter_map(get_literal).cloned());
    let uses_set = literals.len() > MAX_COMPARED_LITERALS;
    let set = uses_set.then(|| LiteralSet::new(&literals, common_type)).transpose()?;
    let kernel: Kernel = Box::new(move |call| {
        let value = Operand::from_array(call.arguments[0].clone().into_array(call.row_count)?);
        let mut matched = match &set {
            Some(set) => set.find_members(&value)?,
            None => BooleanBuffer::new_unset(call.row_count),
        };
        for element in &call.arguments[1..] {
            let is_equal = compare_operands(Relation::Equal, &value, element)?;
            matched |= &element
                .get_nulls(call.row_count)
                .map_or(is_equal.clone(), |nulls| &is_equal & nulls.inner());
        }
        let nulls = call.combine_nulls().map(|all_valid| {
            NullBuffer::new(all_valid.inner() | &(&matched & &value.get_validity(call.row_count)))
        });
        Ok(Arc::new(BooleanArray::new(matched, nulls)))
    });
    let compared = arguments[1..].iter().filter(|element| !uses_set || get_literal(element).is_none());
    let arguments =
        [&arguments[0]].into_iter().chain(compared).map(|argument| (argument, common_type.clone()));
    Ok(Plan { kernel: Some(kernel), arguments: arguments.collect() })
}
