//! Finds the writable Iceberg or Delta table that a statement names.

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Column, Definition, RelationId, RelationKey, SchemaId};
use plimsoll_table::{DeltaTable, IcebergTable, LakeWrite, WriteColumn};

use crate::Session;
use crate::command::{Insertion, TargetName};
use crate::definition::get_owned_relation;
use crate::managed_table::find_column_type;
use crate::namespace::{Namespace, RelationName};
use crate::resolver::Resolver;
use crate::table_writes::find_listed_indexes;
use crate::uploads::WriteTarget;

impl Session {
    /// Returns `None` unless `name` means a table of a writable catalog. Also returns its schema's name.
    pub(super) async fn find_iceberg_table(
        &self,
        namespace: &Namespace,
        name: &RelationName,
    ) -> Result<Option<(String, IcebergTable)>> {
        let Some(catalog) = self.service.iceberg_schemas.get_writable_catalog() else { return Ok(None) };
        if !namespace.is_iceberg_table(name).await? {
            return Ok(None);
        }
        let schema_name = namespace.resolve_schema_name(name).await?;
        namespace.rights.require_usage(&namespace.catalog, schema_name)?;
        let table =
            catalog.find_table(schema_name, &name.name).await?.ok_or_else(|| name.build_missing_error())?;
        self.check_iceberg_owner(&name.name, &table)?;
        Ok(Some((schema_name.into(), table)))
    }

    /// Returns `None` unless the relation at `key` is a Delta table in `--writable-location`. Also returns its URL.
    pub(super) async fn find_delta_table(
        &self,
        namespace: &Namespace,
        key: &RelationKey,
    ) -> Result<Option<(String, DeltaTable)>> {
        let url = match namespace.catalog.get_relation(key).map(|relation| &relation.definition) {
            Some(Definition::External { location, .. }) => location.clone(),
            None if key.schema_id == SchemaId::PUBLIC
                && let Some([url]) = namespace.find_data_table(&key.name).await?.as_deref() =>
            {
                url.clone()
            }
            _ => return Ok(None),
        };
        // The log may be a symbolic link to that of a read-only table.
        for url in [&url, &format!("{url}/_delta_log")] {
            if !self.service.locations.is_writable_table(url).await? {
                return Ok(None);
            }
        }
        let Some(table) = DeltaTable::find_table(&self.service.storage, &url).await? else { return Ok(None) };
        if key.schema_id != SchemaId::TEMPORARY {
            let schema_name = namespace.catalog.get_schema_name(key.schema_id).unwrap_or_default();
            namespace.rights.require_usage(&namespace.catalog, schema_name)?;
        }
        if namespace.catalog.get_relation(key).is_some()
            && let Definition::External { columns, .. } =
                &get_owned_relation(&namespace.catalog, &self.identity, key)?.definition
            && !columns.is_empty()
        {
            bail!(
                Unsupported,
                "external table \"{}\" declares its columns, which makes it read-only",
                key.name
            );
        }
        self.check_affected_tables(&self.identity, &url).await.map(|()| Some((url, table)))
    }

    /// Returns `None` unless `name` means a writable Iceberg or Delta table.
    pub(crate) async fn prepare_lake_append(
        &self,
        resolver: &Resolver<'_>,
        name: &TargetName,
    ) -> Result<Option<(LakeWrite, WriteTarget)>> {
        let (service, namespace) = (&self.service, resolver.get_namespace().await?);
        let write = if let Some((_, table)) = self.find_iceberg_table(namespace, &name.table).await? {
            let write = table.prepare_append(&service.storage).await?;
            self.check_location_writer(&self.identity, &write.data_url).await.map(|()| write)?
        } else if service.locations.has_writable_tables()
            && let Some(key) = namespace.find_relation(&name.table).await?
            && let Some((_, table)) = self.find_delta_table(namespace, &key).await?
        {
            table.prepare_append()?
        } else {
            return Ok(None);
        };
        self.check_lake_writer().await?;
        let schema_name = namespace.resolve_schema_name(&name.table).await?;
        self.audit.relation_names.lock().insert(format!("{schema_name}.{}", name.table.name));
        let convert_column = |(column, id): (&WriteColumn, u32)| {
            let sql_type = find_column_type(&column.sql_type.get_physical_type())?;
            Ok(Column { default_sql: column.default_sql.clone(), ..Column::new(id, &column.name, sql_type) })
        };
        let columns = write.layout.columns.iter().zip(1..).map(convert_column).collect::<Result<Vec<_>>>()?;
        let listed_indexes = find_listed_indexes(&name.table.name, &columns, &name.column_names)?;
        // Only the conversion of rows uses this target, which is no relation of the store.
        let key = RelationKey::in_public_schema(&name.table.name);
        Ok(Some((write, resolver.build_target(key, RelationId::default(), columns, listed_indexes).await?)))
    }

    /// Like [`Self::resolve_target`], for the types of an `INSERT` into a table of any format.
    pub(crate) async fn describe_target(
        &self,
        resolver: &Resolver<'_>,
        insertion: &Insertion,
    ) -> Result<WriteTarget> {
        let name = &insertion.target;
        match Box::pin(self.prepare_lake_append(resolver, name)).await? {
            Some((_, target)) => Ok(target),
            None => self.resolve_target(resolver, name, insertion.get_privileges()).await,
        }
    }
}
