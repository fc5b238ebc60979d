//! `UPDATE`, `DELETE` and `MERGE`. Their expressions and sources become one query, which the planner takes apart again.

use datafusion::sql::sqlparser::ast::SetExpr;
use plimsoll_planner::{ActionKind, Assignment, ChangeAction, ChangeClauses, MatchKind};
use plimsoll_protocol::{Result, bail};

use super::tokens::Tokens;
use super::{parse_query, parse_tree};
use crate::command::{Command, RowChange, TargetName};

/// The reserved words that end a clause.
const CLAUSE_ENDS: [&str; 7] = [",", "on", "from", "where", "returning", "when", "then"];
const EXPRESSION_ENDS: &[&str] = &CLAUSE_ENDS;
const LIST_ENDS: &[&str] = CLAUSE_ENDS.split_at(2).1;

#[derive(Default)]
struct ChangeParser<'a> {
    source: Option<&'a str>,
    condition: Option<&'a str>,
    actions: Vec<ChangeAction>,
    action_conditions: Vec<&'a str>,
    values: Vec<&'a str>,
}

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let verbs = ["update", "delete from", "merge into", "select", "values", "table", "insert into"];
    let with_clause = if tokens.starts_with("with") { tokens.take_until(&verbs) } else { "" };
    let Some(verb) = tokens.take_any(&verbs[..3]) else { return Ok(None) };
    tokens.take_words("only");
    let target = TargetName { table: tokens.parse_relation_name()?, column_names: Vec::new() };
    tokens.take_words("*");
    let has_alias = tokens.take_words("as")
        || !tokens.is_at_end()
            && !["set", "using", "where", "returning"].iter().any(|word| tokens.starts_with(word));
    let alias = has_alias.then(|| tokens.parse_identifier()).transpose()?;
    let (mut parser, is_merge) = (ChangeParser::default(), verb == "merge into");
    match verb {
        "update" => {
            let kind = parser.parse_assignments(tokens)?;
            parser.parse_selection(tokens, "from", kind)?
        }
        "delete from" => parser.parse_selection(tokens, "using", ActionKind::Delete)?,
        _ => parser.parse_merge(tokens)?,
    }
    if tokens.starts_with("returning distinct") || tokens.starts_with("returning all") {
        return Err(tokens.build_error("RETURNING and an expression"));
    }
    let returning = tokens.take_words("returning").then(|| tokens.take_clause(LIST_ENDS)).transpose()?;
    let sql = format!("{with_clause} {}", parser.format_query(returning));
    check_no_other_clause(&sql)?;
    let mut query = parse_query(&sql)?;
    // The result has only the last columns of the query.
    query.parameterized_columns.include_all_if_any();
    Ok(Some(Command::ChangeRows(Box::new(RowChange {
        target,
        alias,
        query,
        clauses: ChangeClauses { is_merge, has_source: parser.source.is_some(), actions: parser.actions },
        has_returning_clause: returning.is_some(),
    }))))
}

/// Fails if the statement's source or its `RETURNING` list has continued the query `sql` with a further clause.
fn check_no_other_clause(sql: &str) -> Result<()> {
    let mut tree = parse_tree(sql)?;
    tree.with = None;
    if let SetExpr::Select(select) = &mut *tree.body {
        (select.projection, select.from, select.selection) = Default::default();
    }
    match tree.to_string().trim_end() {
        "SELECT" => Ok(()),
        _ => bail!(
            Syntax,
            "UPDATE, DELETE and MERGE cannot have a further clause of a query, such as ORDER BY or LIMIT"
        ),
    }
}

fn take_value<'a>(tokens: &mut Tokens<'a>) -> Result<&'a str> {
    if ["select", "with", "table", "values ("].iter().any(|words| tokens.starts_with(words)) {
        return Err(tokens.build_error("an expression"));
    }
    tokens.take_clause(EXPRESSION_ENDS)
}

fn parse_column_name(tokens: &mut Tokens) -> Result<String> {
    let name = tokens.parse_identifier()?;
    match tokens.take_any(&[".", "["]) {
        Some(".") => {
            bail!(UndefinedColumn, "the name of an assigned column cannot have the qualifier \"{name}\"")
        }
        Some(_) => bail!(Unsupported, "assigning to an element of column \"{name}\" is not supported"),
        None => Ok(name),
    }
}

impl<'a> ChangeParser<'a> {
    fn format_query(&self, returning: Option<&str>) -> String {
        let expressions = self.action_conditions.iter().chain(&self.values).map(|sql| format!("({sql})"));
        // The planner skips the first item, without which the list could be empty.
        let items = ["NULL".into()].into_iter().chain(expressions).chain(returning.map(String::from));
        format!(
            "SELECT {}{}{}",
            Vec::from_iter(items).join(", "),
            self.source.map(|sql| format!(" FROM {sql}")).unwrap_or_default(),
            self.condition.map(|sql| format!(" WHERE ({sql})")).unwrap_or_default()
        )
    }

    /// Parses the source and the `WHERE` of an `UPDATE` or a `DELETE`.
    fn parse_selection(
        &mut self,
        tokens: &mut Tokens<'a>,
        source_keyword: &str,
        kind: ActionKind,
    ) -> Result<()> {
        self.actions.push(ChangeAction { match_kind: MatchKind::Matched, has_condition: false, kind });
        self.source = tokens.take_words(source_keyword).then(|| tokens.take_clause(LIST_ENDS)).transpose()?;
        if tokens.starts_with("where current of") {
            bail!(Unsupported, "WHERE CURRENT OF is not supported");
        }
        self.condition = tokens.take_words("where").then(|| take_value(tokens)).transpose()?;
        Ok(())
    }

    fn parse_assignments(&mut self, tokens: &mut Tokens<'a>) -> Result<ActionKind> {
        tokens.expect_words("set")?;
        let mut assignments = Vec::new();
        while assignments.is_empty() || tokens.take_words(",") {
            let names = tokens.parse_list(parse_column_name)?;
            if names.is_empty() {
                assignments.push(Assignment::Value(parse_column_name(tokens)?));
                tokens.expect_words("=")?;
                self.values.push(take_value(tokens)?);
                continue;
            }
            tokens.expect_words("=")?;
            if ["( select", "( with", "( values (", "( table"].iter().any(|words| tokens.starts_with(words)) {
                assignments.push(Assignment::Subquery(names));
                self.values.push(take_value(tokens)?);
                continue;
            }
            tokens.take_words("row");
            let values = tokens.parse_list(take_value)?;
            if values.len() != names.len() {
                bail!(Syntax, "SET has {} values for {} columns", values.len(), names.len());
            }
            assignments.extend(names.into_iter().map(Assignment::Value));
            self.values.extend(values);
        }
        Ok(ActionKind::Update(assignments))
    }

    fn parse_merge(&mut self, tokens: &mut Tokens<'a>) -> Result<()> {
        tokens.expect_words("using")?;
        let text = tokens.get_rest();
        tokens.take_clause(EXPRESSION_ENDS)?;
        // Each ON but the last belongs to a join in the source.
        while self.source.is_none() || tokens.starts_with("on") {
            self.source = Some(&text[..text.len() - tokens.get_rest().len()]);
            tokens.expect_words("on")?;
            self.condition = Some(take_value(tokens)?);
        }
        while self.actions.is_empty() || tokens.starts_with("when") {
            self.parse_merge_action(tokens)?;
        }
        Ok(())
    }

    fn parse_merge_action(&mut self, tokens: &mut Tokens<'a>) -> Result<()> {
        tokens.expect_words("when")?;
        let match_kind = match tokens.take_any(&[
            "matched",
            "not matched by source",
            "not matched by target",
            "not matched",
        ]) {
            Some("matched") => MatchKind::Matched,
            Some("not matched by source") => MatchKind::NotMatchedBySource,
            Some(_) => MatchKind::NotMatchedByTarget,
            None => return Err(tokens.build_error("MATCHED or NOT MATCHED")),
        };
        if self.actions.iter().any(|action| action.match_kind == match_kind && !action.has_condition) {
            bail!(Syntax, "a WHEN clause is unreachable after one of its kind that has no condition");
        }
        let has_condition = tokens.take_words("and");
        self.action_conditions.extend(has_condition.then(|| take_value(tokens)).transpose()?);
        tokens.expect_words("then")?;
        let kind = match match_kind {
            _ if tokens.take_words("do nothing") => ActionKind::DoNothing,
            MatchKind::NotMatchedByTarget => self.parse_insertion(tokens)?,
            _ if tokens.take_words("delete") => ActionKind::Delete,
            _ => tokens.expect_words("update").and_then(|()| self.parse_assignments(tokens))?,
        };
        self.actions.push(ChangeAction { match_kind, has_condition, kind });
        Ok(())
    }

    fn parse_insertion(&mut self, tokens: &mut Tokens<'a>) -> Result<ActionKind> {
        if tokens.take_words("insert default values") {
            return Ok(ActionKind::Insert { column_names: Vec::new(), value_count: 0 });
        }
        tokens.expect_words("insert")?;
        let column_names = tokens.parse_list(parse_column_name)?;
        tokens.expect_words("values")?;
        let values = tokens.parse_list(take_value)?;
        if values.is_empty() {
            return Err(tokens.build_error("a list of values"));
        }
        self.values.extend(&values);
        Ok(ActionKind::Insert { column_names, value_count: values.len() })
    }
}
