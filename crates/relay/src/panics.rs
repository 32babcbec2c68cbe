//! A panic on any thread stops the relay, and ends a daemon's process.
//!
//! Tokio catches a task's panic, and the other threads would continue with the state that it left.
//! `clippy.toml` therefore allows no other way to start a task.

#![expect(clippy::disallowed_methods)]

use tokio::task::JoinHandle;
use witness_os::threads::{watch_call, watch_future};

/// The exit code of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;

/// The time that the panic message may take: standard error can be a full pipe.
const MESSAGE_TIMEOUT_S: u32 = 2;

/// Installs a hook that prints the panic and exits before any lock is released.
pub(crate) fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        // SAFETY: `alarm` takes no pointer and cannot fail. SIGALRM terminates the process.
        unsafe { libc::alarm(MESSAGE_TIMEOUT_S) };
        print_panic(info);
        std::process::exit(PANIC_EXIT_CODE);
    }));
}

pub(crate) fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    tokio::spawn(watch_future(future))
}

pub(crate) fn spawn_blocking<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    tokio::task::spawn_blocking(|| watch_call(call))
}
