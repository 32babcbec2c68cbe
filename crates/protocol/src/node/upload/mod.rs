//! The order and rate of sending.
//!
//! | Module | Owns |
//! |---|---|
//! | `uplink` | the order in which chunks are sent |
//! | `serve` | the requests of peers |
//! | `load` | the queues of both links, which steer the pacer |

pub(super) mod load;
mod serve;
mod uplink;
