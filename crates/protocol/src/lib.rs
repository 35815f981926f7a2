//! What devices and relays say to each other, and the rules that both of them enforce.
//!
//! `docs/protocol.md` is the specification. Nothing here does I/O or reads a clock.
//!
//! - [`wire`] is the schema, and [`traits`] describes each kind of message that people send.
//! - An [`Authority`] invites devices, each of which becomes an [`Identity`]; anyone can check
//!   one with the federation's [`Trust`].
//! - A person is an [`Account`], whose device list says which of their devices are valid.
//! - A group's [`roll`] says which accounts belong to it, so that membership outlasts a device.
//! - [`rules`] judges commits, and the [`Window`] says which epochs' messages are still taken.
//!   The relay and every member run this same code, so they cannot disagree.

mod account;
mod amendment;
mod attachment;
mod attestation;
mod authority;
mod block_list;
mod certificate;
mod change_proof;
pub mod chunks;
mod clerk;
mod commit;
mod delegation;
mod direct;
mod directory_key;
pub mod fields;
pub mod handle;
mod id;
mod identity;
mod invitation;
pub mod limits;
mod message_view;
mod name;
mod node_count;
pub mod packed;
mod payload;
mod planted;
mod policy;
mod post;
pub mod push;
mod refusal;
mod relays;
pub mod restart;
mod retention;
pub mod roll;
pub mod rules;
mod seat_query;
#[doc(hidden)]
pub mod stand_in;
mod statement;
pub mod succession;
pub mod tags;
pub mod text;
pub mod traits;
mod trust;
mod version;
mod window;
pub mod wire;

pub use account::{Account, Ending, InvitationState, ListedDevice, ListedInvitation};
pub use attachment::{BadPart, digest_number};
pub use authority::{Authority, Terms};
pub use certificate::BadCredential;
pub use clerk::{BadClerkKey, Clerk};
pub use directory_key::{DirectoryKey, UnsignedAttestation};
pub use id::BadId;
pub use identity::Identity;
pub use invitation::{BadInvitation, BadPasscode, LockedInvitation};
pub use message_view::MessageView;
#[doc(hidden)]
pub use planted::planted;
pub use policy::POLICY_EXTENSION;
pub use post::{
    PostHeader, Purpose, names_another, sequence_data, sequence_in, tag_in, tagged_data,
};
pub use refusal::{About, Denial};
pub use relays::{EDGE_SUFFIX, relays_digest};
pub use retention::Shortening;
pub use trust::Trust;
pub use version::{V7, VERSION, Versions};
pub use window::Window;
pub use wire::{AccountId, DeviceId, GroupId};

/// The path of the WebSocket endpoint.
pub const PATH: &str = "/v1";

/// A device offers this in TLS's ALPN extension to be shown the node's certificate from the
/// federation's root, whichever server name it sends.
pub const ALPN: &[u8] = b"hawser";
