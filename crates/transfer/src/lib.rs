//! Moves the chunks of witnesses between peers. It knows no topology and decides nothing about
//! commitments or blame: a [`LinkPolicy`] describes each connection, and the commitment store's
//! tokens say what may be served and delivered.
//!
//! | Step of a chunk | Module |
//! |---|---|
//! | The origin gives it to one peer | `scatter` |
//! | That peer pushes it to every region; requests are answered | `send_queue`, in the order of `uplink` |
//! | Every holder offers it | `availability`, when `offer_queue` and `offer_pacer` say |
//! | Every other node requests it | `scheduler`, in the rounds of `download` |
//! | In a fixed mesh, the request precedes the chunk | `forecast` |
//! | It is verified and kept | `receive`, `deferred`, `bodies` |
//!
//! `admission`, `missed`, `selection`, `lifecycle`, `priority`, `table` and `memory` decide which
//! witnesses are transferred, and in which order. `starvation` detects a lack of CPU time, and `trickle`
//! sources that are too slow. `rounds` sets the length of a round. `probe` only reports to the timelines.

#![forbid(unsafe_code)]

mod admission;
mod availability;
mod bodies;
mod deferred;
mod download;
mod fair_clock;
mod forecast;
mod lifecycle;
mod memory;
mod missed;
mod offer_pacer;
mod offer_queue;
mod outbox;
mod priority;
mod probe;
mod receive;
mod rounds;
mod scatter;
mod scheduler;
mod selection;
mod send_queue;
mod starvation;
mod table;
mod transfer;
mod transfers;
mod trickle;
mod uplink;

pub use outbox::{Output, ReleaseReason};
pub use probe::{LinkProbe, TransferProbe};
pub use rounds::compute_short_round_end;
pub use scatter::RECIPIENT_COUNT_MAX;
pub use transfers::{TransferConfig, Transfers};
pub use witness_link::{LinkPolicy, PushGroup, ServiceClass};
