//! Request extractors whose rejections are the API's JSON errors.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::upload::read_bytes;
use super::{ApiError, Cause};

/// Holds a roster or a schedule of the greatest size.
const JSON_BYTES_MAX: usize = 16 << 20;
const UTF8_BOM: &[u8] = b"\xef\xbb\xbf";

pub(super) struct Path<T>(pub(super) T);

pub(super) struct Query<T>(pub(super) T);

/// A JSON body with any `Content-Type`, so that `curl -d` works, and an optional byte order mark.
pub(super) struct JsonBody<T, const BYTES_MAX: usize = JSON_BYTES_MAX>(pub(super) T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| ApiError::invalid_request(error.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query
            .map(|query| Self(query.0))
            .map_err(|error| ApiError::invalid_request(error.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync, const BYTES_MAX: usize> FromRequest<S>
    for JsonBody<T, BYTES_MAX>
{
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let body = read_json_bytes(request.into_body(), BYTES_MAX).await?;
        parse_json(body.strip_prefix(UTF8_BOM).unwrap_or(&body)).map(Self)
    }
}

/// The query or the body of a call that takes none. A body may also be `null` or `{}`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

impl<S: Send + Sync> FromRequest<S> for NoFields {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let body = read_json_bytes(request.into_body(), JSON_BYTES_MAX).await?;
        if !body.trim_ascii().is_empty() {
            parse_json::<Option<Self>>(&body)?;
        }
        Ok(Self {})
    }
}

async fn read_json_bytes(mut body: Body, bytes_max: usize) -> Result<Vec<u8>, ApiError> {
    let mut json = Vec::new();
    while let Some(bytes) = read_bytes(&mut body, || false).await? {
        if json.len() + bytes.len() > bytes_max {
            let message = format!("the JSON body has more than {bytes_max} bytes");
            return Err(ApiError::new(Cause::JsonTooLarge, message));
        }
        json.extend_from_slice(&bytes);
    }
    Ok(json)
}

/// The error names the field whose value is invalid.
pub(super) fn parse_json<T: DeserializeOwned>(json: &[u8]) -> Result<T, ApiError> {
    let value = axum::Json::from_bytes(json);
    value.map(|value| value.0).map_err(|error| ApiError::invalid_request(error.body_text()))
}

/// The query of a call that can wait.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct WaitQuery {
    pub(super) timeout_ms: u64,
}

/// The query of a witness read.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ReadQuery {
    pub(super) timeout_ms: u64,
    pub(super) stream: bool,
    /// Lets the relay write the witness to a shared buffer.
    pub(super) ticket: Option<witness_commitment::Hash>,
}

impl WaitQuery {
    pub(super) fn compute_deadline(&self) -> Instant {
        // 49 days, which cannot overflow the clock.
        Instant::now() + Duration::from_millis(self.timeout_ms.min(u32::MAX.into()))
    }
}
