//! The checks of the files outside a table's directory, which it reaches through its log or a symbolic link.

use std::path::Path;
use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_table::MetadataStorage;
use tokio::sync::OnceCell;

use super::Rights;
use super::files::FileAccess;
use super::rights::READERS;
use crate::namespace::USER_SCHEMA;
use crate::resolver::Resolver;

/// What defines a table over files.
#[derive(Clone, Copy)]
pub enum TableOrigin<'a> {
    /// Holds the name of a table of `--data`.
    Data(&'a str),
    /// Holds the rights of an external table's owner.
    External(&'a Rights),
}

/// The checks of one table, for one statement.
struct ForeignFileAccess {
    table_url: String,
    table_path: OnceCell<String>,
    /// Checks what the log names.
    owner: FileAccess,
    /// The owner as a member of `pg_reader`, since a link may lead to a location on which nobody can grant.
    link_owner: FileAccess,
    readers: FileAccess,
    is_unrestricted_data_table: bool,
}

impl Resolver<'_> {
    /// Returns the storage through which the table at `table_url` is opened.
    pub async fn build_table_storage(
        &self,
        origin: TableOrigin<'_>,
        table_url: &str,
    ) -> Result<MetadataStorage> {
        let readers = self.build_file_access(Rights::build_for_readers()).await?;
        let (rights, is_unrestricted_data_table) = match origin {
            TableOrigin::Data(name) => {
                (Rights::build_unrestricted(), readers.may_read_table(USER_SCHEMA, name))
            }
            TableOrigin::External(rights) => (rights.clone(), false),
        };
        let link_rights = Rights { roles: [&rights.roles[..], &[READERS]].concat(), ..rights };
        let access = Arc::new(ForeignFileAccess {
            table_url: table_url.into(),
            table_path: OnceCell::new(),
            owner: self.build_file_access(rights).await?,
            link_owner: self.build_file_access(link_rights).await?,
            readers,
            is_unrestricted_data_table,
        });
        let (storage, link_access) = (self.session.service.storage.clone(), access.clone());
        Ok(storage
            .with_link_check(move |url| Box::pin(link_access.clone().check_link(url)))
            .with_location_check(move |url| Box::pin(access.clone().check_logged_location(url))))
    }
}

impl ForeignFileAccess {
    async fn check_logged_location(self: Arc<Self>, url: String) -> Result<()> {
        let locations = &self.readers.service.locations;
        let path = locations.find_acl_path(&self.owner.resolve_readable(&url).await?).await?;
        // Any role that can export may have written such a log, so it does not get the owner's rights.
        if locations.is_under_export_location(&self.table_url).await? {
            self.readers.check_path(&path).await?;
        }
        self.check_data_readers(&path).await
    }

    async fn check_link(self: Arc<Self>, url: String) -> Result<()> {
        let locations = &self.readers.service.locations;
        let Some(path) = locations.resolve_link(&url).await? else { return Ok(()) };
        let table_path = self.table_path.get_or_try_init(|| locations.find_acl_path(&self.table_url)).await?;
        if Path::new(&path).starts_with(table_path) {
            return Ok(());
        }
        if !self.link_owner.rights.is_administrator {
            self.link_owner.check_path(&path).await?;
        }
        self.check_data_readers(&path).await
    }

    async fn check_data_readers(&self, path: &str) -> Result<()> {
        if self.is_unrestricted_data_table {
            self.readers.check_overlapping_tables(path).await?;
        }
        Ok(())
    }
}
