//! What a validator states about the chain, apart from its headers, and how two such views merge.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Schedule, ScheduleError, ScheduleUpdate, VersionedTurn};

/// The greatest integer that every JSON parser can increment. No epoch is ever lowered, so a converted -1
/// would otherwise exclude every later rollback.
const EPOCH_MAX: u64 = (1 << 53) - 1;

/// What `PUT /v1/chain` states. A node holds a `ChainView<Schedule>`, whose turns are validated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainView<Turns = Vec<VersionedTurn>> {
    /// Rises with each rollback of the chain.
    pub epoch: u64,
    pub turns: Turns,
    /// The validator needs no witness up to this height.
    #[serde(default)]
    pub finalized_height: Option<u64>,
    /// The highest roster version that the validator knows of.
    #[serde(default)]
    pub roster_version: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("epoch {epoch} is above the limit of {EPOCH_MAX}")]
    EpochTooLarge { epoch: u64 },
    #[error("epoch {epoch} is below the relay's epoch {relay_epoch}")]
    StaleEpoch { epoch: u64, relay_epoch: u64 },
    #[error("epoch {epoch} is above the relay's epoch {relay_epoch}")]
    UnknownEpoch { epoch: u64, relay_epoch: u64 },
    #[error(
        "finalized_height {finalized_height} is above the schedule, which {}",
        last_height.map_or("is empty".to_owned(), |height| format!("ends at height {height}"))
    )]
    FinalityAboveSchedule { finalized_height: u64, last_height: Option<u64> },
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
}

impl ChainView {
    /// Returns the view that has only the turns of `update`.
    pub fn from_schedule(epoch: u64, update: &ScheduleUpdate) -> Self {
        Self { epoch, turns: update.list_versioned_turns(), ..Self::default() }
    }

    /// Returns the view that has only the finality `height`.
    pub fn from_finality(epoch: u64, height: u64) -> Self {
        Self { epoch, finalized_height: Some(height), ..Self::default() }
    }
}

impl From<ChainView<Schedule>> for ChainView {
    fn from(view: ChainView<Schedule>) -> Self {
        view.with_turns(view.turns.get_turns().to_vec())
    }
}

impl<Turns> ChainView<Turns> {
    /// Returns this view with other `turns`.
    pub fn with_turns<T>(&self, turns: T) -> ChainView<T> {
        let Self { epoch, finalized_height, roster_version, .. } = *self;
        ChainView { epoch, turns, finalized_height, roster_version }
    }

    /// Fails unless a call with `epoch` refers to this view.
    pub fn check_epoch(&self, epoch: u64) -> Result<(), ChainError> {
        let relay_epoch = self.epoch;
        match epoch.cmp(&relay_epoch) {
            Ordering::Less => Err(ChainError::StaleEpoch { epoch, relay_epoch }),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(ChainError::UnknownEpoch { epoch, relay_epoch }),
        }
    }
}

impl ChainView<Schedule> {
    /// Returns the merge of the two views, which does not depend on the order of updates.
    ///
    /// An `update` with a higher epoch replaces this view. Within an epoch, the highest version of each
    /// height, the highest `finalized_height` and the highest `roster_version` apply.
    pub fn merge_view(&self, update: &Self) -> Result<Self, ChainError> {
        if update.epoch > EPOCH_MAX {
            return Err(ChainError::EpochTooLarge { epoch: update.epoch });
        }
        let empty_view = Self::default();
        let base = match self.check_epoch(update.epoch) {
            Err(ChainError::UnknownEpoch { .. }) => &empty_view,
            result => result.map(|()| self)?,
        };
        let turns = base.turns.merge_schedule(&update.turns)?;
        let last_height = turns.get_last_height();
        if let Some(finalized_height) = update.finalized_height.filter(|it| Some(*it) > last_height)
        {
            return Err(ChainError::FinalityAboveSchedule { finalized_height, last_height });
        }
        // Store formats 1 and 2 can have a finality above the schedule. Any valid one replaces it.
        let finalized_height = (base.finalized_height.filter(|it| Some(*it) <= last_height))
            .max(update.finalized_height)
            .or(base.finalized_height);
        let roster_version = base.roster_version.max(update.roster_version);
        Ok(Self { epoch: update.epoch, turns, finalized_height, roster_version })
    }

    /// Returns `finalized_height`, unless it is above the schedule.
    pub fn get_valid_finalized_height(&self) -> Option<u64> {
        self.finalized_height.filter(|height| Some(*height) <= self.turns.get_last_height())
    }
}
