//! What earlier history asks of a driver's store, and the positions that it has there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hawser_protocol::GroupId;

use super::ledger::{Ledger, Page};
use crate::Storage;
use crate::conversation::Item;
use crate::preferences::{GroupPreferences, Line};
use crate::timeline::{EARLIER, Entry, Position};

/// The positions up to here are for earlier history. JavaScript's numbers hold 31 times as many more.
pub const FLOOR: Position = *EARLIER.end();
/// Each group has so many of them, one for each record. No group has the first so many.
pub(super) const GROUP_POSITIONS: u64 = *EARLIER.start();

/// The position of a record, in the group that has this other one below [`FLOOR`].
pub fn position_of(record: u64, other: Position) -> Position {
    (other - other % GROUP_POSITIONS).saturating_add(record)
}

/// What a [store](Store::insert) is to take, all at once.
#[derive(Default)]
pub struct Insertion {
    /// Entries for positions below [`FLOOR`]. Each replaces anything but a message that is there.
    pub earlier: BTreeMap<Position, Entry>,
    /// Edits and reactions that must follow entries which the device has read itself, and word of
    /// each other change to a message that the store has.
    pub appended: Vec<Entry>,
    /// Deletions of messages that the store has. They are applied, and get no position.
    pub deletions: Vec<Entry>,
    /// [Outdated](crate::timeline::Kind::Outdated) entries, for the earlier messages at these positions.
    /// Their edits go, and their reactions and files stay.
    pub outdated: BTreeMap<Position, Entry>,
    /// The other deletions.
    pub ledger: Ledger,
}

impl Insertion {
    /// Whether it would change nothing.
    pub fn is_empty(&self) -> bool {
        self.earlier.is_empty()
            && self.appended.is_empty()
            && self.deletions.is_empty()
            && self.outdated.is_empty()
            && self.ledger.is_empty()
    }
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

    /// The last edits and the reactions of those messages, if it keeps entries.
    fn amendments(&mut self, _group: GroupId, _records: &[u64]) -> Result<Vec<Entry>, Self::Error> {
        Ok(Vec::new())
    }

    /// The first of a group's pages in the [ledger](Ledger) that begins in a range, with its first record.
    fn ledger(
        &mut self,
        group: GroupId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Page)>, Self::Error>;

    /// Any position of this group's earlier history, or else any of the group whose positions are the
    /// highest. `None` if there is none.
    fn earlier_position(&mut self, group: Option<GroupId>)
    -> Result<Option<Position>, Self::Error>;

    /// How much it holds, and may hold.
    fn storage(&mut self) -> Result<Storage, Self::Error>;

    /// The position up to which a group last lost its earlier history to the storage limit, or 0.
    fn trimmed_to(&mut self, group: GroupId) -> Result<Position, Self::Error>;

    /// Takes all of this, or none of it.
    fn insert(&mut self, group: GroupId, insertion: Insertion) -> Result<(), Self::Error>;

    /// The first few of a group's lines after one position and up to another, oldest first. It gives
    /// none only if there are none. It leaves out earlier history unless the first position is among that,
    /// and even then has no line for an amendment there, which has its message's epoch and not its own.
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

    /// Puts it back to a position in the group's earlier history, if it is still at the `old` one.
    /// Returns whether it was.
    fn set_unread(
        &mut self,
        group: GroupId,
        old: Position,
        new: Position,
    ) -> Result<bool, Self::Error>;

    /// Mutes a group's conversation or not. The user's own choice goes through [`Siblings::set_muted`](crate::siblings::Siblings::set_muted).
    fn set_muted(&mut self, group: GroupId, is_muted: bool) -> Result<(), Self::Error>;
}

/// The ledger's pages for these records, each by its first.
pub(super) fn pages<S: Store>(
    store: &mut S,
    group: GroupId,
    records: &[u64],
) -> Result<BTreeMap<u64, Page>, S::Error> {
    let firsts = BTreeSet::from_iter(records.iter().map(|it| Page::first_record(*it)));
    let page = |first| {
        let found = store.ledger(group, first..=first)?;
        Ok((first, found.map(|it| it.1).unwrap_or_default()))
    };
    firsts.into_iter().map(page).collect()
}
