//! A rate limit for work that peers ask for. No peer can exhaust it for the others.

use std::collections::BTreeMap;

use witness_commitment::PublicKey;
use witness_primitives::Timestamp;

#[derive(Debug, Default)]
pub(crate) struct FairClock {
    /// When the admitted work of all identities would end.
    shared: Timestamp,
    /// When the latest work of each identity would end at an equal share of the rate.
    by_identity: BTreeMap<PublicKey, Timestamp>,
}

impl FairClock {
    /// Charges `cost_us` and returns true, unless over `burst_us` of work is outstanding and
    /// `identity` is beyond its share.
    pub fn try_charge(
        &mut self,
        now: Timestamp,
        identity: PublicKey,
        cost_us: u64,
        burst_us: u64,
    ) -> bool {
        self.by_identity.retain(|_, ends_at| now < *ends_at);
        if self.shared > now + burst_us && self.by_identity.contains_key(&identity) {
            return false;
        }
        self.shared = self.shared.clamp(now, now + burst_us + cost_us) + cost_us;
        self.by_identity.remove(&identity);
        self.by_identity.insert(identity, now + cost_us * (self.by_identity.len() as u64 + 1));
        true
    }

    /// Takes an earlier charge of `cost_us` off the work of all identities.
    pub fn refund_charge(&mut self, cost_us: u64) {
        self.shared = self.shared.saturating_sub(cost_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identities_share_the_rate_equally() {
        let (mut clock, mut counts) = (FairClock::default(), [0; 10]);
        for now in (0..1_000_000).step_by(10) {
            for (identity, count) in (0..).zip(&mut counts) {
                *count += u32::from(clock.try_charge(now, PublicKey([identity; 32]), 1000, 5000));
            }
        }
        assert!(counts.iter().all(|count| *count >= 90), "{counts:?}");
        assert!(counts.iter().sum::<u32>() <= 2000, "{counts:?}");
    }
}
