//! Describes a query to the coordinator that it is delegated to, and plans it there in a copy of its session.
//!
//! The copy lacks the session's transaction. If that changes the plan, [`Delegation::run_query`] refuses the query.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use pgwire::api::Type;
use plimsoll_coordinator::Delegation;
use plimsoll_pgformat::Parameter;
use plimsoll_planner::SessionTimes;
use plimsoll_protocol::{Result, error};
use serde::{Deserialize, Serialize};

use crate::binding::BindingMode;
use crate::resolver::{Purpose, Resolver};
use crate::{Service, Session, Settings};

#[derive(Serialize, Deserialize)]
struct DelegatedStatement {
    sql: String,
    /// Each has the OID of its type.
    parameters: Vec<(u32, Option<String>)>,
    user_name: String,
    session_id: u64,
    settings: Vec<(String, String)>,
    transaction_start: SystemTime,
    statement_start: SystemTime,
}

impl Session {
    pub(crate) fn encode_statement(&self, sql: &str, parameters: &[Parameter]) -> Bytes {
        let statement = DelegatedStatement {
            sql: sql.into(),
            parameters: parameters.iter().map(|value| (value.value_type.oid(), value.text.clone())).collect(),
            user_name: self.identity.user_name.clone(),
            session_id: self.id,
            settings: self
                .get_settings()
                .list_entries()
                .map(|(name, value)| (name.into(), value.into()))
                .collect(),
            transaction_start: self.get_transaction_start().unwrap_or(self.statement_start),
            statement_start: self.statement_start,
        };
        serde_json::to_vec(&statement)
            .expect("a statement has only text, numbers and times after 1970")
            .into()
    }
}

impl DelegatedStatement {
    fn create_session(&self, service: Arc<Service>) -> Result<Session> {
        let found = service.find_password_hash(&self.user_name);
        let (identity, _) = found.ok_or_else(|| error!(UndefinedObject, "it does not know the user"))?;
        let mut settings = Settings::default();
        service.refresh_limits(&self.user_name, &mut settings);
        // Those that fail are read-only.
        self.settings.iter().for_each(|(name, value)| _ = settings.set_value(name, value));
        let (mut session, _) = Session::new(service, identity, settings);
        (session.id, session.statement_start) = (self.session_id, self.statement_start);
        session.refresh_identity()?;
        Ok(session)
    }

    async fn plan_logically<'a>(&self, session: &'a Session) -> Result<(Resolver<'a>, Arc<LogicalPlan>)> {
        let mut resolver = Resolver::new(session, Purpose::Run(None))?;
        let config = Arc::make_mut(&mut resolver.state).config_mut();
        let times = config.get_extension::<SessionTimes>().expect("a resolver sets the session's times");
        config.set_extension(Arc::new(SessionTimes {
            transaction_start: self.transaction_start,
            ..Arc::unwrap_or_clone(times)
        }));
        let parameters = Vec::from_iter(self.parameters.iter().map(|(oid, text)| Parameter {
            value_type: Type::from_oid(*oid).unwrap_or(Type::UNKNOWN),
            text: text.clone(),
        }));
        let plan =
            resolver.plan_query(resolver.bind_sql(&self.sql, &parameters, BindingMode::Query).await?).await?;
        Ok((resolver, plan))
    }
}

impl Service {
    /// Runs the queries that other coordinators delegate to this one.
    pub(crate) fn serve_delegations(self: &Arc<Self>) {
        let service = Arc::downgrade(self);
        self.cluster.set_delegation_handler(move |delegation| {
            if let Some(service) = service.upgrade() {
                tokio::spawn(run_delegation(service, delegation));
            }
        });
    }
}

async fn run_delegation(service: Arc<Service>, delegation: Delegation) {
    let decoded = serde_json::from_slice::<DelegatedStatement>(delegation.get_statement())
        .map_err(|source| error!(ProtocolViolation, "invalid delegated statement: {source}"));
    let (session, statement) =
        match decoded.and_then(|statement| Ok((statement.create_session(service)?, statement))) {
            Ok(created) => created,
            Err(reason) => return delegation.refuse_query(reason).await,
        };
    match statement.plan_logically(&session).await {
        Ok((resolver, plan)) => {
            let submission = session.build_submission(delegation.get_result_spec().clone());
            delegation.run_query(session.build_planner(&resolver.state, &plan), submission).await
        }
        Err(reason) => delegation.refuse_query(reason).await,
    }
}
