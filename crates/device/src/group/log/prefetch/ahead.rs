//! The [lookaheads](crate::group::log::lookahead) that the fetched commits feed.

use hawser_protocol::wire::{Entry, Range, Record, Refusal};

use super::Prefetch;
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::group::changes::name::Name;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::log::lookahead::{LaterSeat, Lookahead};
use crate::group::membership::member::Member;

impl Prefetch {
    /// Has each seat get a lookahead, until the device has caught up.
    pub(in crate::group) fn want_lookahead(&mut self) {
        self.wants_lookahead = true;
    }

    /// Begins those that are wanted: with a member's keys, and in the last seat that is on offer.
    pub(in crate::group) fn begin_lookahead(
        &mut self,
        member: Option<&Member>,
        name: &Name,
        offer: Option<(u64, u64)>,
    ) {
        let Some(member) = member.filter(|_| self.wants_lookahead) else { return };
        if let Some((record, epoch)) = offer
            && self.later_seat.as_ref().is_none_or(|it| it.record != record)
        {
            self.later_seat = Some(LaterSeat::new(record, epoch).into());
        }
        if self.lookahead.is_none() {
            let (keys, roster) = (Some(member.keys.clone()), member.roster.clone());
            self.look_ahead(Lookahead::new(keys, roster, name.clone()));
        }
    }

    pub(in crate::group) fn show_lookahead(
        &mut self,
        records: &[Record],
        pending: &PendingCommits,
        shelf: &Shelf,
        cx: &Scope,
    ) {
        self.lookahead.iter_mut().for_each(|it| it.follow(records, pending, shelf, cx));
    }

    pub(in crate::group) fn advance_later_seat(&mut self, cx: &mut Scope) {
        self.later_seat.iter_mut().for_each(|it| it.advance(cx));
    }

    pub(in crate::group) fn handle_entry(
        &mut self,
        entry: &Entry,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        self.later_seat.iter_mut().for_each(|it| it.handle_entry(entry, shelf, cx));
    }

    /// Returns whether it was for a later seat.
    pub(in crate::group) fn handle_later_range(
        &mut self,
        range: &Range,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) -> bool {
        self.later_seat.as_mut().is_some_and(|it| it.handle_range(range, shelf, cx))
    }

    /// Likewise.
    pub(in crate::group) fn handle_later_refusal(
        &mut self,
        refusal: &Refusal,
        cx: &mut Scope,
    ) -> bool {
        self.later_seat.as_mut().is_some_and(|it| it.handle_refusal(refusal, cx))
    }

    pub(in crate::group) fn is_in_later_seat(&self) -> bool {
        self.later_seat.as_ref().is_some_and(|it| !it.is_done)
    }

    /// If there is a lookahead in a later seat, whether it has followed all of that seat's commits.
    pub(in crate::group) fn has_followed_later_seat(&self) -> Option<bool> {
        let seat = self.later_seat.as_ref()?;
        Some(seat.is_done && seat.lookahead.as_ref().is_some_and(|it| it.keys.is_some()))
    }

    /// If there is a lookahead in the present seat, whether its keys have followed every commit so far.
    pub(in crate::group) fn is_lookahead_keyed(&self) -> Option<bool> {
        self.lookahead.as_ref().map(|it| it.keys.is_some())
    }

    /// Whether the lookahead has met a commit after which the device is a member without keys.
    pub(in crate::group) fn has_lookahead_failed(&self) -> bool {
        let is_over = |it: &Lookahead| it.is_removed && self.later_seat.is_none();
        self.lookahead.as_deref().is_some_and(|it| it.keys.is_none() && !is_over(it))
    }

    /// The name that the furthest lookahead has found, if that is beyond this epoch.
    pub(in crate::group) fn name_after(&self, epoch: Option<u64>) -> Option<&Name> {
        let later = self.later_seat.as_ref().and_then(|it| it.lookahead.as_ref());
        let ahead = later.filter(|it| it.keys.is_some()).or(self.lookahead.as_deref());
        ahead.filter(|it| Some(it.roster.epoch()) > epoch).map(|it| &it.name)
    }
}
