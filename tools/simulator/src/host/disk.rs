//! The data directory, and the relay's writes to it. A write takes effect when its fsync completes.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use witness_adversary::TamperScheme;
use witness_commitment::{CHUNK_LEN, Commitment, CommitmentId};
use witness_protocol::{Event, Record, StoreRecord, StoredState};
use witness_scenario::{Effect, Fault};

use super::{Context, Host, RelayEvent};
use crate::calibration::{
    DISK_READ_CPU_PER_BYTE, DISK_READ_TIME_PER_BYTE, DISK_WRITE_CPU_PER_BYTE,
    DISK_WRITE_TIME_PER_BYTE, FSYNC_LATENCY, PERSIST_RETRY_INTERVAL, STORE_DAMAGE_PROBABILITY,
};
use crate::cpu::{Thread, compute_byte_cost};
use crate::setup::Setup;
use crate::symbolic::{Chunk, SymbolicChunks};
use crate::time::Nanos;

#[derive(Clone)]
pub struct Body {
    pub commitment: Commitment,
    pub damaged_index: Option<u32>,
    /// Orders the bodies by the time of storing.
    sequence: u64,
}

#[derive(Clone, Default)]
struct Contents {
    records: StoredState,
    bodies: BTreeMap<CommitmentId, Body>,
    /// The bytes of all bodies that were ever written, so at least those of `bodies`.
    written_bytes: u64,
}

#[derive(Clone)]
enum Change {
    WriteRecord(Box<Record>),
    WriteBody(Commitment),
    DeleteBody(CommitmentId),
    Replace(Box<Contents>),
}

impl Contents {
    fn apply_change(&mut self, change: Change) {
        match change {
            Change::WriteRecord(record) => self.records.apply_record(*record),
            Change::WriteBody(commitment) => {
                self.written_bytes += commitment.witness_len;
                let body = Body { commitment, damaged_index: None, sequence: self.written_bytes };
                self.bodies.insert(commitment.compute_id(), body);
            }
            Change::DeleteBody(id) => drop(self.bodies.remove(&id)),
            Change::Replace(contents) => *self = *contents,
        }
    }
}

pub struct Disk {
    contents: Contents,
    /// Every change with its time. Kept only if the scenario has a `crash_rollback`.
    change_log: Option<Vec<(Nanos, Change)>>,
    pub is_full: bool,
    /// When the bodies and chunks that are being written or read will be done.
    idle_at: Nanos,
}

/// The records that a process has not yet written. Each fsync commits all that were waiting.
#[derive(Default)]
pub struct WriteQueue {
    records: VecDeque<Record>,
    in_progress_count: usize,
}

impl Disk {
    pub fn new(setup: &Setup) -> Self {
        let has_rollback = (setup.plan.disruptions.iter())
            .any(|it| matches!(it.effect, Effect::Fault(Fault::CrashRollback { .. })));
        let change_log = has_rollback.then(Vec::new);
        Self { contents: Contents::default(), change_log, is_full: false, idle_at: 0 }
    }

    pub fn load_state(&self) -> StoredState {
        let bodies = self.contents.bodies.keys().copied().collect();
        StoredState { bodies, ..self.contents.records.clone() }
    }

    pub fn get_body(&self, id: &CommitmentId) -> Option<&Body> {
        self.contents.bodies.get(id)
    }

    pub fn read_chunk(&self, id: &CommitmentId, index: u32) -> Option<Chunk> {
        let body = self.get_body(id)?;
        let chunk = Chunk::from_commitment(&body.commitment, index)?;
        Some(if body.damaged_index == Some(index) {
            SymbolicChunks::corrupt_chunk(chunk)
        } else {
            chunk
        })
    }

    pub fn delete_body(&mut self, now: Nanos, id: CommitmentId) {
        self.apply_change(now, Change::DeleteBody(id));
    }

    pub fn wipe_contents(&mut self, now: Nanos) {
        self.apply_change(now, Change::Replace(Box::default()));
    }

    /// Damages one chunk of every body, and sometimes the commitment store.
    pub fn corrupt_contents(&mut self, now: Nanos, rng: &mut impl Rng) {
        let mut contents = self.contents.clone();
        for body in contents.bodies.values_mut() {
            body.damaged_index = Some(rng.random_range(0..body.commitment.get_chunk_count()));
        }
        if rng.random_bool(STORE_DAMAGE_PROBABILITY) {
            contents.records = StoredState::default();
        }
        self.apply_change(now, Change::Replace(Box::new(contents)));
    }

    /// Restores the contents that the disk had at `time`.
    pub fn roll_back(&mut self, now: Nanos, time: Nanos) {
        let mut contents = Contents::default();
        for (_, change) in self.change_log.iter().flatten().take_while(|entry| entry.0 <= time) {
            contents.apply_change(change.clone());
        }
        self.apply_change(now, Change::Replace(Box::new(contents)));
    }

    /// Queues a transfer of `len` bytes. Returns when it completes.
    pub fn reserve_transfer(&mut self, now: Nanos, len: u64, nanos_per_byte: f64) -> Nanos {
        self.idle_at = self.idle_at.max(now) + compute_byte_cost(len, nanos_per_byte);
        self.idle_at
    }

    /// Returns the oldest bodies that must go so that the rest fit into `capacity_bytes`. A body
    /// that `is_protected` stays.
    fn list_evictions(
        &self,
        capacity_bytes: u64,
        is_protected: impl Fn(&Commitment) -> bool,
    ) -> Vec<CommitmentId> {
        if self.contents.written_bytes <= capacity_bytes {
            return Vec::new();
        }
        let mut total_len = 0;
        let is_evicted = |(_, body): &(&CommitmentId, &Body)| {
            total_len += body.commitment.witness_len;
            total_len > capacity_bytes && !is_protected(&body.commitment)
        };
        let mut bodies: Vec<_> = self.contents.bodies.iter().collect();
        bodies.sort_by_key(|(_, body)| body.sequence);
        bodies.into_iter().rev().filter(is_evicted).map(|(id, _)| *id).collect()
    }

    fn apply_change(&mut self, now: Nanos, change: Change) {
        if let Some(change_log) = &mut self.change_log {
            change_log.push((now, change.clone()));
        }
        self.contents.apply_change(change);
    }
}

impl Host {
    pub(super) fn persist_record(&mut self, record: Record, context: &mut Context) {
        let Some(relay) = &mut self.relay else { return };
        let is_deferred = record.is_deferred();
        relay.writes.records.push_back(record);
        if relay.writes.in_progress_count == 0 && !is_deferred {
            self.start_record_write(FSYNC_LATENCY, context);
        }
    }

    pub(super) fn finish_record_write(&mut self, context: &mut Context) {
        let (now, Some(relay)) = (context.now, &mut self.relay) else { return };
        if self.disk.is_full {
            return self.start_record_write(PERSIST_RETRY_INTERVAL, context);
        }
        let written: Vec<_> =
            relay.writes.records.drain(..relay.writes.in_progress_count).collect();
        for record in written {
            if let Record::Store(StoreRecord::Commitment(announcement)) = &record {
                self.recorder.add_commitment(announcement.commitment);
                let id = announcement.commitment.compute_id();
                relay.handle_event(now, Event::CommitmentPersisted(id));
            }
            self.disk.apply_change(now, Change::WriteRecord(Box::new(record)));
        }
        self.start_record_write(FSYNC_LATENCY, context);
    }

    pub(super) fn write_body(&mut self, commitment: Commitment, context: &mut Context) {
        let len = commitment.witness_len;
        let cost = compute_byte_cost(len, DISK_WRITE_CPU_PER_BYTE);
        self.stack.cpu.queue_task(context.now, Thread::Background, cost);
        let time = self.disk.reserve_transfer(context.now, len, DISK_WRITE_TIME_PER_BYTE);
        let event = RelayEvent::BodyWritten(Box::new(commitment));
        self.schedule_relay_event(time + FSYNC_LATENCY, event, context);
    }

    pub(super) fn finish_body_write(&mut self, commitment: Commitment, context: &mut Context) {
        let (now, Some(relay)) = (context.now, &mut self.relay) else { return };
        if self.disk.is_full {
            relay.handle_event(now, Event::BodyLost(commitment.compute_id()));
        } else {
            self.disk.apply_change(now, Change::WriteBody(commitment));
            relay.handle_event(now, Event::BodyStored(commitment.compute_id()));
            // A producer's own witnesses are stored whatever the size of the cache.
            let own_key = self.setup.keys.producers[context.node];
            let is_own = |commitment: &Commitment| commitment.producer == own_key;
            for id in
                self.disk.list_evictions(self.setup.get_disk_cache_bytes(context.node), is_own)
            {
                self.disk.delete_body(now, id);
                relay.handle_event(now, Event::BodyLost(id));
            }
        }
        self.finish_publish(&commitment, context);
    }

    pub(super) fn load_chunk(&mut self, id: CommitmentId, index: u32, context: &mut Context) {
        let cost = compute_byte_cost(CHUNK_LEN as u64, DISK_READ_CPU_PER_BYTE);
        self.stack.cpu.queue_task(context.now, Thread::Background, cost);
        let time =
            self.disk.reserve_transfer(context.now, CHUNK_LEN as u64, DISK_READ_TIME_PER_BYTE);
        self.schedule_relay_event(time, RelayEvent::ChunkLoaded { id, index }, context);
    }

    fn start_record_write(&mut self, duration: Nanos, context: &mut Context) {
        let Some(relay) = &mut self.relay else { return };
        // Deferred records wait for another one, without the daemon's timeout.
        let is_due = relay.writes.records.iter().any(|record| !record.is_deferred());
        relay.writes.in_progress_count = if is_due { relay.writes.records.len() } else { 0 };
        if relay.writes.in_progress_count > 0 {
            self.schedule_relay_event(context.now + duration, RelayEvent::RecordsWritten, context);
        }
    }
}
