//! Statements, their tickets, and their rows as Flight data.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{ProstMessageExt, TicketStatementQuery};
use arrow_flight::{FlightData, FlightEndpoint, FlightInfo, Ticket};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use plimsoll_coordinator::session::{
    Command, Interrupt, Notice, Response, RowStream, Statement, parse_statements,
};
use plimsoll_pgformat::{Parameter, Type};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail, error};
use prost::Message;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::authentication::RequestSession;
use super::convert_error;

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

impl Handle {
    pub fn from_sql(sql: String) -> Self {
        Self { sql, ..Self::default() }
    }

    pub fn parse(bytes: Bytes) -> Result<Self> {
        Self::decode(bytes)
            .map_err(|_| error!(InvalidArgument, "invalid ticket or prepared statement handle"))
    }

    pub fn parse_statement(&self) -> Result<Statement> {
        let statements = <[_; 1]>::try_from(parse_statements(&self.sql)?);
        let [statement] = statements.map_err(|_| error!(Syntax, "Flight SQL takes exactly one statement"))?;
        if matches!(
            statement.command,
            Command::Set { .. } | Command::Transaction(_) | Command::CopyToClient { .. }
        ) {
            bail!(Unsupported, "SET, transactions and COPY TO STDOUT need the PostgreSQL protocol");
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
        let convert = |column| {
            let Parameter { value_type, text } = Parameter::from_array(column)?;
            Ok(HandleParameter { type_oid: value_type.oid(), text })
        };
        self.parameters = columns.iter().map(AsRef::as_ref).map(convert).collect::<Result<_>>()?;
        Ok(())
    }

    /// Returns the response, and the query id if there is one. Dropping the future cancels the statement.
    pub async fn execute(
        &self,
        (mut session, mut notices): RequestSession,
    ) -> Result<(Response, Option<QueryId>)> {
        let statement = self.parse_statement()?;
        let parameters = self.parameters.iter().map(|HandleParameter { type_oid, text }| Parameter {
            value_type: Type::from_oid(*type_oid).unwrap_or(Type::UNKNOWN),
            text: text.clone(),
        });
        let parameters: Vec<_> = parameters.collect();
        let abandoned = CancellationToken::new();
        let _guard = abandoned.clone().drop_guard();
        let execution = tokio::spawn(async move {
            let interrupt = Interrupt::new(session.get_settings().get_statement_timeout());
            let observe_client = async {
                abandoned.cancelled().await;
                interrupt.trigger(error!(
                    Cancelled,
                    "canceling statement because the client abandoned the request"
                ));
            };
            let execution = session.execute(&statement, &parameters, &interrupt);
            plimsoll_coordinator::session::run_with_observer(execution, observe_client).await
        });
        let response = execution
            .await
            .map_err(|_| error!(Internal, "internal error; the coordinator's log has details"))??;
        let query_id = match notices.try_recv() {
            Ok(Notice::QueryStarted(query_id)) => Some(query_id),
            _ => None,
        };
        Ok((response, query_id))
    }

    pub async fn build_flight_info(&self, session: RequestSession) -> Result<FlightInfo> {
        let (response, query_id) = self.execute(session).await?;
        let info = match (response, query_id) {
            (Response::Rows { rows, tag: None }, Some(query_id)) => build_ticket_info(
                &rows.schema,
                &Self::from_sql(format!("SELECT * FROM query_result('{query_id}')")),
            ),
            (Response::Rows { rows, .. }, _) => build_inline_info(rows, Some(self)).await,
            _ => {
                build_inline_info(RowStream::from_batches(Arc::new(Schema::empty()), Vec::new()), None).await
            }
        };
        Ok(info?.with_app_metadata(query_id.map(|query_id| query_id.to_string()).unwrap_or_default()))
    }

    pub async fn redeem_ticket(
        self,
        session: RequestSession,
    ) -> Result<BoxStream<'static, Result<FlightData, Status>>> {
        if self.sql.is_empty() {
            return Ok(futures::stream::iter(self.messages).map(Ok).boxed());
        }
        match self.execute(session).await?.0 {
            Response::Rows { rows, .. } => Ok(encode_flight_data(rows).map_err(Status::from).boxed()),
            _ => bail!(InvalidArgument, "the ticket's statement returns no rows"),
        }
    }
}

/// If the rows are too large for a ticket, it holds `statement`, which then runs again.
pub async fn build_inline_info(rows: RowStream, statement: Option<&Handle>) -> Result<FlightInfo> {
    let (schema, mut ticket) = (rows.schema.clone(), Handle::default());
    let mut messages = encode_flight_data(rows);
    while let Some(message) = messages.try_next().await.map_err(|source| error!(Io, "{source}"))? {
        ticket.messages.push(message);
        if ticket.encoded_len() > MAX_TICKET_BYTES {
            let too_large =
                || error!(LimitExceeded, "the metadata exceeds {MAX_TICKET_BYTES} bytes; use a filter");
            return build_ticket_info(&schema, statement.ok_or_else(too_large)?);
        }
    }
    build_ticket_info(&schema, &ticket)
}

fn build_ticket_info(schema: &Schema, handle: &Handle) -> Result<FlightInfo> {
    let command = TicketStatementQuery { statement_handle: handle.encode_to_vec().into() };
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(command.as_any().encode_to_vec()));
    Ok(FlightInfo::new().try_with_schema(&convert_schema(schema))?.with_endpoint(endpoint).with_ordered(true))
}

/// Replaces the view types, which many Arrow libraries cannot read yet.
pub fn convert_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8)),
        DataType::BinaryView => Arc::new(field.as_ref().clone().with_data_type(DataType::Binary)),
        _ => field.clone(),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

fn encode_flight_data(rows: RowStream) -> BoxStream<'static, Result<FlightData, FlightError>> {
    let schema = convert_schema(&rows.schema);
    // Batches are small already. The encoder would measure the whole part that each column points into.
    let encoder =
        FlightDataEncoderBuilder::new().with_max_flight_data_size(usize::MAX).with_schema(schema.clone());
    let convert_batch = move |batch: Result<RecordBatch>| {
        let batch = batch.map_err(convert_error)?;
        let columns = batch
            .columns()
            .iter()
            .zip(schema.fields())
            .map(|(column, field)| cast(column, field.data_type()));
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
    };
    encoder.build(rows.into_batches().map(convert_batch)).boxed()
}
