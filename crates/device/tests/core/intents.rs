//! Every intent takes effect, or ends for a stated reason.

use hawser_device::{GroupEvent, Intent, IntentId, Outcome, Shared, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Reason, Who, notice, request::Kind};

use crate::world::{DAY_MS, World, account};

fn leaf_key(world: &World, phone: usize, group: GroupId) -> Vec<u8> {
    world.view(phone, group).keys().unwrap().own_member().encryption_key().into()
}

fn reason(outcome: &Outcome) -> Option<Reason> {
    if let Outcome::Refused(denial) = outcome { Some(denial.reason) } else { None }
}

pub(crate) fn strict() -> Policy {
    let admins = Who::Admins.into();
    Policy { add: admins, remove: admins, admins: vec![account("p0")], ..Policy::open() }
}

#[test]
fn a_storm_of_rotations_replaces_every_key_with_few_uploads() {
    let (mut world, group) = World::with_group(40);
    let before: Vec<_> = (0..40).map(|phone| leaf_key(&world, phone, group)).collect();
    let (epoch, requests) = (world.view(0, group).epoch().unwrap(), world.requests.len());
    let intents: Vec<_> =
        (0..40).map(|phone| world.request_change(phone, group, Intent::Rotate)).collect();
    world.run(1500);
    for (phone, intent) in intents.into_iter().enumerate() {
        let outcome = world.phones[phone].outcome(group, intent);
        assert!(
            matches!(outcome, Some(Outcome::Done { epoch: done }) if *done <= epoch + 4),
            "{outcome:?}"
        );
        assert_ne!(leaf_key(&world, phone, group), before[phone]);
    }
    let upload = |kind: &&Option<Kind>| matches!(kind, Some(Kind::Commit(_) | Kind::Propose(_)));
    assert!(world.requests[requests..].iter().map(|(_, r)| &r.kind).filter(upload).count() <= 60);
    world.verify(group);
}

#[test]
fn a_rotation_is_not_done_by_a_key_made_before_it() {
    let (mut world, group) = World::with_group(2);
    let first = world.request_change(0, group, Intent::Rotate);
    world.run(45);
    assert!(matches!(world.requests.last().unwrap().1.kind, Some(Kind::Commit(_))));
    let second = world.request_change(0, group, Intent::Rotate);
    world.verify(group);
    let done = |intent| world.phones[0].outcome(group, intent).cloned();
    assert_eq!([done(first), done(second)], [2, 3].map(|epoch| Some(Outcome::Done { epoch })));
}

#[test]
fn a_device_added_while_offline_reads_all_from_its_seat_on() {
    let (mut world, group) = World::with_group(2);
    let late = world.enrol("late");
    world.send(0, group, "before");
    world.settle();
    world.go_offline(late);
    world.grant(1, group, Intent::Add(vec![world.id(late)]));
    world.send(0, group, "after");
    world.grant(0, group, Intent::Rotate);
    world.send(1, group, "later");
    world.verify(group);
    assert_eq!(world.phones[late].heard(group), ["after", "later"]);
}

#[test]
fn a_device_removed_and_added_again_while_offline_reads_each_seat_and_no_gap() {
    let (mut world, group) = World::with_group(3);
    world.send(2, group, "mine");
    world.settle();
    world.go_offline(2);
    for round in 0..3 {
        world.send(0, group, &format!("in {round}"));
        world.grant(0, group, Intent::Remove(vec![world.id(2)]));
        if round != 1 {
            world.send(1, group, "out");
        }
        world.grant(1, group, Intent::Add(vec![world.id(2)]));
    }
    world.go_online(2);
    world.settle();
    world.send(2, group, "back");
    world.verify(group);
    assert_eq!(world.phones[2].heard(group), ["in 0", "in 1", "in 2"]);
}

#[test]
fn intents_about_one_device_take_effect_in_order() {
    let (mut world, group) = World::with_group(3);
    let device = world.id(2);
    let (out, back) = (Intent::Remove(vec![device]), Intent::Add(vec![device]));
    let intents = [&out, &back].map(|intent| world.request_change(1, group, intent.clone()));
    world.verify(group);
    let outcomes = intents.map(|intent| world.phones[1].outcome(group, intent).cloned());
    assert_eq!(outcomes, [2, 3].map(|epoch| Some(Outcome::Done { epoch })));

    // A removal does not wait for an addition, but calls it off.
    let intents = [out, back, Intent::RemovePeople(vec!["p2".into()])];
    let intents = intents.map(|intent| world.request_change(1, group, intent));
    world.verify(group);
    let [first, second, third] =
        intents.map(|intent| world.phones[1].outcome(group, intent).unwrap());
    assert_eq!([first, third], [&Outcome::Done { epoch: 4 }; 2]);
    assert_eq!(reason(second), Some(Reason::WrongEpoch));
    assert_eq!(world.view(2, group).status(), Status::Removed);
}

#[test]
fn an_intent_with_nothing_to_do_is_moot() {
    let (mut world, group) = World::with_group(3);
    assert_eq!(world.grant(0, group, Intent::Add(vec![world.id(1)])), Outcome::Moot);
    assert_eq!(world.grant(0, group, Intent::RemovePeople(vec!["nobody".into()])), Outcome::Moot);
    world.go_offline(2);
    let rotation = world.request_change(2, group, Intent::Rotate);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.verify(group);
    assert_eq!(world.phones[2].outcome(group, rotation).and_then(reason), Some(Reason::NotAMember));
}

#[test]
fn two_who_intent_the_same_are_both_satisfied() {
    let (mut world, group) = World::with_group(3);
    let late = world.enrol("late");
    world.settle();
    let adds =
        [0, 1].map(|phone| world.request_change(phone, group, Intent::Add(vec![world.id(late)])));
    let removals =
        [0, 1].map(|phone| world.request_change(phone, group, Intent::Remove(vec![world.id(2)])));
    world.verify(group);
    for (phone, intent) in adds.into_iter().enumerate().chain(removals.into_iter().enumerate()) {
        assert!(matches!(world.phones[phone].outcome(group, intent), Some(Outcome::Done { .. })));
    }
}

#[test]
fn those_who_can_be_added_are_though_another_cannot() {
    let (mut world, group) = World::with_group(1);
    let good = world.enrol("good");
    world.config.key_packages = None;
    let bare = world.enrol("bare");
    world.settle();
    let outcome = world.grant(0, group, Intent::Add(vec![world.id(good), world.id(bare)]));
    assert!(matches!(outcome, Outcome::Partial(why) if why.reason == Reason::NoKeyPackage));
    assert_eq!(world.view(good, group).status(), Status::Member);
    let outcome = world.grant(0, group, Intent::AddPeople(vec!["nobody".into()]));
    assert_eq!(reason(&outcome), Some(Reason::UnknownDevice));
}

#[test]
fn the_policy_refuses_what_it_forbids() {
    let mut world = World::new(1);
    let group = world.form_group(3, strict());
    let outsider = world.enrol("outsider");
    world.settle();
    for intent in [
        Intent::Add(vec![world.id(outsider)]),
        Intent::AddPeople(vec!["outsider".into()]),
        Intent::Remove(vec![world.id(2)]),
        Intent::SetPolicy(Policy::open()),
    ] {
        assert_eq!(reason(&world.grant(1, group, intent)), Some(Reason::Forbidden));
    }
    assert!(matches!(
        world.grant(0, group, Intent::SetPolicy(Policy::open())),
        Outcome::Done { .. }
    ));
    assert!(matches!(
        world.grant(1, group, Intent::Remove(vec![world.id(2)])),
        Outcome::Done { .. }
    ));
    world.verify(group);
}

#[test]
fn a_leave_follows_the_last_words_and_is_committed_by_a_member_that_never_asked() {
    let mut world = World::new(1);
    let group = world.form_group(3, strict());
    world.go_offline(0);
    world.go_offline(2);
    world.send(2, group, "goodbye");
    let leave = world.request_change(2, group, Intent::Leave);
    world.go_online(2);
    world.settle();
    assert_eq!(world.phones[2].outcome(group, leave), Some(&Outcome::Done { epoch: 2 }));
    world.verify(group);
    assert_eq!(world.phones[0].heard(group), ["goodbye"]);
}

#[test]
fn the_next_sender_commits_a_leave_that_found_nobody_online() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.request_change(1, group, Intent::Leave);
    world.run(60_000);
    assert!(world.phones[1].pings < 30, "{}", world.phones[1].pings);
    world.send(0, group, "anyone?");
    world.verify(group);
    assert!(world.phones[1].heard(group).is_empty());
}

#[test]
fn a_group_that_everyone_leaves_at_once_is_over() {
    let (mut world, group) = World::with_group(3);
    let leaves = [0, 1, 2].map(|phone| world.request_change(phone, group, Intent::Leave));
    world.settle();
    for (phone, leave) in leaves.into_iter().enumerate() {
        assert!(matches!(world.phones[phone].outcome(group, leave), Some(Outcome::Done { .. })));
    }
}

#[test]
fn an_intent_whose_commits_are_refused_for_good_ends_refused() {
    let (mut world, group) = World::with_group(2);
    world.intercept = Box::new(|request| {
        let refusal = request.about().refusal(Reason::Invalid.because("no"));
        matches!(request.kind, Some(Kind::Commit(_))).then(|| vec![refusal.into()])
    });
    assert_eq!(reason(&world.grant(0, group, Intent::Rotate)), Some(Reason::Invalid));
    assert!(
        world.phones[0]
            .first_shown(|e| matches!(e, GroupEvent::CommitRefused { commit: Some(_), .. }))
            .is_some()
    );
}

#[test]
fn keys_rotate_on_a_schedule_that_differs_between_devices() {
    // Four times that are drawn from 30 s span 18 s on average, and under 2 s once in a thousand.
    let spreads_ms: Vec<u64> = (1..=16).map(spread_of_rotations_ms).collect();
    assert!(spreads_ms.iter().sum::<u64>() / 16 > 10_000, "{spreads_ms:?}");
}

fn spread_of_rotations_ms(seed: u64) -> u64 {
    let mut world = World::new(seed);
    world.config.rotate_every_ms = Some(60_000);
    let group = world.form_group(4, Policy::open());
    let before: Vec<_> = (0..4).map(|phone| leaf_key(&world, phone, group)).collect();
    world.run(40_000);
    assert_eq!(world.view(0, group).epoch(), Some(1));
    world.run(40_000);
    (0..4).for_each(|phone| assert_ne!(leaf_key(&world, phone, group), before[phone]));
    let times: Vec<u64> = world.relay.records(group)[2..].iter().map(|r| r.time_ms).collect();
    assert_eq!(times.len(), 4);
    times[3] - times[0]
}

#[test]
fn key_packages_are_refilled_and_the_last_resort_covers_a_long_absence() {
    let (mut world, _) = World::with_group(2);
    let join = |world: &mut World| {
        let group = world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap();
        assert!(matches!(
            world.grant(0, group, Intent::Add(vec![world.id(1)])),
            Outcome::Done { .. }
        ));
        group
    };
    let mut groups: Vec<_> = (0..5).map(|_| join(&mut world)).collect();
    let stocks =
        world.requests.iter().filter(|(n, r)| *n == 1 && matches!(r.kind, Some(Kind::Stock(_))));
    assert_eq!(stocks.count(), 4);
    world.go_offline(1);
    world.now_ms += 25 * DAY_MS;
    groups.extend((0..5).map(|_| join(&mut world)));
    groups.into_iter().for_each(|group| world.verify(group));
}

#[test]
fn more_devices_than_fit_in_a_proposal_are_added_by_one_commit() {
    let mut world = World::new(1);
    (world.config.key_packages, world.config.shared) = (Some(0), Some(Shared::new()));
    world.config.persistent = false;
    let group = world.form_group(270, Policy::open());
    assert_eq!(world.view(269, group).epoch(), Some(1));
    world.verify(group);
}

/// A group of two, and a phone that is not in it.
fn with_newcomer() -> (World, GroupId, usize) {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    (world, group, newcomer)
}

/// A phone claims the key packages of those that it wants to add, and is gone before its turn.
fn claim_and_go_offline(
    world: &mut World,
    phone: usize,
    group: GroupId,
    added: &[usize],
) -> IntentId {
    world.lose_changes();
    let intent = world.request_change(
        phone,
        group,
        Intent::Add(added.iter().map(|it| world.id(*it)).collect()),
    );
    world.run(500);
    world.go_offline(phone);
    world.intercept = Box::new(|_| None);
    intent
}

fn tell_the_claimer_an_old_time(world: &mut World) {
    world.tamper = Box::new(|phone, mut notice| {
        if let (0, Some(notice::Kind::Ready(ready))) = (phone, &mut notice.kind) {
            ready.time_ms -= 31 * DAY_MS;
        }
        vec![notice]
    });
}

#[test]
fn a_key_package_that_expired_while_its_claimer_was_away_is_claimed_again() {
    let (mut world, group, newcomer) = with_newcomer();
    let intent = claim_and_go_offline(&mut world, 0, group, &[newcomer]);
    world.skip_days(75);
    world.go_online(0);
    world.settle();
    assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Done { .. })));
}

#[test]
fn a_claimer_whose_clock_has_fallen_behind_still_adds() {
    let (mut world, group, newcomer) = with_newcomer();
    tell_the_claimer_an_old_time(&mut world);
    world.skip_days(0);
    let outcome = world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    assert!(matches!(outcome, Outcome::Done { .. }), "{outcome:?}");
}

#[test]
fn the_last_member_can_leave() {
    let (mut world, group) = World::with_group(1);
    assert!(matches!(world.grant(0, group, Intent::Leave), Outcome::Done { .. }));
    assert_eq!(world.view(0, group).status(), Status::Removed);
}

#[test]
fn a_key_package_that_arrives_expired_is_claimed_once_more() {
    let (mut world, group, newcomer) = with_newcomer();
    let mut stocks = world.requests.iter().filter_map(|(phone, request)| match &request.kind {
        Some(Kind::Stock(stock)) if *phone == newcomer => Some(stock.one_time[0].clone()),
        _ => None,
    });
    let mut stale = stocks.next_back();
    world.skip_days(65);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Claimed(claimed)) = &mut notice.kind {
            claimed.key_package = stale.take().unwrap_or(claimed.key_package.clone());
        }
        vec![notice]
    });
    let outcome = world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    assert!(matches!(outcome, Outcome::Done { .. }), "{outcome:?}");
}

#[test]
fn a_claimer_whose_clock_falls_behind_after_the_claim_still_adds() {
    let (mut world, group, newcomer) = with_newcomer();
    let intent = claim_and_go_offline(&mut world, 0, group, &[newcomer]);
    tell_the_claimer_an_old_time(&mut world);
    world.go_online(0);
    world.settle();
    assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Done { .. })));
}

#[test]
fn a_removal_by_the_committers_own_intent_is_no_lie_though_an_old_request_rides_with_it() {
    let (mut world, group) = World::with_group(3);
    let target = vec![world.id(2)];
    world.grant(0, group, Intent::Remove(target.clone()));
    let old = world.requests.iter().find_map(|(_, request)| match &request.kind {
        Some(Kind::Ask(ask)) => ask.removals.first().cloned(),
        _ => None,
    });
    world.grant(0, group, Intent::Add(target.clone()));
    world.settle();
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            (turn.remove, turn.warrants.removals) = (vec![], vec![old.clone().unwrap()]);
        }
        vec![notice]
    });
    assert!(matches!(world.grant(0, group, Intent::Remove(target)), Outcome::Done { .. }));
    world.settle();
    assert!(!world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

#[test]
fn a_device_that_was_shown_a_stale_shelf_can_still_open_a_welcome_to_its_last_resort() {
    let (mut world, group, newcomer) = with_newcomer();
    world.go_offline(newcomer);
    world.tamper = Box::new(move |phone, mut notice| {
        if let (true, Some(notice::Kind::Ready(ready))) = (phone == newcomer, &mut notice.kind) {
            ready.shelf = Default::default();
        }
        vec![notice]
    });
    world.go_online(newcomer);
    world.settle();
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.go_offline(newcomer);
    world.skip_days(95);
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.go_online(newcomer);
    world.settle();
    assert_eq!(world.view(newcomer, group).status(), Status::Member);
    assert!(!world.phones[newcomer].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
}

#[test]
fn a_policy_that_overtakes_an_addition_refuses_only_what_it_forbids() {
    let mut world = World::new(1);
    let group = world.form_group(2, Policy { admins: vec![account("p0")], ..Policy::open() });
    let [own, other] = ["p1", "other"].map(|person| world.enrol(person));
    world.settle();
    let intent = claim_and_go_offline(&mut world, 1, group, &[own, other]);
    world.grant(0, group, Intent::SetPolicy(strict()));
    world.go_online(1);
    world.run(1000);
    let outcome = world.phones[1].outcome(group, intent);
    assert!(matches!(outcome, Some(Outcome::Partial(why)) if why.reason == Reason::Forbidden));
    let is_member = |phone| world.view(0, group).member(world.id(phone)).is_some();
    assert_eq!([own, other].map(is_member), [true, false]);
    world.verify(group);
}

#[test]
fn an_addition_of_people_is_not_done_before_the_last_of_them_is_in() {
    let (mut world, group) = World::with_group(2);
    let [first, second] = ["first", "second"].map(|person| world.enrol(person));
    world.settle();
    world.intercept = Box::new(|request| {
        matches!(&request.kind, Some(Kind::Lookup(lookup)) if lookup.handle == "second")
            .then(Vec::new)
    });
    let intent =
        world.request_change(1, group, Intent::AddPeople(vec!["first".into(), "second".into()]));
    for phone in [first, second] {
        world.run(500);
        world.request_change(0, group, Intent::Add(vec![world.id(phone)]));
    }
    world.run(500);
    world.intercept = Box::new(|_| None);
    world.verify(group);
    assert_eq!(world.phones[1].outcome(group, intent), Some(&Outcome::Done { epoch: 3 }));
}
