//! The partitions to which one producer of an exchange sends.
//!
//! Two-level routing divides the `n` destinations into about `sqrt(n)` contiguous *groups*. A producer sends all rows
//! for a group to one member of it, the *relay*, which sends them on within the group. The relays are a stage of
//! their own, of width `n`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    Direct,
    ToRelay,
    FromRelay,
}

/// The consumer partition that gets the rows of a range of destinations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub receiver: usize,
    pub destinations: Range<usize>,
}

impl Hop {
    /// Returns the routes of the producer partition `sender`. Their destinations are ascending and contiguous.
    pub fn list_routes(self, sender: usize, destination_count: usize) -> Vec<Route> {
        let group_count = (destination_count as f64).sqrt().round() as usize;
        let get_start = |group: usize| (group * destination_count).div_ceil(group_count);
        let get_members = |group| get_start(group)..get_start(group + 1);
        let own_group = get_members(sender * group_count / destination_count);
        let create_direct_route = |receiver| Route { receiver, destinations: receiver..receiver + 1 };
        match self {
            Self::Direct => (0..destination_count).map(create_direct_route).collect(),
            Self::FromRelay => own_group.map(create_direct_route).collect(),
            // Workers at equal offsets in their groups relay for each other, so traffic flows in both directions.
            Self::ToRelay => (0..group_count)
                .map(get_members)
                .map(|members| Route {
                    receiver: members.start + (sender - own_group.start) % members.len(),
                    destinations: members,
                })
                .collect(),
        }
    }

    /// Returns the most routes that any sender has.
    pub fn get_max_route_count(self, destination_count: usize) -> usize {
        self.list_routes(0, destination_count).len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_hops_reach_each_destination_once() {
        for destination_count in (1..70).chain([400, 1000]) {
            for sender in 0..2 * destination_count {
                let mut receivers = Vec::new();
                for first in Hop::ToRelay.list_routes(sender, destination_count) {
                    let routes = Hop::FromRelay.list_routes(first.receiver, destination_count);
                    assert!(routes.len() <= Hop::FromRelay.get_max_route_count(destination_count));
                    assert!(routes.iter().map(|route| route.receiver).eq(first.destinations));
                    receivers.extend(routes.iter().map(|route| route.receiver));
                }
                assert!(receivers.into_iter().eq(0..destination_count));
            }
        }
    }

    #[test]
    fn every_relay_of_a_square_has_equally_many_senders() {
        let mut sender_counts = [0; 400];
        let routes = (0..400).flat_map(|sender| Hop::ToRelay.list_routes(sender, 400));
        routes.for_each(|route| sender_counts[route.receiver] += 1);
        assert_eq!(sender_counts, [20; 400]);
    }
}
