//! TCP tuning.

use std::io;

use socket2::SockRef;
use tokio::net::TcpStream;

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
    pub fn configure_stream(&self, stream: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(stream);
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
