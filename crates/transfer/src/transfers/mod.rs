//! The crate's interface. It passes each event to the component that owns the rule.

mod frames;
pub(crate) mod history;
mod queries;
mod timers;
mod witnesses;

use std::collections::BTreeSet;

use rand_chacha::ChaCha8Rng;
use witness_commitment::{CommitmentId, PublicKey};
use witness_link::{DEFAULT_UPLINK_MBIT, LinkPolicy, Links, Timing};
use witness_primitives::{PeerKey, SocketSample, Timestamp};
use witness_wire::{ChunkScheme, Extensions, Message};

use crate::admission::Admission;
use crate::bodies::Bodies;
use crate::deferred::DeferredChunks;
use crate::outbox::{Outbox, Output};
use crate::scatter::RecipientHistory;
use crate::scheduler::Scheduler;
use crate::starvation::StarvationDetector;
use crate::table::Table;
use crate::uplink::Uplink;

/// What the roster and the configuration say about this node and its network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferConfig {
    pub deadline_us: u64,
    /// `None` starts at 1,000 and follows what the link carries.
    pub uplink_mbit: Option<u32>,
    /// The link rates of a typical node and of the fastest other one. `None` does not pace a scatter.
    pub scatter_mbit: Option<(u32, u32)>,
}

/// After any call, drain [`Self::pop_output`], and call [`Self::handle_tick`] by [`Self::poll_timeout`].
pub struct Transfers<S: ChunkScheme> {
    config: TransferConfig,
    admission: Admission,
    table: Table<S>,
    scheduler: Scheduler,
    deferred: DeferredChunks<S::Verified>,
    uplink: Uplink,
    starvation: StarvationDetector,
    outbox: Outbox<S>,
    /// `None` while no transfer is active.
    next_tick_at: Option<Timestamp>,
    round_end_at: Timestamp,
    maintained_at: Timestamp,
}

impl<S: ChunkScheme> Transfers<S> {
    /// `stored` lists the bodies in the disk cache. Unless `has_validator`, an unread body goes to
    /// disk on eviction only once some client has read a witness.
    pub fn new(
        config: TransferConfig,
        memory_cache_bytes: u64,
        stored: BTreeSet<CommitmentId>,
        has_validator: bool,
        random: ChaCha8Rng,
    ) -> Self {
        let default_config = TransferConfig { uplink_mbit: None, scatter_mbit: None, ..config };
        let mut transfers = Self {
            config: default_config,
            admission: Admission::default(),
            table: Table::new(Bodies::new(memory_cache_bytes, stored), has_validator),
            scheduler: Scheduler::new(random.clone()),
            deferred: DeferredChunks::new(),
            starvation: StarvationDetector::default(),
            uplink: Uplink::new(RecipientHistory::new(random)),
            outbox: Outbox::new(
                Links::new(),
                Timing::new(config.deadline_us, DEFAULT_UPLINK_MBIT),
                memory_cache_bytes,
            ),
            next_tick_at: None,
            round_end_at: 0,
            maintained_at: 0,
        };
        transfers.set_config(config);
        transfers
    }

    pub fn set_config(&mut self, config: TransferConfig) {
        if let Some(uplink_mbit) =
            config.uplink_mbit.filter(|mbit| Some(*mbit) != self.config.uplink_mbit)
        {
            self.outbox.links.configure_rate(uplink_mbit);
        }
        self.outbox.timing =
            Timing::new(config.deadline_us, config.uplink_mbit.unwrap_or(DEFAULT_UPLINK_MBIT));
        self.config = config;
    }

    pub fn add_peer(&mut self, now: Timestamp, peer: PeerKey, identity: PublicKey) {
        self.outbox.links.add_link(now, peer, identity);
        self.scheduler.add_peer(peer);
    }

    pub fn remove_peer(&mut self, now: Timestamp, peer: PeerKey) {
        self.table
            .list_transfers_mut()
            .0
            .iter_mut()
            .for_each(|transfer| transfer.remove_peer(peer));
        self.scheduler.remove_peer(peer);
        self.uplink.get_recipients_mut().remove_peer(peer);
        self.outbox.links.remove_link(now, peer);
    }

    /// Takes the extensions that both ends of the connection support.
    pub fn set_extensions(&mut self, peer: PeerKey, extensions: Extensions) {
        self.outbox.links[peer].set_extensions(extensions);
        self.scheduler.sources.update_peer(peer, &self.outbox.links[peer]);
    }

    /// Lets the connection carry padding in both directions.
    pub fn allow_padding(&mut self, peer: PeerKey) {
        self.outbox.links[peer].allow_padding();
    }

    pub fn set_policy(&mut self, now: Timestamp, peer: PeerKey, policy: LinkPolicy) {
        if policy.is_queried() && !self.outbox.links[peer].get_policy().is_queried() {
            self.admission.missed.repeat_all_queries(now);
        }
        self.outbox.links[peer].set_policy(policy);
        self.scheduler.sources.update_peer(peer, &self.outbox.links[peer]);
        for transfer in self.table.list_transfers_mut().0 {
            transfer.invite_peer(now, peer, &mut self.outbox);
        }
        self.request_padding(now, peer);
    }

    /// `credit_bytes` is what the peer may still waste. A peer in bad standing is served last.
    /// With `is_strict`, no kind of request may exceed `credit_bytes`.
    pub fn set_standing(
        &mut self,
        peer: PeerKey,
        credit_bytes: u64,
        is_strict: bool,
        is_in_good_standing: bool,
    ) {
        self.outbox.links[peer].set_standing(credit_bytes, is_strict, is_in_good_standing);
    }

    /// Limits the sum of the open requests at `peer` and of its push credit.
    pub fn set_outstanding_count_max(&mut self, peer: PeerKey, outstanding_count_max: u32) {
        let unplanned_count = self.scheduler.count_unplanned_requests(peer) as u32;
        self.outbox.links[peer].set_outstanding_count_max(outstanding_count_max, unplanned_count);
    }

    pub fn set_blocked(&mut self, now: Timestamp, peer: PeerKey, is_blocked: bool) {
        self.outbox.links[peer].set_blocked(now, is_blocked);
        self.uplink.wake(now);
    }

    /// A useful chunk of `len` bytes pays for as much padding from its sender.
    pub fn refund_padding(&mut self, peer: PeerKey, len: u64) {
        self.outbox.links.refund_padding(peer, len);
    }

    pub fn record_sample(&mut self, now: Timestamp, peer: PeerKey, sample: &SocketSample) {
        self.outbox.links.record_sample(now, peer, sample, &self.outbox.timing);
    }

    pub fn send_heartbeat(&mut self, now: Timestamp, peer: PeerKey) {
        self.outbox.send_heartbeat(now, peer);
    }

    fn request_padding(&mut self, now: Timestamp, peer: PeerKey) {
        let is_busy = self
            .table
            .list_transfers()
            .iter()
            .any(|it| it.is_downloading() && it.lifecycle.is_live());
        if let Some(len) = self.outbox.links.take_padding_request(now, peer, is_busy) {
            self.outbox.send_message(now, peer, Message::PaddingRequest(len));
        }
    }

    pub fn pop_output(&mut self) -> Option<Output<S>> {
        self.outbox.pop_output()
    }

    /// Queues the next chunk as an output, if the pacer allows one. Chunks are chosen one call at a
    /// time, so a connection that becomes blocked between two calls gets no further one.
    pub fn send_next_chunk(&mut self, now: Timestamp) {
        let (transfers, bodies) = self.table.list_transfers_mut();
        self.uplink.send_next(now, transfers, bodies, &mut self.outbox);
    }
}
