//! `evidence list` and `evidence verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use witness_client::types::{Evidence, Offense};
use witness_relay::files::{parse_json_object, read_text};

use super::connection::ConnectionArguments;
use super::output::{format_bytes, format_table, print_line};
use super::peers::PeerNames;

const PAGE_ITEM_COUNT: usize = 100;

#[derive(clap::Subcommand)]
pub enum EvidenceCommand {
    /// List the faults that the relay has recorded
    List {
        /// List only items with a higher ID
        #[arg(long, value_name = "ID", default_value_t = 0)]
        after: u64,
        /// List at most this many items
        #[arg(long, value_name = "COUNT")]
        limit: Option<usize>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Check offline that an item proves a fault
    Verify {
        /// One item of `evidence list --json`
        file: PathBuf,
    },
}

pub async fn run_evidence_command(command: EvidenceCommand) -> Result<()> {
    match command {
        EvidenceCommand::List { after, limit, connection } => {
            list_evidence(after, limit.unwrap_or(usize::MAX), connection).await
        }
        EvidenceCommand::Verify { file } => verify_evidence(&file),
    }
}

async fn list_evidence(after_id: u64, limit: usize, connection: ConnectionArguments) -> Result<()> {
    let client = connection.create_client()?;
    let mut items: Vec<Evidence> = Vec::new();
    while items.len() < limit {
        let after_id = items.last().map_or(after_id, |item| item.id);
        let page = client.list_evidence(after_id, PAGE_ITEM_COUNT.min(limit - items.len())).await?;
        let is_last_page = page.len() < PAGE_ITEM_COUNT;
        items.extend(page);
        if is_last_page {
            break;
        }
    }
    let header = ["ID", "KIND", "OFFENDER", "PROOF", "DETAIL"];
    let names = PeerNames::fetch(&client).await?;
    let rows = items.iter().map(|item| format_item(item, &names));
    connection.print_result(&items, |_| format_table(&header, rows))
}

fn format_item(item: &Evidence, names: &PeerNames) -> [String; 5] {
    let detail = match &item.offense {
        Offense::InvalidChunk { commitment, chunk_index } => {
            format!("height {}, chunk {chunk_index}", commitment.commitment.height)
        }
        Offense::InvalidSignature { commitment } | Offense::InvalidWitness { commitment } => {
            format!("height {}", commitment.commitment.height)
        }
        Offense::Equivocation(equivocation) => {
            format!("height {}", witness_protocol::CommitmentKey::from(equivocation).height)
        }
        Offense::MalformedFrame { reason } => reason.clone(),
        Offense::UnrequestedBytes { byte_count } => format_bytes(*byte_count),
    };
    let kind = item.offense.get_kind().to_owned();
    let is_proof = if item.is_proof { "yes" } else { "no" };
    [
        item.id.to_string(),
        kind,
        names.get_label(item.offender).to_string(),
        is_proof.to_owned(),
        detail,
    ]
}

fn verify_evidence(path: &Path) -> Result<()> {
    let item: Evidence = parse_json_object(&read_text(path)?)
        .with_context(|| format!("{} is not one evidence item", path.display()))?;
    item.verify().with_context(|| format!("{} proves no fault", path.display()))?;
    let [_, kind, offender, _, detail] = format_item(&item, &PeerNames::default());
    print_line(format!(
        "Proven: {kind} by {offender} at {detail} of chain {:?}.",
        item.chain_id.as_str()
    ))
}
