//! What becomes of a received chunk: its credit is checked, then it is verified and kept.
//!
//! Only two things are offenses: a chunk beyond this node's credit, and one that fails verification.

use witness_commitment_store::{CommitmentStore, Offense};
use witness_link::ServiceClass;
use witness_primitives::{FrameClass, PeerKey, Timestamp};
use witness_wire::{ChunkScheme, Delivery, Message, Progress};

use crate::deferred::{DeferredChunks, NewChunk};
use crate::outbox::{Outbox, Output};
use crate::scheduler::{Ending, Scheduler};
use crate::table::Table;

/// One chunk frame from `peer`.
pub(crate) struct Arrival<R> {
    pub peer: PeerKey,
    pub progress: Progress,
    pub delivery: Delivery,
    pub chunk: R,
}

/// Uses up the credit under which a chunk was sent.
pub(crate) fn check_credit<S: ChunkScheme>(
    now: Timestamp,
    arrival: &Arrival<S::Raw>,
    scheduler: &mut Scheduler,
    outbox: &mut Outbox<S>,
) -> Result<(), Box<Offense>> {
    let (peer, request) = (arrival.peer, (arrival.progress.id, S::get_index(&arrival.chunk)));
    let Outbox { links, timing, .. } = outbox;
    let has_credit = match arrival.delivery {
        Delivery::Reply => {
            let is_open =
                scheduler.finish_request(now, peer, request, Ending::Served, links, timing);
            links[peer].remove_open_requests(is_open.into());
            is_open
        }
        Delivery::Push | Delivery::Scatter => links[peer].receive_push(),
    };
    let byte_count = S::get_encoded_len(&arrival.chunk) as u64;
    if has_credit { Ok(()) } else { Err(Box::new(Offense::UnrequestedBytes { byte_count })) }
}

/// Returns `Useful` if the chunk was new, and `Wasted` if it was not, cannot be used or is deferred.
pub(crate) fn keep_chunk<S: ChunkScheme>(
    now: Timestamp,
    Arrival { peer, progress, delivery, chunk }: Arrival<S::Raw>,
    table: &mut Table<S>,
    scheduler: &mut Scheduler,
    deferred: &mut DeferredChunks<S::Verified>,
    store: &CommitmentStore,
    outbox: &mut Outbox<S>,
) -> Result<FrameClass, Box<Offense>> {
    let (id, index) = (progress.id, S::get_index(&chunk));
    scheduler.sources.record_chunk(peer);
    let Some(transfer) = table.find_transfer_mut(&id) else {
        if !table.bodies.is_held(&id) {
            outbox.links[peer].record_discarded_chunk(id.height);
        }
        return Ok(FrameClass::Wasted);
    };
    if transfer.availability.find_exchange(peer).is_some_and(|exchange| exchange.is_excluded()) {
        // An origin that goes on scattering would use up the credit for its next witness.
        if delivery != Delivery::Reply {
            outbox.send_message(now, peer, Message::Withdraw(id));
        }
        return Ok(FrameClass::Wasted);
    }
    transfer.receive_progress(now, peer, &progress, outbox);
    let commitment = *transfer.get_commitment();
    let is_new = !transfer.availability.is_held(index);
    if delivery == Delivery::Reply {
        scheduler.record_chunk(is_new);
    }
    // An origin requests chunks back to test its peers.
    let is_probe = delivery == Delivery::Reply && transfer.scatter.is_some();
    if !is_new && !is_probe && delivery != Delivery::Scatter {
        return Ok(FrameClass::Wasted);
    }
    let Ok(verified) = S::verify_chunk(&commitment, chunk) else {
        transfer.exclude_peer(now, peer, outbox);
        return Err(Box::new(Offense::InvalidChunk {
            commitment: *transfer.announcement,
            chunk_index: index,
        }));
    };
    if !is_new {
        // The origin repeats a chunk because its other peers lack it.
        if delivery == Delivery::Scatter {
            transfer.forward_chunk(now, peer, index, is_new, outbox);
        }
        return Ok(FrameClass::Wasted);
    }
    let chunk = NewChunk { sender: peer, delivery, id, index, chunk: verified };
    let is_needed = |id, index| {
        table.find_transfer(&id).is_some_and(|transfer| !transfer.availability.is_held(index))
    };
    let awaited_server = deferred.find_server(id, index);
    if awaited_server == Some(peer) {
        deferred.refund_server(&outbox.links[peer].get_identity());
    } else if let Some(server) = scheduler.find_low_credit_server(&chunk, &outbox.links, is_needed)
    {
        if awaited_server.is_some() {
            return Ok(FrameClass::Wasted);
        }
        if deferred.try_charge_server(now, outbox.links[server].get_identity()) {
            deferred.defer_chunk(now, chunk, server, &outbox.timing);
            return Ok(FrameClass::Wasted);
        }
    }
    let is_inserted = insert_chunk(now, chunk, table, scheduler, store, outbox);
    Ok(if is_inserted { FrameClass::Useful } else { FrameClass::Wasted })
}

/// Ends the deferrals that are due, and keeps each chunk that is still missing.
pub(crate) fn release_deferred_chunks<S: ChunkScheme>(
    now: Timestamp,
    table: &mut Table<S>,
    scheduler: &mut Scheduler,
    deferred: &mut DeferredChunks<S::Verified>,
    store: &CommitmentStore,
    outbox: &mut Outbox<S>,
) {
    let is_awaited = |server, id, index| scheduler.is_reply_awaited(server, id, index);
    for chunk in deferred.take_due_chunks(now, is_awaited) {
        let NewChunk { sender: peer, delivery, id, index, .. } = chunk;
        let Some(transfer) = table.find_transfer_mut(&id) else { continue };
        let is_connected = outbox.links.find_link(peer).is_some();
        let len = transfer.get_commitment().get_chunk_len(index).unwrap_or(0) as u64;
        if transfer.availability.is_held(index) {
            if is_connected && delivery == Delivery::Scatter {
                transfer.forward_chunk(now, peer, index, false, outbox);
            }
        } else if insert_chunk(now, chunk, table, scheduler, store, outbox) && is_connected {
            outbox.push_output(Output::DeferredChunkUsed { peer, len });
        }
    }
}

/// Adds a missing chunk to its open transfer. Returns false if there is no memory for the body.
/// The sender of a deferred chunk may have disconnected.
fn insert_chunk<S: ChunkScheme>(
    now: Timestamp,
    NewChunk { sender: peer, delivery, id, index, chunk }: NewChunk<S::Verified>,
    table: &mut Table<S>,
    scheduler: &mut Scheduler,
    store: &CommitmentStore,
    outbox: &mut Outbox<S>,
) -> bool {
    let transfer = table.find_transfer_mut(&id).expect("the transfer is open");
    let commitment = *transfer.get_commitment();
    if transfer.lifecycle.is_stalled() {
        outbox.push_output(Output::BodyChanged(id));
    }
    transfer.lifecycle.record_progress(now);
    if !table.reserve_memory(now, &id, store, outbox) {
        let transfer = table.find_transfer_mut(&id).expect("the transfer is open");
        if outbox.links.find_link(peer).is_some() {
            transfer.discarded_senders.insert(peer);
        }
        return false;
    }
    if table.bodies.insert_chunk(now, &id, index, chunk) {
        outbox.push_output(Output::ChunksReadable(commitment));
    }
    let transfer = table.find_transfer_mut(&id).expect("reserving memory keeps this transfer");
    transfer.availability.add_held(index);
    let sender_class = outbox.links.find_link(peer).map(|link| link.get_policy().service_class);
    if sender_class.is_some() {
        scheduler.sources.record_useful_chunk(peer);
    }

    // The next offer cancels the other requests for this chunk.
    scheduler
        .list_servers(id, index)
        .for_each(|server| transfer.availability.schedule_offer(server));
    // Peers request nothing from an origin, so it scatters what it requests from its producer.
    let needs_scatter = transfer.scatter.is_some()
        && sender_class == Some(ServiceClass::Preferred)
        && transfer.availability.find_exchange(peer).is_some_and(|it| it.is_complete());
    let is_upstream = outbox.links.find_link(peer).is_some_and(|it| it.get_policy().is_upstream);
    if is_upstream && transfer.lifecycle.has_been_live() {
        transfer.start_scatter(now, index..index + 1, outbox);
    } else if (delivery == Delivery::Scatter && sender_class.is_some()) || needs_scatter {
        transfer.forward_chunk(now, peer, index, true, outbox);
    } else if let Some(scatter) = &mut transfer.scatter {
        scatter.add_foreign_chunk(now, index, &outbox.timing);
    } else if delivery == Delivery::Push && sender_class.is_some() {
        transfer.push_within_region(now, peer, index, outbox);
    }
    if transfer.is_complete() {
        transfer.lifecycle.record_completion(now);
        // An origin holds its next witnesses back until most of its peers have this one.
        transfer
            .forecasts
            .list_origins()
            .for_each(|peer| transfer.availability.schedule_offer(peer));
        // So does a peer that fetches old witnesses for this node, which needs a query.
        let has_queried = !transfer.lifecycle.skips_query || transfer.lifecycle.has_stalled();
        if has_queried && !transfer.lifecycle.has_been_live() {
            let peers: Vec<_> =
                transfer.availability.list_exchanges().map(|(peer, _)| peer).collect();
            peers.into_iter().for_each(|peer| transfer.availability.schedule_offer(peer));
        }
        if transfer.lifecycle.has_stalled() {
            outbox.push_output(Output::DownloadRecovered);
        }
        outbox.push_output(Output::BodyCompleted(commitment));
    }
    true
}
