//! The variable-length integers of Thrift, Snappy and Parquet's encodings.

/// Consumes an unsigned LEB128 integer. Returns `None` if it is truncated or longer than 10 bytes.
#[inline]
pub fn read_unsigned(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Consumes a zigzag-encoded integer.
pub fn read_signed(input: &mut &[u8]) -> Option<i64> {
    read_unsigned(input).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}
