//! Forwarding without a cell, along stripe trees.
//!
//! | Module | Owns |
//! |---|---|
//! | `routes` | building the trees |
//! | `stripes` | forwarding along them |
//! | `lateness` | slow parents |
//! | `first_copies` | failed entries, at the root |
//! | `probes` | requests that test a peer |
//! | `loss` | lossy paths |
//! | `shortcuts` | requests beside a parent, for chunks that would be late |
//! | `stripe_hedge` | the same for the last chunks |

mod first_copies;
pub(super) mod lateness;
pub(super) mod loss;
mod probes;
pub(super) mod routes;
pub(super) mod shortcuts;
mod stripe_hedge;
mod stripes;
