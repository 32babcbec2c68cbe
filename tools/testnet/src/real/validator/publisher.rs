//! The producer's side of the mock validator.

use anyhow::Result;
use bytes::Bytes;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use witness_adversary::alter_witness;
use witness_checker::{Content, Event};
use witness_client::types::Hash;
use witness_scenario::{Block, PRODUCER_RESTART_DELAY_MS, ProducerFault};

use super::RETRY_DELAY;
use super::witness::generate_witness;
use crate::real::clock::to_duration;
use crate::real::relay::Relay;
use crate::real::run::Run;

/// The witness is generated ahead of its publish call by a fixed time plus its length at this
/// rate, which a slow core reaches. For 60 MiB that is after the previous block's deadline.
const GENERATION_BYTES_PER_MS: u64 = 250_000;
const GENERATION_LEAD_MS: i64 = 100;
/// A real producer has no need to read its own witness. The mock validator does, to check it, but only
/// this long after the publish call starts, when its relay has finished uploading.
const OWN_READ_DELAY_MS: i64 = 1200;
/// A refused call is repeated for this long: the relay may lack the schedule or be catching up.
const RETRY_PERIOD_MS: i64 = 10_000;

pub async fn publish_if_producer(run: &Run, relay: &Relay, block: &Block) -> Result<()> {
    let acknowledgment = Event::PublishFinished { block: block.sequence, error: None };
    if block.producer != relay.index
        || !block.is_published()
        || run.has_previous_record(relay, |it| *it == acknowledgment)
    {
        return Ok(());
    }
    let lead_ms = GENERATION_LEAD_MS + (block.witness_len / GENERATION_BYTES_PER_MS) as i64;
    run.clock.sleep_until(block.publish_ms - lead_ms).await;
    let (witness, contents) = prepare_witness(run, block).await?;
    run.clock.sleep_until(block.publish_ms).await;

    let start_time = Instant::now();
    for content in contents {
        let event = Event::PublishStarted { block: block.sequence, content };
        if !run.has_previous_record(relay, |previous| *previous == event) {
            run.testnet.recorder.record_at(start_time, relay.index, event);
        }
    }
    // The future owns the witness, so its buffer returns to the pool when the call succeeds.
    let publish = async move {
        let retry_deadline = start_time + to_duration(RETRY_PERIOD_MS);
        let client = relay.client.with_producer(run.testnet.keys.producers[relay.index]);
        let result = loop {
            match client
                .publish_witness(block.height, Hash(block.block_hash), witness.clone())
                .await
            {
                Err(error) if error.is_retryable() && Instant::now() < retry_deadline => {}
                result => break result,
            }
            sleep(RETRY_DELAY).await;
            relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
        };
        let error = result.err().map(|error| error.to_string());
        relay.record_event(Event::PublishFinished { block: block.sequence, error });
        run.testnet.recorder.flush()
    };
    tokio::try_join!(publish, crash_if_planned(relay, block))?;
    let delay_ms = OWN_READ_DELAY_MS.min(run.testnet.plan.scenario.chain.block_interval_ms);
    sleep_until(start_time + to_duration(delay_ms)).await;
    Ok(())
}

/// Returns the witness, and everything that the producer will sign for the block.
async fn prepare_witness(run: &Run, block: &Block) -> Result<(Bytes, Vec<Content>)> {
    let (mut buffer, block) = (run.buffers.take_buffer(), block.clone());
    let generate = move || {
        buffer.bytes.resize(block.witness_len as usize, 0);
        let mut contents = vec![generate_witness(&block, &mut buffer.bytes)];
        if block.fault == Some(ProducerFault::Equivocate) {
            let mut second_side = buffer.bytes.clone();
            alter_witness(&mut second_side);
            contents.push(Content { root: blake3::hash(&second_side).into(), ..contents[0] });
        }
        (Bytes::from_owner(buffer), contents)
    };
    Ok(spawn_blocking(generate).await?)
}

async fn crash_if_planned(relay: &Relay, block: &Block) -> Result<()> {
    let Some(ProducerFault::CrashAfterPublish { after_ms }) = block.fault else { return Ok(()) };
    sleep(to_duration(after_ms)).await;
    let _fault_guard = relay.fault_lock.lock().await;
    relay.crash_process().await;
    sleep(to_duration(PRODUCER_RESTART_DELAY_MS)).await;
    relay.start_process().await
}
