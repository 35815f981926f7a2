//! A group's epochs as its members saw them: P3, P4, P5 and P11.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_client::{Change, Entered, GapCause, GroupEvent, Via};
use hawser_protocol::limits::KEY_HISTORY_MS;
use hawser_protocol::{DeviceId, GroupId};

use super::diary::{Diary, Order};
use super::ledger::Ledger;
use crate::violation::{Verdict, broken, ensure};

pub(super) struct Epochs<'a> {
    pub(super) group: GroupId,
    pub(super) ledger: &'a Ledger,
    pub(super) all: BTreeMap<u64, Epoch<'a>>,
    /// For each phone.
    pub(super) paths: Vec<Path>,
}

pub(super) struct Epoch<'a> {
    pub(super) entered: &'a Entered,
    /// Unknown if only joiners saw it begin.
    pub(super) change: Option<&'a Change>,
    pub(super) witnesses: BTreeSet<DeviceId>,
}

/// One device's way through the epochs.
#[derive(Default)]
pub(super) struct Path {
    /// The epoch that it is in, or was in when a gap began.
    at: Option<u64>,
    /// The records that it was told it had missed.
    pub(super) gaps: Vec<Range<u64>>,
    /// Whether it has had a gap in this seat that only a rejoin mends. It may read on meanwhile.
    lapsed: bool,
    /// Whether the present gap is for a commit or Welcome that it could not use.
    cut_off: bool,
    /// The first epoch that it was no part of, for each seat that it has lost.
    pub(super) removals: Vec<u64>,
}

impl Path {
    fn open_gap(&mut self) -> Option<&mut Range<u64>> {
        self.gaps.last_mut().filter(|gap| gap.end == u64::MAX)
    }

    pub(super) fn is_in_gap(&self, record: u64) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&record))
    }
}

impl<'a> Epochs<'a> {
    pub(super) fn gather(
        group: GroupId,
        diaries: &[&'a Diary],
        ledger: &'a Ledger,
    ) -> Verdict<Self> {
        let mut epochs = Self { group, ledger, all: BTreeMap::new(), paths: Vec::new() };
        let mut refused = Vec::new();
        for (phone, diary) in diaries.iter().enumerate() {
            let mut path = Path::default();
            for (time_ms, event) in diary.seen_in(group) {
                let (at, in_gap) = (path.at, path.open_gap().is_some());
                match event {
                    GroupEvent::Entered(entered) => {
                        let epoch = entered.epoch;
                        let is_next = at.map(|at| at + 1) == Some(epoch);
                        let follows = match entered.via {
                            Via::Founding => at.is_none() && epoch == 0,
                            Via::Welcome(_) => at.is_none() && path.removals.last() <= Some(&epoch),
                            Via::Commit(ref it)
                                if in_gap && it.reseated.contains(&diary.device) =>
                            {
                                at < Some(epoch)
                            }
                            Via::Commit(_) => is_next,
                            Via::Rejoining(_) if in_gap => at < Some(epoch),
                            Via::Rejoining(_) => path.lapsed && is_next,
                        };
                        ensure!(
                            follows,
                            SameSequence,
                            "in {group}, phone {phone} went from {at:?} to {entered:?}"
                        );
                        let cut_off = std::mem::take(&mut path.cut_off);
                        if let Some(gap) = path.open_gap() {
                            // A device that had keys keeps them, unless the next commit has expired.
                            let time_ms = time_ms.saturating_sub(KEY_HISTORY_MS);
                            let is_gone = ledger
                                .next_commit(group, gap.start)
                                .is_some_and(|it| ledger.may_have_expired(group, it, time_ms));
                            ensure!(
                                is_next || at.is_none() || cut_off || is_gone,
                                Retained,
                                "in {group}, phone {phone} gave up its keys of epoch {at:?}"
                            );
                            gap.end = entered.record;
                        }
                        path.lapsed &= matches!(entered.via, Via::Commit(_));
                        path.at = Some(epoch);
                        epochs.enter(diary.device, entered)?;
                    }
                    GroupEvent::Declined { .. } => {
                        let asked = diary.declined.contains(&group);
                        ensure!(asked, Answered, "phone {phone} declined {group} unasked");
                        path.at = None;
                    }
                    GroupEvent::Removed { epoch, .. } => {
                        let follows = in_gap || at.map(|at| at + 1) == Some(*epoch);
                        ensure!(
                            follows,
                            SameSequence,
                            "in {group}, phone {phone} went from {at:?} to {event:?}"
                        );
                        path.at = None;
                        path.removals.push(*epoch);
                    }
                    GroupEvent::Gap { from, cause, authors } => {
                        let is_just = authors.is_empty()
                            || diary.restored
                            || authors.iter().any(|it| ledger.hostile.contains(&it.device));
                        ensure!(is_just, Answered, "in {group}, phone {phone} saw {event:?}");
                        let due = match cause {
                            GapCause::Restored | GapCause::Unreadable if diary.restored => true,
                            GapCause::Expired => ledger.may_have_expired(group, *from, time_ms),
                            GapCause::Unreadable => {
                                ledger.may_be_poisoned(group, *from, diary.device)
                            }
                            _ => false,
                        };
                        ensure!(due, Retained, "in {group}, phone {phone} saw {event:?}");
                        path.lapsed |= *cause != GapCause::Unreadable || diary.restored;
                        path.cut_off |= ledger.next_commit(group, *from) == Some(*from);
                        if !in_gap {
                            path.gaps.push(*from..u64::MAX);
                        }
                    }
                    GroupEvent::CommitRefused { commit, .. } => refused.extend(*commit),
                    GroupEvent::Alarm { .. } => {
                        broken!(OneLog, "in {group}, phone {phone} saw {event:?}")
                    }
                    // Whether one in a gap could have been read is judged at the end. A restored
                    // phone cannot use its original's commits, and takes them for poison.
                    GroupEvent::Undecryptable { sender, record, .. }
                        if !ledger.hostile.contains(sender)
                            && (ledger.hostile.is_empty() && !diary.restored
                                || !path.is_in_gap(*record)) =>
                    {
                        broken!(Delivered, "in {group}, phone {phone} saw {event:?}")
                    }
                    GroupEvent::NotCreated(_) if !diary.revoked => {
                        broken!(Answered, "in {group}, phone {phone} saw {event:?}")
                    }
                    _ => {}
                }
            }
            epochs.paths.push(path);
        }
        for (number, epoch) in &epochs.all {
            let applied = refused.contains(&epoch.entered.commit);
            ensure!(!applied, OneLog, "epoch {number} of {group} began with a refused commit");
        }
        Ok(epochs)
    }

    pub(super) fn has(&self, epoch: u64, device: DeviceId) -> bool {
        self.all.get(&epoch).is_some_and(|epoch| epoch.witnesses.contains(&device))
    }

    /// Every member of every epoch entered it, and every removed device was told.
    pub(super) fn check_complete(&self, diaries: &[&Diary], now_ms: u64) -> Verdict {
        let Self { group, ledger, .. } = *self;
        for (phone, (diary, path)) in diaries.iter().zip(&self.paths).enumerate() {
            if diary.has_quit(group) {
                continue;
            }
            let created =
                diary.told_in(group).any(|command| matches!(command.order, Order::Create));
            let founded = !created || self.has(0, diary.device) || !path.gaps.is_empty();
            ensure!(founded, Drains, "phone {phone} never finished creating {group}");
            let last = self.all.last_key_value().map(|(last, _)| *last);
            let current = path.at.is_none() || path.at == last;
            ensure!(
                current,
                SameSequence,
                "phone {phone} is in epoch {:?} of {group}, not {last:?}",
                path.at
            );

            let mut seated = created;
            for (number, epoch) in &self.all {
                // After an unseen epoch, only the device or a commit that names it can say if it
                // has a seat.
                let follows = self.all.contains_key(&number.wrapping_sub(1));
                let names =
                    |it: &Change| it.added.iter().chain(&it.removed).any(|it| *it == diary.device);
                let Some(change) = epoch.change.filter(|it| follows || names(it)) else {
                    seated = epoch.witnesses.contains(&diary.device);
                    continue;
                };
                let removed = change.removed.contains(&diary.device);
                seated = seated && !removed || change.added.contains(&diary.device);
                let record = epoch.entered.record;
                let entered = epoch.witnesses.contains(&diary.device);
                let excused = path.is_in_gap(record)
                    || !entered && (seated || removed) && self.is_forgotten(diary, record, now_ms)
                    || !path.gaps.is_empty() && ledger.may_have_expired(group, record, now_ms);
                ensure!(
                    entered == seated || excused || entered && !path.gaps.is_empty(),
                    SameSequence,
                    "phone {phone} has a seat in epoch {number} of {group}: {seated}, but entered it: {entered}"
                );
                let told = !removed || excused || path.removals.contains(number);
                ensure!(
                    told,
                    SameSequence,
                    "phone {phone} was not told of its removal at epoch {number} of {group}"
                );
                seated |= entered;
            }
        }
        Ok(())
    }

    /// Whether the seat that a device had at this record ended, and that expired, before the device
    /// could come to it. One that was offered the seat must at least report a gap, or go on to
    /// a later seat.
    pub(super) fn is_forgotten(&self, diary: &Diary, record: u64, now_ms: u64) -> bool {
        let Self { group, ledger, .. } = *self;
        let Some(seat) = ledger.seat(group, diary.device, record) else { return false };
        let went_on = diary.seen_in(group).find(|(_, event)| {
            matches!(event, GroupEvent::Entered(entered) if entered.record >= seat.start)
        });
        (went_on.is_some() || !diary.offers.contains(&(group, seat.start)))
            && ledger.may_have_expired(group, seat.end, went_on.map_or(now_ms, |(at_ms, _)| at_ms))
    }

    fn enter(&mut self, device: DeviceId, entered: &'a Entered) -> Verdict {
        let (group, number) = (self.group, entered.epoch);
        let epoch = self.all.entry(number).or_insert(Epoch {
            entered,
            change: None,
            witnesses: BTreeSet::new(),
        });
        let first = epoch.entered;
        let same = (first.commit, first.record) == (entered.commit, entered.record);
        ensure!(same, OneLog, "epoch {number} of {group} began with two different commits");
        let same = first.agreement == entered.agreement;
        ensure!(same, SameSecrets, "epoch {number} of {group} has two secrets");
        if let Via::Commit(change) | Via::Rejoining(change) = &entered.via {
            let same = **epoch.change.get_or_insert(change) == **change;
            ensure!(same, SameSecrets, "members differ on what began epoch {number} of {group}");
        }
        let once = epoch.witnesses.insert(device);
        ensure!(once, SameSequence, "{device} entered epoch {number} of {group} twice");
        Ok(())
    }
}
