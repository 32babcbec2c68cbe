//! `POST /v1/peers/ban` and `POST /v1/peers/unban`.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use witness_client::types::{BanRequest, PeerInfo, PublicKey};

use super::extract::JsonBody;
use super::{Api, ApiError, ApiState};
use crate::engine_handle::RelayNode;
use crate::peer_selector::{format_labels, select_peer};

const REQUEST_BYTES_MAX: usize = 4 << 10;

type Request = JsonBody<BanRequest, REQUEST_BYTES_MAX>;

pub(super) async fn ban_peer(
    State(api): ApiState,
    JsonBody(request): Request,
) -> Result<Json<PeerInfo>, ApiError> {
    set_banned(&api, &request.peer, true).await.map(Json)
}

pub(super) async fn unban_peer(
    State(api): ApiState,
    JsonBody(request): Request,
) -> Result<Json<PeerInfo>, ApiError> {
    set_banned(&api, &request.peer, false).await.map(Json)
}

/// Returns the peer's new state once that is on disk. It also applies if the write fails.
async fn set_banned(api: &Api, selector: &str, is_banned: bool) -> Result<PeerInfo, ApiError> {
    let engine = &api.relay.engine;
    let identity = match selector.trim().parse::<PublicKey>().ok() {
        Some(identity) if identity.get_address().is_none() => identity,
        // The ban of an address that starts no identity gets the error below.
        address => select_peer(selector, engine.query_node(list_labels))
            .or_else(|error| address.filter(|_| is_banned).ok_or(error))
            .map_err(ApiError::invalid_request)?,
    };
    if is_banned && engine.query_node(|node| is_only_producer_key(node, identity)) {
        return Err(ApiError::invalid_request(format!(
            "{identity} is a producer's key: expected the identity of a relay, as in \
             `witness-relay peers`. Only the schedule can exclude a producer"
        )));
    }
    let peer = engine.update_node(|node, now| {
        node.set_banned(now, identity, is_banned).map(|()| node.describe_peer(identity))
    });
    let peer = peer.map_err(ApiError::invalid_request)?;
    api.relay.ban_changes.send_replace(());
    let action = if is_banned { "banned" } else { "unbanned" };
    tracing::info!("the operator has {action} {}", peer.get_label());
    api.sync_records().await?;
    Ok(peer)
}

fn list_labels(node: &RelayNode) -> Vec<witness_client::types::PeerLabel> {
    let mut identities = BTreeSet::from_iter(node.list_admitted_peers().into_keys());
    identities.extend(node.list_peers().iter().map(|peer| peer.identity));
    identities.into_iter().map(|identity| node.get_label(identity)).collect()
}

/// Evidence names both relays and producers' keys, and a ban of the latter would have no effect.
fn is_only_producer_key(node: &RelayNode, key: PublicKey) -> bool {
    let is_scheduled = node.get_schedule().get_turns().iter().any(|turn| turn.producer == key);
    (key.get_address().is_some() || is_scheduled)
        && list_labels(node).iter().all(|label| label.identity != key)
}

/// Returns a warning for a relay that lacks replies in catch-up, if it has banned peers that count there.
pub(super) fn describe_banned_voters(node: &RelayNode) -> Option<String> {
    let labels = Vec::from_iter(node.list_banned_voters().into_iter().map(|it| node.get_label(it)));
    (!labels.is_empty()).then(|| {
        format!(
            "catch-up lacks replies, and counts each banned peer as one that is down ({}): start \
             other peers, run `witness-relay peers unban`, or remove the banned ones from the \
             roster, network.peers and network.private_peers",
            format_labels(&labels)
        )
    })
}
