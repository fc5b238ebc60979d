//! A client decodes rows with the last description that it got, which may predate the replacement of a table.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use parking_lot::Mutex;
use plimsoll_pgformat::{get_postgres_type, get_type_modifier};
use plimsoll_protocol::{Result, bail};
use plimsoll_session::ParameterizedColumns;

use super::delivery::Description;

pub const CHANGED_RESULT_MESSAGE: &str = "cached plan must not change result type";

/// The hashes of the descriptions that the client has for one prepared statement or portal.
#[derive(Clone, Default)]
pub struct DescribedColumns {
    /// Shared by a statement and its portals: JDBC reuses the description of one portal for the later ones.
    statement_hash: Arc<Mutex<Option<u64>>>,
    portal_hash: Option<u64>,
    /// For a `COPY`, which has no description: that of its query, if the client has just asked for it.
    copied_hash: Option<u64>,
    /// Their precision and scale are not sent.
    parameterized_columns: ParameterizedColumns,
}

impl DescribedColumns {
    pub fn new(parameterized_columns: ParameterizedColumns) -> Self {
        Self { parameterized_columns, ..Self::default() }
    }

    pub fn get_modifier(&self, index: usize, field: &Field) -> i32 {
        if self.parameterized_columns.contains_index(index) {
            -1
        } else {
            get_type_modifier(field.data_type())
        }
    }

    /// Returns the state of a new portal of this statement.
    pub fn derive_for_portal(&self) -> Self {
        Self { portal_hash: *self.statement_hash.lock(), ..self.clone() }
    }

    pub fn expect_copied_columns(&mut self, query_columns: &Self) {
        self.copied_hash = *query_columns.statement_hash.lock();
    }

    /// Fails if the client was told of other columns for the query of this `COPY`.
    pub fn verify_copied_columns(&self, schema: &Schema) -> Result<()> {
        verify_hash(self.copied_hash, self.compute_hash(Some(schema)))
    }

    fn compute_hash(&self, schema: Option<&Schema>) -> u64 {
        let mut hasher = DefaultHasher::new();
        for (index, field) in schema.iter().flat_map(|schema| schema.fields()).enumerate() {
            let modifier = self.get_modifier(index, field);
            (field.name(), get_postgres_type(field.data_type()).oid(), modifier).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// Records `schema` if the client is told of it. Otherwise fails if the client was told of other columns.
    pub fn record_or_verify(&mut self, description: Description, schema: Option<&Schema>) -> Result<()> {
        let hash = self.compute_hash(schema);
        if description == Description::Omitted {
            return verify_hash(self.portal_hash, hash);
        }
        self.portal_hash = Some(hash);
        *self.statement_hash.lock() = Some(hash);
        Ok(())
    }
}

fn verify_hash(described_hash: Option<u64>, hash: u64) -> Result<()> {
    if described_hash.is_some_and(|described_hash| described_hash != hash) {
        bail!(Unsupported, "{CHANGED_RESULT_MESSAGE}");
    }
    Ok(())
}
