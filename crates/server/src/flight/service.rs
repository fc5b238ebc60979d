//! The gRPC methods. Each authenticates its request, and then delegates.

use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{
    ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any, Command,
    CommandStatementQuery, CommandStatementUpdate, DoPutPreparedStatementResult, DoPutUpdateResult,
    ProstMessageExt,
};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo, HandshakeRequest,
    HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use plimsoll_pgformat::{Parameter, Type};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_session::{RowStream, Session};
use prost::Message;
use tonic::{Code, Request, Response, Status, Streaming};

use super::authentication::get_client;
use super::encoding::{convert_parameter_type, decode_parameters, encode_rows, encode_schema};
use super::metadata::build_metadata;
use super::statements::{Handle, Notices, build_inline_info, create_interrupt, infer_parameter_types};
use super::transport::{RowBody, RowResponse};
use super::{FlightServer, convert_error};

/// A row of parameters needs a descriptor, a schema and a batch.
const MAX_PUT_MESSAGE_COUNT: usize = 8;
const CREATE_ACTION: &str = "CreatePreparedStatement";
const CLOSE_ACTION: &str = "ClosePreparedStatement";

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;

async fn build_reply<T>(work: impl Future<Output = Result<T>>) -> Reply<T> {
    work.await.map(Response::new).map_err(convert_error)
}

fn build_stream<T: Send + 'static>(messages: impl IntoIterator<Item = T>) -> ReplyStream<T> {
    stream::iter(Vec::from_iter(messages)).map(Ok).boxed()
}

fn build_request_error(cause: impl std::fmt::Display) -> Error {
    error!(InvalidArgument, "invalid Flight SQL request: {cause}")
}

fn refuse_method<T>(name: &str) -> Reply<T> {
    Err(convert_error(error!(Unsupported, "Flight method {name} is not supported")))
}

fn decode_command(bytes: &[u8]) -> Result<Command> {
    Command::try_from(Any::decode(bytes).map_err(build_request_error)?).map_err(build_request_error)
}

fn build_handle(sql: &str, transaction_id: Option<&[u8]>) -> Result<Handle> {
    if transaction_id.is_some_and(|id| !id.is_empty()) {
        bail!(Unsupported, "transactions need the PostgreSQL protocol");
    }
    Ok(Handle::from_sql(sql.into()))
}

/// Returns the statement of a command that executes one.
fn find_statement(command: &Command) -> Result<Option<Handle>> {
    Ok(Some(match command {
        Command::CommandStatementQuery(CommandStatementQuery { query, transaction_id })
        | Command::CommandStatementUpdate(CommandStatementUpdate { query, transaction_id }) => {
            build_handle(query, transaction_id.as_deref())?
        }
        Command::CommandPreparedStatementQuery(command) => Handle::parse(&command.prepared_statement_handle)?,
        Command::CommandPreparedStatementUpdate(command) => {
            Handle::parse(&command.prepared_statement_handle)?
        }
        _ => return Ok(None),
    }))
}

async fn prepare_statement(session: &Session, action_body: &[u8]) -> Result<Any> {
    let message = Any::decode(action_body).map_err(build_request_error)?;
    let request: Option<ActionCreatePreparedStatementRequest> =
        message.unpack().map_err(build_request_error)?;
    let ActionCreatePreparedStatementRequest { query, transaction_id } =
        request.ok_or_else(|| build_request_error(&message.type_url))?;
    let handle = build_handle(&query, transaction_id.as_deref())?;
    let interrupt = create_interrupt(session);
    let statement = handle.parse_statement(session, &interrupt).await?;
    let parameter_count = statement.count_parameters();
    let mut parameter_types = vec![Type::UNKNOWN; parameter_count];
    let description = async {
        if parameter_count > 0 {
            parameter_types = infer_parameter_types(session, &statement, &interrupt).await?;
        }
        interrupt.run(session.describe(&statement, &Parameter::build_nulls(&parameter_types))).await
    };
    let schema = match description.await {
        // The statement may be valid only with the parameter types that the client will send.
        Err(error) if parameter_count > 0 && error.kind != ErrorKind::Cancelled => None,
        schema => schema?,
    };
    // A client may bind other types, but Arrow's JDBC driver binds these.
    let parameter_fields = parameter_types.iter().zip(1..).map(|(value_type, number)| {
        Field::new(format!("${number}"), convert_parameter_type(value_type).unwrap_or(DataType::Null), true)
    });
    let result = ActionCreatePreparedStatementResult {
        prepared_statement_handle: handle.encode_to_vec().into(),
        dataset_schema: schema.as_deref().map(encode_schema).transpose()?.unwrap_or_default(),
        parameter_schema: encode_schema(&Schema::new(Vec::from_iter(parameter_fields)))?,
    };
    Ok(result.as_any())
}

/// These are boxed outside `#[async_trait]`, under whose lifetime bounds the compiler takes minutes to prove `Send`.
impl FlightServer {
    fn answer_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> BoxFuture<'_, Reply<ReplyStream<HandshakeResponse>>> {
        async move {
            let (headers, extensions, _) = request.into_parts();
            let token = self
                .authenticate(&headers, get_client(&extensions))
                .await
                .and_then(|identity| self.service.issue_token(&self.token_key, &identity));
            let token = token.map_err(convert_error)?;
            let header = format!("Bearer {token}").parse().map_err(|_| Status::internal("invalid token"))?;
            let mut response = Response::new(build_stream([HandshakeResponse {
                protocol_version: 0,
                payload: token.into(),
            }]));
            response.metadata_mut().insert("authorization", header);
            Ok(response)
        }
        .boxed()
    }

    fn answer_get_flight_info(&self, request: Request<FlightDescriptor>) -> BoxFuture<'_, Reply<FlightInfo>> {
        build_reply(async move {
            let mut session = self.open_session(request.metadata(), get_client(request.extensions())).await?;
            let command = decode_command(&request.get_ref().cmd)?;
            let info = match find_statement(&command)? {
                Some(handle) => handle.build_flight_info(&self.service, session).await?,
                None => {
                    let batch = create_interrupt(&session.0).run(build_metadata(&session.0, command)).await?;
                    let rows = RowStream::from_batches(batch.schema(), vec![batch]);
                    Notices::receive_all(&mut session.1)
                        .annotate_info(build_inline_info(&self.service, rows, None).await?)
                }
            };
            Ok(info.with_descriptor(request.into_inner()))
        })
        .boxed()
    }

    fn answer_get_schema(&self, request: Request<FlightDescriptor>) -> BoxFuture<'_, Reply<SchemaResult>> {
        build_reply(async move {
            let (session, _) =
                self.open_session(request.metadata(), get_client(request.extensions())).await?;
            let command = decode_command(&request.get_ref().cmd)?;
            let schema = match find_statement(&command)? {
                Some(handle) => handle.describe(&session, &create_interrupt(&session)).await?,
                None => {
                    Some(create_interrupt(&session).run(build_metadata(&session, command)).await?.schema())
                }
            };
            Ok(SchemaResult { schema: encode_schema(schema.as_deref().unwrap_or(&Schema::empty()))? })
        })
        .boxed()
    }

    fn answer_do_get(&self, request: Request<Ticket>) -> BoxFuture<'_, Reply<ReplyStream<FlightData>>> {
        async move {
            let reply = async {
                let session = self.open_session(request.metadata(), get_client(request.extensions())).await?;
                let Command::TicketStatementQuery(ticket) = decode_command(&request.get_ref().ticket)? else {
                    return Err(build_request_error("the ticket is not a TicketStatementQuery"));
                };
                let handle = Handle::parse(&ticket.statement_handle)?;
                if handle.sql.is_empty() {
                    return Ok(Response::new(build_stream(handle.messages)));
                }
                let interrupt = create_interrupt(&session.0);
                let rows = handle.fetch_rows(session, &interrupt).await?;
                let guard = rows.begin_sending(&interrupt);
                let rows = encode_rows(&self.service, rows);
                let mut response = Response::new(build_stream([]));
                response.extensions_mut().insert(RowBody::new(RowResponse { rows, guard, interrupt }));
                Ok(response)
            };
            reply.await.map_err(convert_error)
        }
        .boxed()
    }

    /// Binds parameters, and then returns the new handle of a query or runs an update.
    fn answer_do_put(
        &self,
        request: Request<Streaming<FlightData>>,
    ) -> BoxFuture<'_, Reply<ReplyStream<PutResult>>> {
        async move {
            let (headers, extensions, messages) = request.into_parts();
            build_reply(async {
                let session = self.open_session(&headers, get_client(&extensions)).await?;
                let messages = messages.take(MAX_PUT_MESSAGE_COUNT + 1).try_collect();
                let messages: Vec<FlightData> =
                    messages.await.map_err(|status: Status| match status.code() {
                        Code::ResourceExhausted => error!(OutOfMemory, "{}", status.message()),
                        _ => build_request_error(status),
                    })?;
                let descriptor = messages.first().and_then(|message| message.flight_descriptor.as_ref());
                let descriptor = descriptor.ok_or_else(|| build_request_error("DoPut needs a descriptor"))?;
                let command = decode_command(&descriptor.cmd)?;
                let Some(mut handle) = find_statement(&command)? else {
                    bail!(Unsupported, "Flight SQL command {} is not supported", command.type_url());
                };
                if messages.len() > MAX_PUT_MESSAGE_COUNT {
                    bail!(Unsupported, "a statement takes one row of parameters");
                }
                handle.bind_parameters(&decode_parameters(messages).await?)?;
                // The text of the parameters can be far longer than the request, which has its own charge.
                let _charge = session.0.account.charge_bytes(handle.encoded_len())?;
                let result = match command {
                    Command::CommandPreparedStatementQuery(_) => {
                        let prepared_statement_handle = Some(handle.encode_to_vec().into());
                        DoPutPreparedStatementResult { prepared_statement_handle }.encode_to_vec()
                    }
                    _ => {
                        DoPutUpdateResult { record_count: handle.run_update(session).await? }.encode_to_vec()
                    }
                };
                Ok(build_stream([PutResult { app_metadata: result.into() }]))
            })
            .await
        }
        .boxed()
    }

    fn answer_do_action(
        &self,
        request: Request<Action>,
    ) -> BoxFuture<'_, Reply<ReplyStream<arrow_flight::Result>>> {
        build_reply(async move {
            let (session, _) =
                self.open_session(request.metadata(), get_client(request.extensions())).await?;
            let action = request.get_ref();
            let result = match action.r#type.as_str() {
                CREATE_ACTION => Some(prepare_statement(&session, &action.body).await?),
                // A handle refers to nothing on the server.
                CLOSE_ACTION => None,
                other => bail!(Unsupported, "Flight SQL action {other} is not supported"),
            };
            Ok(build_stream(result.map(|result| arrow_flight::Result::new(result.encode_to_vec()))))
        })
        .boxed()
    }
}

#[tonic::async_trait]
impl FlightService for FlightServer {
    type HandshakeStream = ReplyStream<HandshakeResponse>;
    type ListFlightsStream = ReplyStream<FlightInfo>;
    type DoGetStream = ReplyStream<FlightData>;
    type DoPutStream = ReplyStream<PutResult>;
    type DoExchangeStream = ReplyStream<FlightData>;
    type DoActionStream = ReplyStream<arrow_flight::Result>;
    type ListActionsStream = ReplyStream<ActionType>;

    async fn handshake(&self, request: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        self.answer_handshake(request).await
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        self.answer_get_flight_info(request).await
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        self.answer_get_schema(request).await
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        self.answer_do_get(request).await
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        self.answer_do_put(request).await
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        self.answer_do_action(request).await
    }

    async fn list_actions(&self, _request: Request<Empty>) -> Reply<Self::ListActionsStream> {
        let describe = |name: &str| ActionType { r#type: name.into(), description: String::new() };
        Ok(Response::new(build_stream([CREATE_ACTION, CLOSE_ACTION].map(describe))))
    }

    async fn list_flights(&self, _request: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        refuse_method("ListFlights")
    }

    async fn poll_flight_info(&self, _request: Request<FlightDescriptor>) -> Reply<PollInfo> {
        refuse_method("PollFlightInfo")
    }

    async fn do_exchange(&self, _request: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        refuse_method("DoExchange")
    }
}
