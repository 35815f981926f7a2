//! What a new device is told: that every leader knows of it, and which groups are still to seat it.
//!
//! Its first key packages are confirmed only once every shard has
//! [acknowledged](crate::state::State::acknowledged_mark) them. So no message that is written after
//! that can reach a leader which does not know that the device is due.

use hawser_protocol::limits::{AWAITED_GROUPS, FREE_LIST_ENTRIES};
use hawser_protocol::wire::{Awaited, AwaitedGroup, Shelf};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::ending_mark::EndingMark;
use crate::origin::Origin;

impl Sequencer {
    pub(super) fn stocked(
        &mut self,
        device: DeviceId,
        has_last_resort: bool,
        first_after: Option<EndingMark>,
    ) {
        let Some(account) = self.state.person(device).filter(|_| has_last_resort) else { return };
        self.visit_places_of(account);
        self.visit_for_latecomer(account, device, first_after.is_some());
        if let Some(previous) = first_after {
            self.give_grace(device, previous);
            self.acknowledge_endings_everywhere();
        }
    }

    /// A device's shelf, for a Ready. One that some leader may not know of is shown as empty, so that
    /// the device sends its Stock again and waits for the answer.
    pub(super) fn confirmed_shelf(&self, id: DeviceId, time_ms: u64) -> Shelf {
        let device =
            self.state.device(id).filter(|_| self.state.unacknowledged_stock(id).is_none());
        device.map(|it| it.shelf(time_ms)).unwrap_or_default()
    }

    /// Answers a Stock that has been applied, or has it wait for the other shards.
    pub(super) fn answer_stock(&mut self, to: Origin, has_last_resort: bool) -> Result<(), Denial> {
        let shard = self.state.layout.device_shard(to.device);
        match self.state.unacknowledged_stock(to.device).filter(|_| has_last_resort) {
            Some(mark) => _ = self.leadership(shard)?.arrivals.insert((mark, to.device), to),
            None => self.confirm_stock(to, has_last_resort)?,
        }
        Ok(())
    }

    /// Answers the Stocks that every shard has now acknowledged.
    pub(super) fn answer_arrivals(&mut self) {
        for shard in 0..self.state.layout.shards() {
            let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { continue };
            let (known, mut confirmed) = (self.state.acknowledged_mark(shard), Vec::new());
            while let Some(first) =
                leadership.arrivals.first_entry().filter(|it| it.key().0 <= known)
            {
                confirmed.push(first.remove());
            }
            // One that has ended meanwhile has been cut off.
            confirmed.into_iter().for_each(|to| _ = self.confirm_stock(to, true));
        }
    }

    fn confirm_stock(&mut self, to: Origin, has_last_resort: bool) -> Result<(), Denial> {
        let shelf = self.state.active(to.device)?.shelf(self.now.wall_ms);
        if has_last_resort {
            self.tell_awaited(to);
        }
        self.notify(to, shelf);
        Ok(())
    }

    /// Tells a device which groups it waits for, if there are any. Seats take them off its list.
    /// Returns the most work that this can have taken.
    pub(super) fn tell_awaited(&mut self, to: Origin) -> usize {
        let awaited = self.awaited_by(to.device, self.now.wall_ms);
        if awaited != Awaited::default() {
            self.notify(to, awaited);
        }
        AWAITED_GROUPS
    }

    /// The groups in which a device is owed a seat, as far as this node has applied.
    pub(super) fn awaited_by(&self, id: DeviceId, time_ms: u64) -> Awaited {
        let state = &self.state;
        let Some(owner) = state.person(id) else { return Awaited::default() };
        let shards = (0..state.layout.shards()).map(|shard| &state.shard(shard).roll_index);
        let mut vacant = shards.flat_map(|it| it.vacancies(owner, GroupId::default())).peekable();
        // Most lists have just an invitation and an enrolment. A very long one is too slow to read for this.
        let entries = state.directory(owner).entries(owner).len() as u64;
        if (entries <= 2 && vacant.peek().is_none()) || entries > FREE_LIST_ENTRIES {
            return Awaited::default();
        }
        let account = state.account(owner);
        let Some(device) = account.device(id) else { return Awaited::default() };
        let serial = device.certificate.grant.serial;
        // A sibling that shares its invitation adds it by itself.
        let others = account.devices().iter().rev();
        let others =
            others.filter(|it| it.ended.is_some() || it.certificate.grant.serial != serial);
        let held = others.flat_map(|it| state.spans(it.id));
        let held = held.map(|span| span.last_record.is_none().then_some(span.group));
        let mut places = vacant.map(Some).chain(held);
        let mut groups = Vec::from_iter(places.by_ref().take(AWAITED_GROUPS).flatten());
        groups.sort_unstable();
        groups.dedup();
        let describe = |group| {
            self.ground_for_seat((group, state.group(group)?), &account, device, time_ms)?;
            let adder = state.group(group)?.places.get(owner).and_then(|it| it.adder.device());
            let adder = adder.and_then(|it| state.person(it));
            let adder = adder.and_then(|it| state.directory(it).handle(it)).unwrap_or_default();
            Some(AwaitedGroup { group, adder })
        };
        let groups = Vec::from_iter(groups.into_iter().filter_map(describe));
        Awaited { more: !groups.is_empty() && places.next().is_some(), groups }
    }
}
