//! Sends a session's state to its relay.
//!
//! Each delivery is a task of its own, so a caller that is cancelled or no longer polled holds no
//! lock and reorders no request. There are two queues: the inputs that reads and publishes depend
//! on (rosters, schedules, headers), and the results (verdicts, finality), which they never wait for.
//! No call waits for the turns below finality.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::turns::list_uncovered_turns;
use crate::validator_state::{RESET_SCHEDULE_ID, Update, UpdateId, UpdateKind, ValidatorState};
use crate::{Client, Error, Result};

/// One block.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// The part of a delivery that its caller waits for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    Inputs,
    /// The inputs, and then the results.
    Results,
}

pub(crate) struct Delivery {
    pub client: Client,
    state: Mutex<ValidatorState>,
    input_lock: tokio::sync::Mutex<()>,
    result_lock: tokio::sync::Mutex<()>,
    final_turn_lock: tokio::sync::Mutex<()>,
}

impl Delivery {
    pub fn new(client: Client) -> Self {
        let (state, input_lock, result_lock, final_turn_lock) = Default::default();
        Self { client, state, input_lock, result_lock, final_turn_lock }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ValidatorState> {
        self.state.lock().expect("no holder panics")
    }

    /// Sends what the relay lacks, and waits for `stage`. The refusal of one update is no error here.
    pub async fn deliver_state(self: &Arc<Self>, stage: Stage) -> Result<()> {
        let (reply, result) = oneshot::channel();
        tokio::spawn(self.clone().run_delivery(stage, reply));
        result.await.map_err(Error::connection)?
    }

    async fn run_delivery(self: Arc<Self>, stage: Stage, mut reply: oneshot::Sender<Result<()>>) {
        let Some(guard) = acquire_lock(&self.input_lock, &mut reply).await else { return };
        let result = self.send_inputs().await;
        drop(guard);
        let kinds = [UpdateKind::Verdict, UpdateKind::Finalized];
        let instance = match result {
            Ok(instance) => instance,
            Err(error) => {
                let _ = reply.send(Err(error));
                return;
            }
        };
        match stage {
            Stage::Inputs => {
                let _ = reply.send(Ok(()));
                if let Ok(_guard) = self.result_lock.try_lock() {
                    // What fails is left for the next delivery.
                    let _ = self.send_updates(&instance, &kinds).await;
                }
            }
            Stage::Results => {
                if let Some(_guard) = acquire_lock(&self.result_lock, &mut reply).await {
                    let _ = reply.send(self.send_updates(&instance, &kinds).await);
                }
            }
        }
        if let Ok(_guard) = self.final_turn_lock.try_lock() {
            // What fails is left for the next delivery.
            let _ = self.send_final_turns(&instance).await;
        }
    }

    /// Sends the final turns that `instance` lacks. Its finality comes first, so that it does not
    /// catch up on their heights.
    async fn send_final_turns(&self, instance: &Option<String>) -> Result<()> {
        let is_due = |state: MutexGuard<'_, ValidatorState>| {
            state.are_final_turns_due && state.list_unsent_ids(&[UpdateKind::Finalized]).is_empty()
        };
        if !is_due(self.lock_instance_state(instance)?) {
            return Ok(());
        }
        let Some(finalized_height) = self.client.get_status().await?.finalized_height else {
            return Ok(());
        };
        let stored = self.client.get_schedule().await?;
        let missing = self
            .lock_instance_state(instance)?
            .final_turns
            .list_missing(&stored.turns, finalized_height);
        for schedule in missing {
            if let Err(error) = self.client.put_schedule(&schedule).await
                && error.is_retryable()
            {
                return Err(error);
            }
            drop(self.lock_instance_state(instance)?);
        }
        self.lock_instance_state(instance)?.are_final_turns_due = false;
        Ok(())
    }

    /// Returns the instance that has received the inputs.
    async fn send_inputs(&self) -> Result<Option<String>> {
        // A restart must be known first: a new header must not arrive before the older ones.
        self.probe_relay().await?;
        let instance = self.client.get_instance();
        if !self.lock_state().has_instance(&instance) {
            let status = self.client.get_status().await?;
            self.lock_instance_state(&instance)?.set_instance(instance.clone(), &status);
        }
        // One request can save many, each of which waits for the relay's disk.
        let unsent_ids = self.lock_state().list_unsent_ids(&[UpdateKind::Schedule]);
        if unsent_ids.len() > 1 {
            let stored = self.client.get_schedule().await?;
            self.lock_instance_state(&instance)?.mark_schedules_stored(&stored.turns);
        }
        self.send_updates(&instance, &[UpdateKind::Roster, UpdateKind::Schedule]).await?;
        loop {
            let batch = self.lock_state().get_header_batch();
            let Some((headers, sequence)) = batch else { return Ok(instance) };
            self.client.post_headers(&headers).await?;
            self.lock_instance_state(&instance)?.mark_headers_sent(sequence);
        }
    }

    /// Starts another request at each `PROBE_INTERVAL`, and returns the first result. TCP's backoff
    /// would otherwise delay every call for as long again as the relay's host was absent.
    async fn probe_relay(&self) -> Result<()> {
        let mut probes = FuturesUnordered::new();
        loop {
            probes.push(self.client.check_health());
            if let Ok(Some(result)) = timeout(PROBE_INTERVAL, probes.next()).await {
                return result;
            }
        }
    }

    async fn send_updates(&self, instance: &Option<String>, kinds: &[UpdateKind]) -> Result<()> {
        let mut attempted_ids = BTreeSet::new();
        loop {
            let unsent_ids = self.lock_state().list_unsent_ids(kinds);
            let id = unsent_ids.into_iter().find(|id| attempted_ids.insert(*id));
            let Some(id) = id else { return Ok(()) };
            self.send_update(instance, id).await?;
        }
    }

    async fn send_update(&self, instance: &Option<String>, id: UpdateId) -> Result<()> {
        let entry = self.lock_instance_state(instance)?.get_update(id);
        let Some((update, is_confirmed)) = entry else { return Ok(()) };
        let answer = match update {
            Update::Roster(roster) => self.client.put_roster(&roster).await,
            // One conflict would make the relay refuse all turns, and none may replace a stored one.
            Update::Schedule(mut schedule) if id == RESET_SCHEDULE_ID => {
                let stored = self.client.get_schedule().await?;
                drop(self.lock_instance_state(instance)?);
                schedule.turns = list_uncovered_turns(&schedule, &stored.turns);
                match schedule.turns.is_empty() {
                    true => Ok(()),
                    false => self.client.put_schedule(&schedule).await,
                }
            }
            Update::Schedule(schedule) => self.client.put_schedule(&schedule).await,
            Update::Verdict { height, block_hash, body } => {
                self.client.submit_verdict(height, block_hash, body).await
            }
            Update::Finalized(height) => {
                // A relay with a stored finality has this one, or an operator has lowered it.
                if is_confirmed
                    && let Some(stored_height) = self.client.get_status().await?.finalized_height
                    && stored_height < height
                {
                    self.lock_state().remove_update(id);
                    return Ok(());
                }
                if let Some(error) = self.lock_state().find_refused_blame(height) {
                    return Err(error);
                }
                self.client.put_finalized(height).await
            }
        };
        // These errors say nothing about the update.
        if let Err(Error::Connection(_) | Error::Timeout(_) | Error::Api { status: 401, .. }) =
            answer
        {
            return answer;
        }
        self.lock_instance_state(instance)?.record_answer(id, answer);
        Ok(())
    }

    /// Fails if the latest response came from another process than `instance`.
    fn lock_instance_state(
        &self,
        instance: &Option<String>,
    ) -> Result<MutexGuard<'_, ValidatorState>> {
        let state = self.lock_state();
        match self.client.get_instance() == *instance {
            true => Ok(state),
            false => Err(Error::Connection("the relay restarted during the call".into())),
        }
    }
}

/// Returns `None` if the caller ends first, so that no tasks accumulate while the relay is silent.
async fn acquire_lock<'a>(
    lock: &'a tokio::sync::Mutex<()>,
    reply: &mut oneshot::Sender<Result<()>>,
) -> Option<tokio::sync::MutexGuard<'a, ()>> {
    tokio::select! {
        biased;
        guard = lock.lock() => Some(guard),
        () = reply.closed() => None,
    }
}
