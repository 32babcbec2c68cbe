//! Query sessions: short connections on which a node answers one request.
//!
//! The handshake negotiates them, so they never reach the core or its event loop. They take no
//! peer's slot, are charged to no budget, and cannot cause a penalty.

pub(crate) mod probe;
pub mod summary;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tracing::debug;
use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp, TokenBucket};
use witness_protocol::Message;
use witness_protocol::wire::{Extensions, Hello, QueryRefusal};
use witness_transport::{Endpoint, HandshakeError, Session, SocketPool, get_pool_capacity};

use self::probe::PaddingLimiter;
use crate::api::ApiHandle;
use crate::panics::spawn_task;
use crate::state::RelayState;

/// Sessions between their handshake and their admission. A further one is closed.
pub(crate) const QUEUED_SESSIONS_MAX: usize = 256;
/// It covers the measurement of a link in both directions, which waits for gaps between blocks.
const SESSION_TIMEOUT: Duration = Duration::from_secs(25);

/// One identity gets 12 sessions at once, and then one in each `SESSION_INTERVAL_S`.
type SessionAllowance = TokenBucket<{ 11 * SESSION_INTERVAL_S }, 1>;
const SESSION_INTERVAL_S: u64 = 4;

/// Why a query has no answer. No case is an offense.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error("the node refuses the query: {0}")]
    Refused(QueryRefusal),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the reply is not the expected frame, or its signature is invalid")]
    InvalidReply,
    #[error("this relay has banned the node, and does not query it")]
    Banned,
}

/// Returns a session that is ready for one request, and the node's `Hello`. The caller sets the timeout.
pub async fn open_query(
    endpoint: &Endpoint,
    address: &str,
    identity: PublicKey,
) -> Result<(Session, Hello), QueryError> {
    let mut session = endpoint.dial_query(address, identity).await?;
    match session.receive_message().await? {
        Message::Hello(hello) => Ok((session, *hello)),
        Message::QueryRefusal(refusal) => Err(QueryError::Refused(refusal)),
        _ => Err(QueryError::InvalidReply),
    }
}

/// Answers `sessions` on the calling runtime.
pub(crate) async fn serve_queries(
    mut sessions: mpsc::Receiver<Session>,
    relay: Arc<RelayState>,
    api: ApiHandle,
) {
    let mut limiter = SessionLimiter::default();
    let open_sessions = Arc::new(SocketPool::new(get_pool_capacity));
    let padding_limiter = Arc::<Mutex<PaddingLimiter>>::default();
    while let Some(session) = sessions.recv().await {
        let identity = session.identity;
        let admission = match relay.engine.query_node(|node| node.admits_queries(&identity)) {
            true => limiter.admit_session(relay.engine.clock.get_time(), identity),
            false => Err(QueryRefusal::NotAdmitted),
        };
        let (relay, api, open_sessions) = (relay.clone(), api.clone(), open_sessions.clone());
        let padding_limiter = padding_limiter.clone();
        spawn_task(async move {
            let answer = serve_query(session, admission, &relay, &api, &padding_limiter);
            let answer = tokio::time::timeout(SESSION_TIMEOUT, answer);
            let result = open_sessions.run_in_slot(identity, answer).await;
            debug!(peer = %relay.engine.get_label(identity), ?admission, ?result, "query session ended");
        });
    }
}

async fn serve_query(
    mut session: Session,
    admission: Result<(), QueryRefusal>,
    relay: &RelayState,
    api: &ApiHandle,
    padding_limiter: &Mutex<PaddingLimiter>,
) -> io::Result<()> {
    if let Err(refusal) = admission {
        return session.send_message(&Message::QueryRefusal(refusal)).await;
    }
    let identity = session.identity;
    let answer = answer_request(session, relay, api, padding_limiter);
    let result = relay.run_until_banned(&identity, answer).await;
    result.unwrap_or_else(|| Err(io::Error::other("the operator has banned the identity")))
}

async fn answer_request(
    mut session: Session,
    relay: &RelayState,
    api: &ApiHandle,
    padding_limiter: &Mutex<PaddingLimiter>,
) -> io::Result<()> {
    let extensions = Extensions(Extensions::SUPPORTED.0 | Extensions::PROBE.0);
    let hello = Hello { extensions, release: crate::RELEASE.to_owned() };
    session.send_message(&Message::Hello(Box::new(hello))).await?;
    match session.receive_message().await? {
        Message::SummaryRequest(request) => {
            let reply = summary::create_own_summary(relay, api, &request.blocks).signed;
            session.send_message(&Message::Summary(Box::new(reply))).await?;
        }
        Message::ProbeRequest(request) => {
            probe::serve_probe(&mut session, request, relay, padding_limiter).await?;
        }
        _ => return Err(io::Error::other("the first frame is no known request")),
    }
    session.stream.shutdown().await
}

#[derive(Default)]
struct SessionLimiter {
    /// Only known identities get an entry.
    allowances: HashMap<PublicKey, SessionAllowance>,
    prune_at: Timestamp,
}

impl SessionLimiter {
    fn admit_session(&mut self, now: Timestamp, identity: PublicKey) -> Result<(), QueryRefusal> {
        if now >= self.prune_at {
            self.prune_at = now + SECOND_US;
            self.allowances.retain(|_, allowance| allowance.get_refill_time(0) > now);
        }
        let allowance = self.allowances.entry(identity).or_default();
        allowance.try_charge(now, SESSION_INTERVAL_S).then_some(()).ok_or(QueryRefusal::RateLimited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_identity_to_its_burst_and_rate() {
        let mut limiter = SessionLimiter::default();
        let mut count_admitted = |time_s: u64, byte| {
            let admit =
                |_: &u8| limiter.admit_session(time_s * SECOND_US, PublicKey([byte; 32])).is_ok();
            (0..100).filter(admit).count()
        };
        assert_eq!(count_admitted(1000, 1), 12);
        assert_eq!(count_admitted(1000, 2), 12);
        assert_eq!(count_admitted(1008, 1), 2);
        assert_eq!(count_admitted(2000, 1), 12);
    }
}
