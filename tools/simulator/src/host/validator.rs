//! The mock validator: it gives its relay the chain view, rosters, headers and verdicts.
//!
//! The validator outlives its relay. It keeps its calls in a log, which it submits when the relay is
//! running. A new process, and a new epoch, get the rosters, the whole view and the unfinalized headers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use witness_checker::{Client, Event as HistoryEvent};
use witness_commitment::Hash;
use witness_protocol::{ChainView, PostedHeader, Verdict};
use witness_scenario::{Block, ProducerFault, REREAD_BLOCK_COUNT, ReaderRequest};

use super::publisher::Publish;
use super::{Context, Host, HostEvent};
use crate::time::{MILLISECOND, SECOND};

/// How often a waiting client renews its demand and the recorder samples the relay.
const TICK_INTERVAL: u64 = SECOND;

pub enum ValidatorEvent {
    /// The planned time of an input, which a delay fault may postpone.
    InputPlanned(Input),
    InputArrived(Input),
    /// This block begins the next epoch.
    RolledBack(usize),
    PublishStarted(usize),
    ExecutionFinished(usize),
    ReaderRequest(usize),
    Tick,
}

/// Blocks are identified by their sequence, and schedule updates and rosters by their index.
#[derive(Clone, Copy)]
pub enum Input {
    /// All of [`Validator::view`].
    View,
    Schedule(usize),
    Roster(usize),
    Header(usize),
    Verdict(usize),
    Finality(u64),
}

#[derive(Default)]
pub struct Validator {
    inputs: Vec<Input>,
    /// How many of `inputs` the current relay process has received.
    submitted_count: usize,
    /// The inputs that some process has taken in this epoch, or that began the epoch.
    view: ChainView,
    /// The root of each block that has been read.
    roots: BTreeMap<usize, Hash>,
    /// The blocks whose header has arrived and whose witness has not been read.
    pub unread_blocks: BTreeSet<usize>,
    /// The last blocks that the validator has read.
    recent_blocks: VecDeque<usize>,
    /// How many blocks, from the first, the validator no longer needs.
    finished_count: usize,
    /// The later blocks that have been executed.
    executed_blocks: BTreeSet<usize>,
    finalized_height: u64,
    pub publishes: Vec<Publish>,
}

impl Validator {
    pub fn get_finalized_height(&self) -> u64 {
        self.finalized_height
    }
}

impl From<ValidatorEvent> for HostEvent {
    fn from(event: ValidatorEvent) -> Self {
        Self::Validator(event)
    }
}

impl Host {
    pub(super) fn schedule_chain_inputs(&mut self, context: &mut Context) {
        let (setup, node) = (&self.setup, context.node);
        for (index, update) in setup.plan.schedule_updates.iter().enumerate() {
            let input = Input::Schedule(index);
            match index {
                0 => self.validator.inputs.push(input),
                _ => context.schedule_event(
                    setup.to_virtual_time(update.at_ms),
                    ValidatorEvent::InputPlanned(input),
                ),
            }
        }
        for (index, at_ms) in setup.plan.list_roster_updates(node) {
            let event = ValidatorEvent::InputArrived(Input::Roster(index));
            context.schedule_event(setup.to_virtual_time(at_ms), event);
        }
        for (block, at_ms) in setup.plan.list_rollbacks() {
            let event = ValidatorEvent::RolledBack(block.sequence);
            context.schedule_event(setup.to_virtual_time(at_ms), event);
        }
        for block in &setup.plan.blocks {
            let header_at = setup.to_virtual_time(setup.plan.get_header_ms(node, block, &[]));
            if setup.plan.has_header(node, block) {
                let event = ValidatorEvent::InputPlanned(Input::Header(block.sequence));
                context.schedule_event(header_at, event);
            }
            if block.producer == node && block.is_published() {
                let event = ValidatorEvent::PublishStarted(block.sequence);
                context.schedule_event(setup.to_virtual_time(block.publish_ms), event);
            }
        }
        context.schedule_event(TICK_INTERVAL, ValidatorEvent::Tick);
    }

    pub fn schedule_reader_requests(&self, requests: &[ReaderRequest], context: &mut Context) {
        for request in requests {
            let event = ValidatorEvent::ReaderRequest(request.block_sequence);
            context.schedule_event(self.setup.to_virtual_time(request.at_ms), event);
        }
    }

    /// Returns whether the validator is waiting for a witness that it is expected to get.
    pub fn is_awaiting_witness(&self) -> bool {
        self.validator
            .unread_blocks
            .iter()
            .any(|&block| self.setup.plan.blocks[block].is_deliverable())
    }

    pub(super) fn handle_validator_event(&mut self, event: ValidatorEvent, context: &mut Context) {
        let (plan, node) = (&self.setup.plan, context.node);
        match event {
            ValidatorEvent::InputPlanned(input) => {
                let time_ms = match input {
                    Input::Schedule(index) => {
                        plan.get_schedule_ms(node, &plan.schedule_updates[index], &self.selections)
                    }
                    Input::Header(block) => {
                        plan.get_header_ms(node, &plan.blocks[block], &self.selections)
                    }
                    _ => i64::MIN,
                };
                let time = self.setup.to_virtual_time(time_ms);
                context.schedule_event(time, ValidatorEvent::InputArrived(input));
            }
            ValidatorEvent::InputArrived(input) => {
                if let Input::Header(block) = input {
                    self.validator.unread_blocks.insert(block);
                }
                self.validator.inputs.push(input);
            }
            ValidatorEvent::RolledBack(block) => self.roll_back(block),
            ValidatorEvent::PublishStarted(block) => self.add_publish(block, context),
            ValidatorEvent::ExecutionFinished(block) => {
                self.validator.inputs.push(Input::Verdict(block));
                if !matches!(plan.blocks[block].fault, Some(ProducerFault::Failover { .. })) {
                    self.advance_finality(block);
                }
            }
            ValidatorEvent::ReaderRequest(block) => self.start_read(block, Client::Reader, context),
            ValidatorEvent::Tick => {
                self.renew_reads(context);
                self.record_peer_samples(context.now);
                context.schedule_event(context.now + TICK_INTERVAL, ValidatorEvent::Tick);
            }
        }
        self.submit_inputs(context);
    }

    pub(super) fn start_execution(&mut self, block: usize, root: Hash, context: &mut Context) {
        self.validator.roots.insert(block, root);
        self.validator.unread_blocks.remove(&block);
        self.validator.recent_blocks.push_front(block);
        self.validator.recent_blocks.truncate(REREAD_BLOCK_COUNT);
        let duration = self.setup.plan.scenario.chain.execution_ms.unsigned_abs() * MILLISECOND;
        context.schedule_event(context.now + duration, ValidatorEvent::ExecutionFinished(block));
    }

    /// The validator has noticed a new relay process, and sends its state again.
    pub(super) fn reconnect_validator(&mut self, context: &mut Context) {
        self.queue_replay();
        self.submit_inputs(context);
        // What the new process returns for these blocks shows whether it trusts its disk.
        for block in self.validator.recent_blocks.clone() {
            self.start_read(block, Client::Reader, context);
        }
    }

    /// Begins the epoch of `first_block`. As in a reorg, it still reads the abandoned blocks.
    fn roll_back(&mut self, first_block: usize) {
        let (validator, blocks) = (&mut self.validator, &self.setup.plan.blocks);
        let Block { epoch, lowest_pending_height, .. } = blocks[first_block];
        validator.finalized_height = validator.finalized_height.min(lowest_pending_height - 1);
        let finalized_height =
            validator.view.finalized_height.min(Some(validator.finalized_height));
        validator.view = ChainView { epoch, finalized_height, ..validator.view.clone() };
        self.queue_replay();
        let validator = &mut self.validator;
        validator.inputs.retain(|input| match *input {
            Input::Header(block) => {
                self.setup.plan.blocks[block].height < lowest_pending_height
                    || validator.unread_blocks.contains(&block)
            }
            _ => true,
        });
    }

    /// Replaces the log by the rosters, the view, the unfinalized headers and what is still unsent.
    fn queue_replay(&mut self) {
        let (validator, blocks) = (&mut self.validator, &self.setup.plan.blocks);
        let submitted_count = std::mem::take(&mut validator.submitted_count);
        let log = std::mem::take(&mut validator.inputs).into_iter().enumerate();
        let retained = log.filter(|&(index, input)| match input {
            Input::View => false,
            Input::Roster(_) => true,
            Input::Header(block) => blocks[block].height > validator.finalized_height,
            Input::Schedule(_) | Input::Verdict(_) => index >= submitted_count,
            Input::Finality(height) => height == validator.finalized_height,
        });
        let (rosters, rest): (Vec<_>, _) =
            retained.map(|(_, input)| input).partition(|input| matches!(input, Input::Roster(_)));
        validator.inputs = [rosters, vec![Input::View], rest].concat();
    }

    /// Makes the calls that the relay has not received, unless it is down or paused.
    pub(super) fn submit_inputs(&mut self, context: &mut Context) {
        while self.relay.as_ref().is_some_and(|relay| !relay.is_paused())
            && let Some(&input) = self.validator.inputs.get(self.validator.submitted_count)
        {
            self.validator.submitted_count += 1;
            self.submit_input(input, context);
        }
        self.start_publishes(context);
    }

    fn submit_input(&mut self, input: Input, context: &mut Context) {
        let (now, setup, Some(relay)) = (context.now, &self.setup, &mut self.relay) else { return };
        let Validator { view, roots, .. } = &mut self.validator;
        // A client learns this from the header of any response.
        let roster_version = relay.engine.get_node().get_roster().map(|roster| roster.version);
        view.roster_version = view.roster_version.max(roster_version);
        match input {
            Input::View => {
                let result = relay.call_node(now, |node, now| node.update_chain(now, view));
                result.expect("a relay has taken each part of the view");
                self.advance_reads(None, context);
            }
            Input::Schedule(index) => {
                let update = setup.keys.build_schedule_update(&setup.plan.schedule_updates[index]);
                let (version, update) =
                    (update.version, ChainView::from_schedule(view.epoch, &update));
                if relay.call_node(now, |node, now| node.update_chain(now, &update)).is_ok() {
                    view.turns.extend(update.turns);
                    self.recorder.record_event(now, HistoryEvent::ScheduleSubmitted { version });
                }
                self.advance_reads(None, context);
            }
            Input::Roster(index) => {
                let roster =
                    setup.find_roster(context.node, index).expect("the topology is managed");
                let version = roster.version;
                if relay.call_node(now, |node, now| node.update_roster(now, roster)).is_ok() {
                    self.recorder.record_event(now, HistoryEvent::RosterSubmitted { version });
                }
            }
            Input::Header(block) => {
                let header = setup.keys.build_header(&setup.plan.blocks[block]);
                let root = roots.get(&block).filter(|_| setup.plan.scenario.chain.resends_roots);
                let header = PostedHeader::new(header, root.copied());
                relay.call_node(now, |node, now| node.add_header(now, header));
                self.recorder.record_event(now, HistoryEvent::HeaderSubmitted { block });
                if self.validator.unread_blocks.contains(&block)
                    && !relay.reads.has_read(block, Client::Validator)
                {
                    self.start_read(block, Client::Validator, context);
                }
            }
            Input::Verdict(block) => {
                let is_valid =
                    setup.plan.blocks[block].fault != Some(ProducerFault::InvalidWitness);
                let verdict = if is_valid { Verdict::Valid } else { Verdict::Invalid };
                let (id, root) = (setup.get_block_id(block), roots.get(&block).copied());
                if relay
                    .call_node(now, |node, now| node.submit_verdict(now, id, root, verdict))
                    .is_ok()
                {
                    self.recorder
                        .record_event(now, HistoryEvent::VerdictSubmitted { block, is_valid });
                }
            }
            Input::Finality(height) => {
                // A finality above a late schedule is refused, and the next one includes it.
                let update = ChainView::from_finality(view.epoch, height);
                if relay.call_node(now, |node, now| node.update_chain(now, &update)).is_ok() {
                    view.finalized_height = Some(height);
                }
                self.advance_reads(None, context);
            }
        }
    }

    /// Finalizes the blocks after which the validator has executed `finality_lag_block_count`
    /// later ones, up to the first witness that it still waits for or that a reorg replaces.
    fn advance_finality(&mut self, executed_block: usize) {
        let (validator, plan) = (&mut self.validator, &self.setup.plan);
        let executed_blocks = &mut validator.executed_blocks;
        executed_blocks.insert(executed_block);
        let lag_count = plan.scenario.chain.finality_lag_block_count as usize;
        let rank = executed_blocks.len().saturating_sub(1).checked_sub(lag_count);
        let Some(&candidate) = rank.and_then(|rank| executed_blocks.iter().nth(rank)) else {
            return;
        };
        let is_needed =
            |block: &&Block| block.is_deliverable() && !executed_blocks.contains(&block.sequence);
        let needed = plan.blocks[validator.finished_count..].iter().find(is_needed);
        let count = needed.map_or(candidate + 1, |block| block.sequence.min(candidate + 1));
        validator.finished_count = validator.finished_count.max(count);
        *executed_blocks = executed_blocks.split_off(&validator.finished_count);
        let mut height = plan.get_final_height(validator.finished_count);
        for (block, _) in plan.list_rollbacks() {
            if block.epoch <= validator.view.epoch && block.sequence >= validator.finished_count {
                height = height.min(block.lowest_pending_height - 1);
            }
        }
        if height > validator.finalized_height {
            validator.finalized_height = height;
            validator.inputs.push(Input::Finality(height));
        }
    }
}
