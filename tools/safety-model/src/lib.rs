//! Models of the rules that permit one witness per block. `docs/safety-model.md` maps them to the code.
//!
//! Each model has one invariant, and the property `reachable`, which shows that it is not vacuous.
//! Its `removed` field takes one clause out of the rules, to show that the invariant needs it.

pub mod catch_up;
pub mod chain_view;
pub mod header_root;
pub mod key_move;
pub mod live_wait;
pub mod signing;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

/// The two witnesses of the block, as members of a bit set.
const A: u8 = 1;
const B: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Holds,
    Violated,
    /// The invariant holds, but the property `reachable` does not.
    Vacuous,
}

/// Searches all states of `model` until its first property fails. Prints the shortest counterexample.
pub fn check_model<M>(model: M) -> Outcome
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let Property { name: invariant, condition: is_satisfied, .. } = model.properties().remove(0);
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let Some(path) = checker.discovery(invariant) else {
        return checker.discovery("reachable").map_or(Outcome::Vacuous, |_| Outcome::Holds);
    };
    let steps = path.into_vec().into_iter();
    let steps = steps.take_while(|(state, _)| is_satisfied(checker.model(), state));
    println!("{invariant} fails after {:?}", Vec::from_iter(steps.filter_map(|(_, it)| it)));
    Outcome::Violated
}

/// Defines one test for each line `name: outcome, model;`.
#[macro_export]
macro_rules! define_checks {
    ($($name:ident: $outcome:ident, $model:expr;)*) => {$(
        #[test]
        fn $name() {
            assert_eq!($crate::check_model($model), $crate::Outcome::$outcome);
        }
    )*};
}
