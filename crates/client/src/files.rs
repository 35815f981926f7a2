//! Files on their way to the relays and from them.
//!
//! A file is sealed as it is queued, and its message takes its place in the outbox at once. That
//! message, and all after it in its group, wait until every part is stored. Fetching is done only
//! on request, and only in memory: keeping a copy is the driver's business.

mod downloads;
mod flight;
mod uploads;

pub(crate) use downloads::Downloads;
pub(crate) use uploads::{Clearance, Uploads};
