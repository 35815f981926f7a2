//! Getting back the secrets of epochs that the device could not enter, and their messages.

mod delayed;
pub(super) mod epoch_recovery;
mod escrow;
mod gap_notes;
mod parting;

use bytes::Bytes;
use hawser_mls::{Extensions, GroupInfo};
use hawser_protocol::wire::CommitBody;

use super::checks::senders::Senders;
use super::delayed_message::Heading;
use super::membership::member::Member;
use crate::context::Scope;
use crate::store::{LoadError, Part};
use crate::trust::roster::{Roster, Verdict};
use delayed::Delayed;
use escrow::Escrow;
use gap_notes::GapNotes;

/// What a device keeps for others who have missed an epoch, and what it holds until it is given one.
/// All that can show a message is done while it is [delivering](Self::delivering).
#[derive(Default)]
pub(super) struct EpochRecovery {
    escrow: Escrow,
    delayed: Delayed,
    gap_notes: GapNotes,
    /// When the escrow or the delayed messages next have something to do.
    due_ms: Option<u64>,
}

impl EpochRecovery {
    /// For a device that keeps each epoch's secret from this one on, if any.
    pub(super) fn supplying_since(epoch: Option<u64>) -> Self {
        let mut recovery = Self::default();
        recovery.escrow.since = epoch;
        recovery
    }

    pub(super) fn supplies_since(&self) -> Option<u64> {
        self.escrow.since
    }

    /// Must see every commit that leaves the device its seat.
    pub(super) fn note_commit(
        &mut self,
        verdict: &Verdict,
        body: &CommitBody,
        senders: &Senders,
        cx: &mut Scope,
    ) {
        self.escrow.note_silences(verdict, &body.silent_from, |it| senders.is_in_step(it), cx);
        self.escrow.note_commit(verdict, cx);
        let rejoiner = [verdict.change.committer];
        self.delayed
            .note_entries(if verdict.is_rejoin { &rejoiner } else { &verdict.change.added }, cx);
    }

    /// The log has a message of the device's own, which later amendments may name.
    pub(super) fn note_own_message(
        &mut self,
        at: impl FnOnce(&Scope) -> Heading,
        payload: &Bytes,
        cx: &mut Scope,
    ) {
        if self.delayed.is_active() {
            self.delayed.note_shown(&at(cx), payload, cx);
        }
    }

    pub(super) fn note_skipped(&mut self, epoch: u64, cx: &mut Scope) {
        self.escrow.note_skipped(epoch, cx);
    }

    /// An unsound commit or Welcome has kept the device out of this epoch.
    pub(super) fn cut_off(&mut self, epoch: u64, cx: &mut Scope) {
        self.delayed.cut_off(epoch, cx);
    }

    pub(super) fn add_to_welcome(&self, extensions: Extensions, member: &Member) -> Extensions {
        self.escrow.add_to_welcome(extensions, &member.keys)
    }

    pub(super) fn inherit(&mut self, info: &GroupInfo, roster: &Roster, cx: &mut Scope) {
        self.escrow.inherit(info, roster, cx);
    }

    pub(super) fn exchange_gap_notes(&mut self, cx: &mut Scope) {
        self.escrow.answer_removed(cx).into_iter().for_each(|it| gap_notes::post(it, cx));
        self.gap_notes.advance(&self.delayed, cx);
    }

    pub(super) fn handle_refused_gap_read(&mut self, cx: &Scope) {
        self.gap_notes.note_refused_read(cx);
    }

    /// Forgets which requests have been sent.
    pub(super) fn rewind(&mut self) {
        self.gap_notes = GapNotes::default();
    }

    /// Whether the relay owes it a reply.
    pub(super) fn is_asking(&self) -> bool {
        self.gap_notes.is_reading()
    }

    /// When to ask the relay again.
    pub(super) fn retry_ms(&self, now_ms: u64) -> Option<u64> {
        self.gap_notes.deadline(now_ms)
    }

    /// When something next expires, or is to be said to the group.
    pub(super) fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub(super) fn owes_answer(&self, now_ms: u64) -> bool {
        self.escrow.due(now_ms).is_some()
    }

    /// Whether the device's messages are to say that it waits for an answer.
    pub(super) fn is_waiting(&self) -> bool {
        self.delayed.is_waiting() || self.delayed.has_deposit()
    }

    pub(super) fn delayed_count(&self) -> usize {
        self.delayed.count()
    }

    /// The first record that was left with the relays, and must now be fetched again.
    pub(super) fn first_due(&self) -> Option<u64> {
        self.delayed.first_due()
    }

    pub(super) fn wanted_page(&self) -> Option<u64> {
        self.delayed.wanted_page()
    }

    pub(super) fn save_page(&mut self, record: u64) -> Option<Vec<u8>> {
        self.delayed.save_page(record)
    }

    pub(super) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        if is_delayed(part) { self.delayed.save(part) } else { self.escrow.save(part) }
    }

    pub(super) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        if is_delayed(part) {
            self.delayed.load(part, value)
        } else {
            self.escrow.load(part, value)
        }
    }
}

fn is_delayed(part: &Part) -> bool {
    matches!(
        part,
        Part::Delayed | Part::Missed(_) | Part::Held(_) | Part::Anchor(_) | Part::GapNotes
    )
}
