//! Rate limits on inbound handshakes, which cost CPU before the peer has proved its identity.
//!
//! A known peer has an allowance of its own, which its [`DialHint`] selects from any address. So no
//! other node can use it up, not even one behind the same address. All other handshakes are limited
//! per source and in total. So are a known peer's, until one of those limits is first reached.

use std::collections::HashMap;

use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp, TokenBucket};

use crate::dial_hint::DialHint;
use crate::socket_pool::Source;

/// A handshake reads up to 24 KiB. The sustained rates of a peer and of its source add up to less
/// than the 64 KiB/s that a banned peer may cost.
const HANDSHAKE_KIB: u64 = 24;
/// What a trusted peer pays instead, so that its allowance covers 169 handshakes at once.
const TRUSTED_HANDSHAKE_KIB: u64 = 1;
type PeerAllowance = TokenBucket<{ 7 * HANDSHAKE_KIB }, 24>;
type SourceAllowance = TokenBucket<{ 63 * HANDSHAKE_KIB }, 36>;
/// A handshake costs about 0.2 ms of CPU, so this is a twentieth of a core.
type TotalAllowance = TokenBucket<{ 255 * HANDSHAKE_KIB }, { 256 * HANDSHAKE_KIB }>;

/// A flood causes an update of the known peers at most this often.
const UPDATE_INTERVAL_US: u64 = SECOND_US / 4;

/// The allowance that has paid for a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    Peer(DialHint),
    Source(Source),
}

#[derive(Default)]
pub(crate) struct HandshakeLimiter {
    pub(crate) trusts_peers: bool,
    hints: HashMap<PublicKey, Option<DialHint>>,
    peers: HashMap<DialHint, PeerAllowance>,
    update_at: Timestamp,
    /// `total` bounds the number of entries.
    sources: HashMap<Source, SourceAllowance>,
    total: TotalAllowance,
    prune_at: Timestamp,
}

impl HandshakeLimiter {
    fn get_peer_cost(&self) -> u64 {
        if self.trusts_peers { TRUSTED_HANDSHAKE_KIB } else { HANDSHAKE_KIB }
    }

    pub(crate) fn is_update_due(&self, now: Timestamp) -> bool {
        now >= self.update_at
    }

    /// Replaces the known peers. One that stays keeps its hint and its balance.
    pub(crate) fn set_known_peers(
        &mut self,
        now: Timestamp,
        identities: impl Iterator<Item = PublicKey>,
        compute_hint: impl Fn(&PublicKey) -> Option<DialHint>,
    ) {
        self.update_at = now + UPDATE_INTERVAL_US;
        let get_hint = |it| (it, self.hints.get(&it).copied().unwrap_or_else(|| compute_hint(&it)));
        self.hints = identities.map(get_hint).collect();
        let get_allowance = |hint| (hint, self.peers.get(&hint).copied().unwrap_or_default());
        self.peers = self.hints.values().flatten().copied().map(get_allowance).collect();
    }

    /// Charges one handshake, or returns `None` if no allowance covers it.
    pub(crate) fn try_admit(
        &mut self,
        now: Timestamp,
        source: Source,
        hint: Option<DialHint>,
    ) -> Option<Allowance> {
        let peer_cost = self.get_peer_cost();
        if let Some(hint) = hint
            && self.peers.get_mut(&hint).is_some_and(|peer| peer.try_charge(now, peer_cost))
        {
            return Some(Allowance::Peer(hint));
        }
        if now >= self.prune_at {
            self.prune_at = now + SECOND_US;
            self.sources.retain(|_, allowance| allowance.get_used_percent(now) > 0);
        }
        let is_admitted = self.total.get_debt_end() <= now
            && self.sources.entry(source).or_default().try_charge(now, HANDSHAKE_KIB);
        is_admitted.then(|| {
            self.total.charge(now, HANDSHAKE_KIB);
            Allowance::Source(source)
        })
    }

    pub(crate) fn refund_handshake(&mut self, allowance: Allowance) {
        match allowance {
            Allowance::Peer(hint) => {
                let peer_cost = self.get_peer_cost();
                self.peers.entry(hint).and_modify(|it| it.refund(peer_cost));
            }
            Allowance::Source(source) => {
                self.sources.entry(source).and_modify(|it| it.refund(HANDSHAKE_KIB));
                self.total.refund(HANDSHAKE_KIB);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    const START: Timestamp = 1000 * SECOND_US;

    fn make_source(index: u8) -> Source {
        IpAddr::from([127, 0, 1, index]).into()
    }

    fn make_hint(index: u128) -> DialHint {
        DialHint(index.to_be_bytes())
    }

    fn set_peer_count(limiter: &mut HandshakeLimiter, count: u128) {
        let identities =
            (0..count).map(|index| PublicKey([make_hint(index).0; 2].concat().try_into().unwrap()));
        limiter.set_known_peers(START, identities, |it| it.0.first_chunk().copied().map(DialHint));
    }

    #[test]
    fn admits_every_honest_peer_while_a_fifth_and_unknown_nodes_flood_from_its_address() {
        let mut limiter = HandshakeLimiter::default();
        set_peer_count(&mut limiter, 1000);
        let flood = (800..1100).flat_map(|index| [(index as u8, make_hint(index)); 100]);
        let admitted = flood
            .filter_map(|(index, hint)| limiter.try_admit(START, make_source(index), Some(hint)));
        assert!((200 * 8..=200 * 8 + 256).contains(&admitted.count()));
        assert_eq!(limiter.try_admit(START, make_source(0), None), None);
        for hint in (0..800).map(make_hint) {
            let allowance = limiter.try_admit(START, make_source(0), Some(hint));
            assert_eq!(allowance, Some(Allowance::Peer(hint)));
        }
    }

    #[test]
    fn limits_a_peer_that_keeps_dialing_to_the_sustained_rate() {
        let mut limiter = HandshakeLimiter::default();
        let mut count_admitted = |minute: u64| {
            let is_admitted = |step: &u64| {
                let now = START + minute * 60 * SECOND_US + step * 10_000;
                set_peer_count(&mut limiter, 1);
                limiter.try_admit(now, make_source(0), Some(make_hint(0))).is_some()
            };
            (0..6000).filter(is_admitted).count() as u64
        };
        assert!(count_admitted(0) * HANDSHAKE_KIB < 16 << 10);
        assert!((48..64).contains(&(count_admitted(1) * HANDSHAKE_KIB / 60)));
    }
}
