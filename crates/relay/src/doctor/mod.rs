//! Whether a host is fit to run a relay. `docs/doctor.md` describes each check.
//!
//! The network checks use query sessions, which are no peer connections, so they work beside a
//! running relay with the same identity. What members reply are claims, and only reach the report.

mod disk;
mod finding;
mod link_rate;
mod local_relay;
mod members;
mod paths;
mod resources;
mod settings;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use witness_commitment::PublicKey;
use witness_protocol::{Roster, StoredRosters, StoredState};
use witness_transport::Endpoint;

use self::Outcome::*;
pub use self::finding::{Check, Finding, Outcome, list_problems};
use self::local_relay::LocalRelay;
use self::members::{Member, Survey};
pub(crate) use self::paths::probe_large_packets;
pub(crate) use self::resources::MEMORY_OVERHEAD_MIB;
pub(crate) use self::settings::{NodeSettings, check_host, describe_small_segments};
pub use self::workload::{MonthlyTraffic, Workload};
use crate::config::{Config, ConfigFiles};
use crate::connector_host::create_endpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Fit,
    /// No check has failed, but one could not run.
    Incomplete,
    Unfit,
}

#[derive(Serialize)]
pub struct Report {
    pub verdict: Verdict,
    /// At least one for each [`Check`], in that order.
    pub findings: Vec<Finding>,
    pub monthly_traffic: MonthlyTraffic,
}

/// A configuration with which a relay can start on this host.
pub struct Doctor<'a> {
    config: &'a Config,
    pub files: ConfigFiles,
    /// The stored roster or the roster file, whichever has the higher version.
    pub latest_roster: Option<Arc<Roster>>,
    stored_rosters: StoredRosters,
    bans: BTreeSet<PublicKey>,
    endpoint: Endpoint,
    is_store_damaged: bool,
}

impl<'a> Doctor<'a> {
    /// Fails on what would stop a start, except a port or a lock in use. Changes nothing on disk.
    pub fn new(config: &'a Config) -> Result<Self> {
        let files = config.read_files()?;
        let stored = config.check_storage(&files)?;
        let is_store_damaged = stored.is_none();
        let StoredState { rosters: stored_rosters, bans, .. } = stored.unwrap_or_default();
        config.check_listen_addresses()?;
        config.api.check_tokens(&config.data_directory)?;
        let rosters = files.roster.clone().map(Arc::new).into_iter();
        let latest_roster =
            rosters.chain(stored_rosters.get_latest().cloned()).max_by_key(|it| it.version);
        let endpoint = create_endpoint(config, &files, latest_roster.as_deref())?;
        Ok(Self { config, files, latest_roster, stored_rosters, bans, endpoint, is_store_damaged })
    }

    /// Runs the checks that need neither the network nor a measurement.
    pub fn check_offline(&self) -> Result<Vec<Finding>> {
        let (config, settings) = (self.config, self.get_settings());
        let mut findings = check_host(config, &self.endpoint);
        findings.extend(settings.check_settings());
        let mut warnings =
            config.get_key_config(&self.files.producer_keys).list_missing_records()?;
        warnings
            .extend(config.describe_retention(&settings.identity, settings.latest_roster)?.warning);
        warnings.extend(
            self.is_store_damaged.then(|| {
                "state.redb is damaged, so a start sets it aside and rebuilds it".to_owned()
            }),
        );
        findings.extend(warnings.iter().map(|it| Check::Configuration.build_finding(Warning, it)));
        if findings.iter().all(|finding| finding.check != Check::Configuration) {
            findings.push(Check::Configuration.build_finding(Passed, "the relay can start"));
        }
        let members = self.list_members();
        let banned_count = members.iter().filter(|it| self.bans.contains(&it.identity)).count();
        findings.extend(members::check_bans(banned_count, members.len()));
        Ok(findings)
    }

    /// Runs every check. With `is_strict`, a warning makes the host unfit.
    pub async fn check_all(&self, workload: Workload, is_strict: bool) -> Result<Report> {
        let mut findings = self.check_offline()?;
        let mut relay = LocalRelay::new(self.config);
        findings.extend(check_running_relay(&relay, &findings).await);
        findings.extend(self.check_network(&mut relay).await);
        findings.push(disk::check_disk(&self.config.data_directory, &mut relay, workload).await);
        findings.sort_by_key(|finding| finding.check);
        let has_outcome = |outcome| findings.iter().any(|finding| finding.outcome == outcome);
        let verdict = if has_outcome(Failed) || (is_strict && has_outcome(Warning)) {
            Verdict::Unfit
        } else if has_outcome(Skipped) {
            Verdict::Incomplete
        } else {
            Verdict::Fit
        };
        let monthly_traffic = workload.estimate_traffic(&self.config.network);
        Ok(Report { verdict, findings, monthly_traffic })
    }

    async fn check_network(&self, relay: &mut LocalRelay) -> Vec<Finding> {
        use Check::{Address, Clock, Downlink, Identity, LargePackets, Uplink};
        let (endpoint, network) = (&self.endpoint, &self.config.network);
        let mut members = self.list_members();
        members.retain(|member| !self.bans.contains(&member.identity));
        let survey = Survey::ask_members(endpoint, &members).await;
        let identity = self.files.identity_key.get_public_key();
        let is_listed =
            self.latest_roster.as_ref().is_some_and(|it| it.find_node(&identity).is_some());
        let mut findings = vec![survey.check_reachability(is_listed)];
        if survey.answers.is_empty() {
            let checks = [Identity, Clock, Address, LargePackets, Downlink, Uplink];
            findings.extend(
                checks.map(|it| it.build_finding(Skipped, survey.explain_missing_answers())),
            );
            return findings;
        }
        let identity = survey.check_identity(endpoint, relay).await;
        findings.push(identity.unwrap_or_else(|reason| Identity.build_finding(Skipped, reason)));
        findings.push(survey.check_clock());
        let [address, packets] =
            paths::check_paths(endpoint, network, relay, &survey.answers).await;
        if packets.outcome == Failed {
            let reason = "the measurement needs large packets: fix those first";
            findings.extend([Downlink, Uplink].map(|check| check.build_finding(Skipped, reason)));
        } else {
            let declared_mbit = self.get_settings().get_uplink_mbit().into();
            let answers = &survey.answers;
            findings
                .extend(link_rate::check_link_rates(endpoint, relay, answers, declared_mbit).await);
        }
        findings.extend([address, packets]);
        findings
    }

    fn get_settings(&self) -> NodeSettings<'_> {
        NodeSettings {
            network: &self.config.network,
            identity: self.files.identity_key.get_public_key(),
            has_producer_key: !self.files.producer_keys.is_empty() || self.config.signer.is_some(),
            latest_roster: self.latest_roster.as_deref(),
            // A start applies the roster file.
            active_roster: (self
                .latest_roster
                .as_ref()
                .filter(|it| self.stored_rosters.has_taken_effect(it)))
            .or(self.stored_rosters.get_active())
            .map(Arc::as_ref),
            advertised: self.stored_rosters.get_addresses().and_then(|it| it.advertised.as_ref()),
        }
    }

    /// Lists the nodes that the relay dials unless it has banned them. A private node must not reveal its
    /// address to others.
    fn list_members(&self) -> Vec<Member> {
        let (network, identity) = (&self.config.network, self.files.identity_key.get_public_key());
        // The nodes that only a pending roster lists need not run yet.
        let roster = self.get_settings().find_listing_active_roster();
        let roster = roster.or(self.latest_roster.as_deref()).filter(|roster| {
            network.peers.is_empty()
                || (network.listen_address.is_some() && roster.find_node(&identity).is_some())
        });
        let nodes = roster.iter().flat_map(|roster| &roster.nodes);
        let mut addresses = BTreeMap::from_iter(nodes.map(|it| (it.identity, it.address.as_str())));
        for announced in self.stored_rosters.get_addresses().iter().flat_map(|it| &it.announcements)
        {
            let address = addresses.get_mut(&announced.signature.signer);
            if let Some(address) = address.filter(|it| **it == announced.listed_address) {
                *address = &announced.address;
            }
        }
        addresses.extend(network.peers.iter().map(|it| (it.identity, it.address.as_str())));
        addresses.retain(|it, _| *it != identity && !network.private_peers.contains(it));
        let build_member = |(identity, address): (PublicKey, &str)| {
            let entry = self.latest_roster.as_ref().and_then(|it| it.find_node(&identity));
            Member { identity, name: entry.and_then(|it| it.name.clone()), address: address.into() }
        };
        addresses.into_iter().map(build_member).collect()
    }
}

/// The running relay may have other limits than this process, and knows of further problems.
async fn check_running_relay(relay: &LocalRelay, findings: &[Finding]) -> Vec<Finding> {
    let (outcome, messages) = match relay.list_warnings().await {
        Ok(None) => (NotApplicable, vec!["no relay runs with this data_directory".to_owned()]),
        Ok(Some(mut warnings)) => {
            warnings.retain(|warning| findings.iter().all(|it| it.message != *warning));
            match warnings.is_empty() {
                true => (Passed, vec!["the running relay has no further warning".to_owned()]),
                false => (Warning, warnings),
            }
        }
        Err(reason) => (Skipped, vec![reason]),
    };
    messages.iter().map(|message| Check::Relay.build_finding(outcome, message)).collect()
}
