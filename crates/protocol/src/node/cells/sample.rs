//! The random sample of the network to which a producer's relay connects.
//!
//! The plan is public, and a fifth of the nodes is more than all the cells around a producer. But most of a
//! private, random sample works. It shows whether a witness spreads, and takes it if the relay's cell does not.
//! A connection to another region needs about seven round trips to reach its rate, which is too long for a
//! block in flight. So the sample is connected while the relay's turn is near.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;

use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::Node;
use crate::{ChunkScheme, Timestamp};

/// Turns, from the current one, whose producers have a sample.
const TURN_COUNT: usize = 3;
/// Half of these connections carry 1 Gbit/s once they are warm.
const SAMPLE_SIZE: usize = 28;
/// During its own turn the relay has one node in this many. With its other peers that is more than a fifth, so
/// an attack on its peers leaves some, or else all other nodes. Before that, their padding would delay downloads.
const ROSTER_DIVISOR: usize = 6;
const SAMPLE_SIZE_MAX: usize = 192;
/// The padding of these new nodes occupies the link for about half of `RENEWAL_US`.
const NEW_NODE_COUNT_MAX: usize = 48;
/// The interval at which unreliable nodes are replaced, and the time for which a node stays connected without that.
const RENEWAL_US: u64 = SECOND_US;
const LIFETIME_US: u64 = 1500 * MILLISECOND_US;
/// A wave dials this many nodes of the nearest region, whose connections are soonest at their rate.
const WAVE_SIZE: usize = 32;
/// The sample and the waves together: more nodes than can be faulty in a roster of 1,000.
const PEER_COUNT_MAX: usize = 256;
/// A region may fail as a whole, so it gets no more waves than this.
const REGION_WAVE_COUNT_MAX: usize = 3;
/// The handshakes of one wave occupy a core for about this time, and chunks wait behind them.
const WAVE_INTERVAL_US: u64 = 20 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Sample {
    /// Roster indexes.
    nodes: Vec<usize>,
    renewal_at: Timestamp,
    /// The region of each wave of dials during the current witness.
    pub waves: Vec<usize>,
    /// By region, as of the last renewal.
    rtts_us: BTreeMap<usize, u64>,
    next_wave_at: Timestamp,
}

impl<S: ChunkScheme> Node<S> {
    /// Returns how many turns precede the next one of this node's producers, if that is near.
    fn find_own_turn(&self) -> Option<usize> {
        let listed = self.topology.list_own_producers(&self.config.identity);
        let turns = self.ledger.schedule.list_turns_from(self.ledger.tip_height);
        let position = turns.take(TURN_COUNT).position(|turn| {
            self.config.producers.contains(&turn.producer) || listed.contains(&turn.producer)
        });
        if self.is_origin() { Some(0) } else { position }
    }

    /// Keeps the sample connected. It has no nodes of this region, which can be dialed when they are needed.
    pub(crate) fn maintain_sample(&mut self, now: Timestamp) {
        if now < self.sample.renewal_at {
            return;
        }
        let Some(turn) = self.find_own_turn() else { return };
        let (Some(roster), Some(own)) = (self.topology.active.clone(), &self.topology.membership)
        else {
            return;
        };
        self.sample.renewal_at = now + RENEWAL_US;
        let own_region = own.plan.get_region(own.cell);
        for (_, peer) in self.peers.iter().filter(|(_, peer)| peer.is_live(now)) {
            if let (Some(cell), Some(rtt_us)) = (peer.cell, peer.delay.measured_rtt_us) {
                self.sample.rtts_us.insert(own.plan.get_region(cell), rtt_us);
            }
        }
        self.sample.nodes.retain(|node| {
            let slot = self.peers.find_identity(&roster.nodes[*node].identity);
            slot.is_some_and(|slot| self.peers[slot].is_reliable(now))
        });
        let remote = self.list_unconnected_nodes().filter(|(_, region)| *region != own_region);
        let nodes: Vec<usize> = remote.map(|(node, _)| node).collect();
        let size = match turn {
            0 => (roster.nodes.len() / ROSTER_DIVISOR).clamp(SAMPLE_SIZE, SAMPLE_SIZE_MAX),
            _ => SAMPLE_SIZE,
        };
        self.sample.nodes.truncate(size);
        let count = (size - self.sample.nodes.len()).min(NEW_NODE_COUNT_MAX);
        self.sample.nodes.extend(nodes.choose_multiple(&mut self.random, count));
        self.add_extra_nodes(now, &self.sample.nodes.clone(), LIFETIME_US);
    }

    /// Dials the next wave, if one is due.
    pub(crate) fn dial_wave(&mut self, now: Timestamp) {
        let Sample { waves, next_wave_at, rtts_us, .. } = &self.sample;
        if now < *next_wave_at
            || waves.len() * WAVE_SIZE + self.sample.nodes.len() >= PEER_COUNT_MAX
        {
            return;
        }
        let mut nodes: Vec<(usize, usize)> = self.list_unconnected_nodes().collect();
        let nearest = nodes.iter().map(|(_, region)| *region).min_by_key(|region| {
            let wave_count = waves.iter().filter(|it| *it == region).count();
            (wave_count / REGION_WAVE_COUNT_MAX, rtts_us.get(region).map_or(u64::MAX, |it| *it))
        });
        nodes.retain(|(_, region)| Some(*region) == nearest);
        let nodes: Vec<usize> =
            nodes.choose_multiple(&mut self.random, WAVE_SIZE).map(|it| it.0).collect();
        self.sample.waves.extend(nearest);
        self.sample.next_wave_at = now + WAVE_INTERVAL_US;
        self.add_extra_nodes(now, &nodes, LIFETIME_US);
    }

    /// Iterates over the roster index and the region of each node that is neither connected nor dialed.
    fn list_unconnected_nodes(&self) -> impl Iterator<Item = (usize, usize)> {
        let plans = self.topology.active.iter().zip(&self.topology.membership);
        plans.flat_map(move |(roster, own)| {
            let nodes = roster.nodes.iter().enumerate().filter(move |(index, node)| {
                own.plan.get_cell(*index) != own.cell
                    && self.dialer.get_purpose(&node.identity).is_none()
                    && self.peers.find_identity(&node.identity).is_none()
            });
            nodes.map(|(index, _)| (index, own.plan.get_region(own.plan.get_cell(index))))
        })
    }
}
