//! What a node knows about a connected peer, and what it remembers about an identity.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use witness_commitment::PublicKey;

use crate::delay::{DELAY_US_MAX, DelayEstimator};
use crate::limits::*;
use crate::node::{Activity, Lateness, Loss, Surplus, WarmUp};
use crate::ranking::Ranking;
use crate::token_bucket::TokenBucket;
use crate::{Bypass, ConnectionId, PeerRole, Timestamp};

/// Round trips from the handshake until the padding of a connection is acknowledged.
const WARM_UP_RTT_COUNT: u64 = 12;

/// Slow start needs this many round trips for the first chunks of a connection.
const COLD_CHUNK_RTT_COUNT: u64 = 3;

/// A node that has returned needs this time to restore and warm its links.
const RECOVERY_US: u64 = 2 * SECOND_US;

/// Indexes the connected peers. A slot is reused after its connection closes.
pub(crate) type Slot = usize;

/// Budgets and totals of one identity. They survive reconnects.
#[derive(Debug, Default)]
pub(crate) struct Account {
    pub useless: TokenBucket<USELESS_BURST_BYTES, USELESS_BYTES_PER_S>,
    /// Like `useless`, without surplus commitments. It decides on the subscription.
    pub withdrawal: TokenBucket<USELESS_BURST_BYTES, USELESS_BYTES_PER_S>,
    pub control: TokenBucket<CONTROL_BURST_BYTES, CONTROL_BYTES_PER_S>,
    pub control_peak: TokenBucket<CONTROL_PEAK_BURST_BYTES, CONTROL_PEAK_BYTES_PER_S>,
    pub parked_repeats: TokenBucket<PARKED_REPEAT_BURST_FRAMES, PARKED_REPEAT_FRAMES_PER_S>,
    /// Duplicates that this node received of chunks whose duty came from the peer.
    pub shared_duties: TokenBucket<SHARED_DUTY_BURST_CHUNKS, SHARED_DUTY_CHUNKS_PER_S>,
    pub invalid: TokenBucket<INVALID_BURST_BYTES, INVALID_BYTES_PER_S>,
    pub sync: TokenBucket<SYNC_BURST_BYTES, SYNC_BYTES_PER_S>,
    pub repeats: TokenBucket<REPEAT_BURST_BYTES, REPEAT_BYTES_PER_S>,
    /// Padding that this node requests from the peer. Its useful chunks refill it for a reconnect.
    pub padding: TokenBucket<{ WARM_UP_BYTES_MAX + 2 * MIB }, { 4 * KIB }>,
    /// Routes that this node sends to the peer.
    pub routes: TokenBucket<ROUTE_BURST_BYTES, ROUTE_BYTES_PER_S>,
    /// Pushed duplicates that are not counted as useless. Useful chunks earn it.
    pub duplicate_allowance_bytes: u64,
    /// Requested chunks that are not counted as routine. Each reply earns one.
    pub request_allowance_chunks: usize,
    pub ranking: Ranking,
    /// Until then the peer gets no pushes and no duties, and only spare time of the uplink.
    pub flooding_until: Timestamp,
    /// When the peer was last silent for long, or a planned connection to it was restored.
    pub absent_at: Option<Timestamp>,
    pub banned_until: Timestamp,
    pub ban_level: u32,
    pub ban_count: u64,
    pub penalty_count: u64,
    pub chunk_bytes_received: u64,
    pub chunk_bytes_sent: u64,
    pub invalid_bytes_received: u64,
    pub useless_bytes_received: u64,
}

impl Account {
    pub fn mark_flooding(&mut self, until: Timestamp) {
        self.flooding_until = self.flooding_until.max(until);
    }

    pub fn charge_useless(&mut self, now: Timestamp, len: u64) {
        self.useless.charge(now, len);
        self.useless_bytes_received += len;
    }

    pub fn add_duplicate_allowance(&mut self, useful_len: u64) {
        self.duplicate_allowance_bytes =
            (self.duplicate_allowance_bytes + useful_len / 2).min(DUPLICATE_ALLOWANCE_BYTES_MAX);
    }

    /// Returns false, and spends nothing, if the allowance is below `len` bytes.
    pub fn try_spend_duplicate_allowance(&mut self, len: u64) -> bool {
        let rest = self.duplicate_allowance_bytes.checked_sub(len);
        self.duplicate_allowance_bytes = rest.unwrap_or(self.duplicate_allowance_bytes);
        rest.is_some()
    }
}

/// This node's subscription at the peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Subscription {
    #[default]
    Active,
    Withdrawing,
    Withdrawn,
}

/// This node's reconciliation with the peer. One request is outstanding at a time.
#[derive(Debug, Default)]
pub(crate) struct SyncState {
    /// Inclusive ranges of heights.
    pub outstanding: Option<(u64, u64)>,
    pub queued: Option<(u64, u64)>,
    /// Known items that the outstanding reply may repeat without charge.
    pub repeat_allowance: usize,
    pub has_replied: bool,
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub connection: ConnectionId,
    pub identity: PublicKey,
    pub is_outbound: bool,
    pub connected_at: Timestamp,
    pub role: PeerRole,
    /// `None` if the peer or this node is outside the plan.
    pub cell: Option<u16>,
    pub account: Account,

    /// When the last frame arrived.
    pub heard_at: Timestamp,
    /// The peer is silent once this time has passed.
    pub expected_by: Timestamp,
    /// Since when the peer has reported that it receives nothing from this node.
    unheard_since: Option<Timestamp>,
    pub reads_paused_until: Timestamp,
    pub delay: DelayEstimator,
    pub status_sent_at: Timestamp,
    /// When this node promised its next heartbeat.
    pub status_due_at: Timestamp,
    pub chunk_sent_at: Timestamp,

    /// The load that the peer last reported.
    pub busy_until: Timestamp,
    pub duty_cost_us: u64,
    pub queue_age_us: u64,
    /// As in the peer's latest `Status`.
    pub is_sentry: bool,
    pub private_percent: u32,
    pub bypass: Bypass,
    /// The chunks that other sentries have supplied, beyond the most that this one's supply allows.
    pub supply_deficit: u32,
    /// When this node last chose the sentry to hand a witness to.
    pub promoted_at: Timestamp,
    /// When the duties that this node assigned to the peer would end if it had no others.
    pub assigned_until: Timestamp,

    pub activity: Activity,
    pub lateness: Lateness,
    pub loss: Loss,

    pub is_blocked: bool,
    pub is_subscriber: bool,
    pub subscription: Subscription,
    /// `None` until a reply has changed it.
    pub request_window: Option<u64>,
    /// When the peer last depended on this node's offers: it requested chunks of a live transfer, or
    /// gave a duty as the producer's relay.
    pub depended_at: Option<Timestamp>,
    pub sync: SyncState,
    pub surplus: Surplus,
    pub warm_up: WarmUp,
    pub padding_credit_bytes: u32,
    pub padding_owed_bytes: u32,
}

impl Peer {
    pub fn new(
        now: Timestamp,
        connection: ConnectionId,
        identity: PublicKey,
        is_outbound: bool,
        account: Account,
    ) -> Self {
        Self {
            connection,
            identity,
            is_outbound,
            connected_at: now,
            role: PeerRole::Random,
            cell: None,
            account,
            heard_at: now,
            expected_by: now + SECOND_US / 2,
            unheard_since: None,
            reads_paused_until: 0,
            delay: DelayEstimator::default(),
            status_sent_at: 0,
            status_due_at: now,
            chunk_sent_at: 0,
            busy_until: 0,
            duty_cost_us: 0,
            queue_age_us: 0,
            is_sentry: false,
            private_percent: 0,
            bypass: Bypass::None,
            supply_deficit: 0,
            promoted_at: 0,
            assigned_until: 0,
            activity: Activity::default(),
            lateness: Lateness::default(),
            loss: Loss::default(),
            is_blocked: false,
            is_subscriber: false,
            subscription: Subscription::Active,
            request_window: None,
            depended_at: None,
            sync: SyncState::default(),
            surplus: Surplus::default(),
            warm_up: WarmUp::default(),
            padding_credit_bytes: 0,
            padding_owed_bytes: 0,
        }
    }

    pub fn is_live(&self, now: Timestamp) -> bool {
        (self.reads_paused_until..=self.expected_by).contains(&now)
    }

    /// Returns true if the peer is trusted, and does its share of the forwarding.
    pub fn is_reliable(&self, now: Timestamp) -> bool {
        self.is_trusted(now) && !self.activity.is_inactive
    }

    /// Returns true if the peer is live, and has not left its cell's forwarding by unsubscribing.
    fn is_participating(&self, now: Timestamp) -> bool {
        self.is_live(now) && (self.is_subscriber || self.cell.is_none())
    }

    /// Returns true if the peer participates, and is neither demoted nor flooding.
    pub fn is_trusted(&self, now: Timestamp) -> bool {
        self.is_participating(now)
            && !self.account.ranking.is_demoted(now)
            && !self.is_flooding(now)
    }

    /// Returns true if the connection is new, and padding has not yet opened its congestion window.
    pub fn is_cold(&self, now: Timestamp) -> bool {
        now < self.connected_at + WARM_UP_RTT_COUNT * self.delay.get_rtt_us()
    }

    /// Returns the time until a chunk is acknowledged, or a request answered, without any queue.
    pub fn get_reply_time_us(&self, now: Timestamp) -> u64 {
        self.delay.get_rtt_us() * if self.is_cold(now) { COLD_CHUNK_RTT_COUNT } else { 1 }
    }

    /// Returns true if the peer has just returned, so that its links to others may not work yet.
    pub fn is_recovering(&self, now: Timestamp) -> bool {
        self.account.absent_at.is_some_and(|at| now <= at + RECOVERY_US)
    }

    pub fn is_flooding(&self, now: Timestamp) -> bool {
        now < self.account.flooding_until
    }

    pub fn may_push(&self) -> bool {
        self.subscription == Subscription::Active
    }

    pub fn is_cell_member(&self) -> bool {
        self.role == PeerRole::Cell
    }

    /// Returns how long a heartbeat is overdue, not counting time for which reads were paused.
    pub fn get_silence_us(&self, now: Timestamp) -> u64 {
        now.saturating_sub(self.expected_by.max(self.reads_paused_until))
    }

    /// Returns the `queue_delay_us` of a heartbeat to this peer. A long silence counts as a delay,
    /// unless this node's own link explains it.
    pub fn get_reported_delay_us(&self, now: Timestamp, is_link_slow: bool) -> u32 {
        let silence_us = self.get_silence_us(now);
        let delay_us = if silence_us > DELAY_US_MAX && !is_link_slow {
            silence_us
        } else {
            self.delay.inbound_queue_us
        };
        delay_us.try_into().unwrap_or(u32::MAX)
    }

    pub fn record_reported_delay(&mut self, now: Timestamp, queue_delay_us: u32) {
        let is_unheard = u64::from(queue_delay_us) > DELAY_US_MAX;
        self.unheard_since = is_unheard.then(|| self.unheard_since.unwrap_or(now));
    }

    /// Returns how long the connection has carried nothing in at least one direction. After a
    /// partition the two directions recover separately, and only one end may be able to dial.
    pub fn get_outage_us(&self, now: Timestamp) -> u64 {
        let unheard_us = self.unheard_since.map_or(0, |since| now - since);
        self.get_silence_us(now).max(unheard_us.saturating_sub(self.delay.get_rtt_us()))
    }

    /// Returns how long the peer's chunks currently take to arrive, beyond the path delay.
    pub fn get_lag_us(&self) -> u64 {
        self.delay.inbound_queue_us + self.queue_age_us
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    slots: Vec<Option<Peer>>,
    by_connection: BTreeMap<ConnectionId, Slot>,
    by_identity: BTreeMap<PublicKey, Slot>,
}

impl Peers {
    pub fn insert(&mut self, peer: Peer) -> Slot {
        let slot = self.slots.iter().position(Option::is_none).unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.by_connection.insert(peer.connection, slot);
        self.by_identity.insert(peer.identity, slot);
        self.slots[slot] = Some(peer);
        slot
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Peer> {
        let peer = self.slots[slot].take()?;
        self.by_connection.remove(&peer.connection);
        self.by_identity.remove(&peer.identity);
        Some(peer)
    }

    pub fn find_connection(&self, connection: ConnectionId) -> Option<Slot> {
        self.by_connection.get(&connection).copied()
    }

    pub fn find_identity(&self, identity: &PublicKey) -> Option<Slot> {
        self.by_identity.get(identity).copied()
    }

    pub fn get(&self, slot: Slot) -> Option<&Peer> {
        self.slots[slot].as_ref()
    }

    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn len(&self) -> usize {
        self.by_connection.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Peer)> + Clone {
        self.slots.iter().enumerate().filter_map(|(slot, peer)| Some((slot, peer.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.slots.iter_mut().flatten()
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        self.iter().map(|(slot, _)| slot).collect()
    }

    /// Iterates over the live members of this node's cell that have not unsubscribed.
    pub fn iter_live_members(&self, now: Timestamp) -> impl Iterator<Item = (Slot, &Peer)> + Clone {
        self.iter().filter(move |(_, peer)| peer.is_cell_member() && peer.is_participating(now))
    }

    pub fn count_reliable(&self, now: Timestamp) -> usize {
        self.iter().filter(|(_, peer)| peer.is_reliable(now)).count()
    }
}

impl Index<Slot> for Peers {
    type Output = Peer;

    fn index(&self, slot: Slot) -> &Peer {
        self.slots[slot].as_ref().expect("the slot belongs to a connected peer")
    }
}

impl IndexMut<Slot> for Peers {
    fn index_mut(&mut self, slot: Slot) -> &mut Peer {
        self.slots[slot].as_mut().expect("the slot belongs to a connected peer")
    }
}
