//! How a witness enters the network.
//!
//! The producer's relay gives each chunk, as a duty, to one member of its cell, which is the root of the
//! tree, or scatters the chunks if `entry` says so. Then it gives again what has not spread.

use std::collections::VecDeque;

use super::duty::select_recipient;
use super::scatter::{Group, Scoreboard};
use super::spread::Spread;
use crate::limits::MILLISECOND_US;
use crate::node::{Node, TransferIndex};
use crate::peer::{Peer, Slot};
use crate::transfer::Push;
use crate::{ChunkScheme, Duty, Timestamp, TreeId};

/// No duty goes to a peer whose uplink is further behind.
const RECIPIENT_BACKLOG_US_MAX: u64 = 80 * MILLISECOND_US;
pub(crate) const ATTEMPT_COUNT_MAX: u8 = 4;
/// With fewer reliable members, any reliable peer gets duties.
const ENTRY_MEMBER_COUNT_MIN: usize = 4;
/// With fewer reliable peers than this, the relay dials more.
const ENTRY_PEER_COUNT_MIN: usize = 12;
/// If it can send nothing for this long, it offers the body and serves requests instead.
const ORIGIN_TIMEOUT_US: u64 = 400 * MILLISECOND_US;
/// It does so at once for a witness up to this size if most peers have unsubscribed, as on slow links.
const PULLED_CHUNKS_MAX: u32 = 64;

/// The duties that were given for one chunk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Attempts {
    /// The group of each recipient.
    pub groups: Vec<Group>,
    pub sent_at: Timestamp,
}

impl Attempts {
    /// Counts them, up to `ATTEMPT_COUNT_MAX`.
    pub fn get_count(&self) -> u8 {
        self.groups.len().min(ATTEMPT_COUNT_MAX.into()) as u8
    }
}

/// The state of the producer's relay for one witness.
#[derive(Debug, Default)]
pub(crate) struct Origin {
    /// The chunks below this index were sent at least once.
    pub next_index: u32,
    /// Chunks whose duty has failed in the relay's cell.
    pub retries: VecDeque<u32>,
    /// Chunks that `coverage` wants in further cells, the most urgent last.
    pub uncovered: Vec<u32>,

    /// By chunk index.
    pub attempts: Vec<Attempts>,
    pub scoreboard: Scoreboard,
    pub sent_at: Timestamp,
    /// This node is a sentry, and the chunks arrive from a private producer.
    pub is_handed_over: bool,
    /// At a private producer: the chunks are divided among its sentries.
    pub is_split: bool,
    /// At a private producer: how often it has chosen a sentry.
    pub promotion_count: u32,
    /// At a private producer: the progress at the sentry that gets no chunks from it.
    pub spread: Spread,
}

impl Origin {
    pub fn new(now: Timestamp, chunk_count: u32) -> Self {
        let attempts = vec![Attempts { groups: Vec::new(), sent_at: now }; chunk_count as usize];
        Self { attempts, sent_at: now, ..Self::default() }
    }

    fn is_sent(&self) -> bool {
        self.next_index as usize == self.attempts.len() && self.retries.is_empty()
    }
}

impl<S: ChunkScheme> Node<S> {
    /// Starts to distribute a witness that this node's producer has signed.
    pub(crate) fn start_origin(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        self.reset_entry(now);
        let own = self.topology.membership.as_ref();
        let tree = own.map(|own| TreeId { root_cell: own.cell, leaf_cell: own.cell });
        let is_split = self.needs_split(now, transfer_index);
        let transfer = &mut self.transfers[transfer_index];
        transfer.origin = Some(Origin { is_split, ..Origin::new(now, transfer.chunk_count) });
        transfer.tree = tree;
    }

    /// Chooses the next chunk that the producer's relay sends, and its recipient.
    pub(crate) fn select_origin_push(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Push> {
        self.transfers[transfer_index].origin.as_ref()?;
        if self.uses_handover(transfer_index) {
            return self.select_handover_push(now, transfer_index);
        }
        self.skip_spread_chunks(now, transfer_index);
        let (index, slot) = match self.select_origin_chunk(now, transfer_index) {
            Some(index) => (
                index,
                self.select_origin_recipient(now, transfer_index, index, self.entry.is_scattered)?,
            ),
            None => {
                let index = self.transfers[transfer_index].origin.as_mut()?.uncovered.pop()?;
                (index, self.select_origin_recipient(now, transfer_index, index, true)?)
            }
        };
        let group = self.get_group(&self.peers[slot]);
        let origin = self.transfers[transfer_index].origin.as_mut()?;
        origin.next_index = origin.next_index.max(index + 1);
        origin.retries.pop_front_if(|retry| *retry == index);
        origin.uncovered.retain(|other| *other != index);
        let attempts = &mut origin.attempts[index as usize];
        attempts.groups.push(group);
        (attempts.sent_at, origin.sent_at) = (now, now);
        origin.scoreboard.record_attempt(group, false);
        Some(self.assign_duty(now, slot, index, Duty::default()))
    }

    /// Chooses a member of the relay's cell, or with `is_scattered` any peer.
    fn select_origin_recipient(
        &self,
        now: Timestamp,
        transfer_index: TransferIndex,
        index: u32,
        is_scattered: bool,
    ) -> Option<Slot> {
        let transfer = &self.transfers[transfer_index];
        let is_usable = |peer: &Peer| peer.is_reliable(now) && self.is_entry_observer(peer);
        // A private peer has no cell to pass a duty to.
        let recipients = self
            .list_recipients(now, transfer_index, index)
            .filter(|(_, peer)| !self.is_sentry_of(peer));
        let usable = recipients.clone().filter(|(_, peer)| is_usable(peer));
        let has_usable = usable.clone().next().is_some();
        let member_count = usable.filter(|(_, peer)| peer.is_cell_member()).count();
        let backlog_us_max =
            RECIPIENT_BACKLOG_US_MAX + self.get_planned_backlog_us() + self.cell_load.slack_us;
        let candidates = recipients.filter(|(slot, peer)| {
            (is_usable(peer) || !has_usable)
                && !peer.is_blocked
                && peer.busy_until < now + backlog_us_max
                && transfer.exchanges[*slot].has_push_credit()
        });
        if is_scattered {
            return self.select_scatter_recipient(
                now,
                transfer.origin.as_ref()?,
                index,
                candidates,
            );
        }
        let has_cell = member_count >= ENTRY_MEMBER_COUNT_MIN;
        select_recipient(now, candidates.filter(|(_, peer)| peer.is_cell_member() || !has_cell))
    }

    /// Returns the first unsent chunk, or else the first retry that is still needed.
    fn select_origin_chunk(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<u32> {
        loop {
            let transfer = &self.transfers[transfer_index];
            let origin = transfer.origin.as_ref()?;
            if origin.next_index < transfer.chunk_count {
                return transfer.held.contains(origin.next_index).then_some(origin.next_index);
            }
            let index = *origin.retries.front()?;
            // Each earlier recipient may hold the chunk without passing it on.
            let attempt_count = origin.attempts[index as usize].get_count();
            let is_observer = |_, peer: &Peer| self.is_entry_observer(peer);
            if !self.entry.is_scattered
                && attempt_count < ATTEMPT_COUNT_MAX
                && self.count_holders(now, transfer_index, index, is_observer) <= attempt_count
                && self.list_recipients(now, transfer_index, index).next().is_some()
            {
                return Some(index);
            }
            self.transfers[transfer_index].origin.as_mut()?.retries.pop_front();
        }
    }

    /// Finds other recipients if too few forward, and ends the producer's role once all is handed over.
    pub(crate) fn check_origin(&mut self, now: Timestamp, transfer_index: TransferIndex) {
        self.check_entry(now, transfer_index);
        let reliable_count = self.peers.count_reliable(now);
        if reliable_count < ENTRY_PEER_COUNT_MIN {
            self.add_extra_peers(now, ENTRY_PEER_COUNT_MIN);
        }
        let has_stopped = self.check_accepted_handover(now, transfer_index);
        let is_handed_over =
            self.uses_handover(transfer_index).then(|| self.check_handover(now, transfer_index));
        let is_covered = self.check_coverage(now, transfer_index);
        let live = self.peers.iter().filter(|(_, peer)| peer.is_live(now));
        let subscriber_count = live.clone().filter(|(_, peer)| peer.is_subscriber).count();
        let transfer = &mut self.transfers[transfer_index];
        let is_pulled =
            subscriber_count * 2 < live.count() && transfer.chunk_count <= PULLED_CHUNKS_MAX;
        transfer.used_at = now;
        let is_settled =
            (is_covered && transfer.duty_checks.is_empty()) || !self.topology.has_cell();
        transfer.origin.take_if(|origin| {
            is_handed_over.unwrap_or(origin.is_sent() && is_settled)
                || has_stopped
                || is_pulled
                || now > origin.sent_at + ORIGIN_TIMEOUT_US
        });
    }

    /// Demotes a peer that offers chunks which the origin has not sent. `is_first_offer` marks its
    /// first offer after the announcement.
    pub(crate) fn check_offer(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        slot: Slot,
        is_first_offer: bool,
    ) {
        let transfer = &mut self.transfers[transfer_index];
        let Some(origin) = &transfer.origin else { return };
        let count_max = if origin.is_handed_over {
            // Another sentry may have been first, but then this one is not far behind its peers.
            transfer.held_count + transfer.chunk_count / 2
        } else if is_first_offer {
            0
        } else {
            origin.next_index
        };
        if transfer.exchanges[slot].summary_count > count_max {
            transfer.exchanges[slot].has_false_offer = true;
            self.demote_peer(now, slot);
        }
    }
}
