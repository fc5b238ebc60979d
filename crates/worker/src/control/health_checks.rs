//! Answers `GET /healthz` and `GET /readyz`. An HTTP server's code would count toward the cap, so this reads only the
//! request's path.

use std::sync::Arc;

use plimsoll_protocol::control::TICK_INTERVAL;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::worker::Worker;

/// Serves one connection at a time, which bounds its memory.
pub async fn serve_health_checks(worker: Arc<Worker>, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => _ = tokio::time::timeout(TICK_INTERVAL, answer_request(&worker, stream)).await,
            Err(_) => tokio::time::sleep(TICK_INTERVAL).await,
        }
    }
}

async fn answer_request(worker: &Worker, mut stream: TcpStream) -> std::io::Result<()> {
    let (mut reader, mut head) = (BufReader::new((&mut stream).take(u16::MAX.into())), Vec::new());
    // An empty line ends the head.
    while reader.read_until(b'\n', &mut head).await? > b"\r\n".len() {}
    let (status, body) = match head.split(|byte| b" ?".contains(byte)).nth(1) {
        Some(b"/healthz") => ("200 OK", "ok"),
        Some(b"/readyz") => match worker.find_unready_reason() {
            Some(reason) => ("503 Service Unavailable", reason),
            None => ("200 OK", "ready"),
        },
        _ => ("404 Not Found", "expected /healthz or /readyz"),
    };
    let headers =
        format!("Content-Type: text/plain\r\nContent-Length: {}\r\nConnection: close", body.len() + 1);
    stream.write_all(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}\n").as_bytes()).await
}
