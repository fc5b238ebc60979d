//! The HTTP port: health checks, Prometheus metrics, and the web page with its JSON API.
//!
//! Everything but the health checks needs the identity that the PostgreSQL port would need.

mod access;
mod memory_history;
mod metrics;
mod queries;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::Listener;
use axum::{Extension, Json, Router, middleware};
use hyper::server::conn::http1;
use hyper::service::Service as _;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use plimsoll_session::{Identity, Service};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::memory_history::{MemoryHistory, SAMPLE_INTERVAL};
use self::metrics::QueryMetrics;
use crate::count_active_workers;
use crate::response_memory::charge_response;
use crate::tls::CertificateSource;

const MAX_HEADER_BYTES: usize = 16 << 10;
/// Limits the TLS handshake, and the wait for each request's headers.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Also ends a connection whose client does not read its response.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(600);

/// Path, content type and content.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html", include_str!("assets/index.html")),
    ("/style.css", "text/css", include_str!("assets/style.css")),
    ("/page.js", "text/javascript", include_str!("assets/page.js")),
    ("/charts.js", "text/javascript", include_str!("assets/charts.js")),
    ("/elements.js", "text/javascript", include_str!("assets/elements.js")),
    ("/timeline.js", "text/javascript", include_str!("assets/timeline.js")),
];

pub struct HttpServer {
    service: Arc<Service>,
    is_accepting_sql: AtomicBool,
    memory_history: Mutex<MemoryHistory>,
    query_metrics: QueryMetrics,
}

impl HttpServer {
    pub fn new(service: Arc<Service>) -> Arc<Self> {
        let query_metrics = QueryMetrics::observe_cluster(service.get_cluster());
        Arc::new(Self {
            service,
            is_accepting_sql: false.into(),
            memory_history: Mutex::default(),
            query_metrics,
        })
    }

    pub fn set_accepting_sql(&self, is_accepting: bool) {
        self.is_accepting_sql.store(is_accepting, Ordering::Relaxed);
    }

    async fn sample_memory(&self) -> Infallible {
        let mut samples = tokio::time::interval(SAMPLE_INTERVAL);
        loop {
            samples.tick().await;
            let workers = self.service.get_cluster().list_workers();
            self.memory_history.lock().record_samples(&workers);
        }
    }

    fn build_router(self: &Arc<Self>) -> Router {
        let assets = ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
            router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
        });
        assets
            .route("/metrics", get(metrics::render_metrics))
            .route("/api/workers", get(memory_history::list_workers))
            .route("/api/partition-cache", get(list_cached_segments))
            .route("/api/queries", get(queries::list_queries))
            .route("/api/queries/{query_id}", get(queries::describe_query))
            .route("/api/queries/{query_id}/cancel", post(queries::cancel_query))
            .layer(middleware::from_fn_with_state(self.service.clone(), access::check_access))
            .layer(middleware::map_response_with_state(self.service.clone(), limit_response))
            .with_state(self.clone())
    }
}

/// Is set once the coordinator has opened its storage. Until then only the health checks answer.
#[derive(Clone, Default)]
pub struct StartedServer(Arc<SetOnce<(Arc<HttpServer>, Router)>>);

impl StartedServer {
    pub fn set_server(&self, server: &Arc<HttpServer>) {
        _ = self.0.set((server.clone(), server.build_router()));
    }

    /// Dropping the future closes all connections.
    pub async fn serve(
        self,
        mut listener: TcpListener,
        tls: Option<CertificateSource>,
        max_connection_count: usize,
    ) -> Infallible {
        let router = Router::new()
            .route("/healthz", get("ok\n"))
            .route("/readyz", get(check_readiness))
            .fallback(forward_request)
            .with_state(self.clone());
        let mut sampling = pin!(async { self.0.wait().await.0.sample_memory().await });
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                never = &mut sampling => return never,
                Some(_) = connections.join_next() => {}
                (stream, address) = Listener::accept(&mut listener), if connections.len() < max_connection_count => {
                    let router = router.clone().layer(Extension(access::Peer::new(address)));
                    let tls = tls.as_ref().map(|source| source.borrow().build_acceptor("http/1.1"));
                    connections.spawn(async move {
                        let Some(tls) = tls else { return serve_connection(stream, router).await };
                        if let Ok(Ok(stream)) = timeout(READ_TIMEOUT, tls.accept(stream)).await {
                            serve_connection(stream, router).await;
                        }
                    });
                }
            }
        }
    }
}

async fn forward_request(State(started): State<StartedServer>, request: Request) -> impl IntoResponse {
    let (_, router) = started.0.wait().await;
    TowerToHyperService::new(router.clone()).call(request).await
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    let connection = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Ok(Err(error)) = timeout(MAX_CONNECTION_AGE, connection).await {
        tracing::debug!(%error, "HTTP connection ended");
    }
}

async fn limit_response(State(service): State<Arc<Service>>, response: Response) -> Response {
    let charged = charge_response(&service.create_account(), response).await;
    charged.unwrap_or_else(|error| (StatusCode::SERVICE_UNAVAILABLE, error.message).into_response())
}

async fn list_cached_segments(
    State(server): State<Arc<HttpServer>>,
    Extension(identity): Extension<Identity>,
) -> impl IntoResponse {
    Json(server.service.list_committed_segments(&identity))
}

async fn check_readiness(State(started): State<StartedServer>) -> Response {
    let Some((server, _)) = started.0.get() else {
        return (StatusCode::SERVICE_UNAVAILABLE, "waiting for storage\n").into_response();
    };
    let obstacle = if !server.is_accepting_sql.load(Ordering::Relaxed) {
        "waiting for --min-workers, or shutting down\n"
    } else if count_active_workers(server.service.get_cluster()) == 0 {
        "no active worker\n"
    } else {
        return "ready\n".into_response();
    };
    (StatusCode::SERVICE_UNAVAILABLE, obstacle).into_response()
}
