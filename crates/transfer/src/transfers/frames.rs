//! Receives the frames about chunks and the link.

use witness_commitment::CommitmentId;
use witness_commitment_store::{CommitmentStore, Offense};
use witness_primitives::{FrameClass, PeerKey, Timestamp};
use witness_wire::{
    ChunkScheme, LinkReport, Message, Offer, RECORD_OVERHEAD_LEN, Reject, Request, get_frame_len,
};

use super::Transfers;
use crate::outbox::Outbox;
use crate::receive::{self, Arrival};
use crate::scheduler::Ending;
use crate::transfer::classify_rejection;

impl<S: ChunkScheme> Transfers<S> {
    /// Takes a frame about chunks or the link. Frames of other components count as control traffic.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        message: Message<S::Raw>,
        store: &CommitmentStore,
    ) -> Result<FrameClass, Box<Offense>> {
        let frame_len = get_frame_len::<S>(&message);
        self.outbox.links.record_receive(now, peer, frame_len, &self.outbox.timing);
        match message {
            Message::Heartbeat(report) => self.receive_report(now, peer, &report),
            Message::Offer(offer) => {
                let class = self.receive_offer(now, peer, &offer, store);
                return Ok(self.charge_grant(now, peer, &offer.progress.id, frame_len, class));
            }
            Message::Request(request) => {
                let class = self.receive_request(now, peer, &request, store);
                return Ok(self.charge_grant(now, peer, &request.progress.id, frame_len, class));
            }
            Message::Forecast(forecast) => {
                let class = self.receive_offer(now, peer, &forecast.offer, store);
                let transfer = self.table.find_transfer_mut(&forecast.offer.progress.id);
                return Ok(transfer.map_or(class, |it| {
                    it.receive_forecast(now, peer, &forecast, &mut self.outbox)
                }));
            }
            Message::Reject(reject) => {
                let class = self.receive_reject(now, peer, &reject);
                return Ok(self.charge_grant(now, peer, &reject.id, frame_len, class));
            }
            Message::Standby(standby) => {
                if let Some(transfer) = self.table.find_transfer_mut(&standby.id) {
                    transfer.availability.set_standby(peer, standby.is_standby);
                }
            }
            Message::Withdraw(id) => {
                if let Some(transfer) = self.table.find_transfer_mut(&id) {
                    transfer.reset_peer(now, peer, &mut self.outbox);
                    transfer.scatter.iter_mut().for_each(|scatter| scatter.record_withdrawal(peer));
                }
            }
            Message::Chunk { progress, delivery, chunk } => {
                self.receive_report(now, peer, &progress.link);
                self.activate(now);
                let (id, identity) = (progress.id, self.outbox.links[peer].get_identity());
                let arrival = Arrival { peer, progress, delivery, chunk };
                receive::check_credit(now, &arrival, &mut self.scheduler, &mut self.outbox)?;
                return receive::keep_chunk(
                    now,
                    arrival,
                    &mut self.table,
                    &mut self.scheduler,
                    &mut self.deferred,
                    store,
                    &mut self.outbox,
                )
                .inspect_err(|_| self.admission.missed.exclude_identity(&id, identity));
            }
            Message::PaddingRequest(len) => {
                self.outbox.links[peer].receive_padding_request(len);
                self.uplink.wake(now);
            }
            Message::Padding { len } if self.outbox.links[peer].receive_padding(now, len) => {
                self.request_padding(now, peer);
                // Padding in tiny frames would cost far more than its bytes.
                return Ok(if len >= 1024 { FrameClass::Useful } else { FrameClass::Control });
            }
            Message::Padding { len } => {
                return Err(Box::new(Offense::UnrequestedBytes { byte_count: len.into() }));
            }
            _ => {}
        }
        Ok(FrameClass::Control)
    }

    /// Returns the final class of an offer, request or reject for `id`, which is `Useful` only within a grant.
    fn charge_grant(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        id: &CommitmentId,
        frame_len: usize,
        class: FrameClass,
    ) -> FrameClass {
        if class != FrameClass::Useful {
            return class;
        }
        let (link, wire_len) = (&self.outbox.links[peer], (frame_len + RECORD_OVERHEAD_LEN) as u64);
        let transfer = self.table.find_transfer_mut(id);
        transfer.map_or(FrameClass::Provisional, |it| it.charge_grant(now, link, wire_len))
    }

    fn receive_report(&mut self, now: Timestamp, peer: PeerKey, report: &LinkReport) {
        let is_first = !self.outbox.links[peer].has_received_report();
        self.outbox.links.receive_report(now, peer, report, &self.outbox.timing);
        // The answer gives the peer the round trip and its first push credit.
        if is_first {
            self.outbox.send_heartbeat(now, peer);
        }
    }

    fn receive_offer(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        offer: &Offer,
        store: &CommitmentStore,
    ) -> FrameClass {
        self.receive_report(now, peer, &offer.progress.link);
        let id = offer.progress.id;
        let is_new = self.table.find_transfer(&id).is_none();
        if is_new && !self.build_selection(store).open_for_offer(now, peer, offer) {
            return FrameClass::Control;
        }
        self.activate(now);
        let transfer = self.table.find_transfer_mut(&id).expect("the transfer is open");
        let class = transfer.receive_offer(now, peer, offer, &mut self.outbox);
        // The peer sends no chunk twice, unless a query starts the exchange over.
        if is_new
            && !transfer.is_complete()
            && self.outbox.links[peer].may_have_discarded_chunks(id.height)
        {
            transfer.send_offer(now, peer, true, &mut self.outbox);
        }
        if offer.is_query && transfer.servable.is_some() {
            transfer.send_offer(now, peer, false, &mut self.outbox);
        } else if offer.is_query {
            transfer.availability.schedule_offer(peer);
        }
        transfer.invite_peers_once(now, &mut self.outbox);
        class
    }

    fn receive_request(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        request: &Request,
        store: &CommitmentStore,
    ) -> FrameClass {
        self.receive_report(now, peer, &request.progress.link);
        self.activate(now);
        let id = request.progress.id;
        let announcement = store.find_announcement(&id).filter(|_| self.table.bodies.is_held(&id));
        let transfer = match announcement {
            Some(announcement) => self.table.open_transfer(
                now,
                (id, announcement),
                Some(peer),
                store,
                &mut self.outbox,
            ),
            None => self.table.find_transfer_mut(&id),
        };
        let Some(transfer) = transfer else {
            self.outbox.reject_requests(now, peer, id, &request.indexes);
            self.outbox.send_message(now, peer, Message::Withdraw(id));
            return classify_rejection(request.indexes.len());
        };
        transfer.receive_request(now, peer, request, &mut self.outbox)
    }

    fn receive_reject(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        Reject { id, indexes }: &Reject,
    ) -> FrameClass {
        let mut transfer = self.table.find_transfer_mut(id);
        let Outbox { links, timing, .. } = &mut self.outbox;
        let mut is_expected = !indexes.is_empty();
        for &index in indexes {
            let lacking = transfer.as_mut().filter(|it| !it.availability.is_held(index));
            let ending = if lacking.is_some() { Ending::Refused } else { Ending::Cancelled };
            if let Some(transfer) = lacking {
                transfer.availability.remove_offer(peer, index);
                transfer.forecasts.postpone_chunk(peer, index, now + 4 * timing.queue_us);
            }
            let is_open =
                self.scheduler.finish_request(now, peer, (*id, index), ending, links, timing);
            links[peer].remove_open_requests(is_open.into());
            is_expected &= is_open;
        }
        if is_expected { FrameClass::Useful } else { FrameClass::Useless }
    }
}
