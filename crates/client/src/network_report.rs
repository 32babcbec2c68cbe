//! The body of `POST /v1/network/report`. `docs/network-report.md` explains the figures.
//!
//! Every figure rests on the members' claims. A field that ends in `_at` is in microseconds since the
//! Unix epoch, on the reporting relay's clock.

use serde::{Deserialize, Serialize};
use witness_commitment::Signature;

use crate::types::{ChainId, Hash, PublicKey, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetworkReport {
    pub chain_id: ChainId,
    pub reported_by: PublicKey,
    pub created_at: Timestamp,
    pub roster_version: u64,
    pub deadline_us: u64,
    pub findings: Vec<Finding>,
    /// In ascending order.
    pub blocks: Vec<BlockReport>,
    pub regions: Vec<RegionReport>,
    /// Those with the most accusers first.
    pub accusations: Vec<AccusationReport>,
    /// In the roster's order.
    pub members: Vec<MemberReport>,
}

/// Why some members missed the deadline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub kind: FindingKind,
    /// The producer's key, the region or the member's identity. For the network, the producer's key.
    pub subject: String,
    pub heights: Vec<u64>,
    /// What the late members most often waited for.
    pub cause: Option<String>,
    pub description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    Producer,
    Network,
    /// The subject claims to have had the announcement long before the block's `started_at`. Or the
    /// subject is a producer, whose header the reporting relay had long before it.
    Announcement,
    Region,
    Host,
}

/// Times count from `started_at`. `None` is infinite, or unknown if the time's flag says so. With an
/// `unknown_count`, a time is an upper bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockReport {
    pub height: u64,
    pub block_hash: Hash,
    pub producer: PublicKey,
    /// `None` if the reporting relay has only the header.
    pub witness_len: Option<u64>,
    pub started_at: Timestamp,
    /// Until two thirds of the roster held the witness.
    pub two_thirds: Option<MeasuredTime>,
    /// The members of `unknown_count` decide whether `two_thirds` is on time.
    #[serde(default)]
    pub is_two_thirds_unknown: bool,
    /// Until the whole roster held it.
    pub last: Option<MeasuredTime>,
    /// The members of `unknown_count` decide whether `last` is finite.
    #[serde(default)]
    pub is_last_unknown: bool,
    /// The last of the members that claim the witness.
    pub slowest: Option<SlowestMember>,
    pub on_time_count: usize,
    pub late_count: usize,
    /// Members that have answered, and do not claim the witness.
    pub missing_count: usize,
    /// Members whose delivery [is unknown](Delivery::is_unknown). No other count includes them.
    #[serde(default)]
    pub unknown_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasuredTime {
    pub time_us: u64,
    /// The bound on the error that the comparison of the clocks adds.
    pub uncertainty_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowestMember {
    pub identity: PublicKey,
    #[serde(flatten)]
    pub time: MeasuredTime,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionReport {
    pub region: String,
    pub member_count: usize,
    pub answered_count: usize,
    /// Over all members and blocks, except the unknown deliveries. `None` is infinite.
    pub median_us: Option<u64>,
    pub on_time_count: usize,
    #[serde(default)]
    pub unknown_count: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccusationReport {
    pub offender: PublicKey,
    /// A kind of evidence, or `stall`.
    pub kind: String,
    pub accusers: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    pub identity: PublicKey,
    pub name: Option<String>,
    pub region: String,
    pub address: String,
    pub status: MemberStatus,
    /// Why `answer` is `None`.
    pub error: Option<String>,
    pub answer: Option<MemberAnswer>,
}

impl MemberReport {
    /// Returns the start of the identity, after the name if the roster has one.
    pub fn format_label(&self) -> String {
        let label = crate::types::PeerLabel { identity: self.identity, name: self.name.clone() };
        format!("{label:#}")
    }

    /// Returns the member's claim for the block at `block_index` of [`NetworkReport::blocks`].
    pub fn find_delivery(&self, block_index: usize) -> Option<&Delivery> {
        self.answer.as_ref()?.deliveries.get(block_index)
    }

    /// Returns when the member held that block's witness. `None` is infinite.
    pub fn find_completion_us(&self, block_index: usize) -> Option<u64> {
        self.find_delivery(block_index)?.completed_us
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberStatus {
    Answered,
    Unreachable,
    Refused,
    InvalidReply,
    /// It runs 0.4.0 or an earlier release.
    Unsupported,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberAnswer {
    pub release: String,
    pub is_ready: bool,
    /// How far the member's clock is ahead. The times are corrected for it.
    pub clock_offset_us: i64,
    pub clock_uncertainty_us: u64,
    /// One for each of [`NetworkReport::blocks`].
    pub deliveries: Vec<Delivery>,
    /// The summary as the member has encoded it, in hexadecimal.
    pub signed_content: String,
    pub signature: Signature,
}

/// One block at one member. Times count from [`BlockReport::started_at`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub announced_us: Option<i64>,
    /// `None` is infinite.
    pub completed_us: Option<u64>,
    /// What the member waited for longest.
    pub cause: Option<String>,
    pub cause_us: Option<u64>,
    /// The lowest estimate of the publisher's uplink, or of another member's downlink.
    pub estimate_mbit: Option<u32>,
    pub is_published_here: bool,
    /// When the publisher had sent every chunk once.
    pub first_copy_sent_us: Option<u64>,
    /// The member has lost its timeline, by a restart or by expiry. It may have been on time.
    #[serde(default)]
    pub is_unknown: bool,
}
