//! A message waits until whoever is due has a seat, and no longer. Bugs WF1, WF5 and WF6.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_device::{Event, GroupEvent, Intent, PolicyEdit, Wait};
use hawser_protocol::GroupId;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{
    Invitation, Policy, Reason, Refusal, Request, Subject, Who, notice, record::Body, request::Kind,
};

use super::changing_phones::{link, revoke};
use crate::recovery::numbered;
use crate::roll::{closed_group, inject, invite, is_in, lose, replace};
use crate::world::{World, account};

/// Phone 0 reserves places for so many people.
pub(super) fn reserve(world: &mut World, group: GroupId, count: usize) -> Vec<Invitation> {
    let people = Vec::from_iter((0..count).map(|it| format!("worker{it}")));
    let invitations = people.iter().map(|person| invite(world, person, 1)).collect();
    world.grant(0, group, Intent::AddPeople(people));
    invitations
}

/// Enrols a phone, which goes offline as soon as its key packages are confirmed.
pub(super) fn enrol_briefly(world: &mut World, invitation: Invitation) -> usize {
    let phone = world.unbox(invitation);
    world.go_online(phone);
    while !world.phones[phone].history.contains(&Event::Stocked) {
        world.run(5);
    }
    world.go_offline(phone);
    phone
}

/// A group of one, who is offline while so many of its people enrol.
fn enrolled_unseen(count: usize) -> (World, GroupId, Vec<usize>) {
    let (mut world, group) = World::with_group(1);
    let invitations = reserve(&mut world, group, count);
    world.go_offline(0);
    let phones = invitations.into_iter().map(|it| enrol_briefly(&mut world, it)).collect();
    (world, group, phones)
}

/// As a node does that has just restarted.
pub(super) fn hide_hints(world: &mut World) {
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Head(head)) = &mut notice.kind {
            head.has_seats_due = false;
        }
        vec![notice]
    });
}

fn heard_on_return(world: &mut World, phone: usize, group: GroupId) -> Vec<String> {
    world.go_online(phone);
    world.settle();
    world.phones[phone].heard(group)
}

/// How many Posts and offers have been made since this was last asked.
fn take_counts(world: &mut World) -> (usize, usize) {
    let requests = std::mem::take(&mut world.requests);
    let count = |test: fn(&Kind) -> bool| {
        requests.iter().flat_map(|it| &it.1.kind).filter(|it| test(it)).count()
    };
    let posts = count(|it| matches!(it, Kind::Post(_) | Kind::PackedPost(_)));
    (posts, count(|it| matches!(it, Kind::OfferSeats(_))))
}

fn is_saved(world: &World, phone: usize, group: GroupId) -> bool {
    world.phones[phone].events(group).any(|it| matches!(it, GroupEvent::Saved { .. }))
}

#[test]
fn a_queue_that_was_written_offline_is_encrypted_only_once_a_crowd_has_been_seated() {
    let (mut world, group, workers) = enrolled_unseen(140);
    ["one", "two"].into_iter().for_each(|text| _ = world.send(0, group, text));
    take_counts(&mut world);
    world.go_online(0);
    world.settle();
    assert_eq!(take_counts(&mut world).0, 2);
    workers.iter().for_each(|it| world.go_online(*it));
    world.settle();
    workers.iter().for_each(|it| assert_eq!(world.phones[*it].heard(group), ["one", "two"]));
}

#[test]
fn the_gate_keeps_out_a_message_whose_sender_had_no_hint_even_under_a_new_leader() {
    let (mut world, group, workers) = enrolled_unseen(2);
    hide_hints(&mut world);
    ["one", "two"].into_iter().for_each(|text| _ = world.send(0, group, text));
    world.relay.fail_over();
    world.go_online(0);
    world.settle();
    for worker in workers {
        assert_eq!(heard_on_return(&mut world, worker, group), ["one", "two"]);
    }
}

#[test]
fn a_message_says_that_it_waits_for_seats_and_is_not_encrypted_meanwhile() {
    let (mut world, group, workers) = enrolled_unseen(1);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Commit(_))).then(Vec::new));
    let id = world.send(0, group, "patient");
    world.go_online(0);
    world.run(120_000);
    let view = world.view(0, group);
    assert!(view.wait(id) == Some(Wait::Seating) && view.can_cancel(id));
    world.intercept = Box::new(|_| None);
    world.settle();
    assert_eq!(heard_on_return(&mut world, workers[0], group), ["patient"]);
}

#[test]
fn a_recovered_phone_gets_what_is_sent_by_the_member_who_removes_the_old_one() {
    for has_hints in [true, false] {
        let (mut world, group) = World::with_group(2);
        [0, 1].into_iter().for_each(|it| world.go_offline(it));
        let code = numbered(&mut world, "p1", 1024, true);
        let phone = enrol_briefly(&mut world, code);
        (!has_hints).then(|| hide_hints(&mut world));
        world.send(0, group, "Crane 4 is unsafe");
        world.go_online(0);
        world.settle();
        assert_eq!(heard_on_return(&mut world, phone, group), ["Crane 4 is unsafe"]);
    }
}

#[test]
fn a_sender_that_has_long_been_connected_waits_for_a_phone_that_has_just_enrolled() {
    let (mut world, group) = World::with_group(2);
    world.lag_ms = 200;
    for (round, invitation) in reserve(&mut world, group, 3).into_iter().enumerate() {
        world.run(60_000);
        let phone = enrol_briefly(&mut world, invitation);
        world.send(round % 2, group, "at once");
        world.settle();
        assert_eq!(heard_on_return(&mut world, phone, group), ["at once"]);
        world.go_offline(phone);
    }
}

#[test]
fn a_ciphertext_from_before_a_seating_is_refused_by_a_new_leader_and_its_message_is_logged_once() {
    let (mut world, group) = World::with_group(2);
    let invitation = reserve(&mut world, group, 1).remove(0);
    let delayed: Rc<RefCell<Option<Request>>> = Rc::default();
    let kept = delayed.clone();
    world.intercept = Box::new(move |request| {
        matches!(request.kind, Some(Kind::Post(_))).then(|| {
            kept.borrow_mut().get_or_insert(request.clone());
            Vec::new()
        })
    });
    world.send(1, group, "in flight");
    world.run(500);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    let phone = enrol_briefly(&mut world, invitation);
    world.run(10_000);
    world.relay.fail_over();
    let messages = |world: &World| {
        let records = world.relay.records(group);
        records.iter().filter(|it| matches!(it.body, Some(Body::Message(_)))).count()
    };
    let (before, old) = (messages(&world), delayed.take().unwrap());
    inject(&mut world, Some(1), old.clone());
    assert_eq!(messages(&world), before);
    world.go_online(1);
    world.settle();
    inject(&mut world, Some(1), old);
    assert_eq!(messages(&world), before + 1);
    assert_eq!(heard_on_return(&mut world, phone, group), ["in flight"]);
}

#[test]
fn a_message_does_not_wait_for_those_who_keep_becoming_due_after_it() {
    let (mut world, group) = World::with_group(1);
    let mut invitations = reserve(&mut world, group, 80).into_iter();
    world.lag_ms = 200;
    world.go_offline(0);
    let first = enrol_briefly(&mut world, invitations.next().unwrap());
    // Some become due in every round trip, before the message and for long after it.
    for (step, invitation) in invitations.enumerate() {
        if step == 10 {
            world.send(0, group, "through");
            world.go_online(0);
        }
        let phone = world.unbox(invitation);
        world.go_online(phone);
        world.run(100);
    }
    assert!(is_saved(&world, 0, group));
    assert_eq!(heard_on_return(&mut world, first, group), ["through"]);
}

#[test]
fn places_that_stay_vacant_cost_a_sender_nothing() {
    let (mut world, group) = World::with_group(2);
    reserve(&mut world, group, 3);
    take_counts(&mut world);
    for _ in 0..3 {
        world.crash(0);
        world.send(0, group, "as ever");
        world.settle();
    }
    assert_eq!(take_counts(&mut world), (3, 0));
}

#[test]
fn a_seat_that_keeps_failing_holds_up_one_message_briefly_and_no_other_seat() {
    let (mut world, group, workers) = enrolled_unseen(3);
    let spoilt = world.id(workers[1]);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            turn.seat.retain(|bytes| {
                let package = hawser_mls::KeyPackage::from_bytes(bytes).unwrap();
                hawser_protocol::wire::Certificate::in_leaf(&package.leaf_node).device() != spoilt
            });
        }
        vec![notice]
    });
    world.send(0, group, "first");
    world.go_online(0);
    world.run(2000);
    assert!(is_saved(&world, 0, group));
    assert_eq!(world.view(0, group).passed_by(), 1);
    take_counts(&mut world);
    world.send(0, group, "second");
    world.run(2000);
    assert_eq!(take_counts(&mut world), (1, 0));
    for worker in [workers[0], workers[2]] {
        assert_eq!(heard_on_return(&mut world, worker, group), ["first", "second"]);
    }
}

#[test]
fn removals_that_overtake_a_senders_turns_do_not_let_its_message_pass_a_newcomer_by() {
    let (mut world, group) = World::with_group(4);
    let invitation = reserve(&mut world, group, 1).remove(0);
    (0..4).for_each(|it| world.go_offline(it));
    let phone = enrol_briefly(&mut world, invitation);
    // The newcomer's list is slow to come, and no removal waits for that.
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Lookup(_))).then(Vec::new));
    world.send(0, group, "notice");
    world.go_online(0);
    for going in 1..4 {
        world.run(3000);
        let removal = Intent::Remove(vec![world.id(going)]);
        world.request_change(0, group, removal);
    }
    world.run(3000);
    assert_eq!(world.view(0, group).member_count(), 1);
    world.intercept = Box::new(|_| None);
    world.settle();
    assert_eq!(heard_on_return(&mut world, phone, group), ["notice"]);
}

#[test]
fn a_seat_that_once_failed_is_tried_again_before_a_later_connections_message() {
    for was_sending in [false, true] {
        let (mut world, group, workers) = enrolled_unseen(1);
        world.tamper = Box::new(|_, mut notice| {
            if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
                turn.seat.clear();
            }
            vec![notice]
        });
        was_sending.then(|| world.send(0, group, "passes"));
        world.go_online(0);
        world.run(5000);
        world.go_offline(0);
        world.tamper = Box::new(|_, notice| vec![notice]);
        world.send(0, group, "later");
        world.go_online(0);
        world.settle();
        assert_eq!(heard_on_return(&mut world, workers[0], group), ["later"]);
    }
}

#[test]
fn a_sender_whose_clock_calls_an_invitation_stale_waits_for_another_member_to_seat_its_phone() {
    let (mut world, group) = World::with_group(2);
    let invitation = reserve(&mut world, group, 1).remove(0);
    [0, 1].into_iter().for_each(|it| world.go_offline(it));
    let phone = enrol_briefly(&mut world, invitation);
    world.phones[0].ahead_ms = 140 * DAY_MS;
    world.crash(0);
    let id = world.send(0, group, "notice");
    world.go_online(0);
    world.run(60_000);
    assert_eq!(world.view(0, group).wait(id), Some(Wait::Seating));
    world.go_online(1);
    world.run(60_000);
    assert_eq!(heard_on_return(&mut world, phone, group), ["notice"]);
}

#[test]
fn a_message_that_takes_the_number_of_a_failed_one_waits_for_whoever_has_become_due_since() {
    let mut world = World::new(1);
    let group = world.form_group(2, Policy { admins: vec![account("p0")], ..Policy::open() });
    let [first, second] = reserve(&mut world, group, 2).try_into().unwrap();
    [0, 1].into_iter().for_each(|it| world.go_offline(it));
    enrol_briefly(&mut world, first);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Post(_))).then(Vec::new));
    world.send(1, group, "too late");
    [1, 0].into_iter().for_each(|it| world.go_online(it));
    world.run(2000);
    for post in [Who::Admins, Who::Anyone] {
        let edit = PolicyEdit { post: Some(post), ..<_>::default() };
        world.grant(0, group, Intent::EditPolicy(edit));
    }
    world.intercept = Box::new(|_| None);
    world.lag_ms = 200;
    let phone = enrol_briefly(&mut world, second);
    world.send(1, group, "at once");
    world.settle();
    assert_eq!(heard_on_return(&mut world, phone, group), ["at once"]);
}

#[test]
fn a_sender_who_has_used_most_of_her_quota_still_seats_first() {
    let (mut world, group) = World::with_group(1);
    let invitation = reserve(&mut world, group, 1).remove(0);
    world.relay.host.sequencer.set_quota(400 << 10);
    (0..5).for_each(|_| _ = world.send(0, group, &"x".repeat(50 << 10)));
    world.settle();
    let phone = enrol_briefly(&mut world, invitation);
    world.run(10_000);
    assert_eq!(world.view(0, group).member_count(), 1, "she is not asked for others' sake");
    world.send(0, group, "notice");
    world.settle();
    assert_eq!(heard_on_return(&mut world, phone, group), ["notice"]);
}

#[test]
fn a_member_who_only_looks_in_stays_until_everybody_is_seated() {
    let (mut world, group, workers) = enrolled_unseen(300);
    world.run(2 * 60 * 60 * 1000);
    world.go_online(0);
    world.run(1);
    while !world.phones[0].device.is_settled() {
        world.run(1);
    }
    assert_eq!(world.view(0, group).member_count(), 1 + workers.len());
}

fn awaited(world: &World, phone: usize) -> Vec<(GroupId, &str)> {
    let groups = &world.phones[phone].device.awaited_groups().groups;
    groups.iter().map(|it| (it.group, &*it.adder)).collect()
}

#[test]
fn a_phone_knows_which_groups_it_waits_for() {
    let (mut world, group, workers) = enrolled_unseen(1);
    assert_eq!(awaited(&world, workers[0]), [(group, "p0")]);
    world.crash(workers[0]);
    world.go_online(workers[0]);
    world.settle();
    assert_eq!(awaited(&world, workers[0]), [(group, "p0")]);
    world.go_online(0);
    world.settle();
    assert!(awaited(&world, workers[0]).is_empty() && is_in(&world, workers[0], group));

    // No member is there to remove the old phone.
    [0, workers[0]].into_iter().for_each(|it| world.go_offline(it));
    let code = numbered(&mut world, "p0", 1024, true);
    let phone = enrol_briefly(&mut world, code);
    assert_eq!(awaited(&world, phone), [(group, "")]);
}

#[test]
fn a_linked_device_takes_the_place_of_a_phone_that_is_revoked_before_adding_it() {
    let (mut world, group) = closed_group();
    (0..4).for_each(|it| world.go_offline(it));
    let tablet = link(&mut world, 3);
    revoke(&mut world, tablet, 3);
    world.settle();
    assert_eq!(awaited(&world, tablet), [(group, "")]);
    // Only an admin may add it, and nobody else waits for that.
    world.send(1, group, "from a member");
    world.go_online(1);
    world.settle();
    assert!(is_saved(&world, 1, group) && !is_in(&world, tablet, group));
    world.send(0, group, "from the admin");
    world.go_online(0);
    world.settle();
    assert_eq!(world.phones[tablet].heard(group), ["from the admin"]);
}

#[test]
fn a_linked_device_that_was_removed_does_not_come_back_when_its_owners_place_falls_vacant() {
    let (mut world, group) = closed_group();
    let tablet = link(&mut world, 3);
    let id = world.id(tablet);
    world.grant(3, group, Intent::Add(vec![id]));
    world.grant(3, group, Intent::Remove(vec![id]));
    lose(&mut world, 3);
    world.send(0, group, "private");
    world.settle();
    assert!(!is_in(&world, tablet, group) && awaited(&world, tablet).is_empty());
}

/// Bug XC3. A relay of an earlier release takes the offer, and refuses only the commit.
#[test]
fn on_full_disks_a_seating_holds_only_messages_and_those_say_why() {
    for refused in [Subject::OfferSeats, Subject::Commit] {
        let (mut world, group) = closed_group();
        (0..4).for_each(|phone| world.go_offline(phone));
        let tablet = replace(&mut world, "p1", 1);
        world.intercept = Box::new(move |request| {
            let refusal = request.about().refusal(Reason::Full.because("no room"));
            let subject = request.about().subject;
            ([refused, Subject::Commit].contains(&subject))
                .then(|| vec![Refusal { retry_after_ms: 5000, ..refusal }.into()])
        });
        world.go_online(0);
        world.run(3000);
        assert!(world.phones[0].device.is_settled() && !world.view(0, group).is_seating());

        world.send(0, group, "held");
        world.run(3000);
        let mut fullness = world.phones[0].shown.iter().filter_map(|(_, event)| match event {
            Event::RelaysFull(is_full) => Some(*is_full),
            _ => None,
        });
        assert_eq!(fullness.next_back(), Some(true), "{refused:?}");
        world.run(600_000);
        world.intercept = Box::new(|_| None);
        world.run(180_000);
        assert_eq!(world.phones[tablet].heard(group), ["held"], "{refused:?}");
    }
}

/// Bug YP4.
#[test]
fn a_new_phone_is_seated_however_long_every_member_stays_away() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    crate::roll::lose(&mut world, 1);
    let invitation = crate::roll::invite(&mut world, "p1", 1);
    let wait_ms = invitation.grant.seat_by_ms() - world.now_ms;
    let new = crate::roll::switch_on(&mut world, invitation);
    world.skip_days(wait_ms / crate::world::DAY_MS + 2);
    world.send(0, group, "gate 4");
    world.go_online(0);
    world.run(60_000);
    assert!(is_saved(&world, 0, group));
    assert_eq!(heard_on_return(&mut world, new, group), ["gate 4"], "the new phone is passed by");
}

/// What a new phone has heard once a member, and then the admin, have come back too late for its invitation.
/// Every member holds the others to that date, so only one who may add anybody can seat it.
fn heard_where_only_admins_add() -> Vec<String> {
    let mut world = World::new(1);
    let policy = Policy { add: Who::Admins.into(), admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(3, policy);
    [0, 2].into_iter().for_each(|phone| world.go_offline(phone));
    lose(&mut world, 1);
    let invitation = invite(&mut world, "p1", 1);
    let wait_ms = invitation.grant.seat_by_ms() - world.now_ms;
    let new = crate::roll::switch_on(&mut world, invitation);
    world.skip_days(wait_ms / DAY_MS + 2);
    world.relay.fail_over();
    world.send(2, group, "too early");
    world.go_online(2);
    world.run(60_000);
    assert!(is_saved(&world, 2, group));
    assert_eq!(world.view(2, group).passed_by(), 1);
    // Bug TG2. Whatever it has offered of its own accord is over before it writes.
    world.crash(2);
    world.run(60_000);
    world.send(2, group, "too early still");
    world.run(1000);
    assert_eq!(world.view(2, group).passed_by(), 1);

    world.send(0, group, "gate 4");
    world.go_online(0);
    world.run(60_000);
    heard_on_return(&mut world, new, group)
}

/// Bug YP4.
#[test]
fn a_stale_invitations_phone_waits_for_an_admin_where_only_they_add_and_other_senders_are_told() {
    assert_eq!(heard_where_only_admins_add(), ["gate 4"]);
}

/// What is left of bug YP4.
#[test]
#[should_panic(expected = "the new phone is passed by")]
fn a_stale_invitations_phone_gets_what_a_member_who_may_not_add_writes() {
    assert_eq!(heard_where_only_admins_add().len(), 3, "the new phone is passed by");
}
