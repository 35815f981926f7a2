//! No message passes by a device that was due a seat when the message was written.

use std::cmp::Ordering;

use hawser_client::{Device, Entered, GroupEvent, Via};
use hawser_protocol::GroupId;

use super::{People, ordinary_groups, valid_phones};
use crate::users::is_stocked;
use crate::violation::{Verdict, ensure};
use crate::world::World;

/// The phones that had finished enrolling, and had a place but no seat, when a message was written.
pub(super) struct Writing {
    due: Vec<usize>,
    /// The writer's epoch then.
    written_in: Option<u64>,
}

impl Writing {
    /// It counts only the places that the writer knows of.
    pub(super) fn new(world: &World, writer: usize, group: GroupId) -> Self {
        let view = world.phones[writer].device.group(group);
        let is_due = |phone: &usize| {
            let device = &world.phones[*phone].device;
            let serial = |it: &Device| it.identity().certificate().grant.serial;
            let mut siblings = world
                .phones
                .iter()
                .enumerate()
                .filter(|(at, it)| at != phone && it.device.account() == device.account());
            let has_sat = |it: &Device| {
                view.is_some_and(|view| view.member(it.id()).is_some())
                    || world.ledger.has_seat(group, it.id())
                    || world.ledger.has_lost_seat(group, it.id())
            };
            // Of the devices that share a serial only the first is due, and only until one has had a seat.
            let is_newest =
                siblings.all(|(at, it)| match serial(&it.device).cmp(&serial(device)) {
                    Ordering::Less => true,
                    Ordering::Equal => at > *phone && !has_sat(&it.device),
                    Ordering::Greater => false,
                });
            is_newest
                && is_stocked(world, *phone)
                && view.is_some_and(|it| {
                    it.member_since(device.account()).is_some() && it.member(device.id()).is_none()
                })
                && !world.ledger.has_lost_seat(group, device.id())
        };
        let due = valid_phones(world).filter(is_due).collect();
        Self { due, written_in: view.and_then(|it| it.epoch()) }
    }
}

impl People {
    /// Has members write wherever a phone that has just finished enrolling has a place.
    pub(super) fn greet_newcomers(&mut self, world: &mut World) {
        for newcomer in Vec::from_iter(valid_phones(world).filter(|it| is_stocked(world, *it))) {
            if !self.greeted.insert(newcomer) {
                continue;
            }
            let account = world.phones[newcomer].device.account();
            for phone in Vec::from_iter(valid_phones(world).filter(|it| *it != newcomer)) {
                for group in ordinary_groups(world, phone) {
                    let view = world.phones[phone].device.group(group);
                    if view.is_some_and(|it| it.member_since(account).is_some()) {
                        self.talk(world, phone, group);
                    }
                }
            }
        }
    }

    /// Each message was logged in an epoch in which the phones that were due had seats. A phone that has
    /// since ended, or whose owner may have been taken off the roll, is owed nothing.
    pub(crate) fn check_seated_first(&self, world: &mut World) -> Verdict {
        for ((writer, group, sent), Writing { due, written_in }) in &self.writings {
            let epoch = world.phones[*writer].diary.seen_in(*group).find_map(|(_, it)| match it {
                GroupEvent::Saved { id, epoch, .. } if id == sent => *epoch,
                _ => None,
            });
            for (phone, epoch) in due.iter().flat_map(|it| Some(*it).zip(epoch)) {
                let device = &world.phones[phone].device;
                // Her own devices do not show that she has left if they have all been revoked since.
                let has_asked = self.wishes.leaves.iter().any(|(left, leaver)| {
                    left == group && world.phones[*leaver].device.account() == device.account()
                });
                let was_struck = world.phones[*writer].diary.seen_in(*group).any(|(_, it)| {
                    matches!(it, GroupEvent::Entered(Entered { epoch: at, via: Via::Commit(change), .. })
                        if Some(*at) > *written_in && *at <= epoch && change.struck.iter().any(|it| it.account == device.account()))
                });
                if device.rejection().is_some()
                    || has_asked && was_struck
                    || self.may_have_left(world, phone, *group)
                {
                    continue;
                }
                ensure!(
                    world.ledger.was_member(*group, device.id(), epoch),
                    Delivered,
                    "message {sent} of phone {writer} passed phone {phone} by, in epoch {epoch} of {group}"
                );
                world.coverage.hit("people: a message is written while a phone is due");
            }
        }
        Ok(())
    }

    fn may_have_left(&self, world: &World, phone: usize, group: GroupId) -> bool {
        let owner = world.phones[phone].device.account();
        let mut hers = world.phones.iter().map(|it| &it.device).filter(|it| it.account() == owner);
        self.wishes.exits.contains(&(group, owner))
            || self.may_have_ended(world, group)
            || hers.any(|it| it.rejection().is_none() && world.ledger.has_lost_seat(group, it.id()))
    }
}
