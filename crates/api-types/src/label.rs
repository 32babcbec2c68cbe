//! How commands, logs and pages name a peer.

use std::fmt;

use witness_commitment::PublicKey;

/// A peer's identity, with the `name` of its roster entry.
///
/// `{}` prints `NAME (IDENTITY)`, or the identity alone. `{:#}` abbreviates the identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerLabel {
    pub identity: PublicKey,
    pub name: Option<String>,
}

impl fmt::Display for PeerLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let identity = self.identity;
        let name = self.name.as_ref().map(|name| name.replace(is_layout_control, "?"));
        match (name, formatter.alternate()) {
            (Some(name), true) => write!(formatter, "{name} ({identity:.8})"),
            (Some(name), false) => write!(formatter, "{name} ({identity})"),
            (None, true) => write!(formatter, "{identity:.16}"),
            (None, false) => write!(formatter, "{identity}"),
        }
    }
}

/// Returns true for control characters, and for Unicode's line separators and directional controls,
/// which change the layout of the text that follows them.
pub fn is_layout_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_is_plain_text_and_never_replaces_the_identity() {
        let identity = PublicKey([0xab; 32]);
        let label = PeerLabel { identity, name: Some("a\u{1b}[2J\n\u{202e}b".into()) };
        assert_eq!(format!("{label:#}"), "a?[2J??b (abababab)");
        assert_eq!(label.to_string(), format!("a?[2J??b ({identity})"));
        let label = PeerLabel { identity, name: None };
        assert_eq!(format!("{label:#} {label}"), format!("abababababababab {identity}"));
    }
}
