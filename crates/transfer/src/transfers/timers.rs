//! The periodic work: a round while a transfer is active, and the maintenance.

use witness_commitment_store::CommitmentStore;
use witness_primitives::Timestamp;
use witness_wire::ChunkScheme;

use super::Transfers;
use crate::outbox::{Outbox, Output};
use crate::receive;
use crate::rounds::compute_long_round_us;
use crate::scatter::compute_scatter_rate;
use crate::transfer::Transfer;

impl<S: ChunkScheme> Transfers<S> {
    pub(super) fn activate(&mut self, now: Timestamp) {
        self.next_tick_at.get_or_insert(now);
        self.uplink.wake(now);
    }

    pub(super) fn is_active(&self, now: Timestamp) -> bool {
        let is_recent = |transfer: &Transfer| {
            now < transfer.lifecycle.get_use_time() + 4 * self.outbox.timing.queue_us
        };
        self.table
            .list_transfers()
            .iter()
            .any(|it| it.is_downloading() || it.scatter.is_some() || is_recent(it))
    }

    /// Runs the request scheduler and sends offers, if their time has come.
    pub fn handle_tick(&mut self, now: Timestamp, store: &CommitmentStore) {
        let Some(due_at) = self.next_tick_at.filter(|due_at| *due_at <= now) else { return };
        self.outbox.links.record_timer_lateness(now - due_at, &self.outbox.timing);
        self.run_round(now, store);
    }

    fn run_round(&mut self, now: Timestamp, store: &CommitmentStore) {
        let Self { table, scheduler, deferred, outbox, .. } = self;
        receive::release_deferred_chunks(now, table, scheduler, deferred, store, outbox);
        let is_downloading = self.table.list_transfers().iter().any(|it| !it.is_complete());
        for peer in self.outbox.links.adjust_rates(now, is_downloading, &self.outbox.timing) {
            self.outbox.push_output(Output::SampleSocket(peer));
        }
        self.outbox.timing.set_chunk_time(self.outbox.links.get_download_chunk_us());
        crate::download::request_chunks(
            now,
            &mut self.table,
            &mut self.scheduler,
            store,
            &mut self.outbox,
        );
        let transfers = self.table.list_transfers_mut().0;
        for transfer in transfers.iter_mut() {
            transfer.update_recipients(now, self.uplink.get_recipients_mut(), &mut self.outbox);
            transfer.reject_expired_requests(now, &mut self.outbox);
        }
        let scattered = transfers.iter().filter(|it| it.scatter.is_some());
        if let Some(len) = scattered.map(|it| it.get_commitment().witness_len).max() {
            let Outbox { links, timing, .. } = &self.outbox;
            let compute_rate = |mbit| compute_scatter_rate(mbit, len, links, timing);
            self.uplink.set_scatter_rate(self.config.scatter_mbit.map(compute_rate));
        }
        crate::uplink::finish_scatters(now, transfers, &self.outbox);
        transfers.iter_mut().for_each(|transfer| transfer.send_due_offers(now, &mut self.outbox));
        self.uplink.wake(now);
        let tick_us = self.outbox.timing.tick_us
            + (self.outbox.links.get_loop_delay_us() as f64 * 0.5) as u64;
        self.outbox.timing.round_us = compute_long_round_us(
            self.table.list_transfers(),
            &self.outbox.links,
            &self.outbox.timing,
        );
        self.round_end_at = now + self.outbox.timing.round_us;
        self.next_tick_at = self.is_active(now).then_some(self.round_end_at.max(now + tick_us));
    }

    /// Does what is not urgent. Call it about every 50 ms.
    pub fn maintain(&mut self, now: Timestamp, store: &CommitmentStore) {
        let elapsed_us = now - std::mem::replace(&mut self.maintained_at, now);
        let timing = self.outbox.timing;
        self.scheduler.decay_estimates(elapsed_us, &self.outbox.links, &timing);
        self.uplink.get_recipients_mut().decay_delays(elapsed_us, &timing);
        self.admission.expire_entries(now, &timing);
        for transfer in self.table.list_transfers().iter().filter(|it| it.is_complete()) {
            self.admission.record_completion(&transfer.id);
        }
        self.finish_searches();
        self.table.bodies.expire_disk_reads(now);
        let is_found = |it: &Transfer| {
            !it.lifecycle.is_live() && it.lifecycle.get_completion_time() >= Some(now - elapsed_us)
        };
        if self.table.list_transfers().iter().any(is_found) {
            self.build_selection(store).repeat_lowest_searches(now);
        }
        self.build_selection(store).open_all_demanded(now);
        self.build_selection(store).query_missed(now);
        self.update_priorities(now, store);
        self.table.close_idle_transfers(now, &mut self.outbox);
        self.table.evict_excess_bodies(now, store, &mut self.outbox);
        self.starvation.update_links(now, self.table.list_transfers(), &mut self.outbox);
        if self.next_tick_at.is_none() {
            self.run_round(now, store);
        }
        for peer in self.outbox.links.list_heartbeats_due(now) {
            self.outbox.send_heartbeat(now, peer);
        }
        for peer in self.outbox.links.list_links().map(|(peer, _)| peer).collect::<Vec<_>>() {
            if let Some(is_lengthened) = self.outbox.links[peer].take_path_change() {
                self.outbox.push_output(Output::PathChanged { peer, is_lengthened });
            }
            self.request_padding(now, peer);
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let send_at = self.uplink.get_wake_time().map(|time| time.max(self.round_end_at));
        self.next_tick_at.into_iter().chain(send_at).min()
    }

    /// Returns the time until which received frames may wait, so that they share a wake-up.
    pub fn get_round_end(&self) -> Timestamp {
        self.round_end_at
    }
}
