//! Finds the peer that an operator has named.

use anyhow::{Result, bail};
use witness_client::types::{PeerLabel, PublicKey};

/// The digits that a label shows beside a name.
const PREFIX_LEN_MIN: usize = 8;
const LISTED_LABELS_MAX: usize = 5;

/// Returns the only one of `candidates` that has `selector` as its name, or as the start of its
/// identity. A whole identity selects no other node that has it as a name.
pub fn select_peer(selector: &str, mut candidates: Vec<PeerLabel>) -> Result<PublicKey> {
    let prefix = selector.trim().to_ascii_lowercase();
    let whole_identity = prefix.parse::<PublicKey>().ok();
    let is_prefix = prefix.len() >= PREFIX_LEN_MIN && prefix.bytes().all(|b| b.is_ascii_hexdigit());
    candidates.retain(|PeerLabel { identity, name }| match whole_identity {
        Some(expected) => *identity == expected,
        None => {
            name.as_deref() == Some(selector)
                || (is_prefix && identity.to_string().starts_with(&prefix))
        }
    });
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
        for selector in ["one", "AAAAAAAAA", &identity] {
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
