//! SQL text to [`Statement`]s. The planner parses each query, and this module what surrounds it.

mod access;
mod control;
mod copy;
mod definition;
mod index;
pub mod insertion;
mod roles;
mod row_changes;
mod setting_calls;
pub mod spelling;
pub mod table_properties;
pub mod tables;
pub mod tokens;

use std::sync::{Arc, LazyLock};

use datafusion::sql::parser::Statement as PlannerStatement;
use datafusion::sql::sqlparser::ast;
use plimsoll_budget::{Charge, PlanningBudget, check_budget};
use plimsoll_planner::parse_sql;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use regex::{Match, Regex};

use self::tokens::Tokens;
use crate::binding::{count_parameters, has_repeated_parameter};
use crate::command::{Command, Query, Statement};
use crate::parameter_types::ParameterizedColumns;
use crate::settings::parse_boolean;
use crate::{Identity, Session};

/// Includes those that a word processor substitutes.
const QUOTE_CHARACTERS: [char; 10] = ['\'', '"', '$', '`', '‘', '’', '‚', '“', '”', '„'];

impl Session {
    /// Parses all statements in `sql`, so that a syntax error in one prevents all from running.
    /// The charge pays for them. Dropping the future cancels it.
    pub async fn parse_statements(&self, sql: &str) -> Result<(Vec<Statement>, Charge)> {
        let (mut charge, budget) =
            (self.account.charge_bytes(sql.len())?, PlanningBudget::new(&self.service.memory.statements));
        self.audit.relation_names.lock().clear();
        let text = Arc::<str>::from(sql);
        // The task must not free `text`, which would be subtracted from the size of the statements.
        let task_text = text.clone();
        let outcome = budget.run_parsing_task(text.len(), move || parse_statements(&task_text)).await;
        let statements = outcome.inspect_err(|error| self.record_syntax_error(sql, error))?;
        charge.resize(budget.get_heap_bytes()).map(|()| (statements, charge))
    }

    /// Lists `sql` as a failed query, without its literals, any of which may be a password. Quotes may be unbalanced, so
    /// the text ends at the first. A statement about a user is not listed, since its password may lack quotes.
    /// One of an unknown kind may be a misspelling of that.
    fn record_syntax_error(&self, sql: &str, error: &Error) {
        let mut words = sql.split(|character: char| !character.is_alphanumeric() && character != '_');
        let is_user_keyword = |word: &str| {
            ["user", "role", "password", "identified"]
                .iter()
                .any(|keyword| word.eq_ignore_ascii_case(keyword))
        };
        if words.any(is_user_keyword) {
            return self.record_refusal(None, error);
        }
        let lengths =
            [sql.find(QUOTE_CHARACTERS), find_unknown_arguments(sql), find_unseparated_statement(sql)];
        let truncated_sql =
            lengths.into_iter().flatten().min().map(|length| format!("{}...", &sql[..length]));
        self.record_refusal(Some(truncated_sql.as_deref().unwrap_or(sql)), error);
        match truncated_sql {
            _ if error.kind != ErrorKind::Syntax => {}
            // The message can repeat a literal.
            Some(truncated_sql) => self.record_failure(&truncated_sql, &error!(Syntax, "syntax error")),
            None => self.record_failure(sql, error),
        }
    }

    /// Lists a statement that has failed before it had a query id.
    pub(crate) fn record_failure(&self, sql: &str, error: &Error) {
        let Identity { user_name, created_at, .. } = &self.identity;
        let handle = self.service.cluster.register_query(user_name, *created_at, sql);
        self.service.record_query(handle.finish(Err(error)));
    }
}

/// Returns the offset of the fourth word of the first statement that is neither a query nor about a relation. A password
/// follows at least a verb, the word `USER` and a name.
fn find_unknown_arguments(sql: &str) -> Option<usize> {
    const KNOWN_WORDS: [&str; 10] =
        ["select", "with", "values", "from", "insert", "copy", "explain", "table", "view", "replace"];
    let (mut word_count, mut is_known) = (0, false);
    for found in scan_tokens(sql) {
        match found.as_str() {
            ";" => (word_count, is_known) = (0, false),
            symbol if !is_word(symbol) => {}
            _ if word_count == 3 && !is_known => return Some(found.start()),
            word => {
                is_known |= KNOWN_WORDS.iter().any(|known_word| word.eq_ignore_ascii_case(known_word));
                word_count += 1;
            }
        }
    }
    None
}

/// Returns the offset of the token after the first three consecutive words that are not keywords of a query. They may be
/// the verb, the word `USER` and the name of a statement whose preceding semicolon is missing.
fn find_unseparated_statement(sql: &str) -> Option<usize> {
    const QUERY_KEYWORDS: [&str; 28] = [
        "and", "as", "between", "by", "case", "cross", "distinct", "else", "from", "full", "having", "in",
        "inner", "into", "is", "join", "left", "like", "limit", "not", "on", "or", "right", "select", "then",
        "union", "when", "where",
    ];
    let mut word_count = 0;
    for found in scan_tokens(sql) {
        let token = found.as_str();
        if word_count == 3 {
            return Some(found.start());
        }
        let is_keyword = QUERY_KEYWORDS.iter().any(|keyword| token.eq_ignore_ascii_case(keyword));
        word_count = if is_word(token) && !is_keyword { word_count + 1 } else { 0 };
    }
    None
}

/// Returns the words and symbols outside comments. Unlike the tokenizer, it accepts any text.
fn scan_tokens(sql: &str) -> impl Iterator<Item = Match<'_>> {
    static TOKEN_OR_COMMENT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?s)--[^\n]*|/\*.*?\*/|\w+|\S").expect("the pattern is valid"));
    TOKEN_OR_COMMENT
        .find_iter(sql)
        .filter(|found| found.len() == 1 || !found.as_str().starts_with(['-', '/']))
}

fn is_word(token: &str) -> bool {
    token.starts_with(|character: char| character.is_alphanumeric() || character == '_')
}

fn parse_statements(sql: &str) -> Result<Vec<Statement>> {
    let parse_statement = |mut tokens: Tokens| {
        check_budget();
        let command = parse_command(&mut tokens)?;
        tokens.expect_end()?;
        Ok(Statement { sql: tokens.get_sql().into(), command })
    };
    tokens::split_statements(&spelling::respell_text(sql)?)?.into_iter().map(parse_statement).collect()
}

pub(crate) fn parse_tree(sql: &str) -> Result<Box<ast::Query>> {
    if let Ok([PlannerStatement::Statement(statement)]) = <[_; 1]>::try_from(parse_sql(sql)?)
        && let ast::Statement::Query(tree) = *statement
    {
        return Ok(tree);
    }
    let words: Vec<_> = sql.split_whitespace().take(2).collect();
    bail!(Unsupported, "the statement \"{} ...\" is not supported", words.join(" "))
}

pub(crate) fn parse_query(sql: &str) -> Result<Query> {
    if let Some((_, rest)) =
        sql.split_once(char::is_whitespace).filter(|(word, _)| word.eq_ignore_ascii_case("table"))
    {
        check_table_command(rest)?;
        return parse_query(&format!("SELECT * FROM {rest}"));
    }
    let tree = parse_tree(sql)?;
    let parameter_count = count_parameters(&*tree);
    let has_repeated_parameter = parameter_count > 0 && has_repeated_parameter(&*tree);
    let parameterized_columns = match parameter_count {
        0 => ParameterizedColumns::default(),
        _ => ParameterizedColumns::analyze_query(tree),
    };
    Ok(Query { sql: sql.into(), parameter_count, has_repeated_parameter, parameterized_columns })
}

/// `sql` follows the word `TABLE`. In a `SELECT`, a further word such as `COMMIT` would be ignored as an alias.
fn check_table_command(sql: &str) -> Result<()> {
    const CLAUSES: [&str; 11] = [
        "(",
        "union",
        "intersect",
        "except",
        "order by",
        "limit",
        "offset",
        "fetch",
        "for",
        "version as of",
        "timestamp as of",
    ];
    for mut tokens in tokens::split_statements(sql)? {
        tokens.take_words("only");
        tokens.parse_qualified_name()?;
        if tokens.take_any(&CLAUSES).is_none() {
            tokens.expect_end()?;
        }
    }
    Ok(())
}

fn check_not_repeated<T>(option_name: &str, previous_value: Option<T>) -> Result<()> {
    match previous_value {
        Some(_) => bail!(Syntax, "option \"{option_name}\" is given more than once"),
        None => Ok(()),
    }
}

fn parse_command(tokens: &mut Tokens) -> Result<Command> {
    for parse in [
        control::parse_command,
        roles::parse_command,
        access::parse_command,
        definition::parse_command,
        tables::parse_command,
        insertion::parse_command,
        row_changes::parse_command,
        setting_calls::parse_command,
    ] {
        if let Some(command) = parse(tokens)? {
            return Ok(command);
        }
        tokens.rewind();
    }
    if tokens.take_words("copy") {
        copy::parse_copy(tokens)
    } else if tokens.take_words("explain") {
        parse_explain(tokens)
    } else {
        parse_query(tokens.take_rest()).map(Command::Query)
    }
}

fn parse_explain(tokens: &mut Tokens) -> Result<Command> {
    let mut is_analyzed = tokens.take_words("analyze") || tokens.take_words("analyse");
    tokens.take_words("verbose");
    if !["( select", "( with", "( ("].iter().any(|words| tokens.starts_with(words)) {
        for (name, value) in tokens.parse_list(Tokens::parse_option)? {
            match (name.as_str(), value.to_lowercase().as_str()) {
                ("analyze" | "analyse", value) => is_analyzed = parse_boolean(&name, value)?,
                // A plan always has all its details, and there are no buffers to count.
                ("verbose" | "buffers" | "costs" | "timing" | "summary", value) => {
                    _ = parse_boolean(&name, value)?
                }
                ("format", "text") => {}
                _ => bail!(Unsupported, "EXPLAIN option {name} {value} is not supported"),
            }
        }
    }
    Ok(Command::Explain { query: parse_query(tokens.take_rest())?, is_analyzed })
}
