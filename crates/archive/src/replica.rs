//! What every node does to hold its share of the fragments.

pub(crate) mod arrival;
pub(crate) mod holder;
pub(crate) mod local_inventory;
pub(crate) mod scrub;
pub(crate) mod server;
pub(crate) mod share;
pub(crate) mod startup_scrub;
