//! Translates PostgreSQL's regular expressions to the syntax of the `regex` crates.
//!
//! A class of all Unicode letters compiles to tens of KiB. A pattern is therefore translated for the *letter
//! blocks* of a text: one bit for each range of 2,048 code points in which the text has a non-ASCII letter.

use plimsoll_protocol::{Result, bail};
use regex_automata::util::syntax::Config;

const MAX_PATTERN_BYTES: usize = 4 << 10;
/// Later groups do not capture. A search needs memory in proportion to groups times states.
pub const MAX_GROUP_COUNT: usize = 9;
pub const MAX_NESTING_DEPTH: u32 = 50;
/// As the only flag, selects the rules of Trino and DuckDB: the first match in backtracking order, `\b` as a word
/// boundary, and a dot that matches no newline. No literal can contain it.
pub const PERL_FLAG: &str = "\0";
const BLOCK_BITS: u32 = 11;
const BLANK: &str = r"\t\x20\u1680\u2000-\u2006\u2008-\u200a\u205f\u3000";
const LINE_BREAK: &str = r"\n-\r\u2028\u2029";

pub fn find_letter_blocks(text: &str) -> u64 {
    if text.is_ascii() {
        return 0;
    }
    let letters = text.chars().filter(|character| !character.is_ascii() && character.is_alphanumeric());
    letters.fold(0, |blocks, letter| blocks | 1 << (u32::from(letter) >> BLOCK_BITS).min(63))
}

pub struct Translation {
    pub source: String,
    pub config: Config,
    /// If it is set, `source` still needs [`super::case::expand_cases`].
    pub ignores_case: bool,
    /// The blocks that `source` is valid for, unless it is valid for every text.
    pub letter_blocks: Option<u64>,
}

pub fn translate_pattern(pattern: &str, flags: &str, letter_blocks: u64) -> Result<Translation> {
    if pattern.len() + flags.len() > MAX_PATTERN_BYTES {
        bail!(
            InvalidRegex,
            "a regular expression of {} bytes exceeds the limit of {MAX_PATTERN_BYTES}",
            pattern.len()
        );
    }
    let embedded = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')')).filter(|(options, _)| {
        !flags.contains('q') && !options.is_empty() && options.bytes().all(|byte| byte.is_ascii_alphabetic())
    });
    let (options, pattern) = embedded.unwrap_or(("", pattern));
    let is_perl = flags == PERL_FLAG;
    let flags = [if is_perl { "" } else { flags }, options].concat();
    if let Some(flag) = flags.chars().find(|flag| !"cgimnpqstwx".contains(*flag)) {
        bail!(InvalidArgument, "invalid regular expression option: \"{flag}\"");
    }
    let get_last_flag = |choices: &str| flags.chars().rfind(|flag| choices.contains(*flag));
    let newline_flag = get_last_flag("mnpsw").unwrap_or('s');
    let (dot_matches_newline, is_multiline) = match is_perl {
        true => (flags.contains('s'), flags.contains('m')),
        false => ("sw".contains(newline_flag), "mnw".contains(newline_flag)),
    };
    let ignores_case = get_last_flag("ci") == Some('i');
    let mut translator = Translator { letter_blocks, ignores_case, is_perl, has_letter_class: false };
    let source = match flags.contains('q') {
        true => regex_syntax::escape(pattern),
        false => translator.translate_symbols(pattern, dot_matches_newline || is_perl)?,
    };
    let config = Config::new()
        .dot_matches_new_line(dot_matches_newline)
        .multi_line(is_multiline)
        .ignore_whitespace(get_last_flag("qtx") == Some('x'))
        .nest_limit(MAX_NESTING_DEPTH);
    let letter_blocks = translator.has_letter_class.then_some(letter_blocks);
    Ok(Translation { source, config, ignores_case, letter_blocks })
}

struct Translator {
    letter_blocks: u64,
    ignores_case: bool,
    is_perl: bool,
    has_letter_class: bool,
}

impl Translator {
    /// Returns the ASCII class `name`, and the characters of the letter blocks that are in `unicode_class`.
    fn build_letter_class(&mut self, name: &str, unicode_class: &str) -> String {
        self.has_letter_class = true;
        let format_block = |block: u32| {
            let end = if block == 63 { char::MAX.into() } else { ((block + 1) << BLOCK_BITS) - 1 };
            format!(r"\x{{{:x}}}-\x{{{end:x}}}", (block << BLOCK_BITS).max(0x80))
        };
        match (0..64)
            .filter(|block| self.letter_blocks >> block & 1 == 1)
            .map(format_block)
            .collect::<String>()
        {
            blocks if blocks.is_empty() => format!("[[:{name}:]]"),
            blocks => format!("[[:{name}:][{unicode_class}&&[{blocks}]]]"),
        }
    }

    fn translate_class(&mut self, name: &str) -> Result<String> {
        Ok(match name {
            "alpha" | "alnum" | "word" => self.build_letter_class(name, r"\p{Alphabetic}\p{Nd}"),
            "upper" | "lower" if self.ignores_case => self.translate_class("alpha")?,
            "upper" => self.build_letter_class(name, r"\p{Uppercase}\p{Lt}"),
            "lower" => self.build_letter_class(name, r"\p{Lowercase}"),
            "space" => format!("[{BLANK}{LINE_BREAK}]"),
            "cntrl" => r"\p{Cc}".into(),
            "print" => r"[^\p{Cc}\u2028\u2029]".into(),
            "graph" => format!(r"[^\p{{Cc}}{BLANK}{LINE_BREAK}]"),
            "punct" => format!("[{}--{}]", self.translate_class("graph")?, self.translate_class("alnum")?),
            "ascii" | "blank" | "digit" | "xdigit" => format!("[[:{name}:]]"),
            _ => bail!(InvalidRegex, "invalid regular expression: invalid character class [:{name}:]"),
        })
    }

    fn build_word_boundary(&mut self, assertion: &str) -> String {
        self.has_letter_class = true;
        if self.letter_blocks == 0 { format!("(?-u:{assertion})") } else { assertion.into() }
    }

    fn translate_escape(&mut self, symbol: char) -> Result<String> {
        Ok(match symbol {
            'd' => self.translate_class("digit")?,
            's' => self.translate_class("space")?,
            'w' => self.translate_class("word")?,
            'D' | 'S' | 'W' => format!("[^{}]", self.translate_escape(symbol.to_ascii_lowercase())?),
            'm' => self.build_word_boundary(r"\b{start}"),
            'M' => self.build_word_boundary(r"\b{end}"),
            'y' => self.build_word_boundary(r"\b"),
            'Y' => self.build_word_boundary(r"\B"),
            'Z' => r"\z".into(),
            'z' if self.is_perl => r"\z".into(),
            'b' if self.is_perl => self.translate_escape('y')?,
            'B' if self.is_perl => self.translate_escape('Y')?,
            'b' => r"\x08".into(),
            'B' => r"\\".into(),
            'e' => r"\x1b".into(),
            '<' => "<".into(),
            '>' => ">".into(),
            '1'..='9' => bail!(Unsupported, "back references in regular expressions are not supported"),
            _ if symbol.is_alphanumeric() && !"AUafnrtuv".contains(symbol) => {
                bail!(InvalidRegex, "invalid regular expression: invalid escape \\{symbol}")
            }
            _ => format!("\\{symbol}"),
        })
    }

    fn translate_symbols(&mut self, pattern: &str, negation_matches_newline: bool) -> Result<String> {
        let mut translated = String::new();
        let (mut symbols, mut group_count) = (pattern.chars(), 0);
        let mut bracket_start = None;
        while let Some(symbol) = symbols.next() {
            let rest = symbols.as_str();
            match (symbol, bracket_start) {
                ('\\', _) if self.is_perl && rest.starts_with('x') => translated.push('\\'),
                // The code point has any number of digits.
                ('\\', _) if rest.starts_with('x') => {
                    let after = rest[1..].trim_start_matches(|digit: char| digit.is_ascii_hexdigit());
                    translated.extend([r"\x{", &rest[1..rest.len() - after.len()], "}"]);
                    symbols = after.chars();
                }
                ('[', None) if rest.starts_with("[:<:]]") || rest.starts_with("[:>:]]") => {
                    translated.push_str(&self.translate_escape(if rest.starts_with("[:<") {
                        'm'
                    } else {
                        'M'
                    })?);
                    symbols = rest["[:<:]]".len()..].chars();
                }
                ('\\', _) => match symbols.next() {
                    Some(escaped) => translated.push_str(&self.translate_escape(escaped)?),
                    None => bail!(InvalidRegex, "invalid regular expression: it ends with a backslash"),
                },
                ('[', None) => {
                    translated.push('[');
                    if rest.starts_with('^') {
                        translated.extend(symbols.next());
                        translated.push_str(if negation_matches_newline { "" } else { r"\n" });
                    }
                    bracket_start = Some(translated.len());
                }
                ('[', Some(_)) if rest.starts_with(['.', '=']) => {
                    bail!(
                        Unsupported,
                        "collating elements and equivalence classes in regular expressions are not supported"
                    )
                }
                // The `regex` crate takes `--` for a set difference.
                ('-', Some(start))
                    if translated.len() == start
                        || translated.ends_with('-') && !translated.ends_with(r"\-") =>
                {
                    translated.push_str(r"\-")
                }
                ('[', Some(_)) if rest.starts_with(':') && rest.contains(":]") => {
                    let (name, after) = rest[1..].split_once(":]").unwrap_or_default();
                    translated.push_str(&self.translate_class(name)?);
                    symbols = after.chars();
                }
                (']', Some(start)) if translated.len() > start => {
                    translated.push(']');
                    bracket_start = None;
                }
                ('[' | ']' | '&' | '~' | '#' | ' ', Some(_)) => translated.extend(['\\', symbol]),
                ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => {
                    translated.push_str(r"\{")
                }
                ('(', None) if !rest.starts_with('?') => {
                    group_count += 1;
                    translated.push_str(if group_count > MAX_GROUP_COUNT { "(?:" } else { "(" });
                }
                ('(', None) if rest[1..].starts_with(['=', '!', '<', 'P']) => {
                    bail!(Unsupported, "lookahead and lookbehind in regular expressions are not supported")
                }
                ('(', None) if !rest.starts_with("?:") => {
                    bail!(InvalidRegex, "invalid regular expression: options are valid only at its start")
                }
                _ => translated.push(symbol),
            }
        }
        Ok(translated)
    }
}
