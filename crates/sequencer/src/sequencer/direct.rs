//! Two people have one direct conversation at a time: its next generation begins once the last has ended.

use hawser_protocol::wire::{Found, Lookup, Reason};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::job::Founded;
use crate::state::{Group, State};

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
        check_generation(&self.state, id, creator, founded.may_move)
    }

    /// What to offer one of the two whose Create has the wrong generation. If hers has begun, it has
    /// ended too, and what she had queued must not start the conversation again.
    pub(super) fn generation_instead_of(&self, id: GroupId) -> Option<u32> {
        let (state, generations) = (&self.state, self.state.generations(id));
        let (current, own) =
            (current_generation(state, id), generations.next_from(id.generation()));
        let may_skip = !is_open(state, id) && own <= current + generations.most_skipped();
        let instead = if may_skip { current.max(own) } else { current };
        (state.group(id).is_none() && instead != id.generation()).then_some(instead)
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
        found.is_direct_open = is_open(&self.state, first);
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
        Some((id, group)) if !has_ended(state, group) => id.generation(),
        ended => state.generations(id).next_from(ended.map_or(0, |it| it.0.generation() + 1)),
    }
}

fn is_open(state: &State, id: GroupId) -> bool {
    latest(state, id).is_some_and(|(_, group)| !has_ended(state, group))
}

/// Whether one of its two people may make this generation, or wait for a seat in it.
fn check_generation(
    state: &State,
    id: GroupId,
    creator: DeviceId,
    may_move: bool,
) -> Result<(), Denial> {
    let (asked, current) = (id.generation(), current_generation(state, id));
    let ended = || Reason::Invalid.because("that conversation has ended; start it again");
    match latest(state, id) {
        _ if asked == current => return Ok(()),
        Some((latest, _)) if asked <= latest.generation() => return Err(ended()),
        Some((_, group)) if !has_ended(state, group) => {
            return Err(match group.find_seat(creator) {
                Some(_) => Reason::Halted.because("the last conversation has yet to end"),
                None => Reason::Invalid.because(
                    "you two have a conversation already; add this device from another of yours",
                ),
            });
        }
        _ => {}
    }
    let generations = state.generations(id);
    let is_free = match may_move {
        true => generations.next_from(asked) == asked,
        // All that it has queued would fail, and a cold start may have been a mere power cut.
        false => asked > current || state.restored_ms().is_none(),
    };
    match is_free && asked <= current + generations.most_skipped() {
        true => Ok(()),
        false if asked < current => Err(ended()),
        false => Err(Reason::Invalid.because("that is not the conversation's next generation")),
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
