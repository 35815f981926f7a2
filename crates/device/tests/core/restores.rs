//! Nothing that was saved earlier is believed until it has been held against the log.

use hawser_device::{GapCause, GroupEvent, Intent, Outcome, Status, Trouble};
use hawser_protocol::wire::{Frozen, Reason, Subject, frozen::State, notice::Kind};

use crate::world::{DAY_MS, World};

/// Bug B10.
#[test]
fn a_leave_that_was_queued_beyond_retention_does_not_end_a_later_seat() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    let leave = world.request_change(1, group, Intent::Leave);
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.grant(0, group, Intent::Add(vec![world.id(1)]));
    for days in [15, 14, 5, 2] {
        world.skip_days(days);
        world.grant(0, group, Intent::Rotate);
    }
    world.go_online(1);
    world.run(600_000);
    assert!(matches!(world.phones[1].outcome(group, leave), Some(Outcome::Refused(_))));
    assert!(world.view(0, group).member(world.id(1)).is_some());
}

/// Bug B16.
#[test]
fn packages_are_replaced_if_the_relays_have_forgotten_that_one_was_claimed() {
    for is_forgotten in [false, true] {
        let (mut world, _) = World::with_group(2);
        world.skip_days(1);
        world.go_offline(1);
        let (sender, stocks) = std::sync::mpsc::channel();
        world.intercept = Box::new(move |request| {
            (request.about().subject == Subject::Stock).then(|| sender.send(()));
            None
        });
        let mut forgets = is_forgotten;
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(Kind::Ready(ready)) = &mut notice.kind {
                ready.shelf.one_time += u32::from(std::mem::take(&mut forgets));
            }
            vec![notice]
        });
        world.go_online(1);
        world.settle();
        assert_eq!(stocks.try_iter().count(), usize::from(is_forgotten));
    }
}

/// The original restocks and breaks, and is then added by a package that its backup never had.
fn a_backup_from_before_a_restock() -> (World, hawser_protocol::GroupId) {
    let (mut world, group) = World::with_group(1);
    let phone = world.enrol("bram");
    world.settle();
    let backup = world.phones[phone].disk.clone();
    world.skip_days(21);
    world.go_offline(phone);
    world.grant(0, group, Intent::Add(vec![world.id(phone)]));
    world.send(0, group, "welcome");
    world.run(10_000);
    world.restore(phone, backup);
    world.go_online(phone);
    world.run(60_000);
    world.send(0, group, "later");
    world.run(60_000);
    (world, group)
}

/// Bug B7.
#[test]
fn a_welcome_for_a_package_that_the_backup_lacks_is_put_down_to_the_restore() {
    let (world, group) = a_backup_from_before_a_restock();
    let cause =
        |it: &GroupEvent| if let GroupEvent::Gap { cause, .. } = it { Some(*cause) } else { None };
    assert_eq!(
        Vec::from_iter(world.phones[1].events(group).filter_map(cause)),
        [GapCause::Restored]
    );
    assert_eq!(world.phones[1].heard(group).last().unwrap(), "later");
}

/// Bug B7, which is open: the backup has no key that the message was ever encrypted to.
#[test]
#[should_panic(expected = "no copy has read it")]
fn a_backup_from_before_a_restock_reads_what_was_sent_while_it_was_away() {
    let (world, group) = a_backup_from_before_a_restock();
    assert_eq!(world.phones[1].heard(group), ["welcome", "later"], "no copy has read it");
}

/// Bugs B12 and N670.
#[test]
fn a_group_that_has_been_rolled_back_is_in_trouble_and_can_be_left() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(1);
    world.tamper = Box::new(move |phone, notice| match notice.kind {
        Some(Kind::Head(_)) if phone == 1 => {
            let about = hawser_protocol::About { subject: Subject::Follow, group, number: 0 };
            vec![about.refuse(Reason::RolledBack.because("lost"))]
        }
        Some(Kind::Record(_)) if phone == 1 => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(1);
    world.run(5000);
    assert_eq!(world.view(1, group).trouble(), Some(&Trouble::RolledBack));
    let leave = world.request_change(1, group, Intent::Leave);
    world.run(60_000);
    assert!(matches!(world.phones[1].outcome(group, leave), Some(Outcome::Done { .. })));
    assert_eq!(
        (world.view(1, group).status(), world.view(1, group).trouble()),
        (Status::Removed, None)
    );
    assert!(world.view(0, group).member(world.id(1)).is_none());
}

/// Bug KA24. The federation has nine relays.
#[test]
fn a_device_that_is_held_back_by_some_relays_tries_the_rest_and_then_stops() {
    for images in [8, usize::MAX] {
        let (mut world, _) = World::with_group(1);
        world.go_offline(0);
        let (mut refusals, about) = (
            0,
            hawser_protocol::About { subject: Subject::Hello, group: <_>::default(), number: 0 },
        );
        world.tamper = Box::new(move |_, notice| match notice.kind {
            Some(Kind::Ready(_)) if refusals < images => {
                refusals += 1;
                vec![about.refuse(Reason::Held.because("old copies"))]
            }
            _ => vec![notice],
        });
        world.go_online(0);
        world.run(120_000);
        let device = &world.phones[0].device;
        assert_eq!(
            (device.relay().is_some(), device.rejection().is_none()),
            (images == 8, images == 8)
        );
    }
}

/// Bug Y2.
#[test]
fn a_leap_of_the_devices_clock_does_not_move_the_relays() {
    let (mut world, _) = World::with_group(1);
    let (now_ms, device) = (world.now_ms, &mut world.phones[0].device);
    let leapt_ms = now_ms + 40 * DAY_MS;
    let relays_ms = leapt_ms.saturating_add_signed(device.clock_skew_ms(leapt_ms).unwrap());
    assert!(relays_ms.abs_diff(now_ms) < DAY_MS);
    device.handle_timeout(leapt_ms);
    assert_eq!(device.clock_skew_ms(leapt_ms), None);
}

/// Bug XG8.
#[test]
fn a_device_says_nothing_of_a_group_that_it_is_following_when_it_is_named_as_a_witness() {
    let (mut world, group) = World::with_group(2);
    let (sender, reports) = std::sync::mpsc::channel();
    world.intercept = Box::new(move |request| {
        (request.about().subject == Subject::LastKnown).then(|| sender.send(request.about().group));
        None
    });
    let unknown = hawser_protocol::GroupId::from_bytes([9; 16]);
    for group in [group, unknown] {
        world.tell(1, Frozen { group, state: Some(State::AskAgain(true)), ..<_>::default() });
    }
    world.settle();
    assert_eq!(Vec::from_iter(reports.try_iter()), [unknown]);
}
