//! `ALTER TABLE` and `ALTER VIEW`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Change, Column, Definition, Relation, RelationKey};

use crate::Identity;
use crate::command::{AlterRelation, Alteration, ColumnChange, ColumnDeclaration};
use crate::definition::{find_dependents, get_dependencies, get_owned_relation, is_view};
use crate::managed_table::find_column_type;
use crate::parser::tokens::tokenize;
use crate::query::Execution;
use crate::table_writes::{find_column_index, get_writable_columns};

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
        let mut typed_changes = Vec::new();
        for change in changes {
            let mut new_column = None;
            if let ColumnChange::Add { column, .. } = change {
                let schema = self.describe_declarations(std::slice::from_ref(column)).await?;
                // Files can still have a dropped or renamed column of this name.
                let stored_name = format!("{}_{:016x}", column.name, rand::random::<u64>());
                new_column = Some(Column {
                    stored_name,
                    ..Column::new(0, &column.name, find_column_type(schema.field(0).data_type())?)
                });
            }
            typed_changes.push((change.clone(), new_column));
        }
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let original = get_owned_relation(catalog, identity, &key)?;
            let (previous_columns, mut relation) =
                (get_writable_columns(&key.name, original)?, original.clone());
            if let Definition::Managed { columns, last_column_id, .. } = &mut relation.definition {
                for (change, new_column) in &typed_changes {
                    *last_column_id += u32::from(new_column.is_some());
                    let new_column =
                        new_column.clone().map(|column| Column { id: *last_column_id, ..column });
                    apply_column_change(&key.name, columns, change, new_column)?;
                }
                if columns.is_empty() {
                    bail!(Unsupported, "table \"{}\" must keep at least one column", key.name);
                }
                match columns.strip_prefix(previous_columns) {
                    Some([]) => {}
                    Some(added_columns) => check_no_captured_name(catalog, &key, added_columns)?,
                    None => check_no_dependent_view(catalog, &key)?,
                }
            }
            Ok(vec![Change::SetRelation { key: key.clone(), relation: Some(relation.into()) }])
        })
        .await
    }

    async fn rename_relation(&self, key: RelationKey, new_name: &str, is_view_required: bool) -> Result<()> {
        let namespace = self.resolver.get_namespace().await?;
        let new_key = RelationKey { name: new_name.into(), ..key };
        if let Some(source) = namespace.find_read_only_source(&new_key).await? {
            bail!(DuplicateTable, "relation \"{new_name}\" already exists in {source}");
        }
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
    let has_column = |name: &str| columns.iter().any(|column| column.name == name);
    match change {
        ColumnChange::Add { column, if_not_exists: true } if has_column(&column.name) => {}
        ColumnChange::Drop { name, if_exists: true } if !has_column(name) => {}
        ColumnChange::Add { column: ColumnDeclaration { name, .. }, .. }
        | ColumnChange::Rename { new_name: name, .. }
            if has_column(name) =>
        {
            bail!(DuplicateColumn, "table \"{table_name}\" already has a column \"{name}\"")
        }
        ColumnChange::Add { .. } => columns.extend(new_column),
        ColumnChange::Drop { name, .. } => _ = columns.remove(find_column_index(table_name, columns, name)?),
        ColumnChange::Rename { name, new_name } => {
            let index = find_column_index(table_name, columns, name)?;
            columns[index].name = new_name.clone();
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
