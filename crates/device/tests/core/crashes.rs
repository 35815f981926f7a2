//! Killing a device at any instant never loses, repeats or reorders a message, reuses a key, or
//! strands a commit. Between two writes its disk does not change, so those are all the instants.

use hawser_device::{GroupEvent, Intent, Outcome, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Policy;

use crate::world::{Crash, Health, World};

const VICTIM: usize = 1;

/// One device's whole life: enrolling, joining, talking across others' commits, committing,
/// proposing, catching up, leaving, coming back and a failover.
fn life(crash_at: Option<(usize, Crash)>) -> (World, GroupId) {
    let mut world = World::new(7);
    world.witness = 0;
    for n in 0..9 {
        let invitation = world.invite(&format!("p{n}"));
        world.unbox(invitation);
        world.phones[n].crash_at = crash_at.filter(|_| n == VICTIM);
        world.go_online(n);
    }
    world.settle();
    let group = world.phones[0].device.create_group("dock", Policy::open(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add((1..8).map(|phone| world.id(phone)).collect()));
    let mut said = 0;
    let mut talk = |world: &mut World| {
        for phone in [VICTIM, 2, VICTIM] {
            said += 1;
            world.send(phone, group, &format!("message {said}"));
            world.run(15);
        }
    };
    talk(&mut world);
    world.request_change(VICTIM, group, Intent::Rotate);
    talk(&mut world);
    world.request_change(VICTIM, group, Intent::AddPeople(vec!["p8".into()]));
    world.settle();
    world.request_change(0, group, Intent::Remove(vec![world.id(7)]));
    talk(&mut world);
    talk(&mut world);
    world.settle();
    for n in [0, 2, 3, 4, 5, 6, 8, VICTIM] {
        world.request_change(n, group, Intent::Rotate);
    }
    talk(&mut world);
    world.request_change(VICTIM, group, Intent::Remove(vec![world.id(6)]));
    talk(&mut world);
    world.settle();
    world.go_offline(VICTIM);
    talk(&mut world);
    world.grant(3, group, Intent::Rotate);
    world.go_online(VICTIM);
    world.grant(VICTIM, group, Intent::Leave);
    world.grant(0, group, Intent::Add(vec![world.id(VICTIM)]));
    talk(&mut world);
    world.settle();
    world.relay.host.stalled = true;
    world.request_change(VICTIM, group, Intent::Rotate);
    talk(&mut world);
    world.run(100);
    world.relay.fail_over();
    talk(&mut world);
    world.settle();
    (world, group)
}

fn kill_at_every_write(crash: Crash) {
    let (whole, _) = life(None);
    let proposed =
        |event: &GroupEvent| matches!(event, GroupEvent::Uploaded(u) if u.commit.is_none());
    assert!(whole.phones[VICTIM].first_shown(proposed).is_some(), "the life has no Update");
    assert!(whole.phones[VICTIM].writes > 60);
    for write in 0..whole.phones[VICTIM].writes {
        println!("killed at write {write}");
        let (mut world, group) = life(Some((write, crash)));
        assert_eq!(world.phones[VICTIM].crashes, 1);
        // A stranded commit would show as a gap.
        world.verify(group);
        assert!(!world.reused_a_key(VICTIM));
        assert_eq!(world.phones[0].heard(group).len(), 30);
        for intent in 1..=6 {
            assert!(matches!(
                world.phones[VICTIM].outcome(group, intent),
                Some(Outcome::Done { .. })
            ));
        }
    }
}

#[test]
fn a_device_may_be_killed_before_any_write() {
    kill_at_every_write(Crash::Before);
}

#[test]
fn a_device_may_be_killed_after_any_write() {
    kill_at_every_write(Crash::After);
}

#[test]
fn the_checks_catch_a_driver_that_speaks_before_it_saves() {
    let crash_next = |world: &mut World, skip| {
        world.phones[VICTIM].crash_at = Some((world.phones[VICTIM].writes + skip, Crash::Unsynced));
    };
    let mut world = World::new(1);
    world.witness = 0;
    let group = world.form_group(2, Policy::open());
    world.intercept = Box::new(|request| (request.about().number == 1).then(Vec::new));
    crash_next(&mut world, 0);
    world.send(VICTIM, group, "twice");
    world.run(1000);
    assert!(world.reused_a_key(VICTIM));

    let (mut world, group) = World::with_group(2);
    crash_next(&mut world, 1);
    world.grant(VICTIM, group, Intent::Rotate);
    assert!(
        world.phones[VICTIM].events(group).any(|event| matches!(event, GroupEvent::Gap { .. }))
    );
}

/// Everything at once, with slow disks, so that crashes also fall between overlapping batches.
fn turmoil(seed: u64) {
    const PHONES: usize = 9;
    let mut world = World::new(seed);
    world.witness = 0;
    let group = world.form_group(PHONES, Policy::open());
    (1..PHONES).for_each(|n| world.phones[n].disk_ms = world.below(30) as u64);
    for step in 0..250 {
        // The first phone stays, as a witness and so that the group never ends.
        let (phone, other) = (world.below(PHONES), 1 + world.below(PHONES - 1));
        // A device that is on its way out turns down what it could never do.
        let (view, me) = (world.view(phone, group), world.id(phone));
        let seated = view.status() != Status::Removed;
        let (stays, may_remove) = (seated && !view.is_leaving(me), !view.is_departing(me));
        match world.below(40) {
            0..=15 if stays => _ = world.send(phone, group, &format!("step {step}")),
            16..=19 if stays => _ = world.request_change(phone, group, Intent::Rotate),
            20..=23 if stays => {
                _ = world.request_change(phone, group, Intent::Add(vec![world.id(other)]))
            }
            24 if seated && may_remove && phone != other => {
                _ = world.request_change(phone, group, Intent::Remove(vec![world.id(other)]))
            }
            25 if seated && phone != 0 => _ = world.request_change(phone, group, Intent::Leave),
            26..=28 => world.crash(other),
            29 => world.go_offline(other),
            30..=33 => world.go_online(other),
            34 => world.relay.host.stalled = true,
            35 | 36 => world.relay.fail_over(),
            37 | 38 => {
                let health =
                    [Health::Dead, Health::Silent, Health::Busy(700), Health::CutOff, Health::Up];
                let (node, health) = (world.below(4), health[world.below(5)]);
                world.set_health(node, Health::Dead);
                world.set_health(node, health);
            }
            _ => {}
        }
        let pause_ms = [0, 5, 30, 200][world.below(4)];
        world.run(pause_ms);
    }
    world.relay.host.stalled = false;
    // An idle device takes this long to notice a silent node.
    world.run(30_000);
    world.verify(group);
    (1..PHONES).for_each(|phone| assert!(!world.reused_a_key(phone)));
}

#[test]
fn the_promises_hold_through_random_crashes_churn_and_failovers() {
    let seeds = std::env::var("HAWSER_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        turmoil(seed);
    }
}
