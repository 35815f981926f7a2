//! A Hawser device: its groups, its keys and its outbox.
//!
//! [`Device`] is the whole of a client's logic, and does no I/O. A driver gives it the time and
//! what the network brings, and takes from it frames to send, changes to save and [`Event`]s.
//! The same code thus runs on a phone, in a browser, by the ten thousand in a load generator,
//! and in a seeded simulator. Its doc comment is the contract for a driver.
//!
//! Most programs want [`native::Client`], which is such a driver on tokio and SQLite. It is behind
//! the default feature `native`. What a person is shown of the events is in [`timeline`], and
//! [`conversation`] applies the edits, reactions and deletions in that. [`preferences`] says what
//! is unread, and what is worth a notification. [`history`] keeps conversations on a disk, for a
//! driver that cannot hold them in memory.
//!
//! Callers see none of the retries, reconnections, lost races and re-encryption. A message ends
//! in [`GroupEvent::Saved`] or [`GroupEvent::Failed`], and a [`Intent`] in [`GroupEvent::Ended`].

mod absence;
mod account;
mod agreement;
mod askers;
mod attested;
mod blocks;
mod checked;
mod config;
mod connection;
mod consent;
mod context;
pub mod conversation;
mod device;
mod directory;
mod display_names;
mod downloads;
mod error;
mod event;
mod flight;
mod group;
mod handle_set;
pub mod history;
mod inbox;
mod intent;
mod isolation;
mod label;
mod lists;
mod mentions;
mod migration;
#[cfg(feature = "native")]
pub mod native;
mod output;
mod peer;
pub mod people_list;
pub mod preferences;
mod push;
mod retention;
mod retry_timer;
mod revocations;
mod rng;
mod roster;
mod shared;
mod shares;
mod shelf;
mod storage;
mod store;
mod submissions;
pub mod timeline;
mod uploads;
mod wait;

pub use absence::{Absence, NotMembers};
pub use account::Announcement;
pub use agreement::agreement_code;
pub use askers::{AskedBy, Askers};
pub use config::Config;
pub use connection::{Action, LinkId};
pub use consent::{GroupRequest, Limit, Quota};
pub use device::{Arrival, Device, FrameQueue, VerifyJob};
pub use display_names::DisplayNames;
pub use error::CommandError;
pub use event::{
    Change, Entered, Event, Failure, FetchError, FetchId, GapCause, GroupEvent, Listing, LookupId,
    MessageId, Peer, Person, Received, RelayMisbehaviour, Task, Transfer, Trouble,
    UnverifiedRejoin, Upload, Via,
};
pub use group::{GroupView, Status};
pub use handle_set::HandleSet;
pub use hawser_protocol::limits::{NAME_BYTES, PAYLOAD_BYTES};
pub use intent::{Hold, Intent, IntentId, Outcome, PolicyEdit};
pub use label::Label;
pub use push::PushStatus;
pub use shared::Shared;
pub use storage::Storage;
pub use store::{Batch, LoadError, page_key_prefix};
pub use wait::Wait;
