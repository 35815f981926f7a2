//! Posting from the lead's epoch, and the key rotation that a possible copy must make first.
//!
//! The outbox is the reader's, and numbers its messages as ever. They stay in it until the reader
//! has passed their records.

use hawser_mls::Extensions;
use hawser_protocol::wire::{Need, Turn};

use super::follower::Follower;
use super::ledger::Ledger;
use super::{LogEnd, Reader, Stop};
use crate::context::Scope;
use crate::group::agenda::Agenda;
use crate::group::outbox::{AHEAD, Outbox};
use crate::group::pending_commits::PendingCommits;
use crate::group::turns::{Turns, pass};

/// The longest that backlogs wait for sending at a stretch. They then get at least as long.
const PRIORITY_MS: u64 = 2000;
/// After so many repeats of a Post or an Ask, sending is left to the reader.
const TRIES: u8 = 32;

#[derive(Default)]
pub(super) struct Sending {
    turns: Turns,
    /// The rotation that has been offered, so that a repeated Turn gets the same, and its epoch.
    offered: PendingCommits,
    epoch: u64,
    /// Since when backlogs have been waiting, and from when they may be made to again.
    priority_since_ms: Option<u64>,
    next_priority_ms: u64,
}

impl Sending {
    pub(super) fn reconnect(&mut self) {
        self.turns.next_epoch();
        (self.priority_since_ms, self.next_priority_ms) = (None, 0);
    }

    pub(super) fn goes_first(&self) -> bool {
        self.priority_since_ms.is_some()
    }

    pub(super) fn deadline(&self) -> Option<u64> {
        self.priority_since_ms.map(|since_ms| since_ms + PRIORITY_MS)
    }

    pub(super) fn repeat_ms(&self) -> Option<u64> {
        self.turns.repeat.deadline()
    }

    /// Sends what may go. Returns whether a new record is now to be expected.
    pub(super) fn advance(
        &mut self,
        follower: &mut Follower,
        end: LogEnd,
        ledger: &mut Ledger,
        reader: &mut Reader,
        cx: &mut Scope,
    ) -> Result<bool, Stop> {
        let epoch = follower.epoch();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.offered = PendingCommits::default();
            self.turns.next_epoch();
        }
        if self.turns.repeat.expire(cx.device.now_ms) {
            self.turns.rewind();
        }
        if self.turns.repeat.tries().max(reader.outbox.repeat.tries()) >= TRIES {
            return Err(Stop(end.next));
        }
        let held_by = reader.intents.first_hold().map(|(intent, _)| intent);
        let is_free = |logged: &usize| {
            let next = reader.outbox.pending_messages.get(*logged);
            next.is_some_and(|it| held_by.is_none_or(|intent| intent > it.after))
        };
        let logged = count_logged(reader.outbox, ledger, end).filter(is_free);
        let logged =
            logged.filter(|_| ledger.epoch() <= Some(epoch) && may_encrypt(follower, reader, cx));
        self.review_priority(logged.is_some(), cx.device.now_ms);
        let rotates = logged.is_some() && follower.member.metadata.copied;
        let expects_commit = self.take_turns(rotates, follower, ledger, reader, cx);
        let Some(logged) = logged.filter(|_| !rotates) else {
            reader.outbox.rewind();
            reader.outbox.repeat.reset();
            return Ok(expects_commit);
        };
        let member = &mut follower.member;
        ledger.skip_used_keys(&mut member.keys, cx);
        // The ledger forgets those that the reader has skipped.
        if reader.member.roster.epoch() == epoch {
            member.keys.skip_own_generations(reader.member.keys.own_generation());
        }
        let generation = member.keys.own_generation();
        reader.outbox.is_draining = false;
        let has_posted = member.post(reader.outbox, logged, held_by, false, cx);
        if member.keys.own_generation() != generation {
            ledger.note_used_keys(&member.keys, follower.stamp, cx);
        }
        Ok(has_posted)
    }

    /// Commits a rotation, and nothing else. Any other turn is given back, as a removal needs the
    /// reader's escrow, and an addition its name. Returns whether there is a commit to look for.
    fn take_turns(
        &mut self,
        rotate: bool,
        follower: &Follower,
        ledger: &mut Ledger,
        reader: &mut Reader,
        cx: &mut Scope,
    ) -> bool {
        let agenda = Agenda { rotate, alone: true, ..Agenda::default() };
        let (collect, turn) = reader.turns.invitations(self.epoch);
        let is_plain = |it: &&Turn| {
            rotate && !it.removals_only && it.remove.is_empty() && it.reseat.is_empty()
        };
        let has_committed = turn.as_deref().filter(is_plain).is_some_and(|turn| {
            let turn = Turn { epoch: turn.epoch, repair: turn.repair, ..Turn::default() };
            let gifts = (&Extensions::default(), reader.name);
            follower.member.commit(gifts, &agenda, &turn, &mut self.offered, cx).is_ok()
        });
        if let Some(secret) = self.offered.held().commits.last().filter(|_| has_committed) {
            ledger.note_commit(secret, follower.stamp, cx);
            return true;
        }
        if collect || turn.is_some() {
            pass(cx);
        }
        let need = if rotate { Need::Turn } else { Need::Nothing };
        self.turns.ask(need, &agenda, Vec::new(), self.epoch, cx);
        // A Turn for a later epoch lasts only briefly.
        self.goes_first() && reader.turns.has_turn()
    }

    fn review_priority(&mut self, is_sending: bool, now_ms: u64) {
        let has_ended = |since_ms: &mut u64| !is_sending || now_ms >= *since_ms + PRIORITY_MS;
        if let Some(since_ms) = self.priority_since_ms.take_if(has_ended) {
            self.next_priority_ms = now_ms + (now_ms - since_ms).min(PRIORITY_MS);
        } else if is_sending && now_ms >= self.next_priority_ms {
            self.priority_since_ms.get_or_insert(now_ms);
        }
    }
}

/// How many pending messages, from the front, are in the log. `None` if it holds messages in this
/// device's name that may be another copy's, or if the first is one that only the reader may post.
fn count_logged(outbox: &Outbox, ledger: &Ledger, end: LogEnd) -> Option<usize> {
    let pending = &outbox.pending_messages;
    let seen = pending.partition_point(|it| Some(it.id) <= ledger.last_logged());
    let counted = usize::try_from(outbox.count_before(end.sequence)).ok()?;
    let is_own = |index| {
        pending.get(index).is_some_and(|it| !it.fingerprints.is_empty() && !outbox.is_shared(it.id))
    };
    (outbox.first() != Some(AHEAD) && (seen..counted).all(is_own)).then_some(seen.max(counted))
}

/// Whether the device may post in the lead's epoch, and knows of no member there that is going.
fn may_encrypt(follower: &mut Follower, reader: &mut Reader, cx: &mut Scope) -> bool {
    let may_be_halted = follower.may_be_halted();
    let member = &mut follower.member;
    member.revoked.refresh(&member.roster, cx);
    member.unlisted.refresh(&member.roster, true, reader.feed.cursor, cx);
    reader.recheck.advance(&member.roster, true, follower.stamp.time_ms, cx);
    let mut going = reader.departing.iter().chain(&cx.device.revoking);
    !may_be_halted
        && !reader.recheck.is_under_way()
        && member.revoked.is_empty()
        && member.unlisted.is_empty()
        && !going.any(|it| member.roster.contains(*it))
        && member.roster.policy().may_post(cx.device.identity.account())
}
