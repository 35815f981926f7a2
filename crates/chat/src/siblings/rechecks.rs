//! Asking a group what has become of a restored backup's messages, and answering others who ask.
//!
//! The phone that read the deletions may be lost, and the new one has no keys for their epochs. So it asks
//! once in each group, [aside](Device::send_aside). Only a member who has a [correction](Correction) answers:
//! an author for her own messages, an admin for all, and a few *witnesses* for the changes that the asker
//! made herself. An answer serves everybody who has asked, and every new device, as that may have been given
//! the backup's messages meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use hawser_device::internal::{decode, encode};
use hawser_device::{Device, GroupView};
use hawser_protocol::limits::{DAY_MS, DEFAULT_RETENTION_MS};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel;
use super::inbox::Inbox;
use super::orders::Orders;
use crate::conversation::Item;
use crate::earlier::{Authority, Correction, Insertion, Knowledge, Store, correct, corrections};
use crate::timeline::Position;

/// How long answers are taken. A member may read the question just before it expires.
const ANSWERS_MS: u64 = 2 * DEFAULT_RETENTION_MS;
/// How many may wait for the store, in one group.
const WAITING: usize = 4096;
/// A device gives one group at most so many answers in this time, so questions cannot spend its quota.
const BURST: u8 = 4;
const BURST_MS: u64 = DAY_MS / 24;
/// How many questions a sibling can leave it with, in one group.
const INHERITED: usize = 16;
/// About how many of a group's devices are witnesses.
const WITNESSES: u64 = 16;
/// How long it rests between two passes over a group's ledger.
const REST_MS: u64 = 1000;

/// New kinds go last. A device passes over one that it does not know.
#[derive(Serialize, Deserialize)]
enum Aside {
    /// Which messages from before this record have been deleted or edited in it, or later?
    Question(u64),
    Answer(Vec<Correction>),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rechecks {
    asking: BTreeMap<GroupId, Asking>,
    answering: BTreeMap<GroupId, Answering>,
    /// Whether an earlier release has stored messages, whose changes the ledger has not dated.
    is_upgraded: bool,
    /// Then, for each group: its cursor at the upgrade, and the position before which that is still so.
    undated: BTreeMap<GroupId, (u64, Position)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Asking {
    /// The questions that have yet to be put.
    questions: Vec<u64>,
    /// Those, and the ones that may yet be answered.
    open: BTreeSet<u64>,
    until_ms: u64,
    answers: VecDeque<(Authority, Vec<Correction>)>,
}

/// The least and the greatest record that each person has asked about.
type Questions = BTreeMap<AccountId, (u64, u64)>;

#[derive(Default, Serialize, Deserialize)]
struct Answering {
    waiting: Questions,
    /// Those that are being answered, and the records that are left to look at.
    current: Questions,
    records: Range<u64>,
    /// How many answers have been given in the period that ends then.
    given: u8,
    period_end_ms: u64,
    #[serde(skip)]
    rests_until_ms: u64,
}

impl Rechecks {
    pub(super) fn after_upgrade() -> Self {
        Self { is_upgraded: true, ..Self::default() }
    }

    /// A backup has brought messages, and knows nothing of the group's log from this record on.
    pub(super) fn ask(&mut self, group: GroupId, end: u64) {
        let Asking { questions, open, .. } = self.asking.entry(group).or_default();
        questions.extend((!questions.contains(&end)).then_some(end));
        open.insert(end);
    }

    /// A sibling has sent messages about which it was still asking, and may be gone before the answer.
    pub(super) fn take_over(&mut self, group: GroupId, end: u64) {
        let open = self.open_questions(group);
        if !open.contains(&end) && open.len() < INHERITED {
            self.ask(group, end);
        }
    }

    pub(super) fn all_open_questions(&self) -> BTreeMap<GroupId, BTreeSet<u64>> {
        self.asking.iter().map(|(group, it)| (*group, it.open.clone())).collect()
    }

    pub(super) fn open_questions(&self, group: GroupId) -> BTreeSet<u64> {
        self.asking.get(&group).map(|it| it.open.clone()).unwrap_or_default()
    }

    /// Takes another member's aside. Returns whether it has changed.
    pub(super) fn hear(
        &mut self,
        device: &Device,
        group: GroupId,
        (author, is_by_admin): (AccountId, bool),
        bytes: &[u8],
        now_ms: u64,
    ) -> bool {
        let me = device.device_list().device(device.id());
        let is_new = me.is_some_and(|it| now_ms < it.enrolled_ms + ANSWERS_MS);
        match decode(bytes) {
            Ok(Aside::Question(end)) => {
                let waiting = &mut self.answering.entry(group).or_default().waiting;
                let (least, greatest) = waiting.entry(author).or_insert((end, end));
                (*least, *greatest) = (end.min(*least), end.max(*greatest));
            }
            Ok(Aside::Answer(corrections)) if is_new || self.asking.contains_key(&group) => {
                let answers = &mut self.asking.entry(group).or_default().answers;
                let authority =
                    if is_by_admin { Authority::Admin } else { Authority::Author(author) };
                answers.extend((answers.len() < WAITING).then_some((authority, corrections)));
            }
            _ => return false,
        }
        true
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (inbox, orders): (&Inbox, &mut Orders),
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        let now_ms = turn.now_ms;
        if std::mem::take(&mut self.is_upgraded) {
            self.undated =
                device.groups().map(|it| (it.id(), (it.cursor(), Position::MAX))).collect();
            turn.is_changed = true;
        }
        for (&group, it) in &mut self.asking {
            // An answer may be about messages that a sibling has sent.
            if let Some((by, corrections)) = it.answers.front()
                && !(inbox.has_parcel_of(device, group) || channel::is_behind(device))
            {
                let cursor = device.group(group).map_or(u64::MAX, |it| it.cursor());
                let outcome =
                    correct(store, (group, cursor, device.device_list()), *by, corrections)?;
                orders.pass_on(device, (group, None), &outcome, now_ms);
                it.answers.pop_front();
                turn.note_step();
            }
            if let Some(&end) = it.questions.last()
                && can_send(device, group)
                && device.send_aside(group, encode(&Aside::Question(end)).into(), now_ms)
            {
                it.questions.pop();
                it.until_ms = now_ms + ANSWERS_MS;
                turn.note_step();
            }
        }
        self.asking.retain(|_, it| {
            !(it.questions.is_empty() && it.answers.is_empty()) || now_ms < it.until_ms
        });
        for (&group, it) in &mut self.answering {
            let Some((cursor, before)) = self.undated.get_mut(&group) else {
                it.advance(device, store, group, turn)?;
                continue;
            };
            match date_page(store, group, *cursor, *before)? {
                Some(first) => *before = first,
                None => _ = self.undated.remove(&group),
            }
            turn.note_step();
        }
        self.answering.retain(|group, it| {
            let has_work = !(it.waiting.is_empty() && it.records.is_empty());
            device.group(*group).is_some_and(|it| it.epoch().is_some() && it.request().is_none())
                && (has_work || now_ms < it.period_end_ms.max(it.rests_until_ms))
        });
        Ok(())
    }
}

impl Answering {
    fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        group: GroupId,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        if (self.records.is_empty() && self.waiting.is_empty()) || !can_send(device, group) {
            return Ok(());
        }
        let spent_until_ms = if self.given < BURST { 0 } else { self.period_end_ms };
        let rests_until_ms = if self.records.is_empty() { self.rests_until_ms } else { 0 };
        if turn.now_ms < spent_until_ms.max(rests_until_ms) {
            turn.wake_by(spent_until_ms.max(rests_until_ms));
            return Ok(());
        }
        if self.records.is_empty() {
            self.current = std::mem::take(&mut self.waiting);
            self.records = 0..self.current.values().map(|it| it.1).max().unwrap_or(0);
            (self.rests_until_ms, turn.is_changed) = (turn.now_ms + REST_MS, true);
        }
        let (me, view) = (device.account(), device.group(group));
        let is_admin = view.is_some_and(|it| it.is_admin(me));
        let askers = self.current.keys().copied();
        let is_witness = view.is_some_and(|it| is_witness(it, device.id()));
        let knowledge = Knowledge { me, is_admin, askers: askers.filter(|_| is_witness).collect() };
        let is_news = |of, at| self.current.values().any(|it| of < it.1 && it.0 <= at);
        let (found, next) = corrections(store, (group, &knowledge), self.records.clone(), is_news)?;
        if !found.is_empty() {
            if !device.send_aside(group, encode(&Aside::Answer(found)).into(), turn.now_ms) {
                return Ok(());
            }
            if self.period_end_ms <= turn.now_ms {
                (self.given, self.period_end_ms) = (0, turn.now_ms + BURST_MS);
            }
            self.given += 1;
        }
        self.records.start = next;
        turn.note_step();
        Ok(())
    }
}

/// Dates the changes in a store's last page before a position. Returns where that began, if there was one.
fn date_page<S: Store>(
    store: &mut S,
    group: GroupId,
    cursor: u64,
    before: Position,
) -> Result<Option<Position>, S::Error> {
    let Some((first, items)) = store.page(group, before)? else { return Ok(None) };
    let mut insertion = Insertion::default();
    items.iter().filter_map(Item::said).for_each(|it| insertion.ledger.date(group, it, cursor));
    if !insertion.is_empty() {
        store.insert(group, insertion)?;
    }
    Ok(Some(first))
}

/// A device's id is a hash, so this draws lots.
fn is_witness(group: GroupView, device: DeviceId) -> bool {
    let lot = device.to_bytes().first_chunk().map_or(0, |it| u64::from_be_bytes(*it));
    lot % (group.member_count() as u64).max(1) < WITNESSES
}

fn can_send(device: &Device, group: GroupId) -> bool {
    device.group(group).is_some_and(|it| it.can_send_aside())
}
