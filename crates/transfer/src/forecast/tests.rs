use witness_commitment::CommitmentId;

use super::source::PlannedRequest;
use super::*;

const TOLERANCE_US: f64 = 40_000.0;

fn build_id() -> CommitmentId {
    CommitmentId { height: 1, digest: [0; 24] }
}

/// Returns a source with requests for the chunks below `chunk_count`, all due at `ready_at`.
fn build_source(chunk_count: u32, ready_at: f64) -> Source {
    let mut source = Source::default();
    source.requests.extend((0..chunk_count).map(|index| PlannedRequest {
        id: build_id(),
        index,
        earliest_at: 0.0,
        ready_at,
        started_at: ready_at,
        planned_at: ready_at,
        is_replaced: false,
    }));
    source
}

fn report_arrival(forecast: &mut PeerForecast, index: u32, arrives_at: f64) -> Option<u32> {
    forecast
        .take_reports(0.0, TOLERANCE_US, [(index, arrives_at)].into_iter())
        .first()
        .map(|it| it.due_in_us)
}

#[test]
fn request_grants_credit_for_one_chunk_also_after_its_replacement() {
    let mut source = build_source(2, 0.0);
    source.replace_request(build_id(), 0);
    assert_eq!(source.list_indexes(build_id()).collect::<Vec<_>>(), [1]);
    assert!(source.finish_request(10, (build_id(), 0), true));
    assert!(!source.finish_request(20, (build_id(), 0), true));
    assert!(!source.finish_request(20, (build_id(), 2), true));
}

#[test]
fn timer_runs_only_once_the_chunk_is_due() {
    let source = build_source(1, 200_000.0);
    assert_eq!(source.get_service_us(200_000.0), 0.0);
    assert_eq!(source.get_service_us(300_000.0), 25_000.0);
}

#[test]
fn silence_counts_less_after_many_prompt_replies() {
    let mut source = build_source(41, 0.0);
    for index in 0..40 {
        source.finish_request(0, (build_id(), index), true);
    }
    assert!(
        3.0 * source.get_service_us(100_000.0) < build_source(1, 0.0).get_service_us(100_000.0)
    );
}

#[test]
fn abandoned_request_keeps_its_credit_and_stops_its_timer() {
    let mut source = build_source(1, 0.0);
    source.abandon_requests(build_id());
    assert_eq!(source.get_service_us(1e6), 0.0);
    assert!(source.finish_request(1_000_000, (build_id(), 0), true));
}

#[test]
fn forecast_is_corrected_beyond_the_tolerance_and_retracted_once() {
    let mut forecast = PeerForecast::new(1);
    let reports = [f64::INFINITY, 100e3, 155e3, 165e3, f64::INFINITY, f64::INFINITY]
        .map(|arrives_at| report_arrival(&mut forecast, 0, arrives_at));
    assert_eq!(reports, [None, Some(100_000), None, Some(165_000), Some(u32::MAX), None]);
}

#[test]
fn only_first_reports_are_sent_beyond_half_of_the_limit() {
    let mut forecast = PeerForecast::new(2);
    report_arrival(&mut forecast, 0, 100e3);
    forecast.sent_count = REPORTS_PER_CHUNK_MAX;
    assert_eq!(report_arrival(&mut forecast, 0, 500e3), None);
    assert_eq!(report_arrival(&mut forecast, 1, 500e3), Some(500_000));
}

#[test]
fn acknowledged_cancel_keeps_the_wait_as_a_sample() {
    let mut source = build_source(1, 0.0);
    source.replace_request(build_id(), 0);
    source.finish_request(100_000, (build_id(), 0), false);
    assert_eq!(source.get_service_us(100_000.0), 25_000.0);
}
