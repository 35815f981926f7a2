//! Asking a group what has become of a restored backup's messages, and answering others who ask.
//!
//! The phone that read the deletions may be lost, and the new one has no keys for their epochs. So it asks
//! once in each group, [aside](Device::send_aside). Only a member who has a [correction](Correction) answers:
//! an author for her own messages, and an admin for all. An answer serves everybody who has asked.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use hawser_device::Device;
use hawser_device::internal::{decode, encode};
use hawser_protocol::limits::{DAY_MS, DEFAULT_RETENTION_MS};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::Turn;
use super::orders::Orders;
use crate::earlier::{Correction, Store, correct, corrections};

/// How long answers are taken. A member may read the question just before it expires.
const ANSWERS_MS: u64 = 2 * DEFAULT_RETENTION_MS;
/// How many may wait for the store, in one group.
const WAITING: usize = 4096;
/// A device gives one group at most so many answers in this time, so questions cannot spend its quota.
const BURST: u8 = 4;
const BURST_MS: u64 = DAY_MS / 24;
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
}

#[derive(Default, Serialize, Deserialize)]
struct Asking {
    /// The questions that have yet to be put.
    questions: Vec<u64>,
    until_ms: u64,
    /// Each with its author, unless that is an admin.
    answers: VecDeque<(Option<AccountId>, Vec<Correction>)>,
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
    /// A backup has brought messages, and knows nothing of the group's log from this record on.
    pub(super) fn ask(&mut self, group: GroupId, end: u64) {
        let questions = &mut self.asking.entry(group).or_default().questions;
        questions.extend((!questions.contains(&end)).then_some(end));
    }

    /// Takes another member's aside. Returns whether it has changed.
    pub(super) fn hear(
        &mut self,
        group: GroupId,
        (author, is_by_admin): (AccountId, bool),
        bytes: &[u8],
    ) -> bool {
        match (decode(bytes), self.asking.get_mut(&group)) {
            (Ok(Aside::Question(end)), _) => {
                let waiting = &mut self.answering.entry(group).or_default().waiting;
                let (least, greatest) = waiting.entry(author).or_insert((end, end));
                (*least, *greatest) = (end.min(*least), end.max(*greatest));
            }
            (Ok(Aside::Answer(corrections)), Some(it)) if it.answers.len() < WAITING => {
                it.answers.push_back(((!is_by_admin).then_some(author), corrections));
            }
            _ => return false,
        }
        true
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        orders: &mut Orders,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        let now_ms = turn.now_ms;
        for (&group, it) in &mut self.asking {
            if let Some((by, corrections)) = it.answers.front() {
                let outcome = correct(store, (group, *by), corrections)?;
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
            it.advance(device, store, group, turn)?;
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
        let me = device.account();
        let author = (!device.group(group).is_some_and(|it| it.is_admin(me))).then_some(me);
        let is_news = |of, at| self.current.values().any(|it| of < it.1 && it.0 <= at);
        let (found, next) = corrections(store, (group, author), self.records.clone(), is_news)?;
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

fn can_send(device: &Device, group: GroupId) -> bool {
    device.group(group).is_some_and(|it| it.can_send_aside())
}
