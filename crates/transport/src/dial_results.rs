//! The result of the last dial of each peer, which tells an operator why it is not connected.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use witness_commitment::PublicKey;

use crate::HandshakeError;

/// Only identities of a roster or of the configuration are dialed, so no peer can add an entry.
#[derive(Default)]
pub(crate) struct DialResults(Mutex<BTreeMap<PublicKey, String>>);

impl DialResults {
    /// Records a dial that failed with `error`, or that completed its handshake.
    pub(crate) fn record_dial(
        &self,
        peer: PublicKey,
        address: &str,
        error: Option<&HandshakeError>,
    ) {
        let description = match error {
            Some(error) => format!("{address}: {error}"),
            // A peer checks admission after the handshake, and closes without a message.
            None => format!(
                "{address}: closed after the handshake; if this persists, the peer does not admit \
                 this node's identity"
            ),
        };
        self.0.lock().insert(peer, description);
    }

    /// Describes the last dial of `peer`, which must be disconnected.
    pub(crate) fn describe_failure(&self, peer: &PublicKey) -> Option<String> {
        self.0.lock().get(peer).cloned()
    }
}
