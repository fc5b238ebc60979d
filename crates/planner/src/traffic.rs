//! What an exchange costs in one hop and in two, in nanoseconds on its busiest workers.
//!
//! journal/wide-exchanges.md has the measurements behind the constants.

use plimsoll_protocol::exchange::compute_frame_bytes;
use plimsoll_protocol::routing::Hop;

use crate::cost::Size;

/// Of each frame, with its announcement and grant, at both ends.
const FRAME_COST: f64 = 1.5e5;
/// Of each byte in the kernel and in TLS, at both ends.
const NETWORK_BYTE_COST: f64 = 1.0;
/// Of the two round trips through the coordinator with which a wide stage starts and ends.
const RELAY_STAGE_COST: f64 = 1e7;
/// Among fewer workers frames are large, so relays would only add work.
const MIN_RELAY_WIDTH: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangeRouting {
    Direct,
    Relay,
}

impl ExchangeRouting {
    pub fn list_hops(self) -> &'static [Hop] {
        if self == Self::Relay { &[Hop::ToRelay, Hop::FromRelay] } else { &[Hop::Direct] }
    }
}

/// What one exchange carries.
pub struct Traffic {
    pub size: Size,
    /// The rows that relays would send on, which are fewer if they merge groups.
    pub relayed_row_count: f64,
    pub sender_count: u32,
    pub destination_count: u32,
    pub is_broadcast: bool,
}

impl Traffic {
    pub fn choose_routing(&self, pool_bytes: u64) -> ExchangeRouting {
        let copy_count = if self.is_broadcast { self.get_channel_count(Hop::ToRelay) } else { 1 };
        let recoded = Size { row_count: self.relayed_row_count * copy_count as f64, ..self.size };
        let relay_cost = self.get_hop_cost(Hop::ToRelay, pool_bytes)
            + recoded.get_exchange_cost() / self.get_sender_count(Hop::FromRelay)
            + self.get_hop_cost(Hop::FromRelay, pool_bytes)
            + RELAY_STAGE_COST;
        let is_wide = self.sender_count.max(self.destination_count) >= MIN_RELAY_WIDTH;
        match is_wide && relay_cost < self.get_hop_cost(Hop::Direct, pool_bytes) {
            true => ExchangeRouting::Relay,
            false => ExchangeRouting::Direct,
        }
    }

    /// Returns the CPU time of all workers for the frames of `hop`. Rows that stay on their worker need none.
    pub fn get_network_cost(&self, hop: Hop, pool_bytes: u64) -> f64 {
        let (sender_count, receiver_count) = (self.get_sender_count(hop), f64::from(self.destination_count));
        let remote_fraction = 1.0 - 1.0 / sender_count.max(receiver_count);
        self.get_hop_cost(hop, pool_bytes) * sender_count.min(receiver_count) * remote_fraction
    }

    /// Returns what one sender of `hop` sends on all its channels.
    pub fn get_sent_size(&self, hop: Hop) -> Size {
        let row_count = if hop == Hop::FromRelay { self.relayed_row_count } else { self.size.row_count };
        let copy_count = match hop {
            _ if !self.is_broadcast => 1,
            Hop::ToRelay => self.get_channel_count(hop),
            Hop::Direct | Hop::FromRelay => self.destination_count as usize,
        };
        Size { row_count: row_count * copy_count as f64 / self.get_sender_count(hop), ..self.size }
    }

    pub fn get_channel_count(&self, hop: Hop) -> usize {
        hop.get_max_route_count(self.destination_count as usize)
    }

    /// Counts only the relays that some producer sends to.
    fn get_sender_count(&self, hop: Hop) -> f64 {
        let producer_count = f64::from(self.sender_count);
        let relay_count = producer_count * self.get_channel_count(Hop::ToRelay) as f64;
        if hop == Hop::FromRelay { relay_count.min(self.destination_count.into()) } else { producer_count }
    }

    fn get_hop_cost(&self, hop: Hop, pool_bytes: u64) -> f64 {
        let (size, channel_count) = (self.get_sent_size(hop), self.get_channel_count(hop));
        let slot_count = if self.is_broadcast { 1 } else { channel_count };
        let (bytes, frame_bytes) =
            (size.get_state_bytes(), compute_frame_bytes(slot_count, pool_bytes as usize));
        let frame_count = size.row_count.min(channel_count as f64) + bytes / frame_bytes as f64;
        let senders_per_receiver = self.get_sender_count(hop) / f64::from(self.destination_count);
        (frame_count * FRAME_COST + bytes * NETWORK_BYTE_COST) * senders_per_receiver.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::ExchangeRouting::{Direct, Relay};
    use super::*;

    const SMALL_POOL_BYTES: u64 = 110 << 20;

    /// Each sender has `row_count` rows of 10 bytes.
    fn create_traffic(sender_count: u32, destination_count: u32, row_count: f64) -> Traffic {
        let size = Size { row_count: row_count * f64::from(sender_count), row_bytes: 10.0 };
        Traffic {
            size,
            relayed_row_count: size.row_count,
            sender_count,
            destination_count,
            is_broadcast: false,
        }
    }

    #[test]
    fn relays_replace_only_small_frames() {
        for (width, row_count, pool_bytes, expected) in [
            (16, 1e3, SMALL_POOL_BYTES, Direct),
            (16, 1e9, SMALL_POOL_BYTES, Direct),
            (400, 0.0, SMALL_POOL_BYTES, Direct),
            (400, 1e5, SMALL_POOL_BYTES, Relay),
            (400, 15e6, SMALL_POOL_BYTES, Direct),
            (1000, 15e6, SMALL_POOL_BYTES, Relay),
            (1000, 15e6, 40 << 30, Direct),
        ] {
            let routing = create_traffic(width, width, row_count).choose_routing(pool_bytes);
            assert_eq!(routing, expected, "{width} workers with {row_count} rows and {pool_bytes} bytes");
        }
    }

    #[test]
    fn network_cost_of_the_same_rows_grows_with_the_width() {
        let [local_cost, narrow_cost, wide_cost] = [1, 8, 400].map(|width| {
            create_traffic(width, width, 6e9 / f64::from(width))
                .get_network_cost(Hop::Direct, SMALL_POOL_BYTES)
        });
        assert_eq!(local_cost, 0.0);
        assert!(0.0 < narrow_cost && 2.0 * narrow_cost < wide_cost);
    }

    #[test]
    fn relays_that_merge_rows_pay_off_at_any_size() {
        let traffic = create_traffic(400, 400, 15e6);
        let traffic = Traffic { relayed_row_count: traffic.size.row_count / 20.0, ..traffic };
        assert_eq!(traffic.choose_routing(SMALL_POOL_BYTES), Relay);
    }

    #[test]
    fn relays_spread_a_wide_broadcast_from_one_sender() {
        for (width, expected) in [(8, Direct), (400, Relay)] {
            let traffic = Traffic { is_broadcast: true, ..create_traffic(1, width, 1e6) };
            assert_eq!(traffic.choose_routing(SMALL_POOL_BYTES), expected);
        }
    }
}
