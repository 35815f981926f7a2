//! Two people have one direct conversation at a time: its next generation begins once the last has ended.

use hawser_protocol::wire::{Found, Lookup, Reason};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::job::Founded;
use crate::state::{Group, State};

/// A device passes over the generations that it gave up making, but nobody may use the numbers up.
const SKIPPED_GENERATIONS: u32 = 256;

impl Sequencer {
    /// Whether a valid Create of a direct conversation may go on.
    pub(super) fn check_direct(
        &mut self,
        id: GroupId,
        creator: DeviceId,
        founded: &Founded,
    ) -> Result<(), Denial> {
        let pair = founded.policy.pair().ok_or_else(Denial::third_in_direct)?;
        let founding = &self.leadership(self.state.layout.group_shard(id))?.founding;
        if founding.range(id.generations()).any(|other| *other != id) {
            return Err(Reason::Unavailable.because("that conversation is being made"));
        }
        match self.is_new(id, creator) {
            Ok(false) => return Ok(()),
            Ok(true) => self.check_unblocked(pair, creator).or(Err(Denial::blocked_in_direct()))?,
            Err(_) => {}
        }
        check_generation(&self.state, id, creator)
    }

    /// Adds to the answer about one person what the asker needs to write to her.
    pub(super) fn describe_direct(&self, asker: DeviceId, lookup: &Lookup, found: &mut Found) {
        let (false, [list], Some(person)) =
            (lookup.prefix, &found.lists[..], self.state.person(asker))
        else {
            return;
        };
        let first = GroupId::direct([person, list.account], 0);
        found.direct_generation = current_generation(&self.state, first);
        found.is_direct_open = latest(&self.state, first)
            .is_some_and(|it| it.0.generation() == found.direct_generation);
        found.has_blocked = self.state.has_blocked(list.account, asker);
    }

    /// Whether to tell a device that this node has yet to reach its cursor. An outsider is never told so
    /// of a direct conversation, as that would give away its length.
    pub fn is_behind(&self, device: DeviceId, group: GroupId, cursor: u64) -> bool {
        self.head(group).unwrap_or(0) < cursor
            && (!group.is_direct() || self.seat_as_of(device, group, u64::MAX).is_some())
    }
}

/// The generation of this conversation that is open, or else the next.
fn current_generation(state: &State, id: GroupId) -> u32 {
    match latest(state, id) {
        Some((id, group)) => id.generation() + u32::from(has_ended(state, group)),
        None => state.first_generation(id),
    }
}

/// Whether one of its two people may make this generation, or wait for a seat in it.
fn check_generation(state: &State, id: GroupId, creator: DeviceId) -> Result<(), Denial> {
    let current = current_generation(state, id);
    let open = latest(state, id).filter(|(id, _)| id.generation() == current);
    match (id.generation().checked_sub(current), open) {
        (Some(0), _) | (Some(..=SKIPPED_GENERATIONS), None) => Ok(()),
        (None, _) => Err(Reason::Invalid.because("that conversation has ended; start it again")),
        (_, None) => Err(Reason::Invalid.because("that is not the conversation's next generation")),
        (_, Some((_, group))) if group.find_seat(creator).is_some() => {
            Err(Reason::Halted.because("the last conversation has yet to end"))
        }
        (_, Some(_)) => Err(Reason::Invalid
            .because("you two have a conversation already; add this device from another of yours")),
    }
}

fn latest(state: &State, id: GroupId) -> Option<(GroupId, &Group)> {
    let (shard, ids) = (state.shard(state.layout.group_shard(id)), id.generations());
    shard.groups_from(*ids.start()).next().filter(|(id, _)| ids.contains(id))
}

/// A leave counts once it is logged, as the other person may not be online to commit it.
fn has_ended(state: &State, group: &Group) -> bool {
    let staying = || group.members().filter(|device| !group.is_departing(*device));
    let mut asked = group.departure.warrants.removals.iter().flat_map(|it| group.targets(it));
    group.is_over()
        || group.policy.pair().is_none()
        || asked.any(|going| staying().all(|it| state.person(it) != state.person(going)))
}
