//! A call's wait for readiness, or for a change of its block.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use witness_protocol::{BlockId, WaitingFor, WitnessState};

use super::half_close::cancel_on_eof;
use super::{Api, ApiError};
use crate::engine_handle::RelayNode;
use crate::waiters::Interest;

/// A wait looks at the core at least this often, and a read then renews its demand.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// No action reports that catch-up has covered one more height.
const CATCH_UP_RECHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Api {
    /// Waits until the node has caught up on the height of `block`, unless its header states a root.
    /// The error is the 503.
    pub(super) async fn wait_until_ready(
        &self,
        block: BlockId,
        deadline: Instant,
    ) -> Result<(), ApiError> {
        let get_waiting_for = |node: &RelayNode| {
            node.get_waiting_for(block.height).filter(|_| !node.has_header_root(block))
        };
        self.wait_for_catch_up(block, deadline, get_waiting_for).await
    }

    /// Waits until `get_waiting_for` returns `None`. The error is the 503.
    pub(super) async fn wait_for_catch_up(
        &self,
        block: BlockId,
        deadline: Instant,
        get_waiting_for: impl Fn(&RelayNode) -> Option<WaitingFor>,
    ) -> Result<(), ApiError> {
        let mut subscription = self.relay.waiters.subscribe((block, Interest::State));
        while let Some(waiting_for) = self.relay.engine.query_node(&get_waiting_for) {
            if Instant::now() >= deadline {
                return Err(ApiError::not_ready(waiting_for));
            }
            let recheck_at = deadline.min(Instant::now() + CATCH_UP_RECHECK_INTERVAL);
            let _ = timeout_at(recheck_at, cancel_on_eof(subscription.receiver.changed())).await;
        }
        Ok(())
    }

    /// Repeats `query` after each change of `block` until it succeeds. The error is the state that
    /// ended the wait or that held at `deadline`. `renew` runs every few seconds of waiting.
    pub(super) async fn wait_for_block<T>(
        &self,
        block: BlockId,
        interest: Interest,
        deadline: Instant,
        query: impl Fn(&RelayNode) -> Result<T, WitnessState>,
        renew: impl Fn(),
    ) -> Result<T, WitnessState> {
        let mut subscription = self.relay.waiters.subscribe((block, interest));
        let mut renew_at = Instant::now() + RECHECK_INTERVAL;
        loop {
            match self.relay.engine.query_node(&query) {
                Err(state) if !state.is_terminal() && Instant::now() < deadline => {}
                result => return result,
            }
            let change = cancel_on_eof(subscription.receiver.changed());
            if timeout_at(deadline.min(renew_at), change).await.is_err() {
                renew();
                renew_at = Instant::now() + RECHECK_INTERVAL;
            }
        }
    }
}
