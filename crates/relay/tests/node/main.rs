//! Tests of `witness-relay run` with real processes, sockets and files.

mod api;
mod connections;
mod diagnosis;
mod floods;
mod promises;
mod session;
mod storage;
mod support;
