//! The requests of `[[readers]]`.

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use crate::Plan;
use crate::random::derive_rng;

/// One read of a whole witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReaderRequest {
    pub at_ms: i64,
    /// Index into [`Plan::blocks`].
    pub block_sequence: usize,
}

impl Plan {
    /// Returns the requests of `readers[reader_index]` at `node`, in time order: Poisson arrivals
    /// from the first publish until one interval after the last, each for a Zipf-distributed
    /// recent block.
    pub fn draw_reader_requests(&self, reader_index: usize, node: usize) -> Vec<ReaderRequest> {
        let reader = &self.scenario.readers[reader_index];
        let mut rng = derive_rng(self.scenario.seed, "reader requests", &[reader_index, node]);
        let weights: Vec<f64> = (1..=reader.recent_block_count)
            .map(|rank| (rank as f64).powf(-reader.zipf_exponent))
            .collect();
        let end_ms = self.get_last_publish_ms() + self.scenario.chain.block_interval_ms;

        let mut requests = Vec::new();
        let mut time_ms = 0.0;
        loop {
            time_ms -= (1.0 - rng.random::<f64>()).ln() * 1000.0 / reader.requests_per_s;
            let at_ms = time_ms as i64;
            if at_ms >= end_ms {
                return requests;
            }
            let newest = self.get_current_block(at_ms).sequence;
            let ages = WeightedIndex::new(&weights[..weights.len().min(newest + 1)])
                .expect("the newest block has weight 1");
            requests.push(ReaderRequest { at_ms, block_sequence: newest - ages.sample(&mut rng) });
        }
    }
}
