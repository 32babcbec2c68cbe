use std::net::{Ipv4Addr, TcpListener};
use std::time::{SystemTime, UNIX_EPOCH};

use witness_checker::{Event, History, Rule};

use crate::fixture::{Fixture, assert_correct, wait_until};

#[test]
fn hosts_merge_their_histories_and_one_resumes_after_sigkill() {
    let fixture = Fixture::new(5, "block_count = 8\nproducer_indexes = [0]", "");
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let mut base_ports = std::iter::repeat_with(|| rand::random_range(10_000..16_000));
    let base_port = base_ports.find(|&port| (port..port + 10).all(is_free)).unwrap();
    let start_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 6;
    let start_host = |index: usize| {
        let arguments = format!(
            "run scenario.toml --hosts 127.0.0.1,localhost,127.0.0.1 --host-index {index} \
             --start-time {start_time} --base-port {base_port} --output out/{index}"
        );
        fixture.build_command(&arguments).spawn().unwrap()
    };
    let mut runners = [0, 1, 2].map(start_host);

    wait_until("host 2 reads a witness", || {
        let records = History::read(&[fixture.get_path("out/2")]).map(|history| history.records);
        records.unwrap_or_default().iter().any(|it| matches!(it.event, Event::WitnessRead { .. }))
    });
    runners[2].kill().unwrap();
    runners[2].wait().unwrap();
    wait_until("its relays exit", || fixture.count_relays() == 3);
    runners[2] = start_host(2);
    for runner in runners {
        let output = runner.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    fixture.assert_nothing_remains();

    fixture.run_command("check out");
    let report = fixture.read_report("out");
    assert_correct(&report);
    assert!(report.coverage.after_restart_count > 0);
    assert_eq!(report.clock_offsets.len(), 2);
    assert!(report.clock_offsets.iter().all(|it| it.offset_us.abs() <= it.uncertainty_us + 1000));

    assert_eq!(fixture.run_command("check out/0 out/1 --output part").status.code(), Some(1));
    let violations = fixture.read_report("part").violations;
    assert!(violations.iter().any(|violation| violation.rule == Rule::IncompleteHistory));
}
