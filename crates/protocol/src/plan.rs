//! The cell plan: a function of the roster alone.
//!
//! Each region is split into fully connected cells. A fixed, sparse graph joins the cells, and
//! each of its edges is a bundle of links between their members. Connections therefore do not
//! depend on the producer: a rotation or failover only selects another tree within that graph.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::OnceLock;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_commitment::PublicKey;

use crate::{RosterNode, TreeId};

/// A duty takes `CELL_SIZE` chunk times (17 ms at 1 Gbit/s), and each child cell adds
/// `1 / CELL_SIZE` to the upload of every member.
const CELL_SIZE: usize = 32;
/// A smaller region cannot feed a child cell, so its nodes join the cells of the largest region.
const REGION_SIZE_MIN: usize = 4;
/// Links from each member into an adjacent cell. With 20% of the nodes down, 0.2% of the members
/// lose all four.
const LINKS_PER_MEMBER: usize = 4;
/// Peers can name any pair of cells. Beyond this many trees, a further leaf cell is ignored.
const TREES_PER_ROOT_MAX: usize = 64;

/// Costs in milliseconds by which a tree is chosen. The roster has no distances, so they are
/// typical values for a 60 MiB witness at 1 Gbit/s.
const LOCAL_HOP_COST: usize = 9;
const REMOTE_HOP_COST: usize = 100;
/// A leaf cell gets a child only if no other path leads there.
const LEAF_HOP_COST: usize = 100_000;
const COPY_COST: usize = 535;
const LOAD_COST_MAX: usize = 40;
/// Bounds the cells visited in the search for one tree, which takes about 2 ms.
const SEARCH_CELL_COUNT: usize = 8192;
const SEARCH_TREE_COUNT_MAX: usize = 256;

#[derive(Debug)]
struct Cell {
    region: usize,
    /// Roster indexes.
    members: Vec<usize>,
    neighbors: BTreeSet<u16>,
    /// The trees that have this cell as their root. The first has no other leaf cell.
    trees: OnceLock<Box<[OnceLock<Tree>; TREES_PER_ROOT_MAX]>>,
}

#[derive(Debug)]
struct Tree {
    leaf_cell: u16,
    /// By cell.
    parents: Vec<u16>,
}

#[derive(Debug)]
pub(crate) struct Plan {
    cells: Vec<Cell>,
    node_indexes: BTreeMap<PublicKey, usize>,
    /// The cell and the position within it, by roster index.
    positions: Vec<(u16, usize)>,
}

impl Plan {
    pub fn new(nodes: &[RosterNode]) -> Self {
        let node_indexes: BTreeMap<_, _> =
            nodes.iter().enumerate().map(|(index, node)| (node.identity, index)).collect();
        let mut plan = Self { cells: vec![], node_indexes, positions: vec![(0, 0); nodes.len()] };
        let regions: Vec<Range<usize>> = (group_regions(nodes).iter().enumerate())
            .map(|(region, members)| plan.add_region(region, members))
            .collect();
        for (first, first_cells) in regions.iter().enumerate() {
            for (second, second_cells) in regions.iter().enumerate().skip(first + 1) {
                // Spreads the gateways of a region evenly over its cells.
                let select_gateway = |cells: &Range<usize>, offset: usize| {
                    cells.start + (offset - 1) * cells.len() / (regions.len() - 1)
                };
                plan.join_cells(
                    select_gateway(first_cells, second - first),
                    select_gateway(second_cells, regions.len() + first - second),
                );
            }
        }
        plan
    }

    /// Splits `members` into cells and joins those in a circulant graph of low diameter.
    fn add_region(&mut self, region: usize, members: &[usize]) -> Range<usize> {
        let count = ((members.len() + CELL_SIZE / 2) / CELL_SIZE).max(1);
        let start = self.cells.len();
        for offset in 0..count {
            let get_boundary = |offset: usize| offset * members.len() / count;
            let members = members[get_boundary(offset)..get_boundary(offset + 1)].to_vec();
            for (position, &node) in members.iter().enumerate() {
                self.positions[node] = (self.cells.len() as u16, position);
            }
            let (neighbors, trees) = Default::default();
            self.cells.push(Cell { region, members, neighbors, trees });
        }
        let strides = match count {
            ..=32 => vec![1, count.isqrt()],
            _ => {
                let base = (1..count).find(|base| base.pow(3) >= count).unwrap_or(1);
                vec![1, base, base * base]
            }
        };
        for offset in 0..count {
            for stride in &strides {
                self.join_cells(start + offset, start + (offset + stride) % count);
            }
        }
        start..start + count
    }

    fn join_cells(&mut self, first: usize, second: usize) {
        if first != second {
            self.cells[first].neighbors.insert(second as u16);
            self.cells[second].neighbors.insert(first as u16);
        }
    }

    pub fn find_node(&self, identity: &PublicKey) -> Option<usize> {
        self.node_indexes.get(identity).copied()
    }

    pub fn get_cell(&self, node: usize) -> u16 {
        self.positions[node].0
    }

    pub fn get_cell_count(&self) -> u16 {
        self.cells.len() as u16
    }

    /// Returns roster indexes. A cell that is not in this plan has none.
    pub fn list_members(&self, cell: u16) -> &[usize] {
        self.cells.get(usize::from(cell)).map_or(&[], |cell| &cell.members)
    }

    /// Returns true if `member_count` members, a third of `cell`, can take all its duties.
    pub fn is_quorum(&self, cell: u16, member_count: usize) -> bool {
        member_count * 3 >= self.list_members(cell).len()
    }

    pub fn get_region(&self, cell: u16) -> usize {
        self.cells[usize::from(cell)].region
    }

    /// Returns the index of `node` among the members of its cell, which is below 64.
    pub fn get_position(&self, node: usize) -> usize {
        self.positions[node].1
    }

    /// Returns the other members of the cell of `node`, and its links into adjacent cells.
    pub fn list_peers(&self, node: usize) -> Vec<usize> {
        let (cell_index, position) = self.positions[node];
        let cell = &self.cells[usize::from(cell_index)];
        let mut peers: Vec<usize> = cell.members.iter().copied().filter(|m| *m != node).collect();
        for &neighbor in &cell.neighbors {
            let others = &self.cells[usize::from(neighbor)].members;
            let local = (cell.members.len(), cell_index, position);
            peers.extend((0..others.len()).filter_map(|other_position| {
                let remote = (others.len(), neighbor, other_position);
                // Both ends evaluate the same expression, from the larger cell to the smaller.
                let ((large_len, _, large_position), (small_len, _, small_position)) =
                    (local.max(remote), local.min(remote));
                let first_position = large_position * small_len / large_len;
                let distance = (small_position + small_len - first_position) % small_len;
                // Halving the links of a much larger cell keeps the other's connections few.
                let link_count = LINKS_PER_MEMBER >> u32::from(large_len > 4 * small_len);
                (distance < link_count).then_some(others[other_position])
            }));
        }
        peers
    }

    /// Returns the parent of every cell; the root is its own parent. Returns `None` if `id` names a
    /// cell that is not in this plan.
    pub fn get_tree(&self, id: TreeId) -> Option<&[u16]> {
        let root = self.cells.get(usize::from(id.root_cell))?;
        self.cells.get(usize::from(id.leaf_cell))?;
        let [plain, others @ ..] =
            &**root.trees.get_or_init(|| Box::new([const { OnceLock::new() }; TREES_PER_ROOT_MAX]));
        let build_tree =
            |leaf_cell| Tree { leaf_cell, parents: self.compute_tree(TreeId { leaf_cell, ..id }) };
        let with_leaf = (others.iter().take_while(|_| id.leaf_cell != id.root_cell))
            .map(|tree| tree.get_or_init(|| build_tree(id.leaf_cell)))
            .find(|tree| tree.leaf_cell == id.leaf_cell);
        Some(&with_leaf.unwrap_or_else(|| plain.get_or_init(|| build_tree(id.root_cell))).parents)
    }

    pub fn list_children(&self, id: TreeId, cell: u16) -> impl Iterator<Item = u16> {
        let tree = self.get_tree(id);
        (self.cells[usize::from(cell)].neighbors.iter().copied())
            .filter(move |child| tree.is_some_and(|tree| tree[usize::from(*child)] == cell))
    }

    /// Returns the best of several greedy trees. Every node draws the same ones.
    fn compute_tree(&self, id: TreeId) -> Vec<u16> {
        let root = id.root_cell;
        let mut random = ChaCha8Rng::seed_from_u64(root.into());
        // Peers can name any pair of cells, so the search for those trees is short.
        let budget = if id.leaf_cell == root { SEARCH_CELL_COUNT } else { SEARCH_CELL_COUNT / 16 };
        let trees = (0..(budget / self.cells.len()).clamp(1, SEARCH_TREE_COUNT_MAX))
            .map(|_| self.grow_tree(id, &mut random));
        let best = trees.min_by_key(|edges| self.estimate_finish_times(edges)).unwrap_or_default();
        let mut parents = vec![root; self.cells.len()];
        best.into_iter().for_each(|(parent, child)| parents[child] = parent as u16);
        parents
    }

    fn get_hop_cost(&self, parent: usize, child: usize) -> usize {
        let is_local = self.cells[parent].region == self.cells[child].region;
        if is_local { LOCAL_HOP_COST } else { REMOTE_HOP_COST }
    }

    /// Runs Dijkstra's algorithm with random noise, and with edges that become dearer as their tail
    /// gains children. Returns the (parent, child) edges, each after the edge to its parent.
    fn grow_tree(&self, id: TreeId, random: &mut ChaCha8Rng) -> Vec<(usize, usize)> {
        let (root, leaf) = (usize::from(id.root_cell), usize::from(id.leaf_cell));
        let is_in_leaf_region = |cell: usize| self.cells[cell].region == self.cells[leaf].region;
        let mut tree = Vec::new();
        let mut arrivals = vec![None; self.cells.len()];
        let mut child_counts = vec![0usize; self.cells.len()];
        // Each candidate holds its cost, and the child count of its parent that the cost includes.
        let mut candidates = BinaryHeap::from([Reverse((0, 0, root, root))]);
        while let Some(Reverse((cost, counted, parent, child))) = candidates.pop() {
            if arrivals[child].is_some() {
                continue;
            }
            let load = child_counts[parent].saturating_sub(1);
            if load > counted {
                let cost = cost + (load - counted) * COPY_COST / self.cells[parent].members.len();
                candidates.push(Reverse((cost, load, parent, child)));
                continue;
            }
            let arrival = arrivals[parent].map_or(0, |at| at + self.get_hop_cost(parent, child));
            arrivals[child] = Some(arrival);
            if parent != child {
                child_counts[parent] += 1;
                tree.push((parent, child));
            }
            for next in self.cells[child].neighbors.iter().map(|next| usize::from(*next)) {
                let noise = random.next_u32() as usize % (3 * LOCAL_HOP_COST);
                // A producer feeds another region only if its own may have failed as a whole.
                let is_exit = is_in_leaf_region(child)
                    && !is_in_leaf_region(next)
                    && !is_in_leaf_region(root);
                let penalty =
                    if (child == leaf && leaf != root) || is_exit { LEAF_HOP_COST } else { 0 };
                let cost = arrival + self.get_hop_cost(child, next) + noise + penalty;
                candidates.push(Reverse((cost, 0, child, next)));
            }
        }
        tree
    }

    /// Returns when each cell would hold a witness, latest first.
    fn estimate_finish_times(&self, tree: &[(usize, usize)]) -> Vec<usize> {
        let mut loads = vec![0; self.cells.len()];
        tree.iter()
            .for_each(|&(parent, _)| loads[parent] += COPY_COST / self.cells[parent].members.len());
        let mut arrivals = vec![0; self.cells.len()];
        for &(parent, child) in tree {
            // Exports go first, but a cell that falls far behind delays them too.
            let overload = loads[parent].saturating_sub(LOAD_COST_MAX);
            arrivals[child] = arrivals[parent] + self.get_hop_cost(parent, child) + overload;
        }
        let mut finish_times: Vec<_> =
            arrivals.iter().zip(loads).map(|(at, load)| at + load).collect();
        finish_times.sort_unstable_by_key(|time| Reverse(*time));
        finish_times
    }
}

/// Returns the roster indexes of each region, ordered by identity so that the order of the roster
/// file does not matter.
fn group_regions(nodes: &[RosterNode]) -> Vec<Vec<usize>> {
    let mut by_name: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (index, node) in nodes.iter().enumerate() {
        by_name.entry(node.region.trim().to_ascii_lowercase()).or_default().push(index);
    }
    let mut regions: Vec<Vec<usize>> = by_name.into_values().collect();
    regions.sort_by_key(|members| Reverse(members.len()));
    while regions.len() > 1
        && let Some(members) = regions.pop_if(|members| members.len() < REGION_SIZE_MIN)
    {
        regions[0].extend(members);
    }
    regions.iter_mut().for_each(|members| members.sort_by_key(|index| nodes[*index].identity));
    regions
}

#[cfg(test)]
mod tests;
