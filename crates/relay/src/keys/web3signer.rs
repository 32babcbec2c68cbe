//! A secp256k1 key that stays in Web3Signer's `eth1` mode. Its key file only says where it is.
//!
//! `POST /api/v1/eth1/sign/PUBLIC_KEY` signs the Keccak-256 hash of `data`, without a prefix, and returns
//! `r`, a low `s` and `v` (27 or 28). It signs anything, so the signing record stays with this process.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{ACCEPT, CONTENT_TYPE};
use hyper::{Method, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, InconsistentKeys, RootCertStore};
use serde::Deserialize;
use sha3::{Digest, Keccak256};
use tower::util::ServiceFn;
use tracing::{info, warn};
use witness_commitment::{
    Announcement, ChainId, Commitment, Hash, PublicKey, Signature, VerifiedAnnouncement,
};

use crate::address::resolve_name;
use crate::files::{get_parent_directory, parse_toml, read_text};

/// The table by which a key file is recognized.
pub(super) const TABLE_HEADER: &str = "[web3signer]";

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// One probe in this many also requests a signature, as does the first, and the first after a failure.
const SIGNING_PROBE_DIVISOR: u64 = 60;
/// The chain of a probe's commitment. That is always the same, so it is no part of any equivocation.
const PROBE_CHAIN_ID: &str = "witness-relay-signer-probe";
/// For each call. A relay waits 3 s for its signer, and so learns the cause.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// It is divided among the addresses of the server's name, so that a call reaches each of them.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// 250,000 public keys. The list has no pages.
const KEY_LIST_BYTES_MAX: usize = 32 << 20;
const SIGNATURE_BYTES_MAX: usize = 1 << 10;

type ResolveHost = fn(Name) -> BoxFuture<'static, io::Result<std::vec::IntoIter<SocketAddr>>>;
type HttpClient = Client<HttpsConnector<HttpConnector<ServiceFn<ResolveHost>>>, Full<Bytes>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    web3signer: Settings,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    url: String,
    address: String,
    ca_file: Option<PathBuf>,
    /// A certificate chain and its private key.
    client_certificate_file: Option<PathBuf>,
}

/// A client for one key.
pub struct Web3Signer {
    pub(super) address: PublicKey,
    /// Without a trailing slash.
    url: String,
    client: HttpClient,
    /// The public key in hexadecimal, once the server has listed it.
    identifier: Mutex<Option<String>>,
    last_error: Mutex<Option<String>>,
    /// What the latest signature failed for. A server can list a key with which it cannot sign.
    failed_request: Mutex<Option<(Commitment, ChainId)>>,
}

impl Web3Signer {
    /// Parses the `text` of the key file `path`, and reads its certificates. It does not connect.
    pub(super) fn parse_text(path: &Path, text: &str) -> Result<Self> {
        let Document { web3signer: settings } = parse_toml(path, text)?;
        // No error quotes its value, which may be a secret.
        let address =
            settings.address.parse().ok().filter(|it| PublicKey::get_address(it).is_some());
        let address = address.with_context(|| {
            format!("{}: address: expected 40 hexadecimal digits", path.display())
        })?;
        let client = settings.build_client(get_parent_directory(path));
        Ok(Self {
            client: client.with_context(|| path.display().to_string())?,
            address,
            url: settings.url.trim_end_matches('/').to_owned(),
            identifier: Mutex::default(),
            failed_request: Mutex::default(),
            last_error: Mutex::new(Some("Web3Signer has not replied yet".to_owned())),
        })
    }

    /// Returns why the latest probe or signature failed.
    pub(super) fn get_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Checks that the server has the key and can sign, and so keeps a connection open, for as long as the runtime runs.
    /// It also repeats a failed signature, which is on record, because no publish may follow it.
    /// It requests no signature until `has_record` returns true.
    pub(crate) async fn probe_server(self: Arc<Self>, has_record: impl Fn() -> bool) {
        while !has_record() {
            self.set_error(self.fetch_identifier().await.err().map(|it| self.describe_error(&it)));
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        for probe_index in 0_u64.. {
            let result = self.fetch_identifier().await;
            let is_signature_due =
                probe_index.is_multiple_of(SIGNING_PROBE_DIVISOR) || self.get_error().is_some();
            let failed_request = self.failed_request.lock().clone();
            let request = failed_request.or_else(|| is_signature_due.then(|| self.build_probe()));
            match (result, request) {
                (Ok(_), Some((commitment, chain_id))) => {
                    _ = self.sign_commitment(commitment, &chain_id).await;
                }
                (result, _) => self.set_error(result.err().map(|it| self.describe_error(&it))),
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    fn build_probe(&self) -> (Commitment, ChainId) {
        let commitment = Commitment {
            height: 0,
            block_hash: Hash([0; 32]),
            witness_len: 0,
            witness_root: Hash([0; 32]),
            producer: self.address,
        };
        (commitment, PROBE_CHAIN_ID.parse().expect("its length is valid"))
    }

    fn set_error(&self, error: Option<String>) {
        if std::mem::replace(&mut *self.last_error.lock(), error.clone()) != error {
            match error {
                Some(error) => warn!("{error}"),
                None => info!(producer = %self.address, "Web3Signer is ready"),
            }
        }
    }

    /// Returns only a signature that verifies. The error is a message for the operator.
    pub(super) async fn sign_commitment(
        &self,
        commitment: Commitment,
        chain_id: &ChainId,
    ) -> Result<VerifiedAnnouncement, String> {
        let steps = async {
            let known_identifier = self.identifier.lock().clone();
            let identifier = match known_identifier {
                Some(identifier) => identifier,
                None => self.fetch_identifier().await?,
            };
            let data = hex::encode(commitment.encode_signed_message(chain_id));
            let (path, body) =
                (format!("sign/0x{identifier}"), format!(r#"{{"data":"0x{data}"}}"#));
            let signature = parse_signature(
                &self.send_request(Method::POST, &path, body, SIGNATURE_BYTES_MAX).await?,
            )
            .context("its response is not r, s and v in hexadecimal")?;
            Announcement { commitment, signature }
                .verify(chain_id)
                .context("its signature is invalid")
        };
        let result = steps.await.map_err(|error| self.describe_error(&error));
        *self.failed_request.lock() = result.is_err().then(|| (commitment, chain_id.clone()));
        self.set_error(result.as_ref().err().cloned());
        result
    }

    async fn fetch_identifier(&self) -> Result<String> {
        let body =
            self.send_request(Method::GET, "publicKeys", String::new(), KEY_LIST_BYTES_MAX).await?;
        let keys: Vec<&str> =
            serde_json::from_slice(&body).ok().context("its response is not a list of keys")?;
        // Hashing a long list in each probe would delay the API's thread.
        let known_identifier = self.identifier.lock().clone();
        if let Some(known) =
            known_identifier.filter(|known| keys.iter().any(|it| it.ends_with(known)))
        {
            return Ok(known);
        }
        let key = (keys.iter().filter_map(|key| decode_hex::<64>(key.as_bytes())))
            .find(|key| Some(&Keccak256::digest(key)[12..]) == self.address.get_address())
            .context("it has no key with that address")?;
        Ok(self.identifier.lock().insert(hex::encode(key)).clone())
    }

    /// Returns the body of a 200. An error never quotes the response.
    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: String,
        response_len_max: usize,
    ) -> Result<Bytes> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}/api/v1/eth1/{path}", self.url))
            .header(CONTENT_TYPE, "application/json")
            .header(ACCEPT, "*/*")
            .body(Full::from(body))?;
        let steps = async {
            let response = self.client.request(request).await?;
            match response.status() {
                StatusCode::OK => {}
                StatusCode::FORBIDDEN => {
                    bail!("HTTP 403: add the host to its --http-host-allowlist")
                }
                StatusCode::NOT_FOUND => {
                    bail!("HTTP 404: it lacks the key, or is not in eth1 mode")
                }
                status => bail!("HTTP {}", status.as_u16()),
            }
            let body = Limited::new(response.into_body(), response_len_max).collect().await;
            let describe_failure = |error| {
                anyhow!(
                    "cannot read a response of at most {response_len_max} bytes to {path}: {error}"
                )
            };
            Ok(body.map_err(describe_failure)?.to_bytes())
        };
        let result = tokio::time::timeout(CALL_TIMEOUT, steps).await;
        result.map_err(|_| anyhow!("no response within {CALL_TIMEOUT:?}"))?
    }

    fn describe_error(&self, error: &anyhow::Error) -> String {
        let Self { address, url, .. } = self;
        format!("cannot use the key {address} in Web3Signer at {url}: {error:#}")
            .replace(char::is_control, " ")
    }
}

impl Settings {
    fn build_client(&self, directory: &Path) -> Result<HttpClient> {
        let uri = self.url.parse::<Uri>().ok().filter(|_| !self.url.contains(['@', '?', '#']));
        match uri.as_ref().and_then(Uri::scheme_str) {
            Some("https") => ensure!(self.ca_file.is_some(), "an https url needs ca_file"),
            Some("http") => ensure!(
                self.ca_file.is_none() && self.client_certificate_file.is_none(),
                "ca_file and client_certificate_file need an https url"
            ),
            _ => {
                bail!("url: expected http://HOST:PORT or https://HOST:PORT, and optionally a path")
            }
        }
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.ca_file {
            let certificates =
                read_text(&directory.join(path)).and_then(|it| parse_certificates(&it));
            for certificate in certificates.context("ca_file")? {
                roots.add(certificate).context("ca_file")?;
            }
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let tls_config = match &self.client_certificate_file {
            None => builder.with_no_client_auth(),
            Some(path) => read_text(&directory.join(path))
                .and_then(|text| {
                    let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).ok();
                    let key = key.context("expected an unencrypted private key in PEM")?;
                    let key = provider.key_provider.load_private_key(key)?;
                    let key = CertifiedKey::new(parse_certificates(&text)?, key);
                    // Any other error is that of rustls's parser, which refuses X.509 version 1.
                    let mismatch = rustls::Error::InconsistentKeys(InconsistentKeys::KeyMismatch);
                    ensure!(
                        key.keys_match() != Err(mismatch),
                        "the private key is not that of the first certificate"
                    );
                    Ok(builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key))))
                })
                .context("client_certificate_file")?,
        };
        // The connector sets the port.
        let resolve_host: ResolveHost = |name| Box::pin(resolve_name((name.to_string(), 0)));
        let mut tcp_connector = HttpConnector::new_with_resolver(tower::service_fn(resolve_host));
        tcp_connector.set_nodelay(true);
        tcp_connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp_connector.enforce_http(false);
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls_config).https_or_http();
        let connector = connector.enable_http1().wrap_connector(tcp_connector);
        Ok(Client::builder(TokioExecutor::new()).build(connector))
    }
}

fn parse_certificates(text: &str) -> Result<Vec<CertificateDer<'static>>> {
    let certificates =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    certificates.ok().filter(|it| !it.is_empty()).context("expected certificates in PEM")
}

fn decode_hex<const LEN: usize>(text: &[u8]) -> Option<[u8; LEN]> {
    let mut bytes = [0; LEN];
    hex::decode_to_slice(text.trim_ascii().strip_prefix(b"0x")?, &mut bytes).ok()?;
    Some(bytes)
}

/// Moves the parity in `v` to the top bit of `s` (EIP-2098).
fn parse_signature(body: &[u8]) -> Option<Signature> {
    let [mut signature @ .., v @ (27 | 28)] = decode_hex::<65>(body)? else { return None };
    signature[32] |= (v - 27) << 7;
    Some(Signature(signature))
}
