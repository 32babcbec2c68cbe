//! Random faults at two archives and a relay with a retention, against a model of the chain.
//!
//! After each step, no intact file that a node must keep is gone, and an archive that shows 0 missing has
//! the file of every final block. At the end each archive alone serves all of them.
//!
//! A seed fixes the steps, not the timing of the processes. `ARCHIVE_SEEDS=3,4` selects others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::time::Duration;

use futures_util::stream;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_client::Client;
use witness_client::types::{ChainView, Header, PostedHeader, VersionedTurn};
use witness_commitment::{Hash, SecretKey, VerifiedAnnouncement};
use witness_relay::keys::write_key_file;

use crate::disk_faults::SmallVolume;
use crate::support::*;

const STEP_COUNT: usize = 150;
const RETENTION_BLOCKS: u64 = 20;
const LAST_HEIGHT: u64 = 10_000;
/// For the calls that a fault may keep from succeeding.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

const PRODUCER: usize = 0;
const RETAINER: usize = 1;
/// The validator of the first resends every header, and that of the second only the unfinalized ones.
const ARCHIVES: [usize; 2] = [2, 3];

#[derive(Clone)]
struct SignedBlock {
    block: Block,
    announcement: VerifiedAnnouncement,
}

impl SignedBlock {
    fn get_header(&self) -> Header {
        Header { producer: self.announcement.commitment.producer, ..self.block.get_header() }
    }

    /// Returns the start of its file's name.
    fn format_id(&self) -> String {
        self.announcement.commitment.compute_id().to_string()
    }
}

#[derive(Default)]
struct NodeModel {
    is_stopped: bool,
    is_full: bool,
    volume: Option<SmallVolume>,
    backup: Option<Vec<u8>>,
    /// The bodies that had an intact file at the latest check, and that no step has damaged since.
    intact_ids: BTreeSet<String>,
    /// The bodies that a step has damaged at a running node, which finds that only after a delay.
    unnoticed_ids: BTreeSet<String>,
}

struct Model {
    rng: ChaCha8Rng,
    network: Network,
    nodes: [NodeModel; 4],
    keys: [SecretKey; 2],
    view: ChainView,
    /// The block at index 0 has height 1.
    chain: Vec<SignedBlock>,
    /// The blocks of all branches, by their formatted IDs.
    blocks: BTreeMap<String, SignedBlock>,
    highest_finality: u64,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let mut network = Network::create_managed(4, &["eu"]);
        let keys = [get_producer_key(), SecretKey::from_bytes([0xbb; 32])];
        write_key_file(&network[PRODUCER].directory.join("second.key"), &keys[1]).unwrap();
        network[PRODUCER].config.producer_key_files.push("second.key".into());
        network[RETAINER].config.storage.retention_blocks = Some(RETENTION_BLOCKS as u32);
        let mut roster = fs::read_to_string(network[0].directory.join("roster.toml")).unwrap();
        let mut nodes = <[NodeModel; 4]>::default();
        for index in ARCHIVES {
            let line = format!("identity = '{}'\n", network[index].identity);
            roster = roster.replace(&line, &format!("{line}archive = true\n"));
            nodes[index].volume = SmallVolume::mount_directory(network[index].get_data_directory());
        }
        for node in &mut network.nodes {
            fs::write(node.directory.join("roster.toml"), &roster).unwrap();
            (node.config.network.standalone, node.config.storage.memory_cache_mib) = (false, 1);
        }
        network.start_all().await;
        let (rng, view) = (ChaCha8Rng::seed_from_u64(seed), build_view(0, None));
        let (chain, blocks) = Default::default();
        Self { rng, network, nodes, keys, view, chain, blocks, highest_finality: 0 }
    }

    fn get_finality(&self) -> usize {
        self.view.finalized_height.unwrap_or(0) as usize
    }

    fn get_client(&self, index: usize) -> Client {
        self.network[index].client.with_epoch(self.view.epoch)
    }

    /// Sends what the node's validator sends. A full disk may refuse it.
    async fn send_view(&self, index: usize) {
        let first_index = if index == ARCHIVES[0] { 0 } else { self.get_finality() };
        let headers = Vec::from_iter(self.chain[first_index..].iter().map(SignedBlock::get_header));
        let client = self.get_client(index);
        let mut result = client.put_chain(&self.view).await.map(drop);
        if !headers.is_empty() {
            result = result.and(client.post_headers(&headers).await.map(drop));
        }
        assert!(result.is_ok() || self.nodes[index].is_full, "node {index}: {result:?}");
    }

    async fn send_views(&self) {
        for index in (0..4).filter(|index| !self.nodes[*index].is_stopped) {
            self.send_view(index).await;
        }
    }

    async fn produce_block(&mut self) {
        let height = self.chain.len() as u64 + 1;
        let turn = self.view.turns.iter().rfind(|turn| turn.first_height <= height).unwrap();
        let key = self.keys.iter().find(|key| key.get_public_key() == turn.producer).unwrap();
        let witness =
            Block::generate(self.rng.random(), self.rng.random_range(100..70_000)).witness;
        let block = Block { height, hash: Hash(self.rng.random()), witness };
        let client = self.get_client(PRODUCER);
        wait_until("the producer has caught up", async || {
            client.publish_witness(height, block.hash, block.witness.clone()).await.is_ok()
        })
        .await;
        let block = SignedBlock { announcement: block.sign(key).0, block };
        self.blocks.insert(block.format_id(), block.clone());
        self.chain.push(block);
        self.send_views().await;
    }

    /// Removes some of the unfinalized blocks.
    fn abandon_blocks(&mut self) {
        let len = self.rng.random_range(self.get_finality()..=self.chain.len());
        self.chain.truncate(len.max(self.chain.len().saturating_sub(3)));
    }

    async fn fail_over(&mut self) {
        self.abandon_blocks();
        let first_height = self.chain.len() as u64 + 1;
        let version = self.view.turns.last().unwrap().version + 1;
        let producer = self.keys[(version as usize + 1) % 2].get_public_key();
        self.view.turns.push(VersionedTurn {
            first_height,
            last_height: LAST_HEIGHT,
            producer,
            version,
        });
        self.send_views().await;
    }

    async fn roll_back(&mut self) {
        let height = self.get_finality().saturating_sub(self.rng.random_range(0..5));
        self.chain.truncate(height);
        self.view.finalized_height = (height > 0).then_some(height as u64);
        self.view.epoch += 1;
        self.send_views().await;
    }

    async fn finalize_height(&mut self, height: usize) {
        self.view.finalized_height = (height > 0).then_some(height as u64);
        self.highest_finality = self.highest_finality.max(height as u64);
        self.send_views().await;
    }

    fn set_disk_full(&mut self, index: usize, is_full: bool) {
        let node = &mut self.nodes[index];
        match &node.volume {
            Some(volume) if is_full => volume.fill_space(),
            Some(volume) => fs::remove_file(volume.0.join("other")).unwrap(),
            None => self.network[index].set_disk_full(is_full),
        }
        node.is_full = is_full;
    }

    async fn stop_node(&mut self, index: usize) {
        match self.rng.random() {
            true => self.network[index].stop().await,
            false => self.network[index].kill().await,
        }
        let path = self.network[index].get_data_directory().join("state.redb");
        let (choice, node) = (self.rng.random_range(0..6), &mut self.nodes[index]);
        node.is_stopped = true;
        match (choice, &node.backup) {
            (0, _) => fs::remove_file(path).unwrap(),
            (1, _) => fs::write(path, "damaged").unwrap(),
            (2 | 3, Some(backup)) => fs::write(path, backup).unwrap(),
            _ => node.backup = Some(fs::read(path).unwrap()),
        }
    }

    /// Ends the outage or the full disk of each node.
    async fn end_faults(&mut self) {
        for index in 0..4 {
            if self.nodes[index].is_full {
                self.set_disk_full(index, false);
            }
            if std::mem::take(&mut self.nodes[index].is_stopped) {
                self.network[index].start().await;
            }
        }
        self.send_views().await;
    }

    /// Returns the files of node `index` by the formatted IDs of their bodies.
    fn list_body_files(&self, index: usize) -> Vec<(String, PathBuf)> {
        let paths = list_files(&self.network[index].get_data_directory().join("bodies"));
        let parse_name = |path: PathBuf| {
            let id = path.file_name()?.to_str()?.strip_suffix(".cached")?.rsplitn(3, '-').last()?;
            Some((id.to_owned(), path.clone()))
        };
        paths.into_iter().filter_map(parse_name).collect()
    }

    fn list_intact_ids(&self, index: usize) -> BTreeSet<String> {
        let is_intact = |(id, path): &(String, PathBuf)| {
            fs::read(path).is_ok_and(|bytes| bytes.starts_with(&self.blocks[id].block.witness))
        };
        // One listing can miss a file that is being replaced.
        let files = (0..2).flat_map(|_| self.list_body_files(index));
        files.filter(is_intact).map(|(id, _)| id).collect()
    }

    fn is_retained(&self, index: usize, block: &SignedBlock) -> bool {
        index != RETAINER || block.block.height + RETENTION_BLOCKS > self.highest_finality
    }

    /// Returns a block of the chain that node `index` must keep, and its intact file if it has one.
    fn select_block(&mut self, index: usize) -> Option<(SignedBlock, Option<PathBuf>)> {
        let block_index = self.rng.random_range(0..self.chain.len().max(1));
        let block = self.chain.get(block_index).filter(|it| self.is_retained(index, it))?.clone();
        let mut files = self.list_body_files(index).into_iter();
        let file = files
            .find(|(id, _)| *id == block.format_id() && self.nodes[index].intact_ids.contains(id));
        Some((block, file.map(|(_, path)| path)))
    }

    /// Reads `block` as a range, and returns false if that fails.
    async fn try_read(&self, index: usize, block: &SignedBlock, timeout: Duration) -> bool {
        // A node without peers is never ready, and then delivers only for a header with a root.
        let root =
            self.nodes[PRODUCER].is_stopped.then_some(block.announcement.commitment.witness_root);
        let (height, headers) =
            (block.block.height, vec![PostedHeader::new(block.get_header(), root)]);
        let mut range = self.get_client(index).sync_witnesses(height..=height, headers, timeout);
        let Ok(witness) = range.read_witness().await else { return false };
        assert!(witness.unwrap().bytes == block.block.witness, "height {height} has other bytes");
        true
    }

    /// Makes opening a file fail with ELOOP during one read.
    async fn fail_read(&mut self, index: usize) {
        let Some((block, Some(path))) = self.select_block(index) else { return };
        let [moved_path, link_path] = ["moved", "link"].map(|it| path.with_file_name(it));
        fs::hard_link(&path, &moved_path).unwrap();
        symlink(&path, &link_path).unwrap();
        fs::rename(link_path, &path).unwrap();
        self.try_read(index, &block, SHORT_TIMEOUT).await;
        // Otherwise the node must have replaced it, which the next check verifies.
        match path.is_symlink() {
            true => fs::rename(moved_path, path).unwrap(),
            false => fs::remove_file(moved_path).unwrap(),
        }
    }

    /// Removes or truncates a file. If `is_imported`, it may also change a byte, and imports the witness.
    async fn damage_file(&mut self, index: usize, is_imported: bool) {
        let choice = self.rng.random_range(0..2 + u8::from(is_imported));
        let Some((block, path)) = self.select_block(index) else { return };
        let (id, Block { height, hash, witness }) = (block.format_id(), block.block);
        if let Some(path) = path {
            let file = File::options().write(true).open(&path).unwrap();
            match choice {
                0 => fs::remove_file(path).unwrap(),
                1 => file.set_len(witness.len() as u64 / 2).unwrap(),
                _ => file.write_all_at(&[!witness[0]], 0).unwrap(),
            }
            let node = &mut self.nodes[index];
            node.intact_ids.remove(&id);
            node.unnoticed_ids.extend((!node.is_stopped).then(|| id.clone()));
        }
        if is_imported {
            let (client, signature) = (self.get_client(index), Some(block.announcement.signature));
            let (len, body) = (witness.len() as u64, stream::iter([Ok(witness)]));
            client
                .import_witness_stream(height, hash, signature, TIMEOUT, len, body)
                .await
                .unwrap();
            self.nodes[index].intact_ids.insert(id);
        }
    }

    async fn run_step(&mut self) -> &'static str {
        let index = self.rng.random_range(RETAINER..4);
        let is_healthy = !self.nodes[index].is_stopped && !self.nodes[index].is_full;
        let has_outage = self.nodes.iter().any(|node| node.is_stopped);
        match self.rng.random_range(0..100) {
            0..40 => (self.produce_block().await, "block").1,
            40..54 => {
                let height = self.rng.random_range(self.get_finality()..=self.chain.len());
                (self.finalize_height(height).await, "finality").1
            }
            54..59 => (self.abandon_blocks(), self.produce_block().await, "reorg").2,
            59..62 => (self.fail_over().await, "failover").1,
            62..65 => (self.roll_back().await, "rollback").1,
            65..75 if is_healthy && !has_outage => (self.stop_node(index).await, "outage").1,
            75..78 if is_healthy => (self.set_disk_full(index, true), "full disk").1,
            78..84 if is_healthy => (self.fail_read(index).await, "read error").1,
            84..88 if !self.nodes[index].is_full => {
                (self.damage_file(index, false).await, "damage").1
            }
            88..92 if is_healthy && !has_outage => {
                (self.damage_file(index, true).await, "import").1
            }
            92.. => (self.end_faults().await, "recovery").1,
            _ => (tokio::time::sleep(SHORT_TIMEOUT).await, "pause").1,
        }
    }

    async fn check_node(&mut self, index: usize) {
        let status = match self.nodes[index].is_stopped {
            true => None,
            false => Some(self.network[index].client.get_status().await.unwrap()),
        };
        let intact_ids = self.list_intact_ids(index);
        for block in self.nodes[index].intact_ids.difference(&intact_ids).map(|id| &self.blocks[id])
        {
            let height = block.block.height;
            assert!(!self.is_retained(index, block), "node {index} has deleted height {height}");
        }
        let node = &mut self.nodes[index];
        node.unnoticed_ids.retain(|id| !intact_ids.contains(id));
        if let Some(status) = status.filter(|it| it.history.missing_witness_count == Some(0))
            && ARCHIVES.contains(&index)
        {
            for block in self.chain.iter().take(status.finalized_height.unwrap_or(0) as usize) {
                let (id, height) = (block.format_id(), block.block.height);
                let is_explained = intact_ids.contains(&id) || node.unnoticed_ids.contains(&id);
                assert!(is_explained, "archive {index} shows 0 missing, and lacks height {height}");
            }
        }
        node.intact_ids = intact_ids;
    }

    async fn check_end(&mut self) {
        self.end_faults().await;
        self.finalize_height(self.chain.len()).await;
        for index in ARCHIVES {
            wait_until(&format!("archive {index} has every final block"), async || {
                self.check_node(index).await;
                self.chain.iter().all(|it| self.nodes[index].intact_ids.contains(&it.format_id()))
            })
            .await;
        }
        for index in 0..4 {
            self.network[index].stop().await;
            self.nodes[index].is_stopped = true;
        }
        for index in RETAINER..4 {
            self.check_node(index).await;
            self.network[index].start().await;
            for block in self.chain.iter().filter(|block| self.is_retained(index, block)) {
                if self.nodes[index].intact_ids.contains(&block.format_id()) {
                    let is_read = self.try_read(index, block, TIMEOUT).await;
                    assert!(is_read, "node {index} does not serve height {}", block.block.height);
                }
            }
            self.network[index].stop().await;
        }
    }
}

#[tokio::test]
async fn random_faults_lose_no_stored_witness_and_hide_no_missing_one() {
    let seeds = std::env::var("ARCHIVE_SEEDS").unwrap_or("1,2".to_owned());
    for seed in seeds.split(',').map(|seed| seed.parse().unwrap()) {
        let mut model = Model::start(seed).await;
        for step_index in 0..STEP_COUNT {
            let name = model.run_step().await;
            // A node writes a witness 400 ms after it has received it.
            tokio::time::sleep(Duration::from_millis(model.rng.random_range(0..150))).await;
            let (tip, finality) = (model.chain.len(), model.get_finality());
            let faults = model.nodes.each_ref().map(|it| (it.is_stopped, it.is_full));
            println!(
                "seed {seed}, step {step_index}: {name}, tip {tip}, finality {finality}, {faults:?}"
            );
            for index in RETAINER..4 {
                model.check_node(index).await;
            }
        }
        model.check_end().await;
    }
}
