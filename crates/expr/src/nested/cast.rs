//! Casts from and to nested types. Their parts are converted by the kernels of ordinary casts.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use plimsoll_page::unwrap_tagged_array;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};

use super::text_input::parse_value;
use super::{ElementEncoder, Value, ValueWriter, decode_in_budget};
use crate::evaluator::{Input, Node};
use crate::operand::{Call, Kernel};
use crate::text_writer::{TextBudget, TextWriter};
use crate::{Binder, SqlType, Zone};

/// The parts of all fields that are converted at once.
const CHUNK_PART_COUNT: usize = 1024;

/// Like [`crate::kernels::cast::build_kernel`], with the settings of `session`.
pub(crate) fn build_kernel(
    source: &DataType,
    target: &DataType,
    session: &Binder,
) -> Result<(Kernel, DataType)> {
    let (source_type, target_type) = (SqlType::from_arrow(source)?, SqlType::from_arrow(target)?);
    let kernel: Kernel = match (&source_type, &target_type) {
        (_, SqlType::Text) => {
            let time_zone = Zone::parse(session.time_zone)?;
            Box::new(move |call| format_values(call, &source_type, time_zone))
        }
        (SqlType::Text, _) if let Some(parsed_type) = get_parsed_type(&target_type) => {
            if parsed_type != target_type {
                return build_kernel(&parsed_type.get_physical_type(), target, session);
            }
            Box::new(move |call| parse_values(call, &parsed_type))
        }
        _ if let Some(pairs) = source_type.pair_parts(&target_type) => {
            let compile = |(source, target): (&SqlType, &SqlType)| {
                let input_types = &[source.get_physical_type()];
                let cast =
                    Binder { input_types, ..*session }.cast(Expr::Column(0), &target.get_physical_type())?;
                Ok((input_types[0].clone(), Node::compile(&cast, input_types)?))
            };
            let casts = pairs.map(compile).collect::<Result<Vec<_>>>()?;
            let is_map = matches!(source_type, SqlType::Map(_));
            Box::new(move |call| convert_parts(call, &casts, is_map))
        }
        _ => bail!(CannotCoerce, "cannot cast type {} to {}", source_type.get_name(), target_type.get_name()),
    };
    Ok((kernel, source.clone()))
}

/// Returns `sql_type` with leaves of text, unless it has a map.
fn get_parsed_type(sql_type: &SqlType) -> Option<SqlType> {
    match sql_type {
        SqlType::Map(_) => None,
        SqlType::Array(_) | SqlType::Struct(_) => {
            Some(sql_type.replace_parts(
                sql_type.list_parts().into_iter().map(get_parsed_type).collect::<Option<_>>()?,
            ))
        }
        _ => Some(SqlType::Text),
    }
}

fn format_values(call: &Call, sql_type: &SqlType, time_zone: Zone) -> Result<ArrayRef> {
    let mut output = TextWriter::new(call.row_count, call.budget);
    for bytes in &unwrap_tagged_array(&call.arguments[0].array) {
        if let Some(bytes) = bytes {
            output.push_nested(time_zone, &mut |formatter| {
                formatter.write_text(Value::from_bytes(bytes), sql_type)
            })?;
        }
        output.finish_value();
    }
    output.finish(call.combine_nulls(), call.data_type)
}

fn parse_values(call: &Call, sql_type: &SqlType) -> Result<ArrayRef> {
    call.budget.build_nested_array(call.row_count, call.data_type, &mut |output| {
        call.arguments[0].array.as_string_view().iter().try_for_each(|text| {
            text.map_or(Ok(()), |text| parse_value(text, sql_type, output))?;
            output.finish_value()
        })
    })
}

/// `casts` has the source type and the cast of an array's elements, of each field of a struct, or of a map's keys and values.
fn convert_parts(call: &Call, casts: &[(DataType, Node)], is_map: bool) -> Result<ArrayRef> {
    let array = unwrap_tagged_array(&call.arguments[0].array);
    let create_stream = |(index, cast)| {
        let parts = array.iter().flatten().flat_map(|bytes| Value::from_bytes(bytes).iterate_parts());
        let parts: Box<dyn Iterator<Item = Value>> =
            if is_map { Box::new(parts.flat_map(Value::iterate_parts)) } else { Box::new(parts) };
        PartStream {
            parts: Box::new(parts.skip(index).step_by(casts.len())),
            cast,
            chunk_length: CHUNK_PART_COUNT.div_ceil(casts.len()),
            chunk: None,
        }
    };
    let mut streams = Vec::from_iter(casts.iter().enumerate().map(create_stream));
    call.budget.build_nested_array(call.row_count, call.data_type, &mut |output| {
        let mut write_list = |list: Value, output: &mut ValueWriter| {
            output.start_list()?;
            for (_, index) in list.iterate_parts().zip((0..casts.len()).cycle()) {
                streams[index].write_next(output, call.budget)?;
            }
            output.end_list()
        };
        for value in array.iter().map(|bytes| bytes.map(Value::from_bytes)) {
            match value {
                None => {}
                Some(map) if is_map => {
                    output.start_list()?;
                    map.iterate_parts().try_for_each(|entry| write_list(entry, output))?;
                    output.end_list()?;
                }
                Some(list) => write_list(list, output)?,
            }
            output.finish_value()?;
        }
        Ok(())
    })
}

struct PartStream<'a> {
    parts: Box<dyn Iterator<Item = Value<'a>> + 'a>,
    cast: &'a (DataType, Node),
    chunk_length: usize,
    /// Converted parts, and those of them that are not yet written.
    chunk: Option<(ElementEncoder, std::ops::Range<usize>)>,
}

impl PartStream<'_> {
    fn write_next(&mut self, output: &mut ValueWriter, budget: &TextBudget) -> Result<()> {
        loop {
            if let Some((encoder, rows)) = &mut self.chunk
                && let Some(row) = rows.next()
            {
                return encoder.write_row(row, output);
            }
            let parts = Vec::from_iter(self.parts.by_ref().take(self.chunk_length));
            assert!(!parts.is_empty(), "each part is read once");
            // The stream has also skipped the parts of all other fields.
            report_steps(4 * CHUNK_PART_COUNT)?;
            let columns = &[decode_in_budget(&parts, &self.cast.0, budget)?];
            let converted = self
                .cast
                .1
                .evaluate(&Input { columns, row_count: parts.len(), budget })?
                .into_array(parts.len())?;
            self.chunk = Some((ElementEncoder::new(&converted), 0..converted.len()));
        }
    }
}
