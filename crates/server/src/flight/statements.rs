//! Statements and their tickets.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::sql::{ProstMessageExt, TicketStatementQuery};
use arrow_flight::{FlightData, FlightEndpoint, FlightInfo, Ticket};
use plimsoll_expr::NumericExtent;
use plimsoll_pgformat::{Parameter, Type};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_session::{
    Interrupt, Notice, Response, RowStream, Service, Session, Statement, run_with_observer,
};
use prost::Message;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio_util::sync::CancellationToken;

use super::authentication::RequestSession;
use super::encoding::{EncodedRows, FRAME_HEADER_BYTES, convert_schema, encode_rows};

/// gRPC's default limit on a message is 4 MiB.
const MAX_TICKET_BYTES: usize = 3 << 20;

/// What a prepared statement's handle or a ticket holds. Clients can alter it, so it confers no rights.
#[derive(Clone, PartialEq, Message)]
pub struct Handle {
    /// Empty in a ticket that holds its rows.
    #[prost(string, tag = "1")]
    pub sql: String,
    #[prost(message, repeated, tag = "2")]
    pub parameters: Vec<HandleParameter>,
    /// Sent back as they are, so the server never decodes rows from a ticket.
    #[prost(message, repeated, tag = "3")]
    pub messages: Vec<FlightData>,
}

#[derive(Clone, PartialEq, Message)]
pub struct HandleParameter {
    #[prost(uint32, tag = "1")]
    type_oid: u32,
    #[prost(string, optional, tag = "2")]
    text: Option<String>,
}

/// What the PostgreSQL protocol sends as notices.
#[derive(Default)]
pub struct Notices {
    /// The last one, if the statement ran again.
    query_id: Option<QueryId>,
    warnings: Vec<&'static str>,
}

impl Notices {
    pub fn receive_all(receiver: &mut UnboundedReceiver<Notice>) -> Self {
        let mut notices = Self::default();
        while let Ok(notice) = receiver.try_recv() {
            match notice {
                Notice::QueryStarted(query_id) => notices.query_id = Some(query_id),
                Notice::Warning(message) if !notices.warnings.contains(&message) => {
                    notices.warnings.push(message)
                }
                _ => {}
            }
        }
        notices
    }

    /// The metadata of `info` is the query id, and that of its endpoint a line for each warning.
    pub fn annotate_info(&self, mut info: FlightInfo) -> FlightInfo {
        info.endpoint.iter_mut().for_each(|endpoint| endpoint.app_metadata = self.warnings.join("\n").into());
        info.with_app_metadata(self.query_id.map(|query_id| query_id.to_string()).unwrap_or_default())
    }
}

pub fn create_interrupt(session: &Session) -> Interrupt {
    Interrupt::new(session.get_settings().get_statement_timeout())
}

pub async fn infer_parameter_types(
    session: &Session,
    statement: &Statement,
    interrupt: &Interrupt,
) -> Result<Vec<Type>> {
    let mut types = vec![Type::UNKNOWN; statement.count_parameters()];
    interrupt.run(session.infer_parameter_types(statement, &mut types)).await.map(|()| types)
}

impl Handle {
    pub fn from_sql(sql: String) -> Self {
        Self { sql, ..Self::default() }
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        Self::decode(bytes)
            .map_err(|_| error!(InvalidArgument, "invalid ticket or prepared statement handle"))
    }

    /// The charge for the request also pays for the statement.
    pub async fn parse_statement(&self, session: &Session, interrupt: &Interrupt) -> Result<Statement> {
        let (statements, _) = interrupt.run(session.parse_statements(&self.sql)).await?;
        let statements = <[_; 1]>::try_from(statements);
        let [statement] = statements.map_err(|_| error!(Syntax, "Flight SQL takes exactly one statement"))?;
        if statement.command.needs_connection() {
            bail!(
                Unsupported,
                "SET, transactions, temporary tables, RETURNING, COPY FROM STDIN and COPY TO STDOUT need the PostgreSQL protocol"
            );
        }
        Ok(statement)
    }

    pub fn bind_parameters(&mut self, batches: &[RecordBatch]) -> Result<()> {
        let mut rows = batches.iter().filter(|batch| batch.num_rows() > 0);
        let columns = match (rows.next(), rows.next()) {
            (None, _) => &[][..],
            (Some(batch), None) if batch.num_rows() == 1 => batch.columns(),
            _ => bail!(Unsupported, "a statement takes one row of parameters"),
        };
        let parameters = Parameter::from_arrays(columns)?.into_iter();
        self.parameters = parameters
            .map(|Parameter { value_type, text }| HandleParameter { type_oid: value_type.oid(), text })
            .collect();
        Ok(())
    }

    fn list_parameters(&self) -> Vec<Parameter> {
        let parameters = self.parameters.iter().map(|HandleParameter { type_oid, text }| Parameter {
            value_type: Type::from_oid(*type_oid).unwrap_or(Type::UNKNOWN),
            text: text.clone(),
        });
        parameters.collect()
    }

    /// Returns the columns of the statement's rows. Until they are bound, parameters have their inferred types.
    pub async fn describe(&self, session: &Session, interrupt: &Interrupt) -> Result<Option<SchemaRef>> {
        let (statement, mut parameters) =
            (self.parse_statement(session, interrupt).await?, self.list_parameters());
        if parameters.is_empty() {
            parameters =
                Parameter::build_nulls(&infer_parameter_types(session, &statement, interrupt).await?);
        }
        interrupt.run(session.describe(&statement, &parameters)).await
    }

    /// Returns the row count in the command tag, or -1.
    pub async fn run_update(&self, session: RequestSession) -> Result<i64> {
        let interrupt = create_interrupt(&session.0);
        let Response::Done(tag) = self.execute(session, interrupt).await?.0 else { return Ok(-1) };
        Ok(tag.rsplit(' ').next().and_then(|word| word.parse().ok()).unwrap_or(-1))
    }

    /// Dropping the future cancels the statement.
    async fn execute(
        &self,
        (mut session, mut notices): RequestSession,
        interrupt: Interrupt,
    ) -> Result<(Response, Notices)> {
        let (statement, parameters) =
            (self.parse_statement(&session, &interrupt).await?, self.list_parameters());
        let abandoned = CancellationToken::new();
        let _guard = abandoned.clone().drop_guard();
        let execution = tokio::spawn(async move {
            let observe_client = async {
                abandoned.cancelled().await;
                interrupt.trigger(error!(
                    Cancelled,
                    "canceling statement because the client abandoned the request"
                ));
            };
            let execution = session.execute(&statement, &parameters, &interrupt);
            run_with_observer(execution, observe_client).await
        });
        let response = execution
            .await
            .map_err(|_| error!(Internal, "internal error; the coordinator's log has details"))??;
        Ok((response, Notices::receive_all(&mut notices)))
    }

    /// Like [`Self::execute`], and gives the `numeric` columns of any rows their decimal types.
    async fn execute_for_arrow(
        &self,
        session: RequestSession,
        interrupt: &Interrupt,
    ) -> Result<(Response, Notices)> {
        let (mut response, notices) = self.execute(session, interrupt.clone()).await?;
        if let Response::Rows { rows, .. } = &mut response {
            interrupt.run(rows.choose_decimal_types(NumericExtent::choose_plain_type)).await?;
        }
        Ok((response, notices))
    }

    pub async fn build_flight_info(
        &self,
        service: &Service,
        mut session: RequestSession,
    ) -> Result<FlightInfo> {
        session.0.omits_saved_rows = true;
        let interrupt = create_interrupt(&session.0);
        let (response, notices) = self.execute_for_arrow(session, &interrupt).await?;
        let info = match (response, notices.query_id) {
            (Response::Rows { rows, tag: None }, Some(query_id)) => build_ticket_info(
                &rows.schema,
                &Self::from_sql(format!("SELECT * FROM query_result('{query_id}')")),
            ),
            (Response::Rows { rows, .. }, _) => build_inline_info(service, rows, Some(self)).await,
            _ => {
                build_inline_info(
                    service,
                    RowStream::from_batches(Arc::new(Schema::empty()), Vec::new()),
                    None,
                )
                .await
            }
        };
        Ok(notices.annotate_info(info?))
    }

    pub async fn fetch_rows(&self, session: RequestSession, interrupt: &Interrupt) -> Result<RowStream> {
        match self.execute_for_arrow(session, interrupt).await?.0 {
            Response::Rows { rows, .. } => Ok(rows),
            _ => bail!(InvalidArgument, "the ticket's statement returns no rows"),
        }
    }
}

/// If the rows are too large for a ticket, it holds `statement`, which then runs again.
pub async fn build_inline_info(
    service: &Service,
    rows: RowStream,
    statement: Option<&Handle>,
) -> Result<FlightInfo> {
    let (schema, mut ticket) = (rows.schema.clone(), Handle::default());
    let EncodedRows { schema_frame, mut delivery } = encode_rows(service, rows);
    let mut next_frame = Some(schema_frame);
    while let Some(frame) = next_frame {
        ticket
            .messages
            .push(FlightData::decode(&frame[FRAME_HEADER_BYTES..]).expect("the frame was just encoded"));
        if ticket.encoded_len() > MAX_TICKET_BYTES {
            let too_large =
                || error!(LimitExceeded, "the metadata exceeds {MAX_TICKET_BYTES} bytes; use a filter");
            return build_ticket_info(&schema, statement.ok_or_else(too_large)?);
        }
        next_frame = delivery.read_bytes(usize::MAX).await?;
    }
    build_ticket_info(&schema, &ticket)
}

fn build_ticket_info(schema: &Schema, handle: &Handle) -> Result<FlightInfo> {
    let command = TicketStatementQuery { statement_handle: handle.encode_to_vec().into() };
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(command.as_any().encode_to_vec()));
    Ok(FlightInfo::new().try_with_schema(&convert_schema(schema))?.with_endpoint(endpoint).with_ordered(true))
}
