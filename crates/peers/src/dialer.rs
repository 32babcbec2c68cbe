//! When each target is dialed.
//!
//! A first dial starts at once. After a failure the delay doubles up to a low cap, so that a peer
//! that returns is connected quickly. Retries of roster nodes also share one budget, so that a node
//! that reaches no peer dials a few times a second in total. A retry that succeeds refills that
//! budget, because the other targets have probably returned too.

use std::collections::{BTreeMap, BTreeSet};

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, SECOND_US, Timestamp, TokenBucket};

const RETRY_DELAY_US: u64 = 50 * MILLISECOND_US;
const RETRY_DELAY_US_MAX: u64 = 400 * MILLISECOND_US;
/// The driver's timeout for the TCP handshake.
const TIMED_OUT_US: u64 = SECOND_US;
const RETRY_BURST_DIALS: u64 = 256;
const RETRY_DIALS_PER_S: u64 = 8;
/// The retries that one successful retry earns.
const RETRY_REFUND_DIALS: u64 = 64;
/// An identity that was not dialed for this long has a first dial again.
const ATTEMPTS_LIFETIME_US: u64 = 120 * SECOND_US;

/// The dials of one identity since it last had a stable connection.
#[derive(Debug, Default)]
struct Attempts {
    count: u32,
    /// While a dial is pending, its start.
    retry_at: Timestamp,
    has_failed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Dialer {
    /// True for a configured peer. Its retries need no budget, because the operator bounds them.
    targets: BTreeMap<PublicKey, bool>,
    /// The targets without a working connection.
    unconnected: BTreeSet<PublicKey>,
    pending: BTreeSet<PublicKey>,
    attempts: BTreeMap<PublicKey, Attempts>,
    /// How many connections of a target have stalled in a row, without a failed dial in between.
    stall_counts: BTreeMap<PublicKey, u32>,
    retry_budget: TokenBucket<RETRY_BURST_DIALS, RETRY_DIALS_PER_S>,
}

impl Dialer {
    pub fn add_target(&mut self, identity: PublicKey, is_configured: bool, is_connected: bool) {
        self.targets.entry(identity).or_insert(is_configured);
        self.set_connected(identity, is_connected);
    }

    /// Removes a target, unless it is configured.
    pub fn remove_target(&mut self, identity: &PublicKey) {
        if self.targets.get(identity) == Some(&false) {
            self.targets.remove(identity);
            self.clear_stalls(identity);
            self.unconnected.remove(identity);
        }
    }

    /// Forgets the failures of an identity, which has a stable connection or another address.
    pub fn clear_attempts(&mut self, identity: &PublicKey) {
        self.attempts.remove(identity);
    }

    pub fn is_target(&self, identity: &PublicKey) -> bool {
        self.targets.contains_key(identity)
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = PublicKey> {
        self.targets.keys().copied()
    }

    fn find_attempts(&self, now: Timestamp, identity: &PublicKey) -> Option<&Attempts> {
        self.attempts.get(identity).filter(|it| now < it.retry_at + ATTEMPTS_LIFETIME_US)
    }

    pub fn set_connected(&mut self, identity: PublicKey, is_connected: bool) {
        if is_connected {
            self.unconnected.remove(&identity);
        } else if self.is_target(&identity) {
            self.unconnected.insert(identity);
        }
    }

    /// Ends the pending dial of `identity`. A dial that has timed out was its own delay.
    pub fn finish_dial(&mut self, now: Timestamp, identity: &PublicKey) {
        self.pending.remove(identity);
        if let Some(attempts) = self.attempts.get_mut(identity)
            && now < attempts.retry_at + TIMED_OUT_US
        {
            let delay_us = RETRY_DELAY_US << attempts.count.saturating_sub(1).min(8);
            attempts.retry_at = now + delay_us.min(RETRY_DELAY_US_MAX);
        }
    }

    pub fn record_stall(&mut self, identity: PublicKey) {
        if self.is_target(&identity) {
            let count = self.stall_counts.entry(identity).or_default();
            *count = count.saturating_add(1);
        }
    }

    pub fn clear_stalls(&mut self, identity: &PublicKey) {
        self.stall_counts.remove(identity);
    }

    /// Returns true if handshakes pass and connections stall, as on a path that drops large packets
    /// without an ICMP message. One stall may be an outage that has ended before the dial.
    pub fn needs_small_segments(&self, identity: &PublicKey) -> bool {
        self.stall_counts.get(identity) > Some(&1)
    }

    pub fn record_failure(&mut self, identity: &PublicKey) {
        if let Some(attempts) = self.attempts.get_mut(identity) {
            attempts.has_failed = true;
        }
    }

    /// Notes the first frame of a connection, which shows that the peer admitted it.
    pub fn record_success(&mut self, identity: &PublicKey) {
        if self.attempts.get_mut(identity).is_some_and(|it| std::mem::take(&mut it.has_failed)) {
            self.retry_budget.refund(RETRY_REFUND_DIALS);
        }
    }

    /// Returns the targets that lack both a working connection and a pending dial, those whose
    /// retry has been due for longest first.
    pub fn list_unconnected(&self) -> Vec<PublicKey> {
        let mut identities: Vec<_> =
            self.unconnected.iter().filter(|it| !self.pending.contains(it)).copied().collect();
        identities.sort_by_cached_key(|it| self.attempts.get(it).map(|it| it.retry_at));
        identities
    }

    /// Returns true, and counts the dial as pending, if `identity` is to be dialed now.
    pub fn try_start_dial(&mut self, now: Timestamp, identity: PublicKey) -> bool {
        if !self.unconnected.contains(&identity) || self.pending.contains(&identity) {
            return false;
        }
        match self.find_attempts(now, &identity).map(|attempts| attempts.retry_at) {
            None => self.clear_attempts(&identity),
            Some(retry_at) if now < retry_at => return false,
            Some(_) if self.targets[&identity] || self.retry_budget.try_charge(now, 1) => {}
            Some(_) => return false,
        }
        let attempts = self.attempts.entry(identity).or_default();
        (attempts.count, attempts.retry_at) = (attempts.count.saturating_add(1), now);
        self.pending.insert(identity);
        true
    }
}
