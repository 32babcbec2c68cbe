//! One peer cannot take the uplink, the pushes or the searches that a node owes to the others.
