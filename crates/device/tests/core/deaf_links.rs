//! Bug XE2. Only an answer shows that a link works, and a slow link is not taken for a deaf one.

use hawser_device::{GroupEvent, Intent};
use hawser_protocol::GroupId;

use crate::world::World;

/// Phone 1 writes at this interval until `is_done`, or for a minute. Returns how long that was.
fn chatter(
    world: &mut World,
    group: GroupId,
    (gap_ms, text): (u64, &str),
    is_done: impl Fn(&World) -> bool,
) -> u64 {
    let start_ms = world.now_ms;
    for step in 0..6000 {
        if is_done(world) {
            break;
        }
        if step * 10 % gap_ms == 0 {
            world.send(1, group, text);
        }
        world.run(10);
    }
    world.now_ms - start_ms
}

fn is_saved(world: &World, message: u64) -> bool {
    let saved = |it: &GroupEvent| matches!(it, GroupEvent::Saved { id, .. } if *id == message);
    world.phones[0].first_shown(saved).is_some()
}

#[test]
fn a_removal_leaves_a_link_that_carries_nothing_up_however_others_talk() {
    for gap_ms in [20, 100, 500, 800] {
        let (mut world, group) = World::with_group(3);
        let (target, start_ms) = (world.id(2), world.now_ms);
        chatter(&mut world, group, (gap_ms, "a line"), |it| it.now_ms > start_ms + 3000);
        world.deafen(0);
        world.request_change(0, group, Intent::Remove(vec![target]));
        let is_out = |it: &World| it.view(1, group).member(target).is_none();
        let waited_ms = chatter(&mut world, group, (gap_ms, "a line"), is_out);
        assert!(waited_ms <= 3000, "{waited_ms} ms, with a message every {gap_ms} ms");
    }
}

#[test]
fn a_long_message_leaves_such_a_link_as_soon_as_a_short_one() {
    for bytes in [10, 100_000] {
        let (mut world, group) = World::with_group(2);
        world.run(1000);
        world.deafen(0);
        let message = world.send(0, group, &"x".repeat(bytes));
        let waited_ms = chatter(&mut world, group, (100, "a line"), |it| is_saved(it, message));
        assert!(waited_ms <= 3000, "{waited_ms} ms for {bytes} bytes");
    }
}

#[test]
fn a_slow_uplink_is_kept_through_a_long_upload() {
    // 250 and 32 kbit/s.
    for bytes_per_ms in [31, 4] {
        let (mut world, group) = World::with_group(2);
        world.phones[0].up_bytes_per_ms = Some(bytes_per_ms);
        let (dials, message) = (world.phones[0].dials, world.send(0, group, &"x".repeat(60_000)));
        let waited_ms = chatter(&mut world, group, (100, "a line"), |it| is_saved(it, message));
        assert!(waited_ms >= 60_000 / bytes_per_ms && is_saved(&world, message));
        assert_eq!(world.phones[0].dials, dials, "at {bytes_per_ms} kB/s");
    }
}

#[test]
fn a_slow_downlink_is_kept_while_the_answer_waits_behind_records() {
    let (mut world, group) = World::with_group(2);
    // 128 kbit/s, and the chatter is a third more than that.
    world.phones[0].down_bytes_per_ms = Some(16);
    let (line, start_ms) = ("x".repeat(2000), world.now_ms);
    chatter(&mut world, group, (100, &line), |it| it.now_ms > start_ms + 8000);
    let (dials, message) = (world.phones[0].dials, world.send(0, group, "hello"));
    let waited_ms = chatter(&mut world, group, (100, &line), |it| is_saved(it, message));
    assert!(waited_ms > 2000 && is_saved(&world, message), "{waited_ms} ms");
    assert_eq!(world.phones[0].dials, dials);
}
