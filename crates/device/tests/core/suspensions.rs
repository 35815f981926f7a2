//! What false reports of poison can do to an honest person.

use hawser_device::{Event, GroupEvent, Intent, Outcome, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who, notice};
use hawser_sequencer::{Origin, Output};

use crate::poison::{accuse, commits, poison};
use crate::world::{World, account};

#[test]
fn false_reports_by_many_people_delay_an_honest_persons_changes_by_seconds() {
    let (mut world, group) = World::with_group(12);
    accuse(&mut world, 1..9, group);
    let intent = world.request_change(0, group, Intent::Rotate);
    world.run(8_000);
    assert!(
        world.phones[0].outcome(group, intent).is_some(),
        "the honest person is still suspended"
    );
}

#[test]
fn a_falsely_accused_person_adds_somebody_although_the_liars_leave_that_out_of_their_commits() {
    let (mut world, group) = World::with_group(12);
    let newcomer = world.enrol("newcomer");
    world.settle();
    accuse(&mut world, 4..12, group);
    world.tamper = Box::new(|phone, mut notice| {
        if let (4..12, Some(notice::Kind::Turn(turn))) = (phone, &mut notice.kind) {
            (turn.proposals, turn.repair) = (Vec::new(), true);
        }
        vec![notice]
    });
    let intent = world.request_change(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.run(8_000);
    assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Done { .. })));
}

#[test]
fn a_person_whom_an_operator_has_suspended_has_nothing_committed_by_others() {
    let (mut world, group) = World::with_group(4);
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, host.now.wall_ms + 60_000).unwrap();
    let intent = world.request_change(0, group, Intent::Rotate);
    world.run(30_000);
    assert_eq!(world.phones[0].outcome(group, intent), None);
}

#[test]
fn a_person_whom_an_operator_has_suspended_removes_nobody_else_but_may_leave() {
    let (mut world, group) = World::with_group(4);
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, u64::MAX).unwrap();
    world.run(1000);
    let removal = world.request_change(0, group, Intent::Remove(vec![world.id(1)]));
    world.run(10_000);
    let outcome = world.phones[0].outcome(group, removal);
    assert!(matches!(outcome, Some(Outcome::Refused(_))), "{outcome:?}");
    world.request_change(0, group, Intent::Leave);
    world.run(10_000);
    assert_eq!([0, 1].map(|it| world.view(2, group).is_staying(world.id(it))), [false, true]);
}

/// Phone 0 must rejoin, an operator has suspended its person, and she has had all her rejoins.
fn suspended_and_restored() -> (World, GroupId) {
    let (mut world, group) = World::with_group(4);
    let backup = world.phones[0].disk.clone();
    world.grant(0, group, Intent::Rotate);
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, u64::MAX).unwrap();
    world.run(1000);
    for _ in 0..4 {
        world.restore(0, backup.clone());
        world.run(5000);
    }
    assert_eq!(world.view(0, group).status(), Status::Rejoining);
    (world, group)
}

#[test]
fn a_suspended_person_whose_device_must_rejoin_may_leave() {
    let (mut world, group) = suspended_and_restored();
    world.request_change(0, group, Intent::Leave);
    world.run(30_000);
    assert!(
        !world.view(2, group).is_staying(world.id(0)),
        "the suspended person is still a member"
    );
}

#[test]
fn a_suspension_that_bars_a_rejoin_fails_queued_messages_only_for_a_leave() {
    let (mut world, group) = suspended_and_restored();
    let failures = |world: &World| {
        let is_failure = |it: &&Event| matches!(it, Event::Group(_, GroupEvent::Failed { .. }));
        world.phones[0].history.iter().filter(is_failure).count()
    };
    world.phones[0].device.send(group, "goodbye".into(), world.now_ms).unwrap();
    world.run(60_000);
    assert_eq!((world.view(0, group).unsent().count(), failures(&world)), (1, 0));
    let leave = world.request_change(0, group, Intent::Leave);
    world.run(30_000);
    let outcome = world.phones[0].outcome(group, leave);
    assert!(matches!(outcome, Some(Outcome::Done { .. })), "{outcome:?}");
    assert_eq!((world.view(0, group).unsent().count(), failures(&world)), (0, 1));
}

#[test]
fn a_suspended_persons_removal_is_refused_although_a_new_key_is_waiting() {
    let (mut world, group) = World::with_group(4);
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, u64::MAX).unwrap();
    world.run(1000);
    world.request_change(0, group, Intent::Rotate);
    world.run(3000);
    let removal = world.request_change(0, group, Intent::Remove(vec![world.id(1)]));
    world.run(20_000);
    let outcome = world.phones[0].outcome(group, removal);
    assert!(matches!(outcome, Some(Outcome::Refused(_))), "{outcome:?}");
}

/// The first order's command has given up waiting for it to be saved.
#[test]
fn a_suspension_that_is_not_saved_yet_is_lifted_too() {
    let (mut world, group) = World::with_group(4);
    let device = world.id(0);
    let suspend = |world: &mut World, until_ms| {
        let host = &mut world.relay.host;
        host.sequencer.suspend(host.now, group, device, until_ms).unwrap()
    };
    assert!(!suspend(&mut world, u64::MAX));
    while !suspend(&mut world, 0) {
        world.run(200);
    }
    let intent = world.request_change(0, group, Intent::Rotate);
    world.run(30_000);
    assert!(world.phones[0].outcome(group, intent).is_some(), "the person is still suspended");
}

/// The log and its tip both show no suspension, but the next leader may have the first entry alone.
#[test]
fn a_suspension_is_not_said_to_be_lifted_while_both_orders_are_unsaved() {
    let (mut world, group) = World::with_group(4);
    let device = world.id(0);
    world.relay.host.stalled = true;
    let mut suspend = |until_ms, is_stalled| {
        let host = &mut world.relay.host;
        let is_saved = host.sequencer.suspend(host.now, group, device, until_ms).unwrap();
        host.stalled = is_stalled;
        world.run(200);
        is_saved
    };
    let answers = [(u64::MAX, true), (0, true), (0, false), (0, false)];
    assert_eq!(answers.map(|(ms, stalls)| suspend(ms, stalls)), [false, false, false, true]);
}

/// Bug H18. Only an admin's own commit can change the policy.
#[test]
fn false_reports_by_many_people_delay_an_honest_admins_policy_by_seconds() {
    let mut world = World::new(1);
    let policy = Policy { admins: vec![account("p0")], ..Policy::default() };
    let group = world.form_group(12, policy.clone());
    accuse(&mut world, 1..9, group);
    let intent = world.request_change(
        0,
        group,
        Intent::SetPolicy(Policy { post: Who::Admins.into(), ..policy }),
    );
    world.run(8_000);
    assert!(
        world.phones[0].outcome(group, intent).is_some(),
        "the honest admin is still suspended"
    );
}

#[test]
fn a_suspended_admin_has_only_three_such_commits() {
    let mut world = World::new(1);
    let policy = Policy { admins: vec![account("p0")], ..Policy::default() };
    let group = world.form_group(12, policy.clone());
    accuse(&mut world, 1..9, group);
    let before = commits_by(&world, 0, group);
    for post in [Who::Admins, Who::Anyone].repeat(3) {
        let policy = Policy { post: post.into(), ..policy.clone() };
        world.request_change(0, group, Intent::SetPolicy(policy));
        world.run(8_000);
    }
    assert_eq!(commits_by(&world, 0, group) - before, 3);
}

fn commits_by(world: &World, phone: usize, group: GroupId) -> usize {
    commits(world, group).iter().filter(|it| it.committer == world.id(phone)).count()
}

#[test]
fn the_culprit_may_not_commit_for_a_while_but_can_still_talk() {
    let (mut world, group) = World::with_group(8);
    poison(&mut world, 7, group);
    world.run(5_000);
    let recovered = commits_by(&world, 7, group);
    world.request_change(7, group, Intent::Rotate);
    world.send(7, group, "sorry");
    world.run(15_000);
    assert_eq!(world.phones[0].heard(group), ["sorry"]);
    // Nobody is left to commit its rotation for it.
    (0..7).for_each(|phone| world.go_offline(phone));
    world.request_change(7, group, Intent::Rotate);
    world.run(15_000);
    assert_eq!(commits_by(&world, 7, group), recovered);
    world.run(3_600_000);
    assert!(commits_by(&world, 7, group) > recovered);
}

/// A node that has not yet applied a removal may name the removed device as online.
#[test]
fn a_removed_device_is_not_handed_a_suspended_persons_additions() {
    let (mut world, group) = World::with_group(12);
    let newcomer = world.enrol("newcomer");
    world.settle();
    accuse(&mut world, 4..12, group);
    world.grant(1, group, Intent::Remove(vec![world.id(2)]));
    (1..12).for_each(|phone| world.go_offline(phone));
    world.request_change(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.run(2_000);
    let removed = Origin { node: 1, session: 0, device: world.id(2), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_present(host.now, group, &[removed]);
    let mut outputs = std::iter::from_fn(|| host.sequencer.poll());
    let is_told = outputs.any(|it| matches!(it, Output::Notify { to, .. } if to == removed));
    assert!(!is_told, "the removed device was given a turn");
}

/// Bug KA4.
#[test]
fn a_suspended_persons_message_waits_until_another_member_has_seated_a_new_phone() {
    let (mut world, group) = World::with_group(3);
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, host.now.wall_ms + 600_000).unwrap();
    [1, 2].into_iter().for_each(|it| world.go_offline(it));
    let new = crate::roll::replace(&mut world, "p1", 1);
    world.send(0, group, "gate 4");
    world.run(10_000);
    world.go_online(2);
    world.run(30_000);
    assert!(crate::roll::is_in(&world, new, group));
    assert_eq!(world.phones[new].heard(group), ["gate 4"], "the new phone is passed by");
}
