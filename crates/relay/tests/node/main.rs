//! Tests of `witness-relay run` with real processes, sockets and files.

mod api;
mod chain;
mod commands;
mod connections;
mod diagnosis;
mod disk_faults;
mod disk_reads;
mod disk_share;
mod durability;
mod floods;
mod hosts;
mod own_bodies;
mod panics;
mod promises;
mod readers;
mod reports;
mod requests;
mod restored_stores;
mod rosters;
mod session;
mod session_faults;
mod signer;
mod signing_records;
mod storage;
mod store_formats;
mod support;
