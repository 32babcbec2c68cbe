//! A rust-libp2p gossipsub node that verifies each chunk before it is forwarded.

mod message;
mod options;
mod swarm;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use libp2p::futures::StreamExt;
use libp2p::gossipsub::{Behaviour, Event, IdentTopic, MessageAcceptance};
use libp2p::swarm::SwarmEvent;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::{Multiaddr, PeerId, Swarm};
use rand::prelude::*;
use tokio::sync::mpsc;
use tokio::time::{interval, sleep_until};
use witness_benchmarks::Recorder;
use witness_commitment::{CHUNK_LEN, Commitment, split_witness};

use crate::options::Options;

const DIAL_INTERVAL: Duration = Duration::from_secs(1);

/// A message that is due, and its topic.
type Publication = (IdentTopic, Vec<u8>);

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let run = &options.run;
    run.validate()?;
    let recorder = Arc::new(Recorder::new(run));
    let mut swarm = swarm::build_swarm(&options, recorder.clone())?;
    swarm
        .listen_on(swarm::convert_to_multiaddr(run.get_listen_address()))
        .context("cannot listen on --port")?;

    let (mut witnesses, mut commitments) = (Vec::new(), Vec::new());
    for block_index in 0..run.block_count {
        let witness = run.generate_witness(block_index);
        if run.is_producer() {
            witnesses.push(witness);
        } else {
            commitments.push(message::build_commitment(block_index, &witness));
        }
    }
    run.ensure_before_start()?;

    let (sender, receiver) = mpsc::channel(16);
    let publish = publish_witnesses(&options, witnesses, sender);
    let drive = drive_swarm(&options, swarm, &commitments, &recorder, receiver);
    recorder.measure_run(async { tokio::try_join!(publish, drive).map(drop) }).await
}

fn get_topic(options: &Options, message_index: usize) -> IdentTopic {
    IdentTopic::new((message_index % usize::from(options.topic_count)).to_string())
}

/// Chooses the nodes to dial. Nobody dials the producer.
fn choose_peers(options: &Options) -> Result<Vec<(PeerId, Multiaddr)>> {
    let run = &options.run;
    let indexes = if run.is_producer() {
        (1..run.count).take(options.producer_dial_count).collect()
    } else {
        // Of two nodes only one may dial the other, so they never have two connections.
        (1..run.count)
            .filter(|index| (*index > run.index) == (index + run.index).is_multiple_of(2))
            .choose_multiple(&mut StdRng::seed_from_u64(run.index as u64), options.dial_count)
    };
    indexes
        .into_iter()
        .map(|index| {
            let peer_id = swarm::derive_keypair(index).public().to_peer_id();
            Ok((peer_id, swarm::convert_to_multiaddr(run.resolve_address(index)?)))
        })
        .collect()
}

/// Hashes each witness at its publish time and releases its messages at `--publish-mbit`.
async fn publish_witnesses(
    options: &Options,
    witnesses: Vec<Bytes>,
    sender: mpsc::Sender<Publication>,
) -> Result<()> {
    let chunk_count = usize::from(options.message_chunk_count);
    let message_interval =
        Duration::from_nanos((chunk_count * CHUNK_LEN) as u64 * 8000 / options.publish_mbit);
    for (block_index, witness) in (0..).zip(witnesses) {
        let publish_instant = options.run.get_publish_instant(block_index);
        sleep_until(publish_instant).await;
        let (_, chunks) = tokio::task::spawn_blocking(|| split_witness(witness)).await?;
        for (message_index, chunks) in chunks.chunks(chunk_count).enumerate() {
            sleep_until(publish_instant + message_interval * message_index as u32).await;
            sender
                .send((
                    get_topic(options, message_index),
                    message::encode_message(block_index, chunks),
                ))
                .await?;
        }
    }
    Ok(())
}

/// Dials, publishes, verifies and forwards. Returns only with an error.
async fn drive_swarm(
    options: &Options,
    mut swarm: Swarm<Behaviour>,
    commitments: &[Commitment],
    recorder: &Recorder,
    mut publications: mpsc::Receiver<Publication>,
) -> Result<()> {
    if !options.run.is_producer() {
        for topic_index in 0..options.topic_count {
            swarm.behaviour_mut().subscribe(&get_topic(options, topic_index.into()))?;
        }
    }
    let peers = choose_peers(options)?;
    let mut missing_counts: Vec<u32> =
        commitments.iter().map(Commitment::get_chunk_count).collect();
    let mut dial_timer = interval(DIAL_INTERVAL);
    loop {
        tokio::select! {
            _ = dial_timer.tick() => {
                for (peer_id, address) in &peers {
                    // This fails only if the peer is already connected or being dialed.
                    let _ = swarm.dial(DialOpts::peer_id(*peer_id).addresses(vec![address.clone()]).allocate_new_port().build());
                }
            }
            Some((topic, message)) = publications.recv() => {
                swarm.behaviour_mut().publish(topic, message).context("cannot publish a message")?;
            }
            event = swarm.select_next_some() => {
                if let SwarmEvent::Behaviour(Event::Message { propagation_source, message_id, message }) = event {
                    let (block_index, chunk_count) = message::verify_message(commitments, message.data.into())?;
                    let behaviour = swarm.behaviour_mut();
                    behaviour.report_message_validation_result(&message_id, &propagation_source, MessageAcceptance::Accept);
                    // Gossipsub delivers a message once, so counting is enough.
                    missing_counts[block_index as usize] -= chunk_count;
                    if missing_counts[block_index as usize] == 0 {
                        recorder.record_delivery(block_index);
                    }
                }
            }
        }
    }
}
