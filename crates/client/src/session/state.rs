//! What a validator has said, and which part of it the current relay instance lacks.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use witness_api_types::Schedule;
use witness_api_types::limits::{COMMITMENTS_MAX, SCHEDULE_TURNS_MAX};

use super::blocks::{Block, Blocks};
use super::delivery::Target;
use crate::types::*;
use crate::{Client, Error, Result};

/// Bounds the verdicts, and the parts of the view: 36 hours of blocks. The oldest are dropped first.
const UPDATE_COUNT_MAX: usize = 65_536;
/// Bounds the rosters, of which a relay keeps fewer, and the finalities: the latest may be rejected.
const SHORT_QUEUE_LEN_MAX: usize = 16;
/// A relay that is ready may never get the commitment of a verdict. Finality waits this long for it.
const BLAME_TIMEOUT: Duration = Duration::from_secs(30);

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
    /// Receives the relay's first answer.
    reply: Option<oneshot::Sender<Result<()>>>,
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
    instance: String,
    /// Rises with each new instance and epoch.
    pub generation: u64,
    /// Why an `invalid` verdict was discarded after its call had ended, until that is reported.
    blame_error: Option<Error>,
}

impl Entry {
    fn new(update: Update, reply: Option<oneshot::Sender<Result<()>>>) -> Self {
        let (is_sent, is_confirmed, refusal, conflict_time) = Default::default();
        Self { update, is_sent, is_confirmed, refusal, conflict_time, reply }
    }

    /// Removes what `later` repeats or corrects, and returns whether that is the whole update. Only a
    /// verdict is corrected while its call still waits for the answer.
    fn remove_replaced_part(&mut self, later: &Update) -> bool {
        match (&mut self.update, later) {
            (Update::Verdict(block, old), Update::Verdict(later_block, new)) => {
                let roots = old.witness_root.zip(new.witness_root);
                block == later_block && roots.is_none_or(|(old, new)| old == new)
            }
            _ if self.reply.as_ref().is_some_and(|reply| !reply.is_closed()) => false,
            (Update::View(old), Update::View(new))
                if old.finalized_height <= new.finalized_height =>
            {
                old.turns = subtract_turns(&old.turns, &new.turns);
                old.turns.get_turns().is_empty()
            }
            (Update::Roster(old), Update::Roster(new)) => {
                old == new || (!self.is_confirmed && old.version == new.version)
            }
            _ => false,
        }
    }

    /// Returns the height of an `invalid` verdict that the current instance lacks.
    fn get_blame_height(&self) -> Option<u64> {
        let Update::Verdict((height, _), body) = self.update else { return None };
        (body.result == Verdict::Invalid && !self.is_sent).then_some(height)
    }
}

impl State {
    /// Remembers `update`, unless any relay would reject it. The receiver gets the relay's first answer.
    pub fn add_update(&mut self, update: Update) -> Result<oneshot::Receiver<Result<()>>> {
        if let Update::View(view) = &update {
            let merged = self.view.merge_view(view)?;
            self.view.roster_version = merged.roster_version;
            if merged.epoch > self.view.epoch {
                self.start_epoch(view);
            }
        }
        self.entries.retain(|id, entry| *id == REPLAY_ID || !entry.remove_replaced_part(&update));
        let is_short = matches!(update, Update::Roster(_) | Update::Finalized(_));
        let count_max = if is_short { SHORT_QUEUE_LEN_MAX } else { UPDATE_COUNT_MAX };
        let kind = discriminant(&update);
        let mut same_kind = self.entries.iter().filter(|(_, it)| discriminant(&it.update) == kind);
        if let Some((&id, _)) = same_kind.nth_back(count_max - 1) {
            self.entries.remove(&id);
        }
        let (reply, answer) = oneshot::channel();
        self.last_call_id += 1;
        self.entries.insert(self.last_call_id, Entry::new(update, Some(reply)));
        Ok(answer)
    }

    fn start_epoch(&mut self, view: &View) {
        self.view = view.clone();
        self.blocks.headers.retain(|(height, _), _| Some(*height) <= view.finalized_height);
        let abandoned = (self.entries)
            .extract_if(.., |_, it| matches!(it.update, Update::View(_) | Update::Finalized(_)));
        for reply in abandoned.filter_map(|(_, entry)| entry.reply) {
            let _ = reply.send(Err(describe_rollback()));
        }
        self.rollbacks.send_replace(());
        self.start_generation();
    }

    fn start_generation(&mut self) {
        self.generation += 1;
        let replay = View { epoch: self.view.epoch, ..View::default() };
        self.entries.insert(REPLAY_ID, Entry::new(Update::View(replay), None));
    }

    pub fn add_headers(&mut self, headers: &[PostedHeader]) {
        self.last_call_id += 1;
        self.blocks.add_headers(headers, self.last_call_id);
    }

    /// Returns the producer that the block's header names, or else the schedule.
    pub fn get_producer(&self, block: Block) -> Option<PublicKey> {
        self.blocks
            .headers
            .get(&block)
            .map(|it| it.producer)
            .or(self.view.turns.get_producer(block.0))
    }

    /// Returns the instance that has answered `client` last. A new one lacks everything.
    pub fn select_target(&mut self, client: &Client) -> Target {
        let instance = client.get_instance().unwrap_or_default();
        if self.instance != instance {
            self.instance.clone_from(&instance);
            self.start_generation();
            self.entries.values_mut().for_each(|it| (it.is_sent, it.conflict_time) = (false, None));
            self.blocks.headers.values_mut().for_each(|entry| entry.is_sent = false);
        }
        self.view.roster_version = self.view.roster_version.max(client.get_roster_version());
        let client = client.with_epoch(self.view.epoch).with_instance(instance);
        Target { client, generation: self.generation }
    }

    /// Returns the first selected update after `last_id` that the instance lacks, as it is to be sent,
    /// or else the error that is its answer.
    pub fn prepare_update(
        &mut self,
        last_id: u64,
        is_selected: fn(&Update) -> bool,
    ) -> Option<(u64, Result<Update>)> {
        let mut entries = self.entries.range((Excluded(last_id), Unbounded));
        let (&id, entry) = entries.find(|(_, it)| !it.is_sent && is_selected(&it.update))?;
        let update = match entry.update.clone() {
            Update::View(part) => self.build_view(&part).map(Update::View),
            update @ Update::Finalized(height) => self.check_blames(height).map(|()| update),
            update => Ok(update),
        };
        Some((id, update))
    }

    /// Returns the whole view with `part`. Its finality stays below the undelivered `invalid` verdicts.
    fn build_view(&self, part: &View) -> Result<View> {
        let view = self.view.merge_view(part)?;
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
    /// it might then never learn whom to blame. Discards such a verdict after `BLAME_TIMEOUT`.
    fn check_blames(&mut self, finalized_height: u64) -> Result<()> {
        let refusals = self.entries.iter().filter_map(|(id, entry)| {
            entry.get_blame_height().filter(|height| *height <= finalized_height)?;
            let is_expired = entry.conflict_time.is_some_and(|it| it.elapsed() >= BLAME_TIMEOUT);
            let refusal = entry.refusal.clone();
            Some((
                *id,
                refusal.unwrap_or_else(|| Error::create_retry("a verdict is due")),
                is_expired,
            ))
        });
        for (id, mut error, is_expired) in Vec::from_iter(refusals) {
            match &mut error {
                Error::Api { status: 409, body } if is_expired => body.retryable = false,
                _ => return Err(error),
            }
            self.record_answer(id, Err(error));
        }
        Ok(())
    }

    /// Makes the next delivery ask whether the relay has written the updates that got a 507.
    pub fn mark_refused_unsent(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_sent &= entry.refusal.is_none());
    }

    /// Returns why an `invalid` verdict was discarded since the last call, or an update is undelivered.
    pub fn take_error(&mut self) -> Option<Error> {
        self.blame_error.take().or_else(|| self.entries.values().find_map(|it| it.refusal.clone()))
    }

    /// Records the current instance's answer to an update.
    pub fn record_answer(&mut self, id: u64, answer: Result<()>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let is_reported =
            entry.reply.take().is_some_and(|reply| reply.send(answer.clone()).is_ok());
        // After a 507 the relay has applied the update, and retries the write for as long as it runs.
        let is_applied = answer.as_ref().err().is_none_or(|error| error.status() == Some(507));
        match (&entry.update, answer) {
            (Update::View(_), _) if is_applied => self.confirm_view(id),
            (_, Ok(())) => {
                (entry.is_sent, entry.is_confirmed, entry.refusal) = (true, true, None);
                if let Update::Finalized(height) = entry.update {
                    self.prune_finalized(height, id);
                }
            }
            (_, Err(error)) if error.is_retryable() || id == REPLAY_ID => {
                if error.status() == Some(409) {
                    entry.conflict_time.get_or_insert_with(Instant::now);
                }
                (entry.is_sent, entry.refusal) = (is_applied, Some(error));
            }
            (_, Err(error)) => {
                if entry.get_blame_height().is_some() && !entry.is_confirmed && !is_reported {
                    self.blame_error = Some(error);
                }
                self.entries.remove(&id);
            }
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
            self.entries.insert(id, Entry::new(Update::Finalized(height), None));
        }
        self.view = self.view.merge_view(&part).expect("`build_view` has merged them");
        let oldest_turn = self.view.turns.get_turns().iter().nth_back(SCHEDULE_TURNS_MAX - 1);
        let height = self.view.finalized_height.unwrap_or(0).saturating_sub(COMMITMENTS_MAX as u64);
        self.view.turns.remove_turns_below(height.max(oldest_turn.map_or(0, |it| it.first_height)));
    }

    /// Discards what ends at or below `finalized_height`, and was said before the call `last_id`.
    fn prune_finalized(&mut self, finalized_height: u64, last_id: u64) {
        self.view.finalized_height = self.view.finalized_height.max(Some(finalized_height));
        let is_needed = |id, height| id > last_id || height > finalized_height;
        self.blocks.headers.retain(|(height, _), entry| is_needed(entry.sequence.0, *height));
        let active_versions = self.entries.values().filter_map(|entry| match &entry.update {
            Update::Roster(it) if entry.is_confirmed && it.effective_height <= finalized_height => {
                Some(it.version)
            }
            _ => None,
        });
        let active_version = active_versions.max();
        self.entries.retain(|&id, entry| match &entry.update {
            Update::Verdict((height, _), _) => is_needed(id, *height) || entry.reply.is_some(),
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
