//! The publish call: upload, hashing, the signing record, and the body's write.

use witness_checker::{Content, Event as HistoryEvent};
use witness_commitment::{Commitment, SecretKey};
use witness_protocol::{Event, PublishError};
use witness_scenario::ProducerFault;

use super::{Context, Host, HostEvent, RelayEvent};
use crate::calibration::{API_CALL_LATENCY, FSYNC_LATENCY, PUBLISH_CPU_PER_BYTE};
use crate::cpu::{Task, Thread, compute_byte_cost};
use crate::symbolic::{build_chunks, derive_conflicting_root, derive_root};
use crate::time::{MILLISECOND, Nanos};

/// A witness that the validator has not yet published successfully.
pub struct Publish {
    block: usize,
    /// False while the call waits for a relay that is running, ready and has the schedule.
    is_in_progress: bool,
}

impl Host {
    pub(super) fn add_publish(&mut self, block: usize, context: &mut Context) {
        let (now, planned) = (context.now, &self.setup.plan.blocks[block]);
        let root = derive_root(planned.witness_seed);
        let conflicting_root = (planned.fault == Some(ProducerFault::Equivocate))
            .then(|| derive_conflicting_root(&root));
        for root in [root].into_iter().chain(conflicting_root) {
            let content = Content { len: planned.witness_len, root: root.0 };
            self.recorder.record_event(now, HistoryEvent::PublishStarted { block, content });
        }
        if let Some(ProducerFault::CrashAfterPublish { after_ms }) = planned.fault {
            context.schedule_event(
                now + after_ms.unsigned_abs() * MILLISECOND,
                HostEvent::KillProducer,
            );
        }
        self.validator.publishes.push(Publish { block, is_in_progress: false });
    }

    /// Starts the uploads that the relay now accepts.
    pub(super) fn start_publishes(&mut self, context: &mut Context) {
        for index in (0..self.validator.publishes.len()).rev() {
            let Publish { block, is_in_progress: false } = self.validator.publishes[index] else {
                continue;
            };
            if self.check_publish(block, context) {
                self.validator.publishes[index].is_in_progress = true;
                if let Some(relay) = &mut self.relay {
                    relay.call_node(context.now, |node, now| node.begin_upload(now));
                }
                let len = self.setup.plan.blocks[block].witness_len;
                self.allocate_buffers(len, Thread::Api, context);
                let cost = compute_byte_cost(len, PUBLISH_CPU_PER_BYTE);
                self.stack.cpu.queue_task(context.now, Thread::Validator, cost);
                let task = self.stack.cpu.queue_task(context.now, Thread::Api, cost);
                self.await_upload(block, task, context);
            }
        }
    }

    /// Schedules the signature for `block` once `task`, its upload and hashing, has ended.
    pub(super) fn await_upload(&mut self, block: usize, task: Task, context: &mut Context) {
        let (time, event) = match self.find_task_end(task, context.now) {
            Some(time) => (time, RelayEvent::UploadTimer(Box::new((block, task)))),
            // The signing record's fsync precedes the signature.
            None => {
                (context.now + API_CALL_LATENCY + FSYNC_LATENCY, RelayEvent::WitnessUploaded(block))
            }
        };
        self.schedule_relay_event(time, event, context);
    }

    pub(super) fn sign_witness(&mut self, block: usize, context: &mut Context) {
        if !self.check_publish(block, context) {
            let is_block = |publish: &&mut Publish| publish.block == block;
            self.validator
                .publishes
                .iter_mut()
                .filter(is_block)
                .for_each(|it| it.is_in_progress = false);
            return;
        }
        let (setup, Some(relay)) = (&self.setup, &mut self.relay) else { return };
        let commitment = setup.build_commitment(&setup.plan.blocks[block]);
        let secret_key = SecretKey::from_bytes(setup.plan.nodes[context.node].producer_secret);
        let announcement = commitment.sign(&setup.chain_id, &secret_key);
        // The signing record makes the producer's choice durable before the commitment store does.
        self.recorder.add_commitment(commitment);
        relay.handle_event(
            context.now,
            Event::Publish { announcement, chunks: build_chunks(&commitment) },
        );
        self.write_body(commitment, context);
    }

    /// Ends the publish call for `commitment`, if there is one, after the body's write.
    pub(super) fn finish_publish(&mut self, commitment: &Commitment, context: &mut Context) {
        if let Some(block) = self.setup.find_block_sequence(&commitment.block_hash) {
            let error = self.disk.is_full.then(|| "the disk is full".to_owned());
            self.end_publish(block, error, context.now);
        }
    }

    /// Fails the calls in progress because the process is killed. The validator repeats them.
    pub(super) fn abort_publishes(&mut self, now: Nanos) {
        for publish in self.validator.publishes.iter_mut().filter(|it| it.is_in_progress) {
            publish.is_in_progress = false;
            let (block, error) = (publish.block, Some("connection reset".to_owned()));
            self.recorder.record_event(now, HistoryEvent::PublishFinished { block, error });
        }
    }

    /// Returns whether the relay may sign `block` now. Ends the call if it never will.
    fn check_publish(&mut self, block: usize, context: &Context) -> bool {
        let Some(relay) = self.relay.as_mut().filter(|relay| !relay.is_paused()) else {
            return false;
        };
        let block_id = self.setup.get_block_id(block);
        let error = match relay.engine.get_node().check_publish(block_id) {
            // With another producer, the schedule update that names this node has not arrived.
            Ok(target) => return target.producer == self.setup.keys.producers[context.node],
            Err(PublishError::NotReady | PublishError::Unscheduled { .. }) => return false,
            Err(PublishError::TooManyBlocks { .. }) => {
                relay.call_node(context.now, |node, now| node.prepare_publish(now, block_id));
                return false;
            }
            Err(error) => error,
        };
        self.end_publish(block, Some(error.to_string()), context.now);
        false
    }

    fn end_publish(&mut self, block: usize, error: Option<String>, now: Nanos) {
        if let Some(index) = self.validator.publishes.iter().position(|it| it.block == block) {
            self.validator.publishes.remove(index);
            self.recorder.record_event(now, HistoryEvent::PublishFinished { block, error });
        }
    }
}
