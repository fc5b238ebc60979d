//! What surrounds the gRPC methods: the limits on connections and requests, and the body of a `DoGet`.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use axum::serve::Listener;
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_session::{Client, Interrupt, SendingGuard};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::task_tracker::TaskTrackerToken;
use tonic::Status;
use tonic::transport::server::Connected;

use super::encoding::EncodedRows;
use super::{FlightServer, convert_error};
use crate::peer_monitor::{KEEPALIVE, PeerMonitor};
use crate::response_memory::charge_response;

/// A request is held as its gRPC message, its command, its handle and twice in its parsed statement.
const REQUEST_COPY_COUNT: usize = 5;
/// HTTP/2 holds about two pieces of a stream that its client does not read.
const PIECE_BYTES: usize = 64 << 10;
/// How long a shutdown waits for a client's next request: the `DoGet` of a ticket, or the closing of a statement.
const NEXT_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct RowResponse {
    pub rows: EncodedRows,
    pub guard: SendingGuard,
    pub interrupt: Interrupt,
}

/// Counts a request toward the limit, and delays a shutdown until [`NEXT_REQUEST_TIMEOUT`] after its end.
struct RequestPermit {
    _permit: OwnedSemaphorePermit,
    shutdown_token: Option<TaskTrackerToken>,
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        if let Some(token) = self.shutdown_token.take() {
            tokio::spawn(tokio::time::sleep(NEXT_REQUEST_TIMEOUT).map(|()| drop(token)));
        }
    }
}

/// An extension of a response, which replaces its body. tonic would hold whole messages for a slow client.
#[derive(Clone)]
pub struct RowBody(Arc<Mutex<Option<RowResponse>>>);

impl RowBody {
    pub fn new(rows: RowResponse) -> Self {
        Self(Arc::new(Mutex::new(Some(rows))))
    }
}

pub async fn handle_request(
    State(server): State<Arc<FlightServer>>,
    request: Request,
    next: Next,
) -> Response {
    run_within_limits(&server, request, next).await.unwrap_or_else(|error| convert_error(error).into_http())
}

async fn run_within_limits(server: &FlightServer, request: Request, next: Next) -> Result<Response> {
    let permit = server.request_permits.clone().try_acquire_owned().map_err(|_| {
        error!(TooManyConnections, "the concurrent Flight SQL requests exceed --max-connections")
    })?;
    let shutdown_token = match request.uri().path().rsplit('/').next() {
        _ if !server.requests.is_closed() => Some(server.requests.token()),
        Some("DoGet") => Some(server.requests.token()),
        Some("DoAction") => None,
        _ => bail!(CannotConnectNow, "the coordinator is shutting down"),
    };
    let permit = RequestPermit { _permit: permit, shutdown_token };
    let (account, headers) = (server.service.create_account(), request.headers().clone());
    let charge = Arc::new(Mutex::new(account.create_charge()));
    let body_charge = charge.clone();
    let charge_data = move |data: Result<Bytes, axum::Error>| {
        let data = data.map_err(|source| Status::from_error(source.into_inner()))?;
        body_charge.lock().add_bytes(REQUEST_COPY_COUNT * data.len()).map(|()| data).map_err(convert_error)
    };
    let mut response =
        next.run(request.map(|body| Body::from_stream(body.into_data_stream().map(charge_data)))).await;
    drop(charge);
    if !response.headers().contains_key(Status::GRPC_STATUS) {
        server.renew_token(&headers, response.headers_mut()).await;
    }
    match response.extensions_mut().remove::<RowBody>().and_then(|body| body.0.lock().take()) {
        Some(rows) => Ok(response.map(|_| build_row_body(rows, permit))),
        None => charge_response(&account, response).await,
    }
}

fn build_row_body(RowResponse { rows, guard, interrupt }: RowResponse, permit: RequestPermit) -> Body {
    let EncodedRows { schema_frame, delivery } = rows;
    let frames = stream::unfold(Some((delivery, guard, interrupt, permit)), async |state| {
        let (mut delivery, guard, interrupt, permit) = state?;
        let outcome = match delivery.peek_interruptibly(&interrupt).await {
            Ok(Some(bytes)) => {
                let piece = Bytes::copy_from_slice(&bytes[..bytes.len().min(PIECE_BYTES)]);
                delivery.consume_bytes(piece.len());
                return Some((Frame::data(piece), Some((delivery, guard, interrupt, permit))));
            }
            end => end,
        };
        drop(delivery);
        let outcome = guard.finish(outcome).await;
        let status = outcome.map_or_else(convert_error, |_| Status::ok(""));
        let mut trailers = HeaderMap::new();
        // A client treats trailers without a status as a failure.
        _ = status.add_header(&mut trailers);
        Some((Frame::trailers(trailers), None))
    });
    let frames = stream::iter([Frame::data(schema_frame.into())]).chain(frames);
    Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))
}

/// Closes each connection past `max_count` at once.
pub fn accept_connections(
    listener: TcpListener,
    max_count: usize,
) -> impl Stream<Item = io::Result<Connection>> {
    stream::unfold(
        (listener, Arc::new(Semaphore::new(max_count))),
        move |(mut listener, permits)| async move {
            loop {
                let (socket, address) = Listener::accept(&mut listener).await;
                match permits.clone().try_acquire_owned() {
                    Ok(_permit) => {
                        _ = socket.set_nodelay(true);
                        _ = SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE);
                        let monitor = PeerMonitor::new(socket.as_raw_fd());
                        return Some((
                            Ok(Connection {
                                socket,
                                monitor,
                                client: Client::new("flight", address),
                                _permit,
                            }),
                            (listener, permits),
                        ));
                    }
                    Err(_) => tracing::warn!("refused a Flight SQL connection: {max_count} are open"),
                }
            }
        },
    )
}

pub struct Connection {
    socket: TcpStream,
    monitor: PeerMonitor,
    client: Client,
    _permit: OwnedSemaphorePermit,
}

impl Connected for Connection {
    type ConnectInfo = Client;

    fn connect_info(&self) -> Client {
        self.client
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.monitor.check_poll(context, poll)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.monitor.check_poll(context, poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.monitor.check_poll(context, poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
