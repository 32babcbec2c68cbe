//! How the nodes are divided into shards, and the minimum delays between the shards.

use std::collections::BTreeSet;
use std::ops::Range;

use super::scheduler::Lookaheads;
use crate::network::Paths;

/// More than one lets a thread that finishes early take over work.
const SHARDS_PER_THREAD: usize = 2;
/// Up to `CACHED_NODE_COUNT` nodes fit a core's cache, so one thread runs them as one shard.
const CACHED_NODE_COUNT: usize = 128;
/// Shards end at region boundaries only if the nodes have at most `REGION_BOUNDARY_COUNT_MAX` of those.
const REGION_BOUNDARY_COUNT_MAX: usize = 32;

/// Returns the nodes of each shard. A shard within one region is far from most other shards, so it
/// runs many windows in a row.
pub(super) fn split_nodes(paths: &Paths, thread_count: usize) -> Vec<Range<usize>> {
    let node_count = paths.attachments.len();
    let regions = paths.attachments.chunk_by(|first, second| first.region == second.region);
    let mut region_lens: Vec<usize> = regions.map(<[_]>::len).collect();
    if region_lens.len() > REGION_BOUNDARY_COUNT_MAX
        || (thread_count == 1 && node_count <= CACHED_NODE_COUNT)
    {
        region_lens = vec![node_count];
    }
    let shard_count =
        if thread_count == 1 { 1 } else { thread_count.min(node_count) * SHARDS_PER_THREAD };
    let (mut ranges, mut start) = (Vec::new(), 0);
    for len in region_lens {
        let count = ((len * shard_count + node_count / 2) / node_count).clamp(1, len);
        ranges.extend(
            (0..count).map(|index| start + len * index / count..start + len * (index + 1) / count),
        );
        start += len;
    }
    ranges
}

pub(super) fn compute_lookaheads(paths: &Paths, ranges: &[Range<usize>]) -> Lookaheads {
    let list_regions = |range: &Range<usize>| -> BTreeSet<usize> {
        paths.attachments[range.clone()].iter().map(|node| node.region).collect()
    };
    let regions: Vec<_> = ranges.iter().map(list_regions).collect();
    let get_delay = |source: usize, destination: usize| {
        let pairs = regions[source]
            .iter()
            .flat_map(|&from| regions[destination].iter().map(move |&to| (from, to)));
        pairs
            .map(|(from, to)| paths.get_region_path(from, to).delay)
            .min()
            .expect("no shard is empty")
    };
    let list_sources = |destination: usize| {
        let others = (0..ranges.len()).filter(|&source| source != destination);
        let mut sources: Vec<_> =
            others.map(|source| (source, get_delay(source, destination))).collect();
        sources.sort_by_key(|source| source.1);
        sources
    };
    Lookaheads {
        sources: (0..ranges.len()).map(list_sources).collect(),
        window_len: paths.get_minimum_delay(),
    }
}
