//! Connections, heartbeats and blame.
//!
//! | Module | Owns |
//! |---|---|
//! | `topology` | the rosters in effect, admission and roles |
//! | `dialer` | whom to dial |
//! | `connection` | which connections to keep |
//! | `status` | heartbeats, and this node's offers in them |
//! | `offers` | the offers of peers |
//! | `padding` | the warm-up of new connections |
//! | `blame` | offenses, budgets, bans and flooders |
//! | `surplus` | discarding a producer's backlog of surplus commitments |
//! | `evidence` | the stored evidence |

pub(super) mod blame;
mod connection;
pub(super) mod dialer;
mod evidence;
pub(super) mod offers;
pub(super) mod padding;
pub(super) mod status;
pub(super) mod surplus;
pub(super) mod topology;
