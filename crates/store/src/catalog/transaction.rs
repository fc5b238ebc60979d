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
    /// The committed definition of each relation when the transaction first read it.
    read_relations: BTreeMap<RelationKey, Arc<Relation>>,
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
    pub fn add_step(
        &mut self,
        store: &Store,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>> + Send + Sync + 'static,
    ) -> Result<()> {
        let catalog = self.overlay_changes(store.get_cached_catalog());
        let changes = plan_changes(&catalog)?;
        if !changes.is_empty() {
            let overwritten = changes.iter().map(|change| catalog.get_overwritten_state(change)).collect();
            self.steps.push(store.register_claim(Step {
                plan_changes: Box::new(plan_changes),
                changes,
                overwritten,
            }));
        }
        Ok(())
    }

    pub fn get_step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn truncate_steps(&mut self, step_count: usize) {
        self.steps.truncate(step_count);
    }

    /// Notes that a statement on the catalog `committed` reads `relation`. The transaction may then replace, drop or empty
    /// it only in that state, since it would otherwise discard rows that it has not seen.
    pub fn record_read(&mut self, committed: &Catalog, key: &RelationKey, relation: &Arc<Relation>) {
        if key.schema_id == SchemaId::TEMPORARY {
            return;
        }
        if !self.has_changed_relation(key) {
            self.read_relations.entry(key.clone()).or_insert_with(|| relation.clone());
        }
        if !self.has_removed_all_files(relation.id) {
            self.read_files
                .entry(relation.id)
                .or_insert_with(|| (key.name.clone(), committed.get_files(relation.id)));
        }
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
            (committed.get_relation(key) != Some(relation) && self.has_changed_relation(key))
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
        let (mut catalog, mut all_changes) = (committed.clone(), Vec::new());
        self.temporary_relations.0.iter().for_each(|change| catalog.apply_change(change.clone()));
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

    fn has_changed_relation(&self, relation_key: &RelationKey) -> bool {
        self.list_changes()
            .any(|change| matches!(change, Change::SetRelation { key, .. } if key == relation_key))
    }

    fn has_removed_all_files(&self, relation_id: RelationId) -> bool {
        self.list_changes().any(|change| *change == Change::RemoveAllFiles { relation_id })
    }
}
