//! What the benchmark nodes share: the command line, the witnesses, socket tuning and the report.

mod report;
mod run;
mod socket;

pub use report::Recorder;
pub use run::RunOptions;
pub use socket::SocketOptions;

/// Faster than glibc's allocator for the large, short-lived buffers of these programs.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
