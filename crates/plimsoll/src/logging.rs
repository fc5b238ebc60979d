//! Structured logs on standard error.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::Arc;
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tracing::Level;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// A worker's queue takes unreserved memory, about 300 bytes for each line.
pub const WORKER_QUEUE_LENGTH: usize = 1 << 10;
/// One fault can make a coordinator log several lines for each of 1,000 workers.
pub const COORDINATOR_QUEUE_LENGTH: usize = 1 << 14;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogConfig {
    /// A level (error, warn, info, debug), or levels by module such as `warn,plimsoll_worker=debug`
    #[arg(long, value_name = "FILTER", default_value = "warn,plimsoll=info")]
    pub log_level: String,
    /// Lines of text, or one JSON object a line
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

impl LogConfig {
    /// Lines are dropped while `queue_length` of them wait for standard error.
    pub fn install_subscriber(&self, queue_length: usize) -> anyhow::Result<LogQueue> {
        let filter = EnvFilter::try_new(&self.log_level)
            .with_context(|| format!("invalid --log-level \"{}\"", self.log_level))?;
        let queue = LogQueue::start_writer(queue_length)?;
        let writer = Arc::new(LogWriter(queue.0.clone()));
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
        // Below `info`, libraries log SQL text, plans and HTTP headers.
        let max_levels = Targets::new().with_default(Level::INFO).with_target("plimsoll", Level::TRACE);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(stderr().is_terminal()).finish().with(max_levels).init(),
            LogFormat::Json => builder.json().flatten_event(true).finish().with(max_levels).init(),
        }
        Ok(queue)
    }
}

enum LogMessage {
    Line(Vec<u8>),
    Flush(Sender<()>),
}

/// Keeps a blocked standard error from blocking the threads that log. Dropping it waits for the queued lines.
///
/// The guard of `tracing-appender` prints to standard output if its queue is full, which would block the exit.
#[must_use]
pub struct LogQueue(SyncSender<LogMessage>);

impl LogQueue {
    fn start_writer(queue_length: usize) -> io::Result<Self> {
        let (sender, messages) = sync_channel(queue_length);
        thread::Builder::new().name("log-writer".into()).spawn(move || {
            for message in messages {
                match message {
                    LogMessage::Line(line) => _ = stderr().write_all(&line),
                    LogMessage::Flush(reply) => _ = reply.send(()),
                }
            }
        })?;
        Ok(Self(sender))
    }
}

impl Drop for LogQueue {
    fn drop(&mut self) {
        let (reply, completion) = channel();
        if self.0.try_send(LogMessage::Flush(reply)).is_ok() {
            _ = completion.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

struct LogWriter(SyncSender<LogMessage>);

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        _ = self.0.try_send(LogMessage::Line(line.to_vec()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
