//! `REPEATABLE READ`. The first query fixes the store's catalog, and the first read of each source table fixes its files.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_budget::Charge;
use plimsoll_protocol::Result;
use plimsoll_store::CatalogTransaction;
use plimsoll_table::{PinnedTable, Table};

use crate::transaction::is_query;
use crate::widening::Widening;
use crate::{Command, Session};

#[derive(Default)]
pub struct TransactionSnapshot {
    tables: Mutex<HashMap<String, PinnedTable>>,
    /// They pay for `tables` and for the catalog.
    charges: Mutex<Vec<Charge>>,
}

impl Session {
    pub(crate) async fn fix_snapshot(&self, command: &Command) -> Result<()> {
        let Some(snapshot) = self.get_snapshot().filter(|_| is_query(command)) else { return Ok(()) };
        let fixing = CatalogTransaction::fix_snapshot(&self.catalog_transaction, &self.service.store);
        self.charge_snapshot(snapshot, self.interrupt.run(Box::pin(fixing)).await?)
    }

    fn charge_snapshot(&self, snapshot: &TransactionSnapshot, byte_count: usize) -> Result<()> {
        if byte_count > 0 {
            let charge = self.account.charge_bytes(byte_count)?;
            self.account.check_headroom(0.0)?;
            snapshot.charges.lock().push(charge);
        }
        Ok(())
    }

    /// Returns the table of `opening`, or under `REPEATABLE READ` that of the transaction's first call with this `key`.
    /// `opening` applies the columns of `widening`.
    pub(crate) async fn pin_table(
        &self,
        key: String,
        widening: &Widening,
        opening: impl Future<Output = Result<Arc<Table>>>,
    ) -> Result<Arc<Table>> {
        let Some(snapshot) = self.get_snapshot() else { return opening.await };
        let pinned = snapshot.tables.lock().get(&key).cloned();
        match pinned {
            Some(pinned) if widening.columns.is_empty() => Ok(pinned.open_table()),
            Some(pinned) => Ok(pinned.widen_columns(&*opening.await?, &widening.columns).open_table()),
            None => {
                let pinned = Box::pin(PinnedTable::new(&*opening.await?)).await?;
                self.charge_snapshot(snapshot, key.len() + pinned.estimate_bytes())?;
                Ok(snapshot.tables.lock().entry(key).or_insert(pinned).open_table())
            }
        }
    }
}
