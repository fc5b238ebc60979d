//! `plimsoll sql`: runs statements from an argument, from standard input or from an interactive shell.

mod certificates;
pub mod client;
pub mod connection;
pub mod output;
mod parquet_output;
mod statement_kind;

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, IsTerminal, stdin, stdout};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use plimsoll_session::mask_misread_text;
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use self::client::{Client, InterruptListener};
use self::connection::ConnectionConfig;
use self::output::{Format, Output, create_writer};

const HISTORY_FILE_NAME: &str = ".plimsoll_history";

#[derive(clap::Args)]
pub struct SqlConfig {
    /// Statements separated by semicolons. Without them, they are read from standard input or a shell
    #[arg(value_name = "SQL")]
    statements: Option<String>,
    #[command(flatten)]
    connection: ConnectionConfig,
    /// The output format; json is one object a line
    #[arg(long, short, default_value = "table")]
    format: Format,
    /// Writes the output to this file, which appears only once it is complete
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The most rows that a table shows
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    max_rows: usize,
}

pub async fn run_sql(config: SqlConfig) -> Result<()> {
    ensure!(config.format != Format::Parquet || config.output.is_some(), "--format parquet needs --output");
    let script = match &config.statements {
        Some(script) => script.clone(),
        None if stdin().is_terminal() => return run_shell(&config).await,
        None => std::io::read_to_string(stdin()).context("cannot read SQL from standard input")?,
    };
    let mut client = Client::connect(&config.connection).await?;
    run_script(&mut client, &config, script.trim_start_matches('\u{feff}')).await
}

/// Runs each statement of `script`, and stops at the first error or Ctrl-C.
async fn run_script(client: &mut Client, config: &SqlConfig, script: &str) -> Result<()> {
    let (mut statements, remainder) = split_statements(script);
    statements.extend(remainder);
    let count = statements.len();
    ensure!(
        config.format != Format::Parquet || count == 1,
        "--format parquet takes one statement, not {count}"
    );
    let mut interrupt = InterruptListener::new()?;
    let mut run_statements = async |output: Output| -> Result<()> {
        let mut output = BufWriter::new(output);
        for (sql, number) in statements.iter().zip(1..) {
            let writer = create_writer(config.format, config.max_rows, &mut output);
            eprintln!("{}", client.execute(sql, writer, &mut interrupt).await?);
            ensure!(!interrupt.is_received(), "interrupted after statement {number} of {count} completed");
        }
        Ok(())
    };
    let Some(path) = &config.output else { return run_statements(&mut stdout()).await };
    let describe_failure = || format!("cannot write {}", path.display());
    let Some(path) = find_replaced_path(path).with_context(describe_failure)? else {
        return run_statements(&mut File::options().append(true).open(path).with_context(describe_failure)?)
            .await;
    };
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().unwrap_or(Path::new(".")))
        .with_context(describe_failure)?;
    if let Ok(metadata) = path.metadata() {
        file.as_file().set_permissions(metadata.permissions()).with_context(describe_failure)?;
    }
    run_statements(&mut file).await?;
    file.as_file().sync_all().with_context(describe_failure)?;
    file.persist(path).map(drop).with_context(describe_failure)
}

/// Follows the links at `path`. Returns `None` for a pipe, a device or an open descriptor, which a rename must not replace.
fn find_replaced_path(path: &Path) -> io::Result<Option<PathBuf>> {
    match path.metadata() {
        Ok(metadata) if !metadata.is_file() => return Ok(None),
        Err(source) if source.kind() != io::ErrorKind::NotFound => return Err(source),
        _ => {}
    }
    let mut path = std::path::absolute(path)?;
    while let Ok(target) = path.read_link() {
        path.pop();
        if path.canonicalize()?.starts_with("/proc") {
            return Ok(None);
        }
        path.push(target);
    }
    Ok(Some(path))
}

async fn run_shell(config: &SqlConfig) -> Result<()> {
    ensure!(config.output.is_none(), "--output needs statements as an argument or on standard input");
    let mut client = Client::connect(&config.connection).await?;
    let history_path = std::env::home_dir().unwrap_or_default().join(HISTORY_FILE_NAME);
    let mut editor =
        DefaultEditor::with_config(rustyline::Config::builder().max_history_size(1_000)?.build())?;
    if history_path.exists() {
        editor.load_history(&history_path)?;
    }
    println!("End each statement with a semicolon. Ctrl-C cancels it, and Ctrl-D exits.");
    let mut script = String::new();
    loop {
        match editor.readline(if script.is_empty() { "plimsoll> " } else { "       -> " }) {
            Ok(line) if script.is_empty() && ["\\q", "exit", "quit"].contains(&line.trim()) => return Ok(()),
            Ok(line) => script += &(line + "\n"),
            Err(ReadlineError::Interrupted) => script.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        if split_statements(&script).1.is_none() {
            editor.add_history_entry(script.trim())?;
            if let Err(error) = editor.append_history(&history_path) {
                eprintln!("Cannot save the history to {}: {error}", history_path.display());
            }
            if let Err(error) = run_shell_input(&mut client, config, &script).await {
                client.record_failed_input(&split_statements(&script).0);
                eprintln!("Error: {error:#}");
            }
            script.clear();
        }
    }
}

/// Runs `script`, in a new session if the last one has ended. A statement that was interrupted is not repeated.
async fn run_shell_input(client: &mut Client, config: &SqlConfig, script: &str) -> Result<()> {
    client.reconnect_if_closed(&config.connection).await?;
    run_script(client, config, script).await
}

/// Returns the statements that end in a semicolon, and the unterminated one that follows them, if any.
fn split_statements(script: &str) -> (Vec<&str>, Option<&str>) {
    let tokenize = |text: &str| Tokenizer::new(&PostgreSqlDialect {}, &mask_misread_text(text)).tokenize();
    let is_whitespace = |token: &Token| matches!(token, Token::Whitespace(_));
    let has_code = |text: &&str| !tokenize(text).is_ok_and(|tokens| tokens.iter().all(is_whitespace));
    let (mut statements, mut start) = (Vec::new(), 0);
    for (end, _) in script.match_indices(';') {
        if tokenize(&script[start..=end]).is_ok_and(|tokens| tokens.last() == Some(&Token::SemiColon)) {
            statements.extend(Some(script[start..end].trim()).filter(has_code));
            start = end + 1;
        }
    }
    (statements, Some(script[start..].trim()).filter(has_code))
}

#[cfg(test)]
mod tests {
    use super::split_statements;

    #[test]
    fn semicolons_in_strings_identifiers_and_comments_do_not_end_a_statement() {
        let first = "SELECT ';', \"a;b\", $$;$$ /* ; */ -- ;\n FROM t";
        assert_eq!(split_statements(&format!("{first};; SELECT 2; -- end")), (vec![first, "SELECT 2"], None));
    }

    #[test]
    fn an_unterminated_statement_is_returned_separately() {
        assert_eq!(split_statements("SELECT 1; SELECT 'a;"), (vec!["SELECT 1"], Some("SELECT 'a;")));
    }
}
