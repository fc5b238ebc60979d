//! Makes a translated pattern ignore case by PostgreSQL's rule: a character matches its own lower and upper case.
//!
//! The `regex` crates use Unicode's case folding instead, in which `s` also matches `ſ`, and `σ` matches `ς`.

use std::ops::RangeInclusive;

use plimsoll_protocol::preemption::report_steps;
use plimsoll_protocol::{Result, bail};
use regex_syntax::ast::{Ast, ClassSet, ClassSetItem, Literal, Span};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use crate::functions::string::convert_character_case;

/// No later character has another case.
const MAX_CASED_CHARACTER: char = '\u{1ffff}';
/// Limits the text that the ranges of one pattern add to it.
const MAX_ADDED_BYTES: usize = 32 << 10;

/// Returns `source`, whose tree is `ast`, with both cases of each character and range.
pub fn expand_cases(source: &str, ast: &Ast) -> Result<String> {
    let mut expander = CaseExpander { source, offset: 0, output: String::new(), added_bytes: 0 };
    expander.expand_ast(ast)?;
    Ok(expander.output + &source[expander.offset..])
}

fn list_cases(character: char) -> [char; 2] {
    [false, true].map(|is_upper| convert_character_case(character, is_upper))
}

struct CaseExpander<'a> {
    source: &'a str,
    /// The bytes of `source` that `output` covers.
    offset: usize,
    output: String,
    added_bytes: usize,
}

impl CaseExpander<'_> {
    fn expand_ast(&mut self, ast: &Ast) -> Result<()> {
        match ast {
            Ast::Literal(literal) => self.expand_literal(literal, ["[", "]"]),
            Ast::ClassBracketed(class) if let ClassSet::Item(item) = &class.kind => self.expand_item(item)?,
            Ast::Repetition(repetition) => self.expand_ast(&repetition.ast)?,
            Ast::Group(group) => self.expand_ast(&group.ast)?,
            Ast::Alternation(branches) => branches.asts.iter().try_for_each(|ast| self.expand_ast(ast))?,
            Ast::Concat(parts) => parts.asts.iter().try_for_each(|ast| self.expand_ast(ast))?,
            _ => {}
        }
        Ok(())
    }

    /// A nested bracket is the translation of a named class, which has both cases or none.
    fn expand_item(&mut self, item: &ClassSetItem) -> Result<()> {
        match item {
            ClassSetItem::Literal(literal) => self.expand_literal(literal, ["", ""]),
            ClassSetItem::Range(range) => self.expand_range(range.start.c..=range.end.c, &range.span)?,
            ClassSetItem::Union(union) => union.items.iter().try_for_each(|item| self.expand_item(item))?,
            _ => {}
        }
        Ok(())
    }

    fn expand_literal(&mut self, literal: &Literal, [opening, closing]: [&str; 2]) {
        let [lower, upper] = list_cases(literal.c);
        if lower != upper {
            self.copy_source(literal.span.start.offset);
            self.output += &format!("{opening}{lower}{upper}{closing}");
            self.offset = literal.span.end.offset;
        }
    }

    fn expand_range(&mut self, range: RangeInclusive<char>, span: &Span) -> Result<()> {
        let characters = *range.start()..=MAX_CASED_CHARACTER.min(*range.end());
        report_steps(characters.size_hint().0)?;
        let cases = characters.flat_map(list_cases).filter(|case| !range.contains(case));
        self.copy_source(span.end.offset);
        for added in ClassUnicode::new(cases.map(|case| ClassUnicodeRange::new(case, case))).iter() {
            let text = format!("{}-{}", added.start(), added.end());
            self.added_bytes += text.len();
            self.output += &text;
        }
        if self.added_bytes > MAX_ADDED_BYTES {
            bail!(
                InvalidRegex,
                "invalid regular expression: the other cases of its ranges exceed {MAX_ADDED_BYTES} bytes"
            );
        }
        Ok(())
    }

    fn copy_source(&mut self, end: usize) {
        self.output += &self.source[self.offset..end];
        self.offset = end;
    }
}
