//! The merge of schedules and of chain views, compared with a model that stores every height.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use witness_commitment::PublicKey;
use witness_protocol::{
    ChainError, ChainView, Schedule, ScheduleError, ScheduleUpdate, Turn, VersionedTurn,
};

const HEIGHT_COUNT: u64 = 24;

/// The version and the producer of each height.
type Model = BTreeMap<u64, (u64, PublicKey)>;

fn build_update(version: u64, turns: &[(u64, u64, u8)]) -> ScheduleUpdate {
    let turns = turns.iter().map(|&(first_height, last_height, key_byte)| Turn {
        first_height,
        last_height,
        producer: PublicKey([key_byte; 32]),
    });
    ScheduleUpdate { version, turns: turns.collect() }
}

/// Returns valid views. A version names one producer in each epoch, so no two of them conflict.
fn generate_view() -> impl Strategy<Value = ChainView> {
    let turns = vec((0..HEIGHT_COUNT, 0..8_u64, 0..4_u64), 0..5);
    let fields = (0..3_u64, turns, option::of(0..HEIGHT_COUNT), option::of(0..4_u64));
    fields.prop_map(|(epoch, turns, finalized_height, roster_version)| {
        let turns = Vec::from_iter(turns.into_iter().map(|(first_height, len, version)| {
            let producer = PublicKey([(4 * epoch + version) as u8; 32]);
            VersionedTurn { first_height, last_height: first_height + len, producer, version }
        }));
        let finalized_height = finalized_height.min(turns.iter().map(|it| it.last_height).max());
        ChainView { epoch, turns, finalized_height, roster_version }
    })
}

/// Only a view of an earlier epoch is refused.
fn merge_views(views: impl IntoIterator<Item = ChainView>) -> ChainView<Schedule> {
    views.into_iter().fold(ChainView::default(), |own: ChainView<Schedule>, view| {
        match own.merge_view(&view.with_turns(view.turns.clone().try_into().unwrap())) {
            Err(ChainError::StaleEpoch { .. }) if view.epoch < own.epoch => own,
            result => result.unwrap(),
        }
    })
}

/// Returns `None` if one version names two producers for a height.
fn merge_into_model(model: &Model, update: &ScheduleUpdate) -> Option<Model> {
    let mut added = Model::new();
    for turn in &update.turns {
        for height in turn.first_height..=turn.last_height {
            let entry = (update.version, turn.producer);
            (*added.entry(height).or_insert(entry) == entry).then_some(())?;
        }
    }
    let mut merged = model.clone();
    for (height, new) in added {
        let old = merged.entry(height).or_insert(new);
        (old.0 != new.0 || *old == new).then_some(())?;
        *old = new.max(*old);
    }
    Some(merged)
}

fn expand_schedule(schedule: &Schedule) -> Model {
    (schedule.get_turns().iter())
        .flat_map(|turn| {
            (turn.first_height..=turn.last_height)
                .map(|height| (height, (turn.version, turn.producer)))
        })
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Two relays get a part of the views each, and their sentry gets both results and a repeated view.
    #[test]
    fn views_converge_in_any_order_of_delivery(
        (views, shuffled, split_index) in vec(generate_view(), 1..8).prop_flat_map(|views| {
            (Just(views.clone()), Just(views.clone()).prop_shuffle(), 0..=views.len())
        }),
    ) {
        let merged = merge_views(views.clone());
        prop_assert_eq!(&merge_views(shuffled.clone()), &merged);
        let (first, second) = shuffled.split_at(split_index);
        let relay_views = [first, second].map(|part| merge_views(part.to_vec()).into());
        prop_assert_eq!(&merge_views(relay_views.into_iter().chain([views[0].clone()])), &merged);

        let epoch = views.iter().map(|view| view.epoch).max().unwrap();
        let latest = || views.iter().filter(|view| view.epoch == epoch);
        let mut model = Model::new();
        for update in ScheduleUpdate::group_turns(latest().flat_map(|view| view.turns.clone())) {
            model = merge_into_model(&model, &update).unwrap();
        }
        let expected = ChainView {
            epoch,
            turns: model,
            finalized_height: latest().filter_map(|view| view.finalized_height).max(),
            roster_version: latest().filter_map(|view| view.roster_version).max(),
        };
        prop_assert_eq!(merged.with_turns(expand_schedule(&merged.turns)), expected);
    }

    /// The heights lie at either end of the `u64` range.
    #[test]
    fn merge_matches_the_model(
        base in prop_oneof![Just(0), Just(u64::MAX - (HEIGHT_COUNT - 1))],
        updates in vec((0..6_u64, vec((0..HEIGHT_COUNT, 0..8_u64, 0..3_u8), 0..4)), 1..10),
    ) {
        let (mut schedule, mut model) = (Schedule::default(), Model::new());
        for (version, turns) in updates {
            let turns: Vec<_> = (turns.into_iter())
                .map(|(first, len, key)| (base + first, base + (first + len).min(HEIGHT_COUNT - 1), key))
                .collect();
            let update = build_update(version, &turns);
            match (schedule.merge_update(&update, 0), merge_into_model(&model, &update)) {
                (Ok(merged), Some(expected)) => (schedule, model) = (merged, expected),
                (Err(ScheduleError::Conflict { .. }), None) => {}
                (actual, expected) => prop_assert!(false, "{actual:?}, expected {expected:?}"),
            }
            prop_assert_eq!(&expand_schedule(&schedule), &model);
            prop_assert!(schedule.get_turns().is_sorted_by(|a, b| a.last_height < b.first_height));
            prop_assert_eq!(schedule.get_last_height(), model.keys().last().copied());
            for height in base..=base + (HEIGHT_COUNT - 1) {
                prop_assert_eq!(schedule.get_producer(height), model.get(&height).map(|entry| entry.1));
            }
        }
    }
}

#[test]
fn each_height_keeps_its_highest_version_in_either_order() {
    let (older, newer) = (build_update(6, &[(1, 20, 6)]), build_update(7, &[(5, 10, 7)]));
    let merge_both = |first, second| {
        Schedule::default().merge_update(first, 0).unwrap().merge_update(second, 0).unwrap()
    };
    let schedule = merge_both(&newer, &older);
    assert_eq!(schedule, merge_both(&older, &newer));
    let key_bytes = [4, 5, 10, 11].map(|height| schedule.get_producer(height).unwrap().0[0]);
    assert_eq!(key_bytes, [6, 7, 7, 6]);
}

#[test]
fn rejects_turn_that_ends_before_it_starts() {
    let result = Schedule::default().merge_update(&build_update(1, &[(5, 4, 1)]), 0);
    assert_eq!(result, Err(ScheduleError::EmptyTurn { first_height: 5, last_height: 4 }));
}

#[test]
fn drops_only_turns_that_end_below_the_retained_height() {
    let update = build_update(1, &[(1, 9, 1), (10, 19, 2), (20, 29, 3)]);
    let schedule = Schedule::default().merge_update(&update, 19).unwrap();
    let is_covered = [9, 10, 29].map(|height| schedule.get_producer(height).is_some());
    assert_eq!(is_covered, [false, true, true]);
}
