//! Asks every member how it sees this host, and checks the clock and the identity by the replies.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use witness_commitment::PublicKey;
use witness_protocol::wire::{Extensions, ProbeReply, ProbeRequest, QueryRefusal};
use witness_protocol::{Message, PeerLabel};
use witness_transport::{Endpoint, HandshakeError, Session};

use super::Outcome::*;
use super::{Check, Finding, LocalRelay, Outcome};
use crate::query::{QueryError, open_query};

const CONCURRENT_QUERIES_MAX: usize = 128;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// It covers the member's timeouts for the TCP connect and the TLS handshake.
const DIAL_QUERY_TIMEOUT: Duration = Duration::from_secs(9);
/// The network meets its deadline with this share of its nodes down.
const UNREACHABLE_SHARE_MAX: f64 = 0.2;
/// Longer than the time between a relay's heartbeats, and between its dials of a peer that refuses it.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
/// A larger offset blurs the comparison of timelines.
const CLOCK_OFFSET_MS_WARNING: f64 = 100.0;
/// With a larger offset, times cannot even be attributed to the right block.
const CLOCK_OFFSET_MS_FAILURE: f64 = 1000.0;

/// A roster node or a configured peer.
#[derive(Clone)]
pub(super) struct Member {
    pub(super) identity: PublicKey,
    pub(super) name: Option<String>,
    pub(super) address: String,
}

impl std::fmt::Display for Member {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.name.is_some() {
            let label = PeerLabel { identity: self.identity, name: self.name.clone() };
            write!(formatter, "{label:#} at ")?;
        }
        formatter.write_str(&self.address)
    }
}

#[derive(Clone)]
pub(super) struct Answer {
    pub(super) member: Member,
    pub(super) reply: ProbeReply,
    pub(super) rtt: Duration,
    /// How far this host's clock is ahead, and the most by which the exchange's duration can distort that.
    clock_offset_ms: f64,
    clock_uncertainty_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub(super) enum ProbeError {
    #[error(
        "it does not admit this identity: have a roster list this node, with an effective_height \
         that has not come, or list it in that node's network.peers or network.private_peers. \
         Its operator may also have banned this identity"
    )]
    NotAdmitted,
    #[error("it limits the rate of this identity's queries: try again in a minute")]
    RateLimited,
    #[error("it runs a release that answers no probes: try again when it runs 0.5.0 or later")]
    Unsupported,
    #[error("{0}")]
    Unreachable(String),
}

impl From<QueryError> for ProbeError {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Refused(QueryRefusal::NotAdmitted) => Self::NotAdmitted,
            QueryError::Refused(_) => Self::RateLimited,
            QueryError::Handshake(HandshakeError::QueriesUnsupported) => Self::Unsupported,
            error => Self::Unreachable(error.to_string()),
        }
    }
}

pub(super) fn format_members(count: usize) -> String {
    format!("{count} member{}", if count == 1 { "" } else { "s" })
}

fn evaluate_unusable_share(unusable_count: usize, member_count: usize) -> Outcome {
    match unusable_count as f64 / member_count.max(1) as f64 {
        ..=UNREACHABLE_SHARE_MAX => Passed,
        ..=0.5 => Warning,
        _ => Failed,
    }
}

/// A banned member is as useless as an unreachable one.
pub(super) fn check_bans(banned_count: usize, member_count: usize) -> Option<Finding> {
    let message = format!(
        "{banned_count} of {} are banned: run `witness-relay peers unban`, or remove them from the \
         roster or network.peers",
        format_members(member_count)
    );
    let outcome = evaluate_unusable_share(banned_count, member_count);
    (outcome != Passed).then(|| Check::Members.build_finding(outcome, message))
}

/// Returns the member's answer, and the session, on which padding may follow.
pub(super) async fn send_probe(
    endpoint: &Endpoint,
    member: &Member,
    needs_dial: bool,
) -> Result<(Answer, Session), ProbeError> {
    let exchange = async {
        let (mut session, hello) = open_query(endpoint, &member.address, member.identity).await?;
        if !hello.extensions.contains(Extensions::PROBE) {
            return Err(HandshakeError::QueriesUnsupported.into());
        }
        let (sent_at, sent_time) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        session.send_message(&Message::ProbeRequest(ProbeRequest { needs_dial })).await?;
        let Message::ProbeReply(reply) = session.receive_message().await? else {
            return Err(QueryError::InvalidReply);
        };
        let uncertainty = sent_at.elapsed() / 2;
        let offset_us = (sent_time + uncertainty).as_micros() as f64 - reply.unix_time_us as f64;
        let answer = Answer {
            member: member.clone(),
            reply: *reply,
            rtt: session.rtt,
            clock_offset_ms: offset_us / 1000.0,
            clock_uncertainty_ms: uncertainty.as_secs_f64() * 1000.0,
        };
        Ok((answer, session))
    };
    let limit = if needs_dial { DIAL_QUERY_TIMEOUT } else { QUERY_TIMEOUT };
    let result = timeout(limit, exchange).await;
    Ok(result.map_err(|_| ProbeError::Unreachable(format!("no reply within {limit:?}")))??)
}

/// The replies of some members, and the failures of the others.
#[derive(Default)]
pub(super) struct Survey {
    pub(super) answers: Vec<Answer>,
    /// The members that have each error.
    errors: BTreeMap<ProbeError, Vec<String>>,
}

impl Survey {
    pub(super) async fn ask_members(endpoint: &Endpoint, members: &[Member]) -> Self {
        let ask = async |member| (member, send_probe(endpoint, member, false).await);
        let mut results = stream::iter(members).map(ask).buffer_unordered(CONCURRENT_QUERIES_MAX);
        let mut survey = Self::default();
        while let Some((member, result)) = results.next().await {
            survey.add_result(member, result.map(|(answer, _)| answer));
        }
        survey
    }

    pub(super) fn add_result(&mut self, member: &Member, result: Result<Answer, ProbeError>) {
        match result {
            Ok(answer) => self.answers.push(answer),
            Err(error) => self.errors.entry(error).or_default().push(member.to_string()),
        }
    }

    /// Says why a check that needs an answer has none. A refusal takes precedence over a failed dial.
    pub(super) fn explain_missing_answers(&self) -> String {
        match self.errors.first_key_value() {
            Some((error, addresses)) => format!("no member answers; {}: {error}", addresses[0]),
            None => {
                "no member is known, or all are banned: set network.roster_file or network.peers"
                    .to_owned()
            }
        }
    }

    /// Refusals count only if a roster lists this node, because an observer's queries are refused too.
    pub(super) fn check_reachability(&self, is_listed: bool) -> Finding {
        let total_count = self.answers.len() + self.errors.values().map(Vec::len).sum::<usize>();
        let errors = self.errors.iter().filter(|(it, _)| matches!(it, ProbeError::Unreachable(_)));
        let unreachable_count: usize = errors.clone().map(|(_, addresses)| addresses.len()).sum();
        let mut message = format!(
            "this host reaches {} of {}, and gets answers from {}",
            total_count - unreachable_count,
            format_members(total_count),
            self.answers.len()
        );
        if let Some((error, addresses)) = errors.max_by_key(|(_, addresses)| addresses.len()) {
            message += &format!(" ({}: {error})", addresses[0]);
        }
        if total_count == 0 {
            return Check::Members.build_finding(Skipped, self.explain_missing_answers());
        }
        // Without any answer, the node has not joined yet, and every other network check is skipped.
        let refusing = self
            .errors
            .get(&ProbeError::NotAdmitted)
            .filter(|_| is_listed && !self.answers.is_empty());
        let refused_count = refusing.map_or(0, Vec::len);
        let mut fix =
            "check that they run, and this host's outbound firewall, routes and DNS".to_owned();
        if let Some(addresses) = refusing.filter(|_| refused_count > unreachable_count) {
            fix =
                format!("{refused_count} refuse it; {}: {}", addresses[0], ProbeError::NotAdmitted);
        }
        match evaluate_unusable_share(unreachable_count + refused_count, total_count) {
            Passed => Check::Members.build_finding(Passed, message),
            outcome => Check::Members.build_finding(outcome, format!("{message}: {fix}")),
        }
    }

    /// Uses the median, which no faulty fifth can move. `answers` must not be empty.
    pub(super) fn check_clock(&self) -> Finding {
        let mut answers = Vec::from_iter(&self.answers);
        answers.sort_by(|a, b| a.clock_offset_ms.total_cmp(&b.clock_offset_ms));
        let middle = [answers[(answers.len() - 1) / 2], answers[answers.len() / 2]];
        let get_least_offset = |it: &Answer| it.clock_offset_ms.abs() - it.clock_uncertainty_ms;
        let median = middle[usize::from(get_least_offset(middle[1]) < get_least_offset(middle[0]))];
        let message = format!(
            "the clock is {:.0} ± {:.0} ms {} the median of {}",
            median.clock_offset_ms.abs(),
            median.clock_uncertainty_ms.ceil(),
            if median.clock_offset_ms < 0.0 { "behind" } else { "ahead of" },
            format_members(answers.len())
        );
        let outcome = match get_least_offset(median) {
            ..=CLOCK_OFFSET_MS_WARNING => return Check::Clock.build_finding(Passed, message),
            ..=CLOCK_OFFSET_MS_FAILURE => Warning,
            _ => Failed,
        };
        Check::Clock
            .build_finding(outcome, format!("{message}: synchronize it, for example with chrony"))
    }

    /// Looks for a working connection of this identity that is not the local relay's, and for
    /// continuing dials that a member refuses as duplicates. An error says why it cannot.
    pub(super) async fn check_identity(
        &self,
        endpoint: &Endpoint,
        relay: &LocalRelay,
    ) -> Result<Finding, String> {
        let mut own_peers = relay.list_connected_peers().await?;
        let listed_at = Instant::now();
        let (mut suspects, mut duplicate_counts) = (Vec::new(), BTreeMap::new());
        for Answer { member, reply, .. } in &self.answers {
            if let Some(connection) = &reply.connection
                && (connection.duplicate_count > 0 || !own_peers.contains(&member.identity))
            {
                suspects.push(member.clone());
                duplicate_counts.insert(member.identity, connection.duplicate_count);
            }
        }
        // A connection may have ended meanwhile, or be that of a host which has just lost power.
        if !suspects.is_empty() {
            sleep(CONFIRMATION_DELAY).await;
        }
        let age_min_ms = listed_at.elapsed().as_millis() as u64;
        // A member can complete a handshake before the local relay does.
        own_peers.extend(relay.list_connected_peers().await?);
        let second = Self::ask_members(endpoint, &suspects).await;
        let sources = second.answers.iter().filter_map(|Answer { member, reply, .. }| {
            let connection = reply.connection.as_ref().filter(|it| it.age_ms >= age_min_ms)?;
            let is_working = u128::from(connection.idle_ms) < CONFIRMATION_DELAY.as_millis();
            if is_working && !own_peers.contains(&member.identity) {
                return Some((member, &connection.source));
            }
            let is_dialing = connection.duplicate_count > duplicate_counts[&member.identity];
            is_dialing.then_some((member, &connection.duplicate_source))
        });
        let sources = Vec::from_iter(sources);
        let members = format_members(self.answers.len());
        let Some((member, source)) = sources.first() else {
            return if second.answers.is_empty() && !suspects.is_empty() {
                Err(second.explain_missing_answers())
            } else {
                let message = format!("no second process is seen by {members}");
                Ok(Check::Identity.build_finding(Passed, message))
            };
        };
        let message = format!(
            "another process with this identity is seen by {} of {members} ({} sees it at \
             {:.45}): stop it, or give each its own identity_key_file",
            sources.len(),
            member,
            source.as_deref().unwrap_or("an undisclosed address"),
        );
        // Most members of a large roster have a connection with neither process.
        let connected_count =
            self.answers.iter().filter(|it| it.reply.connection.is_some()).count();
        let is_corroborated = sources.len() >= self.answers.len().min(2)
            && evaluate_unusable_share(sources.len(), connected_count) != Passed;
        Ok(Check::Identity.build_finding(if is_corroborated { Failed } else { Warning }, message))
    }
}
