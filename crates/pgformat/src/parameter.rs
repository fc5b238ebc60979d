//! Statement parameters, decoded to the text that a SQL literal would have.

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use plimsoll_expr::{MICROSECONDS_PER_DAY, Zone, format, parse_array};
use plimsoll_protocol::{Result, bail, error};
use postgres_types::{Kind, Type};

use crate::column::{Column, cast_values, quote_tail};
use crate::numeric::{NON_FINITE_SIGNS, NUMERIC_NEGATIVE, write_numeric_text};
use crate::types::get_array_type;
use crate::{POSTGRES_EPOCH_DAYS, ValueFormat, get_postgres_type};

/// A binary `numeric` omits its leading and trailing zeros. The type has this many digits on each side of the point.
pub(crate) const MAX_IMPLIED_ZEROS: i32 = 2000;

/// The limit on the text of all parameters of a statement, which can be far longer than their request.
const MAX_TEXT_BYTES: usize = 16 << 20;

/// Bounds the text of an Arrow list, whose NULL elements take no bytes in a request.
const MAX_LIST_LENGTH: usize = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parameter {
    /// `Type::UNKNOWN` if the client left the type to the server.
    pub value_type: Type,
    /// `None` for NULL.
    pub text: Option<String>,
}

impl Parameter {
    pub fn decode(value_type: Type, format: ValueFormat, content: Option<&[u8]>) -> Result<Self> {
        let decode_content = |content: &[u8]| {
            let text = match format {
                ValueFormat::Text => Some(content.to_vec()),
                ValueFormat::Binary => {
                    check_array_header(&value_type, content)?;
                    check_text_bytes(count_implied_bytes(&value_type, content))?;
                    convert_binary_to_text(&value_type, content)
                }
            };
            let text =
                text.ok_or_else(|| error!(InvalidBinary, "invalid binary parameter of type {value_type}"))?;
            String::from_utf8(text).map_err(|_| error!(InvalidEncoding, "the value is not valid UTF-8"))
        };
        Ok(Self { text: content.map(decode_content).transpose()?, value_type })
    }

    /// Returns a NULL of each type, with which a statement can be described.
    pub fn build_nulls(types: &[Type]) -> Vec<Self> {
        types.iter().cloned().map(|value_type| Self { value_type, text: None }).collect()
    }

    /// Converts the first value of each of `arrays`. They may all refer to the same bytes.
    pub fn from_arrays(arrays: &[ArrayRef]) -> Result<Vec<Self>> {
        let mut total_bytes = 0;
        let convert_array = |array: &ArrayRef| {
            let parameter = Self::from_array(array)?;
            total_bytes += parameter.text.as_ref().map_or(0, String::len);
            check_text_bytes(total_bytes).map(|()| parameter)
        };
        arrays.iter().map(convert_array).collect()
    }

    /// Converts the first value of `array`.
    pub fn from_array(array: &dyn Array) -> Result<Self> {
        let list = convert_to_list(array)?;
        let array = list.as_ref().map_or(array, |list| list);
        let values = list.as_ref().map_or(array, |list| list.values());
        check_scalar_values(values)?;
        check_text_bytes(count_string_bytes(values)?)?;
        let (column, mut text) = (Column::new(array, Zone::UTC)?, Vec::new());
        let content = (!column.is_null(0)).then(|| column.write_text(&mut text, 0)).map(|()| &text[..]);
        let value_type =
            if values.data_type().is_null() { Type::UNKNOWN } else { get_parameter_type(array.data_type()) };
        Self::decode(value_type, ValueFormat::Text, content)
    }

    /// Parses the parameter as a one-dimensional array. A NULL array has no elements.
    pub fn list_elements(&self) -> Result<Option<Vec<Self>>> {
        let Some(text) = &self.text else { return Ok(None) };
        let value_type = match self.value_type.kind() {
            Kind::Array(element_type) => element_type.clone(),
            _ => Type::UNKNOWN,
        };
        let elements = parse_array(text)?.into_iter();
        Ok(Some(elements.map(|text| Self { value_type: value_type.clone(), text }).collect()))
    }
}

fn check_text_bytes(byte_count: usize) -> Result<()> {
    if byte_count > MAX_TEXT_BYTES {
        bail!(LimitExceeded, "values expand to {byte_count} bytes of text; the limit is {MAX_TEXT_BYTES}");
    }
    Ok(())
}

/// Counts a string once for each view or dictionary key that refers to it.
fn count_string_bytes(array: &dyn Array) -> Result<usize> {
    let Ok(lengths) = length(array) else { return Ok(0) };
    let lengths = cast(&lengths, &DataType::Int64)?;
    Ok(lengths.as_primitive::<Int64Type>().iter().flatten().sum::<i64>() as usize)
}

/// Returns the zeros that the text of a binary `numeric`, or of an array of them, has beyond the digits in `content`.
pub fn count_implied_bytes(value_type: &Type, mut content: &[u8]) -> usize {
    const ARRAY_HEADER_BYTES: usize = 20;
    match *value_type {
        Type::NUMERIC => {
            let [digit_count, weight, _sign, scale] =
                std::array::from_fn(|_| take_i16(&mut content).map_or(0, |word| word.max(0) as usize));
            // A value with more is refused before it is expanded.
            (4 * weight + scale).saturating_sub(4 * digit_count).min(2 * MAX_IMPLIED_ZEROS as usize)
        }
        Type::NUMERIC_ARRAY => {
            let mut content = content.get(ARRAY_HEADER_BYTES..).unwrap_or_default();
            let elements = std::iter::from_fn(|| {
                let length = take_i32(&mut content)?.max(0);
                content.split_off(..length as usize)
            });
            elements.map(|element| count_implied_bytes(&Type::NUMERIC, element)).sum()
        }
        _ => 0,
    }
}

/// Only a parameter can be a `Decimal256`, which a [`Column`] has only as text.
fn get_parameter_type(data_type: &DataType) -> Type {
    match data_type {
        DataType::Decimal256(..) => Type::NUMERIC,
        DataType::Dictionary(_, values) => get_parameter_type(values),
        DataType::List(element) => get_array_type(&get_parameter_type(element.data_type())),
        _ => get_postgres_type(data_type),
    }
}

/// Returns the first value of `array` as a `List`, if it is a list of any layout.
fn convert_to_list(array: &dyn Array) -> Result<Option<ListArray>> {
    let (field, elements) = match array.data_type() {
        DataType::List(field) => (field, array.as_list::<i32>().value(0)),
        DataType::LargeList(field) => (field, array.as_list::<i64>().value(0)),
        DataType::ListView(field) => (field, array.as_list_view::<i32>().value(0)),
        DataType::LargeListView(field) => (field, array.as_list_view::<i64>().value(0)),
        DataType::FixedSizeList(field, _) => (field, array.as_fixed_size_list().value(0)),
        _ => return Ok(None),
    };
    if elements.len() > MAX_LIST_LENGTH {
        bail!(
            LimitExceeded,
            "a list parameter has {} elements; the limit is {MAX_LIST_LENGTH}",
            elements.len()
        );
    }
    let field = field.as_ref().clone().with_nullable(true).into();
    let (offsets, nulls) = (OffsetBuffer::from_lengths([elements.len()]), array.slice(0, 1).logical_nulls());
    Ok(Some(ListArray::try_new(field, offsets, elements, nulls)?))
}

/// Fails for values that no SQL literal has: nested ones, and times that are not whole microseconds.
fn check_scalar_values(array: &dyn Array) -> Result<()> {
    use DataType::{Dictionary, Duration, Interval, Time64, Timestamp};
    use TimeUnit::Nanosecond;
    let nanoseconds = match array.data_type() {
        Dictionary(..) if array.as_any_dictionary().values().len() <= MAX_LIST_LENGTH => {
            return check_scalar_values(array.as_any_dictionary().values());
        }
        Time64(Nanosecond) | Timestamp(Nanosecond, _) | Duration(Nanosecond) => {
            cast_values::<Int64Type>(array)?
        }
        Interval(IntervalUnit::MonthDayNano) => {
            let intervals = array.as_primitive::<IntervalMonthDayNanoType>().values();
            intervals.iter().map(|interval| interval.nanoseconds).collect()
        }
        other if other.is_nested() || matches!(other, Dictionary(..) | DataType::RunEndEncoded(..)) => {
            bail!(Unsupported, "a parameter of type {other} is not supported")
        }
        _ => return Ok(()),
    };
    if nanoseconds.iter().enumerate().any(|(index, count)| array.is_valid(index) && count % 1_000 != 0) {
        bail!(
            DatetimeOverflow,
            "a parameter of type {} is not a whole number of microseconds",
            array.data_type()
        );
    }
    Ok(())
}

fn take_bytes<const N: usize>(content: &mut &[u8]) -> Option<[u8; N]> {
    content.split_off(..N)?.try_into().ok()
}

fn take_i16(content: &mut &[u8]) -> Option<i16> {
    take_bytes(content).map(i16::from_be_bytes)
}

fn take_i32(content: &mut &[u8]) -> Option<i32> {
    take_bytes(content).map(i32::from_be_bytes)
}

fn take_i64(content: &mut &[u8]) -> Option<i64> {
    take_bytes(content).map(i64::from_be_bytes)
}

fn convert_binary_to_text(value_type: &Type, mut content: &[u8]) -> Option<Vec<u8>> {
    let (mut text, content) = (Vec::new(), &mut content);
    let output = &mut text;
    match *value_type {
        // The conversion of this text refuses it by name.
        Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ if let Some(name) = find_infinity(content) => {
            return Some(name.into());
        }
        Type::BOOL => output.extend(if take_bytes(content)? == [0] { "false" } else { "true" }.bytes()),
        Type::INT2 => format::write_integer(output, take_i16(content)?.into()),
        Type::INT4 => format::write_integer(output, take_i32(content)?.into()),
        Type::OID | Type::REGCLASS | Type::REGTYPE | Type::REGNAMESPACE => {
            format::write_integer(output, u32::from_be_bytes(take_bytes(content)?).into())
        }
        Type::INT8 => format::write_integer(output, take_i64(content)?),
        Type::FLOAT4 => format::write_real(output, f32::from_be_bytes(take_bytes(content)?)),
        Type::FLOAT8 => format::write_double(output, f64::from_be_bytes(take_bytes(content)?)),
        Type::NUMERIC => convert_numeric(output, content)?,
        Type::DATE => format::write_date(output, i64::from(take_i32(content)?) + POSTGRES_EPOCH_DAYS),
        Type::TIME => format::write_time(output, take_i64(content)?.try_into().ok()?),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let microseconds = take_i64(content)?.checked_add(POSTGRES_EPOCH_DAYS * MICROSECONDS_PER_DAY)?;
            let time_zone = (*value_type == Type::TIMESTAMPTZ).then_some(Zone::UTC);
            format::write_timestamp(output, microseconds, time_zone);
        }
        Type::INTERVAL => {
            let (microseconds, days, months) = (take_i64(content)?, take_i32(content)?, take_i32(content)?);
            format::write_interval(output, months, days, microseconds);
        }
        Type::BYTEA => format::write_bytea(output, std::mem::take(content)),
        Type::JSONB => {
            output.extend_from_slice(std::mem::take(content).strip_prefix(&[crate::column::JSONB_VERSION])?)
        }
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::JSON | Type::NAME | Type::CHAR | Type::UNKNOWN => {
            output.extend_from_slice(std::mem::take(content))
        }
        _ => match value_type.kind() {
            Kind::Array(element_type) => convert_array(output, element_type, content)?,
            _ => return None,
        },
    }
    content.is_empty().then_some(text)
}

/// PostgreSQL's infinite dates and timestamps are the extremes of their integers.
fn find_infinity(content: &[u8]) -> Option<&'static str> {
    match content {
        [0x7f, 0xff, 0xff, 0xff] | [0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff] => Some("infinity"),
        [0x80, 0, 0, 0] | [0x80, 0, 0, 0, 0, 0, 0, 0] => Some("-infinity"),
        _ => None,
    }
}

fn convert_numeric(output: &mut Vec<u8>, content: &mut &[u8]) -> Option<()> {
    let (digit_count, weight) = (take_i16(content)?, i32::from(take_i16(content)?));
    let (sign, scale) = (take_i16(content)? as u16, i32::from(take_i16(content)?));
    let digits = (0..digit_count).map(|_| take_i16(content).filter(|digit| (0..10_000).contains(digit)));
    let digits = digits.collect::<Option<Vec<_>>>()?;
    if let Some((_, value)) = NON_FINITE_SIGNS.iter().find(|(other, _)| *other == sign) {
        write_numeric_text(output, value);
        return Some(());
    }
    let max_length = MAX_IMPLIED_ZEROS + 4 * digits.len() as i32;
    if sign & !NUMERIC_NEGATIVE != 0 || weight * 4 > max_length || !(0..=max_length).contains(&scale) {
        return None;
    }
    let get_digit = |exponent: i32| {
        usize::try_from(weight - exponent)
            .ok()
            .and_then(|index| digits.get(index))
            .map_or(0, |&digit| digit as u64)
    };
    output.extend((sign == NUMERIC_NEGATIVE).then_some(b'-'));
    for exponent in (0..=weight.max(0)).rev() {
        format::write_padded(output, get_digit(exponent), if exponent < weight { 4 } else { 1 });
    }
    output.extend((scale > 0).then_some(b'.'));
    let end = output.len() + scale as usize;
    (1..=scale / 4 + 1).for_each(|position| format::write_padded(output, get_digit(-position), 4));
    output.truncate(end);
    Some(())
}

/// Fails for a binary array whose elements would get another value or index than its sender's.
fn check_array_header(value_type: &Type, mut content: &[u8]) -> Result<()> {
    let Kind::Array(expected_type) = value_type.kind() else { return Ok(()) };
    let [dimension_count, _flags, element_oid, _element_count, lower_bound] =
        std::array::from_fn(|_| take_i32(&mut content));
    let (Some(dimension_count @ 1..), Some(element_oid), Some(lower_bound)) =
        (dimension_count, element_oid, lower_bound)
    else {
        return Ok(());
    };
    let is_text =
        |oid| [Type::TEXT, Type::VARCHAR, Type::BPCHAR, Type::NAME].iter().any(|it| it.oid() == oid);
    let element_oid = element_oid as u32;
    if element_oid != expected_type.oid() && !(is_text(element_oid) && is_text(expected_type.oid())) {
        let name = Type::from_oid(element_oid).map_or(element_oid.to_string(), |it| it.to_string());
        bail!(TypeMismatch, "a binary array has elements of type {name} instead of {expected_type}");
    }
    if dimension_count > 1 {
        bail!(Unsupported, "a binary array has {dimension_count} dimensions; only one is supported");
    }
    if lower_bound != 1 {
        bail!(Unsupported, "a binary array has the lower bound {lower_bound}; only 1 is supported");
    }
    Ok(())
}

fn convert_array(output: &mut Vec<u8>, element_type: &Type, content: &mut &[u8]) -> Option<()> {
    let (dimension_count, _flags, _element_oid) =
        (take_i32(content)?, take_i32(content)?, take_i32(content)?);
    let (element_count, _lower_bound) = match dimension_count {
        0 => (0, 1),
        1 => (take_i32(content)?, take_i32(content)?),
        _ => return None,
    };
    output.push(b'{');
    for index in 0..element_count {
        output.extend((index > 0).then_some(b','));
        let Ok(length) = usize::try_from(take_i32(content)?) else {
            output.extend_from_slice(b"NULL");
            continue;
        };
        let start = output.len();
        output.extend(convert_binary_to_text(element_type, content.split_off(..length)?)?);
        quote_tail(output, start, b'"', b'\\');
    }
    output.push(b'}');
    Some(())
}
