use super::*;

const NODE_COUNTS: [usize; 16] =
    [2, 3, 7, 8, 9, 31, 33, 47, 48, 65, 100, 250, 800, 1000, 3000, 10_000];
/// The share of each region. The second layout is the reference network's.
const LAYOUTS: [&[usize]; 4] = [&[1], &[30, 20, 15, 10, 15, 10], &[97, 2, 1], &[1; 20]];

fn build_nodes(node_count: usize, region_weights: &[usize]) -> Vec<RosterNode> {
    let total_weight: usize = region_weights.iter().sum();
    let regions = region_weights.iter().enumerate();
    let regions: Vec<usize> = regions.flat_map(|(region, weight)| vec![region; *weight]).collect();
    let build_node = |index: usize| {
        let mut identity = [0; 32];
        identity[..8].copy_from_slice(&(index as u64).to_le_bytes());
        RosterNode {
            identity: PublicKey(identity),
            address: format!("node{index}:7400"),
            region: format!("region-{}", regions[index * total_weight / node_count]),
            uplink_mbit: 1000,
            producers: Vec::new(),
            private_peer_count: 0,
        }
    };
    (0..node_count).map(build_node).collect()
}

/// Calls `check` with each plan, the peers of its nodes, and a description for failure messages.
fn check_plans(check: impl Fn(&Plan, &[Vec<usize>], &str)) {
    for node_count in NODE_COUNTS {
        for layout in LAYOUTS {
            let plan = Plan::new(&build_nodes(node_count, layout));
            let peers: Vec<_> = (0..node_count).map(|node| plan.list_peers(node)).collect();
            check(&plan, &peers, &format!("{node_count} nodes in regions {layout:?}"));
        }
    }
}

#[test]
fn links_are_symmetric_and_distinct() {
    check_plans(|_, peers, description| {
        for (node, node_peers) in peers.iter().enumerate() {
            let distinct: BTreeSet<_> = node_peers.iter().chain([&node]).collect();
            assert_eq!(distinct.len(), node_peers.len() + 1, "{description}");
            assert!(node_peers.iter().all(|peer| peers[*peer].contains(&node)), "{description}");
        }
    });
}

#[test]
fn nodes_stay_connected_without_every_fifth_one() {
    check_plans(|_, peers, description| {
        let mut is_done: Vec<bool> = (0..peers.len()).map(|node| node % 5 == 4).collect();
        let mut stack = vec![0];
        while let Some(node) = stack.pop() {
            if !std::mem::replace(&mut is_done[node], true) {
                stack.extend(&peers[node]);
            }
        }
        assert!(!is_done.contains(&false), "{description}");
    });
}

#[test]
fn connection_count_does_not_grow_with_the_network() {
    check_plans(|_, peers, description| {
        let count_max = peers.iter().map(Vec::len).max().unwrap();
        assert!(count_max <= 128, "{description}: {count_max} connections");
    });
}

#[test]
fn every_tree_spans_all_cells_over_existing_links() {
    check_plans(|plan, peers, description| {
        let cell_count = plan.cells.len() as u16;
        assert_eq!(plan.get_tree(TreeId { root_cell: cell_count, leaf_cell: 0 }), None);
        assert_eq!(plan.get_tree(TreeId { root_cell: 0, leaf_cell: cell_count }), None);
        for (root, offset) in (0..cell_count).flat_map(|root| [(root, 0), (root, 1)]) {
            let id = TreeId { root_cell: root, leaf_cell: (root + offset) % cell_count };
            let mut reached = vec![root];
            let mut next_index = 0;
            while let Some(&cell) = reached.get(next_index) {
                reached.extend(plan.list_children(id, cell));
                next_index += 1;
            }
            reached.sort_unstable();
            assert!(reached.into_iter().eq(0..cell_count), "{description}: root {root}");
        }
        // Any member can take a duty, so each needs a link into every adjacent cell.
        for (node, node_peers) in peers.iter().enumerate() {
            let linked: BTreeSet<u16> =
                node_peers.iter().map(|peer| plan.get_cell(*peer)).collect();
            let cell = &plan.cells[usize::from(plan.get_cell(node))];
            assert!(cell.neighbors.is_subset(&linked), "{description}: node {node}");
        }
    });
}

#[test]
fn order_of_the_roster_and_letter_case_of_regions_do_not_matter() {
    let list_links = |nodes: &[RosterNode]| -> BTreeSet<_> {
        let plan = Plan::new(nodes);
        (0..nodes.len())
            .flat_map(|node| plan.list_peers(node).into_iter().map(move |peer| (node, peer)))
            .map(|(node, peer)| (nodes[node].identity, nodes[peer].identity))
            .collect()
    };
    let nodes = build_nodes(300, LAYOUTS[1]);
    let mut edited = nodes.clone();
    edited.reverse();
    edited.iter_mut().step_by(2).for_each(|node| node.region.make_ascii_uppercase());
    assert_eq!(list_links(&nodes), list_links(&edited));
}

#[test]
fn ignores_further_leaf_cells_once_a_root_has_its_limit_of_trees() {
    let plan = Plan::new(&build_nodes(3000, LAYOUTS[1]));
    let get_address =
        |leaf_cell| plan.get_tree(TreeId { root_cell: 0, leaf_cell }).unwrap().as_ptr();
    let addresses: BTreeSet<_> = (0..plan.cells.len() as u16).rev().map(get_address).collect();
    assert!(plan.cells.len() > TREES_PER_ROOT_MAX);
    assert_eq!(addresses.len(), TREES_PER_ROOT_MAX);
}
