//! Converts a store of format 1, which 7eb0671, 73f8706 and edab888 wrote. No other module reads that catalog.
//!
//! 1. An empty transaction of format 2 *seals* the log. Those releases can neither commit after it nor read past it.
//! 2. `format` is overwritten with the position of the seal, so they no longer start.
//! 3. One transaction adds the content of the sealed catalog. It also stops edab888's collector, which looks two versions ahead.
//!
//! Each step is one atomic write that any coordinator can make, so the next start completes an interrupted migration.
//! Nothing of format 1 is rewritten: table files, results and the history stay as they are.

pub(crate) mod checksums;
pub(crate) mod conversion;
mod format_1;
mod owners;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use plimsoll_protocol::Result;

use self::conversion::RelationConverter;
use crate::catalog::log::get_version_key;
use crate::collection::reserve::ReserveUser;
use crate::objects::Marker;
use crate::objects::document::{Document, FORMAT_VERSION, has_version};
use crate::objects::format::Format;
use crate::objects::layout::FORMAT_KEY;
use crate::{Catalog, Store};

impl Store {
    /// Loads and verifies the catalog at a coordinator's start. It first migrates a store of format 1.
    pub async fn load_catalog(&self, converter: &impl RelationConverter) -> Result<()> {
        let content = self.read_object(FORMAT_KEY).await?.unwrap_or_default();
        let (mut format, mut sealed) = (Format::decode(&content, FORMAT_KEY)?, None);
        // 0.5.0 may have migrated it, unless this release has already run on it.
        let may_have_wrong_owners = format.migrated_from.is_some()
            && (self.is_unused_backup().await? || self.read_last_used_url().await?.is_none());
        self.load_store_record().await?;
        if has_version(&content, 1) {
            self.check_no_later_change().await?;
            self.verify_store_record().await?;
            tracing::info!("migrating the store from format 1 to format {FORMAT_VERSION}");
            format.migrated_from = Some(sealed.insert(self.seal_format_1_log().await?).head);
            self.overwrite_document(FORMAT_KEY, &format).await?;
        }
        if let Some(head) = format.migrated_from {
            self.checkpoint_version.fetch_max(head.version, Relaxed);
            self.install_catalog(Arc::new(Catalog {
                version: head.version,
                nonce: head.nonce,
                ..Catalog::default()
            }));
        }
        if sealed.is_none() {
            self.discard_overwritten_log(format.migrated_from.unwrap_or_default().version).await?;
            self.check_no_later_change().await?;
        }
        self.load_checkpoint().await?;
        self.verify_log(true).await?;
        self.verify_store_record().await?;
        if format.migrated_from.is_some() && !self.get_cached_catalog().is_migrated {
            let sealed = match sealed {
                Some(sealed) => sealed,
                None => self.seal_format_1_log().await?,
            };
            let changes = self.convert_catalog(&sealed, converter).await?;
            self.ensure_writable(ReserveUser::DropTable).await?;
            self.update_catalog(|catalog| Ok(if catalog.is_migrated { Vec::new() } else { changes.clone() }))
                .await?;
            tracing::info!("the store has format {FORMAT_VERSION}");
        }
        if let Err(error) = self.start_lineage().await {
            tracing::warn!("cannot record that the store is in use: {error}");
        }
        if let Some(head) = format.migrated_from.filter(|_| may_have_wrong_owners) {
            self.repair_owners(head).await?;
        }
        self.save_store_record().await;
        Ok(())
    }

    /// Returns the content of `format` for a location that lacks it, but may have a catalog.
    pub(crate) async fn encode_missing_format(&self) -> Result<Bytes> {
        match self.read_object(&get_version_key(1)).await? {
            Some(content) if has_version(&content, 1) => Marker {}.encode(),
            _ => Format::default().encode(),
        }
    }
}
