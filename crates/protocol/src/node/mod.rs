//! Signatures of the node; the implementation follows.
#![allow(unused_variables)]
use crate::*;
use std::sync::Arc;
use witness_commitment::{Hash, PublicKey, VerifiedAnnouncement};

pub struct Node<S: ChunkScheme>(std::marker::PhantomData<S>);

impl<S: ChunkScheme> Node<S> {
    /// `config.roster` must have passed `Roster::validate`.
    pub fn new(now: Timestamp, config: NodeConfig, stored: StoredState) -> Self {
        todo!()
    }
    /// Emits `Record::Schedule` if anything changed.
    pub fn update_schedule(
        &mut self,
        now: Timestamp,
        update: &ScheduleUpdate,
    ) -> Result<(), ScheduleError> {
        todo!()
    }
    /// A lower version is ignored. Emits `Record::Roster` if anything changed.
    pub fn update_roster(
        &mut self,
        now: Timestamp,
        roster: Arc<Roster>,
    ) -> Result<(), RosterError> {
        todo!()
    }
    pub fn add_header(&mut self, now: Timestamp, header: Header) {
        todo!()
    }
    /// A lower height is ignored. Emits `Record::Finalized` if anything changed.
    pub fn set_finalized_height(&mut self, now: Timestamp, height: u64) {
        todo!()
    }
    /// A client is reading `block`: fetches the body again if it was evicted. Call at the start of each read, and every few seconds while waiting.
    pub fn demand_witness(&mut self, now: Timestamp, block: BlockId) {
        todo!()
    }
    pub fn pin_root(
        &mut self,
        now: Timestamp,
        block: BlockId,
        witness_root: Hash,
    ) -> Result<(), PinError> {
        todo!()
    }
    pub fn submit_verdict(
        &mut self,
        now: Timestamp,
        block: BlockId,
        verdict: Verdict,
    ) -> Result<(), VerdictError> {
        todo!()
    }
    /// Call before the upload and again before signing.
    pub fn check_publish(&self, block: BlockId) -> Result<PublishTarget, PublishError> {
        todo!()
    }
    pub fn get_state(&self, block: BlockId) -> WitnessState {
        todo!()
    }
    /// The accepted (durable) commitment of the scheduled producer.
    pub fn get_commitment(&self, block: BlockId) -> Option<VerifiedAnnouncement> {
        todo!()
    }
    /// Applies every delivery rule (ready, accepted, header matches). Works while downloading.
    pub fn read_chunks(
        &self,
        block: BlockId,
        first_index: u32,
        count_max: usize,
    ) -> ReadResult<S::Verified> {
        todo!()
    }
    pub fn get_schedule(&self) -> &Schedule {
        todo!()
    }
    /// The roster with the highest version.
    pub fn get_roster(&self) -> Option<&Arc<Roster>> {
        todo!()
    }
    pub fn get_max_witness_len(&self) -> u64 {
        todo!()
    }
    pub fn get_config(&self) -> &NodeConfig {
        todo!()
    }
    pub fn get_status(&self) -> NodeStatus {
        todo!()
    }
    pub fn get_counters(&self) -> Counters {
        todo!()
    }
    /// In a known roster, `peers` or `private_peers`, and not banned.
    pub fn is_admitted(&self, now: Timestamp, identity: &PublicKey) -> bool {
        todo!()
    }
    /// Connected, dialed and penalized peers.
    pub fn list_peers(&self, now: Timestamp) -> Vec<PeerInfo> {
        todo!()
    }
    pub fn list_evidence(&self, after_id: u64, count_max: usize) -> Vec<Evidence> {
        todo!()
    }
    pub fn list_timelines(&self, height: u64) -> Vec<Timeline> {
        todo!()
    }
}

impl<S: ChunkScheme> Engine<S> for Node<S> {
    fn handle_event(&mut self, now: Timestamp, event: Event<S>) {
        todo!()
    }
    fn poll_action(&mut self, now: Timestamp) -> Option<Action<S>> {
        todo!()
    }
    fn poll_timeout(&self) -> Timestamp {
        todo!()
    }
    fn get_node(&self) -> &Node<S> {
        self
    }
    fn get_node_mut(&mut self) -> &mut Node<S> {
        self
    }
}
