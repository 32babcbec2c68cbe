//! Fetching, verifying and keeping chunks.
//!
//! | Module | Owns |
//! |---|---|
//! | `fetch` | which bodies to download |
//! | `search` | finding a body that no peer holds, and who relays it |
//! | `transfers` | the priority and lifetime of a transfer |
//! | `cache` | which bodies to keep in memory |
//! | `receive` | credit and verification of a chunk |
//! | `pull` | which chunks to request from whom |
//! | `requests` | request windows and timeouts |
//! | `hedge` | the last chunks of a slow download |
//! | `slow_link` | detecting a downlink that is too slow for pushes |
//! | `slow_pull` | requesting over such a link |

pub(super) mod cache;
pub(super) mod fetch;
pub(super) mod hedge;
pub(super) mod pull;
mod receive;
pub(super) mod requests;
pub(super) mod search;
pub(super) mod slow_link;
pub(super) mod slow_pull;
mod transfers;
