//! The nodes' public keys, and the inputs of a relay that name nodes by key.

use std::collections::HashMap;

use witness_commitment::{Hash, PublicKey, SecretKey};
use witness_protocol::{Header, Turn};

use crate::{Block, Node, Plan, ScheduleUpdate};

/// The public keys of all nodes, by node index. Deriving them is slow, so a backend does it once.
pub struct PublicKeys {
    pub identities: Vec<PublicKey>,
    pub producers: Vec<PublicKey>,
    owners: HashMap<PublicKey, usize>,
}

impl PublicKeys {
    pub fn derive(plan: &Plan) -> Self {
        let derive_keys = |get_secret: fn(&Node) -> [u8; 32]| -> Vec<PublicKey> {
            let secrets = plan.nodes.iter().map(get_secret);
            secrets.map(|secret| SecretKey::from_bytes(secret).get_public_key()).collect()
        };
        let identities = derive_keys(|node| node.identity_secret);
        let producers = derive_keys(|node| node.producer_secret);
        let owners = [&identities, &producers].map(|keys| keys.iter().copied().zip(0..));
        Self { owners: owners.into_iter().flatten().collect(), identities, producers }
    }

    /// Returns the node that has `key` as its identity or its producer key.
    pub fn find_owner(&self, key: &PublicKey) -> Option<usize> {
        self.owners.get(key).copied()
    }

    pub fn build_header(&self, block: &Block) -> Header {
        let producer = self.producers[block.producer];
        Header { height: block.height, block_hash: Hash(block.block_hash), producer }
    }

    pub fn build_schedule_update(
        &self,
        update: &ScheduleUpdate,
    ) -> witness_protocol::ScheduleUpdate {
        let &ScheduleUpdate { version, first_height, last_height, producer, .. } = update;
        let turn = Turn { first_height, last_height, producer: self.producers[producer] };
        witness_protocol::ScheduleUpdate { version, turns: vec![turn] }
    }
}
