//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
use tracing_subscriber::EnvFilter;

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
    pub fn install_subscriber(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(&self.log_level)
            .with_context(|| format!("invalid --log-level \"{}\"", self.log_level))?;
        // A line that cannot be written is dropped. Reporting that on standard error would panic.
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr).log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
