//! An HTTP client whose requests time out on silence, however long they take in all.
//!
//! The read timeout of `reqwest` cannot do that, because it also runs while the request's body is sent.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, ReqwestConnector,
};
use object_store::{ClientOptions, PutPayload};
use plimsoll_protocol::error;
use tokio::sync::Notify;

use crate::hedging::Hedger;
use crate::sleep_while_running;

pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The unit in which the progress of a request's body is observed.
const CHUNK_BYTES: usize = 64 << 10;
/// Bytes in the socket's send buffer move unobserved. This is Linux's default limit on that buffer.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// The timeout of a request is extended by the time in which its buffered bytes drain at this rate.
pub(crate) const MIN_DRAIN_BYTES_PER_SECOND: usize = 128 << 10;

#[derive(Debug)]
pub struct TimedClient {
    client: HttpClient,
    pub(crate) hedger: Hedger,
}

impl TimedClient {
    pub fn new(options: &ClientOptions) -> object_store::Result<Self> {
        let options = options.clone().with_timeout_disabled().with_read_timeout_disabled();
        Ok(Self { client: ReqwestConnector::default().connect(&options)?, hedger: Hedger::default() })
    }

    /// Fails once neither the request nor its response has advanced for `timeout`.
    pub(crate) async fn execute_request(
        &self,
        mut request: HttpRequest,
        timeout: Duration,
    ) -> Result<HttpResponse, HttpError> {
        let buffered_bytes = request.body().content_length().min(MAX_BUFFERED_BYTES);
        let send_timeout =
            timeout + Duration::from_secs((buffered_bytes / MIN_DRAIN_BYTES_PER_SECOND) as u64);
        let progress = Arc::new(Notify::new());
        // A contiguous body is small, and may have no Content-Length header.
        if request.body().as_bytes().is_none() {
            observe_body(request.body_mut(), &progress);
        }
        let mut execution = pin!(self.client.execute(request));
        let response = loop {
            tokio::select! {
                biased;
                response = &mut execution => break response?,
                () = progress.notified() => {}
                () = sleep_while_running(send_timeout) => return Err(build_timeout_error(send_timeout)),
            }
        };
        Ok(response.map(|body| HttpResponseBody::new(TimedBody { body, timeout, timer: None })))
    }
}

fn build_timeout_error(timeout: Duration) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, error!(Io, "no answer within {timeout:?}"))
}

/// A part of a request's body. The connection drops it once the socket has accepted it.
struct ObservedChunk {
    bytes: Bytes,
    progress: Arc<Notify>,
}

impl AsRef<[u8]> for ObservedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ObservedChunk {
    fn drop(&mut self) {
        self.progress.notify_one();
    }
}

/// Makes `body` notify `progress` as it is sent. It is in memory, so all its frames are ready.
fn observe_body(body: &mut HttpRequestBody, progress: &Arc<Notify>) {
    let (mut chunks, mut context) = (Vec::new(), Context::from_waker(Waker::noop()));
    while let Poll::Ready(Some(Ok(frame))) = Pin::new(&mut *body).poll_frame(&mut context) {
        let data = frame.into_data().unwrap_or_default();
        chunks.extend(data.chunks(CHUNK_BYTES).map(|chunk| {
            Bytes::from_owner(ObservedChunk { bytes: data.slice_ref(chunk), progress: progress.clone() })
        }));
    }
    *body = PutPayload::from_iter(chunks).into();
}

struct TimedBody {
    body: HttpResponseBody,
    timeout: Duration,
    /// Runs only while the reader waits for a frame.
    timer: Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
}

impl Body for TimedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let Self { body, timeout, timer } = self.get_mut();
        if let Poll::Ready(frame) = Pin::new(body).poll_frame(context) {
            *timer = None;
            return Poll::Ready(frame);
        }
        ready!(timer.get_or_insert_with(|| Box::pin(sleep_while_running(*timeout))).as_mut().poll(context));
        Poll::Ready(Some(Err(build_timeout_error(*timeout))))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use futures::executor::block_on_stream;
    use futures::{FutureExt, stream};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    /// Sends `body` to a loopback server, which calls `respond` after the request's headers.
    async fn exchange_bodies(
        body: PutPayload,
        respond: fn(BufReader<TcpStream>),
    ) -> Result<Bytes, HttpError> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let content_length = body.content_length();
        let mut request = HttpRequest::new(body.into());
        *request.method_mut() = "PUT".parse().unwrap();
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        request.headers_mut().insert("content-length", content_length.into());
        std::thread::spawn(move || {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            stream.by_ref().lines().find(|line| line.as_ref().unwrap().is_empty());
            respond(stream);
        });
        let client = TimedClient::new(&ClientOptions::new().with_allow_http(true)).unwrap();
        client.execute_request(request, TIMEOUT).await?.into_body().bytes().await
    }

    #[tokio::test]
    async fn a_request_times_out_only_on_silence() {
        const HEADERS: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Length: 30\r\n\r\n";
        let slow_response = exchange_bodies(PutPayload::new(), |mut stream| {
            stream.get_mut().write_all(HEADERS).unwrap();
            for _ in 0..30 {
                std::thread::sleep(TIMEOUT / 20);
                stream.get_mut().write_all(b"x").unwrap();
            }
        });
        let no_headers = exchange_bodies(PutPayload::new(), |mut stream| _ = stream.read(&mut [0]));
        let no_body = exchange_bodies(PutPayload::new(), |mut stream| {
            stream.get_mut().write_all(HEADERS).unwrap();
            _ = stream.read(&mut [0]);
        });
        let (slow_response, no_headers, no_body) = tokio::join!(slow_response, no_headers, no_body);
        assert_eq!(slow_response.unwrap().len(), 30);
        assert_eq!(
            [no_headers, no_body].map(|result| result.unwrap_err().kind()),
            [HttpErrorKind::Timeout; 2]
        );
    }

    #[test]
    fn each_sent_chunk_is_progress() {
        let (mut body, progress) = (PutPayload::from(vec![0; 3 * CHUNK_BYTES + 1]).into(), Arc::default());
        observe_body(&mut body, &progress);
        let frames = stream::poll_fn(move |context| Pin::new(&mut body).poll_frame(context));
        let chunks = Vec::from_iter(block_on_stream(frames).map(|frame| frame.unwrap().into_data().unwrap()));
        assert_eq!(Vec::from_iter(chunks.iter().map(Bytes::len)), [CHUNK_BYTES, CHUNK_BYTES, CHUNK_BYTES, 1]);
        for chunk in chunks {
            assert!(progress.notified().now_or_never().is_none());
            drop(chunk);
            assert!(progress.notified().now_or_never().is_some());
        }
    }
}
