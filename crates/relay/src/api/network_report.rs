//! `POST /v1/network/report`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;

use super::extract::{NoFields, Query};
use super::{ApiError, ApiHandle, ApiState, Cause, run_blocking};
use crate::network_report::{ReportError, create_report};

const DEFAULT_BLOCK_COUNT: usize = 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReportQuery {
    block_count: Option<usize>,
    last_height: Option<u64>,
}

pub(super) async fn post_report(
    State(api): ApiState,
    Query(query): Query<ReportQuery>,
    _: NoFields,
) -> Result<impl IntoResponse, ApiError> {
    let block_count = query.block_count.unwrap_or(DEFAULT_BLOCK_COUNT);
    let handles = (&api.relay, &ApiHandle(Arc::clone(&api)));
    let report = create_report(handles, &api.report_limiter, block_count, query.last_height).await;
    let report = report.map_err(|error| match error {
        ReportError::NotMember => ApiError::new(Cause::NoRoster, error),
        ReportError::BlockCount { .. } => ApiError::invalid_request(error),
        ReportError::Running | ReportError::RateLimited => {
            ApiError::new(Cause::TooManyReports, error)
        }
    })?;
    // A large report has megabytes, and this thread also delivers the witnesses.
    let encode = move || serde_json::to_vec(&report).expect("API types serialize to JSON");
    Ok(([(CONTENT_TYPE, "application/json")], run_blocking(encode).await))
}
