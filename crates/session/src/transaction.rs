//! Transaction blocks. They scope settings and cursors; a change to the catalog always commits at once.

use plimsoll_protocol::{Result, bail, error};

use crate::command::TransactionCommand;
use crate::{Notice, Session, Settings};

const MAX_SAVEPOINT_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    Open,
    Failed,
}

/// The settings in force, and those that remain after a commit: the difference is `SET LOCAL`.
#[derive(Clone, Default)]
pub(crate) struct ScopedSettings {
    pub current: Settings,
    pub committed: Settings,
}

struct Savepoint {
    name: String,
    settings: ScopedSettings,
    write_count: u64,
}

pub(crate) struct Transaction {
    /// The first is the start of the block, and has an empty name.
    savepoints: Vec<Savepoint>,
    has_failed: bool,
    /// Whether it encloses the statements of one message, and no `BEGIN` has extended it.
    is_implicit: bool,
}

impl Session {
    pub fn get_transaction_status(&self) -> TransactionStatus {
        match &self.transaction {
            None => TransactionStatus::Idle,
            Some(transaction) if transaction.has_failed => TransactionStatus::Failed,
            Some(_) => TransactionStatus::Open,
        }
    }

    /// Makes an open transaction refuse statements until it ends. The protocol calls this for every error.
    pub fn fail_transaction(&mut self) {
        self.transaction.iter_mut().for_each(|transaction| transaction.has_failed = true);
    }

    /// Starts a transaction that lasts until [`Self::end_implicit_transaction`], unless one is open.
    pub fn begin_implicit_transaction(&mut self) {
        let start = self.build_savepoint("");
        self.transaction.get_or_insert(Transaction {
            savepoints: vec![start],
            has_failed: false,
            is_implicit: true,
        });
    }

    /// Commits an implicit transaction, or rolls it back if it has failed.
    pub fn end_implicit_transaction(&mut self) {
        if let Some(transaction) = self.transaction.take_if(|transaction| transaction.is_implicit) {
            if transaction.has_failed {
                self.settings = transaction.savepoints[0].settings.clone();
            }
            self.settings.current = self.settings.committed.clone();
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

    /// Restores the settings with which the session started.
    pub fn reset_settings(&mut self) {
        let defaults = &self.default_settings;
        self.settings = ScopedSettings { current: defaults.clone(), committed: defaults.clone() };
    }

    pub(crate) fn assign_settings(
        &mut self,
        assignments: &[(String, Option<String>)],
        is_local: bool,
    ) -> Result<()> {
        let mut settings = self.settings.clone();
        for (name, value) in assignments {
            match value {
                Some(value) => settings.current.set_value(name, value)?,
                None => settings.current.copy_value(name, &self.default_settings)?,
            }
            if !is_local && !name.starts_with("transaction_") {
                settings.committed.copy_value(name, &settings.current)?;
            }
        }
        if self.transaction.is_none() {
            settings.current = settings.committed.clone();
        }
        self.settings = settings;
        Ok(())
    }

    /// Returns the command tag.
    pub(crate) fn control_transaction(&mut self, command: &TransactionCommand) -> Result<&'static str> {
        use TransactionCommand::*;
        let status = self.get_transaction_status();
        match command {
            Commit if status != TransactionStatus::Failed => {
                self.settings.current = self.settings.committed.clone();
                self.transaction = None;
                Ok("COMMIT")
            }
            Commit | Rollback => {
                if status != TransactionStatus::Idle {
                    self.roll_back("")?;
                }
                self.transaction = None;
                Ok("ROLLBACK")
            }
            Savepoint(_) | Release(_) | RollbackTo(_)
                if self.transaction.as_ref().is_none_or(|transaction| transaction.is_implicit) =>
            {
                bail!(NoActiveTransaction, "savepoints can only be used in transaction blocks")
            }
            RollbackTo(name) => self.roll_back(name).map(|()| "ROLLBACK"),
            _ if status == TransactionStatus::Failed => self.check_transaction().map(|()| ""),
            Begin { assignments, tag } => {
                self.begin_implicit_transaction();
                self.find_savepoint("")?.0.is_implicit = false;
                self.assign_settings(assignments, true).map(|()| *tag)
            }
            Savepoint(name) => {
                let savepoint = self.build_savepoint(name);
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
        Savepoint { name: name.into(), settings: self.settings.clone(), write_count: self.write_count }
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
        let Savepoint { settings, write_count, .. } = &transaction.savepoints[index];
        let (settings, write_count) = (settings.clone(), *write_count);
        self.settings = settings;
        if write_count != self.write_count {
            self.send_notice(Notice::Warning(
                "ROLLBACK does not undo CREATE, DROP, ALTER or COPY TO a location",
            ));
        }
        Ok(())
    }
}
