//! What an origin remembers of its peers from one witness to the next.

use rand_chacha::ChaCha8Rng;
use witness_link::Timing;
use witness_primitives::{PeerKey, PeerMap, Timestamp};

/// The part of a recipient's delay that is forgotten in one deadline.
const DELAY_DECAY: f64 = 0.25;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PeerRecord {
    /// The peer's next turn. Each chunk moves it back.
    pub turn_at: Timestamp,
    /// How long its chunks take to spread, beyond the round trip.
    pub delay_us: f64,
    /// When it last failed as a recipient.
    pub failed_at: Option<Timestamp>,
}

#[derive(Debug)]
pub(crate) struct RecipientHistory {
    records: PeerMap<PeerRecord>,
    /// Draws the recipients of each witness.
    pub(super) random: ChaCha8Rng,
}

impl RecipientHistory {
    pub fn new(mut random: ChaCha8Rng) -> Self {
        // Peers can observe the request scheduler's choices, which are from stream 0.
        random.set_stream(1);
        Self { records: PeerMap::new(), random }
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.records.remove(peer);
    }

    /// Lets the delays fade, so that a peer which has recovered is tried again.
    pub fn decay_delays(&mut self, elapsed_us: u64, timing: &Timing) {
        let weight = (elapsed_us as f64 / timing.deadline_us as f64 * DELAY_DECAY).min(1.0);
        self.records.values_mut().for_each(|record| record.delay_us *= 1.0 - weight);
    }

    pub(super) fn get_record(&mut self, peer: PeerKey) -> &mut PeerRecord {
        self.records.entry(peer).expect("peer is connected").or_default()
    }
}
