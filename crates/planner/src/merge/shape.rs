//! The tables and keys of a pass, and how a query would use them.

use std::collections::BTreeMap;
use std::sync::Arc;

use plimsoll_table::Table;

use super::MergeableQuery;
use super::sites::{JoinSite, ScanSite};
use crate::relation::{ColumnId, Operator, PositionalExpr, Query, Relation};

/// A pass scans one table, or two that it joins, and partitions their rows by `keys` if there are any.
#[derive(Clone)]
pub struct Shape(pub Vec<Side>);

#[derive(Clone)]
pub struct Side {
    pub table: Arc<Table>,
    pub keys: Vec<PositionalExpr>,
}

impl PartialEq for Side {
    fn eq(&self, other: &Self) -> bool {
        self.keys == other.keys && self.table.has_same_definition(&other.table)
    }
}

/// What one query takes from a pass: the output of its join, or else the rows of one or both sides.
#[derive(Clone)]
pub struct Usage<'a> {
    pub member: &'a MergeableQuery,
    /// By side.
    pub scans: [Option<&'a ScanSite>; 2],
    pub join: Option<&'a JoinSite>,
}

/// A query with [`Operator::ReadShared`] in place of what a pass computes. The readers have no columns yet.
pub struct Remainder {
    pub query: Query,
    /// By side, the columns that the pass must provide.
    pub columns: [BTreeMap<ColumnId, PositionalExpr>; 2],
}

impl MergeableQuery {
    /// Returns the shapes that suit the query's largest scan.
    pub(super) fn list_shapes(&self) -> Vec<Shape> {
        let scans = &self.sites.scans;
        let get_rows = |index: usize| scans[index].scan.size.row_count;
        let largest = (0..scans.len()).max_by(|&left, &right| get_rows(left).total_cmp(&get_rows(right)));
        let largest = largest.expect("a mergeable query has a scan");
        let build_side = |scan: usize, keys| Side { table: scans[scan].scan.table.clone(), keys };
        let joins = self.sites.joins.iter().filter(|join| join.scans.contains(&largest)).map(|join| {
            Shape(
                [0, 1]
                    .map(|side| {
                        build_side(join.scans[side], join.keys.iter().map(|key| key[side].clone()).collect())
                    })
                    .into(),
            )
        });
        let partition_side = |scan: usize| {
            let keys =
                scans[scan].consumer_keys.iter().filter(|key| matches!(key, PositionalExpr::Column(_)));
            build_side(scan, keys.cloned().collect())
        };
        let first = partition_side(largest);
        // Joins of other types share the shuffles of both their inputs.
        let second = scans[largest].joined_scan.map(partition_side);
        let pair = second
            .filter(|second| {
                !second.keys.is_empty()
                    && second.keys.len() == scans[largest].consumer_keys.len()
                    && second.keys.len() == first.keys.len()
            })
            .map(|second| vec![first.clone(), second]);
        joins
            .chain(pair.into_iter().chain([vec![first], vec![build_side(largest, Vec::new())]]).map(Shape))
            .collect()
    }

    pub(super) fn find_usage(&self, Shape(sides): &Shape) -> Option<Usage<'_>> {
        let scans = &self.sites.scans;
        let match_join = |join: &JoinSite, order: [usize; 2]| {
            let [first, second] = &sides[..] else { return false };
            let keys = Vec::from_iter(join.keys.iter().map(|key| (&key[order[0]], &key[order[1]])));
            let expected = Vec::from_iter(first.keys.iter().zip(&second.keys));
            (order[0] == 0 || !join.is_left_join)
                && sides
                    .iter()
                    .zip(order)
                    .all(|(side, input)| side.table.has_same_definition(&scans[join.scans[input]].scan.table))
                && keys.iter().all(|key| expected.contains(key))
                && expected.iter().all(|key| keys.contains(key))
        };
        for join in &self.sites.joins {
            if let Some(order) = [[0, 1], [1, 0]].into_iter().find(|&order| match_join(join, order)) {
                return Some(Usage {
                    member: self,
                    scans: order.map(|input| Some(&scans[join.scans[input]])),
                    join: Some(join),
                });
            }
        }
        let mut chosen = [None::<&ScanSite>; 2];
        for (index, side) in sides.iter().enumerate() {
            let sites = scans.iter().filter(|site| {
                side.table.has_same_definition(&site.scan.table)
                    && side.keys.iter().all(|key| {
                        matches!(key, PositionalExpr::Column(_)) && site.consumer_keys.contains(key)
                    })
                    && chosen[0].is_none_or(|other| other.path != site.path)
            });
            chosen[index] = sites.max_by(|left, right| left.row_count.total_cmp(&right.row_count));
        }
        chosen.iter().any(Option::is_some).then_some(Usage { member: self, scans: chosen, join: None })
    }
}

impl<'a> Usage<'a> {
    pub fn iterate_scans(&self) -> impl Iterator<Item = (usize, &'a ScanSite)> + use<'a> {
        self.scans.into_iter().enumerate().filter_map(|(side, site)| Some((side, site?)))
    }

    /// Whether the member's own plan reads any of these tables from the partition cache.
    pub fn is_cached(&self) -> bool {
        self.iterate_scans().any(|(_, site)| {
            self.member.cached_tables.iter().any(|table| Arc::ptr_eq(table, &site.scan.table))
        })
    }

    /// Returns the conjuncts of the filter on `side` that the pass evaluates.
    pub fn list_conjuncts(&self, side: usize) -> Vec<PositionalExpr> {
        let Some(site) = self.scans[side] else { return Vec::new() };
        site.shared_conjuncts.iter().filter_map(|conjunct| site.translate_expr(conjunct)).collect()
    }

    /// The reader of `side` has the index `query.shared.len() + side`. That of a join counts as side 0.
    pub fn build_remainder(&self) -> Remainder {
        let mut query = self.member.query.clone();
        let first_index = query.shared.len();
        for (side, site) in self.iterate_scans() {
            for length in 1..site.path.len() {
                if let Operator::Map(definitions) = &mut query.find_relation(&site.path[..length]).operator {
                    definitions.retain(|(column, _)| !site.definitions.contains_key(column));
                }
            }
            let mut reader = build_reader(first_index + side, Vec::new(), site.row_count);
            reader.add_filter(site.own_conjuncts.clone());
            *query.find_relation(&site.path) = reader;
        }
        if let Some(join) = self.join {
            self.member.sites.replace_join(
                &mut query,
                join,
                build_reader(first_index, Vec::new(), join.row_count),
            );
        }
        let read_columns = query.collect_read_columns();
        let columns = self.scans.map(|site| {
            let definitions = site.into_iter().flat_map(|site| &site.definitions);
            definitions
                .filter(|(column, _)| read_columns.contains(column))
                .map(|(column, expr)| (*column, expr.clone()))
                .collect()
        });
        Remainder { query, columns }
    }
}

pub fn build_reader(index: usize, columns: Vec<(ColumnId, ColumnId)>, row_count: f64) -> Relation {
    Relation {
        operator: Operator::ReadShared { index, columns, is_domain: false },
        inputs: Vec::new(),
        row_count,
    }
}

pub fn is_reader(relation: &Relation, reader_index: usize) -> bool {
    matches!(relation.operator, Operator::ReadShared { index, .. } if index == reader_index)
}
