//! Direct conversations: each pair has one, nobody else is in it, and no message there is lost unseen.

use std::collections::BTreeMap;

use hawser_client::{DirectState, Event, GroupEvent, Outcome, Person, Status};
use hawser_protocol::wire::Reason;
use hawser_protocol::{AccountId, GroupId};

use super::{People, Wishes, account, valid_phones};
use crate::violation::{Verdict, broken, ensure};
use crate::world::World;

impl People {
    /// Often the other person, or another phone of the writer's, starts at the same moment.
    pub(super) fn write_directly(
        &mut self,
        world: &mut World,
        phone: usize,
        other: &str,
    ) -> Option<String> {
        let group = self.open_and_talk(world, phone, other)?;
        let me = world.phones[phone].device.person().to_owned();
        for rival in Vec::from_iter(valid_phones(world).filter(|it| *it != phone)) {
            let owner = world.phones[rival].device.person();
            let peer = [(other, &*me), (&*me, other)].into_iter().find(|it| it.0 == owner);
            if let Some((_, peer)) = peer.filter(|_| world.dice.one_in(3)) {
                let is_same = self.open_and_talk(world, rival, peer) == Some(group);
                if is_same && !world.ledger.groups().contains(&group) {
                    world.coverage.hit("people: two phones start one conversation");
                }
            }
        }
        Some(format!("{group} {other}"))
    }

    /// It makes no lookup, as with no connection, which leaves the most to go wrong.
    fn open_and_talk(&mut self, world: &mut World, phone: usize, peer: &str) -> Option<GroupId> {
        let pair = [world.phones[phone].device.account(), account(peer)];
        let peer = Person { account: pair[1], person: peer.into() };
        let group = world
            .with_device(phone, |it, now_ms| it.device.find_direct(peer, None, now_ms))
            .ok()?;
        self.wishes.pairs.insert(group, pair);
        self.talk(world, phone, group).map(|()| group)
    }

    /// Files what a phone had asked for in a generation that never began under the one that took its queue.
    pub(crate) fn follow_moves(&mut self, world: &mut World) {
        let Wishes { pairs, messages, starts, leaves, .. } = &mut self.wishes;
        for (phone, from) in Vec::from_iter(starts.iter().map(|it| (it.0, it.1))) {
            let device = &world.phones[phone].device;
            let (to, is_saved) = (moved_to(world, phone, from), device.is_account_settled());
            if to == from || !(is_saved || device.rejection().is_some()) {
                continue;
            }
            world.coverage.hit("people: a queue moves to another generation");
            pairs.insert(to, pairs[&from]);
            let span = (phone, from, 0)..=(phone, from, u64::MAX);
            let moved = Vec::from_iter(messages.extract_if(span.clone(), |_, _| true));
            // A crash may have undone one of them, whose id was then used in the other group.
            moved
                .into_iter()
                .for_each(|(it, said)| _ = messages.entry((phone, to, it.2)).or_insert(said));
            let moved = Vec::from_iter(starts.extract_if(span, |_| true));
            starts.extend(moved.into_iter().map(|it| (phone, to, it.2)));
            if leaves.remove(&(from, phone)) {
                leaves.insert((to, phone));
            }
        }
    }

    /// Whether it is a direct conversation that one of its people has asked to end, or that could not go on.
    pub(super) fn may_have_ended(&self, world: &World, group: GroupId) -> bool {
        let Some(&[one, two]) = self.wishes.pairs.get(&group) else { return false };
        let is_gone =
            |it| valid_phones(world).all(|phone| world.phones[phone].device.account() != it);
        self.wishes.leaves.iter().any(|it| it.0 == group)
            || (0..world.phones.len()).any(|it| self.has_failed_to_add(world, it, group))
            || [(one, two), (two, one)].into_iter().any(|(me, other)| {
                self.wishes.exits.contains(&(group, me))
                    || self.wishes.blocks.contains(&(me, other))
                    || is_gone(me)
            })
    }

    /// Whether this phone's start was refused, so that it was to leave: its addition of the other person,
    /// or its Create. A repeat of that may still be saved, and she then never has a seat.
    fn has_failed_to_add(&self, world: &World, phone: usize, group: GroupId) -> bool {
        world.phones[phone].diary.seen_in(group).any(|(_, event)| match event {
            GroupEvent::Ended {
                intent,
                outcome: Outcome::Refused(why) | Outcome::Partial(why),
            } => {
                why.reason != Reason::NotAMember
                    && self.wishes.starts.contains(&(phone, group, *intent))
            }
            GroupEvent::NotCreated(_) => {
                let me = world.phones[phone].device.account();
                let others = world.phones.iter().filter(|it| it.device.account() != me);
                let (ledger, mut ids) = (&world.ledger, others.map(|it| it.device.id()));
                !ids.any(|it| ledger.has_seat(group, it) || ledger.has_lost_seat(group, it))
            }
            _ => false,
        })
    }

    /// A conversation that a phone has left, and is out of, is open on no other.
    pub(crate) fn check_endings(&self, world: &World) -> Verdict {
        let left = self.wishes.leaves.difference(&self.wishes.declines);
        for &(group, leaver) in left.filter(|it| it.0.is_direct()) {
            let device = &world.phones[leaver].device;
            let is_out = device.rejection().is_none()
                && device.group(group).is_some_and(|it| it.status() == Status::Removed);
            for phone in valid_phones(world).filter(|_| is_out) {
                // A queue that has moved is in another group.
                let view = world.phones[phone].device.group(group).filter(|it| it.id() == group);
                let is_open = view.is_some_and(|it| {
                    it.status() == Status::Member
                        && !it.has_ended()
                        && !it.request().is_some_and(|it| it.paused)
                });
                ensure!(!is_open, Answered, "phone {leaver} has left {group}, and {phone} goes on");
            }
        }
        Ok(())
    }

    /// All phones of a pair agree on which conversation is open, and show it under the other's name.
    pub(crate) fn check_one_for_each_pair(&self, world: &World) -> Verdict {
        let mut open = BTreeMap::new();
        for phone in valid_phones(world) {
            let device = &world.phones[phone].device;
            // A paused request has yet to read that it has ended.
            let views = device.groups().filter(|it| !it.request().is_some_and(|it| it.paused));
            for view in
                views.filter(|it| it.direct_state().is_some_and(|it| it != DirectState::Ended))
            {
                let id = view.id();
                let Some(&pair) = self.wishes.pairs.get(&id) else {
                    broken!(Answered, "phone {phone} has {id}, which nobody has asked for");
                };
                let first = *open.entry(GroupId::direct(pair, 0)).or_insert(id);
                ensure!(first == id, Answered, "phone {phone} has {id} open beside {first}");
                let mut shown = [device.account(), account(view.name())];
                let mut pair = pair;
                [&mut shown, &mut pair].into_iter().for_each(|it| it.sort_unstable());
                ensure!(shown == pair, Answered, "phone {phone} calls {id} {:?}", view.name());
            }
        }
        Ok(())
    }

    /// Each message was saved while the other person had a seat, or has failed, or waits for a device.
    /// Nobody else has had a seat.
    pub(crate) fn check_direct_messages(&self, world: &mut World) -> Verdict {
        for (&group, pair) in &self.wishes.pairs {
            let mut others =
                world.phones.iter().map(|it| &it.device).filter(|it| !pair.contains(&it.account()));
            let has_sat =
                |id| world.ledger.has_seat(group, id) || world.ledger.has_lost_seat(group, id);
            ensure!(!others.any(|it| has_sat(it.id())), Answered, "a third person was in {group}");
        }
        for phone in Vec::from_iter(valid_phones(world)) {
            let (device, diary) = (&world.phones[phone].device, &world.phones[phone].diary);
            let mut fates = Vec::new();
            for (&group, pair) in &self.wishes.pairs {
                let Some(view) = device.group(group).filter(|it| it.id() == group) else {
                    continue;
                };
                if view.unsent().next().is_some() {
                    ensure!(
                        view.awaits_other_device(),
                        Drains,
                        "phone {phone} keeps a message for {group}"
                    );
                    fates.push("people: a direct message waits");
                }
                let is_theirs = |it: AccountId| it != device.account() && pair.contains(&it);
                for (_, event) in diary.seen_in(group) {
                    match *event {
                        GroupEvent::Saved { id, epoch: Some(epoch), .. } => {
                            let mut theirs = world
                                .phones
                                .iter()
                                .map(|it| &it.device)
                                .filter(|it| is_theirs(it.account()));
                            ensure!(
                                theirs.any(|it| world.ledger.was_member(group, it.id(), epoch)),
                                Delivered,
                                "message {id} of phone {phone} in {group} was saved for nobody"
                            );
                            fates.push("people: a direct message is saved");
                        }
                        GroupEvent::Failed { .. } => fates.push("people: a direct message fails"),
                        _ => {}
                    }
                }
            }
            fates.into_iter().for_each(|it| world.coverage.hit(it));
        }
        Ok(())
    }
}

/// Where a phone's queue has gone. Its device forgets that once it is offered a seat in the first group.
fn moved_to(world: &World, phone: usize, from: GroupId) -> GroupId {
    let (device, diary) = (&world.phones[phone].device, &world.phones[phone].diary);
    let follow = |at, (_, event): &(u64, Event)| match event {
        Event::Group(group, GroupEvent::Moved(to)) if *group == at => *to,
        _ => at,
    };
    let remembered = Some(device.moved_to(from)).filter(|it| *it != from);
    remembered.unwrap_or_else(|| diary.events.iter().fold(from, follow))
}
