//! The store's rules, on stores that exchange messages in virtual time.

mod catch_up;
mod choices;
mod harness;
mod lagging_peers;
mod reconciliation;
mod retention;
mod validator;
mod verdicts;
