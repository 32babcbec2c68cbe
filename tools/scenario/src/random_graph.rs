//! The graph of a `random` topology.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::random::derive_rng;
use crate::validation::check_range;
use crate::{Scenario, ScenarioError};

/// Attempted swaps per edge; enough to erase the structure of the initial graph.
const SWAPS_PER_EDGE: usize = 8;

/// Returns a connected graph in which every member has `topology.degree` edges. If the degree and
/// the member count are both odd, one member has an edge less.
///
/// A ring in random order guarantees connectivity. The other edges start as regular chords and
/// are randomized by swaps that preserve every degree.
pub(crate) fn build_regular_graph(
    scenario: &Scenario,
    mut members: Vec<usize>,
) -> Result<Vec<(usize, usize)>, ScenarioError> {
    let count = members.len();
    let degree = scenario.topology.degree.unwrap_or_default();
    check_range("topology.degree", degree, 2.min(count - 1), count - 1)?;
    let mut rng = derive_rng(scenario.seed, "random graph", &[]);
    members.shuffle(&mut rng);

    let normalize = |first: usize, second: usize| (first.min(second), first.max(second));
    let connect = |index: usize, distance: usize| {
        normalize(members[index], members[(index + distance) % count])
    };
    let mut chords: Vec<_> = (2..=degree / 2)
        .flat_map(|distance| (0..count).map(move |index| connect(index, distance)))
        .collect();
    if degree % 2 == 1 {
        chords.extend((0..count / 2).map(|index| connect(index, count / 2)));
    }
    let ring = (0..count).map(|index| connect(index, 1));
    let mut edges: BTreeSet<_> = ring.chain(chords.iter().copied()).collect();

    for _ in 0..chords.len() * SWAPS_PER_EDGE {
        let [left, right] = [(); 2].map(|()| rng.random_range(0..chords.len()));
        let (a, b) = chords[left];
        let (c, d) = if rng.random() { chords[right] } else { (chords[right].1, chords[right].0) };
        let (new_left, new_right) = (normalize(a, c), normalize(b, d));
        if a == c || b == d || edges.contains(&new_left) || edges.contains(&new_right) {
            continue;
        }
        edges.remove(&chords[left]);
        edges.remove(&chords[right]);
        edges.extend([new_left, new_right]);
        (chords[left], chords[right]) = (new_left, new_right);
    }
    Ok(edges.into_iter().collect())
}
