//! Keeps the meaning of a view, whose text is resolved anew for each query: it reads the same columns of the same
//! relations as at its creation, or it fails.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plimsoll_planner::{BindingRecorder, NameBindings, RESPELLED_LABEL};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{
    Catalog, Change, Column, Definition, Dependency, Relation, RelationId, RelationKey, SchemaId,
};

use crate::access::Rights;
use crate::definition::{find_dependents, get_dependencies};
use crate::resolver::Resolver;
use crate::{Notice, Session};

/// The only part in the bindings of an earlier release's view, if a relation that it reads was replaced while unreadable.
/// The relation's name takes the position of the column.
const UNREADABLE_RELATION: &str = "unreadable relation";

/// Fails if a part of the view's text has none of its `recorded` columns in `current`.
pub fn check_bindings(view_name: &str, recorded: &NameBindings, current: &NameBindings) -> Result<()> {
    if let Some((_, relation_name)) = recorded.iter().find(|(part, _)| part == UNREADABLE_RELATION) {
        bail!(
            UndefinedColumn,
            "relation \"{relation_name}\" was replaced while it was unreadable, so view \"{view_name}\" of an earlier \
             release might read other columns; redefine the view"
        );
    }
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

/// Returns the views of an earlier release that depend on the relation at `key`.
fn list_unbound_views<'a>(catalog: &'a Catalog, key: &RelationKey) -> Vec<(RelationKey, &'a Arc<Relation>)> {
    let dependents = find_dependents(catalog, [key.clone()].into());
    Vec::from_iter(catalog.list_relations().filter(|(view_key, view)| {
        view_key != key
            && dependents.contains(view_key)
            && matches!(view.definition, Definition::View { bindings: None, .. })
    }))
}

/// The views of an earlier release that depend on one relation.
#[derive(Default)]
pub struct ViewUpgrades {
    /// Also has the views whose text is invalid.
    examined_ids: BTreeSet<RelationId>,
    /// Each view without and with its current bindings.
    upgrades: Vec<(RelationKey, Arc<Relation>, Arc<Relation>)>,
}

impl ViewUpgrades {
    /// Fails if one of the views has changed and still has no bindings, as after a rename or a comment. Also fails if a
    /// rename has made another such view depend on the relation at `changed_key`.
    pub fn plan_changes(&self, catalog: &Catalog, changed_key: &RelationKey) -> Result<Vec<Change>> {
        let views = list_unbound_views(catalog, changed_key);
        if let Some((key, _)) = views.iter().find(|(_, view)| !self.examined_ids.contains(&view.id)) {
            bail!(
                SourceChanged,
                "another transaction has renamed a relation of view \"{}\"; try again",
                key.name
            );
        }
        let mut changes = Vec::new();
        for (key, original, upgraded) in &self.upgrades {
            let lacks_bindings = |view: &Relation| {
                view.id == original.id && matches!(view.definition, Definition::View { bindings: None, .. })
            };
            if catalog.get_relation(key) == Some(original) {
                changes.push(Change::SetRelation { key: key.clone(), relation: Some(upgraded.clone()) });
            } else if catalog.list_relations().any(|(_, view)| lacks_bindings(view)) {
                bail!(SourceChanged, "another transaction has changed view \"{}\"; try again", key.name);
            }
        }
        Ok(changes)
    }
}

impl Session {
    /// Call it before the columns of the relation at `key` change. A view whose text is already invalid gets no bindings.
    ///
    /// A view that has an unreadable table could afterwards read other columns. So this fails, unless the relation at
    /// `key` is itself unreadable. Its replacement is then a repair, after which the views fail until they are redefined.
    pub(crate) async fn prepare_view_upgrades(
        &self,
        catalog: &Catalog,
        key: &RelationKey,
    ) -> Result<ViewUpgrades> {
        let views = list_unbound_views(catalog, key);
        let examined_ids = views.iter().map(|(_, view)| view.id).collect();
        let is_repair = !views.is_empty() && self.is_relation_unreadable(key).await?;
        if is_repair && self.get_settings().are_warnings_enabled() {
            self.send_notice(Notice::Warning(
                "the replaced relation is unreadable, so the views of 0.5.0 or earlier that read it must be redefined",
            ));
        }
        let mut upgrades = Vec::new();
        for (view_key, view) in views {
            let record = match is_repair {
                true => {
                    Some((NameBindings::from([(UNREADABLE_RELATION.into(), key.name.clone())]), Vec::new()))
                }
                false => self.record_view_columns(&view_key, &view.definition).await.map_err(|error| {
                    error.with_context(format_args!(
                        "cannot record the columns that view \"{}\" reads; try again, or drop the view",
                        view_key.name
                    ))
                })?,
            };
            let mut upgraded = Relation::clone(view);
            if let Some((current, current_names)) = record
                && let Definition::View { bindings, renamed_columns, .. } = &mut upgraded.definition
            {
                (*bindings, *renamed_columns) = (Some(current), current_names);
                upgrades.push((view_key, view.clone(), upgraded.into()));
            }
        }
        Ok(ViewUpgrades { examined_ids, upgrades })
    }

    /// Returns whether the relation at `key` is a table that fails to open, or a view of one.
    async fn is_relation_unreadable(&self, key: &RelationKey) -> Result<bool> {
        let resolver = Resolver::for_listing(self)?;
        match Box::pin(resolver.describe_relation(key)).await {
            Ok(_) => Ok(false),
            Err(error) if matches!(error.kind, ErrorKind::OutOfMemory | ErrorKind::SourceChanged) => {
                Err(error)
            }
            Err(_) => Ok(resolver.has_table_error()),
        }
    }

    /// Returns the view's bindings and the columns that its column list renames, or `None` if its text is invalid.
    async fn record_view_columns(
        &self,
        key: &RelationKey,
        definition: &Definition,
    ) -> Result<Option<(NameBindings, Vec<String>)>> {
        use ErrorKind::{InvalidAuthorization, Io, OutOfMemory, SourceChanged};
        let Definition::View { column_names, .. } = definition else { return Ok(None) };
        let (resolver, recorder) = (Resolver::for_listing(self)?, Arc::<BindingRecorder>::default());
        let view = match Box::pin(resolver.open_stored_view(
            key,
            definition,
            Rights::build_unrestricted(),
            0,
            Some(recorder.clone()),
        ))
        .await
        {
            Ok(view) => view,
            Err(error) => {
                let may_recover = resolver.has_table_error()
                    || matches!(error.kind, Io | SourceChanged | OutOfMemory | InvalidAuthorization)
                    || error.get_failure().is_some();
                return if may_recover { Err(error) } else { Ok(None) };
            }
        };
        let bindings = recorder.take_bindings();
        if check_earlier_labels(&key.name, &bindings).is_err() {
            return Ok(None);
        }
        let plan = view.get_logical_plan().expect("it is a view");
        Ok(Some((bindings, resolver.list_renamed_columns(&plan, column_names.len()).await?)))
    }
}
