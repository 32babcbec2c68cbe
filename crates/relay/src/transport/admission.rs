//! Limits on inbound handshakes, which cost CPU and a descriptor before the peer has an identity.
//!
//! An address on the roster has its own allowance, in proportion to the nodes that share it. All
//! other addresses also share one total, so they cannot take the slots of the roster. Beyond a
//! concurrency limit the oldest handshake is ended, not the newest: an honest one is short, so idle
//! sockets cannot lock it out.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

/// Concurrent handshakes from any address, and more for each known node there.
const PENDING_PER_SOURCE_MAX: usize = 16;
const PENDING_PER_NODE_MAX: usize = 2;
/// Concurrent handshakes from all unknown addresses together.
const PENDING_UNKNOWN_MAX: usize = 128;

/// Handshakes started in a burst, with the same three scopes. One costs about 0.2 ms of CPU.
const STARTED_PER_SOURCE_MAX: usize = 64;
const STARTED_PER_NODE_MAX: usize = 8;
const STARTED_UNKNOWN_MAX: usize = 256;
/// How many of a source's started handshakes expire per [`WINDOW`] and node there. One reads
/// up to 24 KiB with the first TLS record, so a banned peer that keeps dialing stays below 64 KiB/s.
const SUSTAINED_PER_NODE: usize = 2;
const WINDOW: Duration = Duration::from_secs(1);

/// Tracks handshakes in progress, each represented by a `Task` that the caller can abort.
pub(crate) struct HandshakeLimiter<Task> {
    node_counts: HashMap<IpAddr, usize>,
    /// Oldest first.
    pending: VecDeque<(IpAddr, Task)>,
    window_start: Instant,
    started_counts: HashMap<IpAddr, usize>,
    started_unknown_count: usize,
}

impl<Task> HandshakeLimiter<Task> {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            node_counts: HashMap::new(),
            pending: VecDeque::new(),
            window_start: now,
            started_counts: HashMap::new(),
            started_unknown_count: 0,
        }
    }

    /// Replaces the known addresses. An address appears once for each node that has it.
    pub(crate) fn set_known_addresses(&mut self, addresses: &[IpAddr]) {
        self.node_counts.clear();
        for &address in addresses {
            *self.node_counts.entry(get_source(address)).or_default() += 1;
        }
    }

    /// Counts a handshake from `address`, or returns `false` if it exceeds a rate limit.
    pub(crate) fn try_admit(&mut self, now: Instant, address: IpAddr) -> bool {
        let window_count = now.duration_since(self.window_start).div_duration_f64(WINDOW) as usize;
        if window_count > 0 {
            self.window_start = now;
            self.started_counts.retain(|source, count| {
                let node_count = self.node_counts.get(source).map_or(1, |count| *count);
                *count = count.saturating_sub(window_count * node_count * SUSTAINED_PER_NODE);
                *count > 0
            });
            self.started_unknown_count = 0;
        }
        let source = get_source(address);
        let node_count = self.get_node_count(source);
        if node_count == 0 && self.started_unknown_count >= STARTED_UNKNOWN_MAX {
            return false;
        }
        let started_count = self.started_counts.entry(source).or_default();
        if *started_count >= STARTED_PER_SOURCE_MAX + STARTED_PER_NODE_MAX * node_count {
            return false;
        }
        *started_count += 1;
        self.started_unknown_count += usize::from(node_count == 0);
        true
    }

    /// Records an admitted handshake, and returns the one that must be aborted for it, if any.
    pub(crate) fn insert_task(
        &mut self,
        address: IpAddr,
        task: Task,
        is_finished: impl Fn(&Task) -> bool,
    ) -> Option<Task> {
        let source = get_source(address);
        self.pending.retain(|(_, task)| !is_finished(task));
        self.pending.push_back((source, task));
        let source_max =
            PENDING_PER_SOURCE_MAX + PENDING_PER_NODE_MAX * self.get_node_count(source);
        let index = self.find_oldest_beyond(source_max, |other| other == source).or_else(|| {
            self.find_oldest_beyond(PENDING_UNKNOWN_MAX, |other| self.get_node_count(other) == 0)
        })?;
        self.pending.remove(index).map(|(_, task)| task)
    }

    /// Returns the index of the oldest matching handshake, if more than `count_max` match.
    fn find_oldest_beyond(
        &self,
        count_max: usize,
        matches: impl Fn(IpAddr) -> bool,
    ) -> Option<usize> {
        let mut indexes = (0..self.pending.len()).filter(|&index| matches(self.pending[index].0));
        let oldest = indexes.next()?;
        (indexes.count() >= count_max).then_some(oldest)
    }

    fn get_node_count(&self, source: IpAddr) -> usize {
        self.node_counts.get(&source).copied().unwrap_or(0)
    }
}

/// One IPv6 host usually controls a whole /64, so that prefix is one source.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_address(index: u8) -> IpAddr {
        [127, 0, 1, index].into()
    }

    #[test]
    fn reserves_handshakes_for_known_addresses() {
        let now = Instant::now();
        let mut limiter = HandshakeLimiter::<()>::new(now);
        limiter.set_known_addresses(&[make_address(0)]);
        let attempts = (1..=100).flat_map(|index| [make_address(index); 100]);
        let admitted_count = attempts.filter(|&address| limiter.try_admit(now, address)).count();
        assert_eq!(admitted_count, STARTED_UNKNOWN_MAX);
        assert!(limiter.try_admit(now, make_address(0)));
        assert!(limiter.try_admit(now + WINDOW, make_address(1)));
    }

    #[test]
    fn limits_a_source_that_keeps_dialing_to_the_sustained_rate() {
        let start = Instant::now();
        let mut limiter = HandshakeLimiter::<()>::new(start);
        let mut count_admitted =
            |now| (0..100).filter(|_| limiter.try_admit(now, make_address(1))).count();
        let counts =
            [0, 1, 2, 60].map(|window_count| count_admitted(start + WINDOW * window_count));
        assert_eq!(
            counts,
            [
                STARTED_PER_SOURCE_MAX,
                SUSTAINED_PER_NODE,
                SUSTAINED_PER_NODE,
                STARTED_PER_SOURCE_MAX
            ]
        );
    }

    #[test]
    fn admits_a_whole_roster_that_shares_one_address() {
        let now = Instant::now();
        let mut limiter = HandshakeLimiter::new(now);
        limiter.set_known_addresses(&[make_address(0); 1000]);
        for task in 0..1000 {
            assert!(limiter.try_admit(now, make_address(0)));
            assert_eq!(limiter.insert_task(make_address(0), task, |_| false), None);
        }
    }

    #[test]
    fn aborts_the_oldest_handshake_of_the_same_source() {
        let mut limiter = HandshakeLimiter::new(Instant::now());
        assert_eq!(limiter.insert_task(make_address(2), 100, |_| false), None);
        for task in 0..PENDING_PER_SOURCE_MAX {
            assert_eq!(limiter.insert_task(make_address(1), task, |_| false), None);
        }
        assert_eq!(limiter.insert_task(make_address(1), 99, |_| false), Some(0));
    }
}
