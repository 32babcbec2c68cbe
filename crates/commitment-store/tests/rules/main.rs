//! The store's rules, on stores that exchange messages in virtual time.

mod catch_up;
mod catch_up_delays;
mod choices;
mod damaged_choices;
mod dropped_siblings;
mod excluded_history;
mod fault_bound;
mod fences;
mod harness;
mod header_roots;
mod hostile_pages;
mod hostile_votes;
mod lagging_peers;
mod lookup_floods;
mod lost_choices;
mod other_schedules;
mod quorum_limits;
mod reconciliation;
mod recovery;
mod removed_choices;
mod restored_disks;
mod retention;
mod start_duration;
mod stored_headers;
mod validator;
mod verdicts;
