//! Stalled, failed and unreadable disks, and the limits on stored bytes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::Command;

use futures_util::future::join_all;
use rustix::fs::{CWD, Mode, mkfifoat, statvfs};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use witness_client::types::VersionedTurn;

use crate::durability::check_config;
use crate::signer::{TestSigner, try_publish};
use crate::support::*;

#[tokio::test]
async fn writes_every_witness_that_is_in_memory_after_a_stall() {
    let network = Network::start_line(2).await;
    let first = Block::generate(1, 100);
    let id = first.sign(&get_producer_key()).0.commitment.compute_id();
    // The first write blocks until this FIFO has a reader, and then fails.
    let fifo_path = network[1].get_data_directory().join(format!("bodies/{id}-100-0.partial"));
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let blocks = Vec::from_iter(
        [first].into_iter().chain((2..=4).map(|height| Block::generate(height, 43 << 20))),
    );
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    let _reader = File::options().read(true).write(true).open(fifo_path).unwrap();
    for block in blocks.iter().rev() {
        network[1].wait_for_body_file(block).await;
    }
}

#[tokio::test]
async fn stores_every_witness_of_a_backlog_although_commits_never_pause() {
    let mut network = Network::create_line(2);
    network[1].config.storage.memory_cache_mib = 8;
    network.start_all().await;
    // Each publish waits for the same disk, so the receiver gets no more than that disk can write.
    let blocks = Vec::from_iter((1..=48).map(|height| Block::generate(height, 4 << 20)));
    let deliver_blocks = async {
        for block in &blocks {
            network[0].publish_witness(block).await.unwrap();
            network[1].assert_delivers(block).await;
        }
    };
    let commit_schedules = async {
        for version in 2.. {
            let update = witness_client::types::ScheduleUpdate { version, ..build_schedule() };
            network[1].client.put_schedule(&update).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! { () = deliver_blocks => {}, () = commit_schedules => {} }
    let metrics = network[1].client.get_metrics().await.unwrap();
    assert!(metrics.contains("\nwitness_relay_storage_errors_total 0\n"), "a write was dropped");
    for block in &blocks {
        network[1].wait_for_body_file(block).await;
    }
}

#[tokio::test]
async fn signs_nothing_while_the_data_directory_rejects_writes() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    let (node, block) = (&network[0], Block::generate(1, 100));

    // A directory in the place of the new file fails only the writes of the commitment store.
    let partial_path = node.get_data_directory().join("state.redb.partial");
    fs::create_dir(&partial_path).unwrap();
    fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
    assert_eq!(node.client.put_finalized(0).await.unwrap_err().status(), Some(507));
    assert_eq!(try_publish(node, &block).await.0, 507);
    fs::remove_dir(partial_path).unwrap();
    node.client.put_finalized(0).await.unwrap();

    // No earlier write has revealed this failure.
    node.set_disk_full(true);
    assert_eq!(try_publish(node, &block).await.0, 507);
    node.set_disk_full(false);
    node.publish_witness(&block.with_other_witness()).await.unwrap();
}

#[tokio::test]
async fn concurrent_publishes_stay_within_the_unfinalized_limit() {
    let mut network = Network::create(1);
    network[0].config.storage.unfinalized_limit_mib = 1;
    network.start_all().await;
    let blocks = Vec::from_iter((1..=8).map(|height| Block::generate(height, 600 << 10)));
    let results = join_all(blocks.iter().map(|block| try_publish(&network[0], block))).await;
    let mut results =
        Vec::from_iter(results.into_iter().map(|(status, _, signed)| (status, signed)));
    results.sort();
    assert_eq!((results[0], &results[1..]), ((200, None), &[(507, Some(false)); 7][..]));
}

#[tokio::test]
async fn applies_a_lowered_disk_cache_limit_at_the_start() {
    let mut network = Network::start_line(2).await;
    for block in (1..=3).map(|height| Block::generate(height, 600 << 10)) {
        network[0].publish_witness(&block).await.unwrap();
        network[1].assert_delivers(&block).await;
        network[1].wait_for_body_file(&block).await;
    }
    for (index, limit_mib, expected_count) in [(1, 1, 1), (1, 0, 0), (0, 1, 3), (0, 0, 3)] {
        let node = &mut network[index];
        node.stop().await;
        node.config.storage.disk_cache_mib = Some(limit_mib);
        if index == 0 {
            // Its removal shows that the eviction has run beside the own files.
            let name = format!("bodies/9-{}-1-0.cached", "00".repeat(24));
            std::fs::write(node.get_data_directory().join(name), [0; 4096]).unwrap();
        }
        // Only then does the relay know that no roster makes it an archive.
        node.start_ready().await;
        let count_files =
            |node: &TestNode| list_files(&node.get_data_directory().join("bodies")).len();
        wait_until("the excess is removed", async || count_files(node) <= expected_count).await;
        node.stop().await;
        let file_count = count_files(node);
        node.start_ready().await;
        assert_eq!(file_count, expected_count, "node {index}, disk_cache_mib {limit_mib}");
    }
}

#[tokio::test]
async fn restores_a_removed_data_directory_before_it_confirms_a_repeated_call() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.storage.unfinalized_limit_mib = 1;
    node.start_ready().await;
    node.publish_witness(&Block::generate(1, 600 << 10)).await.unwrap();
    // After a restart the witness is not in memory, so the removal destroys the only copy.
    node.stop().await;
    node.start_ready().await;
    let mut expected_paths = list_files(&node.get_data_directory());
    expected_paths.retain(|path| path.is_file());
    remove_directory_atomically(&node.get_data_directory());
    node.client.put_schedule(&build_schedule()).await.unwrap();
    expected_paths.iter().for_each(|path| assert!(path.exists(), "{} is missing", path.display()));
    node.publish_witness(&Block::generate(2, 600 << 10)).await.unwrap();
}

/// Makes each `pread` of `read_len` bytes fail with EIO, in this thread and in its children.
fn inject_read_errors(read_len: u32) {
    use std::mem::offset_of;

    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data};
    install_seccomp_filter(&[
        (BPF_LD | BPF_W | BPF_ABS, offset_of!(seccomp_data, nr) as u32, 0),
        (BPF_JMP | BPF_JEQ, libc::SYS_pread64 as u32, 3),
        // The low half of the third argument.
        (BPF_LD | BPF_W | BPF_ABS, offset_of!(seccomp_data, args) as u32 + 16, 0),
        (BPF_JMP | BPF_JEQ, read_len, 1),
        (BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EIO as u32, 0),
        (BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ]);
}

/// Each instruction is its code, its operand, and how many instructions a false comparison skips.
pub fn install_seccomp_filter(instructions: &[(u32, u32, u8)]) {
    let encode = |&(code, k, jf)| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = Vec::from_iter(instructions.iter().map(encode));
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
    // SAFETY: `program` and `filter` outlive the call, which copies them.
    assert_eq!(unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program) }, 0);
}

#[tokio::test]
async fn rebuilds_a_commitment_store_that_has_an_unreadable_block() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, 100));
    node.publish_witness(&block).await.unwrap();
    node.kill().await;
    let file_len = node.get_data_directory().join("state.redb").metadata().unwrap().len();
    // A signing record is read in blocks of the same length.
    node.config.producer_key_files.clear();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            inject_read_errors(file_len.min(256 << 10) as u32);
            node.spawn_process();
        });
    });
    node.wait_for_log("its content is unreadable").await;
    let put_schedule = async || node.client.put_schedule(&build_schedule()).await.is_ok();
    wait_until("the API answers", put_schedule).await;
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn stops_at_a_signal_while_its_start_waits_for_the_disk() {
    let mut network = Network::create(1);
    let directory = network[0].get_data_directory();
    fs::create_dir(&directory).unwrap();
    // Opening a FIFO without a writer blocks.
    mkfifoat(CWD, directory.join("state.redb"), Mode::RWXU).unwrap();
    network[0].spawn_process();
    wait_until("the store is locked", async || directory.join("state.redb.lock").exists()).await;
    network[0].stop().await;
}

#[tokio::test]
async fn reports_a_publish_whose_write_hangs() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 100));
    let id = block.sign(&get_producer_key()).0.commitment.compute_id();
    // The write blocks until this FIFO has a reader, and then fails.
    let fifo_path = node.get_data_directory().join(format!("bodies/{id}-100-0.published.partial"));
    mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
    let has_warning = async || {
        let warnings = node.client.get_status().await.unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("does not finish"))
    };
    let ((status, ..), _reader) = tokio::join!(try_publish(node, &block), async {
        wait_until("the status has the warning", &has_warning).await;
        assert_eq!(node.client.check_readiness().await.unwrap_err().status(), Some(503));
        assert!(!node.client.get_status().await.unwrap().ready);
        File::options().read(true).write(true).open(&fifo_path).unwrap()
    });
    assert_eq!(status, 507);
    wait_until("the warning has ended", async || !has_warning().await).await;
}

#[tokio::test]
async fn stall_warning_ends_although_the_client_of_the_write_has_gone() {
    let mut network = Network::start_line(2).await;
    let block = Block::generate(1, 100);
    network[0].publish_witness(&block).await.unwrap();
    network[1].assert_delivers(&block).await;
    let path = network[1].wait_for_body_file(&block).await;
    let node = &mut network[1];
    // An import reads the stored copy first, which blocks until this FIFO has a writer.
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let has_warning = async || {
        let warnings = node.client.get_status().await.unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("does not finish"))
    };
    let request_line = format!("PUT /v1/history/{}/{}", block.height, block.hash);
    let mut stream = node.send_head(&request_line, "Content-Length: 100\r\n").await;
    tokio::io::AsyncWriteExt::write_all(&mut stream, &block.witness).await.unwrap();
    wait_until("the status has the warning", &has_warning).await;
    drop(stream);
    // The relay cancels the handler 30 s after the client's FIN.
    tokio::time::sleep(std::time::Duration::from_secs(32)).await;
    assert!(has_warning().await, "the write still hangs");
    let _writer = File::options().read(true).write(true).open(&path).unwrap();
    wait_until("the warning has ended", async || !has_warning().await).await;
}

/// A tmpfs of 32 MiB that only this thread and its child processes see.
pub struct SmallVolume(pub PathBuf);

impl SmallVolume {
    const SIZE_BYTES: u64 = 32 << 20;

    /// Returns `None` if this process may not mount, or if the kernel ignores the size.
    pub fn mount_directory(path: PathBuf) -> Option<Self> {
        fs::create_dir(&path).unwrap();
        // SAFETY: the table of file descriptors stays shared.
        let is_mounted = unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.is_ok()
            && (Command::new("sh").arg("-c"))
                .arg("mount --make-rprivate / && mount -t tmpfs -o size=$1 tmpfs \"$0\"")
                .arg(&path)
                .arg(Self::SIZE_BYTES.to_string())
                .status()
                .is_ok_and(|status| status.success());
        let volume = is_mounted.then(|| Self(path)).filter(|volume| {
            statvfs(&volume.0).is_ok_and(|it| it.f_blocks * it.f_frsize == Self::SIZE_BYTES)
        });
        if volume.is_none() {
            report_skip("mounting a tmpfs of a fixed size needs root with CAP_SYS_ADMIN");
        }
        volume
    }

    pub fn limit_free_inodes(&self, free_count: u64) {
        let stats = statvfs(&self.0).unwrap();
        let options = format!("remount,nr_inodes={}", stats.f_files - stats.f_ffree + free_count);
        let status = Command::new("mount").args(["-o", &options]).arg(&self.0).status().unwrap();
        assert!(status.success());
    }

    pub fn fill_space(&self) {
        let mut file =
            File::options().create(true).append(true).open(self.0.join("other")).unwrap();
        let error = io::copy(&mut io::repeat(1).take(Self::SIZE_BYTES + 1), &mut file).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}

impl Drop for SmallVolume {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Starts a relay on a small volume with 16 final witnesses, and returns a later one that is not final.
async fn start_on_small_volume() -> Option<(SmallVolume, Network, Block)> {
    let mut network = Network::create(1);
    let volume = SmallVolume::mount_directory(network[0].get_data_directory())?;
    network.start_all().await;
    for height in 1..=17 {
        network[0].publish_witness(&Block::generate(height, 1 << 20)).await.unwrap();
    }
    network[0].client.put_finalized(16).await.unwrap();
    // A relay has no reserve before its first publish, so only an eviction can free space.
    network[0].stop().await;
    network[0].start_ready().await;
    Some((volume, network, Block::generate(17, 1 << 20)))
}

#[tokio::test]
async fn evicts_final_witnesses_for_a_start_or_a_rollback_on_a_full_disk() {
    let Some((volume, mut network, block)) = start_on_small_volume().await else { return };
    let node = &mut network[0];
    node.stop().await;
    volume.fill_space();
    check_config(node).unwrap();
    node.start_ready().await;
    node.assert_delivers(&block).await;
    volume.fill_space();
    let view = build_view(1, Some(15));
    wait_until("the view is stored", async || node.client.put_chain(&view).await.is_ok()).await;
    node.wait_for_body_file(&block).await;
}

#[tokio::test]
async fn evicts_final_witnesses_for_a_commit_on_a_full_disk() {
    let Some((volume, network, block)) = start_on_small_volume().await else { return };
    let node = &network[0];
    volume.fill_space();
    // The relay keeps the removed file open, so the next commit needs space for a new one.
    fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
    node.client.put_finalized(16).await.unwrap();
    node.wait_for_body_file(&block).await;
}

#[tokio::test]
async fn evicts_final_witnesses_for_a_damaged_or_lost_store_on_a_full_disk() {
    for is_lost in [false, true] {
        let Some((volume, mut network, block)) = start_on_small_volume().await else { return };
        let node = &mut network[0];
        node.stop().await;
        let path = node.get_data_directory().join("state.redb");
        if is_lost { fs::remove_file(path) } else { fs::write(path, "damaged") }.unwrap();
        volume.fill_space();
        node.start_ready().await;
        node.assert_delivers(&block).await;
    }
}

#[tokio::test]
async fn evicts_no_witness_above_a_rollback_for_a_lost_store() {
    let Some((volume, mut network, _)) = start_on_small_volume().await else { return };
    let node = &mut network[0];
    node.roll_back(0).await;
    node.stop().await;
    fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
    volume.fill_space();
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    assert!(node.read_log().contains("No space left on device"));
    assert_eq!(list_files(&node.get_data_directory().join("bodies")).len(), 17);
}

/// The rollback pins every body, and its view is larger than the free pages of the store.
#[tokio::test]
async fn full_disk_evicts_a_formerly_final_witness_for_the_view_of_a_rollback() {
    let Some((volume, mut network, never_final)) = start_on_small_volume().await else { return };
    let node = &mut network[0];
    volume.fill_space();
    let mut view = build_view(1, Some(0));
    let turn = view.turns[0];
    let add_version = |version| VersionedTurn { first_height: version, version, ..turn };
    view.turns.extend((2..5000).map(add_version));
    wait_until("the view is stored", async || node.client.put_chain(&view).await.is_ok()).await;
    node.wait_for_body_file(&never_final).await;
}

#[tokio::test]
async fn full_disk_displaces_only_formerly_final_witnesses_and_only_for_another_branch() {
    let Some((volume, mut network, never_final)) = start_on_small_volume().await else { return };
    let node = &mut network[0];
    node.roll_back(0).await;
    node.kill().await;
    node.start_ready().await;
    // The commitment store keeps room to grow.
    let reserve_path = node.get_data_directory().join("reserve");
    fs::write(&reserve_path, vec![1; 512 << 10]).unwrap();
    volume.fill_space();
    fs::remove_file(reserve_path).unwrap();
    assert_eq!(try_publish(node, &Block::generate(18, 1 << 20)).await.0, 507);
    assert_eq!(list_files(&node.get_data_directory().join("bodies")).len(), 17);
    let sibling = Block { hash: witness_commitment::Hash([7; 32]), ..Block::generate(1, 1 << 20) };
    node.publish_witness(&sibling).await.unwrap();
    for block in [&sibling, &never_final] {
        node.wait_for_body_file(block).await;
        node.assert_delivers(block).await;
    }
}

#[tokio::test]
async fn signs_no_more_concurrent_publishes_than_it_has_inodes_for() {
    let mut network = Network::create(1);
    let Some(volume) = SmallVolume::mount_directory(network[0].get_data_directory()) else {
        return;
    };
    network.start_all().await;
    let node = &network[0];
    node.publish_witness(&Block::generate(1, 100)).await.unwrap();
    volume.limit_free_inodes(3);
    let blocks = Vec::from_iter((2..=17).map(|height| Block::generate(height, 100)));
    let results = join_all(blocks.iter().map(|block| try_publish(node, block))).await;
    let stored_count = results.iter().filter(|it| it.0 == 200).count();
    let unsigned_count = results.iter().filter(|it| (it.0, it.2) == (507, Some(false))).count();
    assert!(stored_count > 0 && stored_count + unsigned_count == blocks.len(), "{results:?}");
}

#[tokio::test]
async fn evicts_for_inodes_as_for_bytes() {
    let Some((volume, network, _)) = start_on_small_volume().await else { return };
    let node = &network[0];
    volume.limit_free_inodes(0);
    let blocks = Vec::from_iter((18..=40).map(|height| Block::generate(height, 100)));
    let mut results = Vec::new();
    for block in &blocks {
        let (status, _, signed) = try_publish(node, block).await;
        results.push((status, signed));
    }
    // The 16 final witnesses give their inodes to the reserve and 15 new ones, or `last-final` has one.
    let stored_count = results.iter().take_while(|it| it.0 == 200).count();
    assert!(stored_count >= 14, "{results:?}");
    assert!(results[stored_count..].iter().all(|it| *it == (507, Some(false))), "{results:?}");
    for block in &blocks[..stored_count] {
        node.wait_for_body_file(block).await;
    }
}

#[tokio::test]
async fn refusal_reports_no_block_as_unsigned_that_an_earlier_publish_can_still_sign() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 100));
    let request_line = format!("PUT {}", block.get_witness_path());
    let headers = "Content-Length: 100\r\nExpect: 100-continue\r\n";
    let stream = node.send_head(&request_line, headers).await;
    // The interim response shows that the relay has begun this publish.
    stream.readable().await.unwrap();
    let refusal = node.send_request(&request_line, b"").await;
    assert_eq!((refusal.status, refusal.json["signed"].as_bool()), (400, Some(true)));
    drop(stream);
    wait_until("no publish can sign", async || {
        node.send_request(&request_line, b"").await.json["signed"] == false
    })
    .await;
}
