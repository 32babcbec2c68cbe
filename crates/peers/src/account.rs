//! The budgets, ban and totals of one identity. They survive reconnects.

mod flood_cap;

use witness_commitment::CHUNK_LEN;
use witness_primitives::{FrameClass, KIB, MILLISECOND_US, SECOND_US, Timestamp, TokenBucket};

use self::flood_cap::FloodCap;
use crate::PeerCounters;
use crate::limits::*;

/// What a handshake costs the peer, which can cause one by dialing or by closing.
const HANDSHAKE_COST_BYTES: u64 = 8 * KIB;
/// The share of the wasted budget that may be outstanding. A peer that wastes all of its credit,
/// as a producer does with one bad block, keeps enough to earn more with its next block.
const CREDIT_PERCENT: u64 = 80;
/// A chunk on the wire, with its Merkle path, its offer and its TLS records.
const CHUNK_FRAME_BYTES_MAX: u64 = CHUNK_LEN as u64 + KIB;
/// A wasted chunk suspends probe credit for this long. Further ones in that time used earlier credit,
/// so a backlog of late chunks does not exhaust the probe budget.
const PROBE_DELAY_US: u64 = 100 * MILLISECOND_US;
/// The share of the wasted budget that excess frames may use. The rest is credit for the next block.
const EXCESS_PERCENT: u64 = 70;
/// Consecutive excess announcements for one height that show a backlog. An honest node forwards a
/// handful. They cost a sixth of the wasted budget, so the producer keeps credit for its next block.
const BACKLOG_ANNOUNCEMENT_COUNT: u32 = 8192;
/// The provisional frames that no sent chunk has paid for yet: the requests for several windows.
const PROVISIONAL_BYTES_MAX: u64 = 128 * KIB;
/// A sent chunk pays for one part in this many of its length: several frames for a full chunk.
const PROVISIONAL_REFUND_DIVISOR: u64 = 64;
/// A useful chunk pays for routine frames of one part in this many of its length, such as the offer
/// that follows it in a range of thousands of witnesses a second.
const CONTROL_REFUND_DIVISOR: u64 = 64;
/// A sent chunk pays for forecasts of one part in this many of its length. A client's reports on 60 MiB
/// take about 20 KB.
const FORECAST_REFUND_DIVISOR: u64 = 2048;
/// The share of the wasted budget that pays for forecasts of withheld witnesses before their own budget
/// does. Honest peers send them too, and a faulty producer must not suspend every link for the next turn.
const WITHHELD_FORECAST_PERCENT: u64 = 40;
/// The part of the control burst that forecasts leave to other frames.
const CONTROL_RESERVED_BYTES: u64 = CONTROL_BURST_BYTES * 3 / 4;
/// A peer floods if it sends useless bytes while this share of their budget is used.
const FLOODING_PERCENT: u64 = 50;
/// How long a peer is out of good standing after a flood, and after an offense.
const FLOODING_US: u64 = 5 * SECOND_US;
const OFFENDING_US: u64 = 30 * SECOND_US;
/// An offense other than an invalid chunk costs `OFFENSE_COST_FACTOR` times its length, so that the second
/// full frame bans.
const OFFENSE_COST_FACTOR: u64 = 8;
/// The first ban. Each further one doubles, up to `BAN_LEVEL_MAX` times.
const BAN_US: u64 = 2 * SECOND_US;
const BAN_LEVEL_MAX: u32 = 8;
/// A ban that starts this long after the end of the previous one lasts `BAN_US` again.
const BAN_RESET_US: u64 = 600 * SECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Account {
    flood_cap: FloodCap,
    /// The offers and requests in `flood_cap` that a sent chunk can still refund.
    unanswered_bytes: u64,
    control: TokenBucket<CONTROL_BURST_BYTES, CONTROL_BYTES_PER_S>,
    useless: TokenBucket<USELESS_BURST_BYTES, USELESS_BYTES_PER_S>,
    wasted: TokenBucket<WASTED_BURST_BYTES, WASTED_BYTES_PER_S>,
    probes: TokenBucket<PROBE_BURST_BYTES, PROBE_BYTES_PER_S>,
    probe_allowed_from: Timestamp,
    invalid: TokenBucket<INVALID_BURST_BYTES, INVALID_BYTES_PER_S>,
    padding: TokenBucket<PADDING_BURST_BYTES, PADDING_BYTES_PER_S>,
    /// Pays for wasted bytes before `wasted` does.
    earned_bytes: u64,
    provisional_bytes: u64,
    forecasts: TokenBucket<FORECAST_BURST_BYTES, FORECAST_BYTES_PER_S>,
    /// Pays for forecasts before `control` and `forecasts` do.
    earned_forecast_bytes: u64,
    forecasts_suspended_until: Timestamp,
    /// The height of the latest excess announcement, and how many in a row have had it.
    excess_run: (u64, u32),
    /// Reads pause until then because the shared budget of useless bytes is exhausted.
    throttled_until: Timestamp,
    in_good_standing_from: Timestamp,
    banned_until: Timestamp,
    ban_level: u32,
    counters: PeerCounters,
}

impl Account {
    pub fn charge_handshake(&mut self, now: Timestamp) {
        self.flood_cap.charge_bytes(now, HANDSHAKE_COST_BYTES);
        self.useless.charge(now, HANDSHAKE_COST_BYTES);
    }

    pub fn charge_frame(&mut self, now: Timestamp, len: u64, class: FrameClass) {
        if class != FrameClass::Useful {
            self.flood_cap.charge_bytes(now, len);
        }
        if class == FrameClass::Provisional {
            self.add_unanswered(len);
        }
        self.charge_budgets(now, len, class);
    }

    fn add_unanswered(&mut self, len: u64) {
        self.unanswered_bytes = (self.unanswered_bytes + len).min(PROVISIONAL_BYTES_MAX);
    }

    fn charge_budgets(&mut self, now: Timestamp, len: u64, class: FrameClass) {
        match class {
            FrameClass::Useful => {}
            FrameClass::Provisional if self.provisional_bytes + len <= PROVISIONAL_BYTES_MAX => {
                self.provisional_bytes += len
            }
            FrameClass::Provisional => self.charge_budgets(now, len, FrameClass::Control),
            FrameClass::Control if self.control.try_charge(now, len) => {}
            FrameClass::Surplus if self.wasted.get_used_percent(now) < EXCESS_PERCENT => {
                self.counters.wasted_bytes_received += len;
                self.wasted.charge(now, len);
            }
            FrameClass::Control | FrameClass::Surplus | FrameClass::Useless => {
                self.counters.useless_bytes_received += len;
                self.useless.charge(now, len);
                if self.useless.get_used_percent(now) >= FLOODING_PERCENT {
                    self.suspend_standing(self.useless.get_debt_end().max(now) + FLOODING_US);
                }
            }
            FrameClass::Wasted => {
                self.counters.wasted_bytes_received += len;
                self.charge_wasted(now, len);
            }
        }
    }

    /// Returns the useless bytes that are charged beyond `USELESS_RESERVED_BYTES`.
    pub fn get_unreserved_bytes(&self, now: Timestamp) -> u64 {
        self.get_reserve_time().saturating_sub(now) * USELESS_BYTES_PER_S / SECOND_US
    }

    /// Returns the time from which the useless bytes are within `USELESS_RESERVED_BYTES`.
    fn get_reserve_time(&self) -> Timestamp {
        self.useless.get_refill_time(USELESS_RESERVED_BYTES)
    }

    /// Pauses reads until `until`, but only while the identity is beyond its reserved part.
    pub fn throttle_reads(&mut self, until: Timestamp) {
        self.throttled_until = until.min(self.get_reserve_time());
        self.suspend_standing(self.throttled_until + FLOODING_US);
    }

    /// Counts an excess announcement. Returns true once per `BACKLOG_ANNOUNCEMENT_COUNT`.
    pub fn count_excess(&mut self, height: u64) -> bool {
        let count = if self.excess_run.0 == height { self.excess_run.1 + 1 } else { 1 };
        self.excess_run = (height, count % BACKLOG_ANNOUNCEMENT_COUNT);
        count == BACKLOG_ANNOUNCEMENT_COUNT
    }

    /// Refunds `len` bytes to the wasted budget, and to `earned_bytes` what does not fit in it.
    pub fn refund_wasted(&mut self, now: Timestamp, len: u64) {
        self.flood_cap.refund_bytes(len);
        let refund_bytes = len.min(WASTED_BURST_BYTES - self.wasted.get_balance(now));
        self.wasted.refund(refund_bytes);
        self.earned_bytes = (self.earned_bytes + len - refund_bytes).min(EARNED_BYTES_MAX);
    }

    fn charge_wasted(&mut self, now: Timestamp, len: u64) {
        if self.get_budget_credit_bytes(now) < CHUNK_LEN as u64 && self.has_probe_credit(now) {
            self.probes.charge(now, CHUNK_LEN as u64);
        }
        self.probe_allowed_from = now + PROBE_DELAY_US;
        self.wasted.charge(now, len.saturating_sub(self.earned_bytes));
        self.earned_bytes = self.earned_bytes.saturating_sub(len);
    }

    /// Returns true if `len` bytes of forecasts exhaust their budget, or the wasted one.
    pub fn charge_forecasts(&mut self, now: Timestamp, len: u64, is_withheld: bool) -> bool {
        let earned_len = len.min(self.earned_forecast_bytes);
        self.earned_forecast_bytes -= earned_len;
        self.flood_cap.charge_bytes(now, len);
        self.add_unanswered(len);
        let spare_len = self.control.get_balance(now).saturating_sub(CONTROL_RESERVED_BYTES);
        let control_len = (len - earned_len).min(spare_len);
        self.control.charge(now, control_len);
        let excess_len = len - earned_len - control_len;
        if excess_len == 0 {
            return false;
        }
        self.counters.wasted_bytes_received += excess_len;
        if !is_withheld || self.wasted.get_used_percent(now) >= WITHHELD_FORECAST_PERCENT {
            self.forecasts.charge(now, excess_len);
        }
        self.wasted.charge(now, excess_len);
        let is_exhausted = self.forecasts.get_debt_end().max(self.wasted.get_debt_end()) > now;
        if is_exhausted {
            self.forecasts_suspended_until = (self.forecasts)
                .get_refill_time(FORECAST_BURST_BYTES / 2)
                .max(self.wasted.get_refill_time(WASTED_BURST_BYTES - FORECAST_BURST_BYTES / 2));
        }
        is_exhausted
    }

    /// Forecasts resume early once the chunks on the link have paid for the rest of the refill.
    pub fn are_forecasts_suspended(&self, now: Timestamp) -> bool {
        let remaining_us = self.forecasts_suspended_until.saturating_sub(now);
        remaining_us * FORECAST_BYTES_PER_S / SECOND_US > self.earned_forecast_bytes
    }

    fn pay_for_forecasts(&mut self, len: u64) {
        self.earned_forecast_bytes = (self.earned_forecast_bytes + len).min(EARNED_BYTES_MAX);
    }

    fn suspend_standing(&mut self, until: Timestamp) {
        self.in_good_standing_from = self.in_good_standing_from.max(until);
    }

    pub fn record_useful_chunk(&mut self, now: Timestamp, len: u64) {
        self.counters.useful_bytes_received += len;
        self.flood_cap.refund_bytes(len / 2);
        self.control.refund(len / CONTROL_REFUND_DIVISOR);
        let earned_bytes = self.earned_bytes + len / 2;
        self.earned_bytes = earned_bytes.min(EARNED_BYTES_MAX);
        if self.is_wasted_budget_exhausted(now) {
            self.wasted.refund(earned_bytes - self.earned_bytes);
        }
        self.padding.refund(len);
        self.pay_for_forecasts(len / 2);
    }

    pub fn charge_padding(&mut self, now: Timestamp, len: u64) {
        self.padding.charge(now, len);
    }

    pub fn has_padding_budget(&self, now: Timestamp) -> bool {
        self.padding.get_debt_end() <= now
    }

    pub fn record_sent_chunk(&mut self, len: u64) {
        self.counters.chunk_bytes_sent += len;
        self.padding.refund(len);
        self.pay_for_forecasts(len / FORECAST_REFUND_DIVISOR);
        let answered_bytes = self.unanswered_bytes.min(ANSWERED_REQUEST_BYTES);
        self.unanswered_bytes -= answered_bytes;
        self.flood_cap.refund_bytes(answered_bytes);
        self.provisional_bytes =
            self.provisional_bytes.saturating_sub(len / PROVISIONAL_REFUND_DIVISOR);
    }

    /// Charges an offense, and bans the identity if that exhausts its invalid budget.
    pub fn charge_offense(&mut self, now: Timestamp, len: u64, is_invalid_chunk: bool) {
        self.counters.penalty_count += 1;
        self.counters.invalid_bytes_received += len;
        self.flood_cap.charge_bytes(now, len);
        self.suspend_standing(now + OFFENDING_US);
        let cost = if is_invalid_chunk {
            self.charge_wasted(now, len);
            len
        } else {
            self.useless.charge(now, len);
            len * OFFENSE_COST_FACTOR
        };
        self.invalid.charge(now, cost.max(CHUNK_LEN as u64));
        if self.invalid.get_debt_end() > now {
            if now > self.banned_until + BAN_RESET_US {
                self.ban_level = 0;
            }
            self.banned_until = now + (BAN_US << self.ban_level);
            self.ban_level = (self.ban_level + 1).min(BAN_LEVEL_MAX);
            self.counters.ban_count += 1;
        }
    }

    pub fn get_credit_bytes(&self, now: Timestamp) -> u64 {
        let probe_bytes = if self.has_probe_credit(now) { CHUNK_LEN as u64 } else { 0 };
        self.get_budget_credit_bytes(now).max(probe_bytes)
    }

    /// Returns how many requested or pushed chunks may be outstanding in total. Reads do not pause
    /// even if all of them are wasted. A probe may use the reserve of the other frames.
    pub fn get_outstanding_count_max(&self, now: Timestamp) -> u32 {
        let count_chunks = |limit| self.flood_cap.get_spare_bytes(limit) / CHUNK_FRAME_BYTES_MAX;
        let may_probe = self.has_probe_credit(now) && count_chunks(FLOOD_PROBE_BYTES) > 0;
        count_chunks(FLOOD_CREDIT_BYTES).max(may_probe.into()).try_into().unwrap_or(u32::MAX)
    }

    /// Useful chunks earn it, and the unused wasted budget covers it, so it stays within P5.
    pub fn get_read_ahead_bytes(&self, now: Timestamp) -> u64 {
        let bytes = self.earned_bytes.min(self.wasted.get_balance(now));
        if self.is_in_good_standing(now) { bytes } else { 0 }
    }

    pub fn get_earned_bytes(&self) -> u64 {
        self.earned_bytes
    }

    fn get_budget_credit_bytes(&self, now: Timestamp) -> u64 {
        (self.wasted.get_balance(now) + self.earned_bytes) * CREDIT_PERCENT / 100
    }

    fn has_probe_credit(&self, now: Timestamp) -> bool {
        now >= self.probe_allowed_from && self.probes.get_balance(now) >= CHUNK_LEN as u64
    }

    /// Returns true if the wasted budget, without `earned_bytes`, is credit for less than one chunk.
    pub fn is_wasted_budget_exhausted(&self, now: Timestamp) -> bool {
        self.wasted.get_balance(now) * CREDIT_PERCENT / 100 < CHUNK_LEN as u64
    }

    /// Returns the time before which nothing may be read from this identity.
    pub fn get_debt_end(&self) -> Timestamp {
        self.useless.get_debt_end().max(self.throttled_until).max(self.flood_cap.get_debt_end())
    }

    pub fn get_ban_end(&self) -> Timestamp {
        self.banned_until
    }

    pub fn is_in_good_standing(&self, now: Timestamp) -> bool {
        let is_capped =
            matches!(self.flood_cap.get_debt_end(), end @ 1.. if now < end + FLOODING_US);
        now >= self.in_good_standing_from && !is_capped
    }

    pub fn get_counters(&self) -> PeerCounters {
        self.counters
    }
}

impl std::ops::Add for PeerCounters {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            penalty_count: self.penalty_count + other.penalty_count,
            ban_count: self.ban_count + other.ban_count,
            useful_bytes_received: self.useful_bytes_received + other.useful_bytes_received,
            wasted_bytes_received: self.wasted_bytes_received + other.wasted_bytes_received,
            useless_bytes_received: self.useless_bytes_received + other.useless_bytes_received,
            invalid_bytes_received: self.invalid_bytes_received + other.invalid_bytes_received,
            chunk_bytes_sent: self.chunk_bytes_sent + other.chunk_bytes_sent,
        }
    }
}
