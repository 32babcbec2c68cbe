//! Connects the checker's probing peer to a relay of this host, on the real wire protocol.

use anyhow::Result;
use tokio::sync::Mutex;
use tokio::time::timeout;
use witness_checker::{PROBE_TIMEOUT_MS, Probe, ProbeTask, derive_probe_key};
use witness_protocol::wire::PROTOCOL_VERSION;
use witness_protocol::{Blake3Chunks, Message};
use witness_relay::transport::Endpoint;
use witness_scenario::{CHAIN_ID, Plan};

use super::clock::to_duration;
use super::relay::Relay;
use super::run::Run;
use super::validator::is_published_chunk;

/// Creates the endpoint that the probes of all relays share.
pub fn create_probe_endpoint(plan: &Plan) -> Result<Endpoint> {
    Ok(Endpoint::new(&derive_probe_key(plan), PROTOCOL_VERSION, &CHAIN_ID.parse()?, None)?)
}

struct Prober<'a> {
    run: &'a Run,
    relay: &'a Relay,
    /// A relay keeps one connection per identity, so probes run one at a time.
    endpoint: Mutex<&'a Endpoint>,
}

/// Probes `relay` as planned, and after each restart. A private node accepts no connection.
pub async fn run_probes(run: &Run, relay: &Relay, endpoint: &Endpoint) {
    let plan = &run.testnet.plan;
    if plan.nodes[relay.index].is_private {
        return;
    }
    let prober = Prober { run, relay, endpoint: Mutex::new(endpoint) };
    let run_routine_probes = async {
        for task in ProbeTask::list_routine(plan, relay.index) {
            prober.run_task(task).await;
        }
    };
    let run_restart_probes = async {
        loop {
            relay.wait_for_incarnation(|incarnation| !incarnation.is_running).await;
            let killed_ms = run.clock.get_time_ms();
            relay.wait_for_incarnation(|incarnation| incarnation.is_running).await;
            let restarted_ms = run.clock.get_time_ms();
            let task = ProbeTask::build_after_restart(plan, relay.index, killed_ms, restarted_ms);
            prober.run_task(task).await;
        }
    };
    tokio::join!(run_routine_probes, run_restart_probes);
}

impl Prober<'_> {
    async fn run_task(&self, task: ProbeTask) {
        self.run.clock.sleep_until(task.at_ms).await;
        let endpoint = self.endpoint.lock().await;
        let mut probe = Probe::new(task, is_published_chunk);
        // A relay may be down, busy or without the chunks. Only what it does serve is judged.
        let _ =
            timeout(to_duration(PROBE_TIMEOUT_MS), self.exchange_messages(&endpoint, &mut probe))
                .await;
        probe.into_events().into_iter().for_each(|event| self.relay.record_event(event));
    }

    async fn exchange_messages(
        &self,
        endpoint: &Endpoint,
        probe: &mut Probe<Blake3Chunks>,
    ) -> Result<()> {
        let (testnet, node) = (&self.run.testnet, self.relay.index);
        let address = testnet.layout.endpoints[node].peer_address.to_string();
        let mut session = endpoint.dial(&address, testnet.keys.identities[node]).await?;
        session.send_message(&probe.build_sync_request()).await?;
        while !probe.is_complete() {
            let message = session.receive_message().await?;
            // If all public relays have lost their disks, each waits for all of its private peers.
            if matches!(&message, Message::SyncRequest(request) if request.catch_up.is_some()) {
                session.send_message(&Message::SyncReply(Box::default())).await?;
            }
            for reply in probe.handle_message(message) {
                session.send_message(&reply).await?;
            }
        }
        Ok(())
    }
}
