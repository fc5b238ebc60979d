//! Authenticated requests to an Iceberg REST catalog.
//!
//! Responses can have tokens and vended keys, and URLs can have a password. An error therefore has only a status or a
//! position, and the URL without its credentials.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use iceberg_reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use iceberg_reqwest::{Client, Method, RequestBuilder, Response, StatusCode};
use parking_lot::Mutex;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use url::{Position, Url};

use super::MAX_METADATA_FILE_BYTES;
use crate::lake::run_blocking;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(12);
/// A throttled request is repeated for this long.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(8);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
/// The status 419 is Iceberg's own, for an expired token.
const REJECTED_TOKEN_STATUSES: [u16; 2] = [401, 419];
const URI_PROPERTY: &str = "uri";

pub type Properties = HashMap<String, String>;

pub struct RestClient {
    /// It has no user, password or query.
    pub redacted_url: String,
    /// Only the operator's properties set it, and not the catalog's.
    pub is_writable: bool,
    properties: Properties,
    /// Its OAuth token expires, and its connections may lead to a failed server, so it is replaced after a failure.
    session: Mutex<Option<Arc<RestSession>>>,
    /// While it is set, the property `credential` takes precedence over `token`.
    is_token_rejected: Arc<AtomicBool>,
}

pub struct RestSession {
    /// It includes the version and the catalog's prefix.
    base_url: String,
    headers: HeaderMap,
    http_client: Client,
    /// They include the catalog's defaults and overrides.
    pub properties: Properties,
    is_token_rejected: Arc<AtomicBool>,
}

#[derive(Deserialize)]
struct CatalogConfig {
    #[serde(default)]
    defaults: Properties,
    #[serde(default)]
    overrides: Properties,
}

#[derive(Deserialize)]
struct TokenResponse {
    access_token: String,
}

fn convert_transport_error(source: iceberg_reqwest::Error) -> Error {
    let source = source.without_url();
    let causes = std::iter::successors(Some(&source as &dyn std::error::Error), |cause| cause.source());
    error!(Io, "{}", Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

/// It reads the system's certificates.
fn build_http_client() -> Result<Client> {
    let builder = Client::builder().user_agent(concat!("plimsoll/", env!("CARGO_PKG_VERSION")));
    let client = builder.connect_timeout(CONNECT_TIMEOUT).build();
    client.map_err(|source| error!(Io, "cannot create an HTTP client: {source}"))
}

/// Repeats `request` while the catalog throttles it. The status 503 means that only together with `Retry-After`, and leaves
/// the outcome of a change unknown.
async fn send_request(request: RequestBuilder) -> Result<Response> {
    let (start_time, mut backoff) = (Instant::now(), MIN_BACKOFF);
    let (client, request) = request.build_split();
    let request = request.map_err(convert_transport_error)?;
    loop {
        let attempt = request.try_clone().expect("no body is a stream");
        let response = client.execute(attempt).await.map_err(convert_transport_error)?;
        let retry_after = response.headers().get(RETRY_AFTER);
        let is_throttled = response.status() == StatusCode::TOO_MANY_REQUESTS
            || response.status() == StatusCode::SERVICE_UNAVAILABLE
                && retry_after.is_some()
                && request.method() == Method::GET;
        let seconds = retry_after.and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        let delay = backoff.max(Duration::from_secs(seconds.unwrap_or(0).into()));
        if !is_throttled || start_time.elapsed() + delay > THROTTLING_TIMEOUT {
            return Ok(response);
        }
        tokio::time::sleep(delay).await;
        backoff *= 2;
    }
}

async fn send_authorized_request(
    request: RequestBuilder,
    is_token_rejected: &AtomicBool,
) -> Result<Response> {
    let response = send_request(request).await?;
    is_token_rejected
        .fetch_or(REJECTED_TOKEN_STATUSES.contains(&response.status().as_u16()), Ordering::Relaxed);
    Ok(response)
}

/// Fails unless the status is 200. `subject` is what was requested.
pub async fn parse_response<T: DeserializeOwned + Send + 'static>(
    mut response: Response,
    subject: &'static str,
) -> Result<T> {
    if response.status() != StatusCode::OK {
        bail!(Io, "the response for {subject} has the status {}", response.status());
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(convert_transport_error)? {
        body.extend_from_slice(&chunk);
        if body.len() as u64 > MAX_METADATA_FILE_BYTES {
            bail!(LimitExceeded, "the response for {subject} exceeds {MAX_METADATA_FILE_BYTES} bytes");
        }
    }
    let convert_error = move |source: serde_json::Error| {
        error!(
            Io,
            "the response for {subject} is invalid at line {}, column {}",
            source.line(),
            source.column()
        )
    };
    run_blocking(move || serde_json::from_slice(&body).map_err(convert_error)).await
}

/// The properties `header.NAME` override the token's header.
fn build_headers(properties: &Properties, token: Option<&String>) -> Result<HeaderMap> {
    let authorization = token.map(|token| format!("Bearer {token}"));
    let authorization = authorization.iter().map(|value| (AUTHORIZATION.as_str(), value));
    let configured = properties.iter().filter_map(|(key, value)| Some((key.strip_prefix("header.")?, value)));
    let mut headers = HeaderMap::new();
    for (name, value) in authorization.chain(configured) {
        let (Ok(header_name), Ok(value)) = (name.parse::<HeaderName>(), HeaderValue::from_str(value)) else {
            bail!(Io, "the HTTP header \"{name}\" is invalid")
        };
        headers.insert(header_name, value);
    }
    Ok(headers)
}

impl RestClient {
    pub fn new(url: &str, mut properties: Properties) -> Result<Self> {
        let Some(parsed) = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https")) else {
            bail!(InvalidArgument, "--iceberg-catalog is not an http:// or https:// URL")
        };
        let redacted_url =
            format!("{}://{}", parsed.scheme(), &parsed[Position::BeforeHost..Position::AfterPath]);
        let is_writable = match properties.get("writable").map(|value| value.to_ascii_lowercase().parse()) {
            Some(Err(_)) => bail!(
                InvalidArgument,
                "the property writable of --iceberg-properties-file must be true or false"
            ),
            value => value == Some(Ok(true)),
        };
        properties.insert(URI_PROPERTY.into(), url.trim_end_matches('/').into());
        // It fails only if a provider is installed already.
        _ = tokio_rustls::rustls::crypto::aws_lc_rs::default_provider().install_default();
        build_http_client()?;
        Ok(Self {
            redacted_url: redacted_url.trim_end_matches('/').into(),
            is_writable,
            properties,
            session: Mutex::default(),
            is_token_rejected: Arc::default(),
        })
    }

    /// An operation that fails is run once more, in a new session.
    pub async fn run_operation<T, Operation: Future<Output = Result<T>>>(
        &self,
        operate: impl Fn(Arc<RestSession>) -> Operation,
    ) -> Result<T> {
        let run_once = || async {
            let running = async { operate(self.open_session().await?).await };
            let outcome = tokio::time::timeout(ATTEMPT_TIMEOUT, running).await;
            outcome.unwrap_or_else(|_| bail!(Io, "no answer within {ATTEMPT_TIMEOUT:?}"))
        };
        let mut outcome = run_once().await;
        if outcome
            .as_ref()
            .is_err_and(|error| matches!(error.kind, ErrorKind::Io | ErrorKind::PermissionDenied))
        {
            *self.session.lock() = None;
            outcome = run_once().await;
        }
        outcome.map_err(|error| {
            error.with_context(format_args!("a request to the Iceberg catalog {} failed", self.redacted_url))
        })
    }

    async fn open_session(&self) -> Result<Arc<RestSession>> {
        if let Some(session) = self.session.lock().clone() {
            return Ok(session);
        }
        let http_client = run_blocking(build_http_client).await?;
        let (mut properties, is_token_rejected) = (self.properties.clone(), self.is_token_rejected.clone());
        if is_token_rejected.load(Ordering::Relaxed) && properties.contains_key("credential") {
            properties.remove("token");
        }
        let token = Self::obtain_token(&http_client, &properties, None).await;
        let token = token.inspect_err(|_| is_token_rejected.store(false, Ordering::Relaxed))?;
        let request = http_client.get(format!("{}/v1/config", self.properties[URI_PROPERTY]));
        let query = Vec::from_iter(self.properties.get_key_value("warehouse"));
        let request = request.headers(build_headers(&self.properties, token.as_ref())?).query(&query);
        let response = send_authorized_request(request, &is_token_rejected).await?;
        let config: CatalogConfig = parse_response(response, "the configuration").await?;
        let properties: Properties =
            config.defaults.into_iter().chain(properties).chain(config.overrides).collect();
        let token = Self::obtain_token(&http_client, &properties, token).await?;
        let prefix = properties.get("prefix").map(|prefix| format!("/{prefix}")).unwrap_or_default();
        let session = RestSession {
            base_url: format!("{}/v1{prefix}", properties[URI_PROPERTY].trim_end_matches('/')),
            headers: build_headers(&properties, token.as_ref())?,
            http_client,
            properties,
            is_token_rejected,
        };
        Ok(self.session.lock().insert(Arc::new(session)).clone())
    }

    /// Returns the property `token`, or else `earlier_token`, or else one for the property `credential`.
    async fn obtain_token(
        http_client: &Client,
        properties: &Properties,
        earlier_token: Option<String>,
    ) -> Result<Option<String>> {
        if properties.get("rest.auth.type").is_some_and(|name| name.eq_ignore_ascii_case("none")) {
            return Ok(None);
        }
        let token = properties.get("token").cloned().or(earlier_token);
        let (None, Some(credential)) = (&token, properties.get("credential")) else { return Ok(token) };
        let mut form = HashMap::from([("grant_type", "client_credentials"), ("scope", "catalog")]);
        match credential.split_once(':') {
            Some((id, secret)) => form.extend([("client_id", id), ("client_secret", secret)]),
            None => form.extend([("client_secret", credential.as_str())]),
        }
        for name in ["scope", "audience", "resource"] {
            form.extend(properties.get(name).map(|value| (name, value.as_str())));
        }
        let url = properties.get("oauth2-server-uri").cloned();
        let url = url.unwrap_or_else(|| format!("{}/v1/oauth/tokens", properties[URI_PROPERTY]));
        let mut headers = build_headers(properties, None)?;
        headers.remove(CONTENT_TYPE);
        let request = http_client.post(url).headers(headers).form(&form);
        let response: TokenResponse = parse_response(send_request(request).await?, "an OAuth token").await?;
        Ok(Some(response.access_token))
    }
}

impl RestSession {
    pub async fn send_change(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Response> {
        let mut request = self.http_client.request(method, format!("{}/{path}", self.base_url));
        if let Some(body) = body {
            request = request.header(CONTENT_TYPE, "application/json").body(body.to_string());
        }
        send_authorized_request(request.headers(self.headers.clone()), &self.is_token_rejected).await
    }

    pub async fn get_resource(&self, path: &str, query: &[(&str, &str)]) -> Result<Response> {
        let request = self.http_client.get(format!("{}/{path}", self.base_url));
        send_authorized_request(request.headers(self.headers.clone()).query(query), &self.is_token_rejected)
            .await
    }
}
