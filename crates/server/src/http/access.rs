//! Authentication, and the defences against other sites that are open in the user's browser.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use plimsoll_session::{Client, Service};

use crate::credentials::Credentials;

/// Another site cannot add a custom header without a CORS preflight, which is never granted.
const REQUEST_HEADER: &str = "x-plimsoll-request";
const RESPONSE_HEADERS: [(HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// One connection. Each of its requests has a password, and only a change of user counts as a login.
pub struct Peer {
    client: Client,
    user_name: Mutex<Option<String>>,
}

impl Peer {
    pub fn new(address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { client: Client::new("http", address), user_name: Mutex::default() })
    }
}

/// Adds the client's `Identity` to the request's extensions, or refuses the request.
pub async fn check_access(
    State(service): State<Arc<Service>>,
    Extension(peer): Extension<Arc<Peer>>,
    mut request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    if !request.method().is_safe() && !headers.contains_key(REQUEST_HEADER) {
        return (StatusCode::FORBIDDEN, format!("this request needs the header {REQUEST_HEADER}"))
            .into_response();
    }
    let credentials =
        headers.get(header::AUTHORIZATION).and_then(|value| Credentials::parse(value.as_bytes()));
    let identity = match (service.find_trusted_identity("http"), credentials) {
        (Some(identity), _) if is_host_local(headers) => identity,
        // Otherwise a site whose name resolves to loopback could read every query.
        (Some(_), _) => {
            let message = "without --admin-password-file, the host must be localhost or a loopback address";
            return (StatusCode::FORBIDDEN, message).into_response();
        }
        (None, Some(Credentials::Password { user_name, password })) => {
            let outcome = service.authenticate(&user_name, &password).await;
            if outcome.is_err()
                || peer.user_name.lock().replace(user_name.clone()).as_ref() != Some(&user_name)
            {
                service.record_login(peer.client, &user_name, outcome.as_ref().err());
            }
            match outcome {
                Ok(identity) => identity,
                Err(error) => return build_challenge(error.message),
            }
        }
        (None, _) => return build_challenge("a user name and password are required".into()),
    };
    request.extensions_mut().insert(identity);
    (RESPONSE_HEADERS, next.run(request).await).into_response()
}

fn build_challenge(message: String) -> Response {
    let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="Plimsoll", charset="UTF-8""#)];
    (StatusCode::UNAUTHORIZED, challenge, message).into_response()
}

fn is_host_local(headers: &HeaderMap) -> bool {
    let authority = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}
