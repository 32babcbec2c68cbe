//! The calls of a [`crate::Relay`], which run the HTTP handlers' functions without HTTP.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::extract::State;
use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use witness_client::types::{
    ChainBody, CommitmentBody, FinalizedBody, RosterResult, ScheduleBody, Status, VerdictBody,
};
use witness_commitment::{CHUNK_LEN, Commitment};
use witness_protocol::{BlockId, ChainView, PostedHeader, Roster, ScheduleUpdate, Verdict};

use super::chain::{EpochQuery, HeaderWait};
use super::extract::{JsonBody, Path, Query, ReadQuery, WaitQuery};
use super::publish::PublishQuery;
use super::server::ConnectionCloser;
use super::upload::WitnessBody;
use super::{Access, ApiHandle, chain, monitoring, publish, read};
use crate::error::Error;

impl ApiHandle {
    pub(crate) async fn put_chain(
        self,
        view: ChainView,
        headers: Vec<PostedHeader>,
    ) -> Result<ChainBody, Error> {
        let call = self.0.call_order.open_call();
        Ok(self.0.apply_chain_view(call, view, headers).await?)
    }

    pub(crate) async fn put_schedule(
        self,
        epoch: u64,
        update: ScheduleUpdate,
    ) -> Result<ScheduleBody, Error> {
        let query = Query(EpochQuery { epoch });
        Ok(chain::put_schedule(State(self.0), query, JsonBody(update)).await?.0)
    }

    pub(crate) async fn post_headers(
        self,
        epoch: u64,
        headers: &[PostedHeader],
    ) -> Result<(), Error> {
        let call = self.0.call_order.open_call();
        Ok(self.0.apply_headers(call, epoch, headers, HeaderWait::Nothing).await.map(drop)?)
    }

    pub(crate) async fn put_finalized(self, epoch: u64, height: u64) -> Result<(), Error> {
        let (query, body) = (Query(EpochQuery { epoch }), JsonBody(FinalizedBody { height }));
        Ok(chain::put_finalized(State(self.0), query, body).await.map(drop)?)
    }

    pub(crate) async fn put_roster(self, roster: Roster) -> Result<RosterResult, Error> {
        Ok(chain::put_roster(State(self.0), JsonBody(roster.into())).await?.0)
    }

    pub(crate) async fn publish_witness(
        self,
        epoch: u64,
        PostedHeader { height, block_hash, producer, witness_root }: PostedHeader,
        witness: Bytes,
        timeout: Duration,
    ) -> Result<CommitmentBody, Error> {
        let (timeout_ms, block) = (convert_timeout(timeout), Path(BlockId { height, block_hash }));
        let (producer, epoch) = (Some(producer), Some(epoch));
        let query = Query(PublishQuery { timeout_ms, producer, witness_root, epoch });
        let body = WitnessBody(axum::body::Body::new(CooperativeBody(witness)));
        Ok(publish::put_witness(State(self.0), Ok(block), Ok(query), Ok(body)).await?.0)
    }

    pub(crate) async fn read_witness(
        self,
        block: BlockId,
        timeout: Duration,
    ) -> Result<(Commitment, Vec<Bytes>), Error> {
        let query = ReadQuery { timeout_ms: convert_timeout(timeout), ..ReadQuery::default() };
        // The caller gets all chunks or an error, so a file needs no verification in advance.
        let closer = ConnectionCloser::default();
        let opened = read::open_witness(self.0, Access::Full, closer, block, &query, false);
        let (commitment, reader) = opened.await?;
        Ok((commitment, reader.read_all_chunks().await?))
    }

    pub(crate) async fn post_verdict(
        self,
        commitment: Commitment,
        result: Verdict,
    ) -> Result<(), Error> {
        let (block, query) = (Path(BlockId::from(&commitment)), Query(WaitQuery::default()));
        let body = JsonBody(VerdictBody { result, witness_root: Some(commitment.witness_root) });
        Ok(read::post_verdict(State(self.0), block, query, body).await.map(drop)?)
    }

    pub(crate) fn get_roster_version(&self) -> Option<u64> {
        self.0.relay.engine.query_node(|node| node.find_reported_roster_version())
    }

    pub(crate) async fn get_status(self) -> Status {
        monitoring::get_status(State(self.0)).await.0
    }
}

fn convert_timeout(timeout: Duration) -> u64 {
    timeout.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Yields a witness in chunks, and lets other calls run every few megabytes.
struct CooperativeBody(Bytes);

impl Body for CooperativeBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        ready!(tokio::task::coop::poll_proceed(context)).made_progress();
        let len = self.0.len().min(CHUNK_LEN);
        Poll::Ready((len > 0).then(|| Ok(Frame::data(self.0.split_to(len)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.0.len() as u64)
    }
}
