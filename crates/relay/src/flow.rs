//! Congestion control for a node's network link. It does no I/O and reads no clock.
//!
//! Nearly every packet on the link is one that the node writes, or a reply to one. So the node keeps
//! the link's queue short by pacing itself, and replication, which is not paced, always finds room.
//!
//! - The [`Controller`] turns the node's [`Signals`] into one limit, in small writes a second.
//! - One of those is the [`DeviceDelay`], since a queue can hold devices' packets and pass the peers'.
//! - Each gateway's [`Budget`] divides its part of that limit among four [classes](Class) of traffic.
//! - History also keeps a [pace](hawser_archive::DevicePace) in bytes, as a thin link fills far below that limit's floor.
//! - A device whose write is held loses nothing: its records gather, and go in fewer packets.
//! - [`Lag`] measures that wait, and devices are told of it so that they do not mistake it for a failure.

mod budget;
mod ceiling;
mod controller;
mod device_delay;
mod lag;

pub(crate) use budget::HistoryCredit;
pub use budget::{Budget, Class};
pub use controller::{Controller, PacketCounters, Signals};
pub use device_delay::{DeviceDelay, TcpProgress};
pub use lag::{LIMITED_BOUND_MS, Lag};
