//! `timeline`: why a block was late at this relay.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use witness_client::types::{Activity, Flow, HostUsage, TimelineBody, Timestamp};
use witness_relay::delay_cause::{
    find_spread_times, format_estimate, format_microseconds, format_offset, list_delay_causes,
};

use super::connection::ConnectionArguments;
use super::output::{format_bytes, format_optional, format_table};
use super::peers::PeerNames;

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
    let client = connection.create_client()?;
    let timelines = client.get_timelines(height).await?;
    ensure!(!timelines.is_empty(), MissingTimeline(height));
    let names = PeerNames::fetch(&client).await?;
    connection.print_result(&timelines, |timelines| {
        timelines.iter().map(|it| format_timeline(it, &names)).collect::<Vec<_>>().join("\n\n")
    })
}

fn format_timeline(body: &TimelineBody, names: &PeerNames) -> String {
    let format_peer = |identity| format!("{:#}", names.get_label(identity));
    let timeline = &body.timeline;
    let origin = match timeline.announced_by {
        Some(peer) => format!("announced by peer {}", format_peer(peer)),
        None if timeline.is_published_here() => "published here".to_owned(),
        None => "accepted with a later schedule".to_owned(),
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
    sections.extend(timeline.activity.map(|it| format_activity(&it, timeline.is_published_here())));
    sections.extend(body.host.as_ref().map(format_host_usage));

    if !timeline.sources.is_empty() {
        let mut sources = timeline.sources.clone();
        sources.sort_by_key(|source| Reverse(source.byte_count));
        let rows = (sources.iter())
            .map(|source| [format_peer(source.peer), format_bytes(source.byte_count)]);
        sections.push(format_table(&["PEER", "RECEIVED"], rows));
    }
    if !timeline.stalls.is_empty() {
        let rows = timeline.stalls.iter().map(|stall| {
            let duration = format_microseconds(stall.duration_us);
            [format_peer(stall.peer), format_offset(timeline, stall.started_at), duration]
        });
        sections.push(format_table(&["STALLED PEER", "FROM", "DURATION"], rows));
    }
    sections.push(list_delay_causes(body).join("\n"));
    sections.join("\n\n")
}

fn format_steps(body: &TimelineBody) -> String {
    let timeline = &body.timeline;
    let mut steps = vec![
        ("announcement", Some(timeline.announced_at)),
        ("header", timeline.header_at),
        ("commitment fsync", timeline.persisted_at),
        ("first chunk", timeline.first_chunk_at),
        ("last chunk", timeline.completed_at),
        ("read requested", body.read_started_at),
        ("read completed", body.read_completed_at),
    ];
    if timeline.is_published_here() {
        steps.retain(|(step, _)| !step.ends_with("chunk"));
        steps.push(("first copy sent", timeline.first_copy_sent_at));
        let (two_thirds_at, last_at) = find_spread_times(timeline);
        steps.extend([("2/3 of recipients", two_thirds_at), ("all recipients", last_at)]);
    }
    steps.sort_by_key(|(_, time)| time.unwrap_or(Timestamp::MAX));
    let rows = steps.into_iter().map(|(step, time)| {
        [step.to_owned(), format_optional(time.map(|time| format_offset(timeline, time)))]
    });
    format_table(&["STEP", "TIME"], rows)
}

fn format_activity(activity: &Activity, is_producer: bool) -> String {
    let format_flow = |name: &str, flow: &Flow| {
        let mbit = flow.byte_count * 8 / activity.duration_us.max(1);
        let waits = flow.waits.list_causes().into_iter().filter(|(_, wait_us)| *wait_us > 0);
        let mut waits: Vec<_> = waits.collect();
        waits.sort_by_key(|(_, wait_us)| Reverse(*wait_us));
        let waits = waits.iter().map(|(cause, us)| format!("{cause} {}", format_microseconds(*us)));
        [
            name.to_owned(),
            format_bytes(flow.byte_count),
            format!("{mbit} Mbit/s"),
            format_estimate(flow),
            waits.collect::<Vec<_>>().join(", "),
        ]
    };
    let download = (!is_producer).then(|| format_flow("download", &activity.download));
    let rows = download.into_iter().chain([format_flow("upload", &activity.upload)]);
    format!(
        "{}\n{} frames received in {}",
        format_table(&["DIRECTION", "BYTES", "RATE", "ESTIMATE", "WAITED FOR"], rows),
        activity.frame_count,
        format_microseconds(activity.duration_us),
    )
}

fn format_host_usage(host: &HostUsage) -> String {
    let header = ["SAMPLED FOR", "RELAY CPU", "EVENT LOOP CPU", "RUN QUEUE", "STEAL", "THROTTLED"];
    let times_us = [
        Some(host.duration_us),
        Some(host.cpu_us),
        host.loop_cpu_us,
        host.run_queue_us,
        Some(host.steal_us),
        host.throttled_us,
    ];
    format_table(&header, [times_us.map(|it| format_optional(it.map(format_microseconds)))])
}

#[cfg(test)]
mod tests {
    use witness_client::types::{Pause, Timeline};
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
            first_copy_sent_at: None,
            recipients: Vec::new(),
            activity: None,
        };
        TimelineBody {
            timeline,
            read_started_at: None,
            read_completed_at: None,
            pauses: vec![],
            host: None,
        }
    }

    #[track_caller]
    fn assert_last_line(edit_timeline: impl FnOnce(&mut TimelineBody), expected: &str) {
        let mut body = create_timeline();
        edit_timeline(&mut body);
        assert_eq!(format_timeline(&body, &PeerNames::default()).lines().last(), Some(expected));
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
            |body| (body.timeline.announced_by, body.timeline.first_chunk_at) = (None, None),
            "Published, but not every chunk has been sent.",
        );
        assert_last_line(
            |body| {
                let host = HostUsage { duration_us: 1_000_000, ..Default::default() };
                body.host = Some(HostUsage { steal_us: 400_000, run_queue_us: Some(9000), ..host });
            },
            "This relay lost 400.0 ms to steal time.",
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
        assert_eq!(
            format_timeline(&body, &PeerNames::default()).split_once("\n\n").unwrap().1,
            expected
        );
    }
}
