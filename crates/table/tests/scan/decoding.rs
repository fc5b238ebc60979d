use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::TimestampMicrosecondType;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{ByteArrayType, DataType, FixedLenByteArrayType, Int96, Int96Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use plimsoll_page::{Batch, MAX_BATCH_ROWS};
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_scan::{ScanOutcome, Scanner, SplitProgress, TableStorage};
use rand::prelude::*;

use crate::fixture::{Fixture, assert_batches_equal, encode_file, select_all};
use crate::rows::{convert_to_engine_types, generate_properties, generate_rows, list_codecs};

#[test]
fn reads_every_type_encoding_and_codec() {
    for (seed, codec) in list_codecs().into_iter().cycle().take(84).enumerate() {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let rows = generate_rows(random, [1, 70, 3000, 9000, 60_000][seed % 5]);
        let fixture = Fixture::new();
        fixture.write_bytes("file", &encode_file(&rows, generate_properties(random, &rows, codec)));
        let context = format!("seed {seed}");
        assert_batches_equal(&fixture.scan_all().expect(&context), &convert_to_engine_types(&rows), &context);
    }
}

/// Scans a file of one column, written without Arrow's help.
fn scan_values<T: DataType>(declaration: &str, values: &[T::T]) -> Result<Batch> {
    let schema = parse_message_type(&format!("message m {{ required {declaration}; }}")).unwrap();
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let mut column = row_group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(values, None, None).unwrap();
    column.close().unwrap();
    row_group.close().unwrap();
    let fixture = Fixture::new();
    fixture.write_bytes("file", &writer.into_inner().unwrap());
    fixture.scan_all()
}

#[test]
fn reads_int96_beyond_the_range_of_nanoseconds() {
    // 9999-12-31 00:00:01.5, and the epoch.
    let values = [Int96::from(vec![1_500_000_000, 0, 5_373_484]), Int96::from(vec![0, 0, 2_440_588])];
    let batch = scan_values::<Int96Type>("int96 moment", &values).unwrap();
    assert_eq!(
        batch.columns[0].as_primitive::<TimestampMicrosecondType>().values(),
        &[253_402_214_401_500_000, 0]
    );
}

#[test]
fn reads_byte_array_decimals_and_uuids() {
    let values = [vec![0xff, 0x00].into(), vec![0x7f].into()];
    let batch = scan_values::<ByteArrayType>("binary price (DECIMAL(10,2))", &values).unwrap();
    assert_eq!(batch.columns[0].as_primitive::<arrow::datatypes::Decimal128Type>().values(), &[-256, 127]);
    let batch = scan_values::<FixedLenByteArrayType>(
        "fixed_len_byte_array(16) id (UUID)",
        &[Vec::from_iter(0..16).into()],
    );
    assert_eq!(batch.unwrap().columns[0].as_string_view().value(0), "00010203-0405-0607-0809-0a0b0c0d0e0f");
}

#[test]
fn refuses_text_that_is_not_utf8() {
    let error = scan_values::<ByteArrayType>("binary city (STRING)", &[vec![b'a', 0xff].into()]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidData);
    assert!(error.message.contains("column \"city\""), "{error}");
}

#[test]
fn reads_rows_up_to_the_limit_and_refuses_larger_ones() {
    let fixture = Fixture::new();
    let values = ["a".to_owned(), "b".repeat(3 << 20), "c".to_owned()];
    fixture.write_columns("file", &[("note", Arc::new(StringArray::from_iter_values(&values)))]);
    assert!(fixture.scan_all().unwrap().columns[0].as_string_view().iter().flatten().eq(&values));

    fixture
        .write_columns("file", &[("note", Arc::new(StringArray::from_iter_values(["x".repeat(9 << 20)])))]);
    let error = fixture.scan_all().unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    assert!(error.message.contains("column \"note\""), "{error}");
}

#[test]
fn fills_batches_across_small_pages() {
    let fixture = Fixture::new();
    let rows =
        RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..50_000)) as _)]).unwrap();
    let properties =
        WriterProperties::builder().set_write_batch_size(100).set_data_page_row_count_limit(100).build();
    fixture.write_bytes("file", &encode_file(&rows, properties));
    let table = fixture.open_table().unwrap();
    let spec = select_all(&table);
    let split = &fixture.list_splits(&table, &spec).unwrap()[0];
    let mut row_counts = Vec::new();
    let scanner = Scanner::new(&spec, (*fixture.storage).clone()).unwrap();
    let outcome = scanner.read_split(split, &mut SplitProgress::default(), 8 << 20, &mut |batch| {
        row_counts.push(batch.row_count);
        Ok(())
    });
    assert_eq!(outcome, Ok(ScanOutcome::Finished));
    assert!(
        row_counts[..row_counts.len() - 1].iter().all(|&count| count >= MAX_BATCH_ROWS * 7 / 8),
        "{row_counts:?}"
    );
}

#[test]
fn large_row_group_is_shared_by_splits() {
    let fixture = Fixture::new();
    let ids = Int64Array::from_iter((0..5_000_000).map(|id| (id % 1000 != 0).then_some(id)));
    let rows = RecordBatch::try_from_iter([("id", Arc::new(ids) as _)]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(None).build();
    fixture.write_bytes("file", &encode_file(&rows, properties));
    let table = fixture.open_table().unwrap();
    assert!(fixture.list_splits(&table, &select_all(&table)).unwrap().len() > 1);
    assert_batches_equal(&fixture.scan_all().unwrap(), &convert_to_engine_types(&rows), "one row group");
}

/// Returns a Snappy stream that holds the first half of `page` as a literal, and the equal second half as copies.
fn compress_with_distant_copies(page: &[u8]) -> Vec<u8> {
    let half = page.len() as u32 / 2;
    let header = snap::raw::Encoder::new().compress_vec(page).unwrap()[..3].to_vec();
    let copy = [&[63 << 2 | 3][..], &half.to_le_bytes()].concat();
    [
        &header,
        &[63 << 2][..],
        &(half - 1).to_le_bytes(),
        &page[..half as usize],
        &copy.repeat(half as usize / 64),
    ]
    .concat()
}

#[test]
fn reads_snappy_copies_from_beyond_the_usual_window() {
    let ids = Int64Array::from_iter_values((0..128_000).map(|row| row % 64_000));
    let page = compress_with_distant_copies(ids.values().inner());
    let schema = Arc::new(parse_message_type("message m { required int64 id; }").unwrap());
    let descriptor = SchemaDescriptor::new(schema.clone()).column(0);
    let mut chunk = TrackedWrite::new(Vec::new());
    let page = Page::DataPage {
        buf: page.into(),
        num_values: ids.len() as u32,
        encoding: Encoding::PLAIN,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    SerializedPageWriter::new(&mut chunk).write_page(CompressedPage::new(page, ids.len() * 8)).unwrap();
    let chunk = bytes::Bytes::from(chunk.into_inner().unwrap());
    let metadata = ColumnChunkMetaData::builder(descriptor)
        .set_compression(Compression::SNAPPY)
        .set_num_values(ids.len() as i64)
        .set_total_compressed_size(chunk.len() as i64);
    let column = ColumnCloseResult {
        bytes_written: chunk.len() as u64,
        rows_written: ids.len() as u64,
        metadata: metadata.build().unwrap(),
        bloom_filter: None,
        column_index: None,
        offset_index: None,
    };
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    row_group.append_column(&chunk, column).unwrap();
    row_group.close().unwrap();
    let fixture = Fixture::new();
    fixture.write_bytes("file", &writer.into_inner().unwrap());
    assert!(fixture.scan_all().unwrap().columns[0].as_primitive() == &ids);
}

#[test]
fn reading_a_file_in_tmpfs_announces_no_wait() {
    static WAIT_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut fixture = Fixture::create_in(tempfile::tempdir_in("/dev/shm").unwrap());
    fixture.storage =
        plimsoll_table::MetadataStorage::new(TableStorage::new(fixture.runtime.handle().clone(), || {
            _ = WAIT_COUNT.fetch_add(1, Relaxed)
        }));
    fixture.write_columns("file", &[("id", Arc::new(Int64Array::from_iter_values(0..100_000)))]);
    assert_eq!(fixture.scan_all().unwrap().row_count, 100_000);
    assert_eq!(WAIT_COUNT.load(Relaxed), 0);
}
