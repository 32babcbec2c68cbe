use rustix::process::{Pid, Signal, kill_process};
use witness_checker::{Client, Event, History};

use crate::fixture::{Fixture, assert_correct, wait_until};

#[test]
fn delivers_every_witness_and_check_repeats_the_verdict() {
    let sentries = "[topology]\nsentry_fraction = 0.25";
    let fixture = Fixture::new(4, "block_count = 3\nrotation_block_count = 2", sentries);
    let output = fixture.run_command("run scenario.toml --output out");
    let report = fixture.read_report("out");
    assert_correct(&report);
    assert_eq!(output.status.success(), report.violations.is_empty());
    // Each validator reads each block, and the audit reads each unfinalized one at its producer.
    assert_eq!(report.coverage.read_count, 4 * 3 + 3);
    assert!(report.usage.max_rss_mib.unwrap() > 0.0 && report.usage.download_ratio.unwrap() >= 1.0);
    let breakdown = report.breakdown.as_ref().unwrap();
    assert_eq!((breakdown.delivery_count, breakdown.unsampled_count), (3 * 3, 0));
    assert!(breakdown.phases.iter().all(|phase| phase.worst_ms.is_some()), "{breakdown:?}");
    assert!(breakdown.majority.host_ms["cpu"] > 0.0 && breakdown.producers.sent_copies >= 1.0);
    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(summary.lines().last().unwrap().starts_with("key_number_ms median="));
    fixture.assert_nothing_remains();

    assert_eq!(fixture.run_command("check out --output again").stdout, summary.as_bytes());
    assert_eq!(fixture.read_report("again"), report);
}

#[test]
fn nodes_catch_up_after_every_process_fault() {
    let kinds = ["crash", "crash_wipe", "crash_corrupt", "pause", "disk_full", "crash_rollback"];
    let format_fault = |(kind, node)| {
        let parameter = if kind == "crash_rollback" { "rollback_ms = 1500" } else { "" };
        format!(
            "[[faults]]\nkind = '{kind}'\nat_ms = 1600\nduration_ms = 1000\n{parameter}\n\
             nodes = {{ indexes = [{node}] }}\n"
        )
    };
    let faults: String = kinds.into_iter().zip(0..).map(format_fault).collect();
    let fixture = Fixture::new(8, "block_count = 6", &faults);
    fixture.run_command("run scenario.toml --output out");
    let report = fixture.read_report("out");
    assert_correct(&report);
    assert!(report.coverage.after_restart_count > 0);

    let records = History::read(&[fixture.get_path("out")]).unwrap().records;
    let count_events = |matches: fn(&Event) -> bool| {
        records.iter().filter(|record| matches(&record.event)).count()
    };
    assert_eq!(count_events(|event| *event == Event::ProcessStarted), 8 + 4);
    let read_count =
        count_events(|event| matches!(event, Event::WitnessRead { client: Client::Validator, .. }));
    assert_eq!(read_count, 8 * 6);
}

#[test]
fn blames_the_adversary_and_the_faulty_producer() {
    let rest = "[[adversaries]]\nkind = 'forge_announcements'\nnodes = { indexes = [4] }\n\
                [[producer_faults]]\nkind = 'invalid_witness'\nblock_index = 1";
    let fixture = Fixture::new(5, "block_count = 3\nproducer_indexes = [0]", rest);
    fixture.run_command("run scenario.toml --output out");
    assert_correct(&fixture.read_report("out"));
    let records = History::read(&[fixture.get_path("out")]).unwrap().records;
    for expected in [("invalid_signature", Some(4)), ("invalid_witness", Some(0))] {
        let is_listed = records.iter().any(|record| match &record.event {
            Event::EvidenceListed { kind, offender, .. } => (kind.as_str(), *offender) == expected,
            _ => false,
        });
        assert!(is_listed, "no evidence {expected:?}");
    }
}

#[test]
fn interrupt_removes_processes_and_files_and_sigkill_removes_processes() {
    let fixture = Fixture::new(3, "block_count = 1000", "");
    for signal in [Signal::INT, Signal::KILL] {
        let mut runner = fixture.build_command("run scenario.toml").spawn().unwrap();
        wait_until("the relays start", || fixture.count_relays() == 3);
        kill_process(Pid::from_child(&runner), signal).unwrap();
        let status = runner.wait().unwrap();
        if signal == Signal::INT {
            assert_eq!(status.code(), Some(130));
            fixture.assert_nothing_remains();
        }
        wait_until("the relays exit", || fixture.count_relays() == 0);
    }
}

#[test]
fn refuses_what_it_cannot_apply() {
    let partition = "[[faults]]\nkind = 'partition'\nnodes = { indexes = [1] }";
    let delay = "[[links]]\nbetween = ['eu', 'eu']\nrtt_ms = 5";
    for (rest, arguments, expected) in [
        ("uplink_mbit = 100", "", "the local backend cannot apply uplink_mbit"),
        (partition, "", "cannot apply faults[0] (partition)"),
        (delay, "--backend netns", "the netns backend cannot apply rtt_ms"),
        (delay, "--start-time 1 --host-index 0 --hosts localhost", "pass --external-links"),
        ("", "--relay-config network.no_such_key=1", "unknown field `no_such_key`"),
        ("", "--relay-binary missing", "cannot run missing"),
    ] {
        let fixture = Fixture::new(2, "", rest);
        let output = fixture.run_command(&format!("run scenario.toml {arguments}"));
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "no {expected:?}");
        fixture.assert_nothing_remains();
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn netns_caps_rates_and_partitions_nodes() {
    let rest = "uplink_mbit = 10\n[[faults]]\nkind = 'partition'\nat_ms = 800\n\
                nodes = { indexes = [4] }";
    let fixture = Fixture::new(5, "block_count = 2", rest);
    fixture.run_command("run scenario.toml --backend netns --output out");
    let report = fixture.read_report("out");
    assert_correct(&report);
    // A lower bound holds on any machine. The token bucket's burst is worth a few milliseconds.
    assert!(report.blocks[0].last_node_ms.unwrap() > 0.95 * report.blocks[0].floor_ms);
    let records = History::read(&[fixture.get_path("out")]).unwrap().records;
    let reads = records.iter().filter(|it| {
        matches!(it.event, Event::WitnessRead { block: 1, client: Client::Validator, .. })
    });
    let mut nodes: Vec<usize> = reads.map(|record| record.node).collect();
    nodes.sort_unstable();
    assert_eq!(nodes, [0, 1, 2, 3]);
    fixture.assert_nothing_remains();
}
