//! What timelines say about a limited uplink, a stalled peer and a CPU quota.
//!
//! A busy machine adds `core` to any of these waits, so the tests compare only the other causes.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;
use witness_client::types::{Activity, Flow, TimelineBody};

use crate::diagnosis::run_command;
use crate::support::*;

/// Returns the timeline at height 1, when it has ended and a later sample of the host exists.
async fn wait_for_timeline(node: &TestNode) -> (TimelineBody, Activity) {
    let get_body = async || node.client.get_timelines(1).await.unwrap().pop();
    wait_until("the timeline has ended", async || {
        get_body().await.is_some_and(|body| {
            let sampled_us = body.host.map_or(0, |host| host.duration_us);
            body.timeline.get_end_time().is_some()
                && body.timeline.activity.is_some_and(|it| it.duration_us <= sampled_us)
        })
    })
    .await;
    let body = get_body().await.unwrap();
    let activity = body.timeline.activity.unwrap();
    let flow = if body.timeline.is_published_here() { activity.upload } else { activity.download };
    let total_us: u64 = flow.waits.list_causes().iter().map(|(_, wait_us)| wait_us).sum();
    let expected_us = body.timeline.get_end_time().unwrap() - body.timeline.announced_at;
    assert_eq!((total_us, activity.duration_us), (expected_us, expected_us), "{body:?}");
    (body, activity)
}

fn find_longest_wait(flow: &Flow) -> &'static str {
    let causes = flow.waits.list_causes().into_iter().filter(|(cause, _)| *cause != "core");
    causes.max_by_key(|(_, wait_us)| *wait_us).unwrap().0
}

#[tokio::test]
async fn slow_producer_names_its_pacer_and_receivers_name_missing_offers() {
    let mut network = Network::create_line(3);
    network[0].config.network.uplink_mbit = Some(20);
    network.start_all().await;
    let block = Block::generate(1, 4 << 20);
    network[0].post_header(&block).await;
    network[0].publish_witness(&block).await.unwrap();
    network[2].assert_delivers(&block).await;

    let (_, sent) = wait_for_timeline(&network[0]).await;
    assert_eq!((find_longest_wait(&sent.upload), sent.upload.estimate_max_mbit), ("pacer", 20));
    // 4 MiB take 1.68 s at that rate.
    assert!(sent.duration_us > 1_500_000 && sent.frame_count > 0, "{sent:?}");
    assert!(sent.upload.byte_count >= 4 << 20, "{sent:?}");
    let output = run_command(&network[0], "timeline 1").1;
    assert!(output.contains("The first copy waited longest for"), "{output}");
    assert!(output.contains("first copy sent") && !output.contains("Readable"), "{output}");
    for node in &network.nodes[1..] {
        let (_, received) = wait_for_timeline(node).await;
        assert_eq!(received.download.byte_count, 4 << 20);
        assert_eq!(find_longest_wait(&received.download), "offers", "{received:?}");
    }
}

async fn pause_process(node: &TestNode, during: impl Future<Output = ()>) {
    node.send_signal(Signal::STOP);
    during.await;
    tokio::time::sleep(Duration::from_millis(1200)).await;
    node.send_signal(Signal::CONT);
}

#[tokio::test]
async fn producer_names_the_socket_or_the_credit_of_a_stalled_peer() {
    let network = Network::start_line(2).await;
    // It exceeds the largest socket buffers.
    let block = Block::generate(1, 48 << 20);
    let publish = async { _ = network[0].publish_witness(&block).await.unwrap() };
    pause_process(&network[1], publish).await;
    let waits = wait_for_timeline(&network[0]).await.1.upload.waits;
    assert!(waits.socket_us > 0, "{waits:?}");
    assert!(waits.socket_us + waits.peers_us + waits.core_us > 600_000, "{waits:?}");
}

#[tokio::test]
async fn receiver_names_a_stalled_peer_that_has_offered_the_chunks() {
    let mut network = Network::create_line(3);
    network[1].config.network.uplink_mbit = Some(20);
    network.start_all().await;
    network[0].publish_witness(&Block::generate(1, 4 << 20)).await.unwrap();
    let count_bytes = async || {
        let timelines = network[2].client.get_timelines(1).await.unwrap();
        timelines.first().and_then(|it| Some(it.timeline.activity?.download.byte_count))
    };
    // Each chunk carries its sender's offers.
    wait_for_timeline(&network[1]).await;
    let previous_count = count_bytes().await.unwrap_or(0);
    wait_until("a later chunk arrives", async || count_bytes().await > Some(previous_count)).await;
    pause_process(&network[1], async {}).await;
    let (_, received) = wait_for_timeline(&network[2]).await;
    let waits = received.download.waits;
    assert!(waits.peers_us + waits.core_us > 1_000_000, "{waits:?}");
    assert!(waits.peers_us > waits.offers_us, "{waits:?}");
}

/// A new cgroup, which is removed on drop.
struct Cgroup {
    directory: tempfile::TempDir,
    /// The file with the quota for each 100 ms, in microseconds.
    quota_name: &'static str,
}

impl Cgroup {
    fn create() -> Option<Self> {
        let versions = [("/sys/fs/cgroup/cpu", "cpu.cfs_quota_us"), ("/sys/fs/cgroup", "cpu.max")];
        versions.into_iter().find_map(|(root, quota_name)| {
            Path::new(root).join("cgroup.procs").exists().then_some(())?;
            let cgroup = Self { directory: tempfile::tempdir_in(root).ok()?, quota_name };
            cgroup.set_quota(1_000_000).is_ok().then_some(cgroup)
        })
    }

    fn set_quota(&self, quota_us: u64) -> std::io::Result<()> {
        fs::write(self.directory.path().join(self.quota_name), quota_us.to_string())
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // A cgroup's files cannot be removed one by one, as `TempDir` would.
        let _ = fs::remove_dir(&self.directory);
    }
}

#[tokio::test]
async fn throttled_relay_names_its_cpu_quota() {
    let Some(cgroup) = Cgroup::create() else {
        return report_skip("a CPU quota needs a writable cgroup file system");
    };
    let mut network = Network::create_line(2);
    network[1].cgroup = Some(cgroup.directory.path().into());
    network.start_all().await;
    let block = Block::generate(1, 32 << 20);
    cgroup.set_quota(3000).unwrap();
    network[0].publish_witness(&block).await.unwrap();
    let (body, received) = wait_for_timeline(&network[1]).await;
    cgroup.set_quota(1_000_000).unwrap();

    let throttled_us = body.host.unwrap().throttled_us.unwrap();
    let quarter_us = received.duration_us / 4;
    assert!(throttled_us > quarter_us && received.download.waits.core_us > quarter_us, "{body:?}");
    let output = run_command(&network[1], "timeline 1").1;
    assert!(output.contains("to the cgroup's CPU quota"), "{output}");
}
