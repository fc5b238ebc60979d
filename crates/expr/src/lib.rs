//! Scalar expression evaluation with bounded output.
#![allow(unused_variables)]

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::datatypes::DataType;
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar};

pub const MAX_ROW_BYTES: usize = 8 << 20;

pub struct CompiledExpr;
impl CompiledExpr {
    pub fn compile(expr: &Expr, input_types: &[DataType]) -> Result<Self> {
        todo!()
    }
    pub fn evaluate(&self, batch: &Batch) -> Result<ArrayRef> {
        todo!()
    }
    pub fn evaluate_predicate(&self, batch: &Batch) -> Result<BooleanArray> {
        todo!()
    }
}
pub struct Projection;
impl Projection {
    pub fn compile(exprs: &[Expr], input_types: &[DataType]) -> Result<Self> {
        todo!()
    }
    pub fn evaluate(&self, batch: Batch, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        todo!()
    }
}
pub fn build_array(scalars: &[Scalar], data_type: &DataType) -> Result<ArrayRef> {
    todo!()
}
pub fn get_scalar(array: &dyn Array, row: usize) -> Scalar {
    todo!()
}
pub fn is_infallible(expr: &Expr, input_types: &[DataType]) -> bool {
    todo!()
}
pub fn is_deterministic(expr: &Expr) -> bool {
    todo!()
}

#[derive(Clone, Default)]
pub struct ExactSum;
impl ExactSum {
    pub const MAX_HEAP_BYTES: usize = 288;
    pub fn add(&mut self, value: f64) {
        todo!()
    }
    pub fn merge_serialized(&mut self, bytes: &[u8]) {
        todo!()
    }
    pub fn serialize(&self, output: &mut Vec<u8>) {
        todo!()
    }
    pub fn get_heap_bytes(&self) -> usize {
        todo!()
    }
}

pub fn get_common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    todo!()
}
