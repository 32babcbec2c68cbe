//! The corpus draws what it claims to draw, and its table reports what happened.

use std::collections::BTreeSet;

use witness_scenario::{Observations, Plan, RECOVERY_MS};
use witness_simulator::corpus::{
    BlockResult, COLUMN_NAMES, Case, CaseResult, Family, Measurement, Overload, run_cases,
    summarize_family,
};

const DISRUPTED_FAMILIES: [Family; 5] =
    [Family::Failures, Family::Attacks, Family::Sentries, Family::Mesh, Family::EverySecond];

fn get_cell(results: &[CaseResult], column_name: &str) -> String {
    let index = COLUMN_NAMES.iter().position(|&name| name == column_name).unwrap();
    summarize_family(results[0].case.family, results)[index].clone()
}

#[test]
fn saved_case_is_the_same_scenario_and_has_one_rotation() {
    for &family in Family::list_all() {
        for seed in 0..20 {
            let plan = Case::generate(family, seed, Case::NODE_COUNT_MIN).plan;
            assert!(Plan::parse(&plan.scenario.to_toml().unwrap()).unwrap() == plan);
            assert_eq!(plan.nodes.len(), Case::NODE_COUNT_MIN);
            assert_eq!(plan.schedule_updates.len(), 2, "{}", plan.scenario.name);
        }
    }
}

#[test]
fn disruptions_take_at_most_a_fifth_and_returning_nodes_become_due() {
    for family in DISRUPTED_FAMILIES {
        let mut full_count = 0;
        for seed in 0..20 {
            let plan = Case::generate(family, seed, Case::NODE_COUNT_MAX).plan;
            let (name, node_count) = (&plan.scenario.name, plan.nodes.len());
            assert!((100..=1000).contains(&node_count) && (seed % 10 != 9 || node_count == 1000));
            assert!((3..=8).contains(&plan.regions.len()), "{name}");
            let mut selections = Vec::new();
            for disruption in &plan.disruptions {
                selections.push(plan.select_nodes(&selections, &Observations::default()));
                let due_ms = disruption.end_ms.unwrap_or(0) + RECOVERY_MS;
                assert!(due_ms <= plan.get_last_publish_ms(), "{name}");
            }
            let selected_count: usize = selections.iter().map(Vec::len).sum();
            assert!(selected_count <= node_count / 5, "{name}");
            full_count += usize::from(selected_count == node_count / 5);
        }
        // A selection by region falls short if the region has a producer or earlier faults.
        assert!(full_count >= 15, "{family:?}: full_count is {full_count}");
    }
}

#[test]
fn families_draw_only_their_own_kinds() {
    let list_kinds = |family| -> BTreeSet<_> {
        let plans = (0..30).map(|seed| Case::generate(family, seed, 100).plan);
        plans.flat_map(|plan| plan.disruptions).map(|it| it.effect.get_name()).collect()
    };
    let failures = ["crash", "crash_wipe", "partition", "partition_outbound", "pause"];
    assert_eq!(list_kinds(Family::Failures), failures.into());
    assert_eq!(list_kinds(Family::Attacks), ["corrupt_chunks", "trickle", "withhold"].into());
    assert_eq!(list_kinds(Family::Mesh).len(), 8);
    assert_eq!(list_kinds(Family::Reference).len(), 0);
}

#[test]
fn undelivered_block_is_the_worst_and_misses_target_and_deadline() {
    let build_block = |latency_ms| BlockResult { latency_ms, target_ms: Some(1050.0) };
    let measurement = Measurement {
        blocks: [900.0, f64::INFINITY, 1100.0].map(build_block).into(),
        ..Measurement::default()
    };
    let case = Case::generate(Family::Failures, 0, 100);
    let results = [CaseResult { case, measurement: Some(measurement), violations: Vec::new() }];
    let cells = ["median", "worst", ">target", ">deadline"].map(|name| get_cell(&results, name));
    assert_eq!(cells, ["1100", "inf", "2", "1"]);
}

#[test]
fn collapsed_goodput_is_a_violation() {
    let has_collapsed = |family, goodput| {
        Overload { goodput, recovery_block_count: 0 }.describe_collapse(family).is_some()
    };
    assert!(has_collapsed(Family::LinkOverload, 0.79) && !has_collapsed(Family::LinkOverload, 0.8));
    assert!(has_collapsed(Family::CpuOverload, 0.59) && !has_collapsed(Family::CpuOverload, 0.6));
}

#[test]
fn simulated_case_fills_every_figure() {
    let results = run_cases(vec![Case::generate(Family::Small, 0, Case::NODE_COUNT_MIN)], |_| {});
    let get_figure = |name| get_cell(&results, name).parse::<f64>().unwrap();
    assert_eq!(get_figure("blocks"), 4.0);
    // Each of the five other regions needs a copy.
    assert!(get_figure("copies") >= 5.0);
    assert!(get_figure("download") >= 1.0 && get_figure("upload") >= 1.0);
    assert!(get_figure("control") > 0.0 && get_figure("CPU") > 0.0);
}
