use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, ListArray, RecordBatch, StringArray,
    TimestampMicrosecondArray, TimestampMillisecondArray,
};
use arrow::datatypes::{DataType, Field, Int32Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use parquet::file::properties::WriterProperties;
use plimsoll_page::Batch;
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_table::{DataDirectory, SnapshotDifference, Table};

use crate::fixture::{Fixture, compare_column, encode_file, select_all};

fn build_integers(values: &[i32]) -> ArrayRef {
    Arc::new(Int32Array::from(values.to_vec()))
}

fn write_id(fixture: &Fixture, name: &str, id: i32) {
    fixture.write_columns(name, &[("id", build_integers(&[id]))]);
}

fn format_rows(batch: &Batch) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let format_value =
        |column: &ArrayRef, row| ArrayFormatter::try_new(column, &options).unwrap().value(row).to_string();
    let format_row =
        |row| batch.columns.iter().map(|column| format_value(column, row)).collect::<Vec<_>>().join("|");
    (0..batch.row_count).map(format_row).collect()
}

fn list_types(table: &Table) -> Vec<DataType> {
    table.get_schema().fields().iter().map(|field| field.data_type().clone()).collect()
}

#[test]
fn skips_markers_and_empty_files_and_reads_files_without_an_extension() {
    let fixture = Fixture::new();
    write_id(&fixture, "000000_0", 1);
    write_id(&fixture, "nested/part.parquet", 2);
    write_id(&fixture, "_temporary/0/part.parquet", 3);
    fixture.write_columns("no-rows.parquet", &[("id", build_integers(&[]))]);
    fixture.write_bytes("empty.parquet", b"");
    fixture.write_bytes("_SUCCESS", b"{}");
    fixture.write_bytes(".000000_0.crc", b"crc");
    assert_eq!(format_rows(&fixture.scan_all().unwrap()), ["1", "2"]);
}

#[test]
fn table_keeps_its_files_and_a_new_table_sees_additions() {
    let fixture = Fixture::new();
    write_id(&fixture, "a", 1);
    let table = fixture.open_table().unwrap();
    write_id(&fixture, "b", 2);
    assert_eq!(fixture.scan_table(&table, &select_all(&table)).unwrap().row_count, 1);
    assert_eq!(fixture.scan_all().unwrap().row_count, 2);
}

#[test]
fn snapshot_includes_changes_since_the_sample_and_none_after_it() {
    let fixture = Fixture::new();
    (100..140).for_each(|day| write_id(&fixture, &format!("day={day}/a"), day));
    let table = fixture.open_table().unwrap();
    let (all_days, root) = (select_all(&table), std::path::Path::new(fixture.get_url()));
    let select_day = |day| ScanSpec {
        filter: Some(compare_column(&all_days, 1, Function::Equal, Scalar::Integer(day))),
        ..all_days.clone()
    };
    std::fs::rename(root.join("day=102"), root.join("day=150")).unwrap();
    fixture.runtime.block_on(table.freeze(&[select_day(103), all_days.clone()], None)).unwrap();
    write_id(&fixture, "day=103/b", 1);
    assert_eq!(fixture.scan_table(&table, &all_days).unwrap().row_count, 40);

    let later_table = fixture.open_table().unwrap();
    let [earlier, later] = [&table, &later_table].map(|table| fixture.take_snapshot(table));
    let SnapshotDifference { removed, added } = earlier.compute_difference(&later);
    assert!(removed.iter().chain(&added).all(|group| group.url.ends_with("day=103")));
    assert_eq!(Vec::from_iter(removed.iter().chain(&added).map(|group| group.files.len())), [1, 2]);
    let pairs = earlier.get_groups().iter().zip(later.get_groups());
    assert_eq!(pairs.filter(|(left, right)| Arc::ptr_eq(left, right)).count(), 39);
}

#[test]
fn listing_is_shared_only_with_the_statements_that_arrived_before_it() {
    let fixture = Fixture::new();
    write_id(&fixture, "_target/a", 1);
    (100..140).for_each(|day| symlink("_target", format!("{}/day={day}", fixture.get_url())).unwrap());
    // Each statement checks a directory's link once, even if it shares the listing. The sample does not include this one.
    static CHECK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let storage = fixture.storage.clone().with_link_check(|url| {
        CHECK_COUNT.fetch_add(url.ends_with("day=102").into(), Relaxed);
        Box::pin(async { Ok(()) })
    });
    wait_until_settled();
    let open_table = || fixture.runtime.block_on(Table::open(&storage, fixture.get_url())).unwrap();
    let tables = [open_table(), open_table()];
    let first = fixture.take_snapshot(&tables[0]);
    // Only a new listing shows this version, since the directory is unchanged.
    let file =
        std::fs::File::open(format!("{}/_target/{}", fixture.get_url(), first.get_groups()[0].files[0].name));
    file.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let second = fixture.take_snapshot(&tables[1]);
    assert_eq!([first.get_file_count(), second.get_file_count()], [40, 40]);
    assert_eq!(first.compute_difference(&second).removed.len(), 0);
    assert_eq!(CHECK_COUNT.load(Relaxed), 2);
    assert_eq!(first.compute_difference(&fixture.take_snapshot(&open_table())).removed.len(), 40);

    write_id(&fixture, "_target/b", 2);
    assert_eq!(fixture.take_snapshot(&open_table()).get_file_count(), 80);
}

/// Waits until the change times of the directories are old enough to confirm a listing.
fn wait_until_settled() {
    std::thread::sleep(std::time::Duration::from_millis(2100));
}

#[test]
fn file_that_moves_into_a_listed_and_settled_directory_is_read() {
    let fixture = Fixture::new();
    (100..140).for_each(|day| write_id(&fixture, &format!("day={day}/a"), day));
    wait_until_settled();
    // The sample includes the first directory, and not the third.
    let (table, root) = (fixture.open_table().unwrap(), std::path::Path::new(fixture.get_url()));
    std::fs::rename(root.join("day=102/a"), root.join("day=100/b")).unwrap();
    assert_eq!(fixture.take_snapshot(&table).get_file_count(), 40);
}

#[test]
fn estimate_includes_one_large_file_among_small_ones() {
    let fixture = Fixture::new();
    (100..400).for_each(|index| write_id(&fixture, &index.to_string(), index));
    fixture.write_columns("101", &[("id", build_integers(&Vec::from_iter(0..100_000)))]);
    let table = fixture.open_table().unwrap();
    let row_count = fixture.runtime.block_on(table.estimate(&select_all(&table))).unwrap().row_count;
    assert!(row_count.abs_diff(100_299) < 20, "{row_count}");
}

#[test]
fn infers_partition_types_and_decodes_values() {
    let fixture = Fixture::new();
    write_id(&fixture, "day=2026-01-02/depot=-7/postcode=01234/a", 1);
    write_id(&fixture, "day=2026-01-03/depot=12/postcode=a%2Fb%20%C3%A9/a", 2);
    write_id(&fixture, "day=__HIVE_DEFAULT_PARTITION__/depot=12/postcode=99999/a", 3);
    let expected_types = [DataType::Int32, DataType::Date32, DataType::Int64, DataType::Utf8View];
    assert_eq!(list_types(&fixture.open_table().unwrap()), expected_types);
    assert_eq!(
        format_rows(&fixture.scan_all().unwrap()),
        ["1|2026-01-02|-7|01234", "2|2026-01-03|12|a/b é", "3|NULL|12|99999"]
    );
}

#[test]
fn declared_columns_override_inference() {
    let fixture = Fixture::new();
    write_id(&fixture, "month=07/a", 1);
    fixture.write_columns("month=08/a", &[("added", Arc::new(StringArray::from(vec!["new"])))]);
    let columns = [("month", DataType::Int32), ("ID", DataType::Int64), ("added", DataType::Utf8)];
    let columns = columns.map(|(name, data_type)| Field::new(name, data_type, true));
    let table = fixture.open_with_columns(fixture.get_url(), &columns, Some(true)).unwrap();
    assert_eq!(
        format_rows(&fixture.scan_table(&table, &select_all(&table)).unwrap()),
        ["7|1|NULL", "8|NULL|new"]
    );

    let partition_columns = fixture.open_with_columns(fixture.get_url(), &columns[..1], None);
    assert_eq!(
        list_types(&partition_columns.unwrap()),
        [DataType::Int32, DataType::Utf8View, DataType::Int32]
    );
}

#[test]
fn query_on_one_partition_does_not_visit_the_others() {
    let fixture = Fixture::new();
    (100..300).for_each(|depot| write_id(&fixture, &format!("depot={depot}/a"), depot));
    // The sample does not include the second directory, and listing it fails.
    fixture.write_bytes("depot=101/_delta_log/0.json", b"{}");
    let table = fixture.open_table().unwrap();
    let mut spec = select_all(&table);
    assert_eq!(fixture.runtime.block_on(table.estimate(&spec)).unwrap_err().kind, ErrorKind::Unsupported);
    assert_eq!(fixture.scan_table(&table, &spec).unwrap_err().kind, ErrorKind::Unsupported);
    spec.filter = Some(compare_column(&spec, 1, Function::Equal, Scalar::Integer(102)));
    assert_eq!(fixture.runtime.block_on(table.estimate(&spec)).unwrap().row_count, 1);
    assert_eq!(format_rows(&fixture.scan_table(&table, &spec).unwrap()), ["102|102"]);
}

#[test]
fn unsampled_file_with_another_schema_is_read_exactly_or_refused() {
    let build_long = |value: i64| Arc::new(Int64Array::from(vec![value])) as ArrayRef;
    let text: ArrayRef = Arc::new(StringArray::from(vec!["7"]));
    let (id, code) = (("id", build_integers(&[1])), ("code", build_integers(&[1])));
    let fixture = Fixture::new();
    (100..400).for_each(|index| _ = fixture.write_columns(&index.to_string(), &[id.clone(), code.clone()]));
    // The sample does not include the second file.
    let scan_with_second_file = |columns: &[(&str, ArrayRef)]| {
        fixture.write_columns("101", columns);
        fixture.scan_all().map(|batch| format_rows(&batch).swap_remove(1)).map_err(|error| error.kind)
    };
    assert_eq!(scan_with_second_file(&[("ID", build_long(5))]), Ok("5|NULL".into()));
    assert_eq!(scan_with_second_file(&[("id", build_long(1 << 40))]), Err(ErrorKind::InvalidData));
    assert_eq!(scan_with_second_file(&[("id", text.clone())]), Err(ErrorKind::TypeMismatch));
    assert_eq!(scan_with_second_file(&[id, code, ("note", text)]), Err(ErrorKind::TypeMismatch));

    let table = fixture.open_table().unwrap();
    let all = select_all(&table);
    let one_column = ScanSpec { columns: vec![all.columns[0].clone()], output: vec![0], ..all };
    assert_eq!(fixture.scan_table(&table, &one_column).unwrap().row_count, 300);
}

#[test]
fn merges_drifting_schemas_by_name() {
    let fixture = Fixture::new();
    let build_price = |value, precision, scale| -> ArrayRef {
        Arc::new(Decimal128Array::from(vec![value]).with_precision_and_scale(precision, scale).unwrap())
    };
    let moment = Arc::new(TimestampMillisecondArray::from(vec![1500]));
    fixture.write_columns(
        "a",
        &[("id", build_integers(&[1])), ("at", moment), ("price", build_price(125, 5, 2))],
    );
    let columns: [(_, ArrayRef); 4] = [
        ("price", build_price(12_345, 25, 3)),
        ("note", Arc::new(StringArray::from(vec!["new"]))),
        ("AT", Arc::new(TimestampMicrosecondArray::from(vec![7]))),
        ("id", Arc::new(Int64Array::from(vec![1 << 40]))),
    ];
    fixture.write_columns("b", &columns);
    let expected =
        ["1|1970-01-01T00:00:01.500|1.250|NULL", "1099511627776|1970-01-01T00:00:00.000007|12.345|new"];
    assert_eq!(format_rows(&fixture.scan_all().unwrap()), expected);

    // Bounds are converted with the values.
    let table = fixture.open_table().unwrap();
    let mut spec = select_all(&table);
    for (index, value) in [(1, 1_500_000), (2, 1250)] {
        spec.filter = Some(compare_column(&spec, index, Function::Equal, Scalar::Integer(value)));
        assert_eq!(format_rows(&fixture.scan_table(&table, &spec).unwrap()), expected[..1]);
    }
}

#[test]
fn conflicting_columns_fail_only_the_scans_that_use_them() {
    let fixture = Fixture::new();
    let tags: ArrayRef =
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), Some(2)])]));
    fixture
        .write_columns("a", &[("tags", tags), ("code", build_integers(&[5])), ("id", build_integers(&[1]))]);
    fixture.write_columns(
        "b",
        &[("code", Arc::new(StringArray::from(vec!["x"]))), ("id", build_integers(&[2]))],
    );
    let table = fixture.open_table().unwrap();
    let scan_column = |index: usize| {
        let all = select_all(&table);
        fixture.scan_table(
            &table,
            &ScanSpec { columns: vec![all.columns[index].clone()], output: vec![0], ..all },
        )
    };
    assert_eq!(plimsoll_expr::get_type_name(&list_types(&table)[0]), "integer[]");
    assert!(scan_column(0).is_ok());
    assert!(scan_column(1).unwrap_err().message.contains("/b: column \"code\" has type"));
    assert_eq!(format_rows(&scan_column(2).unwrap()), ["1", "2"]);
}

#[test]
fn names_that_differ_in_case_within_a_file_stay_apart() {
    let fixture = Fixture::new();
    fixture.write_columns("a", &[("Id", build_integers(&[1])), ("ID", build_integers(&[2]))]);
    assert_eq!(format_rows(&fixture.scan_all().unwrap()), ["1|2"]);
    let columns = [Field::new("id", DataType::Int32, true)];
    let table = fixture.open_with_columns(fixture.get_url(), &columns, Some(true)).unwrap();
    let spec = select_all(&table);
    assert_eq!(fixture.scan_table(&table, &spec).unwrap_err().kind, ErrorKind::AmbiguousColumn);
}

#[test]
fn refuses_subdirectories_with_a_transaction_log() {
    for (marker, format) in
        [("_delta_log/0.json", "Delta"), ("metadata/v1.metadata.json", "Iceberg"), (".hoodie/a", "Hudi")]
    {
        let fixture = Fixture::new();
        write_id(&fixture, "data/a", 1);
        fixture.write_bytes(&format!("data/{marker}"), b"{}");
        let error = fixture.open_table().unwrap_err();
        assert!(error.kind == ErrorKind::Unsupported && error.message.contains(format), "{error}");
    }
}

#[test]
fn lists_directories_and_parquet_files_as_tables() {
    let fixture = Fixture::new();
    ["events/a", "routes.parquet", "depots", "_staging/a"]
        .iter()
        .for_each(|name| write_id(&fixture, name, 1));
    ["README", "notes.txt"].iter().for_each(|name| _ = fixture.write_bytes(name, b"some text"));
    let directory =
        fixture.runtime.block_on(DataDirectory::read(&fixture.storage, fixture.get_url())).unwrap();
    let tables = fixture.runtime.block_on(directory.list_tables(&fixture.storage, None)).unwrap();
    assert_eq!(tables.iter().map(|(name, _)| name).collect::<Vec<_>>(), ["depots", "events", "routes"]);
    for (_, url) in &tables {
        let table = fixture.runtime.block_on(Table::open(&fixture.storage, url)).unwrap();
        assert_eq!(format_rows(&fixture.scan_table(&table, &select_all(&table)).unwrap()), ["1"]);
    }
}

#[test]
fn estimates_distinct_counts_of_overlapping_and_disjoint_row_groups() {
    let fixture = Fixture::new();
    let build_column = |get_value: fn(i64) -> i64| {
        Arc::new(Int64Array::from_iter_values((0..100_000).map(get_value))) as ArrayRef
    };
    let names = (0..100_000).map(|row| (row % 10 != 0).then(|| format!("name-{:03}", row % 100)));
    let rows = RecordBatch::try_from_iter([
        ("unique", build_column(|row| row.wrapping_mul(0x1234_5678_9abc_def1))),
        ("repeated", build_column(|row| row % 500 * 1000)),
        ("sorted", build_column(|row| row / 50 * 1000)),
        ("name", Arc::new(StringArray::from_iter(names))),
    ]);
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10_000)).build();
    fixture.write_bytes("file", &encode_file(&rows.unwrap(), properties));
    let table = fixture.open_table().unwrap();
    let statistics = fixture.runtime.block_on(table.estimate(&select_all(&table))).unwrap();
    assert_eq!((statistics.row_count, statistics.split_count), (100_000, 2));
    for (column, expected) in statistics.columns.iter().zip([100_000.0, 500.0, 2000.0, 90.0]) {
        assert!((column.distinct_count as f64 / expected - 1.0).abs() < 0.1, "{column:?}");
    }
    assert_eq!(statistics.columns[1].bounds, Some((Scalar::Integer(0), Scalar::Integer(499_000))));
    assert_eq!((statistics.columns[3].null_count, statistics.columns[3].mean_length), (10_000, 8.0));
}

#[test]
fn missing_directory_and_link_loop_are_errors() {
    let fixture = Fixture::new();
    let columns = [Field::new("id", DataType::Int32, true)];
    let open_table = |url: &str| fixture.open_with_columns(url, &columns, Some(true));
    let empty = open_table(fixture.get_url()).unwrap();
    assert_eq!(fixture.scan_table(&empty, &select_all(&empty)).unwrap().row_count, 0);
    assert_eq!(
        open_table(&format!("{}/missing", fixture.get_url())).unwrap_err().kind,
        ErrorKind::UndefinedTable
    );

    write_id(&fixture, "a/b/file", 1);
    std::os::unix::fs::symlink("..", format!("{}/a/b/link", fixture.get_url())).unwrap();
    assert!(fixture.scan_all().unwrap_err().message.contains("loop"));
}
