//! Measures each direction of the link with padding, between two blocks.
//!
//! A *round* loads the link through several near members at once. It starts while they and the local
//! relay are idle, and ends as soon as one of them is not.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_protocol::Message;
use witness_protocol::wire::PaddingRefusal;
use witness_transport::{Endpoint, Session};

use super::Outcome::*;
use super::members::{Answer, Survey, send_probe};
use super::{Check, Finding, LocalRelay};

/// The share of a link's rate that its TCP payload reaches at least.
const PASSING_SHARE: f64 = 0.8;
/// Members are added, nearest first, until they are at least this many, and can carry this multiple
/// of the declared rate.
const MEMBER_COUNT_MIN: usize = 3;
const MEMBER_COUNT_MAX: usize = 16;
/// What one connection has in flight at most, with the recommended socket buffers.
const WINDOW_BITS_MAX: f64 = (32 << 20) as f64;
/// Not counted at the start of a round and after a late reply, because a shaper first passes its burst.
const WARM_UP_DURATION: Duration = Duration::from_millis(150);
/// The time over which a rate is averaged.
const AVERAGING_DURATION: Duration = Duration::from_millis(200);
/// The round trips of TCP's slow start, up to `WINDOW_BITS_MAX`.
const SLOW_START_RTT_COUNT: u32 = 10;
/// A member gets no more frames than it has answered twice over in a round trip and this time. That
/// bounds the queue which a new block can meet, at any rate of the link.
const QUEUE_DURATION: Duration = Duration::from_millis(5);
/// The window of a member that has just answered one frame.
const WINDOW_FRAME_COUNT_MIN: usize = 3;
/// A reply is *late* if it takes this much longer than that queue explains. Either a process has
/// paused, and a shaper has saved up a burst, or the link has a queue, which also delays the
/// acknowledgements of replies. In both cases, the replies that follow come faster than the link's rate.
const LATE_REPLY_DELAY: Duration = Duration::from_millis(40);
/// Beside a running relay. A round with a farther member is longer than the gap between two blocks,
/// and the padding that is in flight would delay the next one.
const RUNNING_RTT_MAX: Duration = Duration::from_millis(50);
/// A rate is too low only if it was so in this many whole rounds.
const WHOLE_ROUND_COUNT: u32 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// For each direction. Both fit into a member's timeout for a session.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(8);

/// The session with one member.
struct Flow {
    session: Session,
    capacity_mbit: f64,
    is_idle: bool,
}

#[derive(Default)]
struct Round {
    byte_count: AtomicU64,
    is_stopped: AtomicBool,
    has_late_reply: AtomicBool,
}

#[derive(Default)]
struct Measurement {
    /// The highest rate without a late reply during it or during the warm-up before it.
    best_mbit: f64,
    /// The least of the whole rounds' highest rates, with any replies. Far below the declared rate, all are late.
    unfiltered_mbit: Option<f64>,
    whole_round_count: u32,
    /// The most that the members of a whole round can carry.
    capacity_mbit: f64,
}

/// Returns the findings of [`Check::Downlink`] and [`Check::Uplink`].
pub(super) async fn check_link_rates(
    endpoint: &Endpoint,
    relay: &mut LocalRelay,
    answers: &[Answer],
    declared_mbit: f64,
) -> Vec<Finding> {
    let (mut flows, mut survey) = (Vec::new(), Survey::default());
    let rtt_max = if relay.is_stopped() { Duration::MAX } else { RUNNING_RTT_MAX };
    let members = select_members(answers, rtt_max, declared_mbit);
    let probes = members.iter().map(|answer| send_probe(endpoint, &answer.member, false));
    for (Answer { member, .. }, result) in members.iter().zip(join_all(probes).await) {
        let result = result.map(|(answer, session)| {
            flows.push(Flow { session, capacity_mbit: get_capacity_mbit(&answer), is_idle: false });
            answer
        });
        survey.add_result(member, result);
    }
    let mut findings = Vec::new();
    for check in [Check::Downlink, Check::Uplink] {
        let result = match survey.answers.is_empty() {
            true if members.is_empty() => Err(format!(
                "no member is within {rtt_max:?}, so the measurement would delay blocks: stop the \
                 relay for it"
            )),
            true => Err(survey.explain_missing_answers()),
            false => measure_rate(&mut flows, relay, check, declared_mbit).await,
        };
        findings.push(match result {
            Ok(measurement) => measurement.evaluate_rate(check, declared_mbit, flows.is_empty()),
            Err(reason) => check.build_finding(Skipped, reason),
        });
    }
    findings
}

fn get_capacity_mbit(answer: &Answer) -> f64 {
    f64::from(answer.reply.uplink_mbit).min(WINDOW_BITS_MAX / answer.rtt.as_micros() as f64)
}

/// Members that are about equally near take turns, so that a repeated run finds fresh budgets.
fn select_members(answers: &[Answer], rtt_max: Duration, declared_mbit: f64) -> Vec<&Answer> {
    let mut members = Vec::from_iter(answers.iter().filter(|answer| answer.rtt <= rtt_max));
    members.shuffle(&mut rand::rng());
    members.sort_by_key(|answer| answer.rtt.as_millis() / 10);
    let is_enough = |count: &usize| {
        let capacity_mbit: f64 = members.iter().take(*count).map(|it| get_capacity_mbit(it)).sum();
        capacity_mbit >= MEMBER_COUNT_MIN as f64 * declared_mbit
    };
    let count = (MEMBER_COUNT_MIN..MEMBER_COUNT_MAX).find(is_enough).unwrap_or(MEMBER_COUNT_MAX);
    members.truncate(count);
    members
}

impl Measurement {
    fn evaluate_rate(&self, check: Check, declared_mbit: f64, has_lost_members: bool) -> Finding {
        let Self { best_mbit, unfiltered_mbit, whole_round_count, capacity_mbit } = *self;
        let best_mbit = if best_mbit > 0.0 { best_mbit } else { unfiltered_mbit.unwrap_or(0.0) };
        let rates = format!("{best_mbit:.0} Mbit/s measured, {declared_mbit} declared");
        let reason = if best_mbit >= PASSING_SHARE * declared_mbit {
            return check.build_finding(Passed, rates);
        } else if whole_round_count > 0 && best_mbit < PASSING_SHARE * capacity_mbit {
            let fix = "set uplink_mbit to the link's real rate, here and in the roster, or provide \
                       a faster link";
            return check.build_finding(Failed, format!("{rates}: {fix}"));
        } else if whole_round_count > 0 {
            format!(
                "the members can carry only {capacity_mbit:.0} Mbit/s: try again with more members, or \
                 with the relay stopped, which admits far ones"
            )
        } else if has_lost_members {
            "the members have ended or stalled the measurement: try again later; their budgets \
             for it refill within 3 hours"
                .to_owned()
        } else {
            "witnesses or late replies left no gap that was long enough: stop this relay, or try \
             again when the network is less busy"
                .to_owned()
        };
        check.build_finding(
            Skipped,
            format!("{declared_mbit} Mbit/s is unconfirmed, because {reason}"),
        )
    }
}

/// Repeats rounds in the direction of `check`. A member that fails is removed from `flows`.
async fn measure_rate(
    flows: &mut Vec<Flow>,
    relay: &mut LocalRelay,
    check: Check,
    declared_mbit: f64,
) -> Result<Measurement, String> {
    // Half a millisecond of the link, because only whole frames are counted.
    let len = (64.0 * declared_mbit).clamp(4096.0, CHUNK_LEN as f64) as u32;
    let (mut measurement, started_at) = (Measurement::default(), Instant::now());
    while measurement.best_mbit < PASSING_SHARE * declared_mbit
        && measurement.whole_round_count < WHOLE_ROUND_COUNT
        && started_at.elapsed() < MEASUREMENT_TIMEOUT
        && !flows.is_empty()
    {
        sleep(POLL_INTERVAL).await;
        *flows = join_all(flows.drain(..).map(poll_member)).await.into_iter().flatten().collect();
        let idle_count = flows.iter().filter(|flow| flow.is_idle).count();
        if !relay.check_idle().await? || 2 * idle_count <= flows.len() {
            continue;
        }
        let (round, mut tasks) = (Arc::new(Round::default()), JoinSet::new());
        let (mut rtt_max, mut capacity_mbit) = (Duration::ZERO, 0.0);
        // Even the least windows, of three frames each, are a queue on a slow link.
        let frame_bits = f64::from(len) * 8.0;
        let window_bits = (WINDOW_FRAME_COUNT_MIN * idle_count) as f64 * frame_bits;
        let late_delay =
            LATE_REPLY_DELAY + Duration::from_micros((window_bits / declared_mbit) as u64);
        for flow in flows.extract_if(.., |flow| flow.is_idle) {
            rtt_max = rtt_max.max(flow.session.rtt);
            capacity_mbit += flow.capacity_mbit;
            // A shaper's burst is answered at once. The window that this rate earns would overflow
            // a slow link's queue at the start of every round.
            let age_max = flow.session.rtt + QUEUE_DURATION;
            let declared_count = declared_mbit * age_max.as_micros() as f64 / frame_bits;
            let count_max = WINDOW_FRAME_COUNT_MIN.max((2.0 * declared_count) as usize);
            tasks.spawn(run_flow(flow, check, len, count_max, late_delay, round.clone()));
        }
        let result = watch_round(&round, relay, rtt_max, declared_mbit, &mut measurement).await;
        round.is_stopped.store(true, Relaxed);
        flows.extend(tasks.join_all().await.into_iter().flatten());
        if result? {
            measurement.whole_round_count += 1;
            measurement.capacity_mbit = measurement.capacity_mbit.max(capacity_mbit);
        }
    }
    Ok(measurement)
}

/// Raises `measurement.best_mbit` while `round` runs. Returns true if the round is *whole*: nothing
/// has cut it short, and none of its rates passes.
async fn watch_round(
    round: &Round,
    relay: &mut LocalRelay,
    rtt: Duration,
    declared_mbit: f64,
    measurement: &mut Measurement,
) -> Result<bool, String> {
    let averaging_duration = AVERAGING_DURATION.max(2 * rtt);
    let warm_at = Instant::now() + WARM_UP_DURATION;
    let end_at = warm_at + SLOW_START_RTT_COUNT * rtt + averaging_duration * 5 / 4;
    let (mut samples, mut valid_at, mut unfiltered_mbit) =
        (Vec::<(Instant, u64)>::new(), warm_at, 0.0);
    while Instant::now() < end_at && measurement.best_mbit < declared_mbit {
        if !relay.check_idle().await? || round.is_stopped.load(Relaxed) {
            return Ok(false);
        }
        let (byte_count, now) = (round.byte_count.load(Relaxed), Instant::now());
        if round.has_late_reply.swap(false, Relaxed) {
            valid_at = now + WARM_UP_DURATION;
        }
        if let Some((time, count)) = samples.iter().rfind(|(at, _)| now >= *at + averaging_duration)
        {
            let mbit = (byte_count - count) as f64 * 8.0 / (now - *time).as_micros() as f64;
            unfiltered_mbit = mbit.max(unfiltered_mbit);
            if *time >= valid_at {
                measurement.best_mbit = measurement.best_mbit.max(mbit);
            }
        }
        samples.extend((now >= warm_at).then_some((now, byte_count)));
        sleep(POLL_INTERVAL).await;
    }
    if unfiltered_mbit >= PASSING_SHARE * declared_mbit {
        // If this rate was discarded, it still casts doubt on the earlier rounds.
        measurement.whole_round_count = 0;
        return Ok(false);
    }
    let least_mbit = measurement.unfiltered_mbit.get_or_insert(unfiltered_mbit);
    *least_mbit = least_mbit.min(unfiltered_mbit);
    Ok(true)
}

async fn poll_member(mut flow: Flow) -> Option<Flow> {
    flow.send_frame(&Message::PaddingRequest(0)).await?;
    flow.receive_reply().await?;
    Some(flow)
}

/// Keeps up to `count_max` frames in flight until the round is stopped, and then awaits their replies.
async fn run_flow(
    mut flow: Flow,
    check: Check,
    len: u32,
    count_max: usize,
    late_delay: Duration,
    round: Arc<Round>,
) -> Option<Flow> {
    let request = match check {
        Check::Downlink => Message::PaddingRequest(len),
        _ => Message::Padding { len },
    };
    let (mut send_times, mut reply_times) = (VecDeque::new(), VecDeque::new());
    let exchange = async {
        loop {
            // Two frames for each reply at most, so that no reply waits behind a long write.
            for _ in 0..2 {
                if send_times.len() < count_max.min(2 * reply_times.len() + 1)
                    && !round.is_stopped.load(Relaxed)
                {
                    send_times.push_back(Instant::now());
                    flow.send_frame(&request).await?;
                }
            }
            let Some(sent_at) = send_times.pop_front() else { return Some(()) };
            let received_len = flow.receive_reply().await?;
            if check == Check::Downlink && flow.is_idle && received_len < len {
                return None;
            } else if flow.is_idle {
                round.byte_count.fetch_add(len.into(), Relaxed);
            } else {
                round.is_stopped.store(true, Relaxed);
            }
            let (now, age_max) = (Instant::now(), flow.session.rtt + QUEUE_DURATION);
            reply_times.drain(..reply_times.partition_point(|time| *time + age_max < now));
            // A batch of late replies must not refill the queue.
            match now - sent_at > 2 * age_max + late_delay {
                true => round.has_late_reply.store(true, Relaxed),
                false => reply_times.push_back(now),
            }
        }
    };
    let result = exchange.await;
    round.is_stopped.store(true, Relaxed);
    result.map(|()| flow)
}

/// Each method returns `None` if the session has ended.
impl Flow {
    async fn send_frame(&mut self, message: &Message<RawChunk>) -> Option<()> {
        timeout(REPLY_TIMEOUT, self.session.send_message(message)).await.ok()?.ok()
    }

    /// Returns the length of the reply's padding.
    async fn receive_reply(&mut self) -> Option<u32> {
        let len = match timeout(REPLY_TIMEOUT, self.session.receive_message()).await.ok()? {
            Ok(Message::Padding { len }) => Some(len),
            Ok(Message::PaddingRefusal(PaddingRefusal { is_final: false })) => None,
            _ => return None,
        };
        self.is_idle = len.is_some();
        Some(len.unwrap_or(0))
    }
}
