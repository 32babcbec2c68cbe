//! A token bucket that can go into debt.

use crate::{SECOND_US, Timestamp};

/// Starts full. It stores the time at which it is full again, so it needs no refill step.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<const BURST: u64, const PER_S: u64> {
    full_at: Timestamp,
}

impl<const BURST: u64, const PER_S: u64> TokenBucket<BURST, PER_S> {
    const BURST_US: u64 = BURST * SECOND_US / PER_S;

    pub fn charge(&mut self, now: Timestamp, amount: u64) {
        self.full_at = self.full_at.max(now) + (amount * SECOND_US).div_ceil(PER_S);
    }

    /// Charges `amount` unless the bucket is already in debt.
    pub fn try_charge(&mut self, now: Timestamp, amount: u64) -> bool {
        let is_allowed = self.get_debt_end() <= now;
        if is_allowed {
            self.charge(now, amount);
        }
        is_allowed
    }

    pub fn refund(&mut self, amount: u64) {
        self.full_at = self.get_refill_time(amount);
    }

    /// Returns the amount that can be charged without debt.
    pub fn get_balance(&self, now: Timestamp) -> u64 {
        Self::BURST_US.saturating_sub(self.full_at.saturating_sub(now)) * PER_S / SECOND_US
    }

    /// Returns the time from which the bucket is no longer in debt.
    pub fn get_debt_end(&self) -> Timestamp {
        self.full_at.saturating_sub(Self::BURST_US)
    }

    /// Returns the time from which at most `amount` is used.
    pub fn get_refill_time(&self, amount: u64) -> Timestamp {
        self.full_at.saturating_sub(amount * SECOND_US / PER_S)
    }

    pub fn get_used_percent(&self, now: Timestamp) -> u64 {
        self.full_at.saturating_sub(now) * 100 / Self::BURST_US
    }
}
