//! A gap that comes too early raises an alarm, and no wrong clock of the device's does.

use hawser_device::{GroupEvent, RelayMisbehaviour};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Gap, notice};

use crate::world::{DAY_MS, World};

fn early_gaps(world: &World, phone: usize, group: GroupId) -> usize {
    let is_early = |it: &&GroupEvent| {
        matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::EarlyGap, .. })
    };
    world.phones[phone].events(group).filter(is_early).count()
}

/// Bug JA5.
#[test]
fn a_device_whose_clock_stood_still_accuses_no_honest_relay() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(1);
    world.send(0, group, "this expires");
    world.skip_days(33);
    world.phones[1].behind_ms = 33 * DAY_MS;
    world.go_online(1);
    world.run(120_000);
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert_eq!(early_gaps(&world, 1, group), 0);
}

/// The device's clock is so many days fast when it leaves, and right when it returns after 33.
fn return_with_a_corrected_clock(fast_days: u64) {
    let (mut world, group) = World::with_group(2);
    world.go_offline(1);
    world.phones[1].device.handle_timeout(world.now_ms + fast_days * DAY_MS);
    world.go_online(1);
    world.run(5000);
    world.go_offline(1);
    world.send(0, group, "this expires");
    world.skip_days(33);
    world.crash(1);
    world.go_online(1);
    world.run(120_000);
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert_eq!(early_gaps(&world, 1, group), 0, "it accuses the relays");
}

/// Bug JE2.
#[test]
fn a_device_whose_clock_was_a_year_fast_accuses_no_honest_relay() {
    return_with_a_corrected_clock(365);
}

/// Bug JE2.
#[test]
fn a_device_whose_clock_was_fast_by_less_than_its_absence_accuses_no_honest_relay() {
    return_with_a_corrected_clock(20);
}

/// Bug KA16.
#[test]
fn a_minority_that_excuses_a_gap_by_a_later_time_is_accused_even_after_a_restart() {
    for restarts in [false, true] {
        let (mut world, group) = World::with_group(2);
        world.attesters.captured = 4;
        world.go_offline(1);
        let first_kept = world.view(1, group).cursor() + 1;
        let mut gap = Some(Gap { group, first_kept });
        world.send(0, group, "this is dropped");
        world.settle();
        world.tamper = Box::new(move |_, mut notice| match &mut notice.kind {
            Some(notice::Kind::Ready(ready)) if gap.is_some() => {
                ready.time_ms += 33 * DAY_MS;
                vec![notice, gap.take().unwrap().into()]
            }
            Some(notice::Kind::Record(record)) if record.number < first_kept => Vec::new(),
            _ => vec![notice],
        });
        world.go_online(1);
        world.run(1000);
        if restarts {
            world.crash(1);
        }
        world.run(60_000);
        let is_gap = |it: &&GroupEvent| matches!(it, GroupEvent::Gap { .. });
        assert_eq!(world.phones[1].events(group).filter(is_gap).count(), 1, "restarts: {restarts}");
        assert_eq!(early_gaps(&world, 1, group), 1, "restarts: {restarts}");
        assert!(world.phones[1].device.is_account_settled());
    }
}

/// Bug KA16.
#[test]
fn a_minority_that_drops_the_first_message_after_a_long_silence_is_accused() {
    let (mut world, group) = World::with_group(2);
    world.attesters.captured = 4;
    world.go_offline(1);
    world.skip_days(20);
    world.go_online(1);
    world.run(60_000);
    world.go_offline(1);
    let first_kept = world.view(1, group).cursor() + 1;
    let mut gap = Some(Gap { group, first_kept });
    world.send(0, group, "this is dropped");
    world.settle();
    world.tamper = Box::new(move |_, notice| match &notice.kind {
        Some(notice::Kind::Ready(_)) if gap.is_some() => vec![notice, gap.take().unwrap().into()],
        Some(notice::Kind::Record(record)) if record.number < first_kept => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(1);
    world.run(60_000);
    assert_eq!(early_gaps(&world, 1, group), 1);
}

/// Open bug KA16. At the first visit the relay says that the silence has only begun.
#[test]
#[should_panic(expected = "no alarm")]
fn so_is_one_that_has_understated_the_time_at_the_visit_before() {
    let (mut world, group) = World::with_group(2);
    world.attesters.captured = 4;
    world.go_offline(1);
    world.skip_days(20);
    world.tamper = Box::new(|phone, mut notice| {
        if let (1, Some(notice::Kind::Ready(ready))) = (phone, &mut notice.kind) {
            ready.time_ms -= 20 * DAY_MS;
        }
        vec![notice]
    });
    world.go_online(1);
    world.run(60_000);
    world.go_offline(1);
    let first_kept = world.view(1, group).cursor() + 1;
    let mut gap = Some(Gap { group, first_kept });
    world.send(0, group, "this is dropped");
    world.settle();
    world.tamper = Box::new(move |_, mut notice| match &mut notice.kind {
        Some(notice::Kind::Ready(ready)) if gap.is_some() => {
            ready.time_ms += 13 * DAY_MS;
            vec![notice, gap.take().unwrap().into()]
        }
        Some(notice::Kind::Record(record)) if record.number < first_kept => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(1);
    world.run(60_000);
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert_eq!(early_gaps(&world, 1, group), 1, "no alarm");
}
