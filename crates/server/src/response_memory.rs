//! Accounts for an HTTP or gRPC response until its client has read it.

use std::future::ready;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use plimsoll_budget::{Account, Charge};
use plimsoll_protocol::{Result, error};

struct ChargedContent {
    content: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// The body of `response` must be in memory already.
pub async fn charge_response(account: &Account, response: Response) -> Result<Response> {
    if response.body().is_end_stream() {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let frames =
        body.collect().await.map_err(|source| error!(Internal, "cannot encode a response: {source}"))?;
    let (trailers, content) = (frames.trailers().cloned(), frames.to_bytes());
    let body = Body::from(Bytes::from_owner(ChargedContent {
        _charge: account.charge_bytes(content.len())?,
        content,
    }));
    let body = match trailers {
        Some(trailers) => Body::new(body.with_trailers(ready(Some(Ok(trailers))))),
        None => body,
    };
    Ok(Response::from_parts(head, body))
}
