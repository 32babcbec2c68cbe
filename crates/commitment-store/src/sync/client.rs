//! The passes that this node requests from each peer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use witness_commitment::PublicKey;
use witness_primitives::{MILLISECOND_US, PeerKey, PeerMap, SECOND_US, Timestamp};
use witness_wire::{SyncReply, SyncRequest};

use super::pass::{Pass, has_excluded_signer, skip_dropped_siblings};
use super::probe::{LiveHeights, has_many_blocks, is_delayed};
use super::vote::Progress;
use super::{
    ANNOUNCEMENT_COST, CatchUp, FRAME_COST, HeightSet, RANGE_COST, ReadBudget, count_signatures,
};
use crate::chain::Chain;
use crate::heights::Heights;
use crate::limits::{
    NEAR_HEIGHT_COUNT, SYNC_PAGE_SIGNATURES_MAX, SYNC_READ_BYTES_PER_S, SYNC_READ_OVERDRAFT_BYTES,
};
use crate::table::Table;
use crate::tombstones::Tombstones;
use crate::{BlockId, CommitmentKey, Output, StoreMessage};

/// A peer that is not ready, or whose schedule lags, is asked again after a quarter of the
/// time since `backoff_started_at`, within these.
const POLL_US_MIN: u64 = 50 * MILLISECOND_US;
const POLL_US_MAX: u64 = SECOND_US;
/// Heights that a signer's quota refused are requested again after this time.
const RETRY_US: u64 = 4 * SECOND_US;
/// A pass over fewer heights than this does not wait for the end of a longer one.
const URGENT_HEIGHT_COUNT: u64 = 64;
/// Such a pass fits in this many pages. Beyond it, only new commitments count as the peer's progress.
pub(super) const URGENT_PAGES_MAX: usize = 3;
/// Unconfirmed heights near the latest block are requested again after this time.
const URGENT_POLL_US: u64 = 100 * MILLISECOND_US;
/// Retries and such polls stop at this use of the budget, which leaves the rest to queries.
const REPEAT_BUDGET_PERCENT: u64 = 50;
const OVERDRAFT_US: u64 = SYNC_READ_OVERDRAFT_BYTES * SECOND_US / SYNC_READ_BYTES_PER_S;
/// A page with this many new commitments shows that its pass is needed.
const NEW_ENTRIES_MIN: usize = SYNC_PAGE_SIGNATURES_MAX / 4;
/// The same with known ones, which a nearer peer may have sent first.
const KNOWN_ENTRIES_MIN: usize = SYNC_PAGE_SIGNATURES_MAX / 2;
/// The time between two lookups at a peer that lacks their extension. Their replies then use half of
/// the rate of the budget.
const LOOKUP_INTERVAL_US: u64 = 125 * MILLISECOND_US;
/// A lookup no longer waits for such a peer once any request has been open for this long.
const LOOKUP_TIMEOUT_US: u64 = SECOND_US;

#[derive(Clone, Copy, Debug)]
struct OpenRequest {
    sent_at: Timestamp,
    /// That of the peer's vote when it was sent.
    round_index: u64,
    /// Set if the request belongs to a lookup, and to no pass.
    lookup_key: Option<CommitmentKey>,
    is_urgent: bool,
    /// The table's size when it was sent.
    entry_count: usize,
    /// The lowest height of its reply that a signer's quota refused.
    refused_height: Option<u64>,
}

/// The groups of queued lookups are served round-robin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LookupGroup {
    /// `None` for this node.
    requester: Option<PeerKey>,
    /// A peer has supplied a commitment, so the block is not invented. A requester also forwards floods of others.
    has_side: bool,
}

#[derive(Debug)]
struct Session {
    identity: PublicKey,
    /// The time of the connection, or of the last change of the schedule.
    backoff_started_at: Timestamp,
    pass: Option<Pass>,
    /// Its requests alternate with those of `pass`.
    urgent_pass: Option<Pass>,
    was_urgent: bool,
    probe_count: usize,
    outstanding: Option<OpenRequest>,
    queued: Option<Heights>,
    /// Final heights, which are compared when no other pass is due.
    queued_final: Option<Heights>,
    /// The lookups for which the peer is to be asked by `SyncRequest`. They alternate with passes.
    queued_lookups: VecDeque<(CommitmentKey, LookupGroup)>,
    was_lookup: bool,
    lookup_at: Timestamp,
    retry: Option<(Heights, Timestamp)>,
    poll_at: Timestamp,
    urgent_poll_at: Timestamp,
}

impl Session {
    fn get_pass_mut(&mut self, is_urgent: bool) -> &mut Option<Pass> {
        if is_urgent { &mut self.urgent_pass } else { &mut self.pass }
    }

    fn queue_retry(&mut self, now: Timestamp, heights: Heights) {
        let (queued, due_at) = self.retry.unwrap_or((heights, now + RETRY_US));
        self.retry = Some((heights.join(Some(queued)), due_at));
    }

    /// Takes the next lookup, and moves the others of its group to the end of the queue.
    fn pop_lookup(&mut self) -> Option<CommitmentKey> {
        let (key, group) = self.queued_lookups.pop_front()?;
        self.queued_lookups.make_contiguous().sort_by_key(|(_, other)| *other == group);
        Some(key)
    }

    fn get_probe_height(&self) -> Option<u64> {
        Some(self.urgent_pass.as_ref().filter(|pass| pass.is_probe)?.last_block.height)
    }

    /// Replaces `urgent_pass` with a probe of `height`. `None` ends an open probe.
    fn set_probe_height(&mut self, height: Option<u64>) {
        if height == self.get_probe_height() {
            return;
        }
        self.probe_count += usize::from(height.is_some());
        let replaced = std::mem::replace(&mut self.urgent_pass, height.map(Pass::build_probe));
        if let Some(pass) = replaced.filter(|pass| !pass.is_probe) {
            self.queued = Some(pass.get_heights().join(self.queued));
        }
    }

    /// Starts the passes that are due. Catch-up goes before other passes, and the part of `urgent`
    /// near `live_heights` before the rest of `needed`.
    fn start_passes(
        &mut self,
        now: Timestamp,
        needed: &HeightSet,
        (urgent, live_heights): (&HeightSet, &[Option<u64>]),
    ) {
        if let Some(heights) = needed.get_bounds().filter(|_| now >= self.poll_at)
            && self.pass.as_ref().is_none_or(|pass| !pass.is_catch_up)
        {
            let mut replaced = self.pass.replace(Pass::new(heights, true));
            let comparison = replaced.take_if(|pass| pass.covers_final_heights);
            self.queued_final = comparison.map(|pass| pass.get_heights()).or(self.queued_final);
            self.queued = replaced.map(|it| it.get_heights().join(self.queued)).or(self.queued);
            // Its first page has the highest blocks, which normally are the latest ones.
            self.was_urgent = true;
        }
        self.pass = self.pass.take().or_else(|| Some(Pass::new(self.queued.take()?, false)));
        if self.urgent_pass.is_some() || (self.was_urgent && self.pass.is_some()) {
            return;
        }
        let find_needed = |height: u64, height_count: u64| {
            let first = height.saturating_sub(NEAR_HEIGHT_COUNT);
            urgent
                .intersect_range(Heights::new(first, height.saturating_add(height_count)))
                .get_bounds()
        };
        let live = (live_heights.iter().flatten()).find(|it| {
            now >= self.urgent_poll_at && find_needed(**it, NEAR_HEIGHT_COUNT).is_some()
        });
        if let Some(heights) = live.and_then(|height| find_needed(*height, URGENT_HEIGHT_COUNT)) {
            self.urgent_poll_at = now + URGENT_POLL_US;
            self.urgent_pass = Some(Pass::new(heights, true));
        } else if let Some(heights) =
            self.queued.take_if(|it| it.last - it.first < URGENT_HEIGHT_COUNT)
        {
            self.urgent_pass = Some(Pass::new(heights, needed.overlaps(heights)));
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct SyncClient {
    sessions: PeerMap<Session>,
    /// By identity, so that they survive a reconnect. A full one is removed.
    budgets: BTreeMap<PublicKey, ReadBudget>,
    announced_height: Option<u64>,
    live_heights: LiveHeights,
    /// See [`Self::queue_throttled_pass`].
    unthrottled_at: Timestamp,
}

impl SyncClient {
    pub fn add_peer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        identity: PublicKey,
        heights: Option<Heights>,
    ) {
        let session = Session {
            identity,
            backoff_started_at: now,
            pass: None,
            urgent_pass: None,
            was_urgent: false,
            probe_count: 0,
            outstanding: None,
            queued: heights,
            queued_final: None,
            queued_lookups: VecDeque::new(),
            was_lookup: false,
            lookup_at: now,
            retry: None,
            poll_at: now,
            urgent_poll_at: now,
        };
        self.sessions.insert(peer, session);
    }

    pub fn remove_peer(&mut self, peer: PeerKey) {
        self.sessions.remove(peer);
    }

    pub fn list_peers(&self) -> impl Iterator<Item = PeerKey> {
        self.sessions.keys()
    }

    pub fn get_identity(&self, peer: PeerKey) -> Option<PublicKey> {
        self.sessions.get(peer).map(|session| session.identity)
    }

    /// Queues a pass over `heights` with every peer.
    pub fn queue_pass(&mut self, heights: Heights) {
        self.sessions.values_mut().for_each(|it| it.queued = Some(heights.join(it.queued)));
    }

    /// Queues a pass over the final `heights` with `peer`. It can find only equivocations.
    pub fn queue_comparison(&mut self, peer: PeerKey, heights: Heights) {
        self.sessions[peer].queued_final = Some(heights);
    }

    /// Queues a request for the block of `key`, to a peer that lacks the extension for lookups.
    pub fn queue_lookup(&mut self, peer: PeerKey, key: CommitmentKey, requester: Option<PeerKey>) {
        self.sessions[peer]
            .queued_lookups
            .push_back((key, LookupGroup { requester, has_side: false }));
    }

    /// Sets [`LookupGroup::has_side`] for the queued lookups of `key`.
    pub fn record_lookup_side(&mut self, key: &CommitmentKey) {
        let lookups = self.sessions.values_mut().flat_map(|it| &mut it.queued_lookups);
        lookups.filter(|(queued, _)| queued == key).for_each(|(_, group)| group.has_side = true);
    }

    pub fn retain_lookups(&mut self, is_open: impl Fn(&CommitmentKey) -> bool) {
        self.sessions.values_mut().for_each(|it| it.queued_lookups.retain(|(key, _)| is_open(key)));
    }

    /// Returns true if a peer has yet to answer [`Self::queue_lookup`] for `key`, and is not the cause
    /// of that delay.
    pub fn is_lookup_pending(&self, now: Timestamp, key: &CommitmentKey) -> bool {
        self.sessions.values().any(|session| {
            let Session { outstanding, queued_lookups, identity, .. } = session;
            let is_requested = outstanding.is_some_and(|it| it.lookup_key == Some(*key));
            (is_requested || queued_lookups.iter().any(|(queued, _)| queued == key))
                && outstanding.is_none_or(|it| now < it.sent_at + LOOKUP_TIMEOUT_US)
                && self.budgets.get(identity).is_none_or(|it| it.get_debt_end() <= now)
        })
    }

    /// Closes the open request to `peer` if it belongs to a lookup, and returns the key of that.
    pub fn complete_lookup(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
        catch_up: &mut CatchUp,
    ) -> Option<CommitmentKey> {
        let session = self.sessions.get_mut(peer)?;
        let request = session.outstanding.take_if(|it| it.lookup_key.is_some())?;
        self.budgets.entry(session.identity).or_default().charge(now, compute_cost(reply, 0));
        catch_up.record_reply(session.identity, request.round_index, now - request.sent_at);
        request.lookup_key
    }

    /// Polls every peer at once, because the peers' schedules change at about the same time.
    pub fn reset_backoff(&mut self, now: Timestamp) {
        self.sessions.values_mut().for_each(|it| (it.backoff_started_at, it.poll_at) = (now, now));
    }

    /// Records the height of the latest new announcement, which catch-up then covers first.
    pub fn set_announced_height(&mut self, height: u64) {
        self.announced_height = Some(height);
    }

    /// Call it for each announcement of a recorded commitment, also for a repeat.
    pub fn record_announcement(&mut self, key: &CommitmentKey) {
        self.live_heights.record_announcement(key);
    }

    pub fn get_announced_height(&self) -> Option<u64> {
        self.announced_height
    }

    /// Keeps the open passes from covering `heights`, at which other items are admissible now.
    pub fn invalidate_heights(&mut self, heights: Heights) {
        for session in self.sessions.values_mut() {
            let passes = session.pass.iter_mut().chain(&mut session.urgent_pass);
            passes.for_each(|pass| pass.invalidate_heights(heights));
        }
    }

    /// Queues a pass over `heights` with every peer. Calls that are less than `RETRY_US` apart share later passes.
    pub fn queue_throttled_pass(&mut self, now: Timestamp, heights: Heights) {
        match now >= std::mem::replace(&mut self.unthrottled_at, now + RETRY_US) {
            true => self.queue_pass(heights),
            false => self.sessions.values_mut().for_each(|it| it.queue_retry(now, heights)),
        }
    }

    pub fn queue_retry(&mut self, now: Timestamp, peer: PeerKey, height: u64) {
        if let Some(session) = self.sessions.get_mut(peer) {
            session.queue_retry(now, Heights::from_height(height));
        }
    }

    /// Records that a signer's quota refused an item in the reply of `peer`. The pass then skips
    /// the rest of that turn, which the quota would refuse too.
    pub fn record_refusal(&mut self, peer: PeerKey, height: u64) {
        if let Some(request) = self.sessions.get_mut(peer).and_then(|it| it.outstanding.as_mut()) {
            request.refused_height = Some(height.min(request.refused_height.unwrap_or(height)));
        }
    }

    pub fn remove_full_budgets(&mut self, now: Timestamp) {
        self.budgets.retain(|_, budget| budget.get_used_percent(now) > 0);
    }

    /// Sends the next request to `peer` if one is due.
    pub fn send_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (chain, table, tombstones, catch_up): (&Chain, &mut Table, &Tombstones, &CatchUp),
        peer_final_heights: &HeightSet,
        outputs: &mut VecDeque<Output>,
    ) {
        let Some(session) = self.sessions.get_mut(peer).filter(|it| it.outstanding.is_none())
        else {
            return;
        };
        let budget = self.budgets.get(&session.identity).copied().unwrap_or_default();
        // The peer's timeout runs while this node does not ask it.
        let is_in_debt = budget.get_debt_end() > now;
        if budget.get_debt_end() > now + OVERDRAFT_US
            || (is_in_debt && !catch_up.has_unheard_heights(&session.identity))
        {
            return;
        }
        let may_repeat = budget.get_used_percent(now) < REPEAT_BUDGET_PERCENT;
        if let Some((heights, _)) =
            session.retry.take_if(|(_, due_at)| may_repeat && now >= *due_at)
        {
            session.queued = Some(heights.join(session.queued));
        }
        let live_heights = [chain.get_fresh_header_height(), self.announced_height];
        let needed = catch_up.compute_needed_heights(&session.identity, peer_final_heights);
        let urgent = match may_repeat {
            true => needed.clone(),
            false => needed.difference(&catch_up.get_vote(&session.identity).heard_heights),
        };
        session.set_probe_height(self.live_heights.find_probe_height(
            &session.identity,
            (session.get_probe_height(), session.probe_count % 2 == 1),
            (chain, table, catch_up),
        ));
        session.start_passes(now, &needed, (&urgent, &live_heights));
        if session.pass.is_none() && budget.get_used_percent(now) < REPEAT_BUDGET_PERCENT / 2 {
            session.pass = session.queued_final.take().map(Pass::build_comparison);
        }

        let [has_pass, has_urgent_pass] = [&session.pass, &session.urgent_pass]
            .map(|pass| pass.as_ref().is_some_and(|it| it.is_catch_up || !is_in_debt));
        if is_in_debt && !has_pass && !has_urgent_pass {
            return;
        }
        let is_urgent = has_urgent_pass && (!has_pass || !session.was_urgent);
        let identity = session.identity;
        let is_lookup_due = !is_in_debt
            && now >= session.lookup_at
            && (!session.was_lookup || session.get_pass_mut(is_urgent).is_none());
        let lookup_key = if is_lookup_due { session.pop_lookup() } else { None };
        let request = if let Some(key) = lookup_key {
            session.lookup_at = now + LOOKUP_INTERVAL_US;
            SyncRequest::new(key.height, key.get_block())
        } else if let Some(pass) = session.get_pass_mut(is_urgent) {
            let latest =
                list_latest_heights(chain, self.announced_height).map(|it| it..=it).collect();
            let request =
                pass.build_request(&identity, &latest, (chain, table, tombstones, catch_up));
            session.was_urgent = is_urgent;
            request
        } else {
            return;
        };
        session.was_lookup = lookup_key.is_some();
        session.outstanding = Some(OpenRequest {
            sent_at: now,
            round_index: catch_up.get_vote(&identity).round_index,
            lookup_key,
            is_urgent,
            entry_count: table.count_entries(),
            refused_height: None,
        });
        outputs.push_back(Output::Send(peer, StoreMessage::SyncRequest(request)));
    }

    /// Returns whether the open request to `peer` is part of catch-up, or `None` if there is none.
    pub fn is_catch_up_request(&self, peer: PeerKey) -> Option<bool> {
        let session = self.sessions.get(peer)?;
        let pass =
            if session.outstanding?.is_urgent { &session.urgent_pass } else { &session.pass };
        pass.as_ref().map(|pass| pass.is_catch_up)
    }

    /// Closes the open request, after the items of `reply` were applied. Returns true if it counts some of them
    /// as new commitments although this node had them or has dropped them.
    pub fn complete_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        reply: &SyncReply,
        (chain, table, catch_up): (&Chain, &Table, &mut CatchUp),
    ) -> bool {
        let Some(session) = self.sessions.get_mut(peer) else { return false };
        let Some(request) = session.outstanding.take() else { return false };
        let Some(mut pass) = session.get_pass_mut(request.is_urgent).take() else { return false };
        let identity = session.identity;
        catch_up.record_reply(identity, request.round_index, now - request.sent_at);
        // Items that were new when the request was sent are free, whichever peer was first.
        let signature_count = count_signatures(reply);
        let offered_block = pass.find_next_block(reply);
        let added_count = table.count_entries().saturating_sub(request.entry_count);
        let (mut overflow_count, mut known_count) = (0, 0);
        if pass.is_catch_up && catch_up.has_unheard_heights(&identity) {
            let [overflow, mut known] =
                pass.count_page_keys(reply, offered_block, (chain, table, catch_up));
            known.key_count = known.key_count.saturating_sub(added_count);
            let counts = (overflow.key_count, known.key_count);
            let counts = catch_up.charge_announcements(identity, counts, table.count_entries());
            (overflow_count, known_count) =
                (overflow.count_signatures(counts.0), known.count_signatures(counts.1));
        }
        let new_count = (added_count + overflow_count).min(signature_count);
        let free_count = (new_count + known_count).min(signature_count);
        self.budgets.entry(identity).or_default().charge(now, compute_cost(reply, free_count));

        pass.page_count += 1;
        pass.was_page_full = reply.next_block.is_some();
        let mut next_block = offered_block;
        if pass.is_catch_up {
            next_block =
                next_block.and_then(|it| skip_dropped_siblings((chain, table, catch_up), it));
        }
        next_block = next_block.and_then(|block| skip_unscheduled(chain, block));
        if let Some(height) = request.refused_height
            && let Some(turn) = chain.get_schedule().list_turns_from(height).next()
            && next_block.is_some_and(|block| {
                Heights::new(turn.first_height.min(height), height).contains(block.height)
            })
        {
            next_block = turn.first_height.checked_sub(1).map(BlockId::build_last);
            // Otherwise the header causes a query.
            if chain.get_fresh_header_height().is_none() {
                let first_height = turn.first_height.max(pass.get_heights().first).min(height);
                session.queue_retry(now, Heights::new(first_height, height));
            }
        }
        let next_block = next_block.filter(|block| block.height >= pass.get_heights().first);
        if pass.is_catch_up {
            if let Some(skipped) = offered_block.filter(|block| Some(*block) != next_block) {
                let first_height = next_block
                    .map_or(pass.get_heights().first, |it| it.height.saturating_add(1))
                    .min(skipped.height);
                catch_up.mark_dropped(Some(identity), Heights::new(first_height, skipped.height));
            }
            let urgent_pass =
                if request.is_urgent { Some(&pass) } else { session.urgent_pass.as_ref() };
            let has_entry = next_block
                .is_some_and(|next| overflow_count > 0 || pass.has_entry_above(table, next));
            let progress = match has_entry {
                true if new_count >= NEW_ENTRIES_MIN || free_count >= KNOWN_ENTRIES_MIN => {
                    Progress::NewEntries
                }
                _ if urgent_pass.is_some_and(|it| it.page_count > URGENT_PAGES_MAX) => {
                    Progress::None
                }
                true => Progress::KnownEntries,
                false if request.is_urgent && session.pass.is_some() => Progress::KnownEntries,
                false => Progress::None,
            };
            let previous_hop_limit = catch_up.get_vote(&identity).private_wait_hop_limit;
            let previous_heard_heights = catch_up.get_vote(&identity).heard_heights.clone();
            let previous_dropped_heights = catch_up.get_vote(&identity).dropped_heights.clone();
            let mut page = pass.build_page(chain, reply, next_block, progress);
            page.probe.take_if(|(height, _)| has_many_blocks(chain, table, *height));
            catch_up.record_page(identity, &page);
            if progress == Progress::NewEntries
                && self.live_heights.is_any_delayed(&identity, (chain, table, catch_up))
            {
                catch_up.record_delaying_page(identity);
            }
            // The end of a wait takes one poll for each hop.
            if catch_up.is_recovering()
                && catch_up.get_vote(&identity).private_wait_hop_limit < previous_hop_limit
            {
                session.backoff_started_at = now;
            }
            let needed = catch_up.get_needed_heights(&identity);
            let vote = catch_up.get_vote(&identity);
            // The page reports these heights, and could not cover them. The next request names their turns.
            let withheld = page.heights.intersection(&page.unnamed_heights);
            let withheld = withheld.intersection(&vote.dropped_heights);
            let unheard = catch_up.compute_unheard_heights(&identity);
            pass.has_new_heights |= vote.heard_heights != previous_heard_heights
                || !withheld
                    .intersection(&unheard)
                    .difference(&previous_dropped_heights)
                    .is_empty();
            pass.names_highest_turns =
                progress != Progress::NewEntries || has_excluded_signer(chain, reply);
            // Another schedule costs an honest peer further pages, and further passes for unnamed turns.
            let needs_further_request = match next_block {
                Some(block) => pass.is_cut_by_other_signers(chain, reply, block),
                None => pass.has_new_heights && catch_up.has_withheld_heights(&identity),
            };
            let delays_live_height = list_latest_heights(chain, self.announced_height)
                .filter(|height| !withheld.contains(*height))
                .any(|height| is_delayed(&identity, height, (chain, table, catch_up)));
            // A pass does not cover the heights that were invalidated after its start.
            let needs_further_pass = next_block.is_none() && pass.has_stale_heights(&unheard);
            if (needs_further_request && !delays_live_height) || needs_further_pass {
                catch_up.record_progress(identity);
            }
            if next_block.is_none()
                && !request.is_urgent
                && !needs_further_request
                && pass.has_requested(&needed)
            {
                session.poll_at =
                    now + ((now - session.backoff_started_at) / 4).clamp(POLL_US_MIN, POLL_US_MAX);
            }
        }
        if let Some(last_block) = next_block {
            pass.last_block = last_block;
            *session.get_pass_mut(request.is_urgent) = Some(pass);
        }
        overflow_count + known_count > 0
    }
}

/// Lists the heights of the latest header and the latest announcement, each with its successor.
fn list_latest_heights(chain: &Chain, announced_height: Option<u64>) -> impl Iterator<Item = u64> {
    (chain.get_header_height().into_iter().chain(announced_height))
        .flat_map(|height| [height, height.saturating_add(1)])
}

/// `free_count` of the signatures in `reply` are not charged.
fn compute_cost(reply: &SyncReply, free_count: usize) -> u64 {
    FRAME_COST
        + (count_signatures(reply) - free_count) as u64 * ANNOUNCEMENT_COST
        + count_ranges(reply) as u64 * RANGE_COST
}

fn count_ranges(reply: &SyncReply) -> usize {
    let lists = (reply.catch_up.iter()).flat_map(|it| {
        [
            &it.ready_heights,
            &it.majority_heights,
            &it.unlisted_heights,
            &it.lost_heights,
            &it.forced_heights,
        ]
    });
    lists.map(Vec::len).sum()
}

/// Returns the highest block up to `block` whose height is scheduled.
fn skip_unscheduled(chain: &Chain, block: BlockId) -> Option<BlockId> {
    let turns = chain.get_schedule().get_turns();
    let turn = turns[..turns.partition_point(|turn| turn.first_height <= block.height)].last()?;
    Some(block.min(BlockId::build_last(turn.last_height)))
}

/// Returns the part of `blocks` that is below `covered`, unless it is empty.
pub(super) fn get_blocks_below(
    blocks: &RangeInclusive<BlockId>,
    covered: &RangeInclusive<BlockId>,
) -> Option<RangeInclusive<BlockId>> {
    let last_height = covered.start().height.checked_sub(1)?;
    Some(*blocks.start()..=BlockId::build_last(last_height)).filter(|rest| !rest.is_empty())
}
