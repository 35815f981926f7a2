//! Declining: the one way in which a request ends at the user's word.
//!
//! It is one Removal of all her devices, so the group's log orders it against every addition, and no
//! other device has anything to decide. Only this one erases what it has read. It has no effect on
//! a later addition.

use std::collections::BTreeMap;

use hawser_protocol::wire::{Answer, Ask, Seat, Standing};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Device;
use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::group::Group;
use crate::store::Key;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Declines {
    /// The requests whose seats the relays have yet to show as ended.
    open: BTreeMap<GroupId, Place>,
    /// The Removals that wait for the user's answers to be read again, each with its seat's epoch.
    #[serde(skip)]
    due: BTreeMap<GroupId, u64>,
    /// These are saved under a key of their own.
    #[serde(skip)]
    sweeps: BTreeMap<AccountId, Sweep>,
    /// Whether the relay is to be asked once more for offers before those end.
    #[serde(skip)]
    must_ask: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Place {
    /// The epoch at which it began, and the latest that the device knew of. Release 0.2.0 also kept here
    /// the leave of a direct conversation in which it had no seat, as a place that began at 0.
    since: u64,
    epoch: u64,
}

/// An order to decline all of one person's requests.
#[derive(Debug)]
struct Sweep {
    /// When it was given, by the log's time. `None` once it has ended.
    until_ms: Option<u64>,
    declined: Vec<GroupId>,
}

impl Declines {
    /// An answer that was awaited may have been lost with the last connection.
    pub(super) fn note_greeted(&mut self) {
        self.must_ask = true;
    }

    /// Each sweep that has yet to end, and when it was ordered.
    pub(super) fn sweeps(&self) -> Vec<(AccountId, u64)> {
        self.sweeps.iter().filter_map(|(by, it)| Some((*by, it.until_ms?))).collect()
    }

    pub(super) fn resume_sweeps(&mut self, sweeps: Vec<(AccountId, u64)>) {
        let resume = |until_ms| Sweep { until_ms: Some(until_ms), declined: Vec::new() };
        self.sweeps = sweeps.into_iter().map(|(by, until_ms)| (by, resume(until_ms))).collect();
    }
}

impl Device {
    /// Leaves a group at once, without reading on or waiting for any other member, as
    /// [`Intent::Leave`](crate::Intent::Leave) does. What is queued there fails.
    ///
    /// For a [request](crate::GroupRequest) it takes all the user's devices out, unless one of them turns
    /// out to have accepted it, or to have it as an ordinary group. This device forgets the request, which
    /// makes room for another, and the others show it as ended. What the device has from an earlier
    /// membership, which was not a request, is kept. Only a [block](Self::block) stops a repeat.
    ///
    /// A direct conversation that is no request ends on all devices of both people. If this one has no
    /// seat there yet, it queues a leave.
    pub fn decline(&mut self, group: GroupId, now_ms: u64) -> Result<(), CommandError> {
        let group = self.moved_to(group);
        if self.cx.conversations.unstarted.contains(&group) {
            self.forget_unstarted(group);
        } else if !self.command(group, now_ms, |group, cx| Ok(group.decline_start(cx)))? {
            self.tell(group, Group::undo_answer);
            self.withdraw_from(group);
        }
        self.hurry();
        Ok(())
    }

    /// [Declines](Self::decline) every request from this person. A relay offers only a few at a time, so
    /// that goes on until it holds back none from before now, even if the program ends meanwhile.
    pub fn decline_from(&mut self, person: AccountId, now_ms: u64) -> Result<(), CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        let declined = self.withdraw_from_all(person, u64::MAX);
        self.declines.sweeps.insert(person, Sweep { until_ms: Some(self.cx.log_ms()), declined });
        self.declines.must_ask = true;
        self.cx.output.touch(Key::Sweeps);
        self.hurry();
        Ok(())
    }

    /// Whether [`Self::decline_from`] is still at work.
    pub fn is_declining_from(&self, person: AccountId) -> bool {
        self.declines.sweeps.get(&person).is_some_and(|it| it.until_ms.is_some())
    }

    /// For how many people it is.
    pub fn queued_sweeps(&self) -> usize {
        self.declines.sweeps().len()
    }

    /// The groups that its latest call has declined so far, since the device was loaded.
    pub fn declined_from(&self, person: AccountId) -> &[GroupId] {
        self.declines.sweeps.get(&person).map_or(&[], |it| &it.declined)
    }

    /// Whether the device has declined a group, and the relay has yet to say that its log has the leave.
    pub fn is_declining(&self, group: GroupId) -> bool {
        let consent = self.groups.get(&group).map(|it| &it.consent);
        matches!(consent, Some(Consent::Withdrawn { confirmed: false, .. }))
    }

    /// Those groups, unless it is connected and is offered none of their seats: a relay forgets one
    /// some time after it has ended.
    pub fn queued_declines(&self) -> impl Iterator<Item = GroupId> {
        let may_be_seated = !self.cx.connected || self.inbox.backlog.has_unended();
        self.groups.keys().copied().filter(move |id| may_be_seated && self.is_declining(*id))
    }

    pub(super) fn withdraw_from(&mut self, id: GroupId) {
        let me = self.account();
        let Some((group, mut cx)) = self.stir(id) else { return };
        let since = group.consent.request().map(|_| group.place_since(me));
        let last = group.open_epochs().1;
        if let Some(epoch) = group.withdraw_consent(&mut cx) {
            self.set_open(id, since.map(|since| Place { since, epoch }));
            self.queue_removal(id, epoch);
        } else if since.is_some() {
            self.note_declined(id, last);
        }
        self.inbox.backlog.note_declined(self.cx.now_ms);
    }

    /// Declines a person's requests that may be from before this time, and returns them.
    fn withdraw_from_all(&mut self, person: AccountId, until_ms: u64) -> Vec<GroupId> {
        let is_meant = |id: &GroupId| {
            let group = &self.groups[id];
            group.consent.request().is_some_and(|it| it.adder.account == person)
                && group.offered_ms() <= until_ms
        };
        let groups = Vec::from_iter(self.inbox.requests().filter(is_meant));
        groups.iter().for_each(|id| self.withdraw_from(*id));
        groups
    }

    fn set_open(&mut self, id: GroupId, place: Option<Place>) {
        let had_one = self.declines.open.remove(&id).is_some();
        self.declines.open.extend(place.map(|it| (id, it)));
        if had_one || place.is_some() {
            self.cx.output.touch(Key::Declines);
        }
    }

    /// Whether this is a direct conversation that the user has ended, though its log has yet to show that.
    /// Nobody is added to one twice, so any seat that comes in it is one that she has left.
    pub(super) fn is_ending_direct(&self, id: GroupId) -> bool {
        id.is_direct() && self.ends_place(id)
    }

    /// Takes an offer of a seat that the user has declined.
    pub(super) fn review_decline(&mut self, seat: &Seat) {
        // It has taken the place of an offer that a sweep may be waiting for.
        self.declines.must_ask |= self.declines.open.contains_key(&seat.group);
        if !seat.ended {
            return self.queue_removal(seat.group, seat.epoch);
        }
        if let Some(place) = self.declines.open.get(&seat.group) {
            self.note_declined(seat.group, place.epoch);
        }
        self.set_open(seat.group, None);
    }

    /// Tells the user's other devices, later ones too, of a declined request whose seat has ended. The
    /// list has room for only so many unanswered requests, and this takes the place of one.
    fn note_declined(&mut self, id: GroupId, epoch: u64) {
        if self.blocks.list().answer(id, 0, Standing::Unanswered).is_some() {
            self.blocks.note(Answer::new(id, epoch, Standing::Declined), &mut self.cx);
        }
    }

    fn queue_removal(&mut self, id: GroupId, epoch: u64) {
        // Otherwise the next connection's offer brings it about.
        if self.cx.connected {
            self.declines.due.insert(id, epoch);
            if self.needs_fresh_answers(id) {
                self.blocks.refresh();
            }
        }
    }

    /// Whether the user's other devices are to leave with this one, those that have yet to be seated too.
    fn ends_place(&self, id: GroupId) -> bool {
        match self.declines.open.get(&id) {
            Some(Place { since: 0, .. }) if id.is_direct() => true,
            Some(place) => !self.has_kept(id, place.since),
            None => false,
        }
    }

    /// Whether one of those may have accepted the request, unknown to this one.
    fn needs_fresh_answers(&self, id: GroupId) -> bool {
        self.ends_place(id) && self.other_devices().next().is_some()
    }

    /// The user's other valid devices.
    pub(super) fn other_devices(&self) -> impl Iterator<Item = DeviceId> {
        self.account.list().valid_devices().map(|it| it.id).filter(|it| *it != self.id())
    }

    /// Declines the requests that have been offered since [`Self::decline_from`], before they are fetched.
    pub(super) fn sweep_requests(&mut self) {
        for (person, until_ms) in self.declines.sweeps() {
            let found = self.withdraw_from_all(person, until_ms);
            self.declines.must_ask |= !found.is_empty();
            self.declines.sweeps.entry(person).and_modify(|it| it.declined.extend(found));
        }
    }

    /// Sends the Removals that are due, and ends the sweeps once a whole answer has shown nothing new.
    pub(super) fn advance_declines(&mut self) {
        for (group, seated) in std::mem::take(&mut self.declines.due) {
            if self.needs_fresh_answers(group) && !self.blocks.is_fresh() {
                self.declines.due.insert(group, seated);
            } else if self.is_declining(group) {
                // The later epoch covers more seats, but a log that has been rolled back may lack it.
                let latest = self.declines.open.get(&group).map(|it| it.epoch);
                let epochs = latest.filter(|it| *it > seated).into_iter().chain([seated]);
                let (identity, mut targets, mut accounts) =
                    (&self.cx.identity, vec![self.id()], Vec::new());
                let is_request = self.declines.open.contains_key(&group);
                if self.ends_place(group) || (group.is_direct() && !is_request) {
                    targets.extend(self.other_devices());
                    accounts.push(self.account());
                }
                let sign = |epoch| {
                    identity.removal_of_people(group, epoch, targets.clone(), accounts.clone())
                };
                let removals = epochs.map(sign).collect();
                self.cx.output.request(Ask { group, removals, ..Ask::default() }.into());
            }
        }
        if self.queued_sweeps() == 0 || self.awaits_offers() || self.has_unended_request() {
            return;
        }
        if std::mem::take(&mut self.declines.must_ask) {
            self.inbox.backlog.await_all();
        } else {
            self.declines.sweeps.values_mut().for_each(|it| it.until_ms = None);
            self.cx.output.touch(Key::Sweeps);
        }
    }

    /// Whether a declined request has been found to have its seat still. The backlog then asks again.
    fn has_unended_request(&self) -> bool {
        self.inbox.backlog.has_unended() && !self.declines.open.is_empty()
    }
}
