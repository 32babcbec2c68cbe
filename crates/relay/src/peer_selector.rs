//! Finds the peer that an operator has named.

use anyhow::{Result, bail};
use witness_client::types::{PeerLabel, PublicKey};

/// The digits that a label shows beside a name.
const PREFIX_LEN_MIN: usize = 8;
const LISTED_LABELS_MAX: usize = 5;

/// Returns true if `selector` is the name of `label`, or the start of its identity. A whole identity
/// selects no other node that has it as a name.
pub fn is_selected(selector: &str, PeerLabel { identity, name }: &PeerLabel) -> bool {
    let prefix = selector.trim().to_ascii_lowercase();
    match prefix.parse::<PublicKey>() {
        Ok(expected) if *identity == expected => true,
        // 40 digits parse as a secp256k1 address, but are also the start of an identity.
        Ok(expected) if expected.get_address().is_none() => false,
        _ => {
            name.as_deref() == Some(selector)
                || (prefix.len() >= PREFIX_LEN_MIN && identity.to_string().starts_with(&prefix))
        }
    }
}

/// Returns the only one of `candidates` that `selector` selects.
pub fn select_peer(selector: &str, mut candidates: Vec<PeerLabel>) -> Result<PublicKey> {
    candidates.retain(|label| is_selected(selector, label));
    match &candidates[..] {
        [label] => Ok(label.identity),
        [] => bail!(
            "no node matches {selector:?}: expected its name in the roster, its identity, or the \
             first {PREFIX_LEN_MIN} or more digits of that"
        ),
        labels => {
            bail!("several nodes match {selector:?} ({}): pass an identity", format_labels(labels))
        }
    }
}

/// Lists the first of `labels`, and counts the others.
pub(crate) fn format_labels(labels: &[PeerLabel]) -> String {
    let mut items = Vec::from_iter(labels.iter().take(LISTED_LABELS_MAX).map(ToString::to_string));
    if labels.len() > LISTED_LABELS_MAX {
        items.push(format!("and {} more", labels.len() - LISTED_LABELS_MAX));
    }
    items.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_only_an_unambiguous_peer() {
        let identity = PublicKey([0xaa; 32]).to_string();
        let names = [(0xaa, "one"), (1, "two"), (2, "two"), (3, "aaaaaaaa"), (4, &identity)];
        let labels = names.map(|(byte, name)| PeerLabel {
            identity: PublicKey([byte; 32]),
            name: Some(name.to_owned()),
        });
        let select = |selector| select_peer(selector, labels.to_vec()).map_err(|it| it.to_string());
        for selector in ["one", "AAAAAAAAA", &identity[..40], &identity] {
            assert_eq!(select(selector), Ok(PublicKey([0xaa; 32])), "{selector}");
        }
        for selector in ["two", "aaaaaaaa"] {
            assert!(select(selector).unwrap_err().starts_with("several nodes"), "{selector}");
        }
        for selector in ["", "0101010", "One", "\u{1b}[2J"] {
            let error = select(selector).unwrap_err();
            assert!(error.starts_with("no node") && !error.contains('\u{1b}'), "{error}");
        }
    }
}
