//! Only declining a request stops reading. Every other ending is a leave, and is queued until it is logged.

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Answer, Block, BlockList, Standing, Text, notice};

use super::*;

fn block(world: &mut World, phone: usize, peer: &str) {
    world.phones[phone].device.block(account(peer), peer, world.now_ms).unwrap();
}

#[test]
fn a_block_with_no_signal_sends_what_came_before_it_and_reads_all_that_was_saved() {
    for is_lifted in [false, true] {
        let mut world = scene(1);
        let id = say(&mut world, BO, "ana", "hello");
        world.go_offline(BO);
        let said = Vec::from_iter((0..300).map(|it| format!("message {it}")));
        said.iter().for_each(|text| _ = world.send(ANA, id, text));
        world.settle();
        world.send(BO, id, "stop");
        block(&mut world, BO, "ana");
        assert!(world.view(BO, id).is_leaving(world.id(BO)));
        if is_lifted {
            world.phones[BO].device.unblock(account("ana"), world.now_ms).unwrap();
        }
        world.run(100);
        world.crash(BO);
        world.go_online(BO);
        world.settle();
        assert_eq!(world.phones[BO].heard(id), said);
        assert_eq!(world.phones[ANA].heard(id), ["hello", "stop"]);
        assert_eq!([ANA, BO].map(|it| open_ones(&world, it).len()), [0; 2]);
    }
}

#[test]
fn a_blocks_leave_does_not_wait_for_an_upload() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "hello");
    world.intercept = Box::new(|it| (it.about().subject == Subject::Upload).then(Vec::new));
    world.phones[BO].device.send_file(id, Text::default(), &[7; 100], world.now_ms).unwrap();
    world.run(1000);
    world.go_offline(BO);
    (0..300).for_each(|_| _ = world.send(ANA, id, "flood"));
    world.settle();
    block(&mut world, BO, "ana");
    world.go_online(BO);
    world.run(30_000);
    assert!(open_ones(&world, ANA).is_empty());
    assert_eq!((world.phones[BO].heard(id).len(), failures(&world, BO, id)), (300, 1));
}

#[test]
fn a_block_that_was_lifted_while_a_device_was_away_ends_no_later_conversation() {
    let mut world = scene(1);
    let tablet = world.enrol_sibling(BO);
    block(&mut world, BO, "ana");
    world.settle();
    world.go_offline(tablet);
    world.phones[BO].device.unblock(account("ana"), world.now_ms).unwrap();
    let id = say(&mut world, BO, "ana", "sorry");
    world.go_online(tablet);
    world.run(30_000);
    assert_eq!(open_ones(&world, ANA), [(id, "bo")]);
}

/// Bug KA17. The captured relay withholds the lift, or else has the nodes themselves take the block again.
#[test]
fn nor_does_one_that_a_captured_relay_replays() {
    for is_logged_again in [false, true] {
        let mut world = scene(1);
        let tablet = world.enrol_sibling(BO);
        block(&mut world, BO, "ana");
        world.settle();
        let entries = world.phones[BO].device.blocks().to_vec();
        world.go_offline(tablet);
        world.phones[BO].device.unblock(account("ana"), world.now_ms).unwrap();
        let id = say(&mut world, BO, "ana", "sorry");
        world.go_offline(BO);
        let replayed = BlockList { entries, ..BlockList::default() };
        if is_logged_again {
            let lift = |id| Block { account: account("zoe"), id, ..Block::default() };
            let lifted = (1..=BLOCKS as u64).map(lift).collect();
            let origin = Origin { node: 0, session: 999, device: world.id(BO), near: true };
            for list in [BlockList { lifted, ..BlockList::default() }, replayed] {
                let host = &mut world.relay.host;
                host.sequencer.handle_request(host.now, origin, list.into());
                world.run(5000);
            }
        } else {
            world.tamper = Box::new(move |_, mut notice| {
                let list = match &mut notice.kind {
                    Some(notice::Kind::Ready(ready)) => ready.block_list.as_mut(),
                    Some(notice::Kind::BlockList(list)) => Some(list),
                    _ => None,
                };
                if let Some(list) = list {
                    (list.entries, list.lifted) = (replayed.entries.clone(), Vec::new());
                }
                vec![notice]
            });
        }
        world.go_online(tablet);
        world.run(30_000);
        assert!(world.phones[tablet].device.has_blocked_peer(id), "it is not deceived");
        assert!(world.view(tablet, id).epoch().is_some(), "it could not have left");
        assert_eq!(open_ones(&world, ANA), [(id, "bo")], "logged again: {is_logged_again}");
        assert!(world.phones[tablet].device.is_account_settled());
    }
}

#[test]
fn the_relay_says_whether_a_block_has_ended_the_conversation() {
    let mut world = scene(1);
    assert!(!look_up(&mut world, BO, "ana").is_direct_open);
    say(&mut world, BO, "ana", "hello");
    let tablet = world.enrol_sibling(BO);
    world.go_offline(BO);
    block(&mut world, tablet, "ana");
    assert!(look_up(&mut world, tablet, "ana").is_direct_open);
    world.go_online(BO);
    world.run(5000);
    assert!(!look_up(&mut world, tablet, "ana").is_direct_open);
}

#[test]
fn a_leave_or_decline_with_no_seat_is_queued_until_a_seated_device_has_made_it() {
    for is_decline in [false, true] {
        let mut world = scene(1);
        let id = say(&mut world, ANA, "bo", "one");
        let laptop = world.enrol_sibling(ANA);
        world.go_offline(ANA);
        assert_eq!(say(&mut world, laptop, "bo", "held"), id);
        match is_decline {
            true => world.phones[laptop].device.decline(id, world.now_ms).unwrap(),
            false => _ = world.request_change(laptop, id, Intent::Leave),
        }
        say(&mut world, BO, "ana", "two");
        let leave = world.view(laptop, id).intents().last().expect("the leave is queued");
        world.go_online(ANA);
        world.run(30_000);
        assert_eq!([ANA, BO, laptop].map(|it| open_ones(&world, it).len()), [0; 3]);
        assert!(matches!(world.phones[laptop].outcome(id, leave), Some(Outcome::Done { .. })));
        assert_eq!(world.phones[ANA].heard(id), ["two"]);
    }
}

#[test]
fn a_leave_that_none_of_her_devices_has_signed_ends_nothing() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    let answers = vec![Answer::new(id, u64::MAX, Standing::Declined)];
    let origin = Origin { node: 0, session: 999, device: world.id(BO), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, BlockList { answers, ..<_>::default() }.into());
    world.run(30_000);
    assert_eq!(open_ones(&world, BO), [(id, "ana")]);
}

#[test]
fn a_new_phone_that_has_left_before_its_seat_came_reads_what_was_saved_for_it() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    [ANA, BO].into_iter().for_each(|phone| world.go_offline(phone));
    let new = recover(&mut world, "bo");
    say(&mut world, new, "ana", "goodbye");
    world.request_change(new, id, Intent::Leave);
    world.run(1000);
    world.go_offline(new);
    world.go_online(ANA);
    say(&mut world, ANA, "bo", "two");
    world.go_online(new);
    world.run(30_000);
    assert_eq!(world.phones[new].heard(id), ["two"]);
    assert_eq!(world.phones[ANA].heard(id), ["one", "goodbye"]);
    assert_eq!([ANA, new].map(|it| open_ones(&world, it).len()), [0; 2]);
}

#[test]
fn a_queued_decline_yields_to_an_acceptance_and_the_device_can_be_added_again() {
    let mut world = scene(1);
    let tablet = world.enrol_sibling(BO);
    let id = say(&mut world, ANA, "bo", "one");
    world.go_offline(tablet);
    world.phones[tablet].device.decline(id, world.now_ms).unwrap();
    say(&mut world, BO, "ana", "two");
    world.go_online(tablet);
    world.run(1000);
    world.go_offline(tablet);
    world.run(10_000);
    assert_eq!(open_ones(&world, BO), [(id, "ana")]);
    world.grant(BO, id, Intent::Add(vec![world.id(tablet)]));
    world.go_online(tablet);
    assert_eq!(say(&mut world, ANA, "bo", "three"), id);
    assert_eq!(open_ones(&world, tablet), [(id, "ana")]);
    assert_eq!(world.phones[tablet].heard(id).last().unwrap(), "three");
}

#[test]
fn declining_all_of_a_persons_requests_goes_on_after_the_program_has_ended() {
    let mut world = scene(1);
    for _ in 0..40 {
        let device = &mut world.phones[CY].device;
        let group = device.create_group("offer", <_>::default(), world.now_ms).unwrap();
        world.grant(CY, group, Intent::AddPeople(vec!["ana".into()]));
    }
    world.go_offline(ANA);
    world.crash(ANA);
    world.phones[ANA].device.decline_from(account("cy"), world.now_ms).unwrap();
    world.run(100);
    world.crash(ANA);
    assert_eq!(world.phones[ANA].device.queued_sweeps(), 1);
    world.go_online(ANA);
    let is_done = |_: &usize| {
        world.run(10);
        world.phones[ANA].device.queued_sweeps() == 0
    };
    (0..6000).find(is_done).expect("the sweep ends");
    world.go_offline(ANA);
    world.run(60_000);
    assert!(world.phones[CY].device.groups().all(|it| it.member_count() == 1));
    world.crash(ANA);
    let device = &world.phones[ANA].device;
    assert_eq!((device.groups().count(), device.queued_sweeps()), (0, 0));
}
