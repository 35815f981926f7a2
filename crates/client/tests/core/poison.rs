//! A commit that the relay cannot fault and members cannot read costs a gap, not the group.

use hawser_client::{GapCause, GroupEvent, Status, Wish};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{CommitBody, notice, record::Body, request};

use crate::world::World;

fn commits(world: &World, group: GroupId) -> Vec<CommitBody> {
    let records = world.relay.records(group).into_iter();
    records
        .filter_map(|r| if let Some(Body::Commit(body)) = r.body { Some(body) } else { None })
        .collect()
}

fn reseats(world: &World, group: GroupId) -> usize {
    commits(world, group).iter().filter(|commit| !commit.welcome.is_empty()).count()
}

fn had_gap(world: &World, phone: usize, group: GroupId) -> bool {
    let mut events = world.phones[phone].events(group);
    events.any(|event| matches!(event, GroupEvent::Gap { cause: GapCause::Unreadable, .. }))
}

/// The last byte is the membership tag's, which only members can check.
fn spoil(commit: &mut bytes::Bytes) {
    let mut bytes = commit.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    *commit = bytes.into();
}

/// The phone commits a rotation that nobody can read.
fn poison(world: &mut World, phone: usize, group: GroupId) {
    let epoch = world.view(phone, group).epoch();
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind
            && Some(commit.epoch) == epoch
        {
            spoil(&mut commit.commit);
        }
        None
    });
    world.wish(phone, group, Wish::Rotate);
}

/// The phone alone finds the next commit unreadable, as if it lied or its path secret were bad.
fn poison_for(world: &mut World, victim: usize, group: GroupId) {
    let epoch = world.view(0, group).epoch().unwrap() + 1;
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && let Some(Body::Commit(body)) = &mut record.body
            && (phone, body.epoch) == (victim, epoch)
        {
            spoil(&mut body.commit);
        }
        vec![notice]
    });
    world.grant(0, group, Wish::Rotate);
    world.settle();
}

#[test]
fn a_group_recovers_in_a_few_commits_and_the_offline_follow() {
    let (mut world, group) = World::with_group(40);
    (30..40).for_each(|phone| world.go_offline(phone));
    world.send(1, group, "before");
    world.settle();
    let before = commits(&world, group).len();
    poison(&mut world, 29, group);
    world.run(400);
    world.send(1, group, "meanwhile");
    world.run(5_000);
    assert_eq!(reseats(&world, group), 1);
    let since: Vec<_> = commits(&world, group)[before..].iter().map(|c| c.repair).collect();
    assert_eq!(since[..3], [false; 3], "the poison, a rejoin, and the reseat");
    assert!(since[3..].iter().all(|repair| *repair), "then only repairs: {since:?}");

    world.send(2, group, "after");
    world.run(1_000);
    (30..40).for_each(|phone| world.go_online(phone));
    world.run(5_000);
    world.verify_agreement(group);
    for phone in 3..40 {
        assert_eq!(world.view(phone, group).status(), Status::Member);
        assert_eq!(world.view(phone, group).member_count(), 40);
        assert!(had_gap(&world, phone, group));
        assert_eq!(world.phones[phone].heard(group), ["before", "meanwhile", "after"]);
    }
}

#[test]
fn the_culprit_may_not_commit_for_a_while_but_can_still_talk() {
    let (mut world, group) = World::with_group(8);
    poison(&mut world, 7, group);
    world.run(5_000);
    let recovered = commits(&world, group).len();
    world.wish(7, group, Wish::Rotate);
    world.send(7, group, "sorry");
    world.run(30_000);
    assert_eq!(commits(&world, group).len(), recovered);
    assert_eq!(world.phones[0].heard(group), ["sorry"]);
    world.run(3_600_000);
    assert!(commits(&world, group).len() > recovered);
}

#[test]
fn lone_reports_cause_one_reseat_and_cost_the_others_nothing() {
    let (mut world, group) = World::with_group(8);
    for (round, victim) in [1, 1, 2, 1].into_iter().enumerate() {
        world.send(3, group, &round.to_string());
        world.settle();
        poison_for(&mut world, victim, group);
    }
    assert_eq!(reseats(&world, group), 1);
    world.verify_agreement(group);
    for phone in 4..8 {
        assert!(!had_gap(&world, phone, group));
        assert_eq!(world.view(phone, group).member_count(), 8);
        assert_eq!(world.phones[phone].heard(group), ["0", "1", "2", "3"]);
    }
}

#[test]
fn members_that_were_reseated_replace_their_last_resort_keys_within_hours() {
    let mut world = World::new(1);
    world.config.rotate_every_ms = Some(7 * crate::world::DAY_MS);
    let group = world.form_group(2, Default::default());
    poison_for(&mut world, 1, group);
    assert_eq!(reseats(&world, group), 1);
    let key =
        |world: &World| world.view(0, group).keys().unwrap().own_member().encryption_key().to_vec();
    let reseated = key(&world);
    world.run(2 * 3_600_000);
    assert_eq!(key(&world), reseated);
    world.run(4 * 3_600_000);
    assert_ne!(key(&world), reseated);
}

#[test]
fn a_change_of_leader_renews_no_ration_of_reseats() {
    let (mut world, group) = World::with_group(8);
    for victim in [1, 1, 2] {
        poison_for(&mut world, victim, group);
        world.relay.fail_over();
    }
    assert_eq!(reseats(&world, group), 1);
    world.run(3_600_000);
    poison_for(&mut world, 1, group);
    assert_eq!(reseats(&world, group), 1, "it has led one today");
    poison_for(&mut world, 2, group);
    assert_eq!(reseats(&world, group), 2);
}

#[test]
fn a_change_of_leader_does_not_end_a_suspension() {
    let (mut world, group) = World::with_group(8);
    poison(&mut world, 7, group);
    world.run(5_000);
    world.relay.fail_over();
    let recovered = commits(&world, group).len();
    world.wish(7, group, Wish::Rotate);
    world.run(30_000);
    assert_eq!(commits(&world, group).len(), recovered);
    world.run(3_600_000);
    assert!(commits(&world, group).len() > recovered);
}
