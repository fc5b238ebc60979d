//! Decides which shared relations are spooled, and which are computed again by each reader.

use crate::relation::{Operator, Query, Relation};

/// Whether running `operator` again gives the same rows, at no more cost than storing them.
fn is_repeatable(operator: &Operator) -> bool {
    use Operator::{Filter, Map, ReadShared, Scan, Union, Values};
    matches!(operator, Scan(_) | Values { .. } | ReadShared { .. } | Filter(_) | Map(_) | Union(_))
        && operator.is_deterministic()
}

fn is_reader(operator: &Operator, shared_index: usize) -> bool {
    matches!(operator, Operator::ReadShared { index, .. } if *index == shared_index)
}

/// Replaces the readers of such relations by copies. The relations themselves become empty.
pub fn inline_shared_relations(query: &mut Query) {
    for index in (0..query.shared.len()).rev() {
        let (earlier, later) = query.shared.split_at_mut(index + 1);
        let mut consumers: Vec<&mut Relation> = later.iter_mut().chain([&mut query.root]).collect();
        let mut reader_count = 0;
        for consumer in &consumers {
            consumer.visit(&mut |operator| reader_count += usize::from(is_reader(operator, index)));
        }
        if reader_count > 1 && !earlier[index].has_only(&is_repeatable) {
            continue;
        }
        let body = std::mem::take(&mut earlier[index]);
        let mut inline = |reader: &mut Relation| {
            if let Operator::ReadShared { columns, .. } = &reader.operator
                && is_reader(&reader.operator, index)
            {
                let (mut copy, renames) = query.types.copy_relation(&body);
                let renames = columns.iter().map(|(column, source)| (renames[source], *column)).collect();
                copy.visit_mut(&mut |relation| relation.operator.rename_columns(&renames));
                *reader = copy;
            }
        };
        consumers.iter_mut().for_each(|consumer| consumer.visit_mut(&mut inline));
    }
}
