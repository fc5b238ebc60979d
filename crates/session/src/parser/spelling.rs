//! Respells the valid text that the tokenizer misreads: a comment directly after `|`, whose slash it takes for part of
//! the operator, and the bytes of a multibyte character as escapes in `E'...'`.

use std::borrow::Cow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::tokenizer::{Token, Whitespace};
use plimsoll_protocol::{Result, error};
use regex::{Captures, Regex};

use super::tokens::tokenize;

/// An escaped backslash matches too, so that it starts no escape.
static MISREAD_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\|/\*|\\\\|(?:\\[23][0-7]{2}|\\x[89a-fA-F][0-9a-fA-F])+").expect("the pattern is valid")
});

/// Returns a text of the same length, in which the tokenizer finds the correct token boundaries.
pub fn mask_misread_text(sql: &str) -> Cow<'_, str> {
    MISREAD_TEXT.replace_all(sql, |found: &Captures| match &found[0] {
        "|/*" => " /*".into(),
        escapes => "_".repeat(escapes.len()),
    })
}

pub fn respell_text(sql: &str) -> Result<Cow<'_, str>> {
    let masked = mask_misread_text(sql);
    if let Cow::Borrowed(_) = masked {
        return Ok(masked);
    }
    let (mut tokens, mut respelled, mut copied_length) = (tokenize(&masked)?.peekable(), String::new(), 0);
    for found in MISREAD_TEXT.find_iter(sql).filter(|found| found.as_str() != r"\\") {
        let second_index = found.start() + 1;
        while tokens.next_if(|(_, bytes)| bytes.end <= second_index).is_some() {}
        let replacement = match (found.as_str(), tokens.peek()) {
            ("|/*", Some((Token::Whitespace(Whitespace::MultiLineComment(_)), bytes)))
                if bytes.start == second_index =>
            {
                "| /*".into()
            }
            (escapes, Some((Token::EscapedStringLiteral(_), _))) if escapes != "|/*" => {
                decode_escapes(escapes)?
            }
            _ => continue,
        };
        respelled.extend([&sql[copied_length..found.start()], &replacement]);
        copied_length = found.end();
    }
    Ok(Cow::Owned(respelled + &sql[copied_length..]))
}

fn decode_escapes(escapes: &str) -> Result<String> {
    let bytes = escapes.split('\\').skip(1).map(|digits| {
        let (digits, radix) = digits.strip_prefix('x').map_or((digits, 8), |digits| (digits, 16));
        u8::from_str_radix(digits, radix).expect("the pattern matches only bytes")
    });
    String::from_utf8(bytes.collect()).map_err(|_| {
        error!(InvalidEncoding, "invalid byte sequence for encoding \"UTF8\" in a string's escapes")
    })
}

/// Returns a stored column's `sql_type` without the modifiers that 0.5.0 accepted and ignored, as in `int(11)` and
/// `float(5,2)`. A new definition cannot have them.
pub fn remove_ignored_modifiers(sql_type: &str) -> String {
    static MODIFIERS: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"(?ix) \b(smallint|int[248]?|integer|bigint|string|double) \s* \([\d\s,]*\)
            | \b(float) \s* \( \s* (?:\d+\s*,\s*\d+ | 5[4-9] | [6-9]\d | \d{3,}) \s* \)
            | \s+ octets \s* (\))";
        Regex::new(pattern).expect("the pattern is valid")
    });
    MODIFIERS.replace_all(sql_type, "${1}${2}${3}").into()
}
