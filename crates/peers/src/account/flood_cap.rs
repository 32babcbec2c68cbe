//! Promise P5 as one limit over all budgets of an identity.
//!
//! The budgets alone do not keep it: an exhausted wasted budget ends only new credit, and pushes and
//! each kind of request have credit of their own.

use std::collections::VecDeque;

use witness_primitives::{SECOND_US, Timestamp};

use crate::limits::{FLOOD_BURST_BYTES, FLOOD_BYTES_PER_S, FLOOD_WINDOW_US};

/// Charges within this period share one entry, so an identity has fewer than 100.
const RESOLUTION_US: u64 = 4 * SECOND_US;

#[derive(Debug)]
struct Charge {
    expires_from: Timestamp,
    len: u64,
}

/// A token bucket would refill during the first minute, which leaves 3.75 MiB less for the burst. Here
/// a byte counts for `FLOOD_WINDOW_US`, and then expires at `FLOOD_BYTES_PER_S`.
#[derive(Debug, Default)]
pub(crate) struct FloodCap {
    /// Oldest first.
    charges: VecDeque<Charge>,
    /// The sum of `charges`.
    charged_bytes: u64,
    /// The time up to which the rate has been used for expiry.
    expired_until: Timestamp,
    /// The refunds that exceeded `charged_bytes`. They pay for later charges.
    refunded_bytes: u64,
}

impl FloodCap {
    pub fn charge_bytes(&mut self, now: Timestamp, len: u64) {
        let paid_len = len.min(self.refunded_bytes);
        self.refunded_bytes -= paid_len;
        let len @ 1.. = len - paid_len else { return };
        self.remove_expired(now);
        self.charged_bytes += len;
        let expires_from = (now + FLOOD_WINDOW_US).next_multiple_of(RESOLUTION_US);
        match self.charges.back_mut() {
            Some(charge) if charge.expires_from == expires_from => charge.len += len,
            _ => self.charges.push_back(Charge { expires_from, len }),
        }
    }

    pub fn refund_bytes(&mut self, mut len: u64) {
        while let Some(charge) = self.charges.back_mut().filter(|_| len > 0) {
            let refund_len = len.min(charge.len);
            (charge.len, len) = (charge.len - refund_len, len - refund_len);
            self.charged_bytes -= refund_len;
            self.charges.pop_back_if(|charge| charge.len == 0);
        }
        self.refunded_bytes += len;
    }

    /// Returns how many further bytes keep the charges within `limit_bytes`.
    pub fn get_spare_bytes(&self, limit_bytes: u64) -> u64 {
        (limit_bytes + self.refunded_bytes).saturating_sub(self.charged_bytes)
    }

    /// Returns the time from which the charges are within `FLOOD_BURST_BYTES`, or 0 if they are now.
    pub fn get_debt_end(&self) -> Timestamp {
        let mut excess_len = self.charged_bytes.saturating_sub(FLOOD_BURST_BYTES);
        let mut debt_end = 0;
        for charge in &self.charges {
            let len @ 1.. = excess_len.min(charge.len) else { break };
            excess_len -= len;
            debt_end =
                debt_end.max(self.expired_until).max(charge.expires_from) + get_expiry_us(len);
        }
        debt_end
    }

    fn remove_expired(&mut self, now: Timestamp) {
        while let Some(charge) = self.charges.front_mut() {
            let start = self.expired_until.max(charge.expires_from);
            let len = charge.len.min(now.saturating_sub(start) * FLOOD_BYTES_PER_S / SECOND_US);
            if len == 0 {
                return;
            }
            charge.len -= len;
            self.charged_bytes -= len;
            self.expired_until = start + get_expiry_us(len);
            self.charges.pop_front_if(|charge| charge.len == 0);
        }
    }
}

fn get_expiry_us(len: u64) -> u64 {
    (len * SECOND_US).div_ceil(FLOOD_BYTES_PER_S)
}
