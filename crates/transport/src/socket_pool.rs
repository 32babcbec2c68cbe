//! A limit on the sockets of clients that have not authenticated yet.
//!
//! A full pool closes the oldest socket of the client that holds the most. It never refuses a new
//! one: an honest client is brief, so idle sockets cannot lock it out.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::net::IpAddr;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A client's IPv4 address, or its /64 prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Source(pub IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(witness_primitives::get_source(address))
    }
}

pub struct SocketPool<Client> {
    /// It is called for each socket, because `prlimit` can change the limit on open files.
    get_capacity: fn() -> usize,
    slots: Mutex<Slots<Client>>,
}

struct Slots<Client> {
    /// Dropping a sender evicts its socket. No inner map is empty.
    by_client: HashMap<Client, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    last_id: u64,
}

struct SlotGuard<'a, Client: Copy + Eq + Hash>(&'a SocketPool<Client>, Client, u64);

impl<Client: Copy + Eq + Hash> SocketPool<Client> {
    pub fn new(get_capacity: fn() -> usize) -> Self {
        let slots = Slots { by_client: HashMap::new(), count: 0, last_id: 0 };
        Self { get_capacity, slots: Mutex::new(slots) }
    }

    /// Holds a slot of `client` while `work` runs. Returns `None` if the slot is evicted.
    pub async fn run_in_slot<T>(&self, client: Client, work: impl Future<Output = T>) -> Option<T> {
        let (_guard, eviction) = self.insert_slot(client);
        tokio::select! {
            biased;
            result = work => Some(result),
            _ = eviction => None,
        }
    }

    fn insert_slot(&self, client: Client) -> (SlotGuard<'_, Client>, oneshot::Receiver<()>) {
        let (sender, eviction) = oneshot::channel();
        let mut slots = self.slots.lock();
        slots.last_id += 1;
        slots.count += 1;
        let id = slots.last_id;
        slots.by_client.entry(client).or_default().insert(id, sender);
        if slots.count > (self.get_capacity)() {
            slots.evict_slot();
        }
        (SlotGuard(self, client, id), eviction)
    }
}

impl<Client: Copy + Eq + Hash> Slots<Client> {
    fn evict_slot(&mut self) {
        let oldest_slots = (self.by_client.iter())
            .filter_map(|(client, ids)| Some((*client, *ids.first_key_value()?.0, ids.len())));
        let victim = oldest_slots.max_by_key(|&(_, id, count)| (count, std::cmp::Reverse(id)));
        if let Some((client, id, _)) = victim {
            self.remove_slot(client, id);
        }
    }

    fn remove_slot(&mut self, client: Client, id: u64) {
        let Some(ids) = self.by_client.get_mut(&client) else { return };
        self.count -= usize::from(ids.remove(&id).is_some());
        if ids.is_empty() {
            self.by_client.remove(&client);
        }
    }
}

impl<Client: Copy + Eq + Hash> Drop for SlotGuard<'_, Client> {
    fn drop(&mut self) {
        self.0.slots.lock().remove_slot(self.1, self.2);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn evicts_the_oldest_slot_of_the_client_with_the_most() {
        let pool = SocketPool::new(|| 4);
        let mut slots = ['a', 'b', 'b', 'b', 'b', 'c', 'd', 'e'].map(|name| pool.insert_slot(name));
        let evictions =
            slots.each_mut().map(|(_, eviction)| eviction.try_recv() == Err(TryRecvError::Closed));
        assert_eq!(evictions, [true, true, true, true, false, false, false, false]);
        drop(slots);
        let slots = pool.slots.lock();
        assert_eq!((slots.count, slots.by_client.len()), (0, 0));
    }

    #[test]
    fn groups_ipv6_addresses_by_prefix_and_unmaps_ipv4() {
        let parse_source = |text: &str| Source::from(text.parse::<IpAddr>().unwrap());
        assert_eq!(parse_source("2001:db8::1"), parse_source("2001:db8::ffff:2"));
        assert_ne!(parse_source("2001:db8::1"), parse_source("2001:db8:0:1::1"));
        assert_eq!(parse_source("::ffff:192.0.2.1"), parse_source("192.0.2.1"));
    }
}
