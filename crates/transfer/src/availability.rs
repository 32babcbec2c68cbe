//! Who holds which chunks of one witness, and what each peer has been told.

use std::collections::VecDeque;

use witness_link::{INBOUND, Link, Links, Timing};
use witness_primitives::{PeerKey, PeerMap, PeerSet, Timestamp};
use witness_wire::{ChunkSet, ChunkSummary, Progress, iterate_word};

use crate::offer_pacer::{DueOffer, OfferPacer};
use crate::offer_queue::OfferQueue;

/// More waiting offers of one peer are merged into the latest.
const WAITING_OFFERS_MAX: usize = 8;
/// The interval of routine offers while a download is at least that long from its start and its
/// end, as a multiple of the usual one.
const MIDDLE_OFFER_FACTOR: u64 = 2;
/// The same for offers from and to a starved node.
const STARVED_OFFER_FACTOR: u64 = 5;

/// What one peer has offered, and what it has been offered.
#[derive(Debug, Default)]
pub(crate) struct Exchange {
    offered: ChunkSet,
    offered_count: u32,
    /// The offers that may be requested: those of a fallback peer only after their wait.
    usable: ChunkSet,
    /// `usable` has no chunk in this word or a later one.
    usable_word_end: usize,
    waiting: VecDeque<(Timestamp, ChunkSummary)>,
    advertised: ChunkSummary,
    advertised_at: Option<Timestamp>,
    /// What the peer was last told about this node's role as an origin.
    advertised_is_origin: bool,
    /// The peer awaits an offer even if that has no chunk that it lacks.
    is_offer_pending: bool,
    is_origin: bool,
    /// The peer had the chunks before they spread.
    was_origin: bool,
    /// The peer is an origin that has other recipients, and needs no offers.
    is_standby: bool,
    /// This node is such an origin, and has told the peer so.
    has_advertised_standby: bool,
    /// This node is an origin, and the peer is not its recipient. No count includes its offers.
    is_muted: bool,
    /// The peer has rejected a request, so its next offer counts even without a new chunk.
    has_rejected: bool,
    /// The peer sent an invalid chunk, so nothing more of this witness is exchanged with it.
    is_excluded: bool,
    completed_at: Option<Timestamp>,
}

impl Exchange {
    pub fn has_chunk(&self, index: u32) -> bool {
        self.offered.contains(index)
    }

    pub fn get_offered_word(&self, word_index: usize) -> u64 {
        self.offered.get_word(word_index)
    }

    pub fn get_offered_count(&self) -> u32 {
        self.offered_count
    }

    pub fn is_complete(&self) -> bool {
        self.completed_at.is_some()
    }

    pub fn get_completion_time(&self) -> Option<Timestamp> {
        self.completed_at
    }

    pub fn is_muted(&self) -> bool {
        self.is_muted
    }

    pub fn has_advertised_standby(&self) -> bool {
        self.has_advertised_standby
    }

    pub fn has_advertised_origin(&self) -> bool {
        self.advertised_is_origin
    }

    pub fn is_origin(&self) -> bool {
        self.is_origin
    }

    pub fn was_origin(&self) -> bool {
        self.was_origin
    }

    pub fn is_excluded(&self) -> bool {
        self.is_excluded
    }

    /// Returns true if the next offer can wait: the peer has many other sources, the offer cancels
    /// no request, and neither end is an origin.
    fn is_routine(&self, link: &Link) -> bool {
        link.is_roster_neighbor()
            && !(self.is_offer_pending || self.is_origin || self.advertised_is_origin)
    }
}

/// When peers had every chunk, in ascending order. It is `Timestamp::MAX` for one that lacks any.
pub(crate) struct Completions(Vec<Timestamp>);

impl Completions {
    /// Returns the time by which `peer_count` peers were complete.
    pub fn find_time(&self, peer_count: usize) -> Option<Timestamp> {
        self.0.get(peer_count.checked_sub(1)?).copied().filter(|time| *time < Timestamp::MAX)
    }

    /// Returns the time by which at least half were. Of two peers, the slower one delays nothing.
    pub fn find_majority_time(&self) -> Option<Timestamp> {
        self.find_time(self.0.len().div_ceil(2))
    }
}

/// Returns the index of the first word of `set`, from `start` on, that lacks a chunk.
fn find_incomplete_word(set: &ChunkSet, start: usize) -> usize {
    start + (start..).take_while(|word_index| set.get_word(*word_index) == u64::MAX).count()
}

#[derive(Debug)]
pub(crate) struct Availability {
    chunk_count: u32,
    held: ChunkSet,
    held_count: u32,
    /// The leading words of `held` that lack no chunk.
    full_word_count: usize,
    /// Every chunk that this node has requested, also over connections that have since closed.
    requested: ChunkSet,
    /// `held` as it is sent, built when first needed.
    summary: Option<ChunkSummary>,
    exchanges: PeerMap<Exchange>,
    /// A new exchange starts muted, so that a peer cannot enter the counts by starting over.
    mutes_new_peers: bool,
    offer_queue: OfferQueue,
    /// For each chunk, how many peers offer it that are not muted.
    holder_counts: Vec<u16>,
    /// The peers whose `offered_count` is not 0.
    offering_count: usize,
    /// The chunks that still have a holder, and that a peer other than an origin has offered.
    spread: ChunkSet,
    /// The peers with waiting offers.
    waiting_peers: PeerSet,
    /// The peers whose usable offers included a missing chunk at the latest `release_offers`.
    suppliers: PeerSet,
    offer_pacer: OfferPacer,
}

impl Availability {
    pub fn new(chunk_count: u32, held_indexes: impl Iterator<Item = u32>) -> Self {
        let mut held_count = 0;
        let held = held_indexes.inspect(|_| held_count += 1).collect();
        let holder_counts = vec![0; chunk_count as usize];
        Self {
            chunk_count,
            full_word_count: find_incomplete_word(&held, 0),
            held,
            held_count,
            requested: ChunkSet::default(),
            summary: None,
            exchanges: PeerMap::new(),
            mutes_new_peers: false,
            offer_queue: OfferQueue::default(),
            holder_counts,
            offering_count: 0,
            spread: ChunkSet::default(),
            waiting_peers: PeerSet::default(),
            suppliers: PeerSet::default(),
            offer_pacer: OfferPacer::default(),
        }
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.chunk_count
    }

    pub fn get_held_count(&self) -> u32 {
        self.held_count
    }

    pub fn get_missing_count(&self) -> u32 {
        self.chunk_count - self.held_count
    }

    pub fn is_held(&self, index: u32) -> bool {
        self.held.contains(index)
    }

    pub fn add_held(&mut self, index: u32) {
        self.held_count += u32::from(self.held.insert(index));
        self.full_word_count = find_incomplete_word(&self.held, self.full_word_count);
        self.summary = None;
        self.offer_queue.record_new_chunk();
    }

    pub fn was_requested(&self, index: u32) -> bool {
        self.requested.contains(index)
    }

    pub fn add_requested(&mut self, index: u32) {
        self.requested.insert(index);
    }

    pub fn get_holder_count(&self, index: u32) -> u16 {
        self.holder_counts[index as usize]
    }

    pub fn find_exchange(&self, peer: PeerKey) -> Option<&Exchange> {
        self.exchanges.get(peer)
    }

    pub fn list_exchanges(&self) -> impl Iterator<Item = (PeerKey, &Exchange)> {
        self.exchanges.iter()
    }

    /// Iterates over the exchanges that `get_holder_count` includes.
    pub fn list_reporters(&self) -> impl Iterator<Item = &Exchange> {
        self.exchanges.values().filter(|exchange| !exchange.is_muted)
    }

    /// Counts the missing chunks that a peer other than an origin offers.
    pub fn count_offered_missing(&self) -> u32 {
        let word_indexes = self.full_word_count..self.chunk_count.div_ceil(64) as usize;
        let get_word = |index| self.spread.get_word(index) & !self.held.get_word(index);
        word_indexes.map(|word_index| get_word(word_index).count_ones()).sum()
    }

    pub fn has_offers(&self) -> bool {
        self.offering_count > 0
    }

    /// Iterates over a superset of the peers for which [`Self::list_obtainable`] has a chunk.
    pub fn list_suppliers(&self) -> impl Iterator<Item = PeerKey> {
        self.suppliers.iter()
    }

    /// Starts an exchange with `peer`. Returns false if it has one.
    pub fn add_peer(&mut self, peer: PeerKey) -> bool {
        let is_new = !self.exchanges.contains_key(peer);
        if is_new {
            self.exchanges
                .insert(peer, Exchange { is_muted: self.mutes_new_peers, ..Exchange::default() });
            self.offer_queue.schedule_peer(peer, 0);
        }
        is_new
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.set_muted(peer, true);
        let Some(exchange) = self.exchanges.remove(peer) else { return };
        self.offer_queue.remove_peer(peer);
        self.waiting_peers.remove(peer);
        self.suppliers.remove(peer);
        self.offering_count -= usize::from(exchange.offered_count > 0);
    }

    /// Excludes the offers of `peer` from the holder counts, or includes them again, and reviews the
    /// offers to it.
    pub fn set_muted(&mut self, peer: PeerKey, is_muted: bool) {
        let Some(exchange) = self.exchanges.get_mut(peer) else { return };
        self.offer_queue.schedule_peer(peer, 0);
        if std::mem::replace(&mut exchange.is_muted, is_muted) == is_muted {
            return;
        }
        for word_index in 0..self.chunk_count.div_ceil(64) as usize {
            for index in iterate_word(word_index, exchange.offered.get_word(word_index)) {
                let count = &mut self.holder_counts[index as usize];
                *count = if is_muted { *count - 1 } else { *count + 1 };
                if *count == 0 {
                    self.spread.remove(index);
                }
            }
        }
    }

    /// Call it when this node has become an origin.
    pub fn mute_new_peers(&mut self) {
        self.mutes_new_peers = true;
    }

    /// Notes that `peer` is sent a `Standby` frame. Returns false if `is_standby` is no change.
    pub fn advertise_standby(&mut self, peer: PeerKey, is_standby: bool) -> bool {
        (self.exchanges.get_mut(peer)).is_some_and(|exchange| {
            std::mem::replace(&mut exchange.has_advertised_standby, is_standby) != is_standby
        })
    }

    /// Takes the `Standby` frame of `peer`.
    pub fn set_standby(&mut self, peer: PeerKey, is_standby: bool) {
        self.update_exchange(peer, |exchange| exchange.is_standby = is_standby);
    }

    /// Applies `change`, which may make an offer to `peer` due.
    fn update_exchange(&mut self, peer: PeerKey, change: impl FnOnce(&mut Exchange)) {
        if let Some(exchange) = self.exchanges.get_mut(peer) {
            change(exchange);
            self.offer_queue.schedule_peer(peer, 0);
        }
    }

    /// Call it when this node has ceased to be an origin.
    pub fn review_all_offers(&mut self) {
        self.exchanges.keys().for_each(|peer| self.offer_queue.schedule_peer(peer, 0));
    }

    /// Forgets the offers of `peer`, and ignores its later ones.
    pub fn exclude_peer(&mut self, peer: PeerKey) {
        self.remove_peer(peer);
        let is_muted = self.mutes_new_peers;
        self.exchanges
            .insert(peer, Exchange { is_excluded: true, is_muted, ..Exchange::default() });
    }

    /// Makes the next offer to `peer` due, also if the peer lacks none of its chunks.
    pub fn schedule_offer(&mut self, peer: PeerKey) {
        self.update_exchange(peer, |exchange| exchange.is_offer_pending = true);
    }

    /// Assumes that `peer` has ignored all earlier offers.
    pub fn repeat_offers(&mut self, peer: PeerKey) {
        self.update_exchange(peer, |exchange| exchange.advertised = ChunkSummary::default());
    }

    /// Takes the offers of `progress`, which count from `usable_at`. Returns true if any was new.
    pub fn add_offers(
        &mut self,
        peer: PeerKey,
        progress: &Progress,
        offered_at: Timestamp,
        usable_at: Timestamp,
    ) -> bool {
        self.add_peer(peer);
        let exchange = &mut self.exchanges[peer];
        if exchange.is_excluded {
            return false;
        }
        if std::mem::replace(&mut exchange.is_origin, progress.is_origin) != progress.is_origin {
            self.offer_queue.schedule_peer(peer, 0);
        }
        exchange.was_origin |= progress.is_origin;
        let previous_count = exchange.offered_count;
        for (word_index, word) in progress.chunks.list_words(self.chunk_count) {
            let added_bits = exchange.offered.insert_word(word_index, word);
            exchange.offered_count += added_bits.count_ones();
            self.spread.insert_word(word_index, if progress.is_origin { 0 } else { word });
            iterate_word(word_index, if exchange.is_muted { 0 } else { added_bits })
                .for_each(|index| self.holder_counts[index as usize] += 1);
        }
        if exchange.offered_count == self.chunk_count {
            exchange.completed_at.get_or_insert(offered_at);
        }
        let is_new = exchange.offered_count > previous_count;
        self.offering_count += usize::from(is_new && previous_count == 0);
        if (is_new || std::mem::take(&mut exchange.has_rejected))
            && self.held_count < self.chunk_count
        {
            let is_full = exchange.waiting.len() == WAITING_OFFERS_MAX;
            let merged_at =
                exchange.waiting.pop_back_if(|_| is_full).map(|(usable_at, _)| usable_at);
            exchange.waiting.push_back((merged_at.unwrap_or(usable_at), progress.chunks.clone()));
            self.waiting_peers.insert(peer);
        }
        is_new
    }

    /// Stops requesting `index` from `peer`, which has rejected it.
    pub fn remove_offer(&mut self, peer: PeerKey, index: u32) {
        if let Some(exchange) = self.exchanges.get_mut(peer) {
            exchange.has_rejected |= exchange.usable.remove(index);
        }
    }

    /// Makes the offers usable whose wait has ended.
    pub fn release_offers(&mut self, now: Timestamp) {
        self.waiting_peers.retain(|peer| {
            let exchange = &mut self.exchanges[peer];
            while let Some((_, chunks)) =
                exchange.waiting.pop_front_if(|(usable_at, _)| *usable_at <= now)
            {
                for (word_index, word) in chunks.list_words(self.chunk_count) {
                    if exchange.usable.insert_word(word_index, word) != 0 {
                        exchange.usable_word_end = exchange.usable_word_end.max(word_index + 1);
                    }
                }
                self.suppliers.insert(peer);
            }
            !exchange.waiting.is_empty()
        });
        self.suppliers.retain(|peer| {
            let Exchange { usable, usable_word_end, .. } = &self.exchanges[peer];
            (self.full_word_count..*usable_word_end)
                .any(|it| usable.get_word(it) & !self.held.get_word(it) != 0)
        });
    }

    /// Iterates over the missing chunks that can be requested from `exchange`, other than `excluded`.
    /// An origin is not asked, because each chunk that it scatters reaches more nodes than a reply.
    pub fn list_obtainable(
        &self,
        exchange: &Exchange,
        excluded: &ChunkSet,
        first_word: usize,
    ) -> impl Iterator<Item = u32> {
        let end = if exchange.is_origin { 0 } else { exchange.usable_word_end };
        let start = self.full_word_count.min(end);
        let first_word = first_word.clamp(start, end);
        (first_word..end).chain(start..first_word).flat_map(move |word_index| {
            let unneeded_bits = self.held.get_word(word_index) | excluded.get_word(word_index);
            iterate_word(word_index, exchange.usable.get_word(word_index) & !unneeded_bits)
        })
    }

    pub fn has_obtainable_chunk(&self) -> bool {
        let excluded = ChunkSet::default();
        let mut exchanges = self.list_suppliers().map(|peer| &self.exchanges[peer]);
        exchanges.any(|exchange| self.list_obtainable(exchange, &excluded, 0).next().is_some())
    }

    /// Lists when each peer that offers anything and `is_counted` had every chunk.
    pub fn list_completions(&self, is_counted: impl Fn(PeerKey) -> bool) -> Completions {
        let active = self.exchanges.iter().filter(|(peer, it)| {
            !it.is_muted && it.offered_count > 0 && !it.was_origin && is_counted(*peer)
        });
        let mut times: Vec<_> =
            active.map(|(_, it)| it.completed_at.unwrap_or(Timestamp::MAX)).collect();
        times.sort_unstable();
        Completions(times)
    }

    /// Returns the majority's time of completion at an origin, which counts all of its recipients.
    pub fn get_majority_completion(&self) -> Option<Timestamp> {
        self.list_completions(|_| true).find_majority_time()
    }

    /// Returns the peers to which an offer may be due. Pass them to [`Self::list_offers_due`].
    pub fn take_offer_candidates(&mut self, now: Timestamp) -> Vec<PeerKey> {
        self.offer_queue.take_due_peers(now)
    }

    /// Returns the `candidates` to which an offer is due: they lack a new chunk, or scatter and need
    /// the report. Each candidate's flag says whether this node is its origin.
    pub fn list_offers_due(
        &mut self,
        now: Timestamp,
        links: &Links,
        timing: &Timing,
        candidates: Vec<(PeerKey, bool)>,
    ) -> Vec<PeerKey> {
        let mut word_indexes = 0..self.chunk_count.div_ceil(64) as usize;
        let held_word_end =
            word_indexes.rfind(|it| self.held.get_word(*it) != 0).map_or(0, |it| it + 1);
        let mut due_peers = Vec::new();
        for (peer, is_origin) in candidates {
            let (exchange, link) = (&self.exchanges[peer], &links[peer]);
            let is_forced = exchange.is_offer_pending || exchange.advertised_is_origin != is_origin;
            let needs_news = !exchange.advertised_is_origin
                && if exchange.is_origin { !exchange.is_standby } else { !exchange.is_complete() };
            if exchange.is_excluded || !(is_forced || needs_news) {
                continue;
            }
            let has_news = |word_index| {
                let needless_bits =
                    if exchange.is_origin { 0 } else { exchange.offered.get_word(word_index) };
                self.held.get_word(word_index)
                    & !exchange.advertised.get_word(word_index)
                    & !needless_bits
                    != 0
            };
            let interval_us = self.get_offer_interval_us(exchange, is_origin, link, links, timing);
            let due_at = exchange.advertised_at.map_or(0, |it| it + interval_us);
            if now < due_at {
                self.offer_queue.schedule_peer(peer, due_at);
            } else if is_forced
                || (exchange.advertised.full_word_count as usize..held_word_end).any(has_news)
            {
                // The caller may defer the offer.
                self.offer_queue.schedule_peer(peer, now + timing.tick_us);
                due_peers.push(peer);
            } else {
                self.offer_queue.await_chunk(peer);
            }
        }
        due_peers
    }

    /// Returns those of `due_peers` that get their offers in this round. Only routine offers wait.
    pub fn pace_offers(
        &mut self,
        now: Timestamp,
        mut due_peers: Vec<PeerKey>,
        links: &Links,
        timing: &Timing,
    ) -> Vec<PeerKey> {
        if !OfferPacer::is_needed(links, timing) {
            return due_peers;
        }
        let is_paced = |peer: &mut PeerKey| self.exchanges[*peer].is_routine(&links[*peer]);
        let build_offer = |peer| DueOffer {
            advertised_at: self.exchanges[peer].advertised_at,
            peer,
            is_fallback: links[peer].get_policy().is_fallback,
        };
        let offers = due_peers.extract_if(.., is_paced).map(build_offer).collect();
        due_peers.extend(self.offer_pacer.select_peers(now, offers, timing));
        due_peers
    }

    /// An offer to a distant peer gains less by haste, and so does one in the middle of a download,
    /// where requests and chunks carry most offers (`journal/fewer-offers.md`).
    fn get_offer_interval_us(
        &self,
        exchange: &Exchange,
        is_origin: bool,
        link: &Link,
        links: &Links,
        timing: &Timing,
    ) -> u64 {
        let policy = link.get_policy();
        // A producer's frames queue in its host if that lacks CPU time, of which each offer takes more.
        let is_backlogged = exchange.is_origin
            && exchange.is_complete()
            && link.is_roster_neighbor()
            && link.get_queue_delay_us(INBOUND) > 2 * timing.queue_us;
        let mut interval_us = match policy.service_class {
            crate::ServiceClass::Preferred => timing.tick_us,
            _ if policy.is_fallback || !policy.is_neighbor || is_backlogged => timing.offer_us * 3,
            _ => timing.offer_us,
        };
        // A peer in a fixed mesh has few other sources.
        if exchange.is_routine(link) && !is_origin && !link.exchanges_forecasts() {
            let distance = self.held_count.min(self.get_missing_count());
            let is_middle = f64::from(distance) * timing.configured_chunk_us
                > (MIDDLE_OFFER_FACTOR * timing.offer_us) as f64;
            if is_middle {
                interval_us *= MIDDLE_OFFER_FACTOR;
            }
            // A starved peer has idle cores until its first chunks arrive, and awaits the last ones.
            if links.is_starved() || (link.is_starved() && (is_middle || policy.is_fallback)) {
                interval_us *= STARVED_OFFER_FACTOR;
            }
        }
        interval_us + 2 * links.get_loop_delay_us()
    }

    /// Returns the chunks to offer to `peer` now: all that are held if `is_servable`, else none.
    pub fn take_offer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        is_servable: bool,
        is_origin: bool,
    ) -> ChunkSummary {
        let chunks = match is_servable {
            true => self.summary.get_or_insert_with(|| self.held.summarize()).clone(),
            false => ChunkSummary::default(),
        };
        if let Some(exchange) = self.exchanges.get_mut(peer) {
            if exchange.advertised_is_origin != is_origin || !is_servable {
                self.offer_queue.schedule_peer(peer, 0);
            }
            (exchange.advertised, exchange.advertised_is_origin, exchange.is_offer_pending) =
                (chunks.clone(), is_origin, false);
            exchange.advertised_at = is_servable.then_some(now);
        }
        chunks
    }
}

#[cfg(test)]
mod tests {
    use witness_commitment::PublicKey;
    use witness_link::{LinkPolicy, PushGroup};
    use witness_wire::LinkReport;

    use super::*;

    /// Returns the interval of offers to a near roster neighbor, as a multiple of the usual one.
    fn compute_offer_factor(
        held_count: u32,
        exchange: &Exchange,
        [is_starved, is_peer_starved]: [bool; 2],
    ) -> u64 {
        let (mut links, timing) = (Links::new(), Timing::new(1_500_000, 1000));
        let peer = slotmap::SlotMap::<PeerKey, ()>::with_key().insert(());
        links.add_link(0, peer, PublicKey([1; 32]));
        let push_group = Some(PushGroup { index: 0, push_count: 2 });
        links[peer].set_policy(LinkPolicy { is_neighbor: true, push_group, ..Default::default() });
        let push_limit = if is_peer_starved { 40 } else { 96 };
        links.receive_report(0, peer, &LinkReport { push_limit, ..Default::default() }, &timing);
        links.set_starved(is_starved);
        let availability = Availability::new(960, 0..held_count);
        availability.get_offer_interval_us(exchange, false, &links[peer], &links, &timing)
            / timing.offer_us
    }

    #[test]
    fn routine_offers_are_rarer_in_the_middle_of_a_download_and_between_starved_nodes() {
        for (starvation, expected_factors) in
            [([false, false], [1, 2, 1]), ([false, true], [1, 10, 1]), ([true, false], [5, 10, 5])]
        {
            let compute_factor = |it| compute_offer_factor(it, &Exchange::default(), starvation);
            assert_eq!([40, 480, 920].map(compute_factor), expected_factors);
        }
    }

    #[test]
    fn reports_to_an_origin_and_cancellations_keep_their_interval() {
        for exchange in [
            Exchange { is_origin: true, ..Exchange::default() },
            Exchange { is_offer_pending: true, ..Exchange::default() },
        ] {
            assert_eq!(compute_offer_factor(480, &exchange, [true, true]), 1);
        }
    }
}
