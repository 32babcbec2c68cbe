//! A limit on disk space that `statvfs` does not report, with and without `fallocate`.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use futures_util::future::join_all;
use rustix::process::Signal;

use crate::disk_faults::{SmallVolume, install_seccomp_filter};
use crate::signer::{TestSigner, try_publish};
use crate::support::*;

/// Its file, with the Merkle paths, is just below 1 MiB.
const WITNESS_LEN: usize = 1_000_000;

/// Makes `system_call` fail as unsupported, in this thread and in its children.
fn disable_system_call(system_call: libc::c_long) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    install_seccomp_filter(&[
        (BPF_LD | BPF_W | BPF_ABS, std::mem::offset_of!(libc::seccomp_data, nr) as u32, 0),
        (BPF_JMP | BPF_JEQ, system_call as u32, 1),
        (BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EOPNOTSUPP as u32, 0),
        (BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ]);
}

/// Starts node 0 on a small volume whose size it cannot measure, and returns that volume.
async fn start_under_quota(network: &mut Network, has_fallocate: bool) -> Option<SmallVolume> {
    let volume = SmallVolume::mount_directory(network[0].get_data_directory())?;
    let node = &mut network[0];
    let spawn_relay = || {
        disable_system_call(libc::SYS_statfs);
        disable_system_call(libc::SYS_fstatfs);
        if !has_fallocate {
            disable_system_call(libc::SYS_fallocate);
        }
        node.spawn_process();
    };
    std::thread::scope(|scope| scope.spawn(spawn_relay).join().unwrap());
    let put_schedule = async || node.client.put_schedule(&build_schedule()).await.is_ok();
    wait_until("the API answers", put_schedule).await;
    node.wait_until_ready().await;
    Some(volume)
}

async fn has_space_warning(node: &TestNode) -> bool {
    let warnings = node.client.get_status().await.unwrap().warnings;
    warnings.iter().any(|warning| warning.contains("publishing is refused at the limit"))
}

fn count_bodies(node: &TestNode) -> usize {
    list_files(&node.get_data_directory().join("bodies")).len()
}

/// Publishes from height 1 without finality until one is refused. Returns the accepted blocks, each
/// with whether a warning followed it.
async fn publish_until_refusal(node: &TestNode) -> Vec<(Block, bool)> {
    let mut blocks = Vec::new();
    for block in (1..).map(|height| Block::generate(height, WITNESS_LEN)) {
        match try_publish(node, &block).await {
            (200, ..) => blocks.push((block, has_space_warning(node).await)),
            (507, _, Some(false)) => break,
            response => panic!("height {}: {response:?}", block.height),
        }
    }
    blocks
}

#[tokio::test]
async fn warns_at_half_of_a_quota_and_refuses_unsigned_at_its_end_until_finality() {
    for has_fallocate in [true, false] {
        let mut network = Network::create(1);
        let Some(_volume) = start_under_quota(&mut network, has_fallocate).await else { return };
        let node = &mut network[0];
        let blocks = publish_until_refusal(node).await;
        assert!(blocks.len() >= 29, "{} witnesses fit", blocks.len());
        for (block, has_warning) in &blocks {
            let height = block.height;
            assert!(
                *has_warning == (height > 15) || (15..=16).contains(&height),
                "height {height}"
            );
        }
        let height = blocks.len() as u64;
        node.post_header(&blocks.last().unwrap().0).await;
        assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
        assert_eq!(count_bodies(node), blocks.len());

        node.client.put_finalized(height - 1).await.unwrap();
        node.client.check_readiness().await.unwrap();
        let next_block = Block::generate(height + 1, WITNESS_LEN).with_other_witness();
        node.publish_witness(&next_block).await.unwrap();
        assert!(!has_space_warning(node).await);
        node.kill().await;
        node.start_ready().await;
        for block in [&blocks.last().unwrap().0, &next_block] {
            node.assert_delivers(block).await;
        }
    }
}

#[tokio::test]
async fn first_publish_after_finality_evicts_for_an_inode() {
    let mut network = Network::create(1);
    let Some(volume) = start_under_quota(&mut network, true).await else { return };
    let node = &network[0];
    // The reserve for the warning then has more bytes than several evictions would free.
    for height in 1..=10 {
        node.publish_witness(&Block::generate(height, WITNESS_LEN)).await.unwrap();
    }
    volume.limit_free_inodes(0);
    node.client.put_finalized(1).await.unwrap();
    node.publish_witness(&Block::generate(11, 100)).await.unwrap();
}

#[tokio::test]
async fn notices_a_raised_quota_without_another_publish() {
    let mut network = Network::create(1);
    let Some(volume) = start_under_quota(&mut network, true).await else { return };
    let node = &network[0];
    fs::write(volume.0.join("other"), vec![1; 26 << 20]).unwrap();
    let blocks = publish_until_refusal(node).await;
    node.post_header(&blocks.last().unwrap().0).await;
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    fs::remove_file(volume.0.join("other")).unwrap();
    wait_until("/readyz succeeds", async || node.client.check_readiness().await.is_ok()).await;
    wait_until("the warning has ended", async || !has_space_warning(node).await).await;
    node.publish_witness(&Block::generate(blocks.len() as u64 + 1, WITNESS_LEN)).await.unwrap();
}

#[tokio::test]
async fn evicts_for_a_quota_and_fills_it_again_after_another_file_has_taken_it() {
    for has_fallocate in [true, false] {
        let mut network = Network::create(1);
        let Some(volume) = start_under_quota(&mut network, has_fallocate).await else { return };
        let node = &network[0];
        for height in 1..=80 {
            match height {
                36..=42 => volume.fill_space(),
                43 => fs::remove_file(volume.0.join("other")).unwrap(),
                _ => {}
            }
            node.publish_witness(&Block::generate(height, WITNESS_LEN)).await.unwrap();
            node.client.put_finalized(height).await.unwrap();
            assert!(height != 42 || count_bodies(node) < 20);
        }
        assert!(count_bodies(node) >= 25, "{} witnesses are stored", count_bodies(node));
    }
}

#[tokio::test]
async fn stores_each_concurrent_publish_that_it_signs() {
    let mut network = Network::create(1);
    let Some(_volume) = start_under_quota(&mut network, true).await else { return };
    let node = &network[0];
    let blocks = Vec::from_iter((1..=8).map(|height| Block::generate(height, 12 << 20)));
    let results = join_all(blocks.iter().map(|block| try_publish(node, block))).await;
    let stored_count = results.iter().filter(|it| it.0 == 200).count();
    let unsigned_count = results.iter().filter(|it| (it.0, it.2) == (507, Some(false))).count();
    assert_eq!((stored_count + unsigned_count, count_bodies(node)), (8, stored_count));
    assert!(stored_count > 0);
}

#[tokio::test]
async fn stores_a_witness_although_another_file_takes_all_space_during_its_signature() {
    publish_beside_a_full_disk(0).await;
}

#[tokio::test]
async fn stores_a_witness_although_another_program_takes_all_space_that_is_released() {
    publish_beside_a_full_disk(2).await;
}

/// Fills the disk during the signature, and from `filler_count` threads until the publish has returned.
async fn publish_beside_a_full_disk(filler_count: usize) {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    let Some(volume) = start_under_quota(&mut network, true).await else { return };
    let node = &mut network[0];
    let block = Block::generate(1, 8 << 20);
    signer.send_signal(Signal::STOP);
    let is_running = Arc::new(());
    let (response, fillers) = tokio::join!(try_publish(node, &block), async {
        let list_open_files = || list_files(format!("/proc/{}/fd", node.get_pid()).as_ref());
        let is_reserve = |it: fs::Metadata| it.nlink() == 0 && it.len() > 8 << 20;
        wait_until("the space is reserved", async || {
            list_open_files().iter().any(|path| fs::metadata(path).is_ok_and(is_reserve))
        })
        .await;
        volume.fill_space();
        let spawn_filler = |_| {
            let mut file = fs::File::options().append(true).open(volume.0.join("other")).unwrap();
            let is_running = Arc::downgrade(&is_running);
            std::thread::spawn(move || {
                while is_running.strong_count() > 0 {
                    _ = file.write(&[1; 1 << 16]);
                }
            })
        };
        let fillers = Vec::from_iter((0..filler_count).map(spawn_filler));
        signer.send_signal(Signal::CONT);
        fillers
    });
    drop(is_running);
    fillers.into_iter().for_each(|filler| filler.join().unwrap());
    assert_eq!((response.0, count_bodies(node)), (200, 1));
    node.kill().await;
    fs::remove_file(volume.0.join("other")).unwrap();
    node.start_ready().await;
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn evicts_for_the_signing_record_and_signs_in_the_same_publish() {
    let mut network = Network::create(1);
    let directory = network[0].get_data_directory().join("records");
    network[0].config.signing_record_directory = Some(directory.clone());
    let Some(volume) = start_under_quota(&mut network, true).await else { return };
    let node = &network[0];
    for height in 1..=10 {
        node.publish_witness(&Block::generate(height, WITNESS_LEN)).await.unwrap();
        node.client.put_finalized(height).await.unwrap();
    }
    // The rewrite of the record and its lock file needs two inodes, and the reservation only one.
    let paths = list_files(&directory);
    let _open_files = Vec::from_iter(paths.iter().map(|path| fs::File::open(path).unwrap()));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    volume.limit_free_inodes(1);
    node.publish_witness(&Block::generate(11, WITNESS_LEN)).await.unwrap();
    assert!(count_bodies(node) < 11);
}
