//! The tables of the schema `system`: snapshots of this coordinator's state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Float64Array, Int32Array, Int64Array, RecordBatch, StringViewArray,
    StringViewBuilder, TimestampMicrosecondArray,
};
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use plimsoll_budget::PlanningBudget;
use plimsoll_coordinator::{QueryInfo, SegmentInfo, WorkerInfo};
use plimsoll_pgformat::{Type, get_postgres_type, get_type_modifier, get_varchar_modifier};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Column, Definition, QueryRecord, RelationKey};

use crate::access::Object;
use crate::access::tables::{self, AclInfo};
use crate::definition::{get_dependencies, is_view};
use crate::relations::{compute_owner_id, compute_schema_id};
use crate::resolver::Purpose;
use crate::saved_result::build_memory_table;
use crate::{RelationInfo, RelationPattern, RowStream, Session};

/// Leaves room in a worker's plan for several scans of the table.
const MAX_INLINED_BYTES: usize = 128 << 10;
/// A writer reserves memory for a whole batch, and a row of the history can have over 64 KiB.
const WRITTEN_BATCH_LENGTH: usize = 64;
/// A statement that inlines less SQL text from the history plans at once, as one that reads no system table does.
const MAX_UNQUEUED_TEXT_BYTES: usize = 4 << 20;
/// Planning holds the values in the query, in its copy for distribution, and in the plan.
const PLANNING_COPY_COUNT: usize = 3;
/// The workers answer a query that needs more rows of `system.columns`.
const MAX_LOCAL_COLUMN_COUNT: usize = 50_000;
/// The peak heap of planning, for each row of `system.columns` that is inlined.
const PLANNING_BYTES_PER_COLUMN: usize = 2 << 10;

pub type Columns = Vec<(&'static str, ArrayRef)>;

pub async fn build_table(
    session: &Session,
    name: &str,
    purpose: Purpose,
    budget: &PlanningBudget,
    described_relations: &[RelationPattern],
) -> Result<Option<Arc<dyn TableProvider>>> {
    let (relations, _permit) = match (purpose, name) {
        (Purpose::Run(_), "relations" | "comments" | "defaults" | "view_dependencies" | "grants") => {
            session.describe_relations(&[]).await?
        }
        (Purpose::Run(_), "columns") => session.describe_relations(described_relations).await?,
        _ => Default::default(),
    };
    if purpose == Purpose::Run(None) {
        reserve_inlined_columns(&relations, budget).await?;
    }
    let list_builtin_relations = async || match purpose {
        Purpose::Describe => Ok(Vec::new()),
        Purpose::Run(_) => session.list_builtin_relations().await,
    };
    let columns = match name {
        "workers" => list_worker_columns(&session.service.cluster.list_workers()),
        "queries" => list_query_columns(&list_queries(session, purpose, budget).await?)?,
        "partition_cache" if purpose == Purpose::Describe => list_segment_columns(&[]),
        "partition_cache" => list_segment_columns(
            &session.service.list_cached_segments(&session.identity, &session.get_cached_catalog()),
        ),
        "users" => list_user_columns(session),
        "roles" => tables::list_role_columns(session),
        "memberships" => tables::list_membership_columns(session),
        "grants" => tables::list_grant_columns(session, &relations, purpose != Purpose::Describe).await?,
        "default_privileges" => tables::list_default_columns(session),
        "settings" => list_setting_columns(session),
        "schemas" if purpose == Purpose::Describe => list_schema_columns(session, &[]),
        "schemas" => list_schema_columns(session, &session.list_schemas().await?),
        "relations" => list_relation_columns(&relations),
        "columns" => list_field_columns(&relations),
        "comments" => list_text_columns(&relations, "comment", |info| info.comments.clone()),
        "defaults" => list_text_columns(&relations, "expression", list_defaults),
        "view_dependencies" => list_dependency_columns(&relations, &session.get_cached_catalog()),
        "builtin_relations" => list_relation_columns(&list_builtin_relations().await?),
        "builtin_columns" => list_field_columns(&list_builtin_relations().await?),
        _ => return Ok(None),
    };
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    let batch = RecordBatch::try_from_iter_with_nullable(columns)?;
    match purpose {
        Purpose::Run(Some(reader)) if count_value_bytes(&batch) > MAX_INLINED_BYTES => {
            let build_slice =
                |offset| batch.slice(offset, WRITTEN_BATCH_LENGTH.min(batch.num_rows() - offset));
            let slices = (0..batch.num_rows()).step_by(WRITTEN_BATCH_LENGTH).map(build_slice);
            let rows = RowStream::from_batches(batch.schema(), slices.collect());
            session.write_temporary_table(rows, reader).await
        }
        _ => build_memory_table(batch.schema(), vec![batch]),
    }
    .map(Some)
}

/// Readers of many columns wait for their memory while they hold none, so that they do not each get a part of it.
async fn reserve_inlined_columns(relations: &[RelationInfo], budget: &PlanningBudget) -> Result<()> {
    let column_count: usize =
        relations.iter().flat_map(|info| &info.schema).map(|schema| schema.fields().len()).sum();
    if column_count > MAX_LOCAL_COLUMN_COUNT {
        bail!(
            LimitExceeded,
            "the coordinator inlines at most {MAX_LOCAL_COLUMN_COUNT} rows of system.columns"
        );
    }
    budget.reserve_ahead(PLANNING_BYTES_PER_COLUMN * column_count).await
}

fn count_value_bytes(batch: &RecordBatch) -> usize {
    let count_column_bytes = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) => texts.lengths().map(|length| size_of::<u64>() + length as usize).sum(),
        None => size_of::<u64>() * column.len(),
    };
    batch.columns().iter().map(count_column_bytes).sum()
}

/// Readers of a large history wait for its memory while they hold none, so that they do not each get a part of it.
async fn list_queries(
    session: &Session,
    purpose: Purpose,
    budget: &PlanningBudget,
) -> Result<Vec<QueryInfo>> {
    if purpose == Purpose::Describe {
        return Ok(Vec::new());
    }
    let list_visible = || session.service.list_queries(&session.identity);
    let text_bytes: usize = list_visible().iter().map(|info| info.record.sql.len()).sum();
    if purpose == Purpose::Run(None) && text_bytes > MAX_UNQUEUED_TEXT_BYTES {
        budget.reserve_ahead(PLANNING_COPY_COUNT * text_bytes).await?;
    }
    Ok(list_visible())
}

pub fn build_text<T, Text: Into<Option<String>>>(rows: &[T], get_value: impl Fn(&T) -> Text) -> ArrayRef {
    Arc::new(rows.iter().map(|row| get_value(row).into().map(escape_zero_bytes)).collect::<StringViewArray>())
}

/// The text format cannot hold U+0000, so one such value would fail every reader of its table.
fn escape_zero_bytes<Text: AsRef<str> + From<String>>(text: Text) -> Text {
    if text.as_ref().contains('\0') { text.as_ref().replace('\0', "\\0").into() } else { text }
}

/// Refers to `texts` without copying them.
fn build_shared_text(texts: impl Iterator<Item = Arc<str>>) -> Result<ArrayRef> {
    let mut builder = StringViewBuilder::new();
    for text in texts.map(escape_zero_bytes) {
        let length = text.len() as u32;
        let block = builder.append_block(Bytes::from_owner(Arc::<[u8]>::from(text)).into());
        builder.try_append_view(block, 0, length)?;
    }
    Ok(Arc::new(builder.finish()))
}

pub fn build_integers<T>(rows: &[T], get_value: impl Fn(&T) -> u64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| get_value(row) as i64)))
}

/// Has a row for each view and each relation that it names, and one for the view itself.
fn list_dependency_columns(relations: &[RelationInfo], catalog: &Catalog) -> Columns {
    let ids = BTreeMap::from_iter(relations.iter().map(|info| ((&*info.schema_name, &*info.name), info.id)));
    let find_id =
        |key: &RelationKey| ids.get(&(catalog.get_schema_name(key.schema_id)?, &*key.name)).copied();
    let pairs = relations.iter().filter(|info| is_view(&info.definition)).flat_map(|view| {
        let used_ids =
            BTreeSet::from_iter(get_dependencies(&view.definition).filter_map(find_id).chain([view.id]));
        used_ids.into_iter().map(|id| (view.id, id))
    });
    let (view_ids, relation_ids): (Vec<_>, Vec<_>) = pairs.unzip();
    vec![
        ("view_id", Arc::new(Int32Array::from(view_ids))),
        ("relation_id", Arc::new(Int32Array::from(relation_ids))),
    ]
}

fn list_worker_columns(workers: &[WorkerInfo]) -> Columns {
    vec![
        ("worker_id", build_text(workers, |worker| format!("{:016x}", worker.worker_id.0))),
        ("address", build_text(workers, |worker| worker.address.to_string())),
        ("pid", build_integers(workers, |worker| worker.pid.into())),
        ("state", build_text(workers, |worker| worker.state.get_name().to_owned())),
        ("memory_cap_bytes", build_integers(workers, |worker| worker.memory_cap_bytes)),
        ("peak_rss_bytes", build_integers(workers, |worker| worker.peak_rss_bytes)),
        ("reserved_bytes", build_integers(workers, |worker| worker.reserved_bytes)),
        ("spill_bytes", build_integers(workers, |worker| worker.spill_bytes)),
        ("rss_bytes", build_integers(workers, |worker| worker.rss_bytes)),
        ("thread_count", build_integers(workers, |worker| worker.thread_count.into())),
        ("weight", Arc::new(Float64Array::from_iter_values(workers.iter().map(|worker| worker.weight)))),
        ("node_id", build_text(workers, |worker| worker.node_id.to_string())),
        ("bucket_count", build_integers(workers, |worker| worker.bucket_count)),
        ("cpu_ms", build_integers(workers, |worker| worker.cpu_times.process_ms)),
        ("query_cpu_ms", build_integers(workers, |worker| worker.cpu_times.query_ms)),
        ("network_cpu_ms", build_integers(workers, |worker| worker.cpu_times.network_ms)),
        ("io_cpu_ms", build_integers(workers, |worker| worker.cpu_times.get_io_ms())),
        ("partition_cache_bytes", build_integers(workers, |worker| worker.partition_cache_bytes)),
        (
            "partition_cache_capacity_bytes",
            build_integers(workers, |worker| worker.partition_cache_capacity_bytes),
        ),
    ]
}

fn list_segment_columns(segments: &[SegmentInfo]) -> Columns {
    vec![
        ("table_name", build_text(segments, |segment| segment.table_name.clone())),
        ("key_names", build_text(segments, |segment| segment.key_names.join(", "))),
        ("segment_id", build_text(segments, |segment| segment.segment_id.clone())),
        ("file_count", build_integers(segments, |segment| segment.file_count)),
        ("row_count", build_integers(segments, |segment| segment.row_count)),
        ("hot_key_count", build_integers(segments, |segment| segment.hot_key_count)),
        ("complete_column_count", build_integers(segments, |segment| segment.complete_column_count)),
        ("disk_bytes", build_integers(segments, |segment| segment.disk_bytes)),
        ("replica_count", build_integers(segments, |segment| segment.replica_count)),
    ]
}

fn list_query_columns(entries: &[QueryInfo]) -> Result<Columns> {
    let queries = &Vec::from_iter(entries.iter().map(|entry| &entry.record));
    let build_final_figures = |get_value: fn(&QueryRecord) -> u64| -> ArrayRef {
        let values =
            queries.iter().map(|query| (!query.has_partial_figures).then(|| get_value(query) as i64));
        Arc::new(Int64Array::from_iter(values))
    };
    let submission_times = queries.iter().map(|query| query.submitted_at as i64);
    Ok(vec![
        ("query_id", build_text(queries, |query| query.query_id.clone())),
        ("user_name", build_text(queries, |query| query.user_name.clone())),
        ("sql", build_shared_text(queries.iter().map(|query| query.sql.clone()))?),
        ("state", build_text(entries, |entry| entry.state.get_name().to_owned())),
        ("attempt_count", build_integers(queries, |query| query.statistics.attempt_count.into())),
        ("queued_ms", build_final_figures(|query| query.statistics.queued_ms)),
        ("elapsed_ms", build_final_figures(|query| query.elapsed_ms)),
        ("peak_memory_bytes", build_final_figures(|query| query.statistics.peak_memory_bytes)),
        ("spilled_bytes", build_final_figures(|query| query.statistics.spilled_bytes)),
        ("error", build_text(queries, |query| query.error.as_ref().map(|error| error.message.clone()))),
        (
            "sqlstate",
            build_text(queries, |query| query.error.as_ref().map(|error| error.kind.get_sqlstate().into())),
        ),
        (
            "submitted_at",
            Arc::new(TimestampMicrosecondArray::from_iter_values(submission_times).with_timezone("UTC")),
        ),
        ("cpu_ms", build_final_figures(|query| query.statistics.cpu_ms)),
        (
            "progress",
            Arc::new(Float64Array::from_iter_values(queries.iter().map(|query| query.statistics.progress))),
        ),
        ("wait_reason", build_text(queries, |query| query.statistics.wait_reason.clone())),
        ("retry_reason", build_text(queries, |query| query.statistics.retry_reason.clone())),
        ("timeline", build_text(queries, |query| serde_json::to_string(&query.timeline).ok())),
        ("shared_with_count", build_integers(queries, |query| query.statistics.shared_with_count.into())),
        ("shuffled_bytes", build_final_figures(|query| query.statistics.shuffled_bytes)),
        (
            "partition_cache_read_bytes",
            build_final_figures(|query| query.statistics.partition_cache_read_bytes),
        ),
    ])
}

fn list_user_columns(session: &Session) -> Columns {
    let catalog = session.get_cached_catalog();
    let users: Vec<_> = catalog.users.iter().filter(|(name, _)| session.identity.may_access(name)).collect();
    vec![
        ("user_name", build_text(&users, |(name, _)| name.to_string())),
        ("role", build_text(&users, |(_, user)| user.role.get_name().to_owned())),
        ("priority", build_text(&users, |(_, user)| user.priority.get_name().to_owned())),
    ]
}

fn list_setting_columns(session: &Session) -> Columns {
    let entries: Vec<_> = session.get_settings().list_entries().collect();
    vec![
        ("name", build_text(&entries, |(name, _)| name.to_string())),
        ("setting", build_text(&entries, |(_, value)| value.to_string())),
    ]
}

pub fn build_booleans<T>(rows: &[T], get_value: impl Fn(&T) -> bool) -> ArrayRef {
    Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(get_value(row)))))
}

pub fn build_small_integers<T>(rows: &[T], get_value: impl Fn(&T) -> i32) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(get_value)))
}

fn list_schema_columns(session: &Session, schemas: &[(String, String)]) -> Columns {
    let catalog = session.get_cached_catalog();
    let rights = session.identity.get_rights(&catalog);
    let objects = schemas.iter().map(|(name, _)| Object::from_schema_name(&catalog, name));
    let acls = Vec::from_iter(objects.map(|object| AclInfo::new(&catalog, &rights, &object)));
    vec![
        ("schema_id", build_small_integers(schemas, |(name, _)| compute_schema_id(name))),
        ("name", build_text(schemas, |(name, _)| name.clone())),
        ("owner_id", build_small_integers(schemas, |(_, owner)| compute_owner_id(owner))),
        ("owner", build_text(schemas, |(_, owner)| owner.clone())),
        ("acl", build_text(&acls, |acl| acl.text.clone())),
        ("is_accessible", build_booleans(&acls, |acl| acl.is_accessible)),
    ]
}

fn list_relation_columns(relations: &[RelationInfo]) -> Columns {
    let describe = |info: &RelationInfo| match &info.definition {
        Definition::External { location, .. } => ("external table", Some(location.clone()), None),
        Definition::Managed { .. } => ("table", None, None),
        Definition::View { sql, .. } => ("view", None, Some(sql.clone())),
    };
    vec![
        ("relation_id", build_small_integers(relations, |info| info.id)),
        ("name", build_text(relations, |info| info.name.clone())),
        ("kind", build_text(relations, |info| describe(info).0.to_owned())),
        ("owner_id", build_small_integers(relations, |info| compute_owner_id(&info.owner))),
        ("owner", build_text(relations, |info| info.owner.clone())),
        ("location", build_text(relations, |info| describe(info).1)),
        ("definition", build_text(relations, |info| describe(info).2)),
        ("schema_id", build_small_integers(relations, |info| compute_schema_id(&info.schema_name))),
        ("schema_name", build_text(relations, |info| info.schema_name.clone())),
        ("is_visible", build_booleans(relations, |info| info.is_visible)),
        ("acl", build_text(relations, |info| info.acl.text.clone())),
        ("is_accessible", build_booleans(relations, |info| info.acl.is_accessible)),
    ]
}

/// Only a managed table has any.
fn get_declared_columns(info: &RelationInfo) -> &[Column] {
    if let Definition::Managed { columns, .. } = &info.definition { columns } else { &[] }
}

fn list_defaults(info: &RelationInfo) -> Vec<(i32, String)> {
    let columns = get_declared_columns(info).iter().zip(1..);
    columns.filter_map(|(column, position)| Some((position, column.default_sql.clone()?))).collect()
}

/// `list_texts` returns texts with the positions of the columns to which they belong.
fn list_text_columns(
    relations: &[RelationInfo],
    name: &'static str,
    list_texts: fn(&RelationInfo) -> Vec<(i32, String)>,
) -> Columns {
    let rows = relations
        .iter()
        .flat_map(|info| list_texts(info).into_iter().map(|(position, text)| (info.id, position, text)));
    let rows: Vec<_> = rows.collect();
    vec![
        ("relation_id", build_small_integers(&rows, |(id, ..)| *id)),
        ("ordinal_position", build_small_integers(&rows, |(_, position, _)| *position)),
        (name, build_text(&rows, |(.., text)| text.clone())),
    ]
}

fn list_field_columns(relations: &[RelationInfo]) -> Columns {
    let fields = relations.iter().flat_map(|info| {
        let fields = info.schema.iter().flat_map(|schema| schema.fields()).enumerate();
        fields.map(|(index, field)| (info.id, index as i32 + 1, field, get_declared_columns(info).get(index)))
    });
    let fields: Vec<_> = fields.collect();
    let types = Vec::from_iter(fields.iter().map(|(.., field, column)| {
        match column.and_then(|column| column.max_length) {
            Some(plimsoll_planner::UNLIMITED_LENGTH) => (Type::VARCHAR, -1),
            Some(max_length) => (Type::VARCHAR, get_varchar_modifier(max_length)),
            None => (get_postgres_type(field.data_type()), get_type_modifier(field.data_type())),
        }
    }));
    let not_null_flags =
        fields.iter().map(|(.., column)| Some(column.is_some_and(|column| column.is_not_null)));
    vec![
        ("relation_id", build_small_integers(&fields, |(id, ..)| *id)),
        ("ordinal_position", build_small_integers(&fields, |(_, position, ..)| *position)),
        ("name", build_text(&fields, |(.., field, _)| field.name().clone())),
        ("type_id", build_small_integers(&types, |(value_type, _)| value_type.oid() as i32)),
        ("type_modifier", build_small_integers(&types, |(_, modifier)| *modifier)),
        ("is_not_null", Arc::new(BooleanArray::from_iter(not_null_flags))),
        (
            "default_expression",
            build_text(&fields, |(.., column)| column.and_then(|column| column.default_sql.clone())),
        ),
    ]
}
