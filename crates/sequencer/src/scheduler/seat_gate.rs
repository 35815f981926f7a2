//! Keeping out the messages that a device which is due a seat could not read, and having their
//! senders seat it.

use std::collections::BTreeSet;

use hawser_protocol::rules::Change;
use hawser_protocol::wire::{OfferSeats, Turn};
use hawser_protocol::{DeviceId, PostHeader};

use super::CommitScheduler;
use super::moves::{Move, Task};
use super::seatings::{Selection, may_add};
use crate::origin::{Now, Origin};
use crate::owner::{Candidate, Owner};
use crate::room::Room;
use crate::state::State;
use crate::trees::Tree;
use crate::turn_terms::ForeignAdd;

impl CommitScheduler {
    /// Whether a message must wait until somebody has been seated, or its sender has read that seating.
    pub(crate) fn awaits_seats(
        &self,
        sender: Origin,
        header: PostHeader,
        in_grace: &BTreeSet<DeviceId>,
        state: &State,
    ) -> bool {
        if self.seatings.is_empty() && self.seat_offers.seated_epoch() <= header.epoch {
            return false;
        }
        let may_add = may_add(sender.device, &self.tip, state);
        !self.seat_offers.admits((sender, may_add), header, self.seatings.due_but(in_grace))
    }

    pub(crate) fn is_suspended(&self, member: DeviceId, state: &State, now: Now) -> bool {
        self.suspended(state, now.wall_ms).contains(&Owner::of(state, member))
    }

    /// Takes an offer, from a member that may not be `willing` to pay for commits. Returns the epoch
    /// for its Seated, if there is nothing for it to do.
    pub(crate) fn take_seat_offer(
        &mut self,
        (origin, is_willing): (Origin, bool),
        request: &OfferSeats,
        state: &State,
        now: Now,
    ) -> Option<u64> {
        // One who is suspended gets no turn, and her messages wait for another member's.
        let has_work = request.last_sequence > 0
            || (is_willing && !self.is_suspended(origin.device, state, now));
        let end = has_work.then(|| self.seatings.next_ticket());
        self.seat_offers.take(origin, request, (end, may_add(origin.device, &self.tip, state)));
        let answer = self.seat_offers.answer(origin.device, &self.seatings);
        // No seat has a turn of its own before the removals.
        if answer.is_none() && self.is_removing() {
            self.volunteer(Candidate::new(state, origin), state, now.wall_ms);
        }
        answer
    }

    /// How many of the devices that a member's offer has dealt with still have no seat.
    pub(crate) fn passed_by(&self, member: DeviceId) -> u32 {
        let end = self.seat_offers.end(member);
        self.seatings.due().filter(|(ticket, _)| end.is_some_and(|end| *ticket < end)).count()
            as u32
    }

    /// Ends the offers for which nobody is left who can be seated, and returns their makers.
    pub(crate) fn release_seat_offers(
        &mut self,
        tree: &Tree,
        state: &State,
        now: Now,
    ) -> Vec<Origin> {
        let is_removing = self.is_removing();
        self.seat_offers.release(|offer| {
            self.seatings.can_seat_any(
                |at, ground| offer.awaits(at, ground),
                is_removing,
                (tree, state),
                now,
            )
        })
    }

    /// A turn for an offer, whose maker may be in backoff only if it `is_last_resort`.
    pub(super) fn seating_turn(
        &self,
        is_last_resort: bool,
        state: &State,
        now: Now,
    ) -> Option<Move> {
        let holder = self.seat_offers.next(|device| {
            let owner = Owner::of(state, device);
            (is_last_resort || !self.turns.is_backing_off(owner, now.instant))
                && self.check_may_commit(owner, state, now).is_ok()
        });
        holder.map(|holder| Move::Invite(holder, Task::Add))
    }

    /// Puts into a turn the devices that its holder is to seat.
    pub(super) fn hand_seats(
        &mut self,
        (holder, task, turn): (DeviceId, Task, &mut Turn),
        room: &mut Room,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> Vec<ForeignAdd> {
        let going = BTreeSet::from_iter(turn.warrants.removals.iter().flat_map(|it| &it.accounts));
        let offer = self.seat_offers.open(holder).filter(|_| task == Task::Add);
        let terms = (task, may_add(holder, &self.tip, state), offer);
        let chosen = self.seatings.hand(terms, |it| going.contains(&it), room, (tree, state), now);
        if offer.is_some() {
            self.seat_offers.note_turn(holder, chosen.iter().map(|(ticket, _)| *ticket).collect());
        }
        let adds;
        (turn.seat, adds) = chosen.into_iter().map(|(_, it)| (it.package, it.add)).unzip();
        adds
    }

    /// A commit has been proposed. All the devices that it adds may be in their grace.
    pub(crate) fn note_seated(&mut self, change: &Change, is_in_grace: bool) {
        let epoch = self.tip.epoch();
        let mut devices = change.roll.places.iter().flat_map(|place| &place.devices);
        if devices.any(|device| change.added.binary_search(device).is_ok()) {
            self.seat_offers.note_seated(epoch, is_in_grace.then(|| change.added.clone()));
        }
        self.seatings.forget_seated(&change.added);
    }
}
