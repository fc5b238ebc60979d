//! The error type that crosses every crate and process boundary.

use arrow_schema::ArrowError;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    #[serde(default)]
    pub(crate) failure: Option<Box<Failure>>,
}

macro_rules! define_error_kinds {
    ($($(#[$attribute:meta])* $kind:ident = $sqlstate:literal,)*) => {
        /// The class of an error. It decides the SQLSTATE.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum ErrorKind {
            $($(#[$attribute])* $kind,)*
        }

        impl ErrorKind {
            /// Returns the SQLSTATE that PostgreSQL uses for this class of error.
            pub fn get_sqlstate(self) -> &'static str {
                match self {
                    $(Self::$kind => $sqlstate,)*
                }
            }
        }
    };
}

define_error_kinds! {
    ConnectionFailure = "08006",
    ProtocolViolation = "08P01",
    Unsupported = "0A000",
    InvalidGrant = "0LP01",
    CardinalityViolation = "21000",
    InvalidData = "22000",
    StringTooLong = "22001",
    NumericOverflow = "22003",
    InvalidDatetime = "22007",
    DatetimeOverflow = "22008",
    InvalidSubstring = "22011",
    DivisionByZero = "22012",
    InvalidEncoding = "22021",
    InvalidRegex = "2201B",
    InvalidLogarithm = "2201E",
    InvalidPower = "2201F",
    InvalidBucket = "2201G",
    InvalidArgument = "22023",
    InvalidEscape = "22025",
    ArraySubscript = "2202E",
    InvalidText = "22P02",
    InvalidBinary = "22P03",
    UntranslatableCharacter = "22P05",
    InvalidCopyFormat = "22P04",
    NotNullViolation = "23502",
    ActiveTransaction = "25001",
    ReadOnlyTransaction = "25006",
    NoActiveTransaction = "25P01",
    FailedTransaction = "25P02",
    UndefinedStatement = "26000",
    InvalidAuthorization = "28000",
    InvalidPassword = "28P01",
    DependentObjects = "2BP01",
    UndefinedCursor = "34000",
    UndefinedSavepoint = "3B001",
    UndefinedSchema = "3F000",
    /// A source file was replaced or removed, or the query's parts were collected. It may succeed if run again.
    SourceChanged = "40001",
    CommitOutcomeUnknown = "40003",
    PermissionDenied = "42501",
    Syntax = "42601",
    DuplicateColumn = "42701",
    AmbiguousColumn = "42702",
    UndefinedColumn = "42703",
    UndefinedObject = "42704",
    DuplicateObject = "42710",
    DuplicateAlias = "42712",
    Grouping = "42803",
    TypeMismatch = "42804",
    WrongObjectType = "42809",
    CannotCoerce = "42846",
    UndefinedFunction = "42883",
    ReservedName = "42939",
    UndefinedTable = "42P01",
    UndefinedParameter = "42P02",
    DuplicateCursor = "42P03",
    DuplicateStatement = "42P05",
    DuplicateSchema = "42P06",
    DuplicateTable = "42P07",
    AmbiguousAlias = "42P09",
    InvalidColumnReference = "42P10",
    InvalidTableDefinition = "42P16",
    IndeterminateType = "42P18",
    Windowing = "42P20",
    /// Admission refused the query.
    InsufficientResources = "53000",
    DiskFull = "53100",
    OutOfMemory = "53200",
    TooManyConnections = "53300",
    QuotaExceeded = "53400",
    /// Input is past a stated limit, such as the row size.
    LimitExceeded = "54000",
    StatementTooComplex = "54001",
    Cancelled = "57014",
    Shutdown = "57P01",
    CannotConnectNow = "57P03",
    Io = "58030",
    /// A spill file failed, timed out or did not verify. Another worker can redo the work.
    SpillFailure = "58030",
    DuplicateFile = "58P02",
    /// Not a failure: a LIMIT downstream needs no more rows. It never leaves the stage that raised it.
    OutputClosed = "XX000",
    Internal = "XX000",
    DataCorrupted = "XX001",
    /// A type cannot hold NaN or infinity.
    UnsupportedValue = "0A000",
}

impl ErrorKind {
    /// Returns whether a value caused the error, and not the statement or the system.
    pub fn is_data_exception(self) -> bool {
        self == Self::UnsupportedValue || self.get_sqlstate().starts_with("22")
    }
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), failure: None }
    }

    /// Puts `context` before the message, and keeps the kind and the failure.
    pub fn with_context(self, context: std::fmt::Arguments) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }
}

/// Builds an [`Error`] from an [`ErrorKind`] variant name and format arguments.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($argument:tt)+) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($argument)+))
    };
}

/// Returns early with an [`error!`].
#[macro_export]
macro_rules! bail {
    ($($argument:tt)+) => {
        return Err($crate::error!($($argument)+))
    };
}

impl From<ArrowError> for Error {
    fn from(source: ArrowError) -> Self {
        match source {
            ArrowError::DivideByZero => error!(DivisionByZero, "division by zero"),
            ArrowError::ArithmeticOverflow(message) => Self::new(ErrorKind::NumericOverflow, message),
            ArrowError::CastError(message) | ArrowError::ParseError(message) => {
                Self::new(ErrorKind::InvalidText, message)
            }
            other => error!(Internal, "{other}"),
        }
    }
}
