//! A block ends the conversation, whichever of her devices it was made on.

use hawser_device::Limit;
use hawser_protocol::wire::{Block, BlockList};

use super::*;

fn block(world: &mut World, phone: usize, peer: &str) {
    world.phones[phone].device.block(account(peer), peer, world.now_ms).unwrap();
    world.run(10_000);
}

/// Checks that Ana can write no more to this phone of Bo's.
fn assert_stopped(world: &mut World, id: GroupId, phone: usize) {
    world.run(30_000);
    _ = world.phones[ANA].device.send(id, "unwanted".into(), world.now_ms);
    world.run(10_000);
    assert!(!world.phones[phone].heard(id).contains(&"unwanted".into()));
    assert_eq!([ANA, phone].map(|it| open_ones(world, it).len()), [0; 2]);
}

#[test]
fn a_block_on_a_device_that_lacks_the_conversation_ends_it_and_loses_nothing_that_was_saved() {
    for is_away in [false, true] {
        let mut world = scene(1);
        let id = say(&mut world, BO, "ana", "one");
        let tablet = world.enrol_sibling(BO);
        if is_away {
            world.go_offline(BO);
        }
        say(&mut world, ANA, "bo", "two");
        block(&mut world, tablet, "ana");
        if is_away {
            world.go_online(BO);
        }
        assert_stopped(&mut world, id, BO);
        assert_eq!(world.phones[BO].heard(id), ["two"]);
    }
}

#[test]
fn a_block_on_a_new_phone_that_has_yet_to_be_seated_ends_it() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    say(&mut world, ANA, "bo", "two");
    [ANA, BO].into_iter().for_each(|phone| world.go_offline(phone));
    let new = recover(&mut world, "bo");
    block(&mut world, new, "ana");
    world.go_online(ANA);
    assert_stopped(&mut world, id, new);
}

#[test]
fn a_block_ends_a_request_which_stays_to_be_read() {
    let mut world = scene(1);
    let id = say(&mut world, ANA, "bo", "one");
    block(&mut world, BO, "ana");
    assert_stopped(&mut world, id, BO);
    assert!(world.view(BO, id).request().is_some());
    assert_eq!(world.phones[BO].heard(id), ["one"]);
}

#[test]
fn a_block_that_none_of_her_devices_has_signed_ends_nothing() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    let (account, handle) = (account("ana"), "ana".into());
    let entry = Block { account, handle, id: Block::FIRST_ID + 1, ..Block::default() };
    let list = BlockList { entries: vec![entry], ..BlockList::default() };
    let origin = Origin { node: 0, session: 999, device: world.id(BO), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, list.into());
    world.run(30_000);
    assert_eq!(world.phones[BO].device.blocks().len(), 1);
    assert_eq!(open_ones(&world, BO), [(id, "ana")]);
}

/// Bug ZC2.
#[test]
fn a_block_of_a_stranger_is_confirmed_although_his_flood_pauses_the_request() {
    for is_paused_first in [false, true] {
        let mut world = World::new(1);
        let bytes = Limit { each: 50_000, total: 50_000 };
        world.config.unaccepted = Some(Quota { bytes, ..Quota::default() });
        ["ana", "bo"].into_iter().for_each(|person| _ = world.enrol(person));
        world.settle();
        let id = say(&mut world, ANA, "bo", "one");
        world.go_offline(BO);
        (0..100).for_each(|_| _ = world.send(ANA, id, &"x".repeat(10_000)));
        world.run(10_000);
        if is_paused_first {
            world.go_online(BO);
            world.run(10_000);
        }
        block(&mut world, BO, "ana");
        for _ in 0..2 {
            world.crash(BO);
            world.go_online(BO);
            world.settle();
            assert!(world.view(BO, id).is_leave_confirmed());
        }
        assert_eq!(open_ones(&world, ANA), []);
        assert!(world.view(BO, id).request().is_some_and(|it| it.paused));
        assert!(world.phones[BO].heard(id).len() < 20, "the flood is not fetched");
        world.phones[BO].device.accept(id, world.now_ms).unwrap();
        world.run(10_000);
        assert_eq!(world.phones[BO].heard(id).len(), 101);
    }
}

/// Bug XD18.
#[test]
fn a_block_stops_his_messages_while_no_device_that_could_end_it_is_connected() {
    for ending in ["her phone connects", "she unblocks him", "he leaves"] {
        let mut world = scene(1);
        let id = say(&mut world, BO, "ana", "one");
        let tablet = world.enrol_sibling(BO);
        world.go_offline(BO);
        block(&mut world, tablet, "ana");
        let logged = world.relay.records(id).len();
        world.send(ANA, id, "unwanted");
        world.run(30_000);
        assert_eq!(world.relay.records(id).len(), logged, "his message is taken");
        assert_eq!(world.view(ANA, id).next_wait().map(|it| it.name()), Some("blocked"));
        world.run(300_000);
        assert!(world.phones[ANA].device.is_settled(), "it is no work, and no trouble");
        match ending {
            "she unblocks him" => {
                world.phones[tablet].device.unblock(account("ana"), world.now_ms).unwrap();
            }
            "he leaves" => _ = world.request_change(ANA, id, Intent::Leave),
            _ => world.go_online(BO),
        }
        world.run(30_000);
        assert_eq!(open_ones(&world, ANA).is_empty(), ending != "she unblocks him", "{ending}");
        world.go_online(BO);
        world.run(10_000);
        let is_taken = usize::from(ending == "she unblocks him");
        assert_eq!(world.phones[BO].heard(id).len(), is_taken, "{ending}");
        assert_eq!(failures(&world, ANA, id), 1 - is_taken, "{ending}");
    }
}

/// Bug VP9.
#[test]
fn a_message_that_waits_as_blocked_keeps_no_new_device_of_its_sender_out() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    let tablet = world.enrol_sibling(BO);
    world.go_offline(BO);
    block(&mut world, tablet, "ana");
    world.send(ANA, id, "unwanted");
    world.run(30_000);
    let laptop = world.enrol_sibling(ANA);
    let to = world.id(laptop);
    world.phones[ANA].device.share_with(to, world.now_ms).unwrap();
    world.run(30_000);
    assert!(world.view(ANA, id).is_staying(to));
    assert_eq!(world.view(ANA, id).next_wait().map(|it| it.name()), Some("blocked"));
    world.phones[tablet].device.unblock(account("ana"), world.now_ms).unwrap();
    world.go_online(BO);
    world.run(300_000);
    assert_eq!([BO, laptop].map(|it| world.phones[it].heard(id).len()), [1; 2]);
}
