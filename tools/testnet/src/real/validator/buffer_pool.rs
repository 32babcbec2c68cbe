//! Witness-sized buffers whose pages are already mapped, so that no publish pays for page faults.

use std::sync::{Arc, Mutex};

#[derive(Clone)]
pub struct BufferPool {
    idle: Arc<Mutex<Vec<Vec<u8>>>>,
    idle_count_max: usize,
}

/// Returns to its pool when dropped.
pub struct PooledBuffer {
    pub bytes: Vec<u8>,
    pool: BufferPool,
}

impl BufferPool {
    pub fn new(buffer_count: usize, buffer_len: usize) -> Self {
        // A zeroed allocation would not touch its pages.
        let idle = (0..buffer_count).map(|_| vec![1; buffer_len]).collect();
        Self { idle: Arc::new(Mutex::new(idle)), idle_count_max: 2 * buffer_count }
    }

    /// Returns a buffer of any length and content; a new one if none is idle.
    pub fn take_buffer(&self) -> PooledBuffer {
        let bytes = self.idle.lock().ok().and_then(|mut idle| idle.pop()).unwrap_or_default();
        PooledBuffer { bytes, pool: self.clone() }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if let Ok(mut idle) = self.pool.idle.lock()
            && idle.len() < self.pool.idle_count_max
            && self.bytes.capacity() > 0
        {
            idle.push(std::mem::take(&mut self.bytes));
        }
    }
}
