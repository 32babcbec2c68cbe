//! Rule S1, for one block and a key that is on two hosts: the marker of a new key, `key export` and
//! `key import`. A command can crash after each of its durable steps. No peer helps.

use stateright::{Model, Property};

use crate::{A, B};

const HOST_COUNT: usize = 2;
const EXPORT_COUNT_MAX: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Removed {
    Nothing,
    /// A start creates a missing record without the marker.
    Marker,
    /// The marker is removed after the record is created.
    MarkerOrder,
    /// A copy of a record counts as the record.
    CopyDetection,
    /// `key import --min-height` closes no height.
    MinHeight,
    /// The exported file becomes valid before its record is inactive.
    ExportOrder,
    /// An import activates the record before it marks the file.
    ImportOrder,
    /// A file that is marked as imported activates a record.
    ImportMark,
}

#[derive(Clone, Copy, Debug)]
pub struct KeyMove {
    /// The operator keeps a copy of an exported file, from before its import.
    pub keeps_file_copy: bool,
    /// The operator runs `key import --min-height` while a record, marker or file elsewhere is valid.
    pub imports_beside_original: bool,
    pub removed: Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Absent,
    Active,
    Inactive,
    Copy,
}

/// What a record or an exported file lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Content {
    /// The witness that it lists for the block, or 0.
    witness: u8,
    is_closed: bool,
    export_count: u8,
}

impl Content {
    fn merge_content(self, other: Self) -> Self {
        Self {
            witness: if self.witness == 0 { other.witness } else { self.witness },
            is_closed: self.is_closed || other.is_closed,
            export_count: self.export_count.max(other.export_count),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct File {
    content: Content,
    is_imported: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    records: [(Status, Content); HOST_COUNT],
    /// On host 0, where the key was generated.
    has_marker: bool,
    file: Option<File>,
    file_copy: Option<File>,
    signed: u8,
    has_signed_after_move: bool,
}

/// With `is_complete` false, the process crashes between its two durable steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Start {
        host: usize,
        is_complete: bool,
    },
    Publish {
        host: usize,
        witness: u8,
    },
    Export {
        host: usize,
        is_complete: bool,
    },
    ImportFile {
        host: usize,
        is_complete: bool,
    },
    ImportMinHeight(usize),
    LoseRecord(usize),
    /// Replaces the record with a copy from before its first signature.
    RestoreBackup(usize),
    CopyFile,
    RestoreFile,
}

impl KeyMove {
    /// Returns which of two steps happen. Removing `order` swaps them.
    fn select_steps(&self, order: Removed, is_complete: bool) -> (bool, bool) {
        (is_complete || self.removed != order, is_complete || self.removed == order)
    }

    fn import_file(&self, state: &mut State, host: usize, is_complete: bool) -> Option<()> {
        let ((status, content), file) = (state.records[host], state.file?);
        let is_current = (!file.is_imported || self.removed == Removed::ImportMark)
            && status != Status::Copy
            && file.content.export_count > content.export_count;
        (status == Status::Active || is_current).then_some(())?;
        state.has_marker &= host != 0;
        let (is_marked, is_activated) = self.select_steps(Removed::ImportOrder, is_complete);
        state.file = Some(File { is_imported: file.is_imported || is_marked, ..file });
        if is_activated {
            state.records[host] = (Status::Active, content.merge_content(file.content));
        }
        Some(())
    }
}

impl Model for KeyMove {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { has_marker: true, ..State::default() }]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for host in 0..HOST_COUNT {
            actions.extend([A, B].map(|witness| Publish { host, witness }));
            actions.extend([ImportMinHeight(host), LoseRecord(host), RestoreBackup(host)]);
            for is_complete in [true, false] {
                actions.extend([Start { host, is_complete }, Export { host, is_complete }]);
                actions.push(ImportFile { host, is_complete });
            }
        }
        actions.extend([CopyFile, RestoreFile].into_iter().filter(|_| self.keeps_file_copy));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Start { host, is_complete } => {
                let is_unused = (host == 0 && state.has_marker) || self.removed == Removed::Marker;
                (state.records[host].0 == Status::Absent && is_unused).then_some(())?;
                let (is_removed, is_created) = self.select_steps(Removed::MarkerOrder, is_complete);
                state.has_marker &= !is_removed;
                if is_created {
                    state.records[host].0 = Status::Active;
                }
            }
            Action::Publish { host, witness } => {
                let (status, content) = &mut state.records[host];
                (*status == Status::Active && content.witness == 0 && !content.is_closed)
                    .then_some(())?;
                content.witness = witness;
                state.signed |= witness;
                state.has_signed_after_move |= host == 1 && content.export_count > 0;
            }
            Action::Export { host, is_complete } => {
                let (status, mut content) = state.records[host];
                (status == Status::Active && content.export_count < EXPORT_COUNT_MAX)
                    .then_some(())?;
                content.export_count += 1;
                let (is_inactive, is_valid) = self.select_steps(Removed::ExportOrder, is_complete);
                state.file = Some(File { content, is_imported: !is_valid });
                if is_inactive {
                    state.records[host] = (Status::Inactive, content);
                }
            }
            Action::ImportFile { host, is_complete } => {
                self.import_file(&mut state, host, is_complete)?
            }
            Action::ImportMinHeight(host) => {
                let has_original = state.records[1 - host].0 == Status::Active
                    || (host != 0 && state.has_marker)
                    || state.file.is_some_and(|file| !file.is_imported);
                (!has_original || self.imports_beside_original).then_some(())?;
                state.has_marker &= host != 0;
                let is_closed = state.signed != 0 && self.removed != Removed::MinHeight;
                state.records[host] =
                    (Status::Active, Content { is_closed, ..state.records[host].1 });
            }
            Action::LoseRecord(host) => state.records[host] = Default::default(),
            Action::RestoreBackup(host) => {
                let (status, content) = state.records[host];
                (status == Status::Active).then_some(())?;
                let is_detected = self.removed != Removed::CopyDetection;
                let status = if is_detected { Status::Copy } else { status };
                state.records[host] = (status, Content { witness: 0, ..content });
            }
            Action::CopyFile => state.file_copy = state.file,
            Action::RestoreFile => state.file = Some(state.file_copy?),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one_signature", |_, state| state.signed != A | B),
            Property::<Self>::sometimes("reachable", |_, state| state.has_signed_after_move),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::KeyMove;
    use super::Removed::*;

    const BASE: KeyMove =
        KeyMove { keeps_file_copy: false, imports_beside_original: false, removed: Nothing };

    crate::define_checks! {
        holds_with_moves_crashes_losses_and_copies: Holds, BASE;
        limit_copy_of_an_exported_file: Violated, KeyMove { keeps_file_copy: true, ..BASE };
        limit_import_beside_the_original: Violated, KeyMove { imports_beside_original: true, ..BASE };
        needs_marker: Violated, KeyMove { removed: Marker, ..BASE };
        needs_marker_order: Violated, KeyMove { removed: MarkerOrder, ..BASE };
        needs_copy_detection: Violated, KeyMove { removed: CopyDetection, ..BASE };
        needs_min_height: Violated, KeyMove { removed: MinHeight, ..BASE };
        needs_export_order: Violated, KeyMove { removed: ExportOrder, ..BASE };
        needs_import_order: Violated, KeyMove { removed: ImportOrder, ..BASE };
        needs_import_mark: Violated, KeyMove { removed: ImportMark, ..BASE };
    }
}
