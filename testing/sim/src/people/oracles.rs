//! What must hold of people's seats, messages and pushes once everything has settled.

use std::collections::BTreeSet;

use hawser_client::{GroupEvent, Outcome, Status};
use hawser_protocol::wire::Reason;
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::{People, Succession, Wishes, account, ordinary_groups, valid_phones};
use crate::violation::{Verdict, ensure};
use crate::world::World;

impl People {
    /// Every valid device of a member is seated, or is reported as lacking. No place waits for a
    /// person who has a device.
    pub(crate) fn check_seats(&self, world: &World) -> Verdict {
        for phone in valid_phones(world) {
            let device = &world.phones[phone].device;
            for group in ordinary_groups(world, phone) {
                let awaited = device.group(group).map(|it| it.awaited()).unwrap_or_default();
                for at in valid_phones(world) {
                    let other = &world.phones[at].device;
                    let is_awaited = awaited.iter().any(|it| it.account == other.account());
                    ensure!(
                        !is_awaited || other.is_passed_over(),
                        Drains,
                        "phone {at} is not given its owner's place in {group}"
                    );
                    let is_seated = world.ledger.has_seat(group, other.id());
                    let is_reported = device.groups_without(other.id()).any(|it| it.id() == group)
                        && device.device_list().valid_devices().any(|it| it.id == other.id());
                    ensure!(
                        other.account() != device.account() || is_seated != is_reported,
                        Answered,
                        "phone {phone} is wrong about whether phone {at} lacks {group}"
                    );
                    let is_shown =
                        other.groups().any(|it| it.id() == group && it.status() != Status::Removed)
                            && !other.group(group).is_some_and(|it| it.awaits_seat());
                    // A paused request has yet to read that its seat has ended.
                    let is_paused =
                        other.group(group).and_then(|it| it.request()).is_some_and(|it| it.paused);
                    ensure!(
                        is_seated == is_shown || (is_shown && is_paused),
                        Delivered,
                        "phone {at} is wrong about its seat in {group}"
                    );
                }
            }
        }
        Ok(())
    }

    /// Every seat is shown, as a group or a request, unless that phone's user has declined it there.
    /// Then it ends.
    pub(crate) fn check_shown(world: &World) -> Verdict {
        for phone in valid_phones(world) {
            let device = &world.phones[phone].device;
            for group in world.ledger.groups() {
                let is_shown =
                    device.groups().any(|it| it.id() == group && it.status() != Status::Removed);
                ensure!(
                    is_shown || !world.ledger.has_seat(group, device.id()),
                    Delivered,
                    "phone {phone} does not show its seat in {group}"
                );
            }
        }
        Ok(())
    }

    /// No seat ends unless its phone's owner asked, or she was removed. No phone erases a group unless
    /// she asked on that one. A block excuses neither.
    pub(crate) fn check_exits(&self, world: &World) -> Verdict {
        for phone in valid_phones(world) {
            let (device, diary) = (&world.phones[phone].device, &world.phones[phone].diary);
            for group in world.ledger.groups() {
                let may_end = self.wishes.exits.contains(&(group, device.account()))
                    || self.wishes.leaves.contains(&(group, phone))
                    || self.may_have_ended(world, group);
                let has_left = world.ledger.has_lost_seat(group, device.id());
                ensure!(may_end || !has_left, Answered, "phone {phone} left {group} unasked");
                for (_, event) in diary.seen_in(group) {
                    let is_asked = match event {
                        GroupEvent::Declined { .. } => diary.declined.contains(&group),
                        GroupEvent::Removed { .. } => may_end,
                        _ => true,
                    };
                    ensure!(is_asked, Answered, "phone {phone} saw {event:?} in {group} unasked");
                }
            }
        }
        Ok(())
    }

    /// Nobody is seated who had blocked all that asked for it, and nobody is told of a block that was
    /// never made.
    pub(crate) fn check_refusals(&self, world: &mut World) -> Verdict {
        let Wishes { additions, founders, blocks, unblocks, .. } = &self.wishes;
        for (&(group, person), askers) in additions {
            let is_barred = |&(asker, was_blocked): &(AccountId, bool)| {
                was_blocked && !unblocks.contains(&(person, asker))
            };
            if askers.iter().all(is_barred) && !founders.contains(&(group, person)) {
                world.coverage.hit("people: only blocked people ask to add somebody");
                let mut hers = world.phones.iter().filter(|it| it.device.account() == person);
                let has_sat = hers.any(|it| {
                    world.ledger.has_seat(group, it.device.id())
                        || world.ledger.has_lost_seat(group, it.device.id())
                });
                ensure!(!has_sat, Answered, "a blocked person has added {person} to {group}");
            }
        }
        for (index, phone) in world.phones.iter().enumerate() {
            let events = world.ledger.groups().into_iter().flat_map(|it| phone.diary.seen_in(it));
            for (_, event) in events {
                if let GroupEvent::Ended { outcome: Outcome::Refused(denial), .. } = event
                    && denial.reason == Reason::Blocked
                {
                    world.coverage.hit("people: an addition is refused");
                    let blocker = account(denial.detail.split('"').nth(1).unwrap_or_default());
                    let is_true = blocks.contains(&(blocker, phone.device.account()));
                    ensure!(is_true, Answered, "phone {index} was wrongly told: {denial}");
                }
            }
        }
        Ok(())
    }

    /// Every acknowledged message has reached each device that was seated then, and no other, once.
    /// That includes requests which were never answered, and whatever was logged before a leave or a block.
    /// Only a phone on which the request was declined is excused.
    pub(crate) fn check_messages(&self, world: &World) -> Verdict {
        for (&(sender, group, sent), payload) in &self.wishes.messages {
            let epoch =
                world.phones[sender].diary.seen_in(group).find_map(|(_, event)| match event {
                    GroupEvent::Saved { id, epoch, .. } if *id == sent => *epoch,
                    _ => None,
                });
            let Some(epoch) = epoch else { continue };
            for reader in valid_phones(world).filter(|it| *it != sender) {
                let events = world.phones[reader].diary.seen_in(group);
                let copies = events
                    .filter(|it| matches!(it.1, GroupEvent::Received(it) if it.payload == *payload))
                    .count();
                let owed = usize::from(world.ledger.was_member(
                    group,
                    world.phones[reader].device.id(),
                    epoch,
                ));
                let has_declined = self.wishes.declines.contains(&(group, reader));
                ensure!(
                    copies == owed || (copies == 0 && has_declined),
                    Delivered,
                    "phone {reader} has {copies} of message {sent} of phone {sender} in {group}"
                );
            }
        }
        Ok(())
    }

    /// The pushes that [`Self::all_talk`] should cause: one to each sleeping phone for each of its
    /// ordinary groups in which somebody else is awake.
    pub(crate) fn due_pushes(world: &World) -> BTreeSet<(DeviceId, GroupId)> {
        let (awake, asleep): (Vec<_>, Vec<_>) =
            valid_phones(world).partition(|it| world.phones[*it].online);
        let mut due = BTreeSet::new();
        for phone in asleep {
            let device = &world.phones[phone].device;
            let others =
                awake.iter().filter(|it| world.phones[**it].device.account() != device.account());
            let busy = BTreeSet::from_iter(others.flat_map(|it| ordinary_groups(world, *it)));
            let groups = ordinary_groups(world, phone).into_iter().filter(|it| busy.contains(it));
            due.extend(groups.map(|group| (device.id(), group)));
        }
        due
    }

    /// Those pushes have been sent.
    pub(crate) fn check_pushes(world: &World, due: &BTreeSet<(DeviceId, GroupId)>) -> Verdict {
        let missing = due.difference(&world.pushes).next();
        ensure!(missing.is_none(), Drains, "there was no push for {missing:?}");
        Ok(())
    }

    /// No phone was woken for a group that it does not show, now that all have caught up.
    pub(crate) fn check_woken(world: &World) -> Verdict {
        for (index, phone) in world.phones.iter().enumerate() {
            for (_, group) in world.pushes.iter().filter(|it| it.0 == phone.device.id()) {
                let is_shown = phone.device.groups().any(|it| it.id() == *group);
                ensure!(
                    is_shown,
                    Unstoppable,
                    "phone {index} was woken for {group}, which it hides"
                );
            }
        }
        Ok(())
    }
}

impl Succession {
    pub(crate) fn check(&self, world: &World) -> Verdict {
        let Self { group, admin, successor } = self;
        let hers = valid_phones(world).find(|it| world.phones[*it].device.account() == *admin);
        ensure!(hers.is_none(), Immediate, "phone {hers:?} goes on after its owner's off-boarding");
        for phone in valid_phones(world).filter(|it| ordinary_groups(world, *it).contains(group)) {
            let admins =
                world.phones[phone].device.group(*group).map(|it| it.admins()).unwrap_or_default();
            ensure!(
                admins == [&**successor],
                Answered,
                "{admins:?} run {group} for phone {phone}, and not {successor}"
            );
        }
        Ok(())
    }
}
