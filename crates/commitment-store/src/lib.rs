//! Which commitments a node accepts, serves and delivers: promises P1 and P4.
//!
//! [`CommitmentStore`] joins these components, each with its own state:
//!
//! | Component | Owns |
//! |---|---|
//! | `chain` | what the validator said: its [`ChainView`] and headers |
//! | `table` | the choice and the proof of equivocation for each [`CommitmentKey`] |
//! | `quota` | how many commitments each signer may add |
//! | `unscheduled` | announcements that wait for the schedule |
//! | `sync` | catch-up after a start, and repair of missed announcements |
//! | `survey` | the final heights whose commitments an archive has from its peers |
//! | `lookups` | searches for single commitments beyond the neighbors |
//! | `tombstones` | the choices that were removed |
//! | `evidence_log` | who sent or signed something wrong |
//!
//! The first commitment for a key is *tentative* until catch-up has covered its height, because the
//! node may have lost an earlier choice; a conflict discards it. It is then *reserved*, which is
//! final, and *accepted* once it is on disk. Only this crate constructs [`Servable`] and
//! [`Deliverable`]. It reads no performance state, and takes the chain's height from headers only.

#![forbid(unsafe_code)]

mod chain;
mod evidence_log;
mod final_turns;
mod height_set;
mod heights;
mod interface;
mod lazy_announcement;
pub mod limits;
mod lookups;
mod quota;
mod record;
mod schedule_heights;
mod store;
mod survey;
mod sync;
mod table;
mod tombstones;
mod unscheduled;

pub use interface::*;
pub use record::{CommitmentKey, RecoveryProgress, Restored, StoreRecord};
pub use store::CommitmentStore;
pub use tombstones::TombstoneBatch;
pub use witness_api_types::{
    ChainError, ChainView, Equivocation, Evidence, Header, Offense, Pin, PostedHeader, ProofError,
    Schedule, ScheduleError, ScheduleUpdate, Turn, Verdict, VersionedTurn, WaitingFor,
    WitnessState, verify_equivocation,
};
pub use witness_wire::BlockId;
