//! Rule A5 and stored headers, for one block whose producer signs `A` and `B`.
//!
//! Catch-up confirms at any time and finds nothing, so no peer helps. The validator's root comes from
//! its first read, or from the chain, which states `A` at any time.

use stateright::{Model, Property};

use crate::{A, B};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Removed {
    Nothing,
    /// The root selects a new choice, but does not keep an earlier one from the validator.
    DeliveryCheck,
    /// A post without a root removes the root of an earlier one.
    RootRetention,
    /// A post that adds a root to a stored header returns before that is durable.
    CorrectionSync,
    /// An emptied relay gets the turns before this block's root.
    RootWithView,
}

#[derive(Clone, Copy, Debug)]
pub struct HeaderRoot {
    /// The relay can lose its disk, or return to a snapshot.
    pub allows_disk_loss: bool,
    /// After each start of the relay, the validator posts the root that it knows before it reads.
    pub resends_roots: bool,
    pub removed: Removed,
}

/// `header` is `None` without a header, and `Some(0)` for one without a root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    choice: u8,
    header: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disk: Disk,
    snapshot: Disk,
    /// The header in memory, which may be newer than that of `disk`.
    header: Option<u8>,
    /// The set of commitments that have arrived since the start.
    held: u8,
    is_confirmed: bool,
    /// The root that the validator has posted or read, or 0.
    known_root: u8,
    is_resend_due: bool,
    /// The `known_root` at the loss of the whole disk, or 0. The relay must accept no other.
    lost_root: u8,
    has_violation: bool,
    has_early_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Receive(u8),
    Confirm,
    Accept(u8),
    PostHeader,
    PostRoot,
    WriteHeader,
    Read,
    Crash,
    TakeSnapshot,
    RestoreSnapshot,
    Wipe,
}

impl Model for HeaderRoot {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Receive(A), Receive(B), Confirm, Accept(A), Accept(B)]);
        actions.extend([PostHeader, PostRoot, WriteHeader, Read, Crash]);
        if self.allows_disk_loss {
            actions.extend([TakeSnapshot, RestoreSnapshot, Wipe]);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let (choice, root) = (state.disk.choice, state.header.unwrap_or(0));
        match action {
            Action::Receive(witness) => state.held |= witness,
            Action::Confirm => {
                // Catch-up needs the turns, which become durable together with the view's headers.
                let has_view = state.lost_root == 0 || state.disk.header.is_some();
                state.is_confirmed |= has_view || self.removed == Removed::RootWithView;
            }
            Action::Accept(witness) => {
                let is_permitted = match root {
                    0 => state.is_confirmed && state.held == witness,
                    root => root == witness && state.held & witness != 0,
                };
                (choice == 0 && is_permitted).then_some(())?;
                state.has_violation |= ![0, witness].contains(&state.lost_root);
                state.disk = Disk { choice: witness, header: state.header };
            }
            Action::PostHeader => {
                // A validator that knows a root, and finds the header missing, posts both.
                (state.header.is_some() || state.known_root == 0).then_some(())?;
                state.header = Some(if self.removed == Removed::RootRetention { 0 } else { root });
            }
            Action::PostRoot => {
                let posted = if state.known_root == 0 { A } else { state.known_root };
                let is_correction = state.header.is_some() && posted != root && posted != choice;
                (state.header, state.known_root, state.is_resend_due) =
                    (Some(posted), posted, false);
                if is_correction && self.removed != Removed::CorrectionSync {
                    state.disk.header = state.header;
                }
            }
            Action::WriteHeader => state.disk.header = state.header,
            Action::Read => {
                let is_deliverable = match state.header? {
                    0 => state.is_confirmed,
                    root => root == choice || self.removed == Removed::DeliveryCheck,
                };
                (choice != 0 && is_deliverable && !state.is_resend_due).then_some(())?;
                state.has_violation |= ![0, choice].contains(&state.known_root);
                state.has_early_read |= !state.is_confirmed;
                state.known_root = choice;
            }
            Action::TakeSnapshot => state.snapshot = state.disk,
            Action::Crash | Action::RestoreSnapshot | Action::Wipe => {
                (state.disk, state.lost_root) = match action {
                    Action::RestoreSnapshot => (state.snapshot, 0),
                    Action::Wipe => (Disk::default(), state.known_root),
                    _ => (state.disk, state.lost_root),
                };
                (state.header, state.held, state.is_confirmed) = (state.disk.header, 0, false);
                state.is_resend_due = self.resends_roots && state.known_root != 0;
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("only_the_known_root", |_, state| !state.has_violation),
            Property::<Self>::sometimes("reachable", |_, state| state.has_early_read),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::HeaderRoot;
    use super::Removed::*;

    const LOSS: HeaderRoot =
        HeaderRoot { allows_disk_loss: true, resends_roots: true, removed: Nothing };
    const CRASH: HeaderRoot = HeaderRoot { allows_disk_loss: false, resends_roots: false, ..LOSS };

    crate::define_checks! {
        holds_with_lost_disks_and_resent_roots: Holds, LOSS;
        holds_with_crashes_and_no_replay: Holds, CRASH;
        limit_snapshot_without_resent_roots: Violated, HeaderRoot { resends_roots: false, ..LOSS };
        needs_delivery_check: Violated, HeaderRoot { removed: DeliveryCheck, ..LOSS };
        needs_root_with_view: Violated, HeaderRoot { removed: RootWithView, ..LOSS };
        needs_root_retention: Violated, HeaderRoot { removed: RootRetention, ..LOSS };
        needs_correction_sync: Violated, HeaderRoot { removed: CorrectionSync, ..CRASH };
    }
}
