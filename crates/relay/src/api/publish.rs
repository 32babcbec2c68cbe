//! `PUT /v1/witnesses/{block}`: hash, record, sign, announce, and store, in that order.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use bytes::Bytes;
use http_body_util::BodyExt;
use witness_body_store::BodySource;
use witness_client::types::CommitmentBody;
use witness_commitment::{Commitment, CommitmentId, Hash, PublicKey, VerifiedAnnouncement};
use witness_protocol::{BlockId, CommitmentKey, Event, PublishError, PublishTarget, WaitingFor};

use super::extract::{Path, Query, WaitQuery};
use super::publish_tracker::PublishGuard;
use super::signing_status::{QUERY_TIMEOUT, describe_unrecorded_block};
use super::upload::{Reservation, Upload, WitnessBody, check_witness_len, receive_witness};
use super::{Api, ApiError, ApiState, Cause, describe_commitment, run_blocking};
use crate::engine_handle::RelayNode;
use crate::panics::spawn_task;
use crate::signer::Signer;
use crate::storage::SignError;

const BACKLOG_RECHECK_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct PublishQuery {
    pub(super) timeout_ms: u64,
    /// No other key signs.
    pub(super) producer: Option<PublicKey>,
    /// No other bytes are signed.
    pub(super) witness_root: Option<Hash>,
    pub(super) epoch: Option<u64>,
}

impl PublishQuery {
    fn check_epoch(&self, node: &RelayNode) -> Result<(), ApiError> {
        Ok(self.epoch.map_or(Ok(()), |epoch| node.get_chain_view().check_epoch(epoch))?)
    }

    fn check_producer(
        &self,
        api: &Api,
        block: BlockId,
        scheduled: PublicKey,
    ) -> Result<(), ApiError> {
        let Some(producer) = self.producer.filter(|it| *it != scheduled) else { return Ok(()) };
        let message =
            format!("the producer of height {} is {scheduled}, not {producer}", block.height);
        let has_key = api.relay.signers.list_producers().contains(&producer);
        Err(ApiError::new(if has_key { Cause::NotScheduled } else { Cause::MissingKey }, message))
    }
}

pub(super) async fn put_witness(
    State(api): ApiState,
    block: Result<Path<BlockId>, ApiError>,
    query: Result<Query<PublishQuery>, ApiError>,
    body: Result<WitnessBody, ApiError>,
) -> Result<Json<CommitmentBody>, ApiError> {
    let started_at = Instant::now();
    let Path(block) = block.map_err(|error| error.with_signed(false))?;
    let producer = query.as_ref().ok().and_then(|query| query.0.producer);
    let has_root = query.as_ref().is_ok_and(|query| query.0.witness_root.is_some());
    let result = async {
        let Query(query) = query?;
        let guard = api.relay.publishes.begin_publish(block);
        let upload = receive_upload(&api, block, query, body?.0).await?;
        // A task of its own: once the block is signed, a client's disconnect must not stop the rest.
        spawn_task(publish_upload(api.clone(), block, query, upload, guard))
            .await
            .expect("publishing panicked")
    };
    let announcement = match result.await {
        Ok(announcement) => announcement,
        Err(error) => {
            let signed = may_be_signed(&api, block, producer);
            let signed = tokio::time::timeout(QUERY_TIMEOUT, signed).await;
            return Err(error.with_signed(has_root || signed.unwrap_or(true)));
        }
    };
    api.relay.metrics.record_publish(started_at.elapsed());
    Ok(Json(api.relay.engine.query_node(|node| describe_commitment(node, &announcement))))
}

/// Makes every check that needs no witness byte, and then reads the witness.
async fn receive_upload(
    api: &Arc<Api>,
    block: BlockId,
    query: PublishQuery,
    body: Body,
) -> Result<Upload, ApiError> {
    // A ready node catches up again on a height at which it had to drop a commitment.
    let get_waiting_for = |node: &RelayNode| {
        let is_waiting = query.check_epoch(node).is_ok()
            && matches!(node.check_publish(block), Err(PublishError::NotReady));
        is_waiting.then(|| node.get_waiting_for(block.height).unwrap_or(WaitingFor::Peers))
    };
    let deadline = WaitQuery { timeout_ms: query.timeout_ms }.compute_deadline();
    api.wait_for_catch_up(block, deadline, get_waiting_for).await?;
    let result = api.relay.engine.query_node(|node| node.check_publish(block));
    if matches!(result, Err(PublishError::TooManyBlocks { .. })) {
        api.relay.engine.update_node(|node, now| node.prepare_publish(now, block));
        api.wait_for_catch_up(block, deadline, get_waiting_for).await?;
    }
    // Until then, the peers may have a roster or a limit that this node lacks.
    let len_max = api.relay.engine.query_node(|node| {
        let existing = node.check_publish(block).ok().and_then(|target| target.existing);
        let signed_len = existing.map_or(0, |it| it.commitment.witness_len);
        node.get_max_witness_len(block.height).max(signed_len)
    });
    if let Some(witness_len) = body.size_hint().exact() {
        check_witness_len(witness_len, len_max)?;
    }
    find_signer(api, block, query)?;
    api.relay.engine.update_node(|node, now| node.begin_upload(now));
    let inspecting_api = api.clone();
    let body = Body::new(body.inspect_frame(move |frame| {
        inspecting_api.read_priority.reserve_thread(frame.data_ref().map_or(0, Bytes::len))
    }));
    receive_witness(body, len_max, &api.upload_budget.publishes).await
}

async fn publish_upload(
    api: Arc<Api>,
    block: BlockId,
    query: PublishQuery,
    upload: Upload,
    mut guard: PublishGuard,
) -> Result<VerifiedAnnouncement, ApiError> {
    if let Some(root) = query.witness_root.filter(|root| *root != upload.witness_root) {
        let message = format!("the bytes have witness_root {}, not {root}", upload.witness_root);
        return Err(ApiError::new(Cause::WitnessConflict, message));
    }
    // Without a durable commitment the relay could announce the witness, but not serve it.
    if api.relay.records.get_error().is_some() {
        api.sync_records().await?;
    }
    // The schedule or the known commitments may have changed during the upload.
    let (target, signer) = find_signer(&api, block, query)?;
    let commitment = Commitment {
        height: block.height,
        block_hash: block.block_hash,
        witness_len: upload.witness_len,
        witness_root: upload.witness_root,
        producer: target.producer,
    };
    check_target(&target, &commitment)?;
    let is_repeat = target.existing.is_some() || target.tombstone_digest.is_some();
    // Only a witness that is signed already may exceed a limit that a roster has lowered since.
    if !is_repeat {
        let len_max = api.relay.engine.query_node(|node| node.get_max_witness_len(block.height));
        check_witness_len(commitment.witness_len, len_max)?;
    }
    check_record_coverage(&api, target.producer, block).await?;

    let relay = api.relay.clone();
    let reservation =
        run_blocking(move || relay.body_queue.reserve_space(&commitment, BodySource::Publish));
    let reservation = api.watch_write(reservation).await.map_err(ApiError::storage_failed)?;

    if !guard.try_begin_signing() {
        return Err(ApiError::stopping());
    }
    let finalized_height = api.relay.engine.query_node(|node| node.get_status().finalized_height);
    let sign = || signer.clone().sign_commitment(commitment, finalized_height, is_repeat);
    let mut result = sign().await;
    if let Err(SignError::Storage { path_without_space: Some(path), .. }) = &result {
        let (relay, path) = (api.relay.clone(), path.clone());
        if api.watch_write(run_blocking(move || relay.body_queue.release_space(&path))).await {
            result = sign().await;
        }
    }
    let announcement = match result {
        Err(error @ SignError::Conflict(_)) => Err(error),
        // A known signature needs no signing record.
        result => result.or_else(|error| target.existing.ok_or(error)),
    };
    let announcement = announcement.map_err(|error| match error {
        SignError::Conflict(signed_root) => describe_conflict(signed_root),
        SignError::Closed(_) => ApiError::new(Cause::HeightClosed, error),
        SignError::Storage { .. } => {
            api.relay.metrics.record_storage_error();
            ApiError::storage_failed(error)
        }
        SignError::Unavailable(_) => describe_unavailable_signer(error),
    })?;
    if !guard.try_begin_announcing() {
        return Err(ApiError::stopping());
    }
    // Finality, the schedule or another relay with this key may have overtaken the signature. The body
    // must then not be stored: a start without `state.redb` takes an own file for an accepted commitment.
    let result = api.relay.engine.call_engine(|engine, now| {
        query.check_epoch(engine.get_node())?;
        let target = engine.get_node().check_publish(block).map_err(describe_publish_error)?;
        check_target(&target, &commitment)?;
        api.relay.records.queue_published_record(commitment);
        engine.handle_event(now, Event::Publish { announcement, chunks: upload.chunks.clone() });
        Ok::<_, ApiError>(())
    });
    api.relay.engine.wake_driver();
    result?;

    // Serving waits for the commitment's fsync, so that goes to the disk before the body.
    let record_result = api.sync_records().await;
    let (relay, chunks) = (api.relay.clone(), upload.chunks);
    let body_result = run_blocking(move || {
        let result = relay.body_queue.store_body(
            &commitment,
            &chunks,
            Some(&announcement),
            BodySource::Publish,
        );
        drop(reservation);
        result
    });
    let body_result = api.watch_write(body_result).await;
    spawn_task(release_memory(api.clone(), commitment.compute_id(), upload.reservation));
    body_result.map_err(|error| {
        ApiError::storage_failed(format!("the witness is signed, but cannot be stored: {error}"))
    })?;
    record_result?;
    tracing::info!(block.height, %block.block_hash, commitment.witness_len, "witness published");
    Ok(announcement)
}

/// Returns a witness's part of the upload budget once the core no longer holds it back. So a backlog
/// makes further uploads wait, where it would otherwise displace the waiting witnesses to disk.
async fn release_memory(api: Arc<Api>, id: CommitmentId, reservation: Reservation) {
    while api.relay.engine.query_node(|node| node.is_held_back(&id)) {
        tokio::time::sleep(BACKLOG_RECHECK_INTERVAL).await;
    }
    drop(reservation);
}

/// Fails if `producer`, a key of this relay, may have signed `block` with another signing record than
/// its present one, or if its record or signer cannot tell.
async fn check_record_coverage(
    api: &Api,
    producer: PublicKey,
    block: BlockId,
) -> Result<(), ApiError> {
    let signed_blocks = api.relay.engine.query_node(|node| node.list_adjacent_signed_blocks(block));
    let signer = api.relay.signers.get_signer(producer).expect("the relay has this key");
    let unrecorded = signer.find_unrecorded_block(producer, block, signed_blocks).await;
    unrecorded.map_err(describe_unavailable_signer)?.map_or(Ok(()), |unrecorded| {
        Err(ApiError::new(
            Cause::NotReady,
            describe_unrecorded_block(producer, unrecorded, block.height),
        ))
    })
}

fn check_target(target: &PublishTarget, commitment: &Commitment) -> Result<(), ApiError> {
    if target.producer != commitment.producer {
        let message =
            format!("the producer of height {} is now {}", commitment.height, target.producer);
        return Err(ApiError::new(Cause::NotScheduled, message));
    }
    if let Some(root) = target.header_root.filter(|root| *root != commitment.witness_root) {
        let message = format!("the header of this block has witness_root {root}");
        return Err(ApiError::new(Cause::WitnessConflict, message));
    }
    match target.existing.filter(|existing| existing.commitment != *commitment) {
        Some(existing) => Err(describe_conflict(existing.commitment.witness_root)),
        None if target.tombstone_digest.is_some_and(|it| it != commitment.compute_id().digest) => {
            let message = "the producer has signed another witness for this block, whose \
                           commitment the relay has pruned";
            Err(ApiError::new(Cause::WitnessConflict, message))
        }
        None => Ok(()),
    }
}

fn describe_publish_error(error: PublishError) -> ApiError {
    match error {
        PublishError::NotReady | PublishError::TooManyBlocks { .. } => {
            ApiError::not_ready(WaitingFor::Peers)
        }
        PublishError::Unscheduled { .. } => ApiError::new(Cause::NotScheduled, error),
        PublishError::Finalized { .. } => ApiError::new(Cause::Finalized, error),
        PublishError::Equivocated => ApiError::new(Cause::Equivocated, error),
        PublishError::StoreFull { .. } => {
            ApiError::storage_failed(format!("{error}: send PUT /v1/finalized"))
        }
    }
}

fn find_signer(
    api: &Api,
    block: BlockId,
    query: PublishQuery,
) -> Result<(PublishTarget, Signer), ApiError> {
    let target = api
        .relay
        .engine
        .query_node(|node| query.check_epoch(node).map(|()| node.check_publish(block)))?;
    if matches!(target, Err(PublishError::StoreFull { .. })) {
        api.relay.metrics.record_storage_error();
    }
    if matches!(target, Err(PublishError::Unscheduled { .. }))
        && api.relay.signers.list_producers().is_empty()
    {
        let message = "the relay has no key: producer_key_files and signer.producers are empty";
        return Err(ApiError::new(Cause::MissingKey, message));
    }
    let target = target.map_err(describe_publish_error)?;
    query.check_producer(api, block, target.producer)?;
    let signer = api.relay.signers.get_signer(target.producer).ok_or_else(|| {
        let message = format!(
            "the producer of height {} is {}, whose key is not in producer_key_files or \
             signer.producers",
            block.height, target.producer
        );
        ApiError::new(Cause::MissingKey, message)
    })?;
    Ok((target, signer))
}

/// Like [`is_signed`], but it also waits for the other publishes of `block`. One that its client has
/// abandoned would otherwise sign after the reply.
async fn may_be_signed(api: &Api, block: BlockId, named: Option<PublicKey>) -> bool {
    if api.relay.publishes.has_publish(block) {
        if is_signed(api, block, named).await {
            return true;
        }
        api.relay.publishes.wait_for_block(block).await;
    }
    is_signed(api, block, named).await
}

/// Returns false only if the scheduled key is known to have signed no witness for `block`, here or
/// elsewhere. If the relay lacks that key, or the publish has `named` another, each of its keys counts:
/// a later schedule may name any.
async fn is_signed(api: &Api, block: BlockId, named: Option<PublicKey>) -> bool {
    let mut producers = api.relay.signers.list_producers();
    let (scheduled, is_known) = api.relay.engine.query_node(|node| {
        let is_known = match node.check_publish(block) {
            Ok(target) => {
                target.existing.is_some()
                    || target.tombstone_digest.is_some()
                    || target.header_root.is_some()
            }
            // Until catch-up ends, a peer may have a signature that the signing record has lost.
            Err(
                PublishError::Equivocated
                | PublishError::NotReady
                | PublishError::TooManyBlocks { .. },
            ) => true,
            Err(_) => node.get_commitment(block).is_some(),
        };
        (node.get_schedule().get_producer(block.height), is_known)
    });
    if is_known {
        return true;
    }
    if let Some(scheduled) = scheduled.filter(|producer| producers.contains(producer)) {
        if check_record_coverage(api, scheduled, block).await.is_err() {
            return true;
        }
        producers.retain(|it| *it == scheduled || named.is_some_and(|named| named != scheduled));
    }
    let has_signature = api.relay.engine.query_node(|node| {
        producers.iter().any(|producer| node.has_signature(&CommitmentKey::new(block, *producer)))
    });
    has_signature || api.relay.signers.may_have_signed(&producers, block).await.unwrap_or(true)
}

fn describe_unavailable_signer(error: SignError) -> ApiError {
    ApiError::new(Cause::SignerUnavailable, error)
}

fn describe_conflict(signed_root: Hash) -> ApiError {
    ApiError::new(Cause::WitnessConflict, SignError::Conflict(signed_root))
}
