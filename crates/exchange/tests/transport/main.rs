//! Tests of the exchange over real sockets and spill files.

mod cluster;
mod delivery;
mod faults;
mod memory;
