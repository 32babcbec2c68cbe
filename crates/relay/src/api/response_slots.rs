//! The limit on witness responses in progress, which bounds the memory that slow clients pin.
//!
//! At the limit a new response takes the slot of a stalled one, so clients that never read cannot
//! lock out the validator.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::server::ConnectionCloser;

/// Each response pins at most one batch of chunks and its connection's buffer, 0.5 MiB.
const RESPONSES_MAX: usize = 128;

/// A response that has sent nothing for this long can lose its slot.
const STALL_DURATION_MIN: Duration = Duration::from_millis(500);

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct ResponseSlots(Mutex<Vec<Weak<ResponseSlot>>>);

/// The slot is free again when this is dropped.
pub(super) struct ResponseSlot {
    progressed_at: Mutex<Instant>,
    closer: ConnectionCloser,
}

impl ResponseSlot {
    pub(super) fn record_progress(&self) {
        *self.progressed_at.lock() = Instant::now();
    }
}

impl ResponseSlots {
    /// Waits until a response ends or stalls. `closer` ends the new response if it loses its slot.
    pub(super) async fn acquire_slot(&self, closer: ConnectionCloser) -> Arc<ResponseSlot> {
        let slot = Arc::new(ResponseSlot { progressed_at: Mutex::new(Instant::now()), closer });
        while !self.try_insert(&slot) {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        slot.record_progress();
        slot
    }

    fn try_insert(&self, new_slot: &Arc<ResponseSlot>) -> bool {
        let mut slots = self.0.lock();
        slots.retain(|slot| slot.strong_count() > 0);
        if slots.len() == RESPONSES_MAX {
            let live_slots =
                slots.iter().enumerate().filter_map(|(index, slot)| Some((index, slot.upgrade()?)));
            let Some((index, stalled)) = live_slots
                .min_by_key(|(_, slot)| *slot.progressed_at.lock())
                .filter(|(_, slot)| slot.progressed_at.lock().elapsed() >= STALL_DURATION_MIN)
            else {
                return false;
            };
            stalled.closer.close_connection();
            slots.swap_remove(index);
        }
        slots.push(Arc::downgrade(new_slot));
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn closes_only_the_longest_stalled_response_at_the_limit() {
        let (slots, mut held) = (ResponseSlots::default(), Vec::new());
        for _ in 0..RESPONSES_MAX {
            held.push(slots.acquire_slot(ConnectionCloser::default()).await);
        }
        *held[7].progressed_at.lock() -= 10 * STALL_DURATION_MIN;
        let _new_slot = slots.acquire_slot(ConnectionCloser::default()).await;
        let is_closed =
            |index: &usize| held[*index].closer.wait_for_close().now_or_never().is_some();
        assert_eq!((0..RESPONSES_MAX).filter(is_closed).collect::<Vec<_>>(), [7]);
    }
}
