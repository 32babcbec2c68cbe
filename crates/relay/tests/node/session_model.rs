//! A [`Session`] under seeded faults of a primary and a standby, compared with a model of its chain.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use witness_client::types::{ChainView, Header, ScheduleUpdate, Turn, Verdict};
use witness_client::{Client, Result, Session};
use witness_commitment::{Hash, PublicKey};

use crate::session_faults::{get_successor_key, restart_with_empty_disk};
use crate::session_rollbacks::start_with_both_keys;
use crate::support::*;

const STEP_COUNT: usize = 120;
const LAST_HEIGHT: u64 = 200;
/// For the calls that may fail.
const SHORT_TIMEOUT: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    Working,
    LosingRequests,
    LosingResponses,
}

/// The API address of the active relay, and the state of the link to it.
type Route = (String, Link);

/// Each change of `route` closes all connections.
async fn run_gateway(listener: TcpListener, route: watch::Receiver<Route>) {
    while let Ok((client, _)) = listener.accept().await {
        let mut route = route.clone();
        let current = route.borrow_and_update().clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = route.changed() => {}
                _ = forward_connection(client, current) => {}
            }
        });
    }
}

async fn forward_connection(mut client: TcpStream, (address, link): Route) -> std::io::Result<()> {
    let mut relay = TcpStream::connect(address).await?;
    client.set_nodelay(true).and(relay.set_nodelay(true))?;
    let ((mut client_reader, mut client_writer), (mut relay_reader, mut relay_writer)) =
        (client.split(), relay.split());
    let forward_responses = async {
        match link {
            Link::Working => copy(&mut relay_reader, &mut client_writer).await.map(drop),
            Link::LosingRequests => Ok(()),
            Link::LosingResponses => relay_reader.read_u8().await.map(drop),
        }
    };
    tokio::select! {
        biased;
        result = forward_responses => result,
        result = copy(&mut client_reader, &mut relay_writer) => result.map(drop),
    }
}

struct Model {
    rng: ChaCha8Rng,
    network: Network,
    active_index: usize,
    route: watch::Sender<Route>,
    session: Session,
    epoch: u64,
    /// The version and the producer of each height from 0.
    producers: Vec<(u64, PublicKey)>,
    finalized_height: u64,
    tip_height: u64,
    /// The header that was posted last in this epoch.
    header_height: Option<u64>,
    /// Every block that the session has returned, by its hash.
    read_blocks: BTreeMap<Hash, (Header, Block)>,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let network = start_with_both_keys(2).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&listener.local_addr().unwrap().to_string(), TOKEN).unwrap();
        let address = network[0].config.api.listen_address.to_string();
        let route = watch::Sender::new((address, Link::Working));
        tokio::spawn(run_gateway(listener, route.subscribe()));
        let (rng, session) = (ChaCha8Rng::seed_from_u64(seed), Session::new(client));
        let (active_index, epoch, producers, finalized_height, tip_height) = Default::default();
        let (header_height, read_blocks) = Default::default();
        Self {
            rng,
            network,
            active_index,
            route,
            session,
            epoch,
            producers,
            finalized_height,
            tip_height,
            header_height,
            read_blocks,
        }
    }

    fn build_view(&self) -> ChainView {
        let turns = self.producers.iter().zip(0..).flat_map(|(&(version, producer), height)| {
            let turns = vec![Turn { first_height: height, last_height: height, producer }];
            ScheduleUpdate { version, turns }.list_versioned_turns()
        });
        let finalized_height = Some(self.finalized_height);
        ChainView {
            epoch: self.epoch,
            turns: turns.collect(),
            finalized_height,
            roster_version: None,
        }
    }

    fn is_working(&self) -> bool {
        self.route.borrow().1 == Link::Working
    }

    async fn set_route(&mut self, link: Link) {
        let address = self.network[self.active_index].config.api.listen_address.to_string();
        self.route.send_replace((address, link));
        tokio::task::yield_now().await;
    }

    /// Awaits an update, or cancels it after its first poll. The session must remember it either way.
    async fn submit_update(&mut self, call: impl AsyncFnOnce(&Session) -> Result<()>) {
        if self.rng.random_ratio(1, 4) {
            call(&self.session).now_or_never();
        } else if let Err(error) = call(&self.session).await {
            assert!(error.is_retryable(), "{error}");
        }
    }

    async fn roll_back(&mut self) {
        self.epoch += 1;
        self.finalized_height = self.rng.random_range(0..=self.tip_height);
        (self.tip_height, self.header_height) = (self.finalized_height, None);
        self.producers = vec![(1, get_producer_key().get_public_key()); LAST_HEIGHT as usize + 1];
        let view = self.build_view();
        self.submit_update(async |session| session.put_chain(&view).await).await;
    }

    async fn fail_over(&mut self) {
        let first_height = self.tip_height + 1;
        let (version, replaced) = self.producers[first_height as usize];
        let keys = [get_producer_key(), get_successor_key()].map(|key| key.get_public_key());
        let producer = keys[usize::from(keys[0] == replaced)];
        self.producers[first_height as usize..].fill((version + 1, producer));
        let turns = vec![Turn { first_height, last_height: LAST_HEIGHT, producer }];
        let update = ScheduleUpdate { version: version + 1, turns };
        self.submit_update(async |session| session.put_schedule(&update).await).await;
    }

    /// Publishes, reads and judges the next block. With a working link, all of that must succeed.
    async fn run_block(&mut self) {
        self.tip_height += 1;
        let height = self.tip_height;
        let block = Block { hash: Hash(self.rng.random()), ..Block::generate(height, 100) };
        let header = Header { producer: self.producers[height as usize].1, ..block.get_header() };
        let timeout = if self.is_working() { TIMEOUT } else { SHORT_TIMEOUT };
        match self.session.publish_witness(height, block.hash, block.witness.clone(), timeout).await
        {
            Ok(body) => assert_eq!(body.announcement.commitment.producer, header.producer),
            Err(error) => assert!(!self.is_working() && error.is_retryable(), "{error}"),
        }
        self.submit_update(async |session| session.post_headers(&[header]).await).await;
        self.header_height = Some(height);
        if self.is_working() {
            let witness = self.session.wait_for_witness(height, block.hash, TIMEOUT).await.unwrap();
            assert_eq!(witness.bytes, block.witness);
            let hash = block.hash;
            self.read_blocks.insert(hash, (header, block));
            let verdict = Verdict::Valid;
            self.submit_update(async |it| it.post_verdict(height, hash, verdict).await).await;
        }
    }

    /// Has the active relay sign and deliver other bytes for a block, if it will, and reads that again.
    async fn read_conflicting_block(&mut self) {
        let index = self.rng.random_range(0..self.read_blocks.len().max(1));
        let Some((header, block)) = self.read_blocks.values().nth(index) else { return };
        let node = &self.network[self.active_index];
        let client = node.client.with_epoch(node.client.get_status().await.unwrap().epoch);
        let publish = client.with_producer(header.producer);
        let other_bytes = block.with_other_witness().witness;
        let _ = publish.publish_witness(block.height, block.hash, other_bytes).await;
        let _ = client.post_headers(&[*header]).await;
        self.header_height = None;
        let read = self.session.wait_for_witness(block.height, block.hash, SHORT_TIMEOUT);
        if let Ok(witness) = read.await {
            assert_eq!(witness.bytes, block.witness, "height {} has a second root", block.height);
        }
    }

    /// Expects the active relay to get exactly the model's view.
    async fn check_convergence(&mut self) {
        self.set_route(Link::Working).await;
        // A verdict on a block that only the other relay holds is refused until finality passes it.
        wait_until("the state is sent", async || match self.session.synchronize_state().await {
            Err(error) => error.code() == Some("witness_not_available"),
            Ok(()) => true,
        })
        .await;
        let client = &self.network[self.active_index].client;
        let view = client.get_chain().await.unwrap().view;
        let producers = view.turns.iter().flat_map(|turn| {
            (turn.first_height..=turn.last_height).map(|_| (turn.version, turn.producer))
        });
        assert_eq!((view.epoch, view.finalized_height), (self.epoch, Some(self.finalized_height)));
        assert!(producers.eq(self.producers.iter().copied()), "{:?}", view.turns);
        if let Some(height) = self.header_height.filter(|height| *height > self.finalized_height) {
            assert_eq!(client.get_status().await.unwrap().header_height, Some(height));
        }
    }

    async fn run_step(&mut self) {
        let step = self.rng.random_range(0..20);
        println!("step {step}: epoch {}, tip_height {}", self.epoch, self.tip_height);
        let node = &mut self.network[self.active_index];
        match step {
            0 => {
                node.kill().await;
                node.start().await;
            }
            1 => restart_with_empty_disk(node).await,
            2 | 3 => {
                self.active_index ^= 1;
                self.set_route(Link::Working).await;
            }
            4 => self.set_route(Link::LosingRequests).await,
            5 => self.set_route(Link::LosingResponses).await,
            6 => self.roll_back().await,
            7 | 8 => self.fail_over().await,
            9 => {
                let height = self.rng.random_range(self.finalized_height..=self.tip_height);
                self.finalized_height = height;
                self.submit_update(async |session| session.put_finalized(height).await).await;
            }
            10 => {
                let view = self.build_view();
                self.submit_update(async |session| session.put_chain(&view).await).await;
            }
            11..=13 => self.read_conflicting_block().await,
            14 | 15 => self.check_convergence().await,
            _ => self.run_block().await,
        }
    }
}

/// `SESSION_SEED_COUNT` selects more seeds.
#[tokio::test]
async fn session_follows_its_chain_and_returns_one_root_for_each_block() {
    let seed_count = std::env::var("SESSION_SEED_COUNT").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model::start(seed).await;
        model.roll_back().await;
        for _ in 0..STEP_COUNT {
            model.run_step().await;
        }
        model.check_convergence().await;
        model.run_block().await;
    }
}
