//! sqlparser's PostgreSQL dialect, with the operators that it lacks or gives the wrong precedence.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword::{
    self, BETWEEN, BOTH, DISTINCT, FROM, IS, LEADING, NOT, SYMMETRIC, TRAILING, TRIM,
};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::syntax::{build_call, negate_if};

/// The parser backtracks, which takes exponential time on some nested input. The dialect therefore limits
/// its steps, and lacks `supports_named_fn_args_with_expr_name`, which parses each argument twice.
#[derive(Debug)]
pub struct SqlDialect {
    remaining_operand_count: Cell<usize>,
}

impl SqlDialect {
    pub fn new(sql: &str) -> Self {
        Self { remaining_operand_count: Cell::new(10_000 + 2 * sql.len()) }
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

    /// A sign after an operator belongs to the operand, as in `x<>-1`.
    fn is_custom_operator_part(&self, character: char) -> bool {
        !matches!(character, '+' | '-') && PostgreSqlDialect {}.is_custom_operator_part(character)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match parser.peek_token_ref().token {
            _ if is_next_isnull(parser) => Some(Ok(self.prec_value(Precedence::Is))),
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
        plimsoll_budget::check_budget();
        let Some(remaining_count) = self.remaining_operand_count.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.remaining_operand_count.set(remaining_count);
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
            let operand = parser.parse_subexpr(self.prec_value(precedence));
            return Some(operand.map(|operand| Expr::UnaryOp { op: operator, expr: Box::new(operand) }));
        }
        let get_keyword = |index| match &parser.peek_nth_token_ref(index).token {
            Token::Word(word) => Some(word.keyword),
            _ => None,
        };
        let name = match get_keyword(0)
            .filter(|&first| first == TRIM)
            .and_then(|_| get_keyword(2).zip(get_keyword(3)))?
        {
            (LEADING, FROM) => "ltrim",
            (TRAILING, FROM) => "rtrim",
            (BOTH, FROM) => "btrim",
            _ => return None,
        };
        (0..4).for_each(|_| parser.advance_token());
        let arguments = parser.parse_comma_separated(Parser::parse_expr);
        Some(
            arguments.and_then(|arguments| {
                parser.expect_token(&Token::RParen).map(|_| build_call(name, arguments))
            }),
        )
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        plimsoll_budget::check_budget();
        let clone_left = || Box::new(left.clone());
        if is_next_isnull(parser) {
            parser.advance_token();
            return Some(Ok(Expr::IsNull(clone_left())));
        }
        // sqlparser takes everything to the right as the operand, including AND and OR.
        if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            return Some(
                parser
                    .parse_subexpr(precedence)
                    .map(|right| Expr::IsDistinctFrom(clone_left(), Box::new(right))),
            );
        }
        if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            return Some(
                parser
                    .parse_subexpr(precedence)
                    .map(|right| Expr::IsNotDistinctFrom(clone_left(), Box::new(right))),
            );
        }
        let is_negated = parser.parse_keywords(&[NOT, BETWEEN, SYMMETRIC]);
        (is_negated || parser.parse_keywords(&[BETWEEN, SYMMETRIC])).then(|| {
            let first = parser.parse_subexpr(precedence)?;
            parser.expect_keyword_is(Keyword::AND)?;
            let arguments = [left.clone(), first, parser.parse_subexpr(precedence)?];
            Ok(negate_if(is_negated, build_call("between symmetric", arguments)))
        })
    }
}

fn is_next_isnull(parser: &Parser) -> bool {
    matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull"))
}
