//! A client's FIN means that it has gone, or that it has only finished its request. The two differ
//! only at a write, so a call continues after a FIN unless it has to wait.

use std::future::pending;
use std::io::{self, ErrorKind, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::server::ConnectionCloser;

/// Bounds the connections that abandoned calls hold behind a stalled disk.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

tokio::task_local! {
    static CONNECTION: (SharedStream, ConnectionCloser);
}

/// Awaits `wait`, and closes the current task's connection if the client's FIN arrives first.
pub(super) async fn cancel_on_eof<T>(wait: impl Future<Output = T>) -> T {
    let close_on_eof = async {
        if let Ok((stream, closer)) = CONNECTION.try_with(Clone::clone) {
            stream.wait_for_eof().await;
            closer.close_connection();
        }
        pending().await
    };
    tokio::select! {
        biased;
        result = wait => result,
        result = close_on_eof => result,
    }
}

/// A socket that hyper reads and writes while a call watches it.
#[derive(Clone)]
pub(super) struct SharedStream(pub(super) Arc<TcpStream>);

impl SharedStream {
    /// Runs `connection`, whose calls may use [`cancel_on_eof`]. Returns `None` if it has not ended
    /// `HALF_CLOSE_TIMEOUT` after the client's FIN.
    pub(super) async fn run_connection<T>(
        self,
        closer: ConnectionCloser,
        connection: impl Future<Output = T>,
    ) -> Option<T> {
        let expiry = async {
            self.wait_for_eof().await;
            tokio::time::sleep(HALF_CLOSE_TIMEOUT).await;
        };
        tokio::select! {
            result = CONNECTION.scope((self.clone(), closer), connection) => Some(result),
            () = expiry => None,
        }
    }

    /// Returns after a FIN or a reset, also if unread bytes precede it.
    async fn wait_for_eof(&self) {
        // Unlike `READABLE`, this interest covers the closed state without ordinary data.
        if self.0.ready(Interest::PRIORITY).await.is_ok_and(|it| !it.is_read_closed()) {
            pending().await
        }
    }

    /// Repeats `operation` after each `poll_ready`, until it no longer returns `WouldBlock`.
    fn poll_operation(
        &self,
        context: &mut Context<'_>,
        poll_ready: fn(&TcpStream, &mut Context<'_>) -> Poll<io::Result<()>>,
        mut operation: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(poll_ready(&self.0, context))?;
            match operation(&self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_operation(context, TcpStream::poll_read_ready, |it| it.try_read_buf(buffer))
            .map_ok(drop)
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, TcpStream::poll_write_ready, |it| {
            it.try_write_vectored(slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.0).shutdown(Shutdown::Write))
    }
}
