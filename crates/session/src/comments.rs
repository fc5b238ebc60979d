//! `COMMENT ON`.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Catalog, Change, Definition, Relation};

use crate::Identity;
use crate::command::{Comment, CommentSubject};
use crate::definition::{check_kind, get_owned_relation};
use crate::query::Execution;
use crate::table_writes::{find_column_index, find_name_index};

/// Every coordinator holds all comments in memory.
const MAX_COMMENT_BYTES: usize = 64 << 10;

/// Returns each comment with the position of its column, which is 0 for the relation's own.
pub fn list_comments(relation: &Relation) -> Vec<(i32, String)> {
    let find_position = |key: &String| match (&relation.definition, key.parse().ok()?) {
        (Definition::Managed { columns, .. }, id @ 1..) => {
            Some(columns.iter().position(|column| column.id == id)? as i32 + 1)
        }
        (_, position) => Some(position as i32),
    };
    relation.comments.iter().filter_map(|(key, text)| Some((find_position(key)?, text.clone()))).collect()
}

impl Execution<'_> {
    pub async fn set_comment(&self, comment: &Comment) -> Result<()> {
        if comment.text.len() > MAX_COMMENT_BYTES {
            bail!(
                LimitExceeded,
                "the comment has {} bytes; the limit is {MAX_COMMENT_BYTES}",
                comment.text.len()
            );
        }
        let namespace = self.resolver.get_namespace().await?;
        let key = namespace.find_changeable_relation(&comment.relation, false).await?;
        let key = key.ok_or_else(|| comment.relation.build_missing_error())?;
        let relation = get_owned_relation(&namespace.catalog, &self.session.identity, &key)?;
        let comment_key = match (&comment.subject, &relation.definition) {
            (CommentSubject::Column(name), Definition::Managed { columns, .. }) => {
                columns[find_column_index(&key.name, columns, name)?].id as usize
            }
            (CommentSubject::Column(name), _) => {
                let schema = self.resolver.describe_relation(&key).await?;
                1 + find_name_index(schema.fields().iter().map(|field| field.name()), name)?.ok_or_else(
                    || error!(UndefinedColumn, "relation \"{}\" has no column \"{name}\"", key.name),
                )?
            }
            (subject, _) => {
                check_kind(&key.name, relation, matches!(subject, CommentSubject::View)).map(|()| 0)?
            }
        };
        let (relation_id, text) = (relation.id, comment.text.clone());
        self.change_catalog(move |catalog: &Catalog, identity: &Identity| {
            let mut relation = get_owned_relation(catalog, identity, &key)?.clone();
            if relation.id != relation_id {
                bail!(SourceChanged, "another transaction has replaced relation \"{}\"", key.name);
            }
            relation.comments.insert(comment_key.to_string(), text.clone());
            relation.comments.retain(|_, text| !text.is_empty());
            Ok(vec![Change::SetRelation { key: key.clone(), relation: Some(relation.into()) }])
        })
        .await
    }
}
