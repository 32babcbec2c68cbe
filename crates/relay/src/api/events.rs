//! `GET /v1/events`: a bounded log of recent events, which each client follows at its own pace.
//!
//! An event's ID is `INSTANCE-SEQUENCE`, so an ID from before a restart is recognized as a gap.

use std::collections::VecDeque;
use std::convert::Infallible;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use futures_util::{Stream, StreamExt};
use tokio::sync::watch;
use witness_client::types::RelayEvent;

use super::ApiState;
use super::half_close::cancel_on_eof;

/// About half an hour of blocks. A client that is further behind gets `gap`.
const EVENTS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct EventLog(watch::Sender<RecentEvents>);

#[derive(Default)]
struct RecentEvents {
    events: VecDeque<RelayEvent>,
    /// The sequence number of the newest event. The first is 1.
    last_sequence: u64,
}

impl EventLog {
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
    fn find_next(&self, sequence: u64) -> Option<(u64, RelayEvent)> {
        let unsent_count = self.last_sequence.checked_sub(sequence);
        match unsent_count.and_then(|count| (self.events.len() as u64).checked_sub(count)) {
            Some(index) => Some((sequence + 1, self.events.get(index as usize)?.clone())),
            None => Some((self.last_sequence, RelayEvent::Gap {})),
        }
    }
}

pub(super) async fn get_events(
    State(api): ApiState,
    headers: HeaderMap,
) -> Sse<impl Stream<Item = Result<sse::Event, Infallible>>> {
    let receiver = api.relay.events.0.subscribe();
    let id_prefix = format!("{}-", api.instance);
    let last_event_id = headers.get("last-event-id").filter(|id| !id.is_empty());
    let sequence = match last_event_id {
        None => receiver.borrow().last_sequence,
        // An ID that this instance did not issue is beyond the log.
        Some(id) => (id.to_str().ok())
            .and_then(|id| id.strip_prefix(&id_prefix)?.parse().ok())
            .unwrap_or(u64::MAX),
    };
    // An ID without data is no event. It lets a client resume that disconnects before its first one.
    let initial_id = last_event_id
        .is_none()
        .then(|| Ok(sse::Event::default().id(format!("{id_prefix}{sequence}"))));
    let state = (receiver, sequence, id_prefix);
    let events =
        futures_util::stream::unfold(state, async |(mut receiver, sequence, id_prefix)| {
            loop {
                let next = receiver.borrow_and_update().find_next(sequence);
                if let Some((sequence, event)) = next {
                    let event = encode_event(&event).id(format!("{id_prefix}{sequence}"));
                    return Some((Ok(event), (receiver, sequence, id_prefix)));
                }
                cancel_on_eof(receiver.changed()).await.ok()?;
            }
        });
    Sse::new(futures_util::stream::iter(initial_id).chain(events)).keep_alive(KeepAlive::default())
}

fn encode_event(event: &RelayEvent) -> sse::Event {
    let tagged = serde_json::to_value(event).expect("an event is JSON");
    let name = tagged["event"].as_str().expect("an event has a name");
    sse::Event::default().event(name).data(tagged["data"].to_string())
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
