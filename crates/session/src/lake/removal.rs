//! `DROP TABLE` in `--iceberg-catalog`.

use plimsoll_protocol::{Result, bail};
use plimsoll_store::Definition;

use crate::binding::BindingMode;
use crate::command::DropRelations;
use crate::namespace::RelationName;
use crate::query::Execution;

impl Execution<'_> {
    /// Returns the command tag, or `None` unless `command` names a table of a writable catalog.
    pub(super) async fn drop_iceberg_table(&self, command: &DropRelations) -> Result<Option<String>> {
        let (session, namespace) = (self.session, self.resolver.get_namespace().await?);
        for name in &command.names {
            let Some((schema_name, table)) = session.find_iceberg_table(namespace, name).await? else {
                continue;
            };
            if command.is_view {
                bail!(WrongObjectType, "\"{}\" is not a view", name.name);
            }
            if command.names.len() > 1 {
                bail!(
                    Unsupported,
                    "Iceberg table \"{}\" cannot be dropped atomically with another table",
                    name.name
                );
            }
            session.check_lake_transaction()?;
            self.check_no_dependent_view(&RelationName {
                schema: Some(schema_name),
                name: name.name.clone(),
            })
            .await?;
            session.submit_lake_commit(Box::pin(async move { table.drop_table().await })).await?;
            return Ok(Some("DROP TABLE".into()));
        }
        Ok(None)
    }

    /// A view has no dependency on such a table, but must name it with its schema.
    async fn check_no_dependent_view(&self, table_name: &RelationName) -> Result<()> {
        let written_name = table_name.name.replace('"', "\"\"").to_lowercase();
        for (key, relation) in self.resolver.get_namespace().await?.catalog.list_relations() {
            if let Definition::View { sql, dependencies, .. } = &relation.definition
                && sql.to_lowercase().contains(&written_name)
                && table_name.find_dependency(dependencies).is_none()
            {
                let references = self.resolver.bind_sql(sql, &[], BindingMode::View).await?.references;
                if references.iter().any(|reference| RelationName::from_reference(reference) == *table_name) {
                    bail!(
                        DependentObjects,
                        "view \"{}\" depends on Iceberg table \"{}\"; drop the view first, since CASCADE cannot be atomic",
                        key.name,
                        table_name.name
                    );
                }
            }
        }
        Ok(())
    }
}
