//! The division of the process's file descriptors, so that clients cannot take those of the store and the workers.

use plimsoll_protocol::{Error, Result, bail, error};

const MIN_FILE_COUNT: usize = 256;
const MAX_LOGIN_COUNT: usize = 2048;
const MAX_HTTP_CONNECTION_COUNT: usize = 512;

/// Together they take at most 11/16 of the descriptors.
#[derive(Clone, Copy)]
pub struct ConnectionLimits {
    /// PostgreSQL sessions.
    pub session_count: usize,
    /// Further PostgreSQL connections, which log in, cancel a statement or are refused.
    pub login_count: usize,
    pub flight_connection_count: usize,
    pub http_connection_count: usize,
    max_connections: usize,
    file_count: usize,
}

impl ConnectionLimits {
    /// Raises the soft limit on open files to the hard limit, and divides that.
    pub fn raise_and_divide(max_connections: usize) -> Result<Self> {
        let file_count = plimsoll_link::raise_file_limit()?;
        if file_count < MIN_FILE_COUNT {
            bail!(
                InsufficientResources,
                "the hard limit on open files (ulimit -Hn) is {file_count}; a coordinator needs at least {MIN_FILE_COUNT}"
            );
        }
        let limits = Self {
            session_count: max_connections.min(file_count / 2),
            login_count: MAX_LOGIN_COUNT.min(file_count / 32),
            flight_connection_count: max_connections.min(file_count / 8),
            http_connection_count: MAX_HTTP_CONNECTION_COUNT.min(file_count / 32),
            max_connections,
            file_count,
        };
        if limits.flight_connection_count < max_connections {
            tracing::warn!(
                "the hard limit of {file_count} open files (ulimit -Hn) allows {} PostgreSQL sessions and {} Flight SQL \
                 connections; --max-connections {max_connections} needs {} files",
                limits.session_count,
                limits.flight_connection_count,
                max_connections * 8
            );
        }
        Ok(limits)
    }

    pub fn build_session_error(&self) -> Error {
        let Self { session_count, max_connections, file_count, .. } = self;
        match session_count < max_connections {
            true => error!(
                TooManyConnections,
                "too many clients: the coordinator's hard limit of {file_count} open files (ulimit -Hn) allows {session_count} sessions"
            ),
            false => error!(TooManyConnections, "too many clients: --max-connections is {max_connections}"),
        }
    }
}
