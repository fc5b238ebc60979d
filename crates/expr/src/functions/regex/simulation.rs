//! A search that can be cancelled. One by the `regex` crates cannot, and takes time in proportion to bytes times states.
//!
//! This is Pike's algorithm on the same automaton. It reports its steps after each byte.

use std::ops::Range;
use std::rc::Rc;

use plimsoll_protocol::Result;
use plimsoll_protocol::preemption::report_steps;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;

use super::pattern::Groups;
use super::syntax::MAX_GROUP_COUNT;

const STEPS_PER_STATE: usize = 8;

/// Which match a search returns.
#[derive(Clone, Copy, PartialEq)]
pub enum Selection {
    /// The first in backtracking order.
    Preferred,
    Longest,
    Shortest,
}

/// The start and end offset of each group.
type Slots = Rc<[Option<u32>; 2 * (MAX_GROUP_COUNT + 1)]>;

struct Simulation<'a> {
    nfa: &'a NFA,
    text: &'a [u8],
    /// The threads at the next offset, by decreasing priority.
    threads: Vec<(StateID, Slots)>,
    stack: Vec<(StateID, Slots)>,
    /// For each state, one more than the last offset at which a thread reached it.
    visit_marks: Vec<u32>,
    visit_count: usize,
}

/// Returns the groups of a match inside `range`, which starts at its start if `is_anchored`.
pub fn simulate_search(
    nfa: &NFA,
    text: &str,
    range: Range<usize>,
    is_anchored: bool,
    selection: Selection,
) -> Result<Option<Groups>> {
    let mut simulation = Simulation {
        nfa,
        text: text.as_bytes(),
        threads: Vec::new(),
        stack: Vec::new(),
        visit_marks: vec![0; nfa.states().len()],
        visit_count: 0,
    };
    let (mut found, mut threads, empty_slots) = (None, Vec::new(), Slots::default());
    for offset in range.start..=range.end {
        let can_start = found.is_none() && (!is_anchored || offset == range.start);
        if can_start && text.is_char_boundary(offset) {
            simulation.add_threads(nfa.start_anchored(), empty_slots.clone(), offset);
        }
        if !can_start && simulation.threads.is_empty() || found.is_some() && selection == Selection::Shortest
        {
            break;
        }
        report_steps(STEPS_PER_STATE * std::mem::take(&mut simulation.visit_count))?;
        std::mem::swap(&mut threads, &mut simulation.threads);
        let byte = text.as_bytes()[..range.end].get(offset).copied();
        for (state, slots) in threads.drain(..) {
            let next_state = match (nfa.state(state), byte) {
                (State::Match { .. }, _) => {
                    found = Some(slots);
                    if selection == Selection::Longest {
                        continue;
                    }
                    break;
                }
                (State::ByteRange { trans }, Some(byte)) => trans.matches_byte(byte).then_some(trans.next),
                (State::Sparse(transitions), Some(byte)) => transitions.matches_byte(byte),
                (State::Dense(transitions), Some(byte)) => transitions.matches_byte(byte),
                _ => None,
            };
            if let Some(next_state) = next_state {
                simulation.add_threads(next_state, slots, offset + 1);
            }
        }
    }
    let get_group =
        |slots: &Slots, group: usize| Some(slots[2 * group]? as usize..slots[2 * group + 1]? as usize);
    Ok(found.map(|slots| std::array::from_fn(|group| get_group(&slots, group))))
}

impl Simulation<'_> {
    /// Adds a thread for each state that `state` reaches at `offset` without reading a byte.
    fn add_threads(&mut self, state: StateID, slots: Slots, offset: usize) {
        let mark = offset as u32 + 1;
        self.stack.push((state, slots));
        while let Some((state, mut slots)) = self.stack.pop() {
            self.visit_count += 1;
            if std::mem::replace(&mut self.visit_marks[state], mark) == mark {
                continue;
            }
            match self.nfa.state(state) {
                State::Look { look, next } => {
                    if self.nfa.look_matcher().matches(*look, self.text, offset) {
                        self.stack.push((*next, slots));
                    }
                }
                State::Union { alternates } => {
                    self.stack.extend(alternates.iter().rev().map(|&next| (next, slots.clone())))
                }
                State::BinaryUnion { alt1, alt2 } => {
                    self.stack.extend([(*alt2, slots.clone()), (*alt1, slots)])
                }
                State::Capture { next, slot, .. } => {
                    Rc::make_mut(&mut slots)[slot.as_usize()] = Some(offset as u32);
                    self.stack.push((*next, slots));
                }
                _ => self.threads.push((state, slots)),
            }
        }
    }
}
