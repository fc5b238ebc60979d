//! The only way for a kernel to create strings. Each write is checked before it allocates.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{MAX_INLINE_LENGTH, build_view, wrap_tagged_array};
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use crate::kernels::numeric::get_encoded_values;
use crate::nested::{TextFormatter, ValueWriter};
use crate::values::decimal::{Decimal, build_overflow_error};
use crate::values::numeric::Numeric;
use crate::{MAX_ROW_BYTES, Zone, format};

/// The bytes of computed strings that may exist at once while several rows are evaluated together.
pub const BATCH_BUDGET_BYTES: usize = 1 << 20;
/// The same for a single row: one argument and one result of the largest size.
pub(crate) const ROW_BUDGET_BYTES: usize = 2 * MAX_ROW_BYTES;

/// The bytes of computed strings that one evaluation may still hold.
pub(crate) struct TextBudget {
    remaining_bytes: Cell<usize>,
}

impl TextBudget {
    pub fn new(bytes: usize) -> Self {
        Self { remaining_bytes: Cell::new(bytes) }
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.remaining_bytes.get()
    }

    /// Returns the `row_count` nested values that `write_values` writes.
    pub fn build_nested_array(
        &self,
        row_count: usize,
        data_type: &DataType,
        write_values: &mut dyn FnMut(&mut ValueWriter) -> Result<()>,
    ) -> Result<ArrayRef> {
        let reserve_bytes = &mut |bytes| check_budget(bytes, self.get_remaining_bytes());
        let mut output = ValueWriter::new(row_count, reserve_bytes);
        write_values(&mut output)?;
        self.remaining_bytes.update(|bytes| bytes.saturating_sub(output.get_data_bytes()));
        Ok(output.finish_array(data_type))
    }

    pub fn charge_bytes(&self, bytes: usize) -> Result<()> {
        check_budget(bytes, self.get_remaining_bytes())
            .map(|()| self.remaining_bytes.update(|remaining| remaining - bytes))
    }

    /// Credits what was charged since `previous_remaining_bytes`, except what `result` may still hold.
    pub fn release_intermediates(&self, previous_remaining_bytes: usize, result: &dyn Array) {
        let charged_bytes = previous_remaining_bytes - self.remaining_bytes.get();
        if charged_bytes > 0 {
            let held_bytes = charged_bytes.min(count_buffer_bytes(result));
            self.remaining_bytes.set(previous_remaining_bytes - held_bytes);
        }
    }
}

fn check_budget(required_bytes: usize, limit_bytes: usize) -> Result<()> {
    if required_bytes > limit_bytes {
        bail!(LimitExceeded, "the strings computed for one row exceed the limit of {ROW_BUDGET_BYTES} bytes");
    }
    Ok(())
}

/// Returns the size of the buffers that a string array refers to, or 0 for another array.
pub(crate) fn count_buffer_bytes(array: &dyn Array) -> usize {
    let sum_lengths = |buffers: &[Buffer]| buffers.iter().map(Buffer::len).sum();
    match array.data_type() {
        DataType::Utf8View => sum_lengths(array.as_string_view().data_buffers()),
        DataType::BinaryView => sum_lengths(array.as_binary_view().data_buffers()),
        DataType::Struct(_) => sum_lengths(get_encoded_values(array).data_buffers()),
        _ => 0,
    }
}

/// Builds an array of strings, one value at a time.
pub(crate) struct TextWriter<'a> {
    views: Vec<u128>,
    data: Vec<u8>,
    value_start: usize,
    /// Whether every write was a `str`.
    is_text: bool,
    budget: &'a TextBudget,
    /// Holds one value whose length is not known in advance.
    value_bytes: Vec<u8>,
}

impl<'a> TextWriter<'a> {
    pub fn new(row_count: usize, budget: &'a TextBudget) -> Self {
        Self {
            views: Vec::with_capacity(row_count),
            data: Vec::new(),
            value_start: 0,
            is_text: true,
            budget,
            value_bytes: Vec::new(),
        }
    }

    /// Makes room for `additional_bytes` in the current value, or fails if that would pass a limit.
    #[inline]
    fn reserve(&mut self, additional_bytes: usize) -> Result<()> {
        if additional_bytes <= self.data.capacity() - self.data.len() {
            return Ok(());
        }
        self.grow(additional_bytes)
    }

    #[cold]
    fn grow(&mut self, additional_bytes: usize) -> Result<()> {
        let required_bytes = self.data.len().saturating_add(additional_bytes);
        let value_bytes = required_bytes - self.value_start;
        if value_bytes > MAX_ROW_BYTES {
            bail!(
                LimitExceeded,
                "a computed string of at least {value_bytes} bytes exceeds the row size limit of \
                 {MAX_ROW_BYTES} bytes"
            );
        }
        let limit_bytes = self.budget.get_remaining_bytes().min(MAX_ROW_BYTES);
        check_budget(required_bytes, limit_bytes)?;
        let capacity = (2 * self.data.capacity()).max(1024).clamp(required_bytes, limit_bytes);
        self.data.reserve_exact(capacity - self.data.len());
        Ok(())
    }

    #[inline]
    pub fn push_str(&mut self, text: &str) -> Result<()> {
        self.reserve(text.len())?;
        match text.as_bytes() {
            &[byte] => self.data.push(byte),
            bytes => self.data.extend_from_slice(bytes),
        }
        Ok(())
    }

    /// Appends the last `COUNT` decimal digits of `number`.
    #[inline(always)]
    pub fn push_digits<const COUNT: usize>(&mut self, number: u32) -> Result<()> {
        self.reserve(COUNT)?;
        let digits: [u8; COUNT] =
            std::array::from_fn(|index| b'0' + (number / 10u32.pow((COUNT - 1 - index) as u32) % 10) as u8);
        self.data.extend_from_slice(&digits);
        Ok(())
    }

    #[inline]
    pub fn push_char(&mut self, character: char) -> Result<()> {
        self.push_str(character.encode_utf8(&mut [0; 4]))
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.reserve(bytes.len())?;
        self.data.extend_from_slice(bytes);
        self.is_text = false;
        Ok(())
    }

    pub fn push_repeated(&mut self, text: &str, count: usize) -> Result<()> {
        let total_bytes = text.len().saturating_mul(count);
        self.reserve(total_bytes)?;
        let start = self.data.len();
        self.data.extend_from_slice(&text.as_bytes()[..text.len().min(total_bytes)]);
        while let written_bytes = self.data.len() - start
            && written_bytes < total_bytes
        {
            self.data.extend_from_within(start..start + written_bytes.min(total_bytes - written_bytes));
        }
        Ok(())
    }

    /// Appends what a function of [`crate::format`] writes for a value of fixed size.
    #[inline]
    pub fn push_formatted(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.push_bounded(format::MAX_TEXT_BYTES, write)
    }

    /// Appends the text of nested values, or of their parts.
    pub fn push_nested(
        &mut self,
        time_zone: Zone,
        write: &mut dyn FnMut(&mut TextFormatter) -> Result<()>,
    ) -> Result<()> {
        let mut text = std::mem::take(&mut self.value_bytes);
        text.clear();
        // `text` is copied.
        let max_bytes = self.budget.get_remaining_bytes().saturating_sub(self.data.len()) / 2;
        write(&mut TextFormatter { output: &mut text, time_zone, max_bytes })?;
        self.push_bytes(&text)?;
        self.value_bytes = text;
        Ok(())
    }

    pub fn push_hexadecimal(&mut self, bytes: &[u8]) -> Result<()> {
        self.push_bounded(2 * bytes.len(), |output| format::write_hexadecimal(output, bytes))
    }

    #[inline]
    fn push_bounded(&mut self, max_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.reserve(max_bytes)?;
        let start = self.data.len();
        write(&mut self.data);
        self.is_text &= self.data[start..].is_ascii();
        Ok(())
    }

    /// Appends `text` with its ASCII letters converted to one case.
    pub fn push_ascii_case(&mut self, text: &str, is_upper: bool) -> Result<()> {
        self.push_str(text)?;
        let start = self.data.len() - text.len();
        match is_upper {
            true => self.data[start..].make_ascii_uppercase(),
            false => self.data[start..].make_ascii_lowercase(),
        }
        Ok(())
    }

    /// Makes `write!` available, with this crate's error type.
    pub fn write_fmt(&mut self, arguments: fmt::Arguments) -> Result<()> {
        struct Adapter<'w, 'a>(&'w mut TextWriter<'a>, Result<()>);
        impl fmt::Write for Adapter<'_, '_> {
            fn write_str(&mut self, text: &str) -> fmt::Result {
                self.1 = self.0.push_str(text);
                self.1.as_ref().copied().map_err(|_| fmt::Error)
            }
        }
        let mut adapter = Adapter(self, Ok(()));
        fmt::write(&mut adapter, arguments).or(adapter.1)
    }

    /// Writes `value` as one whole value of a per-value `numeric`.
    pub fn write_numeric(&mut self, value: &Numeric) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.value_bytes);
        bytes.clear();
        value.encode(&mut bytes)?;
        // Computing and encoding a value take quadratic time.
        report_steps(bytes.len().pow(2) / 8)?;
        self.push_bytes(&bytes)?;
        self.finish_value();
        self.value_bytes = bytes;
        Ok(())
    }

    /// Like [`Self::write_numeric`].
    #[inline(always)]
    pub fn write_small_numeric(&mut self, value: Decimal) -> Result<()> {
        match value.encode_inline() {
            Some(view) => self.views.push(view),
            None => self.write_long_decimal(value.unscaled, value.scale)?,
        }
        self.is_text = false;
        Ok(())
    }

    #[inline(never)]
    fn write_long_decimal(&mut self, unscaled: i128, scale: i8) -> Result<()> {
        self.reserve(Decimal::MAX_ENCODED_BYTES)?;
        // A file's decimal can exceed its declared precision.
        Decimal::try_new(unscaled, scale.into()).ok_or_else(build_overflow_error)?.encode(&mut self.data);
        self.finish_value();
        Ok(())
    }

    /// Returns what has been written of the current value.
    pub fn get_value(&self) -> &[u8] {
        &self.data[self.value_start..]
    }

    /// Calls `write`, which may allocate `bytes` beside the output.
    pub fn reserve_temporary(
        &mut self,
        bytes: usize,
        write: &mut dyn FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        check_budget(self.data.capacity() + bytes, self.budget.get_remaining_bytes())?;
        self.budget.remaining_bytes.update(|remaining_bytes| remaining_bytes - bytes);
        let result = write(self);
        self.budget.remaining_bytes.update(|remaining_bytes| remaining_bytes + bytes);
        result
    }

    /// Replaces the current value, which is text, by what `convert` writes for it.
    pub fn convert_value(&mut self, convert: fn(&str, &mut TextWriter) -> Result<()>) -> Result<()> {
        self.reserve_temporary(self.get_value().len(), &mut |output| {
            let text = String::from_utf8_lossy(output.get_value()).into_owned();
            output.data.truncate(output.value_start);
            convert(&text, output)
        })
    }

    /// Ends the current value.
    #[inline]
    pub fn finish_value(&mut self) {
        let value = &self.data[self.value_start..];
        self.views.push(build_view(value, value.len(), 0, self.value_start));
        if value.len() <= MAX_INLINE_LENGTH {
            self.data.truncate(self.value_start);
        }
        self.value_start = self.data.len();
    }

    pub fn finish(mut self, nulls: Option<NullBuffer>, data_type: &DataType) -> Result<ArrayRef> {
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == self.views.len()), "a value is unfinished");
        self.data.shrink_to_fit();
        self.budget.remaining_bytes.update(|bytes| bytes.saturating_sub(self.data.len()));
        let buffers = [Buffer::from_vec(self.data)];
        // SAFETY: `build_view` built each view from its range of buffer 0, and the length of `nulls` matches.
        let array = unsafe { BinaryViewArray::new_unchecked(self.views.into(), buffers, nulls) };
        Ok(match data_type {
            DataType::BinaryView => Arc::new(array),
            DataType::Struct(_) => wrap_tagged_array(array, data_type),
            // SAFETY: each value is a concatenation of `str`s.
            _ if self.is_text => Arc::new(unsafe { array.to_string_view_unchecked() }),
            _ => Arc::new(array.to_string_view()?),
        })
    }
}
