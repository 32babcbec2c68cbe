//! The connections for which a component has work, so that it need not scan the others.

use std::collections::BTreeSet;

use crate::{PeerKey, record_visits};

/// An ordered set whose scans pass each peer to [`record_visits`].
#[derive(Clone, Debug, Default)]
pub struct PeerSet(BTreeSet<PeerKey>);

impl PeerSet {
    pub fn insert(&mut self, peer: PeerKey) {
        self.0.insert(peer);
    }

    pub fn remove(&mut self, peer: PeerKey) {
        self.0.remove(&peer);
    }

    pub fn set_member(&mut self, peer: PeerKey, is_member: bool) {
        if is_member { self.insert(peer) } else { self.remove(peer) }
    }

    pub fn iter(&self) -> impl Iterator<Item = PeerKey> + Clone {
        self.0.iter().copied().inspect(|_| record_visits(1))
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(PeerKey) -> bool) {
        record_visits(self.0.len());
        self.0.retain(|peer| is_kept(*peer));
    }
}
