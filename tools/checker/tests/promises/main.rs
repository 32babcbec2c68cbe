//! Each check fires on a history that breaks its rule, and stays silent on the nearest legal one.

mod admission;
mod blame;
mod completeness;
mod delivery;
mod fixture;
mod flooding;
mod followers;
mod integrity;
mod retention;
mod syncs;
mod usage;
