//! One block at one node, from the publish call to the validator's read.

use std::collections::BTreeMap;

use crate::{BlockSequence, NodeIndex, TimelineSample};

/// Microseconds by name.
pub(super) type Parts = BTreeMap<String, u64>;

/// Times are in microseconds after the start of the publish call.
#[derive(Clone, Copy)]
pub(super) struct Journey<'a> {
    pub block: BlockSequence,
    pub node: NodeIndex,
    /// The time of the announcement. `None` if the relay failed before it was sampled.
    pub timeline: Option<(u64, &'a TimelineSample)>,
    pub header_us: Option<u64>,
    pub read_us: Option<u64>,
}

impl Journey<'_> {
    pub fn get_step_us(&self, select: fn(&TimelineSample) -> Option<u64>) -> Option<u64> {
        let (announced_us, sample) = self.timeline?;
        Some(announced_us.saturating_add(select(sample)?))
    }

    /// Divides the time until the read, or until the last sample of an unfinished download.
    pub fn divide_delivery(&self) -> Parts {
        let Some((announced_us, sample)) = self.timeline else { return Parts::new() };
        let activity = sample.activity.unwrap_or_default();
        let waits = activity.download.waits.list_causes();
        let mut parts: Parts = waits.map(|(cause, wait_us)| (cause.to_owned(), wait_us)).into();
        // A transfer waits to open behind the downloads that are in progress.
        let unopened_us = sample.ended_us.map_or(0, |us| us.saturating_sub(activity.duration_us));
        parts.extend([("announcement".into(), announced_us), ("admission".into(), unopened_us)]);
        let Some(mut time_us) = self.get_step_us(|it| it.ended_us) else { return parts };
        let persisted_us = self.get_step_us(|it| it.persisted_us);
        for (name, step_us) in
            [("disk", persisted_us), ("header", self.header_us), ("read", self.read_us)]
        {
            let wait_us = step_us.unwrap_or(0).saturating_sub(time_us);
            parts.insert(name.to_owned(), wait_us);
            time_us += wait_us;
        }
        parts
    }

    /// Divides the time of the transfer by what its upload waited for.
    pub fn divide_upload(&self) -> Parts {
        let activity = self.timeline.and_then(|(_, sample)| sample.activity);
        let waits = activity.into_iter().flat_map(|it| it.upload.waits.list_causes());
        waits.map(|(cause, wait_us)| (cause.to_owned(), wait_us)).collect()
    }

    /// Returns the kernel's figures, which overlap each other and the waits.
    pub fn list_host_times(&self) -> Parts {
        let Some(host) = self.timeline.and_then(|(_, sample)| sample.host) else {
            return Parts::new();
        };
        let times = [
            ("cpu", Some(host.cpu_us)),
            ("loop_cpu", host.loop_cpu_us),
            ("run_queue", host.run_queue_us),
            ("steal", Some(host.steal_us)),
            ("throttled", host.throttled_us),
        ];
        times.into_iter().filter_map(|(name, time_us)| Some((name.to_owned(), time_us?))).collect()
    }
}
