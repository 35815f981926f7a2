//! An addition outlasts its asker's connection, and nothing else.

use bytes::Bytes;
use hawser_device::{Event, GroupEvent, Intent, IntentId, Outcome, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{
    Addition, Commit, CommitBody, Newcomer, Policy, Reason, Record, Request, Turn, Who, notice,
    record::Body, request::Kind,
};

use crate::world::{World, account};

fn with_outsider(members: usize, policy: Policy) -> (World, GroupId, usize) {
    let mut world = World::new(1);
    let group = world.form_group(members, policy);
    let outsider = world.enrol("outsider");
    world.settle();
    (world, group, outsider)
}

/// The asker goes offline when its first requests have arrived, and before any answer has.
pub(crate) fn ask_and_vanish(
    world: &mut World,
    asker: usize,
    group: GroupId,
    phone: usize,
) -> IntentId {
    let intent = world.request_change(asker, group, Intent::Add(vec![world.id(phone)]));
    world.run(30);
    world.go_offline(asker);
    intent
}

/// The last Addition that was sent, with a sound key package for its device.
fn overheard(world: &World, phone: usize) -> Newcomer {
    let mut requests = world.requests.iter().rev();
    let addition = requests.clone().find_map(|(_, request)| match &request.kind {
        Some(Kind::Ask(ask)) => ask.additions.first().cloned(),
        _ => None,
    });
    let key_package = requests.find_map(|(from, request)| match &request.kind {
        Some(Kind::Stock(stock)) if *from == phone && !stock.last_resort.is_empty() => {
            Some(stock.last_resort.clone())
        }
        _ => None,
    });
    Newcomer { addition: addition.unwrap(), key_package: key_package.unwrap() }
}

/// The one-time package by which a phone is first added.
fn first_package(world: &World, phone: usize) -> Bytes {
    let stocked = world.requests.iter().find_map(|(from, request)| match &request.kind {
        Some(Kind::Stock(stock)) if *from == phone => stock.one_time.first(),
        _ => None,
    });
    stocked.unwrap().clone()
}

/// Whether a member seats anyone, when a lying relay gives it a turn with this newcomer.
fn is_fooled(world: &mut World, phone: usize, group: GroupId, newcomer: &Newcomer) -> bool {
    let count = |world: &World| world.view(phone, group).members().len();
    let (before, newcomer) = (count(world), newcomer.clone());
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            *turn = Turn { newcomers: vec![newcomer.clone()], ..turn.clone() };
        }
        vec![notice]
    });
    assert!(matches!(world.grant(phone, group, Intent::Rotate), Outcome::Done { .. }));
    world.tamper = Box::new(|_, notice| vec![notice]);
    count(world) > before
}

/// Phone 0 has asked to add the outsider, and gone. Only the test has heard it.
fn withheld(members: usize, policy: Policy) -> (World, GroupId, usize, Newcomer) {
    let (mut world, group, outsider) = with_outsider(members, policy);
    ask_and_vanish(&mut world, 0, group, outsider);
    world.relay.fail_over();
    let newcomer = overheard(&world, outsider);
    (world, group, outsider, newcomer)
}

fn admins(people: &[&str]) -> Policy {
    let admins = people.iter().map(|person| account(person)).collect();
    Policy { add: Who::Admins.into(), admins, ..Policy::open() }
}

#[test]
fn another_member_makes_an_addition_whose_asker_has_gone() {
    let (mut world, group, outsider) = with_outsider(3, Policy::open());
    let intent = ask_and_vanish(&mut world, 0, group, outsider);
    world.run(1500);
    assert_eq!(world.view(outsider, group).status(), Status::Member);
    world.send(outsider, group, "here");
    world.verify(group);
    assert_eq!(world.phones[0].outcome(group, intent), Some(&Outcome::Done { epoch: 2 }));
    assert_eq!(world.phones[0].heard(group), ["here"]);
}

#[test]
fn it_is_made_with_the_one_time_package_that_the_asker_claimed() {
    let (mut world, group, outsider) = with_outsider(2, Policy::open());
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(1500);
    let stocked = world.requests.iter().find_map(|(from, request)| match &request.kind {
        Some(Kind::Stock(stock)) if *from == outsider => stock.one_time.first(),
        _ => None,
    });
    let leaf = world.view(outsider, group).keys().unwrap().own_member().encryption_key().to_vec();
    assert!(stocked.unwrap().windows(leaf.len()).any(|bytes| bytes == leaf));
}

#[test]
fn in_an_empty_room_it_waits_for_the_next_member_that_may_add() {
    let (mut world, group, outsider) = with_outsider(3, admins(&["p0", "p1"]));
    world.go_offline(1);
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(20_000);
    assert_eq!(world.view(2, group).epoch(), Some(1));
    world.go_online(1);
    world.run(6000);
    assert_eq!(world.view(outsider, group).status(), Status::Member);
    world.verify(group);
}

#[test]
fn an_asker_that_stays_makes_its_own_addition_and_nobody_else_is_troubled() {
    let (mut world, group, outsider) = with_outsider(3, Policy::open());
    let before = world.requests.len();
    world.grant(1, group, Intent::Add(vec![world.id(outsider)]));
    world.run(5000);
    let changes = world.requests[before..].iter();
    let mut changes =
        changes.filter(|it| matches!(it.1.kind, Some(Kind::Ask(_) | Kind::Commit(_))));
    assert!(changes.all(|(phone, _)| *phone == 1));
    assert_eq!(world.view(0, group).epoch(), Some(2));
}

#[test]
fn an_addition_is_believed_only_as_it_was_signed_and_only_by_one_that_may_add() {
    let (mut world, group, _, newcomer) = withheld(3, admins(&["p0", "p1"]));
    let spy = world.enrol("spy");
    world.settle();
    let key_package = overheard(&world, spy).key_package;
    let swapped = Newcomer { key_package, ..newcomer.clone() };
    let addition = Addition { device: world.id(spy), ..newcomer.addition.clone() };
    let altered = Newcomer { addition, ..swapped.clone() };
    assert!(!is_fooled(&mut world, 1, group, &swapped));
    assert!(!is_fooled(&mut world, 1, group, &altered));
    assert!(!is_fooled(&mut world, 2, group, &newcomer));
    assert!(is_fooled(&mut world, 1, group, &newcomer), "as a control, the true one is made");
}

#[test]
fn an_old_addition_does_not_bring_back_a_device_that_was_removed() {
    for others_removed in [0, 15, 16] {
        let (mut world, group, outsider, newcomer) = withheld(3 + others_removed, Policy::open());
        assert!(is_fooled(&mut world, 1, group, &newcomer));
        world.grant(1, group, Intent::Remove(vec![world.id(outsider)]));
        for phone in 3..3 + others_removed {
            world.grant(1, group, Intent::Remove(vec![world.id(phone)]));
        }
        let late = world.enrol("late");
        world.settle();
        world.grant(1, group, Intent::Add(vec![world.id(late)]));
        world.crash(2);
        for phone in [1, 2, late] {
            assert!(!is_fooled(&mut world, phone, group, &newcomer), "phone {phone}");
        }
    }
}

#[test]
fn an_addition_ends_with_its_askers_seat_and_with_the_policy() {
    let (mut world, group, _, newcomer) = withheld(2, Policy::open());
    world.grant(1, group, Intent::Remove(vec![world.id(0)]));
    assert!(!is_fooled(&mut world, 1, group, &newcomer));
    world.grant(1, group, Intent::Add(vec![world.id(0)]));
    assert!(!is_fooled(&mut world, 1, group, &newcomer));

    let (mut world, group, _, newcomer) = withheld(2, admins(&["p0", "p1"]));
    world.grant(1, group, Intent::SetPolicy(admins(&["p1"])));
    world.grant(1, group, Intent::SetPolicy(admins(&["p0", "p1"])));
    assert!(!is_fooled(&mut world, 1, group, &newcomer));
}

#[test]
fn an_addition_that_was_reported_as_refused_is_never_made() {
    let (mut world, group, outsider) = with_outsider(2, Policy::open());
    world.intercept = Box::new(|request| {
        let denial = Reason::NoKeyPackage.because("it has published none");
        matches!(request.kind, Some(Kind::Claim(_))).then(|| vec![request.about().refuse(denial)])
    });
    let outcome = world.grant(0, group, Intent::Add(vec![world.id(outsider)]));
    assert!(matches!(outcome, Outcome::Refused(denial) if denial.reason == Reason::NoKeyPackage));
    world.go_offline(0);
    world.run(5000);
    assert_eq!(world.view(1, group).members().len(), 2);
    let newcomer = overheard(&world, outsider);
    assert!(!is_fooled(&mut world, 1, group, &newcomer));
}

#[test]
fn a_claim_whose_package_another_member_has_used_is_not_repeated_for_a_later_intent() {
    let (mut world, group, outsider) = with_outsider(2, Policy::open());
    let device = world.id(outsider);
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(1500);
    world.grant(1, group, Intent::Remove(vec![device]));
    world.go_online(0);
    world.request_change(0, group, Intent::Add(vec![device]));
    world.settle();
    world.send(1, group, "again");
    world.verify(group);
    assert_eq!(world.phones[outsider].heard(group), ["again"]);
    assert!(!world.phones[outsider].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
}

/// Phone 1, whose leaf is still that of the key package which is returned, was told that it could
/// not add the outsider. The relay kept its Addition.
fn taken_back() -> (World, GroupId, Newcomer, Bytes) {
    let (mut world, group, outsider) = with_outsider(2, Policy::open());
    // Phone 0 has grounds for a reseat, which the relay keeps for later.
    crate::poison::poison_unreported(&mut world, 0, group);
    world.intercept = Box::new(|request| {
        let denial = Reason::NoKeyPackage.because("it has published none");
        matches!(request.kind, Some(Kind::Claim(_))).then(|| vec![request.about().refuse(denial)])
    });
    let outcome = world.grant(1, group, Intent::Add(vec![world.id(outsider)]));
    assert!(matches!(outcome, Outcome::Refused(_)));
    world.intercept = Box::new(|_| None);
    let (newcomer, package) = (overheard(&world, outsider), first_package(&world, 1));
    (world, group, newcomer, package)
}

#[test]
fn a_reseat_with_the_askers_old_leaf_revives_no_addition() {
    let (mut world, group, newcomer, package) = taken_back();
    let epoch = world.view(0, group).epoch().unwrap();
    let mut turns = vec![
        Turn { group, epoch: epoch + 1, newcomers: vec![newcomer], ..Turn::default() },
        Turn { group, epoch, reseat: vec![package], ..Turn::default() },
    ];
    let (mut numbers, time_ms) = (world.relay.records(group).len() as u64.., world.now_ms);
    world.intercept = Box::new(move |request| match &request.kind {
        Some(Kind::Ask(_)) => Some(vec![turns.pop()?.into()]),
        Some(Kind::Commit(commit)) => {
            let Commit { commit, welcome, signature, .. } = commit.clone();
            let body =
                Body::Commit(CommitBody { commit, welcome, signature, ..CommitBody::default() });
            Some(vec![
                Record { group, number: numbers.next()?, time_ms, time_tag: 0, body: Some(body) }
                    .into(),
            ])
        }
        _ => None,
    });
    world.grant(0, group, Intent::Rotate);
    world.grant(0, group, Intent::Rotate);
    assert_eq!(world.view(0, group).epoch(), Some(epoch + 2));
    assert!(world.phones[0].events(group).any(crate::poison::is_reseat));
    assert_eq!(world.view(0, group).members().len(), 2);
}

#[test]
fn nor_does_adding_the_asker_again_with_its_old_leaf() {
    let (mut world, group, newcomer, package) = taken_back();
    world.go_offline(1);
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Claimed(claimed)) = &mut notice.kind {
            claimed.key_package = package.clone();
        }
        vec![notice]
    });
    assert!(matches!(world.grant(0, group, Intent::Add(vec![world.id(1)])), Outcome::Done { .. }));
    assert!(!is_fooled(&mut world, 0, group, &newcomer));
}

/// How many of a phone's commits were refused before the group reached its second epoch.
fn refused_commits(world: &World, phone: usize) -> usize {
    let events = world.phones[phone].shown.iter().filter_map(|(_, event)| match event {
        Event::Group(_, event) => Some(event),
        _ => None,
    });
    let events = events.take_while(|it| !matches!(it, GroupEvent::Entered(it) if it.epoch == 2));
    events.filter(|it| matches!(it, GroupEvent::CommitRefused { .. })).count()
}

#[test]
fn a_newcomer_that_is_revoked_while_it_waits_spoils_no_commit() {
    let (mut world, group, outsider) = with_outsider(2, Policy::open());
    world.go_offline(1);
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(2000);
    let device = world.id(outsider);
    world.phones[outsider].device.revoke(device, world.now_ms);
    world.run(2000);
    world.go_online(1);
    world.run(60_000);
    assert_eq!(refused_commits(&world, 1), 0);
}

#[test]
fn an_addition_that_spoils_commits_costs_a_revocation_one_turn() {
    let (mut world, group, outsider) = with_outsider(3, Policy::open());
    // A commit that removes anybody adds only those that are already known to be valid.
    let handle = world.phones[outsider].device.identity().handle().to_owned();
    world.phones[1].device.lookup(&handle, false, world.now_ms);
    world.run(1000);
    [1, 2].into_iter().for_each(|phone| world.go_offline(phone));
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(2000);
    // The relay refuses every commit that adds anyone, as it would if the group were full.
    world.intercept = Box::new(|request| {
        if let Some(Kind::Commit(commit)) = &mut request.kind {
            commit.welcome.clear();
        }
        None
    });
    let lost = world.id(2);
    world.phones[2].device.revoke(lost, world.now_ms);
    world.go_online(2);
    world.run(2000);
    world.go_online(1);
    world.run(60_000);
    assert_eq!((refused_commits(&world, 1), world.view(1, group).member(lost)), (1, None));
}

#[test]
fn others_cannot_spend_the_second_half_of_a_persons_quota() {
    let (mut world, group, outsider) = with_outsider(8, Policy::open());
    world.relay.host.sequencer.set_quota(200 << 10);
    for phone in (0..8).chain(0..8) {
        world.send(phone, group, &"x".repeat(55 << 10));
    }
    world.settle();
    ask_and_vanish(&mut world, 0, group, outsider);
    world.run(5000);
    let intents: Vec<_> =
        (1..8).map(|it| (it, world.request_change(it, group, Intent::Rotate))).collect();
    world.settle();
    for (phone, intent) in intents {
        assert!(matches!(world.phones[phone].outcome(group, intent), Some(Outcome::Done { .. })));
    }
    let folded = world.relay.records(group).into_iter().any(
        |record| matches!(record.body, Some(Body::Commit(commit)) if !commit.proposals.is_empty()),
    );
    assert_eq!((world.view(1, group).members().len(), folded), (8, false));
}

#[test]
fn no_refusal_is_reported_while_the_asker_cannot_take_its_addition_back() {
    for made_by_another in [false, true] {
        let (mut world, group, outsider) = with_outsider(3, Policy::open());
        let asker = world.id(0);
        // The relay hides the Addition, and refuses the asker's commits.
        world.intercept = Box::new(move |request| {
            let refusal = request.about().refuse(Reason::Invalid.because("no"));
            match &mut request.kind {
                Some(Kind::Ask(ask)) => ask.additions.clear(),
                Some(Kind::Commit(_)) => return Some(vec![refusal]),
                _ => {}
            }
            None
        });
        let intent = world.request_change(0, group, Intent::Add(vec![world.id(outsider)]));
        world.run(300_000);
        let is_commit = |it: &&(usize, Request)| matches!(it.1.kind, Some(Kind::Commit(_)));
        let commits = world.requests.iter().filter(is_commit).count();
        assert!((10..150).contains(&commits), "{commits}");
        assert_eq!(world.phones[0].outcome(group, intent), None);

        // Its other intents are not held up.
        let before = world.requests.len();
        world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
        world.run(50);
        assert!(world.requests[before..].iter().any(|(_, request)| {
            matches!(&request.kind, Some(Kind::Ask(ask)) if ask.removals.iter().any(|it| it.asker == asker))
        }));

        world.go_offline(0);
        world.intercept = Box::new(|_| None);
        world.run(5000);
        let newcomer = overheard(&world, outsider);
        if made_by_another {
            assert!(is_fooled(&mut world, 1, group, &newcomer));
        }
        world.go_online(0);
        world.settle();
        let outcome = world.phones[0].outcome(group, intent).unwrap();
        assert_eq!(matches!(outcome, Outcome::Done { .. }), made_by_another, "{outcome:?}");
        assert!(!is_fooled(&mut world, 1, group, &newcomer));
    }
}
