//! Tests of `witness-relay run` with real processes, sockets and files.

mod api;
mod chain;
mod commands;
mod connections;
mod diagnosis;
mod disk_share;
mod durability;
mod floods;
mod hosts;
mod panics;
mod promises;
mod readers;
mod requests;
mod rosters;
mod session;
mod session_faults;
mod signer;
mod storage;
mod support;
