//! sqlparser's PostgreSQL dialect, with the operators that it lacks or gives the wrong precedence.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, TypedString, UnaryOperator,
};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword::{
    self, ARRAY, BETWEEN, BOTH, DISTINCT, ESCAPE, EXISTS, FROM, IN, INTERVAL, IS, LEADING, NOT, SYMMETRIC,
    TRAILING, TRIM, VALUES,
};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::syntax::{build_call, negate_if};
use crate::sql::{MAX_NESTING, clone_unchecked_expr};

/// The operator between a pattern and its escape character, if that is not a literal.
pub(super) const ESCAPE_OPERATOR: &str = "ESCAPE";

/// The function that stands for `(record).*`.
pub const ALL_FIELDS: &str = ".*";

/// The parser backtracks, which takes exponential time on some nested input. The dialect therefore limits
/// its steps, and lacks `supports_named_fn_args_with_expr_name`, which parses each argument twice.
#[derive(Debug)]
pub struct SqlDialect {
    remaining_operand_count: Cell<usize>,
    /// The parser does not count an operand directly inside another, as in `INTERVAL INTERVAL ...`.
    operand_depth: Cell<usize>,
    /// Whether the next call of `parse_prefix` comes from `parse_operand`, which needs the parser's own rules.
    is_delegating: Cell<bool>,
    has_table_version: bool,
}

fn has_table_version(sql: &str) -> bool {
    let words = sql.split_ascii_whitespace();
    words
        .clone()
        .zip(words.skip(1))
        .any(|(first, second)| first.eq_ignore_ascii_case("AS") && second.eq_ignore_ascii_case("OF"))
}

impl SqlDialect {
    pub fn new(sql: &str) -> Self {
        Self {
            remaining_operand_count: Cell::new(10_000 + 2 * sql.len()),
            operand_depth: Cell::new(0),
            is_delegating: Cell::new(false),
            has_table_version: has_table_version(sql),
        }
    }

    fn parse_operand(&self, parser: &mut Parser) -> Result<Expr, ParserError> {
        // A sign binds more tightly than `^`, and any other prefix operator less tightly than `+`.
        let prefix = match parser.peek_token_ref().token {
            Token::Minus => Some((UnaryOperator::Minus, Precedence::AtTz)),
            Token::Tilde => Some((UnaryOperator::BitwiseNot, Precedence::PgOther)),
            Token::AtSign => Some((UnaryOperator::PGAbs, Precedence::PgOther)),
            Token::PGSquareRoot => Some((UnaryOperator::PGSquareRoot, Precedence::PgOther)),
            Token::PGCubeRoot => Some((UnaryOperator::PGCubeRoot, Precedence::PgOther)),
            _ => None,
        };
        if let Some((operator, precedence)) = prefix {
            parser.advance_token();
            let operand = parser.parse_subexpr(self.prec_value(precedence))?;
            return Ok(Expr::UnaryOp { op: operator, expr: Box::new(operand) });
        }
        match [0, 1, 2, 3].map(|index| peek_keyword(parser, index)) {
            // sqlparser binds this NOT more tightly than IS and `=`.
            [NOT, EXISTS, ..] => {
                parser.advance_token();
                return Ok(match parser.parse_subexpr(self.prec_value(Precedence::UnaryNot))? {
                    Expr::Exists { subquery, negated } => Expr::Exists { subquery, negated: !negated },
                    operand => negate_if(true, operand),
                });
            }
            // sqlparser refuses `trim(LEADING FROM text)`, and drops the side in `trim(LEADING text, characters)`.
            [TRIM, _, side @ (LEADING | TRAILING | BOTH | FROM), _]
                if parser.peek_nth_token_ref(1).token == Token::LParen =>
            {
                (0..2 + usize::from(side != FROM)).for_each(|_| parser.advance_token());
                let starts_with_from = parser.parse_keyword(FROM);
                let mut arguments = parser.parse_comma_separated(Parser::parse_expr)?;
                if !starts_with_from && arguments.len() == 1 && parser.parse_keyword(FROM) {
                    arguments.insert(0, parser.parse_expr()?);
                }
                parser.expect_token(&Token::RParen)?;
                let name = match side {
                    LEADING => "ltrim",
                    TRAILING => "rtrim",
                    _ => "btrim",
                };
                return Ok(build_call(name, arguments));
            }
            // sqlparser drops the precision in `INTERVAL(0) '1.6 s'`.
            [INTERVAL, ..]
                if matches!(
                    [1, 2, 3].map(|index| &parser.peek_nth_token_ref(index).token),
                    [Token::LParen, Token::Number(..), Token::RParen]
                ) && !matches!(parser.peek_nth_token_ref(4).token, Token::Word(_)) =>
            {
                let (data_type, value) = (parser.parse_data_type()?, parser.parse_value()?);
                return Ok(Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false }));
            }
            // sqlparser would take whatever follows a column of one of these names for its operand.
            [INTERVAL, ..]
                if matches!(
                    parser.peek_nth_token_ref(1).token,
                    Token::Word(_) | Token::Plus | Token::Minus
                ) =>
            {
                return parser.parse_identifier().map(Expr::Identifier);
            }
            // sqlparser has such literals only for the types whose names are its keywords.
            _ if let [Token::Word(word), Token::SingleQuotedString(_)] =
                [0, 1].map(|index| &parser.peek_nth_token_ref(index).token)
                && ["bpchar", "name", "oid", "regnamespace", "regtype"]
                    .iter()
                    .any(|name| word.value.eq_ignore_ascii_case(name)) =>
            {
                let (data_type, expr) =
                    (parser.parse_data_type()?, Expr::Value(parser.parse_value()?).into());
                return Ok(Expr::Cast { kind: CastKind::Cast, expr, data_type, array: false, format: None });
            }
            // sqlparser knows a subquery only by SELECT or WITH.
            [VALUES, ..]
                if parser.get_current_token().token == Token::LParen
                    && parser.peek_nth_token_ref(1).token == Token::LParen =>
            {
                return parser.parse_query().map(Expr::Subquery);
            }
            [EXISTS | TRIM, ..] if parser.peek_nth_token_ref(1).token != Token::LParen => {
                return parser.parse_identifier().map(Expr::Identifier);
            }
            _ => {}
        }
        self.is_delegating.set(true);
        let mut operand = parser.parse_prefix()?;
        if let Expr::Cast { data_type, array: is_array @ true, .. } = &mut operand {
            (*data_type, *is_array) = (build_array_type(data_type.clone()), false);
        }
        let is_expanded =
            matches!(operand, Expr::Nested(_)) && parser.consume_tokens(&[Token::Period, Token::Mul]);
        Ok(if is_expanded { build_call(ALL_FIELDS, [operand]) } else { operand })
    }

    /// Returns `None` if the parser's own rules apply to the operator after `left`.
    fn parse_operator(parser: &mut Parser, left: &Expr, precedence: u8) -> Result<Option<Expr>, ParserError> {
        let clone_left = || clone_unchecked_expr(left).map(Box::new);
        let parse_right = |parser: &mut Parser| parser.parse_subexpr(precedence).map(Box::new);
        let negated = peek_keyword(parser, 0) == NOT;
        let start = usize::from(negated);
        let is_parenthesis = |index| parser.peek_nth_token_ref(index).token == Token::LParen;
        let expr =
            if peek_keyword(parser, start) == IN && is_parenthesis(start + 1) && is_parenthesis(start + 2) {
                (0..start + 2).for_each(|_| parser.advance_token());
                parse_in_operand(parser, clone_left()?, negated)?
            } else if matches!(left, Expr::Cast { kind: CastKind::DoubleColon, .. })
                && peek_keyword(parser, 0) == ARRAY
            {
                let mut cast = *clone_left()?;
                if let Expr::Cast { data_type, .. } = &mut cast {
                    *data_type = parse_array_keyword(parser, data_type.clone())?;
                }
                cast
            } else if peek_keyword(parser, 0) == ARRAY {
                return parser.expected("a type before ARRAY", parser.peek_token());
            } else if is_next_isnull(parser) {
                parser.advance_token();
                Expr::IsNull(clone_left()?)
            } else if parser.parse_keyword(Keyword::COLLATE) {
                // sqlparser takes COLLATE only directly after an operand, and not after its cast.
                Expr::Collate { expr: clone_left()?, collation: parser.parse_object_name(false)? }
            } else if is_next_escape_expression(parser) {
                parser.advance_token();
                let op = BinaryOperator::Custom(ESCAPE_OPERATOR.into());
                Expr::BinaryOp { left: clone_left()?, op, right: parse_right(parser)? }
            } else if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
                // sqlparser takes everything to the right as the operand, including AND and OR.
                Expr::IsDistinctFrom(clone_left()?, parse_right(parser)?)
            } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
                Expr::IsNotDistinctFrom(clone_left()?, parse_right(parser)?)
            } else if parser.parse_keywords(&[NOT, BETWEEN, SYMMETRIC][1 - start..]) {
                let first = parse_right(parser)?;
                parser.expect_keyword_is(Keyword::AND)?;
                negate_if(
                    negated,
                    build_call("between symmetric", [*clone_left()?, *first, *parse_right(parser)?]),
                )
            } else {
                return Ok(None);
            };
        Ok(Some(expr))
    }
}

macro_rules! delegate_methods {
    ($($name:ident($($argument:ident: $argument_type:ty)?) -> $result:ty,)*) => {$(
        fn $name(&self $(, $argument: $argument_type)?) -> $result {
            PostgreSqlDialect {}.$name($($argument)?)
        }
    )*};
}

impl Dialect for SqlDialect {
    delegate_methods! {
        dialect() -> TypeId,
        identifier_quote_style(identifier: &str) -> Option<char>,
        is_delimited_identifier_start(character: char) -> bool,
        is_identifier_start(character: char) -> bool,
        is_identifier_part(character: char) -> bool,
        is_reserved_for_identifier(keyword: Keyword) -> bool,
        prec_value(precedence: Precedence) -> u8,
        allow_extract_custom() -> bool,
        allow_extract_single_quotes() -> bool,
        supports_array_typedef_with_brackets() -> bool,
        supports_bitwise_shift_operators() -> bool,
        supports_comma_separated_trim() -> bool,
        supports_empty_projections() -> bool,
        supports_explain_with_utility_options() -> bool,
        supports_filter_during_aggregation() -> bool,
        supports_group_by_expr() -> bool,
        supports_interval_options() -> bool,

        supports_nested_comments() -> bool,
        supports_notnull_operator() -> bool,
        supports_numeric_literal_underscores() -> bool,
        supports_select_wildcard_with_alias() -> bool,
        supports_string_escape_constant() -> bool,
        supports_unicode_string_literal() -> bool,
    }

    /// With this, sqlparser reserves the table aliases `at`, `before` and `changes`.
    fn supports_table_versioning(&self) -> bool {
        self.has_table_version
    }

    fn supports_named_fn_args_with_assignment_operator(&self) -> bool {
        true
    }

    fn supports_window_function_null_treatment_arg(&self) -> bool {
        true
    }

    fn supports_select_wildcard_exclude(&self) -> bool {
        true
    }

    fn supports_select_wildcard_replace(&self) -> bool {
        true
    }

    fn supports_select_wildcard_rename(&self) -> bool {
        true
    }

    /// A sign after an operator belongs to the operand, as in `x<>-1`, and a slash to a comment.
    fn is_custom_operator_part(&self, character: char) -> bool {
        !matches!(character, '+' | '-' | '/') && PostgreSqlDialect {}.is_custom_operator_part(character)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        use Keyword::*;
        match keyword {
            // sqlparser reserves these words for clauses of other dialects.
            FORMAT | OPEN | OUTPUT | SAMPLE | SET | SETTINGS | START | VIEW => true,
            CLUSTER | DISTRIBUTE | SORT => peek_keyword(parser, 0) != BY,
            PARTITION => parser.peek_token_ref().token != Token::LParen,
            // PostgreSQL reserves these, and as aliases they would hide a modifier, as in `t ANY JOIN u`.
            ALL | AND | ANY | ASC | BOTH | CASE | COLLATE | DESC | DISTINCT | ELSE | FALSE | IN | INTO
            | IS | NOT | NULL | ONLY | OR | SOME | THEN | TO | TRUE | UNIQUE | WHEN => false,
            _ => PostgreSqlDialect {}.is_table_alias(keyword, parser),
        }
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match parser.peek_token_ref().token {
            _ if is_next_isnull(parser) => Some(Ok(self.prec_value(Precedence::Is))),
            _ if peek_keyword(parser, 0) == ARRAY => Some(Ok(self.prec_value(Precedence::DoubleColon))),
            _ if is_next_escape_expression(parser) => Some(Ok(self.prec_value(Precedence::Like) + 1)),
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk => Some(Ok(self.prec_value(Precedence::PgOther))),
            Token::Word(ref word) if word.keyword == Keyword::OPERATOR => {
                Some(Ok(self.prec_value(Precedence::PgOther)))
            }
            _ => PostgreSqlDialect {}.get_next_precedence(parser),
        }
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if self.is_delegating.take() {
            return None;
        }
        plimsoll_budget::check_budget();
        let Some(remaining_count) = self.remaining_operand_count.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.remaining_operand_count.set(remaining_count);
        let depth = self.operand_depth.get();
        if depth == MAX_NESTING {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        self.operand_depth.set(depth + 1);
        let operand = self.parse_operand(parser);
        self.operand_depth.set(depth);
        Some(operand)
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        plimsoll_budget::check_budget();
        Self::parse_operator(parser, left, precedence).transpose()
    }
}

fn build_array_type(element_type: DataType) -> DataType {
    DataType::Array(ArrayElemTypeDef::SquareBracket(Box::new(element_type), None))
}

/// Returns an array of `data_type` if `ARRAY` or `ARRAY[n]` follows, and otherwise `data_type`.
pub fn parse_array_keyword(parser: &mut Parser, data_type: DataType) -> Result<DataType, ParserError> {
    if !parser.parse_keyword(ARRAY) {
        return Ok(data_type);
    }
    // As in PostgreSQL, the size does not constrain the values.
    if parser.consume_token(&Token::LBracket) {
        parser.parse_literal_uint()?;
        parser.expect_token(&Token::RBracket)?;
    }
    Ok(build_array_type(data_type))
}

/// Parses what follows `IN (`. sqlparser takes a list that starts with a subquery for that subquery.
fn parse_in_operand(parser: &mut Parser, expr: Box<Expr>, negated: bool) -> Result<Expr, ParserError> {
    let parse_subquery = |parser: &mut Parser| {
        let subquery = parser.parse_query()?;
        parser.expect_token(&Token::RParen).map(|_| subquery)
    };
    if let Some(subquery) = parser.maybe_parse(parse_subquery)? {
        return Ok(Expr::InSubquery { expr, subquery, negated });
    }
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen).map(|_| Expr::InList { expr, list, negated })
}

fn peek_keyword(parser: &Parser, index: usize) -> Keyword {
    match &parser.peek_nth_token_ref(index).token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

/// sqlparser's own ESCAPE has no expression. It would bind no parameter, and apply a cast to the whole predicate.
fn is_next_escape_expression(parser: &Parser) -> bool {
    peek_keyword(parser, 0) == ESCAPE
        && matches!(
            [1, 2].map(|index| &parser.peek_nth_token_ref(index).token),
            [Token::Placeholder(_), _] | [_, Token::DoubleColon | Token::StringConcat]
        )
}

fn is_next_isnull(parser: &Parser) -> bool {
    matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull"))
}
