//! Which cell the producer's relay feeds.
//!
//! That is its own cell, unless the members stop passing chunks on. The plan is public, so they and
//! the links may all be hostile: the relay then dials the members of another cell, chosen only at
//! that moment, and gives them everything that has not left the failed one.

use rand::Rng;

use super::origin::{ATTEMPT_COUNT_MAX, ENTRY_MEMBER_COUNT_MIN, SPREAD_SAMPLE_CHUNKS_MIN};
use super::{Node, TransferIndex};
use crate::delay::get_quantile;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::peer::Peer;
use crate::transfer::Transfer;
use crate::{ChunkScheme, Timestamp, TreeId};

/// The entry cell has failed if in this time, plus two round trips, its median member gains less
/// than this share of the chunks that it was given in the same time before.
const SPREAD_WINDOW_US: u64 = 100 * MILLISECOND_US;
const SPREAD_PERCENT_MIN: u32 = 40;
/// Round trips from a dial until the member has subscribed.
const CONNECT_RTT_COUNT: u64 = 6;
/// After this time the relay tries its own cell again. Another region serves for one witness only.
const RELOCATION_US: u64 = 30 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Failure {
    /// Two thirds of the members are gone. The others still work.
    FewMembers,
    /// The members are there, but chunks do not spread among them.
    NoSpread,
}

/// The entry after the relay's own cell has failed. It outlasts a witness.
#[derive(Debug)]
pub(super) struct Relocation {
    pub cell: u16,
    /// The cells that have failed during the current witness.
    failures: Vec<(u16, Failure)>,
    /// When the members should be connected.
    ready_at: Timestamp,
    expires_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    pub(super) fn get_entry_cell(&self) -> Option<u16> {
        let own = self.topology.membership.as_ref()?;
        Some(self.relocation.as_ref().map_or(own.cell, |relocation| relocation.cell))
    }

    pub(super) fn get_entry_tree(&self) -> Option<TreeId> {
        Some(TreeId {
            root_cell: self.get_entry_cell()?,
            leaf_cell: self.topology.membership.as_ref()?.cell,
        })
    }

    /// Returns false if a chunk that only `peer` holds must count as lost.
    pub(super) fn is_entry_observer(&self, peer: &Peer) -> bool {
        let failures = self.relocation.as_ref().map_or(&[][..], |it| &it.failures);
        !peer.activity.is_inactive
            && !peer.cell.is_some_and(|cell| failures.contains(&(cell, Failure::NoSpread)))
    }

    /// Returns true if `member_count` members can take all duties of the entry cell.
    pub(super) fn has_enough_members(&self, member_count: usize) -> bool {
        let own = self.topology.membership.as_ref().zip(self.get_entry_cell());
        own.is_some_and(|(own, cell)| (member_count + 1) * 3 >= own.plan.list_members(cell).len())
    }

    /// Prepares for a new witness. The cells that failed during an earlier one may have recovered.
    pub(super) fn reset_entry(&mut self, now: Timestamp) {
        self.relocation.take_if(|relocation| now >= relocation.expires_at);
        self.relocation.iter_mut().for_each(|relocation| relocation.failures.clear());
    }

    pub(super) fn check_entry(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<()> {
        let (cell, failure) =
            (self.get_entry_cell()?, self.detect_entry_failure(now, transfer_index)?);
        let relocation = self.relocation.get_or_insert(Relocation {
            cell,
            failures: Vec::new(),
            ready_at: now,
            expires_at: now,
        });
        if !relocation.failures.contains(&(cell, failure)) {
            relocation.failures.push((cell, failure));
        }
        let (cell, rtt_us) = self.select_entry_cell(now)?;
        self.move_entry(now, transfer_index, cell, rtt_us)
    }

    fn detect_entry_failure(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
    ) -> Option<Failure> {
        let cell = self.get_entry_cell()?;
        if self.relocation.as_ref().is_some_and(|relocation| now < relocation.ready_at) {
            return None;
        }
        let Transfer { exchanges, .. } = &self.transfers[transfer_index];
        let members = self.peers.iter().filter(|(slot, peer)| {
            peer.cell == Some(cell) && peer.is_live(now) && !exchanges[*slot].has_false_offer
        });
        if !self.has_enough_members(
            members.clone().filter(|(_, peer)| !peer.activity.is_inactive).count(),
        ) {
            return Some(Failure::FewMembers);
        }
        let (offered_counts, rtts_us): (Vec<_>, Vec<_>) = members
            .map(|(slot, peer)| (u64::from(exchanges[slot].summary_count), peer.delay.get_rtt_us()))
            .unzip();
        let window_us =
            SPREAD_WINDOW_US + 2 * (get_quantile(rtts_us, 50)? + self.cell_load.slack_us);
        let offered_count = get_quantile(offered_counts, 50)? as u32;
        let origin = self.transfers[transfer_index].origin.as_mut()?;
        let middle = origin.record_spread(now, offered_count, window_us)?;
        let sent_count = middle.sent_count - origin.samples[0].sent_count;
        let has_failed = sent_count >= SPREAD_SAMPLE_CHUNKS_MIN
            && offered_count.saturating_sub(middle.offered_count) * 100
                < sent_count * SPREAD_PERCENT_MIN
            && offered_count < middle.sent_count;
        has_failed.then_some(Failure::NoSpread)
    }

    /// Returns a cell of the relay's region, and the round trip to it. New connections to another
    /// region start slowly, so one is tried only once, and only if hardly any local peer works.
    fn select_entry_cell(&mut self, now: Timestamp) -> Option<(u16, u64)> {
        let (own, failures) =
            (self.topology.membership.as_ref()?, &self.relocation.as_ref()?.failures);
        let is_local = |cell: u16| own.plan.is_same_region(cell, own.cell);
        let working = self.peers.iter().filter(|(_, peer)| {
            peer.cell.is_some_and(is_local) && peer.is_reliable(now) && self.is_entry_observer(peer)
        });
        let can_leave = failures.iter().all(|(cell, _)| is_local(*cell))
            && working.count() < ENTRY_MEMBER_COUNT_MIN;
        let candidates = (0..own.plan.get_cell_count()).filter(|cell| {
            (can_leave || is_local(*cell)) && failures.iter().all(|(failed, _)| failed != cell)
        });
        let ranked = candidates.filter_map(|cell| {
            let peers = self.peers.iter().filter(|(_, peer)| {
                peer.cell.is_some_and(|other| own.plan.is_same_region(other, cell))
            });
            let rtt_us = peers
                .map(|(_, peer)| peer.delay.get_rtt_us())
                .min()
                .or(is_local(cell).then_some(0))?;
            // Whatever has taken the members may have taken the links too.
            let link_count = self.peers.iter().filter(|(_, peer)| peer.cell == Some(cell)).count();
            Some((!is_local(cell), rtt_us, link_count, self.random.random::<u32>(), cell))
        });
        ranked.min().map(|(_, rtt_us, _, _, cell)| (cell, rtt_us))
    }

    fn move_entry(
        &mut self,
        now: Timestamp,
        transfer_index: TransferIndex,
        cell: u16,
        rtt_us: u64,
    ) -> Option<()> {
        let own = self.topology.membership.as_ref()?;
        let (plan, is_local) = (own.plan.clone(), own.plan.is_same_region(cell, own.cell));
        let relocation = self.relocation.as_mut()?;
        let failed_cell = std::mem::replace(&mut relocation.cell, cell);
        let ready_at = now + SPREAD_WINDOW_US / 2 + CONNECT_RTT_COUNT * rtt_us;
        relocation.ready_at = ready_at;
        relocation.expires_at = now + if is_local { RELOCATION_US } else { 0 };
        self.add_extra_nodes(now, plan.list_members(cell));
        // The delays that lowered the rate may have been those of the failed cell's downlinks.
        self.pacer.restore_rate();
        self.transfers[transfer_index].tree = self.get_entry_tree();
        let Transfer { exchanges, origin, duty_checks, .. } = &mut self.transfers[transfer_index];
        let origin = origin.as_mut()?;
        // What most peers in other cells have offered has spread, even if they have failed since.
        let outside = (self.peers.iter())
            .filter(|(slot, peer)| {
                peer.cell.is_some_and(|cell| cell != failed_cell)
                    && !exchanges[*slot].has_false_offer
            })
            .map(|(slot, _)| &exchanges[slot]);
        let outside_count = outside.clone().count();
        origin.retries.clear();
        for index in 0..origin.next_index {
            let has_spread =
                outside.clone().filter(|it| it.has_offered(index)).count() * 2 > outside_count;
            origin.attempt_counts[index as usize] = if has_spread { ATTEMPT_COUNT_MAX } else { 0 };
            origin.retries.extend((!has_spread).then_some(index));
        }
        duty_checks.clear();
        origin.sent_at = ready_at;
        origin.samples.clear();
        Some(())
    }
}
