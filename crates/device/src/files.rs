//! Files on their way to the relays, and the pace of transfers.

pub(crate) mod flight;
pub(crate) mod uploads;
