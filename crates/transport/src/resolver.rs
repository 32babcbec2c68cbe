//! A cache of the addresses of peers' host names.
//!
//! `getaddrinfo` blocks and cannot be cancelled, so each name has its own thread during its lookup,
//! and no name waits for another. An address outlives failed lookups: the handshake checks the
//! identity, so a stale one is harmless.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// The least time between two lookups of a name that does not resolve, or whose dials fail.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Further addresses of a name are ignored, because a dial may open a socket for each.
const ADDRESSES_PER_NAME_MAX: usize = 8;
const LOOKUP_STACK_BYTES: usize = 512 << 10;

type LookUpName = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(crate) struct Resolver {
    look_up_name: LookUpName,
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// The one that last connected is first.
    addresses: Vec<SocketAddr>,
    /// The cause, if the last lookup has failed.
    error: Option<String>,
    is_pending: bool,
    completed_at: Option<Instant>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(|name| name.to_socket_addrs().map(Vec::from_iter))
    }
}

impl Resolver {
    pub(crate) fn new(look_up_name: LookUpName) -> Self {
        Self { look_up_name, entries: Mutex::default() }
    }

    /// Returns the addresses of `name` (`host:port`). It waits only if none is cached.
    pub(crate) async fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let entry = self.get_entry(name);
        if entry.borrow().addresses.is_empty() {
            self.refresh_name(name, RETRY_INTERVAL);
        }
        let mut receiver = entry.subscribe();
        let is_resolved = |entry: &Entry| !entry.is_pending || !entry.addresses.is_empty();
        let entry = receiver.wait_for(is_resolved).await.map_err(io::Error::other)?;
        match &entry.error {
            Some(error) if entry.addresses.is_empty() => Err(io::Error::other(error.clone())),
            _ => Ok(entry.addresses.clone()),
        }
    }

    /// Starts a lookup unless one is pending or is newer than `age_max`. Returns whether it did.
    pub(crate) fn refresh_name(&self, name: &str, age_max: Duration) -> bool {
        if name.parse::<SocketAddr>().is_ok() {
            return false;
        }
        let sender = self.get_entry(name);
        let is_due = sender.send_if_modified(|entry| {
            let is_old = entry.completed_at.is_none_or(|time| time.elapsed() >= age_max);
            is_old && !std::mem::replace(&mut entry.is_pending, true)
        });
        if is_due {
            let (name, look_up_name, result_sender) =
                (name.to_owned(), self.look_up_name, sender.clone());
            let look_up = move || {
                let result = look_up_name(&name);
                result_sender.send_modify(|entry| entry.complete_lookup(result));
            };
            let thread = std::thread::Builder::new().name("lookup".to_owned());
            if let Err(error) = thread.stack_size(LOOKUP_STACK_BYTES).spawn(look_up) {
                sender.send_modify(|entry| entry.complete_lookup(Err(error)));
            }
        }
        is_due
    }

    /// Makes the next dial of `name` begin with `address`.
    pub(crate) fn prefer_address(&self, name: &str, address: SocketAddr) {
        if let Some(entry) = self.entries.lock().get(name) {
            entry.send_modify(|entry| entry.addresses.sort_by_key(|other| *other != address));
        }
    }

    /// Forgets every other name, unless its lookup is pending.
    pub(crate) fn retain_names(&self, names: &HashSet<&str>) {
        let mut entries = self.entries.lock();
        entries.retain(|name, entry| names.contains(name.as_str()) || entry.borrow().is_pending);
    }

    fn get_entry(&self, name: &str) -> watch::Sender<Entry> {
        self.entries.lock().entry(name.to_owned()).or_default().clone()
    }
}

impl Entry {
    fn complete_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) {
        (self.is_pending, self.completed_at) = (false, Some(Instant::now()));
        self.error = result.as_ref().err().map(ToString::to_string);
        if let Ok(mut addresses) = result {
            addresses.sort_by_key(|address| Some(address) != self.addresses.first());
            addresses.truncate(ADDRESSES_PER_NAME_MAX);
            self.addresses = addresses;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    fn make_address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[tokio::test]
    async fn resolves_a_name_while_the_lookups_of_a_fifth_of_a_roster_block() {
        let resolver = Resolver::new(|name| {
            if name != "healthy:1" {
                std::thread::sleep(Duration::MAX);
            }
            Ok(vec![make_address(1)])
        });
        let start_lookup =
            |index: &u32| resolver.refresh_name(&format!("a{index}:1"), Duration::ZERO);
        assert_eq!((0..200).chain(0..200).filter(start_lookup).count(), 200);
        assert_eq!(resolver.resolve_name("healthy:1").await.unwrap(), [make_address(1)]);
    }

    #[tokio::test]
    async fn keeps_addresses_through_a_failed_lookup_and_replaces_them_after_the_next() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| match LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) {
            0 => Ok([1, 2].map(make_address).to_vec()),
            1 => Err(io::Error::other("the name server is down")),
            _ => Ok([3, 2].map(make_address).to_vec()),
        });
        assert_eq!(resolver.resolve_name("a:1").await.unwrap(), [1, 2].map(make_address));
        resolver.prefer_address("a:1", make_address(2));
        for expected_ports in [[2, 1], [2, 3]] {
            assert!(resolver.refresh_name("a:1", Duration::ZERO));
            resolver
                .get_entry("a:1")
                .subscribe()
                .wait_for(|entry| !entry.is_pending)
                .await
                .unwrap();
            let addresses = resolver.resolve_name("a:1").await.unwrap();
            assert_eq!(addresses, expected_ports.map(make_address));
        }
    }
}
