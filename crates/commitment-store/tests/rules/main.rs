//! The store's rules, on stores that exchange messages in virtual time.

mod catch_up;
mod choices;
mod harness;
mod reconciliation;
mod retention;
mod validator;
