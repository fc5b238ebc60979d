//! Builds an array of encoded values. Each write is checked before it allocates.

use arrow::array::{ArrayRef, BinaryViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{MAX_ROW_BYTES, build_view, wrap_tagged_array, write_details};
use plimsoll_protocol::{Result, bail};

use super::{BYTES, END, ESCAPE, LIST, NULL, Value, find_byte_below};

/// The most bytes that a length of details takes.
const MAX_LENGTH_BYTES: usize = 5;

pub struct ValueWriter<'a> {
    /// They hold only lengths until the array is finished.
    views: Vec<u128>,
    data: Vec<u8>,
    value_start: usize,
    /// Those of the current value.
    details: Vec<u8>,
    reserve_bytes: &'a mut dyn FnMut(usize) -> Result<()>,
}

impl<'a> ValueWriter<'a> {
    /// `reserve_bytes` gets the total size of the buffers before they grow, and may refuse it.
    pub fn new(row_count: usize, reserve_bytes: &'a mut dyn FnMut(usize) -> Result<()>) -> Self {
        Self {
            views: Vec::with_capacity(row_count),
            data: Vec::new(),
            value_start: 0,
            details: Vec::new(),
            reserve_bytes,
        }
    }

    #[inline]
    pub fn get_data_bytes(&self) -> usize {
        self.data.len()
    }

    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.views.len()
    }

    #[inline(always)]
    fn reserve_data(&mut self, additional_bytes: usize) -> Result<()> {
        match additional_bytes <= self.data.capacity() - self.data.len() {
            true => Ok(()),
            false => self.grow_buffer(additional_bytes, false),
        }
    }

    #[cold]
    fn grow_buffer(&mut self, additional_bytes: usize, is_details: bool) -> Result<()> {
        let (buffer, other, start) = match is_details {
            true => (&mut self.details, &self.data, 0),
            false => (&mut self.data, &self.details, self.value_start),
        };
        let required_bytes = buffer.len() + additional_bytes;
        if required_bytes - start > MAX_ROW_BYTES {
            bail!(
                LimitExceeded,
                "an array, struct or map exceeds the row size limit of {MAX_ROW_BYTES} bytes"
            );
        }
        let capacity = (2 * buffer.capacity()).max(1024).clamp(required_bytes, start + MAX_ROW_BYTES);
        (self.reserve_bytes)(capacity + other.capacity())?;
        buffer.reserve_exact(capacity - buffer.len());
        Ok(())
    }

    /// Fails unless the caller may allocate `bytes` beside the buffers.
    pub(crate) fn reserve_temporary(&mut self, bytes: usize) -> Result<()> {
        (self.reserve_bytes)(self.data.capacity() + self.details.capacity() + bytes)
    }

    #[inline(always)]
    fn push_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.reserve_data(bytes.len())?;
        self.data.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    pub fn start_list(&mut self) -> Result<()> {
        self.push_bytes(&[LIST])
    }

    #[inline]
    pub fn end_list(&mut self) -> Result<()> {
        self.push_bytes(&[END])
    }

    #[inline]
    pub fn write_null(&mut self) -> Result<()> {
        self.push_bytes(&[NULL])
    }

    pub fn write_value(&mut self, value: Value) -> Result<()> {
        self.push_details(value.details)?;
        self.push_bytes(value.key)
    }

    pub fn write_list(&mut self, parts: &mut dyn Iterator<Item = Value>) -> Result<()> {
        self.start_list()?;
        for part in parts {
            self.write_value(part)?;
        }
        self.end_list()
    }

    /// Writes a `text`, `bytea` or `json`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_string(BYTES, bytes)
    }

    /// Writes an integer that is given in big-endian order.
    #[inline(always)]
    pub fn write_integer<const WIDTH: usize>(&mut self, bytes: [u8; WIDTH]) -> Result<()> {
        self.write_fixed(WIDTH as u8, bytes)
    }

    #[inline(always)]
    pub(super) fn write_fixed<const WIDTH: usize>(
        &mut self,
        marker: u8,
        mut bytes: [u8; WIDTH],
    ) -> Result<()> {
        bytes[0] ^= 0x80;
        self.reserve_data(1 + WIDTH)?;
        self.data.push(marker);
        self.data.extend_from_slice(&bytes);
        Ok(())
    }

    /// Like [`Self::write_fixed`], for each of `values`.
    #[inline(always)]
    pub(super) fn write_all_fixed<T: Copy, const WIDTH: usize>(
        &mut self,
        marker: u8,
        values: &[T],
        convert: impl Fn(T) -> [u8; WIDTH],
    ) -> Result<()> {
        let length = values.len() * (1 + WIDTH);
        self.reserve_data(length)?;
        for (slot, &value) in self.data.spare_capacity_mut()[..length].chunks_exact_mut(1 + WIDTH).zip(values)
        {
            let mut bytes = convert(value);
            bytes[0] ^= 0x80;
            slot[0].write(marker);
            slot[1..].write_copy_of_slice(&bytes);
        }
        // SAFETY: the loop initialized the first `length` spare bytes.
        unsafe { self.data.set_len(self.data.len() + length) };
        Ok(())
    }

    /// Like [`Self::write_bytes`], for the string of an inline `view`.
    #[inline(always)]
    pub(super) fn write_inline_view(&mut self, view: u128) -> Result<()> {
        let (length, content) = (view as u32 as usize, view >> 32);
        if find_byte_below(content, ESCAPE + 1) < length
            || self.data.capacity() - self.data.len() < size_of::<u128>()
        {
            return self.write_bytes(&content.to_le_bytes()[..length]);
        }
        // The padding of the view ends the string.
        let end = self.data.len() + length + 2;
        self.data.extend_from_slice(&(content << 8 | u128::from(BYTES)).to_le_bytes());
        self.data.truncate(end);
        Ok(())
    }

    pub(super) fn write_string(&mut self, marker: u8, bytes: &[u8]) -> Result<()> {
        self.push_bytes(&[marker])?;
        self.append_bytes(bytes)?;
        self.end_bytes()
    }

    /// Starts a value like that of [`Self::write_bytes`], whose content [`Self::append_bytes`] then writes in parts.
    pub(crate) fn start_bytes(&mut self) -> Result<()> {
        self.push_bytes(&[BYTES])
    }

    pub(crate) fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let escape_count = match bytes.iter().fold(u8::MAX, |min, &byte| min.min(byte)) {
            ..=ESCAPE => bytes.iter().filter(|&&byte| byte <= ESCAPE).count(),
            _ => 0,
        };
        // Without room for the end marker, that byte could double the buffer.
        self.reserve_data(bytes.len() + escape_count + 1)?;
        match escape_count {
            0 => self.data.extend_from_slice(bytes),
            _ => bytes.iter().for_each(|&byte| match byte {
                ..=ESCAPE => self.data.extend_from_slice(&[ESCAPE, byte + 1]),
                _ => self.data.push(byte),
            }),
        }
        Ok(())
    }

    pub(crate) fn end_bytes(&mut self) -> Result<()> {
        self.push_bytes(&[END])
    }

    pub(super) fn write_detail(&mut self, detail: &[u8]) -> Result<()> {
        self.push_details(&[detail.len().min(u8::MAX.into()) as u8])?;
        if detail.len() >= u8::MAX.into() {
            self.push_details(&(detail.len() as u32).to_le_bytes())?;
        }
        self.push_details(detail)
    }

    fn push_details(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.len() > self.details.capacity() - self.details.len() {
            self.grow_buffer(bytes.len(), true)?;
        }
        self.details.extend_from_slice(bytes);
        Ok(())
    }

    /// Ends the value of a row, which is NULL unless a list was written.
    #[inline(always)]
    pub fn finish_value(&mut self) -> Result<()> {
        self.reserve_data(self.details.len() + MAX_LENGTH_BYTES)?;
        if self.data.get(self.value_start) != Some(&LIST) {
            self.data.truncate(self.value_start);
        } else if self.details.is_empty() {
            write_details(&mut self.data, &[]);
        } else {
            write_details(&mut self.data, &self.details);
            self.details.clear();
        }
        self.views.push((self.data.len() - self.value_start) as u128);
        self.value_start = self.data.len();
        Ok(())
    }

    pub fn finish_array(mut self, data_type: &DataType) -> ArrayRef {
        let mut start = 0;
        for view in &mut self.views {
            *view = build_view(&self.data[start..], *view as usize, 0, start);
            start += *view as u32 as usize;
        }
        self.data.shrink_to_fit();
        let nulls =
            self.views.contains(&0).then(|| NullBuffer::from_iter(self.views.iter().map(|&view| view != 0)));
        // SAFETY: `build_view` built each view from its range of buffer 0, and `nulls` has a bit for each.
        let values = unsafe {
            BinaryViewArray::new_unchecked(self.views.into(), [Buffer::from_vec(self.data)], nulls)
        };
        wrap_tagged_array(values, data_type)
    }
}
