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
//! | `entry` | which cell it gives the witness to |
//! | `standby` | the connections to other cells that could take it |
//! | `spread` | whether the witness spreads from there |
//! | `feeder` | how a witness enters a cell whose parent has failed |
//! | `detach` | downloading without a cell that is overloaded |

pub(super) mod activity;
mod delegation;
mod detach;
mod duty;
mod duty_check;
pub(super) mod entry;
mod export;
pub(super) mod feeder;
pub(super) mod origin;
mod shared_duty;
pub(super) mod spread;
pub(super) mod standby;
