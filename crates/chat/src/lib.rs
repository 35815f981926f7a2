//! What people see and do in Hawser. It holds no keys of a group, and does no I/O.
//!
//! A driver gives each batch to the [`recorder`].
//! What a person is shown of a device's events is in [`timeline`], and [`conversation`] applies the
//! edits, reactions and deletions in that. [`preferences`] says what is unread, and what is worth a
//! notification. [`history`] keeps conversations on a disk, for a driver that cannot hold them in
//! memory. [`action`] checks what a person asks for, and [`view`] is what every app shows.
//! [`earlier`] history comes from a person's other devices, her [`siblings`], or from a [`backup`].
//! Programs use all of it through `hawser-client`, which has the same names.

pub mod action;
pub mod backup;
pub mod conversation;
mod display_names;
pub mod earlier;
pub mod history;
mod history_limit;
mod location;
pub mod passphrase;
pub mod people_list;
mod plain_text;
pub mod preferences;
pub mod recorder;
#[cfg(any(test, feature = "samples"))]
#[doc(hidden)]
pub mod samples;
pub mod siblings;
pub mod timeline;
pub mod transcript;
pub mod view;

pub use display_names::DisplayNames;
pub use history_limit::Storage;
pub use location::without_location;

/// What `hawser-client` needs, and no program should. It may change in any release.
#[doc(hidden)]
pub mod internal {
    pub use crate::history_limit::{Age, is_kept, trimmed_gap};
}
