//! Authenticated connections between Plimsoll's processes.
//!
//! Both ends first exchange a greeting that names the protocol version and the security mode. The mode follows
//! from [`LinkConfig`], and must be the same at both ends:
//!
//! | Cluster secret | `--allow-plaintext` | Mode |
//! |---|---|---|
//! | no | either | no authentication; loopback addresses only |
//! | yes | no | mutual TLS 1.3, with a key pair derived from the secret |
//! | yes | yes | mutual challenge and response, and then no encryption |

mod channel;
mod handshake;
mod secret;
mod send_queue;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use plimsoll_protocol::{Result, bail, error};
use rustix::process::{Resource, getrlimit, setrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

pub use crate::channel::{Channel, decode_message, encode_message};
use crate::handshake::{Role, Security};
pub use crate::send_queue::SendQueue;

/// Bounds the memory that unauthenticated clients can occupy. Others wait in the listen backlog.
const MAX_PENDING_HANDSHAKES: usize = 64;
const LISTEN_BACKLOG: u32 = 4096;
/// The pause after `accept` fails, which it does repeatedly while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// `SO_SNDBUF` and `SO_RCVBUF`, which the kernel doubles, unless it sizes the buffers itself.
const SOCKET_BUFFER_BYTES: u32 = 64 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(300);

/// An authenticated byte stream. With TLS, written bytes are sent only once the stream is flushed.
pub type Connection = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Raises the process's soft limit on open files and sockets to its hard limit, and returns that.
pub fn raise_file_limit() -> Result<usize> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)
        .map_err(|source| error!(Io, "cannot raise the limit on open files: {source}"))?;
    Ok(limit.maximum.map_or(usize::MAX, |count| count as usize))
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct LinkConfig {
    /// File with the secret, of 32 bytes or more, that all coordinators and workers share. It turns on TLS
    /// between them, and is required off loopback
    #[arg(long, env = "PLIMSOLL_CLUSTER_SECRET_FILE", value_name = "FILE")]
    pub cluster_secret_file: Option<PathBuf>,

    /// Allow connections off loopback that are authenticated but not encrypted
    #[arg(long, env = "PLIMSOLL_ALLOW_PLAINTEXT")]
    pub allow_plaintext: bool,
}

impl LinkConfig {
    /// Returns the key with which coordinators sign clients' tokens. Without a cluster secret it is empty.
    pub fn derive_token_key(&self) -> Result<hmac::Key> {
        let secret = self.cluster_secret_file.as_deref().map(secret::ClusterSecret::read_file).transpose()?;
        Ok(secret.map_or_else(
            || hmac::Key::new(hmac::HMAC_SHA256, &[]),
            |secret| secret.derive_key("plimsoll token key"),
        ))
    }

    /// Returns the heap that TLS adds to a connection: 8 KiB, and a share of the records in flight.
    pub fn get_tls_connection_bytes(&self) -> usize {
        if self.cluster_secret_file.is_some() && !self.allow_plaintext { 12 << 10 } else { 0 }
    }
}

#[derive(Clone)]
pub struct Link {
    security: Arc<Security>,
    unsent_limit_bytes: Option<u32>,
    handshake_timeout: Duration,
}

impl Link {
    pub fn new(config: &LinkConfig) -> Result<Self> {
        Ok(Self {
            security: Arc::new(Security::load(config)?),
            unsent_limit_bytes: None,
            handshake_timeout: Duration::from_secs(10),
        })
    }

    /// Lets the kernel size the socket buffers by bandwidth and delay, and bounds only the bytes that wait to be sent.
    /// The caller must bound the bytes in flight. Fixed buffers would be cut to `net.core.wmem_max`, often 208 KiB.
    pub fn with_unsent_limit(self, byte_count: u32) -> Self {
        Self { unsent_limit_bytes: Some(byte_count), ..self }
    }

    /// Sets the limit on connecting and authenticating. The default is 10 seconds.
    pub fn with_handshake_timeout(self, handshake_timeout: Duration) -> Self {
        Self { handshake_timeout, ..self }
    }

    /// Must be called within a Tokio runtime.
    pub fn listen(&self, address: SocketAddr) -> Result<Listener> {
        self.check_address(address)?;
        let bind = || {
            let socket = self.create_socket(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            io::Result::Ok((socket.local_addr()?, socket.listen(LISTEN_BACKLOG)?))
        };
        let (address, socket) =
            bind().map_err(|source| error!(Io, "cannot listen on {address}: {source}"))?;
        Ok(Listener { link: self.clone(), socket, address, handshakes: JoinSet::new() })
    }

    /// Fails with `InvalidAuthorization` or `ProtocolViolation` if the two ends are configured differently,
    /// and otherwise with `ConnectionFailure`.
    pub async fn connect(&self, address: SocketAddr) -> Result<Connection> {
        self.check_address(address)?;
        let connect = async { self.create_socket(address)?.connect(address).await };
        self.run_handshake(connect, Role::Client).await.map_err(|mut error| {
            error.message = format!("cannot connect to {address}: {error}");
            error
        })
    }

    async fn run_handshake(
        &self,
        connect: impl Future<Output = io::Result<TcpStream>>,
        role: Role,
    ) -> Result<Connection> {
        // The box frees the handshake's large state, which the caller's future would otherwise keep.
        let handshake = Box::pin(async {
            let stream = connect.await.map_err(handshake::convert_error)?;
            let mut connection = self.security.authenticate(stream, role).await?;
            // With its default of 64 KiB, rustls would cut a large write into several, each with a short last packet.
            if let Either::Right(stream) = &mut connection {
                let limit_bytes = Some(self.unsent_limit_bytes.unwrap_or(SOCKET_BUFFER_BYTES) as usize);
                match &mut **stream {
                    TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit_bytes),
                    TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit_bytes),
                }
            }
            Ok(connection)
        });
        tokio::time::timeout(self.handshake_timeout, handshake)
            .await
            .map_err(|_| error!(ConnectionFailure, "no handshake within {:?}", self.handshake_timeout))?
    }

    fn check_address(&self, address: SocketAddr) -> Result<()> {
        if matches!(*self.security, Security::None) && !address.ip().is_loopback() {
            bail!(
                InvalidArgument,
                "{address} is not a loopback address, so --cluster-secret-file is required"
            );
        }
        Ok(())
    }

    /// Accepted sockets inherit these options from the listening socket.
    fn create_socket(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        if let Some(byte_count) = self.unsent_limit_bytes {
            SockRef::from(&socket).set_tcp_notsent_lowat(byte_count)?;
        } else {
            socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
            socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        }
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL))?;
        Ok(socket)
    }
}

pub struct Listener {
    link: Link,
    socket: TcpListener,
    address: SocketAddr,
    handshakes: JoinSet<(Result<Connection>, SocketAddr)>,
}

impl Listener {
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the next authenticated connection and its remote address. Handshakes run concurrently, and one
    /// that fails is logged and skipped. This method is cancel safe.
    pub async fn accept(&mut self) -> (Connection, SocketAddr) {
        loop {
            tokio::select! {
                Some(Ok((result, address))) = self.handshakes.join_next() => match result {
                    Ok(connection) => return (connection, address),
                    Err(error) => handshake::log_rejection(&error, address),
                },
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_PENDING_HANDSHAKES => match accepted {
                    Ok((stream, address)) => {
                        let link = self.link.clone();
                        self.handshakes
                            .spawn(async move { (link.run_handshake(async { Ok(stream) }, Role::Server).await, address) });
                    }
                    Err(error) => {
                        tracing::warn!(%error, address = %self.address, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                else => {}
            }
        }
    }
}
