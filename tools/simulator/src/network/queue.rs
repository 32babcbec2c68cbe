//! A FIFO queue that holds its first item inline.

use std::collections::VecDeque;

/// Most connections have at most one message queued, so this saves a cache miss per message.
pub struct InlineQueue<T> {
    first: Option<T>,
    rest: VecDeque<T>,
}

impl<T> InlineQueue<T> {
    pub fn new() -> Self {
        Self { first: None, rest: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn front(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.rest.back_mut().or(self.first.as_mut())
    }

    pub fn push_back(&mut self, item: T) {
        match self.first {
            None => self.first = Some(item),
            Some(_) => self.rest.push_back(item),
        }
    }

    pub fn pop_front_if(&mut self, predicate: impl FnOnce(&mut T) -> bool) -> Option<T> {
        let item = self.first.take_if(predicate)?;
        self.first = self.rest.pop_front();
        Some(item)
    }
}
