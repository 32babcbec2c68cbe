//! Applies the scenario's faults and adversaries to the relays of this host.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use witness_checker::Event;
use witness_scenario::{Disruption, Effect, Fault, NodeSelection, Observations, SelectionOrder};

use super::disk;
use super::relay::Relay;
use super::run::Run;

/// Observations and last samples start this long before a disruption, so that it is on time.
const PREPARATION_MS: i64 = 150;
const PREPARATION_TIMEOUT: Duration = Duration::from_millis(PREPARATION_MS as u64);
const PRINTED_NODE_COUNT_MAX: usize = 16;

pub async fn apply_disruptions(run: &Run) -> Result<()> {
    let indexes = 0..run.testnet.plan.disruptions.len();
    let disruptions = try_join_all(indexes.map(|index| apply_disruption(run, index)));
    tokio::join!(select_dynamic_nodes(run), disruptions).1.map(drop)
}

/// Makes the selections that were not known before the run, each just before its start.
async fn select_dynamic_nodes(run: &Run) {
    let plan = &run.testnet.plan;
    let known_count = run.selections.borrow().len();
    for disruption in &plan.disruptions[known_count..] {
        run.clock.sleep_until(disruption.start_ms - PREPARATION_MS).await;
        let observations = observe_network(run, &disruption.selection, disruption.start_ms).await;
        run.selections.send_modify(|selections| {
            selections.push(plan.select_nodes(selections, &observations));
        });
    }
}

/// Returns what `selection` needs to know about the network at `time_ms`.
pub async fn observe_network(run: &Run, selection: &NodeSelection, time_ms: i64) -> Observations {
    let testnet = &run.testnet;
    let mut observations = Observations::default();
    match selection.select {
        Some(SelectionOrder::Busiest) => {
            let samplers = testnet.relays.iter().map(|it| (it, &run.get_node_state(it).sampler));
            let samples = samplers.clone().map(|(relay, sampler)| sampler.take_sample(run, relay));
            // A relay that does not answer in time counts with its previous sample.
            let _ = timeout(PREPARATION_TIMEOUT, join_all(samples)).await;
            observations.served_bytes = samplers.map(|it| it.1.get_served_bytes()).collect();
        }
        Some(SelectionOrder::ProducerNeighbors) => {
            let producer = &testnet.relays[testnet.plan.get_current_block(time_ms).producer];
            let mut peers = Vec::new();
            if run.is_responsive(producer) {
                peers = producer.client.list_peers().await.unwrap_or_default();
            }
            let identities = peers.iter().filter(|peer| peer.connected).map(|peer| &peer.identity);
            observations.producer_peers =
                identities.filter_map(|identity| testnet.keys.find_owner(identity)).collect();
        }
        None => {}
    }
    observations
}

async fn apply_disruption(run: &Run, index: usize) -> Result<()> {
    let disruption = &run.testnet.plan.disruptions[index];
    if let Effect::Fault(Fault::CrashRollback { rollback_ms }) = disruption.effect {
        run.clock.sleep_until(disruption.start_ms - rollback_ms).await;
        // Without a selection yet, any node may be the one.
        let nodes = run.selections.borrow().get(index).cloned();
        let is_candidate = |it: &&Relay| nodes.as_ref().is_none_or(|all| all.contains(&it.index));
        let relays = run.testnet.relays.iter().filter(is_candidate);
        try_join_all(relays.map(|relay| take_snapshot(relay, index))).await?;
    }
    let mut selections = run.selections.subscribe();
    let nodes = selections.wait_for(|selections| selections.len() > index).await?[index].clone();
    let relays: Vec<&Relay> = nodes.iter().filter_map(|&it| run.testnet.find_relay(it)).collect();

    if let Some(end_ms) = disruption.end_ms
        && !run.previous_records.is_empty()
        && end_ms < run.clock.get_time_ms()
    {
        relays.iter().for_each(|relay| record_past_disruption(run, relay, index, end_ms));
        return Ok(());
    }
    let node_tasks = relays.iter().map(|relay| disrupt_relay(run, relay, index));
    tokio::try_join!(disrupt_network(run, index, &nodes), try_join_all(node_tasks))
        .with_context(|| format!("cannot apply {}", disruption.key))?;
    Ok(())
}

/// Adds the records that an earlier runner left out of a disruption that ended before the restart.
fn record_past_disruption(run: &Run, relay: &Relay, disruption_index: usize, end_ms: i64) {
    let start_ms = run.testnet.plan.disruptions[disruption_index].start_ms;
    for (time_ms, event) in [
        (start_ms, Event::DisruptionStarted { disruption_index }),
        (end_ms, Event::DisruptionEnded { disruption_index }),
    ] {
        if !run.has_previous_record(relay, |previous| *previous == event) {
            run.record_at_us(time_ms * 1000, relay.index, event);
        }
    }
}

/// Announces the disruption, and applies it if it is a link fault and the links are namespaces'.
async fn disrupt_network(run: &Run, index: usize, nodes: &[usize]) -> Result<()> {
    let Disruption { key, effect, start_ms, end_ms, .. } = &run.testnet.plan.disruptions[index];
    for (time_ms, is_active) in [(Some(*start_ms), true), (*end_ms, false)] {
        let Some(time_ms) = time_ms else { break };
        run.clock.sleep_until(time_ms).await;
        if let Effect::Fault(fault) = *effect {
            let (testnet, nodes) = (run.testnet.clone(), nodes.to_vec());
            spawn_blocking(move || {
                let Some(namespaces) = &testnet.namespaces else { return Ok(()) };
                namespaces.set_fault(&testnet.plan, index, fault, &nodes, is_active)
            })
            .await??;
        }
        let subject = match nodes.len() {
            1..=PRINTED_NODE_COUNT_MAX => format!("nodes {nodes:?}"),
            count => format!("{count} nodes"),
        };
        let verb = if is_active { "starts" } else { "ends" };
        print_progress!("{time_ms} ms: {key} ({}) {verb} at {subject}", effect.get_name());
    }
    Ok(())
}

async fn disrupt_relay(run: &Run, relay: &Relay, disruption_index: usize) -> Result<()> {
    let disruption = &run.testnet.plan.disruptions[disruption_index];
    if matches!(disruption.effect, Effect::Fault(fault) if fault.is_crash() || fault == Fault::Pause)
    {
        // The relay's counters, penalties and evidence may not be readable again.
        run.clock.sleep_until(disruption.start_ms - PREPARATION_MS).await;
        tokio::select! {
            () = run.get_node_state(relay).sampler.take_sample(run, relay) => {}
            () = run.clock.sleep_until(disruption.start_ms) => {}
        }
    }
    run.clock.sleep_until(disruption.start_ms).await;
    let _fault_guard = relay.fault_lock.lock().await;
    relay.record_event(Event::DisruptionStarted { disruption_index });
    let fault = match disruption.effect {
        Effect::Adversary(adversary) => return relay.start_adversary(adversary).await,
        Effect::Fault(fault) => fault,
    };
    match fault {
        Fault::Pause => relay.send_signal(Signal::STOP).await?,
        Fault::DiskFull => relay.set_disk_full(true).await?,
        _ if fault.is_crash() => {
            relay.crash_process().await;
            damage_data(run, relay, disruption_index, fault).await?;
        }
        // Link faults belong to the network, and delays to the validator.
        _ => {}
    }

    let Some(end_ms) = disruption.end_ms else { return Ok(()) };
    run.clock.sleep_until(end_ms).await;
    match fault {
        Fault::Pause => relay.send_signal(Signal::CONT).await?,
        Fault::DiskFull => relay.set_disk_full(false).await?,
        _ if fault.is_crash() => relay.start_process().await?,
        _ => {}
    }
    relay.record_event(Event::DisruptionEnded { disruption_index });
    Ok(())
}

fn get_snapshot_path(relay: &Relay, disruption_index: usize) -> PathBuf {
    relay.launch_options.data_directory.with_file_name(format!("snapshot-{disruption_index}"))
}

async fn take_snapshot(relay: &Relay, disruption_index: usize) -> Result<()> {
    let source = relay.launch_options.data_directory.clone();
    let target = get_snapshot_path(relay, disruption_index);
    let copy = spawn_blocking(move || disk::copy_directory(&source, &target));
    copy.await?.with_context(|| format!("cannot copy the data directory of node {}", relay.index))
}

async fn damage_data(run: &Run, relay: &Relay, index: usize, fault: Fault) -> Result<()> {
    let directory = relay.launch_options.data_directory.clone();
    let snapshot = get_snapshot_path(relay, index);
    let seed = run.testnet.plan.derive_seed("flipped bits", &[index, relay.index]);
    let damage = move || match fault {
        Fault::CrashWipe => disk::empty_directory(&directory),
        Fault::CrashCorrupt => disk::corrupt_files(&directory, &mut ChaCha8Rng::from_seed(seed)),
        Fault::CrashRollback { .. } => {
            disk::empty_directory(&directory)?;
            std::fs::rename(snapshot, directory)
        }
        _ => Ok(()),
    };
    Ok(spawn_blocking(damage).await??)
}
