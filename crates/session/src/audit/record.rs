//! One line of the audit log.

use std::net::SocketAddr;
use std::time::SystemTime;

use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_protocol::{Error, ErrorKind};
use serde::{Deserialize, Serialize};

use crate::parser::tokens::tokenize;

pub const RIGHTS_CHANGE: &str = "rights change";
pub const UNKNOWN_OUTCOME: &str = "unknown";
const MAX_NAME_BYTES: usize = 256;

/// One network connection.
#[derive(Clone, Copy)]
pub struct Client {
    protocol: &'static str,
    address: SocketAddr,
    connection_id: u64,
}

impl Client {
    pub fn new(protocol: &'static str, address: SocketAddr) -> Self {
        Self { protocol, address, connection_id: rand::random() }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct AuditRecord {
    /// A record with a known outcome supersedes one that has its id.
    pub id: String,
    /// When the event began, in microseconds since the Unix epoch.
    pub time: u64,
    pub event: String,
    pub outcome: String,
    pub sqlstate: Option<String>,
    pub user_name: String,
    pub role_name: Option<String>,
    pub protocol: Option<String>,
    pub address: Option<SocketAddr>,
    pub connection_id: Option<String>,
    pub query_id: Option<String>,
    pub sql: Option<String>,
    pub relations: Option<String>,
    pub elapsed_ms: u64,
}

impl AuditRecord {
    pub fn new(event: &str, user_name: &str, client: Option<Client>) -> Self {
        Self {
            id: format!("{:016x}", rand::random::<u64>()),
            time: read_clock(),
            event: event.into(),
            outcome: UNKNOWN_OUTCOME.into(),
            user_name: truncate_text(user_name, MAX_NAME_BYTES),
            protocol: client.map(|client| client.protocol.into()),
            address: client.map(|client| client.address),
            connection_id: client.map(|client| format!("{:016x}", client.connection_id)),
            ..Self::default()
        }
    }

    /// The error's message is omitted, since it can quote a password or a table's values.
    pub fn set_outcome(&mut self, error: Option<&Error>) {
        let outcome = match error.map(|error| error.kind) {
            None => "succeeded",
            Some(ErrorKind::CommitOutcomeUnknown) => UNKNOWN_OUTCOME,
            Some(_) => "failed",
        };
        (self.outcome, self.sqlstate) = (outcome.into(), error.map(|error| error.kind.get_sqlstate().into()));
        self.elapsed_ms = read_clock().saturating_sub(self.time) / 1000;
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let texts = [&self.sql, &self.relations, &self.role_name].into_iter().flatten();
        2 * size_of::<Self>() + texts.map(String::len).sum::<usize>()
    }
}

fn read_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub fn truncate_text(text: &str, max_bytes: usize) -> String {
    text[..text.floor_char_boundary(max_bytes)].into()
}

/// Also matches misspellings, which `SET` accepts as the name of a setting until it runs.
pub fn is_password_keyword(word: &str) -> bool {
    let word = word.to_ascii_lowercase();
    ["pass", "pasw", "pwd"].iter().any(|part| word.contains(part))
}

/// Returns a `SET` or a statement on roles, which has no syntax error, without its password and its comments.
pub fn mask_password(sql: &str) -> Option<String> {
    let (mut masked, mut earlier_texts) = (String::new(), Vec::<String>::new());
    for (token, bytes) in tokenize(sql).ok()? {
        let is_password = match (&earlier_texts[..], token) {
            (_, Token::Whitespace(_)) => {
                masked.push(' ');
                continue;
            }
            ([verb, .., name, operator], _)
                if verb != "grant" && ["=", "to"].contains(&operator.as_str()) =>
            {
                is_password_keyword(name)
            }
            (_, Token::Word(_) | Token::Comma | Token::Eq) => false,
            (texts, _) => texts.last().is_some_and(|keyword| keyword == "password"),
        };
        let text = &sql[bytes];
        masked.push_str(if is_password { "'********'" } else { text });
        earlier_texts.push(text.to_ascii_lowercase());
    }
    Some(masked)
}
