//! The memory that one client holds for as long as it chooses: messages, prepared statements and cursors.

use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_protocol::Result;

use crate::{Pool, Reservation};

/// What a client may hold without a reservation, so that ordinary statements run when the pool is full.
const UNRESERVED_BYTES: usize = 64 << 10;
/// A charge of this size is never refused, so that a client at its limit can still fetch, close and deallocate.
const GUARANTEED_CHARGE_BYTES: usize = 16 << 10;

/// Clones refer to the same account.
#[derive(Clone)]
pub struct Account(Arc<Mutex<State>>);

struct State {
    charged_bytes: usize,
    reservation: Reservation,
}

impl State {
    fn reserve_total(&mut self, charged_bytes: usize) -> Result<()> {
        self.reservation.resize(charged_bytes.saturating_sub(UNRESERVED_BYTES))
    }
}

impl Account {
    pub fn new(pool: &Pool) -> Self {
        Self(Arc::new(Mutex::new(State { charged_bytes: 0, reservation: pool.create_reservation() })))
    }

    pub fn create_charge(&self) -> Charge {
        Charge { account: self.clone(), byte_count: 0 }
    }

    pub fn charge_bytes(&self, byte_count: usize) -> Result<Charge> {
        let mut charge = self.create_charge();
        charge.resize(byte_count).map(|()| charge)
    }

    /// Fails if the account uses its pool and less than `free_fraction` of the pool is free. This must precede
    /// keeping a charge beyond a statement, which bounds the number of guaranteed charges.
    pub fn check_headroom(&self, free_fraction: f64) -> Result<()> {
        let state = &mut *self.0.lock();
        state.reserve_total(state.charged_bytes)?;
        match state.reservation.byte_count == 0 || state.reservation.pool.get_free_fraction() >= free_fraction
        {
            true => Ok(()),
            false => Err(state.reservation.pool.build_error(state.charged_bytes)),
        }
    }
}

/// A part of an account. Dropping it returns its bytes.
pub struct Charge {
    account: Account,
    byte_count: usize,
}

impl Charge {
    /// Only growth can fail.
    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        let mut state = self.account.0.lock();
        let charged_bytes = state.charged_bytes - self.byte_count + byte_count;
        let outcome = state.reserve_total(charged_bytes);
        if byte_count > self.byte_count.max(GUARANTEED_CHARGE_BYTES) {
            outcome?;
        }
        (state.charged_bytes, self.byte_count) = (charged_bytes, byte_count);
        Ok(())
    }

    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.resize(self.byte_count + byte_count)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}
