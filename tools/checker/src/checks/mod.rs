//! One module per promise. Each adds what it finds to [`crate::violation::Violations`].

pub(crate) mod admission;
pub(crate) mod blame;
pub(crate) mod completeness;
pub(crate) mod delivery;
pub(crate) mod flooding;
pub(crate) mod followers;
pub(crate) mod integrity;
pub(crate) mod retention;
pub(crate) mod syncs;
