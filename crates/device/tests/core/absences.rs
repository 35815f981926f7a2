//! However long a device has been away within its term, it reads every message that is still kept.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Reason, Subject};

use crate::epoch_recovery::{come_back, cut_off, say, spoiling};
use crate::rejoining::assert_whole;
use crate::world::{Crash, DAY_MS, World};

const READER: usize = 1;

/// The reader has gone offline.
fn away(members: usize) -> (World, GroupId) {
    let mut world = World::new(1);
    world.witness = 0;
    let group = world.form_group(members, Default::default());
    if members == 1 {
        world.enrol("reader");
        world.settle();
    }
    world.go_offline(READER);
    (world, group)
}

/// Keys change between messages, and all of that is so many days old when one more is sent.
fn pass(world: &mut World, group: GroupId, commits: usize, days: u64) {
    for _ in 0..commits {
        say(world, 0, group, "expires");
        world.grant(0, group, Intent::Rotate);
    }
    world.skip_days(days);
    say(world, 0, group, "young");
}

fn assert_has_read_all(world: &mut World, group: GroupId) {
    assert_whole(world, group);
    assert_eq!(world.phones[READER].heard(group), ["young", "welcome back"]);
    assert!(!world.reused_a_key(READER));
}

#[test]
fn a_device_that_is_back_after_700_days_applies_many_pages_of_commits() {
    let (mut world, group) = away(2);
    pass(&mut world, group, 150, 700);
    assert_has_read_all(&mut world, group);
}

#[test]
fn a_welcome_is_opened_although_it_has_outlasted_its_key_package() {
    let (mut world, group) = away(1);
    world.grant(0, group, Intent::Add(vec![world.id(READER)]));
    pass(&mut world, group, 2, 50);
    pass(&mut world, group, 2, 50);
    world.relay.fail_over();
    assert_has_read_all(&mut world, group);
}

/// Bug JE1.
#[test]
fn a_spoilt_welcome_loses_nothing_that_is_kept_however_old_it_is() {
    let (mut world, group) = away(1);
    let epoch = world.view(0, group).epoch().unwrap();
    spoiling(&mut world).borrow_mut().insert(epoch + 1, [READER].into());
    world.grant(0, group, Intent::Add(vec![world.id(READER)]));
    say(&mut world, 0, group, "expires");
    pass(&mut world, group, 0, 20);
    pass(&mut world, group, 0, 13);
    come_back(&mut world, [READER]);
    assert_eq!(world.phones[READER].heard(group), ["young", "young"]);
}

/// The reader's commit or Welcome is spoilt. It rejoins and asks, but the other is away for 33 days.
fn wait_for_late_suppliers(is_by_welcome: bool) {
    wait_after(is_by_welcome, |_, _| {});
}

fn wait_after(is_by_welcome: bool, meanwhile: impl Fn(&mut World, GroupId)) {
    let (mut world, group) = away(2 - usize::from(is_by_welcome));
    world.grant(0, group, Intent::Rotate);
    let epoch = world.view(0, group).epoch().unwrap();
    spoiling(&mut world).borrow_mut().insert(epoch + 1, [READER].into());
    let change = if is_by_welcome { Intent::Add(vec![world.id(READER)]) } else { Intent::Rotate };
    world.grant(0, group, change);
    say(&mut world, 0, group, "delayed");
    world.go_offline(0);
    world.witness = READER;
    meanwhile(&mut world, group);
    for _ in 0..3 {
        come_back(&mut world, [READER]);
        world.grant(READER, group, Intent::Rotate);
        world.go_offline(READER);
        world.skip_days(11);
    }
    come_back(&mut world, 0..2);
    world.run(2 * DAY_MS);
    assert_eq!(world.phones[READER].heard(group), ["delayed"], "it is lost");
}

/// Bug JE4.
#[test]
fn a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_commits_epoch() {
    wait_for_late_suppliers(false);
}

/// Bug JE4.
#[test]
fn a_member_that_returns_after_thirty_days_still_supplies_a_spoilt_welcomes_epoch() {
    wait_for_late_suppliers(true);
}

/// Part of bug X3.
#[test]
#[should_panic = "it is lost"]
fn a_late_supplier_gives_the_first_gap_of_a_victim_that_was_cut_off_again() {
    wait_after(true, |world, group| {
        come_back(world, [READER]);
        let poisoner = world.enrol("poisoner");
        world.settle();
        world.grant(READER, group, Intent::Add(vec![world.id(poisoner)]));
        let victims = spoiling(world);
        cut_off(world, &victims, poisoner, &[READER], group);
        world.run(10_000);
    });
}

#[test]
fn a_long_absence_loses_nothing_that_is_kept_although_the_device_is_killed_at_any_write() {
    let run = |is_added_again, crash_at: Option<(usize, Crash)>| {
        let (mut world, group) = away(2);
        if is_added_again {
            world.grant(0, group, Intent::Remove(vec![world.id(READER)]));
            world.grant(0, group, Intent::Add(vec![world.id(READER)]));
        }
        pass(&mut world, group, 2, 32);
        let before = world.phones[READER].writes;
        world.phones[READER].crash_at = crash_at.map(|(write, how)| (before + write, how));
        assert_has_read_all(&mut world, group);
        world.phones[READER].writes - before
    };
    for is_added_again in [false, true] {
        for write in 0..run(is_added_again, None) {
            run(is_added_again, Some((write, Crash::Before)));
            run(is_added_again, Some((write, Crash::After)));
        }
    }
}

#[test]
fn a_device_waits_for_old_commits_that_are_out_of_reach() {
    let (mut world, group) = away(2);
    pass(&mut world, group, 2, 32);
    world.intercept = Box::new(|request| {
        let refusal = request.about().refuse(Reason::Unavailable.because("out of reach"));
        (request.about().subject == Subject::ReadRange).then(|| vec![refusal])
    });
    world.go_online(READER);
    world.run(120_000);
    world.intercept = Box::new(|_| None);
    world.run(120_000);
    assert_has_read_all(&mut world, group);
}
