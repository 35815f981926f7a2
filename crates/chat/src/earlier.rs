//! Earlier history: the messages of a group from before this device had a seat there.
//!
//! They come in *parcels*, from [another device](crate::siblings) or [a backup](crate::backup), in any
//! order and any number of times. A device that is not its account's first counts its own
//! entries from above [`FLOOR`], and an earlier entry's position below that follows from its group and
//! its record. So it sorts before all that the device has read itself, can be there only once, and is
//! behind every read mark and every reader of news.

mod intake;
mod overtaken;
mod parcel;

use hawser_device::{Device, DirectState, GroupView, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Grant;

use crate::conversation::Item;
use crate::preferences::{GroupPreferences, Line};
use crate::timeline::{Entry, Position};
pub use intake::Imported;
pub(crate) use intake::Intake;
pub(crate) use parcel::{Earlier, Parcel, queued_deletions};

/// The positions up to here are for earlier history. JavaScript's numbers hold 31 times as many more.
pub const FLOOR: Position = 1 << 48;

/// Whether a device with this grant keeps positions for earlier history. An account's first, whose
/// serial is 1, has none to take.
pub(crate) fn has_room(grant: &Grant, is_linked: bool) -> bool {
    is_linked || grant.serial > 1 || grant.recovery
}

/// The same, for a device that has just been made.
pub(crate) fn needs_room(device: &Device) -> bool {
    let identity = device.identity();
    has_room(&identity.certificate().grant, identity.enrolment().link.is_some())
}

/// A driver's stored conversations. A call that fails has changed nothing.
pub trait Store {
    /// Why one does.
    type Error;

    /// Some of a group's last items before a position, oldest first, and the position from which that
    /// is all of them. `None` if there are none.
    fn page(
        &mut self,
        group: GroupId,
        before: Position,
    ) -> Result<Option<(Position, Vec<Item>)>, Self::Error>;

    /// The message in each of these records, as it now reads.
    fn messages(
        &mut self,
        group: GroupId,
        records: &[u64],
    ) -> Result<Vec<Option<Item>>, Self::Error>;

    /// The position up to which a group has lost its messages to the storage limit, or 0.
    fn trimmed_to(&mut self, group: GroupId) -> Result<Position, Self::Error>;

    /// Takes entries for positions below [`FLOOR`], each amendment after its message. A deletion has no
    /// position of its own, and is only applied.
    fn insert(
        &mut self,
        group: GroupId,
        entries: Vec<(Position, Entry)>,
    ) -> Result<(), Self::Error>;

    /// The first few of a group's lines after one position and up to another, oldest first. It gives
    /// none only if there are none, and leaves out earlier history.
    fn lines(
        &mut self,
        group: GroupId,
        after: Position,
        end: Position,
    ) -> Result<Vec<(Position, Line)>, Self::Error>;

    /// How the user has set a group here.
    fn preferences(&mut self, group: GroupId) -> Result<GroupPreferences, Self::Error>;

    /// Moves a group's read mark on. Nothing has been shown here, so this starts no lifetime.
    fn set_read(&mut self, group: GroupId, position: Position) -> Result<(), Self::Error>;

    /// Mutes a group's conversation or not. The user's own choice goes through [`Siblings::set_muted`](crate::siblings::Siblings::set_muted).
    fn set_muted(&mut self, group: GroupId, is_muted: bool) -> Result<(), Self::Error>;
}

/// Whether a group is the user's and goes on. No other's history is sent to a sibling, or taken.
pub(crate) fn is_open(device: &Device, group: GroupView) -> bool {
    group.status() != Status::Removed
        && group.request().is_none()
        && !group.is_leaving(device.id())
        && group.direct_state() != Some(DirectState::Ended)
}
