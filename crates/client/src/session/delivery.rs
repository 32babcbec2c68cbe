//! Sends a session's state to its relay.
//!
//! Each delivery is a task of its own, so a caller that is cancelled or no longer polled holds no
//! lock. There are two queues: the inputs that reads and publishes depend on (rosters, the view,
//! headers), and the results (verdicts, finality), which they never wait for. Every request names the
//! relay instance and the epoch that it is meant for, so a delivery with nothing to send makes none.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::oneshot;

use super::state::{State, Update};
use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::types::PostedHeader;
use crate::{Client, Error, Result};

/// One block.
const HEDGE_INTERVAL: Duration = Duration::from_secs(2);

/// The part of a delivery that its caller waits for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Inputs,
    /// The inputs, and then the results.
    Results,
}

/// One relay instance in one epoch.
#[derive(Clone)]
pub(super) struct Target {
    pub client: Client,
    pub generation: u64,
}

pub(super) struct Delivery {
    pub client: Client,
    state: Mutex<State>,
    input_lock: tokio::sync::Mutex<()>,
    result_lock: tokio::sync::Mutex<()>,
}

impl Delivery {
    pub fn new(client: Client) -> Self {
        let (state, input_lock, result_lock) = Default::default();
        Self { client, state, input_lock, result_lock }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Fails if the instance or the epoch is no longer that of `target`.
    pub fn lock_target_state(&self, target: &Target) -> Result<MutexGuard<'_, State>> {
        Some(self.lock_state())
            .filter(|state| state.generation == target.generation)
            .ok_or_else(|| Error::create_retry("the relay or the epoch changed during the call"))
    }

    /// Returns when the relay answers, however long its host was absent.
    pub async fn probe_relay(&self) -> Result<()> {
        hedge_request(|| self.client.check_health()).await
    }

    /// Sends what the relay lacks, and waits for `stage`. The refusal of one update is no error here.
    pub async fn deliver_state(self: &Arc<Self>, stage: Stage) -> Result<Target> {
        let attempts = async {
            loop {
                let (reply, result) = oneshot::channel();
                tokio::spawn(self.clone().run_delivery(stage, reply));
                match result.await.map_err(Error::connection)? {
                    Err(error) if error.status() == Some(412) => {}
                    result => return result,
                }
            }
        };
        apply_timeout(RESPONSE_TIMEOUT, attempts).await?
    }

    async fn run_delivery(self: Arc<Self>, stage: Stage, mut reply: Reply) {
        let Some(guard) = acquire_lock(&self.input_lock, &mut reply).await else { return };
        let result = self.send_inputs().await;
        drop(guard);
        let Ok(target) = result.clone() else { return drop(reply.send(result)) };
        if stage == Stage::Inputs {
            let _ = reply.send(result);
            if let Ok(_guard) = self.result_lock.try_lock() {
                // What fails is left for the next delivery.
                let _ = self.send_results(&target).await;
            }
        } else if let Some(_guard) = acquire_lock(&self.result_lock, &mut reply).await {
            let _ = reply.send(self.send_results(&target).await.and(result));
        }
    }

    async fn send_inputs(&self) -> Result<Target> {
        if self.client.get_instance().is_none() {
            self.probe_relay().await?;
        }
        let target = self.lock_state().select_target(&self.client);
        self.send_updates(&target, |it| matches!(it, Update::Roster(_))).await?;
        self.send_updates(&target, |it| matches!(it, Update::View(_))).await?;
        self.lock_target_state(&target)?.check_view()?;
        let headers = self.lock_target_state(&target)?.blocks.list_unsent_headers();
        // 1,024 headers are about 250 KiB.
        for batch in headers.chunks(1024) {
            match hedge_request(|| target.client.post_headers_with_roots(batch)).await {
                Err(error) if error.status() != Some(507) => return Err(error),
                // After a 507 this instance has the headers, and the next one gets them anyway.
                _ => self.lock_target_state(&target)?.blocks.mark_sent(batch),
            }
        }
        Ok(target)
    }

    async fn send_results(&self, target: &Target) -> Result<()> {
        self.send_updates(target, |it| matches!(it, Update::Verdict(..))).await?;
        self.send_updates(target, |it| matches!(it, Update::Finalized(_))).await
    }

    async fn send_updates(&self, target: &Target, is_selected: fn(&Update) -> bool) -> Result<()> {
        let mut last_id = 0;
        loop {
            let next = self.lock_target_state(target)?.prepare_update(last_id, is_selected);
            let Some((id, update)) = next else { return Ok(()) };
            let answer = match update {
                Ok(update) => {
                    let headers = match update {
                        Update::View(_) => {
                            self.lock_target_state(target)?.blocks.list_view_headers()
                        }
                        _ => Vec::new(),
                    };
                    let answer =
                        hedge_request(|| send_update(&target.client, &update, &headers)).await;
                    if answer.is_ok() {
                        self.lock_target_state(target)?.blocks.mark_sent(&headers);
                    }
                    answer
                }
                Err(error) => Err(error),
            };
            match answer {
                // These errors say nothing about the update.
                Err(error) if matches!(error.status(), None | Some(401 | 403 | 412)) => {
                    return Err(error);
                }
                answer => self.lock_target_state(target)?.record_answer(id, answer),
            }
            last_id = id;
        }
    }
}

async fn send_update(client: &Client, update: &Update, headers: &[PostedHeader]) -> Result<()> {
    match update {
        Update::View(view) => {
            client.put_chain_with_headers(view.clone().into(), headers.to_vec()).await.map(drop)
        }
        Update::Roster(roster) => client.put_roster(roster).await,
        Update::Verdict((height, hash), body) => client.submit_verdict(*height, *hash, *body).await,
        Update::Finalized(height) => client.put_finalized(*height).await,
    }
}

type Reply = oneshot::Sender<Result<Target>>;

/// Starts `request` again at each `HEDGE_INTERVAL`, and returns the first result. TCP's backoff would
/// otherwise delay every call for as long again as the relay's host was absent.
async fn hedge_request<F: Future>(request: impl Fn() -> F) -> F::Output {
    let mut requests = FuturesUnordered::new();
    loop {
        requests.push(request());
        if let Ok(Some(result)) = tokio::time::timeout(HEDGE_INTERVAL, requests.next()).await {
            return result;
        }
    }
}

/// Returns `None` if the caller ends first, so that no tasks accumulate while the relay is silent.
async fn acquire_lock<'a>(
    lock: &'a tokio::sync::Mutex<()>,
    reply: &mut Reply,
) -> Option<tokio::sync::MutexGuard<'a, ()>> {
    tokio::select! {
        biased;
        guard = lock.lock() => Some(guard),
        () = reply.closed() => None,
    }
}
