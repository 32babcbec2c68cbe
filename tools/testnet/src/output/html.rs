//! report.html: one file without scripts or external resources.

use std::collections::{BTreeMap, BTreeSet};

use witness_checker::{BlockReport, Event, History, Report};
use witness_relay::html::chart::{Axis, Chart};
use witness_relay::html::{escape_text, render_document, render_table};
use witness_scenario::Plan;

use super::text::{BLOCK_COLUMNS, format_block_cells, format_completion_latency};
use super::{format_latency, format_optional};

const BLOCK_LEGEND: &str = "<p>Times run from the publish call. Due nodes are those to which the \
    deadline applies. Floor: the physical minimum. 2/3 and last: until that many due nodes had read \
    the witness. Held: until the last due relay had it, with or without the header.</p>";

const LISTED_NODE_COUNT_MAX: usize = 12;

pub fn render_page(plan: &Plan, history: &History, report: &Report) -> String {
    let disrupted_nodes = list_disrupted_nodes(plan, history);
    let violations = (report.violations.iter())
        .map(|violation| [format!("{:?}", violation.promise), violation.detail.clone()]);
    let sections = [
        ("Latency per block", render_latency_chart(plan, report)),
        ("Arrival distribution", render_arrival_chart(report)),
        ("Violations", render_table(["promise", "detail"], violations)),
        ("Faults and adversaries", render_faults(plan, &disrupted_nodes)),
        ("Who blamed whom", render_blame(plan, history, &disrupted_nodes)),
        ("Resources of the largest honest relay", render_resources(report)),
        (
            "Blocks",
            render_table(BLOCK_COLUMNS, report.blocks.iter().map(format_block_cells))
                + BLOCK_LEGEND,
        ),
    ];
    let sections = sections.map(|(title, body)| format!("<h2>{title}</h2>\n{body}\n")).concat();
    let verdict = match report.violations.len() {
        0 => r#"<span class="passed">Passed</span>"#.to_owned(),
        count => format!(r#"<span class="failed">Failed with {count} violations</span>"#),
    };
    let body = format!(
        r#"<p>{verdict}: {node_count} nodes, {block_count} blocks, backend {backend}, seed {seed}.</p>
{summary}
{sections}<details><summary>Scenario</summary><pre>{scenario}</pre></details>
"#,
        node_count = report.node_count,
        block_count = report.blocks.len(),
        backend = escape_text(&report.backend),
        seed = report.seed,
        summary = render_summary(report),
        scenario = escape_text(&history.manifest.scenario_toml),
    );
    render_document(if report.name.is_empty() { "Test network" } else { &report.name }, &body)
}

fn render_summary(report: &Report) -> String {
    let [median, worst] = format_completion_latency(report);
    let usage = &report.usage;
    let titles = [
        "last node, median ms",
        "worst ms",
        "download ratio",
        "busiest upload ratio",
        "CPU ms per block",
        "peak RSS MiB",
        "honest nodes blamed",
    ];
    let row = [
        median,
        worst,
        format_optional(usage.download_ratio, 3),
        format_optional(usage.max_upload_ratio, 3),
        format_optional(usage.cpu_ms_per_block, 1),
        format_optional(usage.max_rss_mib, 0),
        report.honest_penalty_count.to_string(),
    ];
    render_table(titles, [row])
}

fn build_latency_axis(report: &Report) -> Axis {
    let latencies_ms = report.blocks.iter().filter_map(|block| block.last_node_ms);
    Axis::new(
        "ms since the publish call",
        latencies_ms.fold(report.deadline_ms as f64, f64::max) * 1.03,
    )
}

fn render_latency_chart(plan: &Plan, report: &Report) -> String {
    let end_s = (plan.get_last_publish_ms() + plan.scenario.chain.block_interval_ms) as f64 / 1e3;
    let mut chart =
        Chart::new(Axis::new("s since the first publish", end_s), build_latency_axis(report));
    for disruption in &plan.disruptions {
        let end_s = disruption.end_ms.map_or(end_s, |end_ms| end_ms as f64 / 1e3);
        let tooltip = format!("{}: {}", disruption.key, disruption.effect.get_name());
        chart.add_band("disruption", disruption.start_ms as f64 / 1e3, end_s, &tooltip);
    }
    let deadline_ms = report.deadline_ms as f64;
    chart.add_line("deadline", [(0.0, deadline_ms), (f64::INFINITY, deadline_ms)]);
    let list_points = |get_ms: fn(&BlockReport) -> Option<f64>| {
        report.blocks.iter().filter_map(move |it| Some((it.publish_ms / 1e3, get_ms(it)?)))
    };
    chart.add_line("floor", list_points(|block| Some(block.floor_ms)));
    chart.add_line("two-thirds", list_points(|block| block.two_thirds_ms));
    chart.add_line("last", list_points(|block| block.last_node_ms));
    for block in &report.blocks {
        let class = match (block.exemption, block.last_node_ms) {
            (Some(_), _) => "exempt",
            (None, None) => "undelivered",
            (None, Some(_)) => "last",
        };
        let point = (block.publish_ms / 1e3, block.last_node_ms.unwrap_or(f64::INFINITY));
        let tooltip = format!("block {}: {} ms", block.index, format_latency(block.last_node_ms));
        chart.add_marker(class, point, &tooltip);
    }
    chart.render_figure(&[
        ("last", "last node"),
        ("two-thirds", "2/3 of the nodes"),
        ("floor", "floor"),
        ("deadline", "deadline; a dot at the top is undelivered"),
        ("exempt", "block without a deadline"),
        ("disruption", "fault"),
    ])
}

fn render_arrival_chart(report: &Report) -> String {
    let mut chart =
        Chart::new(build_latency_axis(report), Axis::new("% of nodes that have read it", 100.0));
    for block in &report.blocks {
        let step = 100.0 / (block.read_percentiles_ms.len() as f64 - 1.0);
        let percentiles = block.read_percentiles_ms.iter().zip(0..);
        let points = percentiles.filter_map(|(ms, index)| Some(((*ms)?, f64::from(index) * step)));
        chart.add_line("block", points);
    }
    let deadline_ms = report.deadline_ms as f64;
    chart.add_line("deadline", [(deadline_ms, 0.0), (deadline_ms, 100.0)]);
    chart.render_figure(&[("block", "one line for each block"), ("deadline", "deadline")])
}

/// Returns the nodes at which each disruption was applied.
fn list_disrupted_nodes(plan: &Plan, history: &History) -> Vec<BTreeSet<usize>> {
    let mut nodes = vec![BTreeSet::new(); plan.disruptions.len()];
    for record in &history.records {
        if let Event::DisruptionStarted { disruption_index } = record.event {
            nodes[disruption_index].insert(record.node);
        }
    }
    nodes
}

fn format_nodes(nodes: &BTreeSet<usize>) -> String {
    let listed: Vec<_> = nodes.iter().take(LISTED_NODE_COUNT_MAX).map(usize::to_string).collect();
    match nodes.len() - listed.len() {
        0 => listed.join(", "),
        count => format!("{} and {count} more", listed.join(", ")),
    }
}

fn render_faults(plan: &Plan, disrupted_nodes: &[BTreeSet<usize>]) -> String {
    let format_seconds = |time_ms: i64| format!("{:.2}", time_ms as f64 / 1e3);
    let disruptions = plan.disruptions.iter().zip(disrupted_nodes).map(|(disruption, nodes)| {
        let end = disruption.end_ms.map_or("the end".to_owned(), format_seconds);
        let name = disruption.effect.get_name().to_owned();
        [name, format_seconds(disruption.start_ms), end, format_nodes(nodes)]
    });
    let producer_faults = plan.blocks.iter().filter_map(|block| {
        let name = format!("{} in block {}", block.fault?.get_name(), block.index);
        Some([name, format_seconds(block.publish_ms), String::new(), block.producer.to_string()])
    });
    render_table(["kind", "from s", "until s", "node indexes"], disruptions.chain(producer_faults))
}

fn render_blame(plan: &Plan, history: &History, disrupted_nodes: &[BTreeSet<usize>]) -> String {
    let mut reporters: BTreeMap<(Option<usize>, &str), BTreeSet<usize>> = BTreeMap::new();
    for record in &history.records {
        let key = match &record.event {
            Event::EvidenceListed { kind, offender, .. } => (*offender, kind.as_str()),
            Event::PeerPenalized { peer, .. } => (*peer, "penalty"),
            _ => continue,
        };
        reporters.entry(key).or_default().insert(record.node);
    }
    let describe_role = |node: usize| {
        let disruptions = plan.disruptions.iter().zip(disrupted_nodes);
        let disruptions = disruptions.filter(|(_, nodes)| nodes.contains(&node));
        let blocks = plan.blocks.iter().filter(|block| block.producer == node);
        let names: BTreeSet<&str> = (disruptions.map(|(it, _)| it.effect.get_name()))
            .chain(blocks.filter_map(|block| Some(block.fault?.get_name())))
            .collect();
        if names.is_empty() { "none".to_owned() } else { Vec::from_iter(names).join(", ") }
    };
    let rows = reporters.iter().map(|(&(offender, kind), nodes)| {
        [
            offender.map_or("unknown".to_owned(), |node| node.to_string()),
            offender.map(describe_role).unwrap_or_default(),
            kind.to_owned(),
            format_nodes(nodes),
        ]
    });
    render_table(["blamed node", "its faults in the scenario", "record", "blamed by"], rows)
}

fn render_resources(report: &Report) -> String {
    let rows = report.usage.resource_trend.iter().map(|period| {
        [
            format!("{:.0}", period.end_s),
            format!("{:.0}", period.max_rss_mib),
            format!("{:.0}", period.max_disk_mib),
            period.max_descriptor_count.to_string(),
        ]
    });
    render_table(["until s", "RSS MiB", "disk MiB", "descriptors"], rows)
}
