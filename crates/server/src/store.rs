//! The options that name a store, and its creation.

use plimsoll_protocol::{Result, bail};
use plimsoll_spill::find_memory_file_system;
use plimsoll_storage::{Storage, load_mount_points};
use plimsoll_store::Store;
use tokio::runtime::Handle;

#[derive(Clone, Debug, clap::Args)]
pub struct StoreConfig {
    /// Directory or S3 URL for the catalog, results and history. Workers must reach it under the same name
    #[arg(id = "store", long = "store", value_name = "LOCATION")]
    pub location: Option<String>,

    /// Accept a store on tmpfs or ramfs. A reboot loses it, and what a worker writes there counts toward its cgroup's limit
    #[arg(long)]
    pub allow_memory_store: bool,
}

impl StoreConfig {
    /// Creates the store unless it exists, and returns whether it did.
    pub async fn create_store(&self) -> Result<bool> {
        self.open_store(&Storage::new(Handle::current(), || ())).await?.create_if_absent().await
    }

    pub(crate) async fn open_store(&self, storage: &Storage) -> Result<Store> {
        let Some(location) = &self.location else { bail!(InvalidArgument, "--store is required") };
        let store = Store::open(storage, location).await?;
        if !self.allow_memory_store
            && let Some(name) = store.get_directory().and_then(find_memory_file_system)
        {
            bail!(
                InvalidArgument,
                "--store {location} is on {name}, whose files are lost at a reboot and take workers' memory beyond their cap; \
                 move it to a disk, or pass --allow-memory-store"
            );
        }
        load_mount_points().await?;
        Ok(store)
    }
}
