//! The protocol's rules, on real nodes with real bytes in virtual time. A test's name is the rule.

mod adversaries;
mod blame;
mod budgets;
mod commitments;
mod connections;
mod early_announcements;
mod evicted_bodies;
mod excess_commitments;
mod false_claims;
mod floods;
mod followers;
mod forecast_floods;
mod frame_loops;
mod harness;
mod history;
mod missed_witnesses;
mod old_blocks;
mod peer_isolation;
mod pinned_sides;
mod private_nodes;
mod pulled_origin;
mod repeated_publishes;
mod restart;
mod rollbacks;
mod signer_isolation;
mod transfer;
