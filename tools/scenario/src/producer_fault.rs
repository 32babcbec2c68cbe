//! The faults of a block's producer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::validation::{KindParameters, check_duration, check_range};
use crate::{ProducerFaultKind, ProducerFaultSection, Scenario, ScenarioError};

/// How long the producer of a `crash_after_publish` block stays down.
pub const PRODUCER_RESTART_DELAY_MS: i64 = 1000;

const FLOOD_COMMITMENT_COUNT_MAX: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProducerFault {
    InvalidWitness,
    BogusCommitment,
    Equivocate,
    WithholdWitness { served_fraction: f64 },
    FloodCommitments { count: u32 },
    Failover { after_ms: i64 },
    CrashAfterPublish { after_ms: i64 },
    FutureHeight { height: u64 },
    SkipPublish,
}

impl ProducerFault {
    /// Returns the `kind` as the file spells it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::InvalidWitness => "invalid_witness",
            Self::BogusCommitment => "bogus_commitment",
            Self::Equivocate => "equivocate",
            Self::WithholdWitness { .. } => "withhold_witness",
            Self::FloodCommitments { .. } => "flood_commitments",
            Self::Failover { .. } => "failover",
            Self::CrashAfterPublish { .. } => "crash_after_publish",
            Self::FutureHeight { .. } => "future_height",
            Self::SkipPublish => "skip_publish",
        }
    }
}

/// Returns the faults by `block_index`.
pub(crate) fn resolve_producer_faults(
    scenario: &Scenario,
) -> Result<BTreeMap<usize, ProducerFault>, ScenarioError> {
    let mut faults = BTreeMap::new();
    for (index, section) in scenario.producer_faults.iter().enumerate() {
        let &ProducerFaultSection { kind, block_index, served_fraction, count, after_ms } = section;
        let mut parameters = KindParameters::new(
            format!("producer_faults[{index}]"),
            &[
                ("served_fraction", served_fraction.is_some()),
                ("count", count.is_some()),
                ("after_ms", after_ms.is_some()),
            ],
        );
        let check_fraction = |key: &str, value| check_range(key, value, 0.0, 1.0);
        let check_count = |key: &str, value| check_range(key, value, 1, FLOOD_COMMITMENT_COUNT_MAX);
        let fault = match kind {
            ProducerFaultKind::InvalidWitness => ProducerFault::InvalidWitness,
            ProducerFaultKind::BogusCommitment => ProducerFault::BogusCommitment,
            ProducerFaultKind::Equivocate => ProducerFault::Equivocate,
            ProducerFaultKind::WithholdWitness => ProducerFault::WithholdWitness {
                served_fraction: parameters.take_value(
                    "served_fraction",
                    served_fraction,
                    check_fraction,
                )?,
            },
            ProducerFaultKind::FloodCommitments => ProducerFault::FloodCommitments {
                count: parameters.take_value("count", count, check_count)?,
            },
            ProducerFaultKind::Failover => ProducerFault::Failover {
                after_ms: parameters.take_value("after_ms", after_ms, check_duration)?,
            },
            ProducerFaultKind::CrashAfterPublish => ProducerFault::CrashAfterPublish {
                after_ms: parameters.take_value("after_ms", after_ms, check_duration)?,
            },
            ProducerFaultKind::SkipPublish => ProducerFault::SkipPublish,
            ProducerFaultKind::FutureHeight => {
                let distance = parameters.take_value("count", count, check_count)?;
                let height = scenario.chain.block_count as u64 + u64::from(distance);
                ProducerFault::FutureHeight { height }
            }
        };
        parameters.reject_unused()?;
        let key = parameters.get_key("block_index");
        // The first schedule version, which the nodes need to start, is that of block 0.
        let index_min = usize::from(kind == ProducerFaultKind::FutureHeight);
        check_range(&key, block_index, index_min, scenario.chain.block_count - 1)?;
        let is_first = faults.insert(block_index, fault).is_none();
        require!(is_first, key, "block {block_index} already has a producer fault");
    }
    Ok(faults)
}
