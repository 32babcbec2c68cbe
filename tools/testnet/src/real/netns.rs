//! One network namespace for each node, joined by a routing hub.
//!
//! The runner itself moves into a new namespace, the hub. Each node has two links to it: one for
//! peer traffic, shaped in both directions, and one for its API, which no condition affects. Loss
//! and partitions are rules on the hub's forwarding path. The namespaces have no names and are
//! held only by descriptors, so the kernel removes them however the run ends.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::Write as _;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags};
use witness_scenario::{Fault, Node, Plan};

use super::support::SLOW_START_SYSCTL;

const PEER_NETWORK: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 0);
const API_NETWORK: Ipv4Addr = Ipv4Addr::new(10, 2, 0, 0);
/// The hub's address in each of the two /16 networks.
const HUB_OFFSET: usize = 0xfffe;
/// Ethernet's preamble, checksum and gap, which a queueing discipline does not see.
const FRAME_OVERHEAD_BYTES: u32 = 24;
const BURST_MS: f64 = 1.0;
const BURST_BYTES_MIN: f64 = 4096.0;
const QUEUE_MS: u32 = 30;

fn add_offset(network: Ipv4Addr, offset: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(network.to_bits() + offset as u32)
}

pub fn get_peer_ip(node: usize) -> Ipv4Addr {
    add_offset(PEER_NETWORK, node + 1)
}

pub fn get_api_ip(node: usize) -> Ipv4Addr {
    add_offset(API_NETWORK, node + 1)
}

/// Moves the calling thread into the namespace at `path`.
pub fn enter_namespace(path: &Path) -> Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(rustix::thread::move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?)
}

pub struct Namespaces {
    files: Vec<File>,
    hub_file: File,
}

impl Namespaces {
    /// Moves the calling thread into the hub, so call it before any other thread is started.
    pub fn create(plan: &Plan) -> Result<Self> {
        ensure!(plan.nodes.len() < HUB_OFFSET, "netns has addresses for {HUB_OFFSET} nodes");
        let files = plan.nodes.iter().map(|_| enter_new_namespace()).collect::<Result<_>>()?;
        let namespaces = Self { files, hub_file: enter_new_namespace()? };
        fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("cannot enable forwarding")?;

        let mut script = "link set lo up\n".to_owned();
        for index in 0..plan.nodes.len() {
            let namespace = namespaces.get_path(index);
            for (name, network) in [("peer", PEER_NETWORK), ("api", API_NETWORK)] {
                let (hub_ip, node_ip) =
                    (add_offset(network, HUB_OFFSET), add_offset(network, index + 1));
                let device = format!("{name}{index}");
                let namespace = namespace.display();
                writeln!(script, "link add {device} type veth peer {name}0 netns {namespace}")?;
                writeln!(script, "address add {hub_ip} peer {node_ip} dev {device}")?;
                writeln!(script, "link set {device} up")?;
            }
        }
        run_script(&["ip", "-batch", "-"], &script)?;
        for node in &plan.nodes {
            namespaces.run_inside(node.index, || configure_node(plan, node.index))?;
            if node.uplink_mbit.is_some() || node.downlink_mbit.is_some() {
                namespaces.set_rates(node, None)?;
            }
        }
        // Also without loss, so that a missing nft stops the run before it starts.
        add_table("loss", &build_loss_rules(plan))?;
        Ok(namespaces)
    }

    /// Returns a path through which another process can enter the node's namespace.
    pub fn get_path(&self, node: usize) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.files[node].as_raw_fd()).into()
    }

    /// Runs `future` so that the sockets that it creates are in the node's namespace.
    pub async fn run_future_inside<T>(&self, node: usize, future: impl Future<Output = T>) -> T {
        let enter = |file: &File| {
            rustix::thread::move_into_link_name_space(file.as_fd(), None)
                .expect("the runner has created this namespace")
        };
        let mut future = std::pin::pin!(future);
        std::future::poll_fn(|context| {
            enter(&self.files[node]);
            let result = future.as_mut().poll(context);
            enter(&self.hub_file);
            result
        })
        .await
    }

    /// Starts or ends a partition or a throttle. Other faults have no effect on the network.
    pub fn set_fault(
        &self,
        plan: &Plan,
        disruption_index: usize,
        fault: Fault,
        nodes: &[usize],
        is_active: bool,
    ) -> Result<()> {
        let table = format!("partition{disruption_index}");
        match fault {
            _ if nodes.is_empty() => Ok(()),
            Fault::Throttle { mbit } => nodes
                .iter()
                .try_for_each(|&node| self.set_rates(&plan.nodes[node], is_active.then_some(mbit))),
            Fault::Partition | Fault::PartitionOutbound if is_active => {
                let set = format_address_set(nodes.iter().copied());
                let mut rules = vec![format!("ip saddr {set} ip daddr != {set} drop")];
                if fault == Fault::Partition {
                    rules.push(format!("ip saddr != {set} ip daddr {set} drop"));
                }
                add_table(&table, &rules)
            }
            Fault::Partition | Fault::PartitionOutbound => {
                run_script(&["nft", "-f", "-"], &format!("delete table ip {table}\n"))
            }
            _ => Ok(()),
        }
    }

    /// Caps the node at its own rates, or at `throttle_mbit` where that is lower.
    fn set_rates(&self, node: &Node, throttle_mbit: Option<f64>) -> Result<()> {
        let shape = |device: &str, cap_mbit: Option<f64>| {
            let discipline = match cap_mbit.into_iter().chain(throttle_mbit).reduce(f64::min) {
                Some(mbit) => format!(
                    "tbf rate {:.0}bit burst {:.0} latency {QUEUE_MS}ms overhead {FRAME_OVERHEAD_BYTES}",
                    mbit * 1e6,
                    (mbit * 125.0 * BURST_MS).max(BURST_BYTES_MIN)
                ),
                None => "pfifo".to_owned(),
            };
            // Changing a tbf in place keeps its queue, where one packet that exceeds the new burst
            // would block the link for ever. Another kind in between discards the queue.
            let replace = format!("qdisc replace dev {device} root");
            let script = format!("{replace} pfifo\n{replace} {discipline}\n");
            run_script(&["tc", "-batch", "-"], &script)
        };
        shape(&format!("peer{}", node.index), node.downlink_mbit)?;
        self.run_inside(node.index, || shape("peer0", node.uplink_mbit))
    }

    /// Runs `operation` on a thread in the node's namespace, which its subprocesses inherit.
    fn run_inside(&self, node: usize, operation: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let run = || enter_namespace(&self.get_path(node)).and_then(|()| operation());
        std::thread::scope(|scope| scope.spawn(run).join())
            .map_err(|_| anyhow!("the thread in the namespace of node {node} panicked"))?
    }
}

fn enter_new_namespace() -> Result<File> {
    // SAFETY: only unsharing the descriptor table is unsafe, and NEWNET leaves it shared.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }
        .context("cannot create a network namespace: the netns backend needs root")?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

fn configure_node(plan: &Plan, node: usize) -> Result<()> {
    let (peer_ip, peer_hub_ip) = (get_peer_ip(node), add_offset(PEER_NETWORK, HUB_OFFSET));
    let (api_ip, api_hub_ip) = (get_api_ip(node), add_offset(API_NETWORK, HUB_OFFSET));
    let mut script = format!(
        "link set lo up\n\
         address add {api_ip} peer {api_hub_ip} dev api0\n\
         link set api0 up\n\
         address add {peer_ip} peer {peer_hub_ip} dev peer0\n\
         link set peer0 mtu 1500 up\n\
         route add {PEER_NETWORK}/16 via {peer_hub_ip}\n"
    );
    // With segmentation offload, one random drop would lose up to 64 KiB instead of one packet.
    if plan.links[plan.nodes[node].region_index].iter().any(|link| link.loss_percent > 0.0) {
        script.push_str("link set peer0 gso_max_segs 1\n");
    }
    if let Some(is_enabled) = plan.scenario.transport.slow_start_after_idle {
        fs::write(SLOW_START_SYSCTL, u8::from(is_enabled).to_string())
            .context(SLOW_START_SYSCTL)?;
    }
    run_script(&["ip", "-batch", "-"], &script)
}

fn build_loss_rules(plan: &Plan) -> Vec<String> {
    let format_region = |region_index| {
        let members = plan.nodes.iter().filter(|node| node.region_index == region_index);
        format_address_set(members.map(|node| node.index))
    };
    let mut rules = Vec::new();
    for (from, links) in plan.links.iter().enumerate() {
        for (to, link) in links.iter().enumerate().filter(|(_, link)| link.loss_percent > 0.0) {
            rules.push(format!(
                "ip saddr {} ip daddr {} numgen random mod 1000000 <= {} drop",
                format_region(from),
                format_region(to),
                (link.loss_percent * 1e4).ceil() as u32 - 1
            ));
        }
    }
    rules
}

fn format_address_set(nodes: impl Iterator<Item = usize>) -> String {
    let addresses: Vec<String> = nodes.map(|node| get_peer_ip(node).to_string()).collect();
    format!("{{ {} }}", addresses.join(", "))
}

fn add_table(name: &str, rules: &[String]) -> Result<()> {
    let script = format!(
        "table ip {name} {{\nchain forward {{\ntype filter hook forward priority 0;\n{}\n}}\n}}\n",
        rules.join("\n")
    );
    run_script(&["nft", "-f", "-"], &script)
}

/// Runs `command` with `script` on its standard input.
fn run_script(command: &[&str], script: &str) -> Result<()> {
    let program = command[0];
    let mut child = Command::new(program)
        .args(&command[1..])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run {program}: netns needs iproute2 and nftables"))?;
    let write_result = child.stdin.take().context("no pipe")?.write_all(script.as_bytes());
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", message.trim());
    Ok(write_result?)
}
