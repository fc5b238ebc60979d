//! A Parquet table as DataFusion's name resolution sees it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use plimsoll_scan::Table;

/// A logical plan that scans this provider keeps its file list, so every attempt reads the same files.
#[derive(Debug)]
pub struct ParquetTable(Arc<Table>);

impl ParquetTable {
    pub fn new(table: Arc<Table>) -> Self {
        Self(table)
    }

    pub fn get_table(&self) -> &Arc<Table> {
        &self.0
    }
}

#[async_trait]
impl TableProvider for ParquetTable {
    fn schema(&self) -> SchemaRef {
        self.0.get_schema().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        not_impl_err!("reading a Parquet table on the coordinator")
    }
}
