//! The sources that wait for an observer slot, so that the fastest dialer cannot take every one.

use std::net::IpAddr;

use witness_primitives::Timestamp;

use crate::limits::{OBSERVER_REDIAL_US_MAX, WAITING_SOURCES_MAX};

#[derive(Debug, Default)]
pub(crate) struct ObserverQueue {
    /// In the order of their first dials, each with the time of its latest.
    sources: Vec<(Option<IpAddr>, Timestamp)>,
}

impl ObserverQueue {
    /// Notes a dial, and returns how many sources precede `source`. One that `has_slot` is not
    /// queued, and follows all that are.
    pub fn record_dial(&mut self, now: Timestamp, source: Option<IpAddr>, has_slot: bool) -> usize {
        self.sources.retain(|(_, dialed_at)| now < *dialed_at + OBSERVER_REDIAL_US_MAX);
        let waiting_count = self.sources.len();
        if let Some(index) = self.sources.iter().position(|(it, _)| *it == source) {
            self.sources[index].1 = now;
            return index;
        }
        if !has_slot && waiting_count < WAITING_SOURCES_MAX {
            self.sources.push((source, now));
        }
        waiting_count
    }

    pub fn remove_source(&mut self, source: Option<IpAddr>) {
        self.sources.retain(|(it, _)| *it != source);
    }
}
