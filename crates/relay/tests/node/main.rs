//! Tests of `witness-relay run` with real processes, sockets and files.

mod api;
mod chain;
mod connections;
mod diagnosis;
mod disk_share;
mod durability;
mod floods;
mod hosts;
mod panics;
mod promises;
mod readers;
mod rosters;
mod session;
mod signer;
mod storage;
mod support;
