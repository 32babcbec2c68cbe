//! The limit on witness responses in progress, which bounds the memory that slow clients pin.
//!
//! At the limit, requests wait in order, before their first byte. The first in line closes a response
//! whose client has stopped reading, so such clients cannot lock out the validator. A response that waits
//! for a stalled download yields only to a request for another block. The time that a response waits
//! for the relay itself never counts against it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use witness_protocol::BlockId;

use super::pauses::RunTimeClock;
use super::server::ConnectionCloser;

/// For the newest block, and again for all older ones. Each response pins its connection's buffer and
/// one batch of chunks, 0.5 MiB, or from disk 0.75 MiB.
const RESPONSES_MAX: usize = 64;
/// The responses of the read-only token share the API's thread with the validator's calls.
const READER_RESPONSES_MAX: usize = 8;

/// A response that is idle for this long can lose its slot.
const IDLE_DURATION_MAX: Duration = Duration::from_secs(2);

const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Each has its own limit, so that no number of other reads delays that of the newest block.
#[derive(Clone, Copy)]
pub(super) enum SlotClass {
    NewestBlock,
    OlderBlock,
    Reader,
}

impl SlotClass {
    pub(super) fn get_capacity(self) -> usize {
        if matches!(self, Self::Reader) { READER_RESPONSES_MAX } else { RESPONSES_MAX }
    }
}

pub(super) struct ResponseSlots {
    /// By [`SlotClass`].
    pools: [SlotPool; 3],
    pub(super) clock: Arc<RunTimeClock>,
}

struct SlotPool {
    permits: Arc<Semaphore>,
    /// The lock is fair, and only the first waiting request holds it.
    slots: tokio::sync::Mutex<Vec<Weak<ResponseSlot>>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum IdleCause {
    Client,
    /// The response waits for bytes that it has not committed to send.
    Download,
}

/// The slot is free again when this is dropped.
pub(super) struct ResponseSlot {
    block: BlockId,
    /// `None` while the response waits for the relay.
    idle_since: Mutex<Option<(Duration, IdleCause)>>,
    clock: Arc<RunTimeClock>,
    closer: ConnectionCloser,
    _permit: OwnedSemaphorePermit,
}

impl ResponseSlot {
    /// Records that the response waits for the relay, which is never a reason to close it.
    pub(super) fn mark_busy(&self) {
        *self.idle_since.lock() = None;
    }

    pub(super) fn mark_idle(&self, cause: IdleCause) {
        *self.idle_since.lock() = Some((self.clock.advance_time(), cause));
    }
}

impl ResponseSlots {
    /// Waits for a slot, which starts as busy. `closer` ends the response if it loses the slot.
    pub(super) async fn acquire_slot(
        &self,
        block: BlockId,
        class: SlotClass,
        closer: ConnectionCloser,
    ) -> Arc<ResponseSlot> {
        let pool = &self.pools[class as usize];
        let mut slots = pool.slots.lock().await;
        let _permit = loop {
            match timeout(IDLE_CHECK_INTERVAL, pool.permits.clone().acquire_owned()).await {
                Ok(permit) => break permit.expect("the semaphore is never closed"),
                Err(_) => close_longest_idle_response(self.clock.advance_time(), &slots, block),
            }
        };
        let (idle_since, clock) = (Mutex::new(None), self.clock.clone());
        let slot = Arc::new(ResponseSlot { block, idle_since, clock, closer, _permit });
        slots.retain(|slot| slot.strong_count() > 0);
        slots.push(Arc::downgrade(&slot));
        slot
    }
}

impl Default for ResponseSlots {
    fn default() -> Self {
        let pools =
            [SlotClass::NewestBlock, SlotClass::OlderBlock, SlotClass::Reader].map(|class| {
                let permits = Arc::new(Semaphore::new(class.get_capacity()));
                SlotPool { permits, slots: Default::default() }
            });
        Self { pools, clock: Arc::default() }
    }
}

fn close_longest_idle_response(
    now: Duration,
    slots: &[Weak<ResponseSlot>],
    waiting_block: BlockId,
) {
    let idle_slots = slots.iter().filter_map(Weak::upgrade).filter_map(|slot| {
        let (idle_since, cause) = (*slot.idle_since.lock())?;
        (cause == IdleCause::Client || slot.block != waiting_block).then_some((idle_since, slot))
    });
    if let Some((idle_since, slot)) = idle_slots.min_by_key(|(idle_since, _)| *idle_since)
        && now.saturating_sub(idle_since) >= IDLE_DURATION_MAX
    {
        slot.closer.close_connection();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::SlotClass::*;
    use super::*;

    fn build_block(height: u64) -> BlockId {
        BlockId { height, block_hash: witness_commitment::Hash([0; 32]) }
    }

    #[tokio::test(start_paused = true)]
    async fn response_that_waits_for_a_download_yields_only_to_another_block() {
        let (slots, mut held) = (ResponseSlots::default(), Vec::new());
        let acquire_slot = |height| {
            let slot =
                slots.acquire_slot(build_block(height), NewestBlock, ConnectionCloser::default());
            timeout(10 * IDLE_DURATION_MAX, slot)
        };
        for _ in 0..RESPONSES_MAX {
            held.push(acquire_slot(1).await.unwrap());
        }
        held[0].mark_idle(IdleCause::Download);
        for (height, expected) in [(1, None), (2, Some(()))] {
            assert!(acquire_slot(height).await.is_err());
            assert_eq!(held[0].closer.wait_for_close().now_or_never(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_relay_does_not_count_as_idle_time() {
        let (slots, mut held) = (ResponseSlots::default(), Vec::new());
        let acquire_slot =
            || slots.acquire_slot(build_block(1), NewestBlock, ConnectionCloser::default());
        for _ in 0..RESPONSES_MAX {
            held.push(acquire_slot().await);
        }
        held[0].mark_idle(IdleCause::Client);
        let mut request = std::pin::pin!(acquire_slot());
        assert!(timeout(IDLE_CHECK_INTERVAL / 2, request.as_mut()).await.is_err());
        tokio::time::advance(10 * IDLE_DURATION_MAX).await;
        for expected in [None, Some(())] {
            assert!(timeout(IDLE_DURATION_MAX * 3 / 4, request.as_mut()).await.is_err());
            assert_eq!(held[0].closer.wait_for_close().now_or_never(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_without_a_waiting_request_does_not_count_as_idle_time() {
        let (slots, mut held) = (ResponseSlots::default(), Vec::new());
        let acquire_slot =
            || slots.acquire_slot(build_block(1), NewestBlock, ConnectionCloser::default());
        for _ in 0..RESPONSES_MAX {
            held.push(acquire_slot().await);
        }
        held[0].mark_idle(IdleCause::Client);
        tokio::time::advance(10 * IDLE_DURATION_MAX).await;
        for expected in [None, Some(())] {
            assert!(timeout(IDLE_DURATION_MAX * 3 / 4, acquire_slot()).await.is_err());
            assert_eq!(held[0].closer.wait_for_close().now_or_never(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn closes_only_the_longest_idle_response_and_never_a_busy_one() {
        let (slots, mut held) = (ResponseSlots::default(), Vec::new());
        let acquire_slot = |class| {
            let slot = slots.acquire_slot(build_block(1), class, ConnectionCloser::default());
            timeout(10 * IDLE_DURATION_MAX, slot)
        };
        for _ in 0..RESPONSES_MAX {
            held.push(acquire_slot(OlderBlock).await.unwrap());
        }
        let list_closed_indexes = |held: &[Arc<ResponseSlot>]| {
            let is_closed =
                |index: &usize| held[*index].closer.wait_for_close().now_or_never().is_some();
            (0..RESPONSES_MAX).filter(is_closed).collect::<Vec<_>>()
        };
        assert!(acquire_slot(OlderBlock).await.is_err());
        assert!(list_closed_indexes(&held).is_empty());
        assert!(acquire_slot(NewestBlock).await.is_ok());

        held[7].mark_idle(IdleCause::Client);
        tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
        held[3].mark_idle(IdleCause::Client);
        assert!(acquire_slot(OlderBlock).await.is_err());
        assert_eq!(list_closed_indexes(&held), [7]);
        held.remove(7);
        assert!(acquire_slot(OlderBlock).await.is_ok());
    }
}
