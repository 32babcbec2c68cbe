//! The rules that join the components. Each submodule holds the calls of one kind of caller.

mod admission;
mod confirmation;
mod exchange;
mod header_roots;
mod headers;
mod history;
mod lookup;
mod missed_heights;
mod query;
mod retention;
mod survey;
mod validator;
mod verdicts;
mod verification;
mod view;

use std::collections::{BTreeSet, VecDeque};

use witness_commitment::{ChainId, CommitmentId, PublicKey};
use witness_primitives::{PeerMap, Timestamp, TokenBucket};

use crate::chain::Chain;
use crate::evidence_log::EvidenceLog;
use crate::final_turns::FinalTurns;
use crate::height_set::HeightSet;
use crate::lazy_announcement::LazyAnnouncement;
use crate::limits::{
    START_VERIFICATIONS_MAX, VERIFICATION_BURST_COMMITMENTS, VERIFICATION_COMMITMENTS_PER_S,
};
use crate::lookups::Lookups;
use crate::quota::Quota;
use crate::survey::Survey;
use crate::sync::{CatchUp, DiskState, Queries, Recovery, SyncClient, SyncServer};
use crate::table::{Acceptance, Table};
use crate::tombstones::Tombstones;
use crate::unscheduled::Unscheduled;
use crate::*;

/// The commitments of one node.
///
/// After `new`, call `set_known_peers`, and `set_body_held` for each stored body. Call
/// `handle_timeout` about every 50 ms. After any `&mut self` call, call `poll_output` until it
/// returns `None`. `now` must not decrease.
#[derive(Debug)]
pub struct CommitmentStore {
    chain_id: ChainId,
    witness_limits: WitnessLimits,
    is_sentry: bool,
    chain: Chain,
    table: Table,
    verification_budget:
        TokenBucket<VERIFICATION_BURST_COMMITMENTS, VERIFICATION_COMMITMENTS_PER_S>,
    /// The [`Restored::candidates`] whose heights catch-up has not confirmed.
    candidates: Vec<witness_commitment::VerifiedAnnouncement>,
    quota: Quota,
    unscheduled: Unscheduled,
    retention: retention::Retention,
    observers: PeerMap<PublicKey>,
    catch_up: CatchUp,
    /// [`StoreRecord::CaughtUp`] or [`StoreRecord::CaughtUpFromEmpty`] was written.
    has_caught_up: bool,
    /// This process has started with [`StoreRecord::DataLost`].
    has_lost_data: bool,
    /// Finality has risen since the start and before readiness, so catch-up may have omitted heights.
    is_comparison_due: bool,
    /// The last [`StoreRecord::UnrecoveredHeights`].
    unrecovered_heights: HeightSet,
    client: SyncClient,
    server: SyncServer,
    queries: Queries,
    lookups: Lookups,
    survey: Survey,
    missed_heights: missed_heights::MissedHeights,
    tombstones: Tombstones,
    evidence: EvidenceLog,
    outputs: VecDeque<Output>,
}

impl CommitmentStore {
    /// Emits no output for the restored commitments. One with an invalid signature admits only its original.
    pub fn new(now: Timestamp, config: StoreConfig, mut restored: Restored) -> Self {
        let records = restored.remove_outdated_selections();
        let StoreConfig { chain_id, witness_limits, private_peers, commitment_count_max } = config;
        let (mut table, mut quota) = (Table::default(), Quota::default());
        let mut tombstones = Tombstones::new(restored.tombstones, commitment_count_max);
        let deferred_count = restored.commitments.len().saturating_sub(START_VERIFICATIONS_MAX);
        for (index, announcement) in restored.commitments.into_values().enumerate() {
            let key = CommitmentKey::from(&announcement.commitment);
            let mut announcement = LazyAnnouncement::Unverified(announcement);
            if index >= deferred_count && announcement.verify_once(&chain_id).is_none() {
                tombstones.add_damaged(*announcement);
            } else if table.get_choice(&key).is_none() {
                quota.observe_key(&key);
                table.insert_choice(announcement, Acceptance::Accepted);
            }
        }
        for (key, proof) in restored.equivocations {
            if verify_equivocation(&proof, &chain_id).is_ok() {
                table.insert_proof(proof, restored.late_equivocation_keys.contains(&key));
            }
        }
        let mut queries = Queries::default();
        for (key, pin) in restored.pins {
            if table.get_entry(&key).is_some() {
                table.set_pin(key, pin);
                queries.add_block(now, key.get_block());
            }
        }
        for (producer, height) in restored.expired_heights {
            quota.expire_heights(producer, height);
        }
        let unrecovered_heights = HeightSet::from_iter(restored.unrecovered_heights);
        // Store format 1 has entries, and neither record.
        let has_history =
            restored.has_caught_up || (table.count_entries() > 0 && unrecovered_heights.is_empty());
        let disk_state = match (restored.has_lost_data, has_history) {
            (true, _) => DiskState::Lost,
            (false, true) if restored.was_empty => DiskState::IntactSinceEmpty,
            (false, true) => DiskState::Intact,
            (false, false) => DiskState::Empty,
        };
        let recovery =
            Recovery::new(disk_state, unrecovered_heights.clone(), restored.finalized_height);
        let recovery =
            Recovery { progress: restored.recovery_progress.unwrap_or_default(), ..recovery };
        let catch_up = CatchUp::new(now, &private_peers, &restored.schedule, recovery);
        Self {
            chain: Chain::new(
                ChainView {
                    epoch: restored.epoch,
                    turns: restored.schedule,
                    finalized_height: restored.finalized_height,
                    roster_version: restored.roster_version,
                },
                2 * commitment_count_max,
            )
            .with_restored(restored.headers, FinalTurns::from_records(restored.final_turns)),
            table,
            verification_budget: TokenBucket::default(),
            candidates: restored
                .candidates
                .iter()
                .filter_map(|it| it.verify(&chain_id).ok())
                .collect(),
            quota,
            unscheduled: Unscheduled::new(restored.unscheduled_heights),
            is_sentry: !private_peers.is_empty(),
            retention: retention::Retention::new(commitment_count_max, restored.untracked_height),
            observers: PeerMap::new(),
            catch_up,
            has_caught_up: restored.has_caught_up,
            has_lost_data: restored.has_lost_data,
            is_comparison_due: false,
            unrecovered_heights,
            client: SyncClient::default(),
            server: SyncServer::default(),
            queries,
            lookups: Lookups::default(),
            survey: Survey::new(HeightSet::from_iter(restored.surveyed_heights)),
            missed_heights: missed_heights::MissedHeights::new(restored.missed_heights),
            tombstones,
            evidence: EvidenceLog::new(
                chain_id.clone(),
                restored.evidence,
                restored.last_evidence_id,
            ),
            outputs: records.into_iter().map(Output::Persist).collect(),
            chain_id,
            witness_limits,
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Sets the peers that this node stays connected to if all are up: its configured peers and its
    /// neighbors in the roster. Only they and `private_peers` count toward the quorums of catch-up.
    pub fn set_known_peers(&mut self, now: Timestamp, identities: &BTreeSet<PublicKey>) {
        self.catch_up.set_known_peers(identities);
        self.survey.set_voters(identities);
        self.confirm_heights(now);
    }

    /// If true, a majority of peers that are catching up themselves is no quorum.
    pub fn set_needs_ready_peer(&mut self, needs_ready_peer: bool) {
        self.catch_up.set_needs_ready_peer(needs_ready_peer);
    }

    /// Replaces the limits. If one is raised, the commitments that it refused are requested again.
    pub fn set_witness_limits(&mut self, now: Timestamp, limits: WitnessLimits) {
        let is_raised = limits.exceeds_at_any_height(&self.witness_limits);
        let previous = std::mem::replace(&mut self.witness_limits, limits);
        if is_raised {
            // Catch-up drops nothing else for its length, and peers can raise a limit at any rate.
            let heights = self.release_oversize_choices(&previous);
            self.catch_up.start_round(&heights);
            self.client.queue_throttled_repair(now, self.chain.get_open_heights());
            self.confirm_heights(now);
            self.send_requests(now);
        }
    }

    /// The [`StoreRecord::Commitment`] with this ID is on disk.
    pub fn handle_persisted(&mut self, id: CommitmentId) {
        let Some(key) = self.table.find_key(&id) else { return };
        let choice = self.table.get_choice_mut(&key);
        let Some(choice) = choice.filter(|it| it.acceptance == Acceptance::Reserved) else {
            return;
        };
        choice.acceptance = Acceptance::Accepted;
        self.outputs.extend(self.get_servable(&id).map(Output::Accepted));
        self.outputs.push_back(Output::BlockChanged(key.get_block()));
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.chain.handle_timeout(now);
        self.catch_up.handle_timeout(now);
        self.verify_restored_choices(now);
        self.confirm_heights(now);
        self.make_room(now);
        let (chain, table) = (&self.chain, &self.table);
        let due = self.queries.take_due(now, chain.get_header_height(), |block| {
            let key = chain.get_scheduled_key(block).filter(|_| !chain.is_finalized(block.height));
            key.is_some_and(|key| match table.get_entry(&key) {
                Some(entry) => entry.get_pin().is_some(),
                None => chain.has_header(&key),
            })
        });
        due.heights.into_iter().for_each(|heights| self.client.queue_repair(heights));
        self.outputs.extend(due.is_overdue.then_some(Output::CommitmentOverdue));
        self.outputs.extend(self.unscheduled.take_record(now).map(Output::Persist));
        self.forward_deferred_proofs(now);
        self.advance_lookups(now);
        self.prune_recalled(now);
        self.client.remove_full_budgets(now);
        self.server.remove_full_budgets(now);
        self.send_requests(now);
        self.advance_survey_of_all_peers(now);
        self.send_replies(now);
    }

    /// Stores evidence. It has no other effect.
    pub fn record_evidence(&mut self, offender: PublicKey, offense: Offense) {
        self.evidence.add_item(offender, offense, &mut self.outputs);
    }

    fn persist_record(&mut self, record: StoreRecord) {
        // Entries without a record of the unrecovered heights would look like store format 1.
        if matches!(record, StoreRecord::Commitment(_)) && !self.catch_up.is_ready() {
            self.persist_unrecovered_heights();
        }
        self.outputs.push_back(Output::Persist(record));
    }
}
