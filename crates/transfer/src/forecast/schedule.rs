//! When the uplink will answer each open request, and a further one, in the order of `priority`.

use witness_link::Timing;
use witness_primitives::PeerKey;

/// The intervals that one deadline is divided into. Later replies count in the last one.
const SLOT_COUNT: usize = 128;

/// One chunk to send. Without a `peer` it stands for a further request, and takes no capacity.
#[derive(Clone, Copy, Debug)]
pub(super) struct Job {
    pub peer: Option<PeerKey>,
    pub index: u32,
    pub priority_us: f64,
}

pub(super) struct Schedule {
    /// The send times by chunk index: of a further request, and of each peer's open ones.
    further_times: Vec<f64>,
    open_times: Vec<(PeerKey, Vec<f64>)>,
    /// The longest queue that the open requests will cause.
    pub backlog_us: f64,
}

impl Schedule {
    /// `ready_times` has, by index, when this node expects each chunk. Sending one takes `chunk_us`.
    pub fn compute(
        now: f64,
        mut jobs: Vec<Job>,
        ready_times: &[f64],
        chunk_us: f64,
        timing: &Timing,
    ) -> Self {
        let slot_us = (timing.deadline_us as f64 / SLOT_COUNT as f64 / chunk_us).ceil() * chunk_us;
        let unknown_times = vec![f64::INFINITY; ready_times.len()];
        let (mut further_times, mut open_times) = (unknown_times.clone(), Vec::new());
        let (mut used_us, mut timeline) = ([0.0; SLOT_COUNT], super::Timeline::new(now, timing));
        jobs.retain(|job| ready_times[job.index as usize].is_finite());
        jobs.sort_by_key(|job| std::cmp::Reverse(job.priority_us as i64));
        for Job { peer, index, .. } in jobs {
            let ready_at = ready_times[index as usize];
            let first_slot = (((ready_at - now) / slot_us) as usize).min(SLOT_COUNT - 1);
            let has_room = |slot: &usize| used_us[*slot] + chunk_us / 2.0 < slot_us;
            let slot = (first_slot..SLOT_COUNT).find(has_room).unwrap_or(SLOT_COUNT - 1);
            let time = match slot == first_slot {
                true => ready_at,
                false => now + slot as f64 * slot_us + used_us[slot],
            };
            let Some(peer) = peer else {
                further_times[index as usize] = time;
                continue;
            };
            used_us[slot] += chunk_us;
            timeline.add_chunk(ready_at);
            let position = open_times.iter().position(|(it, _)| *it == peer).unwrap_or_else(|| {
                open_times.push((peer, unknown_times.clone()));
                open_times.len() - 1
            });
            open_times[position].1[index as usize] = time;
        }
        let backlog_us = timeline.compute_backlogs_us(chunk_us).into_iter().fold(0.0, f64::max);
        Self { further_times, open_times, backlog_us }
    }

    /// Returns when chunk `index` is sent to `peer`, if the peer has requested it or does so now.
    pub fn get_send_time(&self, peer: PeerKey, index: u32) -> f64 {
        let times = self.open_times.iter().find(|(it, _)| *it == peer);
        let time = times.map(|(_, times)| times[index as usize]).filter(|it| it.is_finite());
        time.unwrap_or(self.further_times[index as usize])
    }
}
