//! Detecting a downlink that is too slow for pushes.
//!
//! Dozens of peers push independently, and their socket buffers hold many seconds of such a link.
//! Old blocks then delay new ones, heartbeats time out, and repair repeats what is already queued.
//! So a node that finds its downlink this slow unsubscribes, which also ends its duties, and
//! `slow_pull` requests every chunk until the link is fast again.

use witness_commitment::CHUNK_LEN;

use super::slow_pull::SlowLink;
use crate::delay::get_quantile;
use crate::downlink::Downlink;
use crate::limits::{MILLISECOND_US, SECOND_US};
use crate::node::Node;
use crate::peer::Slot;
use crate::{ChunkScheme, Timestamp};

/// A link is slow if one chunk takes longer: 40 Mbit/s, or 175 Mbit/s if peers are far ahead.
const SLOW_CHUNK_US: u64 = 13 * MILLISECOND_US;
const OUTPACED_CHUNK_US: u64 = 3 * MILLISECOND_US;
/// It must also be this many times slower than their links. A node that is only behind for a while
/// would otherwise never find its link fast again.
const OUTPACED_FACTOR: u64 = 3;
/// Their lead is then this much more than what this node has received during the congestion.
const LEAD_CHUNKS_MIN: u64 = 32;
/// The peer that is compared. Most of the others may be as slow as this node.
const LEAD_PERCENTILE: usize = 85;
/// A heartbeat with a longer queueing delay has waited behind chunks.
const QUEUE_US: u64 = 25 * MILLISECOND_US;
/// A queue at a low rate for this long starts the mode. A pause this long ends a `Congestion`.
const DETECTION_US: u64 = 60 * MILLISECOND_US;
/// A peer that fell silent this long before the congestion has failed, and says nothing about it.
pub(crate) const FAILED_LEAD_US: u64 = 300 * MILLISECOND_US;
/// The mode ends if the link has had no queue for this long.
const LIFETIME_US: u64 = 60 * SECOND_US;

/// The latest period during which the downlink had a queue.
#[derive(Debug, Default)]
pub(crate) struct Congestion {
    started_at: Timestamp,
    pub sampled_at: Timestamp,
    /// The node's total at `started_at`.
    received_bytes: u64,
}

impl<S: ChunkScheme> Node<S> {
    /// Returns false if the peer in `slot` must not push to this node. A sentry keeps its private
    /// peers' pushes, because a producer among them hands its chunks over that way.
    pub(crate) fn accepts_pushes(&self, slot: Slot) -> bool {
        self.slow_link.is_none() || (self.topology.has_cell() && self.peers[slot].cell.is_none())
    }

    /// Returns true if the downlink is slow, or has just begun to look so.
    pub(crate) fn is_link_slow(&self, now: Timestamp) -> bool {
        self.slow_link.is_some()
            || (self.congestion.sampled_at > 0
                && now < self.congestion.sampled_at + DETECTION_US
                && self.is_rate_low(now))
    }

    pub(crate) fn count_received_bytes(&self) -> u64 {
        self.counters.chunk_bytes_received + self.counters.padding_bytes_received
    }

    fn count_congestion_chunks(&self) -> u64 {
        (self.count_received_bytes() - self.congestion.received_bytes) / CHUNK_LEN as u64
    }

    /// Returns the time per chunk beyond which the link counts as slow. Where all links are alike,
    /// the cell needs every member's uplink.
    fn get_slow_chunk_us(&self) -> u64 {
        let lead_min = self.count_congestion_chunks() + LEAD_CHUNKS_MIN;
        let is_outpaced = self.transfers.iter().filter(|it| it.is_live()).any(|transfer| {
            let counts = self.peers.iter().map(|(slot, _)| transfer.exchanges[slot].summary_count);
            get_quantile(counts.map(u64::from).collect(), LEAD_PERCENTILE)
                >= Some(u64::from(transfer.held_count) + lead_min)
        });
        let outpaced_us = || {
            (OUTPACED_FACTOR * self.get_fast_peer_chunk_us())
                .clamp(OUTPACED_CHUNK_US, SLOW_CHUNK_US)
        };
        if is_outpaced { outpaced_us() } else { SLOW_CHUNK_US }
    }

    /// Returns the time per chunk that a fast member reports for its uplink, or without a cell a fast peer.
    fn get_fast_peer_chunk_us(&self) -> u64 {
        let peers = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_cell_member() || !self.topology.has_cell());
        let costs_us = peers.map(|(_, peer)| peer.duty_cost_us).collect();
        let cost_us = get_quantile(costs_us, 100 - LEAD_PERCENTILE).unwrap_or(0);
        cost_us / (self.topology.live_member_count as u64 + 1)
    }

    /// Judges the rate since the congestion began. Its first chunk was partly received before.
    fn is_rate_low(&self, now: Timestamp) -> bool {
        self.count_congestion_chunks().saturating_sub(1) * self.get_slow_chunk_us()
            <= now - self.congestion.started_at
    }

    /// Returns true if the heartbeats of most peers are delayed, which only this node's downlink
    /// explains. A heartbeat behind a chunk may not have arrived at all.
    fn has_downlink_queue(&self, now: Timestamp) -> bool {
        let is_continued = now < self.congestion.sampled_at + DETECTION_US;
        let started_at = if is_continued { self.congestion.started_at } else { now };
        let (mut peer_count, mut delayed_count, mut silent_count) = (0, 0, 0);
        for (_, peer) in self.peers.iter() {
            // On a cold connection, heartbeats wait for the congestion window instead of the link.
            if !peer.is_cold(now) && peer.expected_by + FAILED_LEAD_US > started_at {
                peer_count += 1;
                let queue_us = peer.loss.discount_holds(now, peer.delay.inbound_queue_us);
                let is_silent =
                    peer.loss.discount_holds(now, now.saturating_sub(peer.expected_by)) > 0;
                delayed_count += u32::from(!is_silent && queue_us > QUEUE_US);
                silent_count += u32::from(is_silent);
            }
        }
        peer_count > 1 && delayed_count > 0 && (delayed_count + silent_count) * 3 >= peer_count * 2
    }

    pub(crate) fn update_slow_link(&mut self, now: Timestamp) {
        let has_queue =
            self.transfers.iter().any(|it| !it.is_complete()) && self.has_downlink_queue(now);
        if has_queue {
            if now >= self.congestion.sampled_at + DETECTION_US {
                let received_bytes = self.count_received_bytes();
                self.congestion = Congestion { started_at: now, sampled_at: now, received_bytes };
            }
            self.congestion.sampled_at = now;
        }
        if self.slow_link.is_some() {
            let slow_chunk_us = self.get_slow_chunk_us();
            self.slow_link.iter_mut().for_each(|link| link.record_threshold(slow_chunk_us));
            if now > self.congestion.sampled_at + LIFETIME_US {
                self.end_slow_link(now);
            }
            self.fill_slow_window(now);
        } else if has_queue
            && now >= self.congestion.started_at + DETECTION_US
            && self.is_rate_low(now)
            && self.can_unsubscribe()
        {
            let link = SlowLink::new(now, self.congestion.started_at, self.get_slow_chunk_us());
            self.slow_link = Some(link);
            self.update_subscriptions(now);
        }
    }

    fn can_unsubscribe(&self) -> bool {
        if self.topology.has_cell() {
            // If most peers have unsubscribed too, no member would be left to perform duties.
            return self.peers.iter().filter(|(_, peer)| peer.is_subscriber).count() * 2
                > self.peers.len();
        }
        // A single source causes no duplicates, and its pushes save a round trip. Unsubscribing also
        // cancels padding.
        let is_source = |slot: Slot| {
            self.transfers.iter().filter(|it| !it.is_complete()).any(|transfer| {
                let exchange = &transfer.exchanges[slot];
                exchange.useful_bytes > 0 || exchange.summary_count > transfer.held_count
            })
        };
        let has_padding = self.peers.iter().any(|(_, peer)| peer.padding_credit_bytes > 0);
        has_padding || self.peers.iter().filter(|(slot, _)| is_source(*slot)).count() > 1
    }

    pub(crate) fn end_slow_link(&mut self, now: Timestamp) {
        (self.slow_link, self.congestion) = Default::default();
        self.downlink = Downlink::default();
        self.pacer.restore_rate();
        self.update_subscriptions(now);
    }

    fn update_subscriptions(&mut self, now: Timestamp) {
        self.peers.list_slots().into_iter().for_each(|slot| self.enforce_budgets(now, slot));
    }
}
