//! The result of one check.

use std::fmt::Display;

use serde::Serialize;

/// What is checked, in the order of the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Configuration,
    Kernel,
    Cpu,
    Memory,
    Disk,
    Members,
    Identity,
    Clock,
    Address,
    LargePackets,
    Downlink,
    Uplink,
    /// The further warnings of the running relay.
    Relay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Passed,
    /// This kind of node does not need what is checked.
    NotApplicable,
    Warning,
    /// The check could not run.
    Skipped,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub check: Check,
    pub outcome: Outcome,
    /// What was found, and for a problem or a skipped check also the fix. It can quote a peer.
    pub message: String,
}

impl Check {
    pub(crate) fn build_finding(self, outcome: Outcome, message: impl Display) -> Finding {
        Finding { check: self, outcome, message: message.to_string() }
    }
}

/// Returns the messages of the problems among `findings`, for `config check`, `status` and the log.
pub fn list_problems(findings: Vec<Finding>) -> Vec<String> {
    let is_problem = |it: &Finding| matches!(it.outcome, Outcome::Warning | Outcome::Failed);
    findings.into_iter().filter(is_problem).map(|finding| finding.message).collect()
}
