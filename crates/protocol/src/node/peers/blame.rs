//! Offenses, budgets and bans.
//!
//! Every frame ends in `account_for_frame`. Only an [`Offense`] can lead to a disconnection.
//! Useless traffic, which an honest peer can cause, loses its credit and is then read more slowly.
//! A flooder is left out of live blocks altogether: pushing to a peer that forwards nothing would
//! put its download on the other members' uplinks.

use witness_commitment::{CHUNK_LEN, PublicKey};

use crate::limits::SECOND_US;
use crate::node::Node;
use crate::peer::{Account, Slot, Subscription};
use crate::wire::RECORD_OVERHEAD_LEN;
use crate::{Action, ChunkScheme, CloseReason, Message, Offense, Timestamp};

/// The first ban. Each further one doubles, up to `BAN_LEVEL_MAX` times.
const BAN_US: u64 = 2 * SECOND_US;
const BAN_LEVEL_MAX: u32 = 8;
/// A ban this long after the end of the previous one starts again at `BAN_US`.
const BAN_RESET_US: u64 = 600 * SECOND_US;
/// Shares of the useless budget at which the subscription is withdrawn and renewed.
const WITHDRAWAL_PERCENT: u64 = 50;
const RENEWAL_PERCENT: u64 = 40;
/// Pauses last this much longer than the debt, so that they are not renewed for every frame.
const PAUSE_MARGIN_US: u64 = SECOND_US / 4;
/// A peer counts as a flooder for this long after a flood frame or a pause of its reads.
const FLOODING_US: u64 = 5 * SECOND_US;
/// The same after an offense, of which a peer can afford only one in 8 s.
const OFFENDING_US: u64 = 30 * SECOND_US;
/// A flood frame costs this many times its length. The bursts of a dozen flooders would otherwise
/// occupy the downlink for a whole block.
const FLOOD_COST_FACTOR: u64 = 16;
/// The same for an offense: the second full frame bans, before its sender has taken much of a block.
const OFFENSE_COST_FACTOR: u64 = 8;

/// The value of a frame that is no offense.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usefulness {
    /// New or requested. The amount is bounded by what this node asked for.
    Useful,
    /// Carries nothing new, but every peer sends some: heartbeats, repeated announcements.
    Routine,
    Useless,
    /// Useless: a commitment that this node does not admit. Its producer may send a valid block next.
    Surplus,
    /// Useless, and sent by no relay. It marks its sender as a flooder.
    Flood,
}

pub(crate) type Outcome = Result<Usefulness, Box<Offense>>;

pub(crate) fn build_malformed(reason: String) -> Box<Offense> {
    Box::new(Offense::MalformedFrame { reason })
}

impl<S: ChunkScheme> Node<S> {
    /// Charges a frame of `len` bytes, and a TLS record for it, to its sender. The peer may be gone
    /// afterwards.
    pub(crate) fn account_for_frame(
        &mut self,
        now: Timestamp,
        slot: Slot,
        len: u64,
        outcome: Outcome,
    ) {
        let len = len + RECORD_OVERHEAD_LEN as u64;
        match outcome {
            Ok(usefulness) => self.charge_bytes(now, slot, len, usefulness),
            Err(offense) => self.record_offense(now, slot, len, *offense),
        }
    }

    pub(crate) fn charge_bytes(
        &mut self,
        now: Timestamp,
        slot: Slot,
        len: u64,
        usefulness: Usefulness,
    ) {
        let account = &mut self.peers[slot].account;
        let cost = match usefulness {
            Usefulness::Useful => return,
            Usefulness::Routine if account.control.try_charge(now, len) => return,
            Usefulness::Routine | Usefulness::Useless | Usefulness::Surplus => len,
            Usefulness::Flood => {
                account.mark_flooding(now + FLOODING_US);
                len * FLOOD_COST_FACTOR
            }
        };
        account.useless.charge(now, cost - len);
        if usefulness != Usefulness::Surplus {
            account.withdrawal.charge(now, cost);
        }
        account.charge_useless(now, len);
        self.counters.useless_bytes_received += len;
        self.enforce_budgets(now, slot);
    }

    /// Marks a peer whose control frames carry nothing new at a rate that no relay reaches. That
    /// takes it out of a block long before its useless budget is empty.
    pub(crate) fn measure_control_rate(&mut self, now: Timestamp, slot: Slot, len: u64) {
        let account = &mut self.peers[slot].account;
        if !account.control_peak.try_charge(now, len) {
            account.mark_flooding(now + FLOODING_US);
        }
    }

    /// Returns the account of an identity, connected or not.
    pub(crate) fn find_account_mut(&mut self, identity: &PublicKey) -> Option<&mut Account> {
        match self.peers.find_identity(identity) {
            Some(slot) => Some(&mut self.peers[slot].account),
            None => self.accounts.get_mut(identity),
        }
    }

    /// Charges bytes that became no frame. Their connection may have ended.
    pub(crate) fn charge_discarded(&mut self, now: Timestamp, identity: &PublicKey, len: u64) {
        if let Some(slot) = self.peers.find_identity(identity) {
            self.charge_bytes(now, slot, len, Usefulness::Useless);
        } else if let Some(account) = self.accounts.get_mut(identity) {
            account.charge_useless(now, len);
            self.counters.useless_bytes_received += len;
        }
    }

    /// Withdraws or renews the subscription, and pauses reads while a budget is in debt.
    pub(crate) fn enforce_budgets(&mut self, now: Timestamp, slot: Slot) {
        let accepts_pushes = self.accepts_pushes(slot);
        let peer = &mut self.peers[slot];
        let debt_end = peer.account.useless.get_debt_end().max(peer.account.sync.get_debt_end());
        if debt_end > now.max(peer.reads_paused_until) {
            let until = debt_end + PAUSE_MARGIN_US;
            peer.reads_paused_until = until;
            if peer.account.useless.get_debt_end() > now {
                peer.account.mark_flooding(until + FLOODING_US);
            }
            self.actions.push_back(Action::PauseReads { connection: peer.connection, until });
        }
        // Surplus commitments count half, so that their producer can still push its next block.
        // A node on a slow link withdraws as if the budget were used up.
        let Account { useless, withdrawal, .. } = &peer.account;
        let used_percent = match accepts_pushes {
            true => withdrawal.get_used_percent(now).max(useless.get_used_percent(now) / 2),
            false => 100,
        };
        // A new connection has no withdrawal to keep.
        let renewal_percent =
            if now == peer.connected_at { WITHDRAWAL_PERCENT } else { RENEWAL_PERCENT };
        match (peer.subscription, used_percent) {
            (Subscription::Active, WITHDRAWAL_PERCENT..) => {
                peer.subscription = Subscription::Withdrawing;
                self.send(slot, Message::Unsubscribe);
            }
            (Subscription::Withdrawn, _) if used_percent < renewal_percent => {
                peer.subscription = Subscription::Active;
                self.send(slot, Message::Subscribe);
            }
            _ => {}
        }
    }

    /// The only function that penalizes a peer.
    fn record_offense(&mut self, now: Timestamp, slot: Slot, len: u64, offense: Offense) {
        let (identity, account) = (self.peers[slot].identity, &mut self.peers[slot].account);
        account.penalty_count += 1;
        account.invalid_bytes_received += len;
        account.useless.charge(now, len);
        account.ranking.demote_for_misbehavior(now);
        // A producer's relay sends invalid chunks for a bogus commitment, and stays a validator.
        let mut cost = len;
        if !matches!(offense, Offense::InvalidChunk { .. }) {
            cost *= OFFENSE_COST_FACTOR;
            account.mark_flooding(now + OFFENDING_US);
        }
        account.invalid.charge(now, cost.max(CHUNK_LEN as u64));
        self.counters.penalties += 1;
        self.counters.invalid_bytes_received += len;
        let is_over_budget = account.invalid.get_debt_end() > now;
        if is_over_budget {
            if now > account.banned_until + BAN_RESET_US {
                account.ban_level = 0;
            }
            account.banned_until = now + (BAN_US << account.ban_level);
            account.ban_level = (account.ban_level + 1).min(BAN_LEVEL_MAX);
            account.ban_count += 1;
            self.counters.bans += 1;
            self.close_connection(slot, CloseReason::Banned);
        } else {
            self.enforce_budgets(now, slot);
        }
        self.record_evidence(identity, offense);
    }

    /// Ranks a peer last for a while. This is no penalty.
    pub(crate) fn demote_peer(&mut self, now: Timestamp, slot: Slot) {
        self.counters.demotions += u64::from(self.peers[slot].account.ranking.demote(now));
    }
}
