//! What a fault or an adversary does to one host. Link faults change the network instead.

use witness_checker::Event as HistoryEvent;
use witness_protocol::Event;
use witness_scenario::{Effect, Fault, PRODUCER_RESTART_DELAY_MS};

use super::{Context, Host, HostEvent};
use crate::calibration::PROCESS_START_LATENCY;
use crate::time::MILLISECOND;

impl Host {
    /// Must be called on every host for every disruption, in the order of their start.
    pub fn start_disruption(&mut self, is_selected: bool, context: &mut Context) {
        let (now, disruption_index) = (context.now, self.selections.len());
        self.selections.push(if is_selected { vec![context.node] } else { Vec::new() });
        let effect = self.setup.plan.disruptions[disruption_index].effect;
        if is_selected {
            self.recorder.record_event(now, HistoryEvent::DisruptionStarted { disruption_index });
            match effect {
                Effect::Fault(fault) => self.start_fault(fault, context),
                Effect::Adversary(adversary) => {
                    self.record_traffic(now);
                    self.is_adversary = true;
                    self.fault_handle.as_ref().expect("a candidate has a handle").start(adversary);
                    self.relay.iter_mut().for_each(|it| it.handle_event(now, Event::Timeout));
                }
            }
        }
        if let Effect::Fault(Fault::Partition | Fault::PartitionOutbound) = effect {
            self.stack.handle_partition(context);
        }
        self.run_relay(context);
    }

    pub fn end_disruption(&mut self, disruption_index: usize, context: &mut Context) {
        self.recorder.record_event(context.now, HistoryEvent::DisruptionEnded { disruption_index });
        match self.setup.plan.disruptions[disruption_index].effect {
            Effect::Fault(fault) if fault.is_crash() => {
                context
                    .schedule_event(context.now + PROCESS_START_LATENCY, HostEvent::StartProcess);
            }
            Effect::Fault(Fault::Pause) => self.resume_process(context),
            Effect::Fault(Fault::PauseClock) => {
                let start_ms = self.setup.plan.disruptions[disruption_index].start_ms;
                let paused_at = self.setup.to_virtual_time(start_ms);
                // The earlier timelines are on the clock that moves here.
                self.record_timelines();
                if let Some(relay) = &mut self.relay {
                    relay.started_at += context.now - paused_at.max(relay.started_at);
                }
                self.resume_process(context);
            }
            Effect::Fault(Fault::DiskFull) => self.disk.is_full = false,
            _ => {}
        }
        self.run_relay(context);
    }

    /// Returns the disruption's effect on this node at `context.now`.
    pub fn find_effect(&self, context: &Context) -> Option<Effect> {
        let time_ms = self.setup.to_history_us(context.now).div_euclid(1000);
        self.setup.plan.find_effect(context.node, time_ms, &self.selections)
    }

    /// Starts the relay, unless it is running or a later crash has begun since the start was scheduled.
    pub(super) fn restart_process(&mut self, context: &mut Context) {
        let effect = self.find_effect(context);
        if self.relay.is_none() && !matches!(effect, Some(Effect::Fault(fault)) if fault.is_crash())
        {
            self.start_process(context);
            if matches!(effect, Some(Effect::Fault(Fault::Pause | Fault::PauseClock))) {
                self.pause_process(context);
            }
        }
    }

    pub(super) fn kill_producer(&mut self, context: &mut Context) {
        if self.relay.is_some() {
            self.kill_process(context);
            let delay =
                PRODUCER_RESTART_DELAY_MS.unsigned_abs() * MILLISECOND + PROCESS_START_LATENCY;
            context.schedule_event(context.now + delay, HostEvent::StartProcess);
        }
    }

    fn start_fault(&mut self, fault: Fault, context: &mut Context) {
        let now = context.now;
        if fault.is_crash() && self.relay.is_some() {
            self.kill_process(context);
        }
        match fault {
            Fault::CrashWipe => self.disk.wipe_contents(now),
            Fault::CrashCorrupt => self.disk.corrupt_contents(now, &mut self.rng),
            Fault::CrashRollback { rollback_ms } => {
                self.disk
                    .roll_back(now, now.saturating_sub(rollback_ms.unsigned_abs() * MILLISECOND));
            }
            Fault::Pause | Fault::PauseClock => self.pause_process(context),
            Fault::DiskFull => self.disk.is_full = true,
            Fault::Crash
            | Fault::Partition
            | Fault::PartitionOutbound
            | Fault::Throttle { .. }
            | Fault::PoliceUplink { .. }
            | Fault::DelayPaths { .. }
            | Fault::DelayHeaders { .. }
            | Fault::DelaySchedule { .. } => {}
        }
    }

    fn pause_process(&mut self, context: &mut Context) {
        if let Some(relay) = &mut self.relay {
            relay.deferred_events.get_or_insert_default();
            self.stack.set_suspended(true, context);
        }
    }

    /// Like the daemon, reads the sockets before the overdue timers fire.
    fn resume_process(&mut self, context: &mut Context) {
        let deferred_events = self.relay.as_mut().and_then(|relay| relay.deferred_events.take());
        self.stack.set_suspended(false, context);
        self.run_relay(context);
        for event in deferred_events.into_iter().flatten() {
            self.handle_relay_event(event, context);
        }
        self.submit_inputs(context);
    }
}
