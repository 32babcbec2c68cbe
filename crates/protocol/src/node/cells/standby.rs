//! The cells to which a producer's relay connects, in case its own cannot be the entry.
//!
//! A connection to another region needs about seven round trips to reach its rate, which is too long
//! for a block in flight. So a relay whose turn is near keeps warm connections into one privately
//! chosen cell of the nearest region. Cells of its own region are dialed only after a failure.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::delay::get_quantile;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::Node;
use crate::peer::Peer;
use crate::{ChunkScheme, Timestamp};

/// Turns, from the current one, whose producers have a standby cell.
const STANDBY_TURN_COUNT: usize = 3;
/// These connections carry 1 Gbit/s once they are warm. An attack on the producer's peers leaves the
/// other members, and so the cell.
const STANDBY_MEMBER_COUNT: usize = 16;
/// The cells that may be dialed at once in this region, and in the others.
const LOCAL_CELLS_MAX: usize = 4;
const REMOTE_CELLS_MAX: usize = 6;
/// Round trips, and further time, from a dial until the member has subscribed.
const CONNECT_RTT_COUNT: u64 = 5;
const CONNECT_MARGIN_US: u64 = 30 * MILLISECOND_US;
/// A cell that is not in use is disconnected after this time.
const LIFETIME_US: u64 = 1500 * MILLISECOND_US;
/// The interval at which lost members, and one node of each region of unknown distance, are dialed.
const RENEWAL_US: u64 = SECOND_US;
const PROBED_REGIONS_MAX: usize = 8;
/// Stands for the round trip to a region without a measurement.
const UNKNOWN_RTT_US: u64 = 250 * MILLISECOND_US;

#[derive(Debug)]
struct DialedCell {
    cell: u16,
    /// Roster indexes.
    members: Vec<usize>,
    /// When the members should be connected.
    ready_at: Timestamp,
    expires_at: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Standby {
    cells: Vec<DialedCell>,
    /// By region. A measurement outlasts its peer.
    rtts_us: BTreeMap<usize, u64>,
    /// Zero while this node's turn is not near.
    renewal_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    /// Iterates over this node's cell and the dialed ones.
    pub(crate) fn list_entry_candidates(&self) -> impl Iterator<Item = u16> {
        let own = self.topology.membership.as_ref().map(|own| own.cell);
        own.into_iter().chain(self.standby.cells.iter().map(|dialed| dialed.cell))
    }

    /// Returns true if the peers in `cell` that pass `filter` can take all duties of the entry.
    pub(crate) fn has_entry_quorum(&self, cell: u16, filter: impl Fn(&Peer) -> bool) -> bool {
        let Some(own) = &self.topology.membership else { return false };
        let members = self.peers.iter().filter(|(_, peer)| peer.cell == Some(cell) && filter(peer));
        if cell == own.cell {
            own.plan.is_quorum(cell, members.count() + 1)
        } else {
            members.count() * 3 >= own.plan.list_members(cell).len().min(STANDBY_MEMBER_COUNT)
        }
    }

    pub(crate) fn get_cell_rtt_us(&self, cell: u16) -> u64 {
        let region = self.topology.membership.as_ref().map(|own| own.plan.get_region(cell));
        let rtt_us = region.and_then(|region| self.standby.rtts_us.get(&region));
        rtt_us.copied().unwrap_or(UNKNOWN_RTT_US)
    }

    pub(crate) fn is_local_cell(&self, cell: u16) -> bool {
        self.topology.membership.as_ref().is_some_and(|own| own.plan.is_same_region(cell, own.cell))
    }

    fn is_turn_near(&self) -> bool {
        let listed = self.topology.list_own_producers(&self.config.identity);
        let turns = self.ledger.schedule.list_turns_from(self.ledger.tip_height);
        turns.take(STANDBY_TURN_COUNT).any(|turn| {
            self.config.producers.contains(&turn.producer) || listed.contains(&turn.producer)
        })
    }

    /// Returns true if `dialed` is usable, or may yet become so.
    fn is_pending_or_usable(&self, now: Timestamp, dialed: &DialedCell) -> bool {
        now < dialed.ready_at || self.is_entry_usable(now, dialed.cell)
    }

    /// Returns the nearest pending or usable cell in this region, or in another.
    fn find_standby_cell(&self, now: Timestamp, is_local: bool) -> Option<u16> {
        let cells = self.standby.cells.iter().filter(|it| self.is_local_cell(it.cell) == is_local);
        let usable = cells.filter(|dialed| self.is_pending_or_usable(now, dialed));
        usable.map(|dialed| dialed.cell).min_by_key(|cell| self.get_cell_rtt_us(*cell))
    }

    pub(crate) fn maintain_standby(&mut self, now: Timestamp) {
        let own = self.topology.membership.as_ref();
        let Some(own_cell) =
            own.filter(|_| self.is_turn_near() || self.is_origin()).map(|own| own.cell)
        else {
            self.standby = Standby::default();
            return;
        };
        self.measure_regions(now);
        let needs_local = !self.is_entry_usable(now, own_cell);
        let local_cell = self.find_standby_cell(now, true).filter(|_| needs_local);
        let remote_cell = self.find_standby_cell(now, false);
        let cells_in_use = [self.get_entry_cell(), local_cell, remote_cell];
        (self.standby.cells)
            .retain(|it| cells_in_use.contains(&Some(it.cell)) || now < it.expires_at);
        if now < self.standby.renewal_at {
            return;
        }
        let is_first = self.standby.renewal_at == 0;
        self.standby.renewal_at = now + RENEWAL_US;
        let probes = self.select_region_probes();
        self.add_extra_nodes(now, &probes, LIFETIME_US);
        // The first choice waits for the probes, and for the connections of a new process.
        if !is_first && remote_cell.is_none() {
            self.dial_cell(now, false, STANDBY_MEMBER_COUNT);
        }
        if !is_first && needs_local && local_cell.is_none() {
            self.dial_cell(now, true, usize::MAX);
        }
        cells_in_use.into_iter().flatten().for_each(|cell| self.renew_cell(now, cell));
    }

    /// Keeps a dialed cell connected. If it is depleted, dials its other members too.
    fn renew_cell(&mut self, now: Timestamp, cell: u16) {
        let position = self.standby.cells.iter().position(|dialed| dialed.cell == cell);
        let (Some(position), Some(own)) = (position, &self.topology.membership) else { return };
        if self.is_depleted(now, &self.standby.cells[position]) {
            self.standby.cells[position].members = own.plan.list_members(cell).to_vec();
        }
        let dialed = &mut self.standby.cells[position];
        dialed.expires_at = now + LIFETIME_US;
        let members = dialed.members.clone();
        self.add_extra_nodes(now, &members, LIFETIME_US);
    }

    fn measure_regions(&mut self, now: Timestamp) {
        let Some(own) = &self.topology.membership else { return };
        let mut rtts_us = BTreeMap::new();
        for (_, peer) in self.peers.iter().filter(|(_, peer)| peer.is_live(now)) {
            if let (Some(cell), Some(rtt_us)) = (peer.cell, peer.delay.measured_rtt_us) {
                rtts_us.entry(own.plan.get_region(cell)).or_insert_with(Vec::new).push(rtt_us);
            }
        }
        let medians = rtts_us
            .into_iter()
            .filter_map(|(region, rtts_us)| Some((region, get_quantile(rtts_us, 50)?)));
        self.standby.rtts_us.extend(medians);
    }

    /// Returns a random node of each region whose distance is unknown, the largest regions first.
    fn select_region_probes(&mut self) -> Vec<usize> {
        let Some(own) = &self.topology.membership else { return Vec::new() };
        let mut nodes: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for cell in 0..own.plan.get_cell_count() {
            let region = own.plan.get_region(cell);
            if !self.standby.rtts_us.contains_key(&region) && !self.is_local_cell(cell) {
                nodes.entry(region).or_default().extend(own.plan.list_members(cell));
            }
        }
        let regions = nodes.values().take(PROBED_REGIONS_MAX);
        regions.filter_map(|nodes| nodes.choose(&mut self.random).copied()).collect()
    }

    /// Dials replacements for an entry that has failed, and returns when the last should be connected.
    ///
    /// If the relay's peers are the target of an attack, it dials more nodes than can be faulty in a
    /// roster of 1,000.
    pub(crate) fn dial_entry_candidates(&mut self, now: Timestamp, is_attacked: bool) -> Timestamp {
        self.measure_regions(now);

        let (local_count, remote_count) = match is_attacked {
            true => (LOCAL_CELLS_MAX, REMOTE_CELLS_MAX),
            false => (1, self.find_standby_cell(now, false).is_none().into()),
        };
        (0..local_count).for_each(|_| self.dial_cell(now, true, usize::MAX));
        (0..remote_count).for_each(|_| self.dial_cell(now, false, usize::MAX));
        self.standby.cells.iter().map(|dialed| dialed.ready_at).max().unwrap_or(0)
    }

    /// Returns true if a third of the dialed members are missing.
    fn is_depleted(&self, now: Timestamp, dialed: &DialedCell) -> bool {
        let members = self.peers.iter().filter(|(_, peer)| peer.cell == Some(dialed.cell));
        let live_count = members.filter(|(_, peer)| peer.is_live(now)).count();
        now >= dialed.ready_at && live_count * 3 <= dialed.members.len() * 2
    }

    /// Returns when the dialed cells of this region should be connected.
    pub(crate) fn get_local_ready_at(&self) -> Timestamp {
        let local = self.standby.cells.iter().filter(|it| self.is_local_cell(it.cell));
        local.map(|it| it.ready_at).max().unwrap_or(0)
    }

    /// Dials up to `member_count` members of one more cell in this region, or in the nearest other.
    fn dial_cell(&mut self, now: Timestamp, is_local: bool, member_count: usize) {
        let Some(plan) = self.topology.membership.as_ref().map(|own| own.plan.clone()) else {
            return;
        };
        let dialed_count =
            self.standby.cells.iter().filter(|it| self.is_local_cell(it.cell) == is_local).count();
        if dialed_count >= if is_local { LOCAL_CELLS_MAX } else { REMOTE_CELLS_MAX } {
            return;
        }
        let mut ranked = Vec::new();
        for cell in 0..plan.get_cell_count() {
            if self.is_local_cell(cell) != is_local
                || self.list_entry_candidates().any(|it| it == cell)
            {
                continue;
            }
            // A region in which cells have failed may have failed as a whole.
            let failures = (self.standby.cells.iter()).filter(|it| {
                plan.is_same_region(it.cell, cell) && !self.is_pending_or_usable(now, it)
            });
            let cost_us = self.get_cell_rtt_us(cell) * (1 + failures.count() as u64 / 2);
            // Whatever has taken the members may have taken the links too.
            let link_count = self.peers.iter().filter(|(_, peer)| peer.cell == Some(cell)).count();
            ranked.push((cost_us, link_count / 4, self.random.random::<u32>(), cell));
        }
        let Some((.., cell)) = ranked.into_iter().min() else { return };
        let members = plan.list_members(cell).choose_multiple(&mut self.random, member_count);
        let members: Vec<usize> = members.copied().collect();
        self.add_extra_nodes(now, &members, LIFETIME_US);
        let ready_at = now + CONNECT_RTT_COUNT * self.get_cell_rtt_us(cell) + CONNECT_MARGIN_US;
        let expires_at = now + LIFETIME_US;
        self.standby.cells.push(DialedCell { cell, members, ready_at, expires_at });
    }
}
