//! The floor: a lower bound on the time until the last node holds a witness.
//!
//! It is the witness's size over the slowest rate that binds, plus the one-way delay, for the
//! receiver where that sum is largest. Framing, handshakes and processing are free.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::{Block, Plan, TopologyKind};

/// The best case from the producer to one receiver.
#[derive(Clone, Copy)]
struct Route {
    delay_ms: f64,
    rate_mbit: f64,
}

impl Plan {
    /// Returns the block's floor with every node running.
    pub fn get_floor_ms(&self, block: &Block) -> f64 {
        self.get_floor_ms_among(block, &vec![true; self.nodes.len()])
    }

    /// Returns the block's floor if only the nodes marked in `is_running` forward and receive.
    /// Nodes that the producer cannot reach through those do not count.
    pub fn get_floor_ms_among(&self, block: &Block, is_running: &[bool]) -> f64 {
        let get_transfer_ms = |rate_mbit: f64| block.witness_len as f64 * 8.0 / (rate_mbit * 1e3);
        let mut floor_ms: f64 = 0.0;
        let mut receiver_count = 0.0;
        let mut total_uplink_mbit = self.get_uplink_mbit(block.producer);
        for (node, route) in self.find_routes(block.producer, is_running).into_iter().enumerate() {
            let Some(route) = route.filter(|_| node != block.producer) else { continue };
            floor_ms = floor_ms.max(get_transfer_ms(route.rate_mbit) + route.delay_ms);
            receiver_count += 1.0;
            total_uplink_mbit += self.get_uplink_mbit(node);
        }
        floor_ms.max(get_transfer_ms(total_uplink_mbit) * receiver_count)
    }

    /// Returns the highest rate at which each node can receive from `producer` through the nodes
    /// marked in `is_running`: `None` without a path, and infinite if no link is capped.
    pub fn list_bottlenecks_mbit(&self, producer: usize, is_running: &[bool]) -> Vec<Option<f64>> {
        let routes = self.find_routes(producer, is_running).into_iter();
        routes.map(|route| route.map(|route| route.rate_mbit)).collect()
    }

    fn find_routes(&self, producer: usize, is_running: &[bool]) -> Vec<Option<Route>> {
        let mut routes = if self.is_managed() {
            self.find_managed_routes(producer, is_running)
        } else {
            self.find_fixed_routes(producer, is_running)
        };
        for (node, route) in self.nodes.iter().zip(&mut routes) {
            let Some(Route { rate_mbit, .. }) = route else { continue };
            *rate_mbit = rate_mbit.min(self.get_downlink_mbit(node.index));
            if node.is_private || !self.is_managed() {
                let servers = node.list_neighbors().filter(|&peer| is_running[peer]);
                *rate_mbit = rate_mbit.min(servers.map(|peer| self.get_uplink_mbit(peer)).sum());
            }
        }
        routes
    }

    fn get_uplink_mbit(&self, node: usize) -> f64 {
        self.nodes[node].uplink_mbit.unwrap_or(f64::INFINITY)
    }

    fn get_downlink_mbit(&self, node: usize) -> f64 {
        self.nodes[node].downlink_mbit.unwrap_or(f64::INFINITY)
    }

    fn get_delay_ms(&self, from: usize, to: usize) -> f64 {
        self.get_link(from, to).rtt_ms / 2.0
    }

    /// Public nodes reach each other directly; a private node adds a hop inside its region.
    fn find_managed_routes(&self, producer: usize, is_running: &[bool]) -> Vec<Option<Route>> {
        let get_access_delay_ms = |index: usize| {
            let node = &self.nodes[index];
            if !node.is_private {
                return Some(0.0);
            }
            let sentry = node.peers.iter().find(|&&sentry| is_running[sentry])?;
            Some(self.get_delay_ms(index, *sentry))
        };
        let find_route = |index: usize| {
            let access_ms = get_access_delay_ms(producer)? + get_access_delay_ms(index)?;
            let is_direct = self.can_connect(producer, index);
            is_running[index].then_some(Route {
                delay_ms: self.get_delay_ms(producer, index)
                    + if is_direct { 0.0 } else { access_ms },
                rate_mbit: self.get_uplink_mbit(producer),
            })
        };
        (0..self.nodes.len()).map(find_route).collect()
    }

    /// Dijkstra's algorithm over the configured links. In a line without sentries each path is
    /// the only one, so its slowest hop binds, and the producer sends one copy in each direction.
    fn find_fixed_routes(&self, producer: usize, is_running: &[bool]) -> Vec<Option<Route>> {
        let topology = &self.scenario.topology;
        let has_single_paths =
            topology.kind == TopologyKind::Line && topology.sentry_fraction == 0.0;
        let list_running_neighbors =
            |node: usize| self.nodes[node].list_neighbors().filter(|&peer| is_running[peer]);
        let copy_count =
            if has_single_paths { list_running_neighbors(producer).count() } else { 1 };

        let mut routes = vec![None; self.nodes.len()];
        let rate_mbit = self.get_uplink_mbit(producer) / copy_count.max(1) as f64;
        routes[producer] = Some(Route { delay_ms: 0.0, rate_mbit });
        // Nonnegative floats have the order of their bit patterns.
        let mut queue = BinaryHeap::from([Reverse((0, producer))]);
        while let Some(Reverse((delay_bits, node))) = queue.pop() {
            let current = routes[node].filter(|route| route.delay_ms.to_bits() == delay_bits);
            let Some(mut route) = current else { continue };
            if has_single_paths && node != producer {
                let node_rate_mbit = self.get_uplink_mbit(node).min(self.get_downlink_mbit(node));
                route.rate_mbit = route.rate_mbit.min(node_rate_mbit);
            }
            for peer in list_running_neighbors(node) {
                let delay_ms = route.delay_ms + self.get_delay_ms(node, peer);
                if routes[peer].is_none_or(|known| delay_ms < known.delay_ms) {
                    routes[peer] = Some(Route { delay_ms, ..route });
                    queue.push(Reverse((delay_ms.to_bits(), peer)));
                }
            }
        }
        routes
    }
}
