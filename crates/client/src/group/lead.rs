//! Showing the newest messages, and sending, before a long backlog has been read.
//!
//! The *reader* is the rest of [`Group`](super::Group). It reads every record in order, and alone
//! delivers messages, judges intents and keeps escrow. The *lead* is an unsaved copy of its keys,
//! which applies the [saved commits](super::saved_commits), skips the messages between them, and
//! reads the end of the log. It saves only a [ledger](ledger) of what it has sent. At anything
//! unusual it is dropped, which leaves the device in strict order.

mod follower;
mod ledger;
mod sending;
mod tail;

use std::collections::BTreeSet;

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Head, Range, Record, Refusal};

use self::follower::Follower;
use self::ledger::Ledger;
use self::sending::Sending;
use self::tail::Tail;
use super::feed::Feed;
use super::intents::Intents;
use super::member::Member;
use super::name::Name;
use super::outbox::Outbox;
use super::pending_commits::PendingCommits;
use super::prefetch::Prefetch;
use super::saved_commits::{SavedCommits, commits_after};
use super::turns::Turns;
use crate::context::Scope;
use crate::event::GroupEvent;
use crate::preview::{PREVIEW_RECORDS, Preview};

/// The parts of the reader that the lead uses.
pub(super) struct Reader<'a> {
    pub(super) member: &'a Member,
    pub(super) pending_commits: &'a PendingCommits,
    pub(super) departing: &'a BTreeSet<DeviceId>,
    pub(super) intents: &'a Intents,
    pub(super) name: &'a Name,
    pub(super) feed: &'a mut Feed,
    pub(super) prefetch: &'a mut Prefetch,
    pub(super) outbox: &'a mut Outbox,
    pub(super) turns: &'a mut Turns,
    pub(super) recheck: &'a mut super::recheck::Recheck,
}

/// The lead cannot go on until the reader has passed this record.
struct Stop(u64);

/// What a relay has said of the end of the log.
#[derive(Clone, Copy)]
struct LogEnd {
    next: u64,
    /// The number that this device's next message must have there.
    sequence: u64,
}

#[derive(Default)]
pub(super) struct Lead {
    pub(super) ledger: Ledger,
    /// Whether the user has asked for the newest messages since the device was last caught up.
    pub(super) is_preview_wanted: bool,
    /// As of this connection.
    end: Option<LogEnd>,
    /// No attempt begins on this connection until the reader's cursor is here.
    stopped_until: u64,
    attempt: Option<Box<Attempt>>,
}

/// One copy of the keys, from when it is made until the reader overtakes it.
struct Attempt {
    follower: Follower,
    /// The saved commits that are to be applied next, or `None` once the tail is next.
    commits: Option<Vec<Record>>,
    tail: Tail,
    sending: Sending,
    /// Whether it has read to the end of the log on this connection, and on any.
    is_current: bool,
    has_been_current: bool,
    /// The first record that no [`GroupEvent::Previewed`] on this connection has covered.
    untold: Option<u64>,
    has_extended_backlog: bool,
}

impl Lead {
    pub(super) fn reconnect(&mut self) {
        (self.end, self.stopped_until) = (None, 0);
        if let Some(attempt) = &mut self.attempt {
            (attempt.is_current, attempt.untold) = (false, None);
            attempt.tail.reconnect();
            attempt.sending.reconnect();
        }
    }

    pub(super) fn prepare_follow(&self, feed: &mut Feed) {
        (feed.is_preview_wanted, feed.lead_stamp) = (self.is_preview_wanted, self.ledger.stamp());
    }

    pub(super) fn handle_head(&mut self, head: &Head, cx: &Scope) {
        let Some(sequence) = head.sequence else { return };
        if self.end.is_none() || self.attempt.is_none() {
            self.end = Some(LogEnd { next: head.next, sequence });
            self.attempt.take_if(|it| is_long(head.next.saturating_sub(it.tail.cursor), cx));
        }
    }

    pub(super) fn handle_range(&mut self, range: Range) {
        if let Some(attempt) = &mut self.attempt {
            attempt.tail.handle_range(range);
        }
    }

    /// Takes the refusal of a ReadRange. Returns whether that was the lead's.
    pub(super) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) -> bool {
        self.attempt.as_mut().is_some_and(|it| it.tail.handle_refusal(refusal, cx))
    }

    /// The page of saved commits that it is waiting for.
    pub(super) fn wanted_page(&self, saved: &SavedCommits) -> Option<u64> {
        let attempt = self.attempt.as_ref()?;
        attempt.commits.as_ref().filter(|it| it.is_empty())?;
        saved.page_after(attempt.follower.epoch())
    }

    pub(super) fn handle_page(&mut self, first_epoch: u64, page: &[u8]) {
        self.attempt.iter_mut().for_each(|it| it.take_page(first_epoch, page));
    }

    /// The epoch that it has reached, if it is running.
    pub(super) fn epoch(&self) -> Option<u64> {
        self.attempt.as_ref().map(|it| it.follower.epoch())
    }

    pub(super) fn preview(&self) -> Option<Preview<'_>> {
        let attempt = self.attempt.as_ref().filter(|it| it.has_been_current)?;
        Some(Preview { messages: &attempt.follower.newest, is_current: attempt.is_current })
    }

    /// Whether backlogs should wait, as the user is waiting for answers that would queue behind them.
    pub(super) fn goes_first(&self, prefetch: &Prefetch) -> bool {
        self.attempt.as_ref().filter(|_| self.end.is_some()).is_some_and(|it| {
            if it.is_current { it.sending.goes_first() } else { !prefetch.is_failing() }
        })
    }

    /// Has a reader that is about to catch up go on as far as the lead has, so that nothing which was
    /// previewed vanishes. It does so only once, or a flood would keep it from ever catching up.
    pub(super) fn extend_backlog(&mut self, feed: &mut Feed) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.is_current)
            && feed.is_caught_up()
            && !std::mem::replace(&mut attempt.has_extended_backlog, true)
        {
            feed.extend_to(attempt.tail.cursor);
        }
    }

    /// Wipes the copy of the keys. Whoever posts next starts from the front of the outbox.
    pub(super) fn discard(&mut self, outbox: &mut Outbox) {
        if self.attempt.take().is_some() {
            outbox.rewind();
            outbox.repeat.reset();
        }
    }

    /// Does whatever is due, for a reader that is behind and in no unusual state.
    pub(super) fn advance(&mut self, mut reader: Reader, cx: &mut Scope) {
        let (cursor, epoch) = (reader.feed.cursor, reader.member.roster.epoch());
        let is_overtaken = |it: &Attempt| it.tail.cursor <= cursor || it.follower.epoch() < epoch;
        if self.attempt.as_deref().is_some_and(is_overtaken) {
            self.discard(reader.outbox);
        }
        let Some(end) = self.end else { return };
        let backlog = end.next.saturating_sub(cursor);
        if self.attempt.is_none()
            && (self.is_preview_wanted
                || (cx.device.config.persistent && self.ledger.has_unlogged(reader.outbox)))
            && is_long(backlog, cx)
            && cursor >= self.stopped_until
            && reader.feed.has_head()
        {
            let skipped = backlog - (backlog / 2).min(PREVIEW_RECORDS as u64);
            self.attempt = Some(Box::new(Attempt::new(reader.member, cursor, skipped, cx)));
        }
        let Some(attempt) = &mut self.attempt else { return };
        if let Err(Stop(record)) = attempt.advance(end, &mut self.ledger, &mut reader, cx) {
            self.stopped_until = record.max(cursor).saturating_add(1);
            return self.discard(reader.outbox);
        }
        if self.is_preview_wanted {
            attempt.tell(cx);
        }
        if self.goes_first(reader.prefetch) {
            reader.feed.suspend(cx);
        }
    }

    /// When [`Self::advance`] next has a request to repeat.
    pub(super) fn repeat_ms(&self) -> Option<u64> {
        let attempt = self.attempt.as_ref().filter(|_| self.end.is_some())?;
        attempt.tail.repeat.deadline().into_iter().chain(attempt.sending.repeat_ms()).min()
    }

    /// When it next has anything else to do.
    pub(super) fn deadline(&self) -> Option<u64> {
        let attempt = self.attempt.as_ref().filter(|_| self.end.is_some())?;
        attempt.tail.deadline().into_iter().chain(attempt.sending.deadline()).min()
    }
}

impl Attempt {
    fn new(member: &Member, cursor: u64, skipped: u64, cx: &mut Scope) -> Self {
        Self {
            follower: Follower::new(member, skipped, cx),
            commits: Some(Vec::new()),
            tail: Tail::at(cursor + skipped),
            sending: Sending::default(),
            is_current: false,
            has_been_current: false,
            untold: None,
            has_extended_backlog: false,
        }
    }

    fn advance(
        &mut self,
        end: LogEnd,
        ledger: &mut Ledger,
        reader: &mut Reader,
        cx: &mut Scope,
    ) -> Result<(), Stop> {
        if self.commits.is_some() || !reader.prefetch.is_proved() {
            let epoch = reader.member.roster.epoch();
            reader.prefetch.begin(epoch, reader.feed);
            reader.prefetch.advance(epoch, false, reader.feed, cx);
        }
        // Keys from a commit that the relays have lost would encrypt for nobody, or for the wrong members.
        if !reader.prefetch.is_proved() {
            let cursor = reader.feed.cursor;
            return match reader.prefetch.is_fetching() {
                true => self.tail.advance(self.is_current, cursor, cx),
                false => Err(Stop(cursor)),
            };
        }
        self.apply_saved_commits(ledger, reader, cx)?;
        if self.commits.is_none()
            && let Some(records) = self.tail.take_records(cx)?
        {
            for record in &records {
                self.follower.take_record(record, ledger, reader, cx)?;
            }
            self.is_current |= self.tail.has_reached(end.next);
            self.has_been_current |= self.is_current;
        }
        if self.is_current && self.sending.advance(&mut self.follower, end, ledger, reader, cx)? {
            self.tail.expect_record(cx);
        }
        self.tail.advance(self.is_current, reader.feed.cursor, cx)
    }

    fn apply_saved_commits(
        &mut self,
        ledger: &Ledger,
        reader: &mut Reader,
        cx: &mut Scope,
    ) -> Result<(), Stop> {
        while let Some(commits) = self.commits.as_mut().map(std::mem::take) {
            for record in &commits {
                if record.number >= self.tail.cursor {
                    self.commits = None;
                    return Ok(());
                }
                self.follower.take_commit(record, ledger, reader, cx)?;
            }
            let saved = &reader.prefetch.saved;
            match saved.page_after(self.follower.epoch()) {
                // Even a new page is read back, so that the next is on its way while it is applied.
                Some(_) if cx.device.config.reads_pages => break,
                Some(first_epoch) => self.take_page(first_epoch, saved.resident_page(first_epoch)),
                None if reader.prefetch.is_fetching() => break,
                None => self.commits = None,
            }
        }
        Ok(())
    }

    fn take_page(&mut self, first_epoch: u64, page: &[u8]) {
        let commits = commits_after(self.follower.epoch(), first_epoch, page);
        self.commits = Some(commits).filter(|it| !it.is_empty());
    }

    fn tell(&mut self, cx: &mut Scope) {
        if self.is_current {
            let untold = self.untold.replace(self.tail.cursor);
            let news = self.follower.newest.iter().filter(|it| Some(it.record) >= untold);
            let news = Vec::from_iter(news.cloned());
            if untold.is_none() || !news.is_empty() {
                cx.event(GroupEvent::Previewed(news));
            }
        }
    }
}

fn is_long(backlog: u64, cx: &Scope) -> bool {
    backlog > cx.device.config.lead_after_records
}
