//! DataFusion's errors as errors with a SQLSTATE, in SQL's terms.

use std::sync::LazyLock;

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::TokenizerError;
use plimsoll_expr::{get_engine_type, get_type_name};
use plimsoll_protocol::{Error, ErrorKind, error};
use regex::{Captures, Regex};

/// DataFusion reports most semantic errors as `Plan(message)`. The first matching fragment decides the kind.
const PLAN_ERROR_KINDS: &[(&str, ErrorKind)] = &[
    ("' not found", ErrorKind::UndefinedTable),
    ("No table named", ErrorKind::UndefinedTable),
    ("failed to resolve", ErrorKind::UndefinedTable),
    ("Invalid function", ErrorKind::UndefinedFunction),
    ("No function matches", ErrorKind::UndefinedFunction),
    ("must be in GROUP BY", ErrorKind::Grouping),
    ("not in grouping columns", ErrorKind::Grouping),
    ("coerce", ErrorKind::TypeMismatch),
    ("common argument type", ErrorKind::TypeMismatch),
    ("Incompatible inputs", ErrorKind::TypeMismatch),
    ("non-boolean", ErrorKind::TypeMismatch),
];

/// Patterns for the parts of a message that describe DataFusion and not the statement, with their replacements.
const REWRITES: &[(&str, &str)] = &[
    (
        r"(?s)^.*No function matches the given name and argument types '(.*)'\. You might.*",
        "function $1 does not exist",
    ),
    (r"(?s)^Invalid function '([^']*)'.*", "function $1 does not exist"),
    (r"(?s)\.?\nThis issue was likely caused by a bug in DataFusion.*", ""),
    (r"(?s)^.*While expanding wildcard, (.*), currently only .*", "$1"),
    (r"(?s)(calls|nested): '.*' is nested inside .*", "$1"),
    (
        r"(?s)^Cannot create filter with non-boolean predicate .* returning ",
        "a condition must be type boolean, not type ",
    ),
    // The debugging form of a syntax tree or an expression, and of a literal.
    (r"(?s)(:|, got)? \[?([A-Z]\w*\(\[?)*[A-Z]\w* \{ \w+: .*|, got Literal\(.*", ""),
    (r#"\b(?:U?Int\d+|Float\d+|Boolean|Utf8)\(("[^"]*"|[^()]*)\)"#, "$1"),
];
const ARROW_TYPE_PATTERN: &str = r"\b((U?Int|Float|Date)\d+|Utf8(View)?|BinaryView|Boolean|Null)\b|\b(Decimal\d+|Time64|Timestamp|Interval|Struct)\([^()]*\)";

/// Rewrites text that DataFusion produced, so that it has SQL's type names and none of DataFusion's structures.
pub(crate) fn translate_message(message: &str) -> String {
    fn compile_pattern(pattern: &str) -> Regex {
        Regex::new(pattern).expect("the pattern is valid")
    }
    static PATTERNS: LazyLock<Vec<Regex>> =
        LazyLock::new(|| REWRITES.iter().map(|(pattern, _)| compile_pattern(pattern)).collect());
    static ARROW_TYPE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(ARROW_TYPE_PATTERN));
    let mut message = message.to_owned();
    for (pattern, (_, replacement)) in PATTERNS.iter().zip(REWRITES) {
        message = pattern.replace_all(&message, *replacement).into_owned();
    }
    let translate_type = |found: &Captures| {
        let data_type = found[0].parse().ok().and_then(|data_type| get_engine_type(&data_type).ok());
        data_type.map_or(found[0].into(), |data_type| get_type_name(&data_type).into_owned())
    };
    ARROW_TYPE.replace_all(&message, translate_type).into_owned()
}

/// Classifies `source`. An [`Error`] that DataFusion only carried is returned unchanged.
pub fn convert_error(source: DataFusionError) -> Error {
    let root = source.find_root();
    let kind = match root {
        DataFusionError::External(inner) => match inner.downcast_ref::<Error>() {
            Some(error) => return error.clone(),
            None => ErrorKind::Internal,
        },
        DataFusionError::SQL(inner, _) => return convert_parser_error(inner),
        DataFusionError::NotImplemented(message) => {
            return error!(Unsupported, "not supported: {}", translate_message(message));
        }
        DataFusionError::SchemaError(inner, _) => match **inner {
            SchemaError::FieldNotFound { .. } => ErrorKind::UndefinedColumn,
            _ => ErrorKind::AmbiguousColumn,
        },
        DataFusionError::Plan(message) => PLAN_ERROR_KINDS
            .iter()
            .find(|(fragment, _)| message.contains(fragment))
            .map_or(ErrorKind::Syntax, |(_, kind)| *kind),
        DataFusionError::ArrowError(..) | DataFusionError::Execution(_) => ErrorKind::InvalidData,
        DataFusionError::Configuration(_) => ErrorKind::InvalidArgument,
        DataFusionError::ResourcesExhausted(_) => ErrorKind::OutOfMemory,
        _ => ErrorKind::Internal,
    };
    // These messages quote only the statement's own names.
    let has_only_names = matches!(kind, ErrorKind::UndefinedColumn | ErrorKind::UndefinedTable);
    Error::new(kind, if has_only_names { root.message().into() } else { translate_message(&root.message()) })
}

/// The tokenizer reports a surrogate in an `E'...'` as an unterminated string, at the start of that string in `sql`.
pub fn convert_tokenizer_error(sql: &str, source: &TokenizerError) -> Error {
    let line_index = (source.location.line as usize).saturating_sub(1);
    let is_surrogate = |escape: &str| {
        let digits = escape.trim_start_matches('u').get(..4);
        matches!(digits.map(|digits| u16::from_str_radix(digits, 16)), Some(Ok(0xD800..0xDC00)))
    };
    let is_escape_error =
        ["encoded string", "unicode character"].iter().any(|words| source.message.contains(words));
    if is_escape_error
        && sql.split('\n').skip(line_index).flat_map(|line| line.split('\\').skip(1)).any(is_surrogate)
    {
        return error!(
            Unsupported,
            "a surrogate pair is not supported in an escape: write the code point, as in E'\\U0001F600'"
        );
    }
    error!(Syntax, "syntax error: {source}")
}

pub(crate) fn convert_parser_error(source: &ParserError) -> Error {
    match source {
        ParserError::ParserError(message)
            if message.to_ascii_lowercase().starts_with("expected: ), found: exclude ") =>
        {
            error!(Unsupported, "EXCLUDE is not supported in a window frame")
        }
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            error!(Syntax, "syntax error: {message}")
        }
        ParserError::RecursionLimitExceeded => {
            error!(
                StatementTooComplex,
                "the statement's nesting exceeds the limit of {}",
                crate::sql::MAX_NESTING
            )
        }
    }
}
