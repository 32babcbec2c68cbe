//! Forwarding in a network with a roster.
//!
//! | Module | Owns |
//! |---|---|
//! | `duty` | what a member does with a new chunk |
//! | `delegation` | which member distributes it |
//! | `export` | passing it to the child cells |
//! | `duty_check` | confirming a duty that was given away |
//! | `shared_duty` | a peer that gives one duty to many members |
//! | `activity` | members that do not forward |
//! | `origin` | how the producer's relay gives out a witness |
//! | `entry` | whether it uses its own cell, or scatters the chunks |
//! | `spread` | whether the witness spreads from the peers that get it first |
//! | `sample` | its connections to random nodes |
//! | `scatter` | which peers get scattered chunks |
//! | `coverage` | which chunks it gives again because those nodes lack them |
//! | `feeder` | how a witness enters a cell whose parent has failed |
//! | `detach` | downloading without a cell that is overloaded |
//! | `gaps` | how single chunks do that the tree has lost |

pub(super) mod activity;
mod coverage;
mod delegation;
mod detach;
mod duty;
mod duty_check;
pub(super) mod entry;
mod export;
pub(super) mod feeder;
pub(super) mod gaps;
pub(super) mod origin;
pub(super) mod sample;
mod scatter;
mod shared_duty;
pub(super) mod spread;
