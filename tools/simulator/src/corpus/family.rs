//! The families of the corpus, and their targets.

use clap::ValueEnum;

/// A floor with framing above this share of a target replaces the target.
const NEAR_FLOOR_SHARE: f64 = 0.9;
const NEAR_FLOOR_FACTOR: f64 = 1.15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Family {
    /// The reference network without faults.
    Reference,
    /// The same with witnesses of 5 to 20 MiB.
    Small,
    /// A roster in which 20% crash, pause or are cut off, and return.
    Failures,
    /// A roster in which 20% withhold, trickle or corrupt.
    Attacks,
    /// 20% private nodes behind sentries, with failures and attacks.
    Sentries,
    /// A fixed mesh of degree 6, with failures and attacks.
    Mesh,
    /// A block every second, with failures.
    EverySecond,
    /// A block every 625 ms in the reference network: 86% of the link.
    Sustained,
    /// More bytes than the links carry, and then small witnesses.
    LinkOverload,
    /// More bytes than hosts with one core and a tunnel can process, and then small witnesses.
    CpuOverload,
    /// The reference network with links of 10 Gbit/s.
    TenGigabit,
    /// Half of the nodes in three follower groups, with failures and attacks in every network.
    Followers,
    /// Nodes read old blocks from archives, with failures and attacks.
    History,
    /// Lossy paths, some of which lengthen, a briefly policed producer, slow receivers and a follower group.
    LinkFaults,
}

impl Family {
    pub fn list_all() -> &'static [Self] {
        Self::value_variants()
    }

    /// Returns the name that the command line takes.
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }

    /// Whether the offered load exceeds the capacity, so that goodput is judged and latency is not.
    pub fn is_overloaded(self) -> bool {
        matches!(self, Self::LinkOverload | Self::CpuOverload)
    }

    /// Returns the goodput below which an overloaded case fails. It detects a collapse, and is
    /// lower than the target.
    pub(super) fn get_goodput_min(self) -> f64 {
        if self == Self::CpuOverload { 0.6 } else { 0.8 }
    }

    /// Returns the latency target of a block, from its floor without and with framing.
    pub(super) fn compute_target_ms(self, floor_ms: f64, framed_floor_ms: f64) -> Option<f64> {
        let target_ms = match self {
            Self::Reference => 1.3 * floor_ms,
            Self::Small => floor_ms + 200.0,
            Self::Failures => 1050.0,
            Self::Attacks | Self::EverySecond | Self::History | Self::Followers => 1200.0,
            Self::Sentries => 1300.0,
            Self::Mesh | Self::LinkFaults => 1500.0,
            Self::Sustained => 1100.0,
            Self::TenGigabit => 260.0,
            Self::LinkOverload | Self::CpuOverload => return None,
        };
        let is_near_floor = framed_floor_ms >= NEAR_FLOOR_SHARE * target_ms;
        Some(if is_near_floor { NEAR_FLOOR_FACTOR * framed_floor_ms } else { target_ms })
    }
}
