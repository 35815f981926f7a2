//! What one device can tell by itself, from the order in which it saw things in one group.
//!
//! It reads one log, so these checks need no clock and hold in a part as in a whole: P4 (no epoch
//! skipped or repeated), P6 and P7 (nothing on the wrong side of a removal), P10 and P11.

use std::ops::Range;

use hawser_workload::{DeviceId, PastKind, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::poison::Poison;
use super::scope::{RETENTION, Scope};
use crate::event::{Entry, Event};
use crate::record::Seen;
use crate::violation::Promise;

/// One device's dealings with one group, over all the seats that it has had there.
pub(super) struct Seat<'a> {
    pub(super) device: DeviceId,
    pub(super) events: &'a [Seen],
    /// Each epoch that it entered, and when.
    pub(super) entries: Vec<(Time, &'a Entry)>,
    /// Each removal that it learnt of, and when.
    pub(super) removals: Vec<(Time, u64)>,
    /// The epochs that it could not enter, as a commit had expired. One may be empty.
    gaps: Vec<Range<u64>>,
    /// The epochs that a poisoned commit kept it out of.
    pub(super) kept_out: Range<u64>,
}

/// Where a device stands in the log.
#[derive(Default)]
struct Cursor {
    /// Its unbroken run of epochs as a member, up to the present one. Empty while it is no member.
    epochs: Range<u64>,
    /// Those of its last seat that has ended. Their late messages may still come.
    ended: Range<u64>,
    /// The last epoch that it knows to have removed someone.
    fence: u64,
    /// Whose messages it has read from epochs that it was kept out of, since it last entered one.
    late_senders: FxHashSet<DeviceId>,
    /// The last message that it has had from each sender, itself included.
    counters: FxHashMap<DeviceId, u32>,
}

impl<'a> Seat<'a> {
    /// `events` are one device's, in order, and not none.
    pub(super) fn follow(
        scope: &mut Scope<'_>,
        events: &'a [Seen],
        poison: Option<&Poison<'_>>,
    ) -> Self {
        let device = events[0].device;
        let (entries, removals, gaps, kept_out) = Default::default();
        let mut seat = Self { device, events, entries, removals, gaps, kept_out };
        let mut cursor = Cursor::default();
        for Seen { t, event, .. } in events {
            match *event {
                Event::Entered(ref entry) => seat.entered(scope, &mut cursor, *t, entry),
                Event::Removed { epoch } => seat.removed(scope, &mut cursor, *t, epoch),
                Event::Gap { from, to } => seat.gap(scope, &mut cursor, from..to),
                Event::Unreadable { until } => seat.blackout(scope, &mut cursor, until, poison),
                Event::Acked { n, epoch } => seat.read(scope, &mut cursor, device, n, epoch),
                Event::Decrypted { sender, stamp, epoch, .. } => {
                    seat.read(scope, &mut cursor, sender, stamp.n, epoch);
                }
                Event::RolledBack => {
                    scope.flag(
                        Promise::Saved,
                        format_args!("{device} at {t}: a record that it had read is gone"),
                    );
                }
                Event::Failed { ref reason } => {
                    scope.flag(Promise::EveryMessage, format_args!("{device} at {t}: {reason}"));
                }
                _ => {}
            }
        }
        seat
    }

    /// Finds a device's among a group's, which are in order of device.
    pub(super) fn of(seats: &[Self], device: DeviceId) -> Option<&Self> {
        seats.binary_search_by_key(&device, |seat| seat.device).ok().map(|index| &seats[index])
    }

    /// The last epoch that it had entered by `t`.
    pub(super) fn entry_at(&self, t: Time) -> Option<(Time, &'a Entry)> {
        self.entries[..self.entries.partition_point(|&(entered, _)| entered <= t)].last().copied()
    }

    /// Whether it knew itself to be a member at `t`, and was never removed afterwards.
    pub(super) fn stayed_from(&self, t: Time) -> bool {
        let removed = self.removals.last().map_or(Time::PAST, |&(removed, _)| removed);
        self.entry_at(t).is_some_and(|(entered, _)| entered > removed)
    }

    /// Whether it had no seat at `t`.
    pub(super) fn is_out(&self, t: Time) -> bool {
        self.entry_at(t).is_none_or(|(_, entry)| {
            self.removals.iter().any(|&(removed, epoch)| removed <= t && epoch > entry.epoch)
        })
    }

    /// If it had no seat at `t`, the epoch in which it next got one.
    pub(super) fn next_seat(&self, t: Time) -> Option<u64> {
        let next = self.entries.partition_point(|&(entered, _)| entered <= t);
        self.entries.get(next).filter(|_| self.is_out(t)).map(|(_, entry)| entry.epoch)
    }

    /// Whether it was told of a gap while it had the keys of this epoch.
    pub(super) fn lapsed_in(&self, epoch: u64) -> bool {
        self.gaps.iter().any(|gap| gap.start == epoch + 1)
    }

    /// Whether it was told of a gap, and an expired commit kept it out of this epoch.
    pub(super) fn excused(&self, epoch: u64) -> bool {
        self.gaps.iter().any(|gap| gap.contains(&epoch))
    }

    /// Whether a poisoned commit kept it out of this epoch, and it said so.
    pub(super) fn was_kept_out(&self, epoch: u64) -> bool {
        self.kept_out.contains(&epoch)
    }

    fn entered(&mut self, scope: &mut Scope<'_>, cursor: &mut Cursor, t: Time, entry: &'a Entry) {
        let (device, epoch, next) = (self.device, entry.epoch, cursor.epochs.end);
        let joins = cursor.epochs.is_empty();
        if epoch < next || (epoch > next && !joins) {
            let what = format_args!("{device} entered epoch {epoch} when its next was {next}");
            scope.flag(Promise::SameSequence, what);
        }
        cursor.epochs = if joins { epoch } else { cursor.epochs.start }..epoch + 1;
        cursor.late_senders.clear();
        if entry.removal {
            cursor.fence = epoch;
        }
        self.entries.push((t, entry));
    }

    fn removed(&mut self, scope: &mut Scope<'_>, cursor: &mut Cursor, t: Time, epoch: u64) {
        let (device, next) = (self.device, cursor.epochs.end);
        if epoch != next {
            let what =
                format_args!("{device} was removed at epoch {epoch} when its next was {next}");
            scope.flag(Promise::SameSequence, what);
        }
        (cursor.ended, cursor.fence) = (std::mem::replace(&mut cursor.epochs, epoch..epoch), epoch);
        self.removals.push((t, epoch));
    }

    fn gap(&mut self, scope: &mut Scope<'_>, cursor: &mut Cursor, gap: Range<u64>) {
        let (device, from) = (self.device, gap.start);
        let mut unread = scope.plan.past(scope.id).iter().skip_while(
            |step| !matches!(&step.kind, PastKind::KeepBack(devices) if devices.contains(&device)),
        );
        let kept_back = unread.next();
        let mut commits = unread.filter(|step| matches!(step.kind, PastKind::Ask(_)));
        // Relays expire history bit by bit, so a later epoch that is as old may have a gap too.
        let later = self.gaps.first().map_or(0, |first| (from + 1).saturating_sub(first.start));
        let began = later.checked_sub(1).map_or(kept_back, |it| commits.nth(it as usize));
        if from + 1 == cursor.epochs.end && began.is_some_and(|step| step.age > RETENTION) {
            let next_commit = commits.next();
            if gap.end > from + 1 && !next_commit.is_some_and(|it| scope.may_have_expired(it)) {
                let what = format_args!("{device} gave up its keys of epoch {from}");
                scope.flag(Promise::Retention, what);
            }
            self.gaps.push(from + 1..gap.end);
        } else {
            let what =
                format_args!("{device} was told that epoch {from} had expired, within 30 days");
            scope.flag(Promise::Retention, what);
        }
        scope.findings.measures.counts.gaps += 1;
        cursor.epochs = gap.end..gap.end;
    }

    fn blackout(
        &mut self,
        scope: &mut Scope<'_>,
        cursor: &mut Cursor,
        until: u64,
        poison: Option<&Poison<'_>>,
    ) {
        let (device, next) = (self.device, cursor.epochs.end);
        let missed = (!cursor.epochs.is_empty()).then_some(next);
        match poison.and_then(|poison| poison.excuse(device, missed, until)) {
            Some(epochs) if self.kept_out.is_empty() => {
                cursor.epochs = missed.map_or(epochs.start, |_| cursor.epochs.start)..until;
                self.kept_out = epochs;
            }
            _ => {
                let what = format_args!(
                    "{device} had no keys until epoch {until}, when its next was {next}, \
                     and no poison explains that"
                );
                scope.flag(Promise::SameSequence, what);
                cursor.epochs = until..until;
            }
        }
        scope.findings.measures.counts.gaps += 1;
    }

    /// The device came to a message in the log: its own, or one that it decrypted.
    fn read(
        &self,
        scope: &mut Scope<'_>,
        cursor: &mut Cursor,
        sender: DeviceId,
        n: u32,
        epoch: u64,
    ) {
        let (device, fence) = (self.device, cursor.fence);
        let read = format_args!("{device} saw message {n} of {sender}, for epoch {epoch},");
        // Such a message comes late, and so do those that waited behind it. Its sender's own view
        // of it still shows on which side of a removal it lies.
        if self.was_kept_out(epoch) && sender != device {
            cursor.late_senders.insert(sender);
        }
        if epoch < fence && !cursor.late_senders.contains(&sender) {
            scope.flag(Promise::Immediately, format_args!("{read} after the removal at {fence}"));
        }
        let is_late = cursor.late_senders.contains(&sender) && cursor.ended.contains(&epoch);
        if !cursor.epochs.contains(&epoch) && !is_late {
            let removed = self.removals.last().is_some_and(|&(_, removal)| epoch >= removal);
            let promise = match (removed, sender == device) {
                (true, true) => Promise::Immediately,
                (true, false) => Promise::RemovedCannotRead,
                (false, _) => Promise::EveryMessage,
            };
            scope.flag(promise, format_args!("{read} when it was no member of that epoch"));
        }
        let last = cursor.counters.entry(sender).or_default();
        if n <= *last {
            scope.flag(Promise::SenderOrder, format_args!("{read} after its message {last}"));
        }
        *last = n.max(*last);
    }
}
