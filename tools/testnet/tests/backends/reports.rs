use crate::fixture::Fixture;

#[test]
fn html_report_is_self_contained_and_shows_markup_as_text() {
    let fixture = Fixture::from_text(
        "name = '<script>&'\n[chain]\nblock_count = 2\nwitness_kib = [64]\n\
         [[groups]]\nregion = '</pre><img>'\nnode_count = 4",
    );
    assert!(fixture.run_command("run scenario.toml --backend sim --output out").status.success());
    let page = std::fs::read_to_string(fixture.get_path("out/report.html")).unwrap();
    assert!(page.contains("<h1>&lt;script&gt;&amp;</h1>") && page.contains("<svg"));
    // That attribute sets the content security policy, and is no URL.
    let page = page.replace("<meta http-equiv=", "");
    for forbidden in ["<script", "<img", "http", "NaN"] {
        assert!(!page.contains(forbidden), "the page contains {forbidden}");
    }
}

#[test]
fn check_fails_without_a_history() {
    let output = Fixture::from_text("").run_command("check temporary");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no history-"));
}

#[test]
fn breakdown_finds_a_slow_node_and_omits_crashed_ones() {
    let fixture = Fixture::from_text(
        "[chain]\nblock_count = 3\nwitness_kib = [8192]\nproducer_indexes = [0]\n\
         [[groups]]\nregion = 'eu'\nnode_count = 20\nuplink_mbit = 1000\ndownlink_mbit = 1000\n\
         [[groups]]\nregion = 'eu'\nnode_count = 1\nuplink_mbit = 100\ndownlink_mbit = 100\n\
         [[faults]]\nkind = 'crash'\nat_ms = 20\nnodes = { indexes = [7] }",
    );
    assert!(fixture.run_command("run scenario.toml --backend sim --output out").status.success());
    let report = fixture.read_report("out");
    let breakdown = report.breakdown.unwrap();
    assert_eq!((breakdown.delivery_count, breakdown.unsampled_count), (3 * 19, 0));
    assert_eq!(breakdown.phases.last().unwrap().worst_ms, report.worst_last_node_ms);
    assert_eq!(breakdown.laggards.len(), 3);
    for laggard in &breakdown.laggards {
        let total_ms: f64 = laggard.shares.delivery_ms.values().sum();
        assert!((total_ms - laggard.read_ms.unwrap()).abs() < 0.1, "{laggard:?}");
        assert_eq!((laggard.node, &*laggard.excess.as_ref().unwrap().0), (20, "pacer"));
    }
    let printed = fixture.run_command("breakdown out").stdout;
    assert_eq!(printed, std::fs::read(fixture.get_path("out/breakdown.md")).unwrap());
    assert!(String::from_utf8(printed).unwrap().contains("| node 20 (eu), block 2 |"));
}

#[test]
fn breakdown_names_the_common_cause_if_every_node_is_late() {
    let fixture = Fixture::from_text(
        "[chain]\nblock_count = 1\nwitness_kib = [4096]\nproducer_indexes = [0]\n\
         [[groups]]\nregion = 'eu'\nnode_count = 1\nuplink_mbit = 16\n\
         [[groups]]\nregion = 'eu'\nnode_count = 5\nuplink_mbit = 1000\ndownlink_mbit = 1000",
    );
    fixture.run_command("run scenario.toml --backend sim --output out");
    let breakdown = fixture.read_report("out").breakdown.unwrap();
    assert!(breakdown.producers.upload_ms["pacer"] > 1500.0, "{breakdown:?}");
    assert_eq!(breakdown.laggards.len(), 5);
    for (cause, excess_ms) in breakdown.laggards.into_iter().map(|it| it.excess.unwrap()) {
        assert!(cause == "offers" && excess_ms > 1500.0, "{cause}: {excess_ms} ms");
    }
}
