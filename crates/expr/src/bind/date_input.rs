//! The input of dates and times that depends on the session: `today`, `now`, and the order of `01/02/03`.

use arrow::datatypes::DataType::{self, *};
use plimsoll_protocol::expr::{ColumnReference, Expr, Scalar, is_nested_type};
use plimsoll_protocol::{Result, bail};

use super::{Binder, build_named_call, build_text_literal};
use crate::SqlType;
use crate::projection::evaluate_constant;
use crate::types::build_timestamptz_type;
use crate::values::datetime_input::FieldOrder;
use crate::values::zone::Zone;

const RELATIVE_DAYS: [(&str, i128); 3] = [("yesterday", -1), ("today", 0), ("tomorrow", 1)];

/// A view is planned for each reader, so its quoted dates always have the default field order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum LiteralSource {
    #[default]
    Statement,
    StoredView,
    /// A date that the session's order would read differently is refused.
    NewView,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DateInput {
    pub field_order: FieldOrder,
    pub literal_source: LiteralSource,
    /// The zone of a quoted `timestamptz` that names none, if it is not the session's.
    pub literal_zone: Option<Zone>,
    /// The value of `now()`. Without it, the words for relative times are invalid.
    pub now: Option<i64>,
}

impl SqlType {
    /// Returns whether `data_type` is a date or a time, or a nested type that has one.
    pub fn has_temporal_part(data_type: &DataType) -> bool {
        let is_temporal =
            |part: &Self| matches!(part, Self::Date | Self::Time | Self::Timestamp | Self::TimestampTz);
        Self::from_arrow(data_type).is_ok_and(|sql_type| sql_type.contains_type(is_temporal))
    }
}

impl Binder<'_> {
    /// Returns whether the quoted literal `text` has another value as `target` in the default field order.
    fn depends_on_field_order(&self, text: &str, target: &DataType) -> bool {
        let own_order = self.date_input.field_order;
        if !is_nested_type(target) {
            return matches!(target, Date32 | Timestamp(..)) && own_order.reorder_fields(text) != text;
        }
        let evaluate = |field_order| {
            let binder = Binder { date_input: DateInput { field_order, ..self.date_input }, ..*self };
            binder
                .cast::<usize>(build_text_literal(text), target)
                .and_then(|value| evaluate_constant(&value))
                .ok()
        };
        SqlType::has_temporal_part(target) && evaluate(own_order) != evaluate(FieldOrder::default())
    }

    /// Returns a constant expression for the quoted literal `text` as `target`.
    pub(super) fn cast_quoted_literal<C: ColumnReference>(
        &self,
        text: &str,
        target: &DataType,
    ) -> Result<Expr<C>> {
        let DateInput { field_order, literal_source, literal_zone, .. } = self.date_input;
        if literal_source == LiteralSource::NewView && self.depends_on_field_order(text, target) {
            bail!(Unsupported, "the date '{text}' in a view needs DateStyle MDY; write it as YYYY-MM-DD");
        }
        let field_order =
            if literal_source == LiteralSource::Statement { field_order } else { FieldOrder::default() };
        let value = self.resolve_relative_time(text, target)?;
        // `today` is the reader's day, and so starts in the reader's zone.
        let is_absolute = matches!(&value, Expr::Literal(Scalar::Text(resolved), _) if resolved == text);
        let literal_zone = literal_zone.filter(|_| is_absolute).map(Zone::format_name);
        let time_zone = literal_zone.as_deref().unwrap_or(self.time_zone);
        Binder { time_zone, date_input: DateInput { field_order, ..self.date_input }, ..*self }
            .cast(value, target)
    }

    /// Returns an expression for the quoted literal `text`, whose cast to `target` does not depend on the clock.
    fn resolve_relative_time<C: ColumnReference>(&self, text: &str, target: &DataType) -> Result<Expr<C>> {
        let (Some(now), Date32 | Timestamp(..) | Time64(_)) = (self.date_input.now, target) else {
            return Ok(build_text_literal(text));
        };
        let now = Expr::Literal(Scalar::Integer(now.into()), build_timestamptz_type());
        if text.trim_ascii().eq_ignore_ascii_case("now") {
            return Ok(now);
        }
        let mut words = text.split(|character: char| !character.is_ascii_alphabetic());
        let Some((word, day_count)) = words.find_map(|word| {
            let (_, day_count) = RELATIVE_DAYS.iter().find(|(name, _)| name.eq_ignore_ascii_case(word))?;
            Some((word, Expr::Literal(Scalar::Integer(*day_count), Int32)))
        }) else {
            return Ok(build_text_literal(text));
        };
        let date = self.bind_call("+", vec![self.cast(now, &Date32)?, day_count])?;
        let Scalar::Text(date) = evaluate_constant(&self.cast(date, &Utf8View)?)? else {
            unreachable!("the cast of a date that is not NULL is text")
        };
        Ok(build_text_literal(&format!("{date} {}", text.replacen(word, " ", 1))))
    }

    /// Returns `text` with the fields of its date in the order in which a cast reads them.
    pub(super) fn reorder_date<C: ColumnReference>(&self, text: Expr<C>) -> Expr<C> {
        match self.date_input.field_order {
            FieldOrder::MonthFirst => text,
            order => {
                let is_year_first = Expr::Literal(Scalar::Boolean(order == FieldOrder::YearFirst), Boolean);
                build_named_call("reorder date", vec![text, is_year_first], Utf8View)
            }
        }
    }
}
