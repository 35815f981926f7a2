//! Messages of epochs that a poisoned commit or Welcome kept the device out of, until it has their keys.
//!
//! Each sender's later messages wait behind its own unread ones, and behind nobody else's. Every
//! message that is held ends as received or as undecryptable.
//!
//! What does not fit in memory is [paged out](paging). A device that cannot do that has to *leave*
//! ciphertexts with the relays. Each is fetched again once its epoch's secret has come, and either
//! there is room or it is its sender's next.

mod anchors;
mod erasing;
mod opening;
mod paging;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use hawser_mls::epoch_recovery::{self, Head};
use hawser_mls::{Member, SecretBytes};
use hawser_protocol::{AccountId, DeviceId, Window};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::base::peer::Peer;
use crate::context::Scope;
use crate::group::delayed_message::{
    Clash, DelayedMessage, Heading, OVERHEAD_BYTES, Reading, State, Unread, amended,
};
use crate::group::send::want::{AWAITED, RANGES, Want};
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::Roster;
use anchors::{Anchor, OwnNotes};
pub(in crate::group) use opening::Opened;
use paging::{Pages, is_paging};

/// Once the messages that wait in one group have so many bytes, further ones are paged out or left
/// with the relays. The missed epochs may take as much again, and later ones are then given up.
const BYTES: usize = 64 << 20;
/// Without paging, the most bytes of all that waits, with plaintexts and the places of what was left.
/// Beyond that, the person who has most loses their oldest.
const MOST_BYTES: usize = 2 * BYTES;
/// A request is repeated after this long, in case it or its answer was lost, and then twice as long.
const REPEAT_MS: u64 = 24 * 60 * 60 * 1000;

/// A secret that can be saved.
#[derive(Clone)]
struct Key(SecretBytes);

#[derive(Serialize, Deserialize)]
struct Missed {
    head: Vec<u8>,
    /// The link of the epoch before.
    link: Option<Key>,
    /// The public and private keys of the device's leaf in this epoch.
    leaf: Option<(Vec<u8>, Key)>,
    /// How many of its messages are not held, though they have moved their senders' ratchets.
    passed: u32,
    /// Its secret, from when that comes until the messages that were left have been fetched.
    secret: Option<Key>,
}

#[derive(Serialize, Deserialize)]
struct Request {
    private_key: Key,
    want: Want,
    /// When it is to be made again, by the device's clock, and how often it has been for no new reason.
    due_ms: u64,
    repeats: u32,
    /// Senders and other awaited members that have given all that they have.
    exhausted: BTreeSet<DeviceId>,
}

#[derive(Default)]
pub(in crate::group) struct Delayed {
    /// While the device is cut off, the missed epochs whose messages the gate still takes.
    window: Option<Window>,
    request: Option<Request>,
    /// Senders that have been added or have rejoined since a held message of theirs, and so may have
    /// lost their escrow.
    lapsed: BTreeSet<DeviceId>,
    missed: BTreeMap<u64, Missed>,
    /// The epochs that were missed, and now lack only the messages that were left.
    unlocked: BTreeMap<u64, Missed>,
    /// By the first epochs of their gaps.
    anchors: BTreeMap<u64, Anchor>,
    notes: OwnNotes,
    /// By record. What follows is worked out from these.
    held: BTreeMap<u64, DelayedMessage>,
    /// Each sender's records, and apart from those its last unread [`Want`], which holds up nothing.
    queues: BTreeMap<DeviceId, VecDeque<u64>>,
    wants: BTreeMap<DeviceId, u64>,
    /// The records that were left and can be read, those of them that are their senders' next, and the
    /// ratchets of their epochs.
    readable: BTreeSet<u64>,
    due: BTreeSet<u64>,
    readings: BTreeMap<u64, Reading>,
    pages: Pages,
    /// The edits that have been read and wait: the record that each is of, and its own.
    edits: BTreeSet<(u64, u64)>,
    bytes: BTreeMap<AccountId, usize>,
    held_bytes: usize,
    missed_bytes: usize,
}

impl Delayed {
    /// Whether there is anything that the device may yet ask for.
    pub(in crate::group) fn is_waiting(&self) -> bool {
        !self.missed.is_empty()
    }

    pub(in crate::group) fn is_active(&self) -> bool {
        self.window.is_some() || self.is_waiting() || !self.held.is_empty()
    }

    /// Those whose messages are held.
    pub(in crate::group) fn senders(&self) -> Vec<DeviceId> {
        self.queues.keys().copied().collect()
    }

    /// How many of others' messages have yet to be shown.
    pub(in crate::group) fn count(&self) -> usize {
        self.held.len() - self.wants.len() - self.pages.runs.len() + self.pages.messages
    }

    /// Whether more is held than would fit in memory.
    pub(in crate::group) fn is_flooded(&self) -> bool {
        self.held_bytes > MOST_BYTES
    }

    /// The missed epochs in which messages can still come, if a poisoned commit has cut the device off.
    pub(in crate::group) fn window(&self) -> Option<&Window> {
        self.window.as_ref()
    }

    /// A poisoned commit or Welcome has kept the device out of this epoch.
    pub(in crate::group) fn cut_off(&mut self, epoch: u64, cx: &mut Scope) {
        self.window.get_or_insert(Window::new(epoch));
        cx.touch(Part::Delayed);
    }

    /// Notes an epoch that the device has no keys for, if that is for poison. `find` gives the
    /// private key of a leaf.
    pub(in crate::group) fn miss(
        &mut self,
        roster: &Roster,
        (time_ms, closes_window): (u64, bool),
        link: Option<SecretBytes>,
        find: impl FnOnce(&[u8]) -> Option<SecretBytes>,
        cx: &mut Scope,
    ) {
        let (Some(window), epoch) = (&mut self.window, roster.epoch()) else { return };
        if window.epoch() < epoch {
            window.advance(time_ms, closes_window);
        }
        cx.touch(Part::Delayed);
        let before = epoch.checked_sub(1).and_then(|before| self.missed.get(&before));
        let leaf = roster.member(cx.device.id).map(Member::encryption_key).and_then(|public| {
            let same = before.and_then(|it| it.leaf.clone()).filter(|it| it.0 == public);
            same.or_else(|| Some((public.to_vec(), Key(find(public)?))))
        });
        if (before.is_some() || link.is_some() || leaf.is_some()) && self.missed_bytes < BYTES {
            let (head, link) = (Head::of(roster.public()).0, link.map(Key));
            let missed = Missed { head, link, leaf, passed: 0, secret: None };
            self.missed_bytes += missed.size();
            self.missed.insert(epoch, missed);
            cx.touch(Part::Missed(epoch));
            self.extend_anchor(epoch, cx);
        }
    }

    /// These devices have been added, or have rejoined.
    pub(in crate::group) fn note_entries(&mut self, devices: &[DeviceId], cx: &mut Scope) {
        for device in devices.iter().filter(|it| self.queues.contains_key(it)) {
            self.lapsed.insert(*device);
            cx.touch(Part::Delayed);
        }
    }

    /// The device has keys again. It asks afresh, as it may have missed an answer too.
    pub(in crate::group) fn resume(&mut self, cx: &mut Scope) {
        if self.window.take().is_some() || self.request.is_some() {
            if let Some(request) = &mut self.request {
                (request.due_ms, request.repeats, request.exhausted) = Default::default();
                request.want.tried.clear();
            }
            self.forget_needless(cx);
        }
    }

    /// Keeps a message of a missed epoch, in a group of so many members. A person's share of the
    /// room is theirs, whatever others send.
    pub(in crate::group) fn hold(
        &mut self,
        at: Heading,
        mut unread: Unread,
        members: usize,
        cx: &mut Scope,
    ) {
        let (is_want, sender) = (unread.is_want(), at.author.device);
        if let Some(earlier) = self.wants.get(&sender).filter(|_| is_want) {
            self.remove(*earlier, cx);
        }
        let has_had_share = |bytes: &usize| *bytes > BYTES / 4 / members;
        if !is_want
            && !is_paging(cx)
            && self.held_bytes > BYTES
            && self.bytes.get(&at.author.account).is_some_and(has_had_share)
        {
            unread.leave();
            self.pass_over(at.epoch, cx);
        }
        let state = match self.missed.contains_key(&at.epoch) {
            true => State::Unread(unread),
            false if is_want => return,
            false => State::Undecryptable,
        };
        cx.touch(Part::Held(at.record));
        self.insert(DelayedMessage::new(at, state));
        self.page_out(sender, cx);
    }

    /// Notes a message of a missed epoch that is not held.
    pub(in crate::group) fn pass_over(&mut self, epoch: u64, cx: &mut Scope) {
        if let Some(missed) = self.missed.get_mut(&epoch) {
            missed.passed = missed.passed.saturating_add(1);
            cx.touch(Part::Missed(epoch));
        }
    }

    /// Gives a payload back, unless an earlier message of its sender's is unread.
    pub(in crate::group) fn pass(
        &mut self,
        at: &Heading,
        payload: Bytes,
        cx: &mut Scope,
    ) -> Option<Bytes> {
        if !self.queues.contains_key(&at.author.device) {
            return Some(payload);
        }
        self.note_held(at, &payload, cx);
        cx.touch(Part::Held(at.record));
        self.insert(DelayedMessage::new(at.clone(), State::Read(payload)));
        self.page_out(at.author.device, cx);
        None
    }

    /// Notes a payload that is being shown, in case it amends a message that is still held.
    pub(in crate::group) fn note_shown(&mut self, at: &Heading, payload: &Bytes, cx: &mut Scope) {
        let target = (!self.held.is_empty()).then(|| amended(payload)).flatten();
        let Some(record) = target.filter(|record| *record < at.record) else { return };
        self.erase_edits(at, payload, cx);
        let record = self.run_with(record).unwrap_or(record);
        if let Some(held) = self.held.get_mut(&record) {
            let (before, sender) = (held.size(), held.at.author.device);
            if held.run().is_some() {
                held.amendments.push((at.clone(), payload.clone()));
                self.pages.wanted.insert(record);
            } else {
                held.amend(at, payload);
                *self.pages.growth.entry(sender).or_default() += held.size().saturating_sub(before);
            }
            let (after, bytes) =
                (held.size(), self.bytes.entry(held.at.author.account).or_default());
            (*bytes, self.held_bytes) = (*bytes + after - before, self.held_bytes + after - before);
            cx.touch(Part::Held(record));
            self.page_out(sender, cx);
        }
    }

    /// Gives up this sender's last unread messages while they clash. Returns whether any did.
    pub(in crate::group) fn disown(
        &mut self,
        sender: DeviceId,
        clash: Clash,
        cx: &mut Scope,
    ) -> bool {
        let mut has_any = false;
        while let Some(&record) = self.queues.get(&sender).and_then(VecDeque::back)
            && let Some(last) = self.held.get_mut(&record)
        {
            if !last.yields_to(clash) {
                if let State::Paged(run) = &mut last.state
                    && run.note_clash(clash)
                {
                    cx.touch(Part::Held(record));
                    return true;
                }
                break;
            }
            has_any |= self.remove(record, cx).is_some();
        }
        has_any
    }

    /// Whether [`Self::want`] should be sent.
    pub(in crate::group) fn is_due(&self, now_ms: u64) -> bool {
        let is_due = self.request.as_ref().is_none_or(|request| request.due_ms <= now_ms);
        self.is_waiting() && self.window.is_none() && is_due
    }

    /// The last epoch that it may yet ask for.
    pub(in crate::group) fn last_missed(&self) -> Option<u64> {
        self.missed.keys().next_back().copied()
    }

    /// The epochs to ask for.
    fn wanted(&self) -> Vec<Range<u64>> {
        let mut epochs: Vec<Range<u64>> = Vec::new();
        for &epoch in self.missed.keys() {
            match epochs.last_mut().filter(|last| last.end == epoch) {
                Some(last) => last.end += 1,
                None => epochs.push(epoch..epoch + 1),
            }
        }
        epochs.drain(..epochs.len().saturating_sub(RANGES));
        epochs
    }

    /// The next request. `suppliers` are all who could answer it, if they are few.
    pub(in crate::group) fn want(
        &mut self,
        suppliers: Option<&[DeviceId]>,
        cx: &mut Scope,
    ) -> Want {
        let epochs = self.wanted();
        // Those whose later messages are held up come first.
        let mut awaited = self.senders();
        awaited.sort_by_cached_key(|sender| !self.holds_up(*sender));
        let request = self.request.get_or_insert_with(|| {
            let (private_key, key) = epoch_recovery::key_pair(cx.device.rng.rng());
            let (private_key, want) = (Key(private_key), Want { key, ..Want::default() });
            Request { private_key, want, due_ms: 0, repeats: 0, exhausted: BTreeSet::new() }
        });
        if request.due_ms != 0 {
            request.repeats += 1;
            request.want.tried.clear();
        }
        if !self.lapsed.is_empty() && (request.repeats > 0 || !request.exhausted.is_empty()) {
            let others = suppliers.into_iter().flatten().filter(|it| !self.queues.contains_key(it));
            awaited.extend(others);
        }
        awaited.retain(|sender| !request.exhausted.contains(sender));
        awaited.truncate(AWAITED);
        request.due_ms =
            cx.device.now_ms + cx.device.rng.around(REPEAT_MS << request.repeats.min(10));
        let round = cx.device.rng.number();
        (request.want.round, request.want.epochs, request.want.awaited) = (round, epochs, awaited);
        cx.touch(Part::Delayed);
        request.want.clone()
    }

    /// The messages that wait for nothing any more, in the log's order. One that is still unread is
    /// given up. That is so of `all`, of one that has waited for twice the retention period or has
    /// no room, and of one that holds up later ones although the request has been repeated and nobody
    /// can supply its keys. A sender that has kept its escrow speaks for all in that. Otherwise each
    /// of the possible `suppliers` must have said that it has nothing more to give.
    /// Only the queues of these senders are looked at for other reasons than age and room.
    pub(in crate::group) fn release(
        &mut self,
        senders: impl IntoIterator<Item = DeviceId>,
        all: bool,
        suppliers: Option<&[DeviceId]>,
        cx: &mut Scope,
    ) -> Vec<DelayedMessage> {
        let (mut senders, mut gone) = (Vec::from_iter(senders), Vec::new());
        if all {
            let unread = self.held.values().filter(|it| it.is_unread());
            for record in Vec::from_iter(unread.map(|it| it.at.record)) {
                self.settle(record, None, cx);
            }
            self.limit_runs(|_, _| false, cx);
            senders.extend(self.senders());
        }
        loop {
            while let Some(sender) = senders.pop() {
                let is_futile =
                    self.request.as_ref().filter(|it| it.repeats > 0).is_some_and(|it| {
                        let is_exhausted = |device| it.exhausted.contains(device);
                        (is_exhausted(&sender) && !self.lapsed.contains(&sender))
                            || suppliers.is_some_and(|all| all.iter().all(is_exhausted))
                    });
                while let Some(&record) = self.queues.get(&sender).and_then(VecDeque::front)
                    && let next = &self.held[&record]
                    && next.run().is_none()
                    && (!next.is_unread()
                        || (is_futile
                            && !self.unlocked.contains_key(&next.at.epoch)
                            && self.holds_up(sender)))
                {
                    gone.extend(self.remove(record, cx));
                }
            }
            let has_expired = cx.device.skew.is_known() && self.left_ms(cx) == Some(0);
            let first = self.held.keys().next().copied().filter(|_| has_expired);
            // A run is paged in first.
            let record =
                first.or_else(|| self.surplus(cx)).filter(|it| !self.pages.runs.contains(it));
            let Some(held) = record.and_then(|record| self.remove(record, cx)) else { break };
            senders.push(held.at.author.device);
            gone.push(held);
        }
        if all {
            self.window = None;
            self.drop_deposits(cx);
        }
        let has_fetched_all = (self.first_due().or(self.wanted_page()).is_none()
            && !self.readings.is_empty())
            || (self.held.is_empty() && !self.unlocked.is_empty());
        if gone.iter().any(DelayedMessage::is_unread) || all || has_fetched_all {
            self.forget_needless(cx);
        }
        gone.retain(|held| !held.is_want());
        gone.sort_by_key(|held| held.at.record);
        gone
    }

    /// When a request is next due, or a message is to be given up.
    pub(in crate::group) fn deadline(&self, cx: &Scope) -> Option<u64> {
        let expiry_ms = self.left_ms(cx).map(|left_ms| cx.device.now_ms.saturating_add(left_ms));
        let due_ms = self.request.as_ref().map(|request| request.due_ms);
        due_ms.into_iter().chain(expiry_ms).filter(|it| *it > cx.device.now_ms).min()
    }

    fn left_ms(&self, cx: &Scope) -> Option<u64> {
        let (first, log_ms) = (self.held.values().next()?, cx.device.log_ms());
        let wait_ms = 2 * cx.device.longest_retention().kept_ms(log_ms);
        Some(first.at.time_ms.saturating_add(wait_ms).saturating_sub(log_ms))
    }

    /// The oldest message of the person who has most, if there is no room for all.
    fn surplus(&self, cx: &Scope) -> Option<u64> {
        let largest = || self.bytes.iter().max_by_key(|(_, bytes)| **bytes);
        let (account, _) = (self.is_flooded() && !is_paging(cx)).then(largest)??;
        self.held.values().find(|it| it.at.author.account == *account).map(|it| it.at.record)
    }

    /// Whether a message of this sender's has been read, or could be, and is waiting.
    fn holds_up(&self, sender: DeviceId) -> bool {
        let can_be_read = |held: &DelayedMessage| {
            held.has_read() || held.unread_epochs().any(|it| self.unlocked.contains_key(&it))
        };
        self.queues.get(&sender).into_iter().flatten().rev().any(|it| can_be_read(&self.held[it]))
    }

    /// Wipes the keys of each missed epoch that leads to no unread message.
    pub(in crate::group) fn forget_needless(&mut self, cx: &mut Scope) {
        if self.window.is_some() && self.unlocked.is_empty() {
            return;
        }
        let unread =
            BTreeSet::from_iter(self.held.values().flat_map(DelayedMessage::unread_epochs));
        let read = self.unlocked.extract_if(.., |epoch, _| !unread.contains(epoch));
        read.for_each(|(epoch, _)| cx.touch(Part::Missed(epoch)));
        self.readings.clear();
        if self.window.is_some() {
            return;
        }
        for epoch in Vec::from_iter(self.missed.keys().rev().copied()) {
            if !unread.contains(&epoch) && !self.missed.contains_key(&(epoch + 1)) {
                self.forget(epoch, cx);
            }
        }
        self.request.take_if(|_| self.missed.is_empty());
        self.forget_needless_anchors(cx);
        cx.touch(Part::Delayed);
    }

    fn forget(&mut self, epoch: u64, cx: &mut Scope) {
        self.missed_bytes -= self.missed.remove(&epoch).map_or(0, |missed| missed.size());
        cx.touch(Part::Missed(epoch));
    }

    fn insert(&mut self, held: DelayedMessage) {
        let (record, Peer { device, account, .. }) = (held.at.record, &held.at.author);
        let device = *device;
        if held.is_want() {
            self.wants.insert(device, record);
        } else {
            let queue = self.queues.entry(device).or_default();
            queue.insert(queue.partition_point(|it| *it < record), record);
        }
        if let Some(run) = held.run() {
            self.pages.messages += run.records.len();
            self.pages.runs.insert(record);
            self.pages.wanted.extend((!held.amendments.is_empty()).then_some(record));
        } else if !held.is_want() {
            *self.pages.growth.entry(device).or_default() += held.size();
        }
        self.held_bytes += held.size();
        *self.bytes.entry(*account).or_default() += held.size();
        if held.is_left() && self.unlocked.contains_key(&held.at.epoch) {
            self.readable.insert(record);
        }
        self.edits.extend(held.edited().map(|it| (it, record)));
        self.held.insert(record, held);
        self.note_due(device);
    }

    fn remove(&mut self, record: u64, cx: &mut Scope) -> Option<DelayedMessage> {
        let held = self.held.remove(&record)?;
        let Peer { device, account, .. } = held.at.author;
        if held.is_want() {
            self.wants.remove(&device);
        } else if let Some(queue) = self.queues.get_mut(&device) {
            queue.binary_search(&record).into_iter().for_each(|at| _ = queue.remove(at));
            if queue.is_empty() {
                self.queues.remove(&device);
                self.pages.growth.remove(&device);
                self.lapsed.take(&device).inspect(|_| cx.touch(Part::Delayed));
            }
        }
        held.run().into_iter().for_each(|run| self.drop_page(record, run, cx));
        self.readable.remove(&record);
        self.due.remove(&record);
        held.edited().inspect(|it| _ = self.edits.remove(&(*it, record)));
        self.note_due(device);
        self.pass_over(held.at.epoch, cx);
        self.held_bytes -= held.size();
        let left = self.bytes.remove(&account).map_or(0, |bytes| bytes - held.size());
        self.bytes.extend((left > 0).then_some((account, left)));
        cx.touch(Part::Held(record));
        Some(held)
    }

    pub(in crate::group) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        match part {
            Part::Delayed => {
                let is_any = self.window.is_some() || self.request.is_some();
                (is_any || !self.lapsed.is_empty())
                    .then(|| encode(&(&self.window, &self.request, &self.lapsed)))
            }
            Part::Missed(epoch) => self.missed.get(epoch).or(self.unlocked.get(epoch)).map(encode),
            Part::Held(record) => self.held.get(record).map(encode),
            Part::Anchor(first) => self.anchors.get(first).map(encode),
            Part::GapNotes => Some(&self.notes).filter(|it| !it.is_empty()).map(encode),
            _ => None,
        }
    }

    pub(in crate::group) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        match part {
            Part::Delayed => (self.window, self.request, self.lapsed) = decode(value)?,
            Part::Missed(epoch) if *epoch < u64::MAX => {
                let missed: Missed = decode(value)?;
                if missed.secret.is_some() {
                    self.unlocked.insert(*epoch, missed);
                } else {
                    self.missed_bytes += missed.size();
                    self.missed.insert(*epoch, missed);
                }
            }
            Part::Held(record) => {
                let held = decode(value).ok().filter(|it: &DelayedMessage| it.at.record == *record);
                self.insert(held.ok_or(LoadError::Damaged)?);
            }
            Part::Anchor(first) => drop(self.anchors.insert(*first, decode(value)?)),
            Part::GapNotes => self.notes = decode(value)?,
            _ => return Err(LoadError::Damaged),
        }
        Ok(())
    }
}

impl Missed {
    fn reading(&self) -> Option<Reading> {
        let past = Head(self.head.clone()).confirm(&self.secret.as_ref()?.0)?;
        Some(Reading::new(past, self.passed))
    }

    fn size(&self) -> usize {
        OVERHEAD_BYTES + self.head.len()
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'a> Deserialize<'a> for Key {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(bytes.to_vec().into()))
    }
}
