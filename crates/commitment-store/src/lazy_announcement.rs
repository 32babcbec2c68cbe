//! An announcement whose verification may be deferred.

use std::ops::Deref;

use witness_commitment::{Announcement, ChainId, VerifiedAnnouncement};

/// Only a restored announcement is `Unverified`. Never send what `deref` returns.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LazyAnnouncement {
    Verified(VerifiedAnnouncement),
    Unverified(Announcement),
}

impl LazyAnnouncement {
    pub fn is_verified(&self) -> bool {
        matches!(self, Self::Verified(_))
    }

    /// Returns `None` if the signature is invalid.
    pub fn get_verified(&self, chain_id: &ChainId) -> Option<VerifiedAnnouncement> {
        match self {
            Self::Verified(announcement) => Some(*announcement),
            Self::Unverified(announcement) => announcement.verify(chain_id).ok(),
        }
    }

    /// Like [`Self::get_verified`], and remembers a success.
    pub fn verify_once(&mut self, chain_id: &ChainId) -> Option<VerifiedAnnouncement> {
        self.get_verified(chain_id).inspect(|verified| *self = Self::Verified(*verified))
    }
}

impl From<VerifiedAnnouncement> for LazyAnnouncement {
    fn from(announcement: VerifiedAnnouncement) -> Self {
        Self::Verified(announcement)
    }
}

impl Deref for LazyAnnouncement {
    type Target = Announcement;

    fn deref(&self) -> &Announcement {
        match self {
            Self::Verified(announcement) => announcement,
            Self::Unverified(announcement) => announcement,
        }
    }
}
