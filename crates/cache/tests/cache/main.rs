//! Tests of the cache through its public interface.

mod codings;
mod faults;
mod harness;
mod limits;
mod round_trips;
mod transfers;
