//! `GET /v1/events`: each client follows the event log at its own pace.
//!
//! An event's ID is `INSTANCE-SEQUENCE`, so an ID from before a restart is recognized as a gap.

use std::convert::Infallible;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use futures_util::{Stream, StreamExt};
use witness_client::types::RelayEvent;

use super::ApiState;
use super::half_close::cancel_on_eof;

pub(super) async fn get_events(
    State(api): ApiState,
    headers: HeaderMap,
) -> Sse<impl Stream<Item = Result<sse::Event, Infallible>>> {
    let receiver = api.relay.events.subscribe();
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
