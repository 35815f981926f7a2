//! What a sleeping device would want of a group, given its last report and what has happened since.

use std::collections::BTreeSet;

use hawser_protocol::wire::{PushCursor, PushLevel, Standing};
use hawser_protocol::{AccountId, DeviceId, GroupId};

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
        (account, device): (AccountId, DeviceId),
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
        let is_declined = || state.block_list(account).is_some_and(|it| it.has_declined(group));
        let place = || state.group(group)?.places.as_of(account, seat.epoch);
        let adder = || place().and_then(|it| it.adder.device()).unwrap_or(seat.adder);
        let is_contact = |adder| {
            state.is_owner_in_any(adder, &accepted_groups(account, group, cursors, state), &mut 0)
                || state.inviter(device).is_some_and(|it| state.person(adder) == Some(it))
        };
        // What the person kept before this device left does not cover its being put back.
        let undoes_leave = || {
            let last_end =
                || state.last_span_in(device, group, |it| it.record < seat.record)?.last_record;
            state.has_blocked(account, seat.adder)
                && !state.block_list(account).is_some_and(|it| it.keeps(group, seat.epoch))
                && last_end().is_some_and(|it| it < seat.record)
        };
        let is_run_by_blocked = || {
            state.group(group).zip(state.block_list(account)).is_some_and(|(group, list)| {
                let admins = group.admins_in(seat.epoch).unwrap_or_default();
                !admins.is_empty() && admins.iter().all(|it| list.blocks(*it))
            })
        };
        let is_barred = || {
            state.has_blocked(account, adder())
                || ((is_run_by_blocked() || is_declined())
                    && !is_contact(seat.adder)
                    && !is_contact(adder()))
        };
        // The device would decline this group without showing it.
        let is_unwanted = is_new && ((is_barred() && !is_kept()) || undoes_leave());
        let unread = cursor.next.max(seat.record + 1);
        (!is_unwanted).then_some(Self { unread, only_mentions, is_new })
    }
}

/// The groups whose members are this person's contacts. A device of an earlier release, or one with no
/// quota, records no acceptance, so an ordinary group counts unless it is known to be merely kept.
fn accepted_groups(
    account: AccountId,
    besides: GroupId,
    cursors: &[PushCursor],
    state: &State,
) -> Vec<GroupId> {
    let answers = state.block_list(account).map_or(&[][..], |it| &it.answers);
    let [mut accepted, kept] = [Standing::Accepted, Standing::Kept].map(|standing| {
        let answers = answers.iter().filter(|it| it.standing() == standing);
        BTreeSet::from_iter(answers.map(|it| it.group))
    });
    let merely_kept = if accepted.is_empty() { BTreeSet::new() } else { kept };
    // An acceptance outlasts her place.
    let list = state.account(account);
    accepted.retain(|id| {
        let has_seat = |it| state.group(*id).is_some_and(|group| group.find_seat(it).is_some());
        list.devices().iter().any(|it| has_seat(it.id))
            || state.group(*id).is_some_and(|it| it.places.get(account).is_some())
    });
    let ordinary = cursors.iter().filter(|it| it.level() <= PushLevel::Mentions);
    accepted.extend(ordinary.map(|it| it.group).filter(|it| !merely_kept.contains(it)));
    accepted.into_iter().filter(|it| *it != besides).collect()
}
