//! Faults and adversaries, as one list in the order of their start.

use serde::{Deserialize, Serialize};

use crate::validation::{KindParameters, TIME_MS_MAX, check_duration, check_range, check_rate};
use crate::{
    AdversaryKind, AdversarySection, FaultKind, FaultSection, NodeSelection, Scenario,
    ScenarioError,
};

/// One `[[faults]]` or `[[adversaries]]` section. [`crate::Plan::select_nodes`] picks its nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Disruption {
    /// The section's name and index, such as `faults[2]`.
    pub key: String,
    pub effect: Effect,
    pub start_ms: i64,
    /// Exclusive. `None`: until the end of the run.
    pub end_ms: Option<i64>,
    pub selection: NodeSelection,
}

impl Disruption {
    pub fn is_active_at(&self, time_ms: i64) -> bool {
        self.start_ms <= time_ms && self.end_ms.is_none_or(|end_ms| time_ms < end_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Fault(Fault),
    Adversary(Adversary),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Crash,
    CrashWipe,
    CrashCorrupt,
    CrashRollback {
        rollback_ms: i64,
    },
    Pause,
    /// A pause during which the node's clock stops too, as in a paused virtual machine.
    PauseClock,
    /// Between the selected nodes and the rest; the selected nodes still reach each other.
    Partition,
    PartitionOutbound,
    DiskFull,
    Throttle {
        mbit: f64,
    },
    /// Drops what the nodes send beyond `mbit`, without a queue.
    PoliceUplink {
        mbit: f64,
    },
    /// Adds `delay_ms` to each direction between the selected nodes and the rest.
    DelayPaths {
        delay_ms: i64,
    },
    DelayHeaders {
        delay_ms: i64,
    },
    DelaySchedule {
        delay_ms: i64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Adversary {
    CorruptChunks,
    Withhold,
    DropChunks,
    Trickle { mbit: f64 },
    ForgeAnnouncements,
    ReplayAnnouncements,
    FloodInvalid,
    FloodRequests,
    FillSlots,
    FalsifyForecasts,
    FakeSpread,
    InvertOffers,
    TrickleOffers,
    FalsifyRoundTrips,
}

impl Fault {
    /// Whether the fault starts with SIGKILL and ends with a restart.
    pub fn is_crash(self) -> bool {
        matches!(
            self,
            Self::Crash | Self::CrashWipe | Self::CrashCorrupt | Self::CrashRollback { .. }
        )
    }
}

impl Effect {
    /// Returns the `kind` as the file spells it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Fault(Fault::Crash) => "crash",
            Self::Fault(Fault::CrashWipe) => "crash_wipe",
            Self::Fault(Fault::CrashCorrupt) => "crash_corrupt",
            Self::Fault(Fault::CrashRollback { .. }) => "crash_rollback",
            Self::Fault(Fault::Pause) => "pause",
            Self::Fault(Fault::PauseClock) => "pause_clock",
            Self::Fault(Fault::Partition) => "partition",
            Self::Fault(Fault::PartitionOutbound) => "partition_outbound",
            Self::Fault(Fault::DiskFull) => "disk_full",
            Self::Fault(Fault::Throttle { .. }) => "throttle",
            Self::Fault(Fault::PoliceUplink { .. }) => "police_uplink",
            Self::Fault(Fault::DelayPaths { .. }) => "delay_paths",
            Self::Fault(Fault::DelayHeaders { .. }) => "delay_headers",
            Self::Fault(Fault::DelaySchedule { .. }) => "delay_schedule",
            Self::Adversary(Adversary::CorruptChunks) => "corrupt_chunks",
            Self::Adversary(Adversary::Withhold) => "withhold",
            Self::Adversary(Adversary::DropChunks) => "drop_chunks",
            Self::Adversary(Adversary::Trickle { .. }) => "trickle",
            Self::Adversary(Adversary::ForgeAnnouncements) => "forge_announcements",
            Self::Adversary(Adversary::ReplayAnnouncements) => "replay_announcements",
            Self::Adversary(Adversary::FloodInvalid) => "flood_invalid",
            Self::Adversary(Adversary::FloodRequests) => "flood_requests",
            Self::Adversary(Adversary::FillSlots) => "fill_slots",
            Self::Adversary(Adversary::FalsifyForecasts) => "falsify_forecasts",
            Self::Adversary(Adversary::FakeSpread) => "fake_spread",
            Self::Adversary(Adversary::InvertOffers) => "invert_offers",
            Self::Adversary(Adversary::TrickleOffers) => "trickle_offers",
            Self::Adversary(Adversary::FalsifyRoundTrips) => "falsify_round_trips",
        }
    }
}

pub(crate) fn resolve_disruptions(scenario: &Scenario) -> Result<Vec<Disruption>, ScenarioError> {
    let faults = scenario.faults.iter().enumerate().map(resolve_fault);
    let adversaries = scenario.adversaries.iter().enumerate().map(resolve_adversary);
    let mut disruptions = faults.chain(adversaries).collect::<Result<Vec<_>, _>>()?;
    // Among simultaneous sections, explicit indexes claim their nodes before fractions do.
    disruptions.sort_by_key(|item| (item.start_ms, item.selection.indexes.is_none()));
    Ok(disruptions)
}

fn check_start(parameters: &KindParameters, at_ms: i64) -> Result<i64, ScenarioError> {
    check_range(&parameters.get_key("at_ms"), at_ms, -TIME_MS_MAX, TIME_MS_MAX)
}

fn resolve_fault((index, section): (usize, &FaultSection)) -> Result<Disruption, ScenarioError> {
    let key = format!("faults[{index}]");
    let &FaultSection { rollback_ms, mbit, delay_ms, .. } = section;
    let mut parameters = KindParameters::new(
        key.clone(),
        &[
            ("rollback_ms", rollback_ms.is_some()),
            ("mbit", mbit.is_some()),
            ("delay_ms", delay_ms.is_some()),
        ],
    );
    let fault = match section.kind {
        FaultKind::Crash => Fault::Crash,
        FaultKind::CrashWipe => Fault::CrashWipe,
        FaultKind::CrashCorrupt => Fault::CrashCorrupt,
        FaultKind::CrashRollback => Fault::CrashRollback {
            rollback_ms: parameters.take_value("rollback_ms", rollback_ms, check_duration)?,
        },
        FaultKind::Pause => Fault::Pause,
        FaultKind::PauseClock => Fault::PauseClock,
        FaultKind::Partition => Fault::Partition,
        FaultKind::PartitionOutbound => Fault::PartitionOutbound,
        FaultKind::DiskFull => Fault::DiskFull,
        FaultKind::Throttle => {
            Fault::Throttle { mbit: parameters.take_value("mbit", mbit, check_rate)? }
        }
        FaultKind::PoliceUplink => {
            Fault::PoliceUplink { mbit: parameters.take_value("mbit", mbit, check_rate)? }
        }
        FaultKind::DelayPaths => Fault::DelayPaths {
            delay_ms: parameters.take_value("delay_ms", delay_ms, check_duration)?,
        },
        FaultKind::DelayHeaders => Fault::DelayHeaders {
            delay_ms: parameters.take_value("delay_ms", delay_ms, check_duration)?,
        },
        FaultKind::DelaySchedule => Fault::DelaySchedule {
            delay_ms: parameters.take_value("delay_ms", delay_ms, check_duration)?,
        },
    };
    parameters.reject_unused()?;
    let start_ms = check_start(&parameters, section.at_ms)?;
    let duration_ms = (section.duration_ms)
        .map(|duration_ms| check_duration(&parameters.get_key("duration_ms"), duration_ms))
        .transpose()?;
    Ok(Disruption {
        key,
        effect: Effect::Fault(fault),
        start_ms,
        end_ms: duration_ms.map(|duration_ms| start_ms + duration_ms),
        selection: section.nodes.clone(),
    })
}

fn resolve_adversary(
    (index, section): (usize, &AdversarySection),
) -> Result<Disruption, ScenarioError> {
    let key = format!("adversaries[{index}]");
    let mut parameters = KindParameters::new(key.clone(), &[("mbit", section.mbit.is_some())]);
    let adversary = match section.kind {
        AdversaryKind::CorruptChunks => Adversary::CorruptChunks,
        AdversaryKind::Withhold => Adversary::Withhold,
        AdversaryKind::DropChunks => Adversary::DropChunks,
        AdversaryKind::Trickle => {
            Adversary::Trickle { mbit: parameters.take_value("mbit", section.mbit, check_rate)? }
        }
        AdversaryKind::ForgeAnnouncements => Adversary::ForgeAnnouncements,
        AdversaryKind::ReplayAnnouncements => Adversary::ReplayAnnouncements,
        AdversaryKind::FloodInvalid => Adversary::FloodInvalid,
        AdversaryKind::FloodRequests => Adversary::FloodRequests,
        AdversaryKind::FillSlots => Adversary::FillSlots,
        AdversaryKind::FalsifyForecasts => Adversary::FalsifyForecasts,
        AdversaryKind::FakeSpread => Adversary::FakeSpread,
        AdversaryKind::InvertOffers => Adversary::InvertOffers,
        AdversaryKind::TrickleOffers => Adversary::TrickleOffers,
        AdversaryKind::FalsifyRoundTrips => Adversary::FalsifyRoundTrips,
    };
    parameters.reject_unused()?;
    Ok(Disruption {
        key,
        effect: Effect::Adversary(adversary),
        start_ms: check_start(&parameters, section.at_ms)?,
        end_ms: None,
        selection: section.nodes.clone(),
    })
}
