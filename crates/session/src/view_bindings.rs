//! Keeps the meaning of a view, whose text is resolved anew for each query: it reads the same columns of the same
//! relations as at its creation, or it fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plimsoll_planner::{BindingRecorder, NameBindings, RESPELLED_LABEL};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{Catalog, Change, Column, Definition, Dependency, Relation, RelationKey, SchemaId};

use crate::Session;
use crate::definition::{find_dependents, get_dependencies};
use crate::resolver::{Purpose, Resolver};

/// Fails if a part of the view's text has none of its `recorded` columns in `current`.
pub fn check_bindings(view_name: &str, recorded: &NameBindings, current: &NameBindings) -> Result<()> {
    let current_parts = BTreeSet::from_iter(current.iter().map(|(part, _)| part));
    let kept_parts = BTreeSet::from_iter(recorded.intersection(current).map(|(part, _)| part));
    match recorded.iter().find(|(part, _)| current_parts.contains(part) && !kept_parts.contains(part)) {
        Some((part, _)) => bail!(
            UndefinedColumn,
            "the relations of view \"{view_name}\" have changed, and {part} would read another column; redefine the view"
        ),
        None => Ok(()),
    }
}

/// Fails if a view of an earlier release, whose bindings are now `current`, had other labels in UNPIVOT.
pub fn check_earlier_labels(view_name: &str, current: &NameBindings) -> Result<()> {
    match current.iter().find(|(part, _)| part.starts_with(RESPELLED_LABEL)) {
        Some((_, label)) => bail!(
            Unsupported,
            "the UNPIVOT label '{label}' of view \"{view_name}\" now keeps its letter case; redefine the view"
        ),
        None => Ok(()),
    }
}

fn get_managed_columns(relation: &Relation) -> &[Column] {
    if let Definition::Managed { columns, .. } = &relation.definition { columns } else { &[] }
}

/// Returns a name that `ALTER TABLE` has given to another column than the one that has it in `earlier`.
/// `later` is that relation, or a replacement of it.
pub fn find_reassigned_name<'a>(earlier: &Relation, later: &'a Relation) -> Option<&'a str> {
    let mut earlier_ids = BTreeMap::<_, Vec<_>>::new();
    for column in get_managed_columns(earlier) {
        earlier_ids.entry(column.name.to_lowercase()).or_default().push(column.id);
    }
    let is_reassigned = |column: &&Column| match earlier_ids.get(&column.name.to_lowercase()) {
        None => false,
        Some(ids) if earlier.id == later.id => !ids.contains(&column.id),
        // A column that a table was created with is stored under its first name.
        Some(_) => column.stored_name != column.name,
    };
    get_managed_columns(later).iter().find(is_reassigned).map(|column| column.name.as_str())
}

/// Returns the `dependencies` of the view at `view_key`, with the keys that their relations have in `catalog`.
pub fn locate_dependencies(
    view_key: &RelationKey,
    catalog: &Catalog,
    dependencies: &[Dependency],
) -> Result<Vec<Dependency>> {
    if view_key.schema_id != SchemaId::TEMPORARY {
        return Ok(dependencies.to_vec());
    }
    let view_name = &view_key.name;
    let locate_dependency = |used: &Dependency| {
        let key = match &used.bound_relation {
            None => catalog.get_relation(&used.key).is_none().then(|| used.key.clone()),
            Some(earlier) => {
                let found = catalog
                    .list_relations()
                    .find(|(_, later)| later.get_original_id() == earlier.get_original_id());
                if let Some((key, later)) = &found
                    && let Some(name) = find_reassigned_name(earlier, later)
                {
                    bail!(
                        UndefinedColumn,
                        "\"{name}\" is another column of \"{}\" than when view \"{view_name}\" was created; redefine the view",
                        key.name
                    );
                }
                found.map(|(key, _)| key)
            }
        };
        match key {
            Some(key) => Ok(Dependency { key, ..used.clone() }),
            None => {
                bail!(UndefinedTable, "relation \"{}\" of view \"{view_name}\" was dropped", used.key.name)
            }
        }
    };
    dependencies.iter().map(locate_dependency).collect()
}

/// Fails if a view depends on `key` although `committed` has no relation there: it reads a table of `--data` that is now
/// absent. `catalog` may lack a relation because of an uncommitted change, which then conflicts with that view.
pub fn check_no_view_of_data_table(committed: &Catalog, catalog: &Catalog, key: &RelationKey) -> Result<()> {
    if committed.get_relation(key).or(catalog.get_relation(key)).is_some() {
        return Ok(());
    }
    let mut views =
        catalog.list_relations().filter(|(view_key, _)| view_key.schema_id != SchemaId::TEMPORARY);
    match views.find(|(_, view)| get_dependencies(&view.definition).any(|used| used == key)) {
        Some((view_key, _)) => bail!(
            DependentObjects,
            "view \"{}\" reads a table \"{}\" of --data, and would read this relation instead; drop the view first",
            view_key.name,
            key.name
        ),
        None => Ok(()),
    }
}

/// The views of an earlier release that depend on one relation, without and with their current bindings.
#[derive(Default)]
pub struct ViewUpgrades(Vec<(RelationKey, Arc<Relation>, Arc<Relation>)>);

impl ViewUpgrades {
    pub fn plan_changes(&self, catalog: &Catalog) -> impl Iterator<Item = Change> {
        let upgrades = self.0.iter().filter(|(key, original, _)| catalog.get_relation(key) == Some(original));
        upgrades.map(|(key, _, upgraded)| Change::SetRelation {
            key: key.clone(),
            relation: Some(upgraded.clone()),
        })
    }
}

impl Session {
    /// Call it before the columns of the relation at `key` change. A view that already fails gets no bindings. If it
    /// may only have an outage, this fails, since the view could afterwards read other columns.
    pub(crate) async fn prepare_view_upgrades(
        &self,
        catalog: &Catalog,
        key: &RelationKey,
    ) -> Result<ViewUpgrades> {
        let mut upgrades = Vec::new();
        for view_key in
            find_dependents(catalog, [key.clone()].into()).into_iter().filter(|other| other != key)
        {
            let Some(view) = catalog.get_relation(&view_key) else { continue };
            let mut upgraded = Relation::clone(view);
            let Definition::View { bindings: bindings @ None, .. } = &mut upgraded.definition else {
                continue;
            };
            let (resolver, recorder) =
                (Resolver::new(self, Purpose::Describe)?, Arc::<BindingRecorder>::default());
            let opening = resolver.open_stored_view(&view_key, &view.definition, 0, Some(recorder.clone()));
            if let Err(error) = Box::pin(opening).await {
                use ErrorKind::{InvalidAuthorization, Io, OutOfMemory, SourceChanged};
                if !matches!(error.kind, Io | SourceChanged | OutOfMemory | InvalidAuthorization)
                    && error.get_failure().is_none()
                {
                    continue;
                }
                return Err(error.with_context(format_args!(
                    "cannot record the columns that view \"{}\" reads; try again, or drop the view",
                    view_key.name
                )));
            }
            let current = recorder.take_bindings();
            if check_earlier_labels(&view_key.name, &current).is_ok() {
                *bindings = Some(current);
                upgrades.push((view_key, view.clone(), upgraded.into()));
            }
        }
        Ok(ViewUpgrades(upgrades))
    }
}
