//! Deleted rows, which a Delta log supplies.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{BooleanArray, Int64Array, RecordBatch};
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plimsoll_protocol::scan::DeletedRows;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use roaring::{RoaringBitmap, RoaringTreemap};
use serde_json::{Value, json};

use crate::filtering::{evaluate_expr, generate_predicate};
use crate::fixture::*;
use crate::rows::*;

#[test]
fn random_deletions_and_filters_select_the_same_rows_as_plain_evaluation() {
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (rows, fixture) = (generate_rows(random, 12_000), Fixture::new());
        fixture.write_bytes(
            "file",
            &encode_file(&rows, generate_properties(random, &rows, Compression::SNAPPY)),
        );
        let (table, rows) = (fixture.open_table().unwrap(), convert_to_engine_types(&rows));
        let fraction = [0.001, 0.3, 0.99][seed as usize % 3];
        let deleted =
            RoaringBitmap::from_iter((0..rows.row_count as u32).filter(|_| random.random_bool(fraction)));
        let is_live =
            BooleanArray::from_iter((0..rows.row_count as u32).map(|row| Some(!deleted.contains(row))));
        let (mut spec, mut expected) = (select_all(&table), rows.filter_rows(&is_live).unwrap());
        if seed % 2 == 0 {
            let filter = spec.filter.insert(generate_predicate(random, &rows, 2));
            expected = expected
                .filter_rows(arrow::array::as_boolean_array(&evaluate_expr(filter, &expected)))
                .unwrap();
        }
        let (mut splits, mut bitmap, mut position) =
            (fixture.list_splits(&table, &select_all(&table)).unwrap(), Vec::new(), 0);
        deleted.serialize_into(&mut bitmap).unwrap();
        for row_group in splits.iter_mut().flat_map(|split| &mut split.row_groups) {
            row_group.conjuncts = (0..plimsoll_scan::Conjunct::split_filter(&spec).unwrap().len()).collect();
            row_group.deleted_rows =
                Some(DeletedRows { first_row_position: position, bitmap: bitmap.clone().into() });
            position += row_group.rows.end;
        }
        let spilled = Fixture::collect_rows(&fixture.create_spilling_scanner(&spec), &spec, &splits, true);
        for actual in [fixture.read_splits(&spec, &splits), spilled] {
            assert_batches_equal(&actual.unwrap(), &expected, &format!("seed {seed}"));
        }
    }
}

/// Returns the `add` action of a new file, and writes the first commit.
fn write_file(fixture: &Fixture, name: &str, row_count: i64) -> Value {
    let schema = json!({"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": true, "metadata": {}}]});
    let features = ["deletionVectors"];
    let protocol = json!({"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features});
    let metadata = json!({
        "id": "table", "format": {"provider": "parquet", "options": {}}, "schemaString": schema.to_string(),
        "partitionColumns": [], "configuration": {}
    });
    commit_actions(fixture, 0, [json!({"protocol": protocol}), json!({"metaData": metadata})]);
    let rows =
        RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..row_count)) as _)]);
    let properties = WriterProperties::builder().set_max_row_group_row_count(None).build();
    let bytes = encode_file(&rows.unwrap(), properties);
    fixture.write_bytes(name, &bytes);
    json!({"path": name, "size": bytes.len(), "partitionValues": {}, "modificationTime": 0, "dataChange": true})
}

fn commit_actions(fixture: &Fixture, version: u64, [first, second]: [Value; 2]) {
    fixture.write_bytes(&format!("_delta_log/{version:020}.json"), format!("{first}\n{second}").as_bytes());
}

fn add_vector(mut action: Value, rows: &RoaringTreemap) -> Value {
    let mut bytes = vec![0xd1, 0xd3, 0x39, 0x64];
    rows.serialize_into(&mut bytes).unwrap();
    action["deletionVector"] = json!({
        "storageType": "i", "pathOrInlineDv": z85::encode(&bytes), "sizeInBytes": bytes.len(), "cardinality": rows.len()
    });
    action
}

#[test]
fn a_vector_changes_the_id_of_only_its_file() {
    let fixture = Fixture::new();
    let [first, second] = ["a", "b"].map(|name| write_file(&fixture, name, 3));
    let list_ids = || {
        HashSet::<_>::from_iter(
            fixture.take_snapshot(&fixture.open_table().unwrap()).iterate_files().map(|file| file.get_id()),
        )
    };
    commit_actions(&fixture, 1, [json!({"add": first}), json!({"add": second})]);
    let (original_ids, changed) = (list_ids(), add_vector(first.clone(), &[1].into()));
    commit_actions(&fixture, 2, [json!({"remove": first}), json!({"add": changed})]);
    assert_eq!((list_ids().len(), list_ids().intersection(&original_ids).count()), (2, 1));
    commit_actions(&fixture, 3, [json!({"remove": changed}), json!({"add": first})]);
    assert_eq!(list_ids(), original_ids);
}

#[test]
fn a_split_has_a_bounded_part_of_a_dense_vector() {
    let (fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(0));
    let deleted = RoaringTreemap::from_iter((0..1_500_000).filter(|_| random.random_bool(0.5)));
    let action = add_vector(write_file(&fixture, "a", 1_500_000), &deleted);
    commit_actions(&fixture, 1, [json!({"commitInfo": {}}), json!({"add": action})]);
    let table = fixture.open_table().unwrap();
    let splits = fixture.list_splits(&table, &select_all(&table)).unwrap();
    assert!(splits.iter().all(|split| postcard::to_stdvec(split).unwrap().len() < 100 << 10));
    assert_eq!(
        fixture.read_splits(&select_all(&table), &splits).unwrap().row_count as u64,
        1_500_000 - deleted.len()
    );
}
