//! Why a member may lack a message: it had expired, or the member could not have had its keys.
//!
//! A gap excuses nothing by itself. Each excuse is found in the log, for one message and one reader.

use hawser_client::{GapCause, GroupEvent};
use hawser_protocol::Purpose;
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::wire::{CommitBody, Record, record::Body};

use super::diary::Diary;
use super::epochs::Epochs;

/// How long a device waits for the keys of a poisoned epoch.
pub(crate) const LONGEST_DELAY_MS: u64 = 2 * DEFAULT_RETENTION_MS;

/// A message that a member of its epoch has not read by the end of the drain.
pub(super) struct Unread<'a> {
    pub(super) epochs: &'a Epochs<'a>,
    pub(super) reader: usize,
    pub(super) diaries: &'a [&'a Diary],
    pub(super) diary: &'a Diary,
    pub(super) epoch: u64,
    pub(super) record: u64,
    pub(super) now_ms: u64,
}

impl<'a> Unread<'a> {
    pub(super) fn is_excused(&self) -> bool {
        self.cannot_be_had() || self.waits_for_its_turn()
    }

    /// Whether it is held behind an earlier message of its sender's that cannot be had, and that the
    /// reader may still be hoping for.
    fn waits_for_its_turn(&self) -> bool {
        let Self { epochs: &Epochs { group, ledger, .. }, diary, .. } = *self;
        let message = |record: &'a Record| match &record.body {
            Some(Body::Message(it)) => Some((record, it)),
            _ => None,
        };
        let Some((_, own)) = ledger.records(group, self.record).find_map(message) else {
            return false;
        };
        let log = ledger.records(group, 0).take_while(|it| it.number < self.record);
        log.filter_map(message).any(|(record, it)| {
            let earlier = Self { epoch: it.epoch, record: record.number, ..*self };
            it.sender == own.sender
                && Purpose::of(&it.ciphertext) == Purpose::Message
                && self.now_ms < record.time_ms + LONGEST_DELAY_MS
                && ledger.was_member(group, diary.device, it.epoch)
                && earlier.is_poisoned()
                && !earlier.has_ended()
                && earlier.cannot_be_had()
        })
    }

    fn cannot_be_had(&self) -> bool {
        let Self { epochs, diary, record, now_ms, .. } = *self;
        if epochs.paths[self.reader].is_in_gap(record) && self.had_expired(record) {
            return true;
        }
        let missed = self.missed_commits();
        if missed.is_empty() {
            return false;
        }
        epochs.is_forgotten(diary, record, now_ms)
            || missed.iter().any(|it| self.had_expired(it.number))
            || diary.restored && missed.iter().any(|it| self.needs_the_originals_key(it))
            // The reader has to ask for a poisoned epoch's secret in the group.
            || self.is_poisoned()
                && (self.suppliers().next().is_none()
                    || self.has_lapsed(diary) && self.has_ended()
                    || self.is_unanswerable() && (self.has_ended() || self.is_still_delayed()))
    }

    fn is_poisoned(&self) -> bool {
        let Epochs { group, ledger, .. } = *self.epochs;
        let first = self.missed_commits().first().map(|it| it.number);
        first.is_some_and(|it| ledger.may_be_poisoned(group, it, self.diary.device))
    }

    /// Whether the reader has shown it, if only as undecryptable.
    fn has_ended(&self) -> bool {
        self.diary.seen_in(self.epochs.group).any(|(_, event)| match event {
            GroupEvent::Received(it) => it.record == self.record,
            GroupEvent::Undecryptable { record, .. } => *record == self.record,
            _ => false,
        })
    }

    /// The honest devices that entered the message's epoch, and must still have it in escrow.
    fn suppliers(&self) -> impl Iterator<Item = &&Diary> {
        self.diaries.iter().filter(|it| {
            self.epochs.has(self.epoch, it.device)
                && !(it.restored || self.has_lapsed(it) || self.is_removed(it))
        })
    }

    /// Whether the reader has been removed, a commit cut it off, and no supplier was there before
    /// that: open bug X3.
    fn is_unanswerable(&self) -> bool {
        let before_gap = self.epoch.checked_sub(self.missed_commits().len() as u64);
        let was_there =
            |it: &Diary| before_gap.is_some_and(|epoch| self.epochs.has(epoch, it.device));
        self.is_removed(self.diary)
            && was_there(self.diary)
            && !self.suppliers().any(|it| was_there(it))
    }

    fn is_still_delayed(&self) -> bool {
        self.diary.delaying.contains(&self.epochs.group)
    }

    /// Whether a device has lost the seat that it had at the message.
    fn is_removed(&self, diary: &Diary) -> bool {
        self.epochs.ledger.seat(self.epochs.group, diary.device, self.record).is_some()
    }

    /// Whether a device has quit, or a record after the message has expired unread.
    fn has_lapsed(&self, diary: &Diary) -> bool {
        let Self { epochs: &Epochs { group, .. }, record, .. } = *self;
        diary.has_quit(group) || diary.seen_in(group).any(|(_, event)| {
            matches!(event, GroupEvent::Gap { from, cause: GapCause::Expired, .. } if *from > record)
        })
    }

    /// The records that began the epochs of its seat that the reader did not enter, without a break
    /// up to the message's.
    fn missed_commits(&self) -> Vec<&Record> {
        let Self { epochs, diary, .. } = *self;
        let mut missed = Vec::new();
        for record in epochs.ledger.records(epochs.group, 0) {
            let (epoch, is_added) = match &record.body {
                Some(Body::Creation(creation)) => (creation.epoch, true),
                Some(Body::Commit(it)) => (it.epoch, it.added.contains(&diary.device)),
                _ => continue,
            };
            if epoch > self.epoch {
                break;
            }
            let is_entered = epochs.has(epoch, diary.device);
            if is_added || is_entered {
                missed.clear();
            }
            missed.extend((!is_entered).then_some(record));
        }
        missed
    }

    /// Whether a record may have expired by the time that the reader first showed a later one.
    fn had_expired(&self, record: u64) -> bool {
        let Self { epochs, diary, .. } = *self;
        let is_past = |event: &GroupEvent| match event {
            GroupEvent::Entered(it) => it.record > record,
            GroupEvent::Received(it) => it.record > record,
            GroupEvent::Gap { from, cause, .. } => {
                *from > record || *from == record && *cause == GapCause::Restored
            }
            GroupEvent::Removed { epoch, .. } => *epoch > self.epoch,
            _ => false,
        };
        let passed = diary.seen_in(epochs.group).find(|(_, event)| is_past(event));
        let passed_ms = passed.map_or(self.now_ms, |(time_ms, _)| time_ms);
        epochs.ledger.may_have_expired(epochs.group, record, passed_ms)
    }

    /// Whether a record gave the reader a leaf that a backup of it may never have had the key of.
    fn needs_the_originals_key(&self, record: &Record) -> bool {
        let device = self.diary.device;
        let rekeys = |commit: &CommitBody| {
            let change = self.epochs.all.get(&commit.epoch).and_then(|it| it.change);
            commit.committer == device
                || commit.added.contains(&device)
                || !commit.welcome.is_empty()
                || change.map_or(!commit.proposals.is_empty(), |it| it.updated.contains(&device))
        };
        match &record.body {
            Some(Body::Commit(commit)) => rekeys(commit),
            _ => true,
        }
    }
}
