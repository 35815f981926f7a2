//! What a sleeping device would want of a group, given its last report and what has happened since.

use hawser_protocol::wire::{PushCursor, PushLevel};
use hawser_protocol::{AccountId, GroupId};

use crate::state::{Seat, State, find_cursor};

pub(super) struct Interest {
    /// The first record that it has not read.
    pub(super) unread: u64,
    pub(super) only_mentions: bool,
    /// Whether the seat is one that it has not entered, and that its user may not want.
    pub(super) is_new: bool,
}

impl Interest {
    /// `None` if nothing there is to wake the device that has this seat and reported these cursors.
    pub(super) fn of(
        account: AccountId,
        (group, seat): (GroupId, Seat),
        cursors: &[PushCursor],
        state: &State,
    ) -> Option<Self> {
        let listed = find_cursor(cursors, group);
        let cursor = listed.unwrap_or_default();
        // What it said of an earlier seat does not hold for this one, apart from a mute.
        let is_outdated = (1..=seat.record).contains(&cursor.next);
        let is_kept = || state.keeps_place(account, group, seat.epoch);
        let only_mentions = match cursor.level() {
            PushLevel::All => false,
            PushLevel::Mentions => true,
            PushLevel::Nothing => is_outdated.then_some(false)?,
            PushLevel::AllIfKept => (is_outdated || is_kept()).then_some(false)?,
            PushLevel::MentionsIfKept => (is_outdated || is_kept()).then_some(true)?,
        };
        let is_new = listed.is_none() || is_outdated;
        Some(Self { unread: cursor.next.max(seat.record + 1), only_mentions, is_new })
    }
}
