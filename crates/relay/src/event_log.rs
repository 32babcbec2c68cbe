//! A bounded log of recent events.

use std::collections::VecDeque;

use tokio::sync::watch;
use witness_client::types::RelayEvent;

/// About half an hour of blocks. A client that is further behind gets `gap`.
const EVENTS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct EventLog(watch::Sender<RecentEvents>);

#[derive(Default)]
pub(crate) struct RecentEvents {
    events: VecDeque<RelayEvent>,
    /// The sequence number of the newest event. The first is 1.
    pub(crate) last_sequence: u64,
}

impl EventLog {
    pub(crate) fn subscribe(&self) -> watch::Receiver<RecentEvents> {
        self.0.subscribe()
    }

    pub(crate) fn push_event(&self, event: RelayEvent) {
        self.0.send_modify(|recent| {
            if recent.events.len() == EVENTS_MAX {
                recent.events.pop_front();
            }
            recent.events.push_back(event);
            recent.last_sequence += 1;
        });
    }
}

impl RecentEvents {
    /// Returns the event that follows `sequence`, with its own number. After a gap, the client
    /// continues at the present.
    pub(crate) fn find_next(&self, sequence: u64) -> Option<(u64, RelayEvent)> {
        let unsent_count = self.last_sequence.checked_sub(sequence);
        match unsent_count.and_then(|count| (self.events.len() as u64).checked_sub(count)) {
            Some(index) => Some((sequence + 1, self.events.get(index as usize)?.clone())),
            None => Some((self.last_sequence, RelayEvent::Gap {})),
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_client::types::{Hash, StateChange, WitnessState};

    use super::*;

    fn make_event(height: u64) -> RelayEvent {
        let (block_hash, state) = (Hash([0; 32]), WitnessState::Available);
        RelayEvent::State(StateChange { height, block_hash, state })
    }

    #[test]
    fn resumes_within_the_log_and_reports_a_gap_outside_it() {
        let (log, last) = (EventLog::default(), EVENTS_MAX as u64 + 2);
        (1..=last).for_each(|height| log.push_event(make_event(height)));
        let recent = log.0.borrow();
        assert_eq!(recent.find_next(2), Some((3, make_event(3))));
        assert_eq!(recent.find_next(last), None);
        for sequence in [1, last + 1, u64::MAX] {
            assert_eq!(recent.find_next(sequence), Some((last, RelayEvent::Gap {})));
        }
    }
}
