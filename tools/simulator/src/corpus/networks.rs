//! The regions, hosts and paths of a case.

use std::f64::consts::{PI, TAU};

use rand::Rng;
use witness_scenario::{GroupSection, LinkSection};

/// Each region's name, its nodes per thousand, and its RTT in ms to the earlier regions and itself.
const REFERENCE_REGIONS: [(&str, usize, &[f64]); 6] = [
    ("frankfurt", 300, &[2.0]),
    ("london", 200, &[18.0, 2.0]),
    ("virginia", 150, &[93.0, 77.0, 2.0]),
    ("california", 100, &[153.0, 140.0, 63.0, 2.0]),
    ("singapore", 130, &[160.0, 170.0, 218.0, 172.0, 2.0]),
    ("tokyo", 120, &[227.0, 215.0, 148.0, 108.0, 70.0, 2.0]),
];
/// What the distance between two antipodes adds to the RTT within a region, of at most 20 ms.
const ANTIPODE_RTT_MS: f64 = 210.0;
/// A third of each random region has each of these speeds.
const CPU_SPEEDS: [f64; 3] = [1.0, 0.7, 1.4];

pub struct Network {
    pub groups: Vec<GroupSection>,
    pub links: Vec<LinkSection>,
}

impl Network {
    /// Scales the reference network to `node_count` hosts like `host`.
    pub fn build_reference(node_count: usize, host: &GroupSection) -> Self {
        let names = REFERENCE_REGIONS.map(|region| region.0.to_owned());
        let sizes = apportion_count(node_count, &REFERENCE_REGIONS.map(|region| region.1 as f64));
        let build_group = |(region, node_count): (&String, usize)| GroupSection {
            region: region.clone(),
            node_count,
            ..host.clone()
        };
        Self {
            groups: names.iter().zip(sizes).map(build_group).collect(),
            links: build_links(&names, |first, second| REFERENCE_REGIONS[first].2[second]),
        }
    }

    /// Draws three to eight regions of uneven size at random points of a globe.
    pub fn draw(node_count: usize, host: &GroupSection, rng: &mut impl Rng) -> Self {
        let sizes = draw_region_sizes(node_count, rng);
        let names: Vec<_> = (0..sizes.len()).map(|index| format!("region-{index}")).collect();
        let points: Vec<_> = sizes.iter().map(|_| draw_point(rng)).collect();
        let local_rtts_ms: Vec<u8> = sizes.iter().map(|_| rng.random_range(2..=20)).collect();
        let compute_rtt_ms = |first: usize, second: usize| {
            let cosine: f64 = points[first].iter().zip(points[second]).map(|(a, b)| a * b).sum();
            let distance_ms = ANTIPODE_RTT_MS * cosine.clamp(-1.0, 1.0).acos() / PI;
            f64::from(local_rtts_ms[first].max(local_rtts_ms[second])) + distance_ms.round()
        };
        let mut groups = Vec::new();
        for (region, size) in names.iter().zip(sizes) {
            let counts = apportion_count(size, &CPU_SPEEDS.map(|_| 1.0));
            groups.extend(CPU_SPEEDS.into_iter().zip(counts).map(|(speed, node_count)| {
                let region = region.clone();
                GroupSection { region, node_count, cpu_speed: Some(speed), ..host.clone() }
            }));
        }
        Self { groups, links: build_links(&names, compute_rtt_ms) }
    }
}

/// Returns the name and node count of each region. The groups of a region must be adjacent.
pub fn list_regions(groups: &[GroupSection]) -> Vec<(&str, usize)> {
    (groups.chunk_by(|first, second| first.region == second.region))
        .map(|groups| (&*groups[0].region, groups.iter().map(|group| group.node_count).sum()))
        .collect()
}

/// Splits `total` in proportion to `weights`.
pub fn apportion_count(total: usize, weights: &[f64]) -> Vec<usize> {
    let weight_sum: f64 = weights.iter().sum();
    let (mut partial_sum, mut assigned_count) = (0.0, 0);
    let take_share = |weight: &f64| {
        partial_sum += weight;
        let end = (total as f64 * partial_sum / weight_sum).round() as usize;
        end - std::mem::replace(&mut assigned_count, end)
    };
    weights.iter().map(take_share).collect()
}

/// Up to two regions have three to eight nodes. The others differ up to eightfold.
fn draw_region_sizes(node_count: usize, rng: &mut impl Rng) -> Vec<usize> {
    let region_count = rng.random_range(3..=8);
    let tiny_count = rng.random_range(0..=2).min(region_count - 2);
    let tiny_sizes: Vec<usize> = (0..tiny_count).map(|_| rng.random_range(3..=8)).collect();
    let weights: Vec<f64> = (tiny_count..region_count).map(|_| 8f64.powf(rng.random())).collect();
    let size_min = CPU_SPEEDS.len();
    let spare_count = node_count - tiny_sizes.iter().sum::<usize>() - size_min * weights.len();
    let sizes = apportion_count(spare_count, &weights).into_iter().map(|size| size_min + size);
    sizes.chain(tiny_sizes).collect()
}

/// Returns a unit vector between the latitudes 30° south and 53° north.
fn draw_point(rng: &mut impl Rng) -> [f64; 3] {
    let (height, longitude): (f64, f64) = (rng.random_range(-0.5..0.8), rng.random_range(0.0..TAU));
    let radius = (1.0 - height * height).sqrt();
    [radius * longitude.cos(), radius * longitude.sin(), height]
}

/// `get_rtt_ms` takes two region indexes, the higher first.
fn build_links(names: &[String], get_rtt_ms: impl Fn(usize, usize) -> f64) -> Vec<LinkSection> {
    let pairs = (0..names.len()).flat_map(|first| (0..=first).map(move |second| (first, second)));
    let build_link = |(first, second): (usize, usize)| LinkSection {
        between: [names[second].clone(), names[first].clone()],
        rtt_ms: get_rtt_ms(first, second),
        ..LinkSection::default()
    };
    pairs.map(build_link).collect()
}
