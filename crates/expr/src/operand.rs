//! The arguments of a kernel, and the loops that kernels are built from.
//!
//! A *fast* function runs on every row without branching, so that the loop vectorizes. It also sees the
//! arbitrary values of NULL rows, and must not panic on them. It returns its result and whether that result
//! is exact. If any is not, the *exact* function computes the non-NULL rows again and reports any error.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{ArrowNativeType, DataType};
use plimsoll_page::vectorize;
use plimsoll_protocol::Result;

use crate::text_writer::TextBudget;

/// The values of an expression for the rows of a batch.
#[derive(Clone)]
pub(crate) struct Operand {
    pub array: ArrayRef,
    /// If set, `array` has one value, which applies to every row.
    pub is_scalar: bool,
}

/// One invocation of a kernel. If every argument is a scalar, `row_count` is 1.
pub(crate) struct Call<'a> {
    pub arguments: &'a [Operand],
    pub row_count: usize,
    pub data_type: &'a DataType,
    pub budget: &'a TextBudget,
}

/// Computes an array of `Call::row_count` values of `Call::data_type`.
pub(crate) type Kernel = Box<dyn Fn(&Call) -> Result<ArrayRef> + Send + Sync>;

impl Operand {
    pub fn from_array(array: ArrayRef) -> Self {
        Self { array, is_scalar: false }
    }

    pub fn get_type(&self) -> &DataType {
        self.array.data_type()
    }

    /// Returns the index in `array` of the value for `row`.
    #[inline(always)]
    pub fn get_index(&self, row: usize) -> usize {
        if self.is_scalar { 0 } else { row }
    }

    pub fn get_values<T: ArrowNativeType>(&self) -> ScalarBuffer<T> {
        let data = self.array.to_data();
        ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
    }

    pub fn get_nulls(&self, row_count: usize) -> Option<NullBuffer> {
        let nulls = self.array.logical_nulls().filter(|nulls| nulls.null_count() > 0)?;
        Some(if self.is_scalar { NullBuffer::new_null(row_count) } else { nulls })
    }

    /// Returns a set bit for each row that is not NULL.
    pub fn get_validity(&self, row_count: usize) -> BooleanBuffer {
        self.get_nulls(row_count).map_or_else(|| BooleanBuffer::new_set(row_count), NullBuffer::into_inner)
    }

    /// Returns a set bit for each row of a boolean operand that equals `expected`.
    pub fn find_boolean(&self, expected: bool, row_count: usize) -> BooleanBuffer {
        let values = self.array.as_boolean().values();
        let matches = match self.is_scalar {
            true if values.value(0) == expected => BooleanBuffer::new_set(row_count),
            true => BooleanBuffer::new_unset(row_count),
            false if expected => values.clone(),
            false => !values,
        };
        self.get_nulls(row_count).map_or(matches.clone(), |nulls| &matches & nulls.inner())
    }

    /// Returns one value for each row. Copies of a string share its buffer.
    pub fn into_array(self, row_count: usize) -> Result<ArrayRef> {
        if !self.is_scalar || row_count == 1 {
            return Ok(self.array);
        }
        Ok(take(&self.array, &UInt32Array::from(vec![0; row_count]), None)?)
    }
}

impl Call<'_> {
    /// Returns the rows in which any argument is NULL.
    pub fn combine_nulls(&self) -> Option<NullBuffer> {
        self.arguments.iter().fold(None, |nulls, argument| {
            NullBuffer::union(nulls.as_ref(), argument.get_nulls(self.row_count).as_ref())
        })
    }

    /// Maps the last argument with a fast and an exact function.
    #[inline]
    pub fn map_unary<A: ArrowNativeType, O: ArrowNativeType>(
        &self,
        fast: impl Fn(A) -> (O, bool),
        exact: impl Fn(A) -> Result<O>,
    ) -> Result<ArrayRef> {
        let inputs = self.arguments[self.arguments.len() - 1].get_values::<A>();
        let values = vectorize!(collect_if_exact(
            inputs.iter(),
            #[inline(always)]
            |&input| fast(input)
        ));
        self.finish_values(values, |row| exact(inputs[row]))
    }

    /// Maps the last argument with a function that cannot fail.
    #[inline]
    pub fn map_total<A: ArrowNativeType, O: ArrowNativeType>(
        &self,
        function: impl Fn(A) -> O + Copy,
    ) -> Result<ArrayRef> {
        self.map_unary(
            #[inline(always)]
            |input| (function(input), true),
            |input| Ok(function(input)),
        )
    }

    /// Applies `kernel` to `array` alone, in place of the arguments.
    pub fn map_array(&self, array: ArrayRef, kernel: impl Fn(&Call) -> Result<ArrayRef>) -> Result<ArrayRef> {
        kernel(&Call { arguments: &[Operand::from_array(array)], ..*self })
    }

    /// Maps the two arguments with a fast and an exact function.
    #[inline]
    pub fn map_binary<A: ArrowNativeType, B: ArrowNativeType, O: ArrowNativeType>(
        &self,
        fast: impl Fn(A, B) -> (O, bool),
        exact: impl Fn(A, B) -> Result<O>,
    ) -> Result<ArrayRef> {
        let (left, right) = (self.arguments[0].get_values::<A>(), self.arguments[1].get_values::<B>());
        let (first_left, first_right) = (left[0], right[0]);
        let values = vectorize!(match (self.arguments[0].is_scalar, self.arguments[1].is_scalar) {
            (_, true) => collect_if_exact(
                left.iter(),
                #[inline(always)]
                |&left| fast(left, first_right)
            ),
            (true, _) => collect_if_exact(
                right.iter(),
                #[inline(always)]
                |&right| fast(first_left, right)
            ),
            _ => collect_if_exact(
                left.iter().zip(right.iter()),
                #[inline(always)]
                |(&left, &right)| fast(left, right)
            ),
        });
        values.map_or_else(|| self.map_binary_exact(exact), |values| Ok(self.wrap_values(values)))
    }

    /// Maps the two arguments with an exact function only.
    pub fn map_binary_exact<A: ArrowNativeType, B: ArrowNativeType, O: ArrowNativeType>(
        &self,
        exact: impl Fn(A, B) -> Result<O>,
    ) -> Result<ArrayRef> {
        let (left, right) = (&self.arguments[0], &self.arguments[1]);
        let (left_values, right_values) = (left.get_values::<A>(), right.get_values::<B>());
        self.finish_values(None, |row| {
            exact(left_values[left.get_index(row)], right_values[right.get_index(row)])
        })
    }

    /// Maps the last argument with an exact function only.
    pub fn map_unary_exact<A: ArrowNativeType, O: ArrowNativeType>(
        &self,
        exact: impl Fn(A) -> Result<O>,
    ) -> Result<ArrayRef> {
        let inputs = self.arguments[self.arguments.len() - 1].get_values::<A>();
        self.finish_values(None, |row| exact(inputs[row]))
    }

    fn finish_values<O: ArrowNativeType>(
        &self,
        fast_values: Option<Vec<O>>,
        compute_row: impl Fn(usize) -> Result<O>,
    ) -> Result<ArrayRef> {
        if let Some(values) = fast_values {
            return Ok(self.wrap_values(values));
        }
        let nulls = self.combine_nulls();
        let mut values = vec![O::default(); self.row_count];
        for (row, value) in values.iter_mut().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                *value = compute_row(row)?;
            }
        }
        Ok(build_primitive_array(values, nulls, self.data_type))
    }

    fn wrap_values<O: ArrowNativeType>(&self, values: Vec<O>) -> ArrayRef {
        build_primitive_array(values, self.combine_nulls(), self.data_type)
    }
}

#[inline(always)]
fn collect_if_exact<I, O>(
    inputs: impl ExactSizeIterator<Item = I>,
    fast: impl Fn(I) -> (O, bool),
) -> Option<Vec<O>> {
    let mut values = Vec::with_capacity(inputs.len());
    let (mut written_count, mut is_exact) = (0, true);
    for (slot, input) in values.spare_capacity_mut().iter_mut().zip(inputs) {
        let (value, is_value_exact) = fast(input);
        slot.write(value);
        written_count += 1;
        is_exact &= is_value_exact;
    }
    // SAFETY: the loop initialized the first `written_count` slots.
    unsafe { values.set_len(written_count) };
    is_exact.then_some(values)
}

/// # Panics
/// If `data_type` is wider than `T`.
pub(crate) fn build_primitive_array<T: ArrowNativeType>(
    values: Vec<T>,
    nulls: Option<NullBuffer>,
    data_type: &DataType,
) -> ArrayRef {
    let builder = ArrayData::builder(data_type.clone()).len(values.len()).nulls(nulls);
    make_array(builder.add_buffer(Buffer::from_vec(values)).build().expect("the values fit data_type"))
}

/// Concatenates one or more arrays of one type.
pub(crate) fn concatenate_arrays(mut arrays: Vec<ArrayRef>) -> Result<ArrayRef> {
    if arrays.len() == 1 {
        return Ok(arrays.remove(0));
    }
    Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}
