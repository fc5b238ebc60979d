//! Rewrites the tokens of valid SQL for which the parser chooses the wrong production, mostly by adding parentheses.

use datafusion::sql::sqlparser::keywords::Keyword::{self, *};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::scalar::WITH_TIES;

/// The tokens between a pair of parentheses. Positions do not count whitespace.
#[derive(Default)]
struct Group {
    /// The position of the opening parenthesis.
    start: usize,
    /// The start of the right operand of each JOIN that still lacks its ON or USING.
    join_operand_starts: Vec<usize>,
    last_join_end: usize,
    /// Whether the next JOIN is NATURAL or CROSS.
    is_join_unconditional: bool,
    has_select: bool,
    /// In a window frame, the start of the current bound.
    bound_start: Option<usize>,
    /// In ROLLUP, CUBE or GROUPING SETS, the start of the current element.
    element_start: Option<usize>,
}

struct Rewriter<'a> {
    tokens: Vec<&'a Token>,
    edits: Vec<Edit>,
}

#[derive(Clone, Default)]
struct Edit {
    /// The parentheses to insert before the token.
    closing_count: usize,
    opening_count: usize,
    /// `Some(None)` removes the token.
    replacement: Option<Option<Token>>,
}

pub fn add_parentheses(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut rewriter = Rewriter {
        tokens: tokens.iter().map(|token| &token.token).collect(),
        edits: vec![Edit::default(); tokens.len()],
    };
    let (mut group, mut enclosing_groups) = (Group::default(), Vec::new());
    for (position, token) in tokens.iter().enumerate() {
        match token.token {
            Token::LParen | Token::LBracket => {
                let is_set_list = matches!(rewriter.get_keyword_before(position, 1), ROLLUP | CUBE | SETS);
                let element_start = is_set_list.then_some(position + 1);
                let inner = Group { start: position, element_start, ..Group::default() };
                enclosing_groups.push(std::mem::replace(&mut group, inner));
            }
            Token::RParen | Token::RBracket => {
                rewriter.enclose_set_element(&mut group, position);
                rewriter.convert_fetch(group.start, position);
                group = enclosing_groups.pop().unwrap_or_default();
            }
            Token::Comma => rewriter.enclose_set_element(&mut group, position),
            _ => rewriter.visit_keyword(&mut group, position),
        }
    }
    let edits = rewriter.edits;
    let apply_edit = |(token, edit): (TokenWithSpan, Edit)| {
        let token = edit.replacement.map_or(Some(token), |replacement| replacement.map(TokenWithSpan::wrap));
        let closing = std::iter::repeat_n(Token::RParen, edit.closing_count);
        let opening = std::iter::repeat_n(Token::LParen, edit.opening_count);
        closing.chain(opening).map(TokenWithSpan::wrap).chain(token)
    };
    tokens.into_iter().zip(edits).flat_map(apply_edit).collect()
}

impl Rewriter<'_> {
    fn get_keyword(&self, position: usize) -> Keyword {
        match self.tokens.get(position) {
            Some(Token::Word(word)) => word.keyword,
            _ => NoKeyword,
        }
    }

    fn get_keyword_before(&self, position: usize, distance: usize) -> Keyword {
        position.checked_sub(distance).map_or(NoKeyword, |earlier| self.get_keyword(earlier))
    }

    /// Encloses the tokens from `start` up to, and excluding, `end`.
    fn enclose(&mut self, start: usize, end: usize) {
        self.edits[start].opening_count += 1;
        self.edits[end].closing_count += 1;
    }

    fn visit_keyword(&mut self, group: &mut Group, position: usize) {
        let is_name = position > 0 && *self.tokens[position - 1] == Token::Period
            || matches!(
                (self.get_keyword_before(position, 1), self.get_keyword(position)),
                (AS, _) | (DISTINCT, ON)
            );
        match self.get_keyword(position) {
            _ if is_name => {}
            SELECT => group.has_select = true,
            // Without a count, this is a name.
            TOP if !matches!(self.tokens.get(position + 1), Some(Token::Number(..) | Token::LParen)) => {
                self.edits[position].replacement = Some(Some(Token::make_word("top", Some('"'))));
            }
            // The parser skips this word after a relation, even if no join follows.
            GLOBAL
                if !matches!(self.get_keyword(position + 1), JOIN | INNER | LEFT | RIGHT | FULL | CROSS) =>
            {
                self.edits[position].replacement = Some(Some(Token::make_word("global", Some('"'))));
            }
            keyword @ (CUBE | ROLLUP) if self.tokens.get(position + 1) != Some(&&Token::LParen) => {
                let name = if keyword == CUBE { "cube" } else { "rollup" };
                self.edits[position].replacement = Some(Some(Token::make_word(name, Some('"'))));
            }
            NATURAL | CROSS => group.is_join_unconditional = true,
            JOIN => {
                group.last_join_end = position + 1;
                if !std::mem::take(&mut group.is_join_unconditional) {
                    group.join_operand_starts.push(position + 1);
                }
            }
            // `a JOIN b JOIN c ON x ON y` is `a JOIN (b JOIN c ON x) ON y`.
            ON | USING => {
                if let Some(start) = group.join_operand_starts.pop()
                    && start < group.last_join_end
                {
                    self.enclose(start, position);
                }
            }
            RANGE | ROWS | GROUPS
                if !group.has_select && matches!(self.get_keyword_before(group.start, 1), OVER | AS) =>
            {
                group.bound_start = Some(position + 1);
            }
            OFFSET => self.convert_leading_fetch(position),
            BETWEEN | AND => group.bound_start = group.bound_start.and(Some(position + 1)),
            // The parser takes a string at the start of a frame's bound for the whole offset.
            PRECEDING | FOLLOWING => {
                if let Some(start) = group.bound_start
                    && let [Token::SingleQuotedString(_), next, ..] = self.tokens[start..position]
                    && !matches!(next, Token::Word(_))
                {
                    self.enclose(start, position);
                }
            }
            _ => {}
        }
    }

    /// The parser takes a parenthesis at the start of an element for that of a list of keys.
    fn enclose_set_element(&mut self, group: &mut Group, end: usize) {
        let Some(start) = group.element_start else { return };
        if let [Token::LParen, _, _, ..] = self.tokens[start..end] {
            self.enclose(start, end);
        }
        group.element_start = Some(end + 1);
    }

    /// The parser takes FETCH only after OFFSET, so one that ends before the OFFSET at `end` becomes LIMIT.
    fn convert_leading_fetch(&mut self, end: usize) {
        let start = match [5, 4, 3, 2, 1].map(|distance| self.get_keyword_before(end, distance)) {
            [FETCH, FIRST | NEXT, _, ROW | ROWS, ONLY] => end - 5,
            [_, FETCH, FIRST | NEXT, ROW | ROWS, ONLY] => end - 4,
            _ => return,
        };
        self.edits[start].replacement = Some(Some(Token::make_keyword("LIMIT")));
        self.edits[start + 1].replacement =
            Some((start == end - 4).then(|| Token::Number("1".into(), false)));
        for position in [end - 2, end - 1] {
            self.edits[position].replacement = Some(None);
        }
    }

    /// The parser's FETCH takes only a literal, so `FETCH FIRST (count) ROWS ONLY` becomes `LIMIT (count)`.
    /// With ties, the count is the argument of [`WITH_TIES`]. `start` and `end` are the positions of the parentheses.
    fn convert_fetch(&mut self, start: usize, end: usize) {
        let before = [2, 1].map(|distance| self.get_keyword_before(start, distance));
        let after = [1, 2, 3].map(|distance| self.get_keyword(end + distance));
        let (function, word_count) = match (before, after) {
            ([FETCH, FIRST | NEXT], [ROW | ROWS, ONLY, _]) => (None, 2),
            ([FETCH, FIRST | NEXT], [ROW | ROWS, WITH, TIES]) => {
                (Some(Token::make_word(WITH_TIES, Some('"'))), 3)
            }
            _ => return,
        };
        self.edits[start - 2].replacement = Some(Some(Token::make_keyword("LIMIT")));
        self.edits[start - 1].replacement = Some(function);
        self.edits[end + 1..][..word_count].iter_mut().for_each(|edit| edit.replacement = Some(None));
    }
}
