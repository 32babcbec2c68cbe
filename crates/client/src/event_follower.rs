//! A session's event stream, which reconnects and resumes after its last event.

use futures_util::StreamExt;
use tokio::time::sleep;

use crate::session::RETRY_INTERVAL;
use crate::types::RelayEvent;
use crate::{EventStream, Result, Session};

pub(crate) struct EventFollower {
    session: Session,
    events: Option<EventStream>,
    last_event_id: Option<String>,
}

impl EventFollower {
    pub fn new(session: Session) -> Self {
        Self { session, events: None, last_event_id: None }
    }

    pub async fn read_event(&mut self) -> Result<RelayEvent> {
        loop {
            match self.read_from_connection().await {
                Ok(Some(event)) => return Ok(event),
                Err(error) if !error.is_retryable() => return Err(error),
                Ok(None) | Err(_) => self.events = None,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_from_connection(&mut self) -> Result<Option<RelayEvent>> {
        let events = match &mut self.events {
            Some(events) => events,
            None => {
                let events =
                    self.session.client().open_events(self.last_event_id.as_deref()).await?;
                self.session.resend_state_if_stale().await?;
                self.events.insert(events)
            }
        };
        let Some((id, event)) = events.next().await.transpose()? else { return Ok(None) };
        if !id.is_empty() {
            self.last_event_id = Some(id);
        }
        Ok(Some(event))
    }
}
