//! `PUT /v1/history/{block}`: stores a witness from a backup, if it matches the signed commitment.

use std::time::Duration;

use axum::Json;
use axum::body::HttpBody;
use axum::extract::State;
use tokio::time::Instant;
use witness_client::types::CommitmentBody;
use witness_commitment::{Announcement, Commitment, Signature, VerifiedAnnouncement};
use witness_protocol::{BlockId, WitnessState};

use super::extract::{Path, Query, WaitQuery};
use super::half_close::cancel_on_eof;
use super::upload::{WitnessBody, check_witness_len, receive_witness};
use super::{Api, ApiError, ApiState, Cause, describe_commitment, run_blocking};

/// A lookup among the peers takes up to two rounds of a second.
const DEFAULT_TIMEOUT_MS: u64 = 5000;
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ImportQuery {
    timeout_ms: Option<u64>,
    /// The producer's, for a commitment that no node may have any more.
    signature: Option<Signature>,
}

pub(super) async fn import_witness(
    State(api): ApiState,
    Path(block): Path<BlockId>,
    Query(query): Query<ImportQuery>,
    WitnessBody(body): WitnessBody,
) -> Result<Json<CommitmentBody>, ApiError> {
    let wait = WaitQuery { timeout_ms: query.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS) };
    let BlockId { height, block_hash } = block;
    api.wait_until_ready(block, wait.compute_deadline()).await?;
    let (producer, len_max, expired_height, chain_id) = api.relay.engine.query_node(|node| {
        let (producer, chain_id) = (node.get_producer(height), node.get_config().chain_id.clone());
        (producer, node.get_import_len_max(block), node.find_expired_import_height(), chain_id)
    });
    let producer = producer
        .ok_or_else(|| ApiError::commitment_not_available(WitnessState::AwaitingSchedule, None))?;
    if let Some(expired_height) = expired_height.filter(|it| height <= *it) {
        let message = format!(
            "storage.retention_blocks removes the witnesses up to height {expired_height}, and this \
             one has height {height}: raise it, or import at an archive"
        );
        return Err(ApiError::new(Cause::BeyondRetention, message));
    }
    if let Some(witness_len) = body.size_hint().exact() {
        check_witness_len(witness_len, len_max)?;
    }
    let upload = receive_witness(body, len_max, &api.upload_budget.imports).await?;
    let (witness_len, witness_root) = (upload.witness_len, upload.witness_root);
    if !api.relay.body_queue.cache.fits_capacity(witness_len) {
        let message = format!(
            "storage.disk_cache_mib is too low for a witness of {witness_len} bytes: raise it, or \
             import at an archive"
        );
        return Err(ApiError::new(Cause::BeyondRetention, message));
    }
    let commitment = Commitment { height, block_hash, witness_len, witness_root, producer };
    let describe_conflict = |expected: String| {
        let message = format!(
            "the import has {witness_len} bytes with witness_root {witness_root}, and {expected}"
        );
        ApiError::new(Cause::WitnessConflict, message)
    };
    let supplied = query.signature.map(|signature| Announcement { commitment, signature });
    let supplied = supplied.map(|it| it.verify(&chain_id)).transpose().map_err(|_| {
        describe_conflict(format!(
            "the signature does not cover them: they differ from the signed witness_root, or the \
             signer is not the scheduled producer {producer}"
        ))
    })?;
    let accepted = wait_for_commitment(&api, block, supplied, wait.compute_deadline()).await?;
    if accepted.commitment != commitment {
        let Commitment { witness_len, witness_root, .. } = accepted.commitment;
        return Err(describe_conflict(format!(
            "the accepted commitment has {witness_len} bytes with witness_root {witness_root}"
        )));
    }
    let relay = api.relay.clone();
    let write = run_blocking(move || {
        let result = relay.body_queue.import_body(&commitment, &upload.chunks);
        // This releases the upload's part of the memory budget.
        drop(upload);
        result
    });
    api.watch_write(write).await.map_err(ApiError::storage_failed)?;
    // The report of a missing file may have pruned the commitment during the write.
    let deadline = Instant::now() + Duration::from_millis(DEFAULT_TIMEOUT_MS);
    wait_for_commitment(&api, block, Some(accepted), deadline).await?;
    tracing::info!(height, %block_hash, witness_len, "witness imported");
    let mut body = api.relay.engine.query_node(|node| describe_commitment(node, &accepted));
    body.state = api.relay.engine.query_node(|node| node.get_prefetch_state(block));
    Ok(Json(body))
}

async fn wait_for_commitment(
    api: &Api,
    block: BlockId,
    supplied: Option<VerifiedAnnouncement>,
    deadline: Instant,
) -> Result<VerifiedAnnouncement, ApiError> {
    loop {
        match api.relay.engine.update_node(|node, now| node.prepare_import(now, block, supplied)) {
            Ok(accepted) => return Ok(accepted),
            Err(state @ WitnessState::AwaitingCommitment)
                if supplied.is_some() && Instant::now() >= deadline =>
            {
                let message = "the signature is valid, but the relay is still asking its peers for a \
                               conflicting commitment: repeat the import, or raise timeout_ms";
                return Err(ApiError::new(Cause::CommitmentNotAvailable(state), message));
            }
            Err(state) if state.is_terminal() || Instant::now() >= deadline => {
                return Err(ApiError::commitment_not_available(state, None));
            }
            Err(_) => cancel_on_eof(tokio::time::sleep(LOOKUP_POLL_INTERVAL)).await,
        }
    }
}
