//! Scenes in which a node's thread has more to do than it has time for.

use std::collections::BTreeSet;

use hawser_relay::Layout;

use super::*;

fn own_group(world: &mut World, phone: usize) -> GroupId {
    let policy = open_policy(world, phone);
    world.with_device(phone, |it, now_ms| it.device.create_group("", policy, now_ms)).unwrap()
}

/// Bugs XP30 and XP34. Three of nine nodes lead three shards each, and are offered a third more than their
/// threads can take. Nine leaders would have room.
#[test]
fn saturated_leaders_share_out_their_shards_and_sends_are_prompt_again_while_the_load_lasts() {
    const PHONES: usize = 900;
    let layout = Layout { regions: 1, shards_per_region: 9 };
    let world = &mut started(Shape { layout, gateways: 1, ..Shape::production(9, PHONES) }, 1);
    let groups = Vec::from_iter((0..PHONES).map(|phone| own_group(world, phone)));
    run_for(world, 10_000);
    world.servers.iter_mut().for_each(|it| it.request_time = ms(20));
    let saved = |world: &World| -> usize {
        let is_saved = |it: &&GroupEvent| matches!(it, GroupEvent::Saved { .. });
        (0..PHONES).map(|phone| seen(world, phone).filter(is_saved).count()).sum()
    };
    for sent in 0..5000 {
        let phone = sent * 7 % PHONES;
        say(world, phone, groups[phone], "hello", 6);
    }
    let status = world.servers[0].cluster().unwrap().status();
    let leaders = BTreeSet::from_iter(status.shards.iter().map(|it| it.leader));
    let (unsaved, refusals) = (5000 - saved(world), world.refusals());
    println!("{} leaders, {unsaved} sends waiting, {refusals:?}", leaders.len());
    assert!(leaders.len() >= 6 && unsaved < 2000 / 6, "over two seconds' sends are waiting");
}

/// Bug XP34.
#[test]
fn a_crowds_reads_get_only_a_share_of_each_round_and_are_all_answered() {
    let world = &mut started(shape(1, 2), 1);
    let group = found(world, Who::Anyone, &[]);
    world.servers[0].request_time = ms(1);
    (0..5000).for_each(|_| world.read_history(0, group, 1_000_000));
    assert!(say(world, 0, group, "hello", 500));
    assert!(world.pages.len() <= 500, "{} reads of 1 ms were done in 500 ms", world.pages.len());
    run_for(world, 10_000);
    assert_eq!(world.pages.len(), 5000);
}

/// Bug XL7. That is three times what a relay takes from a device at once.
#[test]
fn a_queue_in_many_groups_goes_at_the_devices_rate_and_holds_up_no_short_message() {
    const GROUPS: usize = 300;
    let world = &mut started(Shape { gateways: 1, ..Shape::production(3, 1) }, 1);
    let groups = Vec::from_iter((0..=GROUPS).map(|_| own_group(world, 0)));
    run_for(world, 10_000);
    world.set_online(0, false);
    let payload = Bytes::from(vec![0; 100_000]);
    for &group in groups[1..].iter().cycle().take(4 * GROUPS) {
        world.with_device(0, |it, now_ms| it.device.send(group, payload.clone(), now_ms)).unwrap();
    }
    world.set_online(0, true);
    run_for(world, 10_000);
    assert!(say(world, 0, groups[0], "hello", 10_000), "a short message waited for the rest");
    run_for(world, 50_000);
    let saved = seen(world, 0).filter(|it| matches!(it, GroupEvent::Saved { .. })).count();
    let refused: u64 = world.refusals().values().sum();
    assert!(saved == 4 * GROUPS + 1 && refused < 1200, "{saved} saved, {refused} refused");
}
