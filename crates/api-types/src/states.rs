//! The states of a witness, a node and a connection.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WitnessState {
    AwaitingCommitment,
    AwaitingSchedule,
    AwaitingHeader,
    Downloading,
    Available,
    Unavailable,
    HeaderMismatch,
    Descheduled,
    Equivocated,
    Pruned,
}

impl WitnessState {
    /// Returns true if this state ends a wait without a witness.
    pub fn is_terminal(self) -> bool {
        matches!(self, Self::HeaderMismatch | Self::Descheduled | Self::Equivocated | Self::Pruned)
    }
}

impl std::fmt::Display for WitnessState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// What keeps a node from being ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitingFor {
    Schedule,
    /// The validator has stated a higher `roster_version` than that of the latest roster, or has yet
    /// to send its view to a node with a restored store.
    Roster,
    Peers,
}

/// Why an identity is admitted. It does not change during a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerRole {
    Configured,
    Private,
    Roster,
    /// Gets spare capacity only, and no credit.
    Observer,
    /// A relay of another network, of which this gateway is an observer.
    Upstream,
}
