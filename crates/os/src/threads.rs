//! The threads of one relay, which fail and stop as a group.
//!
//! A process can have several groups. A thread belongs to the group that it has entered, or to that of
//! the thread that started it. [`watch_call`] and [`watch_future`] report a panic to that group, which
//! needs no panic hook.

use std::any::Any;
use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::commit_priority::Commits;

thread_local! {
    static CURRENT_GROUP: RefCell<Arc<ThreadGroup>> = RefCell::new(ThreadGroup::new(drop));
}

pub struct ThreadGroup {
    report_panic: Box<dyn Fn(String) + Send + Sync>,
    has_panicked: AtomicBool,
    is_stopping: Mutex<bool>,
    stop_started: Condvar,
    /// Each receiver disconnects when its thread's function has ended.
    threads: Mutex<Vec<(JoinHandle<()>, mpsc::Receiver<()>)>>,
    pub(crate) commits: Commits,
}

impl ThreadGroup {
    /// `report_panic` gets a description of the group's first panic, on the thread that panicked.
    pub fn new(report_panic: impl Fn(String) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            report_panic: Box::new(report_panic),
            has_panicked: AtomicBool::default(),
            is_stopping: Mutex::default(),
            stop_started: Condvar::new(),
            threads: Mutex::default(),
            commits: Commits::default(),
        })
    }

    /// Returns the group of the calling thread. A thread that has entered none has its own.
    pub fn get_current() -> Arc<Self> {
        CURRENT_GROUP.with_borrow(Arc::clone)
    }

    /// Makes this the group of the calling thread.
    pub fn enter(self: &Arc<Self>) {
        CURRENT_GROUP.set(self.clone());
    }

    pub fn has_panicked(&self) -> bool {
        self.has_panicked.load(Ordering::Acquire)
    }

    /// Sleeps for `duration`. Returns false, without delay, after [`Self::join_threads`] was called.
    pub fn sleep_unless_stopping(&self, duration: Duration) -> bool {
        let mut is_stopping = self.is_stopping.lock();
        self.stop_started.wait_while_for(&mut is_stopping, |is_stopping| !*is_stopping, duration);
        !*is_stopping
    }

    /// Waits until `deadline` for every thread of [`spawn_thread`] to end.
    pub fn join_threads(&self, deadline: Instant) {
        *self.is_stopping.lock() = true;
        self.stop_started.notify_all();
        // A running thread may add another, so the lock is not held during the wait.
        while let Some((thread, exit)) = { self.threads.lock().pop() } {
            let result = exit.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            if result == Err(mpsc::RecvTimeoutError::Disconnected) {
                // `watch_call` has reported a panic.
                _ = thread.join();
            }
        }
    }

    fn record_panic(&self, payload: &(dyn Any + Send)) {
        if !self.has_panicked.swap(true, Ordering::AcqRel) {
            let message = payload.downcast_ref::<String>().map(String::as_str);
            let message = message.or(payload.downcast_ref().copied()).unwrap_or("no message");
            let thread = std::thread::current();
            let name = thread.name().unwrap_or_default();
            (self.report_panic)(format!("the thread {name:?} panicked: {message}"));
        }
    }
}

/// Starts a thread in the group of the calling one.
pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (group, (exit_sender, exit)) = (ThreadGroup::get_current(), mpsc::sync_channel(0));
    let thread_group = group.clone();
    let thread = Builder::new().name(name.to_owned()).spawn(move || {
        let _exit_sender = exit_sender;
        thread_group.enter();
        watch_call(work);
    })?;
    group.threads.lock().push((thread, exit));
    Ok(())
}

/// Runs `call`. If it panics, this reports that to the calling thread's group, and continues to unwind.
pub fn watch_call<T>(call: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|payload| {
        ThreadGroup::get_current().record_panic(&*payload);
        resume_unwind(payload)
    })
}

/// Like [`watch_call`] for a task, whose panic an async runtime would otherwise discard.
pub async fn watch_future<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| watch_call(|| future.as_mut().poll(context))).await
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn reports_the_first_panic_of_a_nested_thread_and_ends_every_sleep() {
        let (sender, reports) = mpsc::channel();
        let group = ThreadGroup::new(move |report| sender.send(report).unwrap());
        group.enter();
        spawn_thread("parent", || {
            spawn_thread("child", || panic!("first")).unwrap();
            assert!(ThreadGroup::get_current().sleep_unless_stopping(10 * TIMEOUT));
        })
        .unwrap();
        assert_eq!(reports.recv_timeout(TIMEOUT).unwrap(), "the thread \"child\" panicked: first");
        let deadline = Instant::now() + TIMEOUT;
        group.join_threads(deadline);
        assert!(group.has_panicked() && Instant::now() < deadline);
        assert_eq!(reports.try_recv(), Err(mpsc::TryRecvError::Empty));
    }

    #[test]
    fn join_returns_at_the_deadline_while_a_thread_blocks() {
        let (sender, receiver) = mpsc::channel();
        spawn_thread("blocked", move || receiver.recv().unwrap()).unwrap();
        ThreadGroup::get_current().join_threads(Instant::now() + Duration::from_millis(10));
        sender.send(()).unwrap();
    }
}
