//! The rules that a history can break, and the promise behind each.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A report lists `LISTED_PER_RULE_MAX` violations per rule, and counts the rest.
const LISTED_PER_RULE_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Only the committed bytes, and only one commitment per block.
    P1,
    /// Evidence names the offender, and no other node.
    P2,
    /// Delivery within the deadline.
    P3,
    /// Nothing unverified is served after a restart.
    P4,
    /// Invalid traffic is rate-capped, and only admitted nodes are served.
    P5,
    /// The run cannot support a verdict, or a relay ended by itself.
    #[serde(rename = "run")]
    Run,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    WrongBytes,
    UnsignedCommitment,
    ChangedCommitment,
    ReadWithoutHeader,
    HonestNodeBlamed,
    MissingBlame,
    MissedDeadline,
    MissedBound,
    Undelivered,
    LateHeader,
    LateSchedule,
    UnservedObserver,
    LateGateway,
    LateFollower,
    FailedPublish,
    LostPublish,
    LostWitness,
    UnfinishedSync,
    WrongBytesAfterRestart,
    FloodCapExceeded,
    RemovedNodeAdmitted,
    IncompleteHistory,
    NoDueNode,
    UnexpectedExit,
}

impl Rule {
    pub fn get_promise(self) -> Promise {
        match self {
            Self::WrongBytes
            | Self::UnsignedCommitment
            | Self::ChangedCommitment
            | Self::ReadWithoutHeader => Promise::P1,
            Self::HonestNodeBlamed | Self::MissingBlame => Promise::P2,
            Self::MissedDeadline
            | Self::MissedBound
            | Self::LostWitness
            | Self::UnfinishedSync
            | Self::Undelivered
            | Self::LateHeader
            | Self::LateSchedule
            | Self::UnservedObserver
            | Self::LateGateway
            | Self::LateFollower
            | Self::FailedPublish
            | Self::LostPublish => Promise::P3,
            Self::WrongBytesAfterRestart => Promise::P4,
            Self::FloodCapExceeded | Self::RemovedNodeAdmitted => Promise::P5,
            Self::IncompleteHistory | Self::NoDueNode | Self::UnexpectedExit => Promise::Run,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub rule: Rule,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} ({:?}): {}", self.promise, self.rule, self.detail)
    }
}

/// Collects violations in bounded memory.
#[derive(Default)]
pub(crate) struct Violations {
    listed: Vec<Violation>,
    counts: BTreeMap<Rule, usize>,
}

impl Violations {
    pub fn add_violation(&mut self, rule: Rule, detail: String) {
        let count = self.counts.entry(rule).or_default();
        *count += 1;
        if *count <= LISTED_PER_RULE_MAX {
            self.listed.push(Violation { promise: rule.get_promise(), rule, detail });
        }
    }

    pub fn get_count(&self, rule: Rule) -> usize {
        self.counts.get(&rule).copied().unwrap_or(0)
    }

    /// Returns the violations grouped by rule, each group followed by the count that it omits.
    pub fn into_list(mut self) -> Vec<Violation> {
        for (rule, count) in self.counts.into_iter().filter(|item| item.1 > LISTED_PER_RULE_MAX) {
            let detail = format!("{} more violations of this rule", count - LISTED_PER_RULE_MAX);
            self.listed.push(Violation { promise: rule.get_promise(), rule, detail });
        }
        self.listed.sort_by_key(|violation| violation.rule);
        self.listed
    }
}

/// Converts microseconds to the milliseconds of reports.
pub(crate) fn convert_to_ms(duration_us: i64) -> f64 {
    duration_us as f64 / 1e3
}
