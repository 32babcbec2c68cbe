//! The rules of `Peers`, in virtual time.

mod bans;
mod budgets;
mod connections;
mod dialing;
mod harness;
mod observer_queue;
mod roster_history;
mod rosters;
