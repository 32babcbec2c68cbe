//! The body of a publish, which is never a prefix of the witness, and stops with its call.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use tokio::sync::watch;
use tokio::time::timeout;

/// A proxy may withhold `100 Continue`. The body then starts after this long.
const CONTINUE_TIMEOUT: Duration = Duration::from_millis(250);
/// The most that is still queued for the socket when a call ends.
const PIECE_LEN_MAX: usize = 1 << 20;

/// Yields the bytes of `body` from the first change of `call` until its sender is dropped.
///
/// hyper would send the whole body after a refusal, and so beside the body of each retry.
pub(crate) fn limit_to_call(
    body: impl Stream<Item = io::Result<Bytes>> + Send,
    mut call: watch::Receiver<()>,
) -> impl Stream<Item = io::Result<Bytes>> + Send {
    let split_bytes = |bytes: Bytes| {
        let offsets = (0..bytes.len()).step_by(PIECE_LEN_MAX);
        futures_util::stream::iter(offsets)
            .map(move |offset| Ok(bytes.slice(offset..bytes.len().min(offset + PIECE_LEN_MAX))))
    };
    let start_body = async move {
        let _ = timeout(CONTINUE_TIMEOUT, call.changed()).await;
        body.map_ok(split_bytes).try_flatten().map(move |piece| {
            call.has_changed().map_err(|_| io::Error::other("the call has ended")).and(piece)
        })
    };
    futures_util::stream::once(start_body).flatten()
}

/// Yields the bytes of `body`, and the last ones only after `body` has ended at `witness_len`.
///
/// HTTP would cut a longer body at its `Content-Length`, and the relay would sign that prefix.
pub(crate) fn enforce_len(
    body: impl Stream<Item = io::Result<Bytes>> + Send,
    witness_len: u64,
) -> impl Stream<Item = io::Result<Bytes>> + Send {
    futures_util::stream::try_unfold(Some((Box::pin(body), 0)), move |state| async move {
        let Some((mut body, sent_len)) = state else { return Ok(None) };
        let describe_mismatch = |comparison| {
            io::Error::other(format!("it has {comparison} bytes than witness_len {witness_len}"))
        };
        let Some(piece) = body.try_next().await? else {
            return if sent_len == witness_len {
                Ok(None)
            } else {
                Err(describe_mismatch("fewer"))
            };
        };
        let mut len = sent_len + piece.len() as u64;
        if len < witness_len {
            return Ok(Some((piece, Some((body, len)))));
        }
        while len == witness_len {
            match body.try_next().await? {
                Some(excess) => len += excess.len() as u64,
                None => return Ok(Some((piece, None))),
            }
        }
        Err(describe_mismatch("more"))
    })
}
