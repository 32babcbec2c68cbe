//! Commitments, the validator's calls, and delivery to it.
//!
//! | Module | Owns |
//! |---|---|
//! | `validator` | the validator's calls: headers, finality, pins, verdicts and publishing |
//! | `delivery` | a block's state, and when its chunks may be read |
//! | `announce` | which commitments are accepted; equivocation |
//! | `retention` | restoring and pruning the ledger |
//! | `sync` | reconciliation and catch-up |
//! | `unscheduled` | announcements beyond the schedule |
//! | `timeline` | the timeline of each witness |
//! | `query` | status listings |

mod announce;
mod delivery;
mod query;
mod retention;
pub(super) mod sync;
mod timeline;
mod unscheduled;
mod validator;
