//! The pending events of one node, in an order that does not depend on when they were inserted.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::time::{NEVER, Nanos};

const SLOT_BITS: u32 = 28;
const SEQUENCE_BITS: u32 = 24;
const SOURCE_BITS: u32 = 20;
const TIME_SHIFT: u32 = SLOT_BITS + SEQUENCE_BITS + SOURCE_BITS;
/// The latest time that fits in a key, about two years. Later events are stored with this time.
const TIME_MAX: Nanos = (1 << (u128::BITS - TIME_SHIFT)) - 1;

/// The number of nodes that an [`EventKey`] can distinguish.
pub const NODE_COUNT_MAX: usize = 1 << SOURCE_BITS;

/// Orders events by time, then by the node that created them, then by creation order at that node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventKey(u128);

impl EventKey {
    pub fn new(time: Nanos, source: usize, sequence: u32) -> Self {
        let sequence = sequence & ((1 << SEQUENCE_BITS) - 1);
        let origin = (source as u128) << SEQUENCE_BITS | u128::from(sequence);
        Self(u128::from(time.min(TIME_MAX)) << TIME_SHIFT | origin << SLOT_BITS)
    }

    pub fn time(self) -> Nanos {
        (self.0 >> TIME_SHIFT) as Nanos
    }
}

/// A priority queue whose heap holds only keys; the low bits of a key index the event's slot.
pub struct EventQueue<E> {
    keys: BinaryHeap<Reverse<EventKey>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<u32>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { keys: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new() }
    }

    pub fn push(&mut self, key: EventKey, event: E) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.keys.push(Reverse(EventKey(key.0 | u128::from(slot))));
    }

    pub fn peek_time(&self) -> Nanos {
        self.keys.peek().map_or(NEVER, |key| key.0.time())
    }

    /// Removes the earliest event if its time is before `end`.
    pub fn pop_before(&mut self, end: Nanos) -> Option<(Nanos, E)> {
        if self.peek_time() >= end {
            return None;
        }
        let Reverse(key) = self.keys.pop()?;
        let slot = key.0 as u32 & ((1 << SLOT_BITS) - 1);
        self.free_slots.push(slot);
        Some((key.time(), self.slots[slot as usize].take()?))
    }
}
