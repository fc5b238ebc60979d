//! Decides which shared relations are spooled, and which are computed again by each reader.

use crate::relation::{Operator, Query, Relation};

/// Whether running `operator` again gives the same rows, at no more cost than storing them.
fn is_repeatable(operator: &Operator) -> bool {
    use Operator::{Filter, Map, ReadShared, Scan, Union, Values};
    matches!(operator, Scan(_) | Values { .. } | ReadShared { .. } | Filter(_) | Map(_) | Union(_))
        && operator.is_deterministic()
}

#[derive(Clone, Copy, Default)]
pub struct ReaderCounts {
    pub ordinary: usize,
    pub domain: usize,
}

pub fn count_readers(query: &Query, shared_index: usize) -> ReaderCounts {
    let mut counts = ReaderCounts::default();
    for consumer in query.shared[shared_index + 1..].iter().chain([&query.root]) {
        consumer.visit(&mut |operator| match *operator {
            Operator::ReadShared { index, is_domain: true, .. } if index == shared_index => {
                counts.domain += 1
            }
            Operator::ReadShared { index, .. } if index == shared_index => counts.ordinary += 1,
            _ => {}
        });
    }
    counts
}

/// Replaces the readers of such relations by copies. The relations themselves become empty. With
/// `keeps_domains`, one that a domain reads stays, so that the predicates of its other readers can reach both.
pub fn inline_shared_relations(query: &mut Query, keeps_domains: bool) {
    for shared_index in (0..query.shared.len()).rev() {
        let counts = count_readers(query, shared_index);
        if keeps_domains && counts.domain > 0
            || counts.ordinary + counts.domain > 1 && !query.shared[shared_index].has_only(&is_repeatable)
        {
            continue;
        }
        let body = std::mem::take(&mut query.shared[shared_index]);
        let mut inline = |reader: &mut Relation| {
            if matches!(reader.operator, Operator::ReadShared { index, .. } if index == shared_index) {
                query.types.inline_reader(reader, &body);
            }
        };
        let consumers = query.shared[shared_index + 1..].iter_mut().chain([&mut query.root]);
        consumers.for_each(|consumer| consumer.visit_mut(&mut inline));
    }
}
