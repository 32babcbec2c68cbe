//! Runs the `witness-testnet` binary. No test asserts a latency: the machine may be busy.

mod fixture;
mod hosts;
mod local;
mod reports;
