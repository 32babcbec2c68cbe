//! `timeline`: why a block was late at this relay.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use witness_client::types::{Timeline, TimelineBody, Timestamp};

use super::connection::ConnectionArguments;
use super::output::{format_bytes, format_microseconds, format_optional, format_table};

/// A wait of this length is explained even if the block was on time: a third of the deadline.
const NOTABLE_WAIT_US: u64 = 500_000;

#[derive(clap::Args)]
pub struct TimelineArguments {
    /// The block's height. After a failover there are two blocks, and both are shown
    height: u64,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Debug, thiserror::Error)]
#[error("the relay has no recent announcement at height {0}")]
pub struct MissingTimeline(u64);

pub async fn show_timelines(
    TimelineArguments { height, connection }: TimelineArguments,
) -> Result<()> {
    let timelines = connection.create_client()?.get_timelines(height).await?;
    ensure!(!timelines.is_empty(), MissingTimeline(height));
    connection.print_result(&timelines, |timelines| {
        timelines.iter().map(format_timeline).collect::<Vec<_>>().join("\n\n")
    })
}

fn format_timeline(body: &TimelineBody) -> String {
    let timeline = &body.timeline;
    let origin = match timeline.announced_by {
        Some(peer) => format!("announced by peer {peer:.16}"),
        None => "published here".to_owned(),
    };
    let announced_at = UNIX_EPOCH + Duration::from_micros(timeline.announced_at);
    let mut sections = vec![format!(
        "Block {}/{}\n{} from producer {:.16}, {origin} at {}",
        timeline.height,
        timeline.block_hash,
        format_bytes(timeline.witness_len),
        timeline.producer,
        humantime::format_rfc3339_millis(announced_at),
    )];

    sections.push(format_steps(body));

    if !timeline.sources.is_empty() {
        let mut sources = timeline.sources.clone();
        sources.sort_by_key(|source| Reverse(source.byte_count));
        let rows = (sources.iter())
            .map(|source| [format!("{:.16}", source.peer), format_bytes(source.byte_count)]);
        sections.push(format_table(&["PEER", "RECEIVED"], rows));
    }
    if !timeline.stalls.is_empty() {
        let rows = timeline.stalls.iter().map(|stall| {
            let duration = format_microseconds(stall.duration_us);
            [format!("{:.16}", stall.peer), format_offset(timeline, stall.started_at), duration]
        });
        sections.push(format_table(&["STALLED PEER", "FROM", "DURATION"], rows));
    }
    sections.push(format_summary(body));
    sections.join("\n\n")
}

/// Formats `time` relative to the announcement.
fn format_offset(timeline: &Timeline, time: Timestamp) -> String {
    format!("{:+.1} ms", time.wrapping_sub(timeline.announced_at) as i64 as f64 / 1000.0)
}

fn format_steps(body: &TimelineBody) -> String {
    let timeline = &body.timeline;
    let mut steps = [
        ("announcement", Some(timeline.announced_at)),
        ("header", timeline.header_at),
        ("commitment fsync", timeline.persisted_at),
        ("first chunk", timeline.first_chunk_at),
        ("last chunk", timeline.completed_at),
        ("read requested", body.read_started_at),
        ("read completed", body.read_completed_at),
    ];
    steps.sort_by_key(|(_, time)| time.unwrap_or(Timestamp::MAX));
    let rows = steps.map(|(step, time)| {
        [step.to_owned(), format_optional(time.map(|time| format_offset(timeline, time)))]
    });
    format_table(&["STEP", "TIME"], rows)
}

fn format_summary(body: &TimelineBody) -> String {
    let timeline = &body.timeline;
    let mut summary = vec![describe_last_step(timeline)];
    summary.extend(describe_longer_wait(body));
    summary.extend(body.pauses.iter().map(|pause| {
        let duration = format_microseconds(pause.duration_us);
        let start = format_offset(timeline, pause.started_at);
        format!("This relay did not run for {duration}, from {start}.")
    }));
    summary.join("\n")
}

/// Names the wait before the announcement or the one for the read, if it took longer than the
/// steps between them and is long enough to matter.
fn describe_longer_wait(body: &TimelineBody) -> Option<String> {
    let timeline = &body.timeline;
    let header_at = timeline.header_at?;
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
        // A producer's validator has no reason to read its own witness.
        _ if timeline.announced_by.is_none() && timeline.persisted_at.is_some() => {
            "Published. The receivers' timelines show the transfer.".to_owned()
        }
        _ => format!("Not readable: waiting for {}.", missing_steps.join(" and ")),
    }
}

#[cfg(test)]
mod tests {
    use witness_client::types::Pause;
    use witness_commitment::{Hash, PublicKey};
    use witness_protocol::{ChunkSource, Stall};

    use super::*;

    fn create_timeline() -> TimelineBody {
        let (slow_peer, fast_peer) = (PublicKey([0xaa; 32]), PublicKey([0xbb; 32]));
        let timeline = Timeline {
            height: 7,
            block_hash: Hash([0; 32]),
            producer: PublicKey([0xcc; 32]),
            witness_len: 3 << 20,
            announced_at: 1_000_000,
            announced_by: Some(slow_peer),
            header_at: Some(950_000),
            persisted_at: Some(1_002_000),
            first_chunk_at: Some(1_010_000),
            completed_at: Some(1_400_000),
            sources: vec![
                ChunkSource { peer: slow_peer, byte_count: 1 << 20 },
                ChunkSource { peer: fast_peer, byte_count: 2 << 20 },
            ],
            stalls: vec![Stall { peer: slow_peer, started_at: 1_100_000, duration_us: 150_000 }],
        };
        TimelineBody { timeline, read_started_at: None, read_completed_at: None, pauses: vec![] }
    }

    #[track_caller]
    fn assert_last_line(edit_timeline: impl FnOnce(&mut TimelineBody), expected: &str) {
        let mut body = create_timeline();
        edit_timeline(&mut body);
        assert_eq!(format_timeline(&body).lines().last(), Some(expected));
    }

    #[test]
    fn names_the_cause_outside_the_download() {
        assert_last_line(
            |body| body.timeline.header_at = Some(100_000),
            "The longest wait was for the announcement: 900.0 ms after the header.",
        );
        assert_last_line(
            |body| body.read_completed_at = Some(3_400_000),
            "The longest wait was for the validator's read: it completed 2000.0 ms later.",
        );
        assert_last_line(
            |body| body.pauses.push(Pause { started_at: 0, duration_us: 1_000_000 }),
            "This relay did not run for 1000.0 ms, from -1000.0 ms.",
        );
        assert_last_line(
            |body| (body.timeline.announced_by, body.timeline.header_at) = (None, None),
            "Published. The receivers' timelines show the transfer.",
        );
    }

    #[test]
    fn shows_early_header_stalled_peer_and_last_step() {
        let body = create_timeline();
        let expected = "\
STEP              TIME
header            -50.0 ms
announcement      +0.0 ms
commitment fsync  +2.0 ms
first chunk       +10.0 ms
last chunk        +400.0 ms
read requested    -
read completed    -

PEER              RECEIVED
bbbbbbbbbbbbbbbb  2.00 MiB
aaaaaaaaaaaaaaaa  1.00 MiB

STALLED PEER      FROM       DURATION
aaaaaaaaaaaaaaaa  +100.0 ms  150.0 ms

Readable 400.0 ms after the announcement. The last step was the download.";
        assert_eq!(format_timeline(&body).split_once("\n\n").unwrap().1, expected);
    }
}
