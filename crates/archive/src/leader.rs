//! What a shard's leader directs: sealing, placing and repairing segments.

pub(crate) mod coordinator;
pub(crate) mod deposits;
pub(crate) mod inventory_poll;
pub(crate) mod placement;
pub(crate) mod repair;
