//! Why a block was late, for `timeline` and for the warning about a slow read.

use witness_client::types::{Flow, Timeline, TimelineBody, Timestamp};

/// A wait of this length is explained even if the block was on time: a third of the deadline.
const NOTABLE_WAIT_US: u64 = 500_000;

/// The causes of [`list_longest_waits`] for which the host withheld a core.
pub(crate) const HOST_CAUSES: [&str; 4] = ["cpu_quota", "run_queue", "steal", "pause"];

/// Returns sentences that name what the delivery of a block waited for.
pub fn list_delay_causes(body: &TimelineBody) -> Vec<String> {
    let timeline = &body.timeline;
    let mut summary = vec![describe_last_step(timeline)];
    summary.extend(describe_spread(timeline));
    summary.extend(describe_transfer_wait(timeline));
    summary.extend(describe_host_wait(body));
    summary.extend(describe_longer_wait(body));
    summary.extend(body.pauses.iter().map(|pause| {
        let duration = format_microseconds(pause.duration_us);
        let start = format_offset(timeline, pause.started_at);
        format!("This relay did not run for {duration}, from {start}.")
    }));
    summary
}

fn list_recipient_times(timeline: &Timeline) -> Vec<Timestamp> {
    let mut times: Vec<_> = timeline.recipients.iter().filter_map(|it| it.completed_at).collect();
    times.sort_unstable();
    times
}

/// Returns when two thirds and when all of a producer's recipients had offered the whole witness.
pub fn find_spread_times(timeline: &Timeline) -> (Option<Timestamp>, Option<Timestamp>) {
    let (times, recipient_count) = (list_recipient_times(timeline), timeline.recipients.len());
    let find_time = |count: usize| times.get(count.checked_sub(1)?).copied();
    (find_time((2 * recipient_count).div_ceil(3)), find_time(recipient_count))
}

fn describe_spread(timeline: &Timeline) -> Option<String> {
    timeline.recipients.first()?;
    let (times, recipient_count) = (list_recipient_times(timeline), timeline.recipients.len());
    let delay = times.last().map_or(String::new(), |time| {
        format!(" within {}", format_microseconds(time.saturating_sub(timeline.announced_at)))
    });
    Some(format!(
        "{} of {} reported the whole witness{delay}. `witness-relay \
         network report` shows every member.",
        times.len(),
        crate::network_report::format_count(recipient_count, "recipient"),
    ))
}

/// Returns the producer's upload, or another node's download.
pub(crate) fn find_main_flow(timeline: &Timeline) -> Option<Flow> {
    timeline.activity.map(|it| if timeline.is_published_here() { it.upload } else { it.download })
}

fn find_longest_wait(flow: &Flow) -> Option<(&'static str, u64)> {
    flow.waits.list_causes().into_iter().max_by_key(|(_, wait_us)| *wait_us)
}

/// Lists each way in which the host has withheld a core for a tenth of a long transfer.
fn list_host_waits(body: &TimelineBody) -> Vec<(&'static str, u64)> {
    let Some(host) = body.host.filter(|it| it.duration_us >= NOTABLE_WAIT_US) else {
        return Vec::new();
    };
    let waits = [
        ("cpu_quota", host.throttled_us),
        ("run_queue", host.run_queue_us),
        ("steal", Some(host.steal_us)),
    ];
    (waits.into_iter())
        .filter_map(|(cause, us)| Some((cause, us.filter(|us| *us >= host.duration_us / 10)?)))
        .collect()
}

/// Returns the longest wait of the transfer, and the longest one that the host has caused.
pub(crate) fn list_longest_waits(body: &TimelineBody) -> Vec<(&'static str, u64)> {
    let timeline = &body.timeline;
    let ended_at = timeline.get_end_time().unwrap_or(Timestamp::MAX);
    let pauses = body.pauses.iter().filter(|pause| pause.started_at < ended_at);
    let mut host_waits = list_host_waits(body);
    host_waits.push(("pause", pauses.map(|pause| pause.duration_us).sum()));
    let host_wait = host_waits.into_iter().max_by_key(|(_, wait_us)| *wait_us);
    let transfer_wait = find_main_flow(timeline).as_ref().and_then(find_longest_wait);
    transfer_wait.into_iter().chain(host_wait).filter(|(_, wait_us)| *wait_us > 0).collect()
}

/// Says what a wait for `cause` means. `estimate` is the formatted rate of the link.
pub(crate) fn explain_cause(cause: &str, is_upload: bool, estimate: &str) -> String {
    let link = if is_upload { "uplink" } else { "downlink" };
    match cause {
        "pacer" => return format!("the {link} was busy at its estimate of {estimate}"),
        "socket" => "TCP took no more bytes for the peers",
        "offers" => "no peer offered the missing chunks",
        "peers" if is_upload => "no peer accepted or requested a chunk",
        "peers" => "offered chunks had not arrived",
        "core" => "the event loop was late",
        "disk" => "the commitment was not on disk",
        "memory" => "other witnesses occupied the memory cache",
        "cpu_quota" => "the cgroup's CPU quota",
        "run_queue" => "the run queue",
        "steal" => "steal time",
        "pause" => "the relay did not run",
        _ => "this release does not know that cause",
    }
    .to_owned()
}

/// Names the largest part of a long download, or of a producer's long first copy.
fn describe_transfer_wait(timeline: &Timeline) -> Option<String> {
    timeline.activity.filter(|it| it.duration_us >= NOTABLE_WAIT_US)?;
    let (flow, is_upload) = (find_main_flow(timeline)?, timeline.is_published_here());
    let (cause, wait_us) = find_longest_wait(&flow)?;
    let name = if is_upload { "first copy" } else { "download" };
    let explanation = explain_cause(cause, is_upload, &format_estimate(&flow));
    let advice = if cause == "offers" { "; see the producer's timeline" } else { "" };
    let wait = format_microseconds(wait_us);
    Some(format!("The {name} waited longest for {cause}, {wait}: {explanation}{advice}."))
}

fn describe_host_wait(body: &TimelineBody) -> Option<String> {
    let describe_wait = |(cause, wait_us)| {
        format!("{} to {}", format_microseconds(wait_us), explain_cause(cause, false, ""))
    };
    let waits: Vec<_> = list_host_waits(body).into_iter().map(describe_wait).collect();
    (!waits.is_empty()).then(|| format!("This relay lost {}.", waits.join(", and ")))
}

/// Names the wait before the announcement or the one for the read, if it took longer than the
/// steps between them and is long enough to matter.
fn describe_longer_wait(body: &TimelineBody) -> Option<String> {
    let timeline = &body.timeline;
    let header_at = timeline.header_at.filter(|_| !timeline.is_published_here())?;
    let readable_at = header_at.max(timeline.completed_at?).max(timeline.persisted_at?);
    let announcement_wait_us = timeline.announced_at.saturating_sub(header_at);
    let read_wait_us = body.read_completed_at.map_or(0, |time| time.saturating_sub(readable_at));
    let wait_us = announcement_wait_us.max(read_wait_us);
    let wait = format_microseconds(wait_us);
    if wait_us < readable_at.saturating_sub(timeline.announced_at).max(NOTABLE_WAIT_US) {
        None
    } else if wait_us == announcement_wait_us {
        Some(format!("The longest wait was for the announcement: {wait} after the header."))
    } else {
        Some(format!("The longest wait was for the validator's read: it completed {wait} later."))
    }
}

/// Names the step that delivery waited for longest, or those for which it still waits.
fn describe_last_step(timeline: &Timeline) -> String {
    // A producer's validator has no reason to read its own witness.
    if timeline.is_published_here() && timeline.persisted_at.is_some() {
        return match timeline.first_copy_sent_at {
            Some(time) => {
                let delay = format_microseconds(time.saturating_sub(timeline.announced_at));
                format!("Published. Sending the first copy took {delay}.")
            }
            None => "Published, but not every chunk has been sent.".to_owned(),
        };
    }
    let steps = [
        ("the commitment's fsync", timeline.persisted_at),
        ("the download", timeline.completed_at),
        ("the validator's header", timeline.header_at),
    ];
    let missing_steps: Vec<_> =
        steps.iter().filter(|(_, time)| time.is_none()).map(|(step, _)| *step).collect();
    match steps.iter().max_by_key(|(_, time)| *time) {
        Some((step, Some(time))) if missing_steps.is_empty() => {
            let delay = format_microseconds(time.saturating_sub(timeline.announced_at));
            format!("Readable {delay} after the announcement. The last step was {step}.")
        }
        _ => format!("Not readable: waiting for {}.", missing_steps.join(" and ")),
    }
}

/// Formats `time` relative to the announcement.
pub fn format_offset(timeline: &Timeline, time: Timestamp) -> String {
    format!("{:+.1} ms", time.wrapping_sub(timeline.announced_at) as i64 as f64 / 1000.0)
}

/// Formats the range of the rate estimate during a transfer.
pub fn format_estimate(flow: &Flow) -> String {
    match (flow.estimate_min_mbit, flow.estimate_max_mbit) {
        (min, max) if min == max => format!("{min} Mbit/s"),
        (min, max) => format!("{min} to {max} Mbit/s"),
    }
}

pub fn format_microseconds(duration_us: u64) -> String {
    format!("{:.1} ms", duration_us as f64 / 1000.0)
}
