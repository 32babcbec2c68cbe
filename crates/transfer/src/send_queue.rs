//! The chunks of one witness that this node has yet to send to its peers.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::PublicKey;
use witness_link::{Link, Links, OUTBOUND, ServiceClass, Timing};
use witness_primitives::{PeerKey, PeerMap, Timestamp};
use witness_wire::{ChunkSet, Delivery};

use crate::availability::Availability;
use crate::forecast::ReplyPriority;

/// A peer that sends nothing for this multiple of `queue_us` may have failed.
const SILENCE_QUEUES: f64 = 5.0;
/// A peer lags if it has this many chunks fewer than this node: about one interval of offers.
const LAG_CHUNK_COUNT: u32 = 24;
/// The replies in one turn of a peer that lags, at most.
const LONG_TURN_LEN: usize = 4;
/// Any peer can claim to lag, so its long turns end once it was sent one chunk in this many.
const LONG_TURN_DIVISOR: u32 = 8;
/// With this many requests of private peers waiting, the uplink has no room for a chunk's pushes.
const PRIVATE_BACKLOG_COUNT: usize = 12;
/// Each earlier push to a peer counts as this much of its round trip, when a delegate is chosen.
const DELEGATE_PUSH_US: u64 = 2000;
/// This multiple of `queue_us` ends before the usual timeout of a request at its sender.
const SPARE_TIMEOUT_QUEUES: u64 = 2;

#[derive(Debug, Default)]
struct Client {
    /// The open requests, oldest first.
    requests: VecDeque<u32>,
    /// Every chunk that the peer has requested or was sent. None is sent twice.
    assigned: ChunkSet,
    push_count: u32,
    /// Since when a peer in bad standing has had open requests and no reply.
    waiting_since: Option<Timestamp>,
    /// The peer's latest request was not for a live witness.
    is_background: bool,
    /// The peer has started over, so it may be asking for the same chunks again and again.
    is_repeating: bool,
    /// The peer's identity was sent more chunks than the witness has.
    has_excess_chunks: bool,
    /// The peer uploads so slowly that a chunk for it would hardly reach any other node.
    is_deferred: bool,
    /// The peer has voided its offers, so it may be repeating them.
    was_reset: bool,
    /// Present if the peer exchanges forecasts. Other peers take turns.
    priority: Option<ReplyPriority>,
}

impl Client {
    fn find_live_priority(&self) -> Option<&ReplyPriority> {
        self.priority.as_ref().filter(|_| !self.is_background)
    }

    fn can_take_reply(&self, now: Timestamp, link: &Link, filter: ReplyFilter) -> bool {
        let class = if self.is_repeating || self.is_deferred {
            ServiceClass::Spare
        } else {
            link.get_service_class()
        };
        !link.is_blocked()
            && class <= filter.class_max
            && (filter.includes_background || !self.is_background)
            && !self.find_live_priority().is_some_and(|it| it.is_paced(now))
    }

    /// Iterates over the positions and indexes of the requests that are not parked.
    fn list_ready(&self, availability: &Availability) -> impl Iterator<Item = (usize, u32)> {
        self.requests.iter().copied().enumerate().filter(|(_, index)| availability.is_held(*index))
    }
}

/// Which requests a call of [`SendQueue::pop_reply`] answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplyFilter {
    pub class_max: ServiceClass,
    pub includes_background: bool,
}

#[derive(Debug, Default)]
pub(crate) struct SendQueue {
    pushes: VecDeque<(PeerKey, u32, Delivery)>,
    /// The peer that announced the witness first, which is most likely its origin.
    first_announcer: Option<PeerKey>,
    /// The pushes for the chunks of all other peers, and for those of `first_announcer`. Any peer can
    /// scatter, so each count is bounded.
    push_counts: [u32; 2],
    /// The same for each source. Each has an equal share beyond `push_counts`, because any peer can
    /// announce first.
    source_push_counts: BTreeMap<PublicKey, u32>,
    /// The chunks sent to each identity. Neither a reset nor a reconnect lowers the count.
    sent_counts: BTreeMap<PublicKey, u32>,
    clients: PeerMap<Client>,
    /// The peers with open requests, in the order of their next turns. The private peers come first.
    turns: VecDeque<PeerKey>,
    private_turn_count: usize,
    /// The chunks that come from an origin in a fixed mesh, until this node has replied with them once.
    first_copies: ChunkSet,
}

impl SendQueue {
    fn get_client(&mut self, peer: PeerKey) -> &mut Client {
        self.clients.entry(peer).expect("peer is connected").or_default()
    }

    pub fn set_first_announcer(&mut self, peer: Option<PeerKey>) {
        self.first_announcer = peer;
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.clients.remove(peer);
        self.end_idle_turn(peer);
        self.pushes.retain(|(other, ..)| *other != peer);
    }

    fn add_turn(&mut self, peer: PeerKey, is_private: bool) {
        let position = if is_private { self.private_turn_count } else { self.turns.len() };
        self.turns.insert(position, peer);
        self.private_turn_count += usize::from(is_private);
    }

    /// Returns the peer at `position` of `turns`, and whether it is private.
    fn remove_turn(&mut self, position: usize) -> Option<(PeerKey, bool)> {
        let is_private = position < self.private_turn_count;
        self.private_turn_count -= usize::from(is_private);
        Some((self.turns.remove(position)?, is_private))
    }

    /// Removes the turn of `peer` if it has no open request.
    fn end_idle_turn(&mut self, peer: PeerKey) {
        if self.clients.get(peer).is_none_or(|client| client.requests.is_empty())
            && let Some(position) = self.turns.iter().position(|other| *other == peer)
        {
            self.remove_turn(position);
        }
    }

    /// Forgets what `peer` was sent, and returns its open requests, which must be rejected.
    pub fn reset_peer(&mut self, peer: PeerKey) -> Vec<u32> {
        let client = self.clients.remove(peer);
        self.remove_peer(peer);
        self.get_client(peer).is_repeating =
            client.as_ref().is_some_and(|it| it.is_repeating || !it.assigned.is_empty());
        self.get_client(peer).has_excess_chunks =
            client.as_ref().is_some_and(|it| it.has_excess_chunks);
        self.get_client(peer).was_reset = true;
        client.map_or(Vec::new(), |client| client.requests.into())
    }

    /// Counts one sent chunk of a witness that has `chunk_count`.
    pub fn record_send(&mut self, peer: PeerKey, identity: PublicKey, chunk_count: u32) {
        let sent_count = self.sent_counts.entry(identity).or_default();
        *sent_count = sent_count.saturating_add(1);
        if *sent_count > chunk_count {
            let client = self.get_client(peer);
            (client.has_excess_chunks, client.is_repeating) = (true, true);
        }
    }

    /// Returns true if `peer` gets further chunks only on request, and from an idle uplink.
    pub fn has_excess_chunks(&self, peer: PeerKey) -> bool {
        self.clients.get(peer).is_some_and(|client| client.has_excess_chunks)
    }

    pub fn has_open_requests(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn has_pushes(&self) -> bool {
        !self.pushes.is_empty()
    }

    pub fn set_deferred(&mut self, peer: PeerKey, is_deferred: bool) {
        self.get_client(peer).is_deferred = is_deferred;
    }

    pub fn get_priority_mut(&mut self, peer: PeerKey) -> &mut ReplyPriority {
        self.get_client(peer).priority.get_or_insert_default()
    }

    /// Sets whether chunk `index` is expected from an origin. No other node can then pass it on,
    /// so its first reply precedes those of all other chunks.
    pub fn set_first_copy(&mut self, index: u32, is_first_copy: bool) {
        match is_first_copy {
            true => self.first_copies.insert(index),
            false => self.first_copies.remove(index),
        };
    }

    pub fn is_first_copy(&self, index: u32) -> bool {
        self.first_copies.contains(index)
    }

    pub fn find_priority(&self, peer: PeerKey) -> Option<&ReplyPriority> {
        self.clients.get(peer)?.priority.as_ref()
    }

    pub fn was_reset(&self, peer: PeerKey) -> bool {
        self.clients.get(peer).is_some_and(|client| client.was_reset)
    }

    pub fn is_repeating(&self, peer: PeerKey) -> bool {
        self.clients.get(peer).is_some_and(|client| client.is_repeating)
    }

    pub fn list_clients(&self) -> Vec<PeerKey> {
        self.turns.iter().copied().collect()
    }

    pub fn is_assigned(&self, peer: PeerKey, index: u32) -> bool {
        self.clients.get(peer).is_some_and(|client| client.assigned.contains(index))
    }

    pub fn get_assigned_word(&self, peer: PeerKey, word_index: usize) -> u64 {
        self.clients.get(peer).map_or(0, |client| client.assigned.get_word(word_index))
    }

    pub fn was_sent(&self, peer: PeerKey, index: u32) -> bool {
        self.is_assigned(peer, index) && !self.clients[peer].requests.contains(&index)
    }

    /// Returns false if `peer` has already requested the chunk, or was sent it.
    pub fn assign_chunk(&mut self, peer: PeerKey, index: u32) -> bool {
        self.get_client(peer).assigned.insert(index)
    }

    /// Returns false if the request must be rejected as a repetition.
    pub fn add_request(&mut self, peer: PeerKey, link: &Link, index: u32, is_live: bool) -> bool {
        let client = self.get_client(peer);
        if !client.assigned.insert(index) {
            return false;
        }
        client.is_background = !is_live;
        client.requests.push_back(index);
        if client.requests.len() == 1 {
            client.waiting_since = None;
            self.add_turn(peer, link.get_policy().service_class == ServiceClass::Preferred);
        }
        true
    }

    /// Removes and returns the open requests of `peer` for chunks that it now offers itself.
    pub fn cancel_requests(&mut self, peer: PeerKey, availability: &Availability) -> Vec<u32> {
        let mut cancelled = Vec::new();
        if let Some((client, exchange)) =
            self.clients.get_mut(peer).zip(availability.find_exchange(peer))
        {
            client.requests.retain(|&index| {
                cancelled.extend(exchange.has_chunk(index).then_some(index));
                !exchange.has_chunk(index)
            });
        }
        if !cancelled.is_empty() {
            self.end_idle_turn(peer);
        }
        cancelled
    }

    /// Removes and returns the open requests of `peer` among `indexes`. It may repeat them later.
    pub fn remove_requests(&mut self, peer: PeerKey, indexes: &[u32]) -> Vec<u32> {
        let Some(client) = self.clients.get_mut(peer).filter(|_| !indexes.is_empty()) else {
            return Vec::new();
        };
        let mut open: ChunkSet = client.requests.iter().copied().collect();
        let is_removed = |index: &u32| open.remove(*index) && client.assigned.remove(*index);
        let removed = indexes.iter().copied().filter(is_removed).collect();
        client.requests.retain(|index| open.contains(*index));
        self.end_idle_turn(peer);
        removed
    }

    /// Removes and returns the requests of roster neighbors in bad standing that have had no reply for
    /// `SPARE_TIMEOUT_QUEUES`. They wait for an idle uplink, so a second peer would be asked too.
    pub fn expire_requests(
        &mut self,
        now: Timestamp,
        links: &Links,
        timing: &Timing,
    ) -> Vec<(PeerKey, Vec<u32>)> {
        let is_served_last = |peer: &PeerKey| {
            !links[*peer].is_in_good_standing() && links[*peer].is_roster_neighbor()
        };
        let mut expired = Vec::new();
        for peer in Vec::from_iter(self.turns.iter().copied().filter(is_served_last)) {
            let client = &mut self.clients[peer];
            let waiting_since = *client.waiting_since.get_or_insert(now);
            if now > waiting_since + SPARE_TIMEOUT_QUEUES * timing.queue_us {
                let indexes = Vec::from_iter(client.requests.iter().copied());
                expired.push((peer, self.remove_requests(peer, &indexes)));
            }
        }
        expired
    }

    /// Iterates over the clients whose requests can delay those of others.
    fn list_competing(&self, links: &Links) -> impl Iterator<Item = (PeerKey, &Client)> {
        self.clients.iter().filter(|(peer, client)| {
            !client.is_repeating
                && !client.is_deferred
                && !client.is_background
                && links[*peer].get_service_class() != ServiceClass::Spare
        })
    }

    /// Returns true if a running private peer waits for chunks, and those sent to it have been queued.
    pub fn has_delayed_private_client(
        &self,
        now: Timestamp,
        links: &Links,
        timing: &Timing,
    ) -> bool {
        self.turns.range(..self.private_turn_count).map(|peer| &links[*peer]).any(|link| {
            link.get_service_class() == ServiceClass::Preferred
                && (link.is_blocked() || link.get_queue_delay_us(OUTBOUND) > timing.queue_us / 2)
                && now < link.get_activity_time() + 2 * timing.queue_us
        })
    }

    /// Returns true if private peers wait for this node's uplink, and not for their own connections.
    fn has_private_backlog(&self, links: &Links) -> bool {
        let peers = self.turns.range(..self.private_turn_count);
        let unblocked = peers.filter(|peer| !links[**peer].is_blocked());
        unblocked.map(|peer| self.clients[*peer].requests.len()).sum::<usize>()
            >= PRIVATE_BACKLOG_COUNT
    }

    /// Returns true if a chunk that this node holds waits for a blocked connection.
    pub fn has_blocked_chunk(&self, availability: &Availability, links: &Links) -> bool {
        let is_ready = |peer: PeerKey| self.clients[peer].list_ready(availability).next().is_some();
        self.turns.iter().any(|peer| links[*peer].is_blocked() && is_ready(*peer))
            || self.pushes.iter().any(|(peer, ..)| links[*peer].is_blocked())
    }

    /// Iterates over the chunks that are pending, with their peers.
    pub fn list_pending_chunks(&self, links: &Links) -> impl Iterator<Item = (PeerKey, u32)> {
        let clients = self.list_competing(links);
        let requests = clients.flat_map(|(peer, it)| it.requests.iter().map(move |it| (peer, *it)));
        requests.chain(self.pushes.iter().map(|&(peer, index, _)| (peer, index)))
    }

    /// Queues a chunk for some peers of each push group, the farthest first. Peers take turns, and those that
    /// have fallen behind or pass nothing on are passed over.
    /// With `regional_count`, it goes only to that many near peers. A sentry whose private peers need its
    /// uplink scatters the chunk to one near peer instead, the *delegate*, which pushes it.
    pub fn add_pushes(
        &mut self,
        now: Timestamp,
        source: PeerKey,
        (index, regional_count): (u32, Option<usize>),
        availability: &Availability,
        links: &Links,
        timing: &Timing,
    ) {
        let mut candidates = Vec::new();
        for (peer, exchange) in availability.list_exchanges() {
            let link = &links[peer];
            let can_take = !exchange.has_chunk(index)
                && !exchange.is_excluded()
                && !exchange.is_origin()
                && (regional_count.is_none() || !link.get_policy().is_fallback)
                && link.is_in_good_standing()
                && link.has_forwarding_credit();
            if let Some(group) = link.get_policy().push_group.filter(|_| can_take) {
                let silent_us = now - link.get_heard_time();
                let client = self.clients.get(peer);
                let is_behind = link.is_blocked()
                    || client.is_some_and(|it| it.is_deferred)
                    || link.get_slow_start_us(OUTBOUND, 1) > 0.0
                    || silent_us > (SILENCE_QUEUES * timing.queue_us as f64) as u64;
                candidates.push((group, is_behind, client.map_or(0, |it| it.push_count), peer));
            }
        }
        let mut delivery = Delivery::Push;
        if regional_count.is_none() && self.has_private_backlog(links) {
            let delegate = candidates.iter().copied().min_by_key(|&(_, is_behind, count, peer)| {
                (is_behind, links[peer].get_rtt_us() + DELEGATE_PUSH_US * u64::from(count))
            });
            (candidates, delivery) = (Vec::from_iter(delegate), Delivery::Scatter);
        }
        candidates.sort_unstable();
        let groups = candidates.chunk_by(|first, second| first.0 == second.0);
        let mut targets: Vec<_> = groups
            .flat_map(|group| group.iter().take(regional_count.unwrap_or(group[0].0.push_count)))
            .map(|(.., peer)| *peer)
            .collect();
        targets.sort_by_key(|peer| std::cmp::Reverse(links[*peer].get_rtt_us()));
        self.queue_pushes(source, (index, delivery), targets, availability, links);
    }

    /// Queues chunk `index` for as many of `targets` as the push budget of its `source` allows.
    pub fn queue_pushes(
        &mut self,
        source: PeerKey,
        (index, delivery): (u32, Delivery),
        mut targets: Vec<PeerKey>,
        availability: &Availability,
        links: &Links,
    ) {
        let (identity, count_max) =
            (links[source].get_identity(), availability.get_chunk_count().max(64));
        let source_count = *self.source_push_counts.entry(identity).or_default();
        let share_count = count_max / self.source_push_counts.len() as u32;
        let push_count = &mut self.push_counts[usize::from(self.first_announcer == Some(source))];
        let unused_count =
            count_max.saturating_sub(*push_count).max(share_count.saturating_sub(source_count));
        targets.truncate(unused_count as usize);
        *push_count += targets.len() as u32;
        self.source_push_counts.insert(identity, source_count + targets.len() as u32);
        targets.iter().for_each(|peer| self.get_client(*peer).push_count += 1);
        self.pushes.extend(targets.into_iter().map(|peer| (peer, index, delivery)));
    }

    /// Returns the oldest push that its peer can take and still lacks.
    pub fn pop_push(
        &mut self,
        availability: &Availability,
        links: &Links,
    ) -> Option<(PeerKey, u32, Delivery)> {
        loop {
            let position = self.pushes.iter().position(|(peer, ..)| !links[*peer].is_blocked())?;
            let (peer, index, delivery) = self.pushes.remove(position)?;
            let is_needed = availability.find_exchange(peer).is_some_and(|it| !it.has_chunk(index));
            if is_needed && links[peer].has_forwarding_credit() && self.assign_chunk(peer, index) {
                return Some((peer, index, delivery));
            }
        }
    }

    /// Returns true if `peer`, which has had a reply, gets the next one too. The last node decides
    /// a witness's time, so a near neighbor that lags gets the rest of its batch at once.
    fn keeps_turn(&self, peer: PeerKey, availability: &Availability, links: &Links) -> bool {
        let (client, link) = (&self.clients[peer], &links[peer]);
        let offered_count = availability.find_exchange(peer).map_or(0, |it| it.get_offered_count());
        let sent_count = self.sent_counts.get(&link.get_identity()).copied().unwrap_or(0);
        !client.requests.len().is_multiple_of(LONG_TURN_LEN)
            && !client.is_background
            && link.is_roster_neighbor()
            && !link.get_policy().is_fallback
            && client.priority.is_none()
            && offered_count + LAG_CHUNK_COUNT < availability.get_held_count()
            && sent_count < availability.get_chunk_count() / LONG_TURN_DIVISOR
    }

    /// Answers one request, of the first peer in turn for which `get_chunk` has a chunk ready. The
    /// turn of a peer with a priority goes to the most urgent request of all such peers.
    pub fn pop_reply<V>(
        &mut self,
        now: Timestamp,
        filter: ReplyFilter,
        availability: &Availability,
        links: &Links,
        excluded_peers: &[PeerKey],
        mut get_chunk: impl FnMut(u32) -> Option<V>,
    ) -> Option<(PeerKey, V)> {
        let is_private_only = filter.class_max == ServiceClass::Preferred;
        let turn_count = if is_private_only { self.private_turn_count } else { self.turns.len() };
        let list_eligible = || {
            let clients = self
                .turns
                .range(..turn_count)
                .map(|peer| (*peer, &self.clients[*peer]))
                .enumerate();
            clients.filter(|(_, (peer, client))| {
                !excluded_peers.contains(peer) && client.can_take_reply(now, &links[*peer], filter)
            })
        };
        let (turn_position, mut reply) =
            list_eligible().find_map(|(turn_position, (peer, client))| {
                let mut requests = client.list_ready(availability).take(REQUEST_LOOKAHEAD);
                requests.find_map(|(position, index)| {
                    Some((turn_position, (peer, position, get_chunk(index)?)))
                })
            })?;
        if self.clients[reply.0].find_live_priority().is_some() {
            let ranked = list_eligible().filter_map(|(_, (peer, client))| {
                let priority = client.find_live_priority()?;
                Some(client.list_ready(availability).map(move |(position, index)| {
                    (
                        priority.get_priority_us(index) - priority.get_penalty_us(),
                        peer,
                        position,
                        index,
                    )
                }))
            });
            let (_, peer, position, index) = ranked.flatten().max_by(|first, second| {
                (self.is_first_copy(first.3).cmp(&self.is_first_copy(second.3)))
                    .then(first.0.total_cmp(&second.0))
            })?;
            reply = get_chunk(index).map_or(reply, |chunk| (peer, position, chunk));
        }
        let (peer, position, chunk) = reply;
        self.first_copies.remove(self.clients[peer].requests.remove(position)?);
        self.clients[peer].waiting_since = None;
        let (turn_peer, is_private) = self.remove_turn(turn_position)?;
        if self.keeps_turn(turn_peer, availability, links) {
            self.turns.insert(self.private_turn_count, turn_peer);
        } else if !self.clients[turn_peer].requests.is_empty() {
            self.add_turn(turn_peer, is_private);
        }
        if peer != turn_peer {
            self.end_idle_turn(peer);
        }
        if self.clients[peer].find_live_priority().is_some() {
            for (other, client) in &mut self.clients {
                if let Some(priority) = &mut client.priority {
                    priority.record_reply(now, other == peer, links.get_loop_delay_us());
                }
            }
        }
        Some((peer, chunk))
    }
}

/// How many of one peer's requests may wait for the disk at a time.
const REQUEST_LOOKAHEAD: usize = 16;

#[cfg(test)]
mod tests {
    use witness_commitment::CommitmentId;
    use witness_link::{LinkPolicy, PushGroup};
    use witness_wire::{ChunkSummary, LinkReport, Progress};

    use super::*;

    /// Returns, for each reply, whether it goes to the peer that lags. Another one is level.
    fn list_lagging_replies(request_count: u32) -> Vec<bool> {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let (mut links, mut queue) = (Links::new(), SendQueue::default());
        let mut availability = Availability::new(960, 0..600);
        let peers = [(1, 0), (2, 590)].map(|(number, offered_count)| {
            let peer = keys.insert(());
            links.add_link(0, peer, PublicKey([number; 32]));
            let push_group = Some(PushGroup { index: 0, push_count: 2 });
            links[peer].set_policy(LinkPolicy { push_group, ..LinkPolicy::default() });
            let id = CommitmentId { height: 1, digest: [0; 24] };
            let chunks = ChunkSummary::build_full(offered_count);
            let progress = Progress { link: Default::default(), id, chunks, is_origin: false };
            availability.add_offers(peer, &progress, 0, 0);
            (0..request_count)
                .for_each(|it| assert!(queue.add_request(peer, &links[peer], it, true)));
            peer
        });
        let pop_reply = || {
            let (peer, _) = queue.pop_reply(0, FILTER, &availability, &links, &[], Some)?;
            queue.record_send(peer, links[peer].get_identity(), 960);
            Some(peer == peers[0])
        };
        std::iter::from_fn(pop_reply).collect()
    }

    #[test]
    fn peer_that_lags_gets_long_turns_for_a_bounded_part_of_the_witness() {
        let replies = list_lagging_replies(400);
        assert_eq!(replies[..150], [true, true, true, true, false].repeat(30));
        assert_eq!(replies[150..250], [true, false].repeat(50));
    }

    const FILTER: ReplyFilter =
        ReplyFilter { class_max: ServiceClass::Normal, includes_background: false };

    /// Returns a node that holds all 960 chunks, and one peer with push credit for each of `policies`.
    fn build_node<const N: usize>(
        policies: [LinkPolicy; N],
    ) -> (Links, Availability, [PeerKey; N]) {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let (mut links, mut availability) = (Links::new(), Availability::new(960, 0..960));
        let peers = policies.map(|policy| {
            let peer = keys.insert(());
            links.add_link(0, peer, PublicKey([keys.len() as u8; 32]));
            links[peer].set_policy(policy);
            let report = LinkReport { push_limit: 100, ..LinkReport::default() };
            links.receive_report(0, peer, &report, &Timing::new(1_500_000, 1000));
            availability.add_peer(peer);
            peer
        });
        (links, availability, peers)
    }

    /// Returns how a sentry passes on one scattered chunk, while its private peer has `request_count`
    /// open requests.
    fn list_deliveries(request_count: u32, is_private_blocked: bool) -> Vec<Delivery> {
        let private = LinkPolicy { service_class: ServiceClass::Preferred, ..Default::default() };
        let push_group = Some(PushGroup { index: 0, push_count: 3 });
        let public = LinkPolicy { push_group, ..Default::default() };
        let (mut links, availability, [private, origin, ..]) =
            build_node([private, LinkPolicy::default(), public, public, public]);
        links[private].set_blocked(0, is_private_blocked);
        let (mut queue, timing) = (SendQueue::default(), Timing::new(1_500_000, 1000));
        for index in 0..request_count {
            assert!(queue.add_request(private, &links[private], index, true));
        }
        queue.add_pushes(0, origin, (500, None), &availability, &links, &timing);
        std::iter::from_fn(|| Some(queue.pop_push(&availability, &links)?.2)).collect()
    }

    #[test]
    fn sentry_delegates_pushes_only_while_a_private_peer_waits_for_its_uplink() {
        assert_eq!(list_deliveries(2, false), [Delivery::Push; 3]);
        assert_eq!(list_deliveries(40, false), [Delivery::Scatter]);
        assert_eq!(list_deliveries(40, true), [Delivery::Push; 3]);
    }

    #[test]
    fn only_the_first_reply_with_an_origins_chunk_precedes_more_urgent_ones() {
        let (links, availability, peers) = build_node([LinkPolicy::default(); 2]);
        let (mut queue, timing) = (SendQueue::default(), Timing::new(1_500_000, 1000));
        for (peer, missing_count) in peers.into_iter().zip([900, 100]) {
            queue.get_priority_mut(peer).update_base(missing_count, 555.0, &links[peer], &timing);
            for index in [0, 959] {
                assert!(queue.add_request(peer, &links[peer], index, true));
            }
        }
        queue.set_first_copy(959, true);
        let pop_index = || Some(queue.pop_reply(0, FILTER, &availability, &links, &[], Some)?.1);
        assert_eq!(Vec::from_iter(std::iter::from_fn(pop_index)), [959, 0, 0, 959]);
    }
}
