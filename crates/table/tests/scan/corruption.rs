use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use plimsoll_protocol::ErrorKind;
use plimsoll_scan::{Scanner, SplitProgress};
use rand::prelude::*;

use crate::fixture::{Fixture, encode_file, select_all};
use crate::rows::{generate_properties, generate_rows, list_codecs};

#[test]
fn damaged_bytes_give_rows_or_an_error_that_names_the_file() {
    let mut error_count = 0;
    let fixture = Fixture::new();
    for (seed, codec) in list_codecs().into_iter().chain([list_codecs()[0]; 5]).cycle().take(120).enumerate()
    {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let rows = generate_rows(random, 150).project(&[seed % 18, 15]).unwrap();
        let rows = if seed % 18 == 15 { rows.project(&[0]).unwrap() } else { rows };
        let original = encode_file(&rows, generate_properties(random, &rows, codec));
        for attempt in 0..50 {
            let mut bytes = original.clone();
            for _ in 0..random.random_range(1..4) {
                *bytes.choose_mut(random).unwrap() =
                    *[0, 1, 0x7f, 0xff, random.random()].choose(random).unwrap();
            }
            // A new name keeps the footer cache from answering.
            let path = fixture.write_bytes(&format!("damaged-{seed}-{attempt}"), &bytes);
            if let Err(error) = fixture.scan_all() {
                assert!(error.message.contains(path.to_str().unwrap()), "seed {seed}: {error}");
                assert_ne!(error.kind, ErrorKind::Internal, "seed {seed}: {error}");
                error_count += 1;
            }
            std::fs::remove_file(path).unwrap();
        }
    }
    assert!(error_count > 1000, "only {error_count} files failed");
}

fn build_ids(count: i64) -> [(&'static str, ArrayRef); 1] {
    [("id", Arc::new(Int64Array::from_iter_values(0..count)))]
}

#[test]
fn truncated_and_foreign_files_are_refused() {
    let fixture = Fixture::new();
    let bytes = std::fs::read(fixture.write_columns("data", &build_ids(10))).unwrap();
    for content in [&bytes[..bytes.len() - 1], b"PAR1", b"id\n1\n"] {
        fixture.write_bytes("other", content);
        let error = fixture.scan_all().unwrap_err();
        assert_eq!(error.kind, ErrorKind::DataCorrupted);
        assert!(error.message.contains("/other"), "{error}");
    }
}

#[test]
fn file_replaced_or_removed_after_planning_fails_the_scan() {
    let fixture = Fixture::new();
    let path = fixture.write_columns("data", &build_ids(10));
    let table = fixture.open_table().unwrap();
    let spec = select_all(&table);
    std::fs::rename(fixture.write_columns("_new", &build_ids(10)), &path).unwrap();
    // The two files are equal, and a coarse clock could give them one modification time.
    std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(fixture.scan_table(&table, &spec).unwrap_err().kind, ErrorKind::SourceChanged);
    std::fs::remove_file(path).unwrap();
    assert_eq!(fixture.scan_table(&table, &spec).unwrap_err().kind, ErrorKind::SourceChanged);
}

#[test]
fn file_overwritten_while_it_is_read_fails_the_scan() {
    for new_count in [10, 200_000] {
        let fixture = Fixture::new();
        fixture.write_columns("data", &build_ids(100_000));
        let table = fixture.open_table().unwrap();
        let spec = select_all(&table);
        let split = &fixture.list_splits(&table, &spec).unwrap()[0];
        let scanner = Scanner::new(&spec, (*fixture.storage).clone()).unwrap();
        let overwrite = std::cell::LazyCell::new(|| fixture.write_columns("data", &build_ids(new_count)));
        let result = scanner.read_split(split, &mut SplitProgress::default(), 16 << 20, &mut |_| {
            std::cell::LazyCell::force(&overwrite);
            Ok(())
        });
        assert_eq!(result.unwrap_err().kind, ErrorKind::SourceChanged);
    }
}

#[test]
fn footer_that_would_exhaust_memory_or_the_stack_is_refused() {
    const SCHEMA_LIST: &[u8] = &[0x29, 0xfc];
    const GROUP_OF_ONE: &[u8] = &[0x35, 0, 0x18, 1, b'g', 0x15, 2, 0];
    let long_list = [SCHEMA_LIST, &[0xff, 0xff, 0xff, 0xff, 0x07]].concat();
    let deep_schema = [SCHEMA_LIST, &[0x80, 0x80, 0x08], &GROUP_OF_ONE.repeat(1 << 17), &[0]].concat();
    for footer in [long_list, deep_schema] {
        let fixture = Fixture::new();
        fixture.write_bytes(
            "file",
            &[b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat(),
        );
        assert_eq!(fixture.open_table().unwrap_err().kind, ErrorKind::DataCorrupted);
    }
}
