//! Spreads signed rosters and signed addresses, so that no change needs all operators to act.
//!
//! Each end of a connection offers its rosters with their signatures. A node downloads one that it
//! lacks only after it has verified that enough of its configured authorities signed the roster's
//! version, length and hash. A node can also sign an address that replaces the one in its roster
//! entry. Both are reconciled on every new connection, so they reach nodes that were offline.

#![forbid(unsafe_code)]

mod addresses;
mod authorities;
mod download;
mod exchange;
mod limits;
mod neighbor;
mod upload;
mod witness_limits;

pub use authorities::{Authorities, AuthoritiesError, sign_roster};
pub use exchange::{ExchangeConfig, RosterAgreement, RosterExchange, RosterOffense};
