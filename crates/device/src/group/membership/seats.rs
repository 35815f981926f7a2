//! A device's seats in a group other than the present one: those on offer, and those that have ended.

use std::collections::BTreeMap;

use hawser_protocol::wire::Seat;

use super::continuation::Continuation;
use super::restart::{LastRoll, Restart};
use super::suspects::Suspects;
use crate::base::consent::Past;

#[derive(Default)]
pub(in crate::group) struct Seats {
    /// Those that the relay has offered: the record that begins each, and its epoch.
    offers: BTreeMap<u64, u64>,
    offered_ms: u64,
    /// Whether the last offer said that the device has a seat now.
    is_offer_present: bool,
    may_have_next: bool,
    /// Whether the Create or Enter that is needed has been sent on this connection.
    is_asked: bool,
    wants_oldest_tree: bool,
    past: Past,
    /// Once the relays have lost the group, the way to a seat in the one that continues it.
    pub(in crate::group) restart: Option<Box<Restart>>,
    pub(in crate::group) last_roll: Option<Box<LastRoll>>,
    /// If this group continues a frozen one.
    pub(in crate::group) suspects: Suspects,
    pub(in crate::group) continuation: Continuation,
}

impl Seats {
    pub(in crate::group) fn resume(offers: BTreeMap<u64, u64>, past: Past) -> Self {
        Self { offers, past, ..Self::default() }
    }

    /// The record that begins each seat on offer, and its epoch.
    pub(in crate::group) fn offers(&self) -> &BTreeMap<u64, u64> {
        &self.offers
    }

    pub(in crate::group) fn has_offer(&self) -> bool {
        !self.offers.is_empty()
    }

    pub(in crate::group) fn first_offer(&self) -> Option<(u64, u64)> {
        self.offers.first_key_value().map(|(record, epoch)| (*record, *epoch))
    }

    pub(in crate::group) fn last_offer(&self) -> Option<(u64, u64)> {
        self.offers.last_key_value().map(|(record, epoch)| (*record, *epoch))
    }

    /// The first seat on offer began no earlier than this, by the log's time.
    pub(in crate::group) fn offered_ms(&self) -> u64 {
        self.offered_ms
    }

    /// Whether the user's present seat is among those on offer from this record on.
    pub(in crate::group) fn has_present_offer_from(&self, record: u64) -> bool {
        self.offers.range(record..).next().is_some() && self.is_offer_present
    }

    /// Takes an offer of a seat that begins at the cursor or later. Returns whether it is new.
    pub(in crate::group) fn note_offer(
        &mut self,
        seat: &Seat,
        is_seated: bool,
        log_ms: u64,
    ) -> bool {
        let is_first = self.first_offer().is_none_or(|(first, _)| seat.record < first);
        self.is_asked &= !is_first || is_seated;
        (self.may_have_next, self.is_offer_present) = (false, !seat.ended);
        let is_new = self.offers.insert(seat.record, seat.epoch).is_none();
        if is_new && is_first {
            self.offered_ms = seat.earliest_ms.unwrap_or(log_ms);
        }
        is_new
    }

    pub(in crate::group) fn forget_offers_before(&mut self, cursor: u64) {
        self.offers.retain(|record, _| *record >= cursor);
    }

    pub(in crate::group) fn forget_offers(&mut self) {
        self.offers.clear();
    }

    /// Gives up the first offer, so that the next is asked for.
    pub(in crate::group) fn pass_over_offer(&mut self) -> Option<(u64, u64)> {
        self.rewind();
        self.offers.pop_first()
    }

    /// Takes the first offer if it is of this epoch, and returns its record.
    pub(in crate::group) fn take_offer(&mut self, epoch: u64) -> Option<u64> {
        Some(self.offers.first_entry().filter(|it| *it.get() == epoch)?.remove_entry().0)
    }

    /// Notes that the Create or Enter is being sent. Returns `false` if it has been already.
    pub(in crate::group) fn ask(&mut self) -> bool {
        !std::mem::replace(&mut self.is_asked, true)
    }

    pub(in crate::group) fn rewind(&mut self) {
        self.is_asked = false;
    }

    /// Whether the current tree will not do for rejoining, so the earliest that is kept is wanted.
    pub(in crate::group) fn wants_oldest_tree(&self) -> bool {
        self.wants_oldest_tree
    }

    pub(in crate::group) fn want_oldest_tree(&mut self, is_wanted: bool) {
        self.wants_oldest_tree = is_wanted;
    }

    /// Whether its seat ended in a backlog, and no relay has yet said whether it has been given another.
    pub(in crate::group) fn may_have_next(&self) -> bool {
        self.may_have_next
    }

    pub(in crate::group) fn expect_next(&mut self, has_ended_in_backlog: bool) {
        self.may_have_next = has_ended_in_backlog && !self.has_offer();
    }

    /// The leader says that the device has no seat.
    pub(in crate::group) fn note_none(&mut self) {
        (self.may_have_next, self.is_asked) = (false, false);
    }

    pub(in crate::group) fn past(&self) -> Past {
        self.past
    }

    /// A seat has ended in this epoch. What was read in a request's is not yet the user's to keep.
    pub(in crate::group) fn note_end(&mut self, epoch: u64, is_request: bool) {
        self.past.ended = Some(epoch);
        if !is_request {
            self.keep_past();
        }
    }

    /// All that has been read so far is the user's to keep.
    pub(in crate::group) fn keep_past(&mut self) {
        self.past.kept = self.past.ended;
    }

    /// Only what was so before is.
    pub(in crate::group) fn discard_request(&mut self) {
        self.past.ended = self.past.kept;
    }
}
