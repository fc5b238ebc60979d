//! The uncommitted catalog changes of one session, under optimistic concurrency control.
//!
//! Each statement adds a step: a function from a catalog to changes. A commit calls them again on the newest
//! version, so whatever a statement checked is checked against what others have committed since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, error};

use crate::catalog::temporary::{TemporaryRelations, select_durable_changes};
use crate::collection::claims::Claim;
use crate::deletions::rebase::PendingDeletion;
use crate::{
    Catalog, Change, Claims, DataFiles, Definition, Relation, RelationId, RelationKey, SchemaId, Store,
    TableClaim, have_same_rows,
};

const SNAPSHOT_ENTRY_BYTES: usize = 128;

type PlanChanges = dyn Fn(&Catalog) -> Result<Vec<Change>> + Send + Sync;

struct Step {
    plan_changes: Box<PlanChanges>,
    /// They lack a final [`Change::DeleteRows`], which other commits can alter.
    changes: Vec<Change>,
    /// For each of `changes`, the state that it overwrote.
    overwritten: Vec<Option<Change>>,
    /// For each of `changes` and that deletion, the key that its relation had.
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
    fn replan_changes(&self, catalog: &Catalog) -> Result<Vec<Change>> {
        let mut changes = (self.plan_changes)(catalog)?;
        changes.retain(|change| !matches!(change, Change::DeleteRows { .. }));
        Ok(changes)
    }

    /// Returns the changes, provided that on `catalog` the statement has the effect that its client has seen.
    ///
    /// A rename redirects the views of its relation, and a cascade drops them. Those changes of one view commute, so
    /// transactions that replace different tables of a view do not conflict.
    fn validate_changes(&self, catalog: &Catalog) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        for (change, overwritten) in self.changes.iter().zip(&self.overwritten) {
            match (&catalog.get_overwritten_state(change), overwritten) {
                (None, None) => {}
                (
                    Some(Change::AddFiles { files, .. }),
                    Some(Change::AddFiles { files: earlier_files, .. }),
                ) if have_same_rows(files, earlier_files) => {}
                (Some(state), Some(earlier_state)) if is_equal_except_redirects(state, earlier_state) => {}
                (Some(Change::SetRelation { relation: None, .. }), Some(earlier_state))
                    if is_view_redirect_or_removal(change, earlier_state) =>
                {
                    continue;
                }
                (Some(state @ Change::SetAcl { grants: None, .. }), _) if state == change => continue,
                _ => return Err(build_conflict_error(describe_conflict(change))),
            }
            changes.push(change.clone());
        }
        for replanned in self.replan_changes(catalog).map_err(build_conflict_error)? {
            if !changes.contains(&replanned) {
                let change = changes.iter_mut().find(|change| is_equal_except_redirects(change, &replanned));
                *change.ok_or_else(|| build_conflict_error(describe_conflict(&replanned)))? =
                    replanned.clone();
            }
        }
        Ok(changes)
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

/// Returns whether two changes differ at most in the current names of the relations that a view reads.
fn is_equal_except_redirects(left: &Change, right: &Change) -> bool {
    let erase_names = |change: &Change| {
        let Change::SetRelation { key, relation: Some(view) } = change else { return None };
        let mut view = Relation::clone(view);
        let Definition::View { dependencies, .. } = &mut view.definition else { return None };
        dependencies.iter_mut().for_each(|used| used.key.name.clear());
        Some((key.clone(), view))
    };
    left == right || erase_names(left).is_some_and(|view| Some(view) == erase_names(right))
}

fn is_view_redirect_or_removal(change: &Change, overwritten: &Change) -> bool {
    matches!(overwritten, Change::SetRelation { relation: Some(view), .. } if matches!(view.definition, Definition::View { .. }))
        && (matches!(change, Change::SetRelation { relation: None, .. })
            || is_equal_except_redirects(change, overwritten))
}

/// Returns the table whose files or rows `change` adds or removes.
fn get_table_id(change: &Change) -> Option<RelationId> {
    match *change {
        Change::AddFiles { relation_id, .. }
        | Change::RemoveFiles { relation_id, .. }
        | Change::DeleteRows { relation_id, .. }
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
        Change::SetAcl { .. } => "another transaction has changed the same privileges".into(),
        _ => "another transaction has changed a table that this one writes".into(),
    }
}

pub(crate) fn build_conflict_error(cause: impl std::fmt::Display) -> Error {
    error!(SourceChanged, "could not serialize access, and nothing was committed: {cause}")
}

async fn rebase_all(
    deletions: &mut BTreeMap<usize, PendingDeletion>,
    store: &Store,
    committed: &Catalog,
) -> Result<()> {
    for deletion in deletions.values_mut() {
        store.limit_stall(false, Box::pin(deletion.rebase_vectors(store, committed))).await?;
    }
    Ok(())
}

#[derive(Default)]
pub struct CatalogTransaction {
    steps: Vec<Arc<Step>>,
    /// By the index of their step.
    deletions: BTreeMap<usize, PendingDeletion>,
    /// The committed catalog in which the running statement looks for rows to delete.
    deletion_base: Weak<Catalog>,
    /// The schemas, relations and files that every statement sees, under `REPEATABLE READ`.
    snapshot: Option<(Arc<Catalog>, Arc<TableClaim>)>,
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

    /// Makes all further statements see the tables that are committed now, unless an earlier call has fixed them.
    /// Returns an estimate of the memory that this call retains.
    pub async fn fix_snapshot(this: &Mutex<Self>, store: &Store) -> Result<usize> {
        if this.lock().snapshot.is_some() {
            return Ok(0);
        }
        let catalog = store.read_catalog().await?;
        // Versions of the catalog share the definitions and the files, but not their indexes.
        let entry_sizes = catalog.list_relations().map(|(key, relation)| {
            SNAPSHOT_ENTRY_BYTES + key.name.len() + size_of_val(&catalog.get_files(relation.id)[..])
        });
        let byte_count = entry_sizes.sum();
        this.lock().snapshot = Some((catalog.clone(), store.claim_tables_for_transaction(catalog)));
        Ok(byte_count)
    }

    /// Returns the committed catalog that a statement sees, and the result of [`Self::overlay_changes`] for it.
    /// Fails if the transaction has changed a row that is deleted there.
    pub async fn read_catalog(this: &Mutex<Self>, store: &Store) -> Result<(Arc<Catalog>, Arc<Catalog>)> {
        // In this order, a concurrent call cannot give the deletions a later base than `committed`.
        let mut deletions = this.lock().deletions.clone();
        let newest = store.read_catalog().await?;
        let committed = this.lock().apply_snapshot(newest);
        rebase_all(&mut deletions, store, &committed).await?;
        let mut transaction = this.lock();
        transaction.deletions = deletions;
        transaction.check_rights_unchanged(committed.clone())?;
        Ok((committed.clone(), transaction.overlay_changes(committed)))
    }

    /// Fails if the transaction has changed a row that is deleted in `committed`.
    pub async fn rebase_deletions(this: &Mutex<Self>, store: &Store, committed: &Catalog) -> Result<()> {
        let mut deletions = this.lock().deletions.clone();
        rebase_all(&mut deletions, store, committed).await.map(|()| this.lock().deletions = deletions)
    }

    /// Fails if another transaction has changed a role or an access control list after this one did. This one's own
    /// version would otherwise hide a revocation for as long as it stays open.
    pub fn check_rights_unchanged(&self, mut catalog: Arc<Catalog>) -> Result<()> {
        let is_right = |change: &Change| matches!(change, Change::SetUser { .. } | Change::SetAcl { .. });
        let mut earlier_changes = &self.temporary_relations.0;
        for step in self.steps.iter().filter(|step| step.changes.iter().any(is_right)) {
            for change in earlier_changes.iter().filter(|change| is_right(change)) {
                Arc::make_mut(&mut catalog).apply_change(change.clone());
            }
            for (change, overwritten) in step.changes.iter().zip(&step.overwritten) {
                if is_right(change) && catalog.get_overwritten_state(change) != *overwritten {
                    return Err(build_conflict_error(describe_conflict(change)));
                }
            }
            earlier_changes = &step.changes;
        }
        Ok(())
    }

    fn apply_snapshot(&self, mut committed: Arc<Catalog>) -> Arc<Catalog> {
        if let Some((snapshot, _)) =
            self.snapshot.as_ref().filter(|(snapshot, _)| snapshot.version < committed.version)
        {
            let catalog = Arc::make_mut(&mut committed);
            catalog.version = snapshot.version;
            catalog.restore_dropped_acls(snapshot);
            catalog.schemas.clone_from(&snapshot.schemas);
            catalog.relations.clone_from(&snapshot.relations);
            catalog.files.clone_from(&snapshot.files);
        }
        committed
    }

    /// Returns `committed` with the transaction's snapshot and changes, and the session's temporary relations.
    pub fn overlay_changes(&self, committed: Arc<Catalog>) -> Arc<Catalog> {
        let mut catalog = self.apply_snapshot(committed);
        // A deletion applies only to files that its table has, so its order among later changes does not matter.
        let changes = self.temporary_relations.0.iter().chain(self.list_changes()).cloned();
        let changes = changes.chain(self.deletions.values().map(PendingDeletion::build_change));
        changes.for_each(|change| Arc::make_mut(&mut catalog).apply_change(change));
        catalog
    }

    /// Notes that the next step may have a [`Change::DeleteRows`], for rows that its statement has found in `committed`.
    /// The caller holds that until the step is added.
    pub fn begin_deletion(&mut self, committed: &Arc<Catalog>) {
        self.deletion_base = Arc::downgrade(committed);
    }

    /// Adds the changes that `plan_changes` returns for `catalog`, which has those of the earlier steps.
    /// Returns an estimate of their memory.
    pub fn add_step(
        &mut self,
        store: &Store,
        catalog: &Catalog,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>> + Send + Sync + 'static,
    ) -> Result<usize> {
        let mut changes = plan_changes(catalog)?;
        let (mut byte_count, relation_keys) =
            (estimate_bytes(&changes), list_relation_keys(catalog, &changes));
        if let Some(Change::DeleteRows { relation_id, vectors }) =
            changes.pop_if(|change| matches!(change, Change::DeleteRows { .. }))
        {
            let base = std::mem::take(&mut self.deletion_base).upgrade();
            let base = base.ok_or_else(|| error!(Internal, "begin_deletion was not called"))?;
            byte_count += size_of_val(&base.get_files(relation_id)[..]);
            self.deletions.insert(self.steps.len(), PendingDeletion::new(store, base, relation_id, vectors));
        }
        if !changes.is_empty() {
            let overwritten = changes.iter().map(|change| catalog.get_overwritten_state(change)).collect();
            self.steps.push(store.register_claim(Step {
                plan_changes: Box::new(plan_changes),
                relation_keys,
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
        self.deletions.split_off(&step_count);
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
        for (index, step) in self.steps[..=last_index].iter().enumerate() {
            if is_relevant(step) {
                let changes = step.validate_changes(&catalog)?;
                let is_outdated = |change: &&Change| {
                    matches!(change, Change::SetRelation { key: changed_key, .. } if changed_key == key)
                        && !changes.contains(change)
                };
                if let Some(change) = step.changes.iter().find(is_outdated) {
                    return Err(build_conflict_error(describe_conflict(change)));
                }
            }
            let deletion = self.deletions.get(&index).map(PendingDeletion::build_change);
            step.changes.iter().cloned().chain(deletion).for_each(|change| catalog.apply_change(change));
        }
        Ok(())
    }

    /// Returns the changes that commit the transaction on `committed`, and the temporary relations after it.
    /// A conflict is `SourceChanged`. Call [`Self::rebase_deletions`] first.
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
        for (index, step) in self.steps.iter().enumerate() {
            let mut changes = match is_single_statement {
                true => step.replan_changes(&catalog)?,
                false => step.validate_changes(&catalog)?,
            };
            changes.extend(self.deletions.get(&index).map(PendingDeletion::build_change));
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
