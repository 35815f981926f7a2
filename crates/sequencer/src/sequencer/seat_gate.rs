//! The rule that a message waits until whoever is due has a seat.
//!
//! A leader knows of every device whose key packages have been [confirmed](super::arrivals). Before it
//! judges a message, it makes whatever visits to that group's places are still queued.

use hawser_protocol::wire::{OfferSeats, Reason, Seated};
use hawser_protocol::{Denial, GroupId, PostHeader};

use super::leadership::LeaderState;
use super::{Sequencer, not_leading};
use crate::origin::Origin;
use crate::output::Output;
use crate::state::stranger;
use crate::trees::Tree;

impl Sequencer {
    /// Refuses a message that a device which is due a seat could not read. In a halted group, the
    /// refusal that is about the departure comes first.
    pub(super) fn check_seats(
        &mut self,
        group: GroupId,
        sender: Origin,
        header: PostHeader,
    ) -> Result<(), Denial> {
        if hawser_protocol::planted("unseated") {
            return Ok(());
        }
        self.find_due_devices(group)?;
        let (now, state) = (self.now, &self.state);
        let leadership = self.leaderships[usize::from(state.layout.group_shard(group))].as_mut();
        let LeaderState { schedulers, grace, .. } = leadership.ok_or_else(not_leading)?;
        let scheduler = schedulers.get_mut(&group).ok_or_else(stranger)?;
        scheduler.seat_offers.note_message(grace.devices(), now.instant);
        match !scheduler.tip.is_halted()
            && scheduler.awaits_seats(sender, header, grace.devices(), state)
        {
            true => Err(Reason::Seating.because("new members must be seated first")),
            false => Ok(()),
        }
    }

    /// Has the group's scheduler learn of all that are due. With nothing queued, that costs nothing.
    fn find_due_devices(&mut self, group: GroupId) -> Result<(), Denial> {
        let shard = self.state.layout.group_shard(group);
        if !self.leadership(shard)?.has_caught_up {
            let mut sources = 0..self.state.layout.shards();
            sources.try_for_each(|source| self.state.check_has_applied(shard, source))?;
            self.leadership(shard)?.has_caught_up = true;
        }
        self.finish_visits(shard, group);
        Ok(())
    }

    pub(super) fn take_seat_offer(&mut self, to: Origin, offer: &OfferSeats) -> Result<(), Denial> {
        let (group, now) = (offer.group, self.now);
        self.scheduler(group)?.tip.seat(to.device)?;
        self.find_due_devices(group)?;
        // A sender pays for the commits whatever is left of its quota, or its messages would miss people.
        let is_willing = offer.last_sequence > 0 || self.can_spare(to.device);
        let (scheduler, state) = self.scheduler_and_state(group)?;
        if let Some(epoch) = scheduler.take_seat_offer((to, is_willing), offer, state, now) {
            return self.tell_seated(to, group, epoch);
        }
        let is_suspended = scheduler.is_suspended(to.device, state, now);
        self.schedule(group);
        // The offer stands, and this only tells its maker that the wait may be long.
        if is_suspended { Err(Denial::suspended_by_operator()) } else { Ok(()) }
    }

    fn tell_seated(&mut self, to: Origin, group: GroupId, epoch: u64) -> Result<(), Denial> {
        let passed_by = self.scheduler(group)?.passed_by(to.device);
        self.notify(to, Seated { group, epoch, passed_by });
        Ok(())
    }

    pub(super) fn release_seat_offers(
        &mut self,
        group: GroupId,
        tree: &Tree,
    ) -> Result<(), Denial> {
        let now = self.now;
        let (scheduler, state) = self.scheduler_and_state(group)?;
        let released = scheduler.release_seat_offers(tree, state, now);
        let epoch = scheduler.seat_offers.seated_epoch();
        released.into_iter().try_for_each(|to| self.tell_seated(to, group, epoch))?;
        self.announce_seats(group);
        Ok(())
    }

    /// Tells the nodes whether any device is due, so that they can tell the members that connect.
    pub(super) fn announce_seats(&mut self, group: GroupId) {
        let now = self.now.instant;
        let are_due = self.open_scheduler(group).and_then(|it| it.seatings.announce(now));
        self.out.extend(are_due.map(|are_due| Output::SeatsDue(group, are_due)));
    }
}
