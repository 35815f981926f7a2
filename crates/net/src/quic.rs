//! Frames between a relay and a native device, on one QUIC stream (RFC 9000), by `quinn-proto`.
//!
//! Over TCP every delivery costs the relay's link a second packet, which is its acknowledgement.
//! Here the relay lets a busy device [delay that](Ack) for a second.
//!
//! Nothing here blocks or starts a thread. The caller polls each socket, and keeps each deadline.
//! There is no keep-alive, idle timeout or migration: the protocol above has its own pings and time
//! limits, and a device whose address changes dials again, as it does over TCP.

mod acks;
mod client;
mod config;
mod congestion;
mod framing;
mod goodput;
mod listener;
mod live_ids;
mod reorder;
mod resets;
mod socket;
mod stream;
mod timers;
mod waiting;

pub use self::acks::Ack;
pub use self::client::{Client, Dialer, is_refusal};
pub use self::config::PACKET_BYTES;
pub use self::framing::{Reassembler, TooLarge, put_chunk};
pub use self::listener::{Counts, Event, Incoming, Key, Listener};
pub use self::reorder::Reorder;
pub use self::resets::{ResetTable, send_resets};
pub use self::socket::try_port;
