//! Transaction blocks. They scope settings, cursors and changes to the catalog, which commit as one version.

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use plimsoll_budget::Charge;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{Catalog, CatalogTransaction, Change};

use crate::command::{Command, Statement, TransactionCommand};
use crate::compaction::list_changed_tables;
use crate::definition::plan_removals;
use crate::repeatable_read::TransactionSnapshot;
use crate::settings::REPEATABLE_READ;
use crate::{Identity, Interrupt, Notice, Session, Settings};

const MAX_SAVEPOINT_COUNT: usize = 1000;
const MAX_CHANGING_STATEMENT_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    Open,
    Failed,
}

/// What a transaction encloses. A transaction can only be extended to a later variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransactionScope {
    /// The messages of the extended protocol up to a `Sync`. As in PostgreSQL, it is atomic but is not a block.
    Pipeline,
    /// The statements of one `Query` message.
    Message,
    /// The statements from `BEGIN` to `COMMIT` or `ROLLBACK`.
    Explicit,
}

/// The settings in force, and those that remain after a commit: the difference is `SET LOCAL`.
#[derive(Clone, Default)]
pub(crate) struct ScopedSettings {
    pub current: Settings,
    pub committed: Settings,
}

#[derive(Clone)]
struct Savepoint {
    name: String,
    settings: ScopedSettings,
    step_count: usize,
    export_count: u64,
    /// The start of a block has none.
    _charge: Option<Arc<Charge>>,
}

pub(crate) struct Transaction {
    /// The first is the start of the block, and has an empty name.
    savepoints: Vec<Savepoint>,
    has_failed: bool,
    scope: TransactionScope,
    statement_count: u64,
    /// When its first statement began. A driver can prepare a statement, and so open a pipeline, long before that.
    start_time: Option<SystemTime>,
    /// Whether a statement has read or written data.
    has_queried: bool,
    snapshot: TransactionSnapshot,
}

/// Returns whether `command` counts as a transaction's first query, which fixes its modes and its snapshot.
pub(crate) fn is_query(command: &Command) -> bool {
    !matches!(command, Command::Transaction(_) | Command::Set { .. } | Command::Reset(_) | Command::Show(_))
}

impl Session {
    pub fn get_transaction_status(&self) -> TransactionStatus {
        match &self.transaction {
            None | Some(Transaction { scope: TransactionScope::Pipeline, .. }) => TransactionStatus::Idle,
            Some(transaction) if transaction.has_failed => TransactionStatus::Failed,
            Some(_) => TransactionStatus::Open,
        }
    }

    /// Returns `None` unless a transaction is open and has begun a statement.
    pub(crate) fn get_transaction_start(&self) -> Option<SystemTime> {
        self.transaction.as_ref()?.start_time
    }

    /// Returns whether a transaction has run a statement. A pipeline that has only prepared statements has not.
    pub fn has_uncommitted_statements(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.statement_count > 0)
    }

    /// Makes an open transaction refuse statements until it ends. The protocol calls this for every error.
    pub fn fail_transaction(&mut self) {
        self.transaction.iter_mut().for_each(|transaction| transaction.has_failed = true);
    }

    /// Starts a transaction, or extends the open one to `scope`.
    pub fn begin_transaction(&mut self, scope: TransactionScope) {
        if let Some(transaction) = &mut self.transaction {
            transaction.scope = scope.max(transaction.scope);
            return;
        }
        self.discard_changes();
        let savepoints = vec![self.build_savepoint("")];
        self.transaction = Some(Transaction {
            savepoints,
            has_failed: false,
            scope,
            statement_count: 0,
            start_time: None,
            has_queried: false,
            snapshot: TransactionSnapshot::default(),
        });
        self.settings.current.set_transaction_modes(self.settings.current.get_transaction_modes());
    }

    /// Commits a transaction that has no `BEGIN`, or rolls it back if it has failed.
    pub async fn end_implicit_transaction(&mut self, interrupt: &Interrupt) -> Result<()> {
        self.interrupt = interrupt.clone();
        if self
            .transaction
            .as_ref()
            .is_some_and(|transaction| transaction.scope != TransactionScope::Explicit)
        {
            self.control_transaction(&TransactionCommand::Commit).await?;
        }
        Ok(())
    }

    /// Call it if a `Sync` follows `statement`. A pipeline's only `CREATE TABLE AS` then commits before its
    /// command tag, whose row count depends on the commit. Its only `INSERT` is not buffered.
    pub async fn prepare_last_statement(
        &mut self,
        statement: &Statement,
        interrupt: &Interrupt,
    ) -> Result<()> {
        match (&self.transaction, &statement.command) {
            (
                Some(Transaction { scope: TransactionScope::Pipeline, statement_count: 0, .. }),
                Command::CreateTable { .. }
                | Command::CreateEmptyTable { .. }
                | Command::Insert(_)
                | Command::ChangeRows(_),
            ) if !statement.has_returning_clause() => self.end_implicit_transaction(interrupt).await,
            _ => Ok(()),
        }
    }

    pub(crate) fn count_statement(&mut self, command: &Command) {
        match &mut self.transaction {
            Some(transaction) => {
                transaction.statement_count += 1;
                transaction.start_time.get_or_insert(self.statement_start);
                transaction.has_queried |= is_query(command);
            }
            None => self.discard_changes(),
        }
    }

    /// Returns `None` unless the isolation level is `REPEATABLE READ`.
    pub(crate) fn get_snapshot(&self) -> Option<&TransactionSnapshot> {
        let transaction = self.transaction.as_ref()?;
        (self.get_settings().get_isolation() == REPEATABLE_READ).then_some(&transaction.snapshot)
    }

    /// Adds a statement's changes to the open transaction, or commits them if there is none.
    /// `plan_changes` gets the user's role at the time of each call. Returns the session's identity after the changes.
    pub(crate) async fn change_catalog(
        &self,
        plan_changes: impl Fn(&Catalog, &Identity) -> Result<Vec<Change>> + Send + Sync + 'static,
    ) -> Result<Identity> {
        if self.catalog_transaction.lock().get_step_count() >= MAX_CHANGING_STATEMENT_COUNT {
            bail!(
                LimitExceeded,
                "at most {MAX_CHANGING_STATEMENT_COUNT} statements of a transaction may change the catalog"
            );
        }
        let (_, catalog) =
            CatalogTransaction::read_catalog(&self.catalog_transaction, &self.service.store).await?;
        let (service, identity) = (self.service.clone(), self.identity.clone());
        let charge = Arc::new(Mutex::new(self.account.create_charge()));
        let step_charge = charge.clone();
        let plan_changes = move |catalog: &Catalog| {
            let _charge = &step_charge;
            plan_changes(catalog, &service.refresh_identity(&identity)?)
        };
        let change_bytes =
            self.catalog_transaction.lock().add_step(&self.service.store, &catalog, plan_changes)?;
        // An error fails the transaction, which discards the step.
        if self.transaction.is_some() {
            charge.lock().resize(self.statement_bytes + change_bytes)?;
            self.account.check_headroom(0.0)?;
        }
        match self.transaction {
            Some(_) => Ok(self.identity.clone()),
            None => self.commit_changes().await,
        }
    }

    /// Returns the session's identity after the changes, so that it outlives a change of its own password.
    async fn commit_changes(&self) -> Result<Identity> {
        let mut changes = self.catalog_transaction.lock().take_changes();
        if changes.get_step_count() == 0 {
            return Ok(self.identity.clone());
        }
        if !changes.transient_ids.is_empty() {
            let (relation_ids, identity) = (changes.transient_ids.clone(), self.identity.clone());
            let catalog = changes.overlay_changes(self.service.store.get_cached_catalog());
            changes.add_step(&self.service.store, &catalog, move |catalog| {
                let tables = catalog.list_relations().filter(|(_, table)| relation_ids.contains(&table.id));
                plan_removals(catalog, &identity, tables.map(|(key, _)| key).collect(), true)
            })?;
        }
        let is_single_statement = self.transaction.as_ref().is_none_or(|transaction| {
            transaction.scope == TransactionScope::Pipeline && transaction.statement_count == 1
        });
        let temporary_claim = changes.claim_temporary_relations(&self.service.store);
        if let Some(relations) = &temporary_claim {
            let saving =
                self.service.save_temporary_claims(relations.list_query_ids(), changes.has_file_removal());
            self.interrupt.run(saving).await?;
        }
        let (changes, planned) = (&Mutex::new(changes), &Mutex::default());
        // Each call follows a version that this commit has not written, so nothing is in doubt.
        let plan_commit = |catalog: Arc<Catalog>| async move {
            CatalogTransaction::rebase_deletions(changes, &self.service.store, &catalog).await?;
            self.interrupt.begin_commit(&self.service.commits)?;
            self.service.refresh_identity(&self.identity)?;
            let (durable_changes, relations) = changes.lock().plan_commit(&catalog, is_single_statement)?;
            self.temporary_charge.lock().resize(relations.estimate_bytes())?;
            *planned.lock() = (relations, list_changed_tables(&catalog, &durable_changes));
            Ok(durable_changes)
        };
        let catalog =
            self.interrupt.run(self.service.store.update_catalog_asynchronously(plan_commit)).await?;
        let (temporary_relations, changed_tables) = std::mem::take(&mut *planned.lock());
        self.service.changed_tables.lock().extend(changed_tables);
        self.catalog_transaction.lock().set_temporary_relations(&self.service.store, temporary_relations);
        let user_name = &self.identity.user_name;
        let user = catalog.users.get(user_name).filter(|_| self.service.credentials.is_some());
        Ok(user.map_or_else(|| self.identity.clone(), |user| Identity::new(user_name, user)))
    }

    fn discard_changes(&self) {
        self.catalog_transaction.lock().take_changes();
    }

    /// If the commit fails, the transaction is rolled back.
    async fn commit_transaction(&mut self) -> Result<()> {
        self.write_buffered_rows().await.inspect_err(|_| self.abort_transaction())?;
        self.run_lake_commit().await.inspect_err(|_| self.abort_transaction())?;
        let outcome = self.commit_changes().await;
        self.record_commit(outcome.as_ref().err());
        self.identity = outcome.inspect_err(|_| self.abort_transaction())?;
        self.settings.current = self.settings.committed.clone();
        self.transaction = None;
        Ok(())
    }

    fn abort_transaction(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            self.restore_savepoint(&transaction.savepoints[0]);
        }
    }

    pub fn check_transaction(&self) -> Result<()> {
        if self.get_transaction_status() == TransactionStatus::Failed {
            bail!(
                FailedTransaction,
                "current transaction is aborted, commands ignored until end of transaction block"
            );
        }
        Ok(())
    }

    /// The session's part of `DISCARD ALL`, which is a transaction of its own, so that no later error undoes it.
    pub fn discard_state(&mut self) -> Result<()> {
        let is_pipeline = match self.transaction {
            None => false,
            Some(Transaction { scope: TransactionScope::Pipeline, statement_count: 0, .. }) => true,
            Some(_) => bail!(ActiveTransaction, "DISCARD ALL cannot run inside a transaction block"),
        };
        self.transaction = None;
        std::mem::take(&mut *self.catalog_transaction.lock());
        self.temporary_charge = self.account.create_charge().into();
        self.reset_settings();
        if is_pipeline {
            self.begin_transaction(TransactionScope::Pipeline);
        }
        Ok(())
    }

    /// Restores the settings with which the session started. An open transaction keeps its mode.
    pub fn reset_settings(&mut self) {
        let (defaults, modes) = (&self.default_settings, self.settings.current.get_transaction_modes());
        self.settings = ScopedSettings { current: defaults.clone(), committed: defaults.clone() };
        if self.transaction.is_some() {
            self.settings.current.set_transaction_modes(modes);
        }
    }

    /// Returns the settings for the rest of the statement.
    pub(crate) fn assign_settings(
        &mut self,
        assignments: &[(String, Option<String>)],
        is_local: bool,
    ) -> Result<Settings> {
        let mut settings = self.settings.clone();
        for (name, value) in assignments {
            match value {
                Some(value) => settings.current.set_value(name, value)?,
                None => settings.current.copy_value(name, &self.default_settings)?,
            }
            if name.eq_ignore_ascii_case("role") {
                self.identity.check_role_setting(&self.get_cached_catalog(), &settings.current)?;
            }
            if !is_local && !name.to_ascii_lowercase().starts_with("transaction_") {
                settings.committed.copy_value(name, &settings.current)?;
            }
        }
        let assigned = settings.current.clone();
        if let Some(transaction) = &self.transaction {
            let is_read_only = settings.current.is_read_only();
            let is_mode_final = transaction.has_queried || transaction.savepoints.len() > 1;
            if is_mode_final && self.settings.current.is_read_only() && !is_read_only {
                bail!(
                    ActiveTransaction,
                    "READ WRITE must be set before any query or savepoint of a transaction"
                );
            }
            if is_mode_final && self.settings.current.get_isolation() != settings.current.get_isolation() {
                bail!(
                    ActiveTransaction,
                    "ISOLATION LEVEL must be set before any query or savepoint of a transaction"
                );
            }
            settings.current.set_transaction_modes(settings.current.get_transaction_modes());
        } else {
            settings.current = settings.committed.clone();
        }
        self.settings = settings;
        Ok(assigned)
    }

    /// Returns the command tag.
    pub(crate) async fn control_transaction(&mut self, command: &TransactionCommand) -> Result<&'static str> {
        use TransactionCommand::*;
        let has_failed = self.transaction.as_ref().is_some_and(|transaction| transaction.has_failed);
        match command {
            Commit if !has_failed => self.commit_transaction().await.map(|()| "COMMIT"),
            Commit | Rollback => {
                self.abort_transaction();
                Ok("ROLLBACK")
            }
            Savepoint(_) | Release(_) | RollbackTo(_)
                if self
                    .transaction
                    .as_ref()
                    .is_none_or(|transaction| transaction.scope != TransactionScope::Explicit) =>
            {
                bail!(NoActiveTransaction, "savepoints can only be used in transaction blocks")
            }
            RollbackTo(name) => self.roll_back(name).map(|()| "ROLLBACK"),
            _ if has_failed => self.check_transaction().map(|()| ""),
            Begin { assignments, tag } => {
                let start_time = self.get_transaction_start().or(Some(self.statement_start));
                self.begin_transaction(TransactionScope::Explicit);
                self.transaction.iter_mut().for_each(|transaction| transaction.start_time = start_time);
                self.assign_settings(assignments, true).map(|_| *tag)
            }
            Savepoint(name) => {
                let byte_count =
                    name.len() + self.settings.current.count_bytes() + self.settings.committed.count_bytes();
                let charge = self.account.charge_bytes(byte_count)?;
                self.account.check_headroom(0.0)?;
                let savepoint =
                    self::Savepoint { _charge: Some(charge.into()), ..self.build_savepoint(name) };
                let (transaction, _) = self.find_savepoint("")?;
                if transaction.savepoints.len() > MAX_SAVEPOINT_COUNT {
                    bail!(LimitExceeded, "a transaction may have at most {MAX_SAVEPOINT_COUNT} savepoints");
                }
                transaction.savepoints.push(savepoint);
                Ok("SAVEPOINT")
            }
            Release(name) => {
                let (transaction, index) = self.find_savepoint(name)?;
                transaction.savepoints.truncate(index);
                Ok("RELEASE")
            }
        }
    }

    fn build_savepoint(&self, name: &str) -> Savepoint {
        Savepoint {
            name: name.into(),
            settings: self.settings.clone(),
            step_count: self.catalog_transaction.lock().get_step_count(),
            export_count: self.export_count,
            _charge: None,
        }
    }

    fn find_savepoint(&mut self, name: &str) -> Result<(&mut Transaction, usize)> {
        let transaction = self.transaction.as_mut().expect("the caller has checked for a transaction");
        let index = transaction.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        Ok((
            transaction,
            index.ok_or_else(|| error!(UndefinedSavepoint, "savepoint \"{name}\" does not exist"))?,
        ))
    }

    fn roll_back(&mut self, name: &str) -> Result<()> {
        let (transaction, index) = self.find_savepoint(name)?;
        transaction.savepoints.truncate(index + 1);
        transaction.has_failed = false;
        let savepoint = transaction.savepoints[index].clone();
        self.restore_savepoint(&savepoint);
        Ok(())
    }

    fn restore_savepoint(&mut self, savepoint: &Savepoint) {
        self.settings = savepoint.settings.clone();
        // Its rows are from after the last savepoint.
        (self.insert_buffer, self.lake_commit) = Default::default();
        self.catalog_transaction.lock().truncate_steps(savepoint.step_count);
        self.record_rollback(savepoint.step_count);
        if savepoint.export_count != self.export_count && self.get_settings().are_warnings_enabled() {
            self.send_notice(Notice::Warning("ROLLBACK does not remove the files that COPY has written"));
        }
    }
}
