//! Where the time went, as Markdown. `docs/testnet.md` explains the rows.

use std::collections::BTreeMap;

use witness_checker::{Breakdown, Laggard, Report, Shares};

use super::format_latency;

/// report.json lists the rest.
const LAGGARD_COUNT_MAX: usize = 12;

type Rows = &'static [(&'static str, &'static str)];

const DELIVERY_ROWS: Rows = &[
    ("announcement", "Waiting for the announcement"),
    ("admission", "Waiting behind other downloads"),
    ("pacer", "Receiving, at the estimated rate"),
    ("offers", "Waiting for offers: no peer had the chunks"),
    ("peers", "Waiting for peers to send offered chunks"),
    ("core", "Event loop late: busy, or without a core"),
    ("memory", "Waiting for memory"),
    ("disk", "On disk: the commitment, after the last chunk"),
    ("header", "Waiting for the header"),
    ("read", "The validator's read, after all of that"),
];
const UPLOAD_ROWS: Rows = &[
    ("pacer", "Sending, at the paced rate"),
    ("socket", "Waiting for TCP: full sockets"),
    ("peers", "Waiting for peers: nothing requested or accepted"),
    ("core", "Event loop late: busy, or without a core"),
    ("disk", "On disk: the commitment"),
];
const HOST_ROWS: Rows = &[
    ("cpu", "Computing: all threads"),
    ("loop_cpu", "Computing: the event loop"),
    ("run_queue", "Event loop in the run queue"),
    ("steal", "Steal time, per core"),
    ("throttled", "Throttled by a CPU quota"),
];

pub fn format_breakdown(report: &Report) -> Option<String> {
    let breakdown = report.breakdown.as_ref()?;
    let sections = [
        format_total(report, breakdown),
        format_phases(breakdown),
        format_shares(breakdown),
        format_laggards(breakdown),
    ];
    Some(sections.join("\n\n") + "\n")
}

/// A cell may hold a scenario's text. The first column is aligned left.
fn format_table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let format_row = |cells: Vec<String>| {
        let escape =
            |cell: &String| cell.replace(|it: char| it.is_control() || "|<>[]`".contains(it), " ");
        format!("| {} |", cells.iter().map(escape).collect::<Vec<_>>().join(" | "))
    };
    let title = format_row(header.iter().map(|cell| (*cell).to_owned()).collect());
    let alignment = format!("|---|{}", "--:|".repeat(header.len() - 1));
    [title, alignment]
        .into_iter()
        .chain(rows.into_iter().map(format_row))
        .collect::<Vec<_>>()
        .join("\n")
}

fn format_total(report: &Report, breakdown: &Breakdown) -> String {
    let read = breakdown.phases.last().expect("the last phase is the read");
    let format_time = |time_ms: Option<f64>| match time_ms {
        Some(ms) if breakdown.floor_ms >= 1.0 => {
            format!("{ms:.0} ({:.2} floors)", ms / breakdown.floor_ms)
        }
        _ => format_latency(time_ms),
    };
    let is_late = |it: &&Laggard| it.read_ms.is_none_or(|ms| ms > report.deadline_ms as f64);
    let header = [
        "Backend",
        "Nodes",
        "Blocks",
        "Floor, ms",
        "Last node: median, ms",
        "Worst, ms",
        "Late reads",
        "Without a timeline",
    ];
    let row = vec![
        report.backend.clone(),
        report.node_count.to_string(),
        breakdown.block_count.to_string(),
        format!("{:.0}", breakdown.floor_ms),
        format_time(read.last_ms),
        format_time(read.worst_ms),
        format!(
            "{} of {}",
            breakdown.laggards.iter().filter(is_late).count(),
            breakdown.delivery_count
        ),
        breakdown.unsampled_count.to_string(),
    ];
    format_table(&header, [row])
}

fn format_phases(breakdown: &Breakdown) -> String {
    let rows = breakdown.phases.iter().map(|phase| {
        let times = [phase.p50_ms, phase.p90_ms, phase.last_ms, phase.worst_ms].map(format_latency);
        [phase.name.clone()].into_iter().chain(times).collect()
    });
    format_table(
        &["Phase, ms after the publish call", "50%", "90%", "Last", "Last, worst block"],
        rows,
    )
}

fn format_shares(breakdown: &Breakdown) -> String {
    let groups = [&breakdown.majority, &breakdown.tail, &breakdown.producers];
    let format_row = |title: &str, format_cell: &dyn Fn(&Shares) -> Option<String>| -> Vec<_> {
        let cells = groups.map(|shares| format_cell(shares).unwrap_or_default());
        [title.to_owned()].into_iter().chain(cells).collect()
    };
    type Select = fn(&Shares) -> &BTreeMap<String, f64>;
    let (delivery, upload, host): (Select, Select, Select) =
        (|it| &it.delivery_ms, |it| &it.upload_ms, |it| &it.host_ms);
    let mut rows = Vec::new();
    for (title, parts, select, select_total) in [
        ("**From the publish call to the read**", DELIVERY_ROWS, delivery, delivery),
        ("**Upload, during the download or the first copy**", UPLOAD_ROWS, upload, upload),
        ("**The kernel's figures, against that time**", HOST_ROWS, host, upload),
    ] {
        let sum_total_ms = |shares: &Shares| {
            Some(select_total(shares).values().sum::<f64>()).filter(|ms| *ms > 0.0)
        };
        let has_time = |name: &str| groups.iter().any(|it| select(it).get(name) >= Some(&0.5));
        if parts.iter().any(|(name, _)| has_time(name)) {
            rows.push(format_row(title, &|shares| Some(format!("{:.0}", sum_total_ms(shares)?))));
        }
        for (name, title) in parts.iter().filter(|(name, _)| has_time(name)) {
            rows.push(format_row(title, &|shares| {
                let time_ms = select(shares).get(*name)?;
                Some(format!("{time_ms:.0} ({:.0}%)", 100.0 * time_ms / sum_total_ms(shares)?))
            }));
        }
    }
    let format_count =
        |shares: &Shares, text: String| (!shares.upload_ms.is_empty()).then_some(text);
    rows.extend([
        format_row("**Frames received**", &|it| format_count(it, format!("{:.0}", it.frame_count))),
        format_row("**Copies sent**", &|it| format_count(it, format!("{:.2}", it.sent_copies))),
        format_row("**Lowest uplink estimate, Mbit/s**", &|it| {
            Some(it.uplink_min_mbit?.to_string())
        }),
        format_row("**Lowest downlink estimate, Mbit/s**", &|it| {
            Some(it.downlink_min_mbit?.to_string())
        }),
    ]);
    format_table(&["Mean ms for a block", "First 90% of receivers", "Last 10%", "Producer"], rows)
}

fn format_laggards(breakdown: &Breakdown) -> String {
    let mut laggards: Vec<_> = breakdown.laggards.iter().collect();
    let get_read_ms = |laggard: &Laggard| laggard.read_ms.unwrap_or(f64::INFINITY);
    laggards.sort_by(|first, second| get_read_ms(second).total_cmp(&get_read_ms(first)));
    let format_row = |laggard: &&Laggard| {
        let shares = &laggard.shares;
        let get_host_ms =
            |name| shares.host_ms.get(name).map_or("-".into(), |ms| format!("{ms:.0}"));
        vec![
            format!("node {} ({}), block {}", laggard.node, laggard.region, laggard.block_index),
            format_latency(laggard.read_ms),
            format_latency(laggard.p90_ms),
            laggard
                .excess
                .as_ref()
                .map_or("no timeline".into(), |(name, ms)| format!("{name} {ms:+.0}")),
            ["run_queue", "steal", "throttled"].map(get_host_ms).join(", "),
            format!("{:.2}", shares.sent_copies),
            laggard.stall_count.to_string(),
            shares.downlink_min_mbit.map_or(String::new(), |mbit| mbit.to_string()),
        ]
    };
    let header = [
        "Last or late",
        "Read",
        "Block's 90%",
        "Largest excess",
        "Run queue, steal, throttled",
        "Copies sent",
        "Stalled peers",
        "Downlink estimate",
    ];
    let mut cause_counts = BTreeMap::<_, usize>::new();
    for laggard in &laggards {
        *cause_counts
            .entry(laggard.excess.as_ref().map_or("no timeline", |it| &it.0))
            .or_default() += 1;
    }
    let cause_counts: Vec<_> =
        cause_counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    format!(
        "{}\n\nThe largest excess of all {} last or late reads: {}.",
        format_table(&header, laggards.iter().take(LAGGARD_COUNT_MAX).map(format_row)),
        laggards.len(),
        cause_counts.join(", "),
    )
}
