//! The arguments of a kernel, and the loops that kernels are built from.
//!
//! A *fast* function runs on every row without branching, so that the loop vectorizes. It also sees the
//! arbitrary values of NULL rows, and must not panic on them. It returns its result and whether that result
//! is exact. If any is not, the *exact* function computes the non-NULL rows again and reports any error.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, downcast_primitive_array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use plimsoll_page::vectorize;
use plimsoll_protocol::Result;

use crate::element::{Element, match_width};
use crate::kernels::numeric::get_encoded_values;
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

    /// Returns the values of a primitive array, or the views of a string or per-value `numeric` array.
    pub fn get_values<T: Element>(&self) -> &[T] {
        // SAFETY: every bit pattern is a valid `Element`.
        let (prefix, values, _) = unsafe { self.get_buffer().align_to() };
        assert!(prefix.is_empty() && values.len() == self.array.len(), "the values have another width");
        values
    }

    pub fn get_buffer(&self) -> &Buffer {
        let array = self.array.as_ref();
        downcast_primitive_array!(
            array => array.values().inner(),
            DataType::Utf8View => array.as_string_view().views().inner(),
            DataType::Struct(_) => get_encoded_values(array).views().inner(),
            _ => array.as_binary_view().views().inner()
        )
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
        if self.get_type().is_primitive() {
            let nulls = self.get_nulls(row_count);
            return Ok(match_width!(self.get_type(),
                Native => build_primitive_array(vec![self.get_values::<Native>()[0]; row_count], nulls, self.get_type())
            ));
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
    pub fn map_unary<A: Element, O: Element>(
        &self,
        fast: impl Fn(A) -> (O, bool),
        exact: impl Fn(A) -> Result<O>,
    ) -> Result<ArrayRef> {
        self.try_map_unary(fast).map_or_else(|| self.map_unary_exact(exact), Ok)
    }

    /// Maps the last argument with a fast function. Returns `None` if any result is not exact.
    #[inline]
    pub fn try_map_unary<A: Element, O: Element>(&self, fast: impl Fn(A) -> (O, bool)) -> Option<ArrayRef> {
        let inputs = self.arguments[self.arguments.len() - 1].get_values::<A>();
        let (values, inexact_count) = vectorize!(collect_results(
            inputs.iter(),
            #[inline(always)]
            move |&input| fast(input)
        ));
        (inexact_count == 0).then(|| self.wrap_values(values))
    }

    /// Maps the last argument with a function that cannot fail.
    #[inline]
    pub fn map_total<A: Element, O: Element>(&self, function: impl Fn(A) -> O + Copy) -> Result<ArrayRef> {
        let array = self.try_map_unary(
            #[inline(always)]
            move |input| (function(input), true),
        );
        Ok(array.expect("every result is exact"))
    }

    /// Applies `kernel` to `array` alone, in place of the arguments.
    pub fn map_array(&self, array: ArrayRef, kernel: impl Fn(&Call) -> Result<ArrayRef>) -> Result<ArrayRef> {
        kernel(&Call { arguments: &[Operand::from_array(array)], ..*self })
    }

    /// Maps the two arguments with a fast and an exact function.
    #[inline]
    pub fn map_binary<A: Element, B: Element, O: Element>(
        &self,
        fast: impl Fn(A, B) -> (O, bool),
        exact: impl Fn(A, B) -> Result<O>,
    ) -> Result<ArrayRef> {
        self.try_map_binary(fast).map_or_else(|| self.map_binary_exact(exact), Ok)
    }

    /// Maps the two arguments with a fast function. Returns `None` if the result of a non-NULL row is not exact.
    #[inline]
    pub fn try_map_binary<A: Element, B: Element, O: Element>(
        &self,
        fast: impl Fn(A, B) -> (O, bool),
    ) -> Option<ArrayRef> {
        let (left, right) = (self.arguments[0].get_values::<A>(), self.arguments[1].get_values::<B>());
        let (first_left, first_right) = (left[0], right[0]);
        let is_exact: &dyn Fn(usize) -> bool =
            &|row| fast(left[self.arguments[0].get_index(row)], right[self.arguments[1].get_index(row)]).1;
        if self.is_first_row_inexact(is_exact) {
            return None;
        }
        let (values, inexact_count) =
            vectorize!(match (self.arguments[0].is_scalar, self.arguments[1].is_scalar) {
                (_, true) => collect_results(
                    left.iter(),
                    #[inline(always)]
                    |&left| fast(left, first_right)
                ),
                (true, _) => collect_results(
                    right.iter(),
                    #[inline(always)]
                    |&right| fast(first_left, right)
                ),
                _ => collect_results(
                    left.iter().zip(right.iter()),
                    #[inline(always)]
                    |(&left, &right)| fast(left, right)
                ),
            });
        (inexact_count == 0 || inexact_count == self.count_inexact_nulls(is_exact))
            .then(|| self.wrap_values(values))
    }

    #[inline(never)]
    fn is_first_row_inexact(&self, is_exact: &dyn Fn(usize) -> bool) -> bool {
        !is_exact(0) && self.arguments.iter().all(|argument| argument.array.is_valid(0))
    }

    /// A NULL divisor, for example, usually holds 0, for which no result is exact.
    #[inline(never)]
    fn count_inexact_nulls(&self, is_exact: &dyn Fn(usize) -> bool) -> u32 {
        let count_rows =
            |nulls: NullBuffer| (!nulls.inner()).set_indices().filter(|&row| !is_exact(row)).count();
        self.combine_nulls().map_or(0, count_rows) as u32
    }

    /// Maps the two arguments with an exact function only.
    pub fn map_binary_exact<A: Element, B: Element, O: Element>(
        &self,
        exact: impl Fn(A, B) -> Result<O>,
    ) -> Result<ArrayRef> {
        let (left, right) = (&self.arguments[0], &self.arguments[1]);
        let (left_values, right_values) = (left.get_values::<A>(), right.get_values::<B>());
        self.map_valid_rows(|row| exact(left_values[left.get_index(row)], right_values[right.get_index(row)]))
    }

    /// Maps the last argument with an exact function only.
    pub fn map_unary_exact<A: Element, O: Element>(
        &self,
        exact: impl Fn(A) -> Result<O>,
    ) -> Result<ArrayRef> {
        let inputs = self.arguments[self.arguments.len() - 1].get_values::<A>();
        self.map_valid_rows(|row| exact(inputs[row]))
    }

    fn map_valid_rows<O: Element>(&self, compute_row: impl Fn(usize) -> Result<O>) -> Result<ArrayRef> {
        let nulls = self.combine_nulls();
        let mut values = vec![O::default(); self.row_count];
        for (row, value) in values.iter_mut().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                *value = compute_row(row)?;
            }
        }
        Ok(build_primitive_array(values, nulls, self.data_type))
    }

    fn wrap_values<O: Element>(&self, values: Vec<O>) -> ArrayRef {
        build_primitive_array(values, self.combine_nulls(), self.data_type)
    }
}

/// Returns the results, and the number of them that are not exact.
#[inline(always)]
fn collect_results<I, O>(
    inputs: impl ExactSizeIterator<Item = I>,
    fast: impl Fn(I) -> (O, bool),
) -> (Vec<O>, u32) {
    let mut values = Vec::with_capacity(inputs.len());
    let (mut written_count, mut inexact_count) = (0, 0);
    for (slot, input) in values.spare_capacity_mut().iter_mut().zip(inputs) {
        let (value, is_value_exact) = fast(input);
        slot.write(value);
        written_count += 1;
        inexact_count += u32::from(!is_value_exact);
    }
    // SAFETY: the loop initialized the first `written_count` slots.
    unsafe { values.set_len(written_count) };
    (values, inexact_count)
}

/// # Panics
/// If `data_type` is wider than `T`.
pub(crate) fn build_primitive_array<T: Element>(
    values: Vec<T>,
    nulls: Option<NullBuffer>,
    data_type: &DataType,
) -> ArrayRef {
    wrap_buffer(values.len(), T::build_buffer(values), nulls, data_type)
}

pub(crate) fn wrap_buffer(
    row_count: usize,
    values: Buffer,
    nulls: Option<NullBuffer>,
    data_type: &DataType,
) -> ArrayRef {
    let builder = ArrayData::builder(data_type.clone()).len(row_count).nulls(nulls);
    make_array(builder.add_buffer(values).build().expect("the values fit data_type"))
}

/// Concatenates one or more arrays of one type.
pub(crate) fn concatenate_arrays(mut arrays: Vec<ArrayRef>) -> Result<ArrayRef> {
    if arrays.len() == 1 {
        return Ok(arrays.remove(0));
    }
    Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}
