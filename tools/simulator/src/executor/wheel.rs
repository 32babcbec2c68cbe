//! The pending events of one shard, in a hashed timing wheel with one slot per window.

use std::cmp::Ordering;

use crate::time::Nanos;

/// An event beyond one revolution stays in its slot, and is skipped until it is due.
const SLOT_COUNT: usize = 2048;

/// An event with its position in the order of execution, which does not depend on the sharding.
pub struct Envelope<E> {
    pub destination: u32,
    pub time: Nanos,
    /// The node that created the event, and how many events it had created before.
    pub source: u32,
    pub sequence: u64,
    pub event: E,
}

/// Reversed, so that a heap and the back of a sorted vector yield the event that runs first.
impl<E> Ord for Envelope<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_key = |it: &Self| (it.destination, it.time, it.source, it.sequence);
        get_key(other).cmp(&get_key(self))
    }
}

impl<E> PartialOrd for Envelope<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Envelope<E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<E> Eq for Envelope<E> {}

pub struct Wheel<E> {
    slots: Vec<Vec<Envelope<E>>>,
    window_len: Nanos,
}

impl<E> Wheel<E> {
    pub fn new(window_len: Nanos) -> Self {
        Self { slots: (0..SLOT_COUNT).map(|_| Vec::new()).collect(), window_len }
    }

    pub fn push(&mut self, envelope: Envelope<E>) {
        self.get_slot(envelope.time).push(envelope);
    }

    /// Removes the events before `end` from the window that contains `start`, and sorts them.
    pub fn take_window(&mut self, start: Nanos, end: Nanos) -> Vec<Envelope<E>> {
        let slot = self.get_slot(start);
        if slot.iter().all(|envelope| envelope.time >= end) {
            return Vec::new();
        }
        let mut due = std::mem::take(slot);
        slot.extend(due.extract_if(.., |envelope| envelope.time >= end));
        due.sort_unstable();
        due
    }

    fn get_slot(&mut self, time: Nanos) -> &mut Vec<Envelope<E>> {
        &mut self.slots[(time / self.window_len) as usize % SLOT_COUNT]
    }
}
