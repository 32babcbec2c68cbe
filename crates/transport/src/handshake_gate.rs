//! The limits on inbound sockets that have not authenticated yet, for peers and for the signer.

use std::io;
use std::net::SocketAddr;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use witness_commitment::PublicKey;
use witness_os::threads::watch_future;
use witness_primitives::Timestamp;

use crate::accept::{accept_stream, get_pool_capacity};
use crate::admission::{Allowance, HandshakeLimiter};
use crate::dial_hint::{DialHint, HintKey};
use crate::endpoint::HANDSHAKE_TIMEOUT;
use crate::socket_pool::{SocketPool, Source};

/// A relay's ClientHello has less than a quarter of this length, and arrives in one segment.
const CLIENT_HELLO_LEN_MAX: usize = 1536;
/// Concurrent handshakes that the allowances of sources have paid for.
const SOURCE_HANDSHAKES_MAX: usize = 128;

/// What a [`HandshakeGate`] needs from the process that runs it.
pub trait GateHost {
    fn get_time(&self) -> Timestamp;

    /// Returns the identities that get an allowance of their own.
    fn list_identities(&self) -> Vec<PublicKey>;
}

/// Limits the rate and the count of one listener's handshakes.
pub struct HandshakeGate {
    hint_key: HintKey,
    limiter: Mutex<HandshakeLimiter>,
    /// Sockets that have sent nothing yet.
    silent_sockets: SocketPool<Source>,
    peer_handshakes: SocketPool<DialHint>,
    source_handshakes: SocketPool<Source>,
}

impl HandshakeGate {
    pub fn new(hint_key: HintKey) -> Self {
        Self {
            hint_key,
            limiter: Mutex::default(),
            silent_sockets: SocketPool::new(get_pool_capacity),
            peer_handshakes: SocketPool::new(get_pool_capacity),
            source_handshakes: SocketPool::new(|| SOURCE_HANDSHAKES_MAX.min(get_pool_capacity())),
        }
    }

    /// Enlarges the allowance of each known peer, for a listener whose peers dial concurrently.
    pub fn with_trusted_peers(self) -> Self {
        self.limiter.lock().trusts_peers = true;
        self
    }

    /// Runs `handshake` on `stream`, and returns its result and the allowance that has paid for it.
    /// Returns `None` if a limit closes the socket.
    pub async fn run_handshake<F: Future>(
        &self,
        host: &impl GateHost,
        (stream, address): (TcpStream, SocketAddr),
        handshake: impl FnOnce(TcpStream) -> F,
    ) -> Option<(F::Output, Allowance)> {
        let source = Source::from(address.ip());
        let peek = timeout(HANDSHAKE_TIMEOUT, peek_hint(&stream));
        let hint = self.silent_sockets.run_in_slot(source, peek).await?.ok()?.ok()?;
        let allowance = self.find_allowance(host, source, hint)?;
        let handshake = Box::pin(handshake(stream));
        let result = match allowance {
            Allowance::Peer(hint) => self.peer_handshakes.run_in_slot(hint, handshake).await,
            Allowance::Source(source) => {
                let result = self.source_handshakes.run_in_slot(source, handshake).await;
                if result.is_none() {
                    self.update_known_peers(host);
                }
                result
            }
        };
        Some((result?, allowance))
    }

    /// Returns the cost of one handshake to `allowance`, for a client that is trusted with any rate.
    pub fn refund_handshake(&self, allowance: Allowance) {
        self.limiter.lock().refund_handshake(allowance);
    }

    /// Gives each known peer its own allowance. A hint costs 0.1 ms, which for a whole roster is
    /// more than the rest of a start, so this runs only after a shared limit has been reached.
    fn update_known_peers(&self, host: &impl GateHost) {
        let (mut limiter, now) = (self.limiter.lock(), host.get_time());
        if limiter.is_update_due(now) {
            limiter.set_known_peers(now, host.list_identities().into_iter(), |identity| {
                self.hint_key.compute_inbound_hint(identity)
            });
        }
    }

    fn find_allowance(
        &self,
        host: &impl GateHost,
        source: Source,
        hint: Option<DialHint>,
    ) -> Option<Allowance> {
        let try_admit = || self.limiter.lock().try_admit(host.get_time(), source, hint);
        try_admit().or_else(|| {
            self.update_known_peers(host);
            try_admit()
        })
    }
}

/// Runs `serve_socket` as a task for each socket of `listener`. It never returns.
pub async fn accept_sockets<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    serve_socket: impl Fn((TcpStream, SocketAddr)) -> F,
) {
    loop {
        tokio::spawn(watch_future(serve_socket(accept_stream(&listener).await)));
        // The new task takes its slot first, which closes a socket if the pool is full.
        tokio::task::yield_now().await;
    }
}

/// Waits for the first bytes on `stream`, and leaves them there for the handshake.
async fn peek_hint(stream: &TcpStream) -> io::Result<Option<DialHint>> {
    let mut bytes = [0; CLIENT_HELLO_LEN_MAX];
    match stream.peek(&mut bytes).await? {
        // A health check that only connects uses no allowance.
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        len => Ok(DialHint::parse_client_hello(&bytes[..len])),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use witness_commitment::SecretKey;

    use super::*;

    /// Knows one peer, and counts how often it is asked. Its clock stands still.
    struct Host(PublicKey, Cell<usize>);

    impl GateHost for Host {
        fn get_time(&self) -> Timestamp {
            0
        }

        fn list_identities(&self) -> Vec<PublicKey> {
            self.1.update(|count| count + 1);
            vec![self.0]
        }
    }

    #[test]
    fn computes_hints_only_when_a_shared_allowance_is_exhausted() {
        let [key, peer_key] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let gate = HandshakeGate::new(HintKey::new(&key));
        let hint = gate.hint_key.compute_inbound_hint(&peer_key.get_public_key());
        let host = Host(peer_key.get_public_key(), Cell::new(0));
        let source = Source([192, 0, 2, 1].into());
        let dial = |hint| (gate.find_allowance(&host, source, hint), host.1.get());
        (0..63).for_each(|_| assert_eq!(dial(hint), (Some(Allowance::Source(source)), 0)));
        assert_eq!(dial(hint), (hint.map(Allowance::Peer), 1));
        (0..64).for_each(|_| assert_eq!(dial(None), (None, 1)));
    }
}
