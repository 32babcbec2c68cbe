//! Private nodes and their sentries.
//!
//! | Module | Owns |
//! |---|---|
//! | `sentry` | a sentry's share of duties |
//! | `bypass` | the uplink of a private node |
//! | `handover` | the witness of a private producer |

pub(super) mod bypass;
pub(super) mod handover;
pub(super) mod sentry;
