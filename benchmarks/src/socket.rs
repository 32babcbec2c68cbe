//! TCP tuning.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

const DIAL_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, clap::Args)]
pub struct SocketOptions {
    /// SO_SNDBUF and SO_RCVBUF, which net.core.wmem_max and rmem_max cap; 0 keeps autotuning
    #[arg(long, default_value_t = 4096)]
    socket_buffer_kib: usize,
    /// TCP_NOTSENT_LOWAT; 0 keeps the system's value
    #[arg(long, default_value_t = 64)]
    unsent_limit_kib: u16,
    /// The TCP congestion control algorithm
    #[arg(long, default_value = "cubic")]
    congestion_control: String,
}

impl SocketOptions {
    /// Accepted connections inherit the options, and have their receive buffer in the handshake.
    pub fn listen(&self, address: SocketAddr) -> Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        self.configure_socket(&SockRef::from(&socket))?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(socket.listen(1024)?)
    }

    /// Dials until `address` accepts.
    pub async fn connect(&self, address: SocketAddr) -> io::Result<TcpStream> {
        loop {
            match TcpStream::connect(address).await {
                Ok(stream) => return self.configure_stream(&stream).map(|()| stream),
                Err(_) => sleep(DIAL_RETRY_DELAY).await,
            }
        }
    }

    pub fn configure_stream(&self, stream: &TcpStream) -> io::Result<()> {
        self.configure_socket(&SockRef::from(stream))
    }

    fn configure_socket(&self, socket: &SockRef<'_>) -> io::Result<()> {
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_notsent_lowat(u32::from(self.unsent_limit_kib) << 10)?;
        if self.socket_buffer_kib > 0 {
            socket.set_send_buffer_size(self.socket_buffer_kib << 10)?;
            socket.set_recv_buffer_size(self.socket_buffer_kib << 10)?;
        }
        socket.set_tcp_congestion(self.congestion_control.as_bytes()).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("--congestion-control {:?}: {error}", self.congestion_control),
            )
        })
    }
}
