//! One round of all downloads: requests go out in the order of priority, and stalls are detected.

use witness_commitment::CommitmentId;
use witness_commitment_store::CommitmentStore;
use witness_link::{Link, Links, ServiceClass, Timing};
use witness_primitives::{PeerKey, Timestamp};
use witness_wire::ChunkScheme;

use crate::outbox::{Outbox, Output};
use crate::priority::Class;
use crate::scheduler::{Download, Scheduler, get_core_wait_us};
use crate::table::Table;
use crate::transfer::Transfer;
use crate::transfers::history::{compute_window_share, is_prefetch_paused};
use crate::uplink::sends_first_copy;

/// A download is finishing once it lacks at most one chunk in this many.
const FINISHING_DIVISOR: u32 = 32;

pub(crate) fn request_chunks<S: ChunkScheme>(
    now: Timestamp,
    table: &mut Table<S>,
    scheduler: &mut Scheduler,
    store: &CommitmentStore,
    outbox: &mut Outbox<S>,
) {
    let is_live_download = |it: &&Transfer| it.is_downloading() && it.lifecycle.is_live();
    let live_ids: Vec<_> =
        table.list_transfers().iter().filter(is_live_download).map(|it| it.id).collect();
    let is_finishing =
        live_ids.len() == 1 && table.find_transfer(&live_ids[0]).is_some_and(lacks_few_chunks);
    for (peer, id) in
        scheduler.expire_requests(now, &live_ids, is_finishing, &outbox.links, &outbox.timing)
    {
        outbox.push_output(Output::PeerOverdue(peer, id));
    }
    let ids: Vec<_> =
        table.list_transfers().iter().filter(|it| !it.is_complete()).map(|it| it.id).collect();
    let is_prefetch_paused = is_prefetch_paused(now, &live_ids, table, outbox);
    // Even a tenth of the window can fill the link from near peers, and so take the cores.
    let is_catch_up_paused = (is_prefetch_paused && outbox.links.is_starved())
        || check_producer_pause(now, table.list_transfers(), outbox);
    for id in ids {
        let has_memory = table.bodies.find_body(&id).is_some();
        let Some(transfer) = table.find_transfer_mut(&id) else { continue };
        let is_paused =
            is_catch_up_paused || (is_prefetch_paused && transfer.lifecycle.is_prefetch);
        if is_paused && !transfer.lifecycle.is_live() {
            transfer.lifecycle.record_wait(now);
            check_trickle(now, true, transfer, outbox);
            continue;
        }
        transfer.availability.release_offers(now);
        // Memory is reserved only once there is something to put into it.
        let needs_memory = !has_memory
            && (transfer.availability.has_obtainable_chunk() || transfer.has_forecast());
        let has_memory =
            has_memory || (needs_memory && table.reserve_memory(now, &id, store, outbox));
        let Some(transfer) = table.find_transfer_mut(&id) else { continue };
        if has_memory {
            // A peer sends no chunk twice, unless a query starts the exchange over.
            for peer in std::mem::take(&mut transfer.discarded_senders) {
                transfer.send_offer(now, peer, true, outbox);
            }
            let download = Download {
                id,
                availability: &transfer.availability,
                is_live: transfer.lifecycle.is_live(),
                window_share: compute_window_share(transfer, outbox),
            };
            for (peer, indexes) in
                scheduler.select_requests(now, &download, &outbox.links, &outbox.timing)
            {
                transfer.send_request(now, peer, indexes, outbox);
            }
        }
        // On a slow link, the replies may wait behind the chunks of another witness.
        let is_queued = outbox.links.is_downlink_congested() && scheduler.is_window_full();
        // A stall would put the last chunks behind every later witness.
        let is_queued = is_queued
            || (outbox.links.has_inbound_queue()
                && lacks_few_chunks(transfer)
                && scheduler.has_unexpired_request(id));
        let is_waiting = (needs_memory && !has_memory)
            || is_queued
            || is_behind_another(now, table, &id, &outbox.timing);
        let Some(transfer) = table.find_transfer_mut(&id) else { continue };
        if is_waiting {
            transfer.lifecycle.record_wait(now);
        }
        // Both checks run in each round, because they keep timers.
        if check_stall(now, transfer, outbox) | check_trickle(now, is_waiting, transfer, outbox) {
            search_sources(now, transfer, scheduler, outbox);
        }
    }
    let (transfers, bodies) = table.list_transfers_mut();
    for transfer in transfers {
        defer_withholders(now, transfer, scheduler, outbox);
        let has_memory = bodies.find_body(&transfer.id).is_some();
        let input = scheduler.build_forecast_input(transfer.id, has_memory);
        transfer.exchange_forecasts(now, &input, &mut scheduler.sources, outbox);
    }
    if scheduler.is_window_full() {
        outbox.links.record_full_window();
    }
}

/// Returns true if old downloads pause for this node's upload or first copy. The pause covers at most one
/// deadline in three, because a producer's uplink can be busy all the time.
fn check_producer_pause<S: ChunkScheme>(
    now: Timestamp,
    transfers: &[Transfer],
    outbox: &mut Outbox<S>,
) -> bool {
    let is_producing = outbox.upload_ends_at.is_some_and(|ends_at| now < ends_at)
        || sends_first_copy(now, transfers, outbox);
    if !is_producing || transfers.iter().all(|it| it.is_complete() || it.lifecycle.is_live()) {
        return false;
    }
    let deadline_us = outbox.timing.deadline_us;
    outbox.catch_up_paused_at.take_if(|paused_at| now >= *paused_at + 3 * deadline_us);
    now < *outbox.catch_up_paused_at.get_or_insert(now) + deadline_us
}

fn lacks_few_chunks(transfer: &Transfer) -> bool {
    transfer.availability.get_missing_count() <= transfer.get_chunk_count() / FINISHING_DIVISOR
}

/// Serves those peers last that pass nothing on. Where they are half of a region, they would take
/// half of the other nodes' uplinks. Forecasts have their own rule for that.
fn defer_withholders<S: ChunkScheme>(
    now: Timestamp,
    transfer: &mut Transfer,
    scheduler: &Scheduler,
    outbox: &Outbox<S>,
) {
    for peer in transfer.queue.list_clients() {
        let link = &outbox.links[peer];
        if !link.exchanges_forecasts() && link.get_policy().service_class == ServiceClass::Normal {
            transfer
                .queue
                .set_deferred(peer, scheduler.is_withholding(now, peer, link, &outbox.timing));
        }
    }
}

/// Returns true if the download `id` waits its turn: here, because it has a source, or at its
/// origin, which sends one witness after another. Any other download without a source has stalled.
/// None waits for a trickle.
fn is_behind_another<S: ChunkScheme>(
    now: Timestamp,
    table: &Table<S>,
    id: &CommitmentId,
    timing: &Timing,
) -> bool {
    let Some(transfer) = table.find_transfer(id) else { return false };
    let signer = &transfer.get_commitment().producer;
    let mut earlier = (table.list_transfers().iter().take_while(|it| it.id != *id))
        .filter(|it| it.downloads_before(now, signer, timing) && !it.lifecycle.needs_sources())
        .filter(|it| table.bodies.find_body(&it.id).is_some())
        .peekable();
    earlier.peek().is_some()
        && (transfer.availability.has_obtainable_chunk()
            || transfer.has_forecast()
            || (transfer.lifecycle.is_live() && earlier.any(|it| it.has_signer(signer))))
}

fn list_neighbors(links: &Links) -> impl Iterator<Item = (PeerKey, &Link)> {
    links.list_links().filter(|(_, link)| link.get_policy().is_queried())
}

/// Returns true if the download has had no chunk for so long that a search is due.
fn check_stall<S: ChunkScheme>(
    now: Timestamp,
    transfer: &mut Transfer,
    outbox: &Outbox<S>,
) -> bool {
    let Outbox { links, timing, .. } = outbox;
    let is_sought =
        transfer.lifecycle.get_publish_time().is_none() && !transfer.availability.has_offers();
    // A holder of an old witness answers a query at once. A peer can claim any round trip.
    let timeout_us = match is_sought {
        false => timing.get_stall_us() + get_core_wait_us(links),
        true => {
            let rtt_us = list_neighbors(links).map(|(_, link)| link.get_rtt_us()).max();
            rtt_us.unwrap_or(0).min(timing.get_stall_us())
                + 4 * timing.queue_us
                + links.get_loop_delay_us()
        }
    };
    transfer.lifecycle.check_stall(now, timeout_us, timing)
}

/// Returns true if the sources of the download have been so slow that a search is due.
fn check_trickle<S: ChunkScheme>(
    now: Timestamp,
    is_waiting: bool,
    transfer: &mut Transfer,
    outbox: &Outbox<S>,
) -> bool {
    let Outbox { links, timing, .. } = outbox;
    let is_limited_here = is_waiting || links.has_inbound_queue() || links.is_starved();
    let is_measured = !is_limited_here && !transfer.lifecycle.is_stalled();
    transfer.lifecycle.trickle.check_rate(now, is_measured, &transfer.availability, links, timing)
}

/// Asks all neighbors again for a witness, and to fetch it if they lack it.
fn search_sources<S: ChunkScheme>(
    now: Timestamp,
    transfer: &mut Transfer,
    scheduler: &mut Scheduler,
    outbox: &mut Outbox<S>,
) {
    transfer.lifecycle.record_search();
    scheduler.abandon_expired_requests();
    // A query voids the open requests, which would start a slow transfer over. The peer then also
    // serves this node last, so a download that is only slow does not query its sources.
    let needs_query = |peer| {
        let exchange = transfer.availability.find_exchange(peer);
        let is_source = exchange.is_some_and(|it| it.get_offered_count() > 0);
        !scheduler.has_open_request(peer, transfer.id)
            && (transfer.lifecycle.is_stalled() || !is_source)
    };
    let queries: Vec<_> =
        list_neighbors(&outbox.links).map(|(peer, _)| (peer, needs_query(peer))).collect();
    for (peer, is_query) in queries {
        if !transfer.availability.find_exchange(peer).is_some_and(|it| it.is_excluded()) {
            // A prefetch has assumed the peer's offers. Its real ones must count again after a reject.
            if is_query && transfer.lifecycle.skips_query {
                transfer.availability.remove_peer(peer);
            }
            transfer.availability.add_peer(peer);
            transfer.send_offer(now, peer, is_query, outbox);
        }
    }
    outbox.push_output(Output::BodyChanged(transfer.id));
    outbox.push_output(Output::DownloadStalled(*transfer.get_commitment()));
    if transfer.lifecycle.get_class() == Class::Demanded && !transfer.lifecycle.has_been_live() {
        outbox.push_output(Output::DemandStalled(*transfer.get_commitment()));
    }
}
