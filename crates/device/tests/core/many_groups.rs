//! A device in more groups than a Hello can name reads them all, and hears of new ones.

use std::collections::BTreeSet;

use hawser_device::{Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::limits::OFFERS_PER_CONTACT;
use hawser_protocol::wire::{Policy, Reason, Refusal, Subject, request};

use crate::world::World;

/// How many groups a Hello names.
const NAMED: usize = 12;
/// More of them go unnamed than one answer offers.
const GROUPS: usize = NAMED + OFFERS_PER_CONTACT + 8;

fn found_with(world: &mut World, founder: usize, member: usize) -> GroupId {
    let group = world.phones[founder].device.create_group("gang", Policy::open(), world.now_ms);
    let group = group.unwrap();
    world.request_change(founder, group, Intent::Add(vec![world.id(member)]));
    group
}

fn followed(world: &World, phone: usize) -> BTreeSet<GroupId> {
    let requests = world.requests.iter().filter(|(sender, _)| *sender == phone);
    let cursors = requests.flat_map(|(_, request)| match &request.kind {
        Some(request::Kind::Hello(hello)) => &hello.cursors[..],
        Some(request::Kind::Follow(follow)) => std::slice::from_ref(follow),
        _ => &[],
    });
    cursors.map(|it| it.group).collect()
}

/// Bug ST1.
#[test]
fn a_device_in_more_groups_than_a_hello_names_follows_all_and_joins_a_new_one() {
    let mut world = World::new(1);
    world.config.cursors_at_once = NAMED.try_into().unwrap();
    let [bram, clerk] = ["bram", "clerk"].map(|person| world.enrol(person));
    world.settle();
    let groups = [(); GROUPS].map(|()| found_with(&mut world, bram, clerk));
    world.settle();
    world.go_offline(clerk);
    world.run(60_000);
    let new = found_with(&mut world, bram, clerk);
    world.settle();
    world.send(bram, new, "the gate code is 7291");
    world.settle();

    world.requests.clear();
    world.go_online(clerk);
    world.run(500);
    let old = |world: &World| followed(world, clerk).into_iter().filter(|it| *it != new).count();
    assert_eq!(old(&world), NAMED, "the others wait, or a relay would end the flood");
    let last = groups.into_iter().find(|it| !followed(&world, clerk).contains(it)).unwrap();
    world.send(clerk, last, "this does not wait");
    world.run(200);
    assert!(followed(&world, clerk).contains(&last));
    world.settle();
    assert_eq!(world.phones[bram].heard(last), ["this does not wait"]);
    assert_eq!(old(&world), GROUPS);
    assert_eq!(world.phones[clerk].device.group(new).map(|it| it.status()), Some(Status::Member));
    assert_eq!(world.phones[clerk].heard(new), ["the gate code is 7291"]);
}

/// Bug TF1. The first group's repeat finds the window nearly taken, and counts for none of it itself.
#[test]
fn a_group_that_found_the_disks_full_shares_the_window_without_a_spin() {
    let (mut world, first) = World::with_group(2);
    let others = [(); 4].map(|()| world.form_group(2, Policy::open()));
    let text = "x".repeat(55_000);
    let queue = |world: &mut World, group| (0..9).for_each(|_| _ = world.send(0, group, &text));
    // The records of those that fit come after the refusal, and widen the flight again.
    let mut posts = 0;
    world.intercept = Box::new(move |request| {
        let refusal = request.about().refusal(Reason::Full.because("no room"));
        posts += usize::from(request.about().subject == Subject::Post);
        (request.about().subject == Subject::Post && posts > 8)
            .then(|| vec![Refusal { retry_after_ms: 300, ..refusal }.into()])
    });
    (0..2).for_each(|_| queue(&mut world, first));
    world.run(200);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    others.into_iter().for_each(|group| queue(&mut world, group));
    world.run(1000);
    world.intercept = Box::new(|_| None);
    world.run(30_000);
    assert_eq!(others.map(|group| world.phones[1].heard(group).len()), [9; 4]);
    assert_eq!(world.phones[1].heard(first).len(), 18);
}
