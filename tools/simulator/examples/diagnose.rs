//! Simulates a scenario and prints where the time of each block went.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use witness_checker::check_history;
use witness_scenario::{GroupSection, Plan, Scenario};
use witness_simulator::{
    NodeLoad, Options, Outcome, generate_scenario, retain_freed_memory, simulate,
};

/// As in `witness-testnet`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The default is the sweep's random scenario for --seed, which is printed first.
    #[arg(required_unless_present = "seed")]
    scenario: Option<PathBuf>,
    /// The default depends on the node count and the available cores.
    #[arg(long, value_name = "COUNT")]
    threads: Option<usize>,
    /// Replaces the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Replaces the scenario's block_count.
    #[arg(long, value_name = "COUNT")]
    blocks: Option<usize>,
    /// Gives every host this many cores.
    #[arg(long, value_name = "COUNT")]
    cores: Option<u64>,
    /// Gives the hosts these values of cpu_speed in turn.
    #[arg(long, value_name = "SPEEDS", value_delimiter = ',')]
    cpu_speeds: Vec<f64>,
    /// Sends every host's packets through a tunnel.
    #[arg(long)]
    tunnel: bool,
    /// Print only the summary.
    #[arg(long)]
    quiet: bool,
    /// Also print each host's steal share, CPU time and read times, as CSV.
    #[arg(long)]
    reads: bool,
    /// Also print the history records of these nodes.
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    records: Vec<usize>,
    /// Also print every message and action of this node.
    #[arg(long, value_name = "INDEX")]
    trace: Option<usize>,
}

/// Returns one group for each node.
fn override_hosts(groups: &[GroupSection], arguments: &Arguments) -> Vec<GroupSection> {
    let mut speeds = arguments.cpu_speeds.iter().copied().cycle();
    let build_host = |group: &GroupSection| GroupSection {
        node_count: 1,
        core_count: arguments.cores.or(group.core_count),
        cpu_speed: speeds.next().or(group.cpu_speed),
        tunnel: arguments.tunnel.then_some(true).or(group.tunnel),
        ..group.clone()
    };
    groups.iter().flat_map(|it| std::iter::repeat_n(it, it.node_count)).map(build_host).collect()
}

fn print_reads(plan: &Plan, outcome: &Outcome) {
    println!("host,steal_percent,host_cpu_ms_per_block,read_ms_by_block");
    let reads_ms = outcome.list_read_times_ms(plan);
    for (node, hardware) in plan.list_hardware().iter().enumerate() {
        let cpu_ms = outcome.loads[node].host_cpu_time.as_millis() / plan.blocks.len() as u128;
        let format_read =
            |time_ms: &Option<i64>| time_ms.map_or("never".into(), |it| it.to_string());
        let reads: Vec<_> = reads_ms[node].iter().map(format_read).collect();
        println!("{node},{:.1},{cpu_ms},{}", 100.0 * hardware.steal_share, reads.join(" "));
    }
}

fn main() -> anyhow::Result<()> {
    retain_freed_memory();
    let arguments = Arguments::parse();
    let mut scenario = match &arguments.scenario {
        Some(path) => Scenario::load(path)?,
        None => {
            let scenario = generate_scenario(arguments.seed.unwrap_or_default());
            println!("{}", scenario.to_toml()?);
            scenario
        }
    };
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    scenario.chain.block_count = arguments.blocks.unwrap_or(scenario.chain.block_count);
    scenario.groups = override_hosts(&scenario.groups, &arguments);
    let options = Options {
        has_timelines: false,
        thread_count: arguments.threads,
        has_diagnostics: !arguments.quiet,
        traced_node: arguments.trace,
    };

    let start = Instant::now();
    let plan = Plan::resolve(scenario)?;
    let outcome = simulate(&plan, &options)?;
    let elapsed = start.elapsed();
    print!("{}", outcome.diagnostics.as_deref().unwrap_or_default());
    if arguments.reads {
        print_reads(&plan, &outcome);
    }
    outcome.trace.iter().for_each(|line| println!("{line}"));
    for record in outcome.history.records.iter().filter(|it| arguments.records.contains(&it.node)) {
        let time_ms = record.time_us as f64 / 1e3;
        println!("{time_ms:.1} node {} {}", record.node, serde_json::to_string(&record.event)?);
    }

    let report = check_history(&outcome.history)?;
    let format_block = |block: &witness_checker::BlockReport| {
        let suffix = if block.due_node_count == 0 { "*" } else { "" };
        block
            .last_node_ms
            .map_or(format!("never{suffix}"), |time_ms| format!("{time_ms:.0}{suffix}"))
    };
    let latencies: Vec<_> = report.blocks.iter().map(format_block).collect();
    println!("last_node_ms (* no deadline): {}", latencies.join(" "));
    let print_producer_row = |name: &str, select: fn(&NodeLoad) -> u128| {
        let values: Vec<_> =
            outcome.producer_loads.iter().map(|it| select(it).to_string()).collect();
        println!("producer's {name}: {}", values.join(" "));
    };
    print_producer_row("received frames", |load| load.received_frame_count.into());
    print_producer_row("visits of peers", |load| load.visit_count.into());
    print_producer_row("relay CPU, ms", |load| load.cpu_time.as_millis());
    print_producer_row("host CPU, ms", |load| load.host_cpu_time.as_millis());
    println!("{}", serde_json::to_string(&report.usage)?);
    let cpu_time: Duration = outcome.loads.iter().map(|load| load.cpu_time).sum();
    let node_block_count = (report.node_count * report.blocks.len()) as u32;
    println!("relay CPU for each node and block: {:.0?}", cpu_time / node_block_count);
    for violation in &report.violations {
        println!("{:?}: {}", violation.promise, violation.detail);
    }
    println!("{} events in {elapsed:.1?}", outcome.event_count);
    Ok(())
}
