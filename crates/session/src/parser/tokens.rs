//! A cursor over the tokens of one statement, which can also return the source text of any range of them.

use std::ops::Range;

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace};
use plimsoll_planner::{MAX_SQL_BYTES, SqlDialect, check_nesting, convert_tokenizer_error};
use plimsoll_protocol::{Error, Result, bail, error};

use crate::namespace::RelationName;

/// Bounds the depth of a chain of operators.
const MAX_EXPRESSION_TOKEN_COUNT: usize = 400;

pub struct Tokens<'a> {
    source: &'a str,
    /// The bytes of `source` between the statement's semicolons.
    extent: Range<usize>,
    /// Each token, other than whitespace and comments, with its bytes in `source`. Never empty.
    tokens: Vec<(Token, Range<usize>)>,
    index: usize,
}

/// Returns the tokens that the planner would read, each with its bytes in `source`.
pub fn tokenize(source: &str) -> Result<impl Iterator<Item = (Token, Range<usize>)>> {
    if source.len() > MAX_SQL_BYTES {
        bail!(LimitExceeded, "the SQL text has {} bytes; the limit is {MAX_SQL_BYTES}", source.len());
    }
    let tokens = Tokenizer::new(&SqlDialect::new(source), source).tokenize_with_location();
    let tokens = tokens.map_err(|error| convert_tokenizer_error(source, &error))?;
    let (mut location, mut characters) = (Location::new(1, 1), source.chars());
    let mut advance_to = move |target: Location| {
        while location < target
            && let Some(character) = characters.next()
        {
            location = match character {
                '\n' => Location::new(location.line + 1, 1),
                _ => Location::new(location.line, location.column + 1),
            };
        }
        source.len() - characters.as_str().len()
    };
    Ok(tokens
        .into_iter()
        .map(move |token| (token.token, advance_to(token.span.start)..advance_to(token.span.end))))
}

/// Returns the statements of `source` that are not empty.
pub fn split_statements(source: &str) -> Result<Vec<Tokens<'_>>> {
    let (mut statements, mut current, mut start) = (Vec::new(), Vec::new(), 0);
    for (token, bytes) in tokenize(source)? {
        match token {
            Token::Whitespace(_) => {}
            Token::SemiColon => {
                statements.push((std::mem::take(&mut current), start..bytes.start));
                start = bytes.end;
            }
            other => current.push((other, bytes)),
        }
    }
    let statements = statements
        .into_iter()
        .chain([(current, start..source.len())])
        .filter(|(tokens, _)| !tokens.is_empty());
    Ok(statements.map(|(tokens, extent)| Tokens { source, extent, tokens, index: 0 }).collect())
}

impl<'a> Tokens<'a> {
    /// Includes the comments before and after the statement, by which tools label it.
    pub fn get_sql(&self) -> &'a str {
        self.source[self.extent.clone()].trim()
    }

    pub fn rewind(&mut self) {
        self.index = 0;
    }

    /// Consumes nothing if `parse` returns `None`.
    pub fn try_parse<T>(&mut self, parse: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let start = self.index;
        parse(self).or_else(|| {
            self.index = start;
            None
        })
    }

    pub fn get_rest(&self) -> &'a str {
        self.get_text(self.index..self.tokens.len())
    }

    pub fn is_at_end(&self) -> bool {
        self.index == self.tokens.len()
    }

    /// `words` are keywords or punctuation, separated by spaces.
    pub fn starts_with(&self, words: &str) -> bool {
        self.has_words_at(self.index, words)
    }

    /// Returns whether `words` are among the remaining tokens.
    pub fn contains_words(&self, words: &str) -> bool {
        (self.index..self.tokens.len()).any(|index| self.has_words_at(index, words))
    }

    fn has_words_at(&self, index: usize, words: &str) -> bool {
        let mut texts = self.tokens[index..].iter().map(|(_, bytes)| &self.source[bytes.clone()]);
        words.split(' ').all(|word| texts.next().is_some_and(|text| text.eq_ignore_ascii_case(word)))
    }

    /// Consumes `words` if all of them are next.
    pub fn take_words(&mut self, words: &str) -> bool {
        let is_match = self.starts_with(words);
        self.index += if is_match { words.split(' ').count() } else { 0 };
        is_match
    }

    /// Consumes the first of `alternatives` that is next.
    pub fn take_any<'w>(&mut self, alternatives: &[&'w str]) -> Option<&'w str> {
        alternatives.iter().copied().find(|words| self.take_words(words))
    }

    /// Removes `words` if they end the statement.
    pub fn remove_suffix(&mut self, words: &str) -> bool {
        let start = self.tokens.len().saturating_sub(words.split(' ').count());
        let is_match = start > self.index && self.has_words_at(start, words);
        self.tokens.truncate(if is_match { start } else { self.tokens.len() });
        is_match
    }

    pub fn expect_words(&mut self, words: &str) -> Result<()> {
        if self.take_words(words) { Ok(()) } else { Err(self.build_error(&words.to_uppercase())) }
    }

    pub fn expect_end(&self) -> Result<()> {
        if self.is_at_end() { Ok(()) } else { Err(self.build_error("the end of the statement")) }
    }

    #[must_use]
    pub fn take_rest(&mut self) -> &'a str {
        self.take_until(&[])
    }

    /// Consumes the text before the first of `terminators` that is outside parentheses and brackets.
    #[must_use]
    pub fn take_until(&mut self, terminators: &[&str]) -> &'a str {
        let (start, mut depth) = (self.index, 0);
        while let Some((token, _)) = self.tokens.get(self.index)
            && (depth > 0 || !terminators.iter().any(|words| self.starts_with(words)))
        {
            depth += i32::from(matches!(token, Token::LParen | Token::LBracket));
            depth -= i32::from(matches!(token, Token::RParen | Token::RBracket));
            self.index += 1;
        }
        self.get_text(start..self.index)
    }

    /// Like [`Self::take_until`], but also ends at a closing parenthesis, and fails if the text is empty. It skips the words in
    /// `CASE ... END`, and those that follow a dot, `AS` or `DISTINCT`.
    pub fn take_clause(&mut self, terminators: &[&str]) -> Result<&'a str> {
        let (start, mut depth, mut case_depth) = (self.index, 0, 0);
        while let Some((token, _)) = self.tokens.get(self.index) {
            depth += i32::from(matches!(token, Token::LParen | Token::LBracket));
            depth -= i32::from(matches!(token, Token::RParen | Token::RBracket));
            let is_keyword = depth == 0
                && ![".", "as", "distinct"].iter().any(|word| self.has_words_at(self.index - 1, word));
            if depth < 0
                || is_keyword && case_depth <= 0 && terminators.iter().any(|word| self.starts_with(word))
            {
                break;
            }
            case_depth += i32::from(is_keyword && self.starts_with("case"));
            case_depth -= i32::from(is_keyword && self.starts_with("end"));
            self.index += 1;
        }
        if self.index == start {
            Err(self.build_error("an expression"))
        } else {
            Ok(self.get_text(start..self.index))
        }
    }

    /// Consumes the longest text that is an expression, within one entry of a list.
    pub fn take_expression(&mut self) -> Result<&'a str> {
        let start = self.index;
        let dialect = SqlDialect::new(self.take_until(&[",", ")"]));
        let tokens = self.tokens[start..self.index].iter().map(|(token, _)| token.clone());
        check_nesting(&Vec::from_iter(tokens.clone().map(TokenWithSpan::wrap)))?;
        if tokens.len() > MAX_EXPRESSION_TOKEN_COUNT {
            bail!(
                StatementTooComplex,
                "an expression in a definition has more than {MAX_EXPRESSION_TOKEN_COUNT} tokens"
            );
        }
        // The parser would take `x NOT NULL` for `x IS NOT NULL`.
        let is_constraint =
            |&index: &usize| self.has_words_at(index, "not null") && !self.has_words_at(index - 1, "is");
        let length = (start..self.index).find(is_constraint).unwrap_or(self.index) - start;
        let mut tokens = Vec::from_iter(tokens.take(length));
        // The tokenizer takes the `?` of jsonb's operators for a parameter. Only the expression's end matters here.
        for index in 0..length {
            if matches!(&tokens[index], Token::Placeholder(text) if text == "?") {
                tokens[index] = Token::Question;
                if let Some(next @ (Token::Pipe | Token::Ampersand)) = tokens.get_mut(index + 1) {
                    *next = Token::Whitespace(Whitespace::Space);
                }
            }
        }
        let mut parser = Parser::new(&dialect).with_tokens(tokens);
        parser.parse_expr().map_err(|source| error!(Syntax, "syntax error: {source}"))?;
        self.index = start + parser.index().min(length);
        Ok(self.get_text(start..self.index))
    }

    /// Returns the `n` of `$n`.
    pub fn parse_parameter(&mut self) -> Result<u16> {
        self.parse_token("a parameter", |token| match token {
            Token::Placeholder(name) => name.strip_prefix('$')?.parse().ok().filter(|&number| number > 0),
            _ => None,
        })
    }

    pub fn peek_token(&self) -> Option<&Token> {
        self.tokens.get(self.index).map(|(token, _)| token)
    }

    pub fn parse_identifier(&mut self) -> Result<String> {
        self.parse_token("a name", |token| match token {
            Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
            Token::Word(word) => Some(word.value.clone()).filter(|name| !name.is_empty()),
            _ => None,
        })
    }

    pub fn parse_qualified_name(&mut self) -> Result<Vec<String>> {
        self.parse_separated(".", Self::parse_identifier)
    }

    pub fn parse_relation_name(&mut self) -> Result<RelationName> {
        RelationName::from_parts(self.parse_qualified_name()?)
    }

    /// Returns a column's name and the text of its type, which may be empty.
    pub fn parse_column(&mut self) -> Result<(String, String)> {
        Ok((self.parse_identifier()?, self.take_until(&[",", ")"]).into()))
    }

    pub fn parse_string(&mut self) -> Result<String> {
        self.parse_token("a string", |token| match token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text.clone()),
            Token::DollarQuotedString(text) => Some(text.value.clone()),
            _ => None,
        })
    }

    pub fn parse_number(&mut self) -> Result<String> {
        let sign = self.take_any(&["-", "+"]).unwrap_or_default();
        self.parse_token("a number", |token| match token {
            Token::Number(digits, _) => Some(format!("{sign}{digits}")),
            _ => None,
        })
    }

    pub fn parse_value(&mut self) -> Result<String> {
        let value = self.parse_string().or_else(|_| self.parse_identifier()).or_else(|_| self.parse_number());
        value.map_err(|_| self.build_error("a value"))
    }

    /// Parses a name and its value, which is `true` if it is omitted.
    pub fn parse_option(&mut self) -> Result<(String, String)> {
        Ok((self.parse_identifier()?, self.parse_value().unwrap_or_else(|_| "true".into())))
    }

    pub fn parse_separated<T>(
        &mut self,
        separator: &str,
        parse: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![parse(self)?];
        while self.take_words(separator) {
            items.push(parse(self)?);
        }
        Ok(items)
    }

    /// Parses a list in parentheses, if one is next.
    pub fn parse_list<T>(&mut self, parse: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.take_words("(") {
            return Ok(Vec::new());
        }
        let items = self.parse_separated(",", parse)?;
        self.expect_words(")").map(|()| items)
    }

    pub fn build_error(&self, expected: &str) -> Error {
        match self.tokens.get(self.index) {
            Some((token, _)) => error!(Syntax, "syntax error at or near \"{token}\": expected {expected}"),
            None => error!(Syntax, "syntax error at end of input: expected {expected}"),
        }
    }

    fn parse_token<T>(&mut self, expected: &str, convert: impl Fn(&Token) -> Option<T>) -> Result<T> {
        let value = self.tokens.get(self.index).and_then(|(token, _)| convert(token));
        value.ok_or_else(|| self.build_error(expected)).inspect(|_| self.index += 1)
    }

    fn get_text(&self, indexes: Range<usize>) -> &'a str {
        let tokens = &self.tokens[indexes];
        tokens.first().zip(tokens.last()).map_or("", |(first, last)| &self.source[first.1.start..last.1.end])
    }
}
