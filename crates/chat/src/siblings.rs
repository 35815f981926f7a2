//! What a person's devices tell each other: [earlier history](crate::earlier), read marks and mutes.
//!
//! It all goes through their [own channel](Device::own_channels), so the relays keep it for a device
//! that is offline, and learn only sizes and times.

mod channel;
mod claims;
mod inbox;
mod marks;
mod order;
mod orders;
mod rechecks;
mod released;
mod spans;
mod unread;
mod used_names;

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::internal::{decode, encode};
use hawser_device::{Device, Event, GroupEvent, GroupView, Label, LoadError, Received, Via};
use hawser_protocol::limits::{DAY_MS, PERSON_DEVICES};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::earlier::{Intake, Origin, Outcome, Parcel, Store, Title};
use crate::timeline::{Entry, KEEP_NOTHING, Kind};
use channel::{Channels, Note};
use claims::Claims;
use inbox::Inbox;
use marks::Marks;
use order::Scope;
use orders::Orders;
use rechecks::Rechecks;
use used_names::UsedNames;

const VERSION: u8 = 2;
/// How long it rests when the store or the relays have failed it.
const RETRY_MS: u64 = 60_000;
/// For how long after its enrolment a device is new, and so takes parcels whose sender has been revoked.
const NEW_MS: u64 = 7 * DAY_MS;

/// One device's dealings with its person's others. It does no I/O.
///
/// # Driving it
///
/// 1. Give [`note`](Self::note) each of the device's batches with its entries, and save
///    [`take_change`](Self::take_change) in that batch's transaction, under [`Self::KEY`]. If the device has
///    no batch, save any change by itself.
/// 2. Call [`advance`](Self::advance) whenever the store has all the entries so far, and at
///    [`poll_timeout`](Self::poll_timeout).
/// 3. Offer [`handle_event`](Self::handle_event) each event that the device releases.
#[derive(Default, Serialize, Deserialize)]
pub struct Siblings {
    intake: Intake,
    /// The keys of the invitations whose devices are to have the history.
    invitations: Vec<Vec<u8>>,
    orders: Orders,
    inbox: Inbox,
    claims: Claims,
    marks: Marks,
    rechecks: Rechecks,
    used_names: UsedNames,
    /// How many times some history could not be sent or fetched, since the user was last told.
    losses: usize,
    #[serde(skip)]
    channels: Channels,
    #[serde(skip)]
    erasures: Vec<Entry>,
    #[serde(skip)]
    is_changed: bool,
    /// When it has more to do, even if nothing happens.
    #[serde(skip)]
    due_ms: Option<u64>,
    #[serde(skip)]
    rests_until_ms: u64,
}

/// How history between a device and its siblings stands, for the user.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Exchange {
    /// Whether this device has history that has yet to reach the relays.
    pub sending: bool,
    /// Whether it has yet to fetch some, or a sibling has said that more is to come.
    pub receiving: bool,
    /// Whether some could not be sent or fetched.
    pub lost: bool,
}

/// Why a sibling is not sure to get all the history that this device was to give it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Debt {
    /// Some has yet to reach the relays, or to reach this device from another.
    Unsent,
    /// They have refused some, for this reason. It is tried again from time to time.
    Refused(String),
}

impl Debt {
    /// That reason.
    pub fn refusal(self) -> Option<String> {
        if let Self::Refused(why) = self { Some(why) } else { None }
    }
}

impl Siblings {
    /// The key of its pair among the device's. [`Device::load`] must not be given that one.
    pub const KEY: &[u8] = b"siblings";

    /// For a device that has just been made. The driver must count that device's entries from above the
    /// [floor](crate::earlier::FLOOR).
    pub fn for_new_device() -> Self {
        let mut siblings = Self { is_changed: true, ..Self::default() };
        siblings.intake.has_room = true;
        siblings
    }

    /// From what was saved, if anything was.
    pub fn load(saved: Option<&[u8]>) -> Result<Self, LoadError> {
        match saved {
            None => Ok(Self {
                intake: Intake::after_upgrade(),
                rechecks: Rechecks::after_upgrade(),
                ..Self::default()
            }),
            Some([VERSION, rest @ ..]) => decode(rest),
            Some([1, rest @ ..]) => {
                let released = Self::from(decode::<released::SiblingsV1>(rest)?);
                Ok(Self { rechecks: Rechecks::after_upgrade(), ..released })
            }
            Some([version, ..]) => Err(LoadError::Format((*version).into())),
            Some([]) => Err(LoadError::Damaged),
        }
    }

    /// Whether the device can take earlier messages. One that an earlier release set up may not.
    pub fn has_room(&self) -> bool {
        self.intake.has_room
    }

    /// The conversations of which the device has only earlier history. It has never had a seat there, so
    /// they are not among [its groups](Device::groups), and can only be read.
    pub fn seatless(&self, device: &Device) -> BTreeMap<GroupId, Title> {
        self.intake.seatless(device)
    }

    /// The generation to give [`Device::find_direct`] with no connection, if the device has only earlier
    /// messages of its latest conversation with this person. If that one is still open, the queue moves there.
    pub fn next_generation(&self, device: &Device, peer: AccountId) -> Option<u32> {
        let ids = GroupId::direct([device.account(), peer], 0).generations();
        let latest = *self.intake.seatless(device).range(ids.clone()).next()?.0;
        let is_later =
            |it: GroupView| ids.contains(&it.id()) && it.id().generation() > latest.generation();
        (!device.groups().any(is_later)).then(|| latest.generation() + 1)
    }

    /// The pair to save, if that has changed.
    pub fn take_change(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let is_changed = std::mem::take(&mut self.is_changed);
        is_changed.then(|| (Self::KEY.into(), Some(encode(&(VERSION, &*self)))))
    }

    /// Sends another of the person's devices the history of every conversation, and from now on
    /// shares read marks and mutes with it. Only the user may ask for this.
    pub fn give_history(&mut self, device: &Device, to: DeviceId, now_ms: u64) {
        self.orders.place(to, Scope::Everything, self.intake.groups(device), now_ms);
        self.wake();
    }

    /// The same for whichever device uses the [invitation](Device::sponsor) with this key.
    pub fn give_history_to_invited(&mut self, key: &[u8]) {
        self.invitations.insert(0, key.into());
        self.invitations.truncate(PERSON_DEVICES);
        self.wake();
    }

    /// The user has erased a group's messages here, so no parcel brings those back.
    pub fn handle_cleared(&mut self, device: &Device, group: GroupId) {
        self.intake.erase(device, group);
        self.marks.handle_cleared(group);
        self.is_changed = true;
    }

    /// The user declines a [request](Title::request) of which the device has only earlier history. Returns
    /// whether it is such a one. If so, [an entry](Self::take_erasures) erases that.
    pub fn decline_seatless(&mut self, device: &Device, group: GroupId, time_ms: u64) -> bool {
        let is_request = self.seatless(device).get(&group).is_some_and(|it| it.request.is_some());
        if is_request {
            self.handle_cleared(device, group);
            let kind = Kind::Declined { kept: KEEP_NOTHING };
            self.erasures.push(Entry { group, time_ms, ends: None, kind });
        }
        is_request
    }

    /// The entries to append in the transaction that saves its next [change](Self::take_change).
    pub fn take_erasures(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.erasures)
    }

    /// The user mutes a group's conversation or not, on all her devices. It counts from now even if
    /// nothing changes here, as a sibling may have chosen otherwise unknown to this device.
    pub fn set_muted<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (group, muted): (GroupId, bool),
        now_ms: u64,
    ) -> Result<(), S::Error> {
        store.set_muted(group, muted)?;
        device.set_push_muted(group, muted, now_ms);
        // Her devices' clocks may disagree, and the relays' is common to them.
        let time_ms = now_ms.saturating_add_signed(device.clock_skew_ms(now_ms).unwrap_or(0));
        self.marks.date_mute(device, group, muted, time_ms);
        self.wake();
        Ok(())
    }

    /// The user has read something. With `is_leaving` it is told without delay.
    pub fn handle_preference(&mut self, is_leaving: bool) {
        self.marks.hurry(is_leaving);
        self.due_ms = Some(0);
    }

    /// The user has been told that some history was [lost](Exchange::lost).
    pub fn dismiss_loss(&mut self) {
        self.is_changed |= std::mem::take(&mut self.losses) > 0;
    }

    /// Whether a group that the user has accepted and administers has had this name, on any of her devices.
    pub fn has_used_name(&self, name: &str) -> bool {
        self.used_names.contains(name)
    }

    /// A roster has found or made one under it, of which her other devices may know nothing.
    pub fn note_used_name(&mut self, name: &str) {
        self.used_names.tell(name);
        self.wake();
    }

    /// What a backup keeps of those names, if there are any.
    pub(crate) fn used_names(&self) -> Option<Parcel> {
        let used_names = self.used_names.fingerprints();
        (!used_names.is_empty()).then(|| Parcel { used_names, ..Parcel::new(GroupId::default()) })
    }

    /// Has a decline erase the group's earlier history too, if all of that is of the request.
    pub(crate) fn widen_decline(&mut self, device: &Device, entry: &mut Entry) {
        if let Kind::Declined { kept: kept @ None } = &mut entry.kind
            && self.intake.decline(device, entry.group)
        {
            (*kept, self.is_changed) = (KEEP_NOTHING, true);
        }
    }

    /// Takes a batch's events, and the entries that were written for them.
    pub fn note(&mut self, device: &Device, events: &[Event], entries: &[Entry], now_ms: u64) {
        let mut has_gap = false;
        for entry in entries {
            self.is_changed |= self.intake.note(entry);
            // Any member can send what cannot be decrypted, and an answer costs a pass over the history.
            has_gap |= matches!(entry.kind, Kind::Gap { .. });
            if self.orders.note(device, entry, now_ms) | self.marks.note(entry) {
                self.wake();
            }
        }
        if has_gap {
            self.ask_for_deletions(channel::linked(device), now_ms);
        }
        for event in events {
            let Event::Group(group, event) = event else { continue };
            if let GroupEvent::Entered(_) | GroupEvent::Renamed { .. } = event
                && let Some(view) = device.group(*group)
            {
                self.is_changed |= self.used_names.note(device, view, view.name());
                // The group may have another name by now, and a sibling may have missed the one before.
                if let GroupEvent::Renamed { name, .. } = event
                    && self.used_names.note_renaming(device, view, Label::parse(name).name)
                {
                    self.wake();
                }
            }
            match event {
                &GroupEvent::Aside { author, is_by_admin, ref bytes } => {
                    if !self.rechecks.hear(device, *group, (author, is_by_admin), bytes, now_ms) {
                        continue;
                    }
                }
                _ if !group.is_own_channel() => continue,
                GroupEvent::Received(it) => self.hear(device, *group, it, now_ms),
                &GroupEvent::Saved { id, .. } => {
                    if !self.orders.handle_ending((*group, id), None, now_ms) {
                        continue;
                    }
                }
                GroupEvent::Failed { id, failure } => {
                    if !self.orders.handle_ending((*group, *id), Some(failure), now_ms) {
                        self.marks.handle_failure();
                    }
                }
                GroupEvent::NotCreated(denial) => {
                    self.orders.handle_no_channel(device, &denial.detail, now_ms);
                }
                // Nothing says whether it held parcels.
                GroupEvent::Gap { .. } if channel::is_own(device, *group) => {
                    self.losses += 1;
                    self.claims.note_gap();
                }
                GroupEvent::Entered(it) => match &it.via {
                    Via::Commit(change) if change.added.is_empty() => continue,
                    _ => {
                        self.marks.tell_all();
                        self.used_names.tell_all();
                    }
                },
                _ => continue,
            }
            self.wake();
        }
    }

    /// Returns whether the event was its own, and so is no concern of the driver's.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        let Event::Fetched { id, result } = event else { return false };
        let is_own = self.inbox.handle_fetched(*id, result);
        self.due_ms = if is_own { Some(0) } else { self.due_ms };
        is_own
    }

    /// When to call [`Self::advance`], by the device's clock.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.due_ms.map(|it| it.max(self.rests_until_ms))
    }

    /// Does a bounded amount of work. After an error it can be called again at once.
    pub fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        now_ms: u64,
    ) -> Result<(), S::Error> {
        if now_ms < self.rests_until_ms {
            device.pace_own_revocation(None, now_ms);
            return Ok(());
        }
        self.due_ms = Some(0);
        self.is_changed |= self.intake.file(store)?;
        if device.check_valid().is_err() {
            self.due_ms = None;
            return Ok(());
        }
        let invited = |key: &[u8]| device.device_list().invited_by(key).map(|it| it.id);
        let used = Vec::from_iter(self.invitations.extract_if(.., |key| invited(key).is_some()));
        for to in used.iter().filter_map(|key| invited(key)) {
            self.give_history(device, to, now_ms);
        }
        channel::leave_foreign(device, now_ms);
        let mut turn = Turn { now_ms, ..Turn::default() };
        let result = self.work(device, store, &mut turn);
        device.set_own_revocation_obstacle(self.orders.obstacle(device), now_ms);
        self.is_changed |= turn.is_changed;
        self.losses += turn.losses;
        result?;
        self.due_ms = turn.due_ms;
        let has_queued = self.due_ms == Some(0);
        device.pace_own_revocation((!self.orders.is_empty()).then_some(has_queued), now_ms);
        Ok(())
    }

    /// For a driver whose store has failed, as on a full disk. The rest of the device can go on.
    pub fn rest(&mut self, now_ms: u64) {
        self.rests_until_ms = now_ms + RETRY_MS;
    }

    /// How it stands.
    pub fn exchange(&self, device: &Device) -> Exchange {
        let is_uploading = || device.transfers().any(channel::is_upload);
        let is_valid = device.check_valid().is_ok();
        Exchange {
            sending: is_valid
                && (self.orders.of_history(device).any(|it| it.is_owing())
                    || self.orders.has_work(device)
                    || is_uploading()),
            receiving: is_valid && (self.inbox.has_work(device) || self.debtors().next().is_some()),
            lost: self.losses > 0,
        }
    }

    /// The siblings that have said that they have more history for this device. Revoking one loses that.
    pub fn debtors(&self) -> impl Iterator<Item = DeviceId> {
        self.claims.debtors()
    }

    /// What stands between a sibling and the history that it has been [given](Self::give_history), if
    /// anything does. With `None`, it is of whichever sibling.
    pub fn debt(&self, device: &Device, to: Option<DeviceId>) -> Option<Debt> {
        let orders = self.orders.of_history(device).filter(|it| to.is_none_or(|to| it.to == to));
        let debts = orders.filter_map(|order| match &order.refusal {
            Some(why) if order.is_owing() => Some(Debt::Refused(why.clone())),
            _ => (order.is_owing()
                || self.inbox.has_work(device)
                || self.debtors().any(|it| it != order.to))
            .then_some(Debt::Unsent),
        });
        debts.max_by_key(|it| *it != Debt::Unsent)
    }

    /// Whether the device has yet to read or apply something that its siblings have sent.
    pub fn is_behind(&self, device: &Device) -> bool {
        device.check_valid().is_ok()
            && (self.due_ms == Some(0) || self.inbox.has_work(device) || channel::is_behind(device))
    }

    /// Whether it has anything left to tell them that can go now.
    pub fn has_news(&self, device: &Device) -> bool {
        device.check_valid().is_ok()
            && (self.due_ms == Some(0) || self.orders.has_work(device) || channel::is_busy(device))
    }

    /// Asks these siblings which messages have been deleted.
    pub(crate) fn ask_for_deletions(&mut self, siblings: Vec<DeviceId>, now_ms: u64) {
        siblings.into_iter().for_each(|it| self.orders.place(it, Scope::Question, [], now_ms));
        self.wake();
    }

    /// Asks a group what has become of the messages before this record, which a backup has brought.
    pub(crate) fn ask_for_corrections(&mut self, group: GroupId, end: u64) {
        self.rechecks.ask(group, end);
        self.wake();
    }

    /// The records about which the group may yet answer.
    pub(crate) fn open_questions(&self, group: GroupId) -> BTreeSet<u64> {
        self.rechecks.open_questions(group)
    }

    pub(crate) fn intake(&self) -> &Intake {
        &self.intake
    }

    pub(crate) fn import<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        parcel: &Parcel,
        now_ms: u64,
    ) -> Result<Outcome, S::Error> {
        if !parcel.used_names.is_empty() {
            self.used_names.extend(parcel.used_names.iter().copied());
            self.wake();
            return Ok(Outcome::default());
        }
        self.is_changed |= self.intake.file(store)?;
        while self.find_stored_gaps(device, store, now_ms)? {}
        if parcel.is_muted {
            self.marks.restore_mute(device, store, parcel.group)?;
            self.wake();
        }
        let outcome = self.intake.import(device, store, (parcel, Origin::Backup))?;
        self.is_changed |= outcome.is_changed;
        if self.orders.pass_on(device, (parcel.group, None), &outcome, now_ms) {
            self.wake();
        }
        Ok(outcome)
    }

    fn find_stored_gaps<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        now_ms: u64,
    ) -> Result<bool, S::Error> {
        let mut has_gap = false;
        let had_more = self.intake.find_stored_gaps(device, store, &mut has_gap);
        if has_gap {
            self.ask_for_deletions(channel::linked(device), now_ms);
        }
        had_more.inspect(|it| self.is_changed |= it)
    }

    fn work<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        self.used_names.advance(device, turn);
        self.rechecks.advance(device, store, (&self.inbox, &mut self.orders), turn)?;
        // What a parcel may change depends on them. A device that is alone is spared the pass.
        let may_get_parcels = device.own_channels().next().is_some();
        if may_get_parcels && self.find_stored_gaps(device, store, turn.now_ms)? {
            turn.note_step();
            return Ok(());
        }
        self.channels.replace_lost(device, turn);
        let result = self.inbox.advance(device, store, (&mut self.intake, &mut self.orders), turn);
        turn.partial.drain(..).for_each(|(from, group)| self.claims.note_partial(from, group));
        turn.questions_in.drain(..).for_each(|(group, end)| self.rechecks.take_over(group, end));
        turn.questions_out = self.rechecks.all_open_questions();
        result?;
        let (marks, orders) = (&mut self.marks, &mut self.orders);
        self.claims.advance(device, store, (&self.inbox, &self.intake), (marks, orders), turn)?;
        self.marks.advance(device, store, turn)?;
        self.orders.advance(device, store, (&self.intake, &self.marks, &mut self.channels), turn)
    }

    fn hear(&mut self, device: &Device, channel: GroupId, received: &Received, now_ms: u64) {
        let (from, me) = (received.sender, device.id());
        match Note::parse(&received.payload) {
            _ if received.author.account != device.account() => {}
            Some(Note::Parcel { to, group, file } | Note::Details { to, group, file })
                if to == me =>
            {
                let is_listed = self.inbox.push((channel, received), group, file, now_ms);
                if !is_listed {
                    self.losses += 1;
                    self.claims.note_partial(from, group);
                }
            }
            Some(Note::Owing { to, is_all }) if to == me => {
                self.claims.handle_owing(from, is_all, now_ms)
            }
            Some(Note::Paid { to, number }) if to == me => self.claims.handle_paid(from, number),
            Some(Note::Receipt { to, number }) if to == me => {
                self.orders.handle_receipt(from, number);
            }
            Some(Note::Unread { to, group, unread }) if to == me => {
                self.claims.handle_unread(from, group, unread);
            }
            Some(Note::WhatIsDeleted { to }) if to == me => {
                self.orders.place(from, Scope::Deletions, self.intake.groups(device), now_ms);
            }
            Some(Note::Answered { to }) if to == me => self.orders.handle_answered(from),
            Some(Note::UsedNames(names)) => self.used_names.extend(names),
            Some(Note::Marks(marks)) => {
                self.marks.hear(from, marks, channel::spans_in(&received.payload));
            }
            _ => {}
        }
    }

    fn wake(&mut self) {
        (self.is_changed, self.due_ms) = (true, Some(0));
    }
}

/// What one call of [`Siblings::advance`] has come to.
#[derive(Default)]
struct Turn {
    now_ms: u64,
    is_changed: bool,
    due_ms: Option<u64>,
    losses: usize,
    /// The sender and the group of each parcel that has not been taken whole.
    partial: Vec<(DeviceId, GroupId)>,
    /// The questions that parcels have brought, and those that are to go with the ones that it sends.
    questions_in: Vec<(GroupId, u64)>,
    questions_out: BTreeMap<GroupId, BTreeSet<u64>>,
}

impl Turn {
    /// Something has been done that must be saved, and more may follow from it.
    fn note_step(&mut self) {
        (self.is_changed, self.due_ms) = (true, Some(0));
    }

    fn wake_by(&mut self, time_ms: u64) {
        self.due_ms = Some(self.due_ms.map_or(time_ms, |it| it.min(time_ms)));
    }
}
