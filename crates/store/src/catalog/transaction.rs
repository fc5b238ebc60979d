//! The uncommitted catalog changes of one session, under optimistic concurrency control.
//!
//! Each statement adds a step: a function from a catalog to changes. A commit calls them again on the newest
//! version, so whatever a statement checked is checked against what others have committed since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plimsoll_protocol::{Error, Result, error};

use crate::catalog::temporary::{TemporaryRelations, select_durable_changes};
use crate::collection::claims::Claim;
use crate::{
    Catalog, Change, Claims, DataFiles, Relation, RelationId, RelationKey, SchemaId, Store, have_same_rows,
};

type PlanChanges = dyn Fn(&Catalog) -> Result<Vec<Change>> + Send + Sync;

struct Step {
    plan_changes: Box<PlanChanges>,
    changes: Vec<Change>,
    /// For each of `changes`, the state that it overwrote.
    overwritten: Vec<Option<Change>>,
    /// For each of `changes`, the key that its relation had.
    relation_keys: Vec<Option<RelationKey>>,
}

/// The query that wrote uncommitted files stays pending for as long as its step exists.
impl Claim for Step {
    fn add_claims(&self, claims: &mut Claims, _: &Catalog) {
        claims.query_ids.extend(self.changes.iter().filter_map(|change| match change {
            Change::EndWrite { query_id, .. } => Some(query_id.clone()),
            _ => None,
        }));
    }
}

impl Step {
    /// Returns the changes, provided that on `catalog` the statement has the effect that its client has seen.
    fn validate_changes(&self, catalog: &Catalog) -> Result<Vec<Change>> {
        for (change, overwritten) in self.changes.iter().zip(&self.overwritten) {
            let is_unchanged = match (&catalog.get_overwritten_state(change), overwritten) {
                (
                    Some(Change::AddFiles { files, .. }),
                    Some(Change::AddFiles { files: earlier_files, .. }),
                ) => have_same_rows(files, earlier_files),
                (state, earlier_state) => state == earlier_state,
            };
            if !is_unchanged {
                return Err(build_conflict_error(describe_conflict(change)));
            }
        }
        let changes = (self.plan_changes)(catalog).map_err(build_conflict_error)?;
        match changes.iter().find(|change| !self.changes.contains(change)) {
            Some(change) => Err(build_conflict_error(describe_conflict(change))),
            None => Ok(self.changes.clone()),
        }
    }

    /// Returns whether it changes the relation that has `relation_id`, or the one that was at `key`.
    fn changes_relation(&self, key: &RelationKey, relation_id: RelationId) -> bool {
        self.relation_keys.iter().flatten().any(|changed_key| changed_key == key)
            || self.changes.iter().any(|change| match change {
                Change::SetRelation { relation: Some(relation), .. } => relation.id == relation_id,
                _ => get_table_id(change) == Some(relation_id),
            })
    }
}

/// Returns the table whose files `change` adds or removes.
fn get_table_id(change: &Change) -> Option<RelationId> {
    match *change {
        Change::AddFiles { relation_id, .. }
        | Change::RemoveFiles { relation_id, .. }
        | Change::RemoveAllFiles { relation_id } => Some(relation_id),
        _ => None,
    }
}

fn list_relation_keys(catalog: &Catalog, changes: &[Change]) -> Vec<Option<RelationKey>> {
    let table_ids = BTreeSet::from_iter(changes.iter().filter_map(get_table_id));
    let tables = catalog.list_relations().filter(|(_, relation)| table_ids.contains(&relation.id));
    let table_keys = BTreeMap::from_iter(tables.map(|(key, relation)| (relation.id, key)));
    let find_key = |change: &Change| match change {
        Change::SetRelation { key, .. } | Change::RemoveInferredScales { key } => Some(key.clone()),
        _ => table_keys.get(&get_table_id(change)?).cloned(),
    };
    changes.iter().map(find_key).collect()
}

/// A step holds its content twice: in its changes, and in the function that plans them.
fn estimate_bytes(changes: &[Change]) -> usize {
    2 * serde_json::to_vec(changes).map_or(0, |json| json.len())
}

impl TemporaryRelations {
    pub fn estimate_bytes(&self) -> usize {
        estimate_bytes(&self.0)
    }
}

fn describe_conflict(change: &Change) -> String {
    match change {
        Change::SetSchema { name, .. } => format!("another transaction has changed schema \"{name}\""),
        Change::SetRelation { key, .. } => {
            format!("another transaction has changed relation \"{}\"", key.name)
        }
        Change::SetUser { name, .. } => format!("another transaction has changed user \"{name}\""),
        _ => "another transaction has changed a table that this one writes".into(),
    }
}

fn build_conflict_error(cause: impl std::fmt::Display) -> Error {
    error!(SourceChanged, "could not serialize access, and nothing was committed: {cause}")
}

#[derive(Default)]
pub struct CatalogTransaction {
    steps: Vec<Arc<Step>>,
    /// What was committed at each key when the transaction first read the relation there.
    read_relations: BTreeMap<RelationKey, Option<Arc<Relation>>>,
    /// The same for the files of each table, with its name.
    read_files: BTreeMap<RelationId, (String, DataFiles)>,
    /// Those that the session's earlier transactions have left.
    temporary_relations: Arc<TemporaryRelations>,
    /// The temporary tables with `ON COMMIT DROP`.
    pub transient_ids: BTreeSet<RelationId>,
}

impl CatalogTransaction {
    /// Returns this transaction, and starts the session's next one in its place.
    pub fn take_changes(&mut self) -> Self {
        let temporary_relations = self.temporary_relations.clone();
        std::mem::replace(self, Self { temporary_relations, ..Self::default() })
    }

    /// Takes the relations of [`Self::plan_commit`], once the commit has succeeded.
    pub fn set_temporary_relations(&mut self, store: &Store, relations: TemporaryRelations) {
        self.temporary_relations = store.register_claim(relations);
    }

    /// Claims the files of the temporary tables that a commit would leave, until the result is dropped.
    pub fn claim_temporary_relations(&self, store: &Store) -> Option<Arc<TemporaryRelations>> {
        self.may_have_temporary_relations().then(|| {
            store.register_claim(
                self.overlay_changes(store.get_cached_catalog()).extract_temporary_relations(),
            )
        })
    }

    /// Returns whether a step drops, replaces or truncates a managed table.
    pub fn has_file_removal(&self) -> bool {
        self.list_changes().any(|change| matches!(change, Change::RemoveAllFiles { .. }))
    }

    pub fn may_have_temporary_relations(&self) -> bool {
        let mut changes = self.temporary_relations.0.iter().chain(self.list_changes());
        changes.any(|change| matches!(change, Change::SetRelation { key, .. } if key.schema_id == SchemaId::TEMPORARY))
    }

    /// Returns `committed` with the session's temporary relations and the transaction's changes.
    pub fn overlay_changes(&self, mut committed: Arc<Catalog>) -> Arc<Catalog> {
        let changes = self.temporary_relations.0.iter().chain(self.list_changes());
        changes.for_each(|change| Arc::make_mut(&mut committed).apply_change(change.clone()));
        committed
    }

    /// Adds the changes that `plan_changes` returns for the cached catalog of `store` with the earlier steps.
    /// Returns an estimate of their memory.
    pub fn add_step(
        &mut self,
        store: &Store,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>> + Send + Sync + 'static,
    ) -> Result<usize> {
        let catalog = self.overlay_changes(store.get_cached_catalog());
        let changes = plan_changes(&catalog)?;
        let byte_count = estimate_bytes(&changes);
        if !changes.is_empty() {
            let overwritten = changes.iter().map(|change| catalog.get_overwritten_state(change)).collect();
            self.steps.push(store.register_claim(Step {
                plan_changes: Box::new(plan_changes),
                relation_keys: list_relation_keys(&catalog, &changes),
                changes,
                overwritten,
            }));
        }
        Ok(byte_count)
    }

    pub fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn truncate_steps(&mut self, step_count: usize) {
        self.steps.truncate(step_count);
    }

    /// Notes that a statement on the catalog `committed` reads `relation`. The transaction may then replace, drop or empty
    /// it only in that state, since it would otherwise discard rows that it has not seen.
    pub fn record_read(&mut self, committed: &Catalog, key: &RelationKey, relation: &Relation) {
        if key.schema_id != SchemaId::TEMPORARY {
            self.read_relations.entry(key.clone()).or_insert_with(|| committed.get_relation(key).cloned());
            self.read_files
                .entry(relation.id)
                .or_insert_with(|| (key.name.clone(), committed.get_files(relation.id)));
        }
    }

    /// Fails if the transaction's own changes of the relation at `key` conflict with `committed`. Their overlay is then a
    /// state that the relation has never had, such as a replaced table's definition with none of its files.
    pub fn validate_relation(
        &self,
        committed: &Catalog,
        key: &RelationKey,
        relation_id: RelationId,
    ) -> Result<()> {
        let is_relevant = |step: &Arc<Step>| step.changes_relation(key, relation_id);
        let Some(last_index) = self.steps.iter().rposition(is_relevant) else { return Ok(()) };
        let mut catalog = self.add_temporary_relations(committed);
        for step in &self.steps[..=last_index] {
            if is_relevant(step) {
                step.validate_changes(&catalog)?;
            }
            step.changes.iter().for_each(|change| catalog.apply_change(change.clone()));
        }
        Ok(())
    }

    /// Returns the changes that commit the transaction on `committed`, and the temporary relations after it.
    /// A conflict is `SourceChanged`.
    ///
    /// If `is_single_statement`, no later statement has seen its changes, so it runs as if it had started now.
    pub fn plan_commit(
        &self,
        committed: &Catalog,
        is_single_statement: bool,
    ) -> Result<(Vec<Change>, TemporaryRelations)> {
        let changed_relations = self.read_relations.iter().filter_map(|(key, relation)| {
            (committed.get_relation(key) != relation.as_ref() && self.has_overwritten_relation(key))
                .then_some(&key.name)
        });
        let changed_tables = self.read_files.iter().filter_map(|(&id, (name, files))| {
            (!have_same_rows(&committed.get_files(id), files) && self.has_removed_all_files(id))
                .then_some(name)
        });
        if let Some(name) = changed_relations.chain(changed_tables).next() {
            let cause = format!("another transaction has changed relation \"{name}\" since this one read it");
            return Err(build_conflict_error(cause));
        }
        let (mut catalog, mut all_changes) = (self.add_temporary_relations(committed), Vec::new());
        let mut temporary_ids = BTreeSet::from_iter(catalog.list_temporary_ids());
        for step in &self.steps {
            let changes = match is_single_statement {
                true => (step.plan_changes)(&catalog)?,
                false => step.validate_changes(&catalog)?,
            };
            changes.iter().for_each(|change| catalog.apply_change(change.clone()));
            temporary_ids.extend(catalog.list_temporary_ids());
            all_changes.extend(select_durable_changes(changes, &temporary_ids));
        }
        Ok((all_changes, catalog.extract_temporary_relations()))
    }

    fn list_changes(&self) -> impl Iterator<Item = &Change> {
        self.steps.iter().flat_map(|step| &step.changes)
    }

    fn add_temporary_relations(&self, committed: &Catalog) -> Catalog {
        let mut catalog = committed.clone();
        self.temporary_relations.0.iter().for_each(|change| catalog.apply_change(change.clone()));
        catalog
    }

    /// Returns whether a step has set the relation at `key`, or has removed all its rows.
    fn has_overwritten_relation(&self, key: &RelationKey) -> bool {
        let mut changes = self.steps.iter().flat_map(|step| step.changes.iter().zip(&step.relation_keys));
        changes.any(|(change, changed_key)| {
            matches!(change, Change::SetRelation { .. } | Change::RemoveAllFiles { .. })
                && changed_key.as_ref() == Some(key)
        })
    }

    fn has_removed_all_files(&self, relation_id: RelationId) -> bool {
        self.list_changes().any(|change| *change == Change::RemoveAllFiles { relation_id })
    }
}
