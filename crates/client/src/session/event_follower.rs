//! A session's event stream, which reconnects and resumes after its last event.

use std::sync::Arc;

use futures_util::StreamExt;
use tokio::time::sleep;

use super::RETRY_INTERVAL;
use super::delivery::{Delivery, Stage};
use crate::types::RelayEvent;
use crate::{EventStream, Result};

/// No relay has issued this ID, so a stream that resumes after it starts with `gap`.
const UNKNOWN_EVENT_ID: &str = "unknown";

pub(crate) struct EventFollower {
    delivery: Arc<Delivery>,
    events: Option<EventStream>,
    /// `None` only before the first attempt to connect.
    last_event_id: Option<String>,
}

impl EventFollower {
    pub fn new(delivery: Arc<Delivery>) -> Self {
        Self { delivery, events: None, last_event_id: None }
    }

    pub async fn read_event(&mut self) -> Result<RelayEvent> {
        loop {
            match self.read_from_connection().await {
                Ok(Some(event)) => return Ok(event),
                Err(error) if !error.is_retryable() => return Err(error),
                Ok(None) | Err(_) => {}
            }
        }
    }

    async fn read_from_connection(&mut self) -> Result<Option<RelayEvent>> {
        let mut events = match self.events.take() {
            Some(events) => events,
            None => self.open_connection().await?,
        };
        let Some((id, event)) = events.next().await.transpose()? else { return Ok(None) };
        self.events = Some(events);
        if !id.is_empty() {
            self.last_event_id = Some(id);
        }
        Ok(Some(event))
    }

    async fn open_connection(&mut self) -> Result<EventStream> {
        let last_event_id = self.last_event_id.clone();
        match last_event_id {
            Some(_) => sleep(RETRY_INTERVAL).await,
            None => self.last_event_id = Some(UNKNOWN_EVENT_ID.to_owned()),
        }
        let events = self.delivery.client.open_events(last_event_id.as_deref()).await?;
        self.delivery.deliver_state(Stage::Inputs).await?;
        Ok(events)
    }
}
