//! A session's event stream, which reconnects and resumes after its last event.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::call::RETRY_INTERVAL;
use super::delivery::{Delivery, Stage};
use crate::types::RelayEvent;
use crate::{EventStream, Result};

/// No relay has issued this ID, so a stream that resumes after it starts with `gap`.
const UNKNOWN_EVENT_ID: &str = "unknown";
/// How often a follower looks for a new relay process, and how long it waits for that answer.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct EventFollower {
    delivery: Arc<Delivery>,
    events: Option<EventStream>,
    /// `None` only before the first attempt to connect.
    last_event_id: Option<String>,
    poll_at: Instant,
}

impl EventFollower {
    pub fn new(delivery: Arc<Delivery>) -> Self {
        Self {
            delivery,
            events: None,
            last_event_id: None,
            poll_at: Instant::now() + POLL_INTERVAL,
        }
    }

    pub async fn read_event(&mut self) -> Result<RelayEvent> {
        let (delivery, mut poll_at) = (self.delivery.clone(), self.poll_at);
        let poll_periodically = async {
            loop {
                sleep_until(poll_at).await;
                poll_at = Instant::now() + POLL_INTERVAL;
                tokio::spawn(poll_relay(delivery.clone()));
            }
        };
        let result = tokio::select! {
            biased;
            never = poll_periodically => never,
            result = self.wait_for_event() => result,
        };
        self.poll_at = poll_at;
        result
    }

    async fn wait_for_event(&mut self) -> Result<RelayEvent> {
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

/// Sends what the relay has refused so far, and everything to a new process whose predecessor has left
/// the stream silent. A failure is left to the next poll, and the validator's next call reports it.
async fn poll_relay(delivery: Arc<Delivery>) {
    let _ = timeout(POLL_INTERVAL, delivery.client.check_health()).await;
    let _ = delivery.deliver_state(Stage::Inputs).await;
}
