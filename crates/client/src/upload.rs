//! The body of a publish, which must never end as a prefix of the witness.

use std::io;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};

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
