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

#[cfg(feature = "native")]
pub mod native;

#[doc(inline)]
pub use hawser_chat::{
    DisplayNames, Storage, action, backup, conversation, earlier, history, passphrase, people_list,
    preferences, recorder, siblings, timeline, transcript, view, without_location,
};
#[doc(inline)]
pub use hawser_device::{
    Absence, Action, Announcement, Arrival, AskedBy, Askers, Batch, Change, CommandError, Config,
    ConversationId, Device, DirectState, Entered, Event, Failure, FetchError, FetchId, FrameQueue,
    GapCause, GroupEvent, GroupRequest, GroupView, HandleSet, Hold, Intent, IntentId, Label, Limit,
    LinkId, Listing, LoadError, LookupId, MessageId, NAME_BYTES, NotMembers, Outcome,
    PAYLOAD_BYTES, Peer, Person, PolicyEdit, PushStatus, Quota, Received, RelayMisbehaviour,
    RestartPlan, RestartState, Shared, Status, Task, Transfer, Trouble, UnverifiedRejoin, Upload,
    VerifyJob, Via, Wait, agreement_code, page_key_prefix,
};
