//! Learning a group's present name without reading its backlog of messages.
//!
//! A new name is encrypted under the epoch in which it was set. So a copy of the keys follows the
//! commits as they are [fetched](super::prefetch). It encrypts nothing, and is never saved.
//! If the device was added again in the backlog, the copy starts from that Welcome.

use hawser_protocol::wire::{
    Enter, Entry, Range, ReadRange, Record, Refusal, Subject, record::Body,
};

use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::group::changes::name::Name;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::membership::welcome::join;
use crate::trust::roster::Roster;

/// The size of a page of a later seat's commits.
const PAGE_BYTES: u32 = 64 << 10;

pub(in crate::group) struct Lookahead {
    /// `None` once there is a commit that they cannot follow.
    pub(in crate::group) keys: Option<hawser_mls::Group>,
    pub(in crate::group) roster: Roster,
    pub(in crate::group) name: Name,
    /// Whether the keys have followed every commit up to the device's removal.
    pub(in crate::group) is_removed: bool,
}

impl Lookahead {
    pub(in crate::group) fn new(
        keys: Option<hawser_mls::Group>,
        roster: Roster,
        name: Name,
    ) -> Self {
        Self { keys, roster, name, is_removed: false }
    }

    /// The epoch after which it needs the commits, unless it has stopped.
    pub(in crate::group) fn epoch(&self) -> Option<u64> {
        self.keys.is_some().then(|| self.roster.epoch())
    }

    fn take_welcome(&mut self, welcome: &[u8], shelf: &Shelf, cx: &Scope) {
        self.keys = join(welcome, &self.roster, shelf, cx).map(|(_, keys, info)| {
            self.name.learn_from_welcome(&info.extensions, cx.group, &self.roster);
            keys
        });
    }

    pub(in crate::group) fn follow(
        &mut self,
        records: &[Record],
        pending: &PendingCommits,
        shelf: &Shelf,
        cx: &Scope,
    ) {
        for record in records {
            if let Some(Body::Commit(commit)) = &record.body
                && commit.epoch == self.roster.epoch() + 1
                && let Some(mut keys) = self.keys.take()
                && let Ok(verdict) = cx.judge(&self.roster, commit, record.time_ms)
            {
                self.name.learn_from_commit(&verdict, Some(&keys), cx.group);
                self.roster = verdict.next.clone();
                let is_applied = matches!(keys.apply(&verdict.commit, pending.held()), Ok(true));
                keys.forget_epochs_before(keys.epoch());
                self.keys = is_applied.then_some(keys);
                self.is_removed = verdict.change.removed.contains(&cx.device.id);
                if verdict.change.reseated.contains(&cx.device.id) {
                    self.take_welcome(&commit.welcome, shelf, cx);
                }
            }
        }
    }
}

/// A lookahead in a seat that the device has been offered, while it still reads an earlier one.
#[derive(Default)]
pub(in crate::group) struct LaterSeat {
    pub(in crate::group) record: u64,
    /// The seat's epoch, and once that has been entered, the first whose commit is wanted.
    wanted: u64,
    pub(in crate::group) lookahead: Option<Lookahead>,
    pub(in crate::group) is_asked: bool,
    pub(in crate::group) is_done: bool,
    pub(in crate::group) repeat: RetryTimer,
}

impl LaterSeat {
    pub(in crate::group) fn new(record: u64, epoch: u64) -> Self {
        Self { record, wanted: epoch, ..Self::default() }
    }

    /// Asks for the Welcome, and then for each page of commits.
    pub(in crate::group) fn advance(&mut self, cx: &mut Scope) {
        let (group, first) = (cx.group, self.wanted);
        if self.is_done || std::mem::replace(&mut self.is_asked, true) {
            return;
        }
        if self.lookahead.is_none() {
            return cx
                .device
                .request(Enter { group, epoch: first, rejoin: false }, &mut self.repeat);
        }
        let (cursor, last, max_bytes) = (self.record.saturating_add(1), u64::MAX, PAGE_BYTES);
        let read =
            ReadRange { group, cursor, commits: true, first, last, max_bytes, ..<_>::default() };
        cx.device.request(read, &mut self.repeat);
    }

    fn awaits(&self, subject: Subject, number: u64) -> bool {
        let asked = if self.lookahead.is_none() { Subject::Enter } else { Subject::ReadRange };
        !self.is_done && (subject, number) == (asked, self.wanted)
    }

    pub(in crate::group) fn handle_entry(&mut self, entry: &Entry, shelf: &Shelf, cx: &Scope) {
        if self.awaits(Subject::Enter, entry.asked) {
            let new = |roster| Lookahead::new(None, roster, Name::default());
            self.lookahead = cx.import(entry).ok().map(new);
            self.lookahead.iter_mut().for_each(|it| it.take_welcome(&entry.welcome, shelf, cx));
            self.note_answer(true);
        }
    }

    /// Returns whether it had asked for this page.
    pub(in crate::group) fn handle_range(
        &mut self,
        range: &Range,
        shelf: &Shelf,
        cx: &Scope,
    ) -> bool {
        let is_own = self.awaits(Subject::ReadRange, range.first);
        if let Some(lookahead) = self.lookahead.as_mut().filter(|_| is_own) {
            lookahead.follow(&range.records, &PendingCommits::default(), shelf, cx);
            self.note_answer(range.more);
        }
        is_own
    }

    /// Returns whether its own request was refused.
    pub(in crate::group) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) -> bool {
        let is_own = self.awaits(refusal.subject(), refusal.number);
        if is_own && refusal.reason().is_final() {
            self.note_answer(false);
        } else if is_own {
            cx.device.put_off(refusal, &mut self.repeat);
        }
        is_own
    }

    fn note_answer(&mut self, has_more: bool) {
        let next = self.lookahead.as_ref().and_then(Lookahead::epoch).map_or(0, |it| it + 1);
        self.is_done = !has_more || next <= self.wanted;
        (self.wanted, self.is_asked) = (next, false);
        self.repeat.reset();
    }
}
