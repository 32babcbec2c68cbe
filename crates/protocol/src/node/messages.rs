//! Passes each received frame to its component, and charges the sender for it.

use witness_commitment::CommitmentId;
use witness_peers::WitnessHeight;
use witness_primitives::{FrameClass, PeerKey};
use witness_wire::{
    Announce, Extensions, Hello, Offer, Progress, RECORD_OVERHEAD_LEN, Request, get_frame_len,
};

use crate::*;

/// Returns the sender's chunks of the witness that `message` is about.
fn get_progress<R>(message: &Message<R>) -> Option<&Progress> {
    match message {
        Message::Offer(Offer { progress, .. })
        | Message::Request(Request { progress, .. })
        | Message::Chunk { progress, .. } => Some(progress),
        Message::Forecast(forecast) => Some(&forecast.offer.progress),
        _ => None,
    }
}

impl<S: ChunkScheme> Node<S> {
    fn receive_hello(&mut self, now: Timestamp, peer: PeerKey, hello: &Hello) {
        let extensions = self.topology.receive_hello(peer, hello, self.config.extensions);
        self.transfers.set_extensions(peer, extensions);
        if extensions.contains(Extensions::LOOKUP) {
            self.store.enable_lookups(peer, self.get_lookup_service(peer));
        }
        self.store.record_hello(now, peer);
        if extensions.contains(Extensions::ROSTER)
            && self.peers.get_role(peer) != PeerRole::Upstream
        {
            self.roster_exchange.add_peer(&self.peers, peer);
        }
        if extensions.contains(Extensions::HISTORY) {
            self.history.holdings.add_peer(peer);
        }
    }

    pub(super) fn handle_message(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        message: Message<S::Raw>,
    ) {
        let len = get_frame_len::<S>(&message);
        self.counters.frames_received += 1;
        self.peers.record_frame(now, peer);
        if message.is_bulk() {
            self.peers.record_bulk_frame(peer, true);
        }
        if let Some(progress) = get_progress(&message) {
            self.charge_excess_bitmap(now, peer, progress);
            self.publish_watch.record_reference(progress.id);
            self.timelines.record_offer(now, progress, || self.peers.get_identity(peer));
        }
        let outcome = match message {
            Message::Hello(hello) if !hello.extensions.contains(Extensions::SEGMENT) => {
                self.charge_frame(now, peer, len, Ok(FrameClass::Control));
                return self.peers.close_connection(peer, CloseReason::UnsupportedRelease);
            }
            Message::Hello(hello) => {
                self.receive_hello(now, peer, &hello);
                self.request_chain_update(peer);
                Ok(FrameClass::Control)
            }
            Message::LinkUse(link_use) if self.config.extensions.contains(Extensions::PUSH) => {
                self.topology.receive_link_use(now, peer, link_use);
                Ok(FrameClass::Control)
            }
            Message::Announce(announce) => self.receive_announce(now, peer, &announce),
            Message::ChainRequest(request) => Ok(self.receive_chain_request(peer, request)),
            Message::ChainUpdate(update) => Ok(self.receive_chain_update(now, peer, &update)),
            Message::Equivocation(proof) => self.store.handle_equivocation(now, peer, &proof),
            Message::SyncRequest(request) => self.store.handle_sync_request(now, peer, &request),
            Message::SyncReply(reply) => self.store.handle_sync_reply(now, peer, &reply),
            Message::LookupRequest(request) => Ok(self.store.handle_lookup_request(
                now,
                peer,
                self.get_lookup_service(peer),
                &request,
            )),
            Message::LookupReply(reply) => self.store.handle_lookup_reply(now, peer, &reply),
            Message::HoldingsRequest(request) => {
                Ok(self.receive_holdings_request(now, peer, request))
            }
            Message::HoldingsReply(reply) => {
                let holdings = &mut self.history.holdings;
                if holdings.add_reply(peer, &reply) {
                    self.transfers.add_holder(now, peer, |it| holdings.has_height(peer, it));
                    Ok(FrameClass::Control)
                } else {
                    Ok(FrameClass::Useless)
                }
            }
            Message::Chunk { ref progress, ref chunk, .. } => {
                let (id, index) = (progress.id, S::get_index(chunk));
                let outcome = self.transfers.handle_message(now, peer, message, &self.store);
                self.count_received_chunk(now, peer, (id, index), outcome.as_ref().ok());
                outcome
            }
            Message::Forecast(ref forecast) => {
                let (id, sender) = (forecast.offer.progress.id, self.peers.get_identity(peer));
                let outcome = self.transfers.handle_message(now, peer, message, &self.store);
                if matches!(outcome, Ok(FrameClass::Useful)) {
                    let wire_len = (len + RECORD_OVERHEAD_LEN) as u64;
                    self.forecast_ledger.add_forecast(now, id, sender, wire_len);
                }
                outcome
            }
            Message::Padding { len } => {
                self.counters.padding_bytes_received += u64::from(len);
                self.peers.charge_padding(now, peer, len.into());
                self.transfers.handle_message(now, peer, message, &self.store)
            }
            Message::Roster(message) => self.receive_roster_message(now, peer, *message),
            Message::Unknown { .. } => Ok(FrameClass::Useless),
            message => self.transfers.handle_message(now, peer, message, &self.store),
        };
        self.charge_frame(now, peer, len, outcome);
    }

    /// Charges the words of an offer that lie beyond its witness, also in a frame that is useful.
    fn charge_excess_bitmap(&mut self, now: Timestamp, peer: PeerKey, progress: &Progress) {
        let Some(announcement) = self.store.find_announcement(&progress.id) else { return };
        let word_count_max = announcement.commitment.get_chunk_count().div_ceil(64) as usize;
        if let excess_count @ 1.. = progress.chunks.words.len().saturating_sub(word_count_max) {
            self.peers.charge_frame(now, peer, 8 * excess_count as u64, FrameClass::Useless);
        }
    }

    fn receive_announce(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        announce: &Announce,
    ) -> Result<FrameClass, Box<Offense>> {
        let class = self.store.handle_announcement(now, peer, &announce.announcement)?;
        let commitment = &announce.announcement.commitment;
        if class == FrameClass::Surplus {
            self.peers.record_surplus_announcement(peer, commitment.height);
        }
        let Some((id, _)) = self
            .store
            .find_choice(commitment.into())
            .filter(|(_, it)| it.commitment == *commitment)
        else {
            return Ok(class);
        };
        if class == FrameClass::Useful {
            self.transfers.add_commitment(now, id);
        }
        let is_live = self.transfers.receive_announce(now, peer, id, announce, &self.store);
        if is_live {
            self.witness_height = Some(id.height);
            let (height, signer) = (id.height, commitment.producer);
            let turns = self.get_schedule().get_turns();
            let earlier_turns = &turns[..turns.partition_point(|it| it.last_height < height)];
            let previous_turn_end =
                earlier_turns.iter().rfind(|it| it.producer != signer).map(|it| it.last_height);
            let witness = WitnessHeight { height, previous_turn_end };
            self.peers.record_witness_height(now, witness);
            // Before catch-up, a peer could announce an old witness as a new one.
            if class == FrameClass::Useful && self.store.get_waiting_for().is_none() {
                self.peers.end_replaced_limit(id.height);
            }
        }
        self.route_store_outputs(now, is_live.then_some(id));
        Ok(class)
    }

    fn count_received_chunk(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        (id, index): (CommitmentId, u32),
        class: Option<&FrameClass>,
    ) {
        let chunk_len =
            self.store.find_announcement(&id).and_then(|it| it.commitment.get_chunk_len(index));
        let Some((class, len)) = class.zip(chunk_len.map(|len| len as u64)) else { return };
        self.counters.chunk_bytes_received += len;
        if *class == FrameClass::Useful {
            self.peers.record_useful_chunk(now, peer, len);
            self.transfers.refund_padding(peer, len);
            self.history.holdings.refund_chunk(peer, len);
            self.timelines.record_chunk(now, &id, self.peers.get_identity(peer), len);
        } else {
            self.counters.duplicate_bytes_received += len;
        }
    }

    /// Every frame ends here. Only an offense can lead to a penalty.
    pub(super) fn charge_frame(
        &mut self,
        now: Timestamp,
        peer: PeerKey,
        len: usize,
        outcome: Result<FrameClass, Box<Offense>>,
    ) {
        let len = (len + RECORD_OVERHEAD_LEN) as u64;
        match outcome {
            Ok(class) => self.peers.charge_frame(now, peer, len, class),
            Err(offense) => {
                self.peers.record_offense(
                    now,
                    peer,
                    len,
                    matches!(*offense, Offense::InvalidChunk { .. }),
                );
                self.store.record_evidence(self.peers.get_identity(peer), *offense);
            }
        }
        self.update_standing(now, peer);
    }
}
