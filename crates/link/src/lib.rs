//! The state of each connection that outlives a witness, and of this node's own link.
//!
//! It has no socket or clock: the caller passes the time in microseconds, which must not decrease.
//!
//! | Type | Holds |
//! |---|---|
//! | [`Link`] | One peer's round trip, queueing delays, push credit, padding and [`LinkPolicy`] |
//! | [`Links`] | All of those, the estimated rates of the uplink and the downlink, and the [`Pacer`] |
//! | [`Timing`] | The durations that follow from the deadline and the link rate |
//!
//! # Rules
//!
//! - **Delay.** Every offer, request and chunk carries a [`witness_wire::LinkReport`]. The two ends
//!   derive the round trip and each direction's queueing delay from it, without agreeing on the time.
//! - **Rate.** Each direction has one controller. While nearly all active peers and a third of all see
//!   congestion, the rate is the highest recent delivery rate; otherwise it rises to the configured one.
//!   Unsolicited peers and those of [`ServiceClass::Spare`] have no vote. The uplink never exceeds
//!   the rate of [`Links::configure_rate`].
//! - **Pacing.** Chunks wait in the caller's queues, where they have priorities, until the uplink is free.
//! - **Push credit.** A peer may push only as many chunks as this node's reports have granted.
//! - **Padding.** A receiver requests doubling amounts of padding to open the congestion window of a
//!   long path. The amount is capped for each connection, and for each identity across reconnects.
//!
//! # Use
//!
//! 1. Call [`Links::add_link`] and [`Links::remove_link`] for each connection.
//! 2. Call [`Links::check_pacer`] before each chunk, and [`Links::record_send`] and
//!    [`Links::record_receive`] for each frame.
//! 3. Send [`Link::build_report`] with the frame, and pass the peer's to [`Links::receive_report`].
//! 4. Call [`Links::adjust_rates`] on each tick, and [`Links::record_sample`] for the peers that it returns.

#![forbid(unsafe_code)]

mod controller;
mod delay;
mod downlink;
mod links;
mod pacer;
mod padding;
mod peer;
mod policer;
mod timing;
mod uplink;

pub use links::{DEFAULT_UPLINK_MBIT, INBOUND, Links, OUTBOUND};
pub use pacer::Pacer;
pub use peer::{Link, LinkPolicy, PushGroup, REQUEST_RESERVE_COUNT, ServiceClass};
pub use timing::{Timing, convert_rate};

/// A frame of this length loads the link. Control frames are shorter.
const BULK_LEN_MIN: usize = 8 << 10;
