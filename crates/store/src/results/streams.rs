//! The three outputs of a query that changes a table's rows. One manifest publishes all of them.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use plimsoll_protocol::result::ResultTarget;

use crate::Manifest;
use crate::deletions::records::RECORD_TYPES;

/// The highest bits of a part's sequence number are its stream.
const SEQUENCE_BITS: u32 = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartStream {
    /// The new files of the table. It is the only stream of any other query.
    Rows,
    /// The [records](crate::deletions::records) of the existing rows that are deleted, replaced or moved.
    Positions,
    /// The rows of `RETURNING`.
    Returned,
}

impl PartStream {
    pub(crate) fn from_sequence(sequence: u32) -> Self {
        match sequence >> SEQUENCE_BITS {
            0 => Self::Rows,
            1 => Self::Positions,
            _ => Self::Returned,
        }
    }

    pub(crate) fn get_first_sequence(self) -> u32 {
        (self as u32) << SEQUENCE_BITS
    }

    /// All streams but the first are stored and collected like the result for a client.
    pub(crate) fn get_target(self, query_target: ResultTarget) -> ResultTarget {
        if self == Self::Rows { query_target } else { ResultTarget::Client }
    }
}

impl Manifest {
    /// The caller sets the schema of [`PartStream::Returned`].
    pub fn select_stream(&self, stream: PartStream) -> Self {
        let mut manifest = Self { target: stream.get_target(self.target), ..self.clone() };
        manifest.parts.retain(|part| PartStream::from_sequence(part.sequence) == stream);
        if stream == PartStream::Positions {
            let fields = RECORD_TYPES.map(|data_type| Field::new("", data_type, true));
            manifest.schema = Arc::new(Schema::new(Vec::from(fields)));
        }
        manifest
    }
}
