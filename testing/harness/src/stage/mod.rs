//! A local cluster of real `hawser` processes, with distance between them and faults to order.
//!
//! The relays are the product's own binary, and are told nothing: delays and partitions happen in
//! proxies between them, and lost writes and moved clocks in a preloaded library.

mod disk;
mod edges;
mod faults;
mod journal;
mod local;
mod network;
mod node;
mod probe;
mod proxy;
mod shim;
mod slowdowns;
mod status;

pub(crate) use faults::Director;
pub(crate) use local::{PORTS, Stage, StageOptions};
pub(crate) use network::Network;
pub(crate) use probe::Probe;
