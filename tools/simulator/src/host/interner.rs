//! Shares the memory of a flooder's repeated messages.
//!
//! A flooder fills the 4 MiB receive buffer of each of its connections. With thousands of such
//! connections, a separate copy of each message would take tens of gigabytes.

use std::collections::VecDeque;
use std::sync::Arc;

use witness_protocol::Message;

use crate::symbolic::Chunk;

/// A replay flood cycles through two messages for each block so far.
const RECENT_MESSAGE_COUNT: usize = 128;

#[derive(Default)]
pub struct Interner {
    /// The newest first.
    recent: VecDeque<Arc<Message<Chunk>>>,
}

impl Interner {
    pub fn intern_message(&mut self, message: Message<Chunk>) -> Arc<Message<Chunk>> {
        if !matches!(
            message,
            Message::Request { .. } | Message::Announce { .. } | Message::SyncReply(_)
        ) {
            return Arc::new(message);
        }
        if let Some(shared) = self.recent.iter().find(|shared| ***shared == message) {
            return shared.clone();
        }
        let shared = Arc::new(message);
        self.recent.truncate(RECENT_MESSAGE_COUNT - 1);
        self.recent.push_front(shared.clone());
        shared
    }
}
