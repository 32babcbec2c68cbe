//! `roster add` and `roster remove`, which edit the unsigned draft of a roster's next version.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use witness_client::types::{PublicKey, Roster, RosterNode};
use witness_relay::config::read_roster_file;
use witness_relay::files::replace_file;
use witness_relay::peer_selector::{is_selected, select_peer};

use super::output::print_line;
use super::roster_diff::{check_successor, format_diff};

#[derive(clap::Args)]
pub struct DraftArguments {
    /// The draft of the next version. If it does not exist, it starts as a copy of --previous
    draft: PathBuf,
    /// The network's latest roster, such as the output of `roster show`. It is not changed
    #[arg(long, value_name = "FILE")]
    previous: PathBuf,
    /// The height from which the draft applies, some blocks ahead. Required for a new draft
    #[arg(long, value_name = "HEIGHT")]
    effective_height: Option<u64>,
}

#[derive(clap::Args)]
pub struct AddArguments {
    #[command(flatten)]
    draft: DraftArguments,
    /// The node's identity, from `key show`
    #[arg(long, value_name = "PUBLIC_KEY")]
    identity: PublicKey,
    /// Where the other nodes dial it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Nearby nodes share a region
    #[arg(long)]
    region: String,
    /// The rate of its uplink
    #[arg(long, value_name = "MBIT")]
    uplink_mbit: u32,
    /// The name that commands and logs show. It must select no other node
    #[arg(long)]
    name: Option<String>,
    /// A key whose witnesses enter the network at this node. Repeatable
    #[arg(long = "producer", value_name = "PUBLIC_KEY")]
    producers: Vec<PublicKey>,
    /// The number of its private peers
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    private_peer_count: u32,
    /// The node keeps every witness
    #[arg(long)]
    archive: bool,
    /// The node feeds its follower group
    #[arg(long)]
    gateway: bool,
    /// Replace the whole entry of this identity
    #[arg(long)]
    replace: bool,
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    #[command(flatten)]
    draft: DraftArguments,
    /// The node's name, its identity, or the first 8 or more digits of that
    node: String,
}

pub fn add_node(arguments: AddArguments) -> Result<()> {
    let node = RosterNode {
        identity: arguments.identity,
        address: arguments.address,
        region: arguments.region,
        uplink_mbit: arguments.uplink_mbit,
        producers: arguments.producers,
        private_peer_count: arguments.private_peer_count,
        name: arguments.name,
        is_archive: arguments.archive,
        is_gateway: arguments.gateway,
    };
    edit_draft(&arguments.draft, |nodes| {
        if let Some(name) = &node.name {
            let others = nodes.iter().filter(|it| it.identity != node.identity);
            if let Some(other) = others.map(RosterNode::get_label).find(|it| is_selected(name, it))
            {
                bail!("--name {name:?} also selects {other}: choose another name");
            }
        }
        match (nodes.iter_mut().find(|it| it.identity == node.identity), arguments.replace) {
            (Some(entry), true) => *entry = node,
            (None, false) => nodes.push(node),
            (Some(entry), false) => {
                bail!("the roster already lists {}: pass --replace to change it", entry.get_label())
            }
            (None, true) => bail!("the roster has no entry of {} to replace", node.identity),
        }
        Ok(())
    })
}

pub fn remove_node(arguments: RemoveArguments) -> Result<()> {
    edit_draft(&arguments.draft, |nodes| {
        let labels = nodes.iter().map(RosterNode::get_label).collect();
        let identity = select_peer(&arguments.node, labels)?;
        nodes.retain(|node| node.identity != identity);
        Ok(())
    })
}

/// Any number of edits yield one version. Relays cannot tell a skipped version from one that they
/// have missed.
fn edit_draft(
    arguments: &DraftArguments,
    edit_nodes: impl FnOnce(&mut Vec<RosterNode>) -> Result<()>,
) -> Result<()> {
    let (previous, path) = (read_roster_file(&arguments.previous)?, arguments.draft.display());
    let version = previous.version.checked_add(1).context("the previous version is the highest")?;
    let mut draft = if arguments.draft.exists() {
        read_roster_file(&arguments.draft)?
    } else {
        ensure!(
            arguments.effective_height.is_some(),
            "the new draft {path} needs --effective-height"
        );
        Roster { version, signatures: Vec::new(), ..previous.clone() }
    };
    ensure!(
        draft.version == version,
        "{path} has version {}: expected {version}, the one after --previous. Name a new file for \
         the draft",
        draft.version
    );
    ensure!(
        draft.signatures.is_empty(),
        "{path} is signed, so its version {version} may be in use: pass it as --previous, and name \
         a new file for the draft"
    );
    draft.effective_height = arguments.effective_height.unwrap_or(draft.effective_height);
    edit_nodes(&mut draft.nodes)?;
    draft.validate()?;
    check_successor(&previous, &draft)?;
    replace_file(&arguments.draft, toml::to_string(&draft)?.as_bytes())
        .with_context(|| format!("cannot write {path}"))?;
    print_line(format_diff(&previous, &draft))
}
