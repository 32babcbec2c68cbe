//! The fixed stripe trees.
//!
//! Node 0 produces. The others form cells of `stripe_count` consecutive nodes; the last cell may be
//! smaller. Each stripe has one owner in each cell. The owner receives the stripe through a tree
//! over the cells, and forwards it to the next cells and to the rest of its own.

use std::ops::Range;

#[derive(Clone, Copy)]
pub struct Layout {
    pub node_count: usize,
    pub stripe_count: usize,
    pub fan_out: usize,
}

impl Layout {
    /// Returns the nodes to which the node at `index` sends the stripe, other cells first.
    pub fn list_children(self, index: usize, stripe_index: usize) -> Vec<usize> {
        let find_owner = |cell_index| {
            let members = self.get_members(cell_index);
            stripe_index.checked_rem(members.len()).map(|offset| members.start + offset)
        };
        if index == 0 {
            return find_owner(0).into_iter().collect();
        }
        let cell_index = (index - 1) / self.stripe_count;
        if find_owner(cell_index) != Some(index) {
            return Vec::new();
        }
        let members = self.get_members(cell_index);
        let child_cells = (cell_index * self.fan_out + 1..).take(self.fan_out);
        let owners = child_cells.filter_map(find_owner);
        owners.chain(index + 1..members.end).chain(members.start..index).collect()
    }

    fn get_members(self, cell_index: usize) -> Range<usize> {
        let start = 1 + cell_index * self.stripe_count;
        start..self.node_count.min(start + self.stripe_count)
    }
}

#[cfg(test)]
mod tests {
    use super::Layout;

    #[test]
    fn every_receiver_gets_every_stripe_once() {
        for node_count in [2, 9, 17, 18, 97, 1000] {
            let layout = Layout { node_count, stripe_count: 16, fan_out: 3 };
            for stripe_index in 0..layout.stripe_count {
                let (mut pending, mut reached) = (vec![0], Vec::new());
                while let Some(index) = pending.pop() {
                    reached.push(index);
                    pending.extend(layout.list_children(index, stripe_index));
                }
                reached.sort_unstable();
                assert_eq!(reached, Vec::from_iter(0..node_count));
            }
        }
    }
}
