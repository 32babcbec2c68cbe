//! What the daemon's crates share of the operating system: memory for chunks and for clients, durable file
//! operations, the order of writes to the disk, and groups of threads.

pub mod buffer_pool;
pub mod commit_priority;
pub mod files;
pub mod heap;
pub mod shared_memory;
mod slabs;
pub mod threads;
