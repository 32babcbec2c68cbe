//! A relay inside the test's process, among relay processes.

use std::fs;
use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::process::Command;
use tracing_subscriber::prelude::*;
use witness_commitment::{Hash, SecretKey};
use witness_protocol::{Action, Blake3Chunks, Engine, Event, Node, Timestamp};
use witness_relay::config::read_roster_file;
use witness_relay::types::{ChainView, PostedHeader, Verdict};
use witness_relay::{Config, Error, Relay, Witness};

use crate::signer::TestSigner;
use crate::support::*;

#[path = "../../examples/embedded.rs"]
#[expect(dead_code, reason = "the test does not call `main`")]
mod example;

const MIB: usize = 1 << 20;

fn load_config(node: &TestNode) -> Config {
    let path = node.directory.join("relay.toml");
    fs::write(&path, toml::to_string(&node.config).unwrap()).unwrap();
    Config::load(&path).unwrap()
}

async fn start_relay(node: &TestNode) -> Relay {
    let relay = Relay::start(load_config(node)).await.unwrap();
    relay.put_chain(build_view(0, None), Vec::new()).await.unwrap();
    relay
}

/// Does not wait for readiness, which needs the embedded peer.
async fn start_process(node: &mut TestNode) {
    node.start().await;
    node.client.put_schedule(&build_schedule()).await.unwrap();
}

async fn publish_block(relay: &Relay, block: &Block) -> Result<Hash, Error> {
    let publish =
        relay.publish_witness(0, block.get_header().into(), block.witness.clone(), TIMEOUT);
    Ok(publish.await?.announcement.commitment.witness_root)
}

async fn assert_delivers(relay: &Relay, block: &Block) -> Witness {
    relay.post_headers(0, vec![block.get_header().into()]).await.unwrap();
    let witness = relay.read_witness(block.height, block.hash, TIMEOUT).await.unwrap();
    assert!(witness.chunks.concat() == block.witness, "height {} has other bytes", block.height);
    assert_eq!(witness.commitment.witness_root.0, *blake3::hash(&block.witness).as_bytes());
    witness
}

#[tokio::test]
async fn example_continues_its_chain_at_each_run() {
    let mut network = Network::create(1);
    load_config(&network[0]);
    for _ in 0..2 {
        example::run_node(&network[0].directory.join("relay.toml")).await.unwrap();
    }
    // The daemon opens the same files.
    network[0].start().await;
    assert_eq!(network[0].client.get_status().await.unwrap().finalized_height, Some(6));
    network.assert_no_blame().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_embedded_relays_exchange_witnesses_through_a_process() {
    let mut network = Network::create_line(3);
    let (producer, validator) = (start_relay(&network[0]).await, start_relay(&network[2]).await);
    network[1].start_ready().await;
    let validator = Arc::new(validator);
    for (height, witness_len) in [(1, 1), (2, 64 << 10), (3, 5 * MIB + 1)] {
        let block = Block::generate(height, witness_len);
        let (reader, read_block) = (validator.clone(), block.clone());
        let read = tokio::spawn(async move { assert_delivers(&reader, &read_block).await });
        publish_block(&producer, &block).await.unwrap();
        network[1].assert_delivers(&block).await;
        let witness = read.await.unwrap();
        validator.post_verdict(witness.commitment, Verdict::Valid).await.unwrap();

        let list_addresses = |it: &Witness| Vec::from_iter(it.chunks.iter().map(|it| it.as_ptr()));
        let second_read = assert_delivers(&validator, &block).await;
        assert_eq!(list_addresses(&witness), list_addresses(&second_read), "a read has copied");
    }
    validator.put_finalized(0, 2).await.unwrap();
    let status = validator.get_status().await.unwrap();
    assert_eq!((status.identity, status.finalized_height), (network[2].identity, Some(2)));
    assert!(status.ready && status.counters.penalties == 0);
    network.assert_no_blame().await;

    // The stop of one relay leaves the other's memory, and a witness that was read, intact.
    let block = Block::generate(3, 5 * MIB + 1);
    let witness = assert_delivers(&validator, &block).await;
    validator.shutdown().await.unwrap();
    assert_eq!(validator.get_status().await, Err(Error::Stopped));
    let next_block = Block::generate(4, 5 * MIB);
    publish_block(&producer, &next_block).await.unwrap();
    network[1].assert_delivers(&next_block).await;
    assert!(witness.chunks.concat() == block.witness);
}

#[tokio::test]
async fn handle_and_http_api_return_the_same_errors() {
    let mut network = Network::create(1);
    network[0].config.network.max_witness_mib = Some(1);
    let relay = Relay::start(load_config(&network[0])).await.unwrap();
    let client = &network[0].client;
    assert!(client.check_health().await.is_err(), "the HTTP API is off by default");
    relay.serve_http_api().await.unwrap();
    let error = relay.serve_http_api().await.unwrap_err();
    assert!(error.to_string().contains("api.listen_address"), "{error}");

    let assert_errors = |direct: Error, http: witness_client::Error, expected_code| {
        let witness_client::Error::Api { body, .. } = http else { panic!("{http}") };
        assert_eq!(
            (direct.get_code(), direct.is_retryable()),
            (Some(expected_code), body.retryable)
        );
        assert_eq!(direct, Error::Api(body));
    };
    let assert_publish_fails = async |epoch, header: PostedHeader, block: &Block, expected_code| {
        let direct = relay.publish_witness(epoch, header, block.witness.clone(), Duration::ZERO);
        let client = client.with_epoch(epoch).with_producer(header.producer);
        let http = client.publish_witness(block.height, block.hash, block.witness.clone());
        assert_errors(direct.await.unwrap_err(), http.await.unwrap_err(), expected_code);
    };
    let assert_read_fails = async |block: &Block, expected_code| {
        let direct = relay.read_witness(block.height, block.hash, Duration::ZERO).await;
        let http = network[0].read_witness(block, Duration::ZERO).await;
        assert_errors(direct.unwrap_err(), http.unwrap_err(), expected_code);
    };

    let block = Block::generate(5, 1000);
    let header = PostedHeader::from(block.get_header());
    assert_read_fails(&block, "not_ready").await;
    relay.put_schedule(0, build_schedule()).await.unwrap();
    publish_block(&relay, &block).await.unwrap();
    assert_read_fails(&block, "witness_not_available").await;
    assert_publish_fails(0, header, &block.with_other_witness(), "witness_conflict").await;
    assert_publish_fails(1, header, &block, "unknown_epoch").await;
    let producer = SecretKey::from_bytes([1; 32]).get_public_key();
    assert_publish_fails(0, PostedHeader { producer, ..header }, &block, "not_scheduled").await;
    for (witness_len, expected_code) in [(0, "empty_witness"), (MIB + 1, "witness_too_large")] {
        let block = Block::generate(6, witness_len);
        assert_publish_fails(0, block.get_header().into(), &block, expected_code).await;
    }
    let other_header = PostedHeader { witness_root: Some(Hash([7; 32])), ..header };
    relay.post_headers(0, vec![other_header]).await.unwrap();
    assert_read_fails(&block, "witness_conflict").await;

    let (direct, http) = (relay.put_finalized(0, 20_000), client.put_finalized(20_000));
    assert_errors(direct.await.unwrap_err(), http.await.unwrap_err(), "finality_above_schedule");
    relay.put_chain(build_view(1, Some(5)), Vec::new()).await.unwrap();
    assert_publish_fails(0, header, &block, "stale_epoch").await;
    assert_publish_fails(1, header, &block, "finalized").await;
    let (direct, http) = (relay.post_headers(0, Vec::new()), client.post_headers(&[]));
    assert_errors(direct.await.unwrap_err(), http.await.unwrap_err(), "stale_epoch");
}

#[tokio::test]
async fn relay_joins_the_network_of_a_roster_from_the_handle() {
    let mut network = Network::create_managed(3, &["eu"]);
    let roster_file = network[2].config.network.roster_file.take().unwrap();
    let roster = read_roster_file(&network[2].directory.join(roster_file)).unwrap();
    network[2].config.network.standalone = false;
    let relay = start_relay(&network[2]).await;
    assert_eq!(relay.get_roster_version().await, Ok(None));
    let mut invalid_roster = roster.clone();
    invalid_roster.nodes.push(roster.nodes[0].clone());
    let error = relay.put_roster(invalid_roster).await.unwrap_err();
    assert_eq!(error.get_code(), Some("invalid_request"));
    relay.put_roster(roster).await.unwrap();
    assert_eq!(relay.get_roster_version().await, Ok(Some(1)));

    join_all(network.nodes[..2].iter_mut().map(TestNode::start_ready)).await;
    let block = Block::generate(1, 3 * MIB);
    network[0].publish_witness(&block).await.unwrap();
    assert_delivers(&relay, &block).await;
}

#[tokio::test]
async fn witness_that_the_validator_keeps_blocks_no_later_read() {
    let network = Network::create(1);
    let (relay, block) = (start_relay(&network[0]).await, Block::generate(1, 100_000));
    publish_block(&relay, &block).await.unwrap();
    let mut witnesses = Vec::new();
    // More than the reads that can be in progress.
    for _ in 0..200 {
        witnesses.push(assert_delivers(&relay, &block).await);
    }
    relay.post_verdict(witnesses[0].commitment, Verdict::Invalid).await.unwrap();
    relay.serve_http_api().await.unwrap();
    let producer = get_producer_key().get_public_key();
    assert_eq!(network[0].list_offenses().await, [("invalid_witness", producer)]);
}

#[tokio::test]
async fn damaged_file_is_fetched_again_and_never_delivered() {
    let mut network = Network::create_line(2);
    let (relay, block) = (start_relay(&network[1]).await, Block::generate(1, 2 * MIB));
    network[0].start_ready().await;
    network[0].publish_witness(&block).await.unwrap();
    assert_delivers(&relay, &block).await;
    relay.shutdown().await.unwrap();

    let path = network[1].wait_for_body_file(&block).await;
    let mut content = fs::read(&path).unwrap();
    content[MIB] ^= 1;
    fs::write(path, content).unwrap();
    assert_delivers(&start_relay(&network[1]).await, &block).await;
}

#[tokio::test]
async fn dropped_futures_lose_nothing() {
    let mut network = Network::create_line(2);
    let relay = start_relay(&network[0]).await;
    network[1].start_ready().await;
    publish_block(&relay, &Block::generate(1, 1)).await.unwrap();

    for (height, timeout_ms) in (2..).zip([0, 1, 2, 4, 8, 16, 32]) {
        let block = Block::generate(height, 4 * MIB);
        _ = tokio::time::timeout(Duration::from_millis(timeout_ms), publish_block(&relay, &block))
            .await;
        // Exactly one of the two witnesses is signed, and it arrives without a further publish.
        let other_block = block.with_other_witness();
        match publish_block(&relay, &other_block).await {
            Ok(_) => network[1].assert_delivers(&other_block).await,
            Err(error) => {
                assert_eq!(error.get_code(), Some("witness_conflict"));
                network[1].assert_delivers(&block).await;
            }
        }
    }
    network.assert_no_blame().await;

    // More reads than the calls that can be in progress.
    for _ in 0..5000 {
        let mut read = pin!(relay.read_witness(99, Hash([0; 32]), Duration::MAX));
        assert!(read.as_mut().now_or_never().is_none());
        tokio::time::timeout(TIMEOUT, relay.get_status()).await.unwrap().unwrap();
    }

    // The view is applied after the last of several batches of headers.
    let headers = (100..5000).map(|height| Block::generate(height, 0).get_header().into());
    let view = ChainView { finalized_height: Some(3), ..build_view(0, None) };
    _ = relay.put_chain(view, headers.collect()).now_or_never();
    wait_until("the view is applied", async || {
        relay.get_status().await.unwrap().finalized_height == Some(3)
    })
    .await;
}

#[tokio::test]
async fn start_fails_for_a_directory_or_key_in_use_and_for_an_invalid_configuration() {
    let network = Network::create(2);
    let relay = start_relay(&network[0]).await;
    let (running, other) = (load_config(&network[0]), load_config(&network[1]));
    let edit_config = |edit: &dyn Fn(&mut Config)| {
        let mut config = other.clone();
        edit(&mut config);
        config
    };
    for (config, expected) in [
        (edit_config(&|it| it.data_directory = running.data_directory.clone()), "in use"),
        (edit_config(&|it| it.producer_key_files = running.producer_key_files.clone()), "in use"),
        (edit_config(&|it| it.network = running.network.clone()), "network.listen_address"),
        (edit_config(&|it| it.storage.memory_cache_mib = 0), "storage.memory_cache_mib is 0"),
    ] {
        let error = Relay::start(config).await.unwrap_err();
        assert!(matches!(&error, Error::Failed(text) if text.contains(expected)), "{error}");
    }
    start_relay(&network[1]).await;
    publish_block(&relay, &Block::generate(1, 1000)).await.unwrap();
}

/// Panics, with the core's lock held, at the first call from `thread_name` once `is_armed`.
struct PanickingEngine {
    node: Node<Blake3Chunks>,
    thread_name: &'static str,
    fault: Arc<Fault>,
}

#[derive(Default)]
struct Fault {
    is_armed: AtomicBool,
    /// The call that has panicked, and those after it.
    call_count: AtomicUsize,
}

impl PanickingEngine {
    fn inject_panic(&self) {
        if self.fault.call_count.load(Ordering::SeqCst) > 0
            || (self.fault.is_armed.load(Ordering::SeqCst)
                && std::thread::current().name() == Some(self.thread_name))
        {
            self.fault.call_count.fetch_add(1, Ordering::SeqCst);
            panic!("injected panic");
        }
    }
}

impl Engine<Blake3Chunks> for PanickingEngine {
    fn handle_event(&mut self, now: Timestamp, event: Event<Blake3Chunks>) {
        self.get_node_mut().handle_event(now, event);
    }

    fn poll_action(&mut self, now: Timestamp) -> Option<Action<Blake3Chunks>> {
        self.get_node_mut().poll_action(now)
    }

    fn poll_timeout(&self) -> Timestamp {
        self.get_node().poll_timeout()
    }

    fn get_node(&self) -> &Node<Blake3Chunks> {
        self.inject_panic();
        &self.node
    }

    fn get_node_mut(&mut self) -> &mut Node<Blake3Chunks> {
        self.inject_panic();
        &mut self.node
    }
}

/// Returns the names of the threads, the targets of the file descriptors, and the handled signals.
fn describe_process() -> [Vec<String>; 3] {
    let list_sorted = |directory: &str, read: fn(&std::path::Path) -> Option<String>| {
        let mut items =
            Vec::from_iter(list_files(directory.as_ref()).iter().filter_map(|it| read(it)));
        items.sort();
        items
    };
    let status = fs::read_to_string("/proc/self/status").unwrap();
    [
        list_sorted("/proc/self/task", |path| fs::read_to_string(path.join("comm")).ok()),
        list_sorted("/proc/self/fd", |path| Some(format!("{:?}", fs::read_link(path).ok()?))),
        status.lines().filter(|line| line.starts_with("SigCgt")).map(str::to_owned).collect(),
    ]
}

/// Returns true in a process that runs only the test `name`. Otherwise runs that, and returns false.
async fn enter_own_process(name: &str) -> bool {
    const VARIABLE: &str = "WITNESS_TEST_OWN_PROCESS";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    // Resolving a backtrace can take longer than a stop waits for a thread.
    command.args(["--exact", name, "--nocapture"]).env(VARIABLE, "1").env("RUST_BACKTRACE", "0");
    let output = command.kill_on_drop(true).output().await.unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
    false
}

async fn assert_released(expected: &[Vec<String>; 3], node: &TestNode) {
    assert_eq!(describe_process()[1..], expected[1..]);
    TcpListener::bind(node.get_peer_address().address.as_str()).unwrap();
    // The kernel lists a thread for a moment after its join has returned.
    wait_until("the threads have ended", async || describe_process() == *expected).await;
}

#[tokio::test]
async fn shutdown_and_drop_release_everything() {
    if !enter_own_process("embedding::shutdown_and_drop_release_everything").await {
        return;
    }
    let read_rss_mib = || {
        let process = procfs::process::Process::myself().unwrap();
        process.status().unwrap().vmrss.unwrap() >> 10
    };
    let mut network = Network::create_line(2);
    network[0].config.network.io_threads = Some(2);
    start_process(&mut network[1]).await;
    let (expected, initial_rss_mib) = (describe_process(), read_rss_mib());

    for height in 1..=4 {
        let relay = start_relay(&network[0]).await;
        relay.serve_http_api().await.unwrap();
        let block = Block::generate(height, 2 * MIB);
        publish_block(&relay, &block).await.unwrap();
        wait_until("the memory cache is allocated", async || {
            height < 4 || read_rss_mib() > initial_rss_mib + 256
        })
        .await;
        assert_delivers(&relay, &Block::generate(1, 2 * MIB)).await;
        if height % 2 == 0 {
            let read = relay.read_witness(99, Hash([0; 32]), Duration::MAX);
            let (read, result) = tokio::join!(read, relay.shutdown());
            assert_eq!((read.unwrap_err(), result), (Error::Stopped, Ok(())));
            assert_released(&expected, &network[0]).await;
        }
        drop(relay);
        assert_released(&expected, &network[0]).await;
        // This drops a start that is in progress.
        _ = Relay::start(load_config(&network[0])).now_or_never();
        assert_released(&expected, &network[0]).await;
    }
    assert!(read_rss_mib() < initial_rss_mib + 128, "the memory cache is still mapped");
    assert!(!tracing::dispatcher::has_been_set());
}

#[tokio::test]
async fn panic_on_any_thread_stops_only_the_relay() {
    if !enter_own_process("embedding::panic_on_any_thread_stops_only_the_relay").await {
        return;
    }
    static HOOK_CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        HOOK_CALL_COUNT.fetch_add(1, Ordering::SeqCst);
        print_panic(info);
    }));
    let mut network = Network::create_line(2);
    start_process(&mut network[1]).await;
    let expected = describe_process();

    let thread_names = ["api", "driver", "blocking", "records", "body-writer", "connector"];
    for (height, thread_name) in (1..).zip(thread_names) {
        let (fault, block) = (Arc::<Fault>::default(), Block::generate(height, MIB));
        let engine_fault = fault.clone();
        let wrapper = Box::new(move |node| {
            Box::new(PanickingEngine { node, thread_name, fault: engine_fault })
                as Box<dyn Engine<_>>
        });
        let relay =
            Relay::start_with_wrapper(load_config(&network[0]), Some(wrapper)).await.unwrap();
        relay.put_chain(build_view(0, None), Vec::new()).await.unwrap();
        publish_block(&relay, &Block::generate(100 + height, 1)).await.unwrap();

        let hook_call_count = HOOK_CALL_COUNT.load(Ordering::SeqCst);
        let read = relay.read_witness(99, Hash([0; 32]), TIMEOUT);
        fault.is_armed.store(true, Ordering::SeqCst);
        let (read, _) = tokio::join!(read, publish_block(&relay, &block));
        let error = Error::Failed(format!("the thread {thread_name:?} panicked: injected panic"));
        assert_eq!(read.unwrap_err(), error);
        assert_eq!(relay.wait_for_stop().await, Err(error.clone()));
        assert_eq!(relay.get_status().await, Err(error));
        assert_eq!(fault.call_count.load(Ordering::SeqCst), 1, "the core ran after its panic");
        assert!(HOOK_CALL_COUNT.load(Ordering::SeqCst) > hook_call_count);
        assert_released(&expected, &network[0]).await;

        let relay = start_relay(&network[0]).await;
        publish_block(&relay, &block).await.unwrap();
        let conflict = publish_block(&relay, &block.with_other_witness()).await.unwrap_err();
        assert_eq!(conflict.get_code(), Some("witness_conflict"));
    }
    let _relay = start_relay(&network[0]).await;
    for height in 1..=thread_names.len() as u64 {
        network[1].assert_delivers(&Block::generate(height, MIB)).await;
    }
    network.assert_no_blame().await;
}

/// Calls `handle_event` for each log event of the publish's module, on the thread that logs it.
fn install_publish_logger(handle_event: impl Fn() + Send + Sync + 'static) {
    struct Logger<F>(F);
    impl<S: tracing::Subscriber, F: Fn() + 'static> tracing_subscriber::Layer<S> for Logger<F> {
        fn on_event(
            &self,
            event: &tracing::Event<'_>,
            _: tracing_subscriber::layer::Context<'_, S>,
        ) {
            if event.metadata().target() == "witness_relay::api::publish" {
                self.0();
            }
        }
    }
    tracing_subscriber::registry().with(Logger(handle_event)).init();
}

#[tokio::test]
async fn panic_of_a_task_outside_the_core_stops_only_its_relay() {
    if !enter_own_process("embedding::panic_of_a_task_outside_the_core_stops_only_its_relay").await
    {
        return;
    }
    let network = Network::create_line(2);
    let (producer, validator) = (start_relay(&network[0]).await, start_relay(&network[1]).await);
    let is_armed = AtomicBool::new(true);
    install_publish_logger(move || assert!(!is_armed.swap(false, Ordering::SeqCst), "logger"));
    let block = Block::generate(1, MIB);
    let expected = Error::Failed("the thread \"api\" panicked: logger".to_owned());
    assert_eq!(publish_block(&producer, &block).await, Err(expected));

    // The handle of the failed relay still exists.
    let restarted = start_relay(&network[0]).await;
    assert_delivers(&validator, &block).await;
    publish_block(&restarted, &Block::generate(2, 1)).await.unwrap();
}

#[tokio::test]
async fn drop_returns_while_a_thread_blocks_which_keeps_the_locks_until_it_ends() {
    let network = Network::create(1);
    let (opened_sender, opened) = tokio::sync::oneshot::channel();
    let (release_sender, release) = std::sync::mpsc::channel::<()>();
    let wrapper = Box::new(move |node| {
        opened_sender.send(()).unwrap();
        _ = release.recv();
        Box::new(node) as Box<dyn Engine<_>>
    });
    tokio::select! {
        _ = Relay::start_with_wrapper(load_config(&network[0]), Some(wrapper)) => unreachable!(),
        _ = opened => {}
    }
    let error = Relay::start(load_config(&network[0])).await.unwrap_err();
    assert!(error.to_string().contains("in use"), "{error}");
    drop(release_sender);
    wait_until("the locks are released", async || {
        Relay::start(load_config(&network[0])).await.is_ok()
    })
    .await;
}

/// Makes each `open` of `path` block, as on a hung disk, until [`unblock_fifo`].
fn create_fifo(path: &std::path::Path) {
    _ = fs::remove_file(path);
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
}

fn unblock_fifo(path: &std::path::Path) {
    let _file = fs::File::options().read(true).write(true).open(path).unwrap();
    _ = fs::remove_file(path);
}

#[tokio::test]
async fn read_from_a_hung_disk_ends_at_its_timeout() {
    let (network, block) = (Network::create(1), Block::generate(1, 100_000));
    publish_block(&start_relay(&network[0]).await, &block).await.unwrap();
    let relay = start_relay(&network[0]).await;
    relay.post_headers(0, vec![block.get_header().into()]).await.unwrap();
    let path = network[0].wait_for_body_file(&block).await;
    create_fifo(&path);
    let read = relay.read_witness(block.height, block.hash, Duration::from_secs(10));
    let result = tokio::time::timeout(TIMEOUT, read).await;
    unblock_fifo(&path);
    assert_eq!(result.expect("the read hangs").unwrap_err().get_code(), Some("too_many_reads"));
}

#[tokio::test]
async fn token_file_on_a_hung_disk_blocks_no_other_call_and_no_shutdown() {
    let network = Network::create(1);
    let relay = start_relay(&network[0]).await;
    let path = network[0].directory.join(&network[0].config.api.token_file);
    create_fifo(&path);
    let calls = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        (relay.get_status().await.map(drop), relay.shutdown().await)
    };
    let results = async { tokio::join!(relay.serve_http_api(), calls) };
    let results = tokio::time::timeout(TIMEOUT, results).await;
    unblock_fifo(&path);
    assert_eq!(results, Ok((Err(Error::Stopped), (Ok(()), Err(Error::StopTimeout)))));
}

#[tokio::test]
async fn shutdown_does_not_wait_for_the_lookup_of_a_signer() {
    if !enter_own_process("embedding::shutdown_does_not_wait_for_the_lookup_of_a_signer").await {
        return;
    }
    let mut network = Network::create(1);
    TestSigner::create(&mut network, 1);
    let node = &mut network[0];
    node.config.signer.as_mut().unwrap().address.address = "localhost:1".parse().unwrap();
    let key_text = format!("[web3signer]\nurl = 'http://localhost:1'\naddress = '{:040}'\n", 1);
    witness_relay::files::create_file(&node.directory.join("remote.key"), &key_text, 0o600)
        .unwrap();
    node.config.producer_key_files.push("remote.key".into());
    // glibc's first lookup reads this file, and every other one waits for that.
    let path = node.directory.join("host.conf");
    create_fifo(&path);
    // SAFETY: this process runs no other test, and the relay has not started.
    unsafe { std::env::set_var("RESOLV_HOST_CONF", &path) };
    let relay = start_relay(node).await;
    let mut writer = None;
    wait_until("a lookup has begun", async || {
        let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK;
        writer = rustix::fs::open(&path, flags, rustix::fs::Mode::empty()).ok();
        writer.is_some()
    })
    .await;
    assert_eq!(relay.shutdown().await, Ok(()));
}

#[tokio::test]
async fn thread_that_waits_for_the_disk_keeps_the_data_directory_locked() {
    let (mut network, block) = (Network::create_line(2), Block::generate(1, 100));
    // This relay has no key, whose record would have a lock of its own.
    let relay = start_relay(&network[1]).await;
    network[0].start_ready().await;
    let id = block.sign(&get_producer_key()).0.commitment.compute_id();
    let path = network[1].get_data_directory().join(format!("bodies/{id}-100-0.partial"));
    create_fifo(&path);
    network[0].publish_witness(&block).await.unwrap();
    assert_delivers(&relay, &block).await;
    assert_eq!(relay.shutdown().await, Err(Error::StopTimeout));
    let error = Relay::start(load_config(&network[1])).await.unwrap_err();
    assert!(error.to_string().contains("in use"), "{error}");
    unblock_fifo(&path);
    let start = async || Relay::start(load_config(&network[1])).await.is_ok();
    wait_until("the lock is released", start).await;
}

/// Returns a relay whose signer is paused, after a publish of `block` that was dropped while it waited.
async fn drop_publish_at_paused_signer(
    network: &mut Network,
    block: &Block,
) -> (Relay, TestSigner) {
    let mut signer = TestSigner::create(network, 1);
    signer.restart().await;
    let relay = start_relay(&network[0]).await;
    relay.serve_http_api().await.unwrap();
    wait_until("the relay is ready", async || relay.get_status().await.unwrap().ready).await;
    signer.send_signal(Signal::STOP);
    let result = tokio::time::timeout(Duration::from_millis(500), publish_block(&relay, block));
    result.await.unwrap_err();
    (relay, signer)
}

async fn assert_unsigned_or_stored(node: &TestNode, block: &Block) {
    let relay = start_relay(node).await;
    if let Err(error) = publish_block(&relay, &block.with_other_witness()).await {
        assert_eq!(error.get_code(), Some("witness_conflict"));
        assert_delivers(&relay, block).await;
    }
}

#[tokio::test]
async fn shutdown_completes_a_dropped_publish_and_is_not_ready_meanwhile() {
    let (mut network, block) = (Network::create(1), Block::generate(1, 100_000));
    let (relay, signer) = drop_publish_at_paused_signer(&mut network, &block).await;
    let resume_signer = async {
        // The signer resumes only if `/readyz` reports the stop while that waits for the publish.
        let is_stopping = async || network[0].client.check_readiness().await.is_err();
        wait_until("the relay is not ready", is_stopping).await;
        signer.send_signal(Signal::CONT);
    };
    assert_eq!(tokio::join!(relay.shutdown(), resume_signer).0, Ok(()));
    assert_unsigned_or_stored(&network[0], &block).await;
}

#[tokio::test]
async fn shutdown_does_not_succeed_while_a_publish_waits_for_its_signature() {
    let (mut network, block) = (Network::create(1), Block::generate(1, 100));
    let (relay, signer) = drop_publish_at_paused_signer(&mut network, &block).await;
    let result = relay.shutdown().await;
    signer.send_signal(Signal::CONT);
    if result != Err(Error::StopTimeout) {
        assert_unsigned_or_stored(&network[0], &block).await;
    }
}
