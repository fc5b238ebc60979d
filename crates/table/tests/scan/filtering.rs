use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plimsoll_expr::{CompiledExpr, get_scalar};
use plimsoll_page::Batch;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_scan::{Scanner, SplitProgress};
use rand::prelude::*;

use crate::fixture::{
    Fixture, assert_batches_equal, build_predicate, compare_column, encode_file, select_all,
};
use crate::rows::{convert_to_engine_types, generate_properties, generate_rows};

pub fn generate_predicate(random: &mut StdRng, rows: &Batch, depth: usize) -> Expr {
    use Function::*;
    if depth > 0 && random.random_bool(0.7) {
        let function = [And, And, And, Or, Not].choose(random).unwrap().clone();
        let argument_count = if function == Not { 1 } else { 2 };
        return build_predicate(
            function,
            (0..argument_count).map(|_| generate_predicate(random, rows, depth - 1)).collect(),
        );
    }
    let index = random.random_range(0..rows.columns.len());
    let (mut operand, mut values) = (Expr::Column(index), rows.columns[index].clone());
    let cast_type = match values.data_type() {
        DataType::Int16 | DataType::Float32 => Some(DataType::Float64),
        DataType::Int32 => Some(DataType::Decimal128(20, 3)),
        DataType::Decimal128(7, _) => Some(DataType::Int64),
        DataType::Timestamp(_, None) => Some(DataType::Date32),
        _ => None,
    };
    if let Some(data_type) = cast_type.filter(|_| random.random()) {
        operand = Expr::build_call(Cast, vec![operand], data_type);
        values = evaluate_expr(&operand, rows);
    }
    let functions =
        [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, IsDistinctFrom, IsNull, IsNotNull, In];
    let function = functions.choose(random).unwrap().clone();
    let literal_count = match function {
        IsNull | IsNotNull => 0,
        In => 3,
        _ => 1,
    };
    let literals = (0..literal_count).map(|_| {
        Expr::Literal(get_scalar(&values, random.random_range(0..rows.row_count)), values.data_type().clone())
    });
    build_predicate(function, std::iter::once(operand).chain(literals).collect())
}

pub fn evaluate_expr(expr: &Expr, rows: &Batch) -> arrow::array::ArrayRef {
    let types: Vec<_> = rows.columns.iter().map(|column| column.data_type().clone()).collect();
    CompiledExpr::compile(expr, &types).unwrap().evaluate(rows).unwrap()
}

#[test]
fn random_filters_select_the_same_rows_as_plain_evaluation() {
    for seed in 0..48 {
        let random = &mut StdRng::seed_from_u64(seed);
        let rows = generate_rows(random, [20, 500, 4000, 40_000][seed as usize % 4]);
        let fixture = Fixture::new();
        fixture.write_bytes(
            "file",
            &encode_file(&rows, generate_properties(random, &rows, Compression::SNAPPY)),
        );
        let (table, rows) = (fixture.open_table().unwrap(), convert_to_engine_types(&rows));
        fixture.take_snapshot(&table);
        for filter_index in 0..60 {
            let filter = generate_predicate(random, &rows, 2);
            let output: Vec<_> =
                (0..random.random_range(0..5)).map(|_| random.random_range(0..rows.columns.len())).collect();
            let mask = evaluate_expr(&filter, &rows);
            let expected =
                rows.select_columns(&output).filter_rows(arrow::array::as_boolean_array(&mask)).unwrap();
            let context = format!("seed {seed}, filter {filter:?}");
            let spec = ScanSpec { filter: Some(filter), output, ..select_all(&table) };
            assert_batches_equal(&fixture.scan_table(&table, &spec).expect(&context), &expected, &context);
            if filter_index % 10 == 0 {
                let (scanner, splits) =
                    (fixture.create_spilling_scanner(&spec), fixture.list_splits(&table, &spec));
                let spilled = Fixture::collect_rows(&scanner, &spec, &splits.unwrap(), true);
                assert_batches_equal(&spilled.expect(&context), &expected, &context);
            }
        }
    }
}

fn write_sorted_table(fixture: &Fixture) {
    let rows =
        RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..1000)) as _)]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(100)).build();
    fixture.write_bytes("file", &encode_file(&rows, properties));
}

#[test]
fn statistics_drop_row_groups_and_proven_conjuncts() {
    let fixture = Fixture::new();
    write_sorted_table(&fixture);
    let table = fixture.open_table().unwrap();
    let mut spec = ScanSpec { output: vec![], ..select_all(&table) };
    let bounds = vec![
        compare_column(&spec, 0, Function::GreaterOrEqual, Scalar::Integer(250)),
        compare_column(&spec, 0, Function::Less, Scalar::Integer(450)),
    ];
    spec.filter = Some(build_predicate(Function::And, bounds));
    let splits = fixture.list_splits(&table, &spec).unwrap();
    let row_groups = splits.iter().flat_map(|split| &split.row_groups);
    let work: Vec<_> =
        row_groups.map(|row_group| (row_group.conjuncts.clone(), row_group.list_chunks().count())).collect();
    assert_eq!(work, [(vec![0], 1), (vec![], 0), (vec![1], 1)]);
    assert_eq!(fixture.runtime.block_on(table.estimate(&spec)).unwrap().row_count, 300);
    assert_eq!(fixture.read_splits(&spec, &splits).unwrap().row_count, 200);

    spec.filter = Some(Expr::Literal(Scalar::Boolean(false), DataType::Boolean));
    assert_eq!(fixture.list_splits(&table, &spec), Ok(vec![]));
}

#[test]
fn page_statistics_decide_conjuncts_without_reading_values() {
    let rows =
        RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..1000)) as _)]).unwrap();
    // The altered values are in a page without matches and in a page of matches, and would add 2 - 1 rows.
    for (has_statistics, expected_count) in [(true, 400), (false, 401)] {
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_write_batch_size(100)
            .set_data_page_row_count_limit(100)
            .set_write_page_header_statistics(has_statistics);
        let mut bytes = encode_file(&rows, properties.build());
        for (stored, altered) in [(850i64, 300i64), (851, 300), (450, 900)] {
            let offset = bytes.windows(8).position(|window| window == stored.to_le_bytes()).unwrap();
            bytes[offset..offset + 8].copy_from_slice(&altered.to_le_bytes());
        }
        let fixture = Fixture::new();
        fixture.write_bytes("file", &bytes);
        let table = fixture.open_table().unwrap();
        let mut spec = select_all(&table);
        let bounds = vec![
            compare_column(&spec, 0, Function::GreaterOrEqual, Scalar::Integer(250)),
            compare_column(&spec, 0, Function::Less, Scalar::Integer(650)),
        ];
        spec.filter = Some(build_predicate(Function::And, bounds));
        assert_eq!(fixture.scan_table(&table, &spec).unwrap().row_count, expected_count);
    }
}

#[test]
fn sparse_selections_read_the_same_rows_as_plain_evaluation() {
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let rows = generate_rows(random, 30_000);
        let tags = Int64Array::from_iter_values((0..rows.num_rows()).map(|_| random.random_range(0..60)));
        let names = rows.schema_ref().fields().iter().map(|field| field.name().as_str());
        let columns = names.zip(rows.columns().iter().cloned()).chain([("tag", Arc::new(tags) as _)]);
        let rows = RecordBatch::try_from_iter(columns).unwrap();
        let properties = generate_properties(random, &rows, Compression::SNAPPY)
            .into_builder()
            .set_column_dictionary_enabled("tag".into(), true);
        let fixture = Fixture::new();
        fixture.write_bytes("file", &encode_file(&rows, properties.build()));
        let (table, rows) = (fixture.open_table().unwrap(), convert_to_engine_types(&rows));
        fixture.take_snapshot(&table);
        for tag in 0..20 {
            let mut spec = select_all(&table);
            let selective =
                compare_column(&spec, rows.columns.len() - 1, Function::Equal, Scalar::Integer(tag));
            let filter =
                build_predicate(Function::And, vec![generate_predicate(random, &rows, 1), selective]);
            let expected = rows.filter_rows(arrow::array::as_boolean_array(&evaluate_expr(&filter, &rows)));
            let context = format!("seed {seed}, filter {filter:?}");
            spec.filter = Some(filter);
            assert_batches_equal(&fixture.scan_table(&table, &spec).unwrap(), &expected.unwrap(), &context);
        }
    }
}

#[test]
fn fallible_conjunct_sees_only_the_rows_that_passed_earlier_ones() {
    let fixture = Fixture::new();
    write_sorted_table(&fixture);
    let table = fixture.open_table().unwrap();
    let mut spec = select_all(&table);
    let build_integer = |value| Expr::Literal(Scalar::Integer(value), DataType::Int64);
    let quotient =
        Expr::build_call(Function::Divide, vec![build_integer(100), Expr::Column(0)], DataType::Int64);
    let division = build_predicate(Function::Greater, vec![quotient, build_integer(9)]);
    let guard = compare_column(&spec, 0, Function::NotEqual, Scalar::Integer(0));
    spec.filter = Some(build_predicate(Function::And, vec![guard, division.clone()]));
    assert_eq!(fixture.scan_table(&table, &spec).unwrap().row_count, 10);
    spec.filter = Some(division);
    assert_eq!(
        fixture.scan_table(&table, &spec).unwrap_err().kind,
        plimsoll_protocol::ErrorKind::DivisionByZero
    );
}

#[test]
fn scan_that_matches_nothing_can_be_interrupted() {
    let fixture = Fixture::new();
    fixture.write_columns(
        "file",
        &[("even", Arc::new(Int64Array::from_iter_values((0..1_000_000).map(|row| row % 9 * 2))))],
    );
    let table = fixture.open_table().unwrap();
    let mut spec = select_all(&table);
    spec.filter = Some(compare_column(&spec, 0, Function::Equal, Scalar::Integer(3)));
    let split = &fixture.list_splits(&table, &spec).unwrap()[0];
    let scanner = Scanner::new(&spec, (*fixture.storage).clone()).unwrap();
    let cancellation = plimsoll_protocol::error!(Cancelled, "cancelled");
    let result =
        scanner.read_split(split, &mut SplitProgress::default(), 8 << 20, &mut |_| Err(cancellation.clone()));
    assert_eq!(result, Err(cancellation));
}
