//! The warnings of `GET /v1/status`.

use std::ops::RangeInclusive;

use witness_client::types::{Hash, PublicKey};
use witness_protocol::limits::COMMITMENTS_MAX;
use witness_protocol::{BlockId, ChainError, NodeStatus, PublishError, RosterReport, WaitingFor};

use super::Api;
use super::bans::describe_banned_voters;
use crate::doctor::describe_small_segments;
use crate::engine_handle::RelayNode;
use crate::followers;
use crate::storage::DISK_ADVICE;

/// A minute of blocks.
const SCHEDULE_LEAD_MIN: u64 = 30;
/// The turns from the next height on in which `status` looks for one of this relay's keys.
const CHECKED_TURN_COUNT: usize = 1024;

/// Returns the next height that is scheduled for one of this relay's keys, that key, and whether it
/// is the next height of the chain.
pub(super) fn find_own_height(
    node: &RelayNode,
    status: &NodeStatus,
) -> Option<(u64, PublicKey, bool)> {
    let tip_height = status.tip_height.max(node.find_peer_finalized_height());
    let next_height = tip_height.map_or(0, |height| height.saturating_add(1));
    let turns = node.get_schedule().list_turns_from(next_height).take(CHECKED_TURN_COUNT);
    let (index, turn) =
        turns.enumerate().find(|(_, turn)| node.get_config().producers.contains(&turn.producer))?;
    Some((turn.first_height.max(next_height), turn.producer, index == 0))
}

/// Returns the height of [`find_own_height`] and whether it is next, if its publish gets `not_ready`.
pub(super) fn find_unsignable_height(node: &RelayNode, status: &NodeStatus) -> Option<(u64, bool)> {
    let (height, _, is_next) = find_own_height(node, status)?;
    let block = BlockId { height, block_hash: Hash([0; 32]) };
    matches!(node.check_publish(block), Err(PublishError::NotReady)).then_some((height, is_next))
}

/// Returns the first gap in the schedule above the tip, or between any two turns without a tip.
pub(super) fn find_schedule_gap(
    node: &RelayNode,
    status: &NodeStatus,
) -> Option<RangeInclusive<u64>> {
    let schedule = node.get_schedule();
    schedule.find_gap(match status.tip_height {
        Some(tip_height) => tip_height.checked_add(1)?,
        None => schedule.get_turns().first()?.first_height,
    })
}

pub(super) fn list_warnings(
    api: &Api,
    status: &NodeStatus,
    refusal: Option<String>,
) -> Vec<String> {
    let mut warnings = api.relay.start_warnings.clone();
    warnings.extend(api.relay.list_setting_warnings());
    warnings.extend(
        api.relay
            .engine
            .query_node(|node| followers::list_warnings(&api.relay.network_config, node)),
    );
    warnings.extend(api.relay.records.get_error().map(|error| format!("{error}: {DISK_ADVICE}")));
    warnings.extend(api.get_stall_warning());
    warnings.extend(api.relay.body_queue.get_error());
    warnings.extend(api.relay.body_queue.get_read_warning());
    warnings.extend(api.relay.body_queue.get_retention_warning());
    warnings.extend(api.relay.body_queue.get_space_warning().or_else(|| {
        let (height, ..) = api.relay.engine.query_node(|node| find_own_height(node, status))?;
        api.relay.body_queue.lacks_space_for_publish(height).then(|| {
            "the latest publish was refused, and its witness still exceeds what the disk and \
             storage.unfinalized_limit_mib allow: send PUT /v1/finalized, or add space"
                .to_owned()
        })
    }));
    warnings.extend(api.relay.signers.list_warnings().into_iter().chain(refusal));
    warnings.extend(api.relay.engine.query_node(|node| list_chain_warnings(node, status)));
    warnings.extend(list_roster_warnings(
        api.relay.engine.query_node(|node| node.describe_rosters()),
        status,
    ));
    let identities = api.relay.engine.query_node(|node| node.list_small_segment_peers());
    let labels = Vec::from_iter(identities.into_iter().map(|it| api.relay.engine.get_label(it)));
    warnings.extend((!labels.is_empty()).then(|| describe_small_segments(&labels)));
    if status.connected_peer_count == 0 && !api.relay.engine.query_node(RelayNode::is_whole_network)
    {
        warnings.push("no peer is connected: `witness-relay peers` shows why".to_owned());
    }
    if let (Some(tip_height), Some(last_height)) = (status.tip_height, status.schedule_last_height)
        && status.finalized_height <= Some(last_height)
        && last_height < tip_height.saturating_add(SCHEDULE_LEAD_MIN)
    {
        warnings.push(format!(
            "the schedule ends at height {last_height}, and the chain has reached height \
             {tip_height}: send the next turns with PUT /v1/schedule"
        ));
    }
    warnings
}

/// Only a store of an earlier release can have a finality above the schedule.
pub(super) fn describe_invalid_finality(status: &NodeStatus) -> Option<String> {
    let height = status.finalized_height.filter(|it| Some(*it) > status.schedule_last_height)?;
    Some(format!(
        "the stored finalized_height {height} is above the schedule, so no witness is read or \
         published: send the current turns and finality with PUT /v1/chain or `witness-relay chain \
         apply`, and that finality replaces it"
    ))
}

fn list_chain_warnings(node: &RelayNode, status: &NodeStatus) -> Vec<String> {
    let mut warnings = Vec::new();
    let unsignable = find_unsignable_height(node, status).filter(|_| status.waiting_for.is_none());
    warnings.extend(unsignable.map(|(height, _)| {
        format!(
            "the relay cannot sign at height {height} until more peers have replied: see \
             `witness-relay peers`"
        )
    }));
    if unsignable.is_some() || status.waiting_for == Some(WaitingFor::Peers) {
        warnings.extend(describe_banned_voters(node));
    }
    warnings.extend(node.get_unreached_height().map(|height| format!(
        "the witness that was published at height {height} has reached no peer: check that the \
         peers are connected and have the schedule; a sentry can take it through network.trusted_peers"
    )));
    warnings.extend(node.list_trusted_view_errors().into_iter().map(|(identity, error)| {
        let advice = match error {
            ChainError::StaleEpoch { .. } => ": its validator must send the current epoch",
            _ => "",
        };
        let peer = node.get_label(identity);
        format!("the chain view of the trusted peer {peer} is refused: {error}{advice}")
    }));
    warnings.extend(find_schedule_gap(node, status).map(|gap| {
        format!(
            "the schedule has no producer for heights {} to {}, so their witnesses are neither \
             delivered nor forwarded: send those turns with PUT /v1/schedule",
            gap.start(),
            gap.end()
        )
    }));
    warnings.extend(node.find_unscheduled_header().map(|header| {
        format!(
            "the header at height {} names producer {}, and the schedule another, so its witness is \
             not delivered: send the current turns with PUT /v1/schedule, or the current header",
            header.height, header.producer
        )
    }));
    warnings.extend(describe_invalid_finality(status));
    if let Some((header_height, finalized_height)) =
        node.get_final_header_height().zip(status.finalized_height)
        && Some(finalized_height) <= status.schedule_last_height
    {
        warnings.push(format!(
            "finalized_height {finalized_height} is above the highest header, at height \
             {header_height}: if it is wrong, send the right one with a higher epoch in PUT /v1/chain"
        ));
    }
    let unfinalized_count =
        status.header_height.unwrap_or(0).saturating_sub(status.finalized_height.unwrap_or(0));
    if unfinalized_count.min(status.commitment_count as u64) >= COMMITMENTS_MAX as u64 / 4 {
        warnings.push(format!(
            "{} commitments are on record, and at {COMMITMENTS_MAX} that are not final, new blocks \
             are refused: send PUT /v1/finalized",
            status.commitment_count
        ));
    }
    warnings
}

fn list_roster_warnings(report: RosterReport, status: &NodeStatus) -> Vec<String> {
    let RosterReport { agreement, missing_version, .. } = report;
    let mut warnings = Vec::from_iter(missing_version.map(|version| {
        let own = status.roster_version.map_or("no roster".to_owned(), |it| format!("version {it}"));
        format!(
            "the chain view has roster_version {version} and the relay has {own}, so it is not ready \
             after a start: apply that roster, or send the right roster_version with a higher epoch"
        )
    }));
    if agreement.newer_count > 0 {
        warnings.push(format!(
            "{} of {} peers report a newer roster: check network.roster_authorities, or apply it \
             with `witness-relay roster apply`",
            agreement.newer_count, agreement.peer_count
        ));
    }
    if agreement.conflicting_count > 0 {
        warnings.push(format!(
            "{} of {} peers report this roster version with another hash: apply a higher version",
            agreement.conflicting_count, agreement.peer_count
        ));
    }
    warnings
}
