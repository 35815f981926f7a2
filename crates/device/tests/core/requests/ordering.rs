//! Requests whose order among a group's changes is hard to tell, through clocks, gaps or intent.

use std::cell::Cell;
use std::rc::Rc;

use hawser_device::{Failure, GroupEvent, Intent, Outcome, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{Policy, Reason, Request, Subject, notice, request::Kind};

use super::{add, ask_live, come_back, fill_disks, is_done, is_in, queue, remove, scene};
use crate::world::{DAY_MS, World};

#[test]
fn those_who_are_being_removed_cannot_defeat_that_by_leaving_and_being_added_again() {
    for case in ["one request", "two requests", "a go-between"] {
        let (mut world, group) = scene();
        let intents = match case {
            "one request" => vec![Intent::RemovePeople(vec!["p3".into(), "p4".into()])],
            "two requests" => vec![remove("p3"), remove("p4")],
            _ => vec![remove("p3")],
        };
        let is_target = case != "a go-between";
        if is_target {
            world.grant(0, group, add("p4"));
        }
        let intents = Vec::from_iter(intents.into_iter().map(|it| queue(&mut world, group, it)));
        world.send(1, group, "not for p3");
        if !is_target {
            world.grant(3, group, add("p4"));
        }
        for (leaver, adder) in [(3, 4), (4, 3)] {
            world.grant(leaver, group, Intent::Leave);
            assert!(is_done(&world.grant(adder, group, add(&format!("p{leaver}")))));
        }
        for intent in intents {
            let outcome = come_back(&mut world, group, intent);
            assert!(is_done(&outcome), "{case}: {outcome:?}");
        }
        assert_eq!([3, 4].map(|it| is_in(&world, group, it)), [false, !is_target], "{case}");
        assert_eq!(world.phones[0].heard(group), ["not for p3"]);
        assert_eq!(world.phones[3].heard(group), [""; 0]);
    }
}

/// Bug YP1.
#[test]
fn a_removal_yields_to_an_addition_that_none_of_its_targets_had_a_hand_in() {
    let (mut world, group) = scene();
    let intent = queue(&mut world, group, remove("p3"));
    world.grant(0, group, add("p4"));
    world.grant(0, group, remove("p3"));
    world.grant(4, group, add("p3"));
    let outcome = come_back(&mut world, group, intent);
    assert!(is_in(&world, group, 3) && !is_done(&outcome), "{outcome:?}");
}

#[test]
fn a_removal_that_was_never_sent_outlasts_commits_that_have_expired() {
    for has_rebooted in [false, true] {
        let (mut world, group) = scene();
        let intent = queue(&mut world, group, remove("p3"));
        world.send(1, group, "not for p3");
        // Any member can bring this about.
        world.grant(3, group, Intent::Rotate);
        world.skip_days_losing_commits(70);
        if has_rebooted {
            world.restore(1, world.phones[1].disk.clone());
        }
        let outcome = come_back(&mut world, group, intent);
        assert!(is_done(&outcome), "rebooted: {has_rebooted}, {outcome:?}");
        assert!(!is_in(&world, group, 3) && world.phones[3].heard(group).is_empty());
        assert_eq!(world.phones[0].heard(group), ["not for p3"]);
    }
}

/// Phone 1 removes p3, who is added again. Then it is put back from a backup in which that removal
/// was still queued. Returns how the removal ends there, and whether p3 is still in.
fn remove_from_backup(is_asked_for: bool, days: u64) -> (Outcome, bool) {
    let (mut world, group) = scene();
    let intent = queue(&mut world, group, remove("p3"));
    let backup = world.phones[1].disk.clone();
    // For all that phone 1 can tell, p3 has asked for this.
    world.grant(0, group, add("p4"));
    if is_asked_for {
        // A busy group makes it ask, and another member commits.
        world.go_online(1);
        world.intercept = Box::new(|it| (it.about().subject == Subject::Commit).then(Vec::new));
        world.run(20_000);
        world.go_offline(1);
        world.intercept = Box::new(|_| None);
        world.send(0, group, "this needs the commit");
        world.settle();
    } else {
        assert!(is_done(&come_back(&mut world, group, intent)));
        world.go_offline(1);
    }
    assert!(!is_in(&world, group, 3));
    assert!(is_done(&world.grant(0, group, add("p3"))));
    if days > 0 {
        world.skip_days_losing_commits(days);
    }
    world.restore(1, backup);
    world.go_online(1);
    world.settle();
    let outcomes = world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Ended { intent: id, outcome } if *id == intent => Some(outcome.clone()),
        _ => None,
    });
    (Vec::from_iter(outcomes).pop().unwrap(), is_in(&world, group, 3))
}

#[test]
fn a_removal_is_not_made_a_second_time_by_a_restored_device() {
    for is_asked_for in [false, true] {
        let (outcome, stays) = remove_from_backup(is_asked_for, 0);
        assert!(stays && is_done(&outcome), "asked for: {is_asked_for}, {stays}, {outcome:?}");
    }
}

#[test]
fn a_removal_is_not_made_a_second_time_by_a_device_that_is_restored_after_a_gap() {
    let (outcome, stays) = remove_from_backup(false, 70);
    assert!(stays, "one request removed p3 twice");
    assert_eq!(outcome, Outcome::Unknown);
}

#[test]
fn a_removal_is_not_made_a_second_time_after_a_gap_in_which_the_original_kept_its_key() {
    assert!(remove_from_backup(true, 70).1, "one request removed p3 twice");
}

/// Phone 1 queues an addition by a clock that is an hour ahead, and then stands still for that long.
fn add_while_clock_stands_still(offline_ms: u64) {
    let (mut world, group) = scene();
    world.go_offline(1);
    let intent =
        world.phones[1].device.request_change(group, add("p3"), world.now_ms + 3_600_000).unwrap();
    world.run(10_000);
    world.grant(0, group, remove("p3"));
    world.run(offline_ms);
    come_back(&mut world, group, intent);
    assert!(!is_in(&world, group, 3), "the addition undid a later removal");
}

#[test]
fn an_addition_that_waited_undoes_no_removal_although_the_clock_stood_still() {
    add_while_clock_stands_still(3_700_000);
}

#[test]
fn an_addition_undoes_no_removal_although_the_clock_shows_none_of_its_wait() {
    add_while_clock_stands_still(3_600_000);
}

#[test]
fn an_addition_that_connects_at_once_follows_a_removal_that_had_not_been_read() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.grant(0, group, remove("p3"));
    world.run(120_000);
    world.crash(1);
    let intent = ask_live(&mut world, group, add("p3"));
    assert!(is_done(&come_back(&mut world, group, intent)) && is_in(&world, group, 3));
}

#[test]
fn an_addition_that_was_queued_by_a_clock_that_was_ahead_undoes_no_removal() {
    let (mut world, group) = scene();
    world.go_offline(1);
    let intent =
        world.phones[1].device.request_change(group, add("p3"), world.now_ms + 60_000).unwrap();
    world.run(10_000);
    world.grant(0, group, remove("p3"));
    world.run(120_000);
    world.crash(1);
    come_back(&mut world, group, intent);
    assert!(!is_in(&world, group, 3), "the addition undid a later removal");
}

#[test]
fn a_removal_that_meets_an_unread_addition_ends_alike_whatever_the_clock_says() {
    for (is_online, behind_ms) in [(true, 0), (true, 20_000), (false, 0), (false, 20_000)] {
        let (mut world, group) = scene();
        world.go_offline(1);
        world.run(10_000);
        world.grant(0, group, remove("p3"));
        world.grant(0, group, add("p3"));
        world.run(10_000);
        world.phones[1].behind_ms = behind_ms;
        world.crash(1);
        if is_online {
            world.go_online(1);
        }
        let intent = world.request_change(1, group, remove("p3"));
        let held = world.send(1, group, "not for p3");
        world.run(10_000);
        let outcome = come_back(&mut world, group, intent);
        let is_refused = super::reason(&outcome) == Some(Reason::WrongEpoch);
        let has_failed = super::failure(&world, 1, group, held).is_some();
        assert_eq!([is_in(&world, group, 3), is_refused, has_failed], [!is_online; 3]);
        assert_eq!(world.phones[3].heard(group), [""; 0]);
    }
}

#[test]
fn a_removal_fails_aloud_for_one_who_left_and_returned_in_a_gap_and_still_removes_the_rest() {
    let (mut world, group) = scene();
    world.grant(0, group, add("p4"));
    let intent = queue(&mut world, group, Intent::RemovePeople(vec!["p3".into(), "p4".into()]));
    let held = world.send(1, group, "not for p3");
    world.grant(3, group, Intent::Leave);
    world.grant(4, group, add("p3"));
    world.skip_days_losing_commits(70);
    let outcome = come_back(&mut world, group, intent);
    assert!(matches!(outcome, Outcome::Unknown | Outcome::Partial(_)), "{outcome:?}");
    assert!(is_in(&world, group, 3) && !is_in(&world, group, 4));
    assert!(super::failure(&world, 1, group, held).is_some());
    assert_eq!(world.phones[3].heard(group), [""; 0]);
}

/// Phone 4 has joined late. It alone has been shown a departure of phone 3, which the relay does not count.
pub(super) fn with_misled_joiner() -> (World, GroupId) {
    with_old_removal(true, |world, group| assert!(is_done(&world.grant(0, group, add("p3")))))
}

/// A departure has an old Removal of phone 3, which has come by a new seat in this way.
fn with_old_removal(misleads: bool, add_again: fn(&mut World, GroupId)) -> (World, GroupId) {
    let (mut world, group) = scene();
    // Phone 1's request to remove phones 2 and 3 is held up until phone 3 has a new seat.
    let (asker, is_held) = (world.id(1), Rc::new(Cell::new(true)));
    let (holds, mut first) = (Rc::clone(&is_held), None);
    world.intercept = Box::new(move |request: &mut Request| match &mut request.kind {
        Some(Kind::Ask(ask)) if ask.removals.iter().any(|it| it.asker == asker) => {
            ask.removals = first.get_or_insert_with(|| ask.removals.clone()).clone();
            holds.get().then(Vec::new)
        }
        // Nobody commits it in time, not even ahead of that Ask, so it is logged as a departure.
        Some(Kind::Commit(_)) if first.is_none() || !holds.get() => Some(Vec::new()),
        _ => None,
    });
    world.request_change(1, group, Intent::Remove(vec![world.id(2), world.id(3)]));
    world.run(100);
    world.go_offline(1);
    assert!(is_done(&world.grant(0, group, remove("p3"))));
    add_again(&mut world, group);
    assert!(is_done(&world.grant(0, group, add("p4"))));
    let (admin, epoch) = (world.phones[0].device.identity(), world.view(0, group).epoch().unwrap());
    let uncounted = misleads.then(|| admin.removal(group, epoch, vec![world.id(3)]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let (4, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(Body::Departure(warrants)) = &mut record.body
        {
            warrants.removals.extend(uncounted.clone());
        }
        vec![notice]
    });
    is_held.set(false);
    world.go_online(1);
    world.run(5000);
    world.intercept = Box::new(|_| None);
    world.settle();
    assert!(!is_in(&world, group, 2) && is_in(&world, group, 3));
    assert_eq!(world.view(4, group).is_departing(world.id(3)), misleads);
    (world, group)
}

#[test]
fn a_late_joiner_that_takes_an_old_removal_for_a_departure_still_sends() {
    let (mut world, group) = with_misled_joiner();
    world.send(4, group, "for all who are left");
    world.settle();
    assert_eq!(world.phones[3].heard(group), ["for all who are left"]);
    assert!(!world.view(4, group).is_departing(world.id(3)));
}

/// Phone 3 has had to rejoin to take up its new seat, and must not take the old Removal for its own.
fn assert_still_sends(mut world: World, group: GroupId) {
    assert!(!world.view(3, group).is_departing(world.id(3)), "it believes that it is going");
    world.send(3, group, "still here");
    for _ in 0..20 {
        world.request_change(4, group, Intent::Rotate);
        world.run(500);
    }
    assert_eq!(world.phones[0].heard(group), ["still here"]);
}

#[test]
fn a_message_gets_in_within_ten_seconds_while_an_attacker_keeps_committing() {
    let (world, group) = with_old_removal(false, |world, group| {
        world.tamper = Box::new(|_, mut notice| {
            if let Some(notice::Kind::Entry(entry)) = &mut notice.kind {
                entry.welcome = entry.welcome.slice(..entry.welcome.len() / 2);
            }
            vec![notice]
        });
        assert!(is_done(&world.grant(0, group, add("p3"))));
        world.tamper = Box::new(|_, notice| vec![notice]);
    });
    assert_still_sends(world, group);
}

#[test]
fn a_device_that_has_lost_its_place_in_the_log_still_knows_when_its_seat_began() {
    let welcome_expires = with_old_removal(false, |world, group| {
        world.go_offline(3);
        assert!(is_done(&world.grant(0, group, add("p3"))));
        sleep_through_a_commit(world, group);
    });
    let commit_expires = with_old_removal(false, |world, group| {
        assert!(is_done(&world.grant(0, group, add("p3"))));
        world.go_offline(3);
        sleep_through_a_commit(world, group);
    });
    for (world, group) in [welcome_expires, commit_expires] {
        assert_still_sends(world, group);
    }
}

/// Phone 3 comes back when a commit that it has not read has expired. Phone 1 keeps up.
fn sleep_through_a_commit(world: &mut World, group: GroupId) {
    for _ in 0..4 {
        world.grant(0, group, Intent::Rotate);
        world.go_online(1);
        world.run(1000);
        world.go_offline(1);
        world.skip_days_losing_commits(18);
    }
    world.go_online(3);
    world.settle();
}

#[test]
fn on_full_disks_a_leave_keeps_earlier_messages_and_declining_gives_them_up() {
    for declines in [false, true] {
        let (mut world, group) = scene();
        fill_disks(&mut world);
        world.send(1, group, "goodbye");
        world.request_change(1, group, Intent::Leave);
        world.run(5000);
        if declines {
            world.phones[1].device.decline(group, world.now_ms).unwrap();
        }
        world.run(5000);
        assert_eq!(is_in(&world, group, 1), !declines);
        world.intercept = Box::new(|_| None);
        world.settle();
        assert!(!is_in(&world, group, 1));
        assert_eq!(world.phones[0].heard(group).is_empty(), declines);
    }
}

#[test]
fn a_leave_of_a_seat_that_is_on_offer_ends_that_seat_whatever_the_clocks_say() {
    let (mut world, group) = scene();
    // Phone 4's idea of the relays' time is a minute old, as if it had slept since it connected.
    world.go_offline(4);
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
            ready.time_ms -= 60_000;
        }
        vec![notice]
    });
    world.go_online(4);
    world.request_change(0, group, add("p4"));
    while world.phones[4].device.group(group).is_none() {
        world.run(1);
    }
    assert_eq!(world.view(4, group).status(), Status::Joining);
    let outcome = world.grant(4, group, Intent::Leave);
    assert!(is_done(&outcome) && !is_in(&world, group, 4), "{outcome:?}");
}

#[test]
fn a_restored_device_names_no_epoch_for_a_message_that_the_original_may_have_encrypted_again() {
    let (mut world, group) = scene();
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    let message = world.send(1, group, "twice encrypted");
    world.run(100);
    world.go_offline(1);
    let backup = world.phones[1].disk.clone();
    world.intercept = Box::new(|_| None);
    world.grant(0, group, remove("p3"));
    world.go_online(1);
    world.settle();
    world.go_offline(1);
    world.skip_days_losing_commits(70);
    world.restore(1, backup);
    world.go_online(1);
    world.settle();
    let epochs = world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Saved { id, epoch, .. } if *id == message => Some(*epoch),
        _ => None,
    });
    assert_eq!(Vec::from_iter(epochs), [Some(2)]);
    let unknown = GroupEvent::Failed { id: message, failure: hawser_device::Failure::Unknown };
    assert!(world.phones[1].events(group).any(|event| *event == unknown));
}

#[test]
fn a_restored_device_does_not_blame_the_relay_for_a_message_that_its_original_gave_up() {
    let (mut world, group) = scene();
    let intent = queue(&mut world, group, remove("p3"));
    let message = world.send(1, group, "not for p3");
    let backup = world.phones[1].disk.clone();
    world.run(10_000);
    world.grant(0, group, remove("p3"));
    world.grant(0, group, add("p3"));
    assert!(matches!(come_back(&mut world, group, intent), Outcome::Refused(_)));
    world.restore(1, backup);
    world.go_online(1);
    world.settle();
    let failures = world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Failed { id, failure: Failure::Refused(it) } if *id == message => Some(it),
        _ => None,
    });
    let reasons = Vec::from_iter(failures.map(|it| &it.detail));
    assert!(!reasons.is_empty() && reasons.iter().all(|it| !it.contains("relay")), "{reasons:?}");
}

#[test]
fn a_group_that_was_made_offline_long_ago_is_not_lost_while_its_creation_is_put_off() {
    let (mut world, _) = scene();
    world.go_offline(1);
    let (device, now_ms) = (&mut world.phones[1].device, world.now_ms);
    let group = device.create_group("hoist", Policy::open(), now_ms).unwrap();
    let intent = world.request_change(1, group, add("p4"));
    world.send(1, group, "welcome");
    world.skip_days_losing_commits(35);
    world.intercept = Box::new(|request: &mut Request| {
        let refusal = request.about().refuse(Reason::Unavailable.because("no leader"));
        (request.about().subject == Subject::Create).then(|| vec![refusal])
    });
    world.go_online(1);
    world.run(30_000);
    world.intercept = Box::new(|_| None);
    world.run(30_000);
    let outcome = come_back(&mut world, group, intent);
    assert!(is_done(&outcome), "{outcome:?}");
    assert_eq!(world.phones[4].heard(group), ["welcome"]);
}

#[test]
fn a_device_that_is_restored_to_making_a_group_that_is_long_over_stops_waiting() {
    for ahead_days in [0, 100] {
        let (mut world, _) = scene();
        world.go_offline(1);
        let now_ms = world.now_ms + ahead_days * DAY_MS;
        let group = world.phones[1].device.create_group("hoist", Policy::open(), now_ms).unwrap();
        world.request_change(1, group, Intent::Leave);
        let backup = world.phones[1].disk.clone();
        world.crash(1);
        world.go_online(1);
        world.settle();
        world.skip_days_losing_commits(70);
        world.restore(1, backup);
        world.run(300_000);
        assert_eq!(world.view(1, group).status(), Status::Removed, "{ahead_days} days ahead");
    }
}

fn restore_founder(is_current_lost: bool) {
    let (mut world, _) = scene();
    let backup = world.phones[1].disk.clone();
    let (device, now_ms) = (&mut world.phones[1].device, world.now_ms);
    let group = device.create_group("hoist", Policy::open(), now_ms).unwrap();
    world.grant(1, group, Intent::Rotate);
    // The commit expires unread, and the first Entry comes once more, ahead of the current one.
    let mut first = None;
    world.tamper = Box::new(move |_, notice| match &notice.kind {
        Some(notice::Kind::Record(it)) if it.group == group && it.number == 1 => vec![],
        Some(notice::Kind::Entry(it)) if it.epoch == 0 => vec![first.insert(notice).clone()],
        Some(notice::Kind::Entry(_)) => match first.take() {
            Some(late) if is_current_lost => vec![late],
            late => late.into_iter().chain([notice]).collect(),
        },
        _ => vec![notice],
    });
    world.restore(1, backup);
    world.run(2000);
    world.go_offline(1);
    world.skip_days_losing_commits(70);
    world.go_online(1);
    world.run(60_000);
    assert_ne!(world.view(1, group).status(), Status::Rejoining, "it never rejoins");
}

#[test]
fn a_restored_founder_rejoins_though_a_late_entry_for_the_first_epoch_passed_for_the_current() {
    restore_founder(false);
}

#[test]
fn a_restored_founder_rejoins_though_the_current_entry_is_lost_after_a_late_one() {
    restore_founder(true);
}

#[test]
fn a_connected_device_learns_that_its_group_is_forgotten_though_it_missed_a_departure() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.request_change(1, group, Intent::Leave);
    world.run(10_000);
    world.go_offline(1);
    world.skip_days_losing_commits(70);
    // Its own departure is logged, but it gets no further Ask in until the group is forgotten.
    let mut asks = 0;
    world.intercept = Box::new(move |request: &mut Request| {
        if matches!(&request.kind, Some(Kind::Ask(ask)) if ask.query.is_some()) {
            // Ahead of its rejoin, the departure would have the relay say that the group is over.
            return Some(Vec::new());
        }
        let is_ask = matches!(&request.kind, Some(Kind::Ask(ask)) if !ask.removals.is_empty());
        asks += u32::from(is_ask);
        (request.about().subject == Subject::Ask && asks > 1)
            .then(|| vec![request.about().refuse(Reason::Unavailable.because("no leader"))])
    });
    let intent = world.request_change(0, group, Intent::Leave);
    world.go_online(0);
    world.run(10_000);
    assert!(world.view(0, group).is_departing(world.id(0)));
    // It follows the group on a node that is just about to forget it, and then answers like this.
    world.go_offline(0);
    world.skip_days_losing_commits(29);
    world.go_online(0);
    world.run(1000);
    world.intercept = Box::new(|request: &mut Request| {
        let about = request.about();
        [Subject::Ask, Subject::Follow, Subject::Enter]
            .contains(&about.subject)
            .then(|| vec![about.refuse(Reason::NotAMember.because("no seat"))])
    });
    world.run(600_000);
    assert!(world.phones[0].outcome(group, intent).is_some(), "the leave never ended");
    assert!(!world.phones[0].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

/// Phone 4 queues a message while its seat is on offer, and sends it. It is removed, and much later
/// put back from a backup that holds the message. Returns how that fails, and what phone 0 heard.
fn send_from_forgotten_seat(is_added_again: bool) -> (Option<Failure>, usize) {
    let (mut world, group) = scene();
    world.request_change(0, group, add("p4"));
    while world.phones[4].device.group(group).is_none() {
        world.run(1);
    }
    assert_eq!(world.view(4, group).status(), Status::Joining);
    let message = world.send(4, group, "hello");
    world.go_offline(4);
    let backup = world.phones[4].disk.clone();
    world.go_online(4);
    world.settle();
    world.grant(0, group, remove("p4"));
    world.go_offline(4);
    world.skip_days_losing_commits(70);
    if is_added_again {
        world.grant(0, group, add("p4"));
    }
    world.restore(4, backup);
    world.go_online(4);
    world.run(60_000);
    (super::failure(&world, 4, group, message).cloned(), world.phones[0].heard(group).len())
}

#[test]
fn a_backup_from_before_a_forgotten_seat_was_entered_does_not_call_its_messages_unsent() {
    assert_eq!(send_from_forgotten_seat(false), (Some(Failure::Unknown), 1));
}

#[test]
fn a_backup_from_before_a_forgotten_seat_was_entered_repeats_no_message_in_a_new_seat() {
    assert_eq!(send_from_forgotten_seat(true).1, 1, "the message was sent twice");
}

#[test]
fn a_leave_that_is_sent_ahead_of_a_rejoin_ends_although_it_missed_the_other_departure() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.request_change(1, group, Intent::Leave);
    world.run(10_000);
    world.go_offline(1);
    world.skip_days_losing_commits(70);
    let intent = world.request_change(0, group, Intent::Leave);
    world.go_online(0);
    world.run(10_000);
    let outcome = world.phones[0].outcome(group, intent);
    assert!(matches!(outcome, Some(Outcome::Done { .. })), "{outcome:?}");
    assert!(!world.phones[0].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

#[test]
fn an_addition_that_is_asked_for_offline_is_refused_by_an_earlier_removal_that_was_unread() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.grant(0, group, remove("p3"));
    let intent = queue(&mut world, group, add("p3"));
    assert_eq!(super::reason(&come_back(&mut world, group, intent)), Some(Reason::WrongEpoch));
    assert!(!is_in(&world, group, 3));
}
