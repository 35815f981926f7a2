//! The quota delays a request's messages, and loses none (bug M17).

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::limits::OFFERS_PER_STRANGER;
use hawser_protocol::wire::Policy;
use hawser_sequencer::Stream;

use super::blocking::create;
use super::{QUOTA, VICTIM, accept, add_to_new, decline, is_paused, meter, requests, scene};
use crate::world::{DAY_MS, World};

/// The victim starts afresh and connects, so many times and so many days apart.
fn visit(world: &mut World, times: usize, days_apart: u64) {
    for _ in 0..times {
        world.go_offline(VICTIM);
        world.crash(VICTIM);
        world.skip_days(days_apart);
        world.go_online(VICTIM);
        world.run(20_000);
    }
}

/// The stranger sends more than his share. Returns what he sent.
pub(super) fn overfill(world: &mut World, group: GroupId) -> Vec<String> {
    let texts = Vec::from_iter((0..15).map(|at| format!("{at:05}").repeat(2000)));
    for text in &texts {
        world.send(2, group, text);
        world.run(100);
    }
    texts
}

#[test]
fn a_busy_request_that_is_never_answered_is_read_late_but_whole() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, 2, 1)[0];
    let mut texts = overfill(&mut world, group);
    for day in 0..50 {
        texts.push(format!("day {day}"));
        world.send(2, group, &texts[texts.len() - 1]);
        world.grant(2, group, Intent::Rotate);
        visit(&mut world, 1, 1);
    }
    let unread = texts.len() - world.phones[VICTIM].heard(group).len();
    assert!(is_paused(&world, group) && unread <= 15, "{unread}");
    accept(&mut world, VICTIM, group);
    assert_eq!(world.phones[VICTIM].heard(group), texts);
    world.verify(group);
}

#[test]
fn requests_that_find_no_place_or_are_held_back_lose_nothing() {
    for (away_days, days_apart) in [(0, 1), (0, 14), (25, 1)] {
        let (mut world, _) = scene(1);
        world.go_offline(VICTIM);
        let groups = add_to_new(&mut world, 2, 8 * QUOTA.requests.each + OFFERS_PER_STRANGER + 4);
        groups.iter().for_each(|group| _ = world.send(2, *group, "shift at six"));
        world.settle();
        visit(&mut world, 1, away_days);
        visit(&mut world, (33 - away_days).div_ceil(days_apart) as usize, days_apart);
        for group in &groups {
            assert_eq!(world.phones[VICTIM].heard(*group), ["shift at six"], "away {away_days}");
        }
        let followed = groups.iter().filter(|it| !is_paused(&world, **it)).count();
        assert_eq!(followed, 8 * QUOTA.requests.each);

        // Later ones wait their own time.
        add_to_new(&mut world, 2, 3);
        visit(&mut world, 1, 1);
        assert_eq!(requests(&world), (groups.len() + 3, groups.len()));
    }
}

#[test]
fn a_device_that_stays_connected_reads_every_membership_of_a_paused_request() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, 2, 1)[0];
    let mut texts = overfill(&mut world, group);
    for again in ["second", "third"] {
        world.grant(2, group, Intent::Remove(vec![world.id(VICTIM)]));
        world.grant(2, group, Intent::Add(vec![world.id(VICTIM)]));
        world.send(2, group, again);
        world.settle();
        texts.push(again.into());
    }
    [0, 2].into_iter().for_each(|it| world.go_offline(it));
    world.run(16 * DAY_MS);
    assert_eq!(world.phones[VICTIM].heard(group), texts);
}

#[test]
fn a_flood_that_is_declined_within_two_weeks_costs_only_its_share() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, 2, 1)[0];
    (0..5).for_each(|_| _ = overfill(&mut world, group));
    let bytes = meter(&mut world);
    visit(&mut world, 14, 1);
    decline(&mut world, group);
    visit(&mut world, 3, 1);
    assert!(bytes.get() < 30_000, "{bytes:?} of 650 KB");
}

/// Bug FC1.
#[test]
fn a_device_that_connects_every_30_days_loses_nothing_of_a_paused_request() {
    for (first_day, accepts) in [(0, false), (14, false), (14, true), (29, false)] {
        let (mut world, _) = scene(1);
        world.go_offline(VICTIM);
        let groups = add_to_new(&mut world, 2, QUOTA.requests.each + OFFERS_PER_STRANGER + 4);
        let mut texts = vec![Vec::new(); groups.len()];
        for days in [first_day, 30] {
            texts[0].extend(overfill(&mut world, groups[0]));
            for (group, texts) in groups.iter().zip(&mut texts) {
                world.send(2, *group, "shift at six");
                texts.push("shift at six".to_owned());
            }
            world.settle();
            visit(&mut world, 1, days);
        }
        world.go_offline(VICTIM);
        world.skip_days(30);
        if accepts {
            accept(&mut world, VICTIM, groups[0]);
        }
        visit(&mut world, 1, 0);
        for (group, texts) in groups.iter().zip(&texts) {
            assert!(world.phones[VICTIM].heard(*group) == *texts, "first on day {first_day}");
        }
    }
}

#[test]
fn a_hold_keeps_nothing_extra_once_its_device_is_back_or_has_been_away_too_long() {
    for (visits, away_days, is_kept) in
        [(&[13][..], 30, true), (&[13], 32, false), (&[13, 18], 2, false)]
    {
        let (mut world, _) = scene(1);
        world.go_offline(VICTIM);
        let group = add_to_new(&mut world, 2, 1)[0];
        overfill(&mut world, group);
        visits.iter().for_each(|days| visit(&mut world, 1, *days));
        world.go_offline(VICTIM);
        world.skip_days(away_days);
        let records = &world.relay.host.history[&Stream::Records(group)];
        assert_eq!(!records.is_empty(), is_kept, "{visits:?}, {away_days}");
    }
}

/// Bug FC5.
#[test]
fn after_an_absence_only_the_old_offers_are_overdue() {
    let (mut world, _) = scene(1);
    world.go_offline(VICTIM);
    let old = add_to_new(&mut world, 2, 5);
    old.iter().for_each(|group| _ = world.send(2, *group, "shift at six"));
    let quiet = [(); 10].map(|()| create(&mut world, 2, Policy::open()));
    world.settle();
    world.skip_days(17);
    quiet.iter().for_each(|it| _ = world.grant(2, *it, Intent::Add(vec![world.id(VICTIM)])));
    add_to_new(&mut world, 2, 3 * OFFERS_PER_STRANGER);
    visit(&mut world, 1, 0);
    old.iter().for_each(|it| assert_eq!(world.phones[VICTIM].heard(*it), ["shift at six"]));
    let joined = requests(&world).1;
    assert!(joined <= old.len() + QUOTA.requests.each, "{joined}");
}
