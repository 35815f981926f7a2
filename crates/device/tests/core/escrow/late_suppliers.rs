//! A supplier that has missed expired messages gives a thief no epoch that those showed to be entered.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{notice, record::Body};

use super::{Impostor, Share, Want, epoch};
use crate::epoch_recovery::{Victims, come_back, cut_off, say, spoiling};
use crate::world::World;

const SUPPLIER: usize = 0;
const OTHER: usize = 1;
const PHONE: usize = 2;

/// Returns the epoch in which the phone has been added, which the supplier has sealed to its leaf.
fn added(is_spoilt: bool) -> (World, GroupId, Victims, u64) {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.grant(SUPPLIER, group, Intent::Remove(vec![world.id(PHONE)]));
    let first = epoch(&world, group) + 1;
    victims.borrow_mut().insert(first, is_spoilt.then_some(PHONE).into_iter().collect());
    world.grant(SUPPLIER, group, Intent::Add(vec![world.id(PHONE)]));
    (world, group, victims, first)
}

/// The phone writes while the supplier is away, and that expires.
fn speak_unseen(world: &mut World, group: GroupId) {
    world.go_offline(SUPPLIER);
    say(world, PHONE, group, "all is well");
}

/// The supplier returns. Then the phone rejoins, and its thief asks for every epoch.
fn given_later(world: &mut World, group: GroupId, victims: &Victims) -> Vec<Share> {
    world.go_offline(PHONE);
    world.go_offline(OTHER);
    world.skip_days(33);
    come_back(world, [SUPPLIER]);
    world.grant(SUPPLIER, group, Intent::Rotate);
    come_back(world, [PHONE]);
    cut_off(world, victims, SUPPLIER, &[PHONE], group);
    let shares = Impostor::new(world, PHONE, group).shares(world, &Want::default());
    assert!(!shares.is_empty(), "the supplier answers");
    shares
}

fn is_sealed(shares: &[Share], epoch: u64) -> bool {
    shares.iter().any(|it| matches!(it, Share::Sealed(sealed, _) if *sealed == epoch))
}

/// Bug JE4.
#[test]
fn a_thief_gets_no_epoch_in_which_the_phone_wrote_an_expired_message() {
    for has_commit in [false, true] {
        let (mut world, group, victims, first) = added(false);
        speak_unseen(&mut world, group);
        if has_commit {
            world.grant(OTHER, group, Intent::Rotate);
        }
        let shares = given_later(&mut world, group, &victims);
        let is_later = |(Share::Masked(it, _) | Share::Sealed(it, _)): &Share| *it > first;
        assert!(shares.iter().all(is_later), "with a commit: {has_commit}");
    }
}

/// Bug JE4.
#[test]
fn nor_the_seal_of_an_earlier_gap_that_an_expired_message_said_was_over() {
    let (mut world, group, victims, first) = added(true);
    speak_unseen(&mut world, group);
    assert!(!is_sealed(&given_later(&mut world, group, &victims), first));
}

/// As in the log of an earlier release.
#[test]
fn nor_a_seal_if_the_relay_does_not_say_when_the_phone_last_wrote() {
    let (mut world, group, victims, first) = added(false);
    let mut spoil = std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && let Some(Body::Commit(commit)) = &mut record.body
        {
            commit.silent_from.clear();
        }
        spoil(phone, notice)
    });
    speak_unseen(&mut world, group);
    assert!(!is_sealed(&given_later(&mut world, group, &victims), first));
}
