//! The announced addresses that are stored with the rosters.

use serde::{Deserialize, Serialize};
use witness_commitment::DocumentSignature;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredAddresses {
    pub announcements: Vec<StoredAnnouncement>,
    pub advertised: Option<AdvertisedAddress>,
}

/// The fields of an address announcement. Its signature is verified again after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredAnnouncement {
    pub sequence_number: u64,
    pub listed_address: String,
    pub address: String,
    pub signature: DocumentSignature,
}

/// This node's `advertised_address`, and the roster addresses that it overrides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdvertisedAddress {
    pub address: String,
    /// What the active and the pending rosters listed when `address` was first configured,
    /// without `replaced_addresses`.
    pub listed_addresses: Vec<String>,
    /// The former `listed_addresses` that a roster has replaced. `address` never overrides them again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_addresses: Vec<String>,
    /// True until a member has confirmed the node's latest roster. A roster that arrives before that
    /// may be older than the setting, so it updates `listed_addresses`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
}

impl AdvertisedAddress {
    /// Returns true if the configured `address` has no effect while a roster lists `listed_address`.
    pub fn is_overridden(&self, address: &str, listed_address: &String) -> bool {
        self.address == address
            && !self.is_provisional
            && !self.listed_addresses.contains(listed_address)
    }
}
