//! What a validator has said, and which part of it the current relay instance lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::final_turns::FinalTurns;
use crate::turns::{
    list_uncovered_turns, merge_schedules, sort_turns, split_schedule, subtract_turns,
};
use crate::types::*;
use crate::withheld_turns::WithheldTurns;
use crate::{Error, Result};

/// Bounds the headers, the roots and each kind of update: 36 hours of blocks. The oldest are dropped
/// first.
const BLOCK_COUNT_MAX: usize = 65_536;
/// Keeps one request near 200 KiB.
const HEADER_BATCH_COUNT_MAX: usize = 1024;
/// More than a relay keeps: the previous roster, the active one and those that are pending.
const ROSTER_COUNT_MAX: usize = 16;
/// A relay that is ready may never get the commitment of a verdict. Finality waits for that verdict
/// until it has been refused for this long, and this often.
const BLAME_TIMEOUT: Duration = Duration::from_secs(30);
const BLAME_ATTEMPT_COUNT_MIN: u32 = 8;

/// A change that the relay stores durably.
#[derive(Clone, PartialEq)]
pub(crate) enum Update {
    Roster(Roster),
    Schedule(ScheduleUpdate),
    Verdict { height: u64, block_hash: Hash, body: VerdictBody },
    Finalized(u64),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UpdateKind {
    Roster,
    Schedule,
    Verdict,
    Finalized,
}

/// Sorts in the order of delivery: by kind, and then by the sequence number of the call.
pub(crate) type UpdateId = (UpdateKind, u64);

/// The turns to which a reset has given version 0. They precede every call.
pub(crate) const RESET_SCHEDULE_ID: UpdateId = (UpdateKind::Schedule, 0);

struct Entry {
    update: Update,
    /// The time of the call. An unchanged repeat says nothing about the branch, and keeps it.
    called_at: Timestamp,
    /// The time of the latest call, which may be such a repeat.
    last_called_at: Timestamp,
    /// The current instance has applied it.
    is_sent: bool,
    /// Some instance has confirmed that it is on disk.
    is_confirmed: bool,
    /// The status and the body of the latest retryable refusal.
    refusal: Option<(u16, ErrorBody)>,
    /// The time of the current instance's first retryable 409, and the number of them.
    conflicts: Option<(Instant, u32)>,
    /// Receives the relay's first answer.
    reply: Option<oneshot::Sender<Result<()>>>,
}

/// The reads of one block since the last verdict before them.
struct Read {
    /// `None` if there were several.
    witness_root: Option<Hash>,
    has_verdict: bool,
}

#[derive(Default)]
pub(crate) struct ValidatorState {
    instance: Option<String>,
    last_sequence: u64,
    entries: BTreeMap<UpdateId, Entry>,
    /// By sequence number, because the relay takes the header that arrives last as the tip. Each has
    /// the time of its first call.
    headers: BTreeMap<u64, (Header, Timestamp)>,
    /// The current instance has the headers up to this sequence number.
    sent_header_sequence: u64,
    /// Some instance has had the headers up to this sequence number.
    confirmed_header_sequence: u64,
    /// The identity of the current instance, and the later one of its start and its latest reset.
    instance_start: Option<(PublicKey, Timestamp)>,
    /// The IDs of the resets that any instance has reported.
    reset_ids: BTreeSet<u64>,
    /// The headers above a reset, by height and block hash. Only a read shows that one is not abandoned.
    suspended_headers: BTreeMap<(u64, Hash), Header>,
    /// By height and block hash.
    reads: BTreeMap<(u64, Hash), Read>,
    /// Why an `invalid` verdict was discarded after its call had ended, until that is reported.
    blame_error: Option<Error>,
    /// The confirmed schedules that finality has removed from `entries`.
    pub final_turns: FinalTurns,
    /// The current instance has yet to be compared with `final_turns`.
    pub are_final_turns_due: bool,
    /// The time of the latest call whose finality an instance has confirmed.
    finality_called_at: Timestamp,
    pub withheld_turns: WithheldTurns,
}

impl Update {
    fn get_kind(&self) -> UpdateKind {
        match self {
            Self::Roster(_) => UpdateKind::Roster,
            Self::Schedule(_) => UpdateKind::Schedule,
            Self::Verdict { .. } => UpdateKind::Verdict,
            Self::Finalized(_) => UpdateKind::Finalized,
        }
    }
}

impl Entry {
    fn new(update: Update, reply: Option<oneshot::Sender<Result<()>>>) -> Self {
        Self {
            update,
            called_at: get_unix_time(),
            last_called_at: get_unix_time(),
            is_sent: false,
            is_confirmed: false,
            refusal: None,
            conflicts: None,
            reply,
        }
    }

    fn is_awaited(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }

    /// Removes what `later` repeats or corrects, and returns whether that is the whole update. A
    /// confirmed roster or schedule cannot be corrected within its version: the relay refuses that.
    fn remove_replaced_part(&mut self, later: &Update) -> bool {
        match (&mut self.update, later) {
            (Update::Roster(old), Update::Roster(new)) => {
                old == new || (!self.is_confirmed && old.version == new.version)
            }
            (Update::Schedule(old), Update::Schedule(new)) if old.version == new.version => {
                if !self.is_confirmed {
                    let is_conflict =
                        |old: &Turn, new: &VersionedTurn| old.producer != new.producer;
                    old.turns = subtract_turns(&old.turns, &sort_turns(new), is_conflict);
                }
                old == new || old.turns.is_empty()
            }
            (
                Update::Verdict { height, block_hash, body },
                Update::Verdict { height: new_height, block_hash: new_hash, body: new_body },
            ) => {
                let roots = body.witness_root.zip(new_body.witness_root);
                height == new_height
                    && block_hash == new_hash
                    && roots.is_none_or(|(old, new)| old == new)
            }
            (Update::Finalized(_), Update::Finalized(_)) => true,
            _ => false,
        }
    }

    fn get_refusal(&self) -> Option<Error> {
        self.refusal.clone().map(|(status, body)| Error::Api { status, body })
    }

    fn is_blame(&self, max_height: u64) -> bool {
        matches!(self.update, Update::Verdict { height, body, .. }
            if height <= max_height && body.result == Verdict::Invalid)
    }

    /// Returns true if the relay has not applied the update, and may still learn what it needs.
    fn is_deferred(&self) -> bool {
        match self.refusal {
            Some((503, _)) => true,
            Some((409, _)) => self.conflicts.is_none_or(|(first_at, count)| {
                first_at.elapsed() < BLAME_TIMEOUT || count < BLAME_ATTEMPT_COUNT_MIN
            }),
            _ => false,
        }
    }
}

impl ValidatorState {
    /// Remembers `update`. The receiver gets the relay's first answer to it.
    pub fn add_update(&mut self, update: Update) -> oneshot::Receiver<Result<()>> {
        let original = self.entries.values().find(|entry| entry.update == update);
        let called_at = original.map_or_else(get_unix_time, |entry| entry.called_at);
        // A call that still waits needs the relay's answer to its own update.
        self.entries.retain(|_, entry| entry.is_awaited() || !entry.remove_replaced_part(&update));
        let kind = update.get_kind();
        let count_max = if kind == UpdateKind::Roster { ROSTER_COUNT_MAX } else { BLOCK_COUNT_MAX };
        let excess = self.entries.range((kind, 0)..=(kind, u64::MAX)).nth_back(count_max - 1);
        if let Some((&id, _)) = excess {
            self.entries.remove(&id);
        }
        let (sender, receiver) = oneshot::channel();
        self.last_sequence += 1;
        let entry = Entry { called_at, ..Entry::new(update, Some(sender)) };
        self.entries.insert((kind, self.last_sequence), entry);
        receiver
    }

    pub fn add_headers(&mut self, headers: &[Header]) {
        let get_block = |header: &Header| (header.height, header.block_hash);
        let blocks: BTreeSet<_> = headers.iter().map(get_block).collect();
        let replaced = self.headers.extract_if(.., |_, (it, _)| blocks.contains(&get_block(it)));
        let replaced = BTreeMap::from_iter(replaced.map(|(_, it)| (get_block(&it.0), it)));
        for header in headers {
            self.suspended_headers.remove(&get_block(header));
            self.last_sequence += 1;
            let original = replaced.get(&get_block(header)).filter(|(it, _)| it == header);
            let called_at = original.map_or_else(get_unix_time, |(_, called_at)| *called_at);
            self.headers.insert(self.last_sequence, (*header, called_at));
        }
        while self.headers.len() > BLOCK_COUNT_MAX.max(headers.len()) {
            self.headers.pop_first();
        }
    }

    pub fn is_header_suspended(&self, height: u64, block_hash: Hash) -> bool {
        self.suspended_headers.contains_key(&(height, block_hash))
    }

    /// Returns true if the block's header names the producer of a withheld turn.
    pub fn has_withheld_producer(&self, height: u64, block_hash: Hash) -> bool {
        self.headers.values().any(|(header, _)| {
            (header.height, header.block_hash) == (height, block_hash)
                && self.withheld_turns.has_producer(header)
        })
    }

    /// Records that the validator has got `schedule_withheld`.
    pub fn mark_withheld_turns_reported(&mut self) {
        self.withheld_turns.mark_reported(self.last_sequence);
    }

    /// Queues the block's header again if a reset has suspended it, and then returns true.
    pub fn resume_header(&mut self, height: u64, block_hash: Hash) -> bool {
        let header = self.suspended_headers.remove(&(height, block_hash));
        header.inspect(|header| self.add_headers(&[*header])).is_some()
    }

    pub fn record_read(&mut self, height: u64, block_hash: Hash, witness_root: Hash) {
        let latest = Read { witness_root: Some(witness_root), has_verdict: false };
        match self.reads.get_mut(&(height, block_hash)).filter(|read| !read.has_verdict) {
            Some(read) => _ = read.witness_root.take_if(|root| *root != witness_root),
            None => _ = self.reads.insert((height, block_hash), latest),
        }
        if self.reads.len() > BLOCK_COUNT_MAX {
            self.reads.pop_first();
        }
    }

    /// Returns the root that a verdict on the block means. A later read starts anew.
    pub fn record_verdict(&mut self, height: u64, block_hash: Hash) -> Option<Hash> {
        let read = self.reads.get_mut(&(height, block_hash))?;
        read.has_verdict = true;
        read.witness_root
    }

    pub fn has_instance(&self, instance: &Option<String>) -> bool {
        self.instance == *instance
    }

    /// A new instance lacks everything, because its data directory may be empty.
    pub fn set_instance(&mut self, instance: Option<String>, status: &Status) {
        let start_time = status.started_at.max(status.last_reset.map_or(0, |reset| reset.id));
        let previous = self.instance_start.replace((status.identity, start_time));
        for &reset in status.earlier_resets.iter().chain(&status.last_reset) {
            if self.reset_ids.insert(reset.id) {
                let has_reset_previous = previous.is_some_and(|(identity, started_at)| {
                    identity == status.identity && reset.id > started_at
                });
                self.apply_reset(reset, has_reset_previous);
            }
        }
        (self.instance, self.sent_header_sequence) = (instance, 0);
        self.are_final_turns_due = !self.final_turns.is_empty();
        self.entries.values_mut().for_each(|it| (it.is_sent, it.conflicts) = (false, None));
    }

    /// Above the height of `reset`, withdraws what the validator has said before it: suspends the
    /// headers, discards the finality, and gives the turns version 0.
    ///
    /// If `has_reset_previous`, it has reset the previous instance, and so revoked all that was delivered.
    /// Any other turn may be of the new branch, because relays are reset one by one, and is withheld.
    fn apply_reset(&mut self, reset: FinalityReset, has_reset_previous: bool) {
        let (height, last_sequence) = (reset.height, self.confirmed_header_sequence);
        let suspended = self.headers.extract_if(.., |sequence, (header, called_at)| {
            header.height > height
                && (*called_at < reset.id || (has_reset_previous && *sequence <= last_sequence))
        });
        self.suspended_headers
            .extend(suspended.map(|(_, (it, _))| ((it.height, it.block_hash), it)));
        while self.suspended_headers.len() > BLOCK_COUNT_MAX {
            self.suspended_headers.pop_last();
        }
        if has_reset_previous || self.finality_called_at < reset.id {
            self.final_turns.remove_from(height.saturating_add(1));
        }
        let mut revoked = Vec::new();
        self.entries.retain(|id, entry| {
            let is_revoked = has_reset_previous && (entry.is_confirmed || entry.is_sent);
            // A call that still waits needs the relay's answer to its own update.
            let is_awaited = entry.is_awaited();
            // A schedule that is repeated after the reset of the session's own relay is meant for it.
            let called_at = match entry.update {
                Update::Schedule(_) if has_reset_previous => entry.last_called_at,
                _ => entry.called_at,
            };
            let is_earlier = called_at < reset.id && !is_awaited;
            match &mut entry.update {
                Update::Schedule(schedule) if *id == RESET_SCHEDULE_ID => {
                    revoked.push(split_schedule(schedule, 0));
                    false
                }
                Update::Schedule(schedule) if is_revoked || is_earlier => {
                    let Some(first_height) = height.checked_add(1) else { return true };
                    let upper = split_schedule(schedule, first_height);
                    if !is_revoked {
                        self.withheld_turns.add_schedule(&upper);
                    }
                    revoked.push(upper);
                    !schedule.turns.is_empty()
                }
                Update::Finalized(finalized_height) if *finalized_height > height => {
                    is_awaited || !(is_revoked || is_earlier)
                }
                _ => true,
            }
        });
        let schedule = ScheduleUpdate { version: 0, turns: merge_schedules(revoked) };
        if !schedule.turns.is_empty() {
            let entry =
                Entry { is_confirmed: true, ..Entry::new(Update::Schedule(schedule), None) };
            self.entries.insert(RESET_SCHEDULE_ID, entry);
        }
    }

    /// Returns the next headers to send, and the sequence number of the last one.
    pub fn get_header_batch(&self) -> Option<(Vec<Header>, u64)> {
        let unsent = self.headers.range(self.sent_header_sequence + 1..);
        let (sequences, headers): (Vec<u64>, Vec<Header>) =
            unsent.take(HEADER_BATCH_COUNT_MAX).map(|(sequence, (it, _))| (sequence, it)).unzip();
        Some((headers, *sequences.last()?))
    }

    pub fn mark_headers_sent(&mut self, sequence: u64) {
        self.sent_header_sequence = sequence;
        self.confirmed_header_sequence = self.confirmed_header_sequence.max(sequence);
    }

    pub fn list_unsent_ids(&self, kinds: &[UpdateKind]) -> Vec<UpdateId> {
        let unsent = self.entries.iter().filter(|(_, entry)| !entry.is_sent);
        unsent.map(|(id, _)| *id).filter(|(kind, _)| kinds.contains(kind)).collect()
    }

    /// Returns the update and whether it was ever confirmed, unless it has been replaced.
    pub fn get_update(&self, id: UpdateId) -> Option<(Update, bool)> {
        self.entries.get(&id).map(|entry| (entry.update.clone(), entry.is_confirmed))
    }

    pub fn remove_update(&mut self, id: UpdateId) {
        self.entries.remove(&id);
    }

    /// Makes the next delivery ask whether the relay has written the updates that got a 507.
    pub fn mark_refused_unsent(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_sent &= entry.refusal.is_none());
    }

    /// Returns why an update is still undelivered, if the relay has refused one retryably.
    pub fn find_refusal(&self) -> Option<Error> {
        self.entries.values().find_map(Entry::get_refusal)
    }

    /// Returns why the relay, which is catching up or lacks the commitment, has not taken an `invalid`
    /// verdict at or below `finalized_height`. After that finality, it might never learn whom to blame.
    pub fn find_refused_blame(&self, finalized_height: u64) -> Option<Error> {
        let mut blames = self.entries.values().filter(|entry| entry.is_blame(finalized_height));
        blames.find(|entry| entry.is_deferred())?.get_refusal()
    }

    /// Returns why an `invalid` verdict was discarded since the last call, if one was.
    pub fn take_blame_error(&mut self) -> Option<Error> {
        self.blame_error.take()
    }

    /// Records the current instance's answer to an update.
    pub fn record_answer(&mut self, id: UpdateId, answer: Result<()>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let reply = entry.reply.take();
        let is_new_blame = entry.is_blame(u64::MAX) && !entry.is_confirmed;
        entry.refusal = None;
        match &answer {
            Ok(()) => {
                let is_new = !entry.is_confirmed;
                (entry.is_sent, entry.is_confirmed) = (true, true);
                match &entry.update {
                    // An earlier verdict that was refused must not be delivered after this one.
                    verdict @ Update::Verdict { .. } => {
                        let verdict = verdict.clone();
                        self.entries
                            .retain(|it, entry| *it > id || !entry.remove_replaced_part(&verdict));
                    }
                    &Update::Finalized(height) => {
                        self.finality_called_at = entry.called_at;
                        self.prune_finalized(height, id.1);
                    }
                    Update::Schedule(schedule) => {
                        let turns = sort_turns(schedule);
                        if is_new {
                            self.withheld_turns.record_schedule(&turns, id.1);
                        }
                        self.prune_schedules(&turns, id);
                    }
                    Update::Roster(_) => {}
                }
            }
            Err(Error::Api { status, body }) if body.retryable => {
                // After a 507 the relay has applied it, and retries the write for as long as it runs.
                entry.is_sent = *status == 507;
                entry.refusal = Some((*status, body.clone()));
                if *status == 409 {
                    let (_, count) = entry.conflicts.get_or_insert((Instant::now(), 0));
                    *count = count.saturating_add(1);
                }
            }
            Err(_) => self.remove_update(id),
        }
        // The call may have ended.
        let unreported = match reply {
            Some(reply) => reply.send(answer).err(),
            None => Some(answer),
        };
        if let Some(Err(error)) = unreported
            && is_new_blame
            && !error.is_retryable()
        {
            self.blame_error = Some(error);
        }
    }

    /// Discards what `confirmed_turns` repeat or override in the schedules before `confirmed_id`.
    fn prune_schedules(&mut self, confirmed_turns: &[VersionedTurn], confirmed_id: UpdateId) {
        self.entries.retain(|id, entry| match &mut entry.update {
            Update::Schedule(schedule) if *id < confirmed_id => {
                schedule.turns = list_uncovered_turns(schedule, confirmed_turns);
                !schedule.turns.is_empty()
            }
            _ => true,
        });
    }

    /// Marks the schedules that `stored_turns` make unnecessary to resend.
    pub fn mark_schedules_stored(&mut self, stored_turns: &[VersionedTurn]) {
        for entry in self.entries.values_mut().filter(|entry| entry.is_confirmed) {
            if let Update::Schedule(schedule) = &entry.update {
                entry.is_sent |= list_uncovered_turns(schedule, stored_turns).is_empty();
            }
        }
    }

    /// Discards what ends at or below `finalized_height`, and was said before `last_sequence`.
    fn prune_finalized(&mut self, finalized_height: u64, last_sequence: u64) {
        let is_needed = |sequence, height| sequence > last_sequence || height > finalized_height;
        self.suspended_headers.retain(|(height, _), _| *height > finalized_height);
        self.headers.retain(|sequence, (header, _)| is_needed(*sequence, header.height));
        self.withheld_turns.prune_finalized(finalized_height);
        let get_effective_version = |entry: &Entry| match &entry.update {
            Update::Roster(roster)
                if entry.is_confirmed && roster.effective_height <= finalized_height =>
            {
                Some(roster.version)
            }
            _ => None,
        };
        for (&(_, sequence), entry) in &self.entries {
            if let Some((status @ 409, body)) = &entry.refusal
                && sequence <= last_sequence
                && entry.is_blame(finalized_height)
                && !entry.is_confirmed
            {
                let body = ErrorBody { retryable: false, ..body.clone() };
                self.blame_error = Some(Error::Api { status: *status, body });
            }
        }
        let active_version = self.entries.values().filter_map(get_effective_version).max();
        self.entries.retain(|&(_, sequence), entry| match &entry.update {
            Update::Schedule(schedule) => {
                let is_open = schedule.turns.iter().any(|it| is_needed(sequence, it.last_height));
                if !is_open && entry.is_confirmed {
                    self.final_turns.add_schedule(schedule);
                    self.are_final_turns_due |= !entry.is_sent;
                }
                is_open
            }
            Update::Verdict { height, .. } => is_needed(sequence, *height),
            Update::Roster(roster) => {
                sequence > last_sequence || Some(roster.version) >= active_version
            }
            Update::Finalized(_) => true,
        });
    }
}

/// Returns the Unix time in microseconds, or 0 if the clock is before 1970.
fn get_unix_time() -> Timestamp {
    UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_each_height_of_overlapping_confirmed_schedules_once() {
        let mut state = ValidatorState::default();
        for (version, first_height, last_height) in
            [(1, 0, 99), (1, 10, 109), (3, 50, 59), (2, 40, 69)]
        {
            let turns = vec![Turn { first_height, last_height, producer: PublicKey([1; 32]) }];
            state.add_update(Update::Schedule(ScheduleUpdate { version, turns }));
            state.record_answer((UpdateKind::Schedule, state.last_sequence), Ok(()));
        }
        let mut ranges = Vec::new();
        for entry in state.entries.values() {
            let Update::Schedule(ScheduleUpdate { version, turns }) = &entry.update else {
                continue;
            };
            ranges.extend(turns.iter().map(|turn| (*version, turn.first_height, turn.last_height)));
        }
        assert_eq!(ranges, [(1, 0, 9), (1, 10, 39), (1, 70, 109), (3, 50, 59), (2, 40, 69)]);
    }
}
