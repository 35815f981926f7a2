//! A request is an edit with a time, a removal waits for nothing, and every answer is true.

mod backlogs;
mod bystanders;
mod next_seat;
mod no_signal;
mod opened;
mod ordering;
mod partial;
mod reseats;
mod revocations;
mod vacancies;
mod verdicts;

use hawser_device::{
    CommandError, Failure, GroupEvent, Hold, Intent, IntentId, Outcome, PolicyEdit, Status,
};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Reason, Request, Subject, Who, request::Kind};

use crate::world::{Health, World, account};

/// Only admins remove, and they are phones 0, 1 and 2. Phone 3 is a member, and phone 4 is not.
fn scene() -> (World, GroupId) {
    let mut world = World::new(1);
    let admins = ["p0", "p1", "p2"].map(account).into();
    let policy = Policy { remove: Who::Admins.into(), admins, ..Policy::open() };
    let group = world.form_group(4, policy);
    world.enrol("p4");
    world.run(10_000);
    (world, group)
}

fn add(person: &str) -> Intent {
    Intent::AddPeople(vec![person.into()])
}

fn remove(person: &str) -> Intent {
    Intent::RemovePeople(vec![person.into()])
}

fn promote(person: &str) -> Intent {
    Intent::EditPolicy(PolicyEdit { promote: vec![person.into()], ..PolicyEdit::default() })
}

fn demote(person: &str) -> Intent {
    Intent::EditPolicy(PolicyEdit { demote: vec![person.into()], ..PolicyEdit::default() })
}

fn let_add(who: Who) -> Intent {
    Intent::EditPolicy(PolicyEdit { add: Some(who), ..PolicyEdit::default() })
}

fn is_done(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Done { .. })
}

fn reason(outcome: &Outcome) -> Option<Reason> {
    if let Outcome::Refused(denial) = outcome { Some(denial.reason) } else { None }
}

fn is_in(world: &World, group: GroupId, phone: usize) -> bool {
    world.view(0, group).member(world.id(phone)).is_some()
}

/// Phone 1 queues an intent while it is offline, and some time passes.
fn queue(world: &mut World, group: GroupId, intent: Intent) -> IntentId {
    world.go_offline(1);
    let intent = world.request_change(1, group, intent);
    world.run(10_000);
    intent
}

/// Phone 1 queues an intent as it comes online, before it has read anything.
fn ask_live(world: &mut World, group: GroupId, intent: Intent) -> IntentId {
    world.go_online(1);
    world.request_change(1, group, intent)
}

/// Phone 1 comes back. Returns how its intent ends.
fn come_back(world: &mut World, group: GroupId, intent: IntentId) -> Outcome {
    world.go_online(1);
    world.settle();
    world.phones[1].outcome(group, intent).unwrap().clone()
}

fn failure(world: &World, phone: usize, group: GroupId, message: u64) -> Option<&Failure> {
    world.phones[phone].events(group).find_map(|event| match event {
        GroupEvent::Failed { id, failure } if *id == message => Some(failure),
        _ => None,
    })
}

/// Puts off what a relay with full disks does, as far as it can tell without leading the group.
fn fill_disks(world: &mut World) {
    world.intercept = Box::new(|request: &mut Request| {
        let must_wait = match request.kind.as_ref()? {
            Kind::Claim(_) | Kind::Post(_) => true,
            Kind::Ask(ask) => ask.removals.is_empty(),
            _ => false,
        };
        must_wait.then(|| vec![request.about().refuse(Reason::Full.because("no room"))])
    });
}

#[test]
fn two_changes_of_policy_at_once_both_hold() {
    for lead_ms in (0..200).step_by(20) {
        let (mut world, group) = scene();
        let first = world.request_change(0, group, demote("p2"));
        world.run(lead_ms);
        assert!(is_done(&world.grant(1, group, let_add(Who::Admins))));
        assert!(is_done(world.phones[0].outcome(group, first).unwrap()));
        assert_eq!(world.view(3, group).admins(), ["p0", "p1"], "at a lead of {lead_ms} ms");
        assert_eq!(world.view(3, group).policy().unwrap().add(), Who::Admins);
    }
}

#[test]
fn a_queued_change_of_policy_promotes_no_demoted_admin() {
    for is_whole in [false, true] {
        let (mut world, group) = scene();
        let copy = world.view(1, group).policy().unwrap().clone();
        let whole = Intent::SetPolicy(Policy { add: Who::Admins.into(), ..copy });
        let intent = queue(&mut world, group, if is_whole { whole } else { let_add(Who::Admins) });
        world.grant(0, group, demote("p2"));
        let outcome = come_back(&mut world, group, intent);
        assert_eq!(world.view(0, group).admins(), ["p0", "p1"], "whole: {is_whole}");
        assert_eq!(is_done(&outcome), !is_whole);
        assert_eq!(world.view(0, group).policy().unwrap().add() == Who::Admins, !is_whole);
    }
}

#[test]
fn a_queued_change_of_policy_undoes_no_later_one() {
    let cases = [
        (promote("p3"), [promote("p3"), demote("p3")]),
        (promote("p3"), [remove("p3"), add("p3")]),
        (demote("p2"), [demote("p2"), promote("p2")]),
        (let_add(Who::Admins), [let_add(Who::Admins), let_add(Who::Anyone)]),
    ];
    for (queued, others) in cases {
        // In the control, the others' changes come first, though the asker has not read them.
        for is_later in [false, true] {
            let (mut world, group) = scene();
            world.go_offline(1);
            let early = is_later.then(|| queue(&mut world, group, queued.clone()));
            others.iter().for_each(|it| assert!(is_done(&world.grant(0, group, it.clone()))));
            let policy = world.view(0, group).policy().cloned();
            let intent = early.unwrap_or_else(|| ask_live(&mut world, group, queued.clone()));
            assert_eq!(is_done(&come_back(&mut world, group, intent)), !is_later, "{queued:?}");
            assert_eq!(world.view(0, group).policy() == policy.as_ref(), is_later);
        }
    }
}

#[test]
fn a_devices_own_changes_of_policy_follow_each_other() {
    let (mut world, group) = scene();
    let intents = [promote("p3"), demote("p3"), let_add(Who::Admins), let_add(Who::Anyone)];
    for intent in intents.map(|intent| queue(&mut world, group, intent)) {
        assert!(is_done(&come_back(&mut world, group, intent)));
    }
}

#[test]
fn a_group_is_not_handed_over_to_somebody_who_has_left() {
    let (mut world, group) = scene();
    (0..3).for_each(|phone| world.go_offline(phone));
    world.request_change(3, group, Intent::Leave);
    world.run(10_000);
    let demote = ["p0", "p1", "p2"].map(String::from).into();
    let edit = PolicyEdit { promote: vec!["p3".into()], demote, ..PolicyEdit::default() };
    let intent = world.request_change(1, group, Intent::EditPolicy(edit));
    assert!(reason(&come_back(&mut world, group, intent)).is_some());
    assert_eq!(world.view(1, group).admins(), ["p0", "p1", "p2"]);
}

#[test]
fn an_addition_follows_a_removal_that_came_first_though_the_asker_had_not_read_it() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.grant(0, group, remove("p3"));
    let intent = ask_live(&mut world, group, add("p3"));
    assert!(is_done(&come_back(&mut world, group, intent)) && is_in(&world, group, 3));
}

#[test]
fn an_addition_is_not_refused_along_with_an_earlier_one_that_was_overtaken() {
    let (mut world, group) = scene();
    let tablet = world.enrol_sibling(3);
    world.grant(0, group, add("p3"));
    let first = queue(&mut world, group, add("p3"));
    world.grant(0, group, Intent::Remove(vec![world.id(tablet)]));
    world.run(10_000);
    let second = ask_live(&mut world, group, add("p3"));
    assert!(reason(&come_back(&mut world, group, first)).is_some());
    assert!(is_done(&come_back(&mut world, group, second)) && is_in(&world, group, tablet));
}

#[test]
fn a_queued_addition_of_a_device_does_not_bring_back_its_owner() {
    for has_begun in [false, true] {
        let (mut world, group) = scene();
        let tablet = world.enrol_sibling(3);
        if !has_begun {
            world.go_offline(1);
        }
        // The relay keeps the signed Addition, for whichever member comes next.
        [0, 2, 3].into_iter().for_each(|phone| world.go_offline(phone));
        let intent = world.request_change(1, group, Intent::Add(vec![world.id(tablet)]));
        world.run(30);
        world.go_offline(1);
        world.request_change(0, group, remove("p3"));
        world.go_online(0);
        world.run(30_000);
        assert!(!is_in(&world, group, tablet), "begun: {has_begun}");
        assert!(reason(&come_back(&mut world, group, intent)).is_some());
        assert!(!is_in(&world, group, tablet) && !is_in(&world, group, 3));
    }
}

#[test]
fn a_queued_removal_does_not_undo_a_later_addition() {
    for is_later in [false, true] {
        let (mut world, group) = scene();
        world.go_offline(1);
        let early = is_later.then(|| queue(&mut world, group, remove("p3")));
        world.grant(0, group, remove("p3"));
        world.grant(0, group, add("p3"));
        let intent = early.unwrap_or_else(|| ask_live(&mut world, group, remove("p3")));
        world.send(1, group, "not for p3");
        assert_eq!(is_done(&come_back(&mut world, group, intent)), !is_later);
        assert_eq!(is_in(&world, group, 3), is_later);
        assert_eq!(world.phones[3].heard(group), [""; 0]);
    }
}

#[test]
fn a_request_that_may_have_been_made_inside_a_gap_ends_as_unknown() {
    let (mut world, group) = scene();
    let records = world.relay.records(group).len();
    let intent = world.request_change(1, group, remove("p3"));
    while world.relay.records(group).len() == records {
        world.run(1);
    }
    world.go_offline(1);
    world.settle();
    world.grant(0, group, add("p3"));
    world.skip_days_losing_commits(70);
    assert_eq!(come_back(&mut world, group, intent), Outcome::Unknown);
    assert!(is_in(&world, group, 3));
}

#[test]
fn a_request_of_a_device_that_has_lost_its_seat_is_refused() {
    for intent in [remove("p0"), add("p4"), demote("p0"), Intent::Rotate] {
        let (mut world, group) = scene();
        world.go_offline(1);
        world.grant(0, group, remove("p1"));
        let id = queue(&mut world, group, intent.clone());
        assert_eq!(
            reason(&come_back(&mut world, group, id)),
            Some(Reason::NotAMember),
            "{intent:?}"
        );
    }
}

#[test]
fn a_removed_admins_copy_of_the_policy_is_refused_for_the_lost_seat() {
    let (mut world, group) = scene();
    let copy = Policy { add: Who::Admins.into(), ..world.view(1, group).policy().unwrap().clone() };
    let intent = queue(&mut world, group, Intent::SetPolicy(copy));
    world.grant(0, group, remove("p1"));
    assert_eq!(reason(&come_back(&mut world, group, intent)), Some(Reason::NotAMember));
}

#[test]
fn a_leave_ends_the_seat_that_the_device_had_when_it_asked() {
    for (is_added_again, asks_first) in [(false, false), (true, false), (true, true)] {
        let (mut world, group) = scene();
        world.go_offline(1);
        let early = asks_first.then(|| queue(&mut world, group, Intent::Leave));
        world.grant(0, group, remove("p1"));
        if is_added_again {
            world.grant(0, group, add("p1"));
        }
        let intent = early.unwrap_or_else(|| ask_live(&mut world, group, Intent::Leave));
        let outcome = come_back(&mut world, group, intent);
        assert_eq!(is_in(&world, group, 1), asks_first, "{outcome:?}");
        assert_eq!(world.view(1, group).status() == Status::Member, asks_first);
        match (is_added_again, asks_first) {
            (false, _) => assert_eq!(outcome, Outcome::Moot),
            (true, false) => assert!(is_done(&outcome)),
            (true, true) => assert_eq!(reason(&outcome), Some(Reason::WrongEpoch)),
        }
    }
}

#[test]
fn a_name_that_the_group_would_ignore_is_reported_as_failed() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.grant(0, group, demote("p1"));
    let id = world.phones[1].device.rename(group, "hoist", world.now_ms).unwrap();
    world.go_online(1);
    world.settle();
    assert_eq!(reason(world.phones[1].outcome(group, id).unwrap()), Some(Reason::Forbidden));
    assert_eq!(world.view(0, group).name(), "dock 7");
}

#[test]
fn a_device_that_is_leaving_takes_no_message() {
    let (mut world, group) = scene();
    (0..4).for_each(|phone| world.go_offline(phone));
    world.request_change(1, group, Intent::Leave);
    for _ in 0..2 {
        let sent = world.phones[1].device.send(group, "goodbye".into(), world.now_ms);
        assert_eq!(sent, Err(CommandError::Leaving));
        world.go_online(1);
        world.run(10_000);
    }
    assert!(world.view(1, group).is_departing(world.id(1)));
}

#[test]
fn a_removal_waits_for_nothing_that_the_relay_puts_off() {
    for case in 0..5 {
        let (mut world, group) = scene();
        let tablet = world.enrol_sibling(3);
        fill_disks(&mut world);
        match case {
            0 => world.request_change(1, group, add("p4")),
            1 => world.request_change(1, group, Intent::Add(vec![world.id(4)])),
            2 => world.request_change(1, group, add("p3")),
            3 => world.request_change(1, group, let_add(Who::Admins)),
            _ => world.send(1, group, "goodbye") + world.request_change(1, group, Intent::Leave),
        };
        world.run(5000);
        let intent = world.request_change(1, group, remove("p3"));
        world.run(1000);
        assert!(world.phones[1].outcome(group, intent).is_some_and(is_done), "case {case}");
        world.intercept = Box::new(|_| None);
        world.settle();
        assert!(!is_in(&world, group, 3) && !is_in(&world, group, tablet), "case {case}");
    }
}

#[test]
fn a_removal_does_not_wait_for_its_asker_to_rejoin() {
    let (mut world, group) = scene();
    let backup = world.phones[1].disk.clone();
    world.grant(1, group, Intent::Rotate);
    fill_disks(&mut world);
    world.restore(1, backup);
    world.run(5000);
    assert_eq!(world.view(1, group).status(), Status::Rejoining);
    world.request_change(1, group, remove("p3"));
    world.run(5000);
    assert!(!is_in(&world, group, 3));
}

#[test]
fn a_leave_does_not_wait_for_a_rotation() {
    let (mut world, group) = scene();
    fill_disks(&mut world);
    world.request_change(1, group, Intent::Rotate);
    world.run(5000);
    world.request_change(1, group, Intent::Leave);
    world.run(5000);
    assert!(!is_in(&world, group, 1));
}

#[test]
fn a_removal_calls_off_an_earlier_addition_however_far_that_has_come() {
    for lead_ms in (0..200).step_by(10) {
        let (mut world, group) = scene();
        let addition = world.request_change(1, group, add("p4"));
        world.run(lead_ms);
        let removal = world.request_change(1, group, remove("p4"));
        world.send(1, group, "not for p4");
        world.run(30_000);
        world.verify(group);
        let was_in = world.phones[4].device.group(group).is_some();
        let ended =
            [addition, removal].map(|it| is_done(world.phones[1].outcome(group, it).unwrap()));
        assert_eq!(ended, [was_in; 2], "at a lead of {lead_ms} ms");
        assert!(!is_in(&world, group, 4) && world.phones[4].heard(group).is_empty());
        assert_eq!(world.phones[0].heard(group), ["not for p4"]);
    }
}

#[test]
fn the_messages_that_were_held_for_a_refused_removal_fail() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.send(1, group, "before");
    let intent = queue(&mut world, group, remove("p3"));
    let held = world.send(1, group, "not for p3");
    world.grant(0, group, demote("p1"));
    assert_eq!(reason(&come_back(&mut world, group, intent)), Some(Reason::Forbidden));
    world.send(1, group, "after");
    world.verify(group);
    assert_eq!(world.phones[3].heard(group), ["before", "after"]);
    assert!(matches!(failure(&world, 1, group, held), Some(Failure::Refused(_))));
}

#[test]
fn no_message_is_taken_until_the_user_knows_that_a_removal_from_an_earlier_run_has_failed() {
    let (mut world, group) = scene();
    let intent = queue(&mut world, group, remove("p3"));
    world.grant(0, group, demote("p1"));
    world.crash(1);
    assert_eq!(reason(&come_back(&mut world, group, intent)), Some(Reason::Forbidden));
    world.crash(1);
    let (device, now_ms) = (&mut world.phones[1].device, world.now_ms);
    assert_eq!(device.send(group, "not for p3".into(), now_ms), Err(CommandError::RemovalFailed));
    device.dismiss_failed_removal(group);
    assert!(device.send(group, "for all".into(), now_ms).is_ok());
}

#[test]
fn the_messages_that_were_held_for_a_refused_revocation_fail() {
    let (mut world, group) = scene();
    world.go_offline(1);
    // Nobody may revoke another person's device.
    let other = world.id(3);
    world.phones[1].device.revoke(other, world.now_ms);
    let held = world.send(1, group, "not for p3");
    world.crash(1);
    world.go_online(1);
    assert_eq!(world.view(1, group).hold(held), Some(Hold::Revocation));
    world.verify(group);
    assert_eq!(world.phones[3].heard(group), [""; 0]);
    assert!(matches!(failure(&world, 1, group, held), Some(Failure::Refused(_))));
}

#[test]
fn nothing_is_found_to_be_so_already_by_a_roster_that_is_older_than_the_request() {
    let (mut world, group) = scene();
    // Phone 1's link has gone silent, and it has not noticed.
    world.tamper = Box::new(|phone, notice| if phone == 1 { vec![] } else { vec![notice] });
    world.request_change(0, group, add("p4"));
    world.run(500);
    let intent = world.request_change(1, group, remove("p4"));
    world.run(100);
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert!(is_done(&come_back(&mut world, group, intent)) && !is_in(&world, group, 4));
}

#[test]
fn an_addition_that_is_on_its_way_when_its_asker_declines_ends_as_unknown() {
    let (mut world, group) = scene();
    let intent = world.request_change(1, group, add("p4"));
    world.requests.clear();
    while !world
        .requests
        .iter()
        .any(|(phone, it)| *phone == 1 && it.about().subject == Subject::Commit)
    {
        world.run(1);
    }
    world.phones[1].device.decline(group, world.now_ms).unwrap();
    world.settle();
    assert_eq!(world.phones[1].outcome(group, intent), Some(&Outcome::Unknown));
}

#[test]
fn a_queued_revocation_is_not_given_up_with_nobody_there_to_be_told() {
    let (mut world, group) = scene();
    let stolen = world.enrol_sibling(1);
    world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
    world.go_offline(1);
    let device = world.id(stolen);
    world.phones[1].device.revoke(device, world.now_ms);
    world.pump(1);
    world.crash(1);
    world.intercept = Box::new(|request| {
        let refusal = || vec![request.about().refusal(Reason::Invalid.because("no")).into()];
        (request.about().subject == Subject::Amend).then(refusal)
    });
    world.go_online(1);
    let before = world.requests.len();
    world.run(60_000);
    world.send(1, group, "not for the thief");
    world.run(60_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0]);
    assert!(world.requests.len() - before < 300, "{}", world.requests.len() - before);

    world.intercept = Box::new(|_| None);
    world.run(60_000);
    assert_eq!(world.phones[0].heard(group), ["not for the thief"]);
    assert_eq!(world.phones[stolen].heard(group), [""; 0]);
}

#[test]
fn an_admin_who_has_yet_to_be_added_is_not_said_to_be_demoted() {
    let mut world = World::new(1);
    let admins = ["p0", "later"].map(account).into();
    let group = world.form_group(2, Policy { admins, ..Policy::default() });
    let edit = PolicyEdit { demote: vec!["later".into()], ..PolicyEdit::default() };
    let outcome = world.grant(0, group, Intent::EditPolicy(edit));
    assert!(world.view(1, group).policy().unwrap().is_admin(account("later")));
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// Bug N85. Each message must miss the next newcomer, so each addition needs a commit of its own.
#[test]
#[should_panic(expected = "the last is still waiting")]
fn three_additions_with_messages_between_them_are_made_within_five_seconds_on_a_slow_link() {
    let (mut world, group) = scene();
    _ = ["p5", "p6", "p7"].map(|person| world.enrol(person));
    world.settle();
    (0..9).for_each(|node| world.set_health(node, Health::Busy(400)));
    let alone = world.request_change(1, group, add("p4"));
    world.run(5000);
    assert!(world.phones[1].outcome(group, alone).is_some_and(is_done));
    let intents = ["p5", "p6", "p7"].map(|person| {
        world.send(1, group, "before");
        world.request_change(1, group, add(person))
    });
    world.run(5000);
    assert!(world.phones[1].outcome(group, intents[2]).is_some(), "the last is still waiting");
}
