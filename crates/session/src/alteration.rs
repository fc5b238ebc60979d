//! `ALTER TABLE` and `ALTER VIEW`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Catalog, Change, Column, Definition, Relation, RelationKey, have_same_rows};

use crate::Identity;
use crate::binding::BindingMode;
use crate::command::{AlterRelation, Alteration, ColumnChange};
use crate::definition::{find_dependents, get_dependencies, get_owned_relation, is_view};
use crate::namespace::quote_name;
use crate::parser::tokens::tokenize;
use crate::query::Execution;
use crate::table_writes::{WrittenFiles, find_column_index, find_name_index, get_writable_columns};
use crate::view_bindings::check_no_view_of_data_table;

struct ColumnAlteration {
    key: RelationKey,
    /// Each has the column that it adds, if any.
    changes: Vec<(ColumnChange, Option<Column>)>,
}

impl ColumnAlteration {
    fn list_new_columns(&self) -> impl Iterator<Item = &Column> {
        self.changes.iter().flat_map(|(_, new_column)| new_column)
    }

    /// Returns whether existing rows need a value or a check.
    fn affects_rows(&self) -> bool {
        self.list_new_columns().any(|column| column.is_not_null || column.default_sql.is_some())
            || self
                .changes
                .iter()
                .any(|(change, _)| matches!(change, ColumnChange::SetNotNull { is_not_null: true, .. }))
    }

    /// Returns the table of `catalog` as the changes leave it.
    fn apply_changes(&self, catalog: &Catalog, identity: &Identity) -> Result<Relation> {
        let (key, original) = (&self.key, get_owned_relation(catalog, identity, &self.key)?);
        let (previous_columns, mut relation) = (get_writable_columns(&key.name, original)?, original.clone());
        if let Definition::Managed { columns, last_column_id, .. } = &mut relation.definition {
            for (change, new_column) in &self.changes {
                let new_column =
                    new_column.clone().map(|column| Column { id: *last_column_id + 1, ..column });
                apply_column_change(&key.name, columns, change, new_column)?;
                *last_column_id = columns.last().map_or(0, |column| column.id).max(*last_column_id);
            }
            if columns.is_empty() {
                bail!(Unsupported, "table \"{}\" must keep at least one column", key.name);
            }
            let is_kept = |(column, previous): (&Column, &Column)| {
                (column.id, &column.name) == (previous.id, &previous.name)
            };
            match columns
                .get(previous_columns.len()..)
                .filter(|_| columns.iter().zip(previous_columns).all(is_kept))
            {
                Some([]) => {}
                Some(added_columns) => check_no_captured_name(catalog, key, added_columns)?,
                None => check_no_dependent_view(catalog, key)?,
            }
        }
        Ok(relation)
    }
}

impl Execution<'_> {
    pub async fn alter_relation(&self, command: &AlterRelation) -> Result<()> {
        let namespace = self.resolver.get_namespace().await?;
        let Some(key) = namespace.find_changeable_relation(&command.name, command.if_exists).await? else {
            return Ok(());
        };
        match &command.alteration {
            Alteration::Rename(new_name) => self.rename_relation(key, new_name, command.is_view).await,
            Alteration::ChangeColumns(changes) => self.change_columns(key, changes).await,
        }
    }

    async fn change_columns(&self, key: RelationKey, changes: &[ColumnChange]) -> Result<()> {
        let (catalog, identity) = (&self.resolver.get_namespace().await?.catalog, &self.session.identity);
        let mut alteration = ColumnAlteration { key: key.clone(), changes: Vec::new() };
        for mut change in changes.iter().cloned() {
            let mut new_column = None;
            match &mut change {
                ColumnChange::Add { column, .. } => {
                    // Files can still have a dropped or renamed column of this name.
                    let stored_name = format!("{}_{:016x}", column.name, rand::random::<u64>());
                    new_column = Some(Column { stored_name, ..self.define_column(column, 0).await? });
                }
                ColumnChange::SetDefault { name, default_sql } => {
                    let relation = alteration.apply_changes(catalog, identity)?;
                    let columns = get_writable_columns(&key.name, &relation)?;
                    let column = &columns[find_column_index(&key.name, columns, name)?];
                    *default_sql = self.resolver.prepare_default(column, default_sql.as_deref()).await?;
                }
                _ => {}
            }
            alteration.changes.push((change, new_column));
        }
        let original = get_owned_relation(catalog, identity, &key)?.clone();
        let (files, affects_rows) = (catalog.get_files(original.id), alteration.affects_rows());
        let rewritten = match affects_rows && !files.is_empty() {
            true => self.rewrite_rows(&alteration).await?,
            false => None,
        };
        let view_upgrades = self.session.prepare_view_upgrades(catalog, &key).await?;
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let (relation, relation_id) = (alteration.apply_changes(catalog, identity)?, original.id);
            if affects_rows
                && (*get_owned_relation(catalog, identity, &key)? != original
                    || !have_same_rows(&catalog.get_files(relation_id), &files))
            {
                bail!(
                    SourceChanged,
                    "another transaction has changed table \"{}\" during ALTER TABLE",
                    key.name
                );
            }
            let mut changes = vec![Change::SetRelation { key: key.clone(), relation: Some(relation.into()) }];
            changes.extend(view_upgrades.plan_changes(catalog, &key)?);
            if let Some(written) = &rewritten {
                changes.extend([
                    Change::RemoveAllFiles { relation_id },
                    Change::AddFiles { relation_id, files: written.files.clone() },
                    Change::RemoveInferredScales { key: key.clone() },
                    written.plan_end(catalog, true)?,
                ]);
            }
            Ok(changes)
        })
        .await
    }

    /// Writes the table's rows with the defaults of its new columns, which also checks its constraints.
    /// Returns `None` if `alteration` changes nothing.
    async fn rewrite_rows(&self, alteration: &ColumnAlteration) -> Result<Option<WrittenFiles>> {
        let (catalog, identity, key) =
            (&self.resolver.get_namespace().await?.catalog, &self.session.identity, &alteration.key);
        let (original, altered) =
            (get_owned_relation(catalog, identity, key)?, alteration.apply_changes(catalog, identity)?);
        if altered == *original {
            return Ok(None);
        }
        let (original_columns, mut columns) =
            (get_writable_columns(&key.name, original)?, get_writable_columns(&key.name, &altered)?.to_vec());
        let mut kept_names = Vec::new();
        for column in &mut columns {
            let is_same = |other: &&Column| other.stored_name == column.stored_name;
            kept_names.extend(original_columns.iter().find(is_same).map(|kept| quote_name(&kept.name)));
            // A later `SET DEFAULT` does not apply to existing rows.
            column.default_sql =
                alteration.list_new_columns().find(is_same).and_then(|added| added.default_sql.clone());
        }
        let schema_name = quote_name(catalog.get_schema_name(key.schema_id).unwrap_or_default());
        let sql = format!("SELECT {} FROM {schema_name}.{}", kept_names.join(", "), quote_name(&key.name));
        let target = self.resolver.build_target(key.clone(), original.id, columns, Vec::new()).await?;
        let plan = target
            .plan_rows(&self.resolver, self.resolver.bind_sql(&sql, &[], BindingMode::Query).await?)
            .await?;
        self.write_files(&plan, &target.columns).await.map(Some)
    }

    async fn rename_relation(&self, key: RelationKey, new_name: &str, is_view_required: bool) -> Result<()> {
        let namespace = self.resolver.get_namespace().await?;
        let new_key = RelationKey { name: new_name.into(), ..key };
        if let Some(source) = namespace.find_read_only_source(&new_key).await? {
            bail!(DuplicateTable, "relation \"{new_name}\" already exists in {source}");
        }
        check_no_view_of_data_table(
            &self.session.service.store.get_cached_catalog(),
            &namespace.catalog,
            &new_key,
        )?;
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let relation = get_owned_relation(catalog, identity, &key)?;
            if is_view_required && !is_view(&relation.definition) {
                bail!(WrongObjectType, "\"{}\" is not a view", key.name);
            }
            plan_rename(catalog, &key, &new_key)
        })
        .await
    }
}

/// Views follow the relation, although their text keeps its former name.
fn plan_rename(catalog: &Catalog, key: &RelationKey, new_key: &RelationKey) -> Result<Vec<Change>> {
    if catalog.get_relation(new_key).is_some() {
        bail!(DuplicateTable, "relation \"{}\" already exists", new_key.name);
    }
    let mut changes = vec![
        Change::SetRelation { key: key.clone(), relation: None },
        Change::SetRelation { key: new_key.clone(), relation: catalog.get_relation(key).cloned() },
    ];
    for (view_key, view) in catalog.list_relations() {
        if get_dependencies(&view.definition).any(|used| used == key) {
            let mut view = Relation::clone(view);
            if let Definition::View { dependencies, .. } = &mut view.definition {
                dependencies
                    .iter_mut()
                    .filter(|used| used.key == *key)
                    .for_each(|used| used.key = new_key.clone());
            }
            changes.push(Change::SetRelation { key: view_key, relation: Some(view.into()) });
        }
    }
    Ok(changes)
}

/// `new_column` is the one that `change` adds.
fn apply_column_change(
    table_name: &str,
    columns: &mut Vec<Column>,
    change: &ColumnChange,
    new_column: Option<Column>,
) -> Result<()> {
    let find_index = |name: &str| find_name_index(columns.iter().map(|column| &column.name), name);
    let build_duplicate_error = |index: usize| {
        error!(DuplicateColumn, "table \"{table_name}\" already has a column \"{}\"", columns[index].name)
    };
    match change {
        ColumnChange::Add { column, if_not_exists } => match find_index(&column.name)? {
            None => columns.extend(new_column),
            Some(_) if *if_not_exists => {}
            Some(index) => return Err(build_duplicate_error(index)),
        },
        ColumnChange::Drop { name, if_exists: true } if find_index(name)?.is_none() => {}
        ColumnChange::Drop { name, .. } => _ = columns.remove(find_column_index(table_name, columns, name)?),
        ColumnChange::Rename { name, new_name } => {
            let index = find_column_index(table_name, columns, name)?;
            // The new name must not hide another column, unless `ALTER TABLE` gave that one its capitals, in quotes.
            let is_conflict = |&other: &usize| {
                let Column { name, stored_name, .. } = &columns[other];
                name == new_name || other != index && name == stored_name
            };
            if let Some(other) = find_index(new_name)?.filter(is_conflict) {
                return Err(build_duplicate_error(other));
            }
            columns[index].name = new_name.clone();
        }
        ColumnChange::SetDefault { name, default_sql } => {
            let index = find_column_index(table_name, columns, name)?;
            columns[index].default_sql = default_sql.clone();
        }
        ColumnChange::SetNotNull { name, is_not_null } => {
            let index = find_column_index(table_name, columns, name)?;
            columns[index].is_not_null = *is_not_null;
        }
    }
    Ok(())
}

/// A view's text is resolved for each query, so the name of a missing column could silently mean another table's.
fn check_no_dependent_view(catalog: &Catalog, key: &RelationKey) -> Result<()> {
    match catalog
        .list_relations()
        .find(|(_, view)| get_dependencies(&view.definition).any(|used| used == key))
    {
        Some((view_key, _)) => bail!(
            DependentObjects,
            "cannot drop or rename a column of \"{}\" while view \"{}\" reads that table; drop the view first",
            key.name,
            view_key.name
        ),
        None => Ok(()),
    }
}

/// A view's text is resolved for each query, so an unqualified name or a NATURAL JOIN in it could silently come to mean
/// one of `added_columns`.
fn check_no_captured_name(catalog: &Catalog, key: &RelationKey, added_columns: &[Column]) -> Result<()> {
    let dependents = find_dependents(catalog, [key.clone()].into());
    for (view_key, view) in catalog.list_relations().filter(|(key, _)| dependents.contains(key)) {
        let Definition::View { sql, .. } = &view.definition else { continue };
        let mut is_qualified = false;
        for (token, _) in tokenize(sql)? {
            if let Token::Word(word) = &token
                && !is_qualified
                && (word.keyword == Keyword::NATURAL
                    || added_columns.iter().any(|column| column.name.eq_ignore_ascii_case(&word.value)))
            {
                bail!(
                    DependentObjects,
                    "cannot add the column to \"{}\" while view \"{}\" has the word {word}, whose meaning could change; drop the view first",
                    key.name,
                    view_key.name
                );
            }
            is_qualified = token == Token::Period;
        }
    }
    Ok(())
}
