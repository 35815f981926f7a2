//! However short a device's connections are, each works off what is nearest to expiring.

use hawser_device::{Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Message, Notice, Policy, notice};

use crate::epoch_recovery::{come_back, say};
use crate::world::{DAY_MS, World};

const VISITOR: usize = 1;

/// A new process connects for so long, and gets only the notices that `passes` lets through.
fn visit(world: &mut World, span_ms: u64, mut passes: impl FnMut(&Notice) -> bool + 'static) {
    world.tamper = Box::new(move |phone, notice| {
        Vec::from_iter((phone != VISITOR || passes(&notice)).then_some(notice))
    });
    world.crash(VISITOR);
    world.go_online(VISITOR);
    world.run(span_ms);
    world.go_offline(VISITOR);
    world.tamper = Box::new(|_, notice| vec![notice]);
}

/// The offline visitor misses 100 KB of messages, and then a commit.
fn fall_behind(world: &mut World, group: GroupId) {
    (0..50).for_each(|_| _ = world.send(0, group, &"x".repeat(2000)));
    world.settle();
    world.grant(0, group, Intent::Rotate);
}

/// All that has been sent expires. Returns in how many groups the visitor reads a later message.
fn readable_after_expiry(world: &mut World, groups: &[GroupId]) -> usize {
    world.skip_days(20);
    groups.iter().for_each(|group| say(world, 0, *group, "young"));
    world.skip_days(20);
    come_back(world, [VISITOR]);
    groups.iter().filter(|it| world.phones[VISITOR].heard(**it).contains(&"young".into())).count()
}

/// Bugs V14 and F18.
#[test]
fn each_connection_first_fetches_the_commits_that_the_last_had_no_time_for() {
    let (mut world, _) = World::with_group(2);
    let groups = [(); 12].map(|()| world.form_group(2, Policy::open()));
    world.go_offline(VISITOR);
    groups.iter().for_each(|group| fall_behind(&mut world, *group));
    for _ in 0..3 {
        let mut pages = 0;
        visit(&mut world, 900, move |notice| {
            pages += usize::from(matches!(notice.kind, Some(notice::Kind::Range(_))));
            pages <= 4
        });
    }
    assert_eq!(readable_after_expiry(&mut world, &groups), groups.len());
}

/// Bug K10.
#[test]
fn commits_that_are_days_old_are_saved_on_connections_that_carry_very_little() {
    for (kib, commits) in [(64, 0), (20, 30)] {
        let (mut world, group) = World::with_group(2);
        world.go_offline(VISITOR);
        (0..200).for_each(|_| _ = world.send(0, group, &"x".repeat(2000)));
        fall_behind(&mut world, group);
        (0..commits).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
        for _ in 0..5 {
            world.skip_days(3);
            let mut carried = 0;
            visit(&mut world, 900, move |notice| {
                carried += notice.encoded_len();
                carried < kib << 10
            });
        }
        assert_eq!(readable_after_expiry(&mut world, &[group]), 1, "{kib} KiB");
    }
}

/// Bug G15.
#[test]
fn one_short_connection_shows_a_device_that_its_removal_has_expired_unread() {
    for is_added_again in [true, false] {
        let (mut world, group) = World::with_group(2);
        world.go_offline(VISITOR);
        world.grant(0, group, Intent::Remove(vec![world.id(VISITOR)]));
        world.skip_days(40);
        if is_added_again {
            world.grant(0, group, Intent::Add(vec![world.id(VISITOR)]));
        }
        say(&mut world, 0, group, "welcome back");
        visit(&mut world, 2500, |_| true);
        let (status, heard) = match is_added_again {
            true => (Status::Member, vec!["welcome back"]),
            false => (Status::Removed, Vec::new()),
        };
        assert_eq!(world.view(VISITOR, group).status(), status);
        assert_eq!(world.phones[VISITOR].heard(group), heard);
    }
}

#[test]
fn a_slow_clock_never_makes_a_backlog_look_new_once_a_relay_has_shown_it() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(VISITOR);
    fall_behind(&mut world, group);
    world.skip_days(20);
    world.phones[VISITOR].behind_ms = 20 * DAY_MS;
    world.crash(VISITOR);
    world.go_online(VISITOR);
    let mut are_old = Vec::from_iter((0..5000).map(|_| {
        world.run(1);
        world.phones[VISITOR].device.unread_age_ms(group).map(|age_ms| age_ms > DAY_MS)
    }));
    are_old.dedup();
    assert_eq!(are_old, [Some(false), Some(true), None]);
}
