//! Selects matches and groups by PostgreSQL's rules.
//!
//! PostgreSQL takes the longest match, or the shortest if the first quantifier is non-greedy, and then divides it
//! among the subexpressions from left to right by the same rule. The `regex` crates take the first match in
//! backtracking order. The two agree if a pattern has no alternation and repeats only single characters, all
//! with one preference. Any other match is divided here, with an automaton for each subexpression.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::ops::Range;

use plimsoll_protocol::preemption::{CHECK_STEP_COUNT, report_steps};
use plimsoll_protocol::{Error, Result, bail, error};
use regex_automata::meta::{Config, Regex};
use regex_automata::nfa::thompson::{self, NFA, WhichCaptures};
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ast::parse::ParserBuilder;
use regex_syntax::ast::{Ast, Repetition, RepetitionKind, RepetitionRange};
use regex_syntax::hir::{Hir, HirKind};

use super::case::expand_cases;
use super::simulation::{Selection, simulate_search};
use super::syntax::{MAX_GROUP_COUNT, MAX_NESTING_DEPTH, PERL_FLAG, translate_pattern};
use crate::values::text::quote_input;

/// The limit on a compiled program, and on its cache of automaton states.
const MAX_PROGRAM_BYTES: usize = 128 << 10;
/// The limit on the programs and caches of a pattern's subexpressions together.
const MAX_SUBEXPRESSION_BYTES: usize = 512 << 10;
const SUBEXPRESSION_CACHE_BYTES: usize = 16 << 10;
/// The limit on the bytes that are scanned to divide one match, which can take quadratic time.
const MAX_SCANNED_BYTES: usize = 1 << 28;
/// The limit on bytes times states for a search by the `regex` crates, which cannot be cancelled. It allows a few seconds.
const MAX_UNCHECKED_WORK: usize = 1 << 29;
/// A program of [`MAX_PROGRAM_BYTES`] has at most this many states.
const MAX_STATE_COUNT: usize = MAX_PROGRAM_BYTES / size_of::<thompson::State>();

pub type Groups = [Option<Range<usize>>; MAX_GROUP_COUNT + 1];

/// A subexpression, with what decides its share of a match.
struct Node {
    /// An index into [`Pattern::sources`].
    expression: usize,
    /// `None` if all its matches have one length.
    is_greedy: Option<bool>,
    kind: NodeKind,
}

enum NodeKind {
    /// Contains no group.
    Leaf,
    Group(usize, Box<Node>),
    /// Each part, with the expression for the parts after it.
    Sequence(Vec<(Node, usize)>),
    Alternation(Vec<Node>),
    Optional(Box<Node>),
    /// `x*`. A repetition with a minimum is a sequence, in which only the last `x` has groups.
    Iteration(Box<Node>),
    /// `x{0,n}` with groups.
    BoundedIteration,
}

pub struct Pattern {
    regex: Regex,
    /// The automaton of `regex`, once a long text has needed it.
    nfa: OnceCell<NFA>,
    captures: RefCell<Captures>,
    pub group_count: usize,
    /// The bytes of a match before and after the only group, if they are the same in every match.
    group_margins: Option<(usize, usize)>,
    /// See [`super::syntax::Translation`].
    pub letter_blocks: Option<u64>,
    /// `None` if backtracking order gives PostgreSQL's answers.
    root: Option<Node>,
    source: String,
    syntax: regex_automata::util::syntax::Config,
    sources: Vec<Source>,
    programs: Vec<OnceCell<Regex>>,
    program_bytes: Cell<usize>,
    scanned_bytes: Cell<usize>,
}

/// A range of the translated pattern, and a quantifier for it.
type Source = (Range<usize>, String);

fn build_pattern_error(pattern: &str, reason: impl std::fmt::Display) -> Error {
    error!(InvalidRegex, "invalid regular expression {}: {reason}", quote_input(pattern))
}

impl Pattern {
    pub fn compile(pattern: &str, flags: &str, letter_blocks: u64) -> Result<Self> {
        let translation = translate_pattern(pattern, flags, letter_blocks)?;
        let (mut source, syntax) = (translation.source, translation.config);
        let parse_source = |source: &str| {
            ParserBuilder::new()
                .nest_limit(MAX_NESTING_DEPTH)
                .ignore_whitespace(syntax.get_ignore_whitespace())
                .build()
                .parse(source)
                .map_err(|cause| build_pattern_error(pattern, cause.kind()))
        };
        if translation.ignores_case {
            source = expand_cases(&source, &parse_source(&source)?)?;
        }
        let ast = parse_source(&source)?;
        let config = Config::new().hybrid_cache_capacity(MAX_PROGRAM_BYTES);
        let regex =
            build_program(&source, syntax, config).map_err(|reason| build_pattern_error(pattern, reason))?;
        let mut builder = TreeBuilder::default();
        let (root, summary) =
            builder.build_node(&ast).map_err(|reason| build_pattern_error(pattern, reason))?;
        let root = Some(root).filter(|_| flags != PERL_FLAG && (summary.is_complex || summary.is_mixed()));
        let mut sources = Vec::from_iter(builder.indexes.into_iter().filter(|_| root.is_some()));
        sources.sort_by_key(|(_, index)| *index);
        Ok(Self {
            captures: RefCell::new(regex.create_captures()),
            group_count: regex.captures_len() - 1,
            group_margins: (regex.captures_len() == 2)
                .then(|| measure_group_margins(&source, &syntax))
                .flatten(),
            regex,
            nfa: OnceCell::new(),
            letter_blocks: translation.letter_blocks,
            root,
            source,
            syntax,
            programs: vec![OnceCell::new(); sources.len()],
            sources: sources.into_iter().map(|(source, _)| source).collect(),
            program_bytes: Cell::new(0),
            scanned_bytes: Cell::new(0),
        })
    }

    /// Returns the automaton of the whole pattern, if a search of `byte_count` bytes must simulate it.
    fn get_simulated_nfa(&self, byte_count: usize) -> Result<Option<&NFA>> {
        if byte_count * MAX_STATE_COUNT <= MAX_UNCHECKED_WORK {
            return Ok(None);
        }
        if self.nfa.get().is_none() {
            _ = self.nfa.set(self.build_nfa(&self.source)?);
        }
        Ok(self.nfa.get().filter(|nfa| byte_count * nfa.states().len() > MAX_UNCHECKED_WORK))
    }

    fn build_nfa(&self, source: &str) -> Result<NFA> {
        report_steps(CHECK_STEP_COUNT)?;
        let nfa = NFA::compiler().syntax(self.syntax.nest_limit(MAX_NESTING_DEPTH + 2)).build(source);
        nfa.map_err(|cause| build_pattern_error(&self.source, cause))
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        Ok(match self.get_simulated_nfa(text.len())? {
            Some(nfa) => simulate_search(nfa, text, 0..text.len(), false, Selection::Shortest)?.is_some(),
            None => self.regex.is_match(text),
        })
    }

    pub fn find_match(&self, text: &str, start: usize) -> Result<Option<Range<usize>>> {
        report_steps(text.len() - start)?;
        let found = match self.get_simulated_nfa(text.len() - start)? {
            Some(nfa) => simulate_search(nfa, text, start..text.len(), false, Selection::Preferred)?
                .and_then(|[whole, ..]| whole),
            None => self.regex.find(Input::new(text).range(start..)).map(|found| found.range()),
        };
        let (Some(found), Some(root)) = (&found, &self.root) else { return Ok(found) };
        let end =
            self.find_end(root.expression, text, found.start..text.len(), root.is_greedy == Some(false))?;
        Ok(end.map(|end| found.start..end))
    }

    /// Returns a group of the match `found`, which is itself group 0.
    pub fn find_group(&self, text: &str, found: Range<usize>, group: usize) -> Result<Option<Range<usize>>> {
        Ok(match (group, self.group_margins) {
            (0, _) => Some(found),
            (1, Some((before, after))) => Some(found.start + before..found.end - after),
            _ => self.find_groups(text, found)?[group].take(),
        })
    }

    pub fn find_groups(&self, text: &str, found: Range<usize>) -> Result<Groups> {
        if self.group_margins.is_some() {
            let mut groups = Groups::default();
            (groups[0], groups[1]) = (Some(found.clone()), self.find_group(text, found, 1)?);
            return Ok(groups);
        }
        let Some(root) = &self.root else {
            if let Some(nfa) = self.get_simulated_nfa(found.len())? {
                return Ok(simulate_search(nfa, text, found, true, Selection::Preferred)?.unwrap_or_default());
            }
            let mut captures = self.captures.borrow_mut();
            self.regex.captures(Input::new(text).range(found).anchored(Anchored::Yes), &mut captures);
            return Ok(std::array::from_fn(|group| captures.get_group(group).map(|span| span.range())));
        };
        let mut groups = Groups::default();
        self.scanned_bytes.set(0);
        self.divide_match(root, text, found, &mut groups).map(|()| groups)
    }

    fn format_source(&self, expression: usize) -> String {
        let (range, quantifier) = &self.sources[expression];
        // The line break ends a comment.
        let separator = if self.syntax.get_ignore_whitespace() { "\n" } else { "" };
        format!("(?:{}{separator}){quantifier}", &self.source[range.clone()])
    }

    fn get_program(&self, expression: usize) -> Result<&Regex> {
        if let Some(program) = self.programs[expression].get() {
            return Ok(program);
        }
        let source = self.format_source(expression);
        let config = Config::new()
            .match_kind(MatchKind::All)
            .which_captures(WhichCaptures::Implicit)
            .auto_prefilter(false)
            .onepass(false)
            .backtrack(false)
            .hybrid_cache_capacity(SUBEXPRESSION_CACHE_BYTES);
        let program = build_program(&source, self.syntax.nest_limit(MAX_NESTING_DEPTH + 2), config)
            .map_err(|reason| build_pattern_error(&self.source, reason))?;
        let program_bytes = self.program_bytes.get() + program.memory_usage() + SUBEXPRESSION_CACHE_BYTES;
        if program_bytes > MAX_SUBEXPRESSION_BYTES {
            return Err(build_pattern_error(
                &self.source,
                format!("its groups compile to more than {MAX_SUBEXPRESSION_BYTES} bytes"),
            ));
        }
        self.program_bytes.set(program_bytes);
        Ok(self.programs[expression].get_or_init(|| program))
    }

    /// Returns the end of the longest or shortest match that starts at the start of `range`, and is inside it.
    fn find_end(
        &self,
        expression: usize,
        text: &str,
        range: Range<usize>,
        is_shortest: bool,
    ) -> Result<Option<usize>> {
        report_steps(range.len())?;
        if let Some(whole_nfa) = self.get_simulated_nfa(range.len())? {
            let is_root = self.root.as_ref().is_some_and(|root| root.expression == expression);
            let nfa =
                if is_root { whole_nfa.clone() } else { self.build_nfa(&self.format_source(expression))? };
            let selection = if is_shortest { Selection::Shortest } else { Selection::Longest };
            let groups = simulate_search(&nfa, text, range, true, selection)?;
            return Ok(groups.and_then(|[whole, ..]| Some(whole?.end)));
        }
        let input = Input::new(text).range(range).anchored(Anchored::Yes).earliest(is_shortest);
        Ok(self.get_program(expression)?.search_half(&input).map(|end| end.offset()))
    }

    fn find_longest_end(&self, expression: usize, text: &str, range: Range<usize>) -> Result<Option<usize>> {
        self.scanned_bytes.set(self.scanned_bytes.get() + range.len());
        if self.scanned_bytes.get() > MAX_SCANNED_BYTES {
            bail!(
                LimitExceeded,
                "finding the groups of a regular expression scans more than {MAX_SCANNED_BYTES} bytes"
            );
        }
        self.find_end(expression, text, range, false)
    }

    fn matches_range(&self, expression: usize, text: &str, range: Range<usize>) -> Result<bool> {
        Ok(self.find_longest_end(expression, text, range.clone())? == Some(range.end))
    }

    /// Returns the offset that `left` prefers, from `min_offset` on, at which `range` divides into `left` and `right`.
    fn find_boundary(
        &self,
        left: &Node,
        right: usize,
        text: &str,
        range: Range<usize>,
        min_offset: usize,
    ) -> Result<usize> {
        if left.is_greedy == Some(false) {
            for offset in (min_offset..=range.end).filter(|&offset| text.is_char_boundary(offset)) {
                if self.matches_range(left.expression, text, range.start..offset)?
                    && self.matches_range(right, text, offset..range.end)?
                {
                    return Ok(offset);
                }
            }
        }
        let mut limit = range.end;
        while let Some(offset) = self.find_longest_end(left.expression, text, range.start..limit)? {
            if offset >= min_offset && self.matches_range(right, text, offset..range.end)? {
                return Ok(offset);
            }
            if offset <= min_offset {
                break;
            }
            limit = text.floor_char_boundary(offset - 1);
        }
        bail!(Unsupported, "the groups of regular expression {} cannot be found", quote_input(&self.source))
    }

    /// Records the groups of `node`, which matches exactly `range`.
    fn divide_match(
        &self,
        node: &Node,
        text: &str,
        mut range: Range<usize>,
        groups: &mut Groups,
    ) -> Result<()> {
        match &node.kind {
            NodeKind::Leaf => {}
            NodeKind::Group(index, inner) => {
                groups[*index] = Some(range.clone());
                self.divide_match(inner, text, range, groups)?;
            }
            NodeKind::Sequence(parts) => {
                for (part, rest) in parts {
                    let end = self.find_boundary(part, *rest, text, range.clone(), range.start)?;
                    self.divide_match(part, text, range.start..end, groups)?;
                    range.start = end;
                }
            }
            NodeKind::Alternation(branches) => {
                for branch in branches {
                    if self.matches_range(branch.expression, text, range.clone())? {
                        return self.divide_match(branch, text, range, groups);
                    }
                }
            }
            NodeKind::Optional(inner) | NodeKind::Iteration(inner) if range.is_empty() => {
                if inner.is_greedy != Some(false)
                    && self.matches_range(inner.expression, text, range.clone())?
                {
                    self.divide_match(inner, text, range, groups)?;
                }
            }
            NodeKind::Optional(inner) => self.divide_match(inner, text, range, groups)?,
            NodeKind::Iteration(inner) => loop {
                match self.find_boundary(inner, node.expression, text, range.clone(), range.start + 1)? {
                    end if end == range.end => return self.divide_match(inner, text, range, groups),
                    end => range.start = end,
                }
            },
            NodeKind::BoundedIteration => {
                bail!(Unsupported, "the groups of a regular expression are not supported inside {{0,n}}")
            }
        }
        Ok(())
    }
}

fn measure_group_margins(
    source: &str,
    syntax: &regex_automata::util::syntax::Config,
) -> Option<(usize, usize)> {
    let root = regex_automata::util::syntax::parse_with(source, syntax).ok()?;
    let parts = if let HirKind::Concat(parts) = root.kind() { parts } else { std::slice::from_ref(&root) };
    let index = parts.iter().position(|part| matches!(part.kind(), HirKind::Capture(_)))?;
    let get_length = |part: &Hir| {
        part.properties().minimum_len().filter(|&min| part.properties().maximum_len() == Some(min))
    };
    let sum_lengths = |parts: &[Hir]| parts.iter().map(get_length).sum::<Option<usize>>();
    sum_lengths(&parts[..index]).zip(sum_lengths(&parts[index + 1..]))
}

fn build_program(
    source: &str,
    syntax: regex_automata::util::syntax::Config,
    config: Config,
) -> Result<Regex, String> {
    let config = config.nfa_size_limit(Some(MAX_PROGRAM_BYTES)).dfa(false);
    Regex::builder().syntax(syntax).configure(config).build(source).map_err(|cause| {
        match cause.size_limit() {
            Some(limit) => format!("it compiles to more than {limit} bytes"),
            None => cause.to_string(),
        }
    })
}

/// What a subexpression contains.
#[derive(Clone, Copy, Default)]
struct Summary {
    has_group: bool,
    has_greedy: bool,
    has_non_greedy: bool,
    /// Whether it has an alternation, or repeats more than one character.
    is_complex: bool,
}

impl Summary {
    fn from_preference(is_greedy: Option<bool>) -> Self {
        Self {
            has_greedy: is_greedy == Some(true),
            has_non_greedy: is_greedy == Some(false),
            ..Self::default()
        }
    }

    fn merge(self, other: Self) -> Self {
        Self {
            has_group: self.has_group | other.has_group,
            has_greedy: self.has_greedy | other.has_greedy,
            has_non_greedy: self.has_non_greedy | other.has_non_greedy,
            is_complex: self.is_complex | other.is_complex,
        }
    }

    fn is_mixed(self) -> bool {
        self.has_greedy && self.has_non_greedy
    }

    /// Adjacent subexpressions without groups, and with one preference, take their share of a match as a unit.
    fn is_unit(self) -> bool {
        !self.has_group && !self.is_mixed()
    }
}

#[derive(Default)]
struct TreeBuilder {
    indexes: HashMap<Source, usize>,
}

fn get_range(ast: &Ast) -> Range<usize> {
    ast.span().start.offset..ast.span().end.offset
}

impl TreeBuilder {
    fn add_expression(&mut self, range: Range<usize>, quantifier: String) -> usize {
        let next_index = self.indexes.len();
        *self.indexes.entry((range, quantifier)).or_insert(next_index)
    }

    fn build_node(&mut self, ast: &Ast) -> Result<(Node, Summary), &'static str> {
        let (kind, is_greedy, summary) = match ast {
            Ast::Group(group) => {
                let (inner, summary) = self.build_node(&group.ast)?;
                let Some(index) = group.capture_index() else { return Ok((inner, summary)) };
                let (expression, is_greedy) = (inner.expression, inner.is_greedy);
                let kind = NodeKind::Group(index as usize, Box::new(inner));
                return Ok((Node { expression, is_greedy, kind }, Summary { has_group: true, ..summary }));
            }
            Ast::Alternation(alternation) => {
                let branches = alternation.asts.iter().map(|branch| self.build_node(branch));
                let (branches, summaries): (Vec<_>, Vec<_>) = branches.collect::<Result<_, _>>()?;
                let summary = Summary { is_complex: true, has_greedy: true, ..Summary::default() };
                (
                    NodeKind::Alternation(branches),
                    Some(true),
                    summaries.into_iter().fold(summary, Summary::merge),
                )
            }
            Ast::Concat(concat) => self.build_sequence(&concat.asts, get_range(ast).end)?,
            Ast::Repetition(repetition) => self.build_repetition(repetition)?,
            _ => (NodeKind::Leaf, None, Summary::default()),
        };
        let kind = if summary.has_group { kind } else { NodeKind::Leaf };
        Ok((
            Node { expression: self.add_expression(get_range(ast), String::new()), is_greedy, kind },
            summary,
        ))
    }

    fn build_sequence(
        &mut self,
        items: &[Ast],
        end: usize,
    ) -> Result<(NodeKind, Option<bool>, Summary), &'static str> {
        let mut parts: Vec<(Node, Range<usize>)> = Vec::new();
        let (mut summary, mut unit) = (Summary::default(), None::<Summary>);
        for item in items {
            let (node, item_summary) = self.build_node(item)?;
            summary = summary.merge(item_summary);
            let extended = unit.unwrap_or_default().merge(item_summary);
            match parts.last_mut().filter(|_| unit.is_some() && extended.is_unit()) {
                Some((last, range)) => {
                    range.end = get_range(item).end;
                    last.is_greedy = last.is_greedy.or(node.is_greedy);
                }
                None => parts.push((node, get_range(item))),
            }
            unit = Some(extended).filter(|extended| extended.is_unit());
        }
        let is_greedy = parts.iter().find_map(|(node, _)| node.is_greedy);
        let used_count = parts
            .iter()
            .rposition(|(node, _)| !matches!(node.kind, NodeKind::Leaf))
            .map_or(0, |index| index + 1);
        let complete_part = |(mut node, range): (Node, Range<usize>)| {
            if matches!(node.kind, NodeKind::Leaf) {
                node.expression = self.add_expression(range.clone(), String::new());
            }
            (node, self.add_expression(range.end..end, String::new()))
        };
        Ok((
            NodeKind::Sequence(parts.into_iter().take(used_count).map(complete_part).collect()),
            is_greedy,
            summary,
        ))
    }

    fn build_repetition(
        &mut self,
        repetition: &Repetition,
    ) -> Result<(NodeKind, Option<bool>, Summary), &'static str> {
        if matches!(*repetition.ast, Ast::Repetition(_) | Ast::Assertion(_)) {
            return Err("quantifier operand invalid");
        }
        let (inner, summary) = self.build_node(&repetition.ast)?;
        let (min, max, is_greedy) = match repetition.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1), Some(repetition.greedy)),
            RepetitionKind::ZeroOrMore => (0, None, Some(repetition.greedy)),
            RepetitionKind::OneOrMore => (1, None, Some(repetition.greedy)),
            RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count), inner.is_greedy),
            RepetitionKind::Range(RepetitionRange::AtLeast(min)) => (min, None, Some(repetition.greedy)),
            RepetitionKind::Range(RepetitionRange::Bounded(min, max)) => {
                (min, Some(max), Some(repetition.greedy))
            }
        };
        let kind = match (min, max) {
            (0, Some(0)) => return Ok((NodeKind::Leaf, None, Summary::default())),
            (0, Some(1)) => NodeKind::Optional(Box::new(inner)),
            (0, None) => NodeKind::Iteration(Box::new(inner)),
            (0, _) => NodeKind::BoundedIteration,
            _ => {
                let quantifier =
                    format!("{{{},{}}}", min - 1, max.map_or(String::new(), |max| (max - 1).to_string()));
                let expression = self.add_expression(get_range(&repetition.ast), quantifier);
                let (prefix, last) = (Node { expression, is_greedy, kind: NodeKind::Leaf }, inner.expression);
                NodeKind::Sequence(vec![(prefix, last), (inner, self.add_expression(0..0, String::new()))])
            }
        };
        let is_complex = matches!(*repetition.ast, Ast::Group(_));
        Ok((kind, is_greedy, summary.merge(Summary { is_complex, ..Summary::from_preference(is_greedy) })))
    }
}
