//! The conversion of a relay's evidence into a history event.

use witness_checker::Event;
use witness_commitment::{Announcement, Commitment, Hash, SecretKey};
use witness_protocol::{Equivocation, Evidence, Offense};
use witness_scenario::{CHAIN_ID, Plan};

/// The arguments select the key, the height and the root.
fn sign_commitment(key_byte: u8, height: u64, root_byte: u8) -> Announcement {
    let key = SecretKey::from_bytes([key_byte; 32]);
    let commitment = Commitment {
        height,
        block_hash: Hash([9; 32]),
        witness_len: 1,
        witness_root: Hash([root_byte; 32]),
        producer: key.get_public_key(),
    };
    *commitment.sign(&CHAIN_ID.parse().unwrap(), &key)
}

#[test]
fn only_two_conflicting_signatures_of_the_offender_are_proof() {
    let plan =
        Plan::parse("chain.block_count = 1\n[[groups]]\nregion = 'eu'\nnode_count = 2").unwrap();
    let first = sign_commitment(1, 1, 1);
    for (second, expected) in [
        (sign_commitment(1, 1, 2), true),
        (first, false),
        (sign_commitment(1, 2, 2), false),
        (sign_commitment(2, 1, 2), false),
        (Announcement { signature: first.signature, ..sign_commitment(1, 1, 2) }, false),
    ] {
        let evidence = Evidence {
            id: 1,
            chain_id: CHAIN_ID.parse().unwrap(),
            offender: first.commitment.producer,
            is_proof: true,
            offense: Offense::Equivocation(Equivocation { first, second }),
        };
        let event = Event::from_evidence(&plan, &evidence, Some(0));
        assert!(
            matches!(event, Event::EvidenceListed { is_proof, .. } if is_proof == expected),
            "{second:?}"
        );
    }
}
