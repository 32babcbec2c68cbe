//! Steal time: the pauses in which the hypervisor runs none of a host's cores.
//!
//! Runs and pauses alternate. The schedule depends only on a seed, so the CPU model can look ahead.
//! It works in *run time*, a clock that stops during each pause.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, LogNormal};

use crate::calibration::{
    CONTENTION_INTERVAL, CONTENTION_SIGMA, STEAL_PAUSE_SIGMA, STEAL_RUN_MEAN,
};
use crate::time::Nanos;

#[derive(Clone, Copy, Default)]
struct Pause {
    start: Nanos,
    end: Nanos,
    /// The run time at both `start` and `end`.
    run_time: Nanos,
}

pub struct StealSchedule {
    /// The ratio of paused time to run time in a median `CONTENTION_INTERVAL`.
    median_ratio: f64,
    /// The same ratio until `ratio_end`.
    ratio: f64,
    ratio_end: Nanos,
    /// Never empty. The first has started by the latest argument of `advance_to`.
    pauses: VecDeque<Pause>,
    rng: ChaCha8Rng,
}

impl StealSchedule {
    /// `steal_share` is below 1.
    pub fn new(steal_share: f64, seed: [u8; 32]) -> Self {
        let (median_ratio, mut rng) =
            (steal_share / (1.0 - steal_share), ChaCha8Rng::from_seed(seed));
        // Hosts change their ratios at different times.
        let ratio_end = rng.random_range(0..CONTENTION_INTERVAL);
        Self {
            median_ratio,
            ratio: median_ratio,
            ratio_end,
            pauses: [Pause::default()].into(),
            rng,
        }
    }

    /// Returns the run time at `now`, and forgets earlier pauses. `now` must not decrease.
    pub fn advance_to(&mut self, now: Nanos) -> Nanos {
        let index = self.find_last_pause(|pause| pause.start <= now);
        self.pauses.drain(..index);
        self.pauses[0].run_time + now.saturating_sub(self.pauses[0].end)
    }

    /// Returns the first time from `time` on at which the host runs.
    pub fn find_resume_time(&mut self, time: Nanos) -> Nanos {
        let index = self.find_last_pause(|pause| pause.start <= time);
        time.max(self.pauses[index].end)
    }

    /// Returns when the host runs with its clock at `run_time`.
    pub fn find_virtual_time(&mut self, run_time: Nanos) -> Nanos {
        let index = self.find_last_pause(|pause| pause.run_time <= run_time);
        self.pauses[index].end + (run_time - self.pauses[index].run_time)
    }

    /// Returns the index of the last pause that `has_started`, which must hold for the first.
    fn find_last_pause(&mut self, has_started: impl Fn(&Pause) -> bool) -> usize {
        while let Some(&last) = self.pauses.back().filter(|pause| has_started(pause)) {
            let next = self.draw_pause(last);
            self.pauses.push_back(next);
        }
        self.pauses.partition_point(has_started) - 1
    }

    fn draw_pause(&mut self, previous: Pause) -> Pause {
        if previous.end >= self.ratio_end {
            self.ratio = self.median_ratio * self.draw_factor(0.0, CONTENTION_SIGMA);
            self.ratio_end = previous.end + CONTENTION_INTERVAL;
        }
        let run_duration = 1 + (STEAL_RUN_MEAN as f64 * self.rng.sample::<f64, _>(Exp1)) as Nanos;
        // The mean of this factor is 1.
        let factor = self.draw_factor(-STEAL_PAUSE_SIGMA.powi(2) / 2.0, STEAL_PAUSE_SIGMA);
        let start = previous.end + run_duration;
        Pause {
            start,
            end: start + (STEAL_RUN_MEAN as f64 * self.ratio * factor) as Nanos,
            run_time: previous.run_time + run_duration,
        }
    }

    fn draw_factor(&mut self, mu: f64, sigma: f64) -> f64 {
        self.rng.sample(LogNormal::new(mu, sigma).expect("sigma is finite"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{MICROSECOND, MILLISECOND, SECOND};

    #[test]
    fn host_is_paused_for_its_share_of_the_time() {
        for steal_share in [0.05, 0.3, 0.6, 0.9] {
            let run_time = StealSchedule::new(steal_share, [1; 32]).advance_to(1000 * SECOND);
            let measured_share = 1.0 - run_time as f64 / (1000 * SECOND) as f64;
            assert!(
                (measured_share - steal_share).abs() < 0.025,
                "{steal_share}: {measured_share}"
            );
        }
    }

    #[test]
    fn conversions_agree_and_do_not_depend_on_lookahead() {
        let [mut schedule, mut other] = [(); 2].map(|_| StealSchedule::new(0.5, [2; 32]));
        for now in (0..3 * SECOND).step_by(700_001) {
            other.find_resume_time(now + SECOND);
            let run_time = schedule.advance_to(now);
            assert_eq!(other.advance_to(now), run_time);
            assert_eq!(schedule.find_virtual_time(run_time), schedule.find_resume_time(now));
        }
    }

    /// On four real hosts with this share, a timer was late by 4.7, 12 and 60 ms more than on an idle
    /// host: the mean, and the 90th and 99th percentiles of 603 samples.
    #[test]
    fn timers_are_as_late_as_on_real_hosts() {
        let mut schedule = StealSchedule::new(0.48, [3; 32]);
        let measure_lateness = |time| (schedule.find_resume_time(time) - time) / MICROSECOND;
        let times = (0..10_000).map(|index| index * 100 * MILLISECOND);
        let mut lateness_us: Vec<_> = times.map(measure_lateness).collect();
        lateness_us.sort_unstable();
        let mean_us = lateness_us.iter().sum::<u64>() / 10_000;
        let simulated_us = [mean_us, lateness_us[9000], lateness_us[9900]];
        for (simulated, measured) in simulated_us.into_iter().zip([4700, 12_000, 60_000]) {
            assert!(simulated.abs_diff(measured) <= measured / 3, "{simulated_us:?}");
        }
    }
}
