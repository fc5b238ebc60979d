//! `object_store` retries a request whose response is lost, but not one whose small body is cut short.

use std::time::Duration;

use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};

use crate::TimedClient;

/// Sends `request`, and reads the body if it is that of an error or of a `POST`. Other bodies stay streams.
pub async fn send_request(
    client: &TimedClient,
    request: HttpRequest,
    silence_timeout: Duration,
) -> Result<HttpResponse, HttpError> {
    let is_post = request.method() == "POST";
    let response = client.execute_request(request, silence_timeout).await?;
    if response.status().is_success() && !is_post {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let body = match body.bytes().await {
        // This is the kind that is retried for every method, and that a lost response has.
        Err(source) if parts.status.is_success() => {
            return Err(HttpError::new(HttpErrorKind::Request, source));
        }
        // The status decides how an error is handled.
        body => body.unwrap_or_default(),
    };
    Ok(HttpResponse::from_parts(parts, body.into()))
}
