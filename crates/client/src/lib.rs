//! An async client of the witness-relay validator API.
//!
//! A validator uses [`Session`], which retries reads and publishes, and sends its state again when the
//! relay restarts. Tools use [`Client`], in which each method but a range is one request. [`types`] has the JSON bodies.
//!
//! ```no_run
//! use std::time::Duration;
//! use witness_client::types::{ChainView, Header, Verdict};
//! use witness_client::{Client, Session};
//!
//! # async fn validate(token: &str, view: ChainView, header: Header) -> witness_client::Result<()> {
//! # let execute_block = |_: &[u8]| true;
//! let session = Session::new(Client::new("http://127.0.0.1:7401", token)?);
//! session.put_chain(&view).await?;
//! session.post_headers(&[header]).await?;
//! let timeout = Duration::from_secs(5);
//! let witness = session.wait_for_witness(header.height, header.block_hash, timeout).await?;
//! let verdict = if execute_block(&witness.bytes) { Verdict::Valid } else { Verdict::Invalid };
//! session.post_verdict(header.height, header.block_hash, verdict).await?;
//! # Ok(())
//! # }
//! ```

mod client;
mod connection;
mod error;
pub mod history;
pub mod network_report;
mod session;
mod shared_buffer;
mod spare_buffer;
pub mod types;
mod upload;
mod witness;

pub use client::{Client, EventStream};
pub use error::{Error, Result};
pub use session::Session;
pub use witness::{Witness, WitnessStream};
