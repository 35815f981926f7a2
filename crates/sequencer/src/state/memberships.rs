//! Which part of which group's log each device may read: one shard's memberships, by device.
//!
//! A membership that has ended is kept for the retention period, so that a device that was removed
//! while offline can still read up to its removal. With ordinary churn those outnumber the current
//! ones six to one, so they are packed into [pages](page), which snapshots share and store as is.

mod page;

use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

pub(super) use self::page::Key;
use self::page::{End, Entry, Page};
use super::group::Seat;
use crate::paged_map::PagedMap;

const HOUR_MS: u64 = 60 * 60 * 1000;
/// How many of a device's memberships of one group are read in order, before the rest are searched.
const SCANNED: usize = 16;

/// The part of a group's log that one seat lets a device read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// The group.
    pub group: GroupId,
    /// The record that gave the seat.
    pub record: u64,
    /// The epoch that this record began.
    pub epoch: u64,
    /// The commit that ended the seat, if one has.
    pub last_record: Option<u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Memberships {
    /// Each page by the least key that belongs in it. The first page's is the least of all keys.
    pages: PagedMap<Key, Page>,
    /// Entries name a group by a number, which is shorter than its id.
    numbers: PagedMap<GroupId, u32>,
    ids: PagedMap<u32, GroupId>,
}

impl Memberships {
    pub(super) fn begin(&mut self, device: DeviceId, group: GroupId, seat: Seat) {
        let key = self.key(device, group, seat);
        self.set(key, Some(Entry { key, epoch: seat.epoch, end: None }));
    }

    /// Ends a membership with the commit that has this number and time.
    pub(super) fn end(
        &mut self,
        device: DeviceId,
        group: GroupId,
        seat: Seat,
        (last_record, time_ms): (u64, u64),
    ) {
        let key = self.key(device, group, seat);
        let end = Some(End { last_record, hour: hours(time_ms.div_ceil(HOUR_MS)) });
        self.set(key, Some(Entry { key, epoch: seat.epoch, end }));
    }

    pub(super) fn forget(&mut self, device: DeviceId, group: GroupId, seat: Seat) {
        let key = self.key(device, group, seat);
        self.set(key, None);
    }

    /// A device's memberships. Those of one group are together, the earliest first.
    pub(super) fn of(&self, device: DeviceId) -> impl Iterator<Item = Span> {
        let first = Key { device, ..Key::default() };
        self.spans_while(first, move |key| key.device == device)
    }

    /// The same, from the one that began with this record of this group.
    pub(super) fn of_from(
        &self,
        device: DeviceId,
        (group, record): (GroupId, u64),
    ) -> impl Iterator<Item = Span> {
        let group = self.numbers.get(&group).copied().unwrap_or_default();
        self.spans_while(Key { device, group, record }, move |key| key.device == device)
    }

    /// The last of a device's memberships of one group that `is_early`, which must hold of all before
    /// it too. None began at the record `head` or later.
    ///
    /// Members can remove and add a device a million times within retention. So after the first few,
    /// this is a binary search on the record.
    pub(super) fn last_within(
        &self,
        device: DeviceId,
        (group, head): (GroupId, u64),
        is_early: impl Fn(&Span) -> bool,
    ) -> Option<Span> {
        let first = self.within(device, group, 0).take(SCANNED).take_while(&is_early);
        let (place, mut last) = first.enumerate().last()?;
        let mut end = if place + 1 == SCANNED { head } else { 0 };
        while last.record + 1 < end {
            let middle = last.record.midpoint(end);
            match self.within(device, group, middle).next().filter(&is_early) {
                Some(span) => last = span,
                None => end = middle,
            }
        }
        Some(last)
    }

    /// A device's memberships of one group that began at this record or later, the earliest first.
    fn within(&self, device: DeviceId, group: GroupId, record: u64) -> impl Iterator<Item = Span> {
        self.numbers.get(&group).into_iter().flat_map(move |&group| {
            let wanted = move |key: Key| (key.device, key.group) == (device, group);
            self.spans_while(Key { device, group, record }, wanted)
        })
    }

    /// In so many pages from this one, forgets the memberships whose end, rounded up to the hour,
    /// is before this time. Returns the page to continue from, if any is left.
    pub(super) fn expire(&mut self, before_ms: u64, from: Key, pages: usize) -> Option<Key> {
        let hour = hours(before_ms.div_ceil(HOUR_MS));
        let mut ahead = self.pages.iter_from(&from);
        let due = ahead.by_ref().take(pages).filter(|(_, page)| page.may_have_ended_before(hour));
        let due: Vec<(Key, Page)> = due.map(|(key, page)| (*key, page.clone())).collect();
        let next = { ahead }.next().map(|(key, _)| *key);
        for (key, page) in due {
            let kept = |entry: &Entry| entry.end.is_none_or(|end| end.hour >= hour);
            self.store(key, Page::new(&Vec::from_iter(page.entries_from(key).filter(kept))));
        }
        next
    }

    fn spans_while(&self, first: Key, wanted: impl Fn(Key) -> bool) -> impl Iterator<Item = Span> {
        let pages = self.pages.iter_from_floor(&first);
        let pages = pages.take_while(move |(least, _)| least.device <= first.device);
        let pages = pages.filter(move |(_, page)| page.may_hold(first.device));
        let entries = pages.flat_map(move |(_, page)| page.entries_from(first));
        let entries = entries.inspect(|_| crate::steps::count(1));
        entries.take_while(move |entry| wanted(entry.key)).filter_map(
            |Entry { key, epoch, end }| {
                let (group, last_record) =
                    (*self.ids.get(&key.group)?, end.map(|it| it.last_record));
                Some(Span { group, record: key.record, epoch, last_record })
            },
        )
    }

    fn key(&mut self, device: DeviceId, id: GroupId, seat: Seat) -> Key {
        let group = self.numbers.get(&id).copied().unwrap_or_else(|| {
            let number = self.numbers.len() as u32;
            self.numbers.insert(id, number);
            self.ids.insert(number, id);
            number
        });
        Key { device, group, record: seat.record }
    }

    fn set(&mut self, key: Key, entry: Option<Entry>) {
        let Some(least) = self.pages.iter_from_floor(&key).next().map(|(least, _)| *least) else {
            return self.store(Key::default(), Page::new(entry.as_slice()));
        };
        let Some(page) = self.pages.get_mut(&least) else { return };
        page.set(key, entry);
        if page.is_full() {
            let entries = Vec::from_iter(page.entries_from(least));
            let (lower, upper) = entries.split_at(entries.len() / 2);
            *page = Page::new(lower);
            self.store(upper[0].key, Page::new(upper));
        } else if page.is_empty() {
            self.store(least, Page::default());
        }
    }

    fn store(&mut self, least: Key, page: Page) {
        match page.is_empty() && least != Key::default() {
            true => self.pages.remove(&least),
            false => self.pages.insert(least, page),
        };
    }
}

fn hours(count: u64) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format;

    /// Each membership by device, group and record, with when it ended.
    type Model = BTreeMap<(DeviceId, GroupId, u64), (Span, Option<u64>)>;

    fn expire_all(memberships: &mut Memberships, before_ms: u64) {
        let mut from = Some(Key::default());
        while let Some(key) = from {
            from = memberships.expire(before_ms, key, 3);
        }
    }

    #[test]
    fn memberships_answer_as_a_plain_map_does_through_churn_expiry_and_snapshots() {
        let mut rng = fastrand::Rng::with_seed(1);
        // Some ids share long prefixes, and one device is in so many groups that it spans pages.
        let mut device = |_| DeviceId { high: rng.u64(..) >> rng.u8(..64), low: rng.u64(..3) };
        let mut devices: Vec<DeviceId> = (0..300).map(&mut device).collect();
        devices.extend([devices[0]; 60].into_iter().chain([DeviceId::default()]));
        let (mut memberships, mut model) = (Memberships::default(), Model::new());

        for step in 0..30_000 {
            let (record, time_ms) = (u64::MAX / 2 * (step / 20_000) + step, step * 60_000);
            let device = devices[rng.usize(..devices.len())];
            let group = GroupId { high: 0, low: rng.u64(..40) };
            let own = (device, group, 0)..=(device, group, u64::MAX);
            match model.range_mut(own.clone()).next_back() {
                Some((&key, (span, ended @ None))) => {
                    let seat = Seat::new(span.record, span.epoch, device);
                    if rng.u8(..8) == 0 {
                        memberships.forget(device, group, seat);
                        model.remove(&key);
                    } else {
                        memberships.end(device, group, seat, (record, time_ms));
                        (span.last_record, *ended) = (Some(record), Some(time_ms));
                    }
                }
                _ => {
                    let epoch = rng.u64(..) >> rng.u8(..64);
                    memberships.begin(device, group, Seat::new(record, epoch, device));
                    let span = Span { group, record, epoch, last_record: None };
                    model.insert((device, group, record), (span, None));
                }
            }
            let spans = || model.range(own.clone()).map(|(_, it)| it.0);
            assert!(memberships.within(device, group, 0).eq(spans()));
            let is_early = |it: &Span| it.record <= record - step % 7 * (step / 40);
            let last = memberships.last_within(device, (group, record + 1), is_early);
            assert_eq!(last, spans().rfind(is_early));

            if step % 600 == 0 {
                let before_ms = time_ms.saturating_sub(100 * HOUR_MS);
                expire_all(&mut memberships, before_ms);
                let is_kept = |ended_ms: u64| ended_ms.next_multiple_of(HOUR_MS) >= before_ms;
                model.retain(|_, (_, ended)| ended.is_none_or(is_kept));
                memberships = format::decode(&format::encode(&memberships)).unwrap();
                let mut found = Vec::new();
                for device in std::collections::BTreeSet::from_iter(devices.clone()) {
                    found.extend(memberships.of(device).map(|span| (device, span)));
                }
                found.sort_by_key(|(device, span)| (*device, span.group));
                assert!(found.into_iter().eq(model.iter().map(|(key, it)| (key.0, it.0))));
            }
        }
        assert!(memberships.pages.len() > 50);
    }

    #[test]
    fn a_membership_is_kept_until_its_end_is_past_retention_and_at_most_an_hour_more() {
        let (device, group) = (DeviceId::default(), GroupId::default());
        for ended_ms in [7 * HOUR_MS - 1, 7 * HOUR_MS, 7 * HOUR_MS + 1] {
            let mut memberships = Memberships::default();
            let seat = Seat::new(1, 1, device);
            memberships.end(device, group, seat, (2, ended_ms));
            expire_all(&mut memberships, ended_ms);
            assert_eq!(memberships.of(device).count(), 1);
            expire_all(&mut memberships, ended_ms + HOUR_MS);
            assert_eq!(memberships.of(device).count(), 0);
        }
    }
}
