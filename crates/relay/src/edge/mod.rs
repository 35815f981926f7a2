//! Gateways on machines of their own: the two ends of the link between an edge and a relay.
//!
//! An edge runs the same [`Gateway`](crate::gateway::Gateway)s as a relay, with an [`Uplink`] in the
//! node's place. At the relay, the [`Feeder`] makes all its edges look like one more gateway. Between
//! them runs one reliable, ordered stream of frames. Neither does any I/O or reads a clock.
//!
//! The relay trusts no edge. It checks each device's proof itself, and then the
//! [tags](hawser_protocol::tags) on that device's requests.
//!
//! An edge holds nothing that cannot be lost. When it changes relay, it challenges its devices again
//! on the connections that they have, and they greet the new relay as after any reconnection.

mod answers;
mod feeder;
mod grants;
mod packed;
mod pieces;
mod proofs;
mod reads;
mod search;
mod served;
mod steering;
mod stream;
mod uplink;
mod wire;

pub use self::feeder::Feeder;
pub use self::served::{EdgeId, Figures};
pub use self::steering::Identity;
pub use self::stream::{FRAME_BYTES, Fault};
pub use self::uplink::{Action, Uplink};

/// The index by which a node knows its [`Feeder`]. No gateway of its own may have it.
pub const GATEWAY: u8 = 254;
