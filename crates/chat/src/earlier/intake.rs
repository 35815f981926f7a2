//! Deciding what a device takes of a parcel.
//!
//! It takes every message that it lacks, whatever the group's state, and counts each that it cannot or
//! that its user has since said that she does not want.
//! A deletion wins whichever comes first, and otherwise the later in the log does. A parcel is only
//! a sibling's word, so it changes a message that the device has read itself only if the device has
//! missed part of the log since. Otherwise a thief of one device could wipe all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_device::{Device, GroupView, NAME_BYTES, Person, Status};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::ledger::{Deletion, Ledger, Page};
use super::omission::Obstacle;
use super::parcel::{Content, Earlier, Parcel, Request, Title};
use super::plan::{Plan, is_own};
use super::store::{FLOOR, GROUP_POSITIONS, Insertion, Store, pages, position_of};
use super::stored_gaps::Search;
use crate::conversation::{Item, Words};
use crate::timeline::{Entry, Kind, Message, Position};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Intake {
    pub(crate) has_room: bool,
    pub(super) groups: BTreeMap<GroupId, Known>,
    /// What an earlier release kept here, until the store has it.
    pub(super) unfiled: Ledger,
    pub(super) stored_gaps: Search,
}

/// What the store does not say of a group.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Known {
    /// The first record of the device's last gap, or 0.
    gap: u64,
    /// The record and the epoch of the first message that the device has read itself.
    pub(super) first_read: Option<(u64, u64)>,
    /// The record after the last message that has been imported.
    end: u64,
    /// The user has erased the messages before this record.
    erased_before: u64,
    /// Whether any that has been imported is not known to be of a request.
    has_unrequested: bool,
    title: Title,
}

/// Where a parcel comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Sibling,
    Backup,
}

/// What a parcel came to.
#[derive(Default)]
pub(crate) struct Outcome {
    /// The records of the messages with words that were added.
    pub(crate) added: Vec<u64>,
    pub(crate) left_out: BTreeMap<Obstacle, usize>,
    /// The positions among which anything was added.
    pub(crate) positions: Range<Position>,
    /// The records of the messages that were here, and have a new edit or reaction.
    pub(crate) amended: Vec<u64>,
    /// Those whose deletion is news.
    pub(crate) deleted: BTreeSet<u64>,
    /// Those that came with words, although the device knows them to be deleted.
    pub(crate) undeleted: Vec<u64>,
    /// Whether the intake itself has changed.
    pub(crate) is_changed: bool,
}

impl Intake {
    /// For a device whose entries so far an earlier release has stored.
    pub(crate) fn after_upgrade() -> Self {
        Self { stored_gaps: Search::Due, ..Self::default() }
    }

    /// Looks through some more of those entries for gaps, and sets `has_gap` if it finds one. Returns
    /// whether any were left.
    pub(crate) fn find_stored_gaps<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        has_gap: &mut bool,
    ) -> Result<bool, S::Error> {
        self.stored_gaps.advance(device, store, |group, kind| {
            *has_gap |= matches!(kind, Kind::Gap { .. });
            note_gap(&mut self.groups, group, kind);
        })
    }

    /// Takes each of the device's own entries. Returns whether it has changed.
    pub(crate) fn note(&mut self, entry: &Entry) -> bool {
        match entry.kind {
            Kind::Message(Message { record: Some(record), epoch: Some(epoch), .. }) => {
                let first = &mut self.groups.entry(entry.group).or_default().first_read;
                let is_first = first.is_none();
                first.get_or_insert((record, epoch));
                is_first
            }
            _ => note_gap(&mut self.groups, entry.group, &entry.kind),
        }
    }

    /// The user has erased a group's messages, and none of them is to come back.
    pub(crate) fn erase(&mut self, device: &Device, group: GroupId) {
        let known = self.groups.entry(group).or_default();
        let cursor = device.group(group).map_or(0, |it| it.cursor());
        known.erased_before = known.erased_before.max(known.end).max(cursor);
        known.title = Title::default();
    }

    /// The user has declined a request. Returns whether all of the group's earlier history is of that,
    /// and so is to go with it.
    pub(crate) fn decline(&mut self, device: &Device, group: GroupId) -> bool {
        let known =
            self.groups.get_mut(&group).filter(|it| it.end > 0 && !it.has_wanted(device, group));
        known.map(|it| (it.end, it.title) = Default::default()).is_some()
    }

    /// Gives the store what an earlier release kept here. Returns whether there was any.
    pub(crate) fn file<S: Store>(&mut self, store: &mut S) -> Result<bool, S::Error> {
        let Some((group, _)) = self.unfiled.peek() else { return Ok(false) };
        store.insert(group, Insertion { ledger: self.unfiled.clone(), ..<_>::default() })?;
        self.unfiled = Ledger::default();
        Ok(true)
    }

    /// Whether all that the device has of a group from before an epoch has been imported.
    pub(crate) fn has_read_nothing_before(&self, group: GroupId, epoch: u64) -> bool {
        self.groups.get(&group).and_then(|it| it.first_read).is_none_or(|it| it.1 >= epoch)
    }

    /// Every group of which the store may have anything. A conversation's are in order, as a taker lists
    /// groups in the order in which their first messages come.
    pub(crate) fn groups(&self, device: &Device) -> Vec<GroupId> {
        let ids = device.groups().map(|it| it.id()).chain(self.groups.keys().copied());
        let mut ids = Vec::from_iter(BTreeSet::from_iter(ids));
        ids.sort_by_cached_key(|id| match id.is_direct() {
            true => Some(id.generation() as usize),
            false => device.groups_of(device.conversation(*id)).iter().position(|it| it == id),
        });
        ids
    }

    /// The conversations that have messages here, and that the device does not list: it knows nothing of
    /// them, or only a request that was declined.
    pub(crate) fn seatless(&self, device: &Device) -> BTreeMap<GroupId, Title> {
        let listed = BTreeSet::from_iter(device.groups().map(|it| it.id()));
        let shown = self.groups.iter().filter(|(_, it)| it.end > it.erased_before);
        let seatless = shown.filter(|(id, _)| !listed.contains(id));
        let title = |id, it: &Known| {
            let request = it.title.request.clone().filter(|_| !it.has_wanted(device, id));
            Title { request, ..it.title.clone() }
        };
        seatless.map(|(id, it)| (*id, title(*id, it))).collect()
    }

    pub(crate) fn title(&self, device: &Device, group: GroupId) -> Title {
        let (view, known) = (device.group(group), self.groups.get(&group));
        let own = view.map(Title::of).filter(|it| !it.name.is_empty());
        let mut title = own.or_else(|| Some(known?.title.clone())).unwrap_or_default();
        if let Some(view) = view {
            let (since, erasable) = view.request_epochs(device.account());
            let has_wanted = known.is_some_and(|it| it.has_wanted(device, group));
            let first_epoch = if has_wanted { since } else { erasable };
            title.request =
                view.request().map(|it| Request { adder: it.adder, since, first_epoch });
        }
        Title { is_peer_blocked: device.has_blocked_peer(group), ..title }
    }

    /// Doing this again has no further effect.
    pub(crate) fn import<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        (parcel, origin): (&Parcel, Origin),
    ) -> Result<Outcome, S::Error> {
        self.import_as(Standing::of(device, parcel, origin), store, parcel)
    }

    pub(super) fn import_as<S: Store>(
        &mut self,
        Standing { account, seat, is_declined, declined_from, is_blocked, requested_in }: Standing,
        store: &mut S,
        parcel: &Parcel,
    ) -> Result<Outcome, S::Error> {
        let group = parcel.group;
        if group.is_own_channel() {
            return Ok(Outcome::default());
        }
        let known = self.groups.get(&group).cloned().unwrap_or_default();
        let base = base(store, group)?.filter(|_| self.has_room);
        let mut import = Import {
            plan: Plan {
                group,
                base: base.unwrap_or(0),
                passed: known.first_read.map_or(u64::MAX, |(record, _)| record)
                    ..seat.map_or(u64::MAX, |it| it.cursor),
                insertion: Insertion::default(),
            },
            declined_from,
            obstacle: match base {
                _ if is_declined => Some(Obstacle::Declined),
                _ if is_blocked && known.end <= known.erased_before => Some(Obstacle::Blocked),
                base => base.is_none().then_some(Obstacle::NoRoom),
            },
            trimmed_to: if store.storage()?.is_full() { store.trimmed_to(group)? } else { 0 },
            seat,
            deletions: parcel.deletions.iter().copied().collect(),
            known,
            outcome: Outcome::default(),
        };
        import.run(store, parcel)?;
        let Import { plan, mut known, mut outcome, .. } = import;
        if !plan.insertion.is_empty() {
            store.insert(group, plan.insertion)?;
        }
        known.has_unrequested |= !(is_declined || is_blocked)
            && parcel.messages.iter().any(|it| requested_in.is_none_or(|since| it.epoch < since));
        if known.end > known.erased_before {
            known.retitle(account, parcel);
        }
        outcome.is_changed = self.groups.insert(group, known.clone()) != Some(known);
        Ok(outcome)
    }
}

impl Known {
    /// Whether any of what has been imported is more than a request that the user has yet to accept.
    fn has_wanted(&self, device: &Device, group: GroupId) -> bool {
        self.has_unrequested
            || self.title.request.as_ref().is_some_and(|it| device.has_kept(group, it.since))
    }

    /// Release `598afa08` wrote no titles, but a direct conversation's is among its senders.
    fn retitle(&mut self, me: AccountId, parcel: &Parcel) {
        let mut others = parcel.messages.iter().map(|it| &it.sender);
        let other = others.find(|it| parcel.group.is_direct() && it.account != me);
        let found = other.filter(|_| self.title.name.is_empty()).map(|it| Title {
            name: it.person.clone(),
            peer: Some(Person { account: it.account, person: it.person.clone() }),
            ..Title::default()
        });
        let is_sound = |it: &Title| (1..=NAME_BYTES).contains(&it.name.len());
        if let Some(mut title) = parcel.title.clone().filter(is_sound).or(found) {
            title.peer.take_if(|_| !parcel.group.is_direct());
            self.title = title;
        }
    }
}

/// Returns whether the entry says that the device has missed some of the log.
fn note_gap(groups: &mut BTreeMap<GroupId, Known>, group: GroupId, kind: &Kind) -> bool {
    let (Kind::Gap { from, .. } | Kind::Undecryptable { record: from, .. }) = kind else {
        return false;
    };
    let gap = &mut groups.entry(group).or_default().gap;
    *gap = (*from).max(*gap);
    true
}

/// The position of a group's record 0, unless all are taken.
fn base<S: Store>(store: &mut S, group: GroupId) -> Result<Option<Position>, S::Error> {
    let position = match store.earlier_position(Some(group))? {
        Some(position) => position,
        None => store.earlier_position(None)?.unwrap_or(0) + GROUP_POSITIONS,
    };
    Ok(Some(position_of(0, position)).filter(|it| *it < FLOOR))
}

/// How the device stands in a parcel's group.
#[derive(Clone, Copy, Default)]
pub(super) struct Standing {
    pub(super) account: AccountId,
    pub(super) seat: Option<Seat>,
    /// Whether the user has declined the group here, and has not been added again.
    pub(super) is_declined: bool,
    /// From which epoch the parcel is of a request that she has declined on any device.
    pub(super) declined_from: Option<u64>,
    /// Whether it would bring back a conversation with somebody whom she has blocked since.
    pub(super) is_blocked: bool,
    /// From which epoch the group is a request.
    pub(super) requested_in: Option<u64>,
}

/// Where a device that follows a group began to, and how far it has come.
#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub(super) epoch: u64,
    pub(super) cursor: u64,
}

impl Standing {
    fn of(device: &Device, parcel: &Parcel, origin: Origin) -> Self {
        let (id, title) = (parcel.group, parcel.title.as_ref());
        let (group, request) = (device.group(id), title.and_then(|it| it.request.as_ref()));
        let followed = group.filter(|it| it.status() != Status::Removed && !it.is_rolled_back());
        let seat =
            |it: GroupView| Some(Seat { epoch: it.seated_in(device.id())?, cursor: it.cursor() });
        Self {
            account: device.account(),
            requested_in: match group {
                Some(it) => it.request().and(it.member_since(device.account())),
                None => request.map(|it| it.first_epoch),
            },
            declined_from: (request.filter(|it| device.has_declined(id, it.since)))
                .map(|it| it.first_epoch),
            is_blocked: origin == Origin::Backup
                && group.is_none()
                && !title.is_some_and(|it| it.is_peer_blocked)
                && device.has_blocked_peer(id),
            seat: followed.and_then(seat),
            is_declined: group.is_some() && device.groups().all(|it| it.id() != id),
        }
    }
}

/// One parcel's way into the store.
struct Import {
    plan: Plan,
    /// What keeps all of the group's messages out.
    obstacle: Option<Obstacle>,
    declined_from: Option<u64>,
    trimmed_to: Position,
    seat: Option<Seat>,
    deletions: BTreeSet<Deletion>,
    known: Known,
    outcome: Outcome,
}

impl Import {
    fn run<S: Store>(&mut self, store: &mut S, parcel: &Parcel) -> Result<(), S::Error> {
        let offers = BTreeMap::from_iter(parcel.messages.iter().map(|it| (it.record, it)));
        let records = offers.keys().copied().chain(self.deletions.iter().map(|it| it.record));
        let records = BTreeSet::from_iter(records.filter(|it| *it < GROUP_POSITIONS));
        let records = Vec::from_iter(records);
        let pages = pages(store, parcel.group, &records)?;
        for (item, record) in store.messages(parcel.group, &records)?.into_iter().zip(records) {
            let (offer, page) = (offers.get(&record).copied(), &pages[&Page::first_record(record)]);
            let has_remains =
                item.as_ref().and_then(Item::said).is_some_and(|it| it.words.is_deleted());
            if let Some(offer) = offer.filter(|it| it.deletion().is_none())
                && (has_remains
                    || Deletion::among(page.deletions(), record, offer.sender.account).is_some())
            {
                self.outcome.undeleted.push(record);
            }
            match item {
                Some(item) => self.update(&item, offer, page),
                None => self.add(record, offer, page),
            }
        }
        Ok(())
    }

    fn add(&mut self, record: u64, offer: Option<&Earlier>, page: &Page) {
        let listed = self.deletions.range(Deletion { record, by: None }..);
        let listed = listed.take_while(|it| it.record == record).copied();
        for deletion in listed.chain(offer.and_then(Earlier::deletion)) {
            if !page.deletions().contains(&deletion)
                && !deletion.by.is_some_and(|it| page.has_forgotten(it))
            {
                self.plan.insertion.ledger.delete(self.plan.group, deletion);
                self.outcome.deleted.insert(record);
            }
        }
        let Some(offer) = offer else { return };
        let deletion = offer.deletion().or(self.deletion(record, offer.sender.account, page));
        let added = match self.obstacle {
            Some(obstacle) => Err(obstacle),
            None if self.declined_from.is_some_and(|it| it <= offer.epoch) => {
                Err(Obstacle::Declined)
            }
            None if record < self.known.erased_before => Err(Obstacle::Erased),
            None if self.plan.base + record <= self.trimmed_to => Err(Obstacle::Limit),
            None => self.plan.add(offer, deletion, page).ok_or(Obstacle::Outdated),
        };
        match added {
            Ok(has_words) => {
                self.outcome.added.extend(has_words.then_some(record));
                self.known.end = self.known.end.max(record + 1);
                let (position, positions) = (self.plan.base + record, &mut self.outcome.positions);
                *positions =
                    if positions.end == 0 { position } else { positions.start }..position + 1;
            }
            Err(_) if deletion.is_some() => {}
            Err(obstacle) => *self.outcome.left_out.entry(obstacle).or_default() += 1,
        }
    }

    fn update(&mut self, item: &Item, offer: Option<&Earlier>, page: &Page) {
        let Some((said, record)) = item.said().and_then(|it| Some((it, it.record?))) else {
            return;
        };
        let mut end = u64::MAX;
        if !is_own(item) {
            self.known.end = self.known.end.max(record + 1);
        } else if let Some(seat) = self.seat {
            if said.epoch >= Some(seat.epoch) && record >= self.known.gap {
                return;
            }
            end = seat.cursor;
        }
        let author = said.sender.account;
        let offer = offer.filter(|it| it.sender.account == author);
        let deletion = offer.and_then(Earlier::deletion).or(self.deletion(record, author, page));
        match (deletion, offer) {
            _ if !said.is_amendable() => {}
            (Some(deletion), _) => {
                self.plan.erase(item, deletion, offer);
                self.outcome.deleted.insert(record);
            }
            (None, Some(offer)) => {
                self.outcome.amended.extend(self.plan.update(item, offer, end).then_some(record));
                if let (Words::Outdated, Content::Text(written)) = (&said.words, &offer.content) {
                    match written.edited_in >= said.edited_in() {
                        _ if offer.details.is_outdated => {}
                        true => self.outcome.added.push(record),
                        false => *self.outcome.left_out.entry(Obstacle::Outdated).or_default() += 1,
                    }
                }
            }
            (None, None) => {}
        }
    }

    /// A deletion in the ledger or the parcel that counts for this author's message.
    fn deletion(&self, record: u64, author: AccountId, page: &Page) -> Option<Deletion> {
        [page.deletions(), &self.deletions]
            .iter()
            .find_map(|it| Deletion::among(it, record, author))
    }
}
