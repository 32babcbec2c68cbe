//! The JSON file that carries a signing record to another host. `docs/storage.md` specifies it.

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use witness_commitment::{ChainId, Commitment, Hash, PublicKey};

use super::state::{Entry, Header, SignedState};
use crate::files::parse_json_object;

const INTERCHANGE_VERSION: u64 = 1;

/// The content of a file from `key export`. Every field is required, because each default would permit
/// more signatures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interchange {
    interchange_version: u64,
    pub(super) chain_id: ChainId,
    pub(super) producer: PublicKey,
    pub(super) export_count: u64,
    /// The file has activated a record, so the key may have signed more since.
    pub(super) imported: bool,
    /// The record has signed no new block since `key import --min-height`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) declared: bool,
    min_height: u64,
    #[serde(deserialize_with = "Option::deserialize")]
    pruned_height: Option<u64>,
    signed_blocks: Vec<SignedBlock>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedBlock {
    height: u64,
    block_hash: Hash,
    witness_len: u64,
    witness_root: Hash,
    repeat: bool,
}

#[derive(Deserialize)]
struct Version {
    interchange_version: u64,
}

impl Interchange {
    pub(super) fn new(chain_id: ChainId, state: &SignedState) -> Self {
        let Header { min_height, pruned_height, export_count, .. } = state.header;
        let signed_blocks = state.entries.values().map(|&Entry { commitment, is_repeat }| {
            let Commitment { height, block_hash, witness_len, witness_root, .. } = commitment;
            SignedBlock { height, block_hash, witness_len, witness_root, repeat: is_repeat }
        });
        Self {
            interchange_version: INTERCHANGE_VERSION,
            chain_id,
            producer: state.producer,
            export_count,
            imported: false,
            declared: state.header.is_declared,
            min_height,
            pruned_height,
            signed_blocks: signed_blocks.collect(),
        }
    }

    /// An error has no control character, and quotes no `text` that is not a JSON object.
    pub fn parse_text(text: &str) -> Result<Self> {
        let parse = || {
            let Version { interchange_version } = parse_json_object(text)?;
            ensure!(
                interchange_version == INTERCHANGE_VERSION,
                "interchange_version is {interchange_version}: this release reads version \
                 {INTERCHANGE_VERSION}"
            );
            parse_json_object(text)
        };
        parse().map_err(|error| anyhow!(error.to_string().replace(char::is_control, " ")))
    }

    /// Returns the content of the file. Its length does not depend on `imported`, so an interrupted
    /// overwrite that changes this field leaves all others intact.
    pub fn format_text(&self) -> String {
        let text = serde_json::to_string_pretty(self).expect("an interchange is JSON");
        text.replacen("\n  \"imported\": true,", "\n  \"imported\": true, ", 1) + "\n"
    }

    pub(super) fn build_state(&self) -> SignedState {
        let Self { producer, min_height, pruned_height, export_count, .. } = *self;
        let header = Header { min_height, pruned_height, export_count, ..Header::default() };
        let mut state = SignedState { header, ..SignedState::new(producer) };
        for block in &self.signed_blocks {
            let SignedBlock { height, block_hash, witness_len, witness_root, repeat } = *block;
            let commitment = Commitment { height, block_hash, witness_len, witness_root, producer };
            state.add_entry(Entry { commitment, is_repeat: repeat });
        }
        state
    }
}
