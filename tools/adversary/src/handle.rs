//! Control of an engine that its driver owns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use witness_commitment::PublicKey;
use witness_scenario::Adversary;

/// What a flooder has sent to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FloodCount {
    /// Frame bytes handed to the driver, so including those that stayed in buffers.
    pub byte_count: u64,
    /// The connections that carried them.
    pub connection_count: u64,
}

/// Starts an adversary and reads its counts, from any thread. Clones share one state.
#[derive(Clone, Debug, Default)]
pub struct FaultHandle(Arc<SharedState>);

#[derive(Debug, Default)]
struct SharedState {
    adversary: OnceLock<Adversary>,
    flood_counts: Mutex<BTreeMap<PublicKey, FloodCount>>,
}

impl FaultHandle {
    /// Takes effect at the engine's next event. Only the first call counts.
    pub fn start(&self, adversary: Adversary) {
        self.0.adversary.get_or_init(|| adversary);
    }

    /// Returns the totals for each peer that was flooded.
    pub fn list_flood_counts(&self) -> BTreeMap<PublicKey, FloodCount> {
        self.lock_flood_counts().clone()
    }

    pub(crate) fn get_adversary(&self) -> Option<Adversary> {
        self.0.adversary.get().copied()
    }

    pub(crate) fn record_flood(&self, target: PublicKey, len: usize, is_new_connection: bool) {
        let mut flood_counts = self.lock_flood_counts();
        let count = flood_counts.entry(target).or_default();
        count.byte_count += len as u64;
        count.connection_count += u64::from(is_new_connection);
    }

    fn lock_flood_counts(&self) -> MutexGuard<'_, BTreeMap<PublicKey, FloodCount>> {
        self.0.flood_counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
