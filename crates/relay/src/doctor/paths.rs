//! Has a sample of the members dial this node, and exchanges large packets with each.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use witness_commitment::PublicKey;
use witness_protocol::Message;
use witness_transport::{Endpoint, Session, accept_stream};

use super::Outcome::*;
use super::members::{Answer, Member, Survey, format_members, send_probe};
use super::settings::LARGE_PACKETS_ADVICE;
use super::{Check, Finding, LocalRelay};
use crate::config::{Address, NetworkConfig};
use crate::sockets::bind_first_address;

const SAMPLE_SIZE: usize = 8;
/// It fills a packet at any MTU up to that of jumbo frames.
const LARGE_FRAME_LEN: u32 = 16 << 10;
const LARGE_FRAME_TIMEOUT: Duration = Duration::from_secs(3);
const CONCURRENT_HANDSHAKES_MAX: usize = 256;
/// A dialer's handshake ends before the listener's, whose last packet may need a retransmission.
const LAST_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);

/// Returns the findings of [`Check::Address`] and [`Check::LargePackets`].
pub(super) async fn check_paths(
    endpoint: &Endpoint,
    network: &NetworkConfig,
    relay: &LocalRelay,
    answers: &[Answer],
) -> [Finding; 2] {
    let bind = |address| endpoint.bind_listener(address);
    let stand_in_address = network.listen_address.as_ref().filter(|_| relay.is_stopped());
    let listener =
        stand_in_address.map(|it| bind_first_address("network.listen_address", it, bind));
    let (listener, bind_error) = match listener.transpose() {
        Ok(listener) => (listener, None),
        Err(error) => (None, Some(error)),
    };
    let needs_dial = network.listen_address.is_some() && bind_error.is_none();
    let sample = Vec::from_iter(answers.choose_multiple(&mut rand::rng(), SAMPLE_SIZE));
    let (mut survey, mut packet_errors) = (Survey::default(), Vec::new());
    let dialers = Mutex::new(BTreeSet::new());
    let probe_sample = async {
        let probes = sample.iter().map(async |Answer { member, .. }| {
            let (answer, mut session) = send_probe(endpoint, member, needs_dial).await?;
            Ok((answer, exchange_large_frames(&mut session).await))
        });
        for (Answer { member, .. }, result) in sample.iter().zip(join_all(probes).await) {
            if let Ok((_, Err(error))) = &result {
                packet_errors.push(format!("{member}: {error}"));
            }
            survey.add_result(member, result.map(|(answer, _)| answer));
        }
        if listener.is_some() && dialers.lock().len() < sample.len() {
            sleep(LAST_HANDSHAKE_DELAY).await;
        }
    };
    tokio::select! {
        () = probe_sample => {}
        _ = accept_dials(endpoint, listener.as_ref(), &dialers) => {}
    }

    let address_finding = match (&network.listen_address, bind_error) {
        (None, _) => Check::Address.build_finding(NotApplicable, "no member dials a private node"),
        (_, Some(error)) => {
            let fix = "stop the program that uses the port, or change the address";
            Check::Address.build_finding(Failed, format!("{error:#}: {fix}"))
        }
        (Some(address), None) => {
            check_dials(network, address, &survey, listener.map(|_| dialers.into_inner()))
        }
    };
    let answer_count = survey.answers.len();
    let members = format_members(answer_count);
    let packets_finding = match packet_errors.first() {
        _ if answer_count == 0 => {
            Check::LargePackets.build_finding(Skipped, survey.explain_missing_answers())
        }
        None => {
            let message = format!("full packets pass both ways with {members}");
            Check::LargePackets.build_finding(Passed, message)
        }
        Some(error) => Check::LargePackets.build_finding(
            select_outcome(packet_errors.len(), answer_count),
            format!(
                "only small packets pass with {} of {members} ({error}): \
                 {LARGE_PACKETS_ADVICE}",
                packet_errors.len()
            ),
        ),
    };
    [address_finding, packets_finding]
}

/// A minority's failure may be its own fault.
fn select_outcome(error_count: usize, total_count: usize) -> super::Outcome {
    if 2 * error_count > total_count { Failed } else { Warning }
}

/// Stands in for a stopped relay. It closes each connection after the handshake, and notes in
/// `dialers` the members that have dialed for a probe.
async fn accept_dials(
    endpoint: &Endpoint,
    listener: Option<&TcpListener>,
    dialers: &Mutex<BTreeSet<PublicKey>>,
) -> Infallible {
    let Some(listener) = listener else { return std::future::pending().await };
    let mut handshakes = FuturesUnordered::new();
    loop {
        tokio::select! {
            (stream, _) = accept_stream(listener), if handshakes.len() < CONCURRENT_HANDSHAKES_MAX => {
                handshakes.push(endpoint.accept(stream));
            }
            Some(result) = handshakes.next() => {
                dialers.lock().extend(result.ok().filter(|it| it.is_query).map(|it| it.identity));
            }
        }
    }
}

/// `dialers` is `None` if the running relay has accepted the dials.
fn check_dials(
    network: &NetworkConfig,
    listen_address: &Address,
    survey: &Survey,
    dialers: Option<BTreeSet<PublicKey>>,
) -> Finding {
    let dials = survey.answers.iter().filter_map(|it| Some((&it.member, it.reply.dial.as_ref()?)));
    let dials = Vec::from_iter(dials);
    let errors = Vec::from_iter(dials.iter().filter_map(|(member, dial)| {
        let has_missed = dialers.as_ref().is_some_and(|it| !it.contains(&member.identity));
        let error = (dial.error.as_deref())
            .or(has_missed.then_some("another process with this identity answers there"))?;
        Some((&dial.address, format!("from {member}: {error:.200}")))
    }));
    let (dial_count, members) = (dials.len(), format_members(dials.len()));
    let Some((address, error)) = errors.first() else {
        return match dials.first() {
            Some((_, dial)) => {
                let message = format!("{members} can dial {:.259}", dial.address);
                Check::Address.build_finding(Passed, message)
            }
            None if survey.answers.is_empty() => {
                Check::Address.build_finding(Skipped, survey.explain_missing_answers())
            }
            None => {
                Check::Address.build_finding(NotApplicable, "its peers list it as a private peer")
            }
        };
    };
    let mut fix = format!(
        "correct the listed address, or let it reach network.listen_address {listen_address} \
         through the firewall and NAT"
    );
    if address.starts_with('[') {
        fix += "; members without IPv6 need a host name that also has an IPv4 address";
    }
    if dialers.is_some() && network.advertised_address.is_some() {
        fix += "; members learn a new network.advertised_address only from the running relay";
    }
    let error_count = errors.len();
    Check::Address.build_finding(
        select_outcome(error_count, dial_count),
        format!("{error_count} of {members} cannot dial {address:.259} ({error}): {fix}"),
    )
}

/// Returns true if a query session with `identity` carries full packets in both directions.
pub(crate) async fn probe_large_packets(
    endpoint: &Endpoint,
    identity: PublicKey,
    address: String,
) -> bool {
    match send_probe(endpoint, &Member { identity, name: None, address }, false).await {
        Ok((_, mut session)) => exchange_large_frames(&mut session).await.is_ok(),
        Err(_) => false,
    }
}

/// The session has just carried small frames in both directions.
async fn exchange_large_frames(session: &mut Session) -> io::Result<()> {
    for (request, expected_len, direction) in [
        (Message::PaddingRequest(LARGE_FRAME_LEN), LARGE_FRAME_LEN, "inbound"),
        (Message::Padding { len: LARGE_FRAME_LEN }, 0, "outbound"),
    ] {
        let exchange = async {
            session.send_message(&request).await?;
            session.receive_message().await
        };
        let stall_error = |_| io::Error::other(format!("an {direction} frame stalls"));
        let reply = timeout(LARGE_FRAME_TIMEOUT, exchange).await.map_err(stall_error)??;
        if reply != (Message::Padding { len: expected_len }) {
            return Err(io::Error::other("the reply is not the expected padding"));
        }
    }
    Ok(())
}
