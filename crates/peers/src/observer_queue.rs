//! The sources that wait for an observer slot, so that the fastest dialer cannot take every one.
//!
//! Networks take turns, because one operator can easily have every address of a network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use witness_primitives::Timestamp;

use crate::limits::{OBSERVER_REDIAL_US_MAX, WAITING_SOURCES_MAX};

/// The waiting sources of one network.
#[derive(Debug)]
struct NetworkQueue {
    prefix: Option<IpAddr>,
    /// In the order of their first dials, each with the time of its latest. It is never empty.
    sources: Vec<(Option<IpAddr>, Timestamp)>,
}

#[derive(Debug, Default)]
pub(crate) struct ObserverQueue {
    /// In the order of their next turns.
    networks: Vec<NetworkQueue>,
}

/// Returns the /16 of an IPv4 address, or the /32 of an IPv6 address.
fn get_network_prefix(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(address) => Ipv4Addr::from_bits(address.to_bits() >> 16 << 16).into(),
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 96 << 96).into(),
    }
}

impl ObserverQueue {
    /// Notes a dial, and returns how many sources precede `source`. One that `has_slot` is not
    /// queued, and follows all that are.
    pub fn record_dial(&mut self, now: Timestamp, source: Option<IpAddr>, has_slot: bool) -> usize {
        self.remove_sources(|(_, dialed_at)| now >= *dialed_at + OBSERVER_REDIAL_US_MAX);
        if !has_slot && self.find_source(source).is_none() {
            self.insert_source(now, source);
        }
        let Some((network_index, source_index)) = self.find_source(source) else {
            return self.count_sources();
        };
        self.networks[network_index].sources[source_index].1 = now;
        let count_preceding = |(index, network): (usize, &NetworkQueue)| {
            network.sources.len().min(source_index + usize::from(index < network_index))
        };
        self.networks.iter().enumerate().map(count_preceding).sum()
    }

    pub fn remove_source(&mut self, source: Option<IpAddr>) {
        self.remove_sources(|(it, _)| *it == source);
    }

    /// A network whose first source is removed has had its turn, whether that was admitted or not.
    fn remove_sources(&mut self, is_removed: impl Fn(&(Option<IpAddr>, Timestamp)) -> bool) {
        self.networks.sort_by_key(|network| is_removed(&network.sources[0]));
        self.networks.retain_mut(|network| {
            network.sources.retain(|it| !is_removed(it));
            !network.sources.is_empty()
        });
    }

    /// If the queue is full, `source` replaces the last one of a network with at least two more.
    fn insert_source(&mut self, now: Timestamp, source: Option<IpAddr>) {
        let prefix = source.map(get_network_prefix);
        let network_index = self.networks.iter().position(|it| it.prefix == prefix);
        if self.count_sources() >= WAITING_SOURCES_MAX {
            let own_count = network_index.map_or(0, |index| self.networks[index].sources.len());
            match self.networks.iter_mut().max_by_key(|it| it.sources.len()) {
                Some(largest) if largest.sources.len() >= own_count + 2 => {
                    _ = largest.sources.pop()
                }
                _ => return,
            }
        }
        match network_index {
            Some(index) => self.networks[index].sources.push((source, now)),
            None => self.networks.push(NetworkQueue { prefix, sources: vec![(source, now)] }),
        }
    }

    /// Returns the index of the network of `source`, and the index of `source` in it.
    fn find_source(&self, source: Option<IpAddr>) -> Option<(usize, usize)> {
        let prefix = source.map(get_network_prefix);
        let index = self.networks.iter().position(|it| it.prefix == prefix)?;
        Some((index, self.networks[index].sources.iter().position(|(it, _)| *it == source)?))
    }

    fn count_sources(&self) -> usize {
        self.networks.iter().map(|it| it.sources.len()).sum()
    }
}
