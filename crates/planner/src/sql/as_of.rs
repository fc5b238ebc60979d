//! The syntax of ASOF joins, which the parser knows only in Snowflake's form.

use datafusion::sql::sqlparser::keywords::Keyword::{self, *};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use plimsoll_protocol::{Result, bail};

use crate::scalar::AS_OF_MARK;

fn get_keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { NoKeyword }
}

/// Turns each `ASOF [LEFT] JOIN relation ON` into a plain join whose condition starts with a call of [`AS_OF_MARK`].
/// `tokens` have no whitespace.
pub fn mark_joins(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut marked: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // The depths in parentheses of the ASOF joins whose ON is yet to come.
    let (mut pending_depths, mut depth) = (Vec::new(), 0);
    let mut tokens = tokens.into_iter();
    while let Some(token) = tokens.next() {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        let is_pending = pending_depths.last() == Some(&depth);
        let is_name = marked.last().is_some_and(|previous| {
            previous.token == Token::Period || matches!(get_keyword(previous), AS | FROM | JOIN)
        });
        match get_keyword(&token) {
            ASOF if !is_name => {
                let keyword_count = match Vec::from_iter(tokens.as_slice().iter().take(3).map(get_keyword))[..]
                {
                    [JOIN, ..] => 1,
                    [LEFT | INNER, JOIN, ..] => 2,
                    [LEFT, OUTER, JOIN] => 3,
                    [RIGHT | FULL | SEMI | ANTI, JOIN | OUTER, ..] => {
                        bail!(Unsupported, "ASOF JOIN is supported only as an INNER or LEFT join")
                    }
                    _ => {
                        marked.push(token);
                        continue;
                    }
                };
                marked.extend(tokens.by_ref().take(keyword_count));
                pending_depths.push(depth);
            }
            ON if is_pending => {
                pending_depths.pop();
                let mark = [
                    Token::make_word(AS_OF_MARK, Some('"')),
                    Token::LParen,
                    Token::RParen,
                    Token::make_keyword("AND"),
                ];
                marked.push(token);
                marked.extend(mark.map(TokenWithSpan::wrap));
            }
            USING | MATCH_CONDITION | JOIN if is_pending => break,
            _ => marked.push(token),
        }
    }
    if !pending_depths.is_empty() {
        bail!(Unsupported, "ASOF JOIN is supported only with ON directly after its relation");
    }
    Ok(marked)
}
