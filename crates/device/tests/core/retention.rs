//! A device holds a relay to the period that it presents, and erases keys by the longest remembered.

use hawser_device::{GapCause, GroupEvent, Intent};
use hawser_protocol::GroupId;
use hawser_protocol::Shortening::{self, AcceptLoss, KeepPromise};
use hawser_protocol::wire::{Retention, notice};
use hawser_sequencer::Stream;

use crate::epoch_recovery::{come_back, cut_off, say, spoiling};
use crate::rejoining::{assert_whole, gaps};
use crate::world::World;

const READER: usize = 1;

/// A first change of retention, as is signed again after a restore has lost one.
fn sign(world: &World, days: u32, shortening: Shortening) -> Retention {
    world.authority.retain(&Retention::default(), days, shortening, world.now_ms)
}

/// From now on every relay presents this period, whatever it really keeps.
fn present(world: &mut World, retention: Option<Retention>) {
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
            ready.retention = retention.clone().map(Box::new);
        }
        vec![notice]
    });
    (0..world.phones.len()).for_each(|phone| world.crash(phone));
    world.settle();
}

/// The reader is away for so many days, and the one message of that time has expired when it returns.
fn miss_a_message(world: &mut World, group: GroupId, days: u64) -> GapCause {
    world.go_offline(READER);
    say(world, 0, group, "expires");
    world.skip_days(days);
    world.relay.host.history.get_mut(&Stream::Records(group)).unwrap().clear();
    assert_whole(world, group);
    gaps(world, READER, group).pop().unwrap()
}

#[test]
fn a_device_takes_whichever_signed_retention_its_relay_presents() {
    let (mut world, _) = World::with_group(2);
    for (days, shortening) in
        [(180, KeepPromise), (30, KeepPromise), (2, AcceptLoss), (60, KeepPromise)]
    {
        world.tell(READER, sign(&world, days, shortening));
        world.run(100);
        assert_eq!(world.phones[READER].device.retention().target_days(), days);
    }
    world.tell(READER, Retention { days: 3, ..sign(&world, 2, AcceptLoss) });
    world.run(100);
    assert_eq!(world.phones[READER].device.retention().target_days(), 60);
}

#[test]
fn a_longer_period_that_a_restore_has_lost_brings_a_warning_and_no_accusation() {
    for is_set_again in [false, true] {
        let (mut world, group) = World::with_group(2);
        let (lost, again) = (sign(&world, 180, KeepPromise), sign(&world, 30, KeepPromise));
        present(&mut world, Some(lost));
        world.skip_days(10);
        present(&mut world, is_set_again.then_some(again));
        assert_eq!(miss_a_message(&mut world, group, 36), GapCause::ExpiredEarly);
    }
}

#[test]
fn a_longer_period_is_forgotten_once_that_long_has_passed_since_it_was_last_presented() {
    for (days, cause) in [(24, GapCause::ExpiredEarly), (26, GapCause::Expired)] {
        let (mut world, group) = World::with_group(2);
        world.skip_days(20);
        let shorter = sign(&world, 2, AcceptLoss);
        present(&mut world, Some(shorter));
        world.skip_days(days);
        world.crash(READER);
        world.settle();
        assert_eq!(miss_a_message(&mut world, group, 5), cause);
    }
}

#[test]
fn a_relay_that_presents_a_shorter_period_makes_no_device_erase_what_a_victim_of_poison_needs() {
    let (mut world, group) = World::with_group(2);
    let victims = spoiling(&mut world);
    world.go_offline(READER);
    cut_off(&mut world, &victims, 0, &[READER], group);
    say(&mut world, 0, group, "delayed");
    world.skip_days(10);
    world.tell(0, sign(&world, 2, AcceptLoss));
    world.run(100);
    world.grant(0, group, Intent::Rotate);
    come_back(&mut world, [READER]);
    assert_eq!(world.phones[READER].heard(group), ["delayed"]);
    assert!(!world.phones[READER].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}
