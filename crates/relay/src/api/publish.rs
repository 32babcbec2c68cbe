//! `PUT /v1/witnesses/{block}`: hash, record, sign, announce, and store, in that order.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use witness_client::types::CommitmentBody;
use witness_commitment::{Commitment, Hash, VerifiedAnnouncement};
use witness_protocol::{BlockId, Event, PublishError, PublishTarget, WaitingFor};

use super::extract::{Path, Query, WaitQuery};
use super::upload::{Upload, WitnessBody, check_witness_len, receive_witness};
use super::{Api, ApiError, ApiState, describe_commitment, run_blocking};
use crate::engine_handle::RelayNode;
use crate::signer::Signer;
use crate::storage::SignError;

pub(super) async fn put_witness(
    State(api): ApiState,
    block: Result<Path<BlockId>, ApiError>,
    query: Result<Query<WaitQuery>, ApiError>,
    body: Result<WitnessBody, ApiError>,
) -> Result<Json<CommitmentBody>, ApiError> {
    let started_at = Instant::now();
    let Path(block) = block.map_err(|error| error.with_signed(false))?;
    let result = async {
        let upload = receive_upload(&api, block, query?.0, body?.0).await?;
        // A task of its own: once the block is signed, a client's disconnect must not stop the rest.
        tokio::spawn(publish_upload(api.clone(), block, upload)).await.expect("publishing panicked")
    };
    let announcement = result.await.map_err(|error| error.with_signed(is_signed(&api, block)))?;
    api.relay.metrics.record_publish(started_at.elapsed());
    Ok(Json(api.relay.engine.query_node(|node| describe_commitment(node, &announcement))))
}

/// Makes every check that needs no witness byte, and then reads the witness.
async fn receive_upload(
    api: &Api,
    block: BlockId,
    query: WaitQuery,
    body: Body,
) -> Result<Upload, ApiError> {
    let len_max = api.relay.engine.query_node(|node| node.get_max_witness_len(block.height));
    if let Some(witness_len) = body.size_hint().exact() {
        check_witness_len(witness_len, len_max)?;
    }
    // A ready node catches up again on a height at which it had to drop a commitment.
    let get_waiting_for = |node: &RelayNode| {
        let is_waiting = matches!(node.check_publish(block), Err(PublishError::NotReady));
        is_waiting.then(|| node.get_waiting_for(block.height).unwrap_or(WaitingFor::Peers))
    };
    api.wait_for_catch_up(block, query.compute_deadline(), get_waiting_for).await?;
    find_signer(api, block)?;
    receive_witness(body, len_max, &api.upload_budget).await
}

async fn publish_upload(
    api: Arc<Api>,
    block: BlockId,
    upload: Upload,
) -> Result<VerifiedAnnouncement, ApiError> {
    // The schedule or the known commitments may have changed during the upload.
    let (target, signer) = find_signer(&api, block)?;
    let commitment = Commitment {
        height: block.height,
        block_hash: block.block_hash,
        witness_len: upload.witness_len,
        witness_root: upload.witness_root,
        producer: target.producer,
    };
    if let Some(existing) = target.existing.filter(|existing| existing.commitment != commitment) {
        return Err(describe_conflict(existing.commitment.witness_root));
    }

    check_space(&api, commitment).await?;

    let finalized_height = api.relay.engine.query_node(|node| node.get_status().finalized_height);
    let announcement = signer.sign_commitment(commitment, finalized_height);
    let announcement = announcement.await.map_err(|error| match error {
        SignError::Conflict(signed_root) => describe_conflict(signed_root),
        SignError::Finalized(_) => ApiError::conflict("finalized", error),
        SignError::Storage(_) => ApiError::storage_failed(error),
        SignError::Unavailable(_) => {
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "signer_unavailable", error)
        }
    })?;
    api.relay.engine.submit_event(Event::Publish { announcement, chunks: upload.chunks.clone() });

    // Serving waits for the commitment's fsync, so that goes to the disk before the body.
    let record_result = api.sync_records().await;
    let relay = api.relay.clone();
    let body_result = run_blocking(move || {
        let result = relay.body_queue.store_body(&commitment, &upload.chunks, Some(&announcement));
        // This releases the upload's part of the memory budget.
        drop(upload);
        result
    });
    body_result.await.map_err(|error| {
        ApiError::storage_failed(format!("the witness is signed, but cannot be stored: {error}"))
    })?;
    record_result?;
    // Another relay with this key may have announced other bytes since `find_signer`.
    let accepted = api.relay.engine.query_node(|node| node.get_commitment(block));
    if let Some(other) = accepted.map(|accepted| accepted.commitment)
        && other.producer == commitment.producer
        && other != commitment
    {
        return Err(describe_conflict(other.witness_root));
    }
    tracing::info!(block.height, %block.block_hash, commitment.witness_len, "witness published");
    Ok(announcement)
}

/// Refuses a witness that could not be kept until it is final. Nothing is signed yet.
async fn check_space(api: &Api, commitment: Commitment) -> Result<(), ApiError> {
    let relay = api.relay.clone();
    let space = run_blocking(move || relay.body_queue.measure_unfinalized_space()).await;
    let is_repeat = api.relay.body_queue.cache.is_pinned(commitment.compute_id());
    match is_repeat || space.has_room(commitment.witness_len) {
        true => Ok(()),
        false => Err(ApiError::storage_failed(format!("no space for the witness: {space}"))),
    }
}

fn find_signer(api: &Api, block: BlockId) -> Result<(PublishTarget, Signer), ApiError> {
    let target = api.relay.engine.query_node(|node| node.check_publish(block));
    let target = target.map_err(|error| match error {
        PublishError::NotReady => ApiError::not_ready(WaitingFor::Peers),
        PublishError::Unscheduled { .. } => {
            ApiError::new(StatusCode::FORBIDDEN, "not_scheduled", error).with_retryable(true)
        }
        PublishError::Finalized { .. } => ApiError::conflict("finalized", error),
        PublishError::Equivocated => ApiError::conflict("equivocated", error),
        PublishError::StoreFull { .. } => {
            ApiError::storage_failed(format!("{error}: send PUT /v1/finalized"))
        }
        PublishError::TooManyBlocks { .. } => ApiError::conflict("too_many_blocks", error),
    })?;
    let signer = api.relay.signers.get_signer(target.producer).ok_or_else(|| {
        let message = format!(
            "the producer of height {} is {}, whose key is not in producer_key_files or \
             signer.producers",
            block.height, target.producer
        );
        // The schedule of a failover may be on its way.
        ApiError::new(StatusCode::FORBIDDEN, "not_scheduled", message).with_retryable(true)
    })?;
    Ok((target, signer))
}

/// Returns whether one of this relay's keys has signed a witness for `block`, here or elsewhere.
fn is_signed(api: &Api, block: BlockId) -> bool {
    let signers = &api.relay.signers;
    let known = api.relay.engine.query_node(|node| node.get_commitment(block));
    known.is_some_and(|known| signers.get_signer(known.commitment.producer).is_some())
        || signers.has_signed(block)
}

fn describe_conflict(signed_root: Hash) -> ApiError {
    ApiError::conflict("witness_conflict", SignError::Conflict(signed_root))
}
