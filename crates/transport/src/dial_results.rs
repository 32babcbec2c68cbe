//! The result of the last dial of each peer, which tells an operator why it is not connected.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use witness_commitment::PublicKey;

use crate::HandshakeError;

/// An older refusal says nothing about admission, which a roster may have changed since.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);

struct Dial {
    address: String,
    ended_at: Instant,
    /// `None` if the handshake has completed, and the peer has not refused the connection.
    failure: Option<String>,
    /// The consecutive dials that the peer has closed before its first frame.
    refusal_count: u32,
}

/// Only identities of a roster or of the configuration are dialed, so no peer can add an entry.
#[derive(Default)]
pub struct DialResults(Mutex<BTreeMap<PublicKey, Dial>>);

impl DialResults {
    /// Records a dial that failed with `error`, or that completed its handshake.
    pub(crate) fn record_dial(
        &self,
        peer: PublicKey,
        address: &str,
        error: Option<&HandshakeError>,
    ) {
        let mut dials = self.0.lock();
        let previous = dials.get(&peer).filter(|_| error.is_none());
        let dial = Dial {
            address: address.to_owned(),
            ended_at: Instant::now(),
            failure: error.map(ToString::to_string),
            refusal_count: previous.map_or(0, |dial| dial.refusal_count),
        };
        dials.insert(peer, dial);
    }

    /// Records that `peer` has closed a dialed connection before its first frame. That is how it
    /// refuses an identity, but also how it ends when its process stops.
    pub fn record_refusal(&self, peer: &PublicKey) {
        if let Some(dial) = self.0.lock().get_mut(peer) {
            dial.failure = Some("closed after the handshake".to_owned());
            dial.refusal_count = dial.refusal_count.saturating_add(1);
        }
    }

    /// Records the first frame of a connection in either direction, which outdates any failure.
    pub fn record_admission(&self, peer: &PublicKey) {
        self.0.lock().remove(peer);
    }

    /// Describes the last dial of `peer`, if it failed.
    pub fn describe_failure(&self, now: Instant, peer: &PublicKey) -> Option<String> {
        let dials = self.0.lock();
        let Dial { address, ended_at, failure, refusal_count } = dials.get(peer)?;
        let age = now.saturating_duration_since(*ended_at);
        let advice = match *refusal_count > 1 && age < REFUSAL_LIFETIME {
            true => {
                "; if this persists, the peer does not admit this node's identity, has banned it, \
                     or is connected to another process that shares identity_key_file"
            }
            false => "",
        };
        Some(format!("{address}: {} ({} s ago){advice}", failure.as_ref()?, age.as_secs()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspects_admission_only_after_repeated_and_recent_refusals() {
        let (results, peer) = (DialResults::default(), PublicKey([1; 32]));
        let has_advice = |age| {
            let description = results.describe_failure(Instant::now() + age, &peer);
            description.map(|text| text.contains("does not admit"))
        };
        for expected in [false, true] {
            results.record_dial(peer, "a:1", None);
            assert_eq!(has_advice(Duration::ZERO), None);
            results.record_refusal(&peer);
            assert_eq!(has_advice(Duration::ZERO), Some(expected));
        }
        assert_eq!(has_advice(REFUSAL_LIFETIME), Some(false));
        results.record_admission(&peer);
        assert_eq!(has_advice(Duration::ZERO), None);
    }
}
