//! The operations on arrays, structs and maps.

use arrow::datatypes::DataType::{self, Boolean, Int32, Int64, Utf8, Utf8View};
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar, is_nested_type};
use plimsoll_protocol::{Result, bail, error};

use super::{Binder, build_named_call, build_text_literal};
use crate::nested::{MAX_DEPTH, MAX_LEAF_COUNT};
use crate::{SqlType, get_type_name, is_number};

/// Each level of `ROW(r, r)` doubles a type.
const MAX_TYPE_BYTES: usize = 256 << 10;

/// The functions that SQL can call, and then the constructs that it writes in other ways.
pub(super) const NESTED_NAMES: &[&str] = &[
    "array_append",
    "array_cat",
    "array_contains",
    "array_dims",
    "array_distinct",
    "array_join",
    "array_length",
    "array_lower",
    "array_ndims",
    "array_position",
    "array_positions",
    "array_prepend",
    "array_remove",
    "array_replace",
    "array_reverse",
    "array_sort",
    "array_to_string",
    "array_upper",
    "cardinality",
    "element_at",
    "map_from_arrays",
    "map_entries",
    "map_keys",
    "map_values",
    "split",
    "string_to_array",
    "trim_array",
    "all elements",
    "any element",
    "build array",
    "build row",
    "get field",
    "list elements",
    "slice array",
    "subscript of",
];

fn build_integer<C: ColumnReference>(value: usize) -> Expr<C> {
    Expr::Literal(Scalar::Integer(value as i128), Int32)
}

fn build_array_type(element_type: &SqlType) -> DataType {
    SqlType::Array(element_type.clone().into()).get_physical_type()
}

fn build_part<C: ColumnReference>(list: Expr<C>, position: Expr<C>, part_type: &SqlType) -> Expr<C> {
    build_named_call("get_part", vec![list, position], part_type.get_physical_type())
}

fn build_field<C: ColumnReference>(record: Expr<C>, position: usize, field_type: &SqlType) -> Expr<C> {
    build_named_call("get_field", vec![record, build_integer(position)], field_type.get_physical_type())
}

fn count_parts<C: ColumnReference>(list: Expr<C>) -> Expr<C> {
    build_named_call("count_parts", vec![list], Int32)
}

fn measure_depth(sql_type: &SqlType) -> usize {
    sql_type.list_parts().into_iter().map(|part| 1 + measure_depth(part)).max().unwrap_or(0)
}

fn count_leaves(sql_type: &SqlType) -> usize {
    sql_type.list_parts().into_iter().map(count_leaves).sum::<usize>().max(1)
}

/// Refuses a type that a scan could not read from a stored table.
fn check_type_limits(sql_type: &SqlType) -> Result<()> {
    if measure_depth(sql_type) > MAX_DEPTH {
        bail!(LimitExceeded, "arrays and rows are nested more deeply than the limit of {MAX_DEPTH} levels");
    }
    if count_leaves(sql_type) > MAX_LEAF_COUNT {
        bail!(LimitExceeded, "a row or map has more nested fields than the limit of {MAX_LEAF_COUNT}");
    }
    Ok(())
}

fn build_list<C: ColumnReference>(parts: Vec<Expr<C>>, list_type: SqlType) -> Result<Expr<C>> {
    check_type_limits(&list_type)?;
    let data_type = list_type.get_physical_type();
    if data_type.size() > MAX_TYPE_BYTES {
        bail!(LimitExceeded, "the description of a row's type exceeds the limit of {MAX_TYPE_BYTES} bytes");
    }
    Ok(build_named_call("build_list", parts, data_type))
}

/// Returns the index of the field that has `name` or, if none does, that name in another letter case.
fn find_field(fields: &[(String, SqlType)], name: &str) -> Result<usize> {
    let has_exact_name = fields.iter().any(|(other, _)| other == name);
    let is_match = |other: &str| {
        other == name
            || !has_exact_name && (other.to_lowercase() == name || other.to_ascii_lowercase() == name)
    };
    let mut indexes = (0..fields.len()).filter(|&index| is_match(&fields[index].0));
    match (indexes.next(), indexes.next()) {
        (Some(index), None) => Ok(index),
        (Some(_), _) => bail!(AmbiguousColumn, "field name \"{name}\" is ambiguous"),
        _ => {
            let names = Vec::from_iter(fields.iter().map(|(name, _)| name.as_str()));
            bail!(UndefinedColumn, "field \"{name}\" does not exist in a record of ({})", names.join(", "))
        }
    }
}

impl Binder<'_> {
    pub(super) fn is_nested_call<C: ColumnReference>(&self, name: &str, arguments: &[Expr<C>]) -> bool {
        NESTED_NAMES.contains(&name)
            || matches!(name, "||" | "@>" | "<@" | "&&" | "is null" | "is not null" | "contains")
                && arguments.iter().any(|argument| is_nested_type(&argument.get_type(self.input_types)))
    }

    fn get_sql_type<C: ColumnReference>(&self, expr: &Expr<C>) -> Result<SqlType> {
        SqlType::from_arrow(&self.get_known_type(expr)?)
    }

    pub(super) fn bind_nested_call<C: ColumnReference>(
        &self,
        name: &str,
        arguments: Vec<Expr<C>>,
    ) -> Result<Expr<C>> {
        use SqlType::{Array, Map, Struct, Unknown};
        let types =
            arguments.iter().map(|argument| self.get_sql_type(argument)).collect::<Result<Vec<_>>>()?;
        let get = |index: usize| arguments[index].clone();
        let build_same_type = |name, arrays: Vec<Expr<C>>| {
            let data_type = arrays[0].get_type(self.input_types);
            build_named_call(name, arrays, data_type)
        };
        Ok(match (name, &types[..]) {
            ("build array", _) => self.bind_array(arguments)?,
            // Takes the name and the value of each field.
            ("build row", _) => {
                let bind_field = |[name, value]: &[Expr<C>; 2]| {
                    let Expr::Literal(Scalar::Text(name), _) = name else {
                        bail!(Syntax, "a field's name must be a literal")
                    };
                    let value = self
                        .cast(value.clone(), &self.find_common_type(std::slice::from_ref(value), "ROW")?)?;
                    Ok(((name.clone(), self.get_sql_type(&value)?), value))
                };
                let (fields, values): (Vec<_>, _) =
                    arguments.as_chunks().0.iter().map(bind_field).collect::<Result<_>>()?;
                build_list(values, Struct(fields.into()))?
            }
            ("get field" | "subscript of", [Struct(fields), _])
                if let Expr::Literal(Scalar::Text(name), _) = &arguments[1] =>
            {
                let index = find_field(fields, name)?;
                build_field(get(0), index + 1, &fields[index].1)
            }
            ("get field", [other, _]) => {
                bail!(
                    WrongObjectType,
                    "field notation applied to type {}, which is not a composite type",
                    other.get_name()
                )
            }
            ("is null" | "is not null", [value_type]) => {
                let function = if name == "is null" { Function::IsNull } else { Function::IsNotNull };
                let test = |value| Expr::build_call(function.clone(), vec![value], Boolean);
                let fields = if let Struct(fields) = value_type { &fields[..] } else { &[] };
                let tests = fields
                    .iter()
                    .zip(1..)
                    .map(|(field, position)| test(build_field(get(0), position, &field.1)));
                match Vec::from_iter(tests) {
                    tests if tests.len() > 1 => Expr::build_call(Function::And, tests, Boolean),
                    mut tests => tests.pop().unwrap_or_else(|| test(get(0))),
                }
            }
            ("subscript of", [array_type @ Array(_), _, ..]) => {
                self.bind_array_subscripts(get(0), array_type, &arguments[1..])?
            }
            ("subscript of", [_, _, _, ..]) => {
                let part = self.bind_call(name, arguments[..2].to_vec())?;
                self.bind_call(name, [&[part], &arguments[2..]].concat())?
            }
            ("subscript of", [SqlType::Jsonb, _]) => {
                bail!(Unsupported, "jsonb subscripts are not supported; use the -> operator")
            }
            ("element_at", [Array(element_type), _]) => {
                let position = self.coerce_subscript(get(1))?;
                let end = self.bind_call("+", vec![count_parts(get(0)), build_integer(1)])?;
                let branches = vec![
                    self.bind_call("<", vec![position.clone(), build_integer(0)])?,
                    self.bind_call("+", vec![end, position.clone()])?,
                    position,
                ];
                build_part(get(0), self.bind_call("case", branches)?, element_type)
            }
            ("subscript of" | "element_at", [Map(parts), _]) => {
                let keys = Expr::Literal(Scalar::Null, build_array_type(&parts[0]));
                let key = self.unify_arrays(self.wrap_elements(keys, &arguments[1..])?, "=")?.remove(1);
                let map_type =
                    Map([self.get_sql_type(&key)?.list_parts()[0].clone(), parts[1].clone()].into());
                build_named_call(
                    "find_map_value",
                    vec![self.cast(get(0), &map_type.get_physical_type())?, key],
                    parts[1].get_physical_type(),
                )
            }
            ("slice array", [array_type @ Array(_), _, _, bounds @ ..]) if bounds.len() % 2 == 0 => {
                let mut bounds = (1..arguments.len())
                    .map(|index| self.coerce_subscript(get(index)))
                    .collect::<Result<Vec<_>>>()?;
                if bounds.len() > 2 * array_type.split_dimensions().1 {
                    // The result is empty, or NULL if a bound is.
                    bounds.splice(..0, [build_integer(1), build_integer(0)]);
                }
                build_same_type("slice_array", [vec![get(0)], bounds].concat())
            }
            ("subscript of" | "slice array", [other, ..]) => {
                bail!(
                    TypeMismatch,
                    "cannot subscript type {} because it does not support subscripting",
                    other.get_name()
                )
            }
            ("list elements", [Array(_)]) => self.flatten_array(get(0))?,
            ("list elements" | "map_entries", [map_type])
                if let (Map(_), Some(entry_type)) = (map_type, map_type.get_element_type()) =>
            {
                let bytes = build_named_call("encode_identity", arguments, DataType::BinaryView);
                build_named_call("decode_identity", vec![bytes], build_array_type(&entry_type))
            }
            ("map_keys" | "map_values", [Map(parts)]) => {
                let index = usize::from(name == "map_values");
                build_named_call(
                    "project_parts",
                    vec![get(0), build_integer(index + 1)],
                    build_array_type(&parts[index]),
                )
            }
            ("map_from_arrays", [Array(key_type), Array(value_type)]) => {
                let map_type = Map([(**key_type).clone(), (**value_type).clone()].into());
                check_type_limits(&map_type)?;
                build_named_call("zip_entries", arguments, map_type.get_physical_type())
            }
            // The argument is a parameter whose type is being inferred, and the result does not depend on the element type.
            (
                "cardinality" | "array_length" | "array_upper" | "array_lower" | "array_ndims" | "array_dims"
                | "array_to_string",
                [Unknown, ..],
            ) if matches!(arguments[0], Expr::Column(_)) => {
                let array = Expr::Literal(Scalar::Null, build_array_type(&SqlType::Text));
                self.bind_nested_call(name, [&[array], &arguments[1..]].concat())?
            }
            ("cardinality", [Array(_) | Map(_)]) => count_parts(self.flatten_array(get(0))?),
            ("array_length", [Array(_)]) => count_parts(get(0)),
            ("array_length" | "array_upper" | "array_lower", [Array(_), _]) => {
                let lengths = self.bind_array(self.list_dimension_lengths(get(0))?)?;
                let length = build_part(lengths, self.coerce_subscript(get(1))?, &SqlType::Integer);
                if name == "array_lower" { self.bind_unless_null(length, build_integer(1))? } else { length }
            }
            ("array_ndims" | "array_dims", [Array(_)]) => {
                let lengths = self.list_dimension_lengths(get(0))?;
                let texts = lengths
                    .iter()
                    .flat_map(|length| [build_text_literal("[1:"), length.clone(), build_text_literal("]")]);
                let result = if name == "array_dims" {
                    self.bind_call("concat", texts.collect())?
                } else {
                    build_integer(lengths.len())
                };
                self.bind_unless_null(lengths[0].clone(), result)?
            }
            ("any element" | "all elements", [_, Array(_) | Unknown, _])
                if let Expr::Literal(Scalar::Text(operator), _) = &arguments[2] =>
            {
                self.bind_quantified(get(0), operator, get(1), name == "all elements")?
            }
            ("any element" | "all elements", _) => {
                bail!(WrongObjectType, "op ANY/ALL (array) requires array on right side")
            }
            ("array_contains" | "contains", [Array(_), _]) => {
                self.bind_quantified(get(1), "=", get(0), false)?
            }
            ("@>" | "<@" | "&&", [Array(_) | Unknown, Array(_) | Unknown]) => {
                let container = usize::from(name == "<@");
                let mut arrays = self.unify_arrays(
                    vec![self.flatten_array(get(container))?, self.flatten_array(get(1 - container))?],
                    name,
                )?;
                arrays.push(Expr::Literal(Scalar::Boolean(name != "&&"), Boolean));
                build_named_call("contains_elements", arrays, Boolean)
            }
            ("||", [Array(_), _] | [_, Array(_)])
            | ("array_cat", [Array(_), Array(_) | Unknown] | [Unknown, Array(_)]) => {
                let [left, right] = [0, 1].map(|index| types[index].split_dimensions().1);
                match left == right || types.contains(&Unknown) {
                    true => {
                        build_same_type("concatenate_arrays", self.convert_to_common_array(arguments, "||")?)
                    }
                    false => self.bind_nested_call(
                        if left > right { "array_append" } else { "array_prepend" },
                        arguments,
                    )?,
                }
            }
            ("||", [SqlType::Text | Unknown, _] | [_, SqlType::Text | Unknown]) => {
                self.bind_operator(name, arguments)?
            }
            ("array_append", [Array(_) | Unknown, _]) => {
                build_same_type("concatenate_arrays", self.unify_with_elements(get(0), &arguments[1..])?)
            }
            ("array_prepend", [_, Array(_) | Unknown]) => build_same_type(
                "concatenate_arrays",
                self.unify_with_elements(get(1), &arguments[..1])?.into_iter().rev().collect(),
            ),
            ("array_remove", [Array(_) | Unknown, _]) | ("array_replace", [Array(_) | Unknown, _, _]) => {
                build_same_type("replace_elements", self.unify_with_elements(get(0), &arguments[1..])?)
            }
            ("array_position" | "array_positions", [Array(_) | Unknown, _])
            | ("array_position", [Array(_) | Unknown, _, _]) => {
                let mut operands = self.unify_with_elements(get(0), &arguments[1..2])?;
                operands.push(self.coerce_subscript(arguments.get(2).cloned().unwrap_or(build_integer(1)))?);
                let positions =
                    build_named_call("find_positions", operands, build_array_type(&SqlType::Integer));
                if name == "array_positions" {
                    positions
                } else {
                    build_part(positions, build_integer(1), &SqlType::Integer)
                }
            }
            ("array_reverse" | "array_sort" | "array_distinct", [Array(_)]) => {
                build_same_type(name, arguments)
            }
            ("trim_array", [Array(_), _]) => {
                build_same_type(name, vec![get(0), self.coerce_subscript(get(1))?])
            }
            ("array_to_string" | "array_join", [Array(_), _] | [Array(_), _, _]) => self
                .bind_overload("join_elements", [&[self.flatten_array(get(0))?], &arguments[1..]].concat())?,
            ("split", [_, _]) | ("string_to_array", [_, _] | [_, _, _]) => {
                self.bind_overload(name, arguments)?
            }
            _ => {
                let names = Vec::from_iter(types.iter().map(SqlType::get_name));
                return Err(match name {
                    "||" | "@>" | "<@" | "&&" => error!(
                        UndefinedFunction,
                        "operator does not exist: {}",
                        names.join(&format!(" {name} "))
                    ),
                    _ => error!(
                        UndefinedFunction,
                        "function {}({}) does not exist",
                        name.replace("list elements", "unnest"),
                        names.join(", ")
                    ),
                });
            }
        })
    }

    /// PostgreSQL's array types have any number of dimensions, so a cast of `value` to `target` keeps that of `value`.
    pub fn resolve_cast_target<C: ColumnReference>(
        &self,
        value: &Expr<C>,
        target: DataType,
    ) -> Result<DataType> {
        let target_type @ SqlType::Array(_) = SqlType::from_arrow(&target)? else { return Ok(target) };
        let dimension_count = match value {
            Expr::Literal(Scalar::Text(text), _) => text
                .bytes()
                .filter(|byte| !byte.is_ascii_whitespace())
                .take_while(|&byte| byte == b'{')
                .count(),
            _ => self.get_sql_type(value)?.split_dimensions().1,
        };
        let base_type = target_type.split_dimensions().0.clone();
        Ok(match dimension_count {
            1..=MAX_DEPTH => (0..dimension_count)
                .fold(base_type, |inner, _| SqlType::Array(inner.into()))
                .get_physical_type(),
            _ => target,
        })
    }

    fn bind_array<C: ColumnReference>(&self, elements: Vec<Expr<C>>) -> Result<Expr<C>> {
        if elements.is_empty() {
            bail!(
                IndeterminateType,
                "cannot determine type of empty array: cast it, as in ARRAY[]::integer[]"
            );
        }
        let element_type = self.find_common_type(&elements, "ARRAY")?;
        build_list(
            self.convert_all(elements, &element_type)?,
            SqlType::Array(SqlType::from_arrow(&element_type)?.into()),
        )
    }

    /// The result is NULL unless each dimension has one subscript. Further `subscripts` apply to a struct or map element.
    fn bind_array_subscripts<C: ColumnReference>(
        &self,
        mut value: Expr<C>,
        mut value_type: &SqlType,
        mut subscripts: &[Expr<C>],
    ) -> Result<Expr<C>> {
        while let SqlType::Array(element_type) = value_type
            && let Some(subscript) = subscripts.split_off_first()
        {
            value = build_part(value, self.coerce_subscript(subscript.clone())?, element_type);
            value_type = element_type;
        }
        match (value_type.split_dimensions(), subscripts) {
            ((_, 0), []) => Ok(value),
            ((SqlType::Struct(_) | SqlType::Map(_), 0), _) => {
                self.bind_call("subscript of", [&[value], subscripts].concat())
            }
            ((base_type, _), _) => {
                subscripts
                    .iter()
                    .try_for_each(|subscript| self.coerce_subscript(subscript.clone()).map(drop))?;
                Ok(Expr::Literal(Scalar::Null, base_type.get_physical_type()))
            }
        }
    }

    fn coerce_subscript<C: ColumnReference>(&self, subscript: Expr<C>) -> Result<Expr<C>> {
        match self.get_known_type(&subscript)? {
            data_type if data_type.is_integer() => Ok(subscript),
            data_type if data_type.is_null() || is_number(&data_type) => self.cast(subscript, &Int64),
            other => {
                bail!(TypeMismatch, "array subscript must have type integer, not {}", get_type_name(&other))
            }
        }
    }

    fn bind_unless_null<C: ColumnReference>(&self, tested: Expr<C>, result: Expr<C>) -> Result<Expr<C>> {
        self.bind_call(
            "case",
            vec![
                self.bind_call("is not null", vec![tested])?,
                result,
                Expr::Literal(Scalar::Null, DataType::Null),
            ],
        )
    }

    /// The length of an inner dimension is that of the first element. It is NULL instead of 0.
    fn list_dimension_lengths<C: ColumnReference>(&self, mut array: Expr<C>) -> Result<Vec<Expr<C>>> {
        let mut lengths = Vec::new();
        while let SqlType::Array(element_type) = self.get_sql_type(&array)? {
            lengths.push(self.bind_call("nullif", vec![count_parts(array.clone()), build_integer(0)])?);
            array = build_part(array, build_integer(1), &element_type);
        }
        Ok(lengths)
    }

    /// Reduces an array of arrays to one dimension.
    fn flatten_array<C: ColumnReference>(&self, array: Expr<C>) -> Result<Expr<C>> {
        match self.get_sql_type(&array)? {
            SqlType::Array(inner_type) if matches!(*inner_type, SqlType::Array(_)) => self.flatten_array(
                build_named_call("flatten_array", vec![array], inner_type.get_physical_type()),
            ),
            _ => Ok(array),
        }
    }

    fn unify_arrays<C: ColumnReference>(&self, arrays: Vec<Expr<C>>, operator: &str) -> Result<Vec<Expr<C>>> {
        let common_type = self.find_comparison_type(&arrays, operator)?;
        self.convert_all(arrays, &common_type)
    }

    /// Unlike [`Self::unify_arrays`], converts integers and numerics beside a `real` to that type.
    fn convert_to_common_array<C: ColumnReference>(
        &self,
        arrays: Vec<Expr<C>>,
        operator: &str,
    ) -> Result<Vec<Expr<C>>> {
        // A mismatch is reported as an undefined operator.
        self.find_comparison_type(&arrays, operator)?;
        let common_type = self.find_common_type(&arrays, operator)?;
        self.convert_all(arrays, &common_type)
    }

    fn unify_with_elements<C: ColumnReference>(
        &self,
        array: Expr<C>,
        elements: &[Expr<C>],
    ) -> Result<Vec<Expr<C>>> {
        self.convert_to_common_array(self.wrap_elements(array, elements)?, "=")
    }

    /// Returns `array`, and an array of each of `elements`.
    fn wrap_elements<C: ColumnReference>(
        &self,
        array: Expr<C>,
        elements: &[Expr<C>],
    ) -> Result<Vec<Expr<C>>> {
        let element_type = self
            .get_sql_type(&array)?
            .get_element_type()
            .map_or(Utf8View, |element_type| element_type.get_physical_type());
        let mut arrays = vec![array];
        for element in elements.iter().cloned() {
            let is_untyped = matches!(element.get_type(self.input_types), Utf8 | DataType::Null);
            arrays.push(self.bind_array(vec![if is_untyped {
                self.coerce(element, &element_type)?
            } else {
                element
            }])?);
        }
        Ok(arrays)
    }

    /// Binds `operand operator ANY (array)`, or the same with ALL.
    fn bind_quantified<C: ColumnReference>(
        &self,
        operand: Expr<C>,
        operator: &str,
        array: Expr<C>,
        is_all: bool,
    ) -> Result<Expr<C>> {
        let Some(index) = ["<", "=", "<=", ">", "<>", ">="].iter().position(|other| *other == operator)
        else {
            bail!(
                Unsupported,
                "operator {operator} with ANY or ALL is supported only for ARRAY[...] or a literal; use unnest"
            );
        };
        let array = match array {
            Expr::Literal(Scalar::Text(_), Utf8) => {
                let target =
                    self.resolve_cast_target(&array, self.bind_array(vec![operand.clone()])?.get_type(&[]))?;
                self.coerce(array, &target)?
            }
            _ => array,
        };
        let mut arguments =
            self.unify_arrays(self.wrap_elements(self.flatten_array(array)?, &[operand])?, "=")?;
        arguments.push(build_integer((index + 1) ^ if is_all { 0b111 } else { 0 }));
        let has_match = build_named_call("compare_any", arguments, Boolean);
        Ok(if is_all { Expr::build_call(Function::Not, vec![has_match], Boolean) } else { has_match })
    }
}
