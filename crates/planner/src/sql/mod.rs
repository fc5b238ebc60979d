//! SQL text to DataFusion's logical plan. Names are resolved here, by PostgreSQL's rules.

mod as_of;
mod changes;
mod clauses;
mod expression;
mod from;
mod grouping;
mod insertion;
mod key_forms;
mod key_identity;
mod limits;
mod macros;
mod name_bindings;
mod object_ids;
mod outputs;
mod parentheses;
mod query;
mod recursive_cte;
mod rewrite;
mod scope;
mod select;
mod set_functions;
mod spellings;
mod subqueries;
mod syntax;
mod table_modifiers;
mod targets;
mod unnest;
mod wildcards;
mod windows;

use std::sync::Arc;

use crate::error::convert_parser_error;
pub use changes::{
    ActionKind, Assignment, ChangeAction, ChangeClauses, ChangeTarget, MatchKind, is_change_projection,
};
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
pub use from::{RelationTargets, VERSION_SEPARATOR, remove_version};
pub use insertion::{InsertionTarget, has_set_call, lower_inserted_value};
pub use limits::{MAX_NESTING, MAX_SQL_BYTES, check_nesting, clone_unchecked_expr};
pub use macros::restore_earlier_calls;
pub use name_bindings::{BindingRecorder, CHANGED_CALL, NameBindings};
pub use object_ids::{CONVERSION_OPERAND, IdConversion, IdConversions, split_id_conversion};
pub use outputs::{DEFAULT_NAME, choose_name, derive_name, derive_type_name, name_item};
use plimsoll_protocol::{Result, bail};
pub use query::{CTE_MARK, VIEW_MARK};
pub use scope::{get_subquery, is_volatile, is_volatile_plan, list_references};
pub use set_functions::SERIES_NAME;
pub use syntax::{build_number, convert_to_flow, normalize_name, visit_own_exprs};
pub use table_modifiers::RESPELLED_LABEL;
use tokio::runtime::Handle;
pub use unnest::is_table_function;

use crate::projection::build_projection;
use crate::scalar::SqlDialect;
use crate::{PLANNING_STACK_BYTES, convert_error, run_planning_task};

/// The stack for parsing [`MAX_NESTING`] levels. Chains of operators need more, in proportion to their text.
const NESTING_STACK_BYTES: usize = 24 << 20;

/// Parses the statements in `sql`, refusing text past the limits on length and nesting.
pub fn parse_sql(sql: &str) -> Result<Vec<Statement>> {
    if sql.len() > MAX_SQL_BYTES {
        bail!(LimitExceeded, "the SQL text has {} bytes; the limit is {MAX_SQL_BYTES}", sql.len());
    }
    // Even dropping a tree that is too deep recurses.
    let required_bytes = NESTING_STACK_BYTES + sql.len() * (PLANNING_STACK_BYTES / MAX_SQL_BYTES);
    stacker::maybe_grow(required_bytes, PLANNING_STACK_BYTES, || {
        let tokens = parentheses::add_parentheses(clauses::mark_set_operations(convert_question_marks(
            limits::tokenize(sql)?,
        )));
        limits::check_nesting(&tokens)?;
        clauses::refuse_unparsed_clauses(&tokens)?;
        let tokens = as_of::mark_joins(expand_table_commands(tokens))?;
        let dialect = SqlDialect::new(sql);
        let mut parser =
            Parser::new(&dialect).with_recursion_limit(MAX_NESTING).with_tokens_with_locations(tokens);
        let mut statements = parser.parse_statements().map_err(|source| convert_parser_error(&source))?;
        statements.iter_mut().try_for_each(limits::check_statement)?;
        Ok(statements.into_iter().map(|statement| Statement::Statement(Box::new(statement))).collect())
    })
}

/// The tokenizer takes the first character of the operators `?`, `?|` and `?&` for a parameter.
fn convert_question_marks(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut converted: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for token in tokens {
        match (converted.last_mut().map(|last| &mut last.token), &token.token) {
            (Some(last @ Token::Question), Token::Pipe) => *last = Token::QuestionPipe,
            (Some(last @ Token::Question), Token::Ampersand) => *last = Token::QuestionAnd,
            (_, Token::Placeholder(text)) if text == "?" => {
                converted.push(TokenWithSpan::new(Token::Question, token.span))
            }
            _ => converted.push(token),
        }
    }
    converted
}

/// Turns each `TABLE` that starts a query into `SELECT * FROM`. `tokens` have no whitespace.
fn expand_table_commands(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{ALL, DISTINCT, EXCEPT, INTERSECT, SELECT, TABLE, UNION};
    let mut expanded: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // For each open parenthesis. After a SELECT, `) table` is a column's label and not the query of a WITH clause.
    let mut select_flags = vec![false];
    for token in tokens {
        match (&token.token, &mut select_flags[..]) {
            (Token::LParen, _) => select_flags.push(false),
            (Token::RParen, [_, _, ..]) => _ = select_flags.pop(),
            (Token::Word(word), [.., has_select]) => *has_select |= word.keyword == SELECT,
            _ => {}
        }
        let can_start_query = match expanded.last().map(|previous| &previous.token) {
            Some(Token::Word(word)) => matches!(word.keyword, UNION | INTERSECT | EXCEPT | ALL | DISTINCT),
            Some(Token::RParen) => select_flags.last() == Some(&false),
            previous => matches!(previous, None | Some(Token::LParen)),
        };
        if can_start_query && matches!(&token.token, Token::Word(word) if word.keyword == TABLE) {
            let words = [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")];
            expanded.extend(words.map(TokenWithSpan::wrap));
        } else {
            expanded.push(token);
        }
    }
    expanded
}

/// Resolves the names in `statement`, which is a query.
pub async fn create_logical_plan(
    state: &Arc<SessionState>,
    statement: Statement,
    insertion_target: Option<InsertionTarget>,
) -> Result<Arc<LogicalPlan>> {
    run_planning_task(state, move |state, runtime| {
        plan_statement(state, runtime, statement, insertion_target).map(Arc::new)
    })
    .await
}

fn plan_statement(
    state: &SessionState,
    runtime: &Handle,
    statement: Statement,
    insertion_target: Option<InsertionTarget>,
) -> Result<LogicalPlan> {
    let Statement::Statement(mut statement) = statement else {
        bail!(Internal, "{statement} is not a query")
    };
    let mut name_usage = crate::table::collect_name_usage(&statement);
    let mut planner = query::Planner::new(state, runtime);
    planner.record_changed_calls(&statement);
    rewrite::rewrite_statement(&mut statement)?;
    let ast::Statement::Query(query) = *statement else { bail!(Internal, "{statement} is not a query") };
    let query = match insertion_target {
        Some(target) => planner.plan_insertion(*query, target)?,
        None => planner.plan_query(*query)?,
    };
    let query::NamedPlan { plan, names, .. } = planner.convert_output_ids(query)?;
    name_usage.outer_names = planner.outer_names.take();
    name_usage.expanded_structs = planner.expanded_structs;
    crate::table::report_name_usage(&plan, &name_usage).map_err(convert_error)?;
    // Columns can have equal names only if their qualifiers differ.
    let columns =
        plan.schema().columns().into_iter().zip(names).enumerate().map(|(index, (column, name))| {
            Expr::Column(column).alias_qualified(Some(TableReference::bare(index.to_string())), name)
        });
    build_projection(columns.collect(), Arc::new(plan)).map_err(convert_error)
}
