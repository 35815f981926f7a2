//! The same workload through NATS JetStream, as a yardstick. `docs/load.md` says what it leaves out.
//!
//! Each group is a subject of a stream that has one synced replica in each region and its leader in
//! the group's home. A stream republishes what it has saved, and devices subscribe to that. They
//! fill gaps with direct gets, so the servers keep no consumer for anyone.

mod board;
mod crowd;
mod link;
mod run;
mod servers;
mod site;
mod streams;
mod subscriber;
mod wire;

pub(crate) use crowd::serve;
pub(crate) use run::run;
