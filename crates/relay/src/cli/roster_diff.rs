//! What one roster changes against another.

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Map, Value};
use witness_client::types::{Roster, RosterNode, is_layout_control};

type Fields = Map<String, Value>;

/// Fails if a relay that has `previous` would refuse or ignore `next`.
pub fn check_successor(previous: &Roster, next: &Roster) -> Result<()> {
    ensure!(
        next.version > previous.version,
        "the roster has version {}: expected one above the previous roster's {}",
        next.version,
        previous.version
    );
    ensure!(
        next.is_follower_group() == previous.is_follower_group(),
        "only one of the two rosters has a gateway: a follower group must keep one, and the \
         validators' roster has none"
    );
    Ok(())
}

/// Returns one line for each changed setting or entry. It covers everything that a signature covers.
pub fn format_diff(previous: &Roster, next: &Roster) -> String {
    let list_settings = |roster: &Roster| {
        list_fields(&Roster { nodes: Vec::new(), signatures: Vec::new(), ..roster.clone() })
    };
    let mut lines = list_changes(&list_settings(previous), &list_settings(next));
    let format_entry = |sign, node: &RosterNode| {
        let mut fields = list_fields(node);
        fields.retain(|key, value| !["identity", "name"].contains(&key.as_str()) && *value != 0);
        let fields = Vec::from_iter(fields.iter().map(|(key, value)| format!("{key} {value}")));
        format!("{sign} {}: {}", node.get_label(), fields.join(", "))
    };
    let (kept, removed): (Vec<_>, Vec<_>) =
        previous.nodes.iter().partition(|node| next.find_node(&node.identity).is_some());
    lines.extend(removed.into_iter().map(|node| format_entry('-', node)));
    for node in &next.nodes {
        match previous.find_node(&node.identity) {
            None => lines.push(format_entry('+', node)),
            Some(old) if old == node => {}
            Some(old) => {
                let changes = list_changes(&list_fields(old), &list_fields(node));
                lines.push(format!("~ {}: {}", node.get_label(), changes.join(", ")));
            }
        }
    }
    if !kept.is_sorted_by_key(|node| next.find_index(&node.identity)) {
        lines.push("The order of the nodes changes.".to_owned());
    }
    if lines.is_empty() {
        return "The rosters have the same content.".to_owned();
    }
    if next.version > previous.version && previous.effective_height >= next.effective_height.max(1)
    {
        lines.push(format!(
            "This replaces version {} if that is pending, and keeps the pending changes that no line \
             above reverts. A diff against the active roster lists them.",
            previous.version
        ));
        if next.effective_height < previous.effective_height {
            lines.push(format!(
                "Those changes then apply earlier: from height {} instead of {}.",
                next.effective_height, previous.effective_height
            ));
        }
        lines
            .push(format!("If version {} is active, this takes effect at once.", previous.version));
    }
    Vec::from_iter(lines.iter().map(|line| line.replace(is_layout_control, "?"))).join("\n")
}

fn list_fields(value: &impl Serialize) -> Fields {
    serde_json::from_value(serde_json::json!(value)).expect("a struct is a JSON object")
}

fn list_changes(old: &Fields, new: &Fields) -> Vec<String> {
    let keys = new.keys().chain(old.keys().filter(|key| !new.contains_key(*key)));
    let format_value = |value: Option<&Value>| value.map_or("unset".to_owned(), Value::to_string);
    keys.filter(|key| old.get(*key) != new.get(*key))
        .map(|key| {
            format!("{key} {} -> {}", format_value(old.get(key)), format_value(new.get(key)))
        })
        .collect()
}
