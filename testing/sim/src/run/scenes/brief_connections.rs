//! Scenes in which records expire before a device has caught up.

use hawser_client::page_key_prefix;

use super::*;

#[test]
fn a_device_that_connected_briefly_reads_a_message_although_the_commits_before_it_have_expired() {
    let world = &mut started(Shape { credit_bytes: 1 << 10, ..shape(3, 2) }, 0);
    let group = found(world, Who::Anyone, &[]);
    world.set_online(1, false);
    (0..600).for_each(|_| _ = say(world, 0, group, "old", 50));
    for _ in 0..3 {
        request_change(world, 0, group, Intent::Rotate);
        assert!(say(world, 0, group, "expires", 5000));
    }
    world.set_online(0, false);
    world.skipped_ms += 20 * DAY_MS;
    run_for(world, 10_000);
    world.set_online(0, true);
    assert!(say(world, 0, group, "young", 10_000));

    world.set_online(1, true);
    // With so little credit, each commit is a page.
    let has_saved_commits = (0..10_000).any(|_| {
        run_for(world, 1);
        world.phones[1].store.keys().filter(|key| key[0] == page_key_prefix()).count() >= 3
    });
    assert!(has_saved_commits);
    world.set_online(1, false);
    world.skipped_ms += 20 * DAY_MS;
    run_for(world, 10_000);

    world.set_online(1, true);
    run_for(world, 30_000);
    assert_eq!(Vec::from_iter(read(world, 1).into_iter().filter(|it| it != "old")), ["young"]);
    assert!(seen(world, 1).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert!(say(world, 1, group, "back", 10_000));
}

#[test]
fn a_device_that_is_back_after_100_days_reads_what_is_kept_although_every_node_has_restarted() {
    let world = &mut started(shape(3, 3), 0);
    let group = found(world, Who::Anyone, &[]);
    [1, 2].into_iter().for_each(|phone| world.set_online(phone, false));
    let added_again = vec![world.phones[2].device.id()];
    for intent in [Intent::Remove(added_again.clone()), Intent::Add(added_again)] {
        request_change(world, 0, group, intent);
        assert!(say(world, 0, group, "expires", 10_000));
    }
    for step in 0..5 {
        request_change(world, 0, group, Intent::Rotate);
        assert!(say(world, 0, group, if step < 4 { "expires" } else { "young" }, 10_000));
        world.stop(step % 3, End::PowerCut);
        world.start(step % 3);
        run_for(world, 20_000);
        world.set_online(0, false);
        world.skipped_ms += 20 * DAY_MS;
        run_for(world, 20_000);
        world.set_online(0, true);
    }

    for phone in [1, 2] {
        world.set_online(phone, true);
        run_for(world, 30_000);
        assert_eq!(read(world, phone), ["young"]);
    }
}
