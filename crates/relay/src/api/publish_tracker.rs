//! The publishes in progress, which a stop and the field `signed` of an error must take into account.

use std::time::Duration;

use tokio::sync::watch;
use witness_protocol::BlockId;

#[derive(Clone, Default)]
pub(crate) struct PublishTracker(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// One item for each [`PublishGuard`].
    blocks: Vec<BlockId>,
    /// The guards that have passed [`PublishGuard::try_begin_signing`].
    signing_count: usize,
    phase: Phase,
    /// A signature has arrived in [`Phase::Closed`].
    has_lost_signature: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Running,
    /// No further publish signs.
    Draining,
    /// No further publish announces.
    Closed,
}

/// Exists from the request of a publish to its last write.
pub(crate) struct PublishGuard {
    tracker: PublishTracker,
    block: BlockId,
    is_signing: bool,
}

impl PublishTracker {
    pub(crate) fn begin_publish(&self, block: BlockId) -> PublishGuard {
        self.0.send_modify(|state| state.blocks.push(block));
        PublishGuard { tracker: self.clone(), block, is_signing: false }
    }

    pub(crate) fn has_publish(&self, block: BlockId) -> bool {
        self.0.borrow().blocks.contains(&block)
    }

    /// Returns when no publish of `block` is in progress.
    pub(crate) async fn wait_for_block(&self, block: BlockId) {
        _ = self.0.subscribe().wait_for(|state| !state.blocks.contains(&block)).await;
    }

    /// Returns when no publish is between its signature's request and its last write.
    pub(crate) async fn wait_for_signed(&self) {
        _ = self.0.subscribe().wait_for(|state| state.signing_count == 0).await;
    }

    /// Refuses further signatures, and waits up to `timeout` for the publishes that have requested one.
    pub(crate) async fn drain_publishes(&self, timeout: Duration) {
        self.0.send_modify(|state| state.phase = Phase::Draining);
        _ = tokio::time::timeout(timeout, self.wait_for_signed()).await;
        self.0.send_modify(|state| state.phase = Phase::Closed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.0.borrow().phase != Phase::Running
    }

    /// Returns true if a stop now could leave a block signed, but not stored.
    pub(crate) fn has_unfinished_publish(&self) -> bool {
        let state = self.0.borrow();
        state.signing_count > 0 || state.has_lost_signature
    }
}

impl PublishGuard {
    /// Returns false if the relay is stopping. Otherwise a stop waits for this guard.
    pub(crate) fn try_begin_signing(&mut self) -> bool {
        self.is_signing = !self.tracker.is_stopping();
        self.tracker.0.send_modify(|state| state.signing_count += usize::from(self.is_signing));
        self.is_signing
    }

    /// Returns false if the stop has ceased to wait. The commitment could then not be recorded, and the
    /// next start would take its body for a sign of lost records.
    pub(crate) fn try_begin_announcing(&self) -> bool {
        let is_closed = self.tracker.0.borrow().phase == Phase::Closed;
        self.tracker.0.send_modify(|state| state.has_lost_signature |= is_closed);
        !is_closed
    }
}

impl Drop for PublishGuard {
    fn drop(&mut self) {
        self.tracker.0.send_modify(|state| {
            let index = state.blocks.iter().position(|block| *block == self.block);
            state.blocks.swap_remove(index.expect("begin_publish has added it"));
            state.signing_count -= usize::from(self.is_signing);
        });
    }
}
