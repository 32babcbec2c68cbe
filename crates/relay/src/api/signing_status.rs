//! Why a key would refuse its next block, evaluated from the signing record at each request.

use std::time::Duration;

use witness_commitment::{Hash, PublicKey};
use witness_protocol::BlockId;

use super::Api;

/// The longest delay that a question to the signer adds to a response.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns why the signing record of `producer` refuses a new block at `height`, the chain's next one.
/// Without a tip, `height` is only the first scheduled one. A key that cannot sign at all yields `None`.
pub(super) async fn find_record_refusal(
    api: &Api,
    producer: PublicKey,
    height: u64,
    is_tip_known: bool,
) -> Option<String> {
    let signers = &api.relay.signers;
    if let Some(closed_height) = signers.get_closed_height(producer)?.filter(|it| height <= *it) {
        return is_tip_known.then(|| {
            format!(
                "the signing record of the key {producer} refuses new blocks up to height \
                 {closed_height}, which includes the next one: send the current headers, or schedule \
                 another key; `witness-relay key import` can correct a --min-height that is too high"
            )
        });
    }
    let block = BlockId { height, block_hash: Hash([0; 32]) };
    let signed_blocks = api.relay.engine.query_node(|node| node.list_adjacent_signed_blocks(block));
    let query = signers.sample_unrecorded_block(producer, block, signed_blocks);
    match tokio::time::timeout(QUERY_TIMEOUT, query).await {
        Ok(Ok(unrecorded)) => Some(describe_unrecorded_block(producer, unrecorded?, height)),
        Ok(Err(error)) => Some(error),
        Err(_) => Some(format!("the signer of the key {producer} is slow to reply")),
    }
}

pub(super) fn describe_unrecorded_block(
    producer: PublicKey,
    unrecorded: BlockId,
    height: u64,
) -> String {
    format!(
        "the signing record lacks the block that the key {producer} has signed at height {}, so the \
         key may have signed height {height} too: stop every other process that has the key and \
         run `witness-relay key import --min-height HEIGHT` \
         with a HEIGHT above all of its blocks, start a peer that has the commitment, or schedule \
         another key; if the block is the chain's tip, post its header",
        unrecorded.height
    )
}
