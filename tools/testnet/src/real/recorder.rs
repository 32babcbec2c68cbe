//! Collects the events of all tasks into this host's history.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use tokio::time::Instant;
use witness_checker::{Event, HistoryWriter, Record};

use super::clock::Clock;

/// Events precede the choice of the first publish's time, so they wait here with an [`Instant`].
#[derive(Clone, Default)]
pub struct Recorder {
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    pending: Vec<(Instant, usize, Event)>,
    sink: Option<(Clock, HistoryWriter)>,
    written: Vec<Record>,
}

impl Recorder {
    pub fn record_event(&self, node: usize, event: Event) {
        self.record_at(Instant::now(), node, event);
    }

    pub fn record_at(&self, instant: Instant, node: usize, event: Event) {
        self.lock_state().pending.push((instant, node, event));
    }

    pub fn set_sink(&self, clock: Clock, writer: HistoryWriter) {
        self.lock_state().sink = Some((clock, writer));
    }

    /// Writes the pending events, so that they survive the death of this process.
    pub fn flush(&self) -> Result<()> {
        let State { pending, sink, written } = &mut *self.lock_state();
        let Some((clock, writer)) = sink.as_mut().filter(|_| !pending.is_empty()) else {
            return Ok(());
        };
        for (instant, node, event) in pending.drain(..) {
            let record = Record { time_us: clock.to_time_us(instant), node, event };
            writer.append(&record)?;
            written.push(record);
        }
        Ok(writer.flush()?)
    }

    /// Completes the history file and returns the records.
    pub fn finish(&self) -> Result<Vec<Record>> {
        self.flush()?;
        let state = std::mem::take(&mut *self.lock_state());
        state.sink.map(|(_, writer)| writer.finish()).transpose()?;
        Ok(state.written)
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it records")
    }
}
