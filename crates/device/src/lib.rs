//! A Hawser device: its groups, its keys and its outbox.
//!
//! [`Device`] is the whole of a client's logic, and does no I/O. Its doc comment is the contract
//! for a driver. Programs use it through `hawser-client`, which has the same names.
//!
//! The modules are layers, and each uses only those before it: `base`, `store`, `trust`, `files`,
//! `context`, `connection`, `directory`, `group`, `account`, `consent` and `device`.

mod account;
mod base;
mod connection;
mod consent;
mod context;
mod device;
mod directory;
mod files;
mod group;
mod store;
mod trust;

pub use account::Announcement;
pub use account::push::PushStatus;
pub use base::absence::{Absence, NotMembers};
pub use base::agreement::agreement_code;
pub use base::askers::{AskedBy, Askers};
pub use base::consent::{GroupRequest, Limit, Quota};
pub use base::conversation::ConversationId;
pub use base::direct::DirectState;
pub use base::error::CommandError;
pub use base::event::{
    Change, Entered, Event, Failure, FetchError, FetchId, GapCause, GroupEvent, Listing, LookupId,
    MessageId, Peer, Person, Received, RelayMisbehaviour, Task, Transfer, Trouble,
    UnverifiedRejoin, Upload, Via,
};
pub use base::handle_set::HandleSet;
pub use base::intent::{Hold, Intent, IntentId, Outcome, PolicyEdit};
pub use base::label::Label;
pub use base::restart::{RestartPlan, RestartState};
pub use base::wait::Wait;
pub use connection::{Action, LinkId};
pub use context::config::Config;
pub use device::{Arrival, Device, FrameQueue, VerifyJob};
pub use group::{GroupView, Status};
pub use hawser_protocol::limits::{NAME_BYTES, PAYLOAD_BYTES};
pub use store::{Batch, LoadError, page_key_prefix};
pub use trust::verification_cache::Shared;

/// What `hawser-chat` and `hawser-client` need, and no program should. It may change in any release.
#[doc(hidden)]
pub mod internal {
    pub use crate::base::mentions::disambiguate;
    pub use crate::base::rng::DeviceRng;
    pub use crate::store::{decode, encode};
}
