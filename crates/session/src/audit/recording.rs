//! Turns logins and statements into records.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result};

use super::Client;
use super::record::{AuditRecord, RIGHTS_CHANGE, is_password_keyword, mask_password, truncate_text};
use crate::command::{Command, Statement};
use crate::{Interrupt, Service, Session};

const MAX_TEXT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct SessionAudit {
    /// That of the running statement.
    pub query_id: Mutex<Option<QueryId>>,
    /// The relations that it names, also through views. Unlike its text, these cannot be hidden behind padding.
    pub relation_names: Mutex<BTreeSet<String>>,
    /// The transaction's changes of rights, each with the transaction's step count after it.
    uncommitted: Vec<(usize, AuditRecord)>,
}

impl Service {
    pub fn record_login(&self, client: Client, user_name: &str, error: Option<&Error>) {
        let mut record = AuditRecord::new("login", user_name, Some(client));
        record.set_outcome(error);
        self.audit_writer.queue_record(record);
    }
}

impl Session {
    fn build_record(&self, event: &str, sql: Option<&str>) -> AuditRecord {
        AuditRecord {
            role_name: self.identity.assumed_role.clone(),
            sql: sql.map(|sql| truncate_text(sql, MAX_TEXT_BYTES)),
            ..AuditRecord::new(event, &self.identity.user_name, self.client)
        }
    }

    /// Records a statement that has failed before it could run.
    pub(crate) fn record_refusal(&self, sql: Option<&str>, error: &Error) {
        let record = self.complete_record(self.build_record("statement", sql), Some(error));
        self.service.audit_writer.queue_record(record);
    }

    /// Returns the record for [`Self::end_audit`], and the transaction's step count.
    pub(crate) async fn begin_audit(
        &self,
        statement: &Statement,
        interrupt: &Interrupt,
    ) -> Result<(usize, AuditRecord)> {
        self.audit.relation_names.lock().clear();
        self.audit.query_id.lock().take();
        let record = match &statement.command {
            Command::Role(_) => self.build_record(RIGHTS_CHANGE, mask_password(&statement.sql).as_deref()),
            // This fails, but it is how other systems change a password.
            Command::Set { assignments, .. }
                if assignments.iter().any(|(name, _)| is_password_keyword(name)) =>
            {
                self.build_record("statement", mask_password(&statement.sql).as_deref())
            }
            Command::Access(_) => self.build_record(RIGHTS_CHANGE, Some(&statement.sql)),
            _ => self.build_record("statement", Some(&statement.sql)),
        };
        if record.event == RIGHTS_CHANGE {
            let writer = &self.service.audit_writer;
            let outcome = interrupt.run(Box::pin(writer.save_record(record.clone()))).await;
            outcome.inspect_err(|error| {
                writer.queue_record(self.complete_record(record.clone(), Some(error)))
            })?;
        }
        Ok((self.catalog_transaction.lock().get_step_count(), record))
    }

    pub(crate) fn end_audit(
        &mut self,
        (earlier_step_count, record): (usize, AuditRecord),
        error: Option<&Error>,
    ) {
        let (record, step_count) =
            (self.complete_record(record, error), self.catalog_transaction.lock().get_step_count());
        match record.event == RIGHTS_CHANGE && step_count > earlier_step_count {
            true => self.audit.uncommitted.push((step_count, record)),
            false => self.service.audit_writer.queue_record(record),
        }
    }

    fn complete_record(&self, mut record: AuditRecord, error: Option<&Error>) -> AuditRecord {
        let names = Vec::from_iter(std::mem::take(&mut *self.audit.relation_names.lock()));
        record.relations = (!names.is_empty()).then(|| truncate_text(&names.join(", "), MAX_TEXT_BYTES));
        record.query_id = self.audit.query_id.lock().take().map(|query_id| query_id.to_string());
        record.set_outcome(error);
        record
    }

    /// Gives the transaction's changes of rights the outcome of its commit.
    pub(crate) fn record_commit(&mut self, error: Option<&Error>) {
        for (_, mut record) in self.audit.uncommitted.drain(..) {
            record.set_outcome(error);
            self.service.audit_writer.queue_record(record);
        }
    }

    /// The transaction keeps its first `step_count` steps.
    pub(crate) fn record_rollback(&mut self, step_count: usize) {
        for (_, record) in self.audit.uncommitted.extract_if(.., |(count, _)| *count > step_count) {
            self.service.audit_writer.queue_record(AuditRecord { outcome: "rolled back".into(), ..record });
        }
    }
}
