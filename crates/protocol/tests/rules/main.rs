//! The protocol's rules, on real nodes with real bytes in virtual time. A test's name is the rule.

mod adversaries;
mod blame;
mod budgets;
mod connections;
mod floods;
mod harness;
