//! People whose ids, handles or key packages are unusual cost a group nothing.

use hawser_device::{Intent, Outcome, Trouble};
use hawser_mls::{KeyPackageSecrets, Lifetime};
use hawser_protocol::limits::HANDLE_BYTES;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Policy, Reason, Turn, request::Kind};
use hawser_protocol::{AccountId, Clerk, Terms};

use crate::roll::{add, awaited, closed_group, inject, invite, is_in};
use crate::world::{World, account};

#[test]
fn a_roll_of_ids_that_share_long_prefixes_is_loaded_by_members_and_by_newcomers() {
    let (mut world, group) = closed_group();
    let people = Vec::from_iter((0..120).map(|number| format!("docker{number}")));
    for (number, person) in (0u8..).zip(&people) {
        // An id ends in two bytes of its handle's hash.
        let mut id = account(person).to_bytes();
        id[..13].fill(number / 2);
        id[13] = number % 2;
        let terms = Terms::new(AccountId::from_bytes(id), person, world.now_ms);
        let invitation = world.authority.invite(world.federation.clone(), terms, &mut world.rng);
        inject(&mut world, None, invitation.unwrap().grant);
    }
    assert!(matches!(world.grant(0, group, Intent::AddPeople(people)), Outcome::Done { .. }));
    world.crash(1);
    world.relay.fail_over();
    let late = world.enrol("late");
    world.settle();
    assert!(matches!(world.grant(0, group, add("late")), Outcome::Done { .. }));
    world.run(10_000);
    assert_eq!([1, late].map(|it| awaited(&world, it, group).len()), [120, 120]);
}

#[test]
fn people_whom_a_clerk_invited_with_the_longest_handles_are_added() {
    let (mut world, group) = closed_group();
    let prefix = "q".repeat(HANDLE_BYTES - 2);
    let clerk = Clerk::new(&world.authority, &prefix, u64::MAX, &mut world.rng);
    let people = Vec::from_iter((10..50).map(|number| format!("{prefix}{number}")));
    for person in &people {
        let (terms, inviter) = (Terms::new(account(person), person, world.now_ms), account("p0"));
        let invitation =
            clerk.invite(world.federation.clone(), terms, Some(inviter), &mut world.rng);
        inject(&mut world, Some(0), invitation.unwrap().grant);
    }
    assert!(matches!(world.grant(0, group, Intent::AddPeople(people)), Outcome::Done { .. }));
    assert_eq!(awaited(&world, 0, group).len(), 40);
}

#[test]
fn a_reservation_that_is_refused_ends_with_the_reason_and_holds_up_no_message() {
    let (mut world, group) = closed_group();
    let key = invite(&mut world, "nia", 1).grant.key;
    world.intercept = Box::new(move |request| {
        let Some(Kind::Commit(commit)) = &request.kind else { return None };
        let refusal = request.about().refusal(Reason::TooLarge.because("no room"));
        commit.commit.windows(key.len()).any(|it| it == key).then(|| vec![refusal.into()])
    });
    let intent = world.request_change(0, group, add("nia"));
    world.send(0, group, "afterwards");
    world.run(60_000);
    let refused = Outcome::Refused(Reason::TooLarge.because("\"nia\": no room"));
    assert_eq!(world.phones[0].outcome(group, intent), Some(&refused));
    assert_eq!(world.phones[1].heard(group), ["afterwards"]);
}

#[test]
fn a_due_device_whose_key_package_does_not_fit_the_group_causes_no_turn_and_no_commit() {
    let (mut world, group) = closed_group();
    let invitation = invite(&mut world, "rusty", 1);
    world.grant(0, group, add("rusty"));
    let rusty = world.unbox(invitation);
    let mut identity = world.phones[rusty].device.identity().mls();
    identity.extension_types.clear();
    let lifetime = Lifetime::starting(unix_time(world.now_ms), 86_400);
    let package = KeyPackageSecrets::generate(&identity, lifetime, &mut world.rng);
    let package = bytes::Bytes::from(package.key_package().to_bytes());
    let seat = vec![package.clone()];
    world.intercept = Box::new(move |request| {
        if let Some(Kind::Stock(stock)) = &mut request.kind {
            stock.last_resort = package.clone();
        }
        None
    });
    world.settle();
    let (records, requests) = (world.relay.records(group).len(), world.requests.len());
    world.go_online(rusty);
    world.run(30_000);
    let mut since = world.requests[requests..].iter().map(|(_, request)| &request.kind);
    assert!(!since.any(|it| matches!(it, Some(Kind::Ask(_) | Kind::Commit(_)))));

    // Nor does a member commit if a relay does offer it.
    let epoch = world.view(1, group).epoch().unwrap();
    world.tell(1, Turn { group, epoch, seat, ..Turn::default() });
    world.run(5000);
    assert_eq!((world.relay.records(group).len(), is_in(&world, rusty, group)), (records, false));
}

#[test]
fn a_group_that_cannot_be_loaded_is_set_aside_untouched_and_the_others_go_on() {
    let (mut world, group) = closed_group();
    let other = world.phones[0].device.create_group("other", Policy::open(), world.now_ms).unwrap();
    world.grant(0, other, add("p1"));
    world.settle();
    let id = postcard::to_stdvec(&group).unwrap();
    let parts = |world: &World| {
        let pairs = world.phones[1].disk.clone().into_iter();
        Vec::from_iter(pairs.filter(|(key, _)| key[1..].starts_with(&id)))
    };
    let whole = parts(&world);
    world.phones[1].disk.insert(whole[1].0.clone(), Vec::new());
    let damaged = parts(&world);
    world.restore(1, world.phones[1].disk.clone());
    world.send(0, group, "meanwhile");
    world.send(1, other, "still here");
    world.run(10_000);
    assert_eq!(world.phones[0].heard(other), ["still here"]);
    assert_eq!(world.view(1, group).trouble(), Some(&Trouble::Damaged));
    assert!(world.phones[1].device.send(group, "lost".into(), world.now_ms).is_err());
    assert_eq!(parts(&world), damaged);

    world.phones[1].disk.extend(whole);
    world.crash(1);
    world.run(10_000);
    assert_eq!(world.phones[1].heard(group), ["meanwhile"]);
}
