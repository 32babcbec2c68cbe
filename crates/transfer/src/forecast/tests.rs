use witness_commitment::CommitmentId;
use witness_link::LinkPolicy;

use super::peer::REPORTS_PER_CHUNK_MAX;
use super::schedule::{Job, Schedule};
use super::source::PlannedRequest;
use super::source::Source;
use super::*;

const ID: CommitmentId = CommitmentId { height: 1, digest: [0; 24] };

/// Its `queue_us` is 20 ms.
fn build_timing() -> Timing {
    Timing::new(1_500_000, 1000)
}

/// Returns a source with requests for the chunks below `chunk_count`, all due at `ready_at`.
fn build_source(chunk_count: u32, ready_at: f64) -> Source {
    let mut source = Source::default();
    source.requests.extend((0..chunk_count).map(|index| PlannedRequest {
        id: ID,
        index,
        earliest_at: 0.0,
        ready_at,
        started_at: ready_at,
        planned_at: ready_at,
        due_at: ready_at,
        is_replaced: false,
        has_missed_forecast: false,
    }));
    source
}

/// Returns the service time after a frame every 10 ms up to `end_ms`.
fn measure_service_us(source: &mut Source, end_ms: u32) -> f64 {
    for time_ms in (0..=end_ms).step_by(10) {
        source.measure_service(f64::from(time_ms) * 1e3, &build_timing());
    }
    source.get_service_us()
}

fn report_arrival(forecast: &mut PeerForecast, index: u32, arrival: Arrival) -> Option<u32> {
    let reports =
        forecast.take_reports(0.0, [(index, arrival, false)].into_iter(), &build_timing());
    reports.first().map(|it| it.due_in_us)
}

fn build_arrival(time: f64, generation: u8) -> Arrival {
    Arrival { time, generation }
}

#[test]
fn request_grants_credit_for_one_chunk_also_after_its_replacement() {
    let mut source = build_source(2, 0.0);
    source.replace_request(ID, 0);
    assert_eq!(source.list_indexes(ID).collect::<Vec<_>>(), [1]);
    assert!(source.finish_request((ID, 0), true));
    assert!(!source.finish_request((ID, 0), true));
    assert!(!source.finish_request((ID, 2), true));
}

#[test]
fn timer_runs_only_once_the_chunk_is_due() {
    let service_us = [200, 300].map(|end_ms| {
        let mut source = build_source(2, 200_000.0);
        source.finish_request((ID, 0), true);
        measure_service_us(&mut source, end_ms)
    });
    assert_eq!(service_us[0], 0.0);
    assert!(service_us[1] > 100_000.0, "{service_us:?}");
}

#[test]
fn wait_counts_less_after_many_prompt_replies() {
    let service_us = [1, 30].map(|reply_count| {
        let mut source = build_source(reply_count + 1, 0.0);
        (0..reply_count).for_each(|index| assert!(source.finish_request((ID, index), true)));
        measure_service_us(&mut source, 50)
    });
    assert!(service_us[0] > 10.0 * service_us[1], "{service_us:?}");
}

#[test]
fn abandoned_request_keeps_its_credit_and_stops_its_timer() {
    let mut source = build_source(1, 0.0);
    source.abandon_requests(ID);
    assert_eq!(measure_service_us(&mut source, 1000), 0.0);
    assert!(source.finish_request((ID, 0), true));
}

#[test]
fn forecast_is_corrected_beyond_the_tolerance_and_retracted_once() {
    let mut forecast = PeerForecast::new(1);
    let reports = [f64::INFINITY, 100e3, 135e3, 185e3, f64::INFINITY, f64::INFINITY]
        .map(|time| report_arrival(&mut forecast, 0, build_arrival(time, 0)));
    assert_eq!(reports, [None, Some(100_000), None, Some(185_000), Some(u32::MAX), None]);
}

#[test]
fn new_generation_is_reported_and_precedes_an_earlier_time() {
    let (mut forecast, first, second) =
        (PeerForecast::new(1), build_arrival(100e3, 1), build_arrival(101e3, 2));
    report_arrival(&mut forecast, 0, first);
    assert_eq!(report_arrival(&mut forecast, 0, second), Some(101_000));
    assert!(second.precedes(first) && !first.precedes(second) && !first.precedes(first));
    assert!(build_arrival(99e3, 1).precedes(first));
}

#[test]
fn only_first_reports_are_sent_beyond_half_of_the_limit() {
    let mut forecast = PeerForecast::new(2);
    report_arrival(&mut forecast, 0, build_arrival(100e3, 0));
    forecast.record_send(0, REPORTS_PER_CHUNK_MAX, 0.0);
    assert_eq!(report_arrival(&mut forecast, 0, build_arrival(500e3, 0)), None);
    assert_eq!(report_arrival(&mut forecast, 1, build_arrival(500e3, 0)), Some(500_000));
}

#[test]
fn backlog_carries_over_and_drains() {
    let mut timeline = Timeline::new(0.0, &build_timing());
    (0..80).for_each(|_| timeline.add_chunk(40_000.0));
    timeline.add_chunk(f64::INFINITY);
    let backlogs_us = timeline.compute_backlogs_us(1000.0);
    assert_eq!(backlogs_us[..4], [0.0, 48_750.0, 17_500.0, 0.0]);
}

#[test]
fn offer_counts_as_a_forecast_until_the_uplink_is_full() {
    let mut forecast = PeerForecast::new(1);
    let report_counts = [0.0, 300e3, 300e3].map(|time| {
        let arrivals = [(0, build_arrival(time, 0), true)].into_iter();
        forecast.take_reports(0.0, arrivals, &build_timing()).len()
    });
    assert_eq!(report_counts, [0, 1, 0]);
}

#[test]
fn urgent_request_displaces_others_only_once_its_chunk_is_ready() {
    let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
    let (first_peer, second_peer) = (keys.insert(()), keys.insert(()));
    let build_job = |peer, index, priority_us| Job { peer, index, priority_us };
    let jobs = vec![
        build_job(Some(first_peer), 0, 2.0),
        build_job(Some(first_peer), 1, 1.0),
        build_job(Some(second_peer), 2, 3.0),
        build_job(None, 0, 0.0),
    ];
    let schedule = Schedule::compute(0.0, jobs, &[0.0, 0.0, 100e3], 100e3, &build_timing());
    let times = [(first_peer, 0), (second_peer, 2), (first_peer, 1), (second_peer, 0)]
        .map(|(peer, index)| schedule.get_send_time(peer, index));
    assert_eq!(times, [0.0, 100e3, 200e3, 300e3]);
}

#[test]
fn nodes_with_unix_clocks_begin_with_different_chunks() {
    let first_indexes = [1.8e15, 1.8e15 + 1234.0]
        .map(|opened_at| (0..960).min_by_key(|index| planner::hash_index(*index, opened_at)));
    assert_ne!(first_indexes[0], first_indexes[1]);
}

#[test]
fn cancellations_are_split_into_frames_within_the_length_limit() {
    use witness_commitment::{Commitment, Hash, SecretKey};
    use witness_wire::{Blake3Chunks, FRAME_LEN_MAX, Message, get_frame_len};

    use crate::availability::Availability;
    use crate::lifecycle::Lifecycle;
    use crate::outbox::Output;

    // At four bytes each, these indexes exceed `FRAME_LEN_MAX`.
    const CHUNK_COUNT: u32 = 20_000;
    let key = SecretKey::from_bytes([1; 32]);
    let commitment = Commitment {
        height: 1,
        block_hash: Hash([0; 32]),
        witness_len: u64::from(CHUNK_COUNT) * CHUNK_LEN as u64,
        witness_root: Hash([0; 32]),
        producer: key.get_public_key(),
    };
    let peer = slotmap::SlotMap::<PeerKey, ()>::with_key().insert(());
    let mut outbox = Outbox::<Blake3Chunks>::new(Links::new(), build_timing(), 0);
    outbox.links.configure_rate(1000);
    outbox.links.add_link(0, peer, key.get_public_key());
    let mut transfer = Transfer {
        id: ID,
        announcement: commitment.sign(&"test".parse().unwrap(), &key),
        servable: None,
        lifecycle: Lifecycle::new(0, 0, None),
        availability: Availability::new(CHUNK_COUNT, std::iter::empty()),
        queue: Default::default(),
        forecasts: Forecasts::default(),
        scatter: None,
        is_held_back: false,
        has_invited_peers: true,
        queried_peers: None,
        discarded_senders: Default::default(),
        granted_byte_counts: Default::default(),
    };
    transfer.availability.add_peer(peer);
    transfer.forecasts.get_peer(peer, CHUNK_COUNT);
    let check_frames = |outbox: &mut Outbox<Blake3Chunks>| {
        let mut indexes = Vec::new();
        while let Some(Output::Send(_, message)) = outbox.pop_output() {
            let frame_len = get_frame_len::<Blake3Chunks>(&message);
            assert!(frame_len <= FRAME_LEN_MAX, "frame_len is {frame_len}");
            let Message::Forecast(forecast) = message else { panic!("expected a forecast") };
            indexes.extend(forecast.cancelled_indexes);
        }
        assert!(indexes.into_iter().eq(0..CHUNK_COUNT));
    };

    let dues = vec![None; CHUNK_COUNT as usize];
    let outlook = Outlook::compute(0.0, &transfer, dues, &outbox.links, &outbox.timing);
    transfer.send_report(0, peer, ((0..CHUNK_COUNT).collect(), 0.0), &outlook, &mut outbox);
    check_frames(&mut outbox);
}

/// Returns one of six peers at the default round trip of 200 ms. Its connection has carried `received_len` bytes.
fn build_distant_peer(received_len: usize) -> (Links, PeerKey) {
    let (mut links, peer) = (Links::new(), slotmap::SlotMap::<PeerKey, ()>::with_key().insert(()));
    links.add_link(0, peer, PublicKey([1; 32]));
    links[peer].set_policy(LinkPolicy { downlink_share: 1.0 / 3.0, ..Default::default() });
    links.record_receive(0, peer, received_len, &build_timing());
    // The downlink has no queue, so a silence is the peer's.
    links.adjust_rates(1_000_000, true, &build_timing());
    (links, peer)
}

#[test]
fn service_time_follows_the_window_only_in_the_slow_start_of_a_new_connection() {
    let mut source = build_source(2, 0.0);
    source.finish_request((ID, 0), true);
    let measured_us = measure_service_us(&mut source, 200);
    let predict_us = |now, received_len| {
        let (links, peer) = build_distant_peer(received_len);
        source.predict_service_us(now, &links[peer], &links, &build_timing())
    };
    // A window of 16 chunks carries one in each 12.5 ms.
    assert!((6e3..25e3).contains(&predict_us(1e6, 1 << 20)) && measured_us > 100e3);
    assert_eq!([predict_us(1e6, 12 << 20), predict_us(5e6, 1 << 20)], [measured_us; 2]);
}

#[test]
fn peer_is_silent_only_if_keepalives_were_due_and_slow_start_cannot_delay_them() {
    let is_silent = |keepalives_due_until, received_len| {
        let (links, peer) = build_distant_peer(received_len);
        let forecasts = Forecasts { keepalives_due_until, ..Forecasts::default() };
        forecasts.is_silent(&Source::default(), &links[peer], &links, &build_timing())
    };
    assert!(is_silent(300e3, 12 << 20));
    assert!(!is_silent(200e3, 12 << 20) && !is_silent(300e3, 1 << 20));
}

#[test]
fn only_server_of_the_missing_chunks_may_fill_the_downlink() {
    let ((links, peer), mut sources) = (build_distant_peer(12 << 20), Sources::default());
    sources.add_peer(peer);
    *sources.get_source(peer) = build_source(70, 2e6);
    let [last_share, early_share] = [70, 700].map(|missing_count| {
        let download = (ID, missing_count);
        links.get_download_chunk_us()
            / compute_reply_interval_us(1e6, peer, download, &mut sources, &links, &build_timing())
    });
    assert!(last_share == 1.0 && early_share < 0.5, "{last_share}, {early_share}");
}
