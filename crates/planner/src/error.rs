//! The errors of the parser and of DataFusion's plan constructors, with a SQLSTATE.

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;
use plimsoll_protocol::{Error, ErrorKind, error};

/// Classifies `source`. An [`Error`] that DataFusion only carried is returned unchanged.
pub fn convert_error(source: DataFusionError) -> Error {
    let root = source.find_root();
    let kind = match root {
        DataFusionError::External(inner) => match inner.downcast_ref::<Error>() {
            Some(error) => return error.clone(),
            None => ErrorKind::Internal,
        },
        DataFusionError::SQL(inner, _) => return convert_parser_error(inner),
        DataFusionError::NotImplemented(_) => ErrorKind::Unsupported,
        DataFusionError::SchemaError(inner, _) => match **inner {
            SchemaError::FieldNotFound { .. } => ErrorKind::UndefinedColumn,
            _ => ErrorKind::AmbiguousColumn,
        },
        DataFusionError::Plan(_) => ErrorKind::Syntax,
        DataFusionError::ArrowError(..) | DataFusionError::Execution(_) => ErrorKind::InvalidData,
        DataFusionError::Configuration(_) => ErrorKind::InvalidArgument,
        DataFusionError::ResourcesExhausted(_) => ErrorKind::OutOfMemory,
        _ => ErrorKind::Internal,
    };
    Error::new(kind, root.message())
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
