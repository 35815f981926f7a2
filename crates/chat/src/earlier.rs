//! Earlier history: the messages of a group that this device has not read itself.
//!
//! They come in *parcels*, from [another device](crate::siblings) or [a backup](crate::backup), in any
//! order and any number of times. Two rules hold, whatever the state of the group:
//!
//! - A parcel carries all that its maker shows, and its taker takes all that it lacks, or counts it.
//! - Every device keeps every deletion that it learns of, in its [`Ledger`], and passes those on.
//!
//! A device counts its own entries from above [`FLOOR`], and an earlier entry's position below that
//! follows from its group and its record. So it sorts before all that the device has read itself, can be
//! there only once, and is behind every reader of news. It is behind the read mark too, unless it was
//! unread on the device that sent it. If the device later reads that record itself, its own reading takes over.

mod corrections;
mod intake;
mod ledger;
mod omission;
mod outstanding;
mod parcel;
mod plan;
mod released;
#[cfg(any(test, feature = "samples"))]
#[doc(hidden)]
pub mod scenes;
mod store;
mod stored_gaps;

use hawser_device::{CommandError, Device};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Reason;

pub(crate) use corrections::{Authority, Correction, Knowledge, correct, corrections};
pub(crate) use intake::{Intake, Origin, Outcome};
pub use ledger::{Ledger, Page, PageId};
pub use omission::{Imported, Obstacle, Omission};
pub(crate) use outstanding::{Outstanding, Packing};
pub(crate) use parcel::{Parcel, queued_deletions};
pub use parcel::{Request, Title};
pub use plan::restated;
pub(crate) use released::ReleasedIntake;
pub use store::{FLOOR, Insertion, Store, position_of};

/// The relays give a group's files only to a device that has had a seat there.
pub fn check_seat_for_files(device: &Device, group: GroupId) -> Result<(), CommandError> {
    let why = "this device has never been in that group, so it cannot fetch its files";
    device.group(group).map(drop).ok_or_else(|| Reason::Forbidden.because(why).into())
}
