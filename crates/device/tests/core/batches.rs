//! A long addition is committed in batches, and keeps what each has done.

use std::cell::Cell;
use std::rc::Rc;

use hawser_device::{Change, GroupEvent, Intent, IntentId, Outcome, Via};
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::{
    Frozen, Policy, Reason, RestartPermit, Subject, frozen::State, notice, request::Kind,
};
use hawser_protocol::{About, GroupId};

use crate::roll::{invite, remove};
use crate::world::{World, account};

/// Phones 0 to 3 are in a group. So many more people have enrolled, and are offline.
fn with_crowd(count: usize) -> (World, GroupId, Vec<String>) {
    let (mut world, group) = World::with_group(4);
    let people = Vec::from_iter((0..count).map(|number| format!("docker{number:04}")));
    let phones = Vec::from_iter(people.iter().map(|person| world.enrol(person)));
    world.settle();
    phones.into_iter().for_each(|phone| world.go_offline(phone));
    (world, group, people)
}

/// Gives phone 0 the 3g link of `weak-signal.toml`. All phones share its round trip.
fn on_3g(world: &mut World) {
    world.lag_ms = 160;
    (world.phones[0].up_bytes_per_ms, world.phones[0].down_bytes_per_ms) = (Some(31), Some(93));
    world.crash(0);
    world.settle();
}

/// Has another member change its key at this interval, until an intent of phone 0's ends or the time is up.
fn churn(world: &mut World, group: GroupId, intent: IntentId, gap_ms: u64, limit_ms: u64) {
    for step in 0..limit_ms / gap_ms {
        if world.phones[0].outcome(group, intent).is_none() {
            world.request_change(1 + step as usize % 3, group, Intent::Rotate);
            world.run(gap_ms);
        }
    }
}

/// The commits since the group was formed that have added anybody.
fn batches(world: &World, group: GroupId) -> Vec<&Change> {
    let changes = world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Entered(entered) => match &entered.via {
            Via::Commit(change) => Some(&**change),
            _ => None,
        },
        _ => None,
    });
    changes.filter(|it| !it.added.is_empty()).collect()
}

fn claims_since(world: &World, request: usize) -> usize {
    let since = world.requests[request..].iter();
    since.filter(|(_, it)| matches!(it.kind, Some(Kind::Claim(_)))).count()
}

/// Bug XL1.
#[test]
fn a_few_hundred_are_added_on_3g_while_keys_change_and_all_read_the_next_message() {
    for gap_ms in [2500, 1000] {
        let (mut world, group, people) = with_crowd(300);
        on_3g(&mut world);
        let began_ms = world.now_ms;
        let intent = world.request_change(0, group, Intent::AddPeople(people));
        world.send(0, group, "welcome");
        churn(&mut world, group, intent, gap_ms, 90_000);
        let outcome = world.phones[0].outcome(group, intent);
        eprintln!(
            "{gap_ms}: {} ms {:?}",
            world.now_ms - began_ms,
            Vec::from_iter(batches(&world, group).iter().map(|it| it.added.len()))
        );
        assert!(matches!(outcome, Some(Outcome::Done { .. })), "{gap_ms} ms: {outcome:?}");
        (4..304).for_each(|phone| world.go_online(phone));
        world.settle();
        (1..304).for_each(|phone| assert_eq!(world.phones[phone].heard(group), ["welcome"]));
        world.verify_agreement(group);
    }
}

/// Bug UC1. Her path has a ciphertext for each of the crowd, and takes her over 3 s to send.
#[test]
fn a_slow_members_own_commit_to_a_large_fresh_tree_is_made_while_keys_change() {
    let (mut world, group, people) = with_crowd(1300);
    world.grant(0, group, Intent::AddPeople(people));
    on_3g(&mut world);
    let intent = world.phones[0].device.rename(group, "hall", world.now_ms).unwrap();
    churn(&mut world, group, intent, 2500, 90_000);
    let outcome = world.phones[0].outcome(group, intent);
    assert!(matches!(outcome, Some(Outcome::Done { .. })), "{outcome:?}");
}

/// Bug TG1. Her commits never arrive, so she keeps each lease to its end.
#[test]
fn the_time_for_a_long_path_holds_up_no_message_that_waits_for_a_seating() {
    let (mut world, group, people) = with_crowd(2500);
    world.grant(0, group, Intent::AddPeople(people));
    let lease_ms = Rc::new(Cell::new(0));
    let seen = lease_ms.clone();
    world.tamper = Box::new(move |phone, notice| {
        if let (0, Some(notice::Kind::Turn(turn))) = (phone, &notice.kind) {
            seen.set(turn.lease_ms);
        }
        vec![notice]
    });
    world.intercept = Box::new(|it| (it.about().subject == Subject::Commit).then(Vec::new));
    world.phones[0].device.rename(group, "hall", world.now_ms).unwrap();
    world.pump(0);
    (0..600).for_each(|_| world.run(if lease_ms.get() < 10_000 { 100 } else { 0 }));
    assert!(lease_ms.get() >= 10_000, "the control");
    // Her spell in backoff, in which the lease yields to anybody, is over by then.
    world.run(4100);
    world.go_offline(0);
    world.intercept = Box::new(|_| None);
    let invitation = invite(&mut world, "p1", 1);
    let tablet = world.unbox(invitation);
    world.go_online(tablet);
    world.run(2000);
    world.send(2, group, "berth 4");
    world.run(1500);
    assert_eq!(world.phones[tablet].heard(group), ["berth 4"]);
}

/// Bug XL9. Each run is too short to claim all the key packages.
#[test]
fn a_long_addition_goes_on_from_where_the_last_run_ended() {
    let (mut world, group, people) = with_crowd(300);
    on_3g(&mut world);
    let intent = world.request_change(0, group, Intent::AddPeople(people));
    for _ in 0..12 {
        let before = world.view(0, group).addition_progress();
        world.run(6000);
        assert!(before.is_none() || before != world.view(0, group).addition_progress());
        world.crash(0);
    }
    assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Done { .. })));
    assert_eq!(world.view(1, group).member_count(), 304);
}

#[test]
fn each_device_is_claimed_once_and_no_batch_encrypts_to_the_earlier_ones() {
    let (mut world, group, mut people) = with_crowd(1100);
    invite(&mut world, "absent", 1);
    people.extend(["absent", "nobody"].map(String::from));
    let asked = world.requests.len();
    let outcome = world.grant(0, group, Intent::AddPeople(people));
    assert!(
        matches!(&outcome, Outcome::Partial(it) if it.detail == "\"nobody\" is nobody's handle")
    );
    assert_eq!(claims_since(&world, asked), 1100);
    let batches = batches(&world, group);
    assert_eq!(Vec::from_iter(batches.iter().map(|it| it.added.len())), [255, 512, 333]);
    assert!(batches.iter().all(|it| it.updated.is_empty()));
    assert_eq!(world.view(1, group).awaited().len(), 1);
}

#[test]
fn a_persons_devices_are_in_one_batch() {
    let (mut world, group, people) = with_crowd(40);
    for phone in 4..44 {
        world.go_online(phone);
        let siblings = [0, 1].map(|_| world.enrol_sibling(phone));
        siblings.into_iter().chain([phone]).for_each(|it| world.go_offline(it));
    }
    on_3g(&mut world);
    assert!(matches!(world.grant(0, group, Intent::AddPeople(people)), Outcome::Done { .. }));
    let sizes = Vec::from_iter(batches(&world, group).iter().map(|it| it.added.len()));
    assert!(sizes.len() > 1 && sizes.iter().all(|it| it % 3 == 0), "{sizes:?}");
    assert_eq!(world.view(1, group).member_count(), 124);
}

#[test]
fn a_removal_and_a_short_addition_wait_for_no_long_one_and_a_removal_calls_off_its_part() {
    let (mut world, group, mut people) = with_crowd(300);
    on_3g(&mut world);
    let extra = people.pop().unwrap();
    let long = world.request_change(0, group, Intent::AddPeople(people));
    world.run(5000);
    let short = world.request_change(0, group, Intent::AddPeople(vec![extra]));
    let removals =
        ["docker0000", "docker0298"].map(|it| world.request_change(0, group, remove(it)));
    world.run(7000);
    let outcomes =
        [short, removals[0], removals[1], long].map(|it| world.phones[0].outcome(group, it));
    let is_done = |it: &Option<&Outcome>| matches!(it, Some(Outcome::Done { .. }));
    assert!(outcomes[..2].iter().all(is_done), "{outcomes:?}");
    assert_eq!(outcomes[2..], [Some(&Outcome::Moot), None]);
    world.settle();
    let outcome = world.phones[0].outcome(group, long);
    assert!(matches!(outcome, Some(Outcome::Partial(it)) if it.detail.contains("docker0298")));
    assert_eq!(world.view(1, group).member_count(), 302);
}

#[test]
fn a_batch_that_is_refused_for_good_ends_the_addition_and_names_all_who_are_left() {
    let (mut world, group, people) = with_crowd(120);
    on_3g(&mut world);
    let first = world.view(0, group).epoch().unwrap();
    world.intercept = Box::new(move |request| {
        let Some(Kind::Commit(commit)) = &request.kind else { return None };
        let refusal = request.about().refusal(Reason::TooLarge.because("no room"));
        (commit.epoch > first && !commit.welcome.is_empty()).then(|| vec![refusal.into()])
    });
    let outcome = world.grant(0, group, Intent::AddPeople(people.clone()));
    let Outcome::Partial(denial) = outcome else { panic!("{outcome:?}") };
    let named = Vec::from_iter(people.iter().filter(|it| denial.detail.contains(*it)));
    assert_eq!(named, Vec::from_iter(&people[32..]));
    assert_eq!(world.view(1, group).member_count(), 36);
}

/// Release 0.2.0 queued a restart in this way.
#[test]
fn a_founder_adds_a_list_of_devices_in_one_commit() {
    let (mut world, _, _) = with_crowd(300);
    let group = world.phones[0].device.create_group("hall", Policy::open(), world.now_ms).unwrap();
    let devices = (1..304).map(|phone| world.id(phone)).collect();
    assert_eq!(world.grant(0, group, Intent::Add(devices)), Outcome::Done { epoch: 1 });
}

/// Members check only a restart's first commit for people who had been removed.
#[test]
fn a_restart_is_one_commit_even_if_it_adds_everybody_by_name() {
    let (mut world, old) = World::with_group(1);
    let people = Vec::from_iter((0..80).map(|number| format!("docker{number}")));
    people.iter().for_each(|person| _ = invite(&mut world, person, 1));
    world.grant(0, old, Intent::AddPeople(people.clone()));
    let successor = old.successor(account("p0"), 1, &mut world.rng);
    let facts = people.iter().map(|it| Fact::Reserved(account(it)).code()).collect();
    let frozen = move |state| Frozen { group: old, state: Some(state), ..Frozen::default() };
    world.tamper = Box::new(move |_, it| match &it.kind {
        Some(notice::Kind::Head(head)) if head.group == old => {
            let about = About { group: old, ..About::subject(Subject::Follow) };
            vec![about.refuse(Reason::RolledBack.because("the group is lost"))]
        }
        _ => vec![it],
    });
    world.lag_ms = 160;
    world.crash(0);
    world.run(60_000);
    world.phones[0].device.restart_group(old, world.now_ms).unwrap();
    let permit = RestartPermit { successor, facts, ..RestartPermit::default() };
    world.tell(0, frozen(State::Permit(permit)));
    world.run(30_000);
    let view = world.view(0, successor);
    assert_eq!((view.epoch(), view.awaited().len()), (Some(1), 80));
}
