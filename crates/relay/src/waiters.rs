//! Wakes the calls that wait for one block, and not those that wait for other blocks.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::watch;
use witness_protocol::BlockId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Interest {
    State,
    /// More chunks became readable, or the state changed.
    Chunks,
}

/// One channel for each block and interest that a call is waiting for.
#[derive(Default)]
pub(crate) struct Waiters(Mutex<BTreeMap<(BlockId, Interest), watch::Sender<()>>>);

pub(crate) struct Subscription<'a> {
    waiters: &'a Waiters,
    key: (BlockId, Interest),
    pub(crate) receiver: watch::Receiver<()>,
}

impl Waiters {
    /// A change of state also wakes the calls that wait for chunks.
    pub(crate) fn wake_block(&self, block: BlockId, change: Interest) {
        let senders = self.0.lock();
        let woken = senders.range((block, change)..=(block, Interest::Chunks));
        woken.for_each(|(_, sender)| sender.send_replace(()));
    }

    /// For changes that can affect any block: readiness, schedule and finality.
    pub(crate) fn wake_all(&self) {
        self.0.lock().values().for_each(|sender| sender.send_replace(()));
    }

    pub(crate) fn subscribe(&self, key: (BlockId, Interest)) -> Subscription<'_> {
        let receiver = self.0.lock().entry(key).or_default().subscribe();
        Subscription { waiters: self, key, receiver }
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut senders = self.waiters.0.lock();
        if senders.get(&self.key).is_some_and(|sender| sender.receiver_count() == 1) {
            senders.remove(&self.key);
        }
    }
}
