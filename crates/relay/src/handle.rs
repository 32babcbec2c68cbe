//! A relay inside another program. `docs/embedding.md` describes its use.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use witness_client::types::{
    ChainBody, ChainView, Commitment, CommitmentBody, Hash, PostedHeader, Roster, RosterResult,
    ScheduleBody, ScheduleUpdate, Status, Verdict,
};
use witness_protocol::BlockId;

use crate::api::ApiHandle;
use crate::panics::spawn_blocking;
use crate::runtime::{Call, StopSignal, run_relay};
use crate::{Config, EngineWrapper, Error};

/// A relay that runs on its own threads in this process. To share it, put it in an [`Arc`].
///
/// Each call runs the function of its HTTP counterpart in `docs/api.md`, and does not retry. Its future
/// never blocks the calling thread, and may be dropped at any time: an update that the relay has begun
/// is completed, and so is a publish whose witness is hashed.
///
/// Dropping the handle is a [`Self::shutdown`] that blocks the calling thread.
#[derive(Debug)]
pub struct Relay {
    calls: mpsc::Sender<Call>,
    stop_signal: Arc<StopSignal>,
    /// `Some` once the relay has released everything.
    outcome: watch::Receiver<Option<Result<(), Error>>>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

/// A complete, verified witness. Its chunks share the relay's memory, and stay valid after a shutdown.
#[derive(Clone)]
#[non_exhaustive]
pub struct Witness {
    /// The block, its producer, and the length and the BLAKE3 hash of the witness.
    pub commitment: Commitment,
    /// The bytes in order. Each chunk but the last has 64 KiB.
    pub chunks: Vec<Bytes>,
}

impl std::fmt::Debug for Witness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Witness")
            .field("commitment", &self.commitment)
            .finish_non_exhaustive()
    }
}

impl Relay {
    /// Opens the stores, and starts the relay without its HTTP API. It installs no panic hook, signal
    /// handler or logger, changes no limit of the process, and ignores `config.log`.
    pub async fn start(config: Config) -> Result<Self, Error> {
        Self::start_with_wrapper(config, None).await
    }

    /// Like [`Self::start`], for tests that alter the node's behavior.
    #[doc(hidden)]
    pub async fn start_with_wrapper(
        config: Config,
        wrapper: Option<EngineWrapper>,
    ) -> Result<Self, Error> {
        let relay = Self::spawn(config, wrapper)?;
        relay.call_api(async |_| ()).await.map(|()| relay)
    }

    /// Returns at once. Calls wait until the relay has started.
    pub(crate) fn spawn(config: Config, wrapper: Option<EngineWrapper>) -> Result<Self, Error> {
        let (calls, call_receiver) = mpsc::channel(1);
        let (outcome_sender, outcome) = watch::channel(None);
        let stop_signal = Arc::new(StopSignal::default());
        let signal = stop_signal.clone();
        let thread = std::thread::Builder::new().name("api".to_owned()).spawn(move || {
            outcome_sender.send_replace(Some(run_relay(config, wrapper, call_receiver, signal)));
        });
        let thread = thread.map_err(|it| Error::Failed(format!("cannot start a thread: {it}")))?;
        Ok(Self { calls, stop_signal, outcome, thread: Mutex::new(Some(thread)) })
    }

    /// Also serves the HTTP API on `api.listen_address` until the shutdown, which commands such as
    /// `witness-relay status` need. It creates a missing token file. After an error, the relay runs on.
    pub async fn serve_http_api(&self) -> Result<(), Error> {
        // It writes a file and resolves a host name, and the `api` thread must stay free for the stop.
        let serve = async |api: ApiHandle| {
            let result = spawn_blocking(move || api.serve_http_api()).await;
            result.expect("starting the HTTP API panicked")
        };
        self.call_api(serve).await?.map_err(Error::from_failure)
    }

    /// `PUT /v1/chain`: merges `view`, or replaces the relay's view if `view.epoch` is higher. Call it
    /// first after each start, with the unfinalized `headers` and their known roots, oldest first.
    pub async fn put_chain(
        &self,
        view: ChainView,
        headers: Vec<PostedHeader>,
    ) -> Result<ChainBody, Error> {
        self.call_api(async |api| api.put_chain(view, headers).await).await?
    }

    /// `PUT /v1/schedule`: each height keeps the producer with the highest version.
    pub async fn put_schedule(
        &self,
        epoch: u64,
        update: ScheduleUpdate,
    ) -> Result<ScheduleBody, Error> {
        self.call_api(async move |api| api.put_schedule(epoch, update).await).await?
    }

    /// `POST /v1/headers`: releases the witnesses of `headers`, which the validator has authenticated.
    /// Only a correction is durable on return.
    pub async fn post_headers(&self, epoch: u64, headers: Vec<PostedHeader>) -> Result<(), Error> {
        self.call_api(async move |api| api.post_headers(epoch, &headers).await).await?
    }

    /// `PUT /v1/finalized`: declares that this validator needs no witness up to `height`.
    pub async fn put_finalized(&self, epoch: u64, height: u64) -> Result<(), Error> {
        self.call_api(async move |api| api.put_finalized(epoch, height).await).await?
    }

    /// `PUT /v1/roster`: applies `roster`, and spreads it if it is signed.
    pub async fn put_roster(&self, roster: Roster) -> Result<RosterResult, Error> {
        self.call_api(async |api| api.put_roster(roster).await).await?
    }

    /// `PUT /v1/witnesses/{block}`: signs `witness` for the block of `header`, announces it, and returns
    /// when it is on disk. It waits up to `timeout` for the relay to catch up.
    ///
    /// Only `header.producer` signs, and only bytes with `header.witness_root`, if that is set. A block
    /// is signed once, so after an error or a dropped future, publish the same bytes again.
    pub async fn publish_witness(
        &self,
        epoch: u64,
        header: PostedHeader,
        witness: Bytes,
        timeout: Duration,
    ) -> Result<CommitmentBody, Error> {
        let publish =
            async move |api: ApiHandle| api.publish_witness(epoch, header, witness, timeout).await;
        self.call_until_dropped(publish).await?
    }

    /// `GET /v1/witnesses/{block}`: waits up to `timeout` for the whole witness of a posted header.
    /// A witness in the memory cache is not copied. One on disk is read and verified again.
    pub async fn read_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<Witness, Error> {
        let block = BlockId { height, block_hash };
        let read = async move |api: ApiHandle| api.read_witness(block, timeout).await;
        let (commitment, chunks) = self.call_until_dropped(read).await??;
        Ok(Witness { commitment, chunks })
    }

    /// `POST /v1/witnesses/{block}/verdict`, for the witness with `commitment`. Send it before the
    /// block's finality. [`Verdict::Invalid`] blames the producer, so a local failure is [`Verdict::Error`].
    pub async fn post_verdict(
        &self,
        commitment: Commitment,
        verdict: Verdict,
    ) -> Result<(), Error> {
        self.call_api(async move |api| api.post_verdict(commitment, verdict).await).await?
    }

    /// `GET /v1/status`: readiness, heights, counters and warnings.
    pub async fn get_status(&self) -> Result<Status, Error> {
        self.call_api(async |api| api.get_status().await).await
    }

    /// The response header `Relay-Roster-Version`. Persist the highest, as the view's `roster_version`.
    pub async fn get_roster_version(&self) -> Result<Option<u64>, Error> {
        self.call_api(async |api| api.get_roster_version()).await
    }

    /// Stops the relay within 3.5 s, and returns the result of [`Self::wait_for_stop`].
    pub async fn shutdown(&self) -> Result<(), Error> {
        self.stop_signal.request_stop();
        self.wait_for_stop().await
    }

    /// Returns when the relay has stopped, and has released its threads, ports and file locks. The
    /// error is the failure that stopped it, such as a panic. The same configuration can then start again.
    pub async fn wait_for_stop(&self) -> Result<(), Error> {
        let outcome = self.outcome.clone().wait_for(Option::is_some).await.map(|it| it.clone());
        self.join_thread();
        // The thread has set no outcome if it panicked while it released the relay.
        outcome.ok().flatten().unwrap_or_else(|| Err(Error::Failed("the stop panicked".to_owned())))
    }

    fn join_thread(&self) {
        // The lock makes a concurrent caller wait too.
        let mut thread = self.thread.lock();
        _ = thread.take().map(JoinHandle::join);
    }

    /// Runs `call` to its end on the relay's thread.
    pub(crate) async fn call_api<T: Send + 'static, F: Future<Output = T> + Send>(
        &self,
        call: impl FnOnce(ApiHandle) -> F + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, result) = oneshot::channel();
        let call: Call = Box::new(|api| Box::pin(async { _ = reply.send(call(api).await) }));
        let call_relay = async {
            self.calls.send(call).await.ok()?;
            result.await.ok()
        };
        // Only a stop or a panic leaves a call without a reply.
        tokio::select! {
            biased;
            Some(value) = call_relay => Ok(value),
            outcome = self.wait_for_stop() => match outcome {
                Err(error @ Error::Failed(_)) => Err(error),
                _ => Err(Error::Stopped),
            },
        }
    }

    /// Like [`Self::call_api`], but a drop of this future cancels `call`, as an HTTP client's disconnect does.
    async fn call_until_dropped<T: Send + 'static, F: Future<Output = T> + Send>(
        &self,
        call: impl FnOnce(ApiHandle) -> F + Send + 'static,
    ) -> Result<T, Error> {
        let (_cancellation_guard, cancellation) = oneshot::channel::<()>();
        let result = self.call_api(async |api| {
            tokio::select! {
                biased;
                _ = cancellation => None,
                value = call(api) => Some(value),
            }
        });
        Ok(result.await?.expect("only the drop of this future cancels the call"))
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.stop_signal.request_stop();
        self.join_thread();
    }
}
