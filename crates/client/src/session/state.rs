//! What a validator has said, and which part of it the current relay instance lacks.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use witness_api_types::Schedule;
use witness_api_types::limits::{COMMITMENTS_MAX, SCHEDULE_TURNS_MAX};

use super::blocks::{Block, Blocks};
use super::delivery::Target;
use crate::types::*;
use crate::{Client, Error, Result};

/// Bounds the stored verdicts: three days of blocks. The oldest are dropped first.
const UPDATE_COUNT_MAX: usize = 131_072;
/// Bounds the stored rosters, of which a relay keeps fewer, and the finalities: the latest may be rejected.
const SHORT_QUEUE_LEN_MAX: usize = 16;
/// A relay that is ready may never get the commitment of a verdict. Calls wait this long for it.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

/// The empty part of the view that a new instance or epoch needs. It is never dropped for an error.
const REPLAY_ID: u64 = u64::MAX;

type View = ChainView<Schedule>;

/// A change that the relay stores durably.
#[derive(Clone)]
pub(super) enum Update {
    /// A part of the view. Once the relay has taken it, it moves into [`State::view`].
    View(View),
    Roster(Roster),
    Verdict(Block, VerdictBody),
    Finalized(u64),
}

struct Entry {
    update: Update,
    /// The current instance has applied it.
    is_sent: bool,
    /// Some instance has confirmed that it is on disk.
    is_confirmed: bool,
    /// The latest answer, if that was a retryable error.
    refusal: Option<Error>,
    /// The time of the current instance's first retryable 409.
    conflict_time: Option<Instant>,
    /// The instance has lacked the commitment of this verdict for too long, so no call waits for it.
    is_overdue: bool,
    /// The calls that wait for the relay's next answer: its own, and those of the verdicts that it replaced.
    replies: Vec<oneshot::Sender<Result<()>>>,
}

#[derive(Default)]
pub(super) struct State {
    /// What some relay has taken in this epoch, or what began the epoch.
    pub view: View,
    pub rollbacks: watch::Sender<()>,
    /// By the ID of the call.
    entries: BTreeMap<u64, Entry>,
    last_call_id: u64,
    pub blocks: Blocks,
    /// The heights of each range that exists, by the ID of its call.
    pub open_ranges: BTreeMap<u64, RangeInclusive<u64>>,
    instance: String,
    /// Rises with each new instance and epoch.
    pub generation: u64,
    /// The updates that the relay has not taken after their calls had ended, until that is reported.
    unreported: BTreeMap<u64, Entry>,
}

impl Entry {
    fn new(update: Update) -> Self {
        let (is_sent, is_confirmed, refusal, conflict_time, is_overdue, replies) =
            Default::default();
        Self { update, is_sent, is_confirmed, refusal, conflict_time, is_overdue, replies }
    }

    fn has_caller(&self) -> bool {
        self.replies.iter().any(|reply| !reply.is_closed())
    }

    /// Makes the calls that wait for `replaced` depend on this entry, `synchronize_state` included.
    fn inherit_callers(&mut self, replaced: Entry) {
        let is_stored = replaced.is_sent && replaced.refusal.is_none();
        // A delivery sends every part of the view that precedes its call.
        if !is_stored && !matches!(self.update, Update::View(_)) {
            self.refusal = Some(Error::create_retry("an update was replaced during the call"));
        }
        self.replies.extend(replaced.replies.into_iter().filter(|reply| !reply.is_closed()));
    }

    /// Removes what `later` repeats or corrects, and returns whether that is the whole update. Only a
    /// verdict is corrected while its call still waits for the answer.
    fn remove_replaced_part(&mut self, later: &Update) -> bool {
        let has_caller = self.has_caller();
        match (&mut self.update, later) {
            (Update::Verdict(block, old), Update::Verdict(later_block, new)) => {
                let roots = old.witness_root.zip(new.witness_root);
                block == later_block && roots.is_none_or(|(old, new)| old == new)
            }
            _ if has_caller => false,
            (Update::View(old), Update::View(new))
                if old.finalized_height <= new.finalized_height =>
            {
                old.turns = subtract_turns(&old.turns, &new.turns);
                old.turns.get_turns().is_empty()
            }
            (Update::Roster(old), Update::Roster(new)) => {
                old == new || (!self.is_confirmed && old.version == new.version)
            }
            (Update::Finalized(old), Update::Finalized(new)) => old == new,
            _ => false,
        }
    }

    fn is_awaited(&self) -> bool {
        !self.is_sent && !self.is_overdue
    }

    /// Returns the height of an `invalid` verdict that finality waits for.
    fn get_blame_height(&self) -> Option<u64> {
        let Update::Verdict((height, _), body) = self.update else { return None };
        (body.result == Verdict::Invalid && self.is_awaited()).then_some(height)
    }
}

impl State {
    /// Remembers `update`, unless any relay would reject it. The receiver gets the relay's first answer.
    pub fn add_update(&mut self, update: Update) -> Result<oneshot::Receiver<Result<()>>> {
        if let Update::View(view) = &update {
            // Its finality may lie in the turns of a part that is still pending.
            let is_covered = |height: &u64| {
                view.epoch == self.view.epoch && self.find_last_pending_height() >= Some(*height)
            };
            let finalized_height = view.finalized_height.filter(|it| !is_covered(it));
            let merged = self.view.merge_view(&View { finalized_height, ..view.clone() })?;
            self.view.roster_version = merged.roster_version;
            if merged.epoch > self.view.epoch {
                self.start_epoch(view);
            }
        }
        let mut entry = Entry::new(update.clone());
        let replaced =
            self.entries.extract_if(..REPLAY_ID, |_, it| it.remove_replaced_part(&update));
        replaced.for_each(|(_, it)| entry.inherit_callers(it));
        self.unreported.retain(|_, entry| !entry.remove_replaced_part(&update));
        let is_short = matches!(update, Update::Finalized(_) | Update::Roster(_));
        let count_max = if is_short { SHORT_QUEUE_LEN_MAX } else { UPDATE_COUNT_MAX };
        let kind = discriminant(&update);
        let same_kind = self.entries.iter().filter(|(_, it)| discriminant(&it.update) == kind);
        let excess = same_kind.rev().skip(count_max - 1);
        let obsolete = excess.filter(|(_, it)| match (&it.update, &update) {
            (Update::Finalized(old), Update::Finalized(new)) => old <= new && !it.has_caller(),
            _ => it.is_confirmed || it.is_overdue,
        });
        for id in Vec::from_iter(obsolete.map(|(id, _)| *id)) {
            let removed = self.entries.remove(&id).expect("the ID is that of an entry");
            if matches!(update, Update::Finalized(_)) {
                entry.inherit_callers(removed);
            }
        }
        let ((reply, answer), id) = (oneshot::channel(), self.create_call_id());
        entry.replies.push(reply);
        self.entries.insert(id, entry);
        Ok(answer)
    }

    pub fn create_call_id(&mut self) -> u64 {
        self.last_call_id += 1;
        self.last_call_id
    }

    fn find_last_pending_height(&self) -> Option<u64> {
        let heights = self.entries.values().filter_map(|entry| match &entry.update {
            Update::View(part) => part.turns.get_last_height(),
            _ => None,
        });
        heights.max()
    }

    fn start_epoch(&mut self, view: &View) {
        self.view = view.clone();
        self.blocks.headers.retain(|(height, _), _| Some(*height) <= view.finalized_height);
        let is_abandoned = |it: &Entry| matches!(it.update, Update::View(_) | Update::Finalized(_));
        self.unreported.retain(|_, it| !is_abandoned(it));
        let abandoned = self.entries.extract_if(.., |_, it| is_abandoned(it));
        for reply in abandoned.flat_map(|(_, entry)| entry.replies) {
            let _ = reply.send(Err(describe_rollback()));
        }
        self.rollbacks.send_replace(());
        self.start_generation();
    }

    fn start_generation(&mut self) {
        self.generation += 1;
        let replay = View { epoch: self.view.epoch, ..View::default() };
        self.entries.insert(REPLAY_ID, Entry::new(Update::View(replay)));
    }

    pub fn add_headers(&mut self, headers: &[PostedHeader]) {
        let call_id = self.create_call_id();
        self.blocks.add_headers(headers, call_id);
    }

    pub fn check_epoch(&self, epoch: u64) -> Result<()> {
        if epoch == self.view.epoch { Ok(()) } else { Err(describe_rollback()) }
    }

    /// Records the root of `producer`, which was read in `generation`. Fails if it must not be executed.
    pub fn record_read(
        &mut self,
        generation: u64,
        block: Block,
        producer: PublicKey,
        root: Hash,
    ) -> Result<()> {
        self.blocks.record_read(block, producer, root, generation != self.generation)
    }

    pub fn trim_blocks(&mut self) {
        self.blocks.trim_entries(self.view.finalized_height);
    }

    /// Returns the instance that has answered `client` last. A new one lacks everything.
    pub fn select_target(&mut self, client: &Client) -> Target {
        let instance = client.get_instance().unwrap_or_default();
        if self.instance != instance {
            self.instance.clone_from(&instance);
            self.start_generation();
            for (id, entry) in &mut self.entries {
                (entry.is_sent, entry.conflict_time, entry.is_overdue) = (false, None, false);
                self.unreported.remove(id);
            }
            self.blocks.headers.values_mut().for_each(|entry| entry.is_sent = false);
        }
        self.view.roster_version = self.view.roster_version.max(client.get_roster_version());
        let client = client.with_epoch(self.view.epoch).with_instance(instance);
        Target { client, generation: self.generation, last_call_id: self.last_call_id }
    }

    /// Returns the first selected update after `last_id` that the instance lacks, as it is to be sent,
    /// or else the error that is its answer.
    pub fn prepare_update(
        &self,
        last_id: u64,
        is_selected: impl Fn(u64, &Update) -> bool,
    ) -> Option<(u64, Result<Update>)> {
        let mut entries = self.entries.range((Excluded(last_id), Unbounded));
        let (&id, entry) = entries.find(|(id, it)| !it.is_sent && is_selected(**id, &it.update))?;
        let update = match entry.update.clone() {
            Update::View(part) => self.build_view(&part).map(Update::View),
            update @ Update::Finalized(height) => self.check_blames(height).map(|()| update),
            update => Ok(update),
        };
        Some((id, update))
    }

    /// Returns the whole view with `part`. Its finality stays below the undelivered `invalid` verdicts.
    fn build_view(&self, part: &View) -> Result<View> {
        // Another part may have the turns of that finality, which then follows as an update of its own.
        let last_height = self.view.turns.get_last_height().max(part.turns.get_last_height());
        let finalized_height = part.finalized_height.filter(|it| Some(*it) <= last_height);
        let view = self.view.merge_view(&View { finalized_height, ..part.clone() })?;
        let blame_heights = self.entries.values().filter_map(Entry::get_blame_height);
        let limits = blame_heights.map(|height| height.checked_sub(1));
        Ok(View {
            finalized_height: limits.fold(view.get_valid_finalized_height(), Ord::min),
            ..view
        })
    }

    /// Fails if the instance has refused the view, or a pending part of it.
    pub fn check_view(&self) -> Result<()> {
        let mut views = self.entries.values().filter(|it| matches!(it.update, Update::View(_)));
        views.find_map(|entry| entry.refusal.clone()).map_or(Ok(()), Err)
    }

    /// Fails while the relay has yet to take an `invalid` verdict at or below `finalized_height`, because
    /// it might then never learn whom to blame.
    fn check_blames(&self, finalized_height: u64) -> Result<()> {
        let mut entries = self.entries.values();
        match entries.find(|it| it.get_blame_height().is_some_and(|it| it <= finalized_height)) {
            // A 507 would count as the answer to the finality.
            Some(entry) => Err((entry.refusal.clone().filter(|it| it.status() != Some(507)))
                .unwrap_or_else(|| Error::create_retry("a verdict is due"))),
            None => Ok(()),
        }
    }

    /// Makes the next delivery ask whether the relay has written the updates that got a 507.
    pub fn mark_refused_unsent(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_sent &= entry.refusal.is_none());
    }

    /// Returns why the relay has not taken an update, once, or else why one is still pending.
    pub fn take_error(&mut self) -> Option<Error> {
        let mut pending = self.entries.values().filter(|it| !it.is_overdue);
        let unreported = self.unreported.pop_first().and_then(|(_, it)| it.refusal);
        unreported.or_else(|| pending.find_map(|it| it.refusal.clone()))
    }

    /// Records the current instance's answer to an update.
    pub fn record_answer(&mut self, id: u64, answer: Result<()>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let mut is_reported = false;
        for reply in entry.replies.drain(..) {
            is_reported |= reply.send(answer.clone()).is_ok();
        }
        // After a 507 the relay has applied the update, and retries the write for as long as it runs.
        let is_applied = answer.as_ref().err().is_none_or(|error| error.status() == Some(507));
        let was_overdue = std::mem::take(&mut entry.is_overdue);
        if is_applied {
            self.unreported.remove(&id);
        }
        match (&entry.update, answer) {
            (Update::View(_), _) if is_applied => self.confirm_view(id),
            (_, Ok(())) => {
                (entry.is_sent, entry.is_confirmed, entry.refusal) = (true, true, None);
                if let Update::Finalized(height) = entry.update {
                    self.prune_finalized(height, id);
                }
            }
            (update, Err(error)) if error.is_retryable() || id == REPLAY_ID => {
                if error.status() == Some(409) && matches!(update, Update::Verdict(..)) {
                    let conflict_time = entry.conflict_time.get_or_insert_with(Instant::now);
                    entry.is_overdue = conflict_time.elapsed() >= VERDICT_TIMEOUT;
                }
                (entry.is_sent, entry.refusal) = (is_applied, Some(error.clone()));
                if entry.is_overdue && !was_overdue {
                    self.record_loss(id, error);
                }
            }
            (_, Err(error)) => {
                if !is_reported && !was_overdue {
                    self.record_loss(id, error);
                }
                self.entries.remove(&id);
            }
        }
    }

    /// A relay that cannot take another verdict than `invalid` has no evidence that it could withdraw.
    fn record_loss(&mut self, id: u64, mut error: Error) {
        let update = self.entries[&id].update.clone();
        if let Error::Api { body, .. } = &mut error {
            body.retryable = false;
        }
        if !matches!(update, Update::Verdict(_, body) if body.result != Verdict::Invalid) {
            self.unreported.insert(id, Entry { refusal: Some(error), ..Entry::new(update) });
        }
    }

    /// Moves the part `id` into the view. Keeps three days of final turns, without which a relay that
    /// has lost its store passes on none of their witnesses.
    fn confirm_view(&mut self, id: u64) {
        let entry = self.entries.remove(&id).map(|entry| entry.update);
        self.entries.remove(&REPLAY_ID);
        let Some(Update::View(mut part)) = entry else { return };
        // Its finality is confirmed like any other: after the verdicts, and only once it is on disk.
        if let Some(height) = part.finalized_height.take() {
            self.entries.insert(id, Entry::new(Update::Finalized(height)));
        }
        self.view = self.view.merge_view(&part).expect("`build_view` has merged them");
        let oldest_turn = self.view.turns.get_turns().iter().nth_back(SCHEDULE_TURNS_MAX - 1);
        let height = self.view.finalized_height.unwrap_or(0).saturating_sub(COMMITMENTS_MAX as u64);
        self.view.turns.remove_turns_below(height.max(oldest_turn.map_or(0, |it| it.first_height)));
    }

    /// Discards what ends at or below `finalized_height`, was said before the call `last_id`, and is
    /// no longer pending.
    fn prune_finalized(&mut self, finalized_height: u64, last_id: u64) {
        self.view.finalized_height = self.view.finalized_height.max(Some(finalized_height));
        let is_needed = |id, height| id > last_id || height > finalized_height;
        // An earlier range would add its own header in place of a discarded one.
        let corrects_range =
            |id, height| self.open_ranges.range(..id).any(|(_, it)| it.contains(&height));
        self.blocks.headers.retain(|&(height, _), entry| {
            let id = entry.sequence.0;
            is_needed(id, height) || !entry.is_sent || corrects_range(id, height)
        });
        (self.unreported)
            .retain(|_, it| !matches!(it.update, Update::Finalized(it) if it <= finalized_height));
        let active_versions = self.entries.values().filter_map(|entry| match &entry.update {
            Update::Roster(it) if entry.is_confirmed && it.effective_height <= finalized_height => {
                Some(it.version)
            }
            _ => None,
        });
        let active_version = active_versions.max();
        self.entries.retain(|&id, entry| match &entry.update {
            Update::Verdict((height, _), _) => is_needed(id, *height) || entry.is_awaited(),
            Update::Roster(roster) => id > last_id || Some(roster.version) >= active_version,
            Update::Finalized(height) => id == last_id || is_needed(id, *height),
            Update::View(_) => true,
        });
    }
}

/// Returns the heights of `schedule` that `later` does not cover with at least their version.
fn subtract_turns(schedule: &Schedule, later: &Schedule) -> Schedule {
    let mut remainder = Vec::new();
    for turn in schedule.get_turns() {
        let mut next_height = Some(turn.first_height);
        let overlaps = (later.list_turns_from(turn.first_height))
            .take_while(|it| it.first_height <= turn.last_height);
        for cover in overlaps.filter(|it| it.version >= turn.version) {
            remainder.push((turn, next_height, cover.first_height.checked_sub(1)));
            next_height = cover.last_height.checked_add(1);
        }
        remainder.push((turn, next_height, Some(turn.last_height)));
    }
    let turns = remainder.into_iter().filter_map(|(turn, first_height, last_height)| {
        let (first_height, last_height) = (first_height?, last_height?);
        (first_height <= last_height).then_some(VersionedTurn {
            first_height,
            last_height,
            ..*turn
        })
    });
    Vec::from_iter(turns).try_into().expect("the parts of a schedule are disjoint")
}

pub(super) fn describe_rollback() -> Error {
    Error::create_api(409, "stale_epoch", "`put_chain` has raised the epoch during this call")
}
