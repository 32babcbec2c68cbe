//! Which chunk the uplink sends next.

use witness_commitment::CHUNK_LEN;
use witness_link::{Link, Pacer, ServiceClass};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::{ChunkScheme, Delivery, Message};

use crate::bodies::{Bodies, ChunkLookup};
use crate::outbox::{Outbox, Output};
use crate::scatter::{RecipientHistory, ScatterContext};
use crate::send_queue::ReplyFilter;
use crate::transfer::Transfer;

/// One chunk in this many goes to catch-up if that waits: before `Live` work, and before `Rare` work.
const BACKGROUND_PERIOD: u64 = 10;
const RARE_BACKGROUND_PERIOD: u64 = 50;
/// Unfinished witnesses take one part in this many of a peer's memory cache, before the next is held
/// back. The rest is for that witness, and for the complete ones that slower peers still request.
const BACKLOG_MEMORY_DIVISOR: u64 = 3;

/// Work is done in this order, and within one urgency in the order of the transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// What few other nodes can send.
    Rare,
    Live,
    Background,
    Idle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Push,
    Scatter { is_uplink_idle: bool },
    Reply(ReplyFilter),
}

const fn build_reply(class_max: ServiceClass, includes_background: bool) -> Work {
    Work::Reply(ReplyFilter { class_max, includes_background })
}

/// Each kind of work, with its urgency for a live witness, and for any other.
const URGENCIES: [(Work, Urgency, Option<Urgency>); 7] = [
    (Work::Push, Urgency::Rare, Some(Urgency::Background)),
    (Work::Scatter { is_uplink_idle: false }, Urgency::Rare, Some(Urgency::Background)),
    (build_reply(ServiceClass::Preferred, false), Urgency::Rare, None),
    (Work::Scatter { is_uplink_idle: true }, Urgency::Live, Some(Urgency::Idle)),
    (build_reply(ServiceClass::Normal, false), Urgency::Live, None),
    (build_reply(ServiceClass::Normal, true), Urgency::Background, Some(Urgency::Background)),
    (build_reply(ServiceClass::Spare, true), Urgency::Idle, Some(Urgency::Idle)),
];

/// Lists the waiting work for the chunk after `sent_count` others, with the index of its transfer.
fn list_work(
    transfers: &[Transfer],
    sent_count: u64,
) -> impl Iterator<Item = (usize, Work)> + use<> {
    let promoted_urgency = match sent_count {
        count if count.is_multiple_of(RARE_BACKGROUND_PERIOD) => Urgency::Rare,
        count if count.is_multiple_of(BACKGROUND_PERIOD) => Urgency::Live,
        _ => Urgency::Background,
    };
    let mut keys = Vec::new();
    for (position, transfer) in transfers.iter().enumerate() {
        for (work, live_urgency, other_urgency) in URGENCIES {
            let is_waiting = match work {
                Work::Push => transfer.queue.has_pushes(),
                Work::Scatter { .. } => transfer.scatter.is_some() && !transfer.is_held_back,
                Work::Reply(_) => transfer.queue.has_open_requests(),
            };
            // A promoted transfer goes before the live ones of that urgency.
            let rank = match (transfer.lifecycle.is_live(), other_urgency) {
                (true, _) => Some((live_urgency, true)),
                (false, Some(Urgency::Background)) => {
                    Some((promoted_urgency, promoted_urgency == Urgency::Background))
                }
                (false, urgency) => urgency.map(|urgency| (urgency, true)),
            };
            keys.extend(rank.filter(|_| is_waiting).map(|rank| (rank, position, work)));
        }
    }
    keys.sort_unstable();
    keys.into_iter().map(|(_, position, work)| (position, work))
}

impl Transfer {
    /// Returns true if this live witness is large enough to fill the link, and within its deadline.
    pub fn needs_whole_link<S: ChunkScheme>(&self, now: Timestamp, outbox: &Outbox<S>) -> bool {
        let transfer_us = f64::from(self.get_chunk_count()) * outbox.links.get_download_chunk_us();
        transfer_us > outbox.timing.queue_us as f64
            && self.lifecycle.get_age_us(now) < outbox.timing.deadline_us
    }
}

/// Returns true if this node sends the first copy of one live witness, which needs the whole link.
/// With a backlog of them it returns false, so that old witnesses never starve.
pub(crate) fn sends_first_copy<S: ChunkScheme>(
    now: Timestamp,
    transfers: &[Transfer],
    outbox: &Outbox<S>,
) -> bool {
    let mut unsent = transfers.iter().filter(|it| it.lifecycle.is_live() && it.has_unsent_chunks());
    unsent.next().is_some_and(|it| it.needs_whole_link(now, outbox)) && unsent.next().is_none()
}

/// Returns the clients of `transfer`, which is not live, that exchange forecasts and lack one of
/// `live_transfers` that needs the whole link. Most of their live requests are parked, so the order
/// of `URGENCIES` alone would fill their downlinks with old chunks just before the live ones arrive.
fn list_paced_peers<S: ChunkScheme>(
    now: Timestamp,
    transfer: &Transfer,
    live_transfers: &[Transfer],
    outbox: &Outbox<S>,
) -> Vec<PeerKey> {
    let mut peers = transfer.queue.list_clients();
    peers.retain(|peer| {
        let urgent = live_transfers.iter().filter(|it| it.needs_whole_link(now, outbox));
        outbox.links[*peer].exchanges_forecasts() && is_incomplete_at(*peer, urgent)
    });
    peers
}

/// Returns true if `peer` takes part in one of `transfers`, and has not offered all of its chunks.
fn is_incomplete_at<'a>(peer: PeerKey, transfers: impl Iterator<Item = &'a Transfer>) -> bool {
    let mut exchanges = transfers.filter_map(|it| it.availability.find_exchange(peer));
    exchanges.any(|exchange| !exchange.is_complete())
}

#[derive(Debug)]
pub(crate) struct Uplink {
    recipients: RecipientHistory,
    /// An origin sends no faster than most nodes can receive.
    scatter_pacer: Pacer,
    scatter_bytes_per_us: Option<f64>,
    /// Limits the replies to the peers of [`list_paced_peers`].
    background_pacer: Pacer,
    sent_count: u64,
    /// When a chunk may be ready. `None` if only an event can change that.
    wake_at: Option<Timestamp>,
}

impl Uplink {
    pub fn new(recipients: RecipientHistory) -> Self {
        Self {
            recipients,
            scatter_pacer: Pacer::default(),
            scatter_bytes_per_us: None,
            background_pacer: Pacer::default(),
            sent_count: 0,
            wake_at: None,
        }
    }

    pub fn set_scatter_rate(&mut self, bytes_per_us: Option<f64>) {
        self.scatter_bytes_per_us = bytes_per_us;
    }

    pub fn get_recipients_mut(&mut self) -> &mut RecipientHistory {
        &mut self.recipients
    }

    pub fn get_scatter_pacer(&self) -> &Pacer {
        &self.scatter_pacer
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.wake_at
    }

    /// Notes that a chunk may have become ready.
    pub fn wake(&mut self, now: Timestamp) {
        self.wake_at = Some(now);
    }

    /// Sends one chunk or padding frame, if the pacer allows it and one is waiting.
    pub fn send_next<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        transfers: &mut [Transfer],
        bodies: &mut Bodies<S>,
        outbox: &mut Outbox<S>,
    ) {
        if self.wake_at.is_none_or(|wake_at| wake_at > now) {
            return;
        }
        self.wake_at = outbox.links.check_pacer(now);
        if self.wake_at.is_some() {
            return;
        }
        let live_count = transfers.iter().take_while(|it| it.lifecycle.is_live()).count();
        let served_count =
            if sends_first_copy(now, transfers, outbox) { live_count } else { transfers.len() };
        for (position, work) in list_work(&transfers[..served_count], self.sent_count) {
            let paced_peers = match position < live_count {
                true => Vec::new(),
                false => {
                    list_paced_peers(now, &transfers[position], &transfers[..live_count], outbox)
                }
            };
            let is_due = self.background_pacer.get_idle_time() <= now;
            let excluded_peers = if is_due { &[][..] } else { &paced_peers };
            let transfer = &mut transfers[position];
            if let Some((peer, delivery, chunk)) =
                self.select_chunk(now, work, excluded_peers, transfer, bodies, outbox)
            {
                if paced_peers.contains(&peer) {
                    self.record_paced_reply(now, outbox);
                }
                transfer.send_chunk(now, peer, delivery, &chunk, outbox);
                if outbox.links[peer].get_service_class() != ServiceClass::Preferred {
                    drain_kernel_queue(now, &transfers[..live_count], outbox);
                }
                (self.sent_count, self.wake_at) = (self.sent_count + 1, Some(now));
                return;
            }
        }
        // Padding would compete with a live witness for the peer's downlink, and on a slow uplink
        // with this node's own requests.
        let has_download = transfers[..live_count].iter().any(Transfer::is_downloading);
        let is_downloading =
            |peer| has_download || is_incomplete_at(peer, transfers[..live_count].iter());
        if let Some((peer, len)) = outbox.links.take_padding_frame(is_downloading) {
            outbox.send_message(now, peer, Message::Padding { len });
            self.wake(now);
        }
    }

    /// Each of a node's peers sends it an equal part of its share, assuming equal degrees and rates.
    fn record_paced_reply<S: ChunkScheme>(&mut self, now: Timestamp, outbox: &Outbox<S>) {
        let Outbox { links, timing, .. } = outbox;
        let peer_count = links.list_links().filter(|(_, link)| link.exchanges_forecasts()).count();
        let bytes_per_us =
            links.get_uplink_bytes_per_us() / (BACKGROUND_PERIOD * peer_count as u64) as f64;
        self.background_pacer.record_send(now, CHUNK_LEN, bytes_per_us, timing.queue_us);
    }

    fn select_chunk<S: ChunkScheme>(
        &mut self,
        now: Timestamp,
        work: Work,
        excluded_peers: &[PeerKey],
        transfer: &mut Transfer,
        bodies: &mut Bodies<S>,
        outbox: &mut Outbox<S>,
    ) -> Option<(PeerKey, Delivery, S::Verified)> {
        let Transfer {
            id, servable: Some(servable), availability, queue, scatter, forecasts, ..
        } = transfer
        else {
            return None;
        };
        let mut loads = Vec::new();
        let mut get_chunk = |index| match bodies.get_chunk(servable, index) {
            ChunkLookup::Ready(chunk) => Some(chunk),
            ChunkLookup::MustLoad => {
                loads.push(index);
                None
            }
            ChunkLookup::Unavailable => None,
        };
        let (links, timing) = (&outbox.links, &outbox.timing);
        let selected = match work {
            Work::Push => queue
                .pop_push(availability, links)
                .and_then(|(peer, index, delivery)| Some((peer, delivery, get_chunk(index)?))),
            Work::Reply(filter) => queue
                .pop_reply(now, filter, availability, links, excluded_peers, get_chunk)
                .map(|(peer, chunk)| (peer, Delivery::Reply, chunk)),
            Work::Scatter { .. } if forecasts.plans_first_copies(scatter.as_ref()?) => {
                forecasts.select_first_copy(now, scatter.as_mut()?, queue, links, get_chunk)
            }
            Work::Scatter { is_uplink_idle } => {
                let scatter = scatter.as_mut()?;
                if self.scatter_pacer.get_idle_time() > now {
                    self.wake_at = Some(self.scatter_pacer.get_idle_time());
                    return None;
                }
                let context = ScatterContext { availability, queue, links, timing };
                scatter
                    .select_chunk(now, &context, &mut self.recipients, is_uplink_idle, get_chunk)
                    .map(|(peer, index, delivery, chunk)| {
                        queue.assign_chunk(peer, index);
                        if let Some(bytes_per_us) = self.scatter_bytes_per_us {
                            self.scatter_pacer.record_send(
                                now,
                                CHUNK_LEN,
                                bytes_per_us,
                                timing.queue_us.max(links.get_pause_credit_us(timing)),
                            );
                        }
                        (peer, delivery, chunk)
                    })
            }
        };
        loads
            .into_iter()
            .for_each(|index| outbox.push_output(Output::LoadChunk { id: *id, index }));
        selected
    }
}

/// Halves the rate for other peers while a private peer's chunks are queued. The kernel serves its queue
/// in equal turns, so only without a queue can one connection carry most of the link.
fn drain_kernel_queue<S: ChunkScheme>(
    now: Timestamp,
    transfers: &[Transfer],
    outbox: &mut Outbox<S>,
) {
    let Outbox { links, timing, .. } = outbox;
    if transfers.iter().any(|it| it.queue.has_delayed_private_client(now, links, timing)) {
        links.charge_uplink(now, CHUNK_LEN, timing);
    }
}

/// Returns true if the last of `transfers` must wait, because most recipients are far behind with the
/// earlier ones that this node scatters. That bounds the memory which they need for a backlog.
fn is_held_back<S: ChunkScheme>(transfers: &[Transfer], outbox: &Outbox<S>) -> bool {
    let Some((last, earlier)) = transfers.split_last().filter(|(last, _)| last.scatter.is_some())
    else {
        return false;
    };
    let is_unfinished = |it: &&Transfer| {
        it.scatters_before(last) && it.availability.get_majority_completion().is_none()
    };
    let unfinished = || earlier.iter().filter(is_unfinished);
    let unfinished_bytes: u64 = unfinished().map(|it| it.get_commitment().witness_len).sum();
    let link_bytes = outbox.links.get_uplink_bytes_per_us() * outbox.timing.deadline_us as f64;
    let bytes_max = (link_bytes as u64 / 2).min(outbox.memory_cache_bytes / BACKLOG_MEMORY_DIVISOR);
    // The end of one witness always overlaps the start of the next, or the links would be idle.
    unfinished().count() > 1 && unfinished_bytes > bytes_max
}

/// Decides which scatters are held back, and ends each that can gain nothing more. The timer of one that waits its turn does not run.
pub(crate) fn finish_scatters<S: ChunkScheme>(
    now: Timestamp,
    transfers: &mut [Transfer],
    outbox: &Outbox<S>,
) {
    // Peers without pushes request from all witnesses at once, so none of those waits its turn.
    let is_recipient = |link: &Link| link.get_policy().is_scatter_target && link.supports_push();
    let has_recipient = outbox.links.list_links().any(|(_, link)| is_recipient(link));
    for position in 0..transfers.len() {
        if transfers[position].scatter.is_none() {
            continue;
        }
        let is_ahead = |it: &Transfer| {
            it.scatters_before(&transfers[position])
                && it.scatter.as_ref().is_some_and(|it| it.is_using_uplink(now, &outbox.timing))
        };
        let is_held_back = is_held_back(&transfers[..=position], outbox);
        let is_waiting =
            is_held_back || (has_recipient && transfers[..position].iter().any(is_ahead));
        transfers[position].is_held_back = is_held_back;
        let Transfer { scatter: slot, availability, queue, forecasts, lifecycle, .. } =
            &mut transfers[position];
        let Some(scatter) = slot else { continue };
        forecasts.set_waiting(is_waiting);
        // Peers that connect within the deadline would all request the same chunks from this node.
        let awaits_peers = availability.list_reporters().next().is_none()
            && lifecycle.get_age_us(now) < outbox.timing.deadline_us;
        if (is_waiting || awaits_peers) && scatter.has_unsent_chunks() {
            scatter.record_activity(now);
        }
        let Outbox { links, timing, .. } = outbox;
        let context = ScatterContext { availability, queue, links, timing };
        if slot.take_if(|scatter| scatter.is_finished(now, &context)).is_some() {
            availability.review_all_offers();
        }
    }
}
