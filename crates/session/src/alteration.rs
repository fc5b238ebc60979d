//! `ALTER TABLE` and `ALTER VIEW`.

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, Change, Definition, Relation, RelationKey};

use crate::Identity;
use crate::command::{AlterRelation, Alteration};
use crate::definition::{get_dependencies, get_owned_relation, is_view};
use crate::query::Execution;

impl Execution<'_> {
    pub async fn alter_relation(&self, command: &AlterRelation) -> Result<()> {
        let namespace = self.resolver.get_namespace().await?;
        let Some(key) = namespace.find_changeable_relation(&command.name, command.if_exists).await? else {
            return Ok(());
        };
        let Alteration::Rename(new_name) = &command.alteration;
        let new_key = RelationKey { name: new_name.clone(), ..key };
        if let Some(source) = namespace.find_read_only_source(&new_key).await? {
            bail!(DuplicateTable, "relation \"{new_name}\" already exists in {source}");
        }
        let is_view_required = command.is_view;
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
