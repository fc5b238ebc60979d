//! The gRPC methods. Each authenticates its request, and then delegates.

use std::pin::Pin;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::*;
use arrow_flight::utils::flight_data_to_batches;
use arrow_flight::{
    Action, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest, HandshakeResponse, IpcMessage,
    SchemaAsIpc, Ticket,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use plimsoll_coordinator::session::{self, RowStream};
use plimsoll_protocol::{Error, Result, bail, error};
use prost::Message;
use tonic::metadata::MetadataMap;
use tonic::{Request, Response, Status, Streaming};

use super::metadata::build_metadata;
use super::statements::{Handle, build_inline_info, convert_schema};
use super::{FlightServer, convert_error};

/// A row of parameters needs a descriptor, a schema and a batch.
const MAX_PARAMETER_MESSAGE_COUNT: usize = 8;

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;
type InfoRequest = Request<FlightDescriptor>;
type PutRequest = Request<PeekableFlightDataStream>;

async fn build_reply<T>(work: impl Future<Output = Result<T>>) -> Reply<T> {
    work.await.map(Response::new).map_err(convert_error)
}

fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(&convert_schema(schema), &Default::default()))?.0)
}

fn build_parameter_error(cause: impl std::fmt::Display) -> Error {
    error!(InvalidArgument, "invalid parameters: {cause}")
}

fn decode_parameters(mut messages: Vec<FlightData>) -> Result<Vec<RecordBatch>> {
    if messages.len() > MAX_PARAMETER_MESSAGE_COUNT {
        bail!(Unsupported, "a statement takes one row of parameters");
    }
    messages.retain(|message| !message.data_header.is_empty());
    for message in &messages {
        let header = arrow::ipc::root_as_message(&message.data_header).map_err(build_parameter_error)?;
        // Decompression would allocate whatever size the client states.
        if header.header_as_record_batch().is_some_and(|batch| batch.compression().is_some()) {
            bail!(Unsupported, "compressed parameters are not supported");
        }
    }
    if messages.is_empty() {
        Ok(Vec::new())
    } else {
        flight_data_to_batches(&messages).map_err(build_parameter_error)
    }
}

impl FlightServer {
    async fn run_statement(&self, handle: Result<Handle>, request: InfoRequest) -> Reply<FlightInfo> {
        build_reply(async {
            let session = self.open_session(request.metadata()).await?;
            handle?.build_flight_info(session).await
        })
        .await
    }

    async fn answer_metadata(&self, command: Command, request: InfoRequest) -> Reply<FlightInfo> {
        build_reply(async {
            let batch = build_metadata(&self.open_session(request.metadata()).await?.0, command).await?;
            build_inline_info(RowStream::from_batches(batch.schema(), vec![batch]), None).await
        })
        .await
    }

    /// Returns the row count in the command tag, or -1.
    async fn run_update(&self, handle: Handle, headers: &MetadataMap) -> Result<i64> {
        Ok(match handle.execute(self.open_session(headers).await?).await?.0 {
            session::Response::Done(tag) => {
                tag.rsplit(' ').next().and_then(|word| word.parse().ok()).unwrap_or(-1)
            }
            _ => -1,
        })
    }

    /// Adds the parameters that the request streams, if any, to a prepared statement's handle.
    async fn read_parameters(&self, handle: Bytes, request: PutRequest) -> Result<(Handle, MetadataMap)> {
        let (headers, _, messages) = request.into_parts();
        self.authenticate(&headers).await?;
        let messages: Vec<_> = messages
            .take(MAX_PARAMETER_MESSAGE_COUNT + 1)
            .try_collect()
            .await
            .map_err(build_parameter_error)?;
        let batches = decode_parameters(messages)?;
        let mut handle = Handle::parse(handle)?;
        handle.bind_parameters(&batches).map(|()| (handle, headers))
    }

    async fn prepare_statement(
        &self,
        sql: String,
        headers: &MetadataMap,
    ) -> Result<ActionCreatePreparedStatementResult> {
        let ((session, _), handle) = (self.open_session(headers).await?, Handle::from_sql(sql));
        let statement = handle.parse_statement()?;
        // The types of the columns can depend on those of the parameters, which the client chooses later.
        let parameter_fields = (1..=statement.count_parameters())
            .map(|number| Field::new(format!("${number}"), DataType::Null, true));
        let parameter_schema = Schema::new(parameter_fields.collect::<Vec<_>>());
        let schema = match parameter_schema.fields().is_empty() {
            true => session.describe(&statement, &[]).await?,
            false => None,
        };
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle.encode_to_vec().into(),
            dataset_schema: schema.as_deref().map(encode_schema).transpose()?.unwrap_or_default(),
            parameter_schema: encode_schema(&parameter_schema)?,
        })
    }
}

#[tonic::async_trait]
impl FlightSqlService for FlightServer {
    type FlightService = Self;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<ReplyStream<HandshakeResponse>> {
        let headers = request.into_parts().0;
        let token = self.authenticate(&headers).await.and_then(|identity| self.logins.issue_token(identity));
        let token = token.map_err(convert_error)?;
        let header = format!("Bearer {token}").parse().map_err(|_| Status::internal("invalid token"))?;
        let message = HandshakeResponse { protocol_version: 0, payload: token.into() };
        let mut response = Response::new(futures::stream::iter([Ok(message)]).boxed());
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.run_statement(Ok(Handle::from_sql(command.query)), request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.run_statement(Handle::parse(command.prepared_statement_handle), request).await
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.answer_metadata(Command::CommandGetCatalogs(command), request).await
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.answer_metadata(Command::CommandGetDbSchemas(command), request).await
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.answer_metadata(Command::CommandGetTables(command), request).await
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.answer_metadata(Command::CommandGetTableTypes(command), request).await
    }

    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: InfoRequest,
    ) -> Reply<FlightInfo> {
        self.answer_metadata(Command::CommandGetSqlInfo(command), request).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<ReplyStream<FlightData>> {
        build_reply(async {
            let session = self.open_session(request.metadata()).await?;
            Handle::parse(ticket.statement_handle)?.redeem_ticket(session).await
        })
        .await
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: PutRequest,
    ) -> Result<i64, Status> {
        self.run_update(Handle::from_sql(command.query), &request.into_parts().0).await.map_err(convert_error)
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: PutRequest,
    ) -> Result<i64, Status> {
        let (handle, headers) =
            self.read_parameters(command.prepared_statement_handle, request).await.map_err(convert_error)?;
        self.run_update(handle, &headers).await.map_err(convert_error)
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: PutRequest,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let (handle, _) =
            self.read_parameters(command.prepared_statement_handle, request).await.map_err(convert_error)?;
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle.encode_to_vec().into()) })
    }

    async fn do_action_create_prepared_statement(
        &self,
        action: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        self.prepare_statement(action.query, request.metadata()).await.map_err(convert_error)
    }

    /// A handle refers to nothing on the server.
    async fn do_action_close_prepared_statement(
        &self,
        _action: ActionClosePreparedStatementRequest,
        _request: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    async fn register_sql_info(&self, _id: i32, _result: &SqlInfo) {}
}
