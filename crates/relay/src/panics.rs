//! A panic on any thread ends the process.
//!
//! Unwinding would release the core's lock in the middle of an update, and the async runtime would
//! then catch the panic while the driver goes on with that state.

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
